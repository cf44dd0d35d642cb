//! The weight of each account's open offers. Opening the store counts it again, so no offer writes it.

use std::collections::VecDeque;

use kenvat_protocol::prefetch::prefetch_value;
use kenvat_protocol::{AccountId, BatchId, HashMap};

#[derive(Default)]
pub struct Usage {
    /// Only the operator creates accounts, which bounds it.
    weights: HashMap<AccountId, u64>,
    /// The offers whose removal has not committed. Releasing them earlier would show one agent's uncommitted decision to
    /// another, through the admission of a new offer.
    releases: VecDeque<(AccountId, u64)>,
    /// The number of `releases` in each uncommitted batch.
    batch_counts: VecDeque<(BatchId, usize)>,
    open_batch_count: usize,
}

impl Usage {
    pub fn get_weight(&self, account: AccountId) -> u64 {
        self.weights.get(&account).copied().unwrap_or(0)
    }

    /// Iterates over the accounts whose weight is not 0.
    pub fn iterate_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.weights.iter().filter(|&(_, &weight)| weight > 0).map(|(&account, _)| account)
    }

    #[inline]
    pub fn prefetch_weight(&self, account: AccountId) {
        self.weights.get(&account).into_iter().for_each(prefetch_value);
    }

    pub fn add_weight(&mut self, account: AccountId, weight: u64) {
        *self.weights.entry(account).or_default() += weight;
    }

    pub fn release_after_commit(&mut self, account: AccountId, weight: u64) {
        self.releases.push_back((account, weight));
        self.open_batch_count += 1;
    }

    pub fn handle_batch(&mut self, batch_id: BatchId) {
        if self.open_batch_count > 0 {
            self.batch_counts.push_back((batch_id, std::mem::take(&mut self.open_batch_count)));
        }
    }

    pub fn handle_commit(&mut self, committed_batch: BatchId) {
        while let Some((_, count)) = self.batch_counts.pop_front_if(|(batch_id, _)| *batch_id <= committed_batch) {
            for (account, weight) in self.releases.drain(..count) {
                self.weights.entry(account).and_modify(|total| *total -= weight);
            }
        }
    }
}
