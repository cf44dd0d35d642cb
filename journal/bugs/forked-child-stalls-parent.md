# A forked child stalled its parent's next call

**Found by:** an independent test of the clients (case `forked_child_stalls_parent`).

**Symptom:** That call took 4 s.

**Cause:** The child finalized the inherited connections, which removed their sockets from the shared epoll instance.

**Fix:** A child never finalizes them, and every method of an inherited client fails.

**Test:** `test_forked_child_never_finalizes_the_connections_of_its_parent`.
