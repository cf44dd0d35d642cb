//! Keeps the holder of one token from taking the quotas that it shares with its account's owner and other tokens.
//!
//! A delegated token's usage counts twice against each of those quotas, so it gets at most half of what the others leave.

use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{TOKEN_USAGE, create_key};
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;

use super::tokens::TokenRecord;
use crate::Context;
use crate::services::Services;
use crate::services::session_usage::TokenUsage;

/// The cache is emptied at this size.
const MAX_CACHED_TOKEN_COUNT: usize = 100_000;
/// The sessions that an owner's token can open when others have filled the quota, so that it can revoke them.
const GUARANTEED_OWNER_SESSION_COUNT: u64 = 8;

impl TokenRecord {
    /// Returns whether the token gives less than the whole account.
    pub fn is_delegated(&self) -> bool {
        self.target.vat != self.account.home_vat() || self.target.restriction.is_some()
    }

    fn create_usage_key(&self) -> StateKey {
        create_key(TOKEN_USAGE, self.serial)
    }

    pub fn read_usage(&self, services: &mut Services, state: &mut dyn StateReader) -> Result<TokenUsage, StateError> {
        let cache = &mut services.token_usages.cache;
        if let Some(&usage) = cache.get(&self.serial) {
            return Ok(usage);
        }
        if cache.len() >= MAX_CACHED_TOKEN_COUNT {
            cache.clear();
        }
        let usage = services.overlay.read_record(state, self.create_usage_key())?.unwrap_or_default();
        cache.insert(self.serial, usage);
        Ok(usage)
    }

    pub fn update_usage(
        &self,
        services: &mut Services,
        context: &mut Context<'_>,
        update: impl FnOnce(&mut TokenUsage),
    ) -> Result<(), StateError> {
        let mut usage = self.read_usage(services, context.state)?;
        update(&mut usage);
        if usage.session_count == 0 {
            services.token_usages.cache.remove(&self.serial);
            services.token_usages.baseline_session_counts.remove(&self.serial);
            services.overlay.delete(self.create_usage_key());
        } else {
            services.token_usages.cache.insert(self.serial, usage);
            services.overlay.put_record(self.create_usage_key(), &usage);
        }
        Ok(())
    }

    /// Returns whether only the configured `max_sessions` limits the token's next session, which a deletion on a nearly full disk
    /// needs. `is_over_allowance` means that the session would exceed the lowered quota.
    pub fn is_exempt_from_allowance(
        &self,
        is_over_allowance: bool,
        usage: TokenUsage,
        services: &mut Services,
    ) -> bool {
        let baseline_counts = &mut services.token_usages.baseline_session_counts;
        if self.is_delegated() {
            false
        } else if self.account == OPERATOR_ACCOUNT {
            true
        } else if is_over_allowance {
            let baseline_count = *baseline_counts.entry(self.serial).or_insert(usage.session_count);
            usage.session_count < baseline_count + GUARANTEED_OWNER_SESSION_COUNT
        } else {
            baseline_counts.remove(&self.serial);
            false
        }
    }

    /// Returns what the account's `session_count` counts against `max_sessions`, if this token has opened the last one.
    pub fn weigh_session_count(&self, session_count: u64, usage: TokenUsage) -> u64 {
        match usage.session_count {
            own_count if self.is_delegated() => session_count + own_count,
            own_count @ ..GUARANTEED_OWNER_SESSION_COUNT => own_count + 1,
            _ => session_count,
        }
    }
}
