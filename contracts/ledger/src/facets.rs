//! The object ids of a ledger. A purse's facets are derived from its id, so they take no memory.

use kenvat::rights::{LedgerRef, PurseId, PurseRef};
pub use kenvat::system::{FIRST_PURSE_OBJECT, MINT_FLAG, is_purse_object};
use kenvat::system::{
    create_direct_reference, get_direct_target, get_ledger_vat_id, get_reference_target, is_restricted,
};
use kenvat::{Decode, Encode, Error, Page, Reference, Result, format_error, get_own_vat, get_target_object};

use crate::LedgerState;
use crate::purse_table::get_index;
use crate::revocation::create_revoked_error;

/// The object through which an account's home recovers that account's purses. Only the kernel can name it.
pub const RECOVERY_OBJECT: u64 = 2;
pub const PUBLIC_OBJECT: u64 = 3;
/// The object through which the operator resets a partitioned ledger. Only the kernel can name it.
pub const REPAIR_OBJECT: u64 = 5;
/// Marks the object id of an auditor facet that a mint has returned. Its low bits are that mint's epoch.
pub const AUDITOR_FLAGS: u64 = MINT_FLAG | 1 << 61;
/// Marks the object id of a purse's facet that has an [`Epoch`] from [`EPOCH_SHIFT`] up.
const EPOCH_FLAG: u64 = 1 << 63;
const EPOCH_SHIFT: u32 = 48;
pub const MAX_EPOCH: Epoch = (1 << 14) - 1;
pub const MAX_REVOCABLE_PURSE: PurseId = ((1 << EPOCH_SHIFT) - FIRST_PURSE_OBJECT) / FACETS.len() as u64 - 1;

/// How often the references to a purse had been revoked when one was made.
pub type Epoch = u16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Facet {
    Full,
    Deposit,
    ReadOnly,
    /// It has its own record in the purse table, through which it is counted, recovered and retired.
    Spending,
}

const FACETS: [Facet; 4] = [Facet::Full, Facet::Deposit, Facet::ReadOnly, Facet::Spending];

impl Facet {
    pub fn create_reference(self, purse: PurseId, epoch: Epoch) -> PurseRef {
        let epoch_bits = if epoch == 0 { 0 } else { EPOCH_FLAG | u64::from(epoch) << EPOCH_SHIFT };
        PurseRef(Reference::from_own_object(
            epoch_bits | (FIRST_PURSE_OBJECT + purse * FACETS.len() as u64 + self as u64),
        ))
    }

    #[inline(always)]
    pub fn from_object(object_id: u64) -> Self {
        FACETS[(object_id % FACETS.len() as u64) as usize]
    }
}

/// Returns the id of the record in the purse table that a purse object names.
#[inline(always)]
pub fn get_record_id(object_id: u64) -> PurseId {
    let base_id = if object_id & EPOCH_FLAG == 0 { object_id } else { object_id % (1 << EPOCH_SHIFT) };
    (base_id - FIRST_PURSE_OBJECT) / FACETS.len() as u64
}

#[inline(always)]
pub fn get_epoch(object_id: u64) -> Epoch {
    if object_id & EPOCH_FLAG == 0 { 0 } else { (object_id >> EPOCH_SHIFT) as Epoch & MAX_EPOCH }
}

/// Returns a short hash of `purse` that is never 0. The reference to a spending facet has it in place of an epoch, so that
/// other partitions can tell which calls may concern the facet's purse.
pub fn get_purse_tag(purse: PurseId) -> Epoch {
    (get_index(purse) % u32::from(MAX_EPOCH)) as Epoch + 1
}

/// Returns the first reference to a new purse.
pub fn create_full_facet(purse: PurseId) -> PurseRef {
    Facet::Full.create_reference(purse, 0)
}

/// Returns the public facet, which is in the first partition.
pub fn create_public_reference() -> LedgerRef {
    LedgerRef(create_direct_reference(get_ledger_vat_id(get_own_vat()), PUBLIC_OBJECT))
}

#[derive(Encode, Decode)]
#[value(positional)]
pub struct SpendingLimit {
    pub purse: PurseId,
    pub remaining_count: u64,
    /// The epoch of `purse` when the facet was created. Absent stands for 0.
    pub epoch: Option<Epoch>,
}

/// A purse, and the spending facet through which it was reached.
#[derive(Clone, Copy, Encode, Decode)]
#[value(positional)]
pub struct Access {
    pub purse: PurseId,
    pub spending_facet: Option<PurseId>,
}

#[cold]
#[inline(never)]
pub fn create_closed_error() -> Error {
    format_error!(Retired, "the purse or its spending facet is closed")
}

#[cold]
#[inline(never)]
fn create_facet_error(facet: Facet) -> Error {
    let expected = ["", " or a deposit facet", " or a read-only facet", " or a spending facet"][facet as usize];
    format_error!(Forbidden, "the operation needs a full purse{expected}")
}

/// Succeeds if `object_id` is either a full purse or its facet `facet`.
#[inline(always)]
fn check_facet(object_id: u64, facet: Facet) -> Result {
    let actual_facet = Facet::from_object(object_id);
    let is_permitted = is_purse_object(object_id) && (actual_facet == Facet::Full || actual_facet == facet);
    if is_permitted { Ok(()) } else { Err(create_facet_error(facet)) }
}

/// Returns the object id of an argument that points into any partition of this ledger, and permits `facet` and `method`.
#[inline(always)]
fn resolve_argument(purse: &PurseRef, facet: Facet, method: &str) -> Result<u64> {
    let object_id = match get_direct_target(purse) {
        Some((vat, object_id)) if get_ledger_vat_id(vat) == get_ledger_vat_id(get_own_vat()) => object_id,
        _ => purse.resolve_own_object(method).map_err(|error| {
            Error::from_format(error.status(), format_args!("expected a purse of this ledger that permits `{method}`"))
        })?,
    };
    check_facet(object_id, facet).map(|()| object_id)
}

/// Returns the purse that the destination of an offer names, and the epoch of the reference, unless that cannot receive.
/// The purse may be closed, and the reference revoked.
#[inline(always)]
pub fn get_payee(destination: &PurseRef) -> Option<(PurseId, Epoch)> {
    let object_id = find_argument_object(destination, Facet::Deposit, "deposit")?;
    Some((get_record_id(object_id), get_epoch(object_id)))
}

#[inline(always)]
pub fn find_argument_object(purse: &PurseRef, facet: Facet, method: &str) -> Option<u64> {
    resolve_argument(purse, facet, method).ok()
}

/// Returns a value that is equal for all references to one purse, except its spending facets. The purse may be closed.
pub fn identify_purse(purse: &PurseRef) -> (u64, Option<PurseId>) {
    let (vat, object_id) = get_reference_target(&purse.0);
    (get_ledger_vat_id(vat), is_purse_object(object_id).then(|| get_record_id(object_id)))
}

/// Removes from a restricted reference the method names that will never be called, because the kernel stores them for as
/// long as the ledger keeps the reference.
pub fn trim_restriction(reference: &mut Reference, methods: &[&str]) {
    if is_restricted(reference)
        && let Ok(trimmed_reference) = reference.restrict_methods(methods)
    {
        *reference = trimmed_reference;
    }
}

pub fn get_full_object(purse: &PurseRef) -> Result<u64> {
    resolve_argument(purse, Facet::Full, "close").map_err(|error| error.add_context("`purse`"))
}

pub fn get_source_object(source: &PurseRef) -> Result<u64> {
    resolve_argument(source, Facet::Spending, "transfer").map_err(|error| error.add_context("`source`"))
}

impl LedgerState {
    /// Returns the purse that an object names, which may be closed, and the epoch of the reference.
    #[inline(always)]
    fn identify_access(&self, object_id: u64) -> Result<(Access, Epoch)> {
        let record_id = get_record_id(object_id);
        let (mut access, mut epoch) = (Access { purse: record_id, spending_facet: None }, get_epoch(object_id));
        if Facet::from_object(object_id) == Facet::Spending {
            let limit = self.spending_limits.get(record_id).ok_or_else(create_closed_error)?;
            (access, epoch) =
                (Access { purse: limit.purse, spending_facet: Some(record_id) }, limit.epoch.unwrap_or(0));
        }
        Ok((access, epoch))
    }

    /// Returns the purse behind an object that is either the full purse or its facet `facet`.
    #[inline(always)]
    pub fn resolve_object(&self, object_id: u64, facet: Facet) -> Result<Access> {
        check_facet(object_id, facet)?;
        let (access, epoch) = self.identify_access(object_id)?;
        if !self.purses.contains_purse(access.purse) {
            return Err(create_closed_error());
        }
        self.revocations.check_epoch(access.purse, epoch).map(|()| access)
    }

    /// Returns the id of the full purse or of the spending facet that `object_id` is. The purse may be closed, but the
    /// reference must not be revoked.
    pub fn resolve_spender(&self, object_id: u64) -> Result<PurseId> {
        check_facet(object_id, Facet::Spending)?;
        let (access, epoch) = self.identify_access(object_id)?;
        if self.purses.contains_purse(access.purse) {
            self.revocations.check_epoch(access.purse, epoch)?;
        } else if self.find_final_epoch(access.purse).is_some_and(|final_epoch| final_epoch != epoch) {
            return Err(create_revoked_error());
        }
        Ok(get_record_id(object_id))
    }

    /// Returns the purse that was called, if the call came through the full purse or `facet`.
    #[inline(always)]
    pub fn resolve_target(&self, facet: Facet) -> Result<Access> {
        self.resolve_object(get_target_object(), facet)
    }

    /// Returns a revoked reference if the epoch of `purse` exceeds [`MAX_EPOCH`].
    pub fn create_facet(&self, facet: Facet, purse: PurseId) -> PurseRef {
        facet.create_reference(purse, self.revocations.get_epoch(purse).min(MAX_EPOCH))
    }

    /// Returns the reference to the spending facet whose record is `facet`.
    pub fn create_spending_reference(&self, facet: PurseId, purse: PurseId) -> PurseRef {
        let has_tag = self.partitions.is_partitioned() && facet <= MAX_REVOCABLE_PURSE;
        Facet::Spending.create_reference(facet, if has_tag { get_purse_tag(purse) } else { 0 })
    }

    /// Returns an open purse of this partition, or any purse of another, with the epoch of the reference.
    #[inline]
    pub fn resolve_destination(&self, destination: &PurseRef) -> Result<(PurseId, Epoch)> {
        let resolve_purse = |object_id| {
            if self.partitions.find_remote_partition(get_record_id(object_id)).is_none() {
                self.resolve_object(object_id, Facet::Deposit)?;
            }
            Ok((get_record_id(object_id), get_epoch(object_id)))
        };
        let purse = resolve_argument(destination, Facet::Deposit, "deposit").and_then(resolve_purse);
        purse.map_err(|error| error.add_context("`destination`"))
    }

    /// Frees a spending facet, also one whose purse is closed.
    pub fn revoke_spending_facet(&mut self, object_id: u64) -> Result {
        self.spending_limits.remove(get_record_id(object_id)).ok_or_else(create_closed_error)?;
        self.remove_purse(get_record_id(object_id));
        Ok(())
    }

    pub fn find_remote_source(&self, source_object: u64) -> Option<u32> {
        self.partitions.find_remote_partition(get_record_id(source_object))
    }

    pub fn resolve_source(&self, source_object: u64) -> Result<Access> {
        self.resolve_object(source_object, Facet::Spending).map_err(|error| error.add_context("`source`"))
    }

    pub fn create_purse_page(&self, account: u64, cursor: Option<u64>) -> Result<Page<PurseRef>> {
        let create_error =
            || format_error!(InvalidArgument, "the purse at `cursor` was closed; start again without it");
        let purses = self.purses.iterate_account(account, cursor).ok_or_else(create_error)?;
        Ok(Page::from_entries(purses.map(|purse| {
            let reference = match self.spending_limits.get(purse) {
                Some(limit) => self.create_spending_reference(purse, limit.purse),
                None => self.create_facet(Facet::Full, purse),
            };
            (purse, reference, 1)
        })))
    }
}
