# Two refusals of one call ended a TypeScript session

**Found by** reading the code. If a call was repeated while the body of its refusal was still arriving, and was refused again, the
session ended and all its calls got the outcome `unknown`.

**Cause.** The first refusal replaced the command by a placeholder. The second then counted as a refusal of the placeholder.

**Fix.** A batch records the commands that it carries. Only the refusal of a placeholder that was sent ends the session.

**Test.** "two overlapping refusals of one call fail only that call".
