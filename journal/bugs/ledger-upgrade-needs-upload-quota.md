# An earlier upload prevented `ledger upgrade` on a nearly full disk

**Found by** an independent test of the operator's tools.

**Symptom.** The command failed with `max_uploaded_bytes of 1048576`, and upgraded nothing.

**Cause.** The module that the command had uploaded under 0.2.0 took most of the operator's lowered quota. So did the module of an earlier upgrade on each shard.

**Fix.** A nearly full disk no longer lowers the operator's `max_uploaded_bytes` and `max_shard_module_bytes`. Sending the module inline was tried first, and failed at the second quota.

**Cost.** The administrator's own uploads can use a disk's reserve. The command still removes no upload, since a concurrent or interrupted one may need it, so 0.7 MB per shard remain for each release.

**Test.** `ledgers_are_upgraded_on_nearly_full_disks_that_hold_an_earlier_upload` failed before. It mounts file systems, so `scripts/test-exhaustion` runs it.
