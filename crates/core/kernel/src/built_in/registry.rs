//! Makes the root shard's lists of ledgers, account names and directory paths agree with the other shards again, after
//! either side has lost committed state.
//!
//! The shard of a vat or a home is authoritative. The requests share a queue with the ordinary registrations, so they
//! cannot undo a concurrent one.

use std::collections::{BTreeMap, BTreeSet};

use super::peer::{Caller, create_request_message};
use crate::services::Services;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{
    ACCOUNT_NAMES, ACCOUNTS, DIRECTORY, LEDGERS, PUBLISHED_REFERENCES, create_key, create_name_key,
};
use kenvat_protocol::{AccountId, Role, ShardId, VatId};
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;
use kenvat_shard_state::{Failure, MessageSink, Value};
use minicbor::decode::Error;
use serde::{Deserialize, Serialize};

use super::accounts::{AccountRecord, NamedAccount};
use super::arguments::{Argument, ArgumentReader};
use super::directory::NamedReference;
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, REPLY_NULL};

const PAGE_RECORD_COUNT: usize = 128;
/// Most vats are contracts, which yield no entry.
const PAGE_VAT_COUNT: usize = 1024;
const STALE_SHARD_SCOPE: u64 = 2;
/// Exists once the ledgers that version 0.2.0 or earlier has registered are indexed too.
const COMPLETE_INDEX_KEY: StateKey = create_key(LEDGERS, 3);

/// Exists from a salvage that has found the root shard damaged until the lists have the entries of `shard`.
pub fn create_stale_shard_key(shard: ShardId) -> StateKey {
    StateKey::new(LEDGERS, [STALE_SHARD_SCOPE, shard.0.into(), 0])
}

/// The tables of one shard, in the order of their scans.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Stage {
    // Only the root shard has these three.
    ListedPaths,
    ListedAccounts,
    ListedLedgers,
    Vats,
    Homes,
    Publications,
}

/// The first key of a page. Callers see it as hexadecimal text.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    stage: Stage,
    key_parts: [u64; 3],
}

impl Position {
    fn from_stage(stage: Stage) -> Self {
        Self { stage, key_parts: [0; 3] }
    }
}

impl Argument for Position {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let text: String = reader.read_argument()?;
        let position = hex::decode(&text).ok().and_then(|encoded| decode_value(&encoded).ok());
        position.ok_or_else(|| Error::message(format!("cursor {text:?} is not a result of this method")))
    }
}

#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// An ordinary ledger, or any partition.
    Ledger(VatId, AccountId),
    Account(NamedAccount),
    /// The reference has its name in the account's home, and not its path.
    Path(NamedAccount, NamedReference),
}

impl Entry {
    fn get_shard(&self) -> ShardId {
        match self {
            Self::Ledger(vat, _) => vat.shard(),
            Self::Account(owner) | Self::Path(owner, _) => owner.account.home_vat().shard(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum RegistryRequest {
    Scan(Position),
    /// From the root shard: entries of its lists that name the receiver.
    Check(Vec<Entry>),
    /// To the root shard: those that do not exist.
    Remove(Vec<Entry>),
    /// To the root shard: one page of the sender's entries, and the next.
    Insert(ShardId, Vec<Entry>, Option<Position>),
}

impl BuiltInObjects<'_, '_> {
    pub(super) fn handle_registry_request(&mut self, call: &Call<'_>, request: RegistryRequest) -> MethodResult {
        match request {
            RegistryRequest::Scan(position) => self.scan_registry_page(call, position),
            RegistryRequest::Check(entries) => {
                let mut missing_entries = Vec::new();
                for entry in entries {
                    if !self.has_entry(&entry)? {
                        missing_entries.push(entry);
                    }
                }
                if !missing_entries.is_empty() {
                    self.send_registry_request(ShardId::ROOT, RegistryRequest::Remove(missing_entries));
                }
                REPLY_NULL
            }
            RegistryRequest::Remove(entries) => {
                entries.into_iter().try_for_each(|entry| self.remove_entry(entry))?;
                REPLY_NULL
            }
            RegistryRequest::Insert(shard, entries, next) => {
                entries.into_iter().try_for_each(|entry| self.insert_entry(entry))?;
                if next.is_none() {
                    self.services.overlay.delete(create_stale_shard_key(shard));
                }
                Ok(create_cursor_reply(next))
            }
        }
    }

    pub(super) fn read_stale_shards(&mut self) -> Result<BTreeSet<u32>, StateError> {
        let range = StateKey::get_prefix_range(LEDGERS, &[STALE_SHARD_SCOPE]);
        let records = self.services.overlay.scan_bytes(self.context.state, range, usize::MAX)?;
        Ok(records.iter().map(|(key, _)| key.parts[1] as u32).collect())
    }

    fn send_registry_request(&mut self, shard: ShardId, request: RegistryRequest) {
        self.send_request(OPERATOR_ACCOUNT, shard, &PeerRequest::Registry(request), None);
    }

    fn scan_registry_page(&mut self, call: &Call<'_>, position: Position) -> MethodResult {
        let (entries, next) = self.read_entries(position)?;
        if let Stage::Vats | Stage::Homes | Stage::Publications = position.stage {
            let request = RegistryRequest::Insert(self.services.shard, entries, next);
            return self.forward_call(call, ShardId::ROOT, &PeerRequest::Registry(request));
        }
        let mut entries_by_shard: BTreeMap<ShardId, Vec<Entry>> = BTreeMap::new();
        entries.into_iter().for_each(|entry| entries_by_shard.entry(entry.get_shard()).or_default().push(entry));
        for (shard, entries) in entries_by_shard {
            self.send_registry_request(shard, RegistryRequest::Check(entries));
        }
        Ok(create_cursor_reply(next))
    }

    /// Returns the entries of the page at `position`, and the position of the next.
    fn read_entries(&mut self, position: Position) -> Result<(Vec<Entry>, Option<Position>), StateError> {
        let Position { stage, key_parts } = position;
        let (table, scope, next_stage): (_, &[u64], _) = match stage {
            Stage::ListedPaths => (DIRECTORY, &[0], Some(Stage::ListedAccounts)),
            Stage::ListedAccounts => (ACCOUNT_NAMES, &[0], Some(Stage::ListedLedgers)),
            Stage::ListedLedgers => (LEDGERS, &[0], Some(Stage::Vats)),
            Stage::Vats => return self.read_ledger_vats(VatId(key_parts[0]), VatId(key_parts[1])),
            Stage::Homes => (ACCOUNTS, &[], Some(Stage::Publications)),
            Stage::Publications => (PUBLISHED_REFERENCES, &[], None),
        };
        let range = StateKey::new(table, key_parts)..=*StateKey::get_prefix_range(table, scope).end();
        let records = self.services.overlay.scan_bytes(self.context.state, range, PAGE_RECORD_COUNT + 1)?;
        let mut entries = Vec::new();
        for (key, encoded) in records.iter().take(PAGE_RECORD_COUNT) {
            entries.extend(self.decode_entry(*key, encoded)?);
        }
        let next = records.get(PAGE_RECORD_COUNT).map(|(key, _)| Position { stage, key_parts: key.parts });
        if next.is_none() && table == LEDGERS {
            self.services.overlay.put_record(COMPLETE_INDEX_KEY, &());
        }
        Ok((entries, next.or(next_stage.map(Position::from_stage))))
    }

    /// Before the first vat, it has the ledger service check the homes of its ledgers from `first_ledger` on.
    fn read_ledger_vats(
        &mut self,
        start: VatId,
        first_ledger: VatId,
    ) -> Result<(Vec<Entry>, Option<Position>), StateError> {
        if start == VatId(0)
            && self.services.router.is_ledger_native
            && let Some(ledger) = self
                .services
                .call_ledger(self.context, |service, host| service.check_homes(first_ledger, PAGE_RECORD_COUNT, host))?
        {
            return Ok((Vec::new(), Some(Position { stage: Stage::Vats, key_parts: [0, ledger.0, 0] })));
        }
        let vats = self.services.vats.list_vats(start, PAGE_VAT_COUNT + 1, &mut self.context.as_vat_context())?;
        let next = vats.get(PAGE_VAT_COUNT).map(|(vat, _)| Position { stage: Stage::Vats, key_parts: [vat.0, 0, 0] });
        let entries = vats
            .into_iter()
            .take(PAGE_VAT_COUNT)
            .filter(|(vat, description)| vat.role() == Some(Role::Ledger) && description.state != "starting")
            .map(|(vat, description)| Entry::Ledger(vat, description.account));
        Ok((entries.collect(), next.or(Some(Position::from_stage(Stage::Homes)))))
    }

    fn decode_entry(&mut self, key: StateKey, encoded: &[u8]) -> Result<Option<Entry>, StateError> {
        let account = AccountId(key.parts[0]);
        Ok(match key.table {
            DIRECTORY => {
                let NamedReference { name: path, reference } = decode_value(encoded)?;
                let Some((account_name, name)) = path.split_once('/') else { return Ok(None) };
                let entry = NamedReference { name: name.to_owned(), reference };
                self.find_named_account(account_name)?.map(|owner| Entry::Path(owner, entry))
            }
            ACCOUNT_NAMES => Some(Entry::Account(decode_value(encoded)?)),
            LEDGERS => {
                let (vat, account): (VatId, _) = decode_value(encoded)?;
                self.index_ledger(vat, key);
                Some(Entry::Ledger(vat, account))
            }
            ACCOUNTS if key == create_key(ACCOUNTS, account.0) => self.find_home(account)?.map(Entry::Account),
            PUBLISHED_REFERENCES => {
                let entry = decode_value(encoded)?;
                self.find_home(account)?.map(|owner| Entry::Path(owner, entry))
            }
            _ => None,
        })
    }

    fn find_home(&mut self, account: AccountId) -> Result<Option<NamedAccount>, StateError> {
        let record = self.read_record::<AccountRecord>(create_key(ACCOUNTS, account.0))?;
        Ok(record.filter(|_| account != OPERATOR_ACCOUNT).map(|record| NamedAccount { account, name: record.name }))
    }

    /// Returns whether this shard has the ledger, the home or the publication that `entry` lists.
    fn has_entry(&mut self, entry: &Entry) -> Result<bool, StateError> {
        Ok(match entry {
            Entry::Ledger(vat, _) => self.services.vats.describe(*vat, &mut self.context.as_vat_context())?.is_some(),
            Entry::Account(owner) => self.find_home(owner.account)?.as_ref() == Some(owner),
            Entry::Path(owner, entry) => {
                self.find_home(owner.account)?.as_ref() == Some(owner)
                    && self.has_record(create_name_key(PUBLISHED_REFERENCES, owner.account.0, &entry.name))?
            }
        })
    }

    /// Returns whether the root shard gives the name of `owner` to its id.
    fn is_listed(&mut self, owner: &NamedAccount) -> Result<bool, StateError> {
        Ok(self.find_named_account(&owner.name)?.as_ref() == Some(owner))
    }

    fn remove_entry(&mut self, entry: Entry) -> Result<(), Failure> {
        match entry {
            Entry::Ledger(vat, _) => self.unlist_ledger(vat)?,
            Entry::Account(owner) if self.is_listed(&owner)? => {
                self.services.overlay.delete(create_name_key(ACCOUNT_NAMES, 0, &owner.name));
            }
            Entry::Path(owner, entry) if self.is_listed(&owner)? => {
                self.remove_directory_entry(&format!("{}/{}", owner.name, entry.name))?;
            }
            _ => {}
        }
        Ok(())
    }

    fn complete_ledger_index(&mut self) -> Result<(), StateError> {
        let mut position = Some(Position::from_stage(Stage::ListedLedgers));
        while let Some(start) = position
            && !self.has_record(COMPLETE_INDEX_KEY)?
        {
            position = self.read_entries(start)?.1;
        }
        Ok(())
    }

    fn insert_entry(&mut self, entry: Entry) -> Result<(), Failure> {
        match entry {
            Entry::Ledger(vat, account) => {
                self.complete_ledger_index()?;
                self.include_partition(vat)?;
                if vat == vat.get_ledger_vat() {
                    self.register_ledger(vat, account)?;
                }
            }
            Entry::Account(owner) => self.restore_account_name(&owner)?,
            Entry::Path(owner, NamedReference { name, reference }) if self.is_listed(&owner)? => {
                self.insert_directory_entry(NamedReference { name: format!("{}/{name}", owner.name), reference })?;
            }
            Entry::Path(..) => {}
        }
        Ok(())
    }
}

/// Makes the root shard list `vat`, which version 0.2.0 may have started without doing so, with `account`.
pub fn register_converted_ledger(services: &mut Services, vat: VatId, account: AccountId) {
    let (shard, next) = (services.shard, Some(Position::from_stage(Stage::Vats)));
    let request = PeerRequest::Registry(RegistryRequest::Insert(shard, vec![Entry::Ledger(vat, account)], next));
    let caller = Caller { account: OPERATOR_ACCOUNT, reply: None };
    services.router.send(create_request_message(shard, caller, ShardId::ROOT, &request));
}

fn create_cursor_reply(next: Option<Position>) -> Outcome {
    Outcome::Reply(Value::from_data(next.map(|position| hex::encode(encode_value(&position)))))
}

/// Reconciles one page, and returns the cursor of the next. The root shard's pages start the checks of all its entries.
/// Those that name another shard have ended once that shard has answered a later call.
pub fn reconcile_registry(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (shard, position): (ShardId, Option<Position>) = call.decode_arguments()?;
    if shard != ShardId::ROOT && !objects.has_record(COMPLETE_INDEX_KEY)? {
        return Err(Failure::new_invalid_argument(format!("reconcile shard {} before shard {shard}", ShardId::ROOT)));
    }
    let first_position = Position::from_stage(if shard == ShardId::ROOT { Stage::ListedPaths } else { Stage::Vats });
    objects.forward_call(call, shard, &PeerRequest::Registry(RegistryRequest::Scan(position.unwrap_or(first_position))))
}

/// Returns the shards whose ledgers, accounts and paths the lists may lack.
pub fn list_stale_shards(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let () = call.decode_arguments()?;
    Ok(Outcome::Reply(Value::from_data(objects.read_stale_shards()?)))
}
