//! Keeps the ids that were issued after a backup, or in lost turns, from naming new objects and calls.

use core::cell::Cell;

use crate::input::get_header;
use crate::local::VatLocal;
use crate::object::LAST_OBJECT_ID;
use crate::waiter::LAST_ID;
use crate::{Call, Result, Shared};

/// The epoch of the id counters. An upgrade resets it, so new code skips ids once more on a shard that has had a loss.
pub static ID_EPOCH: VatLocal<Cell<u32>> = VatLocal::new(Cell::new(0));

/// Returns a random number that changes when the shard is restored or has lost data, and is 0 before that.
#[inline(always)]
fn get_id_epoch() -> u32 {
    get_header().id_epoch
}

/// Returns how many ids a counter skips at the start of `id_epoch`. It is at most 2^41.
fn count_skipped_ids(id_epoch: u32) -> u64 {
    (1 << 32) + (u64::from(id_epoch) << 8)
}

/// Must precede every new object id and call id.
#[inline(always)]
pub fn adopt_id_epoch() {
    if ID_EPOCH.get() != get_id_epoch() {
        skip_ids();
    }
}

#[cold]
#[inline(never)]
fn skip_ids() {
    ID_EPOCH.set(get_id_epoch());
    for last_id in [&LAST_OBJECT_ID, &LAST_ID] {
        last_id.set(last_id.get() + count_skipped_ids(ID_EPOCH.get()));
    }
}

/// What [`crate::Contract::dispatch_facet`] returns. Its type shows at build time whether a contract has replaced that method.
pub trait FacetResult {
    #[doc(hidden)]
    const IS_FROM_EXPORTED_OBJECT: bool = false;

    fn into_result(self) -> Result;
}

impl FacetResult for Result {
    #[inline(always)]
    fn into_result(self) -> Result {
        self
    }
}

pub struct ExportedResult(pub Result);

impl FacetResult for ExportedResult {
    const IS_FROM_EXPORTED_OBJECT: bool = true;

    #[inline(always)]
    fn into_result(self) -> Result {
        self.0
    }
}

/// Returns whether the SDK chooses all object ids of the contract with this [`crate::Contract::dispatch_facet`].
pub const fn has_only_exported_objects<T, R: FacetResult>(_: fn(&Shared<T>, u64, &mut Call<'_>) -> R) -> bool {
    R::IS_FROM_EXPORTED_OBJECT
}
