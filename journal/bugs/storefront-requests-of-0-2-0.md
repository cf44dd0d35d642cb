# The storefront paid a request of version 0.2.0 again

**Found by:** reading the fix of [storefront-forgotten-keys](storefront-forgotten-keys.md).

**Symptom:** The storefront of 0.2.0 served a top-up, a gift and an order. The current one got a repeat of each before their keys
expired, and another afterwards. The wallet then held 165 credits instead of 70.

**Cause:** The first repeat found no expiry record, and created one as if the key were new. The key expired long before that record.

**Fix:** Before it creates a record, the storefront probes the key with an invalid destination. `Conflict` shows that the key is in
use. Its age is unknown, so its record is created expired. A concurrent first attempt is not mistaken for this case, because it
stores its record before it uses the key, and the first record wins.

**Test:** "repeats of a request of version 0.2.0 pay nothing before and after its key expires". The test renames the keys in place of
waiting a day for their expiry.

**Cost:** One more call for each new request. A repeat of a request of 0.2.0 gets 410 instead of the first answer.

## What no storefront can fix

If the first repeat arrives only after the key has expired, the request is paid again, as it was by 0.2.0. That version stored the
`ID` only as a keyed hash in the ledger. No method lists those hashes, and the journal entries of a top-up or a gift do not have the
key. After the expiry, a shop that has served top-up 1 therefore cannot be told from one that has served top-up 2 of the same amount.
It would have to refuse top-up 1 in the first case and pay it in the second.

**Closed by** failing closed: in a shop that was opened before the marker `request.records-are-complete` existed, an `ID` without a record gets 410 at the old paths,
and new requests go to `/v2`. The test is "a late repeat of a request of version 0.2.0 is refused".
