# A call that waited 70 s was not reproduced

**Found by** an independent test of 0.2.0 under faults, suspensions and upgrades. One call waited 70 s, and 263 messages stayed queued for seconds
after a load ended. Each was seen once, and no record remains.

| Runs on local nodes | Slowest call | After the load |
|---|---|---|
| Four of 120 s with kills, erased directories, backlogs, suspensions, and upgrades that drain tasks | 4.9 s | Every message and timer arrived once. |
| The same four on 0.2.0 | 7.1 s | The same |
| 400 s with 149 random faults and 251,892 commands | 21 s, in an outage of all nodes of that length; 33 s for the receipt of an offer with a timeout of 12 s | No violation |

In those eight runs of 120 s, nothing was queued at the first sample after the load.

**Possible explanations.** The last run's checker shows a transfer of 120 s, and one of 81 s on 0.2.0. It merges all calls with one idempotency
key, and no single call took that long: on 0.2.0, the first was refused with `Overloaded`, and the workload repeated it 81 s later.
Version 0.2.0 also [held calls](suspension-holds-drained-calls.md) for as long as a vat that was suspended during an upgrade stayed suspended.
