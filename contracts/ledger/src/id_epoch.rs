//! Keeps the ids that were issued after a backup, or in lost turns, from naming new purses, offers and calls.

use kenvat::system::{count_skipped_ids, get_id_epoch};

use crate::LedgerState;

impl LedgerState {
    /// Must begin every turn.
    #[inline(always)]
    pub fn adopt_id_epoch(&mut self) {
        if self.id_epoch != get_id_epoch() {
            self.skip_ids();
        }
    }

    #[cold]
    #[inline(never)]
    fn skip_ids(&mut self) {
        self.id_epoch = get_id_epoch();
        for last_id in [&mut self.last_offer_id, &mut self.pending.last_id, &mut self.partition.remote_calls.last_id] {
            *last_id += count_skipped_ids(self.id_epoch);
        }
        self.purses.skip_generations(self.id_epoch);
    }
}
