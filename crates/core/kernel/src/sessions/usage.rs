//! Bounds what an account's sessions on one shard make it save.
//!
//! A reply that arrives is always saved. The quotas therefore stop commands: one limits the events and references that are
//! saved, and the other the number of replies that can still arrive. [`kenvat_flow_control`] bounds their size.

use std::time::Duration;

use kenvat_interface::limits::MAX_WALLET_ENTRY_COUNT;
use kenvat_protocol::session::{MAX_SAVED_EVENT_BYTES, MAX_SLOT_COUNT};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{Role, Status, VatId};
use kenvat_shard_state::{
    BYTES_PER_WEIGHT, Failure, QUEUED_MESSAGE_BYTES, Quotas, StorageAllowance, Usage, check_lowered_limit,
};
use serde::{Deserialize, Serialize};

use super::commands::ActiveSession;
use super::tokens::TokenRecord;
use crate::Context;
use crate::services::Services;
use crate::services::session_usage::{SessionUsage, TokenUsage};

/// What a session can use whatever the account's other sessions use, so that an abandoned one stops no other. A smaller
/// change is not added to the account's usage either, which saves most calls a write.
const GUARANTEED_USAGE: SessionUsage =
    SessionUsage { pending_call_count: 32, event_bytes: 32 << 10, slot_bytes: 32 << 10 };
/// The disk space that [`GUARANTEED_USAGE`] needs.
const GUARANTEED_BYTES: u64 = 96 << 10;
/// Replaces it if the storage allowance does not cover that for all of the account's sessions.
const MINIMAL_USAGE: SessionUsage = SessionUsage { pending_call_count: 1, event_bytes: 1, slot_bytes: 512 };
/// What a delegated token's call of a built-in object reserves of its share of references: the contents of the largest wallet, all restricted.
const RESERVED_REPLY_WEIGHT: u64 = 8 * MAX_WALLET_ENTRY_COUNT as u64;
/// The rate and the burst at which an account's released commands pass its event quota on a shard.
const RELEASED_COMMAND_INTERVAL: Duration = Duration::from_millis(1);
const RELEASED_COMMAND_BURST: Duration = Duration::from_secs(1);

impl SessionUsage {
    /// Returns this charge without the calls or events if `current` has none. An idle session would keep those for ever.
    fn release_unused(self, current: Self) -> Self {
        Self {
            pending_call_count: if current.pending_call_count == 0 { 0 } else { self.pending_call_count },
            event_bytes: if current.event_bytes == 0 { 0 } else { self.event_bytes },
            ..self
        }
    }
}

/// The calls to a session's objects. Accepted ones are saved beyond every limit, so their handlers' reserve counts from here.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MessageBacklog {
    /// The least size of the unconfirmed events since the newest such call, without the replies beyond the session's limit.
    pub event_bytes: u64,
    /// Whether event 1 is such a call, so that the client has nothing to confirm before it handles one.
    pub includes_first_event: bool,
}

impl MessageBacklog {
    /// Counts a call of `call_bytes`, with which the unconfirmed events have `event_bytes`.
    pub fn add_call(&mut self, call_bytes: u64, event_bytes: u64) {
        self.event_bytes = event_bytes.min(self.event_bytes.max(MAX_SAVED_EVENT_BYTES) + call_bytes);
    }
}

/// Replaces one session's part of the usage of `token` and of its account.
pub fn replace_charged_usage(
    token: &TokenRecord,
    [previous, current]: [SessionUsage; 2],
    services: &mut Services,
    context: &mut Context<'_>,
) -> Result<(), StateError> {
    let usage = services.vats.modify_usage(token.account, &mut context.as_vat_context())?;
    usage.pending_call_count = usage.pending_call_count - previous.pending_call_count + current.pending_call_count;
    usage.session_event_bytes = usage.session_event_bytes - previous.event_bytes + current.event_bytes;
    usage.session_slot_bytes = usage.session_slot_bytes - previous.slot_bytes + current.slot_bytes;
    if !token.is_delegated() {
        return Ok(());
    }
    token.update_usage(services, context, |TokenUsage { sessions, .. }| {
        sessions.pending_call_count =
            (sessions.pending_call_count + current.pending_call_count).saturating_sub(previous.pending_call_count);
        sessions.event_bytes = (sessions.event_bytes + current.event_bytes).saturating_sub(previous.event_bytes);
        sessions.slot_bytes = (sessions.slot_bytes + current.slot_bytes).saturating_sub(previous.slot_bytes);
    })
}

impl ActiveSession<'_, '_> {
    /// Returns the usage as it counts for this session, in which that of a delegated token counts twice.
    fn read_account(&mut self) -> Result<(Usage, Quotas), StateError> {
        let (account, context) = (self.session.record.token.account, &mut self.context.as_vat_context());
        let (mut usage, quotas) =
            (self.services.vats.get_usage(account, context)?, self.services.vats.get_quotas(account, context)?);
        if self.session.record.token.is_delegated() {
            let TokenUsage { sessions, .. } = self.session.record.token.read_usage(self.services, self.context)?;
            usage.pending_call_count += sessions.pending_call_count;
            usage.session_event_bytes += sessions.event_bytes;
            usage.session_slot_bytes += sessions.slot_bytes;
        }
        Ok((usage, quotas))
    }

    #[inline]
    fn get_allowance(&mut self) -> Result<StorageAllowance, StateError> {
        self.services.vats.get_allowance(self.session.record.token.account, &mut self.context.as_vat_context())
    }

    #[inline]
    fn get_guaranteed_usage(&mut self) -> Result<SessionUsage, StateError> {
        Ok(match self.get_allowance()?.get_bytes() {
            Some(bytes) if self.read_account()?.0.session_count > bytes / GUARANTEED_BYTES => MINIMAL_USAGE,
            _ => GUARANTEED_USAGE,
        })
    }

    /// Must follow every change of the session's calls, events or references.
    pub fn charge_usage(&mut self) -> Result<(), StateError> {
        let (charged, current) = (self.session.progress.charged_usage, self.session.get_usage());
        self.session.message_backlog.event_bytes = self.session.message_backlog.event_bytes.min(current.event_bytes);
        let guaranteed = self.get_guaranteed_usage()?;
        let is_small_change = charged.pending_call_count.abs_diff(current.pending_call_count)
            < guaranteed.pending_call_count
            && charged.event_bytes.abs_diff(current.event_bytes) < guaranteed.event_bytes
            && charged.slot_bytes.abs_diff(current.slot_bytes) < guaranteed.slot_bytes;
        let new_charge = if is_small_change { charged.release_unused(current) } else { current };
        if new_charge == charged {
            return Ok(());
        }
        self.session.progress.charged_usage = new_charge;
        self.mark_dirty();
        replace_charged_usage(&self.session.record.token, [charged, new_charge], self.services, self.context)
    }

    /// Returns whether the client must confirm events before `added_bytes` more are saved. `limit_bytes` is the session's limit,
    /// and `raise_quota` maps the account's.
    fn is_full(&mut self, added_bytes: u64, limit_bytes: u64, raise_quota: fn(u64) -> u64) -> Result<bool, StateError> {
        let event_bytes = self.session.get_usage().event_bytes;
        if event_bytes + added_bytes < self.get_guaranteed_usage()?.event_bytes {
            return Ok(false);
        }
        let (usage, quotas) = self.read_account()?;
        Ok(event_bytes >= limit_bytes || usage.session_event_bytes >= raise_quota(quotas.max_session_event_bytes))
    }

    /// Others can fill a session with calls to its objects, and the client may need a call of its own to handle each. So
    /// while there are such events, a client that confirms events has higher limits for its commands.
    pub fn can_admit_command(&mut self) -> Result<bool, StateError> {
        let backlog = self.session.message_backlog;
        if !self.has_unhandled_message() {
            return Ok(!self.is_full(0, MAX_SAVED_EVENT_BYTES, |quota| quota)?);
        }
        let limit_bytes = backlog.event_bytes.max(MAX_SAVED_EVENT_BYTES) + MAX_SAVED_EVENT_BYTES / 8;
        Ok(self.session.get_usage().event_bytes < backlog.event_bytes + self.get_guaranteed_usage()?.event_bytes
            || !self.is_full(0, limit_bytes, |quota| quota.saturating_add(quota / 8))?)
    }

    /// Admits command `sequence` to a full session if its client has released it. Such a command would otherwise wait for a
    /// confirmation that waits for it. Only the account's quota applies, and beyond that a rate and the storage allowance.
    #[cold]
    pub fn admit_released_command(&mut self, sequence: u64) -> Result<bool, StateError> {
        if sequence > self.session.released_sequence {
            return Ok(false);
        }
        if !self.is_full(0, u64::MAX, |quota| quota)? {
            return Ok(true);
        }
        let (account, now) = (self.session.record.token.account, self.context.clock.now);
        let event_bytes = self.read_account()?.0.session_event_bytes;
        if self.get_allowance()?.get_bytes().is_some_and(|bytes| event_bytes >= bytes) {
            return Ok(false);
        }
        let pacing_end = self.services.released_command_times.entry(account).or_default();
        let is_admitted = *pacing_end < now + RELEASED_COMMAND_BURST;
        if is_admitted {
            *pacing_end = now.max(*pacing_end) + RELEASED_COMMAND_INTERVAL;
        }
        Ok(is_admitted)
    }

    /// Returns whether a command that [`Self::can_admit_command`] does not admit is refused instead of waiting. An event's handler
    /// may have sent it, and would then never confirm that event. Refusals are saved too, so they have a limit of their own.
    pub fn must_refuse_command(&self) -> bool {
        self.has_unhandled_message()
            && self.session.get_usage().event_bytes
                < self.session.message_backlog.event_bytes.max(MAX_SAVED_EVENT_BYTES) + MAX_SAVED_EVENT_BYTES / 4
    }

    /// Returns whether the client confirms events, and has a call to one of its objects among the others.
    fn has_unhandled_message(&self) -> bool {
        let min_confirmed_event = u64::from(!self.session.message_backlog.includes_first_event);
        (min_confirmed_event..self.session.last_message_event).contains(&self.session.progress.confirmed_event)
    }

    /// Returns whether the session is within its quotas with another event of `size_bytes`.
    pub fn can_receive(&mut self, size_bytes: u64) -> Result<bool, StateError> {
        Ok(self.has_free_slot()? && !self.is_full(size_bytes, MAX_SAVED_EVENT_BYTES, |quota| quota)?)
    }

    pub fn has_free_slot(&mut self) -> Result<bool, StateError> {
        self.check_slot_count(false).map_or_else(|failure| failure.into_refusal().map(|_| false), |()| Ok(true))
    }

    /// Fails unless the session can hold one more reference. An urgent call has twice the limits.
    pub fn check_slot_count(&mut self, is_urgent: bool) -> Result<(), Failure> {
        if self.session.get_usage().slot_bytes < self.get_guaranteed_usage()?.slot_bytes {
            return Ok(());
        }
        let (usage, Quotas { max_session_event_bytes: limit, .. }) = self.read_account()?;
        let reason = if self.session.progress.slot_count >> u32::from(is_urgent) >= MAX_SLOT_COUNT {
            format!("the session holds its limit of {MAX_SLOT_COUNT} references")
        } else if usage.session_slot_bytes >> u32::from(is_urgent) > limit {
            format!("the references of the account's sessions exceed max_session_event_bytes of {limit}; drop some")
        } else {
            return Ok(());
        };
        Err(Failure::new_refusal(Status::QuotaExceeded, reason))
    }

    /// Fails unless the references in the replies that the session's user awaits will fit into its share, beside `slot_bytes`.
    fn check_reply_reserve(&mut self, target: VatId, slot_bytes: u64, limit: u64) -> Result<(), Failure> {
        let weight = match target.role() {
            Some(Role::Kernel | Role::Account) => RESERVED_REPLY_WEIGHT,
            Some(Role::Ledger) => 1,
            // Nothing bounds a contract's reply, and a guess would refuse the calls whose replies have no references.
            _ => return Ok(()),
        };
        let call_count = self.session.record.token.read_usage(self.services, self.context)?.sessions.pending_call_count;
        if slot_bytes + 2 * call_count * weight * BYTES_PER_WEIGHT <= limit {
            return Ok(());
        }
        let reason = format!(
            "the replies to the token's {call_count} pending calls could exceed its share of max_session_event_bytes of {limit}; \
             await some, or drop references"
        );
        Err(Failure::new_refusal(Status::QuotaExceeded, reason))
    }

    /// Fails unless the account can wait for one more reply. Urgent calls have twice the quota, since open offers can fill it.
    pub fn check_pending_call_quota(&mut self, target: VatId, is_urgent: bool) -> Result<(), Failure> {
        let call_count = self.session.get_usage().pending_call_count + 1;
        let factor = if is_urgent { 2 } else { 1 };
        if call_count <= factor * self.get_guaranteed_usage()?.pending_call_count {
            return Ok(());
        }
        let (usage, Quotas { max_pending_calls: limit, max_session_event_bytes, .. }) = self.read_account()?;
        if self.session.record.token.is_delegated() && !is_urgent {
            self.check_reply_reserve(target, usage.session_slot_bytes, max_session_event_bytes)?;
        }
        let mut lowered_limit = limit;
        // A ledger answers a cancel at once, and refuses a new offer by its own lowered quota.
        if !is_urgent || target.role() != Some(Role::Ledger) {
            lowered_limit = self.get_allowance()?.lower_limit(limit, QUEUED_MESSAGE_BYTES);
        }
        let other_call_count = usage.pending_call_count - self.session.progress.charged_usage.pending_call_count;
        let [limit, lowered_limit] = [limit, lowered_limit].map(|limit| limit.saturating_mul(factor));
        Ok(check_lowered_limit("max_pending_calls", limit, lowered_limit, other_call_count + call_count)?)
    }
}
