# An audit did not end during an outage, once 256 calls waited

**Found by** an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** With a partition unavailable and 256 waiting calls of `audit`, `kenvat audit NAME` polled without end.

**Cause.** The ledger answers further calls at once, and the client took each answer for progress.

**Fix.** Such an answer has `step_count`, and the client's timeout restarts only when that changes. An error instead would fail concurrent audits of a healthy ledger.

**Test.** `audit_times_out_during_an_outage_while_the_ledger_has_no_room_for_its_calls`.

**Cost.** One more field in that answer and in the exported state.

**What remains.** A ledger needs an upgrade for this. With `NAME`, the error does not name the shard, because only the operator can list a ledger's partitions.
