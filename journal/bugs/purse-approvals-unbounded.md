# Unanswered approvals of new purses prevent every failover

Found by an independent test of limits (case `purse_approvals_block_failover`). An agent paid 6.7 million fees to unusable destinations, in ledgers whose policies did not answer. Each new leader
then took 2.8 GiB and several seconds to open the shard, and lost it.

**Cause.** Each diverted payout kept a request to the policy in memory, without the limit of waiting calls. That limit also counted the shard's calls and not their size, so 230 accounts with large calls could have held 5 GB.

**Fix.** The requests have the limit of waiting calls, and 2^18 for all accounts. Beyond that the purse stays unapproved, as after a timeout, and `recover_purses` asks again. A new leader reads at most 2^18, and ends any others that 0.4.0 has stored
in background steps. Waiting calls, steps, offers and postponed messages count as congested from 64 MiB on.
Whatever else is stored, an opening that takes 150 ms continues on a kernel thread, so the worker keeps its leaderships (`opening.rs`).

**Tests.** `unanswered_approvals_of_new_purses_are_bounded_for_each_account`, `new_leader_ends_the_approvals_that_an_earlier_release_has_stored_beyond_the_bounds`, `large_waiting_calls_of_several_accounts_are_bounded_by_their_size`,
`slow_opening_continues_in_a_job_while_the_worker_keeps_its_leadership`.
