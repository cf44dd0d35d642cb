# A redemption from another partition made its caller's cancel wait for the policy

**Found by** an independent test of the ledger. Version 0.2.0 does not have it. The [order of one caller's calls](partition-reorders-calls.md) had introduced it.

**Symptom.** A holder's withdrawal awaited a slow policy. The issuer pipelined a `redeem` of that purse with other calls of the treasury. Its `cancel_offer`
then took 3 s, and its `list_holds` waited for the verdict. An ordinary ledger answers both at once.

**Cause.** A redemption needs no approval, so it held the locks for which all of its caller's methods wait. At its source, it still follows the debits that await one.

**Fix.** The source's partition reports when a redemption waits while a debit of its purse has no verdict. The first partition then releases those locks, and keeps the
ones for debits and `get_balance`. Never taking them would let a statement miss a redemption that an ordinary ledger shows.

**Tests.** `remote_redemption_that_awaits_a_verdict_delays_only_debits_and_reads`. `statement_follows_a_remote_redemption_that_awaits_no_verdict` guards the order.

**Cost.** One more message between partitions in that case, an optional field in `pull`, and an index entry for each debit that awaits a verdict.
Until both partitions are upgraded, the delay remains.
