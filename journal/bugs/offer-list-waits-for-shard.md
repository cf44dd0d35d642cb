# `offer list` waited without limit for an unavailable shard

**Found** by an independent test of the operator's tools.

**Symptom.** While any shard had no leader, or a stopped channel with shard 1, `kenvat offer list` printed nothing and never ended.

**Cause.** It asked one shard after another, with no timeout.

**Fix.** It asks 32 shards at a time, and gives each call the audit's 8 s. It prints the offers that it got, names the other
shards in `unavailable_shards` and in its error, and exits with 1.

**Test.** `offer_list_prints_the_available_offers_and_names_the_unavailable_shards`.

**Cost.** None.
