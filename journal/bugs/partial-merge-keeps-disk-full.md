# The file of a partial merge kept a disk full

**Found** by reading the code, and reproduced on the simulated disk.

**Symptom.** A flush found the disk full between two steps of a merge. The merge's file, which can be as large as a replica, stayed for as long as the flush failed.

**Cause.** Only the failed task's own file was removed. Flushes, installs and new segments precede merges, so the merge neither finished nor failed.

**Fix.** Any write that finds the disk full discards all partial merges. They are planned again later.

**Test.** `removes_the_file_of_a_partial_merge_when_a_flush_finds_the_disk_full`.

**Cost.** A disk that is full only for a moment repeats the work of up to three merges.
