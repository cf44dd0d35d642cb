//! Runs the steps and calls that a message or a timer has woken.
//!
//! They normally run at once. When the operation has no fuel, the slice no time or its batch no space left, they enter the [`Backlog`], and so does
//! whatever their accounts wake later. Other accounts' messages then neither run that work nor wait behind it.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, HashMap, HashSet};
use kenvat_shard_state::cost::get_fuel_cost;

use crate::lanes::Slot;
use crate::operation::Operation;

/// How often the host is asked again about an account with a debt.
const RECHECK_INTERVAL_US: u64 = 1_000;

/// A record that may be able to advance. Its slot may have been reused, because a superfluous attempt is harmless.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum WokenRecord {
    Step(Slot),
    Call(Slot),
}

/// It is not stored, since a new leader wakes every record.
#[derive(Default)]
pub struct Backlog {
    /// Each record, after the steady time through which keys may expire before it has run.
    queues: HashMap<AccountId, VecDeque<(u64, WokenRecord)>>,
    records: HashSet<(AccountId, WokenRecord)>,
    /// Each account of `queues` is here or in `postponed_accounts`.
    rotation: VecDeque<AccountId>,
    postponed_accounts: Vec<AccountId>,
    recheck_time_us: u64,
}

impl Backlog {
    pub fn next_deadline_us(&self) -> Option<u64> {
        let recheck_time_us = (!self.postponed_accounts.is_empty()).then_some(self.recheck_time_us);
        if self.rotation.is_empty() { recheck_time_us } else { Some(0) }
    }

    /// Returns the steady time through which keys may expire. A step in the backlog may have been woken to read its key's outcome.
    pub fn get_expiry_limit_us(&self) -> u64 {
        self.queues.values().filter_map(|queue| Some(queue.front()?.0)).min().unwrap_or(u64::MAX)
    }

    fn push_record(&mut self, account: AccountId, expiry_limit_us: u64, record: WokenRecord) {
        let queue = match self.queues.entry(account) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                self.rotation.push_front(account);
                entry.insert(VecDeque::new())
            }
        };
        if self.records.insert((account, record)) {
            queue.push_back((expiry_limit_us, record));
        }
    }

    fn pop_record(&mut self, account: AccountId) -> Option<WokenRecord> {
        let (_, record) = self.queues.get_mut(&account)?.pop_front()?;
        self.records.remove(&(account, record));
        Some(record)
    }
}

impl Operation<'_> {
    /// Handles all local messages, and advances woken steps and calls until the operation has used `max_fuel`.
    #[inline]
    pub fn run_ready_work(&mut self, max_fuel: u64) -> Result<(), StateError> {
        self.handle_local_messages()?;
        if self.service.steps.has_ready_slot() || self.service.entry.has_ready_slot() {
            self.run_woken_records(max_fuel)?;
        }
        Ok(())
    }

    fn run_woken_records(&mut self, max_fuel: u64) -> Result<(), StateError> {
        while self.fuel_used < max_fuel {
            // The slot of a failing step must not be reused before it is handled, so it cannot enter the backlog.
            if let Some(slot) = self.service.steps.pop_failing_slot() {
                self.fail_destination(slot)?;
                self.charge_transition();
                self.handle_local_messages()?;
                if !self.start_measurement(None) {
                    break;
                }
                continue;
            }
            let Some((account, expiry_limit_us, record)) = self.pop_woken_record() else { break };
            if self.service.backlog.queues.contains_key(&account) {
                self.service.backlog.push_record(account, expiry_limit_us, record);
            } else if self.start_measurement(Some(account)) {
                self.advance_record(account, record)?;
            } else {
                self.service.backlog.push_record(account, expiry_limit_us, record);
                break;
            }
        }
        self.defer_woken_records();
        Ok(())
    }

    /// Returns whether the steps of `account` have recently been slow, or still wait in the backlog.
    #[inline]
    pub fn is_account_slow(&self, account: AccountId) -> bool {
        self.service.backlog.queues.contains_key(&account) || self.host.has_slow_deliveries(account)
    }

    pub fn defer_step(&mut self, account: AccountId, slot: Slot) {
        self.service.backlog.push_record(account, self.host.get_steady_time_us(), WokenRecord::Step(slot));
    }

    fn pop_woken_record(&mut self) -> Option<(AccountId, u64, WokenRecord)> {
        let (steps, entry) = (&mut self.service.steps, &mut self.service.entry);
        loop {
            let expiry_limit_us = if steps.is_recovering() { 0 } else { self.host.get_steady_time_us() };
            let (account, record) = match steps.pop_ready_slot() {
                Some(slot) => (steps.find_account(slot), WokenRecord::Step(slot)),
                None => entry.pop_ready_slot().map(|slot| (entry.find_account(slot), WokenRecord::Call(slot)))?,
            };
            if let Some(account) = account {
                return Some((account, expiry_limit_us, record));
            }
        }
    }

    fn defer_woken_records(&mut self) {
        while let Some((account, expiry_limit_us, record)) = self.pop_woken_record() {
            self.service.backlog.push_record(account, expiry_limit_us, record);
        }
    }

    fn advance_record(&mut self, account: AccountId, record: WokenRecord) -> Result<(), StateError> {
        let initial_fuel = self.fuel_used;
        match record {
            WokenRecord::Step(slot) => self.advance_woken_step(slot)?,
            WokenRecord::Call(slot) => self.advance_call(slot),
        }
        self.charge_transition();
        self.handle_local_messages()?;
        let (fuel, woken_fuel) = (self.fuel_used - initial_fuel, &mut self.service.woken_fuel);
        match woken_fuel.last_mut() {
            Some((last_account, total_fuel)) if *last_account == account => *total_fuel += fuel,
            _ => woken_fuel.push((account, fuel)),
        }
        Ok(())
    }

    /// Serves the accounts of the backlog in rotation, at their expense. Unless all have a debt, it runs at least one record.
    pub fn run_backlog(&mut self, max_fuel: u64) -> Result<(), StateError> {
        if self.service.backlog.queues.is_empty() {
            return Ok(());
        }
        let backlog = &mut self.service.backlog;
        backlog.recheck_time_us = self.host.get_steady_time_us() + RECHECK_INTERVAL_US;
        backlog.rotation.extend(backlog.postponed_accounts.drain(..));
        let mut is_first = true;
        while let Some(account) = self.service.backlog.rotation.pop_front() {
            let mut has_run = false;
            loop {
                if self.service.backlog.queues[&account].is_empty() {
                    self.service.backlog.queues.remove(&account);
                    break;
                }
                let has_capacity = self.start_measurement(Some(account)) && self.fuel_used < max_fuel;
                if self.host.must_defer_background_work(account) {
                    self.service.backlog.postponed_accounts.push(account);
                    break;
                }
                if !has_capacity && !is_first {
                    let rotation = &mut self.service.backlog.rotation;
                    rotation.insert(if has_run { rotation.len() } else { 0 }, account);
                    return Ok(());
                }
                let (initial_fuel, record) = (self.fuel_used, self.service.backlog.pop_record(account));
                self.advance_record(account, record.expect("the account's queue is not empty"))?;
                self.host.charge_background_work(account, get_fuel_cost(self.fuel_used - initial_fuel));
                self.defer_woken_records();
                (is_first, has_run) = (false, true);
            }
        }
        Ok(())
    }
}
