# A token's listings got its owner's calls refused

**Found by** an independent test of the kernel, on three nodes.

**Symptom.** While a token that permits only `list_directory` and `lookup` listed 256 entries 2,500 times per second, 4% to 24% of the owner's `publish`, `get_usage` and `export_token` calls
failed with `work_rate`. In 0.2.0 only the owner's `lookup` did, because the other methods [passed no admission](home-requests-accumulate.md).

**Cause.** Only the session's shard limited delegated tokens to half of the account's work. A listing costs shard 1 more than the home's shard, so it used up the whole budget there, and
shard 1 stopped the account's requests.

**Fix.** Every shard applies the half to the requests that it can refuse. It recognizes a delegated token by the session that the reply goes to, so no format changes.

**Cost.** Such a token's calls are refused at half of the budget on other shards too, as documented.

**Test.** `listings_of_a_delegated_token_leave_work_for_the_owner_on_the_root_shard` failed before.
