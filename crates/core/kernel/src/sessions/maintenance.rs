//! Ends, deletes and evicts sessions, in steps of bounded size.

use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use kenvat_protocol::session::{SESSION_IDLE_TIMEOUT, SessionResponse};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{
    ENDED_SESSIONS, LAST_SERIAL, REVOKED_TOKENS, SESSION_EVENTS, SESSION_NUMBERING, SESSION_PROGRESS, SESSION_SKIPS,
    SESSION_SLOTS, SESSION_UNANSWERED_CALLS, SESSIONS, TOKEN_SESSIONS, create_key,
};
use kenvat_protocol::{BatchId, Clock, Role, Timestamp, VatId};

use super::Sessions;
use super::session::{Progress, Session, SessionRecord};
use super::usage::replace_charged_usage;
use crate::Context;
use crate::services::Services;
use crate::services::session_usage::SessionUsage;

pub const SECONDS_PER_DAY: u64 = 24 * 3600;
const STEP_KEY_COUNT: usize = 256;
/// A record counts as one more key for each multiple of this size.
const BYTES_PER_KEY: usize = 16 << 10;
const FIRST_SWEEP_DELAY: Duration = Duration::from_secs(600);
const SWEEP_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const SWEEP_STEP_INTERVAL: Duration = Duration::from_millis(20);
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);
/// Exists from a rotation until the sweep that it has started is complete.
pub const ROTATION_SWEEP_KEY: StateKey = create_key(LAST_SERIAL, 5);

pub struct Maintenance {
    /// The next cleanup step runs once this batch has committed.
    cleanup_batch: Option<BatchId>,
    /// The last batch that ended a session or revoked a token.
    last_ending_batch: BatchId,
    /// The last keys that the cleanup has deleted for a revoked token and for an ended session.
    revocation_cursor: StateKey,
    deletion_cursor: StateKey,
    next_sweep_step: Timestamp,
    /// The first session index that the current expiry sweep has not examined.
    sweep_cursor: u64,
    next_eviction: Timestamp,
}

impl Maintenance {
    pub fn new(now: Timestamp, is_sweep_due: bool) -> Self {
        Self {
            cleanup_batch: Some(BatchId(0)),
            last_ending_batch: BatchId(0),
            next_sweep_step: if is_sweep_due { now } else { now + FIRST_SWEEP_DELAY },
            sweep_cursor: 0,
            revocation_cursor: StateKey::default(),
            deletion_cursor: StateKey::default(),
            next_eviction: now,
        }
    }

    pub fn restart_sweep(&mut self, services: &mut Services) {
        services.overlay.put_record(ROTATION_SWEEP_KEY, &());
        (self.sweep_cursor, self.next_sweep_step) = (0, Timestamp::ZERO);
    }
}

pub fn get_current_day(services: &mut Services, clock: Clock) -> u64 {
    services.vats.get_time_us(clock) / 1_000_000 / SECONDS_PER_DAY
}

impl Sessions {
    fn is_cleanup_due(&self) -> bool {
        self.maintenance.cleanup_batch.is_some_and(|batch| batch <= self.committed_batch)
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.is_cleanup_due() {
            Timestamp::ZERO
        } else {
            let next_token_step = self.token_expiries.next_step.min(self.token_expiries.next_scan_step);
            self.maintenance.next_sweep_step.min(next_token_step).min(self.idle_timeouts.next_step)
        }
    }

    pub(super) fn schedule_cleanup(&mut self, services: &Services) {
        self.maintenance.last_ending_batch = services.gate.open_batch();
        self.maintenance.cleanup_batch.get_or_insert(services.gate.open_batch());
    }

    pub fn run_maintenance(&mut self, services: &mut Services, context: &mut Context<'_>) -> Result<(), StateError> {
        let now = context.clock.now;
        if self.is_cleanup_due() {
            let uncommitted_batch =
                Some(self.maintenance.last_ending_batch).filter(|&batch| batch > self.committed_batch);
            let has_written =
                self.end_revoked_sessions(services, context)? | self.delete_ended_sessions(services, context)?;
            self.maintenance.cleanup_batch = has_written.then_some(services.gate.open_batch()).or(uncommitted_batch);
        }
        if self.token_expiries.next_scan_step <= now {
            self.index_old_tokens(services, context)?;
        }
        if self.token_expiries.next_step <= now {
            self.delete_expired_tokens(services, context)?;
        }
        if self.idle_timeouts.next_step <= now {
            self.end_idle_sessions(services, context)?;
        }
        if self.maintenance.next_sweep_step <= now {
            self.end_expired_sessions(services, context)?;
        }
        if self.resident_weight > context.runtime.options.max_resident_sessions && self.maintenance.next_eviction <= now
        {
            self.maintenance.next_eviction = now + EVICTION_INTERVAL;
            self.evict_sessions();
        }
        Ok(())
    }

    /// Ends the session for good, and tells its client if one is connected.
    pub(super) fn end_session(
        &mut self,
        index: u64,
        reason: &str,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        let (overlay, record_key) = (&mut services.overlay, create_key(SESSIONS, index));
        let Some(record) = overlay.read_record::<SessionRecord>(context.state, record_key)? else { return Ok(()) };
        let progress_key = create_key(SESSION_PROGRESS, index);
        let Progress { charged_usage, confirmed_event, .. } = match self.resident.get(&index) {
            Some(session) => session.progress,
            None => overlay.read_record(context.state, progress_key)?.unwrap_or_default(),
        };
        for key in [record_key, record.index_key(), progress_key, create_key(SESSION_NUMBERING, index)] {
            overlay.delete(key);
        }
        self.remove_timeout(index, services, context)?;
        services.vats.modify_usage(record.token.account, &mut context.as_vat_context())?.session_count -= 1;
        replace_charged_usage(&record.token, [charged_usage, SessionUsage::default()], services, context)?;
        record
            .token
            .update_usage(services, context, |usage| usage.session_count = usage.session_count.saturating_sub(1))?;
        // The scan for the remaining events starts after the confirmed ones, whose deleted keys can number millions.
        services.batch.put(StateKey::new(ENDED_SESSIONS, [index, confirmed_event, 0]), &[]);
        services.refund_agent_offers(VatId::new(services.shard, Role::Session, index), context);
        self.schedule_cleanup(services);
        let Some(session) = self.resident.remove(&index) else { return Ok(()) };
        self.resident_weight -= session.get_resident_weight();
        if let Some((to, key)) = session.address.zip(session.verified_key) {
            services.gate.push_response(to, SessionResponse::Ended { session: session.id, key, reason: reason.into() });
        }
        Ok(())
    }

    /// Returns whether it wrote anything.
    fn end_revoked_sessions(&mut self, services: &mut Services, context: &mut Context<'_>) -> Result<bool, StateError> {
        let mut key_budget = STEP_KEY_COUNT;
        while let Some(&serial) = self.revoked_tokens.first().filter(|_| key_budget > 0) {
            let range = get_remaining_range(TOKEN_SESSIONS, serial, self.maintenance.revocation_cursor);
            for (key, index) in services.overlay.scan_records(context.state, range, key_budget)? {
                self.maintenance.revocation_cursor = key;
                self.end_session(index, "the session's token was revoked, or has expired", services, context)?;
                key_budget -= 1;
            }
            if key_budget > 0 {
                self.revoked_tokens.remove(&serial);
                services.overlay.delete(create_key(REVOKED_TOKENS, serial));
                key_budget -= 1;
            }
        }
        Ok(key_budget < STEP_KEY_COUNT)
    }

    /// Runs one step of the sweep, which also revokes the tokens for a home that a rotation has replaced.
    fn end_expired_sessions(&mut self, services: &mut Services, context: &mut Context<'_>) -> Result<(), StateError> {
        let timeout_days = SESSION_IDLE_TIMEOUT.as_secs() / SECONDS_PER_DAY;
        let first_valid_day = get_current_day(services, context.clock).saturating_sub(timeout_days);
        let range =
            create_key(SESSION_PROGRESS, self.maintenance.sweep_cursor)..=create_key(SESSION_PROGRESS, u64::MAX);
        let entries = services.overlay.scan_records::<Progress>(context.state, range, STEP_KEY_COUNT)?;
        for (key, saved_progress) in &entries {
            let progress = self.resident.get(&key.parts[0]).map_or(saved_progress, |session| &session.progress);
            if progress.last_request_day < first_valid_day || self.is_ended_by_restore(key.parts[0]) {
                self.end_session(key.parts[0], "the session expired", services, context)?;
            } else if let Some(SessionRecord { token, .. }) =
                services.overlay.read_record(context.state, create_key(SESSIONS, key.parts[0]))?
                && services.is_retired_home(&token.target, context.state)?
            {
                self.end_token_sessions(token.serial, services);
            }
        }
        if entries.is_empty() && services.overlay.read_bytes(context.state, ROTATION_SWEEP_KEY)?.is_some() {
            services.overlay.delete(ROTATION_SWEEP_KEY);
        }
        let (cursor, delay) =
            entries.last().map_or((0, SWEEP_INTERVAL), |(key, _)| (key.parts[0] + 1, SWEEP_STEP_INTERVAL));
        (self.maintenance.sweep_cursor, self.maintenance.next_sweep_step) = (cursor, context.clock.now + delay);
        Ok(())
    }

    /// Evicts the half of the resident sessions that was written least recently.
    fn evict_sessions(&mut self) {
        let mut batches: Vec<_> = self.resident.values().map(|session| session.last_batch).collect();
        let median_batch = *batches.select_nth_unstable(self.resident.len() / 2).1;
        self.resident.retain(|_, session| session.last_batch > median_batch.min(self.committed_batch));
        self.resident_weight = self.resident.values().map(Session::get_resident_weight).sum();
    }

    /// Deletes events and slots of ended sessions, and returns whether there were any. It reads committed state only,
    /// so the previous step must have committed.
    fn delete_ended_sessions(
        &mut self,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<bool, StateError> {
        let mut key_budget = STEP_KEY_COUNT;
        for (marker, _) in list_keys(StateKey::get_prefix_range(ENDED_SESSIONS, &[]), STEP_KEY_COUNT, context)? {
            for table in [SESSION_UNANSWERED_CALLS, SESSION_EVENTS, SESSION_SLOTS, SESSION_SKIPS, ENDED_SESSIONS] {
                let (start, end) =
                    get_remaining_range(table, marker.parts[0], self.maintenance.deletion_cursor).into_inner();
                let start = if table == SESSION_EVENTS { start.max(StateKey { table, ..marker }) } else { start };
                for (key, weight) in list_keys(start..=end, key_budget, context)? {
                    services.batch.delete(key);
                    self.maintenance.deletion_cursor = key;
                    key_budget = key_budget.saturating_sub(weight);
                }
                if key_budget == 0 {
                    return Ok(true);
                }
            }
        }
        Ok(key_budget < STEP_KEY_COUNT)
    }
}

/// Returns the keys of `owner` in `table`, without those before `cursor` if that is a key of the same owner. A scan takes
/// time for every deleted key that the store has not compacted yet.
fn get_remaining_range(table: u8, owner: u64, cursor: StateKey) -> RangeInclusive<StateKey> {
    let (start, end) = StateKey::get_prefix_range(table, &[owner]).into_inner();
    if cursor.parts[0] == owner { start.max(cursor)..=end } else { start..=end }
}

/// Returns committed keys in `range` with their weights, until those reach `limit`, which is positive.
fn list_keys(
    range: RangeInclusive<StateKey>,
    limit: usize,
    context: &mut Context<'_>,
) -> Result<Vec<(StateKey, usize)>, StateError> {
    let (mut keys, mut total_weight) = (Vec::new(), 0);
    if range.is_empty() {
        return Ok(keys);
    }
    context.state.scan_range(range, &mut |key, value| {
        let weight = 1 + value.len() / BYTES_PER_KEY;
        keys.push((key, weight));
        total_weight += weight;
        if total_weight < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(keys)
}
