# Replacing a wallet of version 0.4.0 that has one purse under two names pays twice

**Found by** an independent test of the fixes of wallets (case `old_wallet_with_two_limits_pays_twice`).

**Symptom.** After the first `replace`, the repeat of a key that was used through the second name pays again.

**Cause.** Each facet of version 0.4.0 has its own scope of keys, and the [first fix](replaced-wallet-pays-twice.md) adopted one for each purse and subject.

**Fix.** All of them are adopted. The first takes new keys, and a key that has a record or a reservation in another stays there.

**Cost.** A keyed call of such a wallet reads one record for each further name. If one key was used through two names for different operations, only one of the two can be repeated; the other gets `Conflict`.

**Test.** `keys_from_before_the_finalization_survive_for_each_name_of_a_purse`.
