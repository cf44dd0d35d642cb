# A ledger stopped reading its stored inbox after many senders resumed

**Found by** an independent reading of the changes since 0.2.0, and shown on five nodes. No release has it.

**Symptom.** After a pause of an agent's shard and a failover of the ledger, 844 offers and 341 reads of 71 senders did not run until one more call arrived.

**Cause.** After 64 resumptions the inbox reads spilled messages with its rotation set aside. If every sender already had messages in memory, the read added none,
and concluded that only blocked senders had spilled ones.

**Fix.** That conclusion also requires the rotation to be empty.

**Test.** `senders_that_resume_together_receive_all_their_spilled_messages` failed before.
