# An upgrade dropped a suspended one-way method of a TypeScript contract

**Found by** an independent test of contracts (case `script_upgrade_drops_one_way_task`).

**Symptom.** `handleDeposit` awaited a promise that a `setTimer` timer resolves. An upgrade succeeded at once, and the deposit was never credited.

**Cause.** The trial counted awaited calls and timers, and rights to reply. A one-way method, an `async` hook and a background function have none of those.

**Fix.** Engine 2 reports a task if any reachable promise is pending and has a reaction. Counting methods instead would have missed the other two.
What remains of a decided race or of `withTimeout` does not count.

**Test.** "an upgrade waits for any code that awaits a promise" in `sdk/typescript/test/tasks.test.ts` failed before.

**Cost.** A trial without awaited calls or timers visits every object of the heap. A worker that loops for ever now needs `drop_tasks`, as in Rust.

**What remains.** The old code answers the trial, and a released engine cannot change. The upgrade that moves a vat from engine 1 can therefore still drop such a
method. "known_issue_upgrade_from_engine_1_waits_for_a_one_way_method" is expected to fail.
