//! Keeps the ids that were issued after a backup, or in lost turns, from naming new purses, offers and journal entries.

use kenvat::system::{count_skipped_ids, get_id_epoch};

use crate::LedgerState;

impl LedgerState {
    /// Must precede every new purse id and offer id.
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
        self.last_offer_id += count_skipped_ids(self.id_epoch);
        self.purses.skip_generations(self.id_epoch);
    }
}
