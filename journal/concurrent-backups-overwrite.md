# Two backups to one location both succeeded

An independent test of the operator's tools started `backup create` twice. Both exited with 0, and the second manifest replaced the first.

**Cause.** A check for the manifest was followed by an unconditional write.

**Fix.** The manifest is created conditionally: by a hard link, by `O_EXCL` on a file system without links, or with `If-None-Match`. The
loser deletes its parts. A retry that finds its own manifest succeeds. A store that answers 501 to a conditional write still gets the
check and the plain write, because it offers nothing better.

**Tests.** `backup_does_not_replace_one_that_completes_just_before_it`; `backup_reaches_a_store_without_conditional_writes` guards the fallback.
