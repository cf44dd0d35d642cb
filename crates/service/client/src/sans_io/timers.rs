//! Timers that cost nothing to postpone, which is what almost every reply does.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use kenvat_protocol::Timestamp;

pub(super) struct Timer {
    /// `Timestamp::MAX` while the timer is stopped. After making it earlier, call [`TimerQueue::schedule_timer`].
    pub deadline: Timestamp,
    /// The time of this timer's valid queue entry.
    queued_time: Timestamp,
}

impl Default for Timer {
    fn default() -> Self {
        Self { deadline: Timestamp::MAX, queued_time: Timestamp::MAX }
    }
}

impl Timer {
    /// Makes the timer expire no later than `deadline`.
    pub fn limit_deadline(&mut self, deadline: Timestamp) {
        self.deadline = self.deadline.min(deadline);
    }

    /// Handles a queue entry that was due. If the deadline has passed, stops the timer and returns true.
    pub fn take_expiry(&mut self, now: Timestamp) -> bool {
        if self.queued_time <= now {
            self.queued_time = Timestamp::MAX;
        }
        let is_expired = self.deadline <= now;
        if is_expired {
            self.deadline = Timestamp::MAX;
        }
        is_expired
    }
}

pub(super) struct TimerQueue<K> {
    entries: BinaryHeap<Reverse<(Timestamp, K)>>,
}

impl<K: Ord + Copy> TimerQueue<K> {
    pub fn new() -> Self {
        Self { entries: BinaryHeap::new() }
    }

    pub fn schedule_timer(&mut self, key: K, timer: &mut Timer) {
        if timer.deadline < timer.queued_time {
            timer.queued_time = timer.deadline;
            self.entries.push(Reverse((timer.deadline, key)));
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.entries.peek().map_or(Timestamp::MAX, |Reverse((time, _))| *time)
    }

    /// Returns the key of a timer that may have expired: see [`Timer::take_expiry`].
    pub fn pop_due_key(&mut self, now: Timestamp) -> Option<K> {
        if self.next_deadline() > now {
            return None;
        }
        self.entries.pop().map(|Reverse((_, key))| key)
    }
}
