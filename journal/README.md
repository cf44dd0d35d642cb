# Journal

Each entry records one design decision: the problem, the options with their measurements, the wrong guesses and the choice.
The notes on single bugs are in [bugs/](bugs/README.md).
Sections are in order of time, so a later one can overturn an earlier one. Figures belong to the code of their time.
[Architecture](../docs/architecture.md) describes the present design, and [Performance](../docs/performance.md) has the
current figures.

## Contracts and the sandbox

| Entry | Subject |
|---|---|
| [write-barrier](write-barrier.md) | How a turn's writes are found, and how fuel is counted |
| [engine-tiers](engine-tiers.md) | When a module is interpreted, and when it is compiled |
| [path-code](path-code.md) | How rarely used modules run as machine code, and what bounds a cold turn |
| [heap-storage](heap-storage.md) | Why a vat is bytes and not an engine instance |
| [typescript-contracts](typescript-contracts.md) | How scripts share an engine, and why a branch pays only for what it runs |
| [guest-code-cost](guest-code-cost.md) | The size and cache misses of the SDK, and of the Wasm ledger and escrow |
| [await-cost](await-cost.md) | What a suspended task writes, and what else a contract's turn costs |
| [rights-protocol](rights-protocol.md) | The messages and data structures of the Wasm ledger and escrow |
| [partitioned-ledgers](partitioned-ledgers.md) | How a Wasm ledger ran on many threads: ids, payments, order and audits |
| [ledger-pools](ledger-pools.md) | What accounts without funds could take from a Wasm ledger |
| [audit-results](audit-results.md) | Exact totals, stable pages, and audits during an outage |
| [leak-recovery](leak-recovery.md) | Who revokes a mint or a purse, and how |
| [ledger-history](ledger-history.md) | Where a ledger keeps its journal, and why that is an option |
| [idempotency-keys](idempotency-keys.md) | How a ledger learns and keeps the outcome of a keyed operation, and whose key it is |
| [native-escrow](native-escrow.md) | Why the escrow is native code, and how it stores offers |
| [native-ledger](native-ledger.md) | How the native ledger orders calls, and what it does with a revoked destination |
| [native-ledger-wiring](native-ledger-wiring.md) | How the kernel routes, admits and answers the calls of the ledger service |
| [fills-and-groups](fills-and-groups.md) | How an offer settles in parts, or only together with others, against a hostile agent |
| [end-users](end-users.md) | Wallets, the closure of accounts, and seizures |
| [settlement-feed](settlement-feed.md) | How an escrow keeps its settlements for the operator without delaying a swap |
| [swap-records](swap-records.md) | What a swap delivers and stores, what each cut gained, and why busy traders were refused |
| [swap-cost-limits](swap-cost-limits.md) | What realistic and HTTP traffic add to a swap, the last small gains, and what remains |
| [hot-shards](hot-shards.md) | Why hot shards with idle time refused swaps, and kept their backlogs |
| [ledger-speed](ledger-speed.md) | Why the ledger service was slow across shards and behind a slow escrow, and what each change gained |
| [ledger-storage](ledger-storage.md) | How the native ledger stores purses, holds, keys and journals |
| [ledger-audit](ledger-audit.md) | How the native ledger is summed at one cut of the whole cluster |
| [ledger-conversion](ledger-conversion.md) | How stored Wasm ledgers become native ones, and why the whole cluster stops for it |
| [ledger-gate](ledger-gate.md) | How the native ledger is checked against a reference model and the Wasm ledger |
| [large-ledgers](large-ledgers.md) | Large bundles, audits and millions of open offers |
| [key-expiry](key-expiry.md) | Keyed calls that wait while keys expire |
| [random-draws](random-draws.md) | What a failed turn does with its random bytes |

## Vats and accounts

| Entry | Subject |
|---|---|
| [vat-state](vat-state.md) | How references, inboxes and timers are stored |
| [vat-scheduling](vat-scheduling.md) | Why accounts are paced as well as given fair shares |
| [task-turns](task-turns.md) | Why a woken method gets a turn of its own, and what a panic can still take with it |
| [control-generations](control-generations.md) | How a rotation ends control references, and which shards it waits for |
| [upgrade-drain](upgrade-drain.md) | Why an upgrade waits for tasks, and how it finds those of old modules |
| [long-turns](long-turns.md) | Which work leaves the worker thread |
| [hostile-neighbors](hostile-neighbors.md) | What hostile contracts cost honest ones |
| [storage-quotas](storage-quotas.md) | What bounds replies, queued calls and modules |
| [nearly-full-disks](nearly-full-disks.md) | What happens before a disk fills |
| [disk-pool](disk-pool.md) | How accounts share a disk, and what a small vat is granted |
| [reply-windows](reply-windows.md) | Why replies cannot fill a disk |
| [exhaustion-attacks](exhaustion-attacks.md) | What one account can do to a node's memory and disk |
| [batch-bounds](batch-bounds.md) | Why every batch can be replicated |
| [crash-defense](crash-defense.md) | How a contract that crashes its node is found |
| [work-and-pools](work-and-pools.md) | How kernel work is charged, and what a token shares with its account |
| [scans-over-deleted-keys](scans-over-deleted-keys.md) | Why a queue does not scan its deleted keys |
| [load-ranking](load-ranking.md) | Finding the busiest vats and accounts |
| [wallet-changes](wallet-changes.md) | How a wallet changes |
| [usage-counters](usage-counters.md) | Usage counters and the log of events |

## Messages and overload

| Entry | Subject |
|---|---|
| [channel-storage](channel-storage.md) | How channels store messages and counters |
| [flow-control](flow-control.md) | Credit between shards, and admission to a congested vat |
| [account-credit](account-credit.md) | Why each account has its own window, and what each remaining rule gains |
| [overload](overload.md) | Where an overloaded cluster refuses work |
| [stops](stops.md) | Why a stop refuses only new calls, and drops no result |
| [cost-limiter](cost-limiter.md) | One cost unit, credit for clients' calls, reservations and one pool |
| [reopening-channels](reopening-channels.md) | How an operator resumed a stopped channel in 0.3.0, and what happens to a payout without a hold |
| [salvage](salvage.md) | Why a recovery from lost disks makes a new cluster, and reads stopped directories |
| [measured-slices](measured-slices.md) | Why slices end by measured time |

## Storage

| Entry | Subject |
|---|---|
| [write-ahead-log](write-ahead-log.md) | The layout of recycled segments |
| [damaged-files](damaged-files.md) | Why the files of a damaged replica are kept |
| [disk-ids](disk-ids.md) | How a lost replica is told from one that never had data |
| [continuous-archive](continuous-archive.md) | How cuts are numbered, and what is uploaded |
| [online-backup](online-backup.md) | How a backup gets one point in time, and how it is restored |
| [page-store](page-store.md) | Why state is in a log-structured store |
| [background-disk-writes](background-disk-writes.md) | How flushes avoid delaying the log |
| [data-directory-fixture](data-directory-fixture.md) | How later versions are tested against saved data |

## Replication and control

| Entry | Subject |
|---|---|
| [raft-integration](raft-integration.md) | What the `raft` crate decides, and what it does not |
| [rejoin-rule](rejoin-rule.md) | How a replica with an old or empty disk returns |
| [fencing](fencing.md) | How two processes of one node, resumed snapshots and two empty disks are kept from losing data |
| [lagging-replicas](lagging-replicas.md) | Why a leader does not wait for a slow replica |
| [rolling-updates](rolling-updates.md) | How adjacent releases share a cluster, and how that is tested without a second build |
| [resuming](resuming.md) | When shards may resume although a node has not returned |
| [failure-detection](failure-detection.md) | How a paused node is found in 100 ms, and an unhealthy one in seconds |
| [recovery-latency](recovery-latency.md) | Standbys, catch-up rates and backlogs |
| [slow-catch-up](slow-catch-up.md) | Transfers that complete on starved machines |
| [forks](forks.md) | Why leadership ids replaced eras, and what a quorum that returns to an earlier state can still lose |
| [admin-token-lease](admin-token-lease.md) | How a node that is cut off stops obeying a replaced administrator token |
| [cluster-time](cluster-time.md) | Why one wrong clock cannot move a shard's time |
| [status-problems](status-problems.md) | How the status detects crash loops and repeated elections |
| [cluster-formation](cluster-formation.md) | How the first nodes and new shards start |
| [balancing](balancing.md) | When leaders and replicas move |
| [zones](zones.md) | How every shard survives the outage of a zone, also during a move |
| [changed-addresses](changed-addresses.md) | How intact disks start at new addresses |
| [token-rotation](token-rotation.md) | How the administrator and join tokens are replaced |

## Network and clients

| Entry | Subject |
|---|---|
| [links](links.md) | Connections and TLS between workers |
| [node-relays](node-relays.md) | Routing in a small cluster |
| [growth](growth.md) | The default number of shards, and their spread over added nodes |
| [grid-routing](grid-routing.md) | Routing and pacing on many machines |
| [slow-nodes](slow-nodes.md) | Finding slow nodes of a grid, and relaying and leading without them |
| [grid-rounds](grid-rounds.md) | Aligned bursts, their adaptive length, direct links and output from a follower |
| [column-gateway-fallback](column-gateway-fallback.md) | When a client leaves its entry worker |
| [client-failure-detection](client-failure-detection.md) | How a client notices a failover |
| [http-gateway](http-gateway.md) | Exactly-once calls over HTTP, and its shared pools |
| [session-epochs](session-epochs.md) | The shard orders the takeovers of a session |
| [python-client](python-client.md) | One Python client for asyncio and blocking code |
| [session-placement](session-placement.md) | The short path for an ordinary account |
| [feed-starts](feed-starts.md) | Where a reader starts in a shard that does not answer |

## Speed

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The commit with which later versions are compared |
| [earlier-figures](earlier-figures.md) | One-host figures of version 0.1.0 and before |
| [shared-nothing-workers](shared-nothing-workers.md) | Why each thread had its own log and sockets |
| [kernel-threads](kernel-threads.md) | Why a worker runs its turns on other threads, and a node has few workers |
| [swap-instructions](swap-instructions.md) | What a swap's instructions in the kernel are spent on |
| [realistic-traffic](realistic-traffic.md) | What an account for each trader costs |
| [policy-commits](policy-commits.md) | Why a policy adds two commits |
| [loop-pacing](loop-pacing.md) | Why a worker limits its rate of iterations |
| [early-replies](early-replies.md) | A ledger's reply ahead of the session's commit |
| [commit-latency](commit-latency.md) | Where a commit waits |
| [round-overhead](round-overhead.md) | What a round costs, where kernel threads wake, and schedules for a grid that gain nothing |
| [rounds](rounds.md) | Why loaded workers run their turns at the same instants |
| [profile-guided-build](profile-guided-build.md) | How a release build is optimized with a committed profile |
| [cache-misses](cache-misses.md) | Why a swap waits for memory, and how its misses overlap |
| [where-the-time-goes](where-the-time-goes.md) | What 200 machines compute and wait for, beside the limit |
| [one-host-speed](one-host-speed.md) | The roofline and the profile of one host |
| [kernel-turn-cost](kernel-turn-cost.md) | What the kernel's side of a turn costs |
| [earlier-fleet-figures](earlier-fleet-figures.md) | 200 and 1,000 nodes, and their faults, in version 0.1.0 |
| [allocator](allocator.md) | The allocator and huge pages |
| [first-test-build](first-test-build.md) | How long a new project's first `cargo test` takes |
| [load-generator](load-generator.md) | How the benchmark creates load |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.5.0 cost the main job |

## Verification

| Entry | Subject |
|---|---|
| [simulator](simulator.md) | The seeded cluster simulator, and what it found |
| [history-checker](history-checker.md) | The check of what real clients saw |
| [library-assumptions](library-assumptions.md) | What the code assumes of its libraries and of Linux |
| [test-scheduling](test-scheduling.md) | How CI uses its cores |
| [audit-of-tests-and-switches](audit-of-tests-and-switches.md) | Whether the changed tests of 0.4.0 are as strict as before, and what is off by default |
| [code-structure](code-structure.md) | The directories, the registries of tables, metrics and quotas, and the test markets |
| [design-review](design-review.md) | A review of structure, dead code, names and input files |
