# Two backups to one location both succeeded

An independent test of the operator's tools started `backup create` twice. Both exited with 0, and the second manifest replaced the first.

**Cause.** A check for the manifest was followed by an unconditional write.

**Fix.** The manifest is created conditionally: by a hard link, by `O_EXCL` on a file system without links, or with `If-None-Match`. The
loser deletes its parts. A retry that finds its own manifest succeeds. A store that refuses or silently ignores the condition is recognized by
writing one small object twice. Lamport's splitter then admits at most one backup, with plain reads and writes. It needs a store whose reads
see completed writes.

**Tests.** `backup_does_not_replace_one_that_completes_just_before_it` and `only_one_of_two_overlapping_backups_succeeds_without_conditional_writes`;
`backup_reaches_a_store_without_conditional_writes` guards the fallback.

**Cost.** Two more requests and one more object. Without conditional writes, five and two; two simultaneous backups may then both fail, and
one that fails at its manifest leaves the location locked until it is deleted.
