# The HTTP gateway and the TypeScript client

All figures are from a shared 32-core machine with a load average of 30 to 45.

## The gateway keeps no state of its own

A retry through another node must run once. The session's shard already removes duplicates, so the caller numbers its
commands and the gateway is an ordinary client with a cache. Sharing a session between clients needed two changes:

- `resume_session` returned a cached position, which is stale once another node has served the session. It now waits for
  the answer to its own probe.
- A listening session takes the events back with each periodic `Resume`. A cached session now stops listening between
  requests. Dropping it instead would download all unconfirmed events on every request; that was not measured.

The client pings its connections, so the gateway creates it on demand and drops it after 20 s. After that the HTTP thread
had no voluntary context switch in a sample of 3 s.

## Parallel requests waited for a resend

With 200 `PUT`s in flight, curl reached 1,900 calls/s, a twelfth of the batching client. That is 200 calls per 100 ms, the
resend interval. Handlers run out of order, the shard discards a command after a gap, and resends are rate-limited. The
client now holds a numbered command until its predecessor has been sent. Debug builds, alternating; the later one also
has a few unrelated commits:

| curl, calls/s | Before | After |
|---|---|---|
| Small, 200 in flight | 1,874 / 1,849 / 1,961 | 5,487 / 5,096 / 5,870 |
| 64 KiB argument, 16 in flight | 239 / 219 / 217 | 344 / 639 / 800 |
| 64 KiB result, 16 in flight | 210 / 232 / 208 | 245 / 343 / 487 |

The next suspect was that every reply wakes all 200 waiting requests. It is not the limit: in a release build curl used
95% of a core, 113 µs a request, and the gateway 77 µs. It was left as it is.

## Pipelining without a stream

A batch both submits and polls, so a lone call takes one round trip. A second batch ends the wait of the first, or both
would carry the same events. A WebSocket would have been a second protocol; batches reach 70 to 85% of the Rust client's
rate for small calls, so it was not built.

In Node, `fetch` cost 3.3 to 4.2 ms of client CPU for a lone call, and `node:http` 1.8 to 2.2 ms (500 calls a round, so
mostly before the JIT compiler). The latency difference was within the noise. `node:http` also takes a certificate
authority, so Node uses it.

## Resuming must fence the earlier process

After a crash, command N + 1 may still be in a gateway while the shard reports N. A new call with that number would be
ignored and get the old call's reply. An epoch in the session would solve this but changes the wire and disk formats.
Instead the client never sends beyond 1,024 unadmitted commands, and a resume first fills those numbers with calls that
are always rejected. This costs two batches, and turns a lost call into the definite answer `NeverArrived`.

## An early error was lost

A 413 that was sent before the body had been read reset the HTTP/2 stream, and curl printed a framing error instead of
the message. The gateway now discards the rest of the body, for up to 10 s, before it answers.

## Memory of a parsed command

A limit on the number of separators assumed that all JSON values cost about the same. A counting allocator showed 320 MB
for a 3 MB body of nested objects, since each object allocates a B-tree node. A batch took 201 MB before its commands were
counted, or 208 MB in lists of empty method names. The limit now weighs each separator and skips strings, a large batch is
counted first, and method lists are checked as they are parsed. The same bodies now stay below 80 MiB. Converting JSON to
CBOR as a stream would need no tree, but was not built.

Replies had the same cost. Each decoded value now becomes text at once, which keeps a 1 MB reply below 64 MiB.

## 200 did not mean admitted

A batch polled for events before it waited for its admission, so any unconfirmed event answered it at once. Always waiting would
deadlock a session that is full of unread events, since a batch is also how clients read. A status of 202 for every early answer
would break clients that expect 200. So a batch waits by default, a pipelining client opts out, and 202 is left for a batch that is
blocked while a full page is unread.

A `drop` with a used number cannot be answered from the events: a drop, a pending call and a confirmed call all have none. A hidden
event for each drop would put gaps in the event numbers. The session now stores its last 64 runs of numbers without a reply.

The TypeScript client first replaced a refused command by `{"drop": []}` and failed the call. With a proxy's 413 that is wrong, because
an earlier attempt may have reached another node. It now substitutes a call that is always rejected, and lets the reply decide.

## Pools that one party could take

Bodies reserved their declared size, so 16 idle connections took all 256 MiB, and the connection limit queued `/healthz` behind idle
sockets. A fixed cap per account was rejected: a marketplace's backend is often one account and needs the whole pool, and 1/cap accounts
would still fill it. Pools now charge actual use and evict from the largest party, with one function for the gateway's connections,
requests, bodies and sessions, and the workers' connections and buffers. It scans all holdings, and frees 1/64 of the pool more
than needed so that a flood pays for one scan per 128 connections.

Treating anonymous peers as one more party fails in one direction: a flood of them would take half of the pool from a single honest
account. Evicting them first fails in the other, since every new connection is anonymous. They keep an eighth.

Two amplifications turned up on the way. Each request for the position reset the resend timer, so a tiny request could resend all of
a session's pending commands; resends are now limited to 62 MB/s per session. A restricted method name had no length limit, and could
have made a request that closes the gateway's shared connection.

## A reply took 14 s to convert

Each level of nesting copied, and for maps parsed, the text of the levels below: 98 levels times 14 MB. Writing straight to one buffer
needs a map's form before its values, and skipping the values to find it is again depth times size. A first pass now records where each
item ends, in 4 bytes per input byte. The same reply takes 0.13 s in a test build, and `cost_tests.rs` holds every route to 160 allocated
bytes per input byte. The worst are 131 for nested objects in a request, and 122 for a map with repeated keys in a reply.

## Swaps through HTTP

`bench swap --http` cost 1.58 times the CPU time of the Rust client's path, at 1.05 times its p50 ([figures](session-placement.md)). At one
call per request, the cost is per request: 38% of the gateway's samples were in the kernel and over 20% in the allocator, while no
function of the JSON parser had 1%. A pipelining client also polls after every page, and each such poll sent a `Resume` to the shard in case another node had
taken the events. A poll that continues at once, exactly where this node's last answer ended, now skips it. Its gain was not measured by
itself. A long-lived stream of events would remove the polls altogether, and was not built.

A node cannot shed a numbered command on the cluster's advice: an earlier attempt may have been admitted through another node. It passes
the window on, and the client refuses a call before it gives it a number.

At ten calls per request, JSON had become the largest part: 19% of the gateway's samples to parse commands, and 18% to write replies. A command was read twice, the second time into a `Value`, and a
`RawValue` parsed each reply's text again. Now a small batch is read once into flat lists that borrow its text, and replies are written straight into the page.

That did not meet the target of 1.5 times the Rust client's path. On a quiet host of 32 cores, with `swap --local-nodes 6 --scale 0.1 --rate 66500` and a build without LTO, three runs each:

| Path | Swaps per CPU-second | p50, ms | Requests per second | Cores of the gateways |
|---|---|---|---|---|
| Rust client | 6,729 to 7,067 | 26 to 28 | | |
| HTTP, three requests in progress for each session | 3,748 to 3,838 | 42 to 46 | 80,000 to 84,000 | 7.2 |

With so many sessions a request has only 1.6 calls, and costs 88 µs, a third of it in the kernel. Each waits for a probe of its shard, which takes about a commit, so the client's window alone sets their number.
The benchmark had a window of three, and now has the real clients' rule of two within 10 ms. Holding superseded requests in the gateway would gain little under that rule, since the clients send another after 10 ms.
A busy session [now has a window of one](swap-cost-limits.md#http). One stream for many calls and sessions is not built.

## Handshakes

In one profile, new connections took 14% of the gateway, all in P-384. Nobody had chosen that curve: it is `rcgen`'s default for keys, and the first group of `rustls` with `ring`, which has no assembly for it.
The authority's key is P-256 and the cipher AES-128, so it added no strength. Putting X25519 first was not enough, because a `rustls` server ranks the groups itself, and asks for P-384 with another round trip.

| `measure_handshakes`: both sides of a mutual handshake, fastest of 200 | ms |
|---|---|
| The defaults | 3.19 |
| Keys on P-256, and X25519 first | 1.52 |
| Without the group P-384 | 0.34 |
