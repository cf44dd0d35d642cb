//! Uploaded modules, and their way to the shards that run them.

use bytes::Bytes;
use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{UPLOAD_COPIES, UPLOADS, create_hash_key};
use kenvat_protocol::{AccountId, CodeHash, Role, ShardId, Status, VatId};
use kenvat_sandbox::limits::MAX_MODULE_BYTES;
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;
use kenvat_shard_state::{Failure, Refusal, RefusalRule, Value, check_quota, check_size};
use kenvat_vats::{DrainPolicy, Validation, VatCode};
use minicbor::data::Type;
use minicbor::decode::Error;
use serde::{Deserialize, Serialize};

use super::arguments::{Argument, ArgumentReader};
use super::peer::{Caller, Continuation, PendingCall};
use super::spawn::VatParameters;
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, REPLY_NULL, data_map};
use crate::work_budget::HASHED_BYTE_COST;

/// What an upload counts towards its quota besides the module, so that the number of uploads is bounded too.
const UPLOAD_OVERHEAD_BYTES: u64 = 4096;
/// An account's uploads are refused while this much of them waits for validation.
const MAX_UNVALIDATED_BYTES: u64 = 256 << 20;
/// What each counts at least, which bounds their number.
const MIN_UNVALIDATED_BYTES: u64 = 64 << 10;

/// An upload that waits for its validation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PendingUpload {
    account: AccountId,
    hash: CodeHash,
    unvalidated_bytes: u64,
}

/// How a caller names a module.
#[derive(Clone, Serialize, Deserialize)]
pub enum CodeSource {
    Uploaded(CodeHash),
    Inline(Bytes),
}

impl Argument for CodeSource {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        if reader.decoder.datatype()? != Type::Bytes {
            return reader.read_argument().map(Self::Uploaded);
        }
        // A module with the required exports is longer than a hash.
        let code: Bytes = reader.read_argument()?;
        Ok(code[..].try_into().map_or(Self::Inline(code), |hash| Self::Uploaded(CodeHash(hash))))
    }
}

pub struct UpgradeOptions {
    pub code: CodeSource,
    pub policy: DrainPolicy,
}

impl Argument for UpgradeOptions {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let (mut code, mut drops_tasks, mut timeout_ms, mut is_dry_run) = (None, None, None, None);
        reader.read_fields(|name, reader| match name {
            "code" => reader.read_argument().map(|value| code = value),
            "drop_tasks" => reader.read_argument().map(|value| drops_tasks = value),
            "dry_run" => reader.read_argument().map(|value| is_dry_run = value),
            "drain_timeout_ms" => reader.read_argument().map(|value| timeout_ms = value),
            _ => Err(Error::message(format!("unknown field {name:?}"))),
        })?;
        let mut policy = if drops_tasks == Some(true) { DrainPolicy::DROP_AT_ONCE } else { DrainPolicy::default() };
        policy.timeout_ms = timeout_ms.unwrap_or(policy.timeout_ms);
        policy.is_dry_run = is_dry_run == Some(true);
        if policy.timeout_ms > DrainPolicy::MAX_TIMEOUT_MS {
            let (timeout_ms, limit) = (policy.timeout_ms, DrainPolicy::MAX_TIMEOUT_MS);
            return Err(Error::message(format!("drain_timeout_ms {timeout_ms} exceeds the limit of {limit}")));
        }
        Ok(Self { code: code.ok_or_else(|| Error::message("field \"code\" is missing"))?, policy })
    }
}

/// How a home passes a module to a shard.
#[derive(Serialize, Deserialize)]
pub enum CodeTransfer {
    /// An earlier message on the same channel carried the upload.
    Stored(CodeHash),
    /// The shard keeps the module until the upload is removed.
    Upload(AccountId, CodeHash, Bytes),
    /// The shard keeps the module only while a vat runs it.
    Inline(Bytes),
}

impl CodeTransfer {
    pub(super) fn from_inline_code(code: Bytes) -> Result<Self, Failure> {
        check_size("size of the module", code.len(), MAX_MODULE_BYTES)?;
        Ok(Self::Inline(code))
    }
}

#[derive(Serialize, Deserialize)]
pub enum CodeUse {
    Spawn(VatParameters),
    /// With the default [`DrainPolicy`].
    Upgrade(VatId),
    UpgradeWithPolicy(VatId, DrainPolicy),
}

#[derive(Serialize, Deserialize)]
pub(super) struct UploadRecord {
    pub hash: CodeHash,
    size_bytes: u64,
    /// A bitmap by shard id of the shards that keep the module for this upload.
    shard_bitmap: Vec<u8>,
}

impl UploadRecord {
    /// Returns whether `shard` is new.
    fn insert_shard(&mut self, shard: ShardId) -> bool {
        let byte_index = shard.0 as usize / 8;
        self.shard_bitmap.resize(self.shard_bitmap.len().max(byte_index + 1), 0);
        let is_new = !self.has_shard(shard);
        self.shard_bitmap[byte_index] |= 1 << (shard.0 % 8);
        is_new
    }

    fn remove_shard(&mut self, shard: ShardId) {
        if let Some(byte) = self.shard_bitmap.get_mut(shard.0 as usize / 8) {
            *byte &= !(1 << (shard.0 % 8));
        }
    }

    fn has_shard(&self, shard: ShardId) -> bool {
        self.shard_bitmap[shard.0 as usize / 8] & 1 << (shard.0 % 8) != 0
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> {
        (0..self.shard_bitmap.len() as u32 * 8).map(ShardId).filter(|&shard| self.has_shard(shard))
    }
}

impl BuiltInObjects<'_, '_> {
    fn read_upload(&mut self, account: AccountId, hash: CodeHash) -> Result<(StateKey, UploadRecord), Failure> {
        let key = create_hash_key(UPLOADS, account.0, &hash.0);
        match self.read_record::<UploadRecord>(key)? {
            Some(upload) if upload.hash == hash => Ok((key, upload)),
            _ => Err(Failure::new_invalid_argument(format!("the account has not uploaded module {hash}"))),
        }
    }

    /// Passes `call` on to `shard`, with the module unless `shard` has it. An upload is sent from its account's home.
    pub(super) fn send_code(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        source: CodeSource,
        shard: ShardId,
        code_use: CodeUse,
    ) -> MethodResult {
        self.admit_request(call, shard)?;
        let transfer = match source {
            CodeSource::Inline(code) => CodeTransfer::from_inline_code(code)?,
            CodeSource::Uploaded(hash) => self.prepare_transfer(account, hash, shard)?,
        };
        self.forward_call(call, shard, &PeerRequest::UseCode(transfer, code_use))
    }

    fn prepare_transfer(
        &mut self,
        account: AccountId,
        hash: CodeHash,
        shard: ShardId,
    ) -> Result<CodeTransfer, Failure> {
        let (key, mut upload) = self.read_upload(account, hash)?;
        let is_new_shard = upload.insert_shard(shard);
        if !is_new_shard && self.has_record(create_hash_key(UPLOAD_COPIES, account.0, &hash.0))? {
            return Ok(CodeTransfer::Stored(hash));
        }
        // Version 0.2.0 could release the home's copy of a listed upload. A vat may still hold the module.
        let Some(code) = self.services.vats.read_module(hash, &mut self.context.as_vat_context())? else {
            self.delete_upload(account, hash)?;
            return Err(Failure::new_invalid_argument(format!("uploaded module {hash} is missing; upload it again")));
        };
        self.store_upload(account, hash, code.clone())?;
        self.services.overlay.put_record(key, &upload);
        Ok(if is_new_shard { CodeTransfer::Upload(account, hash, code) } else { CodeTransfer::Stored(hash) })
    }

    fn store_module(&mut self, hash: CodeHash, code: Bytes) -> Result<(), StateError> {
        self.services.vats.store_module(hash, code, &mut self.context.as_vat_context())
    }

    /// Holds the module until [`Self::release_upload`]. Both are idempotent, because a home learns late of a refusal.
    fn store_upload(&mut self, account: AccountId, hash: CodeHash, code: Bytes) -> Result<(), StateError> {
        let key = create_hash_key(UPLOAD_COPIES, account.0, &hash.0);
        if !self.has_record(key)? {
            self.services.overlay.put_record(key, &());
            self.store_module(hash, code)?;
        }
        Ok(())
    }

    pub(super) fn release_upload(&mut self, account: AccountId, hash: CodeHash) -> MethodResult {
        let key = create_hash_key(UPLOAD_COPIES, account.0, &hash.0);
        if self.has_record(key)? {
            self.services.overlay.delete(key);
            self.services.vats.release_module(hash, &mut self.context.as_vat_context())?;
        }
        REPLY_NULL
    }

    /// Makes the upload's next use on `shard` carry the module again.
    pub(super) fn unlist_refused_upload(&mut self, account: AccountId, hash: CodeHash, shard: ShardId) -> MethodResult {
        let (key, mut upload) = self.read_upload(account, hash)?;
        upload.remove_shard(shard);
        // The module may have been removed, uploaded and sent again since the refusal.
        self.send_request(account, shard, &PeerRequest::ReleaseUpload(account, hash), None);
        self.services.overlay.put_record(key, &upload);
        REPLY_NULL
    }

    /// Stores the module, and charges the vat's account if this is the module's first use on the shard.
    fn accept_module(
        &mut self,
        call: &Call<'_>,
        transfer: CodeTransfer,
        code_use: &CodeUse,
    ) -> Result<CodeHash, Failure> {
        let (hash, code, uploader) = match transfer {
            CodeTransfer::Stored(hash) => (hash, None, None),
            CodeTransfer::Upload(account, hash, code) => (hash, Some(code), Some(account)),
            CodeTransfer::Inline(code) => {
                self.charge_work(call, HASHED_BYTE_COST * code.len() as u32);
                (CodeHash::from_code(&code), Some(code), None)
            }
        };
        let charge = self.check_module_quota(hash, code.as_ref(), code_use).inspect_err(|_| {
            if let Some(account) = uploader {
                let request = PeerRequest::UnlistRefusedUpload { account, hash, shard: self.services.shard };
                self.send_request(account, account.home_vat().shard(), &request, None);
            }
        })?;
        match (code, uploader) {
            (Some(code), Some(account)) => self.store_upload(account, hash, code)?,
            (Some(code), None) => self.store_module(hash, code)?,
            (None, _) => {}
        }
        if let Some((account, size_bytes)) = charge {
            self.services.vats.charge_module(hash, account, size_bytes, &mut self.context.as_vat_context())?;
        }
        Ok(hash)
    }

    /// Returns the account and the size to charge, unless the module is charged already or missing.
    fn check_module_quota(
        &mut self,
        hash: CodeHash,
        transferred_code: Option<&Bytes>,
        code_use: &CodeUse,
    ) -> Result<Option<(AccountId, u64)>, Failure> {
        let (vats, context) = (&self.services.vats, &mut self.context.as_vat_context());
        let code = match transferred_code {
            _ if vats.is_module_charged(hash, context)? => None,
            Some(code) => Some(code.clone()),
            None => vats.read_module(hash, context)?,
        };
        let Some(size_bytes) = code.map(|code| code.len() as u64) else { return Ok(None) };
        let account = match code_use {
            CodeUse::Spawn(parameters) => parameters.account,
            CodeUse::Upgrade(vat) | CodeUse::UpgradeWithPolicy(vat, _) if vat.role() == Some(Role::Contract) => {
                self.get_vat_description(*vat)?.account
            }
            CodeUse::Upgrade(_) | CodeUse::UpgradeWithPolicy(..) => OPERATOR_ACCOUNT,
        };
        let used_bytes = self.services.vats.read_module_bytes(account, &mut self.context.as_vat_context())?;
        let quotas = self.get_quotas(account)?;
        check_quota!(quotas.max_shard_module_bytes, used_bytes + size_bytes)?;
        Ok(Some((account, size_bytes)))
    }

    pub(super) fn use_code(&mut self, call: &Call<'_>, transfer: CodeTransfer, code_use: CodeUse) -> MethodResult {
        let is_inline = matches!(transfer, CodeTransfer::Inline(_));
        let hash = match self.accept_module(call, transfer, &code_use) {
            Ok(hash) => Ok(hash),
            Err(failure) => Err(failure.into_refusal()?),
        };
        let inline_hash = hash.as_ref().ok().copied().filter(|_| is_inline);
        let result = match (code_use, hash) {
            (CodeUse::Spawn(parameters), hash) => self.start_vat(call, hash.map(VatCode::Contract), parameters)?,
            (CodeUse::Upgrade(vat), Ok(hash)) => self.start_upgrade(call, vat, hash, DrainPolicy::default())?,
            (CodeUse::UpgradeWithPolicy(vat, policy), Ok(hash)) => self.start_upgrade(call, vat, hash, policy)?,
            (_, Err(refusal)) => Err(refusal),
        };
        if let Some(hash) = inline_hash {
            self.services.vats.release_module(hash, &mut self.context.as_vat_context())?;
        }
        Ok(result.map(|()| Outcome::Deferred)?)
    }

    fn start_upgrade(
        &mut self,
        call: &Call<'_>,
        vat: VatId,
        hash: CodeHash,
        policy: DrainPolicy,
    ) -> Result<Result<(), Refusal>, StateError> {
        if let Err(refusal) = self.check_upgrade_request(vat, call.caller.reply)? {
            return Ok(Err(refusal));
        }
        self.services.vats.upgrade(vat, hash, policy, call.caller.reply, &mut self.context.as_vat_context())
    }

    /// Answers an upload whose validation has ended with `status`, and removes it if the module is invalid.
    /// A refusal means that the account has removed it already, or is deleted.
    pub(super) fn finish_upload(
        &mut self,
        PendingUpload { account, hash, unvalidated_bytes }: PendingUpload,
        caller: Caller,
        status: Status,
        outcome: &Message,
    ) -> Result<(), Failure> {
        if status == Status::Ok {
            self.answer_caller(caller, &Value::from_data(hash.to_string()));
        } else {
            self.forward_error(caller, status, outcome);
        }
        let mut record = self.read_account(account)?;
        record.unvalidated_bytes -= unvalidated_bytes;
        self.save_account(account, &record);
        if status == Status::Ok { Ok(()) } else { self.delete_upload(account, hash) }
    }

    pub(super) fn delete_upload(&mut self, account: AccountId, hash: CodeHash) -> Result<(), Failure> {
        let (key, upload) = self.read_upload(account, hash)?;
        let mut record = self.read_account(account)?;
        record.uploaded_bytes -= upload.size_bytes + UPLOAD_OVERHEAD_BYTES;
        self.save_account(account, &record);
        self.services.overlay.delete(key);
        for shard in upload.shards() {
            self.send_request(account, shard, &PeerRequest::ReleaseUpload(account, hash), None);
        }
        Ok(())
    }
}

/// The upload is recorded at once, so that the caller's next calls can use it. The answer waits for its validation.
pub fn upload_module(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (code,): (Bytes,) = call.decode_arguments()?;
    check_size("size of the module", code.len(), MAX_MODULE_BYTES)?;
    let (account, hash, size_bytes) = (call.owner_account(), CodeHash::from_code(&code), code.len() as u64);
    let key = create_hash_key(UPLOADS, account.0, &hash.0);
    let (mut record, unvalidated_bytes) = (objects.read_account(account)?, size_bytes.max(MIN_UNVALIDATED_BYTES));
    let allowance = objects.services.vats.get_allowance(account, &mut objects.context.as_vat_context())?;
    if record.unvalidated_bytes >= allowance.lower_limit(MAX_UNVALIDATED_BYTES, 1) {
        let cause =
            objects.services.router.flow_control.count_refusal(call.caller.account, RefusalRule::UnvalidatedUploads);
        return Err(Failure::new_refusal(
            Status::Overloaded,
            format!("{cause}: too many uploads wait for validation; retry later"),
        ));
    }
    record.unvalidated_bytes += unvalidated_bytes;
    let is_new = !objects.has_record(key)?;
    if is_new {
        record.uploaded_bytes += size_bytes + UPLOAD_OVERHEAD_BYTES;
        let quotas = objects.get_quotas(account)?;
        check_quota!(quotas.max_uploaded_bytes, record.uploaded_bytes)?;
    }
    objects.store_upload(account, hash, code)?;
    let reply = objects.allocate_reply_target();
    let validation = Validation { hash, account, reply };
    objects.services.vats.validate_module(validation, &mut objects.context.as_vat_context())??;
    if is_new {
        let mut upload = UploadRecord { hash, size_bytes, shard_bitmap: Vec::new() };
        upload.insert_shard(objects.services.shard);
        objects.services.overlay.put_record(key, &upload);
    }
    objects.save_account(account, &record);
    let continuation = Continuation::Upload(PendingUpload { account, hash, unvalidated_bytes });
    objects.save_pending_call(reply.call_id, &PendingCall::new(call, continuation));
    Ok(Outcome::Deferred)
}

pub fn remove_upload(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (hash,) = call.decode_arguments()?;
    objects.delete_upload(call.owner_account(), hash)?;
    REPLY_NULL
}

pub fn list_uploads(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let cursor = objects.decode_cursor(call)?;
    objects.list_page(
        UPLOADS,
        call.owner_account().0,
        cursor,
        |upload: UploadRecord| data_map!(code_hash: upload.hash.to_string(), size_bytes: upload.size_bytes),
    )
}
