# A session that kept making calls got no replies

**Found by** reading the code. With 30 ms between the nodes, a resumed TypeScript session with 20,000 saved replies made a call every
5 ms, and got no reply to them in 30 s.

**Cause.** After 100 ms without an answer, a batch asks the shard before it returns cached events. A newer batch superseded it
meanwhile, so it returned none, and the same happened to each later batch.

**Fix.** Once a superseded batch has omitted cached events, the next batch returns its page unless another has answered meanwhile.

**Test.** "a node returns cached events although every batch is superseded".

**Cost.** The newest batch can then return the same page again.
