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

A change that waits to create a facet on an unavailable shard still delays the later ones of its subject, because its outcome decides theirs.
A forced salvage can lose a request, which would block its subject for good. So the next call gives up the requests from before a restore
(`change_whose_request_a_salvage_may_have_lost_blocks_no_later_one`).
