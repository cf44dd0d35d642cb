# `kenvat settlements` printed a subject's control characters

**Found by:** an independent test of the clients (case `settlements_jsonl_raw_controls`).

**Symptom:** JSON Lines had raw C1 and bidirectional controls, and line separators.

**Cause:** That format bypassed the escaping of all other JSON output.

**Fix:** It uses it.

**Test:** `both_formats_have_change_items_fees_and_exact_integers`.
