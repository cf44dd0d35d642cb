# A nearly full disk discarded the results of relayed calls

**Found by** an independent test of the [relay's fix](relay-deadlocks-at-quota.md). With 100 MiB left on one disk, 936 of 3,000 relayed calls ran,
but their relay got `Abandoned`.

**Cause.** That fix also applied where only the disk had lowered `max_pending_calls`, to as little as 256.

**Fix.** Such a turn is kept like any other that a lowered quota stops. Freed space ends the wait, so it has no cycle.

**Test.** `relay_keeps_its_right_to_reply_on_a_full_disk`.
