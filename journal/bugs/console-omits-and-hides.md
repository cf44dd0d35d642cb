# The console omitted settlements, fees and calls, and hid parts of its pages

**Found by** an independent test of the console in a browser. The tests are in `clients/typescript/test/console.test.ts`, and each failed on 0.4.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "Recent settlements" lacked the newest. | It read one batch, and the feed starts with the oldest. | It follows the cursor until the feed is caught up, or a shard has given more than `recent_count`, which shows that the merge has passed the first request. | "recent settlements end with the newest" |
| A trade with a fee did not add up. | Only offers had rows. | Each fee has a row. | "the offers page shows fees, whole amounts and its buttons" |
| Amounts were cut off, and Inspect was beyond the table's edge. | Cells had one line of 270 pixels. | They wrap, and the button is the first column. | The same |
| Throughput was 0 during transfers. | `turns_total` omits calls to ledgers, which the load ranking counts. | `ledger_calls_taken_total` counts them where the ranking does. `ledger_messages_total` would count a transfer between shards several times. | "throughput counts the calls to ledgers" |
| A search for the ledger `2027` found nothing, also in `kenvat offer list`. | Any number was taken for an id. | A number is an id only if a ledger has it. | "a search finds a numeric name, and explains what it lacks" |
| "No such offer is open" for one that awaited its policy. | The search asks the escrows, which such an offer has not reached. | The page says what it has searched, and where that offer is found. It has no id yet, so listing it would break the programs that refund each listed offer, and the search still omits it: `known_issue_search_lists_an_offer_that_awaits_its_policy`. | The same |
| Each poll cleared the selection. | It replaced the panels. | `updateChildren` changes only what differs. Pausing a selected panel would have shown an old state. | "polls keep the selected text, and every problem is shown" |
| The second problem was hidden. | The list had a maximum height. | It has none. | The same |
| Errors of parsers and of the browser were shown raw. | The forms sent any digits, and every answer was parsed as JSON. | The forms check their ranges, and a proxy's page or a failed request has its own message. | "errors name their cause in the console's own terms" |

**Cost.** One increment for each call to a ledger.
