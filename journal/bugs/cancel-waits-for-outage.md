# Cancels and freezes waited for a whole outage

**Found by** comparing the tests with those of 0.2.0, and by an independent test of the ledger. The
[queue of calls](partition-pipeline-answers.md) had introduced both faults.

**Symptom.** While a partition was unavailable, the cancel of an offer that had no hold yet waited for it. So did the second of two
cancels or freezes behind a deposit, and a third one then overtook it: `set_frozen(false)`, `set_frozen(true)` left the ledger unfrozen.

**Cause.** Only the cancel of a hold had a timeout. A call that overtook counted as progress, which postponed the next one's
timeout without setting its timer again.

**Fix.** Every cancel has the timeout, and then ends the waiting offer. A caller's urgent calls keep their own order, and only a call
that ran in order counts as progress. A cancel no longer waits for a deposit whose order nobody can observe. The `close` of
a spending facet, which had waited while its holder kept spending, now counts as a cancel.

**Why a cancel waits at all.** In 0.2.0 it never did. But after `transfer`, `make_offer`, `cancel_offer`, an ordinary ledger answers
"insufficient funds" or "cancelled" depending on whether the transfer returns, and an earlier `get_balance` never sees the
refund. No partition can both give those answers and act before it knows. The cancel therefore keeps its order until an outage has lasted 3 s.

**Tests.** `only_what_depends_on_a_transfer_waits_for_its_partition`, as in 0.2.0, and the tests of cancels in `ledgers::outages`.
