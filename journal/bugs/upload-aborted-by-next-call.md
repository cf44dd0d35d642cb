# A queued call kept aborting a slow TypeScript upload

**Found by:** an independent test of the clients.

**Symptom:** An upload of 3 MB at 2 Mbit/s had no reply after 240 s if any call followed it.

**Cause:** The later call's request failed while it waited for its predecessor, and a failure aborted all requests.

**Fix:** A failure leaves an earlier large request running, and repeats only the commands after it.

**Test:** "the failure of a call that waits behind an upload does not abort that upload".
