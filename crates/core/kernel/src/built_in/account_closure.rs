//! Disables and deletes accounts.
//!
//! A deletion is one request that passes from shard to shard with the operator's right to reply, and does bounded work in each
//! [`Stage`]. Channels deliver it exactly once, so no failure interrupts it. Every stage can be repeated, and so can the call.

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{
    ACCOUNT_HEIRS, ACCOUNT_NAMES, ACCOUNTS, EXPORTED_TOKENS, NAMED_REFERENCES, PUBLISHED_REFERENCES, UPLOADS,
    WALLET_SUBJECTS, WALLETS, create_key, create_name_key,
};
use kenvat_protocol::{AccountId, Role, ShardId, VatId};
use kenvat_shard_state::{AccountStatus, Failure, QuotaOverrides};
use serde::{Deserialize, Serialize};

use super::code::UploadRecord;
use super::control::VatOperation;
use super::directory::NamedReference;
use super::exported_tokens::ExportedToken;
use super::peer::{Caller, create_request_message};
use super::registry::register_converted_ledger;
use super::wallets::SubjectEntry;
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, REPLY_NULL};
use crate::home_record::HomeRecord;

/// The purses, or the records of a home, that one step handles.
const STEP_RECORD_COUNT: usize = 256;
/// The vats of any account that one step examines.
const STEP_VAT_COUNT: usize = 1024;
/// The tables whose first key part is the account.
const HOME_TABLES: [u8; 5] = [EXPORTED_TOKENS, PUBLISHED_REFERENCES, NAMED_REFERENCES, WALLET_SUBJECTS, UPLOADS];

#[derive(Serialize, Deserialize)]
pub struct Deletion {
    account: AccountId,
    heir: AccountId,
    stage: Stage,
}

/// The stages in their order. A home sends each visit itself, so that it follows the spawns and the tokens that the home has sent there.
#[derive(Serialize, Deserialize)]
enum Stage {
    /// On the heir's home.
    CheckHeir,
    /// On the account's home.
    CheckAccount,
    /// On the root shard, which orders all deletions, so that heirs form no cycle.
    RecordHeir,
    /// On the home.
    Begin,
    /// On the home, from this key of the table with this index in [`HOME_TABLES`].
    ClearHome(usize, [u64; 3]),
    /// On the home, for this shard.
    SendVisit(ShardId),
    /// These three are on the visited shard.
    AdoptStatus(QuotaOverrides),
    DeleteContracts(VatId),
    SweepPurses(VatId, u64),
    /// On the root shard.
    ReleaseName(String),
}

impl BuiltInObjects<'_, '_> {
    /// Sends the new status to every shard, and answers `call` when all have it.
    pub(super) fn set_account_status(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        status: AccountStatus,
    ) -> MethodResult {
        self.read_account(account)?;
        let mut overrides = self.get_overrides(account)?;
        if matches!(overrides.get_status(), AccountStatus::Deleted { .. }) && overrides.get_status() != status {
            return Err(Failure::new_invalid_argument(format!("the deletion of account {account} has begun")));
        }
        overrides.set_status(status);
        self.set_overrides(account, &overrides)?;
        self.distribute_status(call, account)
    }

    /// A request to the own shard comes from another index of the kernel's vat, and so waits for a commit like any other.
    fn send_stage(&mut self, call: &Call<'_>, shard: ShardId, deletion: Deletion) -> MethodResult {
        let message =
            create_request_message(self.services.shard, call.caller, shard, &PeerRequest::DeleteAccount(deletion));
        let sender = VatId::new(self.services.shard, Role::Kernel, (shard == self.services.shard).into());
        self.send_request_message(Message { sender, ..message });
        Ok(Outcome::Deferred)
    }

    pub(super) fn run_deletion_stage(
        &mut self,
        call: &Call<'_>,
        Deletion { account, heir, stage }: Deletion,
    ) -> MethodResult {
        let (own_shard, home_shard) = (self.services.shard, account.home_vat().shard());
        let (shard, stage) = match stage {
            Stage::CheckHeir => self.read_account(heir).map(|_| (home_shard, Stage::CheckAccount))?,
            Stage::CheckAccount => self.read_account(account).map(|_| (ShardId::ROOT, Stage::RecordHeir))?,
            Stage::RecordHeir => self.record_heir(account, heir).map(|()| (home_shard, Stage::Begin))?,
            Stage::Begin => {
                let call_without_reply = Call { caller: Caller { reply: None, ..call.caller }, ..*call };
                self.set_account_status(&call_without_reply, account, AccountStatus::Deleted { heir })?;
                let object_id = self.services.allocate_home_object_id();
                let record = HomeRecord { object_id, issued_token_serial: None, wallet_generation: u64::MAX };
                self.services.save_home_record(account, record);
                (home_shard, Stage::ClearHome(0, [account.0, 0, 0]))
            }
            Stage::ClearHome(index, parts) => (home_shard, self.clear_home_table(account, index, parts)?),
            Stage::SendVisit(shard) if shard.0 <= call.shard_count => {
                (shard, Stage::AdoptStatus(self.get_overrides(account)?))
            }
            Stage::SendVisit(_) => {
                let name = self.read_account(account)?.name;
                self.services.overlay.delete(create_key(ACCOUNTS, account.0));
                (ShardId::ROOT, Stage::ReleaseName(name))
            }
            Stage::AdoptStatus(overrides) => {
                self.set_overrides(account, &overrides)?;
                (own_shard, self.delete_contracts(account, VatId::new(own_shard, Role::Contract, 0))?)
            }
            Stage::DeleteContracts(first_vat) => (own_shard, self.delete_contracts(account, first_vat)?),
            Stage::SweepPurses(ledger, id) => {
                let (first, limit) = ((account, (ledger, id)), STEP_RECORD_COUNT);
                match self
                    .services
                    .call_ledger(self.context, |service, host| service.sweep_account_purses(first, limit, host))?
                {
                    Some((ledger, id)) => (own_shard, Stage::SweepPurses(ledger, id)),
                    None => (home_shard, Stage::SendVisit(ShardId(own_shard.0 + 1))),
                }
            }
            Stage::ReleaseName(name) => {
                if self.find_named_account(&name)?.is_some_and(|entry| entry.account == account) {
                    self.services.overlay.delete(create_name_key(ACCOUNT_NAMES, 0, &name));
                }
                return REPLY_NULL;
            }
        };
        self.send_stage(call, shard, Deletion { account, heir, stage })
    }

    fn record_heir(&mut self, account: AccountId, heir: AccountId) -> Result<(), Failure> {
        let reason = match self.read_record::<AccountId>(create_key(ACCOUNT_HEIRS, account.0))? {
            Some(first_heir) if first_heir == heir => return Ok(()),
            Some(first_heir) => format!("the deletion of account {account} has begun with `sweep_to` {first_heir}"),
            None if account == heir => "`sweep_to` must be another account".into(),
            None if self.has_record(create_key(ACCOUNT_HEIRS, heir.0))? => {
                format!("`sweep_to` account {heir} is being deleted")
            }
            None => {
                self.services.overlay.put_record(create_key(ACCOUNT_HEIRS, account.0), &heir);
                return Ok(());
            }
        };
        Err(Failure::new_invalid_argument(reason))
    }

    /// Deletes some records of one of the [`HOME_TABLES`], and returns the next stage.
    fn clear_home_table(&mut self, account: AccountId, index: usize, parts: [u64; 3]) -> Result<Stage, Failure> {
        let Some(&table) = HOME_TABLES.get(index) else { return Ok(Stage::SendVisit(ShardId::ROOT)) };
        let range = StateKey::new(table, parts)..=*StateKey::get_prefix_range(table, &[account.0]).end();
        let entries = self.services.overlay.scan_bytes(self.context.state, range, STEP_RECORD_COUNT + 1)?;
        for (key, value) in entries.iter().take(STEP_RECORD_COUNT) {
            match table {
                EXPORTED_TOKENS => {
                    self.revoke_listed_tokens(account, vec![decode_record::<ExportedToken>(value)?.hash])?
                }
                PUBLISHED_REFERENCES => {
                    let path = self.get_directory_path(account, &decode_record::<NamedReference>(value)?.name)?;
                    self.send_request(account, ShardId::ROOT, &PeerRequest::Unpublish { path }, None);
                }
                WALLET_SUBJECTS => {
                    self.services.overlay.delete(create_key(WALLETS, decode_record::<SubjectEntry>(value)?.serial))
                }
                UPLOADS => self.delete_upload(account, decode_record::<UploadRecord>(value)?.hash)?,
                _ => {}
            }
            self.services.overlay.delete(*key);
        }
        Ok(match entries.get(STEP_RECORD_COUNT) {
            Some((key, _)) => Stage::ClearHome(index, key.parts),
            None => Stage::ClearHome(index + 1, [account.0, 0, 0]),
        })
    }

    /// Gives a ledger or a partition to the heir of `account`, if that is deleted. It may be an earlier deletion's, since version 0.4.0
    /// left these behind.
    fn inherit_ledger_vat(&mut self, vat: VatId, account: AccountId) -> Result<(), StateError> {
        let heir =
            self.services.call_ledger(self.context, |service, host| service.inherit_journal(vat, account, host))?;
        if heir != account {
            self.services.vats.reassign_ledger_record(vat, heir, &mut self.context.as_vat_context())?;
            if vat == vat.get_ledger_vat() {
                register_converted_ledger(self.services, vat, heir);
            }
        }
        Ok(())
    }

    /// Deletes the account's contracts among some vats of this shard, gives its ledgers to its heir, and returns the next stage.
    fn delete_contracts(&mut self, account: AccountId, first_vat: VatId) -> Result<Stage, Failure> {
        let vats = self.services.vats.list_vats(first_vat, STEP_VAT_COUNT + 1, &mut self.context.as_vat_context())?;
        for (vat, description) in vats.iter().take(STEP_VAT_COUNT) {
            if vat.role() == Some(Role::Ledger) {
                self.inherit_ledger_vat(*vat, description.account)?;
            } else if description.account == account && vat.role() == Some(Role::Contract) {
                // It is refused only if the vat has just been deleted.
                self.run_operation(*vat, VatOperation::Delete)
                    .map(drop)
                    .or_else(|failure| failure.into_refusal().map(drop))?;
                if !self.services.start_next_step(self.context) {
                    return Ok(Stage::DeleteContracts(VatId::new(vat.shard(), Role::Contract, vat.index() + 1)));
                }
            }
        }
        Ok(vats.get(STEP_VAT_COUNT).map_or(Stage::SweepPurses(VatId(0), 0), |&(vat, _)| Stage::DeleteContracts(vat)))
    }
}

fn decode_record<T: serde::de::DeserializeOwned>(value: &[u8]) -> Result<T, Failure> {
    decode_value(value).map_err(|error| Failure::State(error.into()))
}

pub fn set_account_disabled(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (selector, is_disabled) = call.decode_arguments()?;
    objects.forward_to_home(call, selector, |account| PeerRequest::SetAccountDisabled { account, is_disabled })
}

pub fn delete_account(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (account, heir) = call.decode_arguments()?;
    let (account, heir) = (objects.resolve_account(account)?, objects.resolve_account(heir)?);
    objects.send_stage(call, heir.home_vat().shard(), Deletion { account, heir, stage: Stage::CheckHeir })
}
