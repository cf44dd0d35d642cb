//! A client's side of load shedding: combines the advice of overloaded shards into admission windows.
//!
//! A call that is refused here costs the cluster nothing, while a shard must replicate its refusal. One window for all
//! sessions also gives simultaneous calls the same answer, so that the cluster does not work on one side of a swap whose
//! other side was refused.

use std::time::Duration;

use crate::session::AdmissionWindow;
use crate::{AccountId, HashMap, Timestamp};

/// A session is throttled for this long after its shard's latest advice.
pub const ADVICE_LIFETIME: Duration = Duration::from_millis(300);
/// Advice replaces the mean if none has arrived for this long, and otherwise gets a proportional weight.
const SMOOTHING_US: u64 = 32_000;
/// The weight of advice that arrives together with other advice.
const MIN_WEIGHT_US: u64 = 1_000;

/// The advice that applies to one session.
#[derive(Clone, Copy, Default)]
pub struct SessionAdvice {
    /// The scope and the expiry of the advice for all accounts, and of that for one account.
    scopes: [(Option<AccountId>, Timestamp); 2],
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
        let scopes = advice.scopes.iter().filter(|(_, expiry)| now < *expiry);
        let open_us = scopes.map(|(account, _)| self.windows[account].log_open_us.exp().ceil() as u32).min()?;
        (u64::from(open_us) < AdmissionWindow::PERIOD_US).then_some(AdmissionWindow { open_us })
    }

    /// Returns whether the session that has received `advice` may send an ordinary call.
    #[inline]
    pub fn is_open(&self, advice: &SessionAdvice, now: Timestamp) -> bool {
        self.get_window(advice, now).is_none_or(|window| window.contains(now.0))
    }
}
