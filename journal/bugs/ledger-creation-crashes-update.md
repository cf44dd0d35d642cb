# A `create_ledger` in flight crashed the conversion for good

**Found by** an independent test of the update (cases `ledger_creation_crashes_update` and `ledger_creation_crashes_restore`).

**How it showed.** Every leader of the shard that received the request panicked, at every start, so no shard finished the conversion.

**Cause.** The drain runs the old protocol, in which a new ledger is a Wasm vat. Only tests had a module for one, and none of them created
a ledger during the drain.

**Fix.** The executable has the ledger module of 0.3.0, and the drain starts the ledger with it, as that release would have. It then converts
like any other. Directories that 0.4.0 has left crashing are still in the drain, and continue. The same constant lets a ledger of 0.3.0
answer a read beyond `max_shard_ledger_bytes` during the drain, which had also depended on the tests' module.

Postponing the request until after the conversion was rejected: some partitions of the ledger may have started as Wasm vats, and the import
would find them without their first one. Refusing it would lose a one-way call. The module adds 0.7 MB to the executable.

**Test.** `ledger_that_is_being_created_is_converted` converts after every step of three creations, for each release, with and without
partitions. `built_in_method_that_calls_a_ledger_is_answered` does that for the other methods of a home that reach a ledger.
