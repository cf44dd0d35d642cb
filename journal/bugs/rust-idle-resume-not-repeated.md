# An idle Rust session did not repeat a lost resume

**Found by** a randomized test of resumes, against the model of a shard.

**Symptom.** A client held a session that it had opened, with no pending call. If the request of `resume_session`, `synchronize` or `refresh_position` was lost,
the function waited until `request_timeout`, although the shard was available.

**Cause.** Only a session that awaits events or admissions has a retry timer, or is resumed on a new connection.

**Fix.** A session also waits while a caller awaits the answer to its probe.

**Test.** `idle_session_repeats_a_lost_resume` failed before.
