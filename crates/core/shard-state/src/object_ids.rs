//! The fixed addresses of built-in objects, and of the system contracts' facets that only the kernel hands out.

use kenvat_protocol::abi::ROOT_OBJECT;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::{AccountId, Role, ShardId, VatId};

pub const ADMINISTRATION: ObjectReference = ObjectReference::new(get_kernel_vat(ShardId::ROOT), ROOT_OBJECT);
/// The account of the administrator's sessions, tokens and uploads.
pub const OPERATOR_ACCOUNT: AccountId = AccountId(get_kernel_vat(ShardId::ROOT).0);
/// The object in every kernel vat that serves other kernels. No contract or client is given a reference to it.
pub const KERNEL_PEER_OBJECT: u64 = 1;

pub const LEDGER_AUDIT_OBJECT: u64 = 1;
pub const LEDGER_RECOVERY_OBJECT: u64 = 2;
pub const LEDGER_REPAIR_OBJECT: u64 = 5;
pub const ESCROW_INSPECTION_OBJECT: u64 = 1;
/// Above these bits, the id of an escrow's inspection facet has the generation of the administrator token that obtained it.
const ESCROW_OBJECT_BITS: u32 = 8;

/// With the generation of the administrator token that obtained it, the id of a listed auditor facet. The kernel delivers its
/// calls to [`LEDGER_AUDIT_OBJECT`]. As an argument it names no object, in the ledger code of any release.
const LISTED_AUDITOR_FLAGS: u64 = 0b111 << 61;

pub const fn get_listed_auditor_facet(ledger: VatId, token_generation: u64) -> ObjectReference {
    ObjectReference::new(ledger, LISTED_AUDITOR_FLAGS | token_generation)
}

/// Returns the token generation in `target`, if that is a listed auditor facet.
#[inline]
pub fn find_auditor_generation(target: &ObjectReference) -> Option<u64> {
    target.object_id.checked_sub(LISTED_AUDITOR_FLAGS).filter(|_| target.vat.role() == Some(Role::Ledger))
}

pub const fn get_inspection_object(token_generation: u64) -> u64 {
    token_generation << ESCROW_OBJECT_BITS | ESCROW_INSPECTION_OBJECT
}

/// Returns the token generation in `object_id`, if that is an escrow's inspection facet.
pub fn find_inspection_generation(object_id: u64) -> Option<u64> {
    Some(object_id >> ESCROW_OBJECT_BITS).filter(|&generation| get_inspection_object(generation) == object_id)
}

pub const fn get_kernel_vat(shard: ShardId) -> VatId {
    VatId::new(shard, Role::Kernel, 0)
}

/// A control facet has no bits for a higher generation.
pub const MAX_CONTROL_GENERATION: u32 = ShardId::MAX.0;

/// The object id of a control facet is the id of its vat, which is above every fixed object id. The shard in that id is also
/// the facet's own, so `generation` is XORed into those bits.
pub const fn get_control_facet(vat: VatId, generation: u32) -> ObjectReference {
    let object_id = VatId::new(ShardId(vat.shard().0 ^ generation), Role::Contract, vat.index());
    ObjectReference::new(get_kernel_vat(vat.shard()), object_id.0)
}

/// Returns the vat and the generation in `reference`, if that is or was a control facet.
pub fn find_controlled_vat(reference: &ObjectReference) -> Option<(VatId, u32)> {
    let (shard, object_id) = (reference.vat.shard(), VatId(reference.object_id));
    let is_control = reference.vat.role() == Some(Role::Kernel) && object_id.role() == Some(Role::Contract);
    is_control.then(|| (VatId::new(shard, Role::Contract, object_id.index()), object_id.shard().0 ^ shard.0))
}

#[inline]
pub fn is_system_contract(vat: VatId) -> bool {
    vat.role().is_some_and(Role::is_system_contract)
}

/// Returns whether `vat` is a shard's escrow or its ledger service. No vat that runs Wasm for a user has index 0.
#[inline]
pub fn is_service_vat(vat: VatId) -> bool {
    vat.index() == 0 && is_system_contract(vat)
}
