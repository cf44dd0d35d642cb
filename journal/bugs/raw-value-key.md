# serde_json's parser bypassed two limits of the HTTP API

**Found by:** an independent test of the clients.

**Symptom:** The key `$serde_json::private::RawValue` made a node parse a string as JSON, so that a body of 4 MB took
410 MiB. Also, 45 nested `$map` values were refused, although the limit is 100.

**Cause:** The parser of `serde_json::Value` interprets that key, and counts levels of JSON instead of CBOR.

**Fix:** `InputValue` builds the value as it is written, with a limit of three levels of JSON for each of CBOR. The
command line uses it too.

**Test:** `nesting_limit_counts_cbor_levels_and_unknown_reserved_keys_are_refused`.
