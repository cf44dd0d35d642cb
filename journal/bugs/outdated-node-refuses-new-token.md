# A node that had missed a rotation refused the new administrator token

The history checker and an independent test each saw one `kenvat status` refused after a rotation. It repeats whenever the profile names a node that is cut off.

**Cause.** That node compared the token with its old map, and the client took the first refusal as final.

**Fix.** A worker that no other node has answered for 2.5 s, or that awaits a newer map, does not answer an unknown token. The client then tries another node.

**Cost.** A wrong token gets a timeout from such a worker, instead of a refusal.

**Test.** `node_that_has_missed_a_rotation_does_not_refuse_the_new_token`.
