# A backlog refused urgent cancels

**Found by** reading the code.

**How it showed.** In the model of 200 shards, a sixfold burst of transfers got cancels refused as `shard_backlog`. Their units would stay held until
the deadline.

**Cause.** An urgent call had twice each limit. A queue admits any burst for half a second, though, so ordinary calls alone can exceed that
limit severalfold. A stop also refused urgent calls once it was a second old.

**Fix.** The backlog of a channel or of a shard's requests refuses no urgent call, because the account's window and its fair share bound those.
Beyond the limit of its own queue, and behind a ledger's stop, each flow has a reserve of 1,024 urgent calls per 10 s. A flood of urgent calls is
still refused. A session on a ledger's shard also had its cancels refused as `work_rate`. They are now admitted, and charged as work.

**Tests.** `cancels_are_admitted_behind_the_backlog_of_a_burst`, `old_stop_of_a_ledger_admits_a_bounded_number_of_urgent_calls`,
`cancel_is_admitted_beyond_the_rate_of_its_account`
