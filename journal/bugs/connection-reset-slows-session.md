# One connection reset slowed a TypeScript session for 60 s

**Found by** an independent test of [the fix for URL limits](proxy-url-limit-hangs-session.md), which caused it. Behind a retained
reply, 1,360 calls/s fell to 200 or fewer.

**Cause.** The reset limited `confirm_replies` to 16 indexes for 60 s, so handled replies filled the session.

**Fix.** The lists regain their length after one successful request. That number doubles with each further failure, up to 1,024, until
a list of the failed length succeeds.

**Test.** "confirm_replies lists regain their length after a connection reset".

**Cost.** A proxy that does limit URLs refuses more requests at first.
