# Quotas on a nearly full disk

Nothing looked at free space before a write failed, and a full disk stops every commit, including the deletions that would
free it. The defaults let one account store, on each shard, 32 GiB of heaps, 8 GiB each of ledgers and modules, 4 GiB of
events and 3 million further replies of 1 MiB. References and timers are limited only per vat or session, so their products
are terabytes too.

Three options were rejected on paper:

- Lower defaults. Any that fit a small disk forbid 2 million open offers on a large one.
- One exact byte count per account. Keys do not name their account, and a write does not know the size that it replaces.
- Refusing all calls of the largest accounts. The kernel cannot tell which call to a contract frees space.

Each quota now falls to the spare space of the shard's fullest replica. That ranks no accounts, and reuses the refusals that
already exempt payouts, refunds and deletions. An account stops where its size meets the remaining space.

Replies needed more, because their calls are admitted before the space runs out. The test admits 1,500 calls with replies of
100 kB, with 10 MiB to spare:

| Saved events, MB | Callee on the session's shard | On another shard |
|---|---|---|
| No disk report | 150 | not run |
| Large replies fail once the events exceed the allowance | 23 | 92 |
| Also once the sender's backlog exceeds it | 23 | 33 |

The notice from the session's shard was too late, since the replies were already in the channel. The last row needs a nearly
full disk on the sender's shard too. Returning an error from the syscall was wrong: the turn would commit, and the SDK would
tell the caller that the call had no effect. The turn fails instead, and only for the account's own contracts, so that a
client cannot end the tasks of another account's contract.

## One rule for all large replies

That rule missed replies from another account's contract, replies to a stalled contract, and those of ledgers and built-in
objects (a description has up to 512 KiB). It is replaced by a rule per receiving shard, in `large_replies.rs`. A right to reply
does not name its account, and a rule per receiving vat is evaded with many vats. The signal is a congestion notice, because a
packet flag goes stale on an idle channel: it would either block retries for ever, or expire and admit another burst.

Only the turn of the call itself fails for good. A later turn is retried, so a client still cannot end another account's task.
The threshold rose from 256 bytes to 4 KiB, because the reason of a failed turn can have about 3 KiB anyway. The kernel's own
error replies are truncated to it.

With 100 kB replies from another account and shard, and 16 MiB above the reserve, the caller's shard saved, in MB:

| Calls | 1,500 | 3,000 | 24,000 |
|---|---|---|---|
| Unconfirmed session, no rule | 150 | not run | not run |
| Unconfirmed session | 52 | 65 | 67 |
| Suspended contract, no rule | 145 | not run | not run |
| Suspended contract, notices queued like other packets | 61 | 119 | 291 |
| Suspended contract | 44 | 51 | 34 |

Two assumptions were wrong. The notice waited behind the very calls that it should stop, so it now skips the input queue. And the
outbox's estimate of an account's backlog omits the first 256 messages, which can be 256 MiB, so large replies have their own
count. The overshoot is one round trip, the 50 ms between notices and 8 MiB of backlog, for each sending shard.

Not covered:

- Replies of up to 4 KiB, which is 12 GB for 3 million calls, and receipts.
- A backlog that formed while neither disk was nearly full, or while the receiver could not renew its notice.
- The sum of many senders' overshoots, and of many accounts' minimums.
- An account that holds a disk at the reserve gets large replies to its neighbors refused too.

The tests use reported sizes; no real disk was filled.
