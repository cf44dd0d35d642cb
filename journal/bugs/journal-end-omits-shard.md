# The export of a busy journal omitted an unavailable shard's entries silently

**Found by:** an independent test of the clients (case `journal_export_omits_shard_silently`).

**Symptom:** `kenvat journal` lacked a confirmed withdrawal, and gave no warning.

**Cause:** Only a page at the journal's end names the missing shards. `get_journal_end` reads the end from a refusal, which dropped them.

**Fix:** That refusal begins with the missing shards, and still ends with the number for released clients. The command warns, and `get_journal_end` of all three clients repeats its call until the timeout.

**Test:** `end_of_a_journal_names_the_shards_whose_entries_may_be_missing`, `test_end_of_a_journal_needs_the_entries_of_every_shard`.

**Cost:** `get_journal_end` fails during a long outage of any shard with purses of the ledger.
