# A lookup of the next vat id broke its spawn, and later lookups stopped the shard

**Found** by an independent test of the kernel.

**Symptom.** `recover_control` of a predicted id made any account's next spawn on that shard fail with `VatDeleted`. Each
later lookup of the id stopped the shard.

**Cause.** The lookup cached an entry without a record. The spawn stored its record without updating that entry, which then
refused the start message. A starting vat without a message was a `StateError`.

**Fix.** A spawn updates a cached entry. A starting vat without a message is deleted when a lookup or a listing finds it.

**Test.** `lookup_of_the_next_id_does_not_affect_its_spawn`, `starting_vat_without_a_message_is_deleted_when_it_is_found`.
