# An earlier upload prevented `ledger upgrade` on a nearly full disk

**Found by** an independent test of the operator's tools.

**Symptom.** The command failed with `max_uploaded_bytes of 1048576`, and upgraded nothing.

**Cause.** The module that the command had uploaded under 0.2.0 took most of the operator's lowered quota.

**Fix.** If the quota refuses the upload, the command sends the module with each upgrade. It still removes no upload: it cannot list the earlier ones, and an
upgrade of a concurrent or interrupted command may need its own.

**Cost.** In that case each ledger costs a transfer of 0.7 MB. One module of that size remains for each release.

**Test.** `ledgers_are_upgraded_on_nearly_full_disks_that_hold_an_earlier_upload` failed before. It mounts file systems, so `scripts/test-exhaustion` runs it.
