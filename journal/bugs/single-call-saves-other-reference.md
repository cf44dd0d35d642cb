# `save` of a single call stored another reference than the answer's first

**Found by:** an independent test of the clients (case `single_call_saves_other_reference`).

**Symptom:** For a wallet's contents it stored the spending facet, although the answer began with the deposit facet. With `wait_ms=0`, a call with a name never ran.

**Cause:** It took the order of the encoding. The wait also limited the lookup of names.

**Fix:** The gateway and the command line share `Reply::order_references`. The wait applies only to the reply.

**Test:** `test_save_stores_the_first_reference_of_the_answer`, `test_call_runs_although_its_request_does_not_wait`.
