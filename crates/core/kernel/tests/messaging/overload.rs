//! Admission control. A small fuel slice gives each shard a fixed capacity in virtual time.

use std::time::Duration;

use kenvat_harness::interface::{Amount, ByteString, LedgerOptions, OverloadCause, Supply};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, ShardId, Status, Timing, create_own_handle};
use kenvat_protocol::session::SessionResponse;

use crate::support::{Counts, assert_error, create_map, get_counts, set_quota, spawn_checker};

fn create_slow_harness(slice_fuel: u64) -> Harness {
    let mut options = HarnessOptions { shard_count: 10, ..HarnessOptions::default() };
    options.kernel.vats.slice_fuel = slice_fuel;
    Harness::new(options)
}

fn get_metric(harness: &mut Harness, shard: u32, name: &str) -> u64 {
    harness.cluster().get_statuses().find(|status| status.shard.0 == shard).unwrap().metrics[name]
}

#[test]
fn overloaded_vat_keeps_its_throughput_and_serves_light_accounts() {
    let mut harness = create_slow_harness(100_000);
    let (home, light_home) = (harness.create_account("heavy"), harness.create_account("light"));
    let receiver = spawn_checker(&mut harness, home, 1).root;
    let light_receiver = harness.share_reference(receiver, light_home).unwrap();
    let senders: Vec<Handle> = (3..=10).map(|shard| spawn_checker(&mut harness, home, shard).root).collect();

    let (mut turn_counts, mut max_backlog, mut offered_count) = (Vec::new(), 0, 0);
    for _ in 0..8 {
        let start_turn_count = get_metric(&mut harness, 1, "turns_total");
        let light_call = harness.start_call(light_receiver, "get_counts", &NoArguments);
        for step in 0..100 {
            for (stream, &sender) in senders.iter().enumerate() {
                harness.start_call(sender, "send_messages", &(receiver, stream, 200));
                offered_count += 200;
            }
            harness.advance_time(Duration::from_millis(5));
            max_backlog = max_backlog.max(harness.cluster().sum_metric("runnable_messages"));
            if step == 4 {
                harness.poll_reply::<Counts>(light_call).expect("the light account does not queue").unwrap();
            }
        }
        turn_counts.push(get_metric(&mut harness, 1, "turns_total") - start_turn_count);
    }
    println!("offered {offered_count}, turns per 500 ms {turn_counts:?}, largest backlog {max_backlog}");
    assert!(offered_count > 4 * turn_counts.iter().sum::<u64>());
    assert!(turn_counts.iter().min().unwrap() * 10 > turn_counts.iter().max().unwrap() * 9);
    assert!(max_backlog < 60_000);

    harness.run_until_idle();
    let received_count = senders.iter().map(|&sender| get_counts(&mut harness, sender).sent_count).sum();
    assert_eq!(get_counts(&mut harness, receiver), Counts { sent_count: 0, received_count, violation_count: 0 });
    assert_eq!(harness.call(senders[0], "send_messages", &(receiver, 0, 10)), Ok(10));
}

#[test]
fn client_calls_are_refused_for_the_account_that_fills_a_shard() {
    let mut harness = create_slow_harness(100_000);
    let (home, light_home) = (harness.create_account("alice"), harness.create_account("light"));
    let shard = harness.get_vat_id(home).shard().0;
    set_quota(&mut harness, "max_queued_messages", 500);
    let checkers: Vec<Handle> = (0..50).map(|_| spawn_checker(&mut harness, home, shard).root).collect();
    let light_checker = spawn_checker(&mut harness, light_home, shard).root;
    let light_token = harness.export_token(light_home, light_checker).unwrap();
    let light_root = harness.open_session(light_token).unwrap();
    let start_turn_count = harness.cluster().sum_metric("turns_total");

    let (mut calls, mut light_calls) = (Vec::new(), Vec::new());
    for _ in 0..50 {
        calls.extend(
            checkers.repeat(8).into_iter().map(|checker| harness.start_call(checker, "get_counts", &NoArguments)),
        );
        light_calls.push(harness.start_call(light_root, "get_counts", &NoArguments));
        harness.advance_time(Duration::from_millis(1));
        assert!(harness.cluster().sum_metric("runnable_messages") < 1000);
    }
    light_calls.into_iter().for_each(|call| _ = harness.wait_for_reply::<Counts>(call).unwrap());
    let errors: Vec<_> = calls.iter().filter_map(|&call| harness.wait_for_reply::<Counts>(call).err()).collect();
    assert!(errors.len() > calls.len() / 2 && errors.iter().all(|error| error.status() == Status::Overloaded));
    let turn_count = harness.cluster().sum_metric("turns_total") - start_turn_count;
    assert_eq!(turn_count as usize, calls.len() - errors.len() + 50, "a refused call has no effect");
}

#[test]
fn congested_ledger_still_takes_urgent_calls() {
    let mut harness = create_slow_harness(1);
    let home = harness.create_account("alice");
    let mint = harness.create_ledger(home, &LedgerOptions::<Handle>::new("coin", Supply::Units(1))).unwrap();
    let purse: Handle = harness.call(mint, "get_treasury", &NoArguments).unwrap();
    for _ in 0..1_000 {
        if harness.cluster().sum_metric("overloaded_calls_total") == 0 {
            (0..500).for_each(|_| _ = harness.start_call(purse, "get_balance", &NoArguments));
            harness.advance_time(Duration::from_millis(1));
        }
    }
    let cancel_call = harness.start_urgent_call(purse, "cancel_offer", &(1,));
    let ordinary_cancel_call = harness.start_call(purse, "cancel_offer", &(1,));
    let error = harness.call::<Amount>(purse, "get_balance", &NoArguments).unwrap_err();
    assert_eq!(error.overload_cause(), Some(OverloadCause::OverRate));
    assert_error(harness.wait_for_reply::<()>(ordinary_cancel_call), Status::Overloaded, "retry");
    assert_eq!(harness.wait_for_reply::<()>(cancel_call), Ok(()));
}

#[test]
fn congested_contract_still_takes_its_clients_urgent_calls() {
    let mut harness = create_slow_harness(1);
    let home = harness.create_account("alice");
    let shard = harness.get_vat_id(home).shard().0;
    let checker = spawn_checker(&mut harness, home, shard).root;
    (0..30_000).for_each(|_| _ = harness.start_call(checker, "get_counts", &NoArguments));
    let calls = [
        harness.start_call(checker, "cancel", &NoArguments),
        harness.start_urgent_call(checker, "cancel", &NoArguments),
    ];
    let statuses = calls.map(|call| harness.wait_for_reply::<()>(call).unwrap_err().status());
    assert_eq!(statuses, [Status::Overloaded, Status::UnknownMethod], "only the urgent call reaches the contract");
}

#[test]
fn flood_of_modules_to_one_shard_is_refused_at_the_home() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let module = ByteString(vec![0; 4 << 20]);
    let mut spawn_on_shard = |shard: u32| {
        harness.call::<()>(home, "spawn", &(create_map([("code", &module), ("shard", &shard)]),)).unwrap_err().status()
    };
    assert!((0..40).any(|_| spawn_on_shard(3) == Status::Overloaded));
    assert_ne!(spawn_on_shard(1), Status::Overloaded);
}

/// No stop covers a load that is spread over many vats and accounts, so it would all be written to inboxes.
#[test]
fn spread_overload_waits_outside_the_inboxes_and_is_refused_at_the_entry() {
    let mut harness = create_slow_harness(100_000);
    let mut pairs = Vec::new();
    for index in 0..3 * 92 {
        let home = harness.create_account(&format!("account-{index}"));
        // A worker sheds calls only if most of its receivers are overloaded.
        let shard = harness.get_vat_id(home).shard().0;
        if shard > 3 {
            pairs.push([shard, 1 + index % 3].map(|shard| spawn_checker(&mut harness, home, shard).root));
        }
    }
    let mut calls = Vec::new();
    for _ in 0..100 {
        for &[sender, receiver] in &pairs {
            calls.push(harness.start_call(sender, "send_messages", &(receiver, 0, 40)));
        }
        harness.advance_time(Duration::from_millis(10));
        let message_count = get_metric(&mut harness, 1, "inbox_messages");
        assert!(message_count < 5_000, "{message_count} messages are in inboxes");
    }
    let results: Vec<_> = calls.into_iter().map(|call| harness.wait_for_reply::<u64>(call)).collect();
    assert!(results.iter().any(|result| result.as_ref().is_err_and(|error| error.status() == Status::Overloaded)));
    assert!(results.iter().flatten().all(|&sent_count| sent_count == 40), "admitted work is not refused later");

    harness.run_until_idle();
    harness.advance_time(Duration::from_secs(1));
    let [sender, receiver] = pairs[0];
    assert_eq!(harness.call(sender, "send_messages", &(receiver, 0, 40)), Ok(40));
}

#[test]
fn spread_overload_of_calls_that_send_nothing_is_refused_before_requests_are_dropped() {
    let mut harness = create_slow_harness(1);
    let mut checkers = Vec::new();
    for index in 0..64 {
        let home = harness.create_account(&format!("account-{index}"));
        let checker = spawn_checker(&mut harness, home, 1).root;
        let token = harness.export_token(home, checker).unwrap();
        checkers.push(harness.open_session(token).unwrap());
    }
    for _ in 0..300 {
        checkers.repeat(4).into_iter().for_each(|checker| _ = harness.start_call(checker, "get_counts", &NoArguments));
        harness.advance_time(Duration::from_millis(5));
    }
    let refused_count = get_metric(&mut harness, 1, "overloaded_calls_total");
    assert!(refused_count > 10_000, "{refused_count} calls were refused");
    assert_eq!(get_metric(&mut harness, 1, "dropped_requests_total"), 0);
}

#[test]
fn advice_reveals_no_uncommitted_reply() {
    let mut options = HarnessOptions { shard_count: 10, ..HarnessOptions::default() };
    // The account's messages then wait for their windows.
    (options.kernel.vats.slice_fuel, options.kernel.receive_credit_bytes) = (100_000, 8 << 10);
    let mut harness = Harness::new(options);
    let home = harness.create_account("alice");
    let shard = harness.get_vat_id(home).shard();
    let sender = spawn_checker(&mut harness, home, shard.0).root;
    let receiver_shards = [0, 1, 2].map(|offset| ShardId((shard.0 + offset) % 10 + 1));
    let receivers = receiver_shards.map(|shard| spawn_checker(&mut harness, home, shard.0).root);
    for (stream, receiver) in (0..3).zip(receivers).cycle().take(1_000) {
        harness.start_call(sender, "send_messages", &(receiver, stream, 100));
    }
    harness.advance_time(Duration::from_millis(30));
    for paused_shards in [&receiver_shards[..], &[shard]] {
        paused_shards.iter().for_each(|&shard| harness.cluster().set_commits_paused(shard, true));
        harness.advance_time(Duration::from_millis(20));
    }

    let turn_count = get_metric(&mut harness, shard.0, "turns_total");
    let run_cluster = |harness: &mut Harness, duration_ms| {
        let deadline = harness.cluster().clock().now + Duration::from_millis(duration_ms);
        while harness.cluster().clock().now < deadline {
            harness.cluster().run_step(deadline);
        }
        Vec::from_iter(std::iter::from_fn(|| harness.cluster().poll_response()))
    };
    assert_eq!(run_cluster(&mut harness, 300), []);
    assert!(get_metric(&mut harness, shard.0, "turns_total") > turn_count, "no turn has replied");
    harness.cluster().set_commits_paused(shard, false);
    let has_advice =
        run_cluster(&mut harness, 10).iter().any(|response| matches!(response, SessionResponse::Throttled { .. }));
    assert!(has_advice, "no reply has caused advice");
}

/// Such turns keep a shard behind without any input, and each sends a message that the same slice delivers.
#[test]
fn shard_that_is_behind_takes_input_while_timers_send_to_its_sessions() {
    let mut options = HarnessOptions { shard_count: 1, ..HarnessOptions::default() };
    options.kernel.vats.slice_fuel = 100_000;
    let mut harness = Harness::new(options);
    let light_home = harness.create_account("light");
    let checker = spawn_checker(&mut harness, light_home, 1).root;
    let module = wat::parse_str(include_str!("timer_sender.wat")).unwrap();
    let homes = Vec::from_iter((0..64).map(|index| harness.create_account(&format!("account-{index}"))));
    let senders = Vec::from_iter(homes.iter().map(|&home| harness.spawn(home, &module, &NoArguments).unwrap().root));
    for sender in senders {
        harness.start_call(sender, "start_timer", &(create_own_handle(1),));
    }
    harness.advance_time(Duration::from_millis(50));

    let call = harness.start_call(checker, "get_counts", &NoArguments);
    harness.advance_time(Duration::from_millis(50));
    harness.poll_reply::<Counts>(call).expect("the shard has delivered get_counts within 50 ms").unwrap();
    for home in homes {
        assert!(harness.poll_message(home).is_some(), "no timer has sent to the session of {home:?}");
    }
}

#[test]
fn new_leader_runs_the_backlog_of_its_outage_in_short_slices() {
    let mut harness = Harness::new(HarnessOptions { shard_count: 2, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    let [sender, receiver] = [1, 2].map(|shard| spawn_checker(&mut harness, home, shard).root);
    harness.cluster().set_commits_paused(ShardId(1), true);
    (0..40).for_each(|_| _ = harness.start_call(sender, "send_messages", &(receiver, 0, 25)));
    harness.advance_time(Duration::from_millis(50));
    harness.cluster().stop_shard(ShardId(2));
    harness.cluster().set_commits_paused(ShardId(1), false);
    harness.advance_time(Duration::from_millis(500));
    harness.cluster().start_shard(ShardId(2));

    let (mut turn_count, deadline) = (0, harness.cluster().clock().now + Duration::from_secs(1));
    while turn_count < 1_000 {
        assert!(harness.cluster().clock().now < deadline, "only {turn_count} turns have run");
        harness.cluster().run_step(deadline);
        let previous_count = std::mem::replace(&mut turn_count, get_metric(&mut harness, 2, "turns_total"));
        assert!(turn_count - previous_count <= 160, "one slice ran turns {previous_count} to {turn_count}");
    }
}

/// For 4 s, an honest account sends `honest_count` messages per 200 ms from shard 2 to shard 1, and each of `flood_count`
/// others 100. The channel has the credit of one among a hundred.
fn assert_no_honest_call_is_refused(honest_count: u64, flood_count: usize, commit_latency: Duration) {
    let mut options = HarnessOptions { shard_count: 10, ..HarnessOptions::default() };
    options.kernel.receive_credit_bytes /= 100;
    let mut harness = Harness::new(options);
    let pairs = Vec::from_iter((0..=flood_count).map(|index| {
        let home = harness.create_account(&format!("account-{index}"));
        [2, 1].map(|shard| spawn_checker(&mut harness, home, shard).root)
    }));
    let [honest_sender, honest_receiver] = pairs[0];
    harness.cluster().set_timing(Timing { commit_latency, ..Timing::FLEET });
    let calls = [(); 20].map(|()| {
        for &[sender, receiver] in &pairs[1..] {
            harness.start_call(sender, "send_messages", &(receiver, 0, 100));
        }
        harness.advance_time(Duration::from_millis(200));
        harness.start_call(honest_sender, "send_messages", &(honest_receiver, 0, honest_count))
    });
    let refused_count = calls.into_iter().filter(|&call| harness.wait_for_reply(call) != Ok(honest_count)).count();
    assert!(refused_count == 0, "{refused_count} honest calls were refused");
}

#[test]
fn backlog_of_a_channel_refuses_the_floods_before_a_light_account() {
    assert_no_honest_call_is_refused(1, 200, Timing::FLEET.commit_latency);
}

#[test]
fn backlog_of_many_floods_refuses_no_light_account() {
    assert_no_honest_call_is_refused(1, 600, Timing::FLEET.commit_latency);
}

#[test]
fn busy_account_alone_is_not_refused_with_usual_commits() {
    assert_no_honest_call_is_refused(100, 0, Timing::FLEET.commit_latency);
}

/// As when a backup slows a shared disk for many seconds.
#[test]
fn lasting_slow_commits_get_no_call_refused() {
    assert_no_honest_call_is_refused(100, 0, 15 * Timing::FLEET.commit_latency);
}

/// Each session needs one contract, and the contracts are spread evenly. See `journal/where-the-time-goes.md`.
#[test]
#[should_panic(expected = "the home shard does most of the work")]
fn known_issue_sessions_of_one_account_get_their_references_from_many_shards() {
    const SHARD_COUNT: u32 = 10;
    let mut harness = Harness::new(HarnessOptions { shard_count: SHARD_COUNT, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    let names = Vec::from_iter((1..=SHARD_COUNT).map(|shard| {
        let (name, checker) = (format!("checker-{shard}"), spawn_checker(&mut harness, home, shard).root);
        harness.call::<()>(home, "set_reference", &(&name, checker)).unwrap();
        name
    }));
    let (token, home_shard) = (harness.export_token(home, home).unwrap(), harness.get_vat_id(home).shard().0);
    let measure_work_ns = |harness: &mut Harness| {
        let name = "built_in_work_ns_total";
        [get_metric(harness, home_shard, name), harness.cluster().sum_metric(name)]
    };
    let initial_work_ns = measure_work_ns(&mut harness);
    for name in names.iter().cycle().take(200) {
        let root = harness.open_session(token).unwrap();
        harness.call::<Handle>(root, "get_reference", &(name,)).unwrap();
    }
    let work_ns = measure_work_ns(&mut harness);
    let [home_ns, total_ns] = [0, 1].map(|index| work_ns[index] - initial_work_ns[index]);
    assert!(2 * home_ns <= total_ns, "the home shard does most of the work: {home_ns} of {total_ns} ns");
}

/// Most calls stay on their shard, so only the request queues grow. See `journal/bugs/burst-outlasts-its-end.md`.
#[test]
fn clients_are_throttled_before_their_requests_have_waited_too_long() {
    const SHARD_COUNT: u32 = 4;
    let mut options = HarnessOptions { shard_count: SHARD_COUNT, ..HarnessOptions::default() };
    options.kernel.vats.slice_fuel = 1;
    let mut harness = Harness::new(options);
    let (mut local_checkers, mut remote_checkers) = (Vec::new(), Vec::new());
    for index in 0..64 {
        let home = harness.create_account(&format!("account-{index}"));
        let shard = harness.get_vat_id(home).shard().0;
        // A shard learns the pressure of the others only from the channels that it uses.
        let remote_shard = (shard + index / SHARD_COUNT % (SHARD_COUNT - 1)) % SHARD_COUNT + 1;
        local_checkers.push(spawn_checker(&mut harness, home, shard).root);
        remote_checkers.push(spawn_checker(&mut harness, home, remote_shard).root);
    }
    let checkers = [remote_checkers, local_checkers.repeat(60)].concat();
    for step in 0..120 {
        if checkers.iter().any(|&checker| harness.is_throttled(checker)) {
            return;
        }
        checkers.iter().for_each(|&checker| _ = harness.start_call(checker, "get_counts", &NoArguments));
        harness.advance_time(Duration::from_millis(10));
        let refused_count = harness.cluster().sum_metric("overloaded_calls_total");
        assert!(refused_count == 0, "no client was throttled, but step {step} has refused {refused_count} calls");
    }
    panic!("the burst does not exceed the cluster's capacity");
}
