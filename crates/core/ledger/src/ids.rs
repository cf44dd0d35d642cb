//! The object ids of a ledger, and the shard of each object. Finding that shard needs no lookup.
//!
//! A *fixed* purse is a treasury, or a purse that a Wasm ledger created. Its references name its partition's vat, on whose shard
//! it is. Every other purse is *local*: its references name the ledger, and its id contains its shard.
//!
//! | | Bits, from the highest |
//! |---|---|
//! | Id of a fixed purse | Generation, `0`, index (24) |
//! | Id of a local purse | Shard minus one (14), generation (14), `1`, row (24) |
//! | Object id of a fixed purse | `0` if its epoch is 0, and otherwise `10` and the epoch (14); then `8 + 4 * id + facet` |
//! | Object id of a local purse | `11`, epoch code (8), shard minus one (14), generation (14), row (24), facet (2) |

use kenvat_interface::PurseId;
use kenvat_protocol::abi::{FIRST_PURSE_OBJECT, MINT_FLAG, ROOT_OBJECT};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::{AccountId, Role, ShardId, VatId};
use serde::{Deserialize, Serialize};

/// The first purse of every ledger. It is on the ledger's *home*, the shard of the ledger's id.
pub const TREASURY: PurseId = 0;

pub const MAX_FIXED_EPOCH: Epoch = (1 << 14) - 1;
pub const MAX_LOCAL_EPOCH: Epoch = 254;
/// The last epochs of a purse, which only the deletion of its account can start. Otherwise an account could make itself undeletable.
const DELETION_EPOCH_COUNT: Epoch = 14;
pub const MAX_LOCAL_PURSE: PurseId = (1 << 53) - 1;
/// The object id of a fixed purse with a higher id has no space for an epoch.
pub const MAX_REVOCABLE_FIXED_PURSE: PurseId = ((1 << FIXED_EPOCH_SHIFT) - FIRST_PURSE_OBJECT) / FACET_COUNT - 1;

pub const ROW_BITS: u32 = 24;
pub const GENERATION_BITS: u32 = 14;
const LOCAL_PURSE_FLAG: PurseId = 1 << ROW_BITS;
const ROW_MASK: u64 = (1 << ROW_BITS) - 1;
const FACET_COUNT: u64 = 4;

const FIXED_EPOCH_FLAG: u64 = 1 << 63;
const FIXED_EPOCH_SHIFT: u32 = 48;
const LOCAL_OBJECT_FLAGS: u64 = 0b11 << 62;
const LOCAL_EPOCH_SHIFT: u32 = 54;
/// The code of epoch 0. Codes wrap around, and end just before the one that [`LISTED_AUDITOR_FLAGS`] contains.
const FIRST_EPOCH_CODE: u8 = 129;

const OPERATOR_OBJECT: u64 = 1;
const RECOVERY_OBJECT: u64 = 2;
const PUBLIC_OBJECT: u64 = 3;
const ADMINISTRATION_OBJECT: u64 = 5;
const AUDITOR_FLAGS: u64 = MINT_FLAG | 1 << 61;
const LISTED_AUDITOR_FLAGS: u64 = 0b111 << 61;

/// A cursor of `recover_purses` with the flag of a local purse has its shard minus one from this bit up, as a purse id has.
const CURSOR_SHARD_SHIFT: u32 = 39;

/// How often the references to a purse had been revoked when one was made.
pub type Epoch = u16;

/// Returns the vat under which the service of `shard` exchanges messages with other services and escrows. No ledger has index 0.
#[inline]
pub const fn get_service_vat(shard: ShardId) -> VatId {
    VatId::new(shard, Role::Ledger, 0)
}

#[inline]
pub const fn get_escrow_vat(shard: ShardId) -> VatId {
    VatId::new(shard, Role::Escrow, 0)
}

/// Names a purse, or the record of a spending facet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PurseKey {
    /// The vat of the purse's references.
    pub vat: VatId,
    pub id: PurseId,
}

impl PurseKey {
    pub const fn from_treasury(ledger: VatId) -> Self {
        Self { vat: ledger, id: TREASURY }
    }

    #[inline]
    pub const fn ledger(self) -> VatId {
        self.vat.get_ledger_vat()
    }

    #[inline]
    pub const fn shard(self) -> ShardId {
        if is_local_purse(self.id) { split_local_id(self.id).0 } else { self.vat.shard() }
    }

    /// Returns the partition whose journal has the purse's entries.
    #[inline]
    pub const fn get_partition(self, partition_count: u32) -> u32 {
        ((self.id >> (ROW_BITS + 1)) % partition_count as u64) as u32
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HoldKey {
    pub purse: PurseKey,
    pub offer_key: u64,
}

/// Whose quotas a record counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Owner {
    pub account: AccountId,
    /// The id of the caller's user if its token gives less than the whole account, and otherwise 0. All tokens of a wallet have one id.
    pub token: u64,
}

impl Owner {
    /// Stands for a delegated token whose serial number is not known, as in an escrow's record of an offer.
    pub const UNKNOWN_TOKEN: u64 = u64::MAX;

    pub const fn from_account(account: AccountId) -> Self {
        Self { account, token: 0 }
    }

    pub const fn is_delegated(self) -> bool {
        self.token != 0
    }
}

#[inline]
pub const fn is_local_purse(id: PurseId) -> bool {
    id & LOCAL_PURSE_FLAG != 0
}

/// Returns the last epoch that the account of purse `id` can start. A deletion needs none of a treasury's, which has its mint.
pub const fn get_revocation_limit(id: PurseId) -> Epoch {
    match id {
        TREASURY => MAX_FIXED_EPOCH,
        _ if is_local_purse(id) => MAX_LOCAL_EPOCH - DELETION_EPOCH_COUNT,
        _ => MAX_FIXED_EPOCH - DELETION_EPOCH_COUNT,
    }
}

#[inline]
pub const fn create_local_id(shard: ShardId, generation: u32, row: u32) -> PurseId {
    (((shard.0 as u64 - 1) << GENERATION_BITS | generation as u64) << (ROW_BITS + 1)) | LOCAL_PURSE_FLAG | row as u64
}

/// Returns the shard, the generation and the row of a local purse.
#[inline]
pub const fn split_local_id(id: PurseId) -> (ShardId, u32, u32) {
    let high_bits = id >> (ROW_BITS + 1);
    let generation = high_bits as u32 & ((1 << GENERATION_BITS) - 1);
    (ShardId(((high_bits >> GENERATION_BITS) as u32).wrapping_add(1)), generation, (id & ROW_MASK) as u32)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Facet {
    Full,
    Deposit,
    ReadOnly,
    /// It has its own record, which names its purse and that purse's epoch.
    Spending,
}

/// What a reference to a purse names. The purse may be closed, and the reference revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurseObject {
    /// For a spending facet, the facet's own record.
    pub key: PurseKey,
    /// It has no meaning for a spending facet.
    pub epoch: Epoch,
    pub facet: Facet,
}

impl PurseObject {
    /// Returns `None` unless object `object_id` of the ledger or partition `vat` is a purse or one of its facets.
    #[inline]
    pub fn parse(vat: VatId, object_id: u64) -> Option<Self> {
        let facet = [Facet::Full, Facet::Deposit, Facet::ReadOnly, Facet::Spending][(object_id % FACET_COUNT) as usize];
        let (id, epoch) = if is_local_object(object_id) {
            let bits = object_id % (1 << LOCAL_EPOCH_SHIFT) / FACET_COUNT;
            let epoch = ((object_id >> LOCAL_EPOCH_SHIFT) as u8).wrapping_sub(FIRST_EPOCH_CODE);
            ((bits >> ROW_BITS) << (ROW_BITS + 1) | LOCAL_PURSE_FLAG | bits & ROW_MASK, epoch.into())
        } else if object_id & MINT_FLAG != 0 {
            return None;
        } else if object_id & FIXED_EPOCH_FLAG == 0 {
            (object_id.checked_sub(FIRST_PURSE_OBJECT)? / FACET_COUNT, 0)
        } else {
            let id = (object_id % (1 << FIXED_EPOCH_SHIFT)).checked_sub(FIRST_PURSE_OBJECT)? / FACET_COUNT;
            (id, (object_id >> FIXED_EPOCH_SHIFT) as Epoch & MAX_FIXED_EPOCH)
        };
        Some(Self { key: PurseKey { vat, id }, epoch, facet })
    }

    /// A treasury's epoch can exceed [`MAX_FIXED_EPOCH`]. The reference then has that epoch, and so is a revoked one.
    #[inline]
    pub fn to_reference(self) -> ObjectReference {
        let Self { key: PurseKey { vat, id }, epoch, facet } = self;
        let object_id = if is_local_purse(id) {
            let bits = (id >> (ROW_BITS + 1)) << ROW_BITS | id & ROW_MASK;
            let epoch_code = u64::from((epoch as u8).wrapping_add(FIRST_EPOCH_CODE));
            LOCAL_OBJECT_FLAGS | epoch_code << LOCAL_EPOCH_SHIFT | (bits * FACET_COUNT + facet as u64)
        } else {
            let epoch_bits = FIXED_EPOCH_FLAG | u64::from(epoch.min(MAX_FIXED_EPOCH)) << FIXED_EPOCH_SHIFT;
            (FIRST_PURSE_OBJECT + id * FACET_COUNT + facet as u64) | if epoch == 0 { 0 } else { epoch_bits }
        };
        ObjectReference::new(vat, object_id)
    }
}

#[inline]
const fn is_local_object(object_id: u64) -> bool {
    object_id >= LOCAL_OBJECT_FLAGS && object_id >> LOCAL_EPOCH_SHIFT != LISTED_AUDITOR_FLAGS >> LOCAL_EPOCH_SHIFT
}

/// Returns whether object `object_id` of a ledger is a purse or one of its facets.
#[inline]
pub fn is_purse_object(object_id: u64) -> bool {
    PurseObject::parse(VatId(0), object_id).is_some()
}

/// Returns the shard of the object that `reference` names, in any vat.
#[inline]
pub fn locate_object(reference: &ObjectReference) -> ShardId {
    let is_ledger = reference.vat.role() == Some(Role::Ledger);
    let purse = PurseObject::parse(reference.vat, reference.object_id).filter(|_| is_ledger);
    purse.map_or(reference.vat.shard(), |purse| purse.key.shard())
}

/// Returns the shard that serves the page of `recover_purses` at `cursor`.
pub fn locate_recovery_page(ledger: VatId, cursor: Option<u64>) -> ShardId {
    match cursor {
        Some(cursor) if is_local_purse(cursor) => ShardId(((cursor >> CURSOR_SHARD_SHIFT) as u32).saturating_add(1)),
        _ => ledger.shard(),
    }
}

/// What a reference into a ledger names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LedgerObject {
    Purse(PurseObject),
    /// With the number of revocations that preceded it.
    Mint(u64),
    Public,
    /// With the epoch of the mint that returned it.
    Auditor(u64),
    /// The operator's auditor facet, with the generation of the administrator token that listed it.
    ListedAuditor(u64),
    /// The auditor facet that version 0.1.0 gave to both the operator and the issuer, and that 0.2.0 listed.
    SharedAuditor,
    /// The object through which an account's home recovers and revokes that account's rights. Only the kernel can name it.
    Recovery,
    /// The object through which the operator freezes the ledger. Only the kernel can name it.
    Administration,
}

impl LedgerObject {
    #[inline]
    pub fn parse(vat: VatId, object_id: u64) -> Option<Self> {
        if let Some(purse) = PurseObject::parse(vat, object_id) {
            return Some(Self::Purse(purse));
        }
        Some(match object_id {
            ROOT_OBJECT => Self::Mint(0),
            OPERATOR_OBJECT => Self::SharedAuditor,
            RECOVERY_OBJECT => Self::Recovery,
            PUBLIC_OBJECT => Self::Public,
            ADMINISTRATION_OBJECT => Self::Administration,
            LISTED_AUDITOR_FLAGS.. => Self::ListedAuditor(object_id - LISTED_AUDITOR_FLAGS),
            AUDITOR_FLAGS.. => Self::Auditor(object_id - AUDITOR_FLAGS),
            MINT_FLAG.. => Self::Mint(object_id - MINT_FLAG),
            _ => return None,
        })
    }

    pub fn to_reference(self, ledger: VatId) -> ObjectReference {
        let object_id = match self {
            Self::Purse(purse) => return purse.to_reference(),
            Self::Mint(0) => ROOT_OBJECT,
            Self::Mint(epoch) => MINT_FLAG | epoch,
            Self::Public => PUBLIC_OBJECT,
            Self::Auditor(epoch) => AUDITOR_FLAGS | epoch,
            Self::ListedAuditor(generation) => LISTED_AUDITOR_FLAGS | generation,
            Self::SharedAuditor => OPERATOR_OBJECT,
            Self::Recovery => RECOVERY_OBJECT,
            Self::Administration => ADMINISTRATION_OBJECT,
        };
        ObjectReference::new(ledger, object_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEDGER: VatId = VatId::new(ShardId(3), Role::Ledger, 9);

    fn assert_round_trip(object: LedgerObject, expected_shard: ShardId) {
        let reference = object.to_reference(LEDGER);
        assert_eq!(LedgerObject::parse(reference.vat, reference.object_id), Some(object));
        assert_eq!(locate_object(&reference), expected_shard, "{object:?}");
    }

    #[test]
    fn reference_to_a_local_purse_names_its_shard_in_every_epoch() {
        for (shard, generation, row) in [(1, 0, 0), (2, 77, 12_345), (16_384, 16_383, (1 << ROW_BITS) - 1)] {
            let key = PurseKey { vat: LEDGER, id: create_local_id(ShardId(shard), generation, row) };
            assert!(key.id < 1 << 53, "JSON has purse id {} as a plain number", key.id);
            assert_eq!(split_local_id(key.id), (ShardId(shard), generation, row));
            for epoch in 0..=MAX_LOCAL_EPOCH {
                for facet in [Facet::Full, Facet::Deposit, Facet::ReadOnly, Facet::Spending] {
                    assert_round_trip(LedgerObject::Purse(PurseObject { key, epoch, facet }), ShardId(shard));
                }
            }
        }
    }

    #[test]
    fn objects_of_a_wasm_ledger_keep_their_ids() {
        let create_purse = |id, epoch, facet| PurseObject { key: PurseKey { vat: LEDGER, id }, epoch, facet };
        for (object, expected_id) in [
            (LedgerObject::Mint(0), 0),
            (LedgerObject::SharedAuditor, 1),
            (LedgerObject::Public, 3),
            (LedgerObject::Mint(2), 1 << 62 | 2),
            (LedgerObject::Auditor(0), 0b011 << 61),
            (LedgerObject::ListedAuditor(1025), 0b111 << 61 | 1025),
            (LedgerObject::Purse(create_purse(TREASURY, 0, Facet::Full)), 8),
            (LedgerObject::Purse(create_purse(1 << 25 | 5, 0, Facet::ReadOnly)), (1 << 27) + 30),
            (LedgerObject::Purse(create_purse(5, 3, Facet::Deposit)), 1 << 63 | 3 << 48 | 29),
        ] {
            assert_eq!(object.to_reference(LEDGER).object_id, expected_id);
            assert_round_trip(object, LEDGER.shard());
        }
    }
}
