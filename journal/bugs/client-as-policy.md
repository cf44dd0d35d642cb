# A client's object as policy approved everything

**Found by** an independent test.

**Symptom.** The client never answered, and every operation succeeded.

**Cause.** A call to a session succeeds once it is saved.

**Fix.** `create_ledger` and `replace_policy` refuse such a policy.

**Test.** `object_of_a_client_is_refused_as_policy`.
