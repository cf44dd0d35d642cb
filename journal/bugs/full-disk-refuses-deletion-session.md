# A nearly full disk refused the session that a deletion needs

**Found by** an independent test of the core.

**Symptom.** With 20 idle sessions each, neither an account's owner nor the operator could run `kenvat vat delete` on a nearly full disk.

**Cause.** The disk had lowered `max_sessions` to 16. The sessions that an owner can always open were only its first 8.

**Fix.** A token for the home can open 8 beyond those that it had when it first exceeded the lowered quota. A new leader counts anew.
The administrator token has only the configured quota.

**Test.** `owner_and_operator_open_sessions_on_a_nearly_full_disk_despite_their_earlier_ones`
