# A returning directory spreads the cluster map of an abandoned history (open)

**Found by:** a test of [forks](../forks.md) on real nodes.

**Symptom:** All disks were rolled back, and the cluster continued. One directory from before the rollback then returned. The shards stopped, as they must. But every node also adopted that
directory's map, with its placements, its removed node and its administrator token. Erasing the directory no longer ended the fork, and the current token was refused. A salvage, which needs
no token, kept every turn.

**Cause:** Maps are ordered by their version alone, so that a control group that was rolled back continues from the newest map that it has distributed. A map does not record which earlier
one it continues.

**Fixed in part:** The abandoned map could also have an older token, which revived one that a rotation had replaced. A worker now ignores a map whose token generation is lower than its own
(`returning_directory_revives_no_replaced_admin_token`).

**What a whole fix needs:** the ids of the control group's leaderships in the map, as logs have them. The map is stored without a version in the identity, the worker record and the control group's
state, so each needs a migration. Refusing every map that contradicts the current one is no fix: an empty node adopts whichever it sees first, and would then refuse the other for ever.

**Test:** `known_issue_returning_directory_does_not_replace_the_admin_token` is expected to fail.
