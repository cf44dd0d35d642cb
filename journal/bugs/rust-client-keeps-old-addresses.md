# A Rust client never learned a node's new address

**Found by:** an independent test of the clients.

**Symptom:** After all nodes had moved, one at a time, a running client's calls hung. Version 0.2.0 has it too.

**Cause:** A moved node keeps its id, and the client read the address only of a worker that it did not know.

**Fix:** Each node list updates the addresses of the known workers.

**Test:** `follows_nodes_that_change_their_addresses_one_at_a_time`.
