# Receipts of expired offers were late under lasting overload

Under heavy overload with 745 ledger upgrades, `kenvat bench swap` once counted 42,945 of 60,000 mass offers as unfinished after its
drain timeout of 90 s, although the ledgers balanced. The question was whether the receipts were lost or late.

## Experiment

Version 0.3.0 ran `kenvat dev` and `bench swap --scale 0.005 --mass-offers 60000`, with a drain timeout of 200 to 400 s. Two executables
whose ledgers differ in one byte of an error message ran `kenvat ledger upgrade` in turns. All processes shared the listed cores.

| Cores | `--rate` | `--duration-s` | Upgrades | Settled per second | Last receipt, s | Unfinished |
|---|---|---|---|---|---|---|
| 4 | 40,000 | 30 | 0 | 4,900 | 12 | 0 |
| 4 | 40,000 | 30 | 700 | 4,900 | 25 | 0 |
| 4 | 40,000 | 30 | 1,000 | 7,500 | 15 | 0 |
| 2 | 40,000 | 150 | 700 | 1,900 | 76 | 0 |
| 2 | 50,000 | 270 | 1,300 | 1,300 | 145 | 0 |

All 300,000 receipts arrived, and every purse was right. The delay grows with the duration of the overload, and passed 90 s in the last run.
That run's median was 3 s, so it reproduces the delay but not the share of 72%.

## Cause

This is inferred from the code, not traced. An escrow postpones the refunds of an account whose flow to a ledger exceeds its window,
and the mass offers belong to the same account as the overloading swaps. Postponed offers cannot settle, so only their receipts wait.
