# An offer stayed open although `handle_offer` had failed

**Found by** an independent test of the escrow. A binding offer to a contract without `handle_offer` held its units for 366 days.

**Cause.** The escrow learned only of a turn that trapped. For an unknown method or a retired object the SDK committed the
turn, as in [one-way-refusal-not-reported](one-way-refusal-not-reported.md).

**Fix.** `ReportError` makes the kernel send the escrow the same `decline` as for a trap. A `Forwarder` refuses
`handle_offer` too, since its target could never decide the offer.

**Test.** `binding_offer_is_refunded_if_its_agent_refuses_handle_offer`. Six tests had used the SDK's fixture as an agent
that ignores offers, so the fixture got an empty `handle_offer`; those tests are unchanged. Two others used a trader and a
counter for that purpose, and now use the fixture.

**Cost.** None at run time. An agent that was built with an earlier SDK reports nothing until it is rebuilt.
An offer whose `handle_offer` failed under 0.2.0 stays open until its deadline or `kenvat offer refund`, because its stored
state equals that of an offer that its agent has accepted.
