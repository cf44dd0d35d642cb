# An upgrade changed or refused the state of a TypeScript contract

**Found by** independent tests of contracts.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `script_upgrade_changes_bigint` | `250n` became `250`. | A state had the format of messages. | Hints tell a `bigint`, a `Set`, a `Map` and `-0`, and `undefined` has its own encoding. |
| `stored_value_blocks_upgrade` | A stored 1e16 or half an emoji failed every export. | The checks for messages applied to states. | A state takes every number and string, and 32 levels more than an argument. |
| `script_long_union_blocks_upgrade` | A `string[] \| bigint[]` of 200 items was refused. | The member was chosen before the items arrived. | If several members fit, decoding waits for the last chunk. That also reads the states of engine 1. |
| `script_many_objects_block_upgrade` | 20,000 exported objects exceeded the fuel. | One turn visits every object, with the fuel of an ordinary turn. | The turns of a transfer get 16 times as much per MiB, up to `max_turn_fuel`. That also helps the exports of engine 1. |

Tags inside the CBOR would have been simpler than hints in segments of their own. But engine 1 refuses unknown tags, so no vat could have returned to its previous module.
A hint only decides between the forms that the new type permits, so new code can still declare `bigint` for what was a `number`.

**Tests.** `random-values.test.ts` and `engines.test.ts` in `sdk/typescript/test` failed before.

**Cost.** Four bytes of state for each `bigint`. An endless loop in `exportState` or `importState` runs up to 16 times as long before it fails.

**What remains.** Engine 1 still cannot export those numbers and strings. "known_issue_engine_1_exports_a_large_float" is expected to fail.
