# Messages and tables of the command line omitted facts

**Found by:** a review of the command line's code.

**Symptom:** With `--json`, an invalid flag gave plain text. `account purses` hid `is_frozen`. Two errors named only one of their causes: a token that overrides the profile, and an expired token.

**Cause:** Parsing preceded the choice of the format, and the texts were older than those features.

**Fix:** The error is JSON, the table has the column, and both messages name the other cause.

**Test:** `invalid_flag_gives_a_json_error_with_the_json_flag`, and the table in `crates/cli/tests/cluster/users.rs`.
