# A node whose disk stayed stalled kept its replicas

**Found by** an independent test's reading of the code, and reproduced in the simulator.

**How it showed.** A node whose disk hung or was full stored nothing, but its replicas were never replaced. Its shards had two copies for
good, and one further failure stopped them.

**Cause.** Only silence started a replacement, and the node kept sending reports.

**Fix.** A worker's report says whether a write has been waiting for 2 s, and the controller counts that as silence: the node gets no new
replicas, and after 40 s loses its own, unless more than a third of the nodes are affected. A demotion would gain nothing, since it leaves
the same two voters, and a stalled voter still answers the rejoin of another.

**Test.** `replicas_leave_a_node_whose_disk_stays_stalled` failed before. `node_whose_disk_stays_stalled_keeps_no_other_from_restarting`
covers a cluster without a spare machine, and needed no change.

**Cost.** The report has one more field.
