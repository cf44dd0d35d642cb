# An unavailable shard counted as live after a restart

**Found by** an independent test of the kernel. It was a regression of [the verification of channels](rollback-goes-unnoticed.md); 0.2.0 does not have the first case.

**Symptom.** One shard was unavailable, and the nodes of a healthy one restarted. Once about 500 refunds waited for the former, the latter refunded no
account's expired offers. Its ledgers answered no `cancel_offer` or `get_balance` of an account with offers to that shard.

**Cause.** A ledger or an escrow postpones work that would add to an overdrawn flow, but only while the receiver is live. A channel without
unacknowledged messages counted as live, and an unverified one sends none. The same held for a stopped channel.

**Fix.** Neither is live.

**Tests.** `unavailable_peer_of_an_unverified_channel_is_not_live` and `peer_of_a_stopped_channel_is_not_live` failed before.

**Cost.** Nothing is postponed for a healthy peer until it has answered the verification.
