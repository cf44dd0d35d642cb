# A policy that was never asked counted as a veto

**Found by** reading the code.

**Symptom.** If the call of the policy was refused for overload, or its vat was deleted or suspended, the operation got `Forbidden` and its key stored that.

**Cause.** Every error of `approve` was a veto.

**Fix.** `Overloaded` keeps its status. The other refusals still give `Forbidden`, but leave the key unused.

**Test.** `overloaded_policy_gives_overloaded_and_leaves_the_key_unused`, `policy_that_cannot_be_called_leaves_the_key_unused`.
