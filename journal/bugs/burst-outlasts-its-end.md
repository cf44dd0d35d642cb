# A burst's refusals outlast it

**Found by** an independent load test (case `burst_outlasts_its_end`). **It is open.**

**Symptom.** After a burst of about four times the capacity, the cluster went on rejecting swaps at its normal load.

**Cause.** `Shard::update_input_state` reports only queued packets as pressure. The excess collects in the request queue, so clients are never throttled. After 500 ms each shard refuses calls by itself, which
admits one side of many swaps. A full queue drops requests, which the clients repeat ahead of their new calls. Long commits can also count as an outage, which disables shedding.

**Tried.** A prototype reports the queue's predicted wait as pressure, admits 256 queued calls per slice, and ends a catch-up whose backlog grows. Rejections then ended a second after the burst. It is not
included: one account's flood could shed the calls of others, so the wait must be predicted for each account.

**Test.** `known_issue_clients_are_throttled_before_their_requests_have_waited_too_long` shows the missing throttling, not the later refusals. On the same load the prototype throttles after 110 ms, and today's code refuses calls after 750 ms.
