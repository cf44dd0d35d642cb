# Calls that never ran got `ReplyConfirmed` after a second resume

**Found by** an independent test of [an earlier fix](skipped-call-reported-as-confirmed.md). A process resumed with 70,000 unsent calls,
released 100 references between calls, and stopped. Its successor got the outcome `unknown` for the last of them. Nothing ran twice.

**Cause.** Only 65,536 numbers got a placeholder with a saved reply. The fence skipped the others, and the shard remembers only 64 runs
of numbers without a reply.

**Fix.** Every listed number gets a placeholder. After 65,536 unlisted numbers, the gaps between them are filled with empty drops, or
beyond 256 numbers skipped with a fence of their own. Neither saves an event.

**A hang, found by reading.** A delayed fence of an earlier process could skip the placeholders, and `getReply` then never ended. After its own fence,
a resume now asks for each listed number that has no reply yet.

**Test.** "70,000 unsent calls get NeverArrived after a second resume", "unsent calls after 65,536 unlisted numbers get NeverArrived", and "a call gets
NeverArrived if a delayed fence has skipped its placeholder".

**Cost.** A resume sends a placeholder for every unsent call that it lists, and takes two round trips for each long gap.

**What remains.** With `retainsReplies`, the placeholders for 500,000 unsent calls fill the session, as the replies to those calls would have. A new call
then waits until their outcomes are confirmed. 300,000 do not. Version 0.2.0 retains the same placeholders: with 500,000, its `resumeSession` had not returned after 70 s.
"known_issue: the outcomes of unsent calls fill a resumed session" shows it.

A limit on placeholders brings the wrong answer back. Remembering the runs of fences apart from those of drops was considered and not built. That list needs a bound too,
so enough resumes would still cause the wrong answer. A later resume would also ask for each skipped number, which took 7.8 s for 3,000 numbers on a loaded machine.

**Closed by** [session epochs](../session-epochs.md). See "the outcomes of unsent calls do not fill a resumed session". The shard remembers each skip, and no placeholder is sent.
