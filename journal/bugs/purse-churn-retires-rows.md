# Creating and closing purses uses up a shard's rows

**Open.** Found by reading, and confirmed by a test. No purse id is reused, so a row is retired after about 12,500 uses, divided by the partition count of their ledgers. That counts against no quota.
With 256 partitions, about 770 million pairs of `create_purse` and `close` retire all rows of a shard. New purses then go to other shards, and those with a `partition` there are refused.

Charging retired rows to their last account would punish an arbitrary one, since all accounts share the free rows. A fix needs rows that belong to an account, or wider ids, and both change the stored format.

**Test.** `known_issue_account_that_creates_and_closes_purses_leaves_rows_to_others`.
