# A full session dropped accepted one-way calls

**Found** by reading the code, and reproduced by an independent test of the kernel.

**Symptom.** 120 contracts of 60 accounts each sent one call of 1 MB to a session whose account had a
`max_session_event_bytes` of 1 MiB. `Send` accepted all, and 70 arrived.

**Cause.** Beyond twice the quota plus 64 MiB, the session refused a call that its sender had already committed. A stop
covers one account's flow to one session, so many senders, or one sender with many sessions, reached that limit.

**Fix.** A one-way call is always saved. The disk is protected at the sender instead: an account that has added 4 MiB beyond
that limit is stopped for all sessions of the shard, until the receiver is below it again.

**Tests.** `accepted_one_way_calls_of_many_accounts_reach_a_full_session`,
`flood_of_many_full_sessions_is_stopped_at_its_sender_and_loses_no_call`.

**Cost.** Each sending account can add its window beyond the limit. While the wider stop lasts, that sender's calls and large
replies to the shard's other sessions are refused or wait too.
