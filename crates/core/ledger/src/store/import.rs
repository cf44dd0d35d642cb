//! Creates the records of a stored Wasm ledger, with their ids and beyond every quota. Owners are charged as for new records.
//!
//! Import a purse before its items, its listener and its holds, and a treasury before any metadata. Holds, listeners and metadata
//! need only [`Store::insert_hold`], [`Store::replace_listener`] and [`Store::insert_metadata`].

use kenvat_interface::ItemRange;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::Host;

use super::Store;
use super::balances::count_issued_items;
use super::ids::GENERATION_SHIFT;
use super::items::plan_insertion;
use super::purses::{SpendingFacet, get_overflow_key, get_purse_kind};
use super::records::put_record;
use super::rows::{Row, RowKind};
use crate::ids::{Epoch, PurseKey, TREASURY, is_local_purse};

/// A purse that keeps the id which a Wasm ledger has given it.
#[derive(Clone, Copy, Debug)]
pub struct FixedPurse {
    pub key: PurseKey,
    pub account: AccountId,
    pub epoch: Epoch,
    /// `None` in a ledger of items.
    pub unit_balance: Option<u64>,
}

impl Store {
    fn import_row(
        &mut self,
        key: PurseKey,
        row: Row,
        account: AccountId,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let create_error = |problem| StateError(format!("purse {} of vat {} {problem}", key.id, key.vat));
        let generation = u32::try_from(key.id >> GENERATION_SHIFT).ok().filter(|_| !is_local_purse(key.id));
        let generation = generation.ok_or_else(|| create_error("has no fixed id"))?;
        if self.read_row(key.into(), host)? != Row::default() {
            return Err(create_error("has a row that was already used"));
        }
        self.insert_owned_row(key, &Row { generation, vat: key.vat, ..row }, account.into(), host)
    }

    pub fn import_purse(&mut self, purse: FixedPurse, host: &mut dyn Host) -> Result<(), StateError> {
        let FixedPurse { key, account, epoch, unit_balance } = purse;
        let (kind, value) = (get_purse_kind(unit_balance.is_some()), unit_balance.unwrap_or(0));
        self.import_row(key, Row { kind, value, parent: account.0, epoch, ..Row::default() }, account, host)
    }

    /// Makes the empty purse `key`, which was just imported, a spending facet. Its purse is in the same partition, and may be closed.
    pub fn import_spending_facet(
        &mut self,
        key: PurseKey,
        facet: SpendingFacet,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let (SpendingFacet { purse, epoch, remaining_count }, old_row) = (facet, self.get_purse_row(key, host)?);
        self.remove_owned_row(key, &old_row, host)?;
        let row = Row { kind: RowKind::SpendingFacet, value: remaining_count, parent: purse.id, epoch, ..old_row };
        self.insert_owned_row(key, &row, old_row.account().into(), host)
    }

    /// Sets the epoch of `purse`, if it is open.
    pub fn import_epoch(&mut self, purse: PurseKey, epoch: Epoch, host: &mut dyn Host) -> Result<(), StateError> {
        let row = self.find_purse_row(purse, host)?;
        row.map_or(Ok(()), |row| self.write_row(purse.into(), &Row { epoch, ..row }, host))
    }

    /// Adds the ascending `ranges` to `purse`. Unlike a credit, it does not change the count of issued items.
    pub fn import_items(
        &mut self,
        purse: PurseKey,
        ranges: &[ItemRange],
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let row = self.get_purse_row(purse, host)?;
        if row.kind != RowKind::ItemPurse {
            return Err(StateError(format!("purse {} of vat {} has units, and gets items", purse.id, purse.vat)));
        }
        let changes = plan_insertion((purse, row.value), ranges.iter().copied(), &mut self.chunks, host)?;
        self.write_chunks((purse, &row), changes, host)
    }

    /// Adds to the number of items that are outside the treasury of `ledger`.
    pub fn import_issued_count(&mut self, ledger: VatId, count: u32, host: &mut dyn Host) -> Result<(), StateError> {
        let treasury = PurseKey::new(ledger, TREASURY);
        count_issued_items((treasury, &self.get_purse_row(treasury, host)?), count.into(), host)
    }

    /// Makes `purse` the overflow purse of `account`, in place of one that another partition on this shard has had.
    pub fn import_overflow_purse(&mut self, purse: PurseKey, account: AccountId, host: &mut dyn Host) {
        put_record(get_overflow_key(purse.ledger(), account), &purse, host);
    }
}
