//! A token ends when the reference that it opens expires.
//!
//! From that instant it is unknown, and so are its sessions. An index then finds it, to delete both and to tell its home. Up to version
//! 0.3.0 there was no index, so a shard scans its tokens once for those that it lacks.

use std::time::Duration;

use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{TOKEN_EXPIRIES, TOKENS};
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{Clock, Timestamp, TokenHash};
use kenvat_shard_state::MessageSink;

use super::Sessions;
use super::tokens::TokenRecord;
use crate::Context;
use crate::built_in::{EXPIRY_SERIAL_FLAG, create_unlist_message};
use crate::services::Services;

const STEP_TOKEN_COUNT: usize = 256;
/// Bounds the delay that a step of the clocks adds to the deletion.
const MAX_WAIT_US: u64 = 600_000_000;
/// Says that the index is complete. A shard whose tokens fit into one step has none.
const COMPLETION_KEY: StateKey = StateKey::new(TOKEN_EXPIRIES, [u64::MAX; 3]);
/// In place of an expiry, marks a request to unlist an old token that is sent again from format version 5 on. A home of 0.4.0 ignores it.
const REPEATED_REQUEST_MARKER: u64 = u64::MAX - 1;
const FIRST_TOKEN_KEY: StateKey = StateKey::new(TOKENS, [0; 3]);
const SCAN_STEP_INTERVAL: Duration = Duration::from_millis(20);
const VERSION_POLL_INTERVAL: Duration = Duration::from_secs(5);

pub struct TokenExpiries {
    pub next_step: Timestamp,
    pub next_scan_step: Timestamp,
    /// The first token that the scan has not examined, until it is complete.
    scan_key: Option<StateKey>,
    /// No entry of the index is before it. A scan takes time for each deleted key that it passes.
    first_key: StateKey,
}

impl Default for TokenExpiries {
    fn default() -> Self {
        Self {
            next_step: Timestamp::ZERO,
            next_scan_step: Timestamp::ZERO,
            scan_key: Some(FIRST_TOKEN_KEY),
            first_key: StateKey::new(TOKEN_EXPIRIES, [0; 3]),
        }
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
            (self.token_expiries.next_step, self.token_expiries.first_key) = (Timestamp::ZERO, key);
        }
    }

    /// Runs one step of the scan for the tokens that are not in the index.
    pub(super) fn index_old_tokens(
        &mut self,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        let Some(first_key) = self.token_expiries.scan_key.take() else {
            return self.repeat_unlist_requests(services, context);
        };
        self.token_expiries.next_scan_step = context.clock.now + SCAN_STEP_INTERVAL;
        if services.overlay.read_bytes(context.state, COMPLETION_KEY)?.is_some() {
            return Ok(());
        }
        let range = first_key..=StateKey::new(TOKENS, [u64::MAX; 3]);
        let tokens = services.overlay.scan_records::<TokenRecord>(context.state, range, STEP_TOKEN_COUNT + 1)?;
        for (key, token) in &tokens {
            if let Some(expiry_key) = token.get_expiry_key()
                && services.overlay.read_bytes(context.state, expiry_key)?.is_none()
            {
                // No table's key has more of the hash than this one.
                let mut hash = TokenHash([0; 32]);
                hash.0[..24].copy_from_slice(key.parts.map(u64::to_be_bytes).as_flattened());
                self.schedule_expiry(token, (hash, EXPIRY_SERIAL_FLAG | expiry_key.parts[0]), services);
            }
        }
        if let Some(&(next_key, _)) = tokens.get(STEP_TOKEN_COUNT) {
            self.token_expiries.scan_key = Some(next_key);
        } else if first_key != FIRST_TOKEN_KEY {
            services.overlay.put_record(COMPLETION_KEY, &());
        }
        Ok(())
    }

    fn repeat_unlist_requests(&mut self, services: &mut Services, context: &mut Context<'_>) -> Result<(), StateError> {
        let now = context.clock.now;
        if services.vats.get_format_version(context.runtime.vats()) < FORMAT_VERSION_5 {
            self.token_expiries.next_scan_step = now + VERSION_POLL_INTERVAL;
            return Ok(());
        }
        let range = StateKey::get_prefix_range(TOKEN_EXPIRIES, &[REPEATED_REQUEST_MARKER]);
        let requests = services.overlay.scan_records(context.state, range, STEP_TOKEN_COUNT)?;
        self.token_expiries.next_scan_step =
            if requests.is_empty() { Timestamp::MAX } else { now + SCAN_STEP_INTERVAL };
        for (key, (account, hash, listed_serial)) in requests {
            services.overlay.delete(key);
            services.router.send(create_unlist_message(services.shard, account, hash, listed_serial));
        }
        Ok(())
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
            if listed_serial >= EXPIRY_SERIAL_FLAG
                && services.vats.get_format_version(context.runtime.vats()) < FORMAT_VERSION_5
            {
                let key = StateKey::new(TOKEN_EXPIRIES, [REPEATED_REQUEST_MARKER, key.parts[1], 0]);
                services.overlay.put_record(key, &(account, hash, listed_serial));
            }
            self.revoke_token(hash, account, services, context)?;
            services.router.send(create_unlist_message(services.shard, account, hash, listed_serial));
        }
        let next_step = services.vats.clock().estimate_timestamp(next_key.parts[0]);
        (self.token_expiries.next_step, self.token_expiries.first_key) = (next_step, next_key);
        Ok(())
    }
}
