# A returning directory kept lost placements, and its shards elected no leader

**Found by** an independent test of the operator's tools.

**How it showed.** Replicas had moved in a period whose loss was then accepted. All nodes restarted, one with its old directory, and two
shards stayed unavailable until another restart.

**Cause.** A running replica ignored a placement of a lower version, although it came from a newer map. It kept reporting the lost
`reached_version`, so every replica took the highest log for outdated.

**Fix.** A replica takes the placement of each map that its worker installs. The placements' versions also jump with the map's
[era](returning-disk-replaces-later-turns.md), since a surviving log may have adopted a lost one.

**Test.** `directory_that_returns_after_an_accepted_loss_keeps_no_lost_placement`.

**Cost.** Every group commits one membership entry for each era of the map.
