//! The Lamport clock that numbers the [cuts](kenvat_protocol::archive).
//!
//! Every frame carries its sender's number, and a batch gets its worker's. So a batch is in no earlier cut than any message or
//! acknowledgment that it has consumed, whatever the wall clocks say. Those only decide when the number increases.

use std::time::Duration;

use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::{Clock, Timestamp};
use kenvat_storage::StorageOptions;

/// The rest of what a log keeps is for the upload of a cut's segments, and for a failover during it.
const LOG_SHARE_DIVISOR: u32 = 4;

/// It stays at zero in a cluster that has never had an archive.
#[derive(Default)]
pub(crate) struct CutClock {
    cut: u64,
    changed_at: Timestamp,
    /// The cut of the last tick, and what had been written to the log at its first one.
    measured_cut: u64,
    start_log_bytes: u64,
    /// The last cut that is to end before its interval does.
    ending_cut: u64,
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

    /// The number is normally the Unix time in seconds at which its interval began. While it is ahead of the clock, it increases by
    /// one in each interval.
    pub fn handle_tick(&mut self, clock: Clock, interval_s: u32) {
        let (interval_s, time_s, is_started) = (u64::from(interval_s), clock.unix_time_us / 1_000_000, self.cut > 0);
        // The further second keeps it from preceding a correct clock's next interval.
        let max_duration = Duration::from_secs(interval_s + u64::from(self.cut <= time_s));
        let is_overdue = is_started && self.changed_at + max_duration <= clock.now;
        self.raise_cut((time_s / interval_s * interval_s).max(self.cut + u64::from(is_overdue)), clock.now);
    }

    /// Ends the current cut as soon as it has lasted a second.
    pub fn request_end(&mut self) {
        self.ending_cut = self.cut;
    }

    /// Ends the cut early on request, or if this worker's log, to which `log_bytes` have ever been written, could otherwise drop
    /// its start. Only the logs keep an unfinished segment for the next leader.
    pub fn limit_cut_size(&mut self, clock: Clock, log_bytes: u64, options: &StorageOptions) {
        if self.measured_cut != self.cut {
            (self.measured_cut, self.start_log_bytes) = (self.cut, log_bytes);
        }
        let (size_bytes, duration) = (log_bytes - self.start_log_bytes, clock.now - self.changed_at);
        // The log keeps both `min_log_bytes` and, below its maximum size, `log_retention`.
        let is_large = size_bytes >= options.min_log_bytes
            || size_bytes >= options.min_log_bytes / LOG_SHARE_DIVISOR as u64
                && duration >= options.log_retention / LOG_SHARE_DIVISOR;
        if (is_large || self.ending_cut == self.cut && self.cut > 0) && duration >= Duration::from_secs(1) {
            let time_s = clock.unix_time_us / 1_000_000;
            self.raise_cut(if self.cut > time_s { self.cut + 1 } else { time_s }, clock.now);
        }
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
        assert_eq!([tick(24, 1007), tick(27, 1010), tick(28, 1011), tick(33, 1016)], [9000, 9000, 9001, 9002]);
    }

    #[test]
    fn ends_a_cut_early_only_if_the_log_could_drop_its_start() {
        let every_second = Vec::from_iter(600..610);
        for (mib_per_s, expected_cuts) in
            [(0, &[600][..]), (2, &[600, 608]), (8, &[600, 602, 605, 607]), (99, &every_second)]
        {
            let (mut cut_clock, mut cuts) = (CutClock::default(), Vec::new());
            for time_us in (600_000_000..610_000_000).step_by(100_000) {
                let clock = Clock { now: Timestamp(time_us), unix_time_us: time_us };
                cut_clock.handle_tick(clock, 60);
                cut_clock.limit_cut_size(clock, (mib_per_s << 20) * time_us / 1_000_000, &StorageOptions::default());
                cuts.push(cut_clock.cut());
            }
            cuts.dedup();
            assert_eq!(cuts, expected_cuts);
        }
    }

    /// A client gets a reply from the first worker, and then calls the second, whose tick is 50 ms later. No frame passes between them.
    #[test]
    #[should_panic(expected = "the later call is in an earlier cut")]
    fn known_issue_call_is_in_no_earlier_cut_than_a_reply_that_another_session_got_before_it() {
        let [first_cut, second_cut] = [1_000_010_000, 999_960_000].map(|last_tick_us| {
            let mut cut_clock = CutClock::default();
            cut_clock.handle_tick(Clock { now: Timestamp(last_tick_us), unix_time_us: last_tick_us }, 1);
            cut_clock.cut()
        });
        assert!(second_cut >= first_cut, "the later call is in an earlier cut");
    }
}
