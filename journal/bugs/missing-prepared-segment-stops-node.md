# A lost prepared segment stopped the node

**Found by** the test `scrubbing_reports_a_damaged_table_and_heals_a_damaged_log`, after the pacing of merges had moved the ends of its segments.

**How it showed.** With seed 33, the test removed the file of the next segment, which held no frame yet. The write that started that segment failed, and such a failure stops the process.

**Cause.** Scrubbing reads only the segments of the log, and the writer expected that a prepared file exists.

**Fix.** The first frame of a segment creates the file if it is missing, and syncs the directory. Nothing is lost, because the file held no record.

**Test.** `log_continues_in_a_new_file_if_the_prepared_one_is_lost` in `crates/core/storage/tests/storage/damage.rs`.
