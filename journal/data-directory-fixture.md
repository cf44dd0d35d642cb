# A data directory that every later version must open

## Problem

A saved cluster is tied to a date and to addresses. Its session expires after 100 idle days and an offer lasts at most
366, so a test on the real clock would start to fail by itself. The nodes' addresses are in the identity files, in each
worker's stored map and in the control group's state, all under checksums.

## Options

Only the chosen one was built.

- **Drive three `Worker`s in one process.** It needs no clock or port, but skips the identity file, the derivation of
  certificates from the join token, and the profiles. Those are formats too.
- **Rewrite the addresses after unpacking.** The test would decode and encode the old formats with the new code, and so
  no longer open what the old version wrote.
- **Create the archive with a clock far in the future.** Every later run would then test only the mode in which a
  shard's time is ahead of the wall clock.
- **Real processes with a shifted wall clock, on a loopback address of their own.** Chosen. The offset travels through
  the pipe that already injects faults. Only a program that listens on all interfaces on one of three fixed ports can
  still conflict.

## Result

The archive has 5.5 MiB of log segments and compresses to 113 KiB with xz, whose window spans the three replicas' copies
of each module. So small a cluster never flushes a table, so tables have a fixture of their own in `crates/core/storage`.

The test creates and checks a fresh archive on every run, so the generator cannot fall out of date, and a failure
shows whether the format or the test broke.
