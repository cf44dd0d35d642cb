//! Refunds the offers whose deadline has passed, round-robin across accounts and in bounded steps.
//!
//! A late refund is safe, because an offer past its deadline cannot settle.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use kenvat_interface::{CloseReason, OfferId};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, HashMap, Role};
use kenvat_shard_state::cost::get_output_cost;

use crate::operation::Operation;
use crate::store::StoredOffer;

/// The offers of one account that are refunded before the next account's, from each tier of the store.
const QUANTUM_OFFER_COUNT: usize = 8;
/// The refund, its receipt and the agent's notice.
const EXPIRY_COST: Duration = Duration::from_micros(20);
/// How often the host is asked again about a postponed account.
const RECHECK_INTERVAL_US: u64 = 1_000;
/// The most that [`DueOffers::credit_count`] saves.
const MAX_CREDIT_COUNT: i64 = 64 + RESERVED_CREDIT_COUNT;
/// The credit with which a backlog starts, and which only the offers that pass it can use.
const RESERVED_CREDIT_COUNT: i64 = 16;

/// One account's offers past their deadline.
struct DueOffers {
    resident_ids: VecDeque<OfferId>,
    /// When the first was found to be due.
    start_us: u64,
    /// The refunds that need not wait for windows or for the backlog. Each new offer adds one, since its agent could have had it refunded at once.
    /// Some flow of a busy account is nearly always overdrawn by its payouts, which would otherwise starve its expiries.
    credit_count: i64,
}

/// The accounts that have offers past their deadline.
#[derive(Default)]
pub struct ExpiryQueue {
    /// Each account is in `rotation` or in `postponed_accounts`.
    accounts: HashMap<AccountId, DueOffers>,
    rotation: VecDeque<AccountId>,
    postponed_accounts: Vec<AccountId>,
    last_step_us: u64,
}

impl ExpiryQueue {
    fn insert_account(&mut self, account: AccountId) -> &mut DueOffers {
        match self.accounts.entry(account) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                self.rotation.push_back(account);
                let (start_us, credit_count) = (self.last_step_us, RESERVED_CREDIT_COUNT);
                entry.insert(DueOffers { resident_ids: VecDeque::new(), start_us, credit_count })
            }
        }
    }

    #[inline]
    pub fn record_new_offer(&mut self, account: AccountId) {
        if let Some(offers) = self.accounts.get_mut(&account) {
            offers.credit_count = MAX_CREDIT_COUNT.min(offers.credit_count + 1);
        }
    }

    pub fn next_deadline_us(&self) -> Option<u64> {
        let recheck_us = (!self.postponed_accounts.is_empty()).then_some(self.last_step_us + RECHECK_INTERVAL_US);
        if self.rotation.is_empty() { recheck_us } else { Some(0) }
    }
}

impl Operation<'_> {
    pub fn expire_offers(&mut self, max_fuel: u64) -> Result<(), StateError> {
        let queue = &mut self.escrow.expiries;
        queue.last_step_us = self.time_us;
        queue.rotation.extend(queue.postponed_accounts.drain(..));
        while let Some((account, id)) = self.escrow.offers.resident.pop_due_offer(self.time_us) {
            let offers = self.escrow.expiries.insert_account(account);
            // An account's ordinary expiries pass the backlog of its earlier ones, which can last many seconds.
            if offers.start_us == self.time_us || offers.credit_count <= 0 {
                offers.resident_ids.push_back(id);
            } else if self.must_yield(max_fuel) {
                self.escrow.expiries.insert_account(account).resident_ids.push_front(id);
            } else {
                self.expire_resident_offer(account, id, true)?;
            }
        }
        while let Some(account) = self.escrow.offers.archive.pop_due_account(self.time_us) {
            self.escrow.expiries.insert_account(account);
        }
        while let Some(account) = self.escrow.expiries.rotation.pop_front() {
            let is_overdrawn = self.host.get_admission().find_flow_exceeding_window(account, Role::Ledger).is_some();
            let has_credit = self.escrow.expiries.insert_account(account).credit_count > RESERVED_CREDIT_COUNT;
            if self.host.must_defer_background_work(account) || (is_overdrawn && !has_credit) {
                self.escrow.expiries.postponed_accounts.push(account);
            } else if self.expire_quantum(account, is_overdrawn)? {
                self.escrow.expiries.rotation.push_back(account);
            } else {
                self.escrow.expiries.accounts.remove(&account);
            }
            if self.must_yield(max_fuel) {
                break;
            }
        }
        Ok(())
    }

    fn expire_offer(&mut self, account: AccountId, stored: &StoredOffer, uses_credit: bool) {
        self.escrow.expiries.insert_account(account).credit_count -= i64::from(uses_credit);
        self.close_offer(stored, "expired", CloseReason::Expired);
        self.host.charge_background_work(account, EXPIRY_COST + get_output_cost(stored.record_bytes as u64));
    }

    fn expire_resident_offer(&mut self, account: AccountId, id: OfferId, uses_credit: bool) -> Result<(), StateError> {
        // An offer that has moved to the archive is found there.
        let Some(stored) = self.escrow.offers.resident.find_offer(id)? else { return Ok(()) };
        self.charge_offer(&stored);
        if stored.offer.deadline_us <= self.time_us {
            self.expire_offer(account, &stored, uses_credit);
        } else {
            // The operator has set the shard's time back, so the offer awaits its deadline again.
            self.escrow.offers.modify_offer(stored, |_| {}, self.host);
        }
        Ok(())
    }

    /// Returns whether `account` may have further offers past their deadline.
    fn expire_quantum(&mut self, account: AccountId, uses_credit: bool) -> Result<bool, StateError> {
        for _ in 0..QUANTUM_OFFER_COUNT {
            let Some(id) = self.escrow.expiries.insert_account(account).resident_ids.pop_front() else { break };
            self.expire_resident_offer(account, id, uses_credit)?;
        }
        let archived_offers = self.escrow.offers.archive.read_due_offers(account, QUANTUM_OFFER_COUNT, self.host)?;
        for stored in &archived_offers {
            self.charge_offer(stored);
            self.expire_offer(account, stored, uses_credit);
        }
        Ok(archived_offers.len() == QUANTUM_OFFER_COUNT
            || archived_offers.last().is_some_and(StoredOffer::has_many_items)
            || !self.escrow.expiries.insert_account(account).resident_ids.is_empty())
    }
}
