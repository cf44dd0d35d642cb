//! Loads a vat's memory into the cache while another vat runs. Most turns find their vat cold, and would otherwise wait for
//! its entry, then its c-list and then its heap. See `journal/cache-misses.md`.

use kenvat_protocol::{AccountId, Timestamp, VatId};
use kenvat_sandbox::prefetch_value;
use kenvat_shard_state::{CostLimiter, Payer, WorkKind, is_system_contract};
use smallvec::SmallVec;

use super::scheduler::PREDICTED_VAT_COUNT;
use crate::Vats;
use crate::state::vat::Vat;

impl Vats {
    /// Starts to load the entry of `id`.
    #[inline]
    pub fn prefetch_entry(&self, id: VatId) {
        if let Some(vat) = self.table.get(&id) {
            prefetch_value(&**vat);
        }
    }

    /// Starts to load the record of `account`.
    #[inline]
    pub fn prefetch_account(&self, account: AccountId) {
        self.shared.accounts.find_record(account).into_iter().for_each(prefetch_value);
    }

    /// Loads the small records that the next turns of `ids` read. Each loop follows one more pointer for all of the vats, so
    /// that the misses overlap.
    #[inline]
    pub(crate) fn prefetch_metadata(&self, ids: &[VatId], limiter: &CostLimiter) {
        let vats: SmallVec<[&Vat; PREDICTED_VAT_COUNT]> = ids
            .iter()
            .filter_map(|id| self.table.get(id))
            .map(|vat| &**vat)
            .inspect(|vat| prefetch_value(*vat))
            .collect();
        for vat in &vats {
            self.shared.delivery.arrivals.prefetch_message(&vat.arrivals);
            if let Some(instance) = &vat.instance {
                instance.clist.prefetch_slots();
                instance.heap.prefetch_metadata();
            }
        }
        for vat in &vats {
            std::hint::black_box(limiter.get_priority(Payer(vat.record.account, WorkKind::Turns)));
        }
        for vat in &vats {
            let message =
                self.shared.delivery.arrivals.peek_message(&vat.arrivals).filter(|_| is_system_contract(vat.id));
            let account = message.map_or(vat.record.account, |message| message.account);
            self.shared.accounts.find_record(account).inspect(|record| kenvat_sandbox::prefetch_value(*record));
        }
        vats.iter().flat_map(|vat| &vat.instance).for_each(|instance| instance.heap.prefetch_page_tables());
    }

    /// Starts to load what the next turn of `id` reads. Its entry should be in the cache.
    #[inline]
    pub(crate) fn prefetch_turn(&self, id: VatId, now: Timestamp) {
        if let Some(vat) = self.table.get(&id)
            && let Some(instance) = &vat.instance
        {
            self.shared.delivery.arrivals.prefetch_message(&vat.arrivals);
            instance.clist.prefetch_slots();
            instance.heap.prefetch_memory();
            self.shared.counters.prefetch_loads(vat, now);
        }
    }
}
