# After a loss of data, partitions disagreed about freezes and the policy

**Found by** an independent test of the ledger. Version 0.2.0 has the first symptom too.

**Symptom.** A partition that had lost a `replace_policy` kept the deleted policy, and refused every debit. If the first partition had lost
its upgrade, later freezes were confirmed, but the others ignored them.

**Cause.** Nothing repeated a lost setting. A partition also did not answer the second announcement of a peer's upgrade, and ignored the
settings that such a peer passes along the chain once it had received one directly.

**Fix.** `reset_partitions`, which `reopen-channels` calls, makes all partitions announce their code again and accept the chain, and then sends
them the first partition's freezes and policy. Every announcement is answered. If the first partition has lost a freeze, all lose it, as an
ordinary ledger would. A first partition that runs the code of 0.2.0 sends no settings again.

**Tests.** `reset_gives_every_partition_the_freeze_of_the_first`, `reset_gives_every_partition_the_policy_of_the_first`,
`freeze_reaches_every_partition_after_one_has_lost_its_upgrade`.

**Cost.** A reset sends two messages from each partition to each other one.
