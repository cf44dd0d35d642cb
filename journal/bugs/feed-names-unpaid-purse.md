# The feed named a closed purse for a payout that went to a new one

**Found by** an independent test (case `feed_names_unpaid_purse`).

**Symptom.** The entry had the `destination` that the offer named, and nothing that told it from an ordinary payout. The receipt and the journal had the purse that was paid.

**Cause.** The escrow writes the entry in the batch of its decision. The destination's shard diverts the payout later, and the purse can be closed at any time until then.

| Design | Judgment |
|---|---|
| A further entry corrects the first. | Every entry is one settlement, and existing readers would count it as one. |
| An entry becomes visible once its payouts are confirmed. | The feed is ordered, so one shard's outage stops the feeds of all escrows. It also costs each swap two messages. |
| A purse cannot be closed while it is a destination. | Each offer would write to its destination's shard twice, and any holder of a deposit facet could keep a purse open. |
| A new field has the paid purse. | The Rust clients of 0.4.0 decode the stored records, and would misread it. |
| **The payout's shard reports a diversion, and the entry then names the paid purse.** | Chosen. It costs an ordinary swap nothing. |

**Fix.** From format version 5 on, the escrow stores each report in a row beside the feed. Both ways to read a page apply those rows, for payouts and for fees, and they expire with their records.

**Cost.** One more scan for each page, which is usually empty.

**Open.** A reader that gets the entry before the report, which takes a round trip or the outage of the destination's shard, still sees the named purse, and a repeat then differs. No fix is possible without
the second or third design, because the escrow cannot know of the `close`. The test is `known_issue_feed_names_no_closed_purse_before_its_shard_has_reported`.

**Test.** `feed_names_the_purses_that_diverted_payouts_and_fees_have_paid`.
