# A stalled backup location stopped all HTTP

An independent test of the operator's tools stalled the mount of `http.backup_location`. One backup request then blocked `/healthz` and every session, and
the node did not exit on SIGTERM.

**Cause.** Opening the store calls `realpath`, and ran on a thread that serves requests. The runtime's drop also waits for its threads.

**Fix.** The manifest is read on one of at most 8 detached threads, and the request gets 503 after 10 s.

**Test.** `stalled_backup_location_blocks_neither_other_requests_nor_the_exit`.
