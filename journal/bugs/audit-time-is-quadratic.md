# `kenvat audit` takes time in proportion to the square of the ledger count

**Found by** an independent test of the operator's tools (case `audit_time_is_quadratic`). **It is open.**

**Symptom.** On a busy host, 4,000 empty ledgers took 1.1 s, and 32,000 took 52 s.

**Cause.** The client requests 1,024 ledgers at a time. For more than 16, a round scans the records of all ledgers, and discards the other sums.

**No fix was tried.** A round could select its ledgers by their indexes whenever those are smaller than the store, or one round's sums could answer all of the command's requests.

**Test.** `known_issue_audit_of_all_ledgers_takes_linear_work`.
