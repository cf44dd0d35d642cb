//! The 32 bytes that hold a purse or a spending facet, and the only function that changes them.

use kenvat_interface::PurseId;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::Host;

use super::Store;
use super::ids::GENERATION_SHIFT;
use super::pages::{ROW_BYTES, RowAddress};
use crate::ids::{Epoch, PurseKey, create_local_id, is_local_purse};

const KIND_MASK: u8 = 3;
pub const HAS_LISTENER: u8 = 1 << 2;
/// Set when a hold of the purse is archived. It stays set, so it only tells when no read of the archive is needed.
pub const MAY_HAVE_ARCHIVED_HOLDS: u8 = 1 << 3;
pub const IS_UNAPPROVED: u8 = 1 << 4;
pub const HAS_JOURNAL_ENTRIES: u8 = 1 << 5;
pub const IS_FROZEN: u8 = 1 << 6;
/// Only a spending facet has it, and none has [`HAS_LISTENER`].
pub const HAS_FACET_TERMS: u8 = HAS_LISTENER;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RowKind {
    #[default]
    Free,
    UnitPurse,
    ItemPurse,
    SpendingFacet,
}

/// A row that was never written is all zeros, which is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Row {
    /// By `kind`: the index of the next free row, the balance, the number of item chunks, or the remaining limit.
    pub value: u64,
    /// The account of a purse, or the purse id of a spending facet.
    pub parent: u64,
    /// The [`PurseKey::vat`] of the purse, also in its spending facets.
    pub vat: VatId,
    /// In a free row, the lowest generation that its next use may have.
    pub generation: u32,
    /// In a spending facet, the epoch of its purse when it was created.
    pub epoch: Epoch,
    pub kind: RowKind,
    pub flags: u8,
    /// The shard's count of id epochs when the row was last allocated.
    pub id_epoch_count: u8,
}

impl Row {
    #[inline]
    pub fn decode(bytes: &[u8; ROW_BYTES]) -> Self {
        let [value, parent, vat, rest] = std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        let (kinds, flags) =
            ([RowKind::Free, RowKind::UnitPurse, RowKind::ItemPurse, RowKind::SpendingFacet], (rest >> 48) as u8);
        Self {
            value,
            parent,
            vat: VatId(vat),
            generation: rest as u32,
            epoch: (rest >> 32) as Epoch,
            kind: kinds[usize::from(flags & KIND_MASK)],
            flags: flags & !KIND_MASK,
            id_epoch_count: (rest >> 56) as u8,
        }
    }

    #[inline]
    fn encode(&self) -> [u8; ROW_BYTES] {
        let rest = u64::from(self.generation)
            | u64::from(self.epoch) << 32
            | u64::from(self.flags | self.kind as u8) << 48
            | u64::from(self.id_epoch_count) << 56;
        let mut bytes = [0; ROW_BYTES];
        bytes.copy_from_slice([self.value, self.parent, self.vat.0, rest].map(u64::to_le_bytes).as_flattened());
        bytes
    }

    #[inline]
    pub fn is_purse(&self) -> bool {
        matches!(self.kind, RowKind::UnitPurse | RowKind::ItemPurse)
    }

    #[inline]
    pub fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Returns the account of a purse.
    #[inline]
    pub fn account(&self) -> AccountId {
        AccountId(self.parent)
    }

    /// Returns the purse of a spending facet.
    #[inline]
    pub fn get_facet_purse(&self) -> PurseKey {
        PurseKey::new(self.vat, self.parent)
    }

    /// Returns the key of this row's purse or spending facet, if the row is at `address` on `shard`.
    #[inline]
    pub fn get_key(&self, address: RowAddress, shard: ShardId) -> PurseKey {
        let id: PurseId = match address.is_local() {
            true => create_local_id(shard, self.generation, address.row_index),
            false => u64::from(self.generation) << GENERATION_SHIFT | u64::from(address.row_index),
        };
        PurseKey::new(if is_local_purse(id) { self.vat.get_ledger_vat() } else { self.vat }, id)
    }
}

impl Store {
    /// Starts to load the rows of those `purses` that are on this shard.
    #[inline]
    pub fn prefetch_purses(&self, purses: &[PurseKey]) {
        purses
            .iter()
            .filter(|purse| purse.shard() == self.shard)
            .for_each(|&purse| self.pages.prefetch_row(purse.into()));
    }

    #[inline]
    pub(super) fn read_row(&mut self, address: RowAddress, host: &mut dyn Host) -> Result<Row, StateError> {
        Ok(Row::decode(&self.pages.read_row(address, host)?))
    }

    #[inline]
    pub(super) fn write_row(&mut self, address: RowAddress, row: &Row, host: &mut dyn Host) -> Result<(), StateError> {
        if let Some(scan) = &mut self.totals_scan {
            scan.count_page_once(address.get_page_key(), self.pages.read_page(address.get_page_key(), host)?);
        }
        self.pages.write_row(address, &row.encode(), host)
    }

    /// Returns the row of `key`, unless that is closed or belongs to another shard.
    #[inline]
    pub(super) fn find_row(&mut self, key: PurseKey, host: &mut dyn Host) -> Result<Option<Row>, StateError> {
        let (address, shard) = (RowAddress::from(key), self.shard);
        let row = self.read_row(address, host)?;
        Ok((row.kind != RowKind::Free && row.get_key(address, shard) == key).then_some(row))
    }

    #[inline]
    pub(super) fn find_purse_row(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<Option<Row>, StateError> {
        Ok(self.find_row(purse, host)?.filter(Row::is_purse))
    }

    #[inline]
    pub(super) fn find_facet_row(&mut self, facet: PurseKey, host: &mut dyn Host) -> Result<Option<Row>, StateError> {
        Ok(self.find_row(facet, host)?.filter(|row| row.kind == RowKind::SpendingFacet))
    }

    /// Returns the row of a purse that the caller has resolved, or that a hold or a reservation keeps open.
    #[inline]
    pub(super) fn get_purse_row(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<Row, StateError> {
        let create_error = || StateError(format!("purse {} of vat {} is not open", purse.id, purse.vat));
        self.find_purse_row(purse, host)?.ok_or_else(create_error)
    }
}
