# A late answer distorted the console's rates

**Found by:** an independent test of the console.

**Symptom:** After a pause of the node, a steady 5,300 turns/s were plotted as 42,502 and then 20.

**Cause:** The interval between two answers was taken from the starts of their requests.

**Fix:** `/v1/cluster` has the time at which each worker read its counters, and rates use those.

**Test:** "a late answer does not distort the plotted rate".
