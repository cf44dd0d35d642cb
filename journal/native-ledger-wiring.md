# The ledger service in the kernel

## Problem

A swap took five commits in sequence, because each debit and each payout was a message to the ledger's shard and back. The
[ledger service](native-ledger.md) keeps a purse on its owner's shard, which saves two of them only if the kernel delivers the
owner's call and its receipt inside one batch. The output gate, the order of each pair of vats and flow control had to hold as before.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where a call goes | To the shard of the purse; or to the *entry* on the caller's shard | The entry. One caller's calls then have one queue, whatever purses they name. |
| A debit by a contract on the purse's shard | Through the shard's channel to itself; or in the open batch | In the batch. The turn and the debit commit together, so no failover separates them. |
| A receipt for a contract on that shard | Always in the batch; never; or only if it reveals committed state | Only for input from another shard, which is committed there, and only if no earlier message of that ledger to that contract is in the channel. A reply that reveals the open batch waits for the commit. |
| Admission | By the flow to the purse's shard; or by the flow to the entry | By the entry alone. A call that cannot start waits there, and counts against its account's window. Messages between ledger services pass every stop, so a stopped flow counts as exceeding its window. |
| Fairness | Run each call when it arrives; or a budget for each slice | A budget. The rest waits in an inbox that takes accounts in rotation, so a flood delays its own account. |
| Listing and attestation | A table of the service; or a vat record without code | The record. `list_vats`, `describe`, quotas on vats and the registry's repair work unchanged. |
| Load | Separate metrics only; or count a call as a turn | As a turn too, so that balancing, `kenvat top` and an account's usage see it. |

While both kinds of ledger existed, each shard stored which it had, and an environment variable selected it for a new cluster. Now a
node [converts](ledger-conversion.md) what it finds. The code that runs a Wasm ledger remains for the drain of that conversion, and the
code that creates one for its tests: `VatOptions::legacy_ledger_module`.

`kenvat ledger upgrade` also listed the ledgers that version 0.2.0 had started without registering them. The conversion does that now,
because an audit of all ledgers would otherwise miss them.

## Tests

`contracts/ledger_routing.rs` counts the commits of a swap. The kernel's messaging tests ran on both kinds of ledger. Two of them changed their
expectation: a call to a congested ledger now waits on its caller's shard, where the ledger's inbox used to refuse it.
