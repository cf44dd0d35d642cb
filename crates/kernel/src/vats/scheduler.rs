//! Chooses the next vat: the group that has used the least fuel goes first, and its vats take turns.
//!
//! An account's contracts are one group, so more vats gain it no share. All system contracts are another.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kenvat_protocol::{AccountId, HashMap, Timestamp, VatId};

use super::pacer::Pacer;

/// The group of the system contracts, and the owner of the escrows. No account has this id.
pub const SYSTEM_ACCOUNT: AccountId = AccountId(0);
/// The system contracts work for every account, so they get the share of this many.
const SYSTEM_WEIGHT: u64 = 4;

#[derive(Default)]
struct Group {
    vats: VecDeque<VatId>,
    virtual_fuel: u64,
    /// Whether the group is runnable, paced or running.
    is_active: bool,
}

#[derive(Default)]
pub struct Scheduler {
    groups: HashMap<AccountId, Group>,
    runnable_groups: BinaryHeap<Reverse<(u64, AccountId)>>,
    paced_groups: BinaryHeap<Reverse<(Timestamp, AccountId)>>,
    /// That of the group that ran last. A group resumes no lower, so idle time earns it no credit.
    virtual_fuel: u64,
}

impl Scheduler {
    /// Queues `vat`, which must not be queued already.
    pub fn push_vat(&mut self, account: AccountId, vat: VatId) {
        let group = self.groups.entry(account).or_default();
        group.vats.push_back(vat);
        if !std::mem::replace(&mut group.is_active, true) {
            self.runnable_groups.push(Reverse((group.virtual_fuel.max(self.virtual_fuel), account)));
        }
    }

    /// Removes the next vat. [`Self::charge_group`] must follow for the returned group.
    pub fn pop_vat(&mut self, pacer: &Pacer, now: Timestamp) -> Option<(AccountId, VatId)> {
        while let Some(&Reverse((_, account))) = self.paced_groups.peek().filter(|entry| entry.0.0 <= now) {
            self.paced_groups.pop();
            self.runnable_groups.push(Reverse((self.groups[&account].virtual_fuel.max(self.virtual_fuel), account)));
        }
        loop {
            let Reverse((virtual_fuel, account)) = self.runnable_groups.pop()?;
            let resume_time = pacer.get_resume_time(account);
            if resume_time > now {
                self.paced_groups.push(Reverse((resume_time, account)));
                continue;
            }
            self.virtual_fuel = virtual_fuel;
            let vat = self.groups.get_mut(&account).and_then(|group| group.vats.pop_front());
            return Some((account, vat.expect("a runnable group has a vat")));
        }
    }

    pub fn charge_group(&mut self, account: AccountId, fuel: u64) {
        let group = self.groups.get_mut(&account).expect("the group is running");
        group.virtual_fuel = self.virtual_fuel + if account == SYSTEM_ACCOUNT { fuel / SYSTEM_WEIGHT } else { fuel };
        group.is_active = !group.vats.is_empty();
        if group.is_active {
            self.runnable_groups.push(Reverse((group.virtual_fuel, account)));
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.runnable_groups.is_empty() {
            self.paced_groups.peek().map_or(Timestamp::MAX, |entry| entry.0.0)
        } else {
            Timestamp::ZERO
        }
    }
}
