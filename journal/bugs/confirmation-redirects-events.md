# The confirmation of single replies stalled calls behind a load balancer

**Found by** an independent test of [handled-replies-fill-session](handled-replies-fill-session.md), whose fix caused it. Behind
round-robin nginx, a handler's calls stalled for 600 ms, and it handled 6 to 66 events per second instead of 68 to 152.

**Cause.** The TypeScript client sent `confirm_replies` in a separate request every 25 ms. That request reached another node, and
directed the session's events away from the node at which a call waited.

**Fix.** A batch carries `confirm_replies`, every 100 ms or for every 256 replies. Only replies that no batch has confirmed within
250 ms get a request of their own. A batch that is refused with the parameter is repeated without it.

**Test.** "batches carry confirm_replies, and are repeated without it after a refusal".

**Cost.** Such a batch waits for the confirmation before its commands are submitted. In one run through nginx the handler reached 82
events per second with at most 87 ms for a call, against 122 without single confirmations. Without nginx it reached 250 against 240.
With `retainsReplies` and 2,000 concurrent calls on a busy machine, the client made 2,285 and 3,229 calls per second through nginx, against
6,229 and 7,318 for that of 0.2.0. Without nginx, one run gave 48,498 against 63,755.

Since the shard [judges the indexes](confirmation-ignored-beyond-full-inbox.md), a node that knows of the listed events no longer
synchronizes first. These are calls per second of the same load through nginx, as the median and range of nine runs of 4 s, with
alternating development builds on a busy machine. The ranges overlap, so they prove no gain.

| Nodes | This client | Client of 0.2.0 |
|---|---|---|
| Before that change | 7,035 (2,941 to 9,093) | 9,404 (4,039 to 10,267) |
| After it | 8,821 (3,450 to 10,565) | 9,652 (4,780 to 11,054) |

Submitting a batch's commands concurrently with its confirmation showed no further gain, and was not kept.
