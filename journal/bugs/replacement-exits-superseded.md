# The replacement of a new node exited instead of the old process

**Found by** the history checker, which was then changed to avoid the case, and again by an independent test.

**How it showed.** A node hung just after its join, and was replaced from an empty directory. When it woke, the replacement exited as
superseded, and its directory, which held the replicas, was marked.

**Cause.** Both processes had started on an empty disk. The old one had finished no rejoin, so it still had the right to take over at
once. If its random nonce was the higher one, it won even without that.

**Fix.** A message's stamp has the age of its process. Peers remember when each process with an empty disk started, and give the age of
the newest in their notices. A process that is older by more than 1 s loses its right to take over at once. If it leads only by its
nonce it does not answer its rival, which therefore takes over after 1 s. No process exits on the evidence of an age, so a delayed
message can still cause no false exit.

**Tests.** `process_that_hangs_before_its_first_rejoin_yields_to_its_replacement` failed before, and also covers the replacement of a
replacement. The checker's `DuplicateNode` fault no longer waits until the node has a replica.

**Cost.** Two fencing messages have a new field. The ages are only in the peers' memory: after a restart of the peers, or if the old
directory is started again before any peer has heard from it, the old one can still win. Only one of the two votes in any case.
