//! Refused timeouts, failures of woken and large tasks, and state whose export shares or consumes references.

use std::time::Duration;

use kenvat_harness::{DrainOptions, Faults, Harness, HarnessOptions, PendingCall};
use kenvat_interface::{Handle, NoArguments, Result, Status};

use crate::market::{FIXTURE, Market, assert_error};

struct Setup {
    market: Market,
    control: Handle,
    probe: Handle,
    /// The root of another fixture.
    target: Handle,
}

fn create_probe() -> Setup {
    let mut market = Market::default();
    let (vat, target) = (market.spawn_fixture(), market.spawn_fixture().root);
    Setup { probe: market.query(vat.root, "create_probe"), market, control: vat.control, target }
}

fn store_replies(market: &mut Market, probe: Handle, count: usize) -> Vec<PendingCall> {
    let calls = Vec::from_iter((0..count).map(|_| market.start_call(probe, "store_reply", &NoArguments)));
    market.run_until_idle();
    calls
}

#[test]
fn refused_timeout_does_not_report_a_sent_call_as_without_effect() {
    let Setup { mut market, probe, target, .. } = create_probe();
    market.set_quota("alice", "max_timers", 1);
    market.start_call(probe, "answer_replies", &(1_000_000,));
    let expected_result = Ok("Err(Application)".to_owned());
    assert_eq!(market.call(probe, "add_with_borrowed_promise", &(target,)), expected_result);
    for is_started in [false, true] {
        assert_eq!(market.call(probe, "add_before_timeout", &(target, is_started)), expected_result);
    }
    assert_eq!(market.call(target, "add", &(0,)), Ok(3));
}

#[test]
fn timeout_of_a_ready_future_sets_no_timer() {
    let Setup { mut market, probe, .. } = create_probe();
    // One turn lacks the syscall fuel to set and cancel this many timers.
    assert_eq!(market.call(probe, "count_ready_futures", &(3000,)), Ok(3000));
    market.set_quota("alice", "max_timers", 1);
    market.start_call(probe, "answer_replies", &(1_000_000,));
    assert_eq!(market.call(probe, "count_ready_futures", &(1,)), Ok(1));
}

#[test]
fn sleep_finishes_before_a_timeout_with_the_same_deadline() {
    let Setup { mut market, probe, .. } = create_probe();
    assert!(market.query::<bool>(probe, "sleep_until_timeout"));
}

#[test]
fn async_method_drops_its_arguments_like_a_function() -> Result {
    for (divisor, expected_result, last_divisor) in [(7, Ok(20), 5), (2, Err(Status::TurnFailed), 2)] {
        let Setup { mut market, control, probe, .. } = create_probe();
        let result = market.call::<u64>(probe, "hold_values", &(1, divisor, 30));
        assert_eq!(result.map_err(|error| error.status()), expected_result);
        let mut logs = market.read_logs(control)?;
        logs.retain(|text| text.starts_with("dropped"));
        assert_eq!(logs, [31, 30, last_divisor, 1].map(|number| format!("dropped {number}")));
    }
    Ok(())
}

#[test]
fn results_wait_for_a_task_that_awaits_another_promise() {
    let Setup { mut market, probe, target, .. } = create_probe();
    assert_eq!(market.call(probe, "add_in_reverse", &(target, 50)), Ok(Vec::from_iter((1..=50_u64).rev())));
}

#[test]
fn tasks_that_end_in_any_order_delay_an_upgrade_until_the_last() {
    let Setup { mut market, control, probe, .. } = create_probe();
    let delays_ms = (0..40).map(|index| if index == 17 { 60_000 } else { 1 + index * 7 % 40 });
    let calls = Vec::from_iter(delays_ms.map(|delay_ms| market.start_call(probe, "answer_replies", &(delay_ms,))));
    market.advance_time(Duration::from_secs(1));
    assert_eq!(market.upgrade_vat(control, FIXTURE).map_err(|error| error.status()), Err(Status::LimitExceeded));
    calls.into_iter().for_each(|call| assert_eq!(market.wait_for_reply(call), Ok(())));
    assert_eq!(market.upgrade_vat(control, FIXTURE), Ok(()));
}

#[test]
fn failed_reply_turn_is_not_reported_as_a_failure_of_the_callee() {
    let Setup { mut market, probe, target, .. } = create_probe();
    assert_eq!(market.call(probe, "add_with_failing_decoder", &(target,)), Ok("Err(Application)".to_owned()));
    assert_eq!(market.call(target, "add", &(0,)), Ok(1));
}

#[test]
fn upgrade_gives_each_copy_of_a_shared_reference_a_slot() -> Result {
    let Setup { mut market, control, probe, target } = create_probe();
    // The copies span several chunks.
    market.call::<()>(probe, "share_target", &(target, 1200))?;
    market.set_quota("alice", "max_references", 1000);
    assert_error(market.upgrade_vat(control, FIXTURE), Status::TurnFailed, "max_references 1000");
    market.set_quota("alice", "max_references", 2000);
    market.upgrade_vat(control, FIXTURE)?;
    market.crash_all_shards();
    (1..=1200).for_each(|total| assert_eq!(market.query::<u64>(probe, "pop_target"), total));
    Ok(())
}

#[test]
fn upgrade_keeps_references_and_replies_that_the_export_consumes() -> Result {
    for target_count in [600, 1] {
        let Setup { mut market, control, probe, target } = create_probe();
        (0..target_count).try_for_each(|_| market.call(probe, "store_target", &(target,)))?;
        let calls = store_replies(&mut market, probe, 600);
        market.upgrade_vat(control, FIXTURE)?;
        market.crash_all_shards();
        (1..=target_count).for_each(|total| assert_eq!(market.query::<u64>(probe, "pop_target"), total));
        market.call::<()>(probe, "answer_replies", &(0,))?;
        calls.into_iter().for_each(|call| assert_eq!(market.wait_for_reply(call), Ok(7)));
    }
    Ok(())
}

#[test]
fn upgrade_keeps_some_null_in_a_tuple() {
    let Setup { mut market, control, probe, .. } = create_probe();
    market.query::<()>(probe, "set_options");
    let expected_text: String = market.query(probe, "format_options");
    market.upgrade_vat(control, FIXTURE).unwrap();
    assert_eq!(market.query::<String>(probe, "format_options"), expected_text, "the upgrade has lost a `Some`");
}

/// Starts calls that wait for the probe's lock, and checks their results after `release_lock`.
fn check_lock_waiters(market: &mut Market, probe: Handle, divisors: &[u64], release_lock: impl FnOnce(&mut Market)) {
    let calls =
        Vec::from_iter(divisors.iter().map(|divisor| market.start_call(probe, "divide_with_lock", &(divisor,))));
    release_lock(market);
    market.crash_all_shards();
    let mut expected_quotients = Vec::new();
    for (&divisor, call) in divisors.iter().zip(calls) {
        expected_quotients.extend(100_u64.checked_div(divisor));
        match 100_u64.checked_div(divisor) {
            Some(quotient) => assert_eq!(market.wait_for_reply(call), Ok(quotient)),
            None => assert_error::<u64>(market.wait_for_reply(call), Status::TurnFailed, "divide by zero"),
        }
    }
    assert_eq!(market.call(probe, "divide_with_lock", &(10,)), Ok(10));
    expected_quotients.push(10);
    assert!(market.query::<Vec<u64>>(probe, "list_quotients").ends_with(&expected_quotients));
}

#[test]
fn panic_of_a_woken_method_leaves_no_call_unanswered() {
    for divisors in [vec![2, 0, 4, 0, 5], Vec::from_iter((1..100).map(|index| index % 7))] {
        for (is_holder_failing, max_timers) in [(false, 1000), (true, 1000), (true, 1)] {
            let Setup { mut market, control, probe, .. } = create_probe();
            market.set_quota("alice", "max_timers", max_timers);
            let first_call = match is_holder_failing {
                true => market.start_call(probe, "panic_with_lock", &NoArguments),
                false => market.start_call(probe, "divide_with_lock", &(1, 1000)),
            };
            check_lock_waiters(&mut market, probe, &divisors, |market| {
                match market.wait_for_reply::<u64>(first_call) {
                    result if is_holder_failing => assert_error(result, Status::TurnFailed, "holder"),
                    result => assert_eq!(result, Ok(100)),
                }
            });
            assert_eq!(market.upgrade_vat(control, FIXTURE), Ok(()), "no task remains");
        }
    }
}

#[test]
fn invalid_item_fails_only_its_call_and_the_worker_keeps_its_state() {
    let Setup { mut market, probe, .. } = create_probe();
    market.query::<()>(probe, "start_worker");
    assert_eq!(market.call(probe, "send_divisor_on_drop", &(2,)), Ok(()));
    assert_error::<()>(market.call(probe, "send_divisor", &(0,)), Status::TurnFailed, "divide by zero");
    // This method sends the item in a `Continue` turn.
    market.call::<()>(probe, "set_locked", &(true,)).unwrap();
    let call = market.start_call(probe, "send_divisor_with_lock", &(0,));
    assert_eq!(market.call(probe, "set_locked", &(false,)), Ok(()));
    assert_error::<()>(market.wait_for_reply(call), Status::TurnFailed, "divide by zero");
    assert_eq!(market.call(probe, "send_divisor", &(4,)), Ok(()));
    assert_eq!(market.query::<Vec<u64>>(probe, "list_quotients"), [50, 75]);
}

#[test]
fn spawned_task_that_panics_after_a_cleanup_is_dropped() {
    let Setup { mut market, control, probe, .. } = create_probe();
    let holder_call = market.start_call(probe, "divide_with_lock", &(1, 1000));
    let spawning_call = market.start_call(probe, "spawn_division", &(0, false));
    check_lock_waiters(&mut market, probe, &[2, 4], |market| {
        for call in [holder_call, spawning_call] {
            assert_error::<u64>(market.wait_for_reply(call), Status::TurnFailed, "divide by zero");
        }
    });
    assert_eq!(market.upgrade_vat(control, FIXTURE), Ok(()), "no task remains");
}

#[test]
fn panic_of_an_isolated_task_fails_no_call_that_wakes_it() {
    let Setup { mut market, probe, .. } = create_probe();
    market.call::<()>(probe, "set_locked", &(true,)).unwrap();
    let calls = [0, 2].map(|divisor| market.start_call(probe, "spawn_division", &(divisor, true)));
    assert_eq!(market.call(probe, "set_locked", &(false,)), Ok(()));
    let results = calls.map(|call| market.wait_for_reply::<u64>(call).map_err(|error| error.status()));
    assert_eq!(results, [Err(Status::TurnFailed), Ok(50)]);
}

#[test]
fn panic_after_a_shared_future_fails_only_its_own_call() {
    for divisors in [[2_u64, 0], [0, 2], [0, 0]] {
        let Setup { mut market, control, probe, .. } = create_probe();
        let calls = divisors.map(|divisor| market.start_call(probe, "divide_after_shared_sleep", &(divisor,)));
        for (call, divisor) in calls.into_iter().zip(divisors) {
            match market.wait_for_reply::<u64>(call) {
                result if divisor == 0 => assert_error(result, Status::TurnFailed, "divide by zero"),
                result => assert_eq!(result, Ok(50)),
            }
        }
        assert_eq!(market.upgrade_vat(control, FIXTURE), Ok(()), "no task remains");
    }
}

#[test]
fn failed_waiters_of_a_shared_future_delay_no_later_method() {
    let Setup { mut market, probe, .. } = create_probe();
    for _ in 0..20 {
        market.query::<()>(probe, "spawn_sleep_waiter");
        assert_error::<u64>(
            market.call(probe, "divide_after_shared_sleep", &(0,)),
            Status::TurnFailed,
            "divide by zero",
        );
        market.advance_time(Duration::from_secs(1));
    }
    market.start_call(probe, "panic_with_lock", &NoArguments);
    check_lock_waiters(&mut market, probe, &[0, 2], |market| market.advance_time(Duration::from_secs(2)));
}

#[test]
fn method_survives_thousands_of_continuations() {
    let Setup { mut market, probe, .. } = create_probe();
    let watch_call = market.start_call(probe, "watch_lock", &NoArguments);
    for _ in 0..3000 {
        market.start_call(probe, "panic_with_lock", &NoArguments);
        assert_error::<u64>(market.call(probe, "divide_with_lock", &(0,)), Status::TurnFailed, "divide by zero");
    }
    assert_eq!(market.poll_reply::<()>(watch_call), None);
}

#[test]
fn panic_of_a_woken_method_spares_the_method_that_woke_it() {
    let Setup { mut market, probe, .. } = create_probe();
    let holder_call = market.start_call(probe, "divide_with_lock", &(1, 1000));
    market.start_call(probe, "divide_with_lock", &(0,));
    assert_eq!(market.wait_for_reply(holder_call), Ok(100_u64), "the lock's holder fails");
}

#[test]
fn panic_of_a_mutex_waiter_spares_the_waiters_before_it() {
    let Setup { mut market, probe, .. } = create_probe();
    let mut run_waiters = |divisors: [u64; 5]| {
        market.start_call(probe, "divide_with_mutex", &(1, 1000));
        let calls = divisors.map(|divisor| market.start_call(probe, "divide_with_mutex", &(divisor,)));
        calls.map(|call| market.wait_for_reply::<u64>(call).map_err(|error| error.status()))
    };
    assert_eq!(run_waiters([2, 4, 5, 10, 20]), [50, 25, 20, 10, 5].map(Ok));
    let results = run_waiters([2, 4, 5, 0, 20]);
    assert_eq!(results[3..], [Err(Status::TurnFailed), Ok(5)]);
    assert_eq!(results[..3], [50, 25, 20].map(Ok), "the earlier waiters fail");
}

#[test]
fn panic_of_a_woken_method_spares_the_call_that_releases_its_lock() {
    let Setup { mut market, probe, .. } = create_probe();
    market.start_call(probe, "set_locked", &(true,));
    check_lock_waiters(&mut market, probe, &[2, 0, 4, 0, 5], |market| {
        assert_eq!(market.call(probe, "set_locked", &(false,)), Ok(()), "the call that releases the lock fails");
    });
}

fn check_reply_of_a_task_whose_drop_fails(is_spawned: bool) {
    let Setup { mut market, probe, .. } = create_probe();
    market.query::<()>(probe, "start_worker");
    assert_eq!(market.call(probe, "reply_after_divisor", &(2, is_spawned)), Ok(()));
    let call = market.start_call(probe, "reply_after_divisor", &(0, is_spawned));
    market.advance_time(Duration::from_secs(60));
    assert!(market.poll_reply::<()>(call).expect("the call is unanswered").is_err());
}

#[test]
fn reply_parameter_of_a_method_whose_drop_fails_is_answered() {
    check_reply_of_a_task_whose_drop_fails(false);
}

#[test]
fn reply_of_a_spawned_task_whose_drop_fails_is_answered() {
    check_reply_of_a_task_whose_drop_fails(true);
}

#[test]
fn panicking_destructor_fails_the_call_of_its_task() {
    let calls = [
        ("sleep_with_panicking_guard", false),
        ("reply_after_panicking_guard", false),
        ("reply_after_panicking_guard", true),
    ];
    let Setup { mut market, control, probe, .. } = create_probe();
    for (method, flag) in calls {
        assert_error::<()>(market.call(probe, method, &(flag,)), Status::Application, "the destructor has failed");
    }
    assert_eq!(market.upgrade_vat(control, FIXTURE), Ok(()), "no task remains");
}

#[test]
fn calls_that_wait_for_the_lock_of_a_leaked_task_fail() {
    let Setup { mut market, probe, .. } = create_probe();
    market.start_call(probe, "start_worker", &NoArguments);
    let leaked_call = market.start_call(probe, "sleep_with_panicking_guard", &(true,));
    let mut calls = Vec::from_iter((0..1500).map(|_| market.start_call(probe, "divide_with_lock", &(2,))));
    calls.push(market.start_call(probe, "spawn_division", &(2, true)));
    let sleeping_call = market.start_call(probe, "answer_replies", &(400_000,));
    assert_error::<()>(market.wait_for_reply(leaked_call), Status::Application, "the destructor has failed");
    for _ in 0..2 {
        market.advance_time(Duration::from_secs(25));
        assert_eq!(market.poll_reply::<u64>(calls[0]), None);
        market.crash_all_shards();
        market.advance_time(Duration::from_secs(45));
        for call in calls {
            assert_error::<u64>(market.poll_reply(call).expect("no call hangs"), Status::Application, "has panicked");
        }
        calls = vec![market.start_call(probe, "divide_with_lock", &(2,))];
    }
    assert_eq!(market.call(probe, "send_divisor", &(4,)), Ok(()));
    assert_eq!(market.query::<Vec<u64>>(probe, "list_quotients"), [25], "the worker has survived");
    market.advance_time(Duration::from_secs(300));
    assert_eq!(market.poll_reply(sleeping_call), Some(Ok(())));
}

#[test]
fn call_waits_for_a_lock_without_limit_if_no_task_has_leaked() {
    let Setup { mut market, probe, .. } = create_probe();
    market.start_call(probe, "divide_with_lock", &(1, 200_000));
    assert_eq!(market.call(probe, "divide_with_lock", &(2,)), Ok(50_u64));
}

/// See `journal/bugs/woken-task-panic-hangs.md`.
#[test]
#[should_panic(expected = "the lock stays held")]
fn known_issue_task_with_a_panicking_destructor_releases_its_lock() {
    let Setup { mut market, probe, .. } = create_probe();
    let result = market.call::<()>(probe, "sleep_with_panicking_guard", &(true,));
    assert_error(result, Status::Application, "the destructor has failed");
    let call = market.start_call(probe, "divide_with_lock", &(2,));
    market.advance_time(Duration::from_secs(60));
    assert_eq!(market.poll_reply(call), Some(Ok(50_u64)), "the lock stays held");
}

/// See `journal/task-turns.md`.
#[test]
#[should_panic(expected = "the task fails each call that wakes it")]
fn known_issue_spawned_task_that_always_panics_blocks_no_call_permanently() {
    let Setup { mut market, probe, .. } = create_probe();
    market.call::<()>(probe, "set_locked", &(true,)).unwrap();
    market.start_call(probe, "spawn_division", &(0, false));
    let is_released = (0..100).any(|_| {
        market.advance_time(Duration::from_secs(1));
        let result = market.call::<()>(probe, "set_locked", &(false,));
        result.map_err(|error| assert_error::<()>(Err(error), Status::TurnFailed, "divide by zero")).is_ok()
    });
    assert!(is_released, "the task fails each call that wakes it");
}

#[test]
fn methods_that_wake_each_other_endlessly_fail() {
    let Setup { mut market, probe, .. } = create_probe();
    market.set_quota("alice", "max_turn_fuel", 1_000_000);
    let calls = [(); 2].map(|()| market.start_call(probe, "wake_others", &(50,)));
    calls.into_iter().for_each(|call| assert_eq!(market.wait_for_reply(call), Ok(())));
    let calls = [(); 2].map(|()| market.start_call(probe, "wake_others", &(u64::MAX,)));
    assert!(market.query::<Vec<u64>>(probe, "list_quotients").is_empty());
    market.run_until_idle();
    let results = Vec::from_iter(calls.into_iter().filter_map(|call| market.poll_reply::<()>(call)));
    assert_eq!(results.len(), 1);
    assert_error(results[0].clone(), Status::TurnFailed, "wake each other exceeded max_fuel 1000000");
}

#[test]
fn long_chain_of_distinct_methods_does_not_share_one_turns_fuel() {
    let Setup { mut market, probe, .. } = create_probe();
    market.set_quota("alice", "max_turn_fuel", 200_000);
    market.start_call(probe, "divide_with_mutex", &(1, 1000));
    let calls = Vec::from_iter((0..1000).map(|_| market.start_call(probe, "divide_with_mutex", &(2,))));
    calls.into_iter().for_each(|call| assert_eq!(market.wait_for_reply(call), Ok(50_u64)));
}

#[test]
fn destructor_that_restarts_its_failing_task_excludes_no_call() {
    let Setup { mut market, probe, .. } = create_probe();
    assert_error::<()>(market.call(probe, "start_restart_loop", &NoArguments), Status::TurnFailed, "restarted task");
    assert_eq!(market.call(probe, "divide_with_lock", &(2,)), Ok(50_u64));
}

#[test]
fn method_that_restarts_its_failing_task_excludes_no_call() {
    let Setup { mut market, probe, .. } = create_probe();
    market.start_call(probe, "supervise_failing_task", &NoArguments);
    for _ in 0..3 {
        let call = market.start_call(probe, "list_quotients", &NoArguments);
        market.advance_time(Duration::from_secs(1));
        assert_eq!(market.poll_reply::<Vec<u64>>(call), Some(Ok(Vec::new())));
    }
}

#[test]
fn no_call_overtakes_a_woken_method_through_faults() -> Result {
    for seed in 0..4 {
        let mut harness = Harness::new(HarnessOptions { seed, faults: Faults::FREQUENT, ..HarnessOptions::default() });
        let home = harness.create_account("owner");
        let root = harness.spawn(home, FIXTURE, &(0,))?.root;
        let probe: Handle = harness.call(root, "create_probe", &NoArguments)?;
        let mut expected_quotients = Vec::new();
        for _ in 0..5 {
            harness.start_call(probe, "set_locked", &(true,));
            for divisor in (0..100_u64).map(|index| index % 20) {
                harness.start_call(probe, "divide_with_lock", &(divisor,));
                expected_quotients.extend(100_u64.checked_div(divisor));
            }
            harness.start_call(probe, "set_locked", &(false,));
            assert_eq!(harness.call::<Vec<u64>>(probe, "list_quotients", &NoArguments)?, expected_quotients);
        }
    }
    Ok(())
}

#[test]
fn woken_methods_need_no_timer_and_precede_later_calls() {
    let Setup { mut market, probe, .. } = create_probe();
    market.set_quota("alice", "max_timers", 1);
    market.start_call(probe, "answer_replies", &(1_000_000,));
    market.start_call(probe, "set_locked", &(true,));
    _ = [2, 4].map(|divisor| market.start_call(probe, "divide_with_lock", &(divisor,)));
    market.start_call(probe, "set_locked", &(false,));
    assert_eq!(market.query::<Vec<u64>>(probe, "list_quotients"), [50, 25]);
}

#[test]
fn failed_task_answers_more_callers_than_a_turn_can() {
    let Setup { mut market, control, probe, .. } = create_probe();
    let mut calls = store_replies(&mut market, probe, 2500);
    calls.push(market.start_call(probe, "answer_replies", &(1,)));
    calls.into_iter().for_each(|call| assert_error::<()>(market.wait_for_reply(call), Status::TurnFailed, "syscalls"));
    assert_eq!(market.upgrade_vat(control, FIXTURE), Ok(()));
}

#[test]
fn failed_task_frees_more_references_than_a_turn_can() {
    // The second count also exceeds the limit on the effects of one turn.
    for turn_count in [55, 600] {
        let Setup { mut market, control, probe, target } = create_probe();
        // The second call exceeds `max_references` if the first has leaked its references.
        for _ in 0..2 {
            let result = market.call::<()>(probe, "clone_references", &(target, turn_count));
            assert_error(result, Status::TurnFailed, "syscalls");
            let options = DrainOptions { timeout: Some(Duration::from_secs(60)), drop_tasks: false };
            assert_eq!(market.upgrade_vat_with_options(control, FIXTURE, options), Ok(()));
        }
    }
}

#[test]
fn upgrade_drops_a_task_with_more_callers_than_a_turn_can_answer() -> Result {
    let Setup { mut market, control, probe, .. } = create_probe();
    let mut calls = store_replies(&mut market, probe, 2500);
    calls.push(market.start_call(probe, "answer_replies", &(1_000_000,)));
    market.run_until_idle();
    market.upgrade_vat_with_options(control, FIXTURE, DrainOptions { timeout: None, drop_tasks: true })?;
    calls.into_iter().for_each(|call| assert_error::<()>(market.wait_for_reply(call), Status::Abandoned, ""));
    Ok(())
}

#[test]
fn upgrade_that_drops_many_tasks_keeps_references_and_replies() -> Result {
    // The SDK writes an empty chunk for each 64 tasks that it drops.
    for task_count in [63, 64, 200] {
        let Setup { mut market, control, probe, target } = create_probe();
        (0..task_count).for_each(|_| _ = market.start_call(probe, "answer_replies", &(1_000_000,)));
        market.call::<()>(probe, "share_target", &(target, 2))?;
        (0..2).try_for_each(|_| market.call(probe, "store_target", &(target,)))?;
        let calls = store_replies(&mut market, probe, 1);
        market.upgrade_vat_with_options(control, FIXTURE, DrainOptions { timeout: None, drop_tasks: true })?;
        for total in 1..=4 {
            assert_eq!(market.call(probe, "pop_target", &NoArguments), Ok(total), "task_count {task_count}");
        }
        market.call::<()>(probe, "answer_replies", &(0,))?;
        calls.into_iter().for_each(|call| assert_eq!(market.wait_for_reply(call), Ok(7)));
    }
    Ok(())
}

#[test]
fn upgrade_drops_tasks_whose_destructors_clone_references() -> Result {
    for task_count in [1, 64, 100] {
        let Setup { mut market, control, probe, target } = create_probe();
        // A later round exceeds this if slots leak.
        market.set_quota("alice", "max_references", 4 * task_count + 2);
        for round in 0..5 {
            let calls =
                Vec::from_iter((0..task_count).map(|_| market.start_call(probe, "store_target_on_drop", &(target,))));
            market.run_until_idle();
            market.upgrade_vat_with_options(control, FIXTURE, DrainOptions { timeout: None, drop_tasks: true })?;
            market.crash_all_shards();
            for (total, call) in (round * task_count + 1..).zip(calls) {
                assert_error::<()>(market.wait_for_reply(call), Status::Abandoned, "");
                assert_eq!(market.query::<u64>(probe, "pop_target"), total);
            }
        }
    }
    Ok(())
}

#[test]
fn export_that_clones_a_reference_fails_and_changes_nothing() -> Result {
    let Setup { mut market, control, probe, target } = create_probe();
    market.call::<()>(probe, "store_target", &(target,))?;
    market.query::<()>(probe, "enable_export_clones");
    assert_error(market.upgrade_vat(control, FIXTURE), Status::TurnFailed, "export");
    assert_eq!(market.query::<u64>(probe, "pop_target"), 1);
    Ok(())
}
