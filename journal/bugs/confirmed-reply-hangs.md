# A client waited for ever for a reply that was confirmed

**Found by:** reading the code.

**Symptom:** `wait_for_reply` and `getReply` never ended, and the HTTP API answered 202 for ever, also to a `drop` with
that number.

**Cause:** A session counted its unanswered calls, but did not know which they were.

**Fix:** A session keeps one bit for each unanswered call, and answers the new request `QueryCall`. The HTTP API answers
409 `ReplyConfirmed`, and both clients fail with an unknown outcome. So does `wait_for_reply` for a number without a
reply. Of the calls that 0.2.0 admitted, only the count is known, so those are reported once all of them are answered.

**Test:** `query_tells_unanswered_calls_from_confirmed_ones_across_failovers`,
`wait_for_a_reply_that_cannot_come_fails`, `used_number_gets_the_answer_of_its_first_command` and "getReply fails for a
skipped number and for a confirmed reply".

**Cost:** A session's progress record has up to 16 more words. An older unanswered call takes a record for each 64
numbers, which its reply reads and writes. A waiting numbered command sends a small query, and repeats it with a backoff of up to 20 s
while the session changes.
Throughput was not measured.
