# Why hot shards with idle time refused swaps

On 200 machines at 600,000 swaps/s, `offer_wait` refused 500 to 8,000 offers per second without a fault, on the shards of the busiest traders. The hot escrows that those offers
waited for were busy for 50 to 80% of their time. Two of them expired far fewer offers than they should have, and their open offers grew for the whole run.

`fleet/market.rs` in the harness models the busiest agent: 20,000 swaps/s from four accounts, hops of 35 ms, and one batch in flight. Its figures are of virtual time, from one deterministic run each.
With commits of 300 ms for 6 s, the agent's shard settled 5,000 swaps/s and was 11% busy. Six seconds after that, 9,000 swaps/s were still refused while it was half idle.

## Five limits

Each row adds to those above it.

| Limit | Change | Before | After |
|---|---|---|---|
| A shard on a grid has one batch in flight, and takes no input beyond 2 MiB in the next. | A full batch is proposed at once, up to `max_uncommitted_bytes`. | 5,000 swaps/s with commits of 300 ms | 12,000 to 17,700, and still refusals |
| An account counted as throttled if it was heavy and any of its work had waited. Expiries bring no credit, so 25 in 100 ms make it heavy, and a short grant counts as a wait. One trader of that account on the escrow's thread then reported it. All of its flows got a sixteenth of the budget, which kept the grants short. | Only debts of turns and requests count. | 28,000 swaps refused | 20,000 swaps/s, none refused, and a normal p99 2 s after the slow commits |
| A thread that is 70% busy had no time to spare, so its budgets fell to 2 MiB per round trip. That is the rate of this agent, so the thread stayed near 70%. | 90% on a grid | After a failover of 2 s at 74% load, the backlog stayed at 52,000 swaps. | It drains by 3,500 swaps/s. 95% gained little more. |
| An account's expiries waited while any of its flows to a ledger was overdrawn. With traders on hundreds of shards, one slow shard suffices. | Each new offer of the account lets one refund pass. | With one of 200 shards at commits of 600 ms, the p99 of the ended swaps rose from 370 to 1,275 ms. | 375 ms |
| The outbox refused while its oldest offer had waited 3 s, also while it drained faster than offers arrived. | It also needs 3 s of backlog at its recent rate, and a receiver that is neither recovering nor growing its grants. | Not measured by itself: no run of the model refused after the second row. | |

The second row fits the fleet: one account owns the 256 busiest traders, on consecutive shards, so it has a trader beside every hot escrow. The fleet's metrics do not show an account's standing, so that is an inference.

## The escrow's inbox

With those changes, `offer_wait` refused nothing on 200 machines without a fault. But one hot escrow fell behind in the outage, and then had 374,000 open offers and 189,000 messages in inboxes. It settled 2,000 swaps/s
without any load, while stops refused 15,000 calls per second.

A slice takes 2,048 messages, and archived offers cost more than the escrow's fuel for that many. The rest went to its inbox, which serves its senders in rotation, so the agent's decisions got one part in 400. By the code,
they then exceeded their account's quota and were refused, and both offers stayed open until their deadline. The messages of ledger services now have half the fuel of the decisions, and beyond it wait in their channels.
In the model, with all offers archived, the backlog of 2 s left 15,000 messages in inboxes and 18,000 open offers before, and none and 4,300 now. The model was too short to reach the refusals.

On three real nodes of 0.4.0, `bench replay` opened 374,000 offers to one agent, beside 2,000 swaps/s, and then sent their other sides. The host was overloaded by other work, so only the outcomes count. With those sides
at 31,000 per second, the escrow settled about 10,000 swaps/s, and 123,000 swaps were rejected. At 8,300 per second, and with most of the host's time stolen, 24,000 were. Neither run had an unfinished swap or a violation, and both settled
their 2,000 swaps/s again within seconds of the backlog's end. They had no outage, and the inboxes were not sampled.

## Bursts

On ten shared cores, a ninefold burst (`--local-nodes 3 --scale 0.03 --rate 25000 --burst-rate 220000`) settled 18,000 swaps/s, less than before it. `request_wait` made 1.27 million refusals, which continued
for 6 s after the burst. The wait in the queues of requests is no part of any pressure, so clients get little advice, and the shards spend their time on refusals.

Tried and not kept: advice for the session's account, from that wait, once it has reached 500 ms. In one run it settled 15,000 swaps/s, and refusals lasted for over 20 s. That build also had the five changes above,
and the host was disturbed (a p99 of 926 ms before the burst), so the run does not show which of them was the cause.

## Wrong guesses

- Work that grows with the queue, and a count of steps per round. Neither appeared.
- That starved expiries needed no throttling. With equal shards, the model's expiries were on time either way. Only a slow shard delayed them.

## What remains

A shard whose thread is saturated still refuses, by `request_wait`. Without a fault, the busiest trader's shard still refused 1,000 to 15,000 calls per second that way, with 12 batches per second and a kernel thread that ran half of the time. At the release that thread [waited for a core](where-the-time-goes.md#what-stands-in-the-way-in-order) for most of the other half. In the first outage the busiest trader's shard stayed on a machine that had lost most of a core, which only its placement can change.
