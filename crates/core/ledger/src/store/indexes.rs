//! The purses of an account, and those of a ledger.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kenvat_interface::{PurseId, PurseInfo};
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{LEDGER_PAGES, PURSES_BY_OWNER};
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::Host;

use super::Store;
use super::ids::GENERATION_SHIFT;
use super::pages::{ROWS_PER_PAGE, RowAddress};
use super::purses::Purse;
use super::records::get_range_from;
use super::rows::{IS_UNAPPROVED, Row, RowKind};
use crate::PursePosition;
use crate::ids::Owner;
use crate::ids::{Epoch, PurseKey};

/// The pages that one call of [`Store::list_purses`] reads.
const MAX_LISTED_PAGE_COUNT: usize = 32;

/// A purse or a spending facet of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnedPurse {
    pub key: PurseKey,
    /// The current epoch of a purse.
    pub epoch: Epoch,
    /// The purse of a spending facet.
    pub facet_of: Option<PurseKey>,
    pub is_approved: bool,
}

fn get_owner_key(ledger: VatId, account: AccountId, id: PurseId) -> StateKey {
    StateKey::new(PURSES_BY_OWNER, [account.0, ledger.0, id])
}

/// Returns the vat and the token in the entry `value` of `ledger`. Most entries have the ledger's vat and no token, and are empty.
fn decode_owner_entry(ledger: VatId, value: &[u8]) -> Result<(VatId, u64), StateError> {
    Ok(if value.is_empty() { (ledger, 0) } else { decode_value(value)? })
}

/// Returns the position of `id` among the purses of its vat on a shard. Fixed rows precede local ones.
fn get_position(id: PurseId) -> u32 {
    (id % (1 << GENERATION_SHIFT)) as u32
}

fn get_page_marker_key(vat: VatId, position: u32) -> StateKey {
    StateKey::new(LEDGER_PAGES, [vat.0, (position / ROWS_PER_PAGE).into(), 0])
}

fn is_listed_purse(row: &Row, vat: VatId) -> bool {
    row.is_purse() && row.vat == vat
}

impl Store {
    /// Returns whether the page of `key` has a purse of its vat that [`Self::list_purses`] returns.
    fn has_listed_purse(&mut self, key: PurseKey, host: &mut dyn Host) -> Result<bool, StateError> {
        let page_key = RowAddress::from(key).get_page_key();
        let mut rows = page_key.iterate_rows(self.pages.read_page(page_key, host)?);
        Ok(rows.any(|(_, bytes)| is_listed_purse(&Row::decode(bytes), key.vat)))
    }

    /// Must precede the write of `row`.
    pub(super) fn insert_index_entries(
        &mut self,
        key: PurseKey,
        row: &Row,
        owner: Owner,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let entry = (key.vat, owner.token);
        let value = if entry == (key.ledger(), 0) { Bytes::new() } else { encode_value(&entry).into() };
        host.put_value(get_owner_key(key.ledger(), owner.account, key.id), value);
        if row.is_purse() && !self.has_listed_purse(key, host)? {
            host.put_value(get_page_marker_key(key.vat, get_position(key.id)), Bytes::new());
        }
        Ok(())
    }

    /// Must follow the freeing of `row`. Returns the owner that was charged for it.
    pub(super) fn remove_index_entries(
        &mut self,
        key: PurseKey,
        row: &Row,
        account: AccountId,
        host: &mut dyn Host,
    ) -> Result<Owner, StateError> {
        let owner_key = get_owner_key(key.ledger(), account, key.id);
        let (_, token) = decode_owner_entry(key.ledger(), &host.read_value(owner_key)?.unwrap_or_default())?;
        host.delete_value(owner_key);
        if row.is_purse() && !self.has_listed_purse(key, host)? {
            host.delete_value(get_page_marker_key(key.vat, get_position(key.id)));
        }
        Ok(Owner { account, token })
    }

    /// Returns at most `limit` purses and spending facets that `account` has in `ledger` on this shard, by id from `first_id` on,
    /// and the position at which to continue. The result can be short, or empty.
    pub fn list_account_purses(
        &mut self,
        ledger: VatId,
        account: AccountId,
        first_id: PurseId,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<(Vec<OwnedPurse>, Option<PursePosition>), StateError> {
        self.read_owner_entries(get_range_from(get_owner_key(ledger, account, first_id), 2), limit, host)
    }

    /// As [`Self::list_account_purses`] for all ledgers, by ledger and id from `first` on.
    pub fn list_all_account_purses(
        &mut self,
        account: AccountId,
        first: (VatId, PurseId),
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<(Vec<OwnedPurse>, Option<PursePosition>), StateError> {
        self.read_owner_entries(get_range_from(get_owner_key(first.0, account, first.1), 1), limit, host)
    }

    fn read_owner_entries(
        &mut self,
        range: RangeInclusive<StateKey>,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<(Vec<OwnedPurse>, Option<PursePosition>), StateError> {
        let page = host.scan_page(range, limit)?;
        let describe_entry = |(owner_key, value): (StateKey, Bytes)| {
            let ledger = VatId(owner_key.parts[1]);
            let key = PurseKey::new(decode_owner_entry(ledger, &value)?.0, owner_key.parts[2]);
            let create_error = || StateError(format!("the owner index has closed purse {} of vat {}", key.id, key.vat));
            let row = self.find_row(key, host)?.ok_or_else(create_error)?;
            let facet_of = (row.kind == RowKind::SpendingFacet).then(|| row.get_facet_purse());
            Ok(OwnedPurse { key, epoch: row.epoch, facet_of, is_approved: !row.has_flag(IS_UNAPPROVED) })
        };
        let purses = page.entries.into_iter().map(describe_entry).collect::<Result<_, StateError>>()?;
        Ok((purses, page.next_key.map(|key| (VatId(key.parts[1]), key.parts[2]))))
    }

    /// Returns at most `limit` purses with `start.vat` on this shard, from the row of `start.id` on, and the next such id.
    ///
    /// Fixed rows precede local ones, and only the kind and the row index of an id count. The result can be short, or empty.
    pub fn list_purses(
        &mut self,
        start: PurseKey,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<(Vec<PurseInfo>, Option<PurseId>), StateError> {
        let (vat, start_position, mut purses) = (start.vat, get_position(start.id), Vec::new());
        let range = get_range_from(get_page_marker_key(vat, start_position), 1);
        for (index, (marker_key, _)) in host.scan_values(range, MAX_LISTED_PAGE_COUNT + 1)?.into_iter().enumerate() {
            let first_id = marker_key.parts[1] * u64::from(ROWS_PER_PAGE);
            if index == MAX_LISTED_PAGE_COUNT {
                return Ok((purses, Some(first_id)));
            }
            let page_key = RowAddress::from(PurseKey::new(vat, first_id)).get_page_key();
            for (address, bytes) in page_key.iterate_rows(self.pages.read_page(page_key, host)?) {
                let row = Row::decode(bytes);
                let id = row.get_key(address, self.shard).id;
                if is_listed_purse(&row, vat) && get_position(id) >= start_position {
                    if purses.len() == limit {
                        return Ok((purses, Some(get_position(id).into())));
                    }
                    let Purse { unit_balance: balance, is_frozen, .. } = row.into();
                    purses.push(PurseInfo {
                        purse: id,
                        account: row.parent,
                        balance,
                        is_frozen: is_frozen.then_some(true),
                    });
                }
            }
        }
        Ok((purses, None))
    }
}
