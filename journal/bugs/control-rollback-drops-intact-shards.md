# An accepted loss in the control group later removed intact shards

An independent test of the operator's tools added shards while one control replica was down, and lost the other two. A few changes of the map after
`accept-data-loss`, the added shards were gone, and `status` was healthy.

**Cause.** The controller continued from the group's old map, and issued known version numbers again. Workers adopted its maps once they were higher.

**Fix.** A controller whose worker has or receives a newer map continues from that one, and commits it.

**Test.** `control_group_that_has_lost_state_continues_from_the_newest_map`.
