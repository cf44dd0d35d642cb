# `withTimeout` in a contract discards the call's reply

**Found by** an independent test of TypeScript contracts (case `timeout_discards_receipt`). **It is open.**

**Symptom.** After a timeout, the call's own promise throws that `Timeout` too, and its reply is dropped. A contract that cancels an offer and then awaits its receipt never gets it. `Promise.race` with `sleep` keeps the reply.

**Cause.** `stopWaiting` in `sdk/typescript/runtime/tasks.ts` removes the call's waiter, so that a call that is never answered neither counts as a task nor stays in the heap.

**No fix was tried.** One must keep the waiter only while other code can reach the promise, or a callee that never answers blocks upgrades and fills the heap.

**Test.** `known_issue_promise_of_a_call_gets_its_reply_after_a_timeout`.
