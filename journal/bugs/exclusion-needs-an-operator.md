# `status` asked for an operator during an exclusion that ends by itself

**Found by** an independent measurement on 1,000 nodes. The case `tail_skips_returning_shard` met it too, once its reader was fixed.

**How it showed.** `status` failed with "needs an operator", and after three short pauses of a node `status --wait` waited for over 30 s, although every shard had
three current replicas and a leader.

**Cause.** A node that had excluded itself from leading made the cluster degraded, unlike one in maintenance.

**Fix.** Both are listed, and neither changes the condition or the exit status. The alert for a lasting exclusion stays.

**Test.** `exclusion_that_ends_by_itself_needs_no_operator`.
