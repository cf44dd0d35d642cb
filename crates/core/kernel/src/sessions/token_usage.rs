//! Keeps the holder of one token from taking the quotas that it shares with its account's owner and other tokens.
//!
//! A delegated token's usage counts twice against each of those quotas, so it gets at most half of what the others leave. The tokens
//! of one wallet count as one.

use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{TOKEN_USAGE, create_key};
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;

use super::tokens::TokenRecord;
use crate::Context;
use crate::services::Services;
use crate::services::session_usage::TokenUsage;

/// The cache is emptied at this size.
const MAX_CACHED_TOKEN_COUNT: usize = 100_000;
/// The sessions that an owner's token can open when others have filled the quota, so that it can revoke them.
const GUARANTEED_OWNER_SESSION_COUNT: u64 = 8;

fn read_cached_usage(
    key: StateKey,
    services: &mut Services,
    state: &mut dyn StateReader,
) -> Result<TokenUsage, StateError> {
    let cache = &mut services.token_usages.cache;
    if let Some(&usage) = cache.get(&key) {
        return Ok(usage);
    }
    if cache.len() >= MAX_CACHED_TOKEN_COUNT {
        cache.clear();
    }
    let usage = services.overlay.read_record(state, key)?.unwrap_or_default();
    cache.insert(key, usage);
    Ok(usage)
}

impl TokenRecord {
    /// Returns whether the token gives less than the whole account.
    pub fn is_delegated(&self) -> bool {
        self.target.vat != self.account.home_vat() || self.target.restriction.is_some()
    }

    /// Returns the key of the usage of the token's user, and that usage.
    ///
    /// The tokens of a wallet share a record from format version 5 on. One that has older sessions keeps its own until it has none.
    fn locate_usage(
        &self,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(StateKey, TokenUsage), StateError> {
        let key = create_key(TOKEN_USAGE, self.serial);
        let usage = read_cached_usage(key, services, context.state)?;
        match self.get_wallet_id() {
            Some(id)
                if usage.session_count == 0
                    && services.vats.get_format_version(context.runtime.vats()) >= FORMAT_VERSION_5 =>
            {
                let key = StateKey::new(TOKEN_USAGE, [0, id, 0]);
                Ok((key, read_cached_usage(key, services, context.state)?))
            }
            _ => Ok((key, usage)),
        }
    }

    pub fn read_usage(&self, services: &mut Services, context: &mut Context<'_>) -> Result<TokenUsage, StateError> {
        Ok(self.locate_usage(services, context)?.1)
    }

    pub fn update_usage(
        &self,
        services: &mut Services,
        context: &mut Context<'_>,
        update: impl FnOnce(&mut TokenUsage),
    ) -> Result<(), StateError> {
        let (key, mut usage) = self.locate_usage(services, context)?;
        update(&mut usage);
        if usage.session_count == 0 {
            services.token_usages.cache.remove(&key);
            services.token_usages.baseline_session_counts.remove(&self.serial);
            services.overlay.delete(key);
        } else {
            services.token_usages.cache.insert(key, usage);
            services.overlay.put_record(key, &usage);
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
