# Forwarded calls grew with each hop, past every stop

**Found by** a review. The rate on real nodes was not measured.

**Symptom.** A ring of one account's forwarders could grow every accepted call to the largest message size, so the default quota of 50,000 small calls
could become tens of gigabytes on a shard.

**Cause.** A forwarded one-way call inherits the space of the call that it passes on, so no stop refuses it. It could be 4 KiB larger than that call at
each hop, and added references were not counted at all.

**Fix.** A call carries how much it has grown since its admission, with its references. Beyond 4 KiB it is a new call. A smaller limit per hop only slows
the growth, and refusing all growth would lose the one-way calls of relays that add an argument.

**Test.** `forwarded_call_does_not_grow_with_each_hop`.
