# The feed names a closed purse for a payout that went to a new one

**Found** by an independent test (case `feed_names_unpaid_purse`). **It is open.**

**Symptom.** The entry has the `destination` that the offer named, and nothing that tells it from an ordinary payout. The receipt and the journal have
the purse that was paid.

**Cause.** The escrow writes the entry in the batch of its decision. The destination's shard diverts the payout later, and the purse can be closed
at any time until then.

The first of these designs was built in `82a5e584`, with the paid purse in place of `destination`, and removed again. The case passed, but the history check then found 24 violations: readers got different
entries for one id, and `destination` no longer had its documented meaning. A reader that followed the feed still saw the closed purse. Each design breaks another promise of the feed:

| Design | What it breaks |
|---|---|
| The payout's shard reports a diversion, and the escrow marks the stored entry. | A reader that follows the feed has the entry before the mark, so it stays wrong, and two readers get different entries for one id. |
| A further entry corrects the first. | Every entry is one settlement, and existing readers would count it as one. |
| An entry becomes visible once its payouts are confirmed. | The feed is ordered, so one shard's outage stops the feeds of all escrows. It also costs each swap two messages. |
| A purse cannot be closed while it is a destination. | Each offer would write to its destination's shard twice, and any holder of a deposit facet could keep a purse open. |

The second is the most likely to last, as a new kind of entry that a reader asks for.

**Test.** `known_issue_feed_marks_a_diverted_payout`.
