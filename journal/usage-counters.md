# Usage counters and the log of events

## Problem

An account's counters were written at most every 10 s, so a crash lost up to that much, and there was nothing per contract or period. No administrative action
left a trace: whoever had the administrator token could take an account over unseen.

## Usage

To be exact, an increment must be in the batch of its turn. Only the last option was built; the others were rejected by estimates.

| Option | Cost for a swap, which has about six pairs of account and vat |
|---|---|
| Put each pair's row in every batch | Six more keys in three replicas' tables, with their merges: about 4 µs of 110 |
| Add the counters to each vat's own record | The same, and no history |
| One record of increments per batch, and a periodic fold into rows | About 15 bytes and two hash or tree operations for each pair, and two keys per batch |

- **A new leader reads two keys.** It sums the unfolded records only for a fold or a `get_usage`, so a failover is no slower.
- **A fold is exactly once without a transaction.** It fixes its run of records, sums them in key order, and each step saves the last key that it has added.
- **A report forces a fold** and polls until that has committed, so that the read path is one scan.
- **Rows are ordered by account, vat and hour.** With the hour first, expiry would be one range, but every page of a month's report would merge 720 ranges. Instead each step
  of a fold sweeps four times as many rows as it can add.
- **Expiry uses the lower of the wall and the steady time,** so that a wrong clock deletes no history.

### Carried sums

A fold read and wrote three rows for each of its keys, about twice a minute under load. With [an account for each trader](realistic-traffic.md), a shard's fold has up to 37,000 keys at a
tenth of the full size, and the folds doubled the p99.

| Option | Judgment |
|---|---|
| Scan the rows of a step instead of reading each | The scan would pass up to 400 days of each account's hours. |
| A larger journal | The first `get_usage` of a leader and every report read all of it. |
| Rows of increments, which readers add up | They would need a compaction of their own. |
| **Append the current hour's sums to the journal again** | Chosen. The format of the records and the protocol of a fold stay, and a row is written about once. |

This postpones rows, and does not avoid them: a key that occurs once is written when its hour has ended or a report is requested, and is summed again by each fold until then. Beyond 1 MiB of sums,
a fold writes rows as before, but in steps of a quarter the size unless a reader waits. A waiting reader stops the carrying. It also waits for what a new leader may have carried meanwhile, which 0.4.0 would not do, so this starts with format version 5.

### Byte-hours

| Option | Why not |
|---|---|
| Sample every account each hour | An idle account would get 24 rows a day on each shard that has one of its vats, under no quota, and idle shards would have to wake. The sample's time could be gamed. |
| Record every change | Each offer changes its account's size, so it would add a key for each account in each batch. |
| **Record changes above 1/128 and 4 KiB, and integrate when a report is read** | Chosen |

The first change in an hour saves the size that it ends, with the integral so far. The integral at any hour then follows from the *next* record, which a forward scan finds, and old
records can expire without a successor that depends on them.

## Events

The aim was that a new action cannot be added without an event.

| Path | Rule |
|---|---|
| A method of the administration object, or of an escrow's operator facet | It is logged unless it is on a list of reads. |
| A control request | It is logged if it has changed the map, whatever its kind. That also drops the client's repeats. |
| Another operator request | One match without a wildcard |

One log on shard 1 would be simpler to read, but the control group has no channels, and must work while shard 1 does not. So it stores its own events, and a reader merges the two.
Logging in the session, which knows the token, would have missed contracts that hold the administration object, and would have listed refused calls. A session stores its token's hash instead.
An event does not wait for the answer of another shard, since the reply would then take another path and order than today.
