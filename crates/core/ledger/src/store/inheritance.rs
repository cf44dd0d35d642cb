//! Gives a purse to another account.

use kenvat_protocol::AccountId;
use kenvat_protocol::state::StateError;
use kenvat_shard_state::Host;

use super::Store;
use super::allocation::count_account_rows;
use super::balances::{ISSUED_ITEM_BYTES, get_issued_count_key};
use super::items::CHUNK_BYTES;
use super::purses::get_row_bytes;
use super::records::read_record;
use super::rows::{Row, RowKind};
use crate::ids::{Owner, PurseKey, TREASURY};

impl Store {
    /// Makes `heir` the account of the open `purse`, and moves all that the purse is charged for. It checks no quota.
    pub fn reassign_purse(&mut self, purse: PurseKey, heir: AccountId, host: &mut dyn Host) -> Result<(), StateError> {
        let row = self.get_purse_row(purse, host)?;
        let old_owner = self.remove_index_entries(purse, &row, row.account(), host)?;
        old_owner.charge_usage(purse.ledger(), |usage| &mut usage.purse_count, (-1, get_row_bytes(row.kind)), host)?;
        count_account_rows(row.account(), purse.id, -1, host)?;
        self.insert_owned_row(purse, &Row { parent: heir.0, ..row }, heir.into(), host)?;
        if row.kind == RowKind::ItemPurse {
            let issued_count =
                if purse.id == TREASURY { read_record(get_issued_count_key(purse), host)? } else { None };
            let item_bytes = row.value.saturating_sub(1) * CHUNK_BYTES + issued_count.unwrap_or(0) * ISSUED_ITEM_BYTES;
            Owner::from(row.account()).charge_bytes(-item_bytes.cast_signed(), host)?;
            Owner::from(heir).charge_bytes(item_bytes.cast_signed(), host)?;
        }
        Ok(())
    }
}
