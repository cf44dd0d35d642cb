# Kept files left no room for a repair

**Found by** reading the code, and reproduced in the simulator.

**How it showed.** A damaged replica on a disk that could not hold it twice was never rebuilt, until an operator erased the directory.

**Cause.** The damaged files were deleted only after the copy was complete.

**Fix.** When the disk is full, or has nothing to spare, the files go 5 s after every unfinished replica has reports of complete logs from
two reachable voters. That is the check that the operator had to make. If reads fail on several nodes, no replica gets two such reports.

**Test.** `full_disk_gives_up_damaged_files_only_while_two_other_replicas_are_intact` fails without the fix.

**Cost.** On such a disk, the files are no longer a last resort if both other replicas fail during the copy.
