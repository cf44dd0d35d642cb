# Later TypeScript calls overtook the creation of a token

**Found by:** reading the code.

**Symptom:** `home.exportToken(target)` followed by `target.release()` failed with `InvalidReference`.

**Cause:** The call was queued after the asynchronous digest of the secret.

**Fix:** The call takes its number at once, and the pipeline waits for its arguments.

**Test:** "a call that creates a token keeps its position among the session's calls".
