# A store to the activity file killed a node on a full disk

**Found by** an independent reading of the code, and then on three nodes: with a sparse `activity` file on a full tmpfs, the
node died of `SIGBUS` under calls to a counter. It survived with the file's blocks allocated.

**Cause.** Each turn [stored its activity](../crash-defense.md) in a shared mapping of that file. A store to a page without a block
must allocate one, and can report a failure only as a signal. A copy-on-write file system needs a new block after each writeback, and on a
stalled disk the same page fault blocks the worker. Those two were not run.

**Options.**

| Option | Result |
|---|---|
| Handle `SIGBUS` | The store still blocks. |
| A file in `/dev/shm` | A container's restart loses it, and a node that never restarts leaks it. |
| Let the memory holder write the file | The out-of-memory killer ends every process that shares the address space. |
| **Store to ordinary memory, and copy it** | Chosen. |

**Fix.** A thread writes the slots to the file every 10 ms while they change, which covers a kill for lack of memory. A handler writes them at
an abort or a fault, for at most a second. The node maps no other file of its data directory.

**Test.** `activity_outlasts_each_kind_of_death_and_needs_no_disk_block`.

**Cost.** One thread, with 100 wakeups a second. A `SIGKILL` finds the activity of about 10 ms earlier, or of the last successful write.
