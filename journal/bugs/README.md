# Bugs

Each note records how a bug was found, its cause, its fix and its test. The open ones are the
[known issues](../../README.md#known-issues).

| Entry | Subject |
|---|---|
| [abandoned-map-spreads](abandoned-map-spreads.md) | A returning directory spreads the cluster map of an abandoned history |
| [acceptance-reports-waiting-shards](acceptance-reports-waiting-shards.md) | `accept-data-loss` said that waiting shards continue |
| [accepted-loss-drops-newer-map](accepted-loss-drops-newer-map.md) | An accepted loss drops a newer map that only stopped nodes hold |
| [account-name-shadows-an-id](account-name-shadows-an-id.md) | An account's name shadows another's id, and smaller wrong answers about accounts |
| [account-queue-blocks-seats](account-queue-blocks-seats.md) | One account's unfillable offers kept the ticket issuer from selling any seat |
| [activity-mapping-kills-node](activity-mapping-kills-node.md) | A store to the activity file killed a node on a full disk |
| [added-shard-expires-reference](added-shard-expires-reference.md) | A reference that an added shard had shortened was expired at once |
| [added-shard-has-first-generation](added-shard-has-first-generation.md) | Payments and keyed calls from an added shard counted as older than every reset of the time |
| [added-shard-ignores-disabling](added-shard-ignores-disabling.md) | An added shard lets a disabled account pay |
| [added-shard-ignores-quotas](added-shard-ignores-quotas.md) | An account's quotas did not apply on added shards |
| [aligned-allocations-leak-heap](aligned-allocations-leak-heap.md) | The allocator leaked blocks with alignment 16 |
| [approvals-charged-to-issuer](approvals-charged-to-issuer.md) | A policy's approvals counted for the issuer, whose quota then blocked them all |
| [archive-gap-at-leader-change](archive-gap-at-leader-change.md) | Routine operations left gaps in the archive |
| [archive-lag-omits-shards](archive-lag-omits-shards.md) | The archive's lag omitted shards without a leader |
| [archive-start-names-an-unrestorable-time](archive-start-names-an-unrestorable-time.md) | `archive start` could return before any time was restorable |
| [archive-trusts-names](archive-trusts-names.md) | An archive without a part of its base was reported as restorable |
| [asyncio-wait-hangs](asyncio-wait-hangs.md) | `asyncio.wait` did not wake for the Python client's futures |
| [auction-refunded-bid](auction-refunded-bid.md) | A refunded bid decided an auction |
| [audit-counts-facets](audit-counts-facets.md) | An audit counted spending facets as purses |
| [audit-never-ends](audit-never-ends.md) | An audit did not end during an outage, once 256 calls waited |
| [audit-omits-unregistered-ledger](audit-omits-unregistered-ledger.md) | After a loss on shard 1, `audit` omitted ledgers and reported success |
| [audit-scan-is-uncharged](audit-scan-is-uncharged.md) | No account pays for the scan of an audit |
| [audit-time-is-quadratic](audit-time-is-quadratic.md) | `kenvat audit` takes time in proportion to the square of the ledger count |
| [audit-trusts-imitation-ledger](audit-trusts-imitation-ledger.md) | `kenvat audit` believed an imitation ledger |
| [auditor-of-first-release](auditor-of-first-release.md) | `revoke_mint` left an auditor facet of 0.1.0 valid |
| [backlog-overflows-request-queue](backlog-overflows-request-queue.md) | The backlog of many sessions overflows their shard's queue |
| [backlog-read-is-quadratic](backlog-read-is-quadratic.md) | Reading a backlog of replies after a restart took quadratic time |
| [backup-deletes-own-parts](backup-deletes-own-parts.md) | A backup deleted its own parts after status 409 |
| [backup-directory-not-synced](backup-directory-not-synced.md) | A backup was confirmed before its directory was durable |
| [backup-gets-calls-refused](backup-gets-calls-refused.md) | A backup to the nodes' disk gets calls refused |
| [backup-reports-first-attempt](backup-reports-first-attempt.md) | A backup reported the time of its first attempt |
| [batch-503-at-event-quota](batch-503-at-event-quota.md) | An HTTP batch got 503 for ever at the account's event quota |
| [bench-reuse-false-violations](bench-reuse-false-violations.md) | The benchmark reported violations on a reused deployment |
| [blocked-contracts-hide-ledger](blocked-contracts-hide-ledger.md) | Blocked contracts hid a blocked ledger |
| [both-lost-directories-return](both-lost-directories-return.md) | Two lost directories that return without the survivor serve their old state |
| [burst-outlasts-its-end](burst-outlasts-its-end.md) | A burst's refusals outlast it |
| [busy-contract-suspended-by-restarts](busy-contract-suspended-by-restarts.md) | Restarts of a node suspended an honest busy contract |
| [busy-sessions-expire](busy-sessions-expire.md) | Busy and waiting sessions expired as idle |
| [cached-confirmed-reply](cached-confirmed-reply.md) | A node returned a reply that was confirmed through another node |
| [call-hangs-behind-full-inbox](call-hangs-behind-full-inbox.md) | A single call stalled behind a node's full inbox |
| [call-order-exceptions](call-order-exceptions.md) | Reads and settings overtook their callers' earlier calls |
| [call-order-regressions](call-order-regressions.md) | Regressions of the new call order |
| [call-overtakes-confirmation](call-overtakes-confirmation.md) | A fast caller's handled replies filled its session |
| [call-save-rejected](call-save-rejected.md) | Commands reported "no effect" after a step that had one |
| [calls-to-different-partitions](calls-to-different-partitions.md) | Calls to different partitions are not ordered |
| [cancel-escapes-postponement](cancel-escapes-postponement.md) | An unused reference exempted a cancel from postponement |
| [cancel-misses-waiting-offer](cancel-misses-waiting-offer.md) | A cancel left its caller's earlier duplicate of the offer to open later |
| [cancel-refused-for-references](cancel-refused-for-references.md) | A session with many references could not cancel on a nearly full disk |
| [cancel-waits-for-held-offer](cancel-waits-for-held-offer.md) | A cancel waited for a whole outage behind a held offer |
| [cancel-waits-for-outage](cancel-waits-for-outage.md) | Cancels and freezes waited for a whole outage |
| [cancelled-fill-has-no-settlement](cancelled-fill-has-no-settlement.md) | The rest of a cancelled fill had entries without a settlement |
| [cancelled-offers-block-seat](cancelled-offers-block-seat.md) | Cancelled offers kept the example ticket issuer from selling their seat |
| [cancelled-purchase-counts-towards-limits](cancelled-purchase-counts-towards-limits.md) | A cancelled purchase counted towards the seat limit and the sale's cap |
| [certificates-before-1975](certificates-before-1975.md) | A clock that was reset to 1970 ended a node's links |
| [cgroup-ancestor-limit-ignored](cgroup-ancestor-limit-ignored.md) | A node ignored the memory limit of its cgroup's parent |
| [channel-backlog-refuses-light-accounts](channel-backlog-refuses-light-accounts.md) | Floods in a channel got light accounts refused |
| [chargeback-cannot-be-repeated](chargeback-cannot-be-repeated.md) | The storefront could not repeat a chargeback that had found too few credits |
| [ci-skips-checks](ci-skips-checks.md) | CI could pass without the browser, S3 and largest model tests |
| [cleanup-exceeds-syscall-fuel](cleanup-exceeds-syscall-fuel.md) | A task with 2,500 replies or 55,000 references could not be dropped |
| [client-as-policy](client-as-policy.md) | A client's object as policy approved everything |
| [clock-jump-forgets-keys](clock-jump-forgets-keys.md) | A step of the clocks erased idempotency keys and journal entries |
| [clock-step-ends-maintenance](clock-step-ends-maintenance.md) | Clocks that were briefly behind ended a maintenance |
| [clock-tie-at-start](clock-tie-at-start.md) | Two starting nodes with disagreeing clocks waited although other machines ran |
| [cloned-node-both-exit](cloned-node-both-exit.md) | Two clones of a node both exited |
| [cloning-destructor-fails-upgrade](cloning-destructor-fails-upgrade.md) | A destructor that cloned a reference failed every upgrade with `drop_tasks` |
| [closing-timer-precedes-ticks](closing-timer-precedes-ticks.md) | After an outage, a closing timer preceded earlier periodic ticks |
| [colluding-accounts-start-at-once](colluding-accounts-start-at-once.md) | The first steps of colluding accounts stalled every thread |
| [colluding-floods](colluding-floods.md) | Colluding accounts delayed others |
| [combined-floods-fill-ledger-queue](combined-floods-fill-ledger-queue.md) | Four floods together tripled the latency at a ledger |
| [command-line-omissions](command-line-omissions.md) | Messages and tables of the command line omitted facts |
| [concurrent-backups-overwrite](concurrent-backups-overwrite.md) | Two backups to one location both succeeded |
| [confirmation-ignored-beyond-full-inbox](confirmation-ignored-beyond-full-inbox.md) | A node ignored `confirm_replies` beyond its full inbox |
| [confirmation-redirects-events](confirmation-redirects-events.md) | The confirmation of single replies stalled calls behind a load balancer |
| [confirmed-replies-fill-other-nodes](confirmed-replies-fill-other-nodes.md) | Replies that were confirmed through one node filled the caches of the others |
| [confirmed-reply-hangs](confirmed-reply-hangs.md) | A client waited for ever for a reply that was confirmed |
| [confirmed-reply-of-0-2-0-hangs](confirmed-reply-of-0-2-0-hangs.md) | `getReply` never ended for a reply that was confirmed under 0.2.0 |
| [connection-reset-slows-session](connection-reset-slows-session.md) | One connection reset slowed a TypeScript session for 60 s |
| [console-hidden-ledgers](console-hidden-ledgers.md) | The console's audit hid most ledgers |
| [console-late-rates](console-late-rates.md) | A late answer distorted the console's rates |
| [console-omits-and-hides](console-omits-and-hides.md) | The console omitted settlements, fees and calls, and hid parts of its pages |
| [console-stale-offer](console-stale-offer.md) | The console showed a cancelled offer as open |
| [control-call-precedes-rotation](control-call-precedes-rotation.md) | A returning shard runs a stolen control's call before the rotation |
| [control-rollback-drops-intact-shards](control-rollback-drops-intact-shards.md) | An accepted loss in the control group later removed intact shards |
| [control-survives-rotation](control-survives-rotation.md) | A stolen control reference survives a rotation |
| [converted-key-survives-revocation](converted-key-survives-revocation.md) | A converted key returned a thief's purse after a revocation |
| [converted-offer-of-ended-session](converted-offer-of-ended-session.md) | An offer to a session that ended under 0.1.0 was never refunded |
| [corrected-map-hides-a-rollback](corrected-map-hides-a-rollback.md) | The correction of a map hides a rollback |
| [covered-debit-ignores-facet-limit](covered-debit-ignores-facet-limit.md) | A waiting transfer spent a facet's limit that its caller's later offer had restored |
| [crash-during-era-start](crash-during-era-start.md) | A crash at the start of an era discarded two intact replicas |
| [create-backup-behind-balancer](create-backup-behind-balancer.md) | Behind a load balancer, `createBackup` started several jobs |
| [create-backup-reads-stale-failure](create-backup-reads-stale-failure.md) | A repeated `createBackup` reported the failure of an earlier job |
| [cursor-omits-silent-shard](cursor-omits-silent-shard.md) | A reader's start was lost in a shard that had not answered |
| [cursor-passes-lost-output](cursor-passes-lost-output.md) | The cursor passed output that was lost |
| [damaged-metadata-stops-node](damaged-metadata-stops-node.md) | Damaged file-system metadata stopped the node at every start |
| [declaration-silences-stalled-node](declaration-silences-stalled-node.md) | `declare-lost` silenced a node whose disk hung |
| [default-quotas-apply-to-the-operator](default-quotas-apply-to-the-operator.md) | The default quotas apply to the operator |
| [deferred-inbox-blocks-others](deferred-inbox-blocks-others.md) | A deferred inbox held up unrelated messages |
| [delayed-address-change](delayed-address-change.md) | A delayed change of address could undo a later one |
| [delayed-call-outlasts-key](delayed-call-outlasts-key.md) | A keyed call that had waited out an outage paid again |
| [delayed-calls-pass-token-half](delayed-calls-pass-token-half.md) | A token's delayed calls could use its account's whole `max_shard_ledger_bytes` |
| [delete-and-audit-during-outage](delete-and-audit-during-outage.md) | `vat delete` waited for another shard, and `audit NAME` listed none |
| [delete-keeps-names](delete-keeps-names.md) | `vat delete` could not free the names of a deleted vat |
| [deleted-issuer-keeps-paying](deleted-issuer-keeps-paying.md) | A deleted account is billed for the ledgers of its heir |
| [deleted-vat-answers-twice](deleted-vat-answers-twice.md) | A contract that was deleted during a long turn answered calls twice |
| [deletion-during-backup-fills-disk](deletion-during-backup-fills-disk.md) | A deletion during a backup filled a nearly full disk |
| [deletion-exhausts-heirs-quota](deletion-exhausts-heirs-quota.md) | Deleting an account stops the keyed payments of its heir |
| [deletion-frees-no-space](deletion-frees-no-space.md) | Deletions freed no disk space in a quiet cluster |
| [deposit-overtakes-imported-calls](deposit-overtakes-imported-calls.md) | After an upgrade from 0.2.0, a deposit overtook its caller's waiting calls |
| [detach-omits-confirmed-replies](detach-omits-confirmed-replies.md) | `detach` did not confirm single replies |
| [detach-with-open-offer](detach-with-open-offer.md) | `detach()` with an open offer ended a Node process |
| [dev-reset-erases-first](dev-reset-erases-first.md) | `dev --reset` erased the cluster before it could fail |
| [dev-restore-skips-salvage-repairs](dev-restore-skips-salvage-repairs.md) | `kenvat dev --restore-from` skipped the repairs of a forced salvage |
| [directory-returns-before-first-election](directory-returns-before-first-election.md) | A directory that returned before an era's first election was kept |
| [discarded-import-reruns](discarded-import-reruns.md) | A discarded import ran again on the live heap |
| [discarded-transfer-blocks-purse](discarded-transfer-blocks-purse.md) | A purse whose transfer 0.2.0 had discarded stayed blocked after the upgrade |
| [distant-node-repeats-elections](distant-node-repeats-elections.md) | Hand-overs to a distant node repeat without end |
| [diverted-fills-split](diverted-fills-split.md) | Each diverted fill got a purse of its own |
| [drain-reload-loses-heap](drain-reload-loses-heap.md) | A contract that was reloaded during a drain lost its heap |
| [drain-runs-old-code](drain-runs-old-code.md) | Calls that waited for an upgrade ran on the old code |
| [dropped-tasks-invalidate-references](dropped-tasks-invalidate-references.md) | An upgrade that dropped 64 or more tasks left references invalid |
| [early-debits-block-purses](early-debits-block-purses.md) | Early debits deadlocked, or blocked a purse for another shard's outage |
| [early-deletion-waits-for-outage](early-deletion-waits-for-outage.md) | A `delete_wallet` that closely follows a waiting change revokes nothing during the outage |
| [early-demoted-voter-never-returns](early-demoted-voter-never-returns.md) | A node that was down before its move began never voted again |
| [empty-shard-blocks-data-loss](empty-shard-blocks-data-loss.md) | One shard without data made `accept-data-loss` refuse all others |
| [ended-leadership-keeps-memory-charges](ended-leadership-keeps-memory-charges.md) | The vats of an ended leadership still counted as their owners' memory |
| [ended-sessions-share-group](ended-sessions-share-group.md) | Offers of two ended sessions formed one group |
| [engine-1-upgrade-changes-bigint](engine-1-upgrade-changes-bigint.md) | An upgrade from script engine 1 changed the form of a value under a union |
| [era-discards-briefly-paused-voter](era-discards-briefly-paused-voter.md) | The start of an era discarded a voter that had paused briefly |
| [era-raises-storage-fault](era-raises-storage-fault.md) | A node that missed the start of an era reported a storage fault |
| [era-reused](era-reused.md) | A repeated recovery reused its era |
| [era-start-never-times-out](era-start-never-times-out.md) | `reopen-channels` waited without limit for a shard that failed during the command |
| [escrow-facet-survives-rotation](escrow-facet-survives-rotation.md) | A replaced administrator could still refund offers and read ledgers |
| [event-handler-deadlock](event-handler-deadlock.md) | An event handler's call deadlocked a full session |
| [event-log-lists-refused-action](event-log-lists-refused-action.md) | The event log listed refused actions like any other |
| [exclusion-needs-an-operator](exclusion-needs-an-operator.md) | `status` asked for an operator during an exclusion that ends by itself |
| [exhausted-epochs-keep-mint](exhausted-epochs-keep-mint.md) | 16,383 revocations made a mint irrevocable |
| [exhaustion-slows-swaps](exhaustion-slows-swaps.md) | One account's exhaustion attacks slow other accounts (open) |
| [expiries-divide-their-own-share](expiries-divide-their-own-share.md) | One account's expiries got half of its share |
| [expiries-wait-behind-own-backlog](expiries-wait-behind-own-backlog.md) | Ordinary expiries waited behind their account's mass expiry |
| [expiring-facet-is-overtaken-and-recovered](expiring-facet-is-overtaken-and-recovered.md) | An expiring facet is overtaken by later answers, and `recover_purses` returns it without its expiry |
| [export-clone-leaks-slots](export-clone-leaks-slots.md) | An export that cloned references leaked their slots |
| [export-drops-foreign-references](export-drops-foreign-references.md) | A failed export deleted another vat's references |
| [export-drops-stall-worker](export-drops-stall-worker.md) | An export that dropped very many references stalled its worker |
| [export-ignores-timeout](export-ignores-timeout.md) | Exports ignored `--timeout-s` and Ctrl-C while their pipe was full |
| [facet-close-order](facet-close-order.md) | The `close` of a spending facet was out of order |
| [facet-deposit-overtakes-payment](facet-deposit-overtakes-payment.md) | A deposit from a spending facet overtook the payment into its purse |
| [failed-draw-passes-to-other-account](failed-draw-passes-to-other-account.md) | A failed draw after a reply passed to the next caller |
| [failed-handle-offer-keeps-hold](failed-handle-offer-keeps-hold.md) | An offer stayed open although `handle_offer` had failed |
| [failed-partitions-stay-charged](failed-partitions-stay-charged.md) | Partitions that did not start stayed in `max_vats` |
| [failed-resume-discards-replies](failed-resume-discards-replies.md) | A failed `resumeSession` discarded the replies that it was to recover |
| [failed-turn-discards-draw](failed-turn-discards-draw.md) | A caller discarded each losing draw by making its turn fail |
| [failing-transfer-takes-key](failing-transfer-takes-key.md) | A failing transfer to another partition takes the key of the next call |
| [failover-denies-waiting-offer](failover-denies-waiting-offer.md) | After a failover, `wait_for_receipt` denied the key of a waiting offer |
| [failover-holds-awaited-calls](failover-holds-awaited-calls.md) | After a change of leader, a drain held the calls that its tasks awaited |
| [failover-parks-shared-queue](failover-parks-shared-queue.md) | After a failover, one account's stop held other accounts' messages |
| [fee-follows-receipts](fee-follows-receipts.md) | A fee could reach its purse after the receipts |
| [feed-iterator-never-ends](feed-iterator-never-ends.md) | The HTTP clients' feed iterators never ended on a busy cluster |
| [feed-names-unpaid-purse](feed-names-unpaid-purse.md) | The feed names a closed purse for a payout that went to a new one |
| [feed-stalls-on-slow-link](feed-stalls-on-slow-link.md) | An export over a slow link requested its pages again and again |
| [fenced-reply-hangs](fenced-reply-hangs.md) | `getReply` hung for a number that an earlier resume had skipped |
| [fixed-limit-gives-invalid-argument](fixed-limit-gives-invalid-argument.md) | Three fixed limits gave `InvalidArgument` |
| [floods-shrink-honest-share](floods-shrink-honest-share.md) | Floods shrank the share of a busy honest account |
| [flush-skips-numbered-commands](flush-skips-numbered-commands.md) | `flush` did not wait for numbered commands |
| [fork-stop-lapses](fork-stop-lapses.md) | The stop at two histories ended when one side paused |
| [forked-child-stalls-parent](forked-child-stalls-parent.md) | A forked child stalled its parent's next call |
| [forwarded-audit-outlasts-revocation](forwarded-audit-outlasts-revocation.md) | An auditor's forwarded read outlasts `revoke_mint` |
| [forwarded-calls-grow-past-stops](forwarded-calls-grow-past-stops.md) | Forwarded calls grow with each hop, past every stop (open) |
| [forwarder-drops-messages](forwarder-drops-messages.md) | A forwarder dropped accepted one-way calls |
| [forwarders-deadlock-at-queue-quota](forwarders-deadlock-at-queue-quota.md) | Forwarders and their receiver on one shard deadlocked at `max_queued_messages` |
| [forwarders-in-a-cycle-deadlock](forwarders-in-a-cycle-deadlock.md) | Contracts that forward one-way calls to each other deadlocked |
| [freeze-consumes-key](freeze-consumes-key.md) | A freeze consumed the key of a waiting operation |
| [freeze-overtakes-unfreeze-at-limit](freeze-overtakes-unfreeze-at-limit.md) | At the limit of waiting calls, a freeze overtook its caller's unfreeze |
| [freezes-fill-waiting-calls](freezes-fill-waiting-calls.md) | A mint's waiting freezes got all other accounts' calls refused |
| [frozen-partition-still-debits](frozen-partition-still-debits.md) | A ledger reported `is_frozen` while later partitions still debited |
| [fuel-debt-outlasts-quota](fuel-debt-outlasts-quota.md) | Raising `fuel_per_second` did not unblock an account |
| [full-disk-drops-relayed-results](full-disk-drops-relayed-results.md) | A nearly full disk discarded the results of relayed calls |
| [full-disk-keeps-replicas](full-disk-keeps-replicas.md) | A replica waits on a disk that is too full for its snapshot |
| [full-disk-refuses-deletion-session](full-disk-refuses-deletion-session.md) | A nearly full disk refused the session that a deletion needs |
| [full-disk-stops-logs](full-disk-stops-logs.md) | A nearly full disk stopped the logs of an account with a few vats |
| [gateway-backlog-exceeds-cache](gateway-backlog-exceeds-cache.md) | A session's backlog could exceed a node's HTTP cache |
| [gateway-stale-cache](gateway-stale-cache.md) | A node served a session from a stale cache |
| [generated-client-confirm-replies](generated-client-confirm-replies.md) | A generated client could not pass two indexes to `confirm_replies` |
| [handled-replies-fill-session](handled-replies-fill-session.md) | The replies to an event handler's calls filled its session |
| [handler-reply-stopped](handler-reply-stopped.md) | A full session admitted a handler's call, but not its reply |
| [hidden-proxy-refusal](hidden-proxy-refusal.md) | A proxy's refusal without a status blocked a TypeScript session |
| [hold-check-has-long-turns](hold-check-has-long-turns.md) | The check of holds after an upgrade had long turns |
| [home-requests-accumulate](home-requests-accumulate.md) | A home's requests to a stopped shard accumulated without limit |
| [hot-shard-stays-on-starved-machine](hot-shard-stays-on-starved-machine.md) | A hot shard stayed on a starved machine |
| [http-backup-false-complete](http-backup-false-complete.md) | A backup request answered `complete` and wrote nothing |
| [http-feed-forgets-shards](http-feed-forgets-shards.md) | The HTTP feed never read a slow shard, and waited for an unavailable one in each batch |
| [idle-channel-blocks-backups](idle-channel-blocks-backups.md) | An idle channel that had lost state blocked every backup |
| [idle-client-loses-cluster](idle-client-loses-cluster.md) | An idle Rust client lost a cluster whose nodes were replaced |
| [idle-close-ends-waiting-call](idle-close-ends-waiting-call.md) | `session close --idle` ended a waiting session |
| [idle-session-keeps-charge](idle-session-keeps-charge.md) | An idle session stayed charged for answered calls |
| [idle-shard-time-reverts](idle-shard-time-reverts.md) | An idle shard that was ahead of the clocks lost its elapsed time at each change of leader |
| [immediate-resume-repeats-events](immediate-resume-repeats-events.md) | A resume within 100 ms of a detach got confirmed events again |
| [import-task-waits-for-input](import-task-waits-for-input.md) | A task that `import_state` had spawned waited for the next input |
| [import-with-many-tasks-fails](import-with-many-tasks-fails.md) | An upgrade whose import spawned thousands of tasks always failed |
| [indirect-recursion-overflows](indirect-recursion-overflows.md) | Async functions and generators overflowed the stack at depth 40 |
| [inherited-expiry-diverts-payout](inherited-expiry-diverts-payout.md) | The expiry of a wallet's token diverts the payout of an open offer |
| [inherited-offers-are-unlisted](inherited-offers-are-unlisted.md) | No account listed the open offers of a deleted one |
| [intact-quorum-waits](intact-quorum-waits.md) | A shard waits although two intact replicas run |
| [interrupt-stops-python-client](interrupt-stops-python-client.md) | An exception of a signal's handler stopped all Python clients |
| [interrupted-first-dev](interrupted-first-dev.md) | An interrupted first `kenvat dev` left a directory that never started |
| [invalid-amount-consumes-key](invalid-amount-consumes-key.md) | An amount of the wrong type consumed its key |
| [issue-overtakes-treasury-debits](issue-overtakes-treasury-debits.md) | Under a policy, `issue` overtook earlier debits of the treasury |
| [journal-end-omits-shard](journal-end-omits-shard.md) | The export of a busy journal omitted an unavailable shard's entries silently |
| [journal-reservation-takes-disk](journal-reservation-takes-disk.md) | One `enable_journal` made empty disks nearly full for good (partly open) (open) |
| [journal-stops-at-outage](journal-stops-at-outage.md) | `enable_journal` stopped at the first unavailable partition |
| [keep-sessions-renews-wrong-token](keep-sessions-renews-wrong-token.md) | `--keep-sessions` could renew a token that the account had exported |
| [kept-files-fill-disk](kept-files-fill-disk.md) | Kept files left no room for a repair |
| [key-accepts-unencrypted-backup](key-accepts-unencrypted-backup.md) | With a key, a restore accepted an unencrypted substitute |
| [keyed-withdrawal-returns-leaked-purse](keyed-withdrawal-returns-leaked-purse.md) | A keyed withdrawal returns a thief's purse |
| [killed-compiler-never-retried](killed-compiler-never-retried.md) | A killed compiler process counted as the module's fault |
| [lapsed-acceptance-shares-era](lapsed-acceptance-shares-era.md) | A lapsed acceptance let empty disks replace later turns |
| [large-client-calls-start-at-once](large-client-calls-start-at-once.md) | Large calls of colluding clients reach the logs at once |
| [large-drop-is-one-step](large-drop-is-one-step.md) | A large `drop` stalls its shard |
| [large-entry-deposes-leaders](large-entry-deposes-leaders.md) | A large entry on a slow link caused elections |
| [large-group-never-settles](large-group-never-settles.md) | A group with over 4,096 items opened, but could never settle |
| [large-upgrade-blocks-its-vat](large-upgrade-blocks-its-vat.md) | The upgrade of a large heap silenced its contract for minutes |
| [largest-message-cannot-be-forwarded](largest-message-cannot-be-forwarded.md) | A contract could not pass on a message at the limit of references |
| [late-clock-shortens-timeouts](late-clock-shortens-timeouts.md) | One slightly late clock shortened timeouts |
| [late-ledger-escapes-sweep](late-ledger-escapes-sweep.md) | A partitioned ledger is created after its account's deletion |
| [leader-hints-outlive-lost-terms](leader-hints-outlive-lost-terms.md) | Nodes ignored the leaders of a shard that had lost its latest terms |
| [leak-runbook-leaves-home](leak-runbook-leaves-home.md) | A copy of the home survived the whole leak runbook |
| [ledger-creation-crashes-update](ledger-creation-crashes-update.md) | A `create_ledger` in flight crashed the conversion for good |
| [ledger-quota-wrong-status](ledger-quota-wrong-status.md) | At `max_shard_ledger_bytes`, `create_ledger` blamed another quota |
| [ledger-upgrade-needs-upload-quota](ledger-upgrade-needs-upload-quota.md) | An earlier upload prevented `ledger upgrade` on a nearly full disk |
| [ledger-upgrade-waits-for-shard](ledger-upgrade-waits-for-shard.md) | `ledger upgrade` never ended if a shard failed during it |
| [ledger-with-duplicate-partitions](ledger-with-duplicate-partitions.md) | A second argument of `create_ledger` chose the partitions of the ledger |
| [limit-of-zero-hides-full-disk](limit-of-zero-hides-full-disk.md) | A ledger reported a "limit of 0 purses" on a nearly full disk |
| [listing-outlasts-own-shard](listing-outlasts-own-shard.md) | `audit NAME` did not end while the account's own shard was unavailable |
| [log-fills-small-disk](log-fills-small-disk.md) | The log of a worker with four kernel threads filled a small disk |
| [log-flood-in-small-turns](log-flood-in-small-turns.md) | Small turns evaded the pacing of a log flood |
| [log-flood-slows-other-workers](log-flood-slows-other-workers.md) | A flood of log entries slowed the accounts of other workers |
| [long-slice-repeats](long-slice-repeats.md) | A slice that is too long or too large is repeated by every leader |
| [long-turn-blocks-other-accounts](long-turn-blocks-other-accounts.md) | An endless turn blocked the long turns of all other accounts |
| [long-turn-draws-again](long-turn-draws-again.md) | A turn's cost biased its random bytes |
| [long-turn-ignores-reserve](long-turn-ignores-reserve.md) | A long turn that used a reserve of `max_pending_calls` was discarded |
| [long-turn-memory](long-turn-memory.md) | Finished long turns held uncounted memory |
| [long-turns-exceed-quotas](long-turns-exceed-quotas.md) | Concurrent long turns each got the account's whole unused quota |
| [long-wait-not-reproduced](long-wait-not-reproduced.md) | A call that waited 70 s was not reproduced |
| [lookup-before-spawn](lookup-before-spawn.md) | A lookup of the next vat id broke its spawn, and later lookups stopped the shard |
| [lost-declaration-removes-survivor](lost-declaration-removes-survivor.md) | A returning directory repeated a lost `declare-lost` |
| [lost-ledger-call-answers-new-one](lost-ledger-call-answers-new-one.md) | The reply to a ledger's lost call answered a new operation |
| [lost-ledger-keeps-paying](lost-ledger-keeps-paying.md) | A ledger whose home was lost kept paying |
| [lost-ledgers-unlisted-silently](lost-ledgers-unlisted-silently.md) | Lost ledgers left the list of ledgers without a report |
| [lost-node-cannot-be-removed](lost-node-cannot-be-removed.md) | The steps after `declare-lost` did not work |
| [lost-object-id-recurs](lost-object-id-recurs.md) | A reference to a contract's lost object reached a new one |
| [lost-pipelined-command](lost-pipelined-command.md) | The TypeScript client did not repeat a lost command while events arrived |
| [lost-placement-stops-shards](lost-placement-stops-shards.md) | A returning directory kept lost placements, and its shards elected no leader |
| [map-fork-lapses-at-restart](map-fork-lapses-at-restart.md) | The stop at a rolled-back move ended when its witness restarted |
| [map-save-blocks-shutdown](map-save-blocks-shutdown.md) | A node that saved its cluster map to a stalled disk ignored `SIGTERM` |
| [mass-expiry-of-many-accounts](mass-expiry-of-many-accounts.md) | Expiries of many accounts flooded a ledger |
| [mass-receipts-are-late](mass-receipts-are-late.md) | Receipts of expired offers were late under lasting overload |
| [mass-rejection-floods-ledger](mass-rejection-floods-ledger.md) | Agents that decide many offers at once flood a ledger |
| [metrics-plain-text](metrics-plain-text.md) | `/metrics` labelled OpenMetrics as plain text |
| [misleading-store-listings](misleading-store-listings.md) | A proxy's page or a foreign file misled the archive |
| [missing-log-file-hides-salvage-loss](missing-log-file-hides-salvage-loss.md) | A salvage counted a log without its newest file as intact |
| [missing-prepared-segment-stops-node](missing-prepared-segment-stops-node.md) | A lost prepared segment stopped the node |
| [moved-node-cannot-rejoin](moved-node-cannot-rejoin.md) | A moved node without its identity could not join again |
| [moved-node-keeps-machine-name](moved-node-keeps-machine-name.md) | A new machine counted as the moved node that had had its address |
| [new-account-inherits-home](new-account-inherits-home.md) | After a loss of state, a new account got another's home |
| [new-node-supersedes-moved-node](new-node-supersedes-moved-node.md) | A new machine at a freed address superseded the intact node that was moving |
| [numbers-recur-after-restores](numbers-recur-after-restores.md) | Numbers of settlements and journal entries recurred after restores |
| [offer-filter-ignores-partition](offer-filter-ignores-partition.md) | `offer list --ledger` listed nothing for the id of a later partition |
| [offer-list-waits-for-shard](offer-list-waits-for-shard.md) | `offer list` waited without limit for an unavailable shard |
| [offer-to-revoked-destination](offer-to-revoked-destination.md) | A revoked reference still received the payouts of new offers |
| [old-admin-token-declares-lost](old-admin-token-declares-lost.md) | A replaced administrator token fenced a running node for good |
| [old-ledger-reuses-journal-numbers](old-ledger-reuses-journal-numbers.md) | The manual let a journal reader skip entries after the restore of an old ledger |
| [old-map-omits-added-shards](old-map-omits-added-shards.md) | A shard with an old cluster map omitted an account's vats on added shards |
| [old-snapshot-hides-salvage-loss](old-snapshot-hides-salvage-loss.md) | An old disk snapshot suppressed the salvage's warning of lost turns |
| [old-token-outlives-expiry](old-token-outlives-expiry.md) | A token from before 0.4.0 stays listed after its expiry |
| [old-wallet-repeat-gets-other-error](old-wallet-repeat-gets-other-error.md) | The repeat of a successful payment got another name's failure |
| [old-wallet-with-two-limits-pays-twice](old-wallet-with-two-limits-pays-twice.md) | Replacing a wallet of version 0.4.0 that has one purse under two names pays twice |
| [one-way-built-in-call-not-reported](one-way-built-in-call-not-reported.md) | A one-way call of a built-in method failed without a report |
| [one-way-call-to-session-dropped](one-way-call-to-session-dropped.md) | A full session dropped accepted one-way calls |
| [one-way-refusal-not-reported](one-way-refusal-not-reported.md) | One-way calls that a contract refused were not reported |
| [one-way-veto-not-reported](one-way-veto-not-reported.md) | A ledger did not report a one-way call that failed after it had waited |
| [open-session-hangs-tests](open-session-hangs-tests.md) | An open session kept the storefront's tests from ending |
| [operator-queries-skip-output-gate](operator-queries-skip-output-gate.md) | An operator's query of a kernel revealed uncommitted state |
| [order-book-crossed-after-cancel](order-book-crossed-after-cancel.md) | The example order book stayed crossed after a cancel had beaten a settlement |
| [order-book-missed-match](order-book-missed-match.md) | One small order kept equal orders from matching |
| [order-book-retry-price](order-book-retry-price.md) | The order book traded at the newer order's limit |
| [order-book-search-exceeds-fuel](order-book-search-exceeds-fuel.md) | The order book's search exceeded the fuel of a turn |
| [outdated-node-refuses-new-token](outdated-node-refuses-new-token.md) | A node that had missed a rotation refused the new administrator token |
| [outdated-seed-reuses-node-id](outdated-seed-reuses-node-id.md) | An outdated seed gave away the id of a lost or moved node |
| [overlapping-refusals-end-session](overlapping-refusals-end-session.md) | Two refusals of one call ended a TypeScript session |
| [overload-discards-cancels](overload-discards-cancels.md) | An overload discards cancels |
| [oversized-command-gets-503](oversized-command-gets-503.md) | An oversized command got 503 on every attempt |
| [overwritten-log-leaves-archive-gap](overwritten-log-leaves-archive-gap.md) | A log that is overwritten within seconds leaves a gap in the archive |
| [paid-offer-stays-open](paid-offer-stays-open.md) | An offer was still open after its receipt |
| [paid-offer-stores-error](paid-offer-stores-error.md) | A paid keyed offer stored an error |
| [parallel-puts-stall](parallel-puts-stall.md) | Parallel requests through several nodes ran at ten calls per second |
| [partial-merge-keeps-disk-full](partial-merge-keeps-disk-full.md) | The file of a partial merge kept a disk full |
| [partition-error-precedence](partition-error-precedence.md) | A partition reported missing funds where a ledger reports a closed destination |
| [partition-pipeline-answers](partition-pipeline-answers.md) | Pipelined calls of a partitioned purse got wrong answers |
| [partition-read-refused-at-quota](partition-read-refused-at-quota.md) | A partitioned ledger refused `get_balance` at `max_open_offers` |
| [partition-reorders-calls](partition-reorders-calls.md) | One caller's calls to one partition took effect out of order |
| [partitioned-node-keeps-client](partitioned-node-keeps-client.md) | A busy TypeScript client never left a partitioned node |
| [partitions-disagree-after-loss](partitions-disagree-after-loss.md) | After a loss of data, partitions disagreed about freezes and the policy |
| [past-deadline-starves-timers](past-deadline-starves-timers.md) | A loop of `sleep_until(0)` starves its contract's other timers |
| [paused-connection-delivers-at-once](paused-connection-delivers-at-once.md) | A paused connection delivered its whole flood at once |
| [paused-replica-skips-era-check](paused-replica-skips-era-check.md) | A paused replica kept its lost entries in a new era |
| [paying-policy-times-out](paying-policy-times-out.md) | The payments of a policy that reads their destination timed out |
| [payment-cycle-times-out](payment-cycle-times-out.md) | Payments in a cycle time out under a policy that reads balances |
| [payout-creates-unapproved-purse](payout-creates-unapproved-purse.md) | A payout creates a purse that the policy would refuse |
| [pinned-node-takes-all-memory](pinned-node-takes-all-memory.md) | A pinned node budgeted the whole machine's memory |
| [pipelined-ledgers-pass-quota](pipelined-ledgers-pass-quota.md) | Pipelined partitioned ledgers passed `max_shard_ledger_bytes` |
| [pipelined-uploads-collapse](pipelined-uploads-collapse.md) | Pipelined TypeScript calls barely progressed on a slow uplink |
| [placeholder-imitation](placeholder-imitation.md) | A contract's error could pass for `NeverArrived` |
| [policy-debit-overtakes-hidden-debit](policy-debit-overtakes-hidden-debit.md) | Another waiting call reordered a policy's debits of one purse |
| [policy-freeze-overtakes-issue](policy-freeze-overtakes-issue.md) | A policy's freeze overtook and failed its earlier issue |
| [policy-issue-overtakes-its-transfer](policy-issue-overtakes-its-transfer.md) | A policy's issue overtakes its own debits and reads of the treasury |
| [pool-doubles-the-load](pool-doubles-the-load.md) | The pool let floods double a cluster's load |
| [postponed-calls-exceed-memory](postponed-calls-exceed-memory.md) | Postponed calls stayed in memory beyond the budget |
| [postponed-offer-is-unlisted](postponed-offer-is-unlisted.md) | The operator could not find or refund a postponed offer |
| [postponed-offer-outlives-timeout](postponed-offer-outlives-timeout.md) | An offer's timeout started again when it opened |
| [proxy-413-ends-session](proxy-413-ends-session.md) | One 413 of a proxy for a poll ended a session |
| [proxy-url-limit-hangs-session](proxy-url-limit-hangs-session.md) | A proxy's URL limit hung a TypeScript session |
| [purse-approvals-unbounded](purse-approvals-unbounded.md) | Unanswered approvals of new purses prevent every failover |
| [purse-churn-retires-rows](purse-churn-retires-rows.md) | Creating and closing purses uses up a shard's rows |
| [python-search-is-overtaken](python-search-is-overtaken.md) | Python's `find_outcome` and `audit` were overtaken by later calls |
| [quota-copy-holds-starts](quota-copy-holds-starts.md) | A shard in use started no vat while the source of its quota copy was down |
| [raised-timeout-expires-session](raised-timeout-expires-session.md) | A session could expire while its client waited for one silent node |
| [random-calls](random-calls.md) | Random pipelines of built-in and ledger calls |
| [random-scenario-settles-nothing](random-scenario-settles-nothing.md) | A property test failed when every random settlement was invalid |
| [raw-value-key](raw-value-key.md) | serde_json's parser bypassed two limits of the HTTP API |
| [read-error-leaks-turn-effects](read-error-leaks-turn-effects.md) | A read error in one shard's turn damaged a vat of another |
| [read-includes-later-payout](read-includes-later-payout.md) | A waiting call saw the payout of its caller's later offer (open) |
| [rebuild-keeps-old-sdk](rebuild-keeps-old-sdk.md) | The upgrade steps left a project with its old SDK |
| [rebuild-waits-without-limit](rebuild-waits-without-limit.md) | A failed node's replicas were not rebuilt although a machine was spare |
| [receipt-amount-becomes-count](receipt-amount-becomes-count.md) | A stored receipt lost its items, or filled its account's quota |
| [receipt-leaks-a-full-purse](receipt-leaks-a-full-purse.md) | A receipt gives a limited caller a full purse |
| [receipt-reader-gets-full-purse](receipt-reader-gets-full-purse.md) | A reference that could only read a receipt got its new purse |
| [reconcile-leaves-payout-alarm](reconcile-leaves-payout-alarm.md) | `cluster reconcile --yes` did not end the alarm of a discarded payout |
| [recovery-call-starts-ledger](recovery-call-starts-ledger.md) | Any account's `recover_purses` could start another's ledger |
| [recovery-outlasts-revocation](recovery-outlasts-revocation.md) | A leaked home recovered a purse after its rotation and revocation |
| [recovery-returns-later-rights](recovery-returns-later-rights.md) | A leaked home recovered rights that were created after its rotation |
| [recurring-id-replaces-partition](recurring-id-replaces-partition.md) | After a loss of state, a new ledger replaced an intact partition |
| [refused-call-reply-not-retained](refused-call-reply-not-retained.md) | The TypeScript client confirmed the reply to a refused call despite `retainsReplies` |
| [refused-call-shares-number](refused-call-shares-number.md) | A locally refused TypeScript call shared its number with the next |
| [refused-journal-keeps-quota](refused-journal-keeps-quota.md) | A refused `enable_journal` took effect in some partitions |
| [refused-timeout-sends-its-call](refused-timeout-sends-its-call.md) | `with_timeout` returned `QuotaExceeded` after it had sent its call |
| [rejoin-copies-own-demotion](rejoin-copies-own-demotion.md) | A rejoin took the only copy of its own demotion |
| [relay-deadlocks-at-quota](relay-deadlocks-at-quota.md) | A relayed one-way call waited for a quota that only later messages could free |
| [release-names-unpaid-purse](release-names-unpaid-purse.md) | A release names a purse that was not paid |
| [reload-pauses-account](reload-pauses-account.md) | Each read of a large contract took 10 s on a worker over its memory budget |
| [remote-redemption-delays-cancel](remote-redemption-delays-cancel.md) | A redemption from another partition made its caller's cancel wait for the policy |
| [removed-node-stays-ready](removed-node-stays-ready.md) | A removed node stayed ready, and answered from its old map |
| [removed-tests-of-0-1-0](removed-tests-of-0-1-0.md) | The successors of the tests that 0.2.0 removed |
| [reopen-channels-hangs](reopen-channels-hangs.md) | `reopen-channels` hung, and a repeat never reset the partitions |
| [reopening-discards-new-messages](reopening-discards-new-messages.md) | Reopening discards messages from after the loss |
| [reopening-resets-intact-ledgers](reopening-resets-intact-ledgers.md) | `reopen-channels --yes` reset the ledgers of an intact shard |
| [repeat-outwaits-cancel](repeat-outwaits-cancel.md) | A repeat through a spending facet still waited after its caller's cancel had ended |
| [repeat-waits-for-outage](repeat-waits-for-outage.md) | The repeat of an open offer waited for another partition's outage |
| [repeated-revocation-answers-early](repeated-revocation-answers-early.md) | A repeated `revoke_token` denied a token that still worked |
| [replaced-wallet-pays-twice](replaced-wallet-pays-twice.md) | A replaced wallet forgets its idempotency keys |
| [replacement-exits-superseded](replacement-exits-superseded.md) | The replacement of a new node exited instead of the old process |
| [reply-as-agent-strands-hold](reply-as-agent-strands-hold.md) | A right to reply as an offer's agent stranded its hold |
| [reply-of-0-2-0-stays-stopped](reply-of-0-2-0-stays-stopped.md) | A reply that 0.2.0 had queued behind stopped calls still waited |
| [reply-query-waits-for-budget](reply-query-waits-for-budget.md) | A query of confirmed replies waited for the account's work budget |
| [reset-revives-facet-of-idle-shard](reset-revives-facet-of-idle-shard.md) | `reset-time` revives an expired facet on an idle shard |
| [reset-time-delays-cancel](reset-time-delays-cancel.md) | After `reset-time`, a cancel waited for an unavailable partition |
| [reset-time-diverts-payout](reset-time-diverts-payout.md) | After wrong clocks, a revocation diverted the payouts of open offers |
| [reset-time-freezes-stored-size](reset-time-freezes-stored-size.md) | After `reset-time`, storage was billed at an old size for the whole lead |
| [reset-time-revives-references](reset-time-revives-references.md) | `reset-time` revived expired references, and made offers end late |
| [restart-during-move-drops-voter](restart-during-move-drops-voter.md) | A restart during a move left two voters until the copy ended |
| [restart-erases-wallet-period](restart-erases-wallet-period.md) | A restart erased an idle shard's elapsed time, so a spending limit was not renewed |
| [restore-keeps-lost-admin-token](restore-keeps-lost-admin-token.md) | A restore kept the administrator token of a lost rotation |
| [restore-revives-tokens](restore-revives-tokens.md) | A restore revives the tokens that were revoked after its backup |
| [restored-ledgers-reuse-ids](restored-ledgers-reuse-ids.md) | A restored ledger reused the ids of purses, offers and journal entries |
| [restores-reuse-ids](restores-reuse-ids.md) | A second restore, and a shard added after a restore, reused ids |
| [restricted-agent-hears-no-refund](restricted-agent-hears-no-refund.md) | A restricted reference hid an offer's end from its agent |
| [restricted-agent-keeps-hold](restricted-agent-keeps-hold.md) | An offer stayed open although its agent could never hear of it |
| [resume-full-session](resume-full-session.md) | `resumeSession` deadlocked on a full session |
| [resume-redelivers-confirmed-replies](resume-redelivers-confirmed-replies.md) | A resumed TypeScript session got replies that were confirmed |
| [resume-without-fence](resume-without-fence.md) | `resume_session` sent no fence if the client still had the session |
| [resumed-export-joins-lines](resumed-export-joins-lines.md) | A resumed export joined its first record to a partial line |
| [resumed-senders-stall-inbox](resumed-senders-stall-inbox.md) | A ledger stopped reading its stored inbox after many senders resumed |
| [resumed-snapshot-diverges](resumed-snapshot-diverges.md) | A resumed memory snapshot evaded fencing |
| [resumed-vat-suspended-again](resumed-vat-suspended-again.md) | Another node suspended a vat again after the operator had resumed it |
| [retained-pages-fill-session](retained-pages-fill-session.md) | The pages of iterators filled a session that retains replies |
| [returned-facet-outlives-expiry](returned-facet-outlives-expiry.md) | A returned facet outlives the expiry of its source |
| [returning-disk-replaces-later-turns](returning-disk-replaces-later-turns.md) | A returning directory erased the turns that followed an accepted loss |
| [returning-voter-loops](returning-voter-loops.md) | A returning replica that could not vote changed the membership at every commit |
| [reuploaded-module-lost](reuploaded-module-lost.md) | A repeated upload lost its module, and its spawn stopped the shard |
| [reused-names](reused-names.md) | Two commands assumed that a name keeps its vat |
| [reused-sequence-drops-new-offer](reused-sequence-drops-new-offer.md) | After an accepted loss, a new message was dropped as a duplicate |
| [revocation-diverts-earlier-payment](revocation-diverts-earlier-payment.md) | A revocation diverted an earlier fee or payout |
| [revocation-fails-at-quota](revocation-fails-at-quota.md) | At `max_shard_ledger_bytes`, an owner could not revoke or read |
| [revocation-leaves-remote-deposit](revocation-leaves-remote-deposit.md) | A revocation did not end a deposit from an unavailable partition |
| [revocation-waits-for-policy](revocation-waits-for-policy.md) | Revocation did not end the operations that await a policy |
| [revocations-without-a-fix](revocations-without-a-fix.md) | Two rights that outlast their revocation |
| [revoke-mint-overwrites-name](revoke-mint-overwrites-name.md) | `ledger revoke-mint` replaced the name of a purse |
| [revoked-mint-acts-late](revoked-mint-acts-late.md) | A revoked mint unfroze a purse, and its calls got two replies |
| [revoked-mint-replaces-policy](revoked-mint-replaces-policy.md) | A revoked mint's waiting `replace_policy` took effect |
| [revoked-spending-facet-accepts-close](revoked-spending-facet-accepts-close.md) | The manual omitted that a revoked spending facet accepts `close` |
| [revoked-treasury-fails-repeat](revoked-treasury-fails-repeat.md) | Revoking the treasury failed the waiting repeat of a paid key |
| [rollback-across-era-hangs](rollback-across-era-hangs.md) | A shard whose logs all preceded an era never elected a leader |
| [rollback-goes-unnoticed](rollback-goes-unnoticed.md) | A shard whose disks were all rolled back reused its numbers and ids |
| [rollback-reverts-zone](rollback-reverts-zone.md) | A rolled-back directory moved its node back to an earlier zone |
| [rollback-starts-no-era](rollback-starts-no-era.md) | After a rollback, only shards with a stopped channel started an era |
| [rolled-back-session](rolled-back-session.md) | A client waited for ever after its session had lost data |
| [rotation-keeps-idle-session](rotation-keeps-idle-session.md) | A rotation did not end an idle session of another account's token |
| [rotation-misses-foreign-token](rotation-misses-foreign-token.md) | A rotation missed another account's token for the home |
| [rust-client-keeps-old-addresses](rust-client-keeps-old-addresses.md) | A Rust client never learned a node's new address |
| [rust-dropped-call](rust-dropped-call.md) | Dropping a call together with its `Session` cancelled it |
| [rust-dropped-calls-stall](rust-dropped-calls-stall.md) | The replies to dropped calls keep the later ones from running (open) |
| [rust-dropped-confirmations](rust-dropped-confirmations.md) | Dropping a `Session` discarded its confirmations |
| [rust-dropped-sessions-collide](rust-dropped-sessions-collide.md) | Two dropped Rust sessions used the same numbers |
| [rust-fences-have-equal-numbers](rust-fences-have-equal-numbers.md) | Two Rust clients took each other's fence for their own, and swapped replies |
| [rust-held-call-outlives-takeover](rust-held-call-outlives-takeover.md) | A Rust call that waited in a full session got a successor's reply |
| [rust-idle-resume-not-repeated](rust-idle-resume-not-repeated.md) | An idle Rust session did not repeat a lost resume |
| [rust-large-drop-hang](rust-large-drop-hang.md) | A large `drop_slots` freed nothing and blocked the session |
| [rust-missed-reply-ends-other-calls](rust-missed-reply-ends-other-calls.md) | A missed reply ended all awaited Rust calls |
| [rust-resume-loses-receipts](rust-resume-loses-receipts.md) | A resume after a drop lost receipts |
| [rust-resume-of-full-session](rust-resume-of-full-session.md) | A resume of a full Rust session blocked, and its calls were refused |
| [rust-resume-omits-fence](rust-resume-omits-fence.md) | A Rust resume sent no fence while its client had unadmitted calls |
| [rust-shared-session-hang](rust-shared-session-hang.md) | `wait_for_reply` hung after another process had submitted the command |
| [rust-skipped-call-hangs](rust-skipped-call-hangs.md) | A Rust call that a successor had skipped never ended |
| [rust-slow-transfer](rust-slow-transfer.md) | A slow transfer never ended in the Rust client |
| [rust-takeover-has-no-order](rust-takeover-has-no-order.md) | A Rust client cannot tell its predecessor from its successor |
| [rust-unsent-calls](rust-unsent-calls.md) | Some Rust calls were sent only when polled |
| [sale-queue-fills-heap](sale-queue-fills-heap.md) | One buyer's refunded orders filled the ticket issuer's heap |
| [salvage-without-root-never-converts](salvage-without-root-never-converts.md) | A forced salvage of 0.3.0 without shard 1 never served |
| [save-reference-order](save-reference-order.md) | `--save` named references in another order than it printed them |
| [scans-pass-deleted-keys](scans-pass-deleted-keys.md) | Every scan passes the same deleted keys again |
| [script-calls-hang](script-calls-hang.md) | Calls of TypeScript contracts were never answered |
| [script-misses-offer-closure](script-misses-offer-closure.md) | A TypeScript agent missed closures if its hook declared only a part of the data |
| [script-state-is-not-carried](script-state-is-not-carried.md) | An upgrade changed or refused the state of a TypeScript contract |
| [script-upgrade-drops-task](script-upgrade-drops-task.md) | An upgrade dropped a suspended one-way method of a TypeScript contract |
| [script-values-change](script-values-change.md) | Values changed on their way into or out of a TypeScript contract |
| [seat-sold-during-purchase](seat-sold-during-purchase.md) | The ticket issuer called a seat sold before it was |
| [second-formation](second-formation.md) | A repeated `cluster form` formed a second cluster |
| [second-restore-lifts-export-block](second-restore-lifts-export-block.md) | `restore --keep-tokens` lifts the block of an earlier `--revoke-tokens` |
| [second-restore-refuses-cursor](second-restore-refuses-cursor.md) | A second restore of one backup refused a journal's cursor |
| [second-restore-skips-journal-entries](second-restore-skips-journal-entries.md) | A second restore made a journal's reader skip entries |
| [second-transfer-seen-first](second-transfer-seen-first.md) | Another caller can see the second of two pipelined transfers first (open) |
| [second-upgrade-not-excluded](second-upgrade-not-excluded.md) | An upgrade by hash during another upgrade was neither refused nor awaited |
| [session-call-overtakes-replies](session-call-overtakes-replies.md) | A session's call overtook its own replies |
| [session-limit-ratchets](session-limit-ratchets.md) | Small calls let a session grow beyond its limit |
| [session-load-restarts](session-load-restarts.md) | A TypeScript session with a large backlog could not move to another node |
| [session-reply-releases-deferred-calls](session-reply-releases-deferred-calls.md) | A session's reply made its waiting calls run on the old code |
| [settlements-json-controls](settlements-json-controls.md) | `kenvat settlements` printed a subject's control characters |
| [shard-forms-again-empty](shard-forms-again-empty.md) | A shard with a confirmed turn formed again, empty |
| [shared-stream-repeats-pages](shared-stream-repeats-pages.md) | A Python `Stream` gave each page to every waiting reader |
| [shares-by-token](shares-by-token.md) | One customer used up a shop's quotas |
| [short-backlog-is-refused](short-backlog-is-refused.md) | A short backlog at one shard is refused |
| [short-treasury-delays-buyers](short-treasury-delays-buyers.md) | Purchases that exceed the currency sale's treasury delay its other buyers |
| [single-call-saves-other-reference](single-call-saves-other-reference.md) | `save` of a single call stored another reference than the answer's first |
| [skipped-call-after-second-resume](skipped-call-after-second-resume.md) | Calls that never ran got `ReplyConfirmed` after a second resume |
| [skipped-call-reported-as-confirmed](skipped-call-reported-as-confirmed.md) | `getReply` reported `ReplyConfirmed` for calls that never ran |
| [slewed-clock-stalls-shards](slewed-clock-stalls-shards.md) | A slewed clock made running nodes rejoin |
| [slow-commits-shrink-windows](slow-commits-shrink-windows.md) | Slow commits got calls refused on idle workers |
| [slow-credits-delay-their-channel](slow-credits-delay-their-channel.md) | Slow credits delay other accounts' messages in their channel |
| [slow-disks-lose-leaders](slow-disks-lose-leaders.md) | Slow disks on all replicas leave a shard without a leader |
| [slow-follower-blocks-maintenance](slow-follower-blocks-maintenance.md) | A slow disk keeps leaderships on a node in maintenance |
| [slow-learner-is-never-promoted](slow-learner-is-never-promoted.md) | A move to a replica with a slow disk changed the membership without end |
| [slow-retry-after-consumed-replies](slow-retry-after-consumed-replies.md) | A callee stayed blocked after its replies were consumed |
| [slow-start-of-a-burst](slow-start-of-a-burst.md) | The first second of a burst stays below its floor |
| [slow-store-upload-never-ends](slow-store-upload-never-ends.md) | A slow upload was abandoned every 30 s |
| [slow-sync-blocks-resumption](slow-sync-blocks-resumption.md) | One slow sync at a start cancels the resumption after a clean stop |
| [snapshot-outrun-by-log](snapshot-outrun-by-log.md) | A large snapshot never caught up with the log |
| [some-becomes-none](some-becomes-none.md) | `Some(None)` and `Some(())` become `None` |
| [spilled-messages-starve](spilled-messages-starve.md) | Postponed senders starved an inbox's spilled messages |
| [stale-acceptance-discards-later-turns](stale-acceptance-discards-later-turns.md) | An unfinished acceptance discarded turns that were confirmed after it |
| [stale-audit-results](stale-audit-results.md) | Results from before a reset counted for the next audit |
| [stale-token-timeout](stale-token-timeout.md) | After an outage, `openSession` failed at one paused node |
| [stalled-backup-mount-blocks-http](stalled-backup-mount-blocks-http.md) | A stalled backup location stopped all HTTP |
| [stalled-disk-never-evacuated](stalled-disk-never-evacuated.md) | A node whose disk stayed stalled kept its replicas |
| [stalled-disk-reported-healthy](stalled-disk-reported-healthy.md) | A follower whose disk hung was reported as healthy |
| [stalled-leader-starts-era](stalled-leader-starts-era.md) | A leader whose disk stalled at the start of an era left its shard without a leader |
| [standby-loses-quotas](standby-loses-quotas.md) | A leader that adopted a standby forgot an account's quotas |
| [standing-offer-in-busy-vat](standing-offer-in-busy-vat.md) | A standing offer did not open while buyers' offers waited in the inbox |
| [standing-offer-keeps-stock](standing-offer-keeps-stock.md) | A standing offer failed with a spending facet, and kept the stock |
| [start-function-in-heap-comparison](start-function-in-heap-comparison.md) | A random test compared a start function's scratch memory |
| [statement-json-controls](statement-json-controls.md) | JSON statements printed a payer's control characters |
| [statement-memo-newline](statement-memo-newline.md) | A memo could add a line or a formula to a statement |
| [statement-since-unsorted](statement-since-unsorted.md) | `statement --since` assumed sorted times |
| [status-needs-a-node-of-its-profile](status-needs-a-node-of-its-profile.md) | `status` depended on the first nodes of its profile |
| [status-omits-blocked-vats](status-omits-blocked-vats.md) | `kenvat status` omitted a blocked vat during its retry |
| [stolen-wallet-survives-rotation](stolen-wallet-survives-rotation.md) | A stolen wallet reference survives the leak runbook |
| [stopped-target-blocks-forwarder](stopped-target-blocks-forwarder.md) | One stopped target blocked a forwarder's calls to its whole shard |
| [store-outage-fails-download](store-outage-fails-download.md) | A short outage of an object store ended a download |
| [store-outage-reports-missing-backup](store-outage-reports-missing-backup.md) | An outage of the store made an intact backup missing, and then failed |
| [storefront-books-after-restore](storefront-books-after-restore.md) | The storefront's `books` counted entries that a restore had undone |
| [storefront-concurrent-open](storefront-concurrent-open.md) | The storefront's `close-sale` deleted the wrong contract |
| [storefront-concurrent-replacements](storefront-concurrent-replacements.md) | Concurrent `replace-wallet` commands left a revoked wallet |
| [storefront-forgotten-keys](storefront-forgotten-keys.md) | The storefront paid a late repeat again |
| [storefront-frozen-status](storefront-frozen-status.md) | The storefront answered 403 during `replace-mint` |
| [storefront-invalid-memo](storefront-invalid-memo.md) | The storefront answered 503 for a memo that can never be sent |
| [storefront-opens-deleted-sale](storefront-opens-deleted-sale.md) | The storefront's `open` succeeded after `close-sale` |
| [storefront-requests-of-0-2-0](storefront-requests-of-0-2-0.md) | The storefront paid a request of version 0.2.0 again |
| [superseded-batches-return-no-events](superseded-batches-return-no-events.md) | A session that kept making calls got no replies |
| [superseded-original-cannot-return](superseded-original-cannot-return.md) | A superseded directory could not return after its copy had changed the address |
| [superseded-voter-of-two](superseded-voter-of-two.md) | A superseded voter rebuilt the other voter of a two-voter group |
| [suspend-account-skips-starting-contracts](suspend-account-skips-starting-contracts.md) | `vat suspend --account` skipped the contracts that were starting |
| [suspension-holds-drained-calls](suspension-holds-drained-calls.md) | A suspension left the calls of a drain unanswered |
| [suspension-waits-for-one-shard](suspension-waits-for-one-shard.md) | One unavailable shard prevented every suspension of an account |
| [system-work-ends-rounds](system-work-ends-rounds.md) | Usage reports and deletions made workers run without pause |
| [tail-start-is-not-saved](tail-start-is-not-saved.md) | A sender that restarted before its first delivery skipped settlements |
| [timeout-discards-receipt](timeout-discards-receipt.md) | `withTimeout` in a contract discards the call's reply |
| [token-fills-escrow-quota](token-fills-escrow-quota.md) | A token could use its account's whole quota in an escrow |
| [token-fills-ledger-bytes](token-fills-ledger-bytes.md) | A token could use its account's whole `max_shard_ledger_bytes` |
| [token-fills-purse-quota](token-fills-purse-quota.md) | A token could use its account's whole `max_purses` |
| [token-survives-rotation](token-survives-rotation.md) | A token that was exported just before a rotation survived it |
| [token-uses-owners-work](token-uses-owners-work.md) | A token's listings got its owner's calls refused |
| [tokens-share-ledger-quotas](tokens-share-ledger-quotas.md) | One token can use up what an account's other tokens have in a ledger |
| [top-omits-running-turn](top-omits-running-turn.md) | `top` omitted a turn that was still running |
| [trader-placeholder-purse](trader-placeholder-purse.md) | The example trader gave out a placeholder as a purse |
| [transfer-before-partition-starts](transfer-before-partition-starts.md) | A transfer into a partition that had not started destroyed its units |
| [transfer-to-missing-partition](transfer-to-missing-partition.md) | A transfer to a partition that does not exist destroyed its units |
| [two-declared-lost-nodes](two-declared-lost-nodes.md) | A second `declare-lost` made the third replica unusable |
| [two-voter-wait-not-explained](two-voter-wait-not-explained.md) | `status` did not explain the wait for one of two voters |
| [typescript-backlog-is-quadratic](typescript-backlog-is-quadratic.md) | A backlog of events blocked a TypeScript process |
| [typescript-detach-discards-release](typescript-detach-discards-release.md) | The TypeScript `detach` discards earlier releases |
| [typescript-map-loses-entry](typescript-map-loses-entry.md) | TypeScript dropped an entry of a map with a repeated key |
| [typescript-sdk-lacks-methods](typescript-sdk-lacks-methods.md) | TypeScript contracts lacked documented methods of purses |
| [typescript-slow-download](typescript-slow-download.md) | A slow transfer never ended in the TypeScript client |
| [typescript-token-call-order](typescript-token-call-order.md) | Later TypeScript calls overtook the creation of a token |
| [unconsumed-results-block-a-relay](unconsumed-results-block-a-relay.md) | A caller that consumes no results can block a relaying contract |
| [uncounted-rights-to-reply](uncounted-rights-to-reply.md) | Rights to reply that pass as arguments take no granted space (open) |
| [undecodable-settlement-is-silent](undecodable-settlement-is-silent.md) | An agent did not learn that its proposal could not be decoded |
| [undone-turn-rewrites-references](undone-turn-rewrites-references.md) | An undone turn wrote the references that it had dropped |
| [uneven-clocks-forget-keys](uneven-clocks-forget-keys.md) | A minority of wrong clocks made a keyed transfer pay twice |
| [unfillable-offers-block-seat](unfillable-offers-block-seat.md) | Unfillable offers kept the example ticket issuer from selling a free seat |
| [unlisted-ledgers-not-upgraded](unlisted-ledgers-not-upgraded.md) | `ledger upgrade` and `audit` omitted the ledgers that 0.2.0 had not listed |
| [unreachable-policy-consumes-key](unreachable-policy-consumes-key.md) | A policy that was never asked counted as a veto |
| [unreadable-identity-stops-node](unreadable-identity-stops-node.md) | A node with an unreadable `identity` file exits at every start |
| [unrestored-shards-count-as-available](unrestored-shards-count-as-available.md) | `status` called shards available that ran no kernel |
| [unverified-channel-counts-as-live](unverified-channel-counts-as-live.md) | An unavailable shard counted as live after a restart |
| [update-breaks-page-cursors](update-breaks-page-cursors.md) | Page cursors of a Wasm ledger skipped and repeated entries after the conversion |
| [update-refuses-waiting-calls](update-refuses-waiting-calls.md) | The conversion refused the transfers that waited for their policy |
| [upgrade-by-hash-runs-old-code](upgrade-by-hash-runs-old-code.md) | Calls ran on the old code while an upgrade fetched its module |
| [upgrade-fails-for-lost-partition](upgrade-fails-for-lost-partition.md) | `ledger upgrade` always failed once a ledger had lost a partition |
| [upgrade-invalidates-references](upgrade-invalidates-references.md) | An upgrade left exported references invalid |
| [upgrade-linked-objects](upgrade-linked-objects.md) | Objects that held each other could not be upgraded |
| [upgrade-misses-old-tasks](upgrade-misses-old-tasks.md) | An upgrade can miss a task of the first SDK |
| [upgrade-module-memory](upgrade-module-memory.md) | The new modules of upgrades were outside the memory budget |
| [upgrade-reorders-queued-deposit](upgrade-reorders-queued-deposit.md) | The upgrade from 0.2.0 reordered a waiting deposit |
| [upgrade-splits-open-group](upgrade-splits-open-group.md) | The upgrade of an agent from SDK 0.4.0 split a token's incomplete group |
| [upgrades-reordered](upgrades-reordered.md) | Two pipelined upgrades took effect in reverse order |
| [upload-aborted-by-next-call](upload-aborted-by-next-call.md) | A queued call kept aborting a slow TypeScript upload |
| [urgent-cancel-refused-in-backlog](urgent-cancel-refused-in-backlog.md) | A backlog refused urgent cancels |
| [urgent-cancels-are-not-refused](urgent-cancels-are-not-refused.md) | A flood of urgent cancels is queued instead of refused |
| [usage-of-deleted-account-refused](usage-of-deleted-account-refused.md) | `account usage ID` refused a deleted account |
| [usage-omits-later-steps](usage-omits-later-steps.md) | Usage omitted the later steps of a ledger call |
| [verdict-awaits-another-vat](verdict-awaits-another-vat.md) | A verdict that awaits another vat's read times out |
| [waiter-outlasts-revocation](waiter-outlasts-revocation.md) | A waiting call of a revoked reference received a new purse |
| [waiters-poll-quadratically](waiters-poll-quadratically.md) | Waiting for many numbered calls took quadratic CPU time |
| [waiting-call-blocks-other-callers](waiting-call-blocks-other-callers.md) | A call that waited for one purse blocked the other callers of another |
| [waiting-calls-block-their-forwarder](waiting-calls-block-their-forwarder.md) | The calls that waited for a forwarder blocked it |
| [waiting-key-pays-twice](waiting-key-pays-twice.md) | A keyed payment that waited in a partition was made twice |
| [waiting-read-blocks-debits](waiting-read-blocks-debits.md) | One waiting read stopped all debits of its purse |
| [wallet-changes-are-not-atomic](wallet-changes-are-not-atomic.md) | A wallet's changes are reordered, or rejected after their first effect |
| [wallet-name-error-is-unbounded](wallet-name-error-is-unbounded.md) | The error of a built-in method quotes 9 MB of its argument |
| [webhook-id-repeats](webhook-id-repeats.md) | Two gaps were posted with one `webhook-id` |
| [wiped-leader-causes-false-fork](wiped-leader-causes-false-fork.md) | A leader's lost disk counted as a fork |
| [with-timeout-overflows](with-timeout-overflows.md) | `withTimeout` failed at once for more than 24.8 days |
| [woken-node-repeats-confirmed-reply](woken-node-repeats-confirmed-reply.md) | A node that had been paused answered a repeated PUT with a confirmed reply |
| [woken-steps-starve-others](woken-steps-starve-others.md) | One account's woken steps starve a shard's ledger calls, or fill its memory |
| [woken-task-panic-hangs](woken-task-panic-hangs.md) | A panic in a task that another task woke hung both (partly open) (open) |
| [worker-share-grows-with-shards](worker-share-grows-with-shards.md) | An account gains share of a worker by using more of its shards (open) |
| [wrong-clocks-mislead-archive](wrong-clocks-mislead-archive.md) | Wrong clocks shortened an archive, doubled its interval, and changed what a time restored |
