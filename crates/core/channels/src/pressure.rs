//! One measure for the length of every queue.

use kenvat_protocol::session::AdmissionWindow;

/// The length of a queue, in percent of what its receiver takes in one round trip.
pub type Pressure = u32;

/// Eight times the mean pressure at which a worker refuses calls itself.
pub const MAX_PRESSURE: Pressure = 2400;
/// A round trip is assumed to take at least this many messages, because a few large ones are no overload.
pub const MIN_ROUND_TRIP_LENGTH: u64 = 32;
/// The shortest assumed round trip. A queue must outlast the closed part of an admission period, or its receiver idles.
const MIN_ROUND_TRIP_US: u64 = AdmissionWindow::PERIOD_US * 6 / 5;

/// Returns the pressure of a queue whose `length` entries wait for `delay_us`.
pub fn compute_pressure(length: u64, delay_us: u64) -> Pressure {
    let pressure = (length.saturating_mul(100) / MIN_ROUND_TRIP_LENGTH).min(delay_us / (MIN_ROUND_TRIP_US / 100));
    pressure.min(MAX_PRESSURE.into()) as Pressure
}
