//! Predicts how long the queued requests of a shard will wait, and limits the calls of the accounts that would wait too long.
//!
//! A measured wait lags behind the queue's growth, so the prediction divides the queue by the rate at which it is served.
//! See `journal/overload.md`.

use std::time::Duration;

use kenvat_channels::{MAX_WAIT, RequestPressure, compute_pressure};
use kenvat_protocol::session::AdmissionWindow;
use kenvat_protocol::{AccountId, Timestamp};

/// A shard refuses the calls of an account whose requests would wait longer than this. Clients that follow the advice stay below it.
pub const MAX_BACKLOG_TIME: Duration = Duration::from_secs(3);
/// It also does so beyond this part of the account's queue space, before it must drop requests.
const MAX_SPACE_FRACTION: f64 = 0.9;
/// The advice narrows from the first to the second of these fractions of [`MAX_BACKLOG_TIME`], or of the account's queue space.
const ADVISED_FRACTIONS: [f64; 2] = [0.5, 0.85];
/// While the cluster sheds an account's calls anyway, its waits count this many times, so that its backlog ends with the burst.
const SHEDDING_WAIT_FACTOR: f64 = 3.0;
/// Requests arrive in clumps, so their wait counts less than one in a channel.
const SHARED_WAIT_DIVISOR: u32 = 3;
/// One account's wait delays no other, and is usual for a client that keeps many calls in flight.
const OWN_WAIT_DIVISOR: u32 = 8;
/// The queues of this many accounts cannot make a shard shed the calls of others.
const MAX_FLOODING_ACCOUNT_COUNT: usize = 16;
const RATE_AVERAGING_TIME: Duration = Duration::from_secs(1);
/// A prediction is at most this multiple of the time for which the queue has existed. Its first slices say little of the rate.
const MAX_PREDICTION_FACTOR: u32 = 8;
/// A longer interval between two samples includes a pause of the process.
const MAX_SAMPLE_TIME: Duration = Duration::from_millis(250);

/// What a request has met in the queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestWait {
    pub total: Duration,
    /// The part since it became its account's first.
    pub for_other_accounts: Duration,
    /// How long the account's newest request will wait.
    pub predicted: Duration,
    /// The part of the account's space that its requests take.
    pub space_fraction: f64,
    /// Only [`MAX_WAIT`] is allowed while the account is in debt, while many accounts wait as long, and once its backlog has
    /// exceeded the limits.
    pub has_short_limit: bool,
}

impl RequestWait {
    /// Returns whether the call must be refused for its own account's backlog.
    #[inline]
    pub fn is_too_long(&self) -> bool {
        self.total > MAX_WAIT && self.has_short_limit
    }

    /// Returns whether the backlog is longer than that of clients which follow the advice.
    #[inline]
    pub(crate) fn exceeds_limits(&self) -> bool {
        self.total > MAX_WAIT
            && (self.space_fraction > MAX_SPACE_FRACTION || self.total.max(self.predicted) > MAX_BACKLOG_TIME)
    }

    /// Returns the wait during a recovery, which refuses no call. Advice omits the part that the outage explains.
    pub fn subtract_outage(self, outage_wait: Duration) -> Self {
        let predicted = self.predicted.saturating_sub(outage_wait);
        let space_fraction = if predicted.is_zero() { 0.0 } else { self.space_fraction };
        Self { predicted, space_fraction, ..Self::default() }
    }

    /// Returns the window for the account's sessions on this shard, if that must be narrower than `cluster_window`.
    #[inline]
    pub fn narrow_window(&self, cluster_window: Option<AdmissionWindow>) -> Option<AdmissionWindow> {
        if self.space_fraction == 0.0 {
            return None;
        }
        let cluster_fraction = cluster_window.map_or(1.0, AdmissionWindow::get_fraction);
        let wait_factor = if cluster_fraction < 1.0 { SHEDDING_WAIT_FACTOR } else { 1.0 };
        let used_fraction = self.space_fraction.max(wait_factor * self.predicted.div_duration_f64(MAX_BACKLOG_TIME));
        let [start, end] = ADVISED_FRACTIONS;
        (used_fraction > start)
            .then(|| AdmissionWindow::from_fraction(cluster_fraction * (end - used_fraction) / (end - start)))
    }
}

/// The rate at which a queue is served while it is not empty.
#[derive(Default)]
pub struct ServiceRate {
    /// Both decay.
    served_count: f64,
    busy_time_s: f64,
    /// The requests since the last sample.
    new_count: u64,
    /// The time of the last sample, if the queue was not empty then.
    busy_since: Option<Timestamp>,
    /// The time since the queue was last empty.
    backlog_age: Duration,
    updated_at: Timestamp,
}

impl ServiceRate {
    #[inline]
    pub fn record_request(&mut self) {
        self.new_count += 1;
    }

    /// Call it after each slice. `is_busy` means that requests are left, and wait only for the next slice.
    #[inline]
    pub fn record_slice(&mut self, is_busy: bool, now: Timestamp) {
        let new_count = std::mem::take(&mut self.new_count);
        if let Some(start) = std::mem::replace(&mut self.busy_since, is_busy.then_some(now)) {
            let elapsed_time = now - std::mem::replace(&mut self.updated_at, now);
            let decay_factor = (-elapsed_time.div_duration_f64(RATE_AVERAGING_TIME)).exp();
            self.served_count = self.served_count * decay_factor + new_count as f64;
            self.busy_time_s = self.busy_time_s * decay_factor + (now - start).min(MAX_SAMPLE_TIME).as_secs_f64();
            self.backlog_age = if is_busy { self.backlog_age + (now - start) } else { Duration::ZERO };
        }
    }

    fn estimate_time(&self, request_count: u64) -> Duration {
        Duration::from_secs_f64(request_count as f64 * self.busy_time_s / self.served_count.max(1.0))
            .min(MAX_PREDICTION_FACTOR * self.backlog_age)
    }
}

/// The requests that will be served before the newest one of an account, or of each of many.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestBacklog {
    /// `None` if more than [`MAX_FLOODING_ACCOUNT_COUNT`] accounts wait about as long.
    pub account: Option<AccountId>,
    request_count: u64,
    wait: Duration,
}

impl RequestBacklog {
    /// Calls `record_wait` for each of the accounts with `queue_lengths`, which are served in rotation. Returns the longest backlog.
    pub fn from_queues(
        mut queue_lengths: Vec<(u64, AccountId)>,
        rate: &ServiceRate,
        mut record_wait: impl FnMut(AccountId, Duration),
    ) -> Self {
        queue_lengths.sort_unstable();
        let (mut shorter_count, mut shared, mut longest) = (0, Self::default(), Self::default());
        for (index, &(length, account)) in queue_lengths.iter().enumerate() {
            let account_count = queue_lengths.len() - index;
            let request_count = shorter_count + length * account_count as u64;
            shorter_count += length;
            longest = Self { account: Some(account), request_count, wait: rate.estimate_time(request_count) };
            record_wait(account, longest.wait);
            if account_count > MAX_FLOODING_ACCOUNT_COUNT {
                shared = Self { account: None, ..longest };
            }
        }
        // A flood beside an overload of many accounts must not hide that.
        if shared.wait * 2 > longest.wait || shared.wait > MAX_WAIT / 2 { shared } else { longest }
    }

    /// Returns whether many accounts wait longer than [`MAX_WAIT`].
    pub fn is_shared_wait_too_long(&self) -> bool {
        self.account.is_none() && self.wait > MAX_WAIT
    }

    /// Omits `outage_wait`, which an outage explains.
    pub fn to_pressure(self, outage_wait: Duration) -> RequestPressure {
        let divisor = if self.account.is_some() { OWN_WAIT_DIVISOR } else { SHARED_WAIT_DIVISOR };
        let wait = self.wait.saturating_sub(outage_wait) / divisor;
        match compute_pressure(self.request_count, wait.as_micros() as u64) {
            0 => RequestPressure::default(),
            pressure => RequestPressure { account: self.account, pressure },
        }
    }
}
