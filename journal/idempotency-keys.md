# Idempotency keys

A session runs each numbered call once, but a web backend has many processes, and a request that is retried by a browser
reaches any of them. Resuming a session needs the call's number on disk before the call, and one process per session. Such a
backend also could not tell a customer that an offer was open,
because `make_offer` answers only with the receipt.

## Where the keys are

Only the last option was built.

| Option | Objection |
|---|---|
| In the account's home, for any call | Every keyed call passes one shard, in both directions. Arguments are slots of a session, so the home would compare references that it does not understand. Contracts could not use it. |
| A method `call_once(key, method, arguments)` | A reference that is restricted to `transfer` could not use it, and one that permits `call_once` would permit everything. |
| Records outside the ledger's heap, as for the journal | Each new key costs a read that misses (20,000 fuel), and records cannot be released. |
| The ledger's heap, with a capacity like those of holds | An account has 4 million keys in a partition. A caller who needs a higher rate shortens the retention. |

## How the ledger learns the outcome

An operation can end in many places: at a policy's veto or timeout, in another partition, in a reversal, or as a receipt from the
*other* ledger of a swap, which may still run the code of 0.1.0. Adding a key to each message and stored operation would have
changed all of them, and cost unkeyed swaps bytes.

All those paths already carry one thing to their end: the right to reply. A keyed operation therefore runs with a right that
leads back to its own ledger, and the callers wait in the key's record. No protocol changed.

The kernel treated a reply to a ledger as a policy's answer: it was cut to 512 bytes, and consumed if its turn failed. Exempting
every reply *from a ledger* would have been wrong, since a policy can forward its right to another ledger's `get_balance`. The
exemption is a bit in the call id, which only rights that never leave system contracts have.

The reply costs one more commit. A transfer within one partition and without a policy stores its outcome in its own turn.

## Acceptance

Answering once the hold exists would report an offer as accepted that the escrow then declines for its quota. The ledger
instead sends `is_open` behind `add`. If the answer is no, the offer has been decided, and its receipt answers the caller. So
`submit_offer` is always either open or complete, and needs no third state.

## Scope

A key belongs to (account, purse or spending facet).

- Not to the reference: a revocation would then start a new scope, and a repeat after it would pay twice.
- Not to the destination: one deposit facet is shared by all payers. That is why `deposit` takes no key, and `create_purse`
  neither, since any holder of the public facet could have fetched another's purse.
- Not to the token: a backend that changes from its home's token to an exported one would pay twice. The price is that a customer's
  token for a *full* purse shares its keys with the shop. A conflict is the smaller harm, and that customer can empty the purse anyway.

A closed purse still answers repeats. `Retired` would tell a backend that a transfer had failed which had succeeded. The first
version thereby let a *revoked* reference fetch the purse of a keyed withdrawal, because closing frees the epoch; a review found that. Closing a
revoked purse now leaves its epoch in the key table for 62 days.

Failures are stored too. Otherwise two concurrent requests could get "insufficient funds" and success. Overload and full
quotas are not stored, because the advice for them is to retry.

At first a freeze was stored as well, and so was a revoked destination in another partition. The storefront showed why that is wrong: a
payment provider's notification that arrives while the staff replace a leaked reference could never be credited under its id.

## Memory

The key's text is not stored, only 124 bits of a SipHash with a secret of the ledger, and 63 bits for the arguments. A record
takes 64 bytes. The allocator keeps the peak of each size class, so results of chosen sizes and a short retention could have
filled one class after another. Results are therefore stored in chunks of the record's own size.

A reply cannot be refused, so its space is reserved when the operation starts. Only items beyond an offer's `want` are the
agent's choice. Without a check, a million cheap offers that are each paid the same 4,096 items would store 37 GB. That surplus
is reserved on arrival, and replaced by a short error if the account has no space.

Keys expire in buckets of 10 s with one timer each, not with a timer per key, which would add a turn to each operation.

## Cost

In the harness (`measure_key_cost`; fuel and bytes are exact, times are from a loaded host without the compiler):

| Each | Fuel | Bytes in batches |
|---|---|---|
| Transfer without a key | 14,630 | 85 |
| With a key, among 10,000 | 33,044 | 149 |
| With a key, among 2 million | 34,128 | 161 |
| `make_offer`, with half of its swap | 36,513 | 316 |
| `submit_offer` | 86,717 | 676 |

On three local nodes, [measured as the journal was](ledger-history.md#cost), a swap of two keyed offers took 176, 175 and 174 µs of CPU time
against 83, 83 and 67. Each side then also calls `wait_for_receipt`.

With 2 million keys, an upgrade of the ledger took 9.9 s, and expiring all of them 7.2 s, in turns of 512.

The first version inlined the keyed path into `transfer`. A function pays for its costliest path, so a transfer *without* a key rose
from 14,475 to 17,346 fuel. What remains for calls without a key is 1% of a transfer's fuel and 0.7% of a swap's (71,089 to 71,579, which
includes the journal's payee key). They send and store no further byte.

## Checking the simulator's workload

A ledger that was changed to run a repeat again while the first call is in progress failed all of 20 seeds.
