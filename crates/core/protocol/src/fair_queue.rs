//! A queue that gives each account an equal share of its consumer's work.

use std::collections::BTreeMap;
use std::hash::Hash;

use crate::{AccountId, HashMap};

/// Self-clocked fair queueing: items leave in the order in which they would end if all accounts were served at once.
/// One account's items keep their order, and a cheap item passes the costly ones of other accounts.
/// `Key` can name another kind of party than accounts.
pub struct FairQueue<T, Key = AccountId> {
    /// By virtual end time.
    items: BTreeMap<(u64, Key), T>,
    /// The virtual end time of the last item of each account that has one queued.
    end_times: HashMap<Key, u64>,
    virtual_time: u64,
}

impl<T, Key> Default for FairQueue<T, Key> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), end_times: HashMap::default(), virtual_time: 0 }
    }
}

impl<T, Key: Copy + Hash + Ord> FairQueue<T, Key> {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// `cost` estimates the item's work, in any unit that all items share.
    pub fn push_item(&mut self, account: Key, cost: u64, item: T) {
        let end_time = self.end_times.entry(account).or_insert(self.virtual_time);
        *end_time += cost.max(1);
        self.items.insert((*end_time, account), item);
    }

    pub fn pop_item(&mut self) -> Option<T> {
        let ((end_time, account), item) = self.items.pop_first()?;
        self.virtual_time = end_time;
        if self.end_times[&account] == end_time {
            self.end_times.remove(&account);
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accounts_get_equal_work_whatever_they_have_queued() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.push_item(AccountId(1), 25, 'c'));
        assert_eq!(queue.pop_item(), Some('c'));
        "12345".chars().for_each(|item| queue.push_item(AccountId(2), 10, item));
        assert_eq!(std::iter::from_fn(|| queue.pop_item()).take(8).collect::<String>(), "12c34c5c");
    }
}
