# Wallets, closed accounts and seizures

## Problem

A shop's customers were purses behind its backend. They had no login of their own, no limit per period and no name that an agent or a policy
could see. An account could not be closed, and a chargeback needed the holder's reference.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where are a user's subject and period? | In its spending facets, on the shard that checks each debit anyway | In the session, which would add bytes to every message and be lost when a contract pays for the user. |
| How does a home list its purses and offers? | It asks the shards, which index both by account. | A list in the home, which every new purse and offer would have to update. |
| How does deletion conserve units? | Purses change their account, and their references are revoked. | Transfers, which a policy, a freeze or an open offer can stop. |
| How does a seizure move units? | As a redemption that names its source by id, with the same keys, reservations and audit | A new kind of step. |
| How is it journaled? | As a debit and a credit with `is_seizure` | A new kind, which compiled readers cannot decode. |
| Where is a purse's freeze? | One bit of its row | A list in the ledger's settings, which all shards would copy. |

A purse's shard does not know whether the mint is revoked. The entry therefore asks the mint's shard before a freeze or a seizure starts, as it does
for the key of a redemption. Otherwise a revoked mint could freeze purses, and write seizures with their reversals into statements.

That check alone was too early: a thief could park an unfreeze behind its own call that awaited a policy, and it ran after the revocation. A seizable
ledger therefore sends the mint's epoch to its shards, which also adopt it from a call of the new mint. The revocation waits for no shard, so a call
that was under way can still run between the answer and either message.

A freeze leaves open offers alone, because the escrow alone releases a hold. It waits for the purse's reservations; the first version did not, and a transfer could be credited after its answer.

An inheritance revokes the purse, so an account could stop its own deletion for good by using all epochs of one. The last 14 now belong to deletions. Moving
the balance instead needs no reserve, but the refunds of open offers would still return to the old purse.

## Costs

In the harness, which runs three shards and the client in one thread of a busy machine, these were the rough CPU times:

| Operation | CPU time |
|---|---|
| A keyed `seize` from another shard, and a keyed `redeem` | 18 µs each |
| `set_purse_frozen` | 11 µs |
| `create_wallet` with 1 purse, or 16 | 40 µs, 350 µs |
| `list_purses` of 100,000, for each purse | 0.6 µs |
| `delete_account` with 1,000 purses, or 100,000, for each purse | 8 µs, 4 µs |
