# A killed compiler process counted as the module's fault

**Found** by an independent test of the nodes.

**Symptom.** After one SIGKILL of `kenvat compile-module`, the ledger stayed on the interpreter, and only a debug line said so.

**Cause.** Every signal but SIGXCPU was taken for the memory limit, which is never retried.

**Fix.** The limits end the compiler with other signals than SIGKILL, SIGTERM, SIGINT, SIGHUP and SIGQUIT. Those now count as a failure
of the process: the node warns, and the module can earn its compilation again.

**Test.** `module_whose_compiler_was_killed_gets_another_attempt`.
