# A proxy's refusal without a status blocked a TypeScript session

**Found by:** an independent test of the clients.

**Symptom:** In a browser, one call above the body limit of nginx on another origin was repeated for ever.

**Cause:** The browser hides a 413 that has no CORS header, so it looked like a failed connection.

**Fix:** After eight such failures of one large command, each followed by a small request that succeeds, a placeholder
replaces it. The reply tells whether an earlier attempt ran; if not, the call fails with `LimitExceeded`.

**Test:** "a call fails if only its own request keeps failing without a status".
