# A single call stalled behind a node's full inbox

**Found by** reading the code, and by an independent test of the clients. Once replies that were confirmed through other nodes had
filled a node's inbox, `PUT /calls/N` got 503 after 30 s, on every repeat.

**Cause.** The node [reloaded the session](confirmed-replies-fill-other-nodes.md) only for a request that named a later event index.

**Fix.** A request that waits for a reply also evicts the session when the inbox is or becomes full.

**Test.** "a single call gets its reply although confirmed replies fill the node's inbox".
