# `kenvat audit` believed an imitation ledger

**Found by** an independent test of the operator's tools. A contract that answered `get_info` and `audit` with constants
was reported as balanced, with exit status 0.

**Cause.** An audit by name never looked at the role in the reference's vat id, which the kernel attests.

**Fix.** `audit_facet` and the commands `audit`, `statement` and `journal` refuse an object outside a genuine ledger.

**Test.** `commands_for_ledgers_refuse_a_contract_that_answers_like_one`.

**Cost.** Those commands no longer work through a forwarder, whose answers cannot be told from an imitation's. An exported
token is revocable too, and does work.
