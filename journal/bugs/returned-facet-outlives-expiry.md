# A returned facet outlives the expiry of its source

**Found by** reading the manual, which listed it as a risk.

**Symptom.** The borrower of a purse that expires in an hour calls `create_spending_facet`, and spends for ever. `get_treasury` of an expiring mint does the same.

**Cause.** A ledger returned every reference without a restriction.

**Fix.** If an expiring reference is asked for a facet, a treasury or an auditor facet, the ledger [adds the expiry](expiring-facet-is-overtaken-and-recovered.md) to its answer. It takes effect at
`finalize-upgrade`. A call through a reference without a restriction pays one test.

**What cannot be inherited.**

| Result | Why not |
|---|---|
| The list of methods | A lender that permits only `get_deposit_facet` wants the facet to permit `deposit`. The permission to call a method is the permission to have its result. |
| The purse from `withdraw` | It is the caller's own, like a purse to which it could have transferred the amount. |
| A contract's results, and those through a forwarder | The kernel cannot tell a right that derives from the target from one that the caller has stored there, such as its own purse in a registry, which it would then lose. A contract can also pass any reference as an argument of a call, so no rule for results would bind it. |
| A home's results | A deployment with a temporary token passes them to its contracts, whose purses would expire with that token. |

**Test.** `facet_expires_with_the_reference_that_has_returned_it` has a row for each method of a ledger that returns a reference. `known_issue_result_of_a_contract_expires_with_the_reference_that_was_called` shows the row of a contract's results.
