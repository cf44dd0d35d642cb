# Some Rust calls were sent only when polled

**Found by:** an independent test of the clients.

**Symptom:** `get_reference` overtook an earlier `replace_reference`, and a dropped `replace_reference` never ran.

**Cause:** Twelve wrappers were `async fn`, whose body runs at the first poll.

**Fix:** They send their call, and return a future that borrows nothing.

**Test:** `every_wrapper_sends_its_call_before_it_is_polled`.
