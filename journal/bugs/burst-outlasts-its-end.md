# A burst's refusals outlast it

**Found by** an independent load test (case `burst_outlasts_its_end`).

**Symptom.** In a burst of about four times the capacity, the throughput collapsed, and the cluster went on rejecting swaps at its normal load.

**Causes.** [overload.md](../overload.md#bursts-that-collapsed) has the traces.

1. Load shedding did not see the request queues. After 500 ms each shard refused calls by itself, which admits one side of many swaps. A full queue dropped requests, which the clients repeated ahead of their new calls.
2. The slow commits of a burst counted as an outage, which hid all pressure for seconds.
3. Advice expired while a shard or its disk stalled, and idle workers then raised their credit.
4. On many machines, the least windows of thousands of flows held seconds of a busy agent's work in channels that shedding ignores.

**Fix.** Shards report the predicted wait of their requests with the account that causes it, and narrow the window of their own sessions for a long backlog. A doubled rate of commands rules out an outage.
Clients keep their advice through a stall, and take no call behind a backlog of their own. While the cluster sheds, an offer is refused if its channel is long.

**Tests.** `bursts.rs` of the kernel, `clients_are_throttled_before_their_requests_have_waited_too_long`, `slow_commit_is_an_outage_only_at_the_usual_rate_of_commands`,
`long_channel_takes_no_offer_only_while_the_cluster_sheds_calls`, and `send_window.rs` of the client.

**Cost.** Packets of a shard with queued requests have up to 12 more bytes. The reports start with format version 5.

**Open.** A session gets advice only with its own calls, so one that calls rarely is refused by its shard instead. The test is `known_issue_idle_session_follows_the_advice_that_its_shard_gives_to_others`.
