# A session could expire while its client waited for one silent node

**Found by:** a review of the clients' code. The missing requests were reproduced behind a proxy, and the expiry was not.

**Symptom:** After a long outage, the HTTP clients made no request for up to 106 s if one node stayed silent. A shard ends idle sessions from 30 s after a failover on.

**Cause:** The response timeout doubles whenever all nodes have been silent, because a node can take long to load a session.

**Fix:** After 15 s of silence, a keepalive goes to another node every 4 s.

**Test:** `test_session_makes_requests_during_the_raised_timeout_of_a_silent_node`.
