//! The weight of the open offers of each account, and of each of its users. Opening the store counts it again, so no offer writes it.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use kenvat_ledger::ids::Owner;
use kenvat_protocol::prefetch::prefetch_value;
use kenvat_protocol::{AccountId, BatchId, HashMap};

#[derive(Default)]
pub struct Usage {
    /// An entry of these two is removed with its last offer.
    weights: HashMap<AccountId, u64>,
    user_weights: HashMap<Owner, u64>,
    /// The offers whose removal has not committed. Releasing them earlier would show one agent's uncommitted decision to
    /// another, through the admission of a new offer.
    releases: VecDeque<(Owner, u64)>,
    /// The number of `releases` in each uncommitted batch.
    batch_counts: VecDeque<(BatchId, usize)>,
    open_batch_count: usize,
}

fn subtract_weight<Key: Eq + Hash>(weights: &mut HashMap<Key, u64>, key: Key, weight: u64) {
    if let Entry::Occupied(mut entry) = weights.entry(key) {
        *entry.get_mut() -= weight;
        if *entry.get() == 0 {
            entry.remove();
        }
    }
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

    pub fn get_user_weight(&self, owner: Owner) -> u64 {
        self.user_weights.get(&owner).copied().unwrap_or(0)
    }

    pub fn add_weight(&mut self, owner: Owner, weight: u64) {
        *self.weights.entry(owner.account).or_default() += weight;
        if owner.is_delegated() {
            self.add_user_weight(owner, weight);
        }
    }

    /// Leaves the weight of the account unchanged.
    pub fn add_user_weight(&mut self, owner: Owner, weight: u64) {
        *self.user_weights.entry(owner).or_default() += weight;
    }

    pub fn release_after_commit(&mut self, owner: Owner, weight: u64) {
        self.releases.push_back((owner, weight));
        self.open_batch_count += 1;
    }

    pub fn handle_batch(&mut self, batch_id: BatchId) {
        if self.open_batch_count > 0 {
            self.batch_counts.push_back((batch_id, std::mem::take(&mut self.open_batch_count)));
        }
    }

    pub fn handle_commit(&mut self, committed_batch: BatchId) {
        while let Some((_, count)) = self.batch_counts.pop_front_if(|(batch_id, _)| *batch_id <= committed_batch) {
            for (owner, weight) in self.releases.drain(..count) {
                subtract_weight(&mut self.weights, owner.account, weight);
                if owner.is_delegated() {
                    subtract_weight(&mut self.user_weights, owner, weight);
                }
            }
        }
    }
}
