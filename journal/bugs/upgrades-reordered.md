# Two pipelined upgrades took effect in reverse order

**Found** by an independent test of the kernel.

**Symptom.** An upgrade by hash and then an inline upgrade both succeeded, and the vat ran the code of the first.

**Cause.** An upgrade by hash fetched its module from the home's shard, and recorded nothing at the vat meanwhile.

**Fix.** The vat's shard saves the request first. Until it is answered, `describe` reports `upgrading` and another upgrade
fails with `Overloaded`. After an hour a new upgrade replaces the request, because a shard that lost state may never answer;
the replaced one then fails if it arrives.

**Test.** `upgrade_by_hash_is_not_overtaken_while_it_waits_for_its_module`,
`upgrade_by_hash_excludes_others_across_leaders_and_fails_once_another_has_replaced_it`.

**Cost.** While the home's shard is unavailable, a waiting upgrade by hash also excludes inline ones. One new table.
