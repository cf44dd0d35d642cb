# An unfinished acceptance discarded turns that were confirmed after it

**Found by** an independent test of [the fix that stores acceptances](directory-returns-before-first-election.md), which caused it.

**Symptom.** `accept-data-loss --yes` ran while an empty replica was stopped, so no era started. The survivor stopped, and the other two
nodes confirmed turns on their intact directories. When one of them later lost its disk or was declared lost, the survivor started
the era without a command. The only intact replica was discarded, and counters that were confirmed at 1011 read 1.

**Cause.** A stored acceptance applied to any later loss. It was invalid only while two other voters reported complete logs.

**Fix.** An acceptance names the epochs of the survivor and the empty replicas. It expires once the survivor knows a later epoch of any of
them, or finds one declared lost or with a higher log. The other replicas follow the survivor's report, since it may already have started the era.
Disk ids would not suffice: a node whose volume is not mounted starts on the same empty directory each time.

**Tests.** The three tests `unfinished_acceptance_does_not_apply_to_*` in `eras.rs` of the replication tests lost committed values before.

**Cost.** After a restart between the command and the start of the era, the operator must repeat the command. An intact directory that returns in
that interval keeps its turns, unless the empty replicas [have stored the acceptance](both-lost-directories-return.md). A pending acceptance has one more field, in reports and in the replica's metadata.
