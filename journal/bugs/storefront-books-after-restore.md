# The storefront's `books` counted entries that a restore had undone

**Found by:** an independent test of the clients.

**Symptom:** A top-up after the backup was counted, undone by the restore, repeated, and counted again.

**Cause:** The totals had no way back, and the command noticed only expired entries.

**Fix:** It first looks up the last entry that it has counted in each partition. If one is gone but has not expired, it counts again from the start, which
fails if the first entries have expired.

**Test:** "a backup restores the wallets, an open order and the keys".
