//! The tokens that open sessions on this shard.

use std::collections::BTreeSet;

use kenvat_ledger::ids::locate_object;
use kenvat_protocol::client::Party;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{REVOKED_TOKENS, SESSIONS, TOKENS, create_key, truncate_hash};
use kenvat_protocol::{AccountId, TokenHash, VatId};
use serde::{Deserialize, Serialize};

use super::Sessions;
use super::session::SessionRecord;
use crate::Context;
use crate::built_in::is_wallet;
use crate::home_record::is_home;
use crate::services::Services;

#[derive(Clone, Serialize, Deserialize)]
pub struct TokenRecord {
    /// Tells a revoked token from a later one with the same hash.
    pub serial: u64,
    /// The account that exported the token. Its sessions act for that account.
    pub account: AccountId,
    pub target: ObjectReference,
}

impl TokenRecord {
    /// Returns the id of the token's wallet, which no other wallet in the cluster has.
    pub fn get_wallet_id(&self) -> Option<u64> {
        is_wallet(&self.target).then_some(self.target.object_id)
    }

    pub fn get_party(&self) -> Party {
        // Each shard numbers its own tokens.
        Party {
            account: Some(self.account),
            member: self.serial ^ u64::from(locate_object(&self.target).0).reverse_bits(),
        }
    }
}

fn create_token_key(hash: TokenHash) -> StateKey {
    StateKey::new(TOKENS, truncate_hash(&hash.0))
}

/// Returns the token with `hash`, unless a rotation has revoked its target.
pub fn find_token(
    hash: TokenHash,
    services: &Services,
    context: &mut Context<'_>,
) -> Result<Option<TokenRecord>, StateError> {
    let Some(token) = services.overlay.read_record::<TokenRecord>(context.state, create_token_key(hash))? else {
        return Ok(None);
    };
    Ok((!services.is_retired_home(&token.target, context.state)?).then_some(token))
}

impl Sessions {
    /// Saves a token that its home has listed under `listed_serial`. The caller has checked with [`find_token`] that `hash` is unused.
    pub fn insert_token(
        &mut self,
        (hash, listed_serial): (TokenHash, u64),
        account: AccountId,
        target: ObjectReference,
        services: &mut Services,
    ) {
        let token = TokenRecord { serial: services.allocate_serial(), account, target };
        services.overlay.put_record(create_token_key(hash), &token);
        self.schedule_expiry(&token, (hash, listed_serial), services);
    }

    /// Returns the nonzero id of the user of session `id`, unless that has ended. Only the tokens of one wallet share an id.
    pub fn find_token_id(
        &mut self,
        id: VatId,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<Option<u64>, StateError> {
        let get_user_id = |token: &TokenRecord| token.get_wallet_id().unwrap_or(token.get_party().member);
        Ok(self.find_session(id, services, context)?.map(|active| get_user_id(&active.session.record.token)))
    }

    /// Also finds that of a session whose token has just been revoked.
    pub fn find_token_hash(
        &self,
        session: VatId,
        services: &Services,
        context: &mut Context<'_>,
    ) -> Result<Option<TokenHash>, StateError> {
        let key = Some(create_key(SESSIONS, session.index())).filter(|_| session.shard() == services.shard);
        let record = key.map(|key| services.overlay.read_record::<SessionRecord>(context.state, key)).transpose()?;
        Ok(record.flatten().and_then(|record| record.token_hash))
    }

    /// Stores a token under another hash. Returns `None`, with nothing changed, if it does not exist.
    pub fn move_token(
        &self,
        old_hash: TokenHash,
        new_hash: TokenHash,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<Option<()>, StateError> {
        Ok(find_token(old_hash, services, context)?.map(|token| {
            services.overlay.delete(create_token_key(old_hash));
            services.overlay.put_record(create_token_key(new_hash), &token);
        }))
    }

    /// Deletes the token if `account` exported it. Its sessions are unusable at once, and are deleted in bounded steps.
    pub fn revoke_token(
        &mut self,
        hash: TokenHash,
        account: AccountId,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        let key = create_token_key(hash);
        let token = services.overlay.read_record::<TokenRecord>(context.state, key)?;
        if let Some(token) = token.filter(|token| token.account == account) {
            services.overlay.delete(key);
            token.get_expiry_key().into_iter().for_each(|key| services.overlay.delete(key));
            self.end_token_sessions(token.serial, services);
        }
        Ok(())
    }

    pub(super) fn end_token_sessions(&mut self, token_serial: u64, services: &mut Services) {
        services.overlay.put_record(create_key(REVOKED_TOKENS, token_serial), &());
        self.revoked_tokens.insert(token_serial);
        self.schedule_cleanup(services);
    }

    /// Ends the resident sessions whose root `current_home` has replaced, whichever account exported their tokens. The others
    /// end when they are loaded, or when the sweep that starts now reaches them.
    pub fn end_retired_home_sessions(&mut self, current_home: &ObjectReference, services: &mut Services) {
        let tokens = self.resident.values().map(|session| &session.record.token);
        let retired_tokens = tokens.filter(|token| token.target.vat == current_home.vat && is_home(&token.target));
        for serial in BTreeSet::from_iter(retired_tokens.map(|token| token.serial)) {
            self.end_token_sessions(serial, services);
        }
        self.maintenance.restart_sweep(services);
    }
}
