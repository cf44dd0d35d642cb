# Reads and settings overtook their callers' earlier calls

**Found by** independent tests of the ledger (cases `auditor_read_overtakes_transfer`, `metadata_read_overtakes_issue`, `listener_overtakes_earlier_issue`
and `journal_read_includes_later_call`).

**Symptom.** With a policy, `list_purses`, `read_journal`, `get_item_metadata` and `set_listener` ran before their caller's earlier payments, so reads were stale
and a listener missed a deposit. Without one, `read_journal` included its caller's later calls.

**Cause.** Each method had been assigned its order by hand, and the entry had two further exceptions for the auditor. The random tests drew none of these methods.

**Fix.** `footprint.rs` lists what each method reads and writes, and derives its order from that. Only a call that conflicts with no payment skips a verdict. The
auditor's exceptions are gone. By the same table, `cancel_offer` no longer skips a verdict: its refund could cover an earlier debit, and it ended offers that had to fail or be funded first.

Review found one more: after a failed credit, an auditor's read could reach the source before the returning amount. The entry now keeps such a call until the source has confirmed
(`auditor_sees_the_return_of_its_callers_failed_transfer`), from format version 5 on.

**Cost.** Behind a verdict, a cancel and an auditor's read wait for up to 3 s, and `set_listener` and `get_item_metadata` for the whole verdict. A caller's later calls wait for its
`read_journal` for up to 3 s. They do not wait for an `audit`, whose totals may therefore include them.

**Tests.** `pipelines_of_each_rare_method_and_payments_get_the_answers_of_call_order` draws every method, with and without a policy, a journal and items, and also compares the notifications.
`pipelined_calls_of_all_methods_get_the_answers_of_call_order` now draws cancels under a policy.
