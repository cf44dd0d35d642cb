# An idle Rust client lost a cluster whose nodes were replaced

**Found by** reading the client's router.

**Symptom.** After every node had been replaced, one at a time, the next call of a client that had been idle hung.

**Cause.** A worker lists the nodes only on a connection that has served a session. An idle session sends a request about once a day, so the
connections that replaced the closed ones could not refresh the node list.

**Fix.** After 5 s with open connections of which none has served a session, one idle session requests its position. A client without a session has no
credential for that, and keeps its last list.

**Test.** `idle_client_follows_a_cluster_whose_nodes_are_replaced_one_at_a_time`.

**Cost.** Like a keepalive, that request directs the session's events to this client. Another client that waits for them gets them with its next probe.
