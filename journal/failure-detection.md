# Failure detection

## Problem

A paused or cut-off leader stalled its shards for 570 to 800 ms, of which 400 to 500 were the election timeout. A leader with a tenth of a core, 5% packet loss or a
flapping link raised the p99 three to ten times, and `status` mostly said `healthy`.

## Options

| Option | Result |
|---|---|
| A tick of 25 ms in the workers | An earlier experiment stalled for 190 ms when idle, and 340 to 780 ms near saturation. A worker's iterations have taken 120 ms after a failover, so its heartbeats cannot tell load from failure. |
| Timeouts that adapt to the workers' frames | Not built. It costs no packet under load, but every first long iteration would cause an election. |
| A monitor thread with UDP | Not built. It needs another firewall rule and its own authentication, and would not fail together with the links. |
| **A monitor thread with TLS connections** | Kept. It reuses the workers' links and acceptor, and TCP counts its retransmissions. On two-core machines its samples were about 2% of the worker's (one machine's profile). |

Late heartbeats would be one signal for all three kinds of unhealthy node. But the busiest machine's are late too, and its load would follow each hand-over. So the symptoms are the
scheduler's and TCP's own counters, and each needs peers that lack it.

## The timeout

The first rule was the greater of four intervals plus the round trip, and twice the longest gap of 20 s. [The figures on one host](../docs/performance.md#failover) are of that rule.

On 200 two-core machines it caused 31 elections in 295 s without an injected fault, through set-up and saturation. Most followed a silence that all four peers of a machine saw at once, so those machines had
really stopped for over 100 ms; the hypervisor stole more time from most of them than from the median machine. A failover within 300 ms cannot ignore every such pause.

A gap of up to 50 ms had not lengthened that timeout at all, so twice the jitter is now added to it. That was not measured on those machines. A memory of minutes would have spared only
3 of the 20 or so events, and would slow failover long after each burst of load.

## Unhealthy nodes

Six one-worker nodes in network namespaces, 2,000 swaps/s, a shared host, one run each. Commit `e2092c0b`.

| Fault of the node with the most leaderships | It last led after, s | Median p99 of 15 s, ms (without a fault: 13 to 24) |
|---|---|---|
| Stopped for 90 ms of every 100 | 4.4 | 20 |
| One core shared with nine busy loops | 4.3 | 15 |
| 5% of its packets dropped in each direction | 4.1 | 29 |
| Link down for 1 s of every 3 | 6.8 | 26 |

With zones 30, 30 and 70 ms apart, only the injected cut caused a timeout in 98 s. It stalled a shard for 581 ms, where a swap's p99 was 410 ms, and the node with packet loss last led after 5.4 s.

A second run had nine nodes at 4,000 swaps/s, commit `6163ef73`, and one run for each figure. `status` named the node and a cause each time.

| Fault | It last led after, s |
|---|---|
| nftables drops 5% on the bridge, in both directions | 2.4, 3.1 |
| Only towards the node; only from it | 5.1; 4.6, 5.3 |
| Link down for 1 s of every 3 | 6.7 |
| Link down for 0.3 s of every 1.3 | 7.8 |

The last counts as `packet_loss`, because its first gap lengthens the timeout beyond the others. Until then, leaders hand back to the node after each gap: one shard had eight elections.
A drop in the node's own output hook is no loss, since TCP sees the error and counts no retransmission. Such a rule excluded nothing within 12 s, and did not raise the p99.

Two rules were wrong at first:

- A link counted as a witness if it was just below the threshold. With 5% loss everywhere, chance then excluded five of six nodes in a simulation. A witness now has under a quarter of the threshold.
- Peers had to wait less than they ran. With distant zones on a host at a load average of 50, a throttled node was not excluded, probably for that reason. The rule now compares the two ratios.

A machine that loses a quarter to half of its cores to the hypervisor is not excluded, although such machines set the p99 of 200. Nor does an excluded node stop being a relay.
