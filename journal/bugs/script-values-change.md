# Values changed on their way into or out of a TypeScript contract

**Found by** independent tests of contracts. All fixes are in engine 2 or in `kenvat build`, so a contract must be rebuilt and upgraded.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `script_record_key_replaced` | A credit to `José` went to `JosÃ©`. | QuickJS looked up UTF-8 among its Latin-1 names, also for `JSON.parse`. | The patch skips that lookup unless the name is ASCII. A repeated key is refused. |
| `negative_bigint_comparison` | `-5000n < -100.5` was false. | QuickJS ignored the sign if the exponents differed. | Patched. |
| `script_union_result_drops_fields` | `{price, fee}` arrived as `{price}`. | The first member that passed won, and results ignore unknown fields. | Each trial measures what it loses, and the least wins. If each member drops a field that another keeps, the value is refused. |
| `script_branded_record_is_empty` | A `Record<UserId, T>` arrived empty. | The build knew only the key types `string` and `number`. | It reads every index signature. A parameter whose keys have a pattern is refused. |
| `script_omitted_value_is_null` | An omitted field became `null`. | Only a union's first member was compared with `undefined`. | All are. A call also omits `undefined` after its last argument, and a tuple keeps its length (case `script_optional_tuple_item_appears`). |
| `script_group_data_is_dropped` | Two hooks got `undefined`. | All used the type of `handleOffer`. | Each hook has its own. |
| `script_getter_field_is_missing` | A result lacked a getter. | Only own properties were sent. | The build refuses a class with a getter as a type. |
| `script_text_decoder_differs`, `text_decoder_differs` | A byte order mark stayed, and options were ignored. | `TextDecoder` was QuickJS's conversion of strings. | It follows the standard for UTF-8, and refuses other encodings. |

Found by reading, and fixed with them: a thenable was sent as data, an argument had one level less than a result, `107n` and `0.5` were refused as literal types,
`console.log` used up an iterator, `references.map(castReference<Purse>)` took the index for a type, a sent `Reply` was not used up (case `script_sent_reply_fails_turn`), and each logged error read
the whole table of lines.

**Tests.** `random-values.test.ts` and `edge-cases.test.ts` in `sdk/typescript/test` failed before.

**Not changed.** A message has one kind of integer, list, map and null, because Rust contracts and the clients share its format.

**A wrong first fix.** Results first got all getters of their class. An independent test then took a purse through a `private` getter, behind an interface that did not declare it
(`script_getter_leaks_private_purse`; the test is "a result reveals no getter of its class"). The encoder does not know a result's declared type, so it now sends none.

**The second fix.** For each result, list of arguments and state, the build finds the declared fields that have the name of a public getter of some class. Only if there is one, the runtime copies the value with those
getters as fields. A list of names for the whole value was tried first, but would have added fields where the receiver's type refuses them, so the description follows the type. A private getter with one of those names fails the
build. The tests are "a result has the declared fields that its class implements as getters" and the next one.
