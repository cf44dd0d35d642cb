# A removed node stayed ready, and answered from its old map

An independent test of the operator's tools left a removed node running. Its `/readyz` stayed 200, and `status` and `drain` reported a false success through it. It
also accepted a replaced administrator token.

**Cause.** Peers dropped a removed node's frames and sent it none, so it never got the map that removed it. A worker without replicas was always
ready. `drain` counted replicas in the map of whichever worker answered, and did not notice `activate`.

**Fix.** Peers answer a removed node with their map. It then closes every client's connection, accepts no new one, and keeps its files. A worker without replicas is
ready only if another node has answered it within 5 s. `drain` reads the map from the control group, with a new request, and fails if it is cancelled.

**Tests.** `removed_node_is_not_ready_and_answers_no_token`, `node_without_replicas_is_not_ready_while_it_is_cut_off`, `drain_fails_when_it_is_cancelled`.
