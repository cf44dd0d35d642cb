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

## Refusing large replies per shard

Commit `c014b73` refused any reply above 4 KiB at its sender while the destination had under 128 MiB to spare. It covered other
accounts' contracts, and also ledgers and built-in objects, whose large results have the same gap. In the harness, with 1,500
replies of 100 kB, the saved bytes fell from 150 to 52 MB for an unconfirmed session, and from 145 to 44 MB for a suspended
contract. It was removed for three reasons:

- An account that holds a disk at the reserve makes every account's large replies to that shard fail.
- A reply from a later turn cannot fail, so that turn was retried, which blocked an honest contract's input from that sender.
- It was no bound: 3 million replies of 4 KiB are 12 GB, and a backlog from before the notice is delivered in full. Its test also
  allowed 64 MiB where the present one allows 40.

A remedy must act on the calling account alone. Two are untried: reserving a reply's space when its call is admitted, and ending
the sessions of an account that is far above its allowance, as an expiry would.

[reply-windows.md](reply-windows.md) describes the remedy that replaced both restrictions of replies.
