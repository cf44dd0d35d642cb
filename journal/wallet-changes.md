# How a wallet changes

## Problem

A wallet has a record in its home and a spending facet on each purse's shard. Replacing it [lost its keys](bugs/replaced-wallet-pays-twice.md), and
[was neither ordered nor atomic](bugs/wallet-changes-are-not-atomic.md). Its reference [survived a rotation](bugs/stolen-wallet-survives-rotation.md).

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| How do keys outlast a version? | A scope that is a hash of the account, the purse and the subject | Changing the facet in place, which would revive a stolen facet after `revoke_purse`. Inheriting the old facet's id, which loses the keys when a backend deletes the wallet and creates it again, as the storefront does. One scope for all facets with a subject, which would merge the keys of facets that programs create themselves. |
| When does a change take effect? | When its new facets exist, before the old ones close | After they have closed. The wallet then cannot pay during another purse's outage, and a check after that point refuses a change that has had effects. |
| How are facets closed? | By requests between kernels | By calls of the ledger, which its limits on calls can refuse. |
| How are changes ordered? | A queue for each subject, which a change leaves when it takes effect | Keeping it there until its answer, so that a deletion would wait behind a replacement that awaits an unavailable shard. Only its answer waits for the earlier ones. |
| What does a rotation end? | The references, but not the sessions of listed tokens | All tokens, which logs out every user although the manual promises the opposite. Only the calls of other accounts, which leaves the reference to a thief who is also a customer. |
| Where is the reference's generation? | In the index of its kernel vat | A new serial number for each wallet, which needs a table of aliases for its tokens. |

## What the queue must not delay

A change that waits to create a facet on an unavailable shard delays the later ones of its subject, because its outcome decides theirs. The first version had no exception, and
an independent test (`wallet_creation_survives_rotation`) showed that a thief's waiting change then blocks the owner's repair. The waiting changes now fail in three cases, the first two at the next call:

| Case | Why |
|---|---|
| The home was rotated | They would fail anyway. |
| The shard was restored | A forced salvage can lose the request, which would block the subject for good. |
| A `delete_wallet` is behind them, and the first [has waited 3 s](bugs/early-deletion-waits-for-outage.md) | A revocation must not wait for the outage of a purse that the wallet does not even have yet. |

The tests are `change_that_waits_for_a_shard_delays_neither_a_deletion_nor_the_new_home` and `change_whose_request_a_salvage_may_have_lost_blocks_no_later_one`.
