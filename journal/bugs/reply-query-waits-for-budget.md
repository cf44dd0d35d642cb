# A query of confirmed replies waited for the account's work budget

**Found by** reading the kernel's sessions.

**Symptom.** While other requests used up the account's work budget, the shard dropped every `QueryReplies`. A node asks it before it returns a
reply that another node may have confirmed, so an HTTP request waited for replies that its node already had.

**Fix.** A query that needs no read is answered without a budget, like the position of a `Resume`. It is then not charged, so a delegated token
cannot use up its owner's half. A query that needs a read, as after a failover, still waits like the account's commands.

**Test.** `query_of_replies_that_needs_no_read_is_answered_without_a_budget`.
