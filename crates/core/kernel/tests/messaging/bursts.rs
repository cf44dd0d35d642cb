//! Clients that follow the cluster's advice, and offer more calls than the shards can run. See `journal/overload.md`.

use std::time::Duration;

use kenvat_harness::{Cluster, Handle, Harness, HarnessOptions, NoArguments, PendingCall, ShardId, Status, Timing};

use crate::support::{Counts, spawn_checker};

const SHARD_COUNT: usize = 4;
/// The calls that a shard runs per millisecond. Each takes two messages.
const CAPACITY: usize = 10;
const TIMING: Timing =
    Timing { message_time: Duration::from_micros(50), time_per_million_fuel: Duration::ZERO, ..Timing::FLEET };
const NORMAL_RATES: [usize; SHARD_COUNT] = [CAPACITY / 3; SHARD_COUNT];
const BURST_RATES: [usize; SHARD_COUNT] = [4 * CAPACITY; SHARD_COUNT];

/// What has happened to the busy account in one second.
#[derive(Debug, Default)]
struct Outcomes {
    completed_count: usize,
    /// By shard, the milliseconds in which the client has refused its calls.
    throttled_ms: [usize; SHARD_COUNT],
    /// The milliseconds in which it has refused those of some shards, but not of all.
    split_ms: usize,
    unanswered_count: usize,
}

struct Clients {
    harness: Harness,
    /// A contract of the busy account on each shard, in a session on that shard.
    targets: Vec<Handle>,
    /// Other accounts' contracts, whose calls keep all channels in use.
    light_targets: Vec<Handle>,
    pending_calls: Vec<PendingCall>,
    light_calls: Vec<PendingCall>,
}

impl Clients {
    fn new() -> Self {
        let shard_count = SHARD_COUNT as u32;
        let mut options = HarnessOptions { shard_count, is_compiled: true, ..HarnessOptions::default() };
        // It stands for the time limit of a real slice.
        options.kernel.max_batch_bytes = 64 << 10;
        let mut harness = Harness::new(options);
        let home = harness.create_account("busy");
        let targets = Vec::from_iter((1..=shard_count).map(|shard| {
            let checker = spawn_checker(&mut harness, home, shard).root;
            harness.export_token(home, checker).and_then(|token| harness.open_session(token)).unwrap()
        }));
        let mut light_targets = Vec::new();
        for index in 0..shard_count {
            let home = harness.create_account(&format!("light-{index}"));
            light_targets.extend((1..=shard_count).map(|shard| spawn_checker(&mut harness, home, shard).root));
        }
        harness.cluster().set_timing(TIMING);
        Self { harness, targets, light_targets, pending_calls: Vec::new(), light_calls: Vec::new() }
    }

    /// Offers `rates` calls per millisecond, and passes each millisecond to `inject_fault`. Panics if a shard refuses a call, or
    /// if a light account is throttled.
    fn run_second_with_fault(
        &mut self,
        rates: [usize; SHARD_COUNT],
        mut inject_fault: impl FnMut(&mut Cluster, usize),
    ) -> Outcomes {
        let (Self { harness, targets, light_targets, pending_calls, light_calls }, mut outcomes) =
            (self, Outcomes::default());
        for time_ms in 0..1_000 {
            inject_fault(harness.cluster(), time_ms);
            let mut throttled_count = 0;
            for (index, &target) in targets.iter().enumerate() {
                if harness.is_throttled(target) {
                    outcomes.throttled_ms[index] += 1;
                    throttled_count += 1;
                } else {
                    pending_calls
                        .extend((0..rates[index]).map(|_| harness.start_call(target, "get_counts", &NoArguments)));
                }
            }
            outcomes.split_ms += usize::from((1..SHARD_COUNT).contains(&throttled_count));
            let light_target = light_targets[time_ms % light_targets.len()];
            assert!(!harness.is_throttled(light_target), "a light account is throttled");
            light_calls.push(harness.start_call(light_target, "get_counts", &NoArguments));
            harness.advance_time(Duration::from_millis(1));
        }
        let call_count = pending_calls.len();
        for calls in [&mut *pending_calls, light_calls] {
            calls.retain(|&call| {
                harness.poll_reply::<Counts>(call).map(|result| result.expect("no shard refuses a call")).is_none()
            });
        }
        (outcomes.completed_count, outcomes.unanswered_count) = (call_count - pending_calls.len(), pending_calls.len());
        println!("{outcomes:?}");
        assert_eq!(harness.cluster().sum_metric("dropped_requests_total"), 0);
        outcomes
    }

    fn run_second(&mut self, rates: [usize; SHARD_COUNT]) -> Outcomes {
        self.run_second_with_fault(rates, |_, _| {})
    }

    /// Runs the normal load for two seconds, in the second of which nothing may be refused or be left waiting.
    fn assert_recovery(&mut self) {
        self.run_second(NORMAL_RATES);
        let outcomes = self.run_second(NORMAL_RATES);
        assert_eq!(outcomes.throttled_ms, [0; SHARD_COUNT], "calls are refused a second after the burst");
        assert!(outcomes.unanswered_count < 100 * NORMAL_RATES.iter().sum::<usize>(), "{outcomes:?}");
    }
}

#[test]
fn burst_of_one_account_is_refused_by_its_client_at_all_shards_alike_and_ends_at_once() {
    let mut clients = Clients::new();
    clients.run_second(NORMAL_RATES);
    for second in 0..5 {
        let outcomes = clients.run_second(BURST_RATES);
        if second > 0 {
            assert!(outcomes.completed_count > 850 * CAPACITY * SHARD_COUNT, "{outcomes:?}");
        }
        assert!(second < 3 || outcomes.split_ms < 20, "{outcomes:?}");
    }
    clients.assert_recovery();
}

fn run_burst_with_fault(inject_fault: impl FnMut(&mut Cluster, usize)) {
    let mut clients = Clients::new();
    for rates in [NORMAL_RATES, BURST_RATES, BURST_RATES] {
        clients.run_second(rates);
    }
    clients.run_second_with_fault(BURST_RATES, inject_fault);
    clients.run_second(BURST_RATES);
    clients.assert_recovery();
}

fn pause_commits(cluster: &mut Cluster, time_ms: usize) {
    cluster.shard_ids().for_each(|shard| cluster.set_commits_paused(shard, time_ms < 900));
}

#[test]
fn pause_of_all_commits_does_not_end_the_shedding_of_a_burst() {
    run_burst_with_fault(pause_commits);
}

#[test]
fn failover_does_not_end_the_shedding_of_a_burst() {
    run_burst_with_fault(|cluster, time_ms| match time_ms {
        0 => cluster.stop_shard(ShardId(2)),
        400 => cluster.start_shard(ShardId(2)),
        _ => {}
    });
}

/// They wait for 200 ms at every shard.
#[test]
fn client_that_keeps_many_calls_in_flight_is_not_throttled() {
    let Clients { mut harness, targets, light_targets, .. } = Clients::new();
    let mut calls = [(); SHARD_COUNT].map(|()| std::collections::VecDeque::new());
    for time_ms in 0..3_000 {
        for (calls, &target) in calls.iter_mut().zip(&targets) {
            assert!(!harness.is_throttled(target), "the client is throttled at {time_ms} ms");
            while calls
                .pop_front_if(|&mut call| harness.poll_reply::<Counts>(call).map(Result::unwrap).is_some())
                .is_some()
            {}
            calls.resize_with(250 * CAPACITY, || harness.start_call(target, "get_counts", &NoArguments));
        }
        harness.start_call(light_targets[time_ms % light_targets.len()], "get_counts", &NoArguments);
        harness.advance_time(Duration::from_millis(1));
    }
}

#[test]
fn short_backlog_of_one_shard_waits() {
    let mut clients = Clients::new();
    let mut rates = NORMAL_RATES;
    rates[1] = 2 * CAPACITY;
    for rates in [NORMAL_RATES, rates, NORMAL_RATES, NORMAL_RATES] {
        assert_eq!(clients.run_second(rates).throttled_ms, [0; SHARD_COUNT]);
    }
}

#[test]
fn lasting_overload_of_one_shard_is_refused_by_its_client_for_that_shard_only() {
    let mut clients = Clients::new();
    let mut rates = NORMAL_RATES;
    rates[1] = 4 * CAPACITY;
    let outcomes = [(); 5].map(|()| clients.run_second(rates));
    let Outcomes { throttled_ms: [0, 650..=850, 0, 0], unanswered_count, .. } = outcomes[4] else {
        panic!("{:?}", outcomes[4])
    };
    assert!(unanswered_count < 3_000 * CAPACITY, "{unanswered_count} calls wait");
}

/// Returns how many of the cancels that a second session sends beside the flood of `start_call` are not answered in 20 ms.
fn count_late_cancels(mut start_call: impl FnMut(&mut Harness, Handle)) -> usize {
    let mut options = HarnessOptions { shard_count: 1, ..HarnessOptions::default() };
    options.kernel.vats.slice_fuel = 1;
    let mut harness = Harness::new(options);
    let home = harness.create_account("alice");
    let [flooded_root, root] = [(); 2].map(|()| {
        let checker = spawn_checker(&mut harness, home, 1).root;
        harness.export_token(home, checker).and_then(|token| harness.open_session(token)).unwrap()
    });
    let mut is_late = || {
        let cancel = harness.start_urgent_call(root, "get_counts", &NoArguments);
        for _ in 0..20 {
            (0..300).for_each(|_| start_call(&mut harness, flooded_root));
            harness.advance_time(Duration::from_millis(1));
        }
        harness.poll_reply::<Counts>(cancel).map(Result::unwrap).is_none()
    };
    (0..20).filter(|_| is_late()).count()
}

#[test]
fn cancel_passes_when_invalid_commands_have_used_up_the_budget_of_its_account() {
    let start_call =
        |harness: &mut Harness, root| _ = harness.start_call(Handle { value: 999, ..root }, "get", &NoArguments);
    assert_eq!(count_late_cancels(start_call), 0);
}

/// More refusals than the budget for invalid commands covers.
#[test]
fn cancel_is_answered_at_once_behind_calls_that_overload_refuses() {
    let mut options = HarnessOptions { shard_count: 1, ..HarnessOptions::default() };
    options.kernel.vats.slice_fuel = 1;
    let mut harness = Harness::new(options);
    let home = harness.create_account("alice");
    let [flooded_checker, checker] = [(); 2].map(|()| spawn_checker(&mut harness, home, 1).root);
    let mut last_call = None;
    for _ in 0..500 {
        (0..300).for_each(|_| last_call = Some(harness.start_call(flooded_checker, "get_counts", &NoArguments)));
        harness.advance_time(Duration::from_millis(1));
    }
    let cancel = harness.start_urgent_call(checker, "get_counts", &NoArguments);
    harness.advance_time(Duration::from_millis(100));
    let refused_count = harness.cluster().sum_metric("overloaded_calls_total");
    harness.poll_reply::<Counts>(cancel).expect("the cancel is answered within 100 ms").unwrap();
    assert!(refused_count > 100_000, "only {refused_count} calls were refused");
    let last_result = harness.poll_reply::<Counts>(last_call.unwrap());
    assert!(last_result.is_none_or(|result| result.unwrap_err().status() == Status::Overloaded));
}
