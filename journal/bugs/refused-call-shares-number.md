# A locally refused TypeScript call shared its number with the next

**Found by:** reading the code.

**Symptom:** `offer.sequence` of a refused offer was the next call's number, so `getReply` gave that call's reply. So
did a number that was recorded from `nextSequence`.

**Cause:** A call with an invalid argument took no number.

**Fix:** With `retainsReplies` it uses up its number. Otherwise `offer.sequence` is 0, for which `getReply` fails with
`NeverArrived`.

**Test:** "a call that is refused locally does not share its number with the next".
