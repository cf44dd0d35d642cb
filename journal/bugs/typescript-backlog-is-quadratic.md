# A backlog of events blocked a TypeScript process

**Found by:** an independent test of the clients (case `typescript_backlog_is_quadratic`).

**Symptom:** An empty loop over 300,000 events blocked it for 15 s.

**Cause:** A new iterator of a `Map` passes all deleted entries, and the loop yielded only to microtasks.

**Fix:** The inbox is a queue, and the loop yields whenever its confirmation is due.

**Test:** "a queue keeps its order while it grows and shrinks" covers the queue. Only the case shows the time, because a script cannot count the engine's work.
