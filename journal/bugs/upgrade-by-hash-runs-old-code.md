# Calls ran on the old code while an upgrade fetched its module

**Found** by an independent test of the kernel.

**Symptom.** A session pipelined an `upgrade` by hash, `describe` and a call. The vat was `upgrading`, but the call ran on the old code.

**Cause.** The module came from the home on another shard, and the vat began to defer calls only once it had arrived.

**Fix.** The request itself starts the deferral, which survives a change of leader. If the module has not arrived after 10 s, the vat runs its
calls and is `running` until it does, so an unavailable home does not stop it.

**Tests.** `calls_wait_for_the_new_code_while_its_module_is_fetched`, `unavailable_module_holds_calls_only_for_a_while`.
