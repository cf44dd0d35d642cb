# What the code assumes of its libraries and of Linux

## Problem

The simulator replaces the disk, the network and TLS, so it shares every wrong belief about them. The code was therefore read
against the sources of raft 0.7.0, wasmtime 48.0.12, wasmi 2.0.6 and rustls 0.23.49, and against Linux's rules for syncs. The page
store uses no library.

## Mismatches

| Assumption | Reality | Effect | Repair |
|---|---|---|---|
| A rustls write without a buffer limit cannot fail. | It fails after any fatal error of the connection. | A corrupt record right behind the reply to a hello aborted the node, when the link sent its queued frames. | The frame is dropped with the link. A test reproduced the panic. |
| A synced and renamed profile is durable. | The rename needs a sync of the directory. | A power loss after a token rotation could lose the only copy of the new token. | Profiles and the server's files share one writer. `rotation_syncs_the_new_profile_and_then_its_directories` records the syncs. |
| A directory that exists is durable. | A killed process may have created it and not synced its parent. | A worker's whole directory could be absent after a later power loss. | Each start syncs the data directory. See `node_syncs_its_data_directory_before_any_file_of_a_worker`. |
| Overwriting a file reads nothing. | A buffered write of part of a page reads the rest. | A damaged table's file was recycled, so a bad sector could fail a write, which is fatal. | Such files are removed. A test checks that. |
| An accepted append at `matched` answers a probe. | raft also answers an append of an earlier term, with index 0. | A re-elected leader could restart a follower's stream from its first entry. Only time was lost. | Index 0 is ignored. See `accepted_index_0_does_not_end_a_probe`. |
| `skip_bcast_commit` stops empty appends. | Only once the applied index passes `pending_conf_index`, and raft is never told that index. | Each commit built appends that were discarded. | The index is reset. The gain was not measured. |

## Confirmed

**raft**

- `become_leader` asserts a durable log, and a campaign waits for one. `maybe_persist` ignores a replaced position by its term.
- `LogTemporarilyUnavailable` and `SnapshotTemporarilyUnavailable` make it send nothing, and change no progress.
- `term` is 0 outside the log, so term 0 is refused on the wire. A message of term 0 counts as local, and is refused too.
- `campaign` checks neither that the replica votes nor that a membership change is pending. `Election` checks the first, and
  memberships take effect on append.
- Without `check_quorum` it has no leader lease. `admit_request` refuses pre-votes while a leader is known.
- It draws a random timeout on every reset. It is never ticked, so a seed still reproduces a run.

**wasmi**

- `Memory::new_static` zeroes the initial size, growth zeroes the new pages, and the buffer never moves. The stack height is in bytes.
- It supports every allowed Wasm feature. Its 16-bit slots are far above the limits on locals and operands.
- Its dispatch relies on LLVM's tail calls, which nothing guarantees. One handler without them would let a loop overflow the native
  stack. Of 1,103 handler functions in an x86-64 release build, four have an indirect call: two growth helpers, and two handlers of
  a branch table with several values. The endless-loop test now has such a table. Check again after an upgrade of Rust or wasmi.

**wasmtime**

- A host memory must have the configured reservation and guard, and should be zero. The guest memory has both and is not zero,
  which matters only for data segments, and instrumentation removes those. Only inserted code addresses the control memory.
- `max_wasm_stack` reserves nothing. Every thread that runs turns has 16 MiB, the job threads too. Signal stacks are set up per
  thread on first use.
- Native frames can exceed their counted size (docs/internals/sandbox.md). A function that repeats 1,000 products on both sides of a
  recursive call, 400 deep, did not make the engines differ.

**rustls**

- `read_tls` fails while the plaintext buffer is full, and returns 0 after `close_notify`. The read loop drains the first and ends on the second.
- It replaces TLS 1.3 keys by itself at the cipher's record limit, within one write.
- It accepts a client without ALPN, and with `allow_unauthenticated` one without a certificate. The acceptor checks both.
- Certificates have rcgen's validity, 1975 to 4096. A clock that is reset to 1970 therefore costs a node its links.

**Linux**

- A segment's name is durable before its first frame, and a table's data and name before its manifest. A file is recycled only after
  the record that frees it is durable.
- `fdatasync` covers a new file size. `O_DIRECT` and `sync_file_range` flush no disk cache, and each is followed by `fdatasync`.
- A failed sync may mark pages clean, and is reported once, possibly to `sync_file_range`. Both failures are fatal, and recovery
  writes the last frame again.
- `EIO`, a short file and a missing file discard a replica. `EUCLEAN` and `EBADMSG`, with which ext4 and XFS report damaged metadata,
  stop the node instead. That stays, because such a file system needs repair before more is written to it.
- Direct I/O assumes sectors of at most 4 KiB. Nothing uses `fallocate` or asynchronous I/O.
