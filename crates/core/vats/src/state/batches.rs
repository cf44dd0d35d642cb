//! Numbers a leader's write batches, so that a change can be labelled before its batch has an id.

use std::collections::VecDeque;

use kenvat_protocol::{BatchId, VatId};

/// The default number precedes all changes, and is always committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchNumber(u64);

#[derive(Default)]
pub struct BatchTracker {
    committed_count: u64,
    uncommitted_batches: VecDeque<BatchId>,
    /// Vats that can free memory or continue once a batch commits, in the order of the batches.
    waiters: VecDeque<(BatchNumber, VatId)>,
}

impl BatchTracker {
    /// Returns the number of the open batch.
    pub fn get_current(&self) -> BatchNumber {
        BatchNumber(self.committed_count + self.uncommitted_batches.len() as u64 + 1)
    }

    pub fn is_committed(&self, batch: BatchNumber) -> bool {
        batch.0 <= self.committed_count
    }

    /// Makes [`Self::pop_waiter`] return `vat` once the current batch has committed. Returns that batch.
    pub fn add_waiter(&mut self, vat: VatId) -> BatchNumber {
        let batch = self.get_current();
        self.waiters.push_back((batch, vat));
        batch
    }

    /// Returns a vat whose batch has committed.
    pub fn pop_waiter(&mut self) -> Option<VatId> {
        let &(batch, _) = self.waiters.front()?;
        self.is_committed(batch).then(|| self.waiters.pop_front()).flatten().map(|(_, vat)| vat)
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
