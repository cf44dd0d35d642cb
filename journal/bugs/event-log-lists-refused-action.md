# The event log listed refused actions like any other

**Found** by reading the manual.

**Symptom.** `delete_vat` of a vat that did not exist left the same event as a real deletion.

**Cause.** The root shard records the event when it forwards the action, and the other shard answered the caller directly.

**Fix.** The answer passes through the root shard, which records `<action>_failed` with the error. Recording only at the answer would omit an action
that is in effect on some shards while it waits for another, and changing the first event would escape a reader that follows the log. It needs format
version 5.

**Test.** `action_that_another_shard_refuses_gets_a_second_event`.
