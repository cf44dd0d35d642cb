# `reset-time` revives an expired facet on an idle shard

**Found by** an independent test of clocks (case `reset_time_revives_wallet_facet`).

**Symptom.** A token expires while the clocks are ahead. After a restart with correct clocks and `reset-time`, a spending facet that it had passed on pays again, for the whole lead.

**Cause.** A shard stores its time only with a batch, and a reset kept expired only what that stored time had passed.

**Fix.** The command gives every shard the highest time of any. Whichever shard has refused a reference, or ended its token, has stored a time at least as high.

**Cost.** If only some shards were ahead, the others' references that expire within that lead end too. It takes effect at `finalize-upgrade`. Between the restart and the command, an idle
shard still has only its own time, and so has one that is unavailable during the command.

**Why that remains.** A shard that was down while the clocks were ahead has the same state and the same clocks as if they had never been, and the reference has not expired by the true time. It could tell the two cases
apart only by hearing from every other shard before it accepts a reference with an expiry, so one unavailable shard would stop all expiring tokens after each restart. Passing the highest time on in messages would not
close that gap, and would end references on all shards after one has had a wrong time.

**Test.** `reference_that_has_expired_on_one_shard_stays_expired_on_an_idle_one`. `known_issue_idle_shard_keeps_a_reference_expired_between_a_restart_and_the_reset` shows what remains.
