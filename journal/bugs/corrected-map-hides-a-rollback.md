# The correction of a map hides a rollback

**Found by:** an occasional failure of `salvage_ends_the_wait_of_replicas_that_were_rolled_back_to_before_a_move`.

**Symptom:** A node was drained, and the other three were rolled back to before that. `kenvat status` said healthy, and the shards served the old state.

**Cause:** Not the joint configuration, which was suspected first. The drained node has erased its replicas, so its map is the only evidence. If the others fetch that map at their start, their rejoins
wait. If their control group elects a leader first, it begins [another history of the map](../forks.md#the-cluster-map), has the majority, and replaced the drained node's map.
The test failed in 1 of 16 runs, and in 2 of 4 when that node started 8 s late. After the fix it passed in 32 of 32, and in 4 of 4.

A second gap was older: only a rejoin compared a log with the last move. A group that was already running adopted the placement and continued.

**Fix:** A worker refuses a correction that lacks a move which its own map shows as complete, and reports a fork to that shard's replicas at every tick. Adopting the placement instead would also
stop them, but erasing the one directory would no longer end the fork. A leader whose membership precedes the last move rejoins.

**A second fix:** The first compared placement versions, which counted the moves. So a returning map was no evidence once the rolled-back shard had completed more of them. A changed placement
now takes the version of its map. The returning map's lineage then names the leadership that made its move, and the other history either has that or not. Versions still only increase, so 0.4.0 reads them. They
take one or two bytes more in a placement and in each acknowledgment of an append. Test: `returning_map_stops_a_rolled_back_shard_that_has_since_completed_more_moves`.

**Limit:** Moves that 0.4.0 has made are compared by their count. Without a majority for either map, both sides keep theirs and raise the alarm, but no shard stops for it.

**Tests:** `returning_map_stops_the_shards_that_were_rolled_back_to_before_a_move`, `running_group_stops_when_its_placement_shows_a_move_that_its_log_lacks`.
