//! Creating, resolving, revoking and closing purses and spending facets.

use kenvat_interface::Supply;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{FACET_ACCOUNTS, OVERFLOW_PURSES, PURSE_LISTENERS};
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::{AccountStatus, Failure, Host};

use super::Store;
use super::allocation::count_account_rows;
use super::facet_terms::{FACET_TERMS_BYTES, get_terms_key, read_allowance, resolve_period};
use super::failures::{create_closed_refusal, create_revoked_refusal, require};
use super::ids::Access;
use super::import::FixedPurse;
use super::items::CHUNK_BYTES;
use super::records::{put_record, read_record};
use super::revocations::{delete_revocations, record_revocation};
use super::rows::{HAS_FACET_TERMS, HAS_JOURNAL_ENTRIES, HAS_LISTENER, IS_FROZEN, IS_UNAPPROVED, Row, RowKind};
use crate::ids::Owner;
use crate::ids::{
    Epoch, MAX_FIXED_EPOCH, MAX_LOCAL_EPOCH, MAX_REVOCABLE_FIXED_PURSE, PurseKey, TREASURY, is_local_purse,
};

/// What a row and its entry in the owner index are charged.
const PURSE_BYTES: u64 = 64;
/// What the key of a listener is charged.
const LISTENER_KEY_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Purse {
    pub account: AccountId,
    pub epoch: Epoch,
    /// `None` in a ledger of items.
    pub unit_balance: Option<u64>,
    pub has_listener: bool,
    /// See [`NewPurse::is_approved`].
    pub is_approved: bool,
    pub has_journal_entries: bool,
    pub is_frozen: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpendingFacet {
    pub purse: PurseKey,
    /// The epoch of `purse` when the facet was created.
    pub epoch: Epoch,
    pub remaining_count: u64,
}

/// What the id and the row of a new purse depend on.
#[derive(Clone, Copy, Debug)]
pub struct NewPurse {
    pub ledger: VatId,
    pub is_fungible: bool,
    pub partition: u32,
    pub partition_count: u32,
    /// False for a purse that takes a payout before the policy has approved it. No reference resolves to it until then.
    pub is_approved: bool,
}

impl From<Row> for Purse {
    #[inline]
    fn from(row: Row) -> Self {
        Self {
            account: row.account(),
            epoch: row.epoch,
            unit_balance: (row.kind == RowKind::UnitPurse).then_some(row.value),
            has_listener: row.has_flag(HAS_LISTENER),
            is_approved: !row.has_flag(IS_UNAPPROVED),
            has_journal_entries: row.has_flag(HAS_JOURNAL_ENTRIES),
            is_frozen: row.has_flag(IS_FROZEN),
        }
    }
}

pub(super) fn get_purse_kind(is_fungible: bool) -> RowKind {
    if is_fungible { RowKind::UnitPurse } else { RowKind::ItemPurse }
}

/// A purse of items also pays for its first chunk, so that a swap of items usually changes no usage.
pub(super) fn get_row_bytes(kind: RowKind) -> u64 {
    if kind == RowKind::ItemPurse { PURSE_BYTES + CHUNK_BYTES } else { PURSE_BYTES }
}

pub(super) fn get_overflow_key(ledger: VatId, account: AccountId) -> StateKey {
    StateKey::new(OVERFLOW_PURSES, [ledger.0, account.0, 0])
}

impl Store {
    /// Creates purse 0 of a new ledger, with its whole supply.
    pub fn create_treasury(
        &mut self,
        ledger: VatId,
        supply: Supply,
        account: AccountId,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let key = PurseKey::new(ledger, TREASURY);
        let unit_balance = if let Supply::Units(unit_count) = supply { Some(unit_count) } else { None };
        self.import_purse(FixedPurse { key, account, epoch: 0, unit_balance }, host)?;
        if let Supply::Items(range) = supply { self.import_items(key, &[range], host) } else { Ok(()) }
    }

    /// Succeeds if `owner` can have one more purse or spending facet of `ledger` on this shard.
    pub fn check_purse_quota(&mut self, ledger: VatId, owner: Owner, host: &mut dyn Host) -> Result<(), Failure> {
        // The deletion of an account visits each shard once, so no purse may follow it.
        if let status @ AccountStatus::Deleted { .. } = host.get_account_status(owner.account)? {
            status.check_enabled(owner.account)?;
        }
        let quotas = host.get_quotas(owner.account)?;
        owner.check_bytes_against(PURSE_BYTES, quotas.max_shard_ledger_bytes, host)?;
        owner.check_ledger_quota((ledger, "purses"), (1, quotas.max_purses), |scope| {
            Ok(scope.read_usage(ledger, host)?.purse_count)
        })?;
        let (has_row, account) = (self.has_free_row(owner.account, host)?, owner.account);
        require!(has_row, QuotaExceeded, "shard {} has no row left for a purse of account {account}", self.shard);
        Ok(())
    }

    pub fn create_purse(&mut self, new: NewPurse, owner: Owner, host: &mut dyn Host) -> Result<PurseKey, Failure> {
        self.check_purse_quota(new.ledger, owner, host)?;
        let (key, row) = self.allocate_purse(new, owner.account, host)?.expect("check_purse_quota has found a row");
        self.insert_owned_row(key, &row, owner, host)?;
        Ok(key)
    }

    fn allocate_purse(
        &mut self,
        new: NewPurse,
        account: AccountId,
        host: &mut dyn Host,
    ) -> Result<Option<(PurseKey, Row)>, StateError> {
        Ok(self.allocate_row((new.partition, new.partition_count), host)?.map(|(id, row)| {
            let flags = if new.is_approved { 0 } else { IS_UNAPPROVED };
            let row = Row { kind: get_purse_kind(new.is_fungible), parent: account.0, vat: new.ledger, flags, ..row };
            (PurseKey::new(new.ledger, id), row)
        }))
    }

    /// Writes the row of a new purse or spending facet, and charges and indexes it for `owner`.
    pub(super) fn insert_owned_row(
        &mut self,
        key: PurseKey,
        row: &Row,
        owner: Owner,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        if row.kind == RowKind::SpendingFacet {
            put_record(key.get_record_key(FACET_ACCOUNTS, 0), &owner.account, host);
        }
        self.insert_index_entries(key, row, owner, host)?;
        count_account_rows(owner.account, key.id, 1, host)?;
        self.write_row(key.into(), row, host)?;
        owner.charge_usage(key.ledger(), |usage| &mut usage.purse_count, (1, get_row_bytes(row.kind)), host)
    }

    /// Undoes [`Self::insert_owned_row`].
    pub(super) fn remove_owned_row(&mut self, key: PurseKey, row: &Row, host: &mut dyn Host) -> Result<(), StateError> {
        let mut account = row.account();
        if row.kind == RowKind::SpendingFacet {
            let account_key = key.get_record_key(FACET_ACCOUNTS, 0);
            let create_error = || StateError(format!("spending facet {} of vat {} has no account", key.id, key.vat));
            account = read_record(account_key, host)?.ok_or_else(create_error)?;
            host.delete_value(account_key);
        }
        self.free_row(key.into(), row, host)?;
        count_account_rows(account, key.id, -1, host)?;
        let owner = self.remove_index_entries(key, row, account, host)?;
        if row.kind == RowKind::SpendingFacet && row.has_flag(HAS_FACET_TERMS) {
            host.delete_value(get_terms_key(key));
            owner.charge_bytes(-FACET_TERMS_BYTES.cast_signed(), host)?;
        }
        owner.charge_usage(key.ledger(), |usage| &mut usage.purse_count, (-1, get_row_bytes(row.kind)), host)
    }

    /// Returns `None` if `purse` is closed, is a spending facet, or belongs to another shard.
    #[inline]
    pub fn find_purse(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<Option<Purse>, StateError> {
        Ok(self.find_purse_row(purse, host)?.map(Purse::from))
    }

    /// Returns the purse that a reference of `epoch` names.
    #[inline]
    pub fn resolve_purse(&mut self, purse: PurseKey, epoch: Epoch, host: &mut dyn Host) -> Result<Purse, Failure> {
        let purse =
            self.find_purse(purse, host)?.filter(|purse| purse.is_approved).ok_or_else(create_closed_refusal)?;
        if purse.epoch == epoch { Ok(purse) } else { Err(create_revoked_refusal().into()) }
    }

    pub fn set_purse_frozen(
        &mut self,
        purse: PurseKey,
        is_frozen: bool,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let row = self.get_purse_row(purse, host)?;
        let flags = if is_frozen { row.flags | IS_FROZEN } else { row.flags & !IS_FROZEN };
        self.write_row(purse.into(), &Row { flags, ..row }, host)
    }

    /// Closes an empty purse without holds. The caller must have checked that it has no reservation.
    pub fn close_purse(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<(), Failure> {
        let row = self.find_purse_row(purse, host)?.ok_or_else(create_closed_refusal)?;
        require!(purse.id != TREASURY, Forbidden, "the treasury cannot be closed");
        require!(row.value == 0, Forbidden, "the purse is not empty");
        let has_holds = self.has_holds(purse, host)?;
        require!(!has_holds, Forbidden, "the purse has open offers or pending operations");

        self.keep_final_epoch(purse, row.epoch, row.account(), host)?;
        delete_revocations(purse, row.epoch, host);
        delete_listener(purse, &row, host)?;
        Ok(self.remove_owned_row(purse, &row, host)?)
    }

    /// Starts a new epoch of `purse`, and returns it. The listener goes, because the holder of a revoked reference may have set it.
    ///
    /// Revoking a mint must not fail, so its treasury can cycle through the epochs after [`MAX_FIXED_EPOCH`], which no reference has.
    pub fn revoke_purse(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<Epoch, Failure> {
        let row = self.find_purse_row(purse, host)?.ok_or_else(create_closed_refusal)?;
        let has_epoch = match purse.id {
            TREASURY => true,
            id if is_local_purse(id) => row.epoch < MAX_LOCAL_EPOCH,
            id => row.epoch < MAX_FIXED_EPOCH && id <= MAX_REVOCABLE_FIXED_PURSE,
        };
        require!(
            has_epoch,
            LimitExceeded,
            "purse {} cannot be revoked any more; move its funds to a new purse",
            purse.id
        );
        delete_listener(purse, &row, host)?;
        let epoch = row.epoch.checked_add(1).unwrap_or(MAX_FIXED_EPOCH + 1);
        record_revocation(purse, epoch, host)?;
        self.write_row(purse.into(), &Row { epoch, flags: row.flags & !HAS_LISTENER, ..row }, host)?;
        Ok(epoch)
    }

    /// Returns the key of a new spending facet, which has a local id in the partition of `purse`.
    pub fn create_spending_facet(
        &mut self,
        purse: PurseKey,
        limit: u64,
        partition: u32,
        partition_count: u32,
        owner: Owner,
        host: &mut dyn Host,
    ) -> Result<PurseKey, Failure> {
        let epoch = self.get_purse_row(purse, host)?.epoch;
        self.check_purse_quota(purse.ledger(), owner, host)?;
        let (id, row) =
            self.allocate_row((partition, partition_count), host)?.expect("check_purse_quota has found a row");
        let row = Row { kind: RowKind::SpendingFacet, value: limit, parent: purse.id, vat: purse.vat, epoch, ..row };
        self.insert_owned_row(purse.with_id(id), &row, owner, host)?;
        Ok(purse.with_id(id))
    }

    /// Returns an open spending facet, whose purse may be closed or revoked.
    #[inline]
    pub fn find_spending_facet(
        &mut self,
        facet: PurseKey,
        host: &mut dyn Host,
    ) -> Result<Option<SpendingFacet>, StateError> {
        let Some(row) = self.find_facet_row(facet, host)? else { return Ok(None) };
        let (_, remaining_count) = read_allowance((facet, &row), host)?;
        Ok(Some(SpendingFacet { purse: row.get_facet_purse(), epoch: row.epoch, remaining_count }))
    }

    #[inline]
    pub fn resolve_spending_facet(&mut self, facet: PurseKey, host: &mut dyn Host) -> Result<(Access, Purse), Failure> {
        let row = self.find_facet_row(facet, host)?.ok_or_else(create_closed_refusal)?;
        let (purse, period_index) = (row.get_facet_purse(), resolve_period((facet, &row), host)?);
        Ok((
            Access { purse, spending_facet: Some(facet.id), period_index },
            self.resolve_purse(purse, row.epoch, host)?,
        ))
    }

    /// Frees a spending facet, also one whose purse is closed or revoked.
    pub fn close_spending_facet(&mut self, facet: PurseKey, host: &mut dyn Host) -> Result<(), Failure> {
        let row = self.find_facet_row(facet, host)?.ok_or_else(create_closed_refusal)?;
        Ok(self.remove_owned_row(facet, &row, host)?)
    }

    /// Replaces the listener of `purse`. `owner` is charged for the new one.
    pub fn set_listener(
        &mut self,
        purse: PurseKey,
        listener: Option<&ObjectReference>,
        owner: Owner,
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        if let Some(listener) = listener {
            owner.check_bytes(get_listener_bytes(&encode_value(&(owner, listener))), host)?;
        }
        Ok(self.replace_listener(purse, listener, owner, host)?)
    }

    /// Like [`Self::set_listener`], without a check of the quota.
    pub fn replace_listener(
        &mut self,
        purse: PurseKey,
        listener: Option<&ObjectReference>,
        owner: Owner,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let mut row = self.get_purse_row(purse, host)?;
        delete_listener(purse, &row, host)?;
        row.flags &= !HAS_LISTENER;
        if let Some(listener) = listener {
            let record = encode_value(&(owner, listener));
            owner.charge_bytes(get_listener_bytes(&record) as i64, host)?;
            host.put_value(purse.get_record_key(PURSE_LISTENERS, 0), record.into());
            row.flags |= HAS_LISTENER;
        }
        self.write_row(purse.into(), &row, host)
    }

    pub fn read_listener(
        &mut self,
        purse: PurseKey,
        host: &mut dyn Host,
    ) -> Result<Option<ObjectReference>, StateError> {
        if !self.get_purse_row(purse, host)?.has_flag(HAS_LISTENER) {
            return Ok(None);
        }
        let record = read_record::<(Owner, ObjectReference)>(purse.get_record_key(PURSE_LISTENERS, 0), host)?;
        Ok(record.map(|(_, listener)| listener))
    }

    /// Returns the one purse by which `account` can exceed its quota in `new.ledger`, which it creates if there is none. It takes
    /// the payouts to unusable destinations. Returns `None` if the shard has used all of its rows, including the reserved ones.
    pub fn open_overflow_purse(
        &mut self,
        new: NewPurse,
        account: AccountId,
        host: &mut dyn Host,
    ) -> Result<Option<PurseKey>, StateError> {
        // The record stays when its purse is closed.
        let overflow_key = get_overflow_key(new.ledger, account);
        if let Some(purse) = read_record(overflow_key, host)?
            && self.find_purse_row(purse, host)?.is_some()
        {
            return Ok(Some(purse));
        }
        let Some((purse, row)) = self.allocate_purse(new, account, host)? else { return Ok(None) };
        put_record(overflow_key, &purse, host);
        self.insert_owned_row(purse, &row, account.into(), host)?;
        Ok(Some(purse))
    }

    /// Notes that the open `purse` has a journal entry, and returns it as it was before.
    pub fn mark_journal_entry(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<Purse, StateError> {
        let row = self.get_purse_row(purse, host)?;
        if !row.has_flag(HAS_JOURNAL_ENTRIES) {
            self.write_row(purse.into(), &Row { flags: row.flags | HAS_JOURNAL_ENTRIES, ..row }, host)?;
        }
        Ok(row.into())
    }

    /// Lets references resolve to `purse`, if it is open.
    pub fn approve_purse(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<(), StateError> {
        let Some(row) = self.find_purse_row(purse, host)? else { return Ok(()) };
        self.write_row(purse.into(), &Row { flags: row.flags & !IS_UNAPPROVED, ..row }, host)
    }
}

fn get_listener_bytes(record: &[u8]) -> u64 {
    (LISTENER_KEY_BYTES + record.len()) as u64
}

/// Deletes the record of the listener that `row` may have. The caller clears [`HAS_LISTENER`].
fn delete_listener(purse: PurseKey, row: &Row, host: &mut dyn Host) -> Result<(), StateError> {
    let key = purse.get_record_key(PURSE_LISTENERS, 0);
    if row.has_flag(HAS_LISTENER)
        && let Some(record) = host.read_value(key)?
    {
        host.delete_value(key);
        decode_value::<Owner>(&record)?.charge_bytes(-(get_listener_bytes(&record) as i64), host)?;
    }
    Ok(())
}
