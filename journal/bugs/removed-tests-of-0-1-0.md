# The successors of the tests that 0.2.0 removed

Nineteen test names of 014d72c are gone. Each was read beside the tests of the mechanism that replaced it.

| Removed | Successor |
|---|---|
| `refuses_nothing_at_capacity`, `admits_the_capacity_and_treats_uneven_accounts_alike` | `admits_the_capacity` has both limits. All accounts now share one window. |
| `one_congested_receiver_among_many_starts_no_shedding` | `one_congested_receiver_starts_no_shedding` |
| `window_reopens_when_the_queues_empty_without_further_messages` | `window_reopens_when_the_queues_empty` |
| `refuses_only_an_account_that_causes_the_overload_alone` | `wait_in_its_own_queues_sheds_only_the_calls_of_that_account` |
| `admits_an_account_whose_calls_send_no_messages` | None. The shared window sheds that account too, as the manual says. |
| `account_that_outpaces_a_live_receiver_is_refused_without_starving_it` | `overloaded_vat_keeps_its_throughput_and_serves_light_accounts` |
| `full_outbox_refuses_the_heaviest_account_first` | `calls_to_a_stopped_shard_are_refused_at_the_size_limit_and_the_accepted_ones_arrive` |
| `only_an_account_that_exceeded_its_share_resumes_gradually` | `account_over_its_rate_gets_one_message_per_flow` |
| `flood_of_short_ledger_turns_is_refused_only_while_it_outweighs_busy_neighbours` | `session_on_the_shard_of_a_ledger_is_refused_beyond_its_rate` |
| `load_on_many_owners_congests_the_shard` | `spread_overload_waits_outside_the_inboxes_and_is_refused_at_the_entry` |
| `congested_ledger_still_takes_genuine_cancels`, `congested_contract_still_takes_its_clients_cancels` | `congested_ledger_still_takes_urgent_calls`, `congested_contract_still_takes_its_clients_urgent_calls` |
| `results_beyond_the_space_for_held_replies_become_errors` | `callee_waits_while_its_results_have_no_space_and_loses_none` |
| `connection_beyond_the_limit_waits_for_a_free_one` | `full_connection_pool_evicts_only_the_party_that_holds_the_most` |
| `unsent_responses_hold_the_budget_but_do_not_block_small_ones` | `response_is_charged_until_its_bytes_are_dropped` |
| `module_built_to_compile_slowly_gets_the_complex_lane_or_stays_on_the_interpreter` | `module_beyond_the_time_limit_gets_one_more_attempt_in_the_complex_lane` |
| `slow_module_is_within_the_limits_of_the_compiler` | `slow_module_is_valid_and_reaches_the_compiler` |
| `upgrades_ledgers_and_an_escrow_under_load` | `upgrades_ledgers_under_load`. The escrow is part of the node. |

## Changed limits

e628566 changed three limits. Each old one contradicts a rule that protects other accounts or tokens, so none is restored.

| Test | Change | Rule |
|---|---|---|
| `replies_to_admitted_calls_do_not_fill_a_nearly_full_disk` | At least 5 MiB of events instead of 10 | Its token is for less than the whole account, and so gets half of the 10 MiB. The upper bound on the state is halved too. |
| `leader_without_a_quorum_holds_bounded_input` | 15 more requests of 1 MiB are dropped | One account gets half of the queue's 32 MiB. The range is as narrow. |
| `every_deposit_reaches_a_listener_whose_session_is_full` | Fewer deposits succeed at first | A deposit is refused while the listener is full. The test repeats those, and checks the notifications of all 2,000. |
