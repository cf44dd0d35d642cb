# A token that was exported just before a rotation survived it

**Found** by an independent test of the kernel.

**Symptom.** A token for the home opened sessions after two rotations, and no list had it.

**Cause.** `export_token` listed the token at once, and stored it with a request to its own kernel. Behind a full batch, the
rotation overtook that request, unlisted the token and found nothing to revoke.

**Fix.** A kernel's requests to itself run within the delivery of the call that made them. A token that version 0.2.0 left
unlisted is revoked by the next rotation, which [gives the home a new object id](leak-runbook-leaves-home.md).

**Test.** `token_that_is_exported_behind_a_full_batch_is_revoked_by_the_next_rotation`, `rotation_revokes_an_unlisted_token`.
