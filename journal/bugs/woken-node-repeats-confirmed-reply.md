# A node that had been paused answered a repeated PUT with a confirmed reply

**Found by** an independent test of the clients. The node answered 200 instead of 409 or 410 in 11 of 36 rounds. The reply was right, and the call ran once.

**Cause.** The node asked the shard only about a number that it knew to be admitted. It had been paused during the first attempt, so the reply still waited in its socket.

**Fix.** A PUT also counts as a repeat if the node itself has submitted that number.

**Test.** "a repeated PUT returns no reply that was confirmed while its node was paused".

**Cost.** One request to the shard for such a repeat, which gets 503 after 10 s while the shard is unavailable.
