# A policy's issue overtakes its own transfer from the treasury (open)

**Found by** random pipelines whose calls all succeed in call order.

**Symptom.** A policy pays from the treasury and then issues. If the treasury does not cover both, the earlier payment fails for lack of
funds. No units are lost.

**Cause.** A policy's covered `issue` waits for no approval, because `approve` may await it.

**Why it is open.** The ledger cannot tell whether the verdict on that payment awaits the `issue`. If it does, an `issue` that followed the
payment would block both until `policy_timeout_us`. Waiting only if the treasury does not cover both would confine that timeout to this
case. It has not been tried.

**Test.** `known_issue_issue_of_the_policy_overtakes_its_transfer_from_the_treasury`.
