# A restricted reference hid an offer's end from its agent

**Found by** an independent test of the examples. 256 cancelled orders stayed in the order book for good, and kept honest
orders from matching.

**Cause.** The escrow sent `handle_offer_closed` through the maker's reference to the agent. If that permitted only
`handle_offer`, or had expired meanwhile, the kernel refused the call. Any maker could thus leak any agent's state.

**Fix.** The restriction decides only whether the offer is announced. The escrow declines an offer whose reference has
expired, and calls the agent without the restriction if that permits `handle_offer`. That also covers the offers that are
open at the update.

**Test.** `agent_hears_of_the_end_of_an_offer_through_a_restricted_reference`.

**Cost.** An offer through an expired reference is refunded at once, and no longer at its deadline. No format changed.
