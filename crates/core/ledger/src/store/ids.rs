//! The parts of a [purse id](crate::ids) that locate its records.

use kenvat_interface::PurseId;
use kenvat_protocol::VatId;
use kenvat_protocol::state::StateKey;
use serde::{Deserialize, Serialize};

use crate::ids::{GENERATION_BITS, PurseKey, ROW_BITS, is_local_purse};

pub const ROW_COUNT: u32 = 1 << ROW_BITS;
pub const GENERATION_SHIFT: u32 = ROW_BITS + 1;
/// No local purse has it, so an id with it can stand for the start of a shard in a cursor.
pub const LIST_START_GENERATION: u32 = (1 << GENERATION_BITS) - 1;

/// A purse, and the spending facet through which it was reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub purse: PurseKey,
    pub spending_facet: Option<PurseId>,
    /// The period of the facet's limit that a debit counts against. A refund restores no other.
    pub period_index: u32,
}

#[inline]
pub const fn get_row_index(id: PurseId) -> u32 {
    id as u32 % ROW_COUNT
}

impl PurseKey {
    #[inline]
    pub const fn new(vat: VatId, id: PurseId) -> Self {
        Self { vat, id }
    }

    /// Returns the key of `id`, which is local or in the same partition as this purse.
    #[inline]
    pub const fn with_id(self, id: PurseId) -> Self {
        Self { id, vat: if is_local_purse(id) { self.ledger() } else { self.vat } }
    }

    /// Returns the key of this purse's record `index` in `table`.
    #[inline]
    pub const fn get_record_key(self, table: u8, index: u64) -> StateKey {
        StateKey::new(table, [self.vat.0, self.id, index])
    }
}

impl Access {
    #[inline]
    pub fn facet_key(self) -> Option<PurseKey> {
        self.spending_facet.map(|id| self.purse.with_id(id))
    }
}

impl From<PurseKey> for Access {
    #[inline]
    fn from(purse: PurseKey) -> Self {
        Self { purse, spending_facet: None, period_index: 0 }
    }
}
