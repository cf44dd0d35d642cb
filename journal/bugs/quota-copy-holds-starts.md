# A shard in use started no vat while the source of its quota copy was down

**Found by** an independent test for regressions, on six nodes. The [copy of the quotas](added-shard-ignores-quotas.md) introduced it, so 0.2.0 does not have it.

**Symptom.** With 5,000 accounts that had overrides, shard 2 became unavailable 15 ms after a spawn from there to shard 5. A bystander's spawn within shard 5 got no answer until shard 2 returned.

**Cause.** The first page of a copy held all `Start` turns until the last, also on a shard whose vats and homes were older than every override.

**Fix.** Only a shard without a vat and without a home waits for the copy. Any other is known to its creators, so every change of a quota has reached it. It still fetches the remaining pages.
An empty shard waits for its source, as documented, until another shard's first request there starts a second copy.

**Test.** `shard_that_is_in_use_starts_vats_while_the_source_of_its_copy_is_stopped` failed before.
