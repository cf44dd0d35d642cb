# A shard with a confirmed turn formed again, empty

It was a documented limit. An independent test reproduced it by erasing a new shard's three directories just after its first confirmed call.

**Cause.** A shard served from its first election, but only the cluster map keeps three empty replicas from forming a group, and the map
showed the shard as initialized later.

**Fix.** A leader opens its kernel only once its map shows the shard as initialized.

**Cost.** A new shard's first turn waits for one commit of the control group.

**Test.** `new_shard_serves_only_once_the_map_shows_that_it_has_formed`.
