//! Compares the period of a burst, or of hostile contracts, with the period before it.

use std::ops::Range;

use super::Measurements;
use super::recorder::Interval;
use super::report::compute_ratio;

/// Latency is normal again when p99 stays within this multiple of its earlier value for [`NORMAL_SECOND_COUNT`] seconds.
const NORMAL_LATENCY_FACTOR: f64 = 2.0;
const NORMAL_SECOND_COUNT: usize = 2;

/// Sets the figures for a disturbance during `seconds` of the timeline.
pub fn measure_disturbance(measurements: &mut Measurements, seconds: Range<usize>) {
    let mut timeline = std::mem::take(&mut measurements.timeline);
    timeline.resize_with(timeline.len().max(seconds.end), Interval::default);
    let mut measure_period = |name: &str, intervals: &[Interval]| {
        let mut total = Interval::default();
        intervals.iter().for_each(|interval| total.merge_from(interval));
        let p99_ms = total.latencies.get_quantile_ms(0.99);
        measurements.set_figure(&format!("{name}_p99_ms"), p99_ms);
        let settled_per_s = compute_ratio(total.settled_count as f64, intervals.len() as f64);
        measurements.set_figure(&format!("{name}_settled_per_s"), settled_per_s);
        p99_ms
    };
    let limit_ms = NORMAL_LATENCY_FACTOR * measure_period("normal", &timeline[..seconds.start]);
    measure_period("disturbed", &timeline[seconds.clone()]);
    let get_started_p99_ms = |second: &Interval| second.started_latencies.get_quantile_ms(0.99);
    let p99s_ms = Vec::from_iter(timeline[seconds.start..].iter().map(get_started_p99_ms));
    measurements.set_figure("worst_second_p99_ms", p99s_ms.iter().copied().fold(0.0, f64::max));
    measurements.disturbed_p99_ms_by_second = p99s_ms;
    let is_normal = |second: &Interval| second.settled_count > 0 && second.latencies.get_quantile_ms(0.99) <= limit_ms;
    let mut windows = timeline[seconds.end..].windows(NORMAL_SECOND_COUNT);
    if let Some(second_count) = windows.position(|window| window.iter().all(is_normal)) {
        measurements.set_figure("recovery_s", second_count as f64);
    }
    measurements.timeline = timeline;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_operation_counts_for_the_second_in_which_it_began() {
        let progress = crate::progress::Progress::new(1);
        let mut recorder = crate::measure::Recorder::new(&progress, None, 1_000_000);
        recorder.record_operation(crate::measure::Outcome::Settled, 2_000_000, 4_500_000, Default::default);
        let mut measurements = recorder.into_measurements();
        measure_disturbance(&mut measurements, 1..2);
        let worst_p99_ms = measurements.figures["worst_second_p99_ms"];
        assert!((2000.0..2020.0).contains(&worst_p99_ms), "{worst_p99_ms}");
        assert_eq!(measurements.disturbed_p99_ms_by_second, [worst_p99_ms, 0.0, 0.0]);
    }

    #[test]
    fn one_normal_second_is_not_a_recovery() {
        for (last_latency_ms, expected_recovery_s) in [(15, Some(2.0)), (25, None)] {
            let mut measurements = Measurements::default();
            for latency_ms in [10, 10, 500, 500, 10, 100, 10, last_latency_ms] {
                let mut interval = Interval { settled_count: latency_ms, ..Interval::default() };
                interval.latencies.record_latency(latency_ms * 1000, 1);
                measurements.timeline.push(interval);
            }
            measure_disturbance(&mut measurements, 2..4);
            assert_eq!(measurements.figures.get("recovery_s").copied(), expected_recovery_s);
            assert_eq!(measurements.figures["disturbed_settled_per_s"], 500.0);
        }
    }
}
