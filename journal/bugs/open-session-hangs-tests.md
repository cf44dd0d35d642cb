# An open session kept the storefront's tests from ending

**Found** by a CI run that passed every test and never ended. An earlier run had taken 32 minutes for 16 tests of a few seconds each.

**Cause.** A request of the storefront releases its references at its end, and does not wait for those commands. A test that ended with such a request stopped
its cluster at once, and never closed its session. If the release was not yet admitted, the client repeated it without limit, as it does every command, and
the test's process stayed alive. `close-sale ends the sale that concurrent open commands have left` did so in 12 of 18 runs on a loaded host.

**Fix.** `Deployment` opens every session of the tests, and closes them before it stops a cluster. Both TypeScript suites also end their processes after
the last test, and fail after 20 minutes, so that no other leak or hang can keep CI from reporting.

**Test.** `no session of a test repeats its commands after that test`, in `examples/storefront/test/deployment.test.ts`.
