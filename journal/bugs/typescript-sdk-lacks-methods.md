# TypeScript contracts lacked documented methods of purses

**Found by** an independent test of the manual (case `typescript_sdk_lacks_methods`).

**Symptom.** `transferOnce`, its three siblings, a spending facet's period and subject, and a partial audit did not build.

**Cause.** They were added to the clients, but not to `sdk/typescript/src/rights.ts`.

**Fix.** They are declared. The runtime and `kenvat/testing` move the key to its position in the ledger's method.

**Test.** "the methods that take their key first run once" in `sdk/typescript/test/edge-cases.test.ts` did not build before.
