# Keyed calls that wait while keys expire

## Problem

A key's shard forgets the key after its retention. A call that was made before that, and arrives after it, found the key unused and paid again. It can
wait in a client, in the shard's inbox, at its entry, in a channel, or behind a stopped shard on either side. Release 0.4.0 checked only the wait at the
entry, and only against a whole retention period, so a repeat in the last seconds of the retention was not covered even there.

## Options

| Option | Judgment |
|---|---|
| Refuse a call that is older than its `retention_us` | Misses a late repeat with a short wait, and a repeat with another retention than the first call's. |
| Forget a key only when all shards have confirmed that they hold no older call | Needs messages between all pairs of shards, any outage stops all expiry, and clients are not covered. |
| The entry asks the key's shard for its steady time | Needs no wall clock, but costs a round trip whenever the two have not talked for some seconds, which is the usual case on a large cluster. Not built. |
| One horizon for the shard | Any account's expiring keys would get all others' delayed calls refused. |
| **The call carries its time, and the shard keeps a horizon for each ledger and account** | Chosen. A call may take an unused key only if it is not older than the horizon. |

A horizon at the moment of deletion would refuse every call in flight. Keys therefore stay 8 s beyond their retention, and the horizon is 6 s before
their deletion. The expiry periods shrank from 10 s to 2 s, so a key is still gone after 10 s. A call within 2 s of the shard's time needs no lookup.

## Clocks

The horizon is in the shard's time, which never decreases, together with the generation of its resets. The entry needs a lower bound of that time:

- The cluster's time is one. With it alone, every remote keyed call was refused once while a shard was ahead; an existing test showed that.
- So the call also says how far its entry is ahead, and the key's shard counts that up to its own lead.
- If a call still differs by over 2 s, the key's shard reports its time to the entry, and a repeat passes.
- A time in the future proves a step back, and counts as arbitrarily old.

The random test found that a stamp from before the entry must be in the shard's time: in the cluster's, a step back made the call look younger.

If most clocks go ahead and back while the key's shard is down, a call from that time looks younger by the step, and can pay again (`repeat_is_not_dated_by_a_step_of_the_clocks_that_its_key_shard_has_missed`).
An entry therefore compares the cluster's time with its steady time, and treats a forward step as a lead: the key's shard counts it only as far as it has seen one itself. After a real correction, a shard with a
new leader refuses one call of each entry that remembers the step, and its report ends that.

One case stays undecidable: the entry's leader has started during the step too, or the call waits in its client until the clocks are back, and it then waits for as long as the step and beyond its key's retention.
No process that handles the call has then seen two different clocks. The test is `known_issue_repeat_is_not_dated_by_a_step_of_the_clocks_that_both_leaders_have_missed`.

## Cost

A keyed call has 11 more bytes in its messages and records, and an expiring group of keys writes one more row. Calls without a key are unchanged.
After a wait of over 6 s, a keyed call of an account whose keys expire continuously gets `Overloaded`, where it used to run.
