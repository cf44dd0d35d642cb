//! Bounds what one account's one-way calls add to the sessions of another that is far over its event quota.
//!
//! Such a call is always saved, and stops its sender's flow to that one session. A sender that continues with further
//! sessions is stopped for all sessions of the shard, until that receiver has confirmed events.

use std::collections::BTreeMap;

use kenvat_protocol::AccountId;
use kenvat_protocol::session::MAX_SAVED_EVENT_BYTES;
use kenvat_protocol::state::StateError;

use crate::Context;
use crate::services::Services;

/// Lets a sender of ordinary messages serve other accounts, whatever one receiver does.
const MAX_OVERFLOW_BYTES: u64 = 4 << 20;

/// The size of the calls that were saved beyond the hard limit, by the accounts of the sender and of the receiver.
#[derive(Default)]
pub struct Overflows(BTreeMap<(AccountId, AccountId), u64>);

/// Returns whether the sessions of `account` hold far more than the stops of their senders should have let arrive.
fn exceeds_hard_limit(
    account: AccountId,
    services: &mut Services,
    context: &mut Context<'_>,
) -> Result<bool, StateError> {
    let usage = services.vats.get_usage(account, &mut context.as_vat_context())?;
    let quotas = services.vats.get_quotas(account, &mut context.as_vat_context())?;
    let limit_bytes = quotas.max_session_event_bytes.saturating_mul(2).saturating_add(MAX_SAVED_EVENT_BYTES);
    Ok(usage.session_event_bytes.max(usage.session_slot_bytes) > limit_bytes)
}

impl Overflows {
    /// Must follow each one-way call of `size_bytes` that `sender` has made to a session of `receiver`.
    pub fn record_call(
        &mut self,
        [sender, receiver]: [AccountId; 2],
        size_bytes: u64,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        if exceeds_hard_limit(receiver, services, context)? {
            *self.0.entry((sender, receiver)).or_default() += size_bytes;
        }
        Ok(())
    }

    /// Returns whether the flow of `sender` to all of the shard's sessions must stop.
    pub fn must_stop(
        &mut self,
        sender: AccountId,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<bool, StateError> {
        let entries = self.0.range((sender, AccountId(0))..=(sender, AccountId(u64::MAX)));
        for (key, size_bytes) in Vec::from_iter(entries.map(|(&key, &size_bytes)| (key, size_bytes))) {
            if !exceeds_hard_limit(key.1, services, context)? {
                self.0.remove(&key);
            } else if size_bytes > MAX_OVERFLOW_BYTES {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
