//! Finds the accounts whose prepaid deliveries are frequent enough to need a [`super::Budget`].
//!
//! Every trader's offers reach every thread, but most only a few times a second. A budget for each would miss the cache, and would
//! earn too little to be a reservation.

use kenvat_protocol::AccountId;

const INDEX_BITS: u32 = 12;
/// The deliveries of an account in each period that no budget records.
const UNRECORDED_COUNT: u8 = 3;

/// The deliveries of the current period, by a hash of their account. A collision only makes an account frequent sooner.
pub struct DeliveryCounts(Box<[u8; 1 << INDEX_BITS]>);

impl Default for DeliveryCounts {
    fn default() -> Self {
        Self(Box::new([0; _]))
    }
}

#[inline]
fn get_index(account: AccountId) -> usize {
    (account.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - INDEX_BITS)) as usize
}

impl DeliveryCounts {
    #[inline]
    pub fn is_frequent(&self, account: AccountId) -> bool {
        self.0[get_index(account)] == UNRECORDED_COUNT
    }

    /// Counts a delivery, and returns whether its `account` was frequent before.
    #[inline]
    pub fn count_delivery(&mut self, account: AccountId) -> bool {
        let is_frequent = self.is_frequent(account);
        self.0[get_index(account)] += u8::from(!is_frequent);
        is_frequent
    }

    pub fn end_period(&mut self) {
        self.0.fill(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_accounts_hide_a_frequent_one_and_few_rare_ones_seem_frequent() {
        let (mut counts, mut other_accounts) = (DeliveryCounts::default(), (100..).map(AccountId));
        for _ in 0..2 {
            let recorded_count = (0..1000).filter(|_| {
                counts.count_delivery(other_accounts.next().unwrap());
                counts.count_delivery(AccountId(1))
            });
            assert!(recorded_count.count() >= 1000 - usize::from(UNRECORDED_COUNT));
            assert!(other_accounts.by_ref().take(1000).filter(|&account| counts.is_frequent(account)).count() < 10);
            counts.end_period();
            assert!(!counts.is_frequent(AccountId(1)));
        }
    }
}
