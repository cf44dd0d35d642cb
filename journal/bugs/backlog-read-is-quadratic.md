# Reading a backlog of replies after a restart took quadratic time

**Found by** an independent test of [the fix for cached replies](cached-confirmed-reply.md), which caused it. 1,000 replies of 60 kB
took 29 s instead of 1.3 s.

**Cause.** Each request verified 1,024 events, although a page ends at 1 MiB. After a load, the shard reads each verified reply.

**Fix.** A request verifies only its page.

**Test.** `reading_a_backlog_in_pages_verifies_each_reply_once`.

**Cost.** Each page of such a backlog still takes a further exchange with the shard, which reads it once more.
