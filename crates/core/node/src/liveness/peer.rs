//! What a monitor has measured of one other node, and the timeout that follows from it.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::Timestamp;

use super::Heartbeat;

/// The samples that the timeout and the count of outages consider.
const SAMPLE_COUNT: usize = 20;
/// The shortest timeout, in heartbeat intervals. With a round trip, it outlasts the retransmission of two lost heartbeats.
const TIMEOUT_INTERVAL_COUNT: u32 = 4;
/// The timeout grows by this multiple of the longest recent delay of a heartbeat, beyond its interval.
const TIMEOUT_JITTER_FACTOR: u32 = 2;
/// A longer time between two heartbeats was an outage, which the workers' election timeout finds too.
const MAX_GAP: Duration = Duration::from_millis(500);

/// A link with this many outages in its samples is flapping.
const MIN_FLAPPING_OUTAGE_COUNT: u32 = 3;
/// A link loses packets if most of this many samples have retransmissions, and their share reaches `MIN_LOSS_RATIO`.
const LOSS_SAMPLE_COUNT: usize = 5;
const MIN_LOSS_RATIO: f64 = 0.02;

#[derive(Default)]
struct Sample {
    max_gap: Duration,
    min_round_trip: Option<Duration>,
    /// These two count both directions.
    heartbeat_count: u32,
    retransmission_count: u32,
    /// As this node and as the peer have found them.
    outage_counts: [u32; 2],
    /// An outage causes retransmissions too, which do not show a lossy link.
    has_silence: bool,
}

#[derive(Default)]
pub struct Peer {
    /// The last heartbeat and its arrival. A node that has sent none has no timeout.
    last_heartbeat: Option<(Heartbeat, Timestamp)>,
    /// The time since that arrival in which this monitor did not run.
    excused_time: Duration,
    is_silent: bool,
    outage_count: u32,
    retransmission_count: u32,
    /// The part of `retransmission_count` that is from the current connection.
    connection_retransmission_count: u32,
    sample: Sample,
    /// Newest first.
    samples: VecDeque<Sample>,
    /// These three summarize `samples`.
    max_gap: Duration,
    round_trip: Duration,
    has_link_fault: bool,
}

impl Peer {
    /// Returns the time since the last heartbeat, if the peer was silent.
    pub fn handle_heartbeat(&mut self, heartbeat: Heartbeat, now: Timestamp) -> Option<Duration> {
        let silence = self.last_heartbeat.filter(|_| self.is_silent).map(|(_, arrival)| now - arrival);
        if let Some((last, arrival)) = self.last_heartbeat.replace((heartbeat, now)) {
            if last.incarnation != heartbeat.incarnation {
                // A restart is no fault of the link.
                (self.sample, self.samples) = Default::default();
            } else {
                let gap = Some(now - arrival).filter(|gap| *gap <= MAX_GAP);
                self.sample.max_gap = self.sample.max_gap.max(gap.unwrap_or_default());
                self.sample.outage_counts[1] += heartbeat.outage_count.saturating_sub(last.outage_count).min(1);
                let retransmission_count = heartbeat.retransmission_count.saturating_sub(last.retransmission_count);
                self.sample.retransmission_count += retransmission_count.min(u16::MAX.into());
            }
        }
        if let Some(round_trip) = heartbeat.echoed_time_us.map(|time_us| now - Timestamp(time_us)) {
            self.sample.min_round_trip = Some(self.sample.min_round_trip.unwrap_or(Duration::MAX).min(round_trip));
        }
        self.sample.heartbeat_count += 1;
        self.sample.has_silence |= self.is_silent;
        (self.excused_time, self.is_silent) = (Duration::ZERO, false);
        silence
    }

    /// Counts a heartbeat as sent, and returns the fields that concern its recipient.
    pub fn start_heartbeat(&mut self, now: Timestamp) -> Heartbeat {
        self.sample.heartbeat_count += 1;
        Heartbeat {
            echoed_time_us: self.last_heartbeat.map(|(last, arrival)| last.time_us.saturating_add(now.0 - arrival.0)),
            outage_count: self.outage_count,
            retransmission_count: self.retransmission_count,
            ..Heartbeat::default()
        }
    }

    pub fn get_deadline(&self) -> Timestamp {
        let Some((heartbeat, arrival)) = self.last_heartbeat.filter(|_| !self.is_silent) else { return Timestamp::MAX };
        let interval = Duration::from_micros(heartbeat.interval_us.into());
        let jitter = self.max_gap.max(self.sample.max_gap).saturating_sub(interval);
        arrival
            + self.excused_time
            + interval * TIMEOUT_INTERVAL_COUNT
            + self.round_trip
            + jitter * TIMEOUT_JITTER_FACTOR
    }

    /// Extends the timeout by the `lateness` with which the monitor runs at `now`.
    pub fn excuse_silence(&mut self, lateness: Duration, now: Timestamp) {
        if self.last_heartbeat.is_some_and(|(_, arrival)| arrival < now) {
            self.excused_time += lateness;
        }
    }

    /// Returns whether the peer has just become silent.
    pub fn poll_timeout(&mut self, now: Timestamp) -> bool {
        let has_timed_out = now >= self.get_deadline();
        if has_timed_out {
            self.is_silent = true;
            self.outage_count += 1;
            self.sample.outage_counts[0] += 1;
        }
        has_timed_out
    }

    pub fn finish_sample(&mut self, connection_retransmission_count: u32) {
        let previous_count =
            std::mem::replace(&mut self.connection_retransmission_count, connection_retransmission_count);
        let count = connection_retransmission_count.saturating_sub(previous_count);
        self.retransmission_count = self.retransmission_count.saturating_add(count);
        self.sample.retransmission_count += count;
        self.sample.has_silence |= self.is_silent;
        self.samples.push_front(std::mem::take(&mut self.sample));
        self.samples.truncate(SAMPLE_COUNT);
        self.max_gap = self.samples.iter().map(|sample| sample.max_gap).max().unwrap_or_default();
        self.round_trip = self.samples.iter().filter_map(|sample| sample.min_round_trip).min().unwrap_or_default();
        self.has_link_fault =
            self.count_outages() >= MIN_FLAPPING_OUTAGE_COUNT - 1 || self.measure_loss().0 >= MIN_LOSS_RATIO / 4.0;
    }

    /// Returns the peer's own account of its health.
    pub fn last_heartbeat(&self) -> Option<&Heartbeat> {
        self.last_heartbeat.as_ref().map(|(heartbeat, _)| heartbeat)
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    /// Returns whether the link is far from flapping and from being lossy. Chance then makes no link a witness against an equal one.
    pub fn is_link_healthy(&self) -> bool {
        self.last_heartbeat.is_some() && !self.is_silent && !self.has_link_fault
    }

    pub fn is_flapping(&self) -> bool {
        self.count_outages() >= MIN_FLAPPING_OUTAGE_COUNT
    }

    pub fn is_lossy(&self) -> bool {
        let (loss_ratio, sample_count) = self.measure_loss();
        loss_ratio >= MIN_LOSS_RATIO && sample_count > LOSS_SAMPLE_COUNT / 2
    }

    fn count_outages(&self) -> u32 {
        let count_side = |side: usize| self.samples.iter().map(|sample| sample.outage_counts[side]).sum::<u32>();
        count_side(0).max(count_side(1))
    }

    /// Returns the recent retransmissions per heartbeat, and the number of samples that have some.
    fn measure_loss(&self) -> (f64, usize) {
        let samples = self.samples.iter().take(LOSS_SAMPLE_COUNT);
        let lossy_samples = samples.clone().filter(|sample| !sample.has_silence && sample.retransmission_count > 0);
        let retransmission_count: u32 = lossy_samples.clone().map(|sample| sample.retransmission_count).sum();
        let heartbeat_count: u32 = samples.map(|sample| sample.heartbeat_count).sum();
        (f64::from(retransmission_count) / f64::from(heartbeat_count.max(1)), lossy_samples.count())
    }
}
