//! Decides when the frames leave that no commit waits for.
//!
//! A token bucket lets a lightly loaded worker send at once. On a grid, the frames that wait also leave in two bursts per
//! [round](crate::rounds): along the rows one hop's time before its end, and along the columns at its end. A record then
//! waits at its relay only briefly, and the rest of the round is left for the batches and their commits. See
//! `journal/grid-rounds.md`.

use std::time::Duration;

use kenvat_protocol::Timestamp;

use crate::RoutingOptions;
use crate::rounds::{DIRECT_ROUND_LENGTHS, RoundClock};

/// The frame budget that may accumulate, so that a lightly loaded worker never delays a record, and one with
/// long iterations still reaches the frame rate.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// A grid's longest round, over its shortest. A slow disk lengthens commits at any frame rate, so there must be a limit.
const GRID_ROUND_LENGTH_RATIO: u32 = 4;
/// A small grid has few frames, but its hops are no faster.
const MIN_LONGEST_GRID_ROUND: Duration = Duration::from_millis(16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Direction {
    /// Also any link outside the grid.
    #[default]
    Row,
    Column,
}

pub(crate) struct FramePacer {
    pub round_clock: RoundClock,
    options: RoutingOptions,
    /// The links of a worker in a full row and column, or zero without a grid.
    grid_link_count: u32,
    /// When the budget permits the next frame.
    next_frame_at: Timestamp,
    /// The next burst in each [`Direction`], or `None` while its frames are being sent.
    burst_times: [Option<Timestamp>; 2],
    /// When most of the columns' frames have arrived, or `None` from then until the rows' burst.
    proposal_time: Option<Timestamp>,
    /// The last `proposal_time` that has passed.
    last_proposal_time: Timestamp,
    /// A round after a frame last had to wait.
    loaded_until: Timestamp,
}

impl FramePacer {
    pub fn new(options: RoutingOptions) -> Self {
        Self {
            round_clock: RoundClock::default(),
            options,
            grid_link_count: 0,
            next_frame_at: Timestamp::ZERO,
            burst_times: [None; 2],
            proposal_time: None,
            last_proposal_time: Timestamp::ZERO,
            loaded_until: Timestamp::ZERO,
        }
    }

    /// `link_count` is `None` without a grid.
    pub fn set_grid_link_count(&mut self, link_count: Option<usize>) {
        self.grid_link_count = link_count.unwrap_or(0) as u32;
        let min_length = Duration::from_secs(self.grid_link_count.into()) / self.options.max_grid_frames_per_s.get();
        let min_length = min_length.max(Duration::from_micros(1));
        let grid_lengths = min_length..=MIN_LONGEST_GRID_ROUND.max(min_length * GRID_ROUND_LENGTH_RATIO);
        self.round_clock.lengths = if self.is_on_grid() { grid_lengths } else { DIRECT_ROUND_LENGTHS };
    }

    pub fn is_on_grid(&self) -> bool {
        self.grid_link_count > 0
    }

    /// Returns the time in which the budget grows by one frame. On a grid, each link gets one frame per round.
    pub fn get_frame_interval(&self) -> Duration {
        let grid_interval = self.round_clock.get_length().checked_div(self.grid_link_count);
        grid_interval.unwrap_or_else(|| Duration::from_secs(1) / self.options.max_frames_per_s.get())
    }

    /// Call [`Self::admit_frame`] for each frame between this and [`Self::end_flush`], the oldest first.
    pub fn begin_flush(&mut self, now: Timestamp) {
        let earliest = Timestamp(now.0.saturating_sub(BURST_DURATION.as_micros() as u64));
        self.next_frame_at = self.next_frame_at.max(earliest);
        let [row_time, _] = self.burst_times.each_mut().map(|time| time.take_if(|time| *time <= now));
        if let Some(row_time) = row_time {
            let round = self.round_clock.get_round(row_time);
            self.proposal_time = Some(round.end + round.hop_time);
        }
        self.last_proposal_time = self.proposal_time.take_if(|time| *time <= now).unwrap_or(self.last_proposal_time);
    }

    /// Returns whether a frame in `direction` may leave. A burst takes from the budget, but does not depend on it.
    pub fn admit_frame(&mut self, direction: Direction, now: Timestamp) -> bool {
        let (is_burst, length) =
            (self.is_on_grid() && self.burst_times[direction as usize].is_none(), self.round_clock.get_length());
        if now < self.next_frame_at {
            self.loaded_until = now + length;
            if !is_burst {
                return false;
            }
        }
        let frame_interval = self.get_frame_interval();
        self.next_frame_at = (self.next_frame_at + frame_interval).min(now + length.max(frame_interval));
        true
    }

    pub fn end_flush(&mut self, now: Timestamp) {
        let round = self.round_clock.get_round(now);
        let row_time = now + (self.round_clock.get_round(now + round.hop_time).end - (now + round.hop_time));
        for (time, next_time) in self.burst_times.iter_mut().zip([row_time, round.end]) {
            time.get_or_insert(next_time);
        }
    }

    /// Returns the time of the next burst or of the next batches, if this worker is on a grid and its frames have recently
    /// had to wait.
    pub fn get_next_step(&self, now: Timestamp) -> Option<Timestamp> {
        let times = self.burst_times.into_iter().chain([self.proposal_time]);
        times.flatten().min().filter(|_| self.is_on_grid() && now < self.loaded_until)
    }

    /// Returns the time from which a shard may start its one batch of this round, if frames follow the rounds. A second one
    /// would commit after the rows' burst, so its packets and syncs would only delay other shards.
    pub fn get_last_proposal_time(&self, now: Timestamp) -> Option<Timestamp> {
        self.get_next_step(now)
            .map(|_| self.proposal_time.filter(|&time| time <= now).unwrap_or(self.last_proposal_time))
    }

    /// Returns when a frame that waits may leave, at the earliest.
    pub fn next_deadline(&self) -> Timestamp {
        self.burst_times.into_iter().flatten().filter(|_| self.is_on_grid()).fold(self.next_frame_at, Timestamp::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Six links at 500 frames per second, and so rounds of 12 ms whose rows leave after 10.5 ms.
    fn create_pacer() -> FramePacer {
        let mut pacer =
            FramePacer::new(RoutingOptions { max_grid_frames_per_s: 500.try_into().unwrap(), ..Default::default() });
        pacer.set_grid_link_count(Some(6));
        pacer
    }

    /// Offers three frames in each direction, and returns how many leave.
    fn flush_frames(pacer: &mut FramePacer, now: Timestamp) -> [usize; 2] {
        pacer.begin_flush(now);
        let counts = [Direction::Row, Direction::Column]
            .map(|direction| (0..3).filter(|_| pacer.admit_frame(direction, now)).count());
        pacer.end_flush(now);
        counts
    }

    #[test]
    fn loaded_worker_sends_each_row_and_then_each_column_once_per_round() {
        let mut pacer = create_pacer();
        let flushes =
            (0..1_200_000).step_by(100).map(|time_us| (time_us, flush_frames(&mut pacer, Timestamp(time_us))));
        let bursts = Vec::from_iter(flushes.filter(|&(time_us, counts)| time_us > 1_175_000 && counts != [0, 0]));
        assert_eq!(bursts, [(1_176_000, [0, 3]), (1_186_500, [3, 0]), (1_188_000, [0, 3]), (1_198_500, [3, 0])]);
        assert_eq!(pacer.next_deadline(), Timestamp(1_200_000));
        assert_eq!(pacer.get_next_step(Timestamp(1_199_900)), Some(Timestamp(1_200_000)));
    }

    #[test]
    fn loaded_worker_starts_its_batches_when_the_columns_have_arrived() {
        let mut pacer = create_pacer();
        (0..1_190_000).step_by(100).for_each(|time_us| _ = flush_frames(&mut pacer, Timestamp(time_us)));
        for (time_us, expected_proposal_us, expected_step_us) in [
            (1_198_400, 1_189_500, 1_198_500),
            (1_198_500, 1_189_500, 1_200_000),
            (1_200_000, 1_189_500, 1_201_500),
            (1_201_500, 1_201_500, 1_210_500),
            // An iteration that spans both bursts must not make the batches wait for a further one.
            (1_214_000, 1_213_500, 1_222_500),
        ] {
            let now = Timestamp(time_us);
            flush_frames(&mut pacer, now);
            assert_eq!(pacer.get_last_proposal_time(now), Some(Timestamp(expected_proposal_us)), "time_us {time_us}");
            assert_eq!(pacer.get_next_step(now), Some(Timestamp(expected_step_us)));
        }
    }

    #[test]
    fn lightly_loaded_worker_sends_at_once() {
        let mut pacer = create_pacer();
        for now in (1..100).map(|index| Timestamp(index * 25_001)) {
            assert_eq!(flush_frames(&mut pacer, now), [3, 3]);
            assert_eq!((pacer.get_next_step(now), pacer.get_last_proposal_time(now)), (None, None));
        }
    }
}
