# Postponed senders starved an inbox's spilled messages

**Found** by reading the code, and reproduced only in a unit test.

**Symptom.** While a ledger's postponed senders kept resuming, a message that was on disk only was never read.

**Cause.** An inbox read from disk only when its rotation was empty, and each resumed sender joined the rotation first.

**Fix.** It also reads after as many resumptions as it has queues, and at least 64, which keeps the cost per message constant.

**Test.** `spilled_message_is_read_while_resumed_senders_keep_the_rotation_busy`.
