# Async functions and generators overflowed the stack at depth 40

**Found by** an independent test of contracts (case `async_recursion_fails_turn`).

**Symptom.** The turn failed with `call stack exhausted`, which no `catch` gets. The manual promised about 200 calls and a `RangeError`.

**Cause.** Not the size of the frames. To spare most calls a charge, the sandbox gives each function a static base depth of up to 8 KiB, and an indirect call charged
the caller's whole base. QuickJS calls these functions indirectly, so each level cost 8 KiB of the 256.

**Fix.** If an indirect caller has the highest base, the table's functions get it too, and a call is charged only its frame. That also applies to engine 1.
In engine 2, the recursive built-ins also take more of the stack that QuickJS checks, so that it ends first.

**Tests.** `indirect_recursion_through_a_deeply_called_function_counts_only_its_frames`, and "each kind of recursion" in `sdk/typescript/test/edge-cases.test.ts`.
