# Scheduling the tests

CI took 45 minutes on 32 cores. It ran the lints, 49 test executables, the npm tests and two scripts of large tests in sequence, so most
cores waited for one executable's slowest test.

`cargo nextest` now runs all Rust tests in one queue, with the lints and the other languages' tests beside it.
[Running the tests](../docs/internals/testing.md) has the rules. No test, history or bound was shortened.

| Choice | Evidence |
|---|---|
| Start real clusters before the model checks | With the opposite order, model checks held all slots of a busy host, and 50 tests ended in 8 minutes. Cluster tests mostly wait. |
| Lower the priority of tests with virtual time | They use all the CPU time that they get, and tests of real processes have timeouts. |
| Give the model checks the lowest priority | At one priority, their 10 threads each stretched a single-threaded test of 180 s to 430 s. |
| Make each large model its own test | Three tests ran 14 models in sequence. |
| Lint in another target directory, without optimization | Cargo locks a target directory. Clippy had compiled the procedural macros at `opt-level = 3`. |
| Run four TypeScript test files at once | Each has its own cluster. They take about 3 minutes, beside the Rust tests. |
| Leave the exhaustion tests' loops | They take 130 to 180 s, which is less than the checker's histories. |

The gains were not measured one by one. The run is now bound by CPU time: the build takes 5 minutes, and the largest model check needs
about 35 CPU-minutes, mostly to clone and hash states. A smaller state would gain the most.
