# After a change of leader, a drain held the calls that its tasks awaited

**Found by** an independent test of outages, on three nodes. 0.2.0 does not have it.

**Symptom.** A vat was suspended, resumed and upgraded, and its leader changed before the calls that it had sent to itself had run. Its task then stalled for the whole `drain_timeout_ms`.

**Cause.** A new leader inferred from the presence of a reply whether the deferred inbox was older than the drain. An older inbox that held only calls was taken for the drain's own.

**Fix.** A drain that begins with deferred messages saves a marker, and deletes it when they have run. Data without the marker is judged as before.
A further test showed that a module which arrived during a suspension deleted the marker, because the suspension counted as the drain's deferral. It no longer does.

**Tests.** `failover_holds_no_call_that_was_deferred_before_the_upgrade` and `module_that_arrives_during_a_suspension_holds_no_call_from_before_the_upgrade` failed before.
