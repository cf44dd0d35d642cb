use kenvat_protocol::WorkerId;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

fn create_clock() -> RoundClock {
    RoundClock { lengths: 5 * MILLISECOND..=20 * MILLISECOND, ..RoundClock::default() }
}

/// Plans once a second for 20 s from `start_s`, with one worker for each of `commit_delays_us`. Returns the last round.
fn plan_rounds(clock: &mut RoundClock, start_s: u64, commit_delays_us: &[u32], hop_us: u32) -> Round {
    let (mut planner, mut now) = (RoundPlanner::default(), Timestamp::ZERO);
    for second in start_s..start_s + 20 {
        now = Timestamp(second * 1_000_000);
        for (index, &commit_us) in (0..).zip(commit_delays_us) {
            planner.record_delays(WorkerId(index), RoundDelays { commit_us, hop_us });
        }
        let get_start = |round: Round| round.end.0 - round.length.as_micros() as u64;
        let expected_start = get_start(clock.get_round(now));
        planner.update_plan(clock, 2, now);
        let round = clock.get_round(Timestamp(expected_start));
        assert_eq!(get_start(round), expected_start, "a new plan keeps the start of the round");
    }
    clock.get_round(now)
}

#[test]
fn length_follows_the_median_worker_within_the_limits() {
    let mut clock = create_clock();
    for (index, (commit_delays_us, hop_us, expected_ms)) in (0..).zip([
        (&[3_000, 4_000, 900_000][..], 3_000, 14),
        (&[1_000, 1_000], 2_000, 7),
        (&[100], 100, 5),
        (&[u32::MAX], u32::MAX, 20),
        (&[], 0, 20),
    ]) {
        let round = plan_rounds(&mut clock, 1 + index * 20, commit_delays_us, hop_us);
        assert!(round.length.abs_diff(expected_ms * MILLISECOND) < MILLISECOND / 100, "{round:?}");
        assert!(round.hop_time <= round.length / 2);
    }
}

#[test]
fn workers_agree_on_the_round_to_within_the_shortest_delay() {
    let (mut leader, mut restarted) = (create_clock(), create_clock());
    let old_stamp = leader.create_stamp(Timestamp(1));
    plan_rounds(&mut leader, 1, &[4_000], 3_000);
    let difference_us = 77_777_777;
    for (sent_us, delay_us) in [(80_000_000, 5_000), (80_010_000, 300), (80_020_000, 9_000)] {
        let arrival = Timestamp(sent_us + delay_us - difference_us);
        restarted.handle_stamp(leader.create_stamp(Timestamp(sent_us)), true, arrival);
        leader.handle_stamp(restarted.create_stamp(arrival), true, Timestamp(sent_us + 2 * delay_us));
        restarted.handle_stamp(old_stamp, false, arrival);
    }
    let expected_round = leader.get_round(Timestamp(90_000_000));
    let round = restarted.get_round(Timestamp(90_000_300 - difference_us));
    assert_eq!(Round { end: Timestamp(round.end.0 + difference_us - 300), ..round }, expected_round);
    assert_eq!(leader.offset_us, 0, "an exchange of frames does not advance the latest clock");
}

#[test]
fn reports_mean_delays_only_when_busy_and_limits_a_stall() {
    let mut clock = create_clock();
    clock.record_commit(MILLISECOND);
    assert_eq!(clock.take_delays(), None);
    (0..19).for_each(|_| clock.record_commit(MILLISECOND));
    clock.record_commit(Duration::from_secs(9));
    clock.handle_stamp(clock.create_stamp(Timestamp(1_000)), true, Timestamp(1_700));
    assert_eq!(clock.take_delays(), Some(RoundDelays { commit_us: 1_950, hop_us: 700 }));
}

#[test]
fn hop_metrics_include_a_stall_and_survive_a_report() {
    let mut clock = create_clock();
    clock.handle_stamp(clock.create_stamp(Timestamp(1_000)), true, Timestamp(1_700));
    clock.take_delays();
    clock.handle_stamp(clock.create_stamp(Timestamp(2_000)), true, Timestamp(502_000));
    clock.handle_stamp(clock.create_stamp(Timestamp(600_000)), false, Timestamp(700_000));
    let mut metrics = Metrics::new();
    clock.collect_metrics(&mut metrics);
    assert_eq!(metrics.get_value(Metric::HopsTotal), 2);
    assert_eq!(metrics.get_value(Metric::HopDelayMicrosecondsTotal), 500_700);
}

#[test]
fn any_stamp_leaves_a_round_within_the_limits() {
    for value in [0, u64::MAX] {
        let (mut clock, now) = (create_clock(), Timestamp(123_456));
        let plan = RoundPlan { origin_us: value, length_us: value as u32, hop_us: value as u32 };
        clock.handle_stamp(RoundStamp { time_us: !value, plan }, true, now);
        let round = clock.get_round(now);
        assert!(clock.lengths.contains(&round.length) && now < round.end && round.end <= now + round.length);
    }
}
