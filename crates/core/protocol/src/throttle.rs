//! A client's side of load shedding: combines the advice of overloaded shards into admission windows.
//!
//! A call that is refused here costs the cluster nothing, while a shard must replicate its refusal. One window for all
//! sessions also gives simultaneous calls the same answer, so that the cluster does not work on one side of a swap whose
//! other side was refused.

use std::time::Duration;

use crate::session::AdmissionWindow;
use crate::{AccountId, HashMap, Role, Timestamp, VatId};

/// A session is throttled for this long after its shard's latest advice.
pub const ADVICE_LIFETIME: Duration = Duration::from_millis(300);
/// Advice does not expire while a session waits for its shard, for up to this long. A stall in a burst would otherwise admit all of it.
pub const MAX_STALL_TIME: Duration = Duration::from_secs(3);
/// Nothing lifts a session's own window, but its shard renews it with the calls of each period.
const OWN_WINDOW_LIFETIME: Duration = Duration::from_millis(200);
/// Advice replaces the mean if none has arrived for this long, and otherwise gets a proportional weight.
const SMOOTHING_US: u64 = 32_000;
/// The weight of advice that arrives together with other advice.
const MIN_WEIGHT_US: u64 = 1_000;

/// Returns what stands for the account in advice that applies only to `session`. No account has that id, so the clients of
/// version 0.4.0 also apply it to no other session.
pub fn get_session_scope(session: VatId) -> AccountId {
    AccountId(session.0)
}

/// The advice that applies to one session.
#[derive(Clone, Copy, Default)]
pub struct SessionAdvice {
    /// The scope and the expiry of the advice for all accounts, and of that for one account.
    scopes: [(Option<AccountId>, Timestamp); 2],
    /// The window for its own shard's backlog, and the expiry. A mean would hide a single busy shard.
    own_window: Option<(AdmissionWindow, Timestamp)>,
    /// Since when the session has commands of which the shard has admitted none.
    stall_start: Option<Timestamp>,
}

impl SessionAdvice {
    /// Call it after each submission and each admission. `is_waiting` means that commands are unadmitted.
    #[inline]
    pub fn record_progress(&mut self, has_admission: bool, is_waiting: bool, now: Timestamp) {
        self.stall_start = is_waiting.then(|| self.stall_start.filter(|_| !has_admission).unwrap_or(now));
    }
}

struct MeanWindow {
    /// The mean is geometric, because the least congested workers would dominate an arithmetic one.
    log_open_us: f64,
    updated_at: Timestamp,
}

/// The windows of one client. Advice about one account never narrows the window of another.
#[derive(Default)]
pub struct Throttle {
    windows: HashMap<Option<AccountId>, MeanWindow>,
}

impl Throttle {
    pub fn record_advice(
        &mut self,
        advice: &mut SessionAdvice,
        account: Option<AccountId>,
        window: AdmissionWindow,
        now: Timestamp,
    ) {
        if account.is_some_and(|account| account.home_vat().role() == Some(Role::Session)) {
            advice.own_window = Some((window, now + OWN_WINDOW_LIFETIME));
            return;
        }
        advice.scopes[usize::from(account.is_some())] = (account, now + ADVICE_LIFETIME);
        let log_open_us = f64::from(window.open_us.max(1)).ln();
        let mean = self.windows.entry(account).or_insert(MeanWindow { log_open_us, updated_at: now });
        let elapsed_us = (now - std::mem::replace(&mut mean.updated_at, now)).as_micros() as u64;
        let weight = elapsed_us.clamp(MIN_WEIGHT_US, SMOOTHING_US) as f64 / SMOOTHING_US as f64;
        mean.log_open_us += weight * (log_open_us - mean.log_open_us);
    }

    /// Returns the window of the session that has received `advice`, or `None` if it may call at any time.
    #[inline]
    pub fn get_window(&self, advice: &SessionAdvice, now: Timestamp) -> Option<AdmissionWindow> {
        let now = advice.stall_start.filter(|&start| now < start + MAX_STALL_TIME).unwrap_or(now);
        let scopes = advice.scopes.iter().filter(|(_, expiry)| now < *expiry);
        let own_open_us = advice.own_window.filter(|(_, expiry)| now < *expiry).map(|(window, _)| window.open_us);
        let open_us = scopes
            .map(|(account, _)| self.windows[account].log_open_us.exp().ceil() as u32)
            .chain(own_open_us)
            .min()?;
        (u64::from(open_us) < AdmissionWindow::PERIOD_US).then_some(AdmissionWindow { open_us })
    }

    /// Returns whether the session that has received `advice` may send an ordinary call.
    #[inline]
    pub fn is_open(&self, advice: &SessionAdvice, now: Timestamp) -> bool {
        self.get_window(advice, now).is_none_or(|window| window.contains(now.0))
    }
}
