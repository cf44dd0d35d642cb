# The TypeScript client did not repeat a lost command while events arrived

**Found by:** an independent test of the clients.

**Symptom:** After a node was killed behind a load balancer, a call had not run 40 s later.

**Cause:** Commands were repeated only after a failed request, and each event made a request succeed.

**Fix:** A command that no request carries, and that is not admitted within 3 s, is sent again, to the next node.

**Test:** "a command that a node has lost is repeated while events keep arriving".
