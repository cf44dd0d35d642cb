# A repeated upload lost its module, and its spawn stopped the shard

**Found** by an independent test of the kernel.

**Symptom.** A contract sent two large spawns, `remove_upload` and `upload` in one turn. The upload was listed without its
module. A spawn of it stopped the home's shard every second, also after a restart of all nodes.

**Cause.** `remove_upload` released the home's copy with a request to its own kernel. Behind a full batch, that request was
queued after the later `upload`. The missing module was then reported as a `StateError`, which stops the shard and repeats
the input.

**Fix.** A kernel's requests to itself run within the delivery of the call that made them. A missing module fails only its
spawn, upgrade or validation. A listed upload without its module is restored by the next `upload`, or from a vat's copy, and
is otherwise unlisted at its next use. The remaining `StateError`s of the kernel report records that one batch writes
together, or failed decoding.

**Test.** `module_that_is_removed_and_uploaded_again_behind_a_full_batch_is_kept`,
`upload_without_its_module_fails_only_its_own_use_and_can_be_repeated`.

**Cost.** One more key is read for each spawn by hash.
