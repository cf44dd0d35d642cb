# A contract's error could pass for `NeverArrived`

**Found by:** reading the code.

**Symptom:** The TypeScript client reported `NeverArrived` for a call that ran, if the contract answered with a certain
error.

**Cause:** A resume uses up numbers with calls to one fixed empty slot, and recognized their replies by the text.

**Fix:** The slot depends on the session's secret.

**Test:** "a contract's error cannot pass for a call that never arrived".
