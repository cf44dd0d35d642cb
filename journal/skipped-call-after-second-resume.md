# Calls that never ran got `ReplyConfirmed` after a second resume (partly open)

**Found by** an independent test of [an earlier fix](skipped-call-reported-as-confirmed.md). A process resumed with 70,000 unsent calls,
released 100 references between calls, and stopped. Its successor got the outcome `unknown` for the last of them. Nothing ran twice.

**Cause.** Only 65,536 numbers got a placeholder with a saved reply. The fence skipped the others, and the shard remembers only 64 runs
of numbers without a reply.

**Fix.** The limit is now 65,536 plus the length of `sequences`, so only unlisted numbers count towards it.

**Open.** A call that follows more than 65,536 unsent and unlisted numbers is still left to the fence. Placeholders for every gap would
be up to 4 million calls, and remembering every fence would make a session's state unbounded.

**Test.** "70,000 unsent calls get NeverArrived after a second resume", and "known_issue: an unsent call after 65,536 unlisted numbers
gets ReplyConfirmed".

**Cost.** A resume sends a placeholder for every unsent call that it lists.

**A regression that remains.** With `retainsReplies`, the placeholders for 500,000 unsent calls filled the session, so a new call waited until their outcomes
were confirmed. 300,000 did not. No test shows it.
