# A memo could add a line or a formula to a statement

**Found by:** an independent test of the clients.

**Symptom:** A line feed in a memo was printed raw, so a payer could add a line that resembles an entry. `a;=1+1` was a
formula where semicolons separate cells.

**Cause:** `escape_memo` used the escaping of error messages, which indents a line feed, and checked only the start of
the memo.

**Fix:** Line feeds are escaped in memos and in all tables of records. Each part after a semicolon is checked for a
formula.

**Test:** `memo_adds_no_line_and_no_formula_to_a_statement` and `each_record_is_one_line`.
