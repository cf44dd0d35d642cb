//! Chooses the next vat: the group that has used the least fuel goes first, and its vats run round-robin.
//!
//! An account's contracts are one group and its ledgers another, so more vats gain it no share.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kenvat_protocol::{AccountId, HashMap, Timestamp, VatId};
use kenvat_sandbox::prefetch_line;
use kenvat_shard_state::is_system_contract;
use smallvec::SmallVec;

use super::fuel_limiter::FuelLimiter;

/// About as many cache misses as a core can overlap in one loop.
pub const PREDICTED_VAT_COUNT: usize = 16;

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
    /// Queued vats that are in no group yet. Inserting many at once lets their cache misses overlap.
    new_vats: Vec<(GroupId, VatId)>,
    runnable_groups: BinaryHeap<Reverse<(u64, GroupId)>>,
    /// The runnable groups that [`Self::predict_vats`] has moved out of `runnable_groups`, in ascending order.
    predicted_groups: VecDeque<(u64, GroupId)>,
    paced_groups: BinaryHeap<Reverse<(Timestamp, GroupId)>>,
    /// The virtual fuel of the group that ran last. A group resumes no lower, so idle time earns it no credit.
    virtual_fuel: u64,
}

impl Scheduler {
    /// Queues `vat`, which must not be queued already.
    pub fn push_vat(&mut self, owner: AccountId, vat: VatId) {
        self.new_vats.push((GroupId { owner, is_system: is_system_contract(vat) }, vat));
    }

    #[inline]
    fn insert_new_vats(&mut self) {
        for chunk in self.new_vats.chunks(PREDICTED_VAT_COUNT) {
            for group in chunk.iter().filter_map(|(id, _)| self.groups.get(id)) {
                prefetch_line(group.vats.as_slices().0.as_ptr());
            }
            for &(id, vat) in chunk {
                let group = self.groups.entry(id).or_default();
                group.vats.push_back(vat);
                if !std::mem::replace(&mut group.is_active, true) {
                    self.runnable_groups.push(Reverse((group.virtual_fuel.max(self.virtual_fuel), id)));
                }
            }
        }
        self.new_vats.clear();
    }

    /// Returns the runnable group with the least virtual fuel.
    #[inline]
    fn peek_group(&self) -> Option<(u64, GroupId)> {
        let queued = self.runnable_groups.peek().map(|entry| entry.0);
        self.predicted_groups.front().copied().into_iter().chain(queued).min()
    }

    /// Makes `vat` the next to run in its group, if it was the last to be queued there.
    pub fn prioritize_vat(&mut self, owner: AccountId, vat: VatId) {
        self.insert_new_vats();
        let id = GroupId { owner, is_system: is_system_contract(vat) };
        let vats = &mut self.groups.get_mut(&id).expect("the vat is queued").vats;
        if vats.back() == Some(&vat) {
            vats.rotate_right(1);
        }
    }

    /// Ends the current pause of the contracts of `owner`.
    pub fn resume_account(&mut self, owner: AccountId) {
        let (id, paced_count) = (GroupId { owner, is_system: false }, self.paced_groups.len());
        self.paced_groups.retain(|entry| entry.0.1 != id);
        if self.paced_groups.len() < paced_count {
            self.paced_groups.push(Reverse((Timestamp::ZERO, id)));
        }
    }

    /// Removes the next vat. [`Self::charge_group`] must follow for the returned group.
    pub fn pop_vat(&mut self, fuel_limiter: &FuelLimiter, now: Timestamp) -> Option<(GroupId, VatId)> {
        self.insert_new_vats();
        while let Some(&Reverse((_, id))) = self.paced_groups.peek().filter(|entry| entry.0.0 <= now) {
            self.paced_groups.pop();
            let group = self.groups.get_mut(&id).expect("a paced group exists");
            group.has_waited = true;
            self.runnable_groups.push(Reverse((group.virtual_fuel.max(self.virtual_fuel), id)));
        }
        loop {
            let (virtual_fuel, id) = self.peek_group()?;
            if self.predicted_groups.pop_front_if(|(_, first_id)| *first_id == id).is_none() {
                self.runnable_groups.pop();
            }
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
        let id = self.peek_group().map_or(running_group, |(_, id)| id);
        self.groups.get(&id)?.vats.front().copied()
    }

    /// Returns the vats that probably run next, or none while the groups of its last result have yet to run. It does not
    /// change the order.
    #[inline]
    pub fn predict_vats(&mut self) -> SmallVec<[VatId; PREDICTED_VAT_COUNT]> {
        if !self.predicted_groups.is_empty() {
            return SmallVec::new();
        }
        let groups = std::iter::from_fn(|| self.runnable_groups.pop()).take(PREDICTED_VAT_COUNT);
        self.predicted_groups.extend(groups.map(|entry| entry.0));
        self.predicted_groups.iter().filter_map(|(_, id)| self.groups[id].vats.front().copied()).collect()
    }

    pub fn charge_group(&mut self, id: GroupId, fuel: u64) {
        self.insert_new_vats();
        let group = self.groups.get_mut(&id).expect("the group is running");
        group.virtual_fuel = self.virtual_fuel + fuel;
        group.is_active = !group.vats.is_empty();
        if group.is_active {
            self.runnable_groups.push(Reverse((group.virtual_fuel, id)));
        }
    }

    pub fn count_runnable_groups(&mut self) -> usize {
        self.insert_new_vats();
        self.runnable_groups.len() + self.predicted_groups.len()
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.new_vats.is_empty() && self.peek_group().is_none() {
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
    use crate::scheduling::fuel_limiter::TurnCost;

    #[test]
    fn predictions_do_not_change_the_order() {
        let list_vats = |is_predicting: bool| {
            let (fuel_limiter, mut scheduler, mut vats) = (FuelLimiter::default(), Scheduler::default(), Vec::new());
            for index in 1..2_000 {
                for index in 2 * index..2 * index + 2 {
                    scheduler.push_vat(AccountId(index * index % 47), VatId::new(ShardId(1), Role::Contract, index));
                }
                for _ in 0..index % 4 {
                    let Some((group, vat)) = scheduler.pop_vat(&fuel_limiter, Timestamp::ZERO) else { break };
                    assert!(!is_predicting || scheduler.predict_vats().len() <= PREDICTED_VAT_COUNT);
                    scheduler.charge_group(group, vat.index() * 7919 % 1_000);
                    vats.push((vat, scheduler.count_runnable_groups()));
                }
            }
            vats
        };
        assert_eq!(list_vats(true), list_vats(false));
    }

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
