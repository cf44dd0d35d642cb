# `declare-lost` silenced a node whose disk hung

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** After a declaration, a worker with a hung disk sent no frame at all: no status, and no report to a peer's rejoin.

**Cause.** It fenced the node at once, and held back all output until that was stored.

**Fix.** It stores the declaration first, and fences and answers when the write is durable. Until then it acts as if the request had not arrived.

**Test.** `node_whose_disk_is_stalled_still_answers_after_a_declaration`.

**Cost.** A declaration takes effect up to one tick later.
