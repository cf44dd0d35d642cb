//! First-in, first-out queues in which a task waits for earlier purchases.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use kenvat::{Result, Shared, ensure};

/// Keeps the waiting requests within about 16 MiB of the heap. An item that a request names weighs 1.
const MAX_TOTAL_WEIGHT: usize = 1 << 18;
/// The weight of a request's task.
const REQUEST_WEIGHT: usize = 16;

/// The weight of the waiting requests.
#[derive(Default)]
pub struct Budget {
    total_weight: usize,
    weight_by_account: BTreeMap<u64, usize>,
}

/// One request's part of a [`Budget`], until it is dropped.
pub struct Reservation {
    budget: Shared<Budget>,
    account: u64,
    weight: usize,
}

impl Reservation {
    /// An account gets at most half of what the others leave.
    pub fn new(budget: &Shared<Budget>, account: u64, item_count: usize) -> Result<Self> {
        let Budget { total_weight, weight_by_account } = &mut *budget.borrow_mut();
        let (weight, account_weight) = (REQUEST_WEIGHT + item_count, *weight_by_account.get(&account).unwrap_or(&0));
        ensure!(
            *total_weight + account_weight + 2 * weight <= MAX_TOTAL_WEIGHT,
            Overloaded,
            "too many requests are waiting"
        );
        *total_weight += weight;
        weight_by_account.insert(account, account_weight + weight);
        Ok(Self { budget: budget.clone(), account, weight })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let Budget { total_weight, weight_by_account } = &mut *self.budget.borrow_mut();
        *total_weight -= self.weight;
        if let Some(weight) = weight_by_account.remove(&self.account).filter(|&weight| weight > self.weight) {
            weight_by_account.insert(self.account, weight - self.weight);
        }
    }
}

/// One queue for each key.
#[derive(Default)]
pub struct Queues {
    /// By key and sequence, with the waker of the task that waits in that queue.
    entries: BTreeMap<(u64, u64), Option<Waker>>,
    ready_wakers: VecDeque<Waker>,
    last_sequence: u64,
}

/// A position in several queues. All queues have the same order, so no entries wait for each other in a cycle.
pub struct QueueEntry {
    queues: Shared<Queues>,
    keys: Vec<u64>,
    sequence: u64,
}

impl QueueEntry {
    pub fn new(queues: &Shared<Queues>, keys: &[u64]) -> Self {
        queues.borrow_mut().last_sequence += 1;
        let sequence = queues.borrow().last_sequence;
        queues.borrow_mut().entries.extend(keys.iter().map(|&key| ((key, sequence), None)));
        Self { queues: queues.clone(), keys: keys.to_vec(), sequence }
    }

    /// Returns once the entry is the first in all its queues, or has left them.
    pub async fn wait_until_first(&self) {
        self.wait_until_first_and(|| true).await;
    }

    /// Also waits until `is_ready` returns true. Call [`wake_first_entries`] when its result may have changed.
    pub async fn wait_until_first_and(&self, is_ready: impl Fn() -> bool) {
        for &key in &self.keys {
            poll_fn(|context| {
                let entries = &mut self.queues.borrow_mut().entries;
                if (entries.range((key, 0)..(key, self.sequence)).next().is_some() || !is_ready())
                    && let Some(waker) = entries.get_mut(&(key, self.sequence))
                {
                    *waker = Some(context.waker().clone());
                    return Poll::Pending;
                }
                Poll::Ready(())
            })
            .await;
        }
    }

    pub fn leave_queues(&self) {
        let Queues { entries, ready_wakers, .. } = &mut *self.queues.borrow_mut();
        let previous_count = ready_wakers.len();
        for &key in &self.keys {
            ready_wakers.extend(entries.remove(&(key, self.sequence)).flatten());
            let first_entry = entries.range_mut((key, 0)..=(key, u64::MAX)).next();
            ready_wakers.extend(first_entry.and_then(|(_, waker)| waker.take()));
        }
        if ready_wakers.len() > previous_count {
            kenvat::spawn(wake_ready_tasks(self.queues.clone()));
        }
    }
}

impl Drop for QueueEntry {
    fn drop(&mut self) {
        self.leave_queues();
    }
}

/// Wakes the first entry in the queue of each of `keys`.
pub fn wake_first_entries(queues: &Shared<Queues>, keys: &[u64]) {
    // An entry that leaves a queue wakes its first entry.
    drop(QueueEntry::new(queues, keys));
}

/// Wakes one task in each turn, because a turn has no fuel to resume any number of them.
async fn wake_ready_tasks(queues: Shared<Queues>) {
    while !queues.borrow().ready_wakers.is_empty() {
        _ = kenvat::sleep(Duration::ZERO).await;
        if let Some(waker) = queues.borrow_mut().ready_wakers.pop_front() {
            waker.wake();
        }
    }
}
