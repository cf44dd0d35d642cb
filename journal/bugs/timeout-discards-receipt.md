# `withTimeout` in a contract discarded the call's reply

**Found by** an independent test of TypeScript contracts (case `timeout_discards_receipt`).

**Symptom.** After a timeout, the call's own promise threw that `Timeout` too, and its reply was dropped. A contract that cancelled an offer and then awaited its receipt never got it.

**Cause.** `withTimeout` removed the call's waiter, so that a call that is never answered neither counts as a task nor stays in the heap.

**Fix.** In engine 2, the waiter stays if other code awaits the promise. Otherwise only the promise keeps it, so it is no task and is collected with the promise. A later `await` or `then` makes it a task
again, through a getter for the promise's `constructor`, which both read. Without that, the awaiting method and the promise would be a cycle of garbage.

**Tests.** "the promise of a call gets its reply after a timeout" and "a call that has timed out is a task only while its promise is awaited", in `sdk/typescript/test/tasks.test.ts`.
