# A step of the clocks erased idempotency keys and journal entries

**Found** by an independent test with wrong clocks.

**Symptom.** Two of three clocks were two days ahead for 4 s. A keyed transfer that was repeated 9 s after the first paid twice.

**Cause.** Retention was a deadline in the shard's time, which follows a forward step at once. That is safe for an offer, which is
refunded early, but not for a key or for `max_age_us`.

**Fix.** Each shard also has a *steady time*, which its leader advances by the monotonic clock and saves about once a second. A new
leader adds the gap that the wall clocks show, but no more than the period in which its own worker has seen no step: a step
while all nodes are down looks like an outage. Ledgers read it with `GetSteadyTime`, and a timer that fires early is set again. A
journal entry stores the difference between the two times.

**Test.** `step_of_the_clocks_shortens_no_retention_of_a_key_or_a_journal_entry`.

**Cost.** Retention is longer by the time for which all of a shard's nodes were down, and by up to a minute before. An idle shard whose
ledgers have timers commits a small batch every 1 to 60 s. A journal entry grows by up to 9 bytes. A ledger gains this with
its upgrade.
