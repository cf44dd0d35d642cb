# The console's audit hid most ledgers

**Found by:** an independent test of the console.

**Symptom:** Of 1,119 ledgers it showed 300, said that 700 were hidden, and had no way to the rest.

**Cause:** The audit kept 1,000 rows, and every table showed 300.

**Fix:** The audit keeps all rows, unbalanced ledgers first, and each long table has a "Show more" button.

**Test:** "the audit page reaches every ledger, and lists the failures first".
