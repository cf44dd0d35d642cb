//! The client requests that wait for a saturated shard, served fairly by account. A client repeats what is dropped.

use std::collections::hash_map::Entry;
use std::time::Duration;

use kenvat_protocol::fair_queue::FairQueue;
use kenvat_protocol::{AccountId, HashMap, Timestamp};

/// How long a request has been queued.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestWait {
    pub total: Duration,
    /// The part since it became its account's first.
    pub for_other_accounts: Duration,
}

#[derive(Default)]
struct AccountQueue {
    size_bytes: usize,
    /// When the account's first request became that.
    first_since: Timestamp,
}

pub struct RequestQueue<T> {
    /// Each request, after its account, its arrival time and its size.
    requests: FairQueue<(AccountId, Timestamp, usize, T)>,
    accounts: HashMap<AccountId, AccountQueue>,
    size_bytes: usize,
    max_bytes: usize,
    dropped_count: u64,
}

impl<T> RequestQueue<T> {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            requests: FairQueue::default(),
            accounts: HashMap::default(),
            size_bytes: 0,
            max_bytes,
            dropped_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn dropped_count(&self) -> u64 {
        self.dropped_count
    }

    /// Drops `request` if its account holds as much as is free. `heap_bytes` is its memory besides its own size.
    pub fn push_request(&mut self, account: AccountId, heap_bytes: usize, request: T, now: Timestamp) {
        if self.size_bytes + self.accounts.get(&account).map_or(0, |queue| queue.size_bytes) >= self.max_bytes {
            self.dropped_count += 1;
            return;
        }
        let size_bytes = size_of::<T>() + heap_bytes;
        let queue = self.accounts.entry(account).or_insert(AccountQueue { first_since: now, ..Default::default() });
        queue.size_bytes += size_bytes;
        self.size_bytes += size_bytes;
        self.requests.push_item(account, size_bytes as u64, (account, now, size_bytes, request));
    }

    /// Returns the next request, after its size and what it has waited for.
    pub fn poll_request(&mut self, now: Timestamp) -> Option<(usize, RequestWait, T)> {
        let (account, arrival_time, size_bytes, request) = self.requests.pop_item()?;
        let Entry::Occupied(mut entry) = self.accounts.entry(account) else { unreachable!("it has a request") };
        let queue = entry.get_mut();
        let for_other_accounts = now - std::mem::replace(&mut queue.first_since, now);
        queue.size_bytes -= size_bytes;
        self.size_bytes -= size_bytes;
        if queue.size_bytes == 0 {
            entry.remove();
        }
        Some((size_bytes, RequestWait { total: now - arrival_time, for_other_accounts }, request))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_neither_delays_nor_displaces_another_account() {
        let mut queue = RequestQueue::new(1 << 20);
        (0..10_000).for_each(|_| queue.push_request(AccountId(1), 200, 'f', Timestamp::ZERO));
        queue.push_request(AccountId(2), 200, 'l', Timestamp::ZERO);
        assert_eq!([(); 2].map(|()| queue.poll_request(Timestamp(1_000)).unwrap().2), ['f', 'l']);
        assert!(queue.dropped_count() > 7_000);
        let (_, wait, _) = queue.poll_request(Timestamp(3_000)).unwrap();
        assert_eq!([wait.total, wait.for_other_accounts], [3, 2].map(Duration::from_millis));
    }
}
