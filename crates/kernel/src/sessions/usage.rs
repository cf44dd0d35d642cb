//! Bounds what an account's sessions on one shard make it save.
//!
//! The size of a reply is unknown until its call has run, and it is always saved. The quotas therefore stop commands:
//! one limits the events that are saved, and the other the number of replies that can still arrive.

use kenvat_protocol::session::{CANCEL_METHOD, MAX_SAVED_EVENT_BYTES, MAX_SLOT_COUNT};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, Status};
use serde::{Deserialize, Serialize};

use super::commands::ActiveSession;
use crate::Context;
use crate::failure::Failure;
use crate::quotas::check_limit;
use crate::services::Services;
use crate::storage_allowance::{ENTRY_BYTES, MIN_ENTRY_COUNT, StorageAllowance};
use crate::tables::{SESSION_COUNTS, create_key};

/// What a session can use whatever the account's other sessions use, so that an abandoned one stops no other. A smaller
/// change is not added to the account's usage either, which saves most calls a write.
const GUARANTEED_USAGE: SessionUsage = SessionUsage { pending_call_count: 32, event_bytes: 32 << 10 };
/// The disk space that a pending call is assumed to need.
const REPLY_BYTES: u64 = 4096;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SessionUsage {
    pub pending_call_count: u64,
    pub event_bytes: u64,
}

/// Replaces one session's part of the usage of `account`.
pub fn replace_charged_usage(
    account: AccountId,
    [previous, current]: [SessionUsage; 2],
    services: &mut Services,
    context: &mut Context<'_>,
) -> Result<(), StateError> {
    let usage = services.vats.modify_usage(account, &mut context.as_vat_context())?;
    usage.pending_call_count = usage.pending_call_count - previous.pending_call_count + current.pending_call_count;
    usage.session_event_bytes = usage.session_event_bytes - previous.event_bytes + current.event_bytes;
    Ok(())
}

impl ActiveSession<'_, '_> {
    /// Must follow every change of the session's calls or events.
    pub fn charge_usage(&mut self) -> Result<(), StateError> {
        let (charged, current) = (self.session.progress.charged_usage, self.session.get_usage());
        if charged.pending_call_count.abs_diff(current.pending_call_count) < GUARANTEED_USAGE.pending_call_count
            && charged.event_bytes.abs_diff(current.event_bytes) < GUARANTEED_USAGE.event_bytes
        {
            return Ok(());
        }
        self.session.progress.charged_usage = current;
        self.mark_dirty();
        replace_charged_usage(self.session.record.token.account, [charged, current], self.services, self.context)
    }

    /// Returns whether commands and calls to the client's objects must wait until the client confirms events.
    pub fn is_full(&mut self) -> Result<bool, StateError> {
        let event_bytes = self.session.get_usage().event_bytes;
        if event_bytes < GUARANTEED_USAGE.event_bytes {
            return Ok(false);
        }
        let (account, context) = (self.session.record.token.account, &mut self.context.as_vat_context());
        let (usage, quotas) =
            (self.services.vats.get_usage(account, context)?, self.services.vats.get_quotas(account, context)?);
        Ok(event_bytes >= MAX_SAVED_EVENT_BYTES || usage.session_event_bytes >= quotas.max_session_event_bytes)
    }

    /// Fails unless the session can hold one more reference. An account's sessions share `allowance` equally.
    pub fn check_slot_count(&mut self, allowance: StorageAllowance) -> Result<(), Failure> {
        let (slot_count, mut limit) = (self.session.progress.slot_count, MAX_SLOT_COUNT);
        if slot_count >= MIN_ENTRY_COUNT
            && let Some(bytes) = allowance.get_bytes()
        {
            let key = create_key(SESSION_COUNTS, self.session.record.token.account.0);
            let session_count: u64 = self.services.overlay.read_record(self.context.state, key)?.unwrap_or(0);
            limit = (bytes / ENTRY_BYTES / session_count.max(1)).clamp(MIN_ENTRY_COUNT, limit);
        }
        if slot_count < limit {
            return Ok(());
        }
        Err(Failure::new_refusal(Status::QuotaExceeded, format!("the session holds its limit of {limit} references")))
    }

    /// Fails unless the account can wait for one more reply. Cancels have twice the quota, since open offers can fill it.
    pub fn check_pending_call_quota(&mut self, method: &[u8], allowance: StorageAllowance) -> Result<(), Failure> {
        let call_count = self.session.get_usage().pending_call_count + 1;
        let factor = if method == CANCEL_METHOD { 2 } else { 1 };
        if call_count <= factor * GUARANTEED_USAGE.pending_call_count {
            return Ok(());
        }
        let (account, context) = (self.session.record.token.account, &mut self.context.as_vat_context());
        let other_call_count = self.services.vats.get_usage(account, context)?.pending_call_count
            - self.session.progress.charged_usage.pending_call_count;
        let limit =
            allowance.lower_limit(self.services.vats.get_quotas(account, context)?.max_pending_calls, REPLY_BYTES);
        Ok(check_limit("max_pending_calls", limit.saturating_mul(factor), other_call_count + call_count)?)
    }
}
