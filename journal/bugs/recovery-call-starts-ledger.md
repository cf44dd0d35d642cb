# Any account's `recover_purses` could start another's ledger

**Found** by an independent test of the kernel.

**Symptom.** Among 500 pipelined calls of `create_ledger`, `recover_purses` with a predicted id ran as the `Start` turn. The
ledger got that caller's options, the caller got the mint, and `create_ledger` failed.

**Cause.** A starting vat took its next message for the start message, and another sender's message can pass one that waits
in the inbox.

**Fix.** Only the kernel's message starts a vat. Any message that precedes it is refused with `VatDeleted`, as it would have
been a moment earlier.

**Test.** `only_the_message_of_its_spawn_starts_a_vat`.
