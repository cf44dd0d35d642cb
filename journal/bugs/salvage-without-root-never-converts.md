# A forced salvage of 0.3.0 without shard 1 never served

**Found by** an independent test of the salvage (case `salvage_without_root_never_converts`).

**How it showed.** After the restore, the undamaged shards opened no session.

**Cause.** The empty shard 1 took itself for that of a new cluster, and led no conversion.

**Fix.** The restore, which reads all shards, starts the conversion on an empty shard 1 if another has Wasm ledgers. That also repairs the
salvages that 0.4.0 has written.

**Test.** `forced_salvage_without_the_root_converts_the_other_shards`.
