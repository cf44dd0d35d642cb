# Changed assertions and switches of 0.4.0

A reviewer that wrote none of the changes read the removed and changed assertions since 068312f7 beside their successors.
*Obsolete* means that the feature is gone on purpose. Paths are under `crates/`.

## Assertions

| Old file | Successors | Obsolete | Lost, and now restored |
|---|---|---|---|
| `data_loss.rs`, `stopped_channels.rs` | `salvage/forced.rs` has the stopped shard, the counts of lost messages, the waiting call, discarded payouts, new ids, the root shard's lists and the empty shard. `detection.rs` has the second leader, the cut-off leader and lost terms. `intact.rs`, `authority.rs` and the simulator's `map_forks.rs` have returning directories, maps and tokens. | Eras, skipped token generations, withdrawn declarations, `ledger upgrade`, and sessions or followed logs that outlast a loss | The lost ledgers of *every* shard are named. An account's token cannot reconcile. A cluster that has lost nothing has no ledger reset. |
| `lost_nodes.rs` | `third_replica_is_salvaged_…`; `node_that_has_missed_a_rotation_…` is stricter | | |
| `operations.rs` | `declare-lost` only gained a flag. The conversion's tests keep open offers and balances. | Both upgrades of ledgers | |
| `eras.rs`, and two tests of replication's `rejoin.rs` | `forks.rs`, `old_logs.rs`, and `lost_directories_that_return_…` | Acceptances, and faults during the start of an era | Random faults with messages of 8,000 bytes. A discarded replica still reports a later storage fault. |
| `endpoint/main.rs`, `takeover.rs` | The same properties against the real kernel, with as many seeds. Six expected failures are ordinary tests. Delayed calls of a crashed client now never run. | Fences, held calls, and queries for replies that another client has confirmed | The reply that a resumed session keeps had shrunk from 1 MiB to 8 bytes, below the size at which a client confirms. |
| `policy.rs` | Nine values changed with the changelog's rules that no caller waits for another's verdict and that the policy is an ordinary caller. Each is still exact. Failovers replace the upgrades. `calls_of_the_policy_keep_their_order_…` and `approved_call_is_charged_…` replace three tests. | `finished_debits_of_the_policy_…`, which checked the policy's special order | |
| `revocation.rs` | Five expected failures are ordinary tests. A repeated key gets `Conflict` instead of a purse. | | `waiting_repeat_…` no longer reached a withdrawal in transit, because its first call waited for a registration. |
| `equivalence.rs` | `model/` for the random programs, and `call_order.rs` for the others. The model omits `get_info`, `get_ledger`, `list_items` and the read-only facet, which change nothing. | `issuer_that_is_the_policy_…`, for the same special order | |
| `mixed_versions.rs` | `released_code.rs`, and the kernel's `rotation.rs` for the auditor facets | Old and new partitions side by side | An auditor facet is no source or destination of a transfer. |
| The models' `rejoin.rs` | All 14 larger bounds are unchanged, one test each. | | |
| `ledgers/quotas.rs` | A token that moves the issuer's items leaves the documented quarter instead of half, which is now checked in bytes. | | Both tests that new ledgers stay within `max_shard_ledger_bytes`, at the native ledger's smaller sizes |

The changes of `ledgers/{keys,outages}.rs`, `history.rs`, `idempotency.rs`, `failover.rs`, both `fencing.rs`, `identity_file.rs` and `audit.rs` were read too, and follow the changelog.
The other changed files were not. These tests are gone without a successor:

- `popular_agent_is_not_refused_for_deciding_the_offers_of_others`, which drove a Wasm ledger
- `known_issue_fourfold_burst_reaches_the_capacity_in_its_first_second`
- The models of the Wasm partitions' audit and transfers. Only random tests and the simulator check those protocols of the native ledger.

## Loosenings

| Change | Decision |
|---|---|
| The exhaustion tests need no three swaps within the attack's time | Right. That measured the host, and the first moments sufficed. Three swaps must now be paid after the whole attack, each within the timeout, and an attack never ends first. |
| 650 waiting refusals instead of 300 | The count is a slice's turns times 8, so it follows the prices; it was 297. Slices of one turn now also run, with a bound of 150. They reach 74. |
| A slow turn pauses its account for 20 ms instead of 250 | The old pause was a penalty, and the new one repays the time. Both ends are now checked: 37 ms for a turn of 20 ms, and 537 ms for one of 200. |
| `raised_rate_ends_the_pause_…` was deleted | Restored for reservations: 151 ms instead of 537. |
| `large_replies` had its bounds only without `max_shard_result_bytes` | It now also runs with 10 MiB. Three assertions had gone unmentioned, and hold: the callee waits, new calls are refused, and a revocation ends the wait. |
| Leak checks omit `STORED_SIZES` | Right, since a bill outlasts its data. But nothing tested that the table is bounded. It now must have one key per hour, and expire. |
| A new leader reads 5 keys instead of 4 | Right. The fifth is the account's stored size, whatever the 30,000 messages. |
| `one_way_calls.rs` omitted the usage journal | It has a bound there: 300 records for 10,000 calls, of which 200 are used. A new test bounds the journal of small batches. |
| The Python and TypeScript tests wait for replication between faults | Right. A node rejoins after a pause of over 2 s, so the next fault was a second concurrent one. `replica_that_has_paused_for_over_two_seconds_…` has that case. |
| `.ci/run` fixes `PROPTEST_RNG_SEED` | Right, since no failure caused it, and `scripts/test` still draws new cases. |

## Switches

| Off by default | Where its reason is |
|---|---|
| Features `defect-injection` and `harness` | Their manifests |
| `grid_loop_period_us`, `http.backup_location` | `service/server/src/config.rs`. A default location would be on the node's own disk, and be lost with it. |
| `fuel_per_second`, `reserved_shard_disk_bytes` | `core/shard-state/src/quotas.rs` |
| A ledger's journal, `is_seizable`, `set_policy_exempt` | `core/ledger/src/settings.rs` |
| The archive, `KENVAT_BACKUP_KEY_FILE` | `core/protocol/src/archive.rs`, `service/backup/src/encryption.rs` |
| `max_inbox_bytes` | `service/client/src/sans_io/options.rs`. Only the gateway sets it, whose HTTP clients read the backlog in parts. |
| `KENVAT_TEST_NEXT_FORMAT_VERSION`, `legacy_ledger_module`, `read_cpu_time`, `is_compiled` | Beside each. They serve tests. |

The other flags, such as `--force`, `--follow` and `drop_tasks`, are arguments of one request. No stub or half-built feature was found. Each branch for an earlier
release reads stored data, runs a stored contract, or serves the HTTP clients of 0.3.0, as the changelog promises.

Five public functions of the SDK's crates have no caller here: `get_escrow_vat_id`, `begin_open_array`, `begin_open_map`, `IdMap::create_page` and `Reply::send_if_error`. They stay,
because contracts' sources may call them.
