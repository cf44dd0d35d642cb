# A ledger reported `is_frozen` while later partitions still debited

**Found by** an independent test of the ledger.

**Symptom.** A transfer succeeded after `get_info` had `is_frozen`. One unavailable shard also kept a freeze, or its end, from all later partitions.

**Cause.** The change went from each partition to the next, and `get_info` read only the first.

**Fix.** The first partition tells each other one directly, and reports the freeze once all have confirmed. A new policy travels
the same way. Partitions announce their upgrade to each other, and the chain is used until all have. A partition that has had a
direct change ignores the chain, whose value is older.

**Test.** `freeze_reaches_the_available_partitions_and_is_reported_once_it_is_complete`, `old_and_new_partitions_serve_each_other`.
