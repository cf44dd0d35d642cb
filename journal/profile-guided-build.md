# The profile-guided build

## Problem

A swap's profile is flat: no function of the node takes more than a few percent, and a turn passes through dozens of them. That is
the case in which inlining and code layout by measured frequency help most.

## Options

| Option | Result |
|---|---|
| A committed profile, applied by `rustflags` in `.cargo/config.toml` | Rejected at first. `cargo install --git` ignores that file, a stable Cargo has no other way to pass `-Cprofile-use`, and a profile matches only the compiler, dependencies and source that produced it. A stale one is ignored silently. |
| Fat link-time optimization with one code generation unit | About 3% more swaps per CPU-second (below), for more than twice the build time. Not the default. |
| Build, train and build again, in a script | The first choice, for the release archive alone. Every other build had none of the gain. |
| A committed profile, applied by a compiler wrapper | [Chosen](#a-committed-profile). |

The script trains on saturated swaps, light swaps and transfers, with a seed that no reported figure uses. It runs them on
`kenvat dev` and ends the nodes with SIGTERM, because the benchmark's own cluster kills them before they write a profile.

## A wrong guess

The first version built the instrumented executable without link-time optimization and the final one with the fat kind, to save
time. It gained -5% to +18% in six pairs of runs, with a median of 3%. Cargo hashes the profile's settings into every symbol, so
the counters cannot have matched, and the compiler does not warn of that. Those runs therefore measure fat link-time optimization.

## Result

The executables of `cargo build --release` and of the script, both of commit `b31eaee`, ran
`kenvat bench swap --local-nodes 3 --workers-per-node 1 --scale 0.01 --threads 1` saturated, at the same time, with their data in
memory. The host was overloaded by other work, so single pairs mean little. The script's settled 0.85, 1.01, 1.16, 1.17, 1.28, 1.29,
1.36 and 1.51 times as many swaps per CPU-second, with a median of 1.22.

## A committed profile

The README installs with `cargo install --path`, which does read the checkout's configuration, as `cargo build` does. Go commits
profiles in the same way. The wrapper `scripts/rustc-with-profile` removes most of the objections above:

| Objection | Answer |
|---|---|
| `rustflags` also reach tests and contracts, and cannot hold a path relative to the checkout. | The wrapper adds the flags only to a release build of the crates that workers run. |
| Any change of a dependency, a feature or a setting renames every symbol. | It replaces Cargo's hash for those crates by their names. |
| An edit moves private functions between code generation units, whose names are part of theirs. | Those crates have one unit each. |
| Code that the training did not run is optimized for size. | The profile omits it, and size optimization is off. |
| A profile goes stale. | Only the changed functions lose their counts. `scripts/package` trains again. |

Two limits remain. The compiler's version is part of every symbol, so another version gains nothing until `scripts/train-profile`
has run with it. `cargo install --git` reads no configuration of the repository. Both give the same executable as before.

With the same source, two builds ran at the same time on three nodes of one worker, at `--scale 0.015`. The one with the profile settled
11,931, 12,887 and 13,376 swaps per CPU-second, against 10,160, 10,274 and 11,793. That one had frame pointers and a few temporary
switches, which cost perhaps 2%. A clean release build took 171 s on 32 cores, with and without the profile. The profile has 1.1 MB.
