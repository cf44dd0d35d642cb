//! A home's list of its account's tokens. Each token itself is on the shard of its target.

use kenvat_ledger::ids::locate_object;
use kenvat_protocol::abi::ROOT_OBJECT;
use kenvat_protocol::message::{Message, ObjectReference};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{EXPORTED_TOKENS, HOME_TOKENS, TOKEN_REVOCATIONS, WALLET_TOKENS, create_hash_key};
use kenvat_protocol::{AccountId, ShardId, TokenHash, VatId};
use kenvat_shard_state::{Failure, check_quota, check_size};
use serde::{Deserialize, Serialize};

use super::accounts::AccountRecord;
use super::peer::{Caller, Continuation, create_request_message};
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, REPLY_NULL, data_map};
use crate::home_record::{HomeRecord, create_retired_home_refusal};
use crate::sessions::find_token;
use crate::work_budget::SCAN_COST;

/// Bounds the work of a rotation, which revokes all of them in one batch. It applies to the tokens of a wallet too.
const MAX_HOME_TOKEN_COUNT: usize = 1024;
/// The label of the token that the operator issues. An account can use it too.
pub const ISSUED_TOKEN_LABEL: &str = "account";

#[derive(Serialize, Deserialize)]
pub(super) struct ExportedToken {
    pub hash: TokenHash,
    label: String,
    vat: VatId,
    /// Tells this export from an earlier one with the same hash.
    serial: u64,
    /// The shard that stores the token. Up to version 0.3.0, the record ends before it, and that is the shard of `vat`.
    #[serde(deserialize_with = "decode_trailing_field")]
    shard: Option<ShardId>,
    #[serde(deserialize_with = "decode_trailing_field")]
    expiry_us: Option<u64>,
    /// The serial number of the target, if that is a wallet of the account.
    #[serde(deserialize_with = "decode_trailing_field")]
    wallet: Option<u64>,
}

fn decode_trailing_field<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or(None))
}

/// The latest request to revoke a token on another shard.
#[derive(Serialize, Deserialize)]
struct Revocation {
    shard: ShardId,
    call_id: u64,
}

pub(super) fn create_duplicate_error(hash: TokenHash) -> Failure {
    Failure::new_invalid_argument(format!("token hash {} is already in use", hex::encode(hash.0)))
}

/// With a token's expiry, stands for its serial number in its home's list, which the token's shard does not know.
pub const EXPIRY_SERIAL_FLAG: u64 = 1 << 63;

/// Returns the message with which `shard` tells the home of `account` that a token has expired.
pub fn create_unlist_message(shard: ShardId, account: AccountId, hash: TokenHash, serial: u64) -> Message {
    let request = PeerRequest::UnlistRefusedToken { account, hash, serial };
    create_request_message(shard, Caller { account, reply: None }, account.home_vat().shard(), &request)
}

impl BuiltInObjects<'_, '_> {
    pub(super) fn check_token_hash_unused(&mut self, account: AccountId, hash: TokenHash) -> Result<(), Failure> {
        let is_used = self.has_record(create_hash_key(EXPORTED_TOKENS, account.0, &hash.0))?
            || find_token(hash, self.services, self.context)?.is_some();
        if is_used { Err(create_duplicate_error(hash)) } else { Ok(()) }
    }

    /// Returns `None` unless this is the shard of the account's home.
    pub(super) fn find_token_label(
        &mut self,
        account: AccountId,
        hash: TokenHash,
    ) -> Result<Option<String>, StateError> {
        Ok(self
            .read_record::<ExportedToken>(create_hash_key(EXPORTED_TOKENS, account.0, &hash.0))?
            .map(|token| token.label))
    }

    fn list_home_tokens(&mut self, account: AccountId) -> Result<Vec<(StateKey, TokenHash)>, StateError> {
        let range = StateKey::get_prefix_range(HOME_TOKENS, &[account.0]);
        self.services.overlay.scan_records(self.context.state, range, usize::MAX)
    }

    /// Lists the token in its account's home, and passes `call` on to the shard that will store it. Returns its serial
    /// number in that list.
    pub(super) fn issue_token(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        record: &mut AccountRecord,
        hash: TokenHash,
        target: ObjectReference,
        label: String,
    ) -> Result<u64, Failure> {
        let (serial, wallet) = (self.services.allocate_serial(), self.find_own_wallet(account, &target)?);
        let expiry_us = target.restriction.as_ref().and_then(|restriction| restriction.expiry.get_time_us());
        let (overlay, vat, shard) = (&mut self.services.overlay, target.vat, locate_object(&target));
        overlay.put_record(
            create_hash_key(EXPORTED_TOKENS, account.0, &hash.0),
            &ExportedToken { hash, label, vat, serial, shard: Some(shard), expiry_us, wallet },
        );
        if let Some(wallet) = wallet {
            overlay.put_record(create_hash_key(WALLET_TOKENS, wallet, &hash.0), &hash);
        }
        if vat == account.home_vat() {
            overlay.put_record(create_hash_key(HOME_TOKENS, account.0, &hash.0), &hash);
        }
        record.token_count += 1;
        self.save_account(account, record);
        self.share_quotas(account, shard)?;
        self.forward_call(call, shard, &PeerRequest::StoreToken { account, hash, target, serial })?;
        Ok(serial)
    }

    pub(super) fn store_token(
        &mut self,
        account: AccountId,
        hash: TokenHash,
        target: ObjectReference,
        serial: u64,
    ) -> MethodResult {
        let failure = if self.services.is_retired_home(&target, self.context.state)? {
            Some(create_retired_home_refusal().into())
        } else if self.is_revoked_by_restore(account, serial)? {
            Some(Failure::new_invalid_argument("a restore has revoked the token"))
        } else {
            find_token(hash, self.services, self.context)?.map(|_| create_duplicate_error(hash))
        };
        if let Some(failure) = failure {
            let request = PeerRequest::UnlistRefusedToken { account, hash, serial };
            self.send_request(account, account.home_vat().shard(), &request, None);
            return Err(failure);
        }
        self.sessions.insert_token((hash, serial), account, target, self.services);
        Ok(Outcome::Reply(data_map!(shard: self.services.shard.0)))
    }

    /// Unlists a token that its shard has refused, or that has expired. Does nothing if it has meanwhile been revoked, or revoked
    /// and exported again.
    pub(super) fn unlist_refused_token(&mut self, account: AccountId, hash: TokenHash, serial: u64) -> MethodResult {
        let token = self.read_record::<ExportedToken>(create_hash_key(EXPORTED_TOKENS, account.0, &hash.0))?;
        let is_named = |token: ExportedToken| match serial.checked_sub(EXPIRY_SERIAL_FLAG) {
            Some(expiry_us) => token.shard.is_none() || token.expiry_us == Some(expiry_us),
            None => token.serial == serial,
        };
        if token.is_some_and(is_named) {
            let mut record = self.read_account(account)?;
            self.unlist_token(account, &mut record, hash)?;
        }
        REPLY_NULL
    }

    /// Returns the shard of the token, if that was listed.
    fn unlist_token(
        &mut self,
        account: AccountId,
        record: &mut AccountRecord,
        hash: TokenHash,
    ) -> Result<Option<ShardId>, StateError> {
        let key = create_hash_key(EXPORTED_TOKENS, account.0, &hash.0);
        let Some(ExportedToken { vat, shard, wallet, .. }) = self.read_record(key)? else { return Ok(None) };
        let wallet_key = wallet.map(|wallet| create_hash_key(WALLET_TOKENS, wallet, &hash.0));
        for key in [key, create_hash_key(HOME_TOKENS, account.0, &hash.0)].into_iter().chain(wallet_key) {
            self.services.overlay.delete(key);
        }
        record.token_count -= 1;
        self.save_account(account, record);
        Ok(Some(shard.unwrap_or(vat.shard())))
    }

    /// Unlists the tokens, and has their shards revoke them ahead of this shard's later requests.
    pub(super) fn revoke_listed_tokens(&mut self, account: AccountId, hashes: Vec<TokenHash>) -> Result<(), Failure> {
        let mut record = self.read_account(account)?;
        for hash in hashes {
            if let Some(shard) = self.unlist_token(account, &mut record, hash)? {
                self.send_request(account, shard, &PeerRequest::RevokeToken { account, hash }, None);
            }
        }
        Ok(())
    }

    pub(super) fn list_wallet_tokens(&mut self, wallet: u64) -> Result<Vec<TokenHash>, StateError> {
        let range = StateKey::get_prefix_range(WALLET_TOKENS, &[wallet]);
        let entries = self.services.overlay.scan_records(self.context.state, range, usize::MAX)?;
        Ok(entries.into_iter().map(|(_, hash)| hash).collect())
    }

    fn read_home_tokens(&mut self, account: AccountId) -> Result<Vec<ExportedToken>, StateError> {
        let mut tokens = Vec::new();
        for (_, hash) in self.list_home_tokens(account)? {
            tokens.extend(self.read_record::<ExportedToken>(create_hash_key(EXPORTED_TOKENS, account.0, &hash.0))?);
        }
        Ok(tokens)
    }

    /// Returns the record of the home, which is created for a home from version 0.2.0 or earlier.
    fn load_home_record(&mut self, account: AccountId) -> Result<HomeRecord, StateError> {
        if let Some(record) = self.services.read_home_record(account, self.context.state)? {
            return Ok(record);
        }
        // Every token of the home is revoked when the operator issues one, so that one is the oldest.
        let token = self.read_home_tokens(account)?.into_iter().min_by_key(|token| token.serial);
        let issued_token_serial = token.filter(|token| token.label == ISSUED_TOKEN_LABEL).map(|token| token.serial);
        let record = HomeRecord { object_id: ROOT_OBJECT, issued_token_serial, wallet_generation: 0 };
        self.services.save_home_record(account, record);
        Ok(record)
    }

    /// Moves the token that the operator issued to `new_hash`. It keeps the serial number, to which its sessions belong.
    pub(super) fn replace_token_hash(&mut self, account: AccountId, new_hash: TokenHash) -> Result<(), Failure> {
        let issued_token_serial = self.load_home_record(account)?.issued_token_serial;
        let token = self.read_home_tokens(account)?.into_iter().find(|token| Some(token.serial) == issued_token_serial);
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

    /// Records that the token's shard has answered the pending call `call_id`.
    pub(super) fn finish_revocation(
        &mut self,
        account: AccountId,
        hash: TokenHash,
        call_id: u64,
    ) -> Result<(), StateError> {
        let key = create_hash_key(TOKEN_REVOCATIONS, account.0, &hash.0);
        if self.read_record::<Revocation>(key)?.is_some_and(|revocation| revocation.call_id == call_id) {
            self.services.overlay.delete(key);
        }
        Ok(())
    }

    pub(super) fn revoke_home_tokens(
        &mut self,
        account: AccountId,
        record: &mut AccountRecord,
    ) -> Result<(), StateError> {
        for (_, hash) in self.list_home_tokens(account)? {
            self.unlist_token(account, record, hash)?;
            self.sessions.revoke_token(hash, account, self.services, self.context)?;
        }
        Ok(())
    }
}

pub fn export_token(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (mut target, hash, label, expiry_us): (ObjectReference, TokenHash, Option<String>, Option<u64>) =
        call.decode_arguments()?;
    if let Some(expiry_us) = expiry_us {
        let time = objects.services.vats.get_time(objects.context.clock);
        if expiry_us <= time.time_us {
            let reason =
                format!("`expiry_us` {expiry_us} is not after the current Unix time of {} microseconds", time.time_us);
            return Err(Failure::new_invalid_argument(reason));
        }
        target = target.attenuate(None, Some(time.create_limit(expiry_us))).expect("only methods can exceed a limit");
    }
    let account = call.owner_account();
    let mut record = objects.read_account(account)?;
    objects.check_rotated_since_restore(account)?;
    let quotas = objects.get_quotas(account)?;
    check_quota!(quotas.max_tokens, record.token_count + 1)?;
    objects.check_token_hash_unused(account, hash)?;
    objects.admit_request(call, locate_object(&target))?;
    if target.vat == account.home_vat() {
        objects.charge_work(call, SCAN_COST);
        check_size("home token count", objects.list_home_tokens(account)?.len() + 1, MAX_HOME_TOKEN_COUNT)?;
        // The new token must not be taken for the operator's.
        objects.load_home_record(account)?;
    }
    if let Some(wallet) = objects.find_own_wallet(account, &target)? {
        objects.charge_work(call, SCAN_COST);
        check_size("token count of the wallet", objects.list_wallet_tokens(wallet)?.len() + 1, MAX_HOME_TOKEN_COUNT)?;
    }
    objects.issue_token(call, account, &mut record, hash, target, label.unwrap_or_default())?;
    Ok(Outcome::Deferred)
}

pub fn revoke_token(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (hash,): (TokenHash,) = call.decode_arguments()?;
    let account = call.owner_account();
    let mut record = objects.read_account(account)?;
    let revocation_key = create_hash_key(TOKEN_REVOCATIONS, account.0, &hash.0);
    // The list has only a prefix of each hash as its key.
    let listed_token = objects.read_record::<ExportedToken>(create_hash_key(EXPORTED_TOKENS, account.0, &hash.0))?;
    let hash = listed_token.map_or(hash, |token| token.hash);
    let shard = if let Some(shard) = objects.unlist_token(account, &mut record, hash)? {
        shard
    } else if let Some(Revocation { shard, .. }) = objects.read_record(revocation_key)? {
        // The token may still work, so a repeat waits for its shard too.
        objects.admit_request(call, shard)?;
        shard
    } else {
        return Err(Failure::new_invalid_argument(format!(
            "the account has no token with hash {}",
            hex::encode(hash.0)
        )));
    };
    let request = PeerRequest::RevokeToken { account, hash };
    if shard == objects.services.shard {
        return objects.forward_call(call, shard, &request);
    }
    let call_id = objects.await_request(call, shard, &request, Continuation::Revocation(account, hash));
    objects.services.overlay.put_record(revocation_key, &Revocation { shard, call_id });
    Ok(Outcome::Deferred)
}

pub fn list_tokens(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let cursor = objects.decode_cursor(call)?;
    objects.list_page(
        EXPORTED_TOKENS,
        call.owner_account().0,
        cursor,
        |token: ExportedToken| data_map!(token_hash: hex::encode(token.hash.0), label: token.label, vat: token.vat.get_ledger_vat().0, expiry_us: token.expiry_us),
    )
}
