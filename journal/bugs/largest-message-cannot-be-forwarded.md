# A contract could not pass on a message at the limit of references

**Found by** an independent test of the limits.

**Symptom.** Passing on 1,024 references with 32 methods each failed with "max_fuel 10000000 for syscalls". 512 worked.

**Cause.** Those references cost 14,000,000 fuel to send.

**Fix.** A turn's fuel for syscalls grows by what the references of its input cost. The limit on a turn's effects still bounds its batch.

**Test.** `contract_passes_on_a_message_with_the_most_references_of_the_largest_restriction` failed before.
