# A resumed export joined its first record to a partial line

**Found by:** an independent test of the clients (case `resumed_export_joins_lines`).

**Symptom:** After a full disk, one settlement was only on an invalid line. Each run also added a CSV header.

**Cause:** A run ignored what its output file held.

**Fix:** With a saved cursor, a run removes a last line that is provably a partial record, ends any other, and writes the header only to an empty file.

**Test:** `test_export_that_resumes_after_a_full_disk_equals_one_without_it`.
