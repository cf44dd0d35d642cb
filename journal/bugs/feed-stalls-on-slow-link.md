# An export over a slow link requested its pages again and again

**Found by:** an independent test of the clients (case `feed_stalls_on_slow_link`).

**Symptom:** At 2 Mbit/s, a backlog of 2.6 MB took 12.7 MB and then failed. It now takes 2.6 MB and 12 s.

**Cause:** Operator requests had fixed timeouts and repeats, and each repeat queued another page.

**Fix:** Both wait while a frame arrives slowly, or while late responses to requests of about the same age arrive.

**Test:** `operator_request_waits_behind_earlier_responses_but_not_behind_later_ones`.

**Cost:** A lost request beside slow ones is repeated up to 0.4 s after their responses.
