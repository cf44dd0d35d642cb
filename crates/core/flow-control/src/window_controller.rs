//! Turns a worker's mean pressure into an admission window.
//!
//! This is a proportional-integral controller of the window's logarithm. A narrower window shows in the pressure only
//! after about 100 ms, so a strong reaction to the current pressure would oscillate. Most of the narrowing therefore follows
//! the pressure's average over seconds. See `journal/overload.md`.

use std::time::Duration;

use kenvat_protocol::session::AdmissionWindow;

const CURRENT_EXPONENT: f64 = 0.8;
/// Keeps a queue that is empty for a moment from opening the window fully.
const MIN_CURRENT_RATIO: f64 = 0.5;
/// At four times capacity the pressure settles at 1.3 times the target, and at eight times at 1.5.
const SUSTAINED_EXPONENT: i32 = 4;
const AVERAGING_TIME: Duration = Duration::from_secs(2);
/// Below this ratio the queues are nearly empty, and the average falls [`IDLE_DECAY_FACTOR`] times as fast.
const IDLE_RATIO: f64 = 0.2;
const IDLE_DECAY_FACTOR: f64 = 3.0;
/// An update stands for at most this long. Before that, the worker was idle or stalled.
const MAX_SAMPLE_TIME: Duration = Duration::from_millis(100);
/// It is below 1, so that a short excess of up to [`SURGE_RATIO`] refuses nothing.
const MIN_SUSTAINED_RATIO: f64 = 0.8;
/// Keeps the backlog from a burst's start from narrowing the window for long after it has drained.
const MAX_SUSTAINED_RATIO: f64 = 2.0;
/// Above this ratio, the average jumps to [`SURGE_SUSTAINED_RATIO`].
const SURGE_RATIO: f64 = 2.4;
/// The ratio at four times capacity.
const SURGE_SUSTAINED_RATIO: f64 = 1.35;

/// Holds the pressure a little above `TARGET_PRESSURE` under overload. All ratios are relative to that.
pub struct WindowController<const TARGET_PRESSURE: u64> {
    sustained_ratio: f64,
    window: AdmissionWindow,
}

impl<const TARGET_PRESSURE: u64> Default for WindowController<TARGET_PRESSURE> {
    fn default() -> Self {
        Self { sustained_ratio: MIN_SUSTAINED_RATIO, window: compute_window(0.0, MIN_SUSTAINED_RATIO) }
    }
}

impl<const TARGET_PRESSURE: u64> WindowController<TARGET_PRESSURE> {
    /// `elapsed_time` has passed since the last update.
    pub fn update_window(&mut self, pressure: u64, elapsed_time: Duration) {
        let ratio = pressure as f64 / TARGET_PRESSURE as f64;
        let get_weight = |time: Duration| time.div_duration_f64(AVERAGING_TIME);
        let decay_factor = if ratio < IDLE_RATIO { IDLE_DECAY_FACTOR } else { 1.0 };
        let average_ratio = (1.0 - decay_factor * get_weight(elapsed_time)) * self.sustained_ratio
            + get_weight(elapsed_time.min(MAX_SAMPLE_TIME)) * ratio.min(MAX_SUSTAINED_RATIO);
        self.sustained_ratio =
            average_ratio.max(if ratio > SURGE_RATIO { SURGE_SUSTAINED_RATIO } else { MIN_SUSTAINED_RATIO });
        self.window = compute_window(ratio, self.sustained_ratio);
    }

    pub fn window(&self) -> AdmissionWindow {
        self.window
    }
}

fn compute_window(current_ratio: f64, sustained_ratio: f64) -> AdmissionWindow {
    let current_factor = current_ratio.max(MIN_CURRENT_RATIO).powf(CURRENT_EXPONENT);
    AdmissionWindow::from_fraction((current_factor * sustained_ratio.powi(SUSTAINED_EXPONENT)).recip())
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_TIME: Duration = Duration::from_millis(25);
    /// The steps between a change of the queue and its effect on the admitted calls.
    const DELAY_STEP_COUNT: usize = 4;
    /// The target corresponds to 150 ms of queued work.
    const PRESSURE_PER_STEP: f64 = 100.0 / 6.0;

    fn get_admitted_fraction(controller: &WindowController<100>) -> f64 {
        (f64::from(controller.window().open_us) / AdmissionWindow::PERIOD_US as f64).min(1.0)
    }

    #[test]
    fn delayed_queue_stays_busy_and_settles_near_the_target() {
        for load_factor in [1.5, 2.0, 4.0, 8.0, 16.0] {
            let (mut controller, mut pressures) = (WindowController::default(), vec![0.0; DELAY_STEP_COUNT]);
            for step in 0..400 {
                controller.update_window(pressures[step] as u64, STEP_TIME);
                let excess_load = load_factor * get_admitted_fraction(&controller) - 1.0;
                let pressure = pressures[pressures.len() - 1] + excess_load * PRESSURE_PER_STEP;
                let expected_range = if step < 200 { 1.0..2_000.0 } else { 100.0..190.0 };
                assert!(expected_range.contains(&pressure), "{pressure} at step {step} of load_factor {load_factor}");
                pressures.push(pressure);
            }
            (0..40).for_each(|_| controller.update_window(0, STEP_TIME));
            assert_eq!(get_admitted_fraction(&controller), 1.0, "a second after load_factor {load_factor}");
        }
    }

    #[test]
    fn narrowest_window_opens_within_half_a_second_of_an_empty_queue() {
        let mut controller = WindowController::default();
        (0..400).for_each(|_| controller.update_window(1_000, STEP_TIME));
        (0..20).for_each(|_| controller.update_window(0, STEP_TIME));
        assert_eq!(get_admitted_fraction(&controller), 1.0);
    }

    #[test]
    fn short_excess_after_an_idle_period_refuses_nothing() {
        let mut controller = WindowController::default();
        for elapsed_time in [Duration::from_secs(2), STEP_TIME, STEP_TIME, STEP_TIME] {
            controller.update_window(200, elapsed_time);
            assert_eq!(get_admitted_fraction(&controller), 1.0);
        }
    }
}
