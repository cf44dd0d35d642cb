# A second `declare-lost` made the third replica unusable

An independent test of the operator's tools destroyed two of three machines and declared both lost. Their replacements could not join, and
`accept-data-loss` found no waiting shard. In a larger cluster, a shard with two removed voters never had a leader again.

**Cause.** A fenced id is not readmitted, and a new id needs the control group. The rejoin rule waited for an operator only if a replica was
running and empty. The controller also gave no new replica to a sole survivor, which does not serve and so did not report.

**Fix.**

- A worker refuses a declaration that would leave one replica of the control group, and names the remedy. It withdraws such declarations that
  version 0.2.0 has stored.
- Any other shard whose lost voters may have made a quorum waits for `accept-data-loss`. The replica with the highest log then appends a
  membership in which it is the sole survivor. Sole survivors report, and get learners.

**Tests.** `declaration_that_would_end_the_control_group_is_refused`, `stored_declarations_that_leave_one_replica_of_the_control_group_are_withdrawn`,
`shard_with_two_lost_replicas_continues_from_the_third_once_the_loss_is_accepted`.
