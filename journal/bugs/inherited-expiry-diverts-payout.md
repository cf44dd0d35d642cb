# The expiry of a wallet's token diverts the payout of an open offer

**Found by** an independent test of the fixes of wallets (case `wallet_expiry_diverts_payout`). Version 0.4.0 does not have it.

**Symptom.** A login makes an offer whose destination is a purse in its wallet's `references`. The token expires, and the payout goes to a new purse that only the shop can find.

**Cause.** Named references and [returned facets](returned-facet-outlives-expiry.md) had begun to inherit an expiry, and a ledger tests a destination's expiry at the payout.

**Fix.** An expiry records whether its earliest limit is inherited, in a last limit that never passes. A ledger removes an inherited expiry that has not passed from the destination of a new offer.
An expiry from `attenuate` still diverts, as documented. Exempting the references that only receive would have left a named full purse diverted.

**Cost.** An inherited expiry has 16 more bytes. If the destination has a later expiry of its own, that no longer diverts the payout either. An offer that enters through a node of version 0.4.0 keeps the expiry.

**Test.** `inherited_expiry_of_a_destination_diverts_no_payout_of_an_open_offer`.
