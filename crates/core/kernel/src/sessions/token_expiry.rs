//! A token ends when the reference that it opens expires.
//!
//! From that instant it is unknown, and so are its sessions. An index then finds it, to delete both and to tell its home.

use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::TOKEN_EXPIRIES;
use kenvat_protocol::{Clock, Timestamp, TokenHash};
use kenvat_shard_state::MessageSink;

use super::Sessions;
use super::tokens::TokenRecord;
use crate::Context;
use crate::built_in::create_unlist_message;
use crate::services::Services;

const STEP_TOKEN_COUNT: usize = 256;
/// Bounds the delay that a step of the clocks adds to the deletion.
const MAX_WAIT_US: u64 = 600_000_000;

pub struct TokenExpiries {
    pub next_step: Timestamp,
    /// No entry of the index is before it. A scan takes time for each deleted key that it passes.
    first_key: StateKey,
}

impl Default for TokenExpiries {
    fn default() -> Self {
        Self { next_step: Timestamp::ZERO, first_key: StateKey::new(TOKEN_EXPIRIES, [0; 3]) }
    }
}

impl TokenRecord {
    #[inline]
    pub fn has_expired(&self, services: &mut Services, clock: Clock) -> bool {
        self.target.restriction.as_ref().is_some_and(|limits| limits.expiry.has_passed(services.vats.get_time(clock)))
    }

    pub fn get_expiry_key(&self) -> Option<StateKey> {
        let expiry_us = self.target.restriction.as_ref()?.expiry.get_time_us()?;
        Some(StateKey::new(TOKEN_EXPIRIES, [expiry_us, self.serial, 0]))
    }
}

impl Sessions {
    /// `listed_serial` is the token's serial number in its home's list.
    pub(super) fn schedule_expiry(
        &mut self,
        token: &TokenRecord,
        (hash, listed_serial): (TokenHash, u64),
        services: &mut Services,
    ) {
        let Some(key) = token.get_expiry_key() else { return };
        services.overlay.put_record(key, &(token.account, hash, listed_serial));
        if key < self.token_expiries.first_key {
            self.token_expiries = TokenExpiries { next_step: Timestamp::ZERO, first_key: key };
        }
    }

    pub(super) fn delete_expired_tokens(
        &mut self,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        let time_us = services.vats.get_time_us(context.clock);
        let end_key = StateKey::new(TOKEN_EXPIRIES, [time_us + MAX_WAIT_US, 0, 0]);
        let range = self.token_expiries.first_key.min(end_key)..=end_key;
        let mut next_key = end_key;
        for (index, (key, (account, hash, listed_serial))) in
            services.overlay.scan_records(context.state, range, STEP_TOKEN_COUNT + 1)?.into_iter().enumerate()
        {
            if index == STEP_TOKEN_COUNT || key.parts[0] > time_us {
                next_key = key;
                break;
            }
            services.overlay.delete(key);
            self.revoke_token(hash, account, services, context)?;
            services.router.send(create_unlist_message(services.shard, account, hash, listed_serial));
        }
        let next_step = services.vats.clock().estimate_timestamp(next_key.parts[0]);
        self.token_expiries = TokenExpiries { next_step, first_key: next_key };
        Ok(())
    }
}
