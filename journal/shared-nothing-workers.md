# Workers share nothing

[kernel-threads.md](kernel-threads.md) later gave a worker several threads for its turns, and a node fewer workers.

## Problem

The starting design gave a node one write-ahead log and one set of sockets, with a worker thread per core behind them.
Every message and every batch would then cross threads twice. Waking a thread on another core costs about 50 µs on the
development host (a pipe round trip takes 99 µs across cores and 7.6 µs on one), and the whole budget of a swap is
166 µs. The thread that owns the log and the sockets would also cap a node at a few cores, and the simulator would not
cover the hand-overs between threads.

## Options

| Option | For | Against |
|---|---|---|
| One I/O thread, several kernel threads | One `fdatasync` and one link per node pair | Two hand-overs per message; the I/O thread is a ceiling; concurrency outside the simulator |
| One single-threaded process per core | Simplest | An operator runs 30 processes per machine; compiled modules are not shared |
| One process, each thread a complete worker | No hand-overs; the simulator runs exactly what a thread runs | One log and one set of links per worker |

Only the third was built; the first two were rejected on the estimate above, not on a measurement.

## Choice

A worker is the unit of placement and the member of Raft groups. It has its own log, page store, links and kernels, and
shares only compiled modules with the other workers of its process. Moving a shard between cores is the same operation
as moving it between machines, and giving a hot shard a core of its own is ordinary leader balancing.

On a two-core machine, where packets take one core, a node has one worker, and the design equals the original one.

Two consequences:

- Shard state is a key-value map, and a log entry is a write batch. Followers need no kernel, and the control group is
  just another shard with one key.
- The kernel exists on the leader only and is dropped whole when leadership ends. Discarding speculation needs no code,
  so no cache can stay stale. Followers now hold standbys, which contain only committed state
  ([recovery-latency.md](recovery-latency.md#standbys)).
