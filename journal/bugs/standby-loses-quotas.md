# A leader that adopted a standby forgot an account's quotas

**Found** by an independent test of the kernel.

**Symptom.** After one clean restart of a node, an account had the default quotas, and the next `set_quotas` erased the
operator's settings for good.

**Cause.** The standby followed only the accounts' usage records. Adoption read the overrides from that partial copy, and
took the absent key for no overrides.

**Fix.** The standby follows the overrides too, and reading a key that it does not follow is an error. The first leader after
the update [sends each home's overrides to all shards](added-shard-ignores-quotas.md), which repairs their copies. Settings
that a later `set_quotas` has overwritten at the home must be made again.

**Test.** `quotas_survive_the_adoption_of_a_standby`, and `leader_that_adopts_a_standby_equals_one_that_opens_the_state`,
which compares the reports, the output and the stored records of both leaders.
