# Two gaps were posted with one `webhook-id`

**Found by:** an independent test of the clients (case `webhook_id_repeats_for_new_gap`).

**Symptom:** A receiver dropped the report of a second restore as a repeat.

**Cause:** The id was the hash of the body, which two restores of one backup share.

**Fix:** The hash includes the cursor before the batch. A secret may now also be wrapped or lack its padding.

**Test:** `equal_bodies_after_different_cursors_have_different_ids`, `secret_may_be_wrapped_or_unpadded`.
