# A turn's cost biased its random bytes

**Found by** an independent test of the sandbox. 0.2.0 has it too.

**Symptom.** A fair coin flip was lost in 26% of 600 calls if a loss cost 600,000 fuel, and in 14% if it cost 12 million. A caller could cause that by padding an argument.

**Cause.** A turn that proves long is undone and runs again as a job, and then as an extended one. Each run drew new bytes, so only a draw with cheap consequences was kept.

**Fix.** The long turn keeps the worker's generator at the position before its first attempt, and each run starts with a copy. The worker continues with the next stream of its key.

**Cost.** Each turn reads the generator's position. That was not measured.

**Limit.** A turn that fails has no effect, including its draw, and one that waits for space draws again. The ABI's page says how a contract avoids both.

**Test.** `random_bytes_do_not_depend_on_the_cost_of_their_turn` failed before.
