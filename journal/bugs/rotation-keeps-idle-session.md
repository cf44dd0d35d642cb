# A rotation did not end an idle session of another account's token

**Found by** an independent test of revocation, on three nodes. 0.2.0 does not end such a session at all.

**Symptom.** After a change of leader and a rotation, a binding offer to the agent of such a session stayed open until its deadline, or until any request reached the session.

**Cause.** No list has the tokens for a home that other accounts have exported. The rotation ended their resident sessions, and the others only when they were loaded. Only the end of a session
refunds its agent's offers.

**Fix.** The sweep for expired sessions also revokes a token whose home has been replaced, and a rotation restarts that sweep. It examines 256 of the shard's sessions every 20 ms. A later test found
that a change of leader postponed an incomplete sweep by 10 minutes. A rotation therefore saves a marker until its sweep ends, and a leader that finds it sweeps at once, from the first session.

**Cost.** The sweep reads up to two more records per session. The marker is a new key, which older data simply lacks.

**Test.** `rotation_ends_an_idle_session_that_is_not_resident` and `new_leader_completes_the_sweep_of_a_rotation` failed before.
