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

Not covered are replies from other accounts' contracts, replies to a stalled contract, and the sum of many accounts' minimums.
The tests use reported sizes; no real disk was filled.
