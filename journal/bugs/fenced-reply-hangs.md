# `getReply` hung for a number that an earlier resume had skipped

**Found by:** an independent test of the clients.

**Symptom:** It never settled, although the call could no longer run.

**Cause:** Only numbers beyond the last admitted one got a placeholder with a reply.

**Fix:** The client asks the node about each lower number, and fails with `NeverArrived` if it has no reply.

**Test:** "getReply fails for a skipped number and for a confirmed reply".
