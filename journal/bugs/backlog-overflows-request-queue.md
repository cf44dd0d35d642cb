# The backlog of many sessions overflows their shard's queue

**Found by** an independent measurement of the benchmark's set-up on 1,000 shards, in which one shard dropped 6.3 million requests.

**Symptom.** The set-up did not finish in 270 s.

**Cause.** The Rust client sent every command at once. The sessions of one account, which all live on its home shard, had hundreds of megabytes in flight, and the shard queues 16 MiB. Each drop left
a gap, after which the shard discarded the session's later commands, and the client sent them all again.

**Fix.** Each session has a [send window](../../docs/internals/flow-control.md#queued-requests) that follows what its shard admits. It replaces the growing parts of a resend.

**Test.** `many_sessions_of_one_account_send_each_command_of_their_backlogs_once`.

**Cost.** A session that was idle needs one more round trip for each doubling beyond 128 KiB, about 550 small calls.

**Open.** The least windows of more than about 100 sessions together exceed the queue. The test is `known_issue_hundreds_of_sessions_send_each_command_of_their_backlogs_once`.
