# Damaged file-system metadata stopped the node at every start

**Found by** reading the code.

**How it showed.** One file whose inode or extents ext4 or XFS report as damaged (`EUCLEAN`, `EBADMSG`) ended the process whenever it was
read, so the node lost all its replicas to a crash loop instead of repairing one.

**Cause.** Only `EIO` counted as damage. That was deliberate, to write no more to such a file system, but the restarted node wrote to it
anyway. A file system that must take no more writes makes itself read-only, which still stops the node.

**Fix.** Both errors count as damage. A file that cannot be removed for the same reason is logged and left.

**Test.** `replica_is_rebuilt_beside_a_file_that_can_be_neither_read_nor_removed` failed before. No really damaged file system was used.

**Cost.** The file takes its space until the file system is repaired.
