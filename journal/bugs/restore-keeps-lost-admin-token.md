# A restore kept the administrator token of a lost rotation

**Found by** reading the code. It was then reproduced on six nodes, whose control group lost a rotation that only stopped nodes held.

**Symptom.** That rotation's token opened administrator sessions in the restored cluster.

**Cause.** The root shard adopts only a token of a later generation than its own. A restore and a rotation both took the one after the cluster map's, which the shard had already.

**Fix.** The generations of each era of the map follow those of all earlier ones. A restore also skips 1,024, for a map that was rolled back without an era.

**Tests.** `restore_replaces_the_admin_token_of_a_rotation_that_the_map_has_lost` and `rotation_after_an_accepted_loss_skips_the_generations_that_the_map_may_have_lost` failed before.
