# A paused connection delivered its whole flood at once

**Found** in a [trace](../cost-limiter.md#what-honest-swaps-wait-for) of `bench swap --hostile cancel_flood`.

**How it showed.** Single slices got 18,000 to 35,000 requests, where the busiest honest one has 66, and took over 10 ms to drop them. Each flooding connection did that four times a second.

**Cause.** A connection whose requests are nearly all dropped is not read for up to 250 ms. Its client went on making requests, and sent them as one frame.

**Fix.** The worker passes on only 1,024 requests of such a connection per 100 ms, and drops the others itself. Each session may send 16 more, so that the other sessions of a gateway's connection get through. The allowance
doubles while no shard drops a request. A first version doubled it until nine tenths were dropped again, and one run still reached 44,000.

**Tests.** `requests_that_pile_up_during_a_pause_are_admitted_gradually` and `allowance_does_not_grow_while_any_request_is_dropped`
