//! The client requests that wait for a saturated shard, served fairly by account, and within an account by session. A
//! client repeats what is dropped.

use std::collections::hash_map::Entry;
use std::time::Duration;

use kenvat_protocol::fair_queue::FairQueue;
use kenvat_protocol::{AccountId, HashMap, Timestamp, VatId};

/// How long a request has been queued.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestWait {
    pub total: Duration,
    /// The part since it became its account's first.
    pub for_other_accounts: Duration,
}

struct AccountQueue<T> {
    /// By session, each request after its arrival time and its size.
    requests: FairQueue<(Timestamp, usize, T), Option<VatId>>,
    size_bytes: usize,
    /// When the account's first request became that.
    first_since: Timestamp,
}

pub struct RequestQueue<T> {
    /// Each account that has a request, once. It is charged for a request when it is queued for the next.
    schedule: FairQueue<AccountId>,
    accounts: HashMap<AccountId, AccountQueue<T>>,
    size_bytes: usize,
    max_bytes: usize,
    dropped_count: u64,
}

impl<T> RequestQueue<T> {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            schedule: FairQueue::default(),
            accounts: HashMap::default(),
            size_bytes: 0,
            max_bytes,
            dropped_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.schedule.is_empty()
    }

    pub fn dropped_count(&self) -> u64 {
        self.dropped_count
    }

    /// Drops `request` if its account holds as much as is free. `heap_bytes` is its memory besides its own size.
    pub fn push_request(
        &mut self,
        account: AccountId,
        session: Option<VatId>,
        heap_bytes: usize,
        request: T,
        now: Timestamp,
    ) {
        if self.size_bytes + self.accounts.get(&account).map_or(0, |queue| queue.size_bytes) >= self.max_bytes {
            self.dropped_count += 1;
            return;
        }
        let size_bytes = size_of::<T>() + heap_bytes;
        let queue = self.accounts.entry(account).or_insert_with(|| {
            self.schedule.push_item(account, size_bytes as u64, account);
            AccountQueue { requests: FairQueue::default(), size_bytes: 0, first_since: now }
        });
        queue.size_bytes += size_bytes;
        self.size_bytes += size_bytes;
        queue.requests.push_item(session, size_bytes as u64, (now, size_bytes, request));
    }

    /// Returns the next request, after its size and what it has waited for.
    pub fn poll_request(&mut self, now: Timestamp) -> Option<(usize, RequestWait, T)> {
        let account = self.schedule.pop_item()?;
        let Entry::Occupied(mut entry) = self.accounts.entry(account) else { unreachable!("it has a request") };
        let queue = entry.get_mut();
        let (arrival_time, size_bytes, request) = queue.requests.pop_item().expect("a scheduled account has a request");
        let for_other_accounts = now - std::mem::replace(&mut queue.first_since, now);
        queue.size_bytes -= size_bytes;
        self.size_bytes -= size_bytes;
        if queue.requests.is_empty() {
            entry.remove();
        } else {
            self.schedule.push_item(account, size_bytes as u64, account);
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
        (0..10_000).for_each(|_| queue.push_request(AccountId(1), None, 200, 'f', Timestamp::ZERO));
        queue.push_request(AccountId(2), None, 200, 'l', Timestamp::ZERO);
        assert_eq!([(); 2].map(|()| queue.poll_request(Timestamp(1_000)).unwrap().2), ['f', 'l']);
        assert!(queue.dropped_count() > 7_000);
        let (_, wait, _) = queue.poll_request(Timestamp(3_000)).unwrap();
        assert_eq!([wait.total, wait.for_other_accounts], [3, 2].map(Duration::from_millis));
    }

    #[test]
    fn sessions_share_the_part_of_their_account_and_keep_their_order() {
        let mut queue = RequestQueue::new(1 << 20);
        for (account, session, requests) in [(1, 1, "abcd"), (1, 2, "xy"), (2, 3, "1234")] {
            for request in requests.chars() {
                queue.push_request(AccountId(account), Some(VatId(session)), 200, request, Timestamp::ZERO);
            }
        }
        let order = String::from_iter(std::iter::from_fn(|| Some(queue.poll_request(Timestamp::ZERO)?.2)));
        assert_eq!(order, "a1x2b3y4cd");
    }
}
