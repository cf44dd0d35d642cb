//! The Lamport clock that numbers the [cuts](kenvat_protocol::archive).
//!
//! Every frame carries its sender's number, and a batch gets its worker's. So a batch is in no earlier cut than any message or
//! acknowledgment that it has consumed, whatever the wall clocks say. Those only decide when the number increases.

use std::time::Duration;

use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::{Clock, Timestamp};

/// It stays at zero in a cluster that has never had an archive.
#[derive(Default)]
pub(crate) struct CutClock {
    cut: u64,
    changed_at: Timestamp,
}

impl CutClock {
    pub fn cut(&self) -> u64 {
        self.cut
    }

    /// Adopts the number of a frame or of a shard's state.
    pub fn observe_cut(&mut self, cut: u64, now: Timestamp) {
        if !is_injected(Defect::UnorderedCuts) {
            self.raise_cut(cut, now);
        }
    }

    fn raise_cut(&mut self, cut: u64, now: Timestamp) {
        if cut > self.cut {
            (self.cut, self.changed_at) = (cut, now);
        }
    }

    /// The number is normally the Unix time in seconds at which its interval began. After a clock has been ahead, it
    /// increases by one every two intervals, until the time has caught up.
    pub fn handle_tick(&mut self, clock: Clock, interval_s: u32) {
        let (interval_s, is_started) = (u64::from(interval_s), self.cut > 0);
        let is_overdue = is_started && self.changed_at + Duration::from_secs(2 * interval_s) <= clock.now;
        let interval_start_s = clock.unix_time_us / 1_000_000 / interval_s * interval_s;
        self.raise_cut(interval_start_s.max(self.cut + u64::from(is_overdue)), clock.now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_time_and_keeps_increasing_after_a_clock_was_ahead() {
        let mut cut_clock = CutClock::default();
        let mut tick = |now_s: u64, unix_time_s: u64| {
            cut_clock
                .handle_tick(Clock { now: Timestamp(now_s * 1_000_000), unix_time_us: unix_time_s * 1_000_000 }, 5);
            cut_clock.cut()
        };
        assert_eq!([tick(20, 0), tick(21, 1004), tick(22, 1005), tick(23, 9000)], [0, 1000, 1005, 9000]);
        assert_eq!([tick(24, 1007), tick(32, 1015), tick(33, 1016), tick(43, 1026)], [9000, 9000, 9001, 9002]);
    }
}
