# A policy that was never asked counted as a veto

**Found by** reading the code.

**Symptom.** If the call of the policy was refused for overload, or its vat was deleted or suspended, the operation got `Forbidden` and its key stored that.

**Cause.** Every error of `approve` was a veto.

**Fix.** `Overloaded` keeps its status. The other refusals still give `Forbidden`, but leave the key unused. They are recognized
by the kernel's text, which names the policy's vat: an independent test found that a policy can veto with the same statuses.

**Test.** `veto_with_the_status_of_a_refusal_consumes_the_key`, `overloaded_policy_gives_overloaded_and_leaves_the_key_unused`, `policy_that_cannot_be_called_leaves_the_key_unused`.
