# An event handler's call deadlocked a full session

**Found by:** an independent test of the clients.

**Symptom:** A loop that awaited one call for each deposit stopped for good once deposits had filled the session.

**Cause:** The handler's call needed room, which only the handler's end would free.

**Fix:** While a call to the client's objects is unconfirmed, and the client has confirmed an earlier event, its
commands have an eighth more room than those calls.

**Test:** "an event handler can make a call in a session that deposits have filled".

**Cost:** Such a session, or the sessions of its account, can take an eighth more disk space.
