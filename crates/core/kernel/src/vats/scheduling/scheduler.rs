//! Chooses the next vat: the group that has used the least fuel goes first, and its vats run round-robin.
//!
//! An account's contracts are one group and its ledgers another, so more vats gain it no share.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kenvat_protocol::{AccountId, HashMap, Timestamp, VatId};

use super::fuel_limiter::FuelLimiter;
use crate::vats::state::vat::is_system_contract;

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
    /// Whether the group has waited for its account's earlier turns. It does not also wait for those that the worker's
    /// other shards have run meanwhile, or they could starve it.
    has_waited: bool,
}

#[derive(Default)]
pub struct Scheduler {
    groups: HashMap<GroupId, Group>,
    runnable_groups: BinaryHeap<Reverse<(u64, GroupId)>>,
    paced_groups: BinaryHeap<Reverse<(Timestamp, GroupId)>>,
    /// The virtual fuel of the group that ran last. A group resumes no lower, so idle time earns it no credit.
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

    /// Makes `vat` the next to run in its group, if it was the last to be queued there.
    pub fn prioritize_vat(&mut self, owner: AccountId, vat: VatId) {
        let id = GroupId { owner, is_system: is_system_contract(vat) };
        let vats = &mut self.groups.get_mut(&id).expect("the vat is queued").vats;
        if vats.back() == Some(&vat) {
            vats.rotate_right(1);
        }
    }

    /// Removes the next vat. [`Self::charge_group`] must follow for the returned group.
    pub fn pop_vat(&mut self, fuel_limiter: &FuelLimiter, now: Timestamp) -> Option<(GroupId, VatId)> {
        while let Some(&Reverse((_, id))) = self.paced_groups.peek().filter(|entry| entry.0.0 <= now) {
            self.paced_groups.pop();
            let group = self.groups.get_mut(&id).expect("a paced group exists");
            group.has_waited = true;
            self.runnable_groups.push(Reverse((group.virtual_fuel.max(self.virtual_fuel), id)));
        }
        loop {
            let Reverse((virtual_fuel, id)) = self.runnable_groups.pop()?;
            let group = self.groups.get_mut(&id).expect("a runnable group exists");
            let is_due = std::mem::take(&mut group.has_waited) || id.is_system;
            let resume_time = if is_due { now } else { fuel_limiter.get_resume_time(id.owner) };
            if resume_time > now {
                self.paced_groups.push(Reverse((resume_time, id)));
                continue;
            }
            self.virtual_fuel = virtual_fuel;
            return Some((id, group.vats.pop_front().expect("a runnable group has a vat")));
        }
    }

    /// Returns the vat that probably follows the one that is running for `running_group`.
    #[inline]
    pub fn predict_next_vat(&self, running_group: GroupId) -> Option<VatId> {
        let id = self.runnable_groups.peek().map_or(running_group, |&Reverse((_, id))| id);
        self.groups.get(&id)?.vats.front().copied()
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

#[cfg(test)]
mod tests {
    use kenvat_protocol::{Role, ShardId};

    use super::*;
    use crate::vats::scheduling::fuel_limiter::TurnCost;

    #[test]
    fn shards_of_one_worker_share_the_rate_of_a_paced_account() {
        let (account, neighbor, vat) = (AccountId(2), AccountId(3), VatId::new(ShardId(1), Role::Contract, 1));
        let (mut fuel_limiter, mut schedulers, mut turn_counts) =
            (FuelLimiter::default(), <[Scheduler; 2]>::default(), [0; 2]);
        schedulers.iter_mut().for_each(|scheduler| scheduler.push_vat(account, vat));
        for now in (1..=10_000).map(|time_ms| Timestamp(time_ms * 1000)) {
            fuel_limiter.charge_turn(neighbor, TurnCost::default(), 1_000, now);
            for (scheduler, turn_count) in schedulers.iter_mut().zip(&mut turn_counts) {
                while let Some((group, vat)) = scheduler.pop_vat(&fuel_limiter, now) {
                    fuel_limiter.charge_turn(account, TurnCost::from_fuel(10), 1_000, now);
                    scheduler.push_vat(account, vat);
                    scheduler.charge_group(group, 10);
                    *turn_count += 1;
                }
            }
        }
        assert!(turn_counts.iter().all(|count| (495..=505).contains(count)), "{turn_counts:?}");
    }
}
