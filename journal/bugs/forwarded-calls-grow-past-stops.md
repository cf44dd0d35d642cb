# Forwarded calls grow with each hop, past every stop (open)

A forwarded one-way call inherits the space of the call that it passes on, so no stop refuses it. It may be 4 KiB larger than that call, and that
limit applies to each hop. A ring of one account's forwarders can therefore grow every accepted call to the largest message size. The number of calls stays bounded,
but the default quota of 50,000 small ones can become tens of gigabytes on a shard. Senders hold messages again once the disk has less than 2 GiB to spare, and by then the
quotas of the shard's other accounts have fallen.

Each hop writes the whole message, so the work grows with the square of the size. A review found this; the rate on real nodes has not been measured.

A smaller limit only slows the growth, and refusing all growth would lose the one-way calls of relays that add an argument. A fix lets a call carry how much it has grown since its admission.

The test is `known_issue_forwarded_call_does_not_grow_with_each_hop`.
