# Random pipelines of built-in and ledger calls

Several bugs needed only a call with a predicted id, an unexpected reference or a change of leader, which no test made.
`random_calls_stop_no_shard_and_lose_no_unit_or_setting` sends such calls from two accounts and the operator, partly through
a contract that substitutes its right to reply for an argument. Half of the seeds have small batches and windows, and half
have random faults. All hand shards over to standbys.

It then checks that every call was answered, no alarm remains, every ledger is listed, balances and has no hold, the quotas
are those that were set, every listed upload can be spawned on every shard, and each home's count of vats is exact.

`random_calls_include_every_method` keeps its list complete. It omits only `reset_partitions`, which gives up transfers on purpose.

With the built-in objects and the standby of 0.2.0, 77 of the 100 seeds of its first version failed. With the fixes, seeds 0 to 9,999 pass:

```sh
KENVAT_TEST_SEEDS=0..10000 cargo test --workspace --test contracts random_calls
```
