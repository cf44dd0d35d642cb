//! A home's list of its account's tokens. Each token itself is on the shard of its target.

use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{AccountId, TokenHash, VatId};
use serde::{Deserialize, Serialize};

use super::accounts::AccountRecord;
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, REPLY_NULL, data_map};
use crate::failure::{Failure, check_size};
use crate::quotas::check_quota;
use crate::sessions::{find_token, insert_token};
use crate::tables::{EXPORTED_TOKENS, HOME_TOKENS, create_hash_key};
use crate::work_budget::SCAN_COST;

/// Bounds the work of a rotation, which revokes all of them in one batch.
const MAX_HOME_TOKEN_COUNT: usize = 1024;

#[derive(Serialize, Deserialize)]
struct ExportedToken {
    hash: TokenHash,
    label: String,
    vat: VatId,
    /// Tells this export from an earlier one with the same hash.
    serial: u64,
}

pub(super) fn create_duplicate_error(hash: TokenHash) -> Failure {
    Failure::new_invalid_argument(format!("token hash {} is already in use", hex::encode(hash.0)))
}

impl BuiltInObjects<'_, '_> {
    pub(super) fn check_token_hash_unused(&mut self, account: AccountId, hash: TokenHash) -> Result<(), Failure> {
        let is_used = self.has_record(create_hash_key(EXPORTED_TOKENS, account.0, &hash.0))?
            || find_token(hash, self.services, self.context)?.is_some();
        if is_used { Err(create_duplicate_error(hash)) } else { Ok(()) }
    }

    fn list_home_tokens(&mut self, account: AccountId) -> Result<Vec<(StateKey, TokenHash)>, StateError> {
        let range = StateKey::get_prefix_range(HOME_TOKENS, &[account.0]);
        self.services.overlay.scan_records(self.context.state, range, usize::MAX)
    }

    /// Lists the token in its account's home, and passes `call` on to the shard that will store it.
    pub(super) fn issue_token(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        record: &mut AccountRecord,
        hash: TokenHash,
        target: ObjectReference,
        label: String,
    ) -> MethodResult {
        let serial = self.services.allocate_serial();
        let (overlay, vat) = (&mut self.services.overlay, target.vat);
        overlay.put_record(
            create_hash_key(EXPORTED_TOKENS, account.0, &hash.0),
            &ExportedToken { hash, label, vat, serial },
        );
        if vat == account.home_vat() {
            overlay.put_record(create_hash_key(HOME_TOKENS, account.0, &hash.0), &hash);
        }
        record.token_count += 1;
        self.save_account(account, record);
        self.share_quotas(account, vat.shard())?;
        self.forward_call(call, vat.shard(), &PeerRequest::StoreToken { account, hash, target, serial })
    }

    pub(super) fn store_token(
        &mut self,
        account: AccountId,
        hash: TokenHash,
        target: ObjectReference,
        serial: u64,
    ) -> MethodResult {
        if find_token(hash, self.services, self.context)?.is_some() {
            let request = PeerRequest::UnlistRefusedToken { account, hash, serial };
            self.send_request(account, account.home_vat().shard(), &request, None);
            return Err(create_duplicate_error(hash));
        }
        insert_token(hash, account, target, self.services);
        Ok(Outcome::Reply(data_map!(shard: self.services.shard.0)))
    }

    /// Does nothing if the token has meanwhile been revoked, or revoked and exported again.
    pub(super) fn unlist_refused_token(&mut self, account: AccountId, hash: TokenHash, serial: u64) -> MethodResult {
        let token = self.read_record::<ExportedToken>(create_hash_key(EXPORTED_TOKENS, account.0, &hash.0))?;
        if token.is_some_and(|token| token.serial == serial) {
            let mut record = self.read_account(account)?;
            self.unlist_token(account, &mut record, hash);
        }
        REPLY_NULL
    }

    fn unlist_token(&mut self, account: AccountId, record: &mut AccountRecord, hash: TokenHash) {
        for table in [EXPORTED_TOKENS, HOME_TOKENS] {
            self.services.overlay.delete(create_hash_key(table, account.0, &hash.0));
        }
        record.token_count -= 1;
        self.save_account(account, record);
    }

    /// Moves the token that the operator issued to `new_hash`. It keeps the serial number, to which its sessions belong.
    pub(super) fn replace_token_hash(&mut self, account: AccountId, new_hash: TokenHash) -> Result<(), Failure> {
        let mut tokens = Vec::new();
        for (_, hash) in self.list_home_tokens(account)? {
            tokens.extend(self.read_record::<ExportedToken>(create_hash_key(EXPORTED_TOKENS, account.0, &hash.0))?);
        }
        // Every token of the home is revoked when the operator issues one, so that one is the oldest.
        let token = tokens.into_iter().min_by_key(|token| token.serial).filter(|token| token.label == "account");
        let create_error =
            || Failure::new_invalid_argument("the account's token is revoked; rotate without keep_sessions");
        let token = token.ok_or_else(create_error)?;
        self.sessions.move_token(token.hash, new_hash, self.services, self.context)?.ok_or_else(create_error)?;
        let overlay = &mut self.services.overlay;
        for table in [EXPORTED_TOKENS, HOME_TOKENS] {
            overlay.delete(create_hash_key(table, account.0, &token.hash.0));
        }
        overlay.put_record(create_hash_key(HOME_TOKENS, account.0, &new_hash.0), &new_hash);
        overlay.put_record(
            create_hash_key(EXPORTED_TOKENS, account.0, &new_hash.0),
            &ExportedToken { hash: new_hash, ..token },
        );
        Ok(())
    }

    pub(super) fn revoke_home_tokens(
        &mut self,
        account: AccountId,
        record: &mut AccountRecord,
    ) -> Result<(), StateError> {
        for (_, hash) in self.list_home_tokens(account)? {
            self.unlist_token(account, record, hash);
            self.sessions.revoke_token(hash, account, self.services, self.context)?;
        }
        Ok(())
    }
}

pub fn export_token(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (target, hash, label): (ObjectReference, TokenHash, Option<String>) = call.decode_arguments()?;
    let account = call.owner_account();
    let mut record = objects.read_account(account)?;
    let quotas = objects.get_quotas(account)?;
    check_quota!(quotas.max_tokens, record.token_count + 1)?;
    objects.check_token_hash_unused(account, hash)?;
    if target.vat == account.home_vat() {
        objects.charge_work(call, SCAN_COST);
        check_size("home token count", objects.list_home_tokens(account)?.len() + 1, MAX_HOME_TOKEN_COUNT)?;
    }
    objects.issue_token(call, account, &mut record, hash, target, label.unwrap_or_default())
}

pub fn revoke_token(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (hash,): (TokenHash,) = call.decode_arguments()?;
    let account = call.owner_account();
    let mut record = objects.read_account(account)?;
    let Some(ExportedToken { vat, hash, .. }) =
        objects.read_record(create_hash_key(EXPORTED_TOKENS, account.0, &hash.0))?
    else {
        return Err(Failure::new_invalid_argument(format!(
            "the account has no token with hash {}",
            hex::encode(hash.0)
        )));
    };
    objects.unlist_token(account, &mut record, hash);
    objects.forward_call(call, vat.shard(), &PeerRequest::RevokeToken { account, hash })
}

pub fn list_tokens(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let cursor = objects.decode_cursor(call)?;
    objects.list_page(
        EXPORTED_TOKENS,
        call.owner_account().0,
        cursor,
        |token: ExportedToken| data_map!(token_hash: hex::encode(token.hash.0), label: token.label, vat: token.vat.get_ledger_vat().0),
    )
}
