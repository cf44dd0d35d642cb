//! The schedule of a worker under load: one batch per shard and one sync per round.
//!
//! A round starts at a multiple of its length on the wall clock, so all workers run their turns together. Each then syncs
//! its own batches and those of its peers at once, and the messages that the commits release wait for the next round. A
//! commit and a hop thus cost one round, and a fraction of the batches, frames and syncs of a free-running loop. Clocks
//! that differ only lose that alignment. See `journal/rounds.md`.

use std::time::Duration;

/// Long enough for the turns, a commit and a hop on one network.
const ROUND_US: u64 = 4_000;
/// The log waits until this far into a round, by when the peers' appends have arrived.
const SYNC_OFFSET_US: u64 = 1_000;
/// A worker uses rounds from this rate of turns. Below it they would be nearly empty, and only add latency.
const START_TURNS_PER_S: u64 = 15_000;
const STOP_TURNS_PER_S: u64 = 11_000;

#[derive(Default)]
pub(crate) struct Rounds {
    is_active: bool,
    /// The last round in which the turns ran.
    round_index: u64,
    has_leftover_work: bool,
}

impl Rounds {
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn record_load(&mut self, turns_per_s: u64) {
        self.is_active = turns_per_s >= if self.is_active { STOP_TURNS_PER_S } else { START_TURNS_PER_S };
    }

    /// Returns whether the iteration at `unix_time_us` runs turns. If so, call [`Self::record_turns`] after it.
    pub fn poll_turns(&mut self, unix_time_us: u64) -> bool {
        let round_index = unix_time_us / ROUND_US;
        std::mem::replace(&mut self.round_index, round_index) != round_index || self.has_leftover_work
    }

    /// Leftover work runs at once, so rounds cannot cap throughput.
    pub fn record_turns(&mut self, has_leftover_work: bool) {
        self.has_leftover_work = has_leftover_work;
    }

    pub fn is_sync_due(&self, unix_time_us: u64) -> bool {
        self.get_sleep_duration(unix_time_us).is_zero()
    }

    /// Returns how long to sleep, whatever arrives. Nothing can be acknowledged before the sync.
    pub fn get_sleep_duration(&self, unix_time_us: u64) -> Duration {
        self.get_time_until(SYNC_OFFSET_US, unix_time_us)
    }

    /// Returns how long the worker may wait for input.
    pub fn get_time_until_turns(&self, unix_time_us: u64) -> Duration {
        self.get_time_until(ROUND_US, unix_time_us)
    }

    fn get_time_until(&self, offset_us: u64, unix_time_us: u64) -> Duration {
        let remaining_us = offset_us.saturating_sub(self.get_offset_us(unix_time_us));
        if self.has_leftover_work { Duration::ZERO } else { Duration::from_micros(remaining_us) }
    }

    /// A time before the current round, as after a step of the clock, counts as after it.
    fn get_offset_us(&self, unix_time_us: u64) -> u64 {
        unix_time_us.wrapping_sub(self.round_index * ROUND_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_US: u64 = 1_000 * ROUND_US;

    #[test]
    fn runs_turns_once_per_round_and_syncs_after_the_appends() {
        let mut rounds = Rounds::default();
        for (offset_us, expected) in [
            (50, (true, 950, 3_950)),
            (700, (false, 300, 3_300)),
            (1_000, (false, 0, 3_000)),
            (3_999, (false, 0, 1)),
            (5_500, (true, 0, 2_500)),
        ] {
            let time_us = START_US + offset_us;
            let is_turn_due = rounds.poll_turns(time_us);
            let (sleep, wait) = (rounds.get_sleep_duration(time_us), rounds.get_time_until_turns(time_us));
            assert_eq!((is_turn_due, sleep.as_micros(), wait.as_micros()), expected, "offset_us {offset_us}");
        }
    }

    #[test]
    fn neither_leftover_work_nor_an_overrun_nor_a_step_of_the_clock_waits() {
        let mut rounds = Rounds::default();
        for (has_leftover_work, time_us) in [(true, START_US), (false, START_US + ROUND_US), (false, 5)] {
            rounds.poll_turns(START_US);
            rounds.record_turns(has_leftover_work);
            assert!(
                rounds.is_sync_due(time_us)
                    && rounds.get_time_until_turns(time_us).is_zero()
                    && rounds.poll_turns(time_us)
            );
        }
    }

    #[test]
    fn follows_the_load_with_hysteresis() {
        let mut rounds = Rounds::default();
        for (turns_per_s, expected) in [(14_999, false), (15_000, true), (11_000, true), (10_999, false)] {
            rounds.record_load(turns_per_s);
            assert_eq!(rounds.is_active(), expected, "turns_per_s {turns_per_s}");
        }
    }
}
