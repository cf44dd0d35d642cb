# The vats of an ended leadership still counted as their owners' memory

**Found** by reading the code.

**Symptom.** After a shard with a vat of 200 MiB had left a worker, another account could hold ten times the worker's budget
without being treated as exhausting it.

**Cause.** A dropped shard returned its bytes to the worker's budget, but not its entries in the table of who holds the
memory. Each change of leader added more.

**Fix.** A shard counts its entries, and removes them when it is dropped.

**Test.** `vats_of_an_ended_leadership_no_longer_count_for_their_owner`.
