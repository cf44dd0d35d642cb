# A suspension left the calls of a drain unanswered

**Found** by an independent test of the kernel.

**Symptom.** A call that waited for an upgrade got no answer when the vat was suspended, while later calls got `VatSuspended`.

**Cause.** The drain had moved it to the deferred inbox, which a suspended vat never reads.

**Fix.** A suspended vat deletes the calls that expect a reply from that inbox, in steps of 128 KiB, and refuses them. The other
messages stay in place, so their order survives a failover or a resumption at any step.

**Test.** `suspension_fails_the_deferred_calls_and_keeps_the_one_way_messages_in_order`.

**Cost.** Each new leader reads the deferred inbox of a suspended vat once. That also answers the calls that 0.2.0 left there.
