# Audit results

## Problem

Three faults were reproduced on real nodes. A ledger with the items 0 to 2^64 - 1 reported totals that were clamped to 64 bits,
so a "balanced" row did not add up. `/v1/audits` paged by an index into a list in vat id order, so a ledger that was created
between two pages shifted the list. With one shard unavailable, the command waited for ever and the HTTP request failed whole.

## Totals

| Option | Result |
|---|---|
| Refuse a supply of 2^64 items | One line, and the first choice. But "all ids" is the natural supply: the benchmark, the tests and the fuzzer all use it, and stored ledgers have it. |
| A generic report with 64-bit totals by default | Compiles everywhere, and then fails at run time for exactly those ledgers. |
| 128-bit totals, as a CBOR bignum above 2^64 - 1 | Chosen. Every other report keeps its bytes. |

A stored ledger keeps its old code until it is upgraded. Its `is_balanced` was always exact, so the clients recompute the two
clamped totals from `get_info`.

## Pages

A cursor that names the next vat id visits every ledger that existed at the start, but a new ledger with a lower id is still
counted in `ledger_count` and never listed. Instead, new ledgers are registered under a serial number, behind all old keys. The
list then grows only at its end, so the index is a stable cursor, the API is unchanged, and nothing is migrated.

## Outages

A timeout for each ledger costs 8 s for every 64 ledgers of a lost shard, and cannot tell a lost shard from one blocked ledger.
So each shard is probed once, all at the start, with `describe_vat`, which its kernel answers whatever the ledger does.

The list of ledgers and the administrator's sessions are on shard 1. Without it, an audit of all ledgers fails and names that
shard. Removing this would need an operator request that each shard answers; it was not built.
