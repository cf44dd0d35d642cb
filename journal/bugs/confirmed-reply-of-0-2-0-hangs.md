# `getReply` never ended for a reply that was confirmed under 0.2.0

**Found by:** an independent test of the clients, which resumed a session with an open call across an update.

**Cause:** The cluster reports the calls that 0.2.0 admitted as unanswered until all of them are answered. The TypeScript
client asked only once.

**Fix:** After a reply to a call of an earlier process, it asks again for the oldest numbers that it still awaits.

**Test:** "getReply fails for a confirmed reply of 0.2.0 once all its calls are answered". **Cost:** At most one further
request for each such reply, one at a time.

**Not changed:** An unconfirmed reply to a placeholder of the 0.2.0 client gives `InvalidReference`, not `NeverArrived`. Its
slot is a constant, so a contract can imitate that error, and the client would report that a call that ran never arrived.
