//! Loads a vat's memory into the cache while another vat runs. Most turns find their vat cold, and would otherwise wait for
//! its entry, then its c-list and then its heap.

use kenvat_protocol::VatId;
use kenvat_sandbox::prefetch_value;

use crate::vats::Vats;

impl Vats {
    /// Starts to load the entry of `id`.
    #[inline]
    pub fn prefetch_entry(&self, id: VatId) {
        if let Some(vat) = self.table.get(&id) {
            prefetch_value(&**vat);
        }
    }

    /// Starts to load what the next turn of `id` reads. Its entry should be in the cache.
    #[inline]
    pub(in crate::vats) fn prefetch_turn(&self, id: VatId) {
        if let Some(vat) = self.table.get(&id)
            && let Some(instance) = &vat.instance
        {
            self.shared.delivery.arrivals.prefetch_message(&vat.arrivals);
            instance.clist.prefetch_slots();
            instance.heap.prefetch_memory();
        }
    }
}
