# The shard orders the takeovers of a session

## Problem

The shard did not record a resume. Clients skipped numbers with fences and guessed from the position who had used the session since. The Rust client needed two
fences, a random count, held commands and their withdrawal, and its `SessionState` had 43 fields. It still [could not tell](bugs/rust-takeover-has-no-order.md) a predecessor from a
successor, because both cases give it the same responses. The TypeScript client sent a placeholder for each lost call, which [filled sessions](bugs/skipped-call-after-second-resume.md).

## Design

A session has an epoch, and a claim replaces it with a compare-and-swap. A request with another epoch is refused. A request without one, as from version 0.3.0 or
with numbered commands, is served, and ends the epoch if it admits a command or deletes one of the owner's events. So an owner that is still served has lost no number and no
reply, and needs no logic for either.

| Question | Options | Choice |
|---|---|---|
| What a claim requires | Nothing, or the current epoch | The epoch. Otherwise the delayed claim of a crashed process supersedes its successor. A refusal names the epoch, so no separate read is needed. |
| A repeated claim | Recognize it by a nonce, or refuse it | Refuse it: the client claims the next epoch. One request gets each grant, so no safety depends on random numbers. |
| An owner that resumes again | Claim anew; only verify the epoch; renew it | Renew it: the owner keeps its epoch, and uses up the next one. A new claim would discard its dropped calls, and after a mere check the delayed claim of a crashed process still superseded it. |
| Numbers after a claim | Continue; a pipelined fence; a block that the shard reserves | A reserved block. Two owners never share a number, so an event that a delayed request redirects cannot answer the wrong call, and events need no epoch. |
| When the block starts | At the claim, or with the first command | HTTP: at the claim, because `NeverArrived` must also hold against a client without epochs. Rust: with the first ordinary call, because numbered commands have no gaps. |
| Remembering skipped numbers | A placeholder for each; one saved event for each skip; a longer list; a record for each skip | Records, which the next claim deletes below its `oldest_sequence`. A list has a bound that enough resumes pass, and an event would need a form that no contract can imitate. |
| A superseded client's confirmations | Refuse them, or apply them to the events before the claim | Apply them. A dropped Rust session confirms in the background, and its successor would otherwise see replies that were awaited. |
| The gateway's cache | One state with an epoch for each command, or one state for each kind of request | One for requests with an epoch and one for those without, on separate connections. A newer epoch replaces the first, with its pending commands and confirmations. |

A Rust client that has made no ordinary call continues without an epoch, because two processes may share numbered commands. At first it also kept confirming
events, so a superseded listener ended the epoch of its successor. It now confirms nothing until it uses a numbered command. For the same reason it cannot close the session, which deleted the successor's replies.

The first draft let the reserved number skip at any time. After 4,194,304 numbered commands it would have overtaken a lost one, so it skips only as the epoch's first command.

## Costs and limits

- A takeover ends the predecessor at once, also if the successor makes no call. `detach` is the way to hand over calls that are on their way.
- A resume takes up to three round trips in Rust and two over HTTP. It took one and two further commits before the first call.
- A request is 16 bytes larger in memory and 1 or 2 on the wire.

## Tests

`crates/service/client/tests/endpoint` ran against a copy of the kernel's logic, and now runs against the kernel. Four randomized tests of 10,000 seeds let superseded clients
keep calling, with losses, duplicates, delays, crashes, failovers and full sessions. The real kernel showed at once that events which arrive before the position
passed `max_inbox_bytes`, since it resends a megabyte where the copy resent eight events.
