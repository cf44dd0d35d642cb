# The error of a built-in method quotes 9 MB of its argument

**Found by** an independent test of limits (case `wallet_name_error_is_unbounded`).

**Symptom.** A `create_wallet` with a name of 9,000,000 control characters got a reply of 54 MB, which stalled other accounts for 2 s.

**Cause.** Its options bypass the limit on the texts of built-in methods, and nothing bounded a refusal.

**Fix.** The error gives only the size of a long name, and every refusal of a built-in method is cut at 4 KiB.

**Test.** `error_does_not_quote_a_long_name`.
