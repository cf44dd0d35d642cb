//! Chooses the next vat: the group that has used the least fuel goes first, and its vats run round-robin.
//!
//! An account's contracts are one group and its ledgers another, so more vats gain it no share.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kenvat_protocol::{AccountId, HashMap, Timestamp, VatId};

use super::pacer::Pacer;
use super::vat::is_system_contract;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId {
    owner: AccountId,
    /// System contracts work for every account, so they are never paced.
    is_system: bool,
}

#[derive(Default)]
struct Group {
    vats: VecDeque<VatId>,
    virtual_fuel: u64,
    /// Whether the group is runnable, paced or running.
    is_active: bool,
}

#[derive(Default)]
pub struct Scheduler {
    groups: HashMap<GroupId, Group>,
    runnable_groups: BinaryHeap<Reverse<(u64, GroupId)>>,
    paced_groups: BinaryHeap<Reverse<(Timestamp, GroupId)>>,
    /// That of the group that ran last. A group resumes no lower, so idle time earns it no credit.
    virtual_fuel: u64,
}

impl Scheduler {
    /// Queues `vat`, which must not be queued already.
    pub fn push_vat(&mut self, owner: AccountId, vat: VatId) {
        let id = GroupId { owner, is_system: is_system_contract(vat) };
        let group = self.groups.entry(id).or_default();
        group.vats.push_back(vat);
        if !std::mem::replace(&mut group.is_active, true) {
            self.runnable_groups.push(Reverse((group.virtual_fuel.max(self.virtual_fuel), id)));
        }
    }

    /// Makes `vat`, which was the last to be queued in its group, the next to run in it.
    pub fn prioritize_vat(&mut self, owner: AccountId, vat: VatId) {
        let id = GroupId { owner, is_system: is_system_contract(vat) };
        self.groups.get_mut(&id).expect("the vat is queued").vats.rotate_right(1);
    }

    /// Removes the next vat. [`Self::charge_group`] must follow for the returned group.
    pub fn pop_vat(&mut self, pacer: &Pacer, now: Timestamp) -> Option<(GroupId, VatId)> {
        while let Some(&Reverse((_, id))) = self.paced_groups.peek().filter(|entry| entry.0.0 <= now) {
            self.paced_groups.pop();
            self.runnable_groups.push(Reverse((self.groups[&id].virtual_fuel.max(self.virtual_fuel), id)));
        }
        loop {
            let Reverse((virtual_fuel, id)) = self.runnable_groups.pop()?;
            let resume_time = if id.is_system { now } else { pacer.get_resume_time(id.owner) };
            if resume_time > now {
                self.paced_groups.push(Reverse((resume_time, id)));
                continue;
            }
            self.virtual_fuel = virtual_fuel;
            let vat = self.groups.get_mut(&id).and_then(|group| group.vats.pop_front());
            return Some((id, vat.expect("a runnable group has a vat")));
        }
    }

    pub fn charge_group(&mut self, id: GroupId, fuel: u64) {
        let group = self.groups.get_mut(&id).expect("the group is running");
        group.virtual_fuel = self.virtual_fuel + fuel;
        group.is_active = !group.vats.is_empty();
        if group.is_active {
            self.runnable_groups.push(Reverse((group.virtual_fuel, id)));
        }
    }

    pub fn runnable_group_count(&self) -> usize {
        self.runnable_groups.len()
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.runnable_groups.is_empty() {
            self.paced_groups.peek().map_or(Timestamp::MAX, |entry| entry.0.0)
        } else {
            Timestamp::ZERO
        }
    }
}
