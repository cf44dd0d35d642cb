# A TypeScript session with a large backlog could not move to another node

**Found by** an independent test of the clients. With commits of 50 to 100 ms, such a session got no reply in 90 s while another
session of its `Client` was active.

**Cause.** A node loads a session's saved events before it answers, and starts again after an aborted request. The client's timeout
of 3 s doubled only until any request of the `Client` succeeded.

**Fix.** Each session counts its own timeouts.

**Test.** "a session's timeout grows although another session's requests succeed".

**Not changed.** The node still discards an aborted load, so the move takes the timeouts of the failed attempts too.
