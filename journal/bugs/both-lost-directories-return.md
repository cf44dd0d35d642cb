# Two lost directories that return without the survivor serve their old state

**Found by** an independent test of the operator's tools.

**Symptom.** After `accept-data-loss`, the survivor stopped, and both other nodes started on the directories that had been lost. They confirmed turns,
which were discarded when the survivor started. The same happens if the survivor is only paused, once the empty replicas have stored the acceptance.

**Why no fix is possible.** Those two disks were written before the acceptance. They are the same as after a restart of two nodes while the third is down and demoted,
from which a shard must recover by itself.

**Test.** `known_issue_two_lost_directories_that_return_without_the_survivor_serve_nothing` is expected to fail.

**Closed** with the [salvage](../salvage.md). The new cluster has another id and certificate authority, so old directories reach neither it nor its clients. Test: `lost_directories_that_return_reach_neither_the_new_cluster_nor_its_clients`.

**What remains.** Two such nodes still serve a client that trusts the old cluster, or a certificate that both clusters present. A salvage runs because their disks are out of reach, so it can leave no mark on them, and
the node that it has marked does not start. `known_issue_lost_nodes_that_return_after_a_salvage_serve_no_old_client` shows it.
