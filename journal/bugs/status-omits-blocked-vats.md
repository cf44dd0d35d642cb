# `kenvat status` omitted a blocked vat during its retry

**Found by** an independent test of [blocked forwarders](forwarders-deadlock-at-queue-quota.md). Their alarms came and went while nothing changed.

**Cause.** The start of a retry removed every alarm, and only the next failure raised it again. Pacing, a load or a long turn can delay that
failure for most of the retry interval.

**Fix.** An alarm stays until each blocked sender and the timers have run an input, or until the vat has nothing left to run.

**Tests.** `status_lists_a_blocked_vat_during_its_retries`, `status_omits_a_vat_whose_blocked_timer_was_cancelled`.

**Cost.** One lookup per input, in a map that is usually empty. A shard still lists at most 16 of these alarms, and `blocked_vats` counts all.
