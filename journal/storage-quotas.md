# Quotas for saved replies, queued calls, shared contracts and modules

## Replies

A session with 64 MiB of unconfirmed events admits no call, but the replies to earlier calls were all saved, up to 1 MiB
each. Their size is unknown at admission.

- Reserving 1 MiB per unanswered call would refuse before any effect, but a session may have millions of open offers.
- Holding the reply back would block its channel, or move the same bytes to another table.
- Ending the session would lose its references and receipts.

The first design replaced a reply above 4 KiB by `Abandoned` once its session held 4 GiB. That lost the result of a call
that had run, and it bounded little: an account can open 200,000 sessions on a shard, which made 800 TB.

Two more options were rejected on paper. Failing the callee's turn would let a client choose the point at which an honest
contract's task dies. Telling the callee's shard to refuse the session's queued calls does not help against a callee that
collects rights to reply first.

Now every reply is saved, and two quotas of the account on the shard stop commands instead: saved event bytes and
unanswered calls. The worst case is 1 MiB for each permitted call. With the default of 3 million, which a client with
2 million open offers needs, that is still terabytes; the operator can now lower it without losing a reply.
It also falls as a disk fills ([nearly-full-disks.md](nearly-full-disks.md)).

- The pending count is the difference between a saved number of expected events and the last event, so a reply adds no write.
- A session updates its account's totals only after a change of 32 calls or 32 KiB. It can always use that much, so an
  abandoned session does not lock its account out.

## Queued calls

`max_queued_messages` failed to bound one-way messages for three reasons. It omitted the inboxes of suspended vats. Its
notices named one vat, so each further vat took a new burst. And only 1,024 idle notices were renewed, so the bursts
repeated for ever. In the test, with a quota of 2,000, all 18,000 messages to 1,500 suspended vats were saved; now fewer
than 2,050 are.

The exact remedy is to refuse the calls to one owner's vats, but a sender's shard does not know a vat's owner. An owner
tag in the vat id would lengthen every key and message; a bitmap of vats in the notice needs an index by owner. Failing
the turns of an owner far over its quota would let a flood destroy an honest contract's messages.

So each shard also counts waiting calls by their sender's account, durably and by size, and one notice covers the shard.
Only messages that reach an inbox are counted. The price is that a sender over its quota is refused by the shard's healthy
contracts too. Three suspended agents would have done that to a busy account, so above half of the quota it can queue only
64 messages for each vat, and it takes about 400 stalled vats. The first version loaded the sender's quotas at every delivery. That
function had 0.7% of the samples of swaps, so it now runs only for an account that has waiting calls.

Reading the code showed one more unbounded queue: a contract that answers each reply with many calls fills its own inbox
with replies, which are never refused. Far over its quota, its calls are refused instead.

## Shared ledgers and escrows

An account could take no more than the capacity that remained free. That is the dynamic threshold of packet switches, which
relies on queues draining. Offers do not drain: accounts that act one after the other take a half, a quarter and so on,
and 22 of them leave nothing. A smaller fraction only changes the base of the logarithm, and forbids one account's
2 million offers.

The last quarter is now reserved in three parts, each open only to accounts below a fixed allowance, so the number of
accounts that fill a part is linear in its size. Doubling the capacity was rejected, because the allocator's size classes,
filled in turn, would exceed the heap. That calculation also showed that they could already pass 3 GiB, beyond which every
cancel and settlement failed. Data now weighs twice as much, and a larger heap only stops growth.

Quotas of purses and offers apply per ledger, so an account could still create a million ledgers and fill each, and nobody
can delete them. A ledger's growth is now charged to the account whose turn caused it. That is exact for an account's own
ledger, and fair on average for a shared one. Growth in the turn of a policy's approval is charged to the issuer.

## Modules

Inline modules were bounded only by `max_vats`. Counting inline code alone would not do: an upload that is used and then
removed also stays, outside `max_uploaded_bytes`. Each shard therefore charges a module at its first use by a vat, until it
deletes the module. A count per account and module would be exact, but adds a write to every spawn. In exchange, the first
account stays charged while only other accounts run the same code.
