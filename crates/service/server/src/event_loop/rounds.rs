//! The schedule of a worker under load, without a grid: one batch per shard and one sync per round.
//!
//! All workers run their turns together, at the start of the cluster's [`Round`]. Each then syncs its own batches and those
//! of its peers at once, and the messages that the commits release wait for the next round. A commit and a hop thus cost
//! one round, and a fraction of the batches, frames and syncs of a free-running loop. See `journal/rounds.md`.

use std::time::Duration;

use kenvat_node::Round;
use kenvat_protocol::Timestamp;

/// The log waits for this part of a round, by when the peers' appends have arrived.
const SYNC_OFFSET_RATIO: f64 = 0.375;
/// Finished batches wait at most this part of a round for those of the other groups, so that they share their frames.
const APPEND_OFFSET_RATIO: f64 = 0.3;
/// The least values of these two offsets. Wake-ups and cold caches do not shrink with the round, and each group that ends
/// later causes further frames and a further sync. See `journal/round-overhead.md`.
const MIN_SYNC_OFFSET: Duration = Duration::from_micros(1_850);
const MIN_APPEND_OFFSET: Duration = Duration::from_micros(2_500);
/// A worker uses rounds from this rate of turns per kernel thread. Below it they would be nearly empty, and only add latency.
pub(super) const START_TURNS_PER_S: u64 = 15_000;
const STOP_TURNS_PER_S: u64 = 11_000;

#[derive(Default)]
pub(crate) struct Rounds {
    is_active: bool,
    /// The last round in which the turns ran.
    round: Round,
    has_leftover_work: bool,
}

impl Rounds {
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn record_load(&mut self, turns_per_s: u64) {
        self.is_active = turns_per_s >= if self.is_active { STOP_TURNS_PER_S } else { START_TURNS_PER_S };
    }

    /// Returns when the turns run next. Leftover work runs at once, so rounds cannot cap throughput.
    pub fn get_turn_time(&self) -> Timestamp {
        if self.has_leftover_work { Timestamp::ZERO } else { self.round.end }
    }

    pub fn begin_turns(&mut self, round: Round) {
        self.round = round;
    }

    pub fn end_turns(&mut self, has_leftover_work: bool) {
        self.has_leftover_work = has_leftover_work;
    }

    /// Returns until when the batches of the groups that have ended wait for the others.
    pub fn get_append_time(&self) -> Timestamp {
        self.add_to_round_start(self.round.length.mul_f64(APPEND_OFFSET_RATIO).max(MIN_APPEND_OFFSET))
    }

    /// Returns until when the output of commits waits for further commits. Later output would miss the next turns.
    pub fn get_output_time(&self) -> Timestamp {
        self.subtract_from_turn_time(self.round.hop_time.max(self.round.length / 4))
    }

    /// Returns [`Timestamp::ZERO`] if work is left over.
    fn add_to_round_start(&self, offset: Duration) -> Timestamp {
        self.subtract_from_turn_time(self.round.length.saturating_sub(offset))
    }

    fn subtract_from_turn_time(&self, duration: Duration) -> Timestamp {
        Timestamp::ZERO + (self.get_turn_time() - (Timestamp::ZERO + duration))
    }

    /// Returns how long to sleep, whatever arrives. Nothing can be acknowledged before the sync.
    pub fn get_time_until_sync(&self, now: Timestamp) -> Duration {
        self.add_to_round_start(self.round.length.mul_f64(SYNC_OFFSET_RATIO).max(MIN_SYNC_OFFSET)) - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: Round = Round { end: Timestamp(8_000), length: Duration::from_millis(4), hop_time: Duration::ZERO };

    #[test]
    fn runs_turns_once_per_round_and_syncs_after_the_appends() {
        let mut rounds = Rounds::default();
        assert_eq!(rounds.get_turn_time(), Timestamp::ZERO);
        rounds.begin_turns(ROUND);
        rounds.end_turns(false);
        assert_eq!(rounds.get_turn_time(), ROUND.end);
        for (time_us, expected_us) in [(4_050, 1_800), (4_700, 1_150), (5_850, 0), (7_999, 0), (9_000, 0)] {
            assert_eq!(rounds.get_time_until_sync(Timestamp(time_us)).as_micros(), expected_us, "time_us {time_us}");
        }
        rounds.begin_turns(Round { length: Duration::from_millis(8), ..ROUND });
        assert_eq!(rounds.get_time_until_sync(Timestamp::ZERO), Duration::from_millis(3));
    }

    #[test]
    fn holds_batches_for_the_other_groups_and_output_until_a_hop_before_the_turns() {
        let mut rounds = Rounds::default();
        rounds.begin_turns(ROUND);
        assert_eq!((rounds.get_append_time(), rounds.get_output_time()), (Timestamp(6_500), Timestamp(7_000)));
        rounds.begin_turns(Round { hop_time: Duration::from_millis(2), ..ROUND });
        assert_eq!(rounds.get_output_time(), Timestamp(6_000));
        rounds.end_turns(true);
        assert_eq!((rounds.get_append_time(), rounds.get_output_time()), (Timestamp::ZERO, Timestamp::ZERO));
    }

    #[test]
    fn leftover_work_does_not_wait() {
        let mut rounds = Rounds::default();
        rounds.begin_turns(ROUND);
        rounds.end_turns(true);
        assert_eq!(rounds.get_turn_time(), Timestamp::ZERO);
        assert_eq!(rounds.get_time_until_sync(Timestamp(4_050)), Duration::ZERO);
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
