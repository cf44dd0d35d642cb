//! The sending half of a channel: flow control, probes and retransmission.

use std::time::Duration;

use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{ShardId, Timestamp};
use kenvat_shard_state::StateOverlay;

use super::credit::{IMPLICIT_CREDIT_BYTES, MESSAGE_OVERHEAD_BYTES};
use super::log::ChannelLog;
use super::outbox::Outbox;
use super::packet::{PacketHeader, RequestPressure, Segment};
use crate::{Backlog, MAX_WAIT_ROUND_TRIP_COUNT, MIN_ROUND_TRIP_LENGTH, Pressure, compute_pressure};

/// The time without an answer before the first probe.
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// The time between further probes. It stays short, because each hop of a swap can wait this long after an outage.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// A receiver delivers a packet whole, so a larger one would overflow its slice into the inboxes.
const MAX_SEGMENT_MESSAGE_COUNT: u64 = 512;
/// The most messages in a segment while the receiver recovers, because its slices are then short.
const RECOVERY_SEGMENT_MESSAGE_COUNT: u64 = 64;
/// A backlog is attributed to an outage for this long after the last sign of it, while the messages that it has delayed
/// pass through other shards.
pub const RECOVERY_PERIOD: Duration = Duration::from_millis(1_500);
/// It spans the probes of a receiver that cannot commit, whose clients' burst goes on meanwhile.
const REQUEST_PRESSURE_LIFETIME: Duration = Duration::from_secs(1);
const GRANT_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeCause {
    LeaderChange,
    Timeout,
}

/// Times one message at a time until its acknowledgment.
#[derive(Clone, Copy)]
struct RoundTripSample {
    sequence: u64,
    sent_at: Timestamp,
}

#[derive(Default)]
pub struct Sender {
    pub outbox: Outbox,
    /// The output gate: later messages are not sent.
    pub committed_sequence: u64,
    pub due_probe: Option<ProbeCause>,
    /// The messages through this number ask for a prompt acknowledgment.
    pub awaited_sequence: u64,
    /// Exists while messages wait for credit.
    backlog: Option<Backlog>,
    /// When the receiver last acknowledged a message, or had none to acknowledge.
    last_progress: Timestamp,
    sent_sequence: u64,
    /// The credit taken by the unacknowledged messages through `sent_sequence`.
    in_flight_bytes: u32,
    /// The mean credit of the messages that were last in flight.
    mean_message_bytes: u32,
    granted_bytes: u32,
    grant_expiry: Timestamp,
    probe_deadline: Timestamp,
    /// What the receiver last reported of its queued input.
    input_pressure: Pressure,
    /// With its expiry. The receiver has omitted what an outage explains, so a recovery does not hide it.
    request_pressure: (RequestPressure, Timestamp),
    round_trip_sample: Option<RoundTripSample>,
    last_round_trip: Duration,
    /// The receiver has acknowledged nothing since the last timeout.
    has_timed_out: bool,
    /// Until then, the backlog is attributed to the last outage of either end.
    recovery_end: Timestamp,
    round: u8,
    is_credit_requested: bool,
}

impl Sender {
    /// Resumes after a failover. A previous leader may have sent the whole outbox, so this one sends a single message
    /// and waits for the receiver's position and credit.
    pub fn finish_restore(&mut self) {
        self.outbox.finish_restore();
        self.committed_sequence = self.outbox.last_sequence();
        self.sent_sequence = self.outbox.acknowledged_sequence();
        if self.has_unsent_messages() {
            self.grant_expiry = Timestamp::MAX;
        }
    }

    pub fn has_unsent_messages(&self) -> bool {
        self.sent_sequence < self.committed_sequence
    }

    /// Starts to load the first unsent message into the cache.
    #[inline]
    pub fn prefetch_next_message(&self, log: &ChannelLog) {
        self.outbox.get_recent_message(self.sent_sequence + 1).inspect(|&location| log.prefetch_message(location));
    }

    pub fn has_messages_in_flight(&self) -> bool {
        self.outbox.acknowledged_sequence() < self.sent_sequence
    }

    pub fn is_recovering(&self, now: Timestamp) -> bool {
        now < self.recovery_end
    }

    /// Returns whether the receiver has answered recently. An overloaded one can be silent for longer than a probe's timeout.
    pub fn is_live(&self, now: Timestamp) -> bool {
        now < self.last_progress + GRANT_LIFETIME || self.sent_sequence == self.outbox.acknowledged_sequence()
    }

    #[inline]
    pub fn is_backlog_too_long(&self, factor: u64) -> bool {
        let length = self.count_unsent_messages();
        self.backlog.as_ref().is_some_and(|backlog| backlog.is_too_long(length, factor))
            && length * u64::from(self.mean_message_bytes)
                > factor * MAX_WAIT_ROUND_TRIP_COUNT * u64::from(self.granted_bytes)
            && length > factor * MAX_WAIT_ROUND_TRIP_COUNT * MIN_ROUND_TRIP_LENGTH
    }

    /// Estimates how long a new message would wait for credit. A few messages do not wait, however long a round trip is.
    pub fn estimate_wait(&self, now: Timestamp) -> Duration {
        let unsent_count = self.committed_sequence.saturating_sub(self.sent_sequence);
        if unsent_count < MIN_ROUND_TRIP_LENGTH {
            return Duration::ZERO;
        }
        let in_flight_count = (self.sent_sequence - self.outbox.acknowledged_sequence()).max(1);
        self.get_round_trip(now).mul_f64(unsent_count as f64 / in_flight_count as f64)
    }

    fn get_round_trip(&self, now: Timestamp) -> Duration {
        self.last_round_trip.max(self.round_trip_sample.map(|sample| now - sample.sent_at).unwrap_or_default())
    }

    fn count_unsent_messages(&self) -> u64 {
        self.outbox.last_sequence() - self.sent_sequence
    }

    fn has_grant(&self, now: Timestamp) -> bool {
        self.granted_bytes > 0 && now < self.grant_expiry
    }

    fn estimate_backlog_bytes(&self) -> u64 {
        self.outbox.message_count() * u64::from(self.mean_message_bytes)
    }

    /// An unavailable or recovering receiver has no pressure, because refusing other calls would not help it.
    pub fn get_pressure(&self, now: Timestamp) -> Pressure {
        if now < self.recovery_end {
            return 0;
        }
        if !self.has_grant(now) {
            return self.input_pressure;
        }
        let credit_pressure = 100 * self.estimate_backlog_bytes() / u64::from(self.granted_bytes);
        let round_trip_us = self.get_round_trip(now).as_micros() as u64;
        // A message within the credit still waits for one round trip, which grows with the receiver's iterations.
        let delay_us = credit_pressure.max(100).saturating_mul(round_trip_us) / 100;
        let max_pressure = compute_pressure(self.outbox.message_count(), delay_us);
        self.input_pressure.max(credit_pressure.min(max_pressure.into()) as Pressure)
    }

    pub fn get_request_pressure(&self, now: Timestamp) -> RequestPressure {
        let (pressure, expiry) = self.request_pressure;
        if now < expiry { pressure } else { RequestPressure::default() }
    }

    fn restart_probe_timer(&mut self, now: Timestamp) {
        self.probe_deadline = now + PROBE_TIMEOUT;
    }

    pub fn start_recovery(&mut self, now: Timestamp) {
        self.recovery_end = now + RECOVERY_PERIOD;
    }

    pub fn handle_leader_change(&mut self, now: Timestamp) {
        if std::mem::take(&mut self.has_timed_out) {
            self.start_recovery(now);
        }
        if self.has_messages_in_flight() {
            self.due_probe = Some(ProbeCause::LeaderChange);
            self.restart_probe_timer(now);
        }
    }

    /// With `needs_answer`, it probes even without a message in flight.
    pub fn handle_tick(&mut self, needs_answer: bool, now: Timestamp) {
        let (length, is_recovering) = (self.count_unsent_messages(), self.is_recovering(now));
        self.backlog.iter_mut().for_each(|backlog| backlog.update_length(length, is_recovering, now));
        if (self.has_messages_in_flight() || needs_answer) && self.probe_deadline <= now {
            self.due_probe = Some(ProbeCause::Timeout);
            self.has_timed_out = true;
            self.probe_deadline = now + PROBE_INTERVAL;
            self.input_pressure = 0;
        }
    }

    /// Applies a header whose `acknowledged_sequence` is at most `committed_sequence`. Returns whether the outbox must
    /// be saved in the next batch.
    pub fn handle_acknowledgment(
        &mut self,
        header: &PacketHeader,
        peer: ShardId,
        overlay: &mut StateOverlay,
        now: Timestamp,
    ) -> bool {
        let (previous_sequence, sequence) = (self.outbox.acknowledged_sequence(), header.acknowledged_sequence);
        let mut needs_save = false;
        if sequence > previous_sequence {
            (self.has_timed_out, self.last_progress) = (false, now);
            self.backlog.iter_mut().for_each(|backlog| backlog.record_drained(sequence - previous_sequence));
            if sequence >= self.sent_sequence {
                (self.sent_sequence, self.in_flight_bytes) = (sequence, 0);
            } else {
                let sizes =
                    (previous_sequence + 1..=sequence).filter_map(|number| self.outbox.get_message_size(number));
                self.in_flight_bytes -= sizes.map(|size_bytes| size_bytes + MESSAGE_OVERHEAD_BYTES).sum::<u32>();
            }
            needs_save = self.outbox.discard_messages(sequence, peer, overlay);
            self.restart_probe_timer(now);
            if let Some(sample) = self.round_trip_sample.take_if(|sample| sample.sequence <= sequence) {
                self.last_round_trip = now - sample.sent_at;
            }
        }
        self.input_pressure = header.input_state.pressure;
        self.request_pressure = (header.input_state.requests, now + REQUEST_PRESSURE_LIFETIME);
        if header.input_state.is_recovering {
            self.start_recovery(now);
        }
        if let Some(credit_bytes) = header.credit_bytes {
            (self.granted_bytes, self.grant_expiry) = (credit_bytes, now + GRANT_LIFETIME);
            self.is_credit_requested = false;
        }
        if header.gap_round == Some(self.round) {
            (self.sent_sequence, self.in_flight_bytes) = (self.outbox.acknowledged_sequence(), 0);
            self.round = self.round.wrapping_add(1);
        }
        needs_save
    }

    /// Marks as sent the committed messages that fit the credit, and at least one if none is in flight.
    pub fn poll_segment(
        &mut self,
        peer: ShardId,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
        now: Timestamp,
    ) -> Result<Option<Segment>, StateError> {
        let credit_bytes = if now < self.grant_expiry { self.granted_bytes } else { IMPLICIT_CREDIT_BYTES };
        let previous_sequence = self.sent_sequence;
        if !self.has_messages_in_flight() {
            self.restart_probe_timer(now);
            self.last_progress = now;
        }
        let max_count =
            if now < self.recovery_end { RECOVERY_SEGMENT_MESSAGE_COUNT } else { MAX_SEGMENT_MESSAGE_COUNT };
        while self.has_unsent_messages() && self.sent_sequence - previous_sequence < max_count {
            let size_bytes =
                self.outbox.load_message(self.sent_sequence + 1, peer, overlay, state)? + MESSAGE_OVERHEAD_BYTES;
            if self.has_messages_in_flight() && self.in_flight_bytes.saturating_add(size_bytes) > credit_bytes {
                break;
            }
            self.sent_sequence += 1;
            self.in_flight_bytes += size_bytes;
        }
        self.backlog = self.has_unsent_messages().then(|| self.backlog.take().unwrap_or_else(|| Backlog::new(now)));
        let is_probe = self.due_probe.take().is_some() || (self.has_unsent_messages() && !self.is_credit_requested);
        if self.sent_sequence == previous_sequence && !is_probe {
            return Ok(None);
        }
        let requests_credit = is_probe
            || previous_sequence < self.awaited_sequence
            || self.in_flight_bytes > credit_bytes.min(IMPLICIT_CREDIT_BYTES) / 2;
        self.is_credit_requested |= requests_credit;
        let discarded_sequence = self.outbox.acknowledged_sequence();
        if self.has_messages_in_flight() {
            self.mean_message_bytes = self.in_flight_bytes / (self.sent_sequence - discarded_sequence) as u32;
            self.round_trip_sample.get_or_insert(RoundTripSample { sequence: self.sent_sequence, sent_at: now });
        }
        let requested_bytes = requests_credit.then(|| self.estimate_backlog_bytes().try_into().unwrap_or(u32::MAX));
        Ok(Some(Segment { round: self.round, previous_sequence, discarded_sequence, requested_bytes }))
    }

    /// Returns whether the segment that [`Self::poll_segment`] has just returned may have left credit unused.
    pub fn is_segment_full(&self, segment: Segment) -> bool {
        self.sent_sequence - segment.previous_sequence >= RECOVERY_SEGMENT_MESSAGE_COUNT
    }

    /// Appends the messages of the segment that [`Self::poll_segment`] has just returned, and returns their count.
    pub fn write_messages(&self, segment: Segment, log: &ChannelLog, packet: &mut Vec<u8>) -> u64 {
        for sequence in segment.previous_sequence + 1..self.sent_sequence + 1 {
            self.outbox.write_message(sequence, log, packet);
        }
        self.sent_sequence - segment.previous_sequence
    }
}
