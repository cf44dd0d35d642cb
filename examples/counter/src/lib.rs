//! A counter. Its heap is saved after every call, so it needs no persistence code.

use std::time::Duration;

use kenvat::{Result, Shared};

#[derive(Default)]
struct Counter {
    count: u64,
}

#[kenvat::object]
impl Counter {
    /// Adds `amount` and returns the new count.
    pub fn add(&mut self, amount: u64) -> Result<u64> {
        self.count = self.count.checked_add(amount).ok_or("the count would overflow")?;
        kenvat::log!("added {amount}; the count is {}", self.count);
        Ok(self.count)
    }

    /// Adds `amount` after `delay_ms`. A crash during the wait is only a delay.
    pub async fn add_later(this: Shared<Self>, amount: u64, delay_ms: u64) -> Result<u64> {
        kenvat::sleep(Duration::from_millis(delay_ms)).await?;
        this.borrow_mut().add(amount)
    }

    /// Returns the count.
    pub fn get_count(&self) -> u64 {
        self.count
    }
}

kenvat::export_contract!(Counter: Default);
