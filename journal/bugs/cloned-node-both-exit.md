# Two clones of a node both exited

**Found by** an independent test of fencing.

**How it showed.** Two copies of the directory of a node with three workers were started together. Both processes exited as superseded,
and both directories refused further starts.

**Cause.** Each worker drew its own nonce. With equal generations the nonce decides, so each process won some workers, and one lost
worker ends a process.

**Fix.** The workers of a process share the nonce. They also share the generation: a worker sends its claim to the others at its start
and after a takeover, and one with a lower epoch adopts it and rejoins. Otherwise one worker's takeover could again split the result.

**Test.** `one_of_two_clones_with_several_workers_keeps_running` failed before.

**Cost.** A takeover by one worker makes all workers of the node rejoin. The wire format has a new fencing message.
