# `resumeSession` deadlocked on a full session

**Found by:** an independent test of the clients.

**Symptom:** With 64 MiB of unconfirmed events, the TypeScript `resumeSession` never settled, and ignored `timeoutMs`.

**Cause:** It waited for its fence, which a full session admits only after the application has read events.

**Fix:** If an attempt fails while unread events exist, the session is returned, and new calls wait behind the fence.
Without such events the resume fails at `timeoutMs`.

**Test:** "a session with 64 MiB of unconfirmed events can be resumed and read".
