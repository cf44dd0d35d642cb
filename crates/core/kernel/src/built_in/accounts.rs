//! Accounts. The root shard maps names to ids; everything else about an account is on the shard of its home.

use kenvat_protocol::abi::ROOT_OBJECT;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::StateError;
use kenvat_protocol::tables::{ACCOUNT_COUNT, ACCOUNT_NAMES, ACCOUNTS, create_key, create_name_key};
use kenvat_protocol::{AccountId, Role, ShardId, TokenHash, VatId};
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;
use kenvat_shard_state::{Failure, Value};
use minicbor::data::Type;
use minicbor::decode::Error;
use serde::{Deserialize, Serialize};

use super::arguments::{Argument, ArgumentReader, Name};
use super::exported_tokens::{ISSUED_TOKEN_LABEL, create_duplicate_error};
use super::restored_tokens::RequestedToken;
use super::{BuiltInObjects, Call, Caller, MethodResult, Outcome, PeerRequest, data_map};
use crate::home_record::HomeRecord;
use crate::sessions::find_token;

#[derive(Default, Serialize, Deserialize)]
pub struct AccountRecord {
    pub name: String,
    /// Includes the vats that are being created.
    pub vat_count: u64,
    pub token_count: u64,
    pub name_count: u64,
    pub uploaded_bytes: u64,
    /// What the uploads count that wait for their validation, including repeated and removed ones.
    pub unvalidated_bytes: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct NamedAccount {
    pub account: AccountId,
    pub name: String,
}

impl NamedAccount {
    pub(super) fn into_value(self) -> Value {
        data_map!(account: self.account.0, name: self.name, shard: self.account.home_vat().shard().0)
    }
}

/// How an operator names an account.
pub enum AccountSelector {
    Id(AccountId),
    Name(Name),
}

impl Argument for AccountSelector {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        match reader.decoder.datatype()? {
            Type::String => reader.read_argument().map(Self::Name),
            _ => reader.read_argument().map(|home: VatId| Self::Id(AccountId(home.0))),
        }
    }
}

impl BuiltInObjects<'_, '_> {
    pub(super) fn read_account(&mut self, account: AccountId) -> Result<AccountRecord, Failure> {
        let record = self.read_record(create_key(ACCOUNTS, account.0))?;
        let record = record.or_else(|| (account == OPERATOR_ACCOUNT).then(AccountRecord::default));
        record.ok_or_else(|| Failure::new_invalid_argument(format!("account {account} does not exist")))
    }

    pub(super) fn save_account(&mut self, account: AccountId, record: &AccountRecord) {
        self.services.overlay.put_record(create_key(ACCOUNTS, account.0), record);
    }

    pub(super) fn find_named_account(&mut self, name: &str) -> Result<Option<NamedAccount>, StateError> {
        self.read_record(create_name_key(ACCOUNT_NAMES, 0, name))
    }

    /// Lists an account whose name the root shard may have lost. One that has taken the name since then keeps it.
    pub(super) fn restore_account_name(&mut self, owner: &NamedAccount) -> Result<(), StateError> {
        if self.find_named_account(&owner.name)?.is_none() {
            self.services.overlay.put_record(create_name_key(ACCOUNT_NAMES, 0, &owner.name), owner);
        }
        Ok(())
    }

    pub(super) fn find_account_by_id(&mut self, account: AccountId) -> MethodResult {
        let record = self.read_record::<AccountRecord>(create_key(ACCOUNTS, account.0))?;
        Ok(Outcome::Reply(
            record.map_or(Value::Null, |record| NamedAccount { account, name: record.name }.into_value()),
        ))
    }

    /// Passes `call` on to the home shard of the selected account.
    pub(super) fn forward_to_home(
        &mut self,
        call: &Call<'_>,
        selector: AccountSelector,
        create_request: impl FnOnce(AccountId) -> PeerRequest,
    ) -> MethodResult {
        let account = self.resolve_account(selector)?;
        self.forward_call(call, account.home_vat().shard(), &create_request(account))
    }

    pub(super) fn resolve_account(&mut self, selector: AccountSelector) -> Result<AccountId, Failure> {
        Ok(match selector {
            AccountSelector::Id(account) if account.home_vat().role() == Some(Role::Account) => account,
            AccountSelector::Id(id) => return Err(Failure::new_invalid_argument(format!("{id} is not an account id"))),
            AccountSelector::Name(Name(name)) => match self.find_named_account(&name)? {
                Some(entry) => entry.account,
                None => return Err(Failure::new_invalid_argument(format!("no account is named {name:?}"))),
            },
        })
    }

    pub(super) fn create_home(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        name: String,
        token: RequestedToken,
    ) -> MethodResult {
        let hash = token.hash;
        // A root shard that has lost committed state assigns ids again.
        if let Some(record) = self.read_record::<AccountRecord>(create_key(ACCOUNTS, account.0))? {
            // A retry would be a request from after the restore.
            if self.is_revoked_request(token)? {
                return self.forward_call(call, ShardId::ROOT, &PeerRequest::CancelAccount { name, token_hash: hash });
            }
            let request = PeerRequest::RetryAccount {
                existing_account: account,
                existing_name: record.name,
                name,
                token_hash: hash,
            };
            return self.forward_call(call, ShardId::ROOT, &request);
        }
        if find_token(hash, self.services, self.context)?.is_some() {
            return self.forward_call(call, ShardId::ROOT, &PeerRequest::CancelAccount { name, token_hash: hash });
        }
        let home = ObjectReference::new(account.home_vat(), ROOT_OBJECT);
        self.create_control_shard_list(account);
        self.issue_account_token(call, home, AccountRecord { name, ..AccountRecord::default() }, token)
    }

    /// Frees the name of an account whose home refused its token. The error is sent from here, so that a retry finds
    /// the name unused.
    pub(super) fn cancel_account(&mut self, name: &str, hash: TokenHash) -> MethodResult {
        self.services.overlay.delete(create_name_key(ACCOUNT_NAMES, 0, name));
        Err(create_duplicate_error(hash))
    }

    /// Gives the account's own token a new secret, and keeps its sessions.
    pub(super) fn renew_account_token(&mut self, account: AccountId, hash: TokenHash) -> MethodResult {
        let name = self.read_account(account)?.name;
        self.check_token_hash_unused(account, hash)?;
        self.replace_token_hash(account, hash)?;
        Ok(Outcome::Reply(NamedAccount { account, name }.into_value()))
    }

    /// Revokes every token for the home and every reference to it, to a contract's control or to a wallet, and issues a token
    /// for a new reference.
    pub(super) fn replace_home_tokens(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        token: RequestedToken,
    ) -> MethodResult {
        let mut record = self.read_account(account)?;
        self.check_token_hash_unused(account, token.hash)?;
        self.check_rotation_count(account)?;
        self.revoke_home_tokens(account, &mut record)?;
        let home = ObjectReference::new(account.home_vat(), self.services.allocate_home_object_id());
        self.sessions.end_retired_home_sessions(&home, self.services);
        let owner = NamedAccount { account, name: record.name.clone() };
        let may_have_vats = record.vat_count > 0 || self.has_lost_turns()?;
        let outcome = self.issue_account_token(call, home, record, token)?;
        if may_have_vats { self.start_control_rotation(call, owner) } else { Ok(outcome) }
    }

    /// Makes `home` the account's current reference, and issues the operator's token for it unless a restore has revoked that.
    fn issue_account_token(
        &mut self,
        call: &Call<'_>,
        home: ObjectReference,
        mut record: AccountRecord,
        token: RequestedToken,
    ) -> MethodResult {
        let (account, object_id) = (AccountId(home.vat.0), home.object_id);
        let call_without_reply = Call { caller: Caller { reply: None, ..call.caller }, ..*call };
        let issued_token_serial = if self.is_revoked_request(token)? {
            self.save_account(account, &record);
            None
        } else {
            Some(self.issue_token(
                &call_without_reply,
                account,
                &mut record,
                token.hash,
                home,
                ISSUED_TOKEN_LABEL.into(),
            )?)
        };
        let ends_wallets = object_id != ROOT_OBJECT && self.has_format_version_5();
        let wallet_generation = if ends_wallets { self.services.allocate_serial() } else { 0 };
        self.services.save_home_record(account, HomeRecord { object_id, issued_token_serial, wallet_generation });
        Ok(Outcome::Reply(NamedAccount { account, name: record.name }.into_value()))
    }
}

pub fn create_account(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (Name(name), token_hash) = call.decode_arguments()?;
    if let Some(shard) = objects.read_stale_shards()?.first() {
        return Err(Failure::new_invalid_argument(format!(
            "the list of accounts may lack those of shard {shard}, so the name {name:?} may be taken; run `kenvat cluster \
             reconcile` first"
        )));
    }
    allocate_account(objects, call, name, token_hash)
}

/// Lists the account that already has the id that was assigned to `name`, and assigns the next id.
pub(super) fn retry_account(
    objects: &mut BuiltInObjects<'_, '_>,
    call: &Call<'_>,
    (existing_account, existing_name): (AccountId, String),
    name: String,
    token_hash: TokenHash,
) -> MethodResult {
    objects.services.overlay.delete(create_name_key(ACCOUNT_NAMES, 0, &name));
    objects.restore_account_name(&NamedAccount { account: existing_account, name: existing_name })?;
    allocate_account(objects, call, name, token_hash)
}

fn allocate_account(
    objects: &mut BuiltInObjects<'_, '_>,
    call: &Call<'_>,
    name: String,
    token_hash: TokenHash,
) -> MethodResult {
    if objects.find_named_account(&name)?.is_some() {
        return Err(Failure::new_invalid_argument(format!("an account is already named {name:?}")));
    }
    let count_key = create_key(ACCOUNT_COUNT, 0);
    let index = objects.read_record::<u64>(count_key)?.unwrap_or(0) + 1;
    let shard = ShardId((index % u64::from(objects.context.shard_count)) as u32 + 1);
    let account = AccountId(VatId::new(shard, Role::Account, index).0);
    let overlay = &mut objects.services.overlay;
    overlay.put_record(count_key, &index);
    overlay.put_record(create_name_key(ACCOUNT_NAMES, 0, &name), &NamedAccount { account, name: name.clone() });
    let token = objects.request_token(token_hash);
    objects.forward_call(call, shard, &PeerRequest::CreateHome { account, name, token })
}

pub fn find_account(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    match call.decode_arguments()? {
        (AccountSelector::Name(Name(name)),) => {
            Ok(Outcome::Reply(objects.find_named_account(&name)?.map_or(Value::Null, NamedAccount::into_value)))
        }
        (selector,) => objects.forward_to_home(call, selector, PeerRequest::FindAccount),
    }
}

pub fn list_accounts(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let cursor = objects.decode_cursor(call)?;
    objects.list_page(ACCOUNT_NAMES, 0, cursor, NamedAccount::into_value)
}

pub fn rotate_token(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (selector, token_hash, keeps_sessions) = call.decode_arguments()?;
    let token = objects.request_token(token_hash);
    objects.forward_to_home(call, selector, |account| match keeps_sessions {
        Some(true) => PeerRequest::RenewToken { account, token_hash },
        _ => PeerRequest::RotateToken { account, token },
    })
}

pub fn get_account(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let () = call.decode_arguments()?;
    let (account, shard) = (call.owner_account(), objects.services.shard);
    let name = objects.read_account(account)?.name;
    Ok(Outcome::Reply(data_map!(account: account.0, name: name, shard: shard.0, shard_count: call.shard_count)))
}
