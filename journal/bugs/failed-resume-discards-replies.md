# A failed `resumeSession` discarded the replies that it was to recover

**Found by** an independent test of the clients. Without `retainsReplies`, an outage began just after the fence. The resume failed,
and after the next one `getReply` gave `ReplyConfirmed` for a receipt that the application had never seen.

**Cause.** The fence's request confirmed the recovered replies, although the application could not reach them yet.

**Fix.** They count as retained until `resumeSession` returns. Like any session with retained events, the session is returned after
the first failed attempt at the fence, and its calls wait behind the fence.

**Test.** "a resume confirms no recovered reply before it returns the session".
