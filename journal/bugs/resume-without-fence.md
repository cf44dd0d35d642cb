# `resume_session` sent no fence if the client still had the session

**Found by:** an independent reading of the clients.

**Symptom:** A delayed call of a process that had used the session meanwhile could take the number of the next call.

**Cause:** Only a session that was new to the client needed a fence.

**Fix:** Every resume requires one, unless a command of this client is still on its way.

**Test:** `resume_fences_earlier_processes_although_the_client_still_has_the_session`.

**Cost:** The first call after such a resume takes two more commits.
