# A busy TypeScript client never left a partitioned node

**Found by:** an independent test of the clients.

**Symptom:** 60 calls in 60 s got no reply, although two other nodes were listed.

**Cause:** Each batch ended the wait of the previous one with 200, so no request ever failed.

**Fix:** A command that is not admitted within 3 s is sent to the next node, whatever the answers. A session blames only the node that it
used: in a first fix, three sessions each left the current node, and so returned to the first.

**Tests:** "a busy session leaves a node that answers but is cut off from the cluster" and "sessions that lose commands at one node blame only that node".
