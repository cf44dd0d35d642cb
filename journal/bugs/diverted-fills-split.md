# Each diverted fill got a purse of its own

**Found** by reading the manual.

**Symptom.** The receipt had the sum of all fills, but a purse with only one of them.

**Cause.** The shard of the payouts did not know that an offer's earlier fill had been diverted.

**Fix.** It records the new purse until the offer's hold reports the end (`diversions.rs`). That needs format version 5.

**Test.** `diverted_fills_of_one_offer_share_the_purse_of_its_receipt`, and the model.

**Cost.** Two messages and a short-lived record for each diverted offer whose receipt leaves from its hold.
