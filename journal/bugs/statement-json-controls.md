# JSON statements printed a payer's control characters

**Found by:** an independent test of the clients.

**Symptom:** `statement --json` and `journal --json` printed bidirectional and C1 controls raw.

**Cause:** They bypassed the escaping of all other JSON output.

**Fix:** They use it, which keeps each value.

**Test:** `memo_adds_no_line_and_no_formula_to_a_statement`.
