//! Numbers the intervals between write batches, so that a change can be labelled before its batch has an id.

use std::collections::VecDeque;

use kenvat_protocol::{BatchId, VatId};

/// The default epoch precedes all changes, and is always committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Epoch(u64);

#[derive(Default)]
pub struct Epochs {
    committed_count: u64,
    uncommitted_batches: VecDeque<BatchId>,
    /// Vats that can free memory or continue once an epoch commits, in the order of the epochs.
    waiters: VecDeque<(Epoch, VatId)>,
}

impl Epochs {
    /// Returns the epoch of the changes that the next batch will hold.
    pub fn get_current(&self) -> Epoch {
        Epoch(self.committed_count + self.uncommitted_batches.len() as u64 + 1)
    }

    pub fn is_committed(&self, epoch: Epoch) -> bool {
        epoch.0 <= self.committed_count
    }

    /// Makes [`Self::pop_waiter`] return `vat` once the current epoch has committed. Returns that epoch.
    pub fn add_waiter(&mut self, vat: VatId) -> Epoch {
        let epoch = self.get_current();
        self.waiters.push_back((epoch, vat));
        epoch
    }

    /// Returns a vat whose epoch has committed.
    pub fn pop_waiter(&mut self) -> Option<VatId> {
        let &(epoch, _) = self.waiters.front()?;
        self.is_committed(epoch).then(|| self.waiters.pop_front()).flatten().map(|(_, vat)| vat)
    }

    pub fn handle_batch(&mut self, batch_id: BatchId) {
        self.uncommitted_batches.push_back(batch_id);
    }

    pub fn handle_commit(&mut self, committed_batch: BatchId) {
        while self.uncommitted_batches.pop_front_if(|batch_id| *batch_id <= committed_batch).is_some() {
            self.committed_count += 1;
        }
    }
}
