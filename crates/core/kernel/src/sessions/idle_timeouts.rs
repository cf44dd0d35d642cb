//! Ends the sessions whose creators have chosen an idle timeout, and reports how long sessions have been idle.
//!
//! A request saves only the period of steady time in which it arrived. An index has the earliest time at which each such session can
//! expire, and a session that was used since gets a later entry then.

use std::time::Duration;

use kenvat_protocol::session::SESSION_IDLE_TIMEOUTS;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{SESSION_TIMEOUTS, SESSIONS, create_key};
use kenvat_protocol::{AccountId, Clock, Role, Timestamp, VatId};
use kenvat_shard_state::Failure;
use serde::{Deserialize, Serialize};

use super::Sessions;
use super::maintenance::{SECONDS_PER_DAY, get_current_day};
use super::session::{Session, SessionRecord};
use crate::Context;
use crate::services::Services;

const REQUEST_PERIOD_US: u64 = 10_000_000;
/// After a failover, no session expires for this long, since its client may have been unable to reach the shard.
const FAILOVER_GRACE: Duration = Duration::from_secs(30);
/// A client that waits for a reply or an event makes a request every 20 s, so a shorter time does not show that a session is idle.
const MIN_IDLE_MS: u64 = 30_000;
const STEP_SESSION_COUNT: usize = 256;
/// The records that one page covers, whichever account they belong to.
const SCANNED_RECORD_COUNT: usize = 1024;

pub struct IdleTimeouts {
    pub next_step: Timestamp,
    grace_end: Timestamp,
    /// No entry of the index is before it. A scan takes time for each deleted key that it passes.
    first_key: StateKey,
}

#[derive(Serialize, Deserialize)]
struct TimeoutRecord {
    timeout_ms: u64,
    /// The steady time of the session's entry in the index.
    deadline_us: u64,
}

pub struct SessionDescription {
    pub session: VatId,
    /// The vat of the token's target.
    pub vat: VatId,
    /// It is up to one period less than the time since the last request, and 0 below [`MIN_IDLE_MS`].
    pub idle_ms: u64,
    pub idle_timeout_ms: u64,
    pub pending_call_count: u64,
    pub event_bytes: u64,
}

impl IdleTimeouts {
    pub fn new(now: Timestamp) -> Self {
        Self { next_step: now + FAILOVER_GRACE, grace_end: now + FAILOVER_GRACE, first_key: create_deadline_key(0, 0) }
    }
}

fn create_record_key(index: u64) -> StateKey {
    StateKey::new(SESSION_TIMEOUTS, [0, index, 0])
}

fn create_deadline_key(deadline_us: u64, index: u64) -> StateKey {
    StateKey::new(SESSION_TIMEOUTS, [1, deadline_us, index])
}

#[inline]
fn get_steady_time_us(services: &Services, clock: Clock) -> u64 {
    services.vats.clock().steady.get_time_us(clock.now)
}

/// Returns the number of periods that will have ended when the current one has.
#[inline]
pub fn get_request_period(services: &Services, clock: Clock) -> u64 {
    get_steady_time_us(services, clock) / REQUEST_PERIOD_US + 1
}

pub fn check_idle_timeout(timeout_ms: u64) -> Result<(), Failure> {
    if SESSION_IDLE_TIMEOUTS.contains(&Duration::from_millis(timeout_ms)) {
        return Ok(());
    }
    let [min_ms, max_ms] = [SESSION_IDLE_TIMEOUTS.start(), SESSION_IDLE_TIMEOUTS.end()].map(Duration::as_millis);
    Err(Failure::new_invalid_argument(format!("idle_timeout_ms {timeout_ms} is not from {min_ms} to {max_ms}")))
}

impl Sessions {
    /// Examines session `index` again once it can have been idle for `timeout_ms` after `request_period`.
    pub(super) fn schedule_timeout(
        &mut self,
        index: u64,
        timeout_ms: u64,
        request_period: u64,
        services: &mut Services,
        clock: Clock,
    ) {
        let deadline_us = request_period * REQUEST_PERIOD_US + timeout_ms * 1000;
        let (key, timeouts) = (create_deadline_key(deadline_us, index), &mut self.idle_timeouts);
        services.overlay.put_record(create_record_key(index), &TimeoutRecord { timeout_ms, deadline_us });
        services.overlay.put_record(key, &());
        let delay = Duration::from_micros(deadline_us.saturating_sub(get_steady_time_us(services, clock)));
        timeouts.next_step = timeouts.next_step.min(timeouts.grace_end.max(clock.now + delay));
        timeouts.first_key = timeouts.first_key.min(key);
    }

    /// Returns the session's timeout in milliseconds, if its creator has chosen one.
    pub(super) fn remove_timeout(
        &self,
        index: u64,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<Option<u64>, StateError> {
        let record = services.overlay.read_record(context.state, create_record_key(index))?;
        Ok(record.map(|TimeoutRecord { timeout_ms, deadline_us }| {
            services.overlay.delete(create_record_key(index));
            services.overlay.delete(create_deadline_key(deadline_us, index));
            timeout_ms
        }))
    }

    pub(super) fn end_idle_sessions(
        &mut self,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        let (clock, time_us) = (context.clock, get_steady_time_us(services, context.clock));
        let end_key = create_deadline_key(u64::MAX, u64::MAX);
        let entries = services.overlay.scan_bytes(
            context.state,
            self.idle_timeouts.first_key..=end_key,
            STEP_SESSION_COUNT + 1,
        )?;
        let due_count = entries.iter().take(STEP_SESSION_COUNT).take_while(|(key, _)| key.parts[1] <= time_us).count();
        let next_key = entries.get(due_count).map(|&(key, _)| key);
        let get_timestamp = |key: StateKey| clock.now + Duration::from_micros(key.parts[1].saturating_sub(time_us));
        self.idle_timeouts.next_step = next_key.map_or(Timestamp::MAX, get_timestamp);
        self.idle_timeouts.first_key = next_key.unwrap_or(end_key);
        for (key, _) in &entries[..due_count] {
            let index = key.parts[2];
            let Some(timeout_ms) = self.remove_timeout(index, services, context)? else { continue };
            match self.inspect_session(index, services, context, |session| session.last_request_period)? {
                Some(period) if time_us < period * REQUEST_PERIOD_US + timeout_ms * 1000 => {
                    self.schedule_timeout(index, timeout_ms, period, services, clock);
                }
                _ => self.end_session(index, "the session expired", services, context)?,
            }
        }
        Ok(())
    }

    /// Reads session `index` without making it resident.
    fn inspect_session<T>(
        &self,
        index: u64,
        services: &Services,
        context: &mut Context<'_>,
        inspect: impl FnOnce(&Session) -> T,
    ) -> Result<Option<T>, StateError> {
        if let Some(session) = self.resident.get(&index) {
            return Ok(Some(inspect(session)));
        }
        let id = VatId::new(services.shard, Role::Session, index);
        Ok(Session::load(id, &services.overlay, context.state)?.as_ref().map(inspect))
    }

    /// Returns session `index` if it is open, acts for `account`, and has been idle for `min_idle_ms`.
    fn describe_session(
        &self,
        index: u64,
        (account, min_idle_ms): (AccountId, u64),
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<Option<SessionDescription>, StateError> {
        let (time_us, day) = (get_steady_time_us(services, context.clock), get_current_day(services, context.clock));
        let timeout = services.overlay.read_record::<TimeoutRecord>(context.state, create_record_key(index))?;
        let describe = |session: &Session| {
            let (token, usage) = (&session.record.token, session.get_usage());
            let idle_ms = match session.last_request_period {
                0 => day.saturating_sub(session.progress.last_request_day + 1) * SECONDS_PER_DAY * 1000,
                period => time_us.saturating_sub(period * REQUEST_PERIOD_US) / 1000,
            };
            let idle_ms = if idle_ms < MIN_IDLE_MS { 0 } else { idle_ms };
            let is_open = !self.revoked_tokens.contains(&token.serial) && !self.is_ended_by_restore(index);
            (is_open && token.account == account && idle_ms >= min_idle_ms).then(|| SessionDescription {
                session: session.id,
                vat: token.target.vat.get_ledger_vat(),
                idle_ms,
                idle_timeout_ms: timeout
                    .map_or(SESSION_IDLE_TIMEOUTS.end().as_millis() as u64, |record| record.timeout_ms),
                pending_call_count: usage.pending_call_count,
                event_bytes: usage.event_bytes,
            })
        };
        Ok(self.inspect_session(index, services, context, describe)?.flatten())
    }

    /// Returns the sessions of `filter`'s account that have been idle for its milliseconds, among the records from `first_index`
    /// on, and the index at which the list continues.
    pub fn list_sessions(
        &self,
        first_index: u64,
        filter: (AccountId, u64),
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(Vec<SessionDescription>, Option<u64>), StateError> {
        let (range, mut sessions) = (create_key(SESSIONS, first_index)..=create_key(SESSIONS, u64::MAX), Vec::new());
        let records = services.overlay.scan_records::<SessionRecord>(context.state, range, SCANNED_RECORD_COUNT + 1)?;
        for (position, (key, record)) in records.into_iter().enumerate() {
            if position == SCANNED_RECORD_COUNT || sessions.len() == STEP_SESSION_COUNT {
                return Ok((sessions, Some(key.parts[0])));
            } else if record.token.account == filter.0 {
                sessions.extend(self.describe_session(key.parts[0], filter, services, context)?);
            }
        }
        Ok((sessions, None))
    }

    /// Ends session `index` if [`Self::list_sessions`] would return it, and returns whether it has.
    pub fn close_session(
        &mut self,
        index: u64,
        filter: (AccountId, u64),
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<bool, StateError> {
        let is_selected = self.describe_session(index, filter, services, context)?.is_some();
        if is_selected {
            self.end_session(index, "the session's account or the operator has closed it", services, context)?;
        }
        Ok(is_selected)
    }
}
