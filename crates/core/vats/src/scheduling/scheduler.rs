//! Chooses the next vat: the group that has used the least fuel goes first, and its vats run round-robin.
//!
//! An account's contracts are one group and its ledgers another, so more vats gain it no share. Fuel beyond the account's
//! reservation counts many times, so reserved work goes first.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kenvat_protocol::{AccountId, HashMap, Timestamp, VatId};
use kenvat_sandbox::prefetch_line;
use kenvat_shard_state::{CostLimiter, DebtId, Payer, Priority, WorkKind, is_system_contract};
use smallvec::SmallVec;

use super::thread_shares::{ShardShare, ThreadShares};

/// About as many cache misses as a core can overlap in one loop.
pub const PREDICTED_VAT_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId {
    owner: AccountId,
    /// System contracts work for every account, so they are never deferred.
    is_system: bool,
}

impl GroupId {
    fn get_payer(self) -> Payer {
        Payer(self.owner, WorkKind::Turns)
    }
}

#[derive(Default)]
struct Group {
    vats: VecDeque<VatId>,
    virtual_fuel: u64,
    /// Whether the group is runnable, deferred or running.
    is_active: bool,
    /// Whether the debt for which the group has waited is repaid.
    has_waited: bool,
    /// The number of a slice, and what the group has used of it with [`Priority::ContractDriven`].
    slice_use: (u64, u64),
}

#[derive(Default)]
pub struct Scheduler {
    groups: HashMap<GroupId, Group>,
    /// Queued vats that are in no group yet. Inserting many at once lets their cache misses overlap.
    new_vats: Vec<(GroupId, VatId)>,
    runnable_groups: BinaryHeap<Reverse<(u64, GroupId)>>,
    /// The runnable groups that [`Self::predict_vats`] has moved out of `runnable_groups`, in ascending order.
    predicted_groups: VecDeque<(u64, GroupId)>,
    deferred_groups: Vec<(GroupId, DebtId)>,
    /// The groups whose next step the limiter has postponed, each after its virtual fuel.
    postponed_groups: Vec<(u64, GroupId)>,
    /// When one of `deferred_groups` or `postponed_groups` may be able to run.
    resume_time: Timestamp,
    slice_count: u64,
    /// The most that one group uses of a slice with [`Priority::ContractDriven`].
    max_group_fuel: u64,
    /// The groups that have done so, or have used their share of the thread, each after its virtual fuel.
    yielded_groups: Vec<(u64, GroupId)>,
    share: ShardShare,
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

    /// Makes the groups runnable whose debts are repaid.
    pub fn begin_slice(&mut self, max_group_fuel: u64, limiter: &CostLimiter, shares: &mut ThreadShares) {
        (self.slice_count, self.max_group_fuel) = (self.slice_count + 1, max_group_fuel);
        self.share.begin_slice(shares);
        let resume_group = |(virtual_fuel, id): (u64, _)| Reverse((virtual_fuel.max(self.virtual_fuel), id));
        self.runnable_groups.extend(self.yielded_groups.drain(..).map(resume_group));
        if !limiter.are_overdrafts_exhausted() {
            self.runnable_groups.extend(self.postponed_groups.drain(..).map(resume_group));
        }
        for (id, _) in
            self.deferred_groups.extract_if(.., |(id, debt)| limiter.find_debt(id.get_payer()) != Some(*debt))
        {
            let group = self.groups.get_mut(&id).expect("a deferred group exists");
            group.has_waited = true;
            self.runnable_groups.push(Reverse((group.virtual_fuel.max(self.virtual_fuel), id)));
        }
        self.resume_time = limiter.next_deadline();
    }

    /// Tells the thread's other shards about the groups that the slice has left runnable.
    #[inline]
    pub fn end_slice(&mut self, shares: &mut ThreadShares) {
        let queued_groups = self.runnable_groups.iter().map(|entry| &entry.0);
        let groups = queued_groups.chain(&self.predicted_groups).chain(&self.yielded_groups);
        self.share.end_slice(groups.map(|(_, id)| id.owner), shares);
    }

    /// Removes the next vat. [`Self::charge_group`] or [`Self::postpone_group`] must follow for the returned group.
    pub fn pop_vat(&mut self, limiter: &CostLimiter) -> Option<(GroupId, VatId)> {
        self.insert_new_vats();
        loop {
            let (virtual_fuel, id) = self.peek_group()?;
            if self.predicted_groups.pop_front_if(|(_, first_id)| *first_id == id).is_none() {
                self.runnable_groups.pop();
            }
            let group = self.groups.get_mut(&id).expect("a runnable group exists");
            let is_limited = || !id.is_system && !limiter.is_covered(id.get_payer());
            if group.slice_use > (self.slice_count, self.max_group_fuel) || self.share.must_yield(id.owner, is_limited)
            {
                self.yielded_groups.push((virtual_fuel, id));
                continue;
            }
            if !(group.has_waited || id.is_system)
                && let Some(debt) = limiter.find_debt(id.get_payer())
            {
                self.deferred_groups.push((id, debt));
                self.resume_time = limiter.next_deadline();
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

    /// Like [`Self::charge_group`], for a group whose next step [must be postponed](CostLimiter::must_postpone_step).
    #[cold]
    pub fn postpone_group(&mut self, id: GroupId, fuel: u64, limiter: &CostLimiter) {
        self.insert_new_vats();
        self.groups.get_mut(&id).expect("the group is running").has_waited &= fuel == 0;
        self.postponed_groups.push((self.virtual_fuel + fuel, id));
        self.resume_time = limiter.next_deadline();
    }

    pub fn charge_group(&mut self, id: GroupId, fuel: u64, limiter: &CostLimiter) {
        self.insert_new_vats();
        let group = self.groups.get_mut(&id).expect("the group is running");
        let priority = if id.is_system { Priority::Unreserved } else { limiter.get_priority(id.get_payer()) };
        if priority == Priority::ContractDriven {
            group.slice_use = group.slice_use.max((self.slice_count, 0));
            group.slice_use.1 += fuel;
        }
        group.virtual_fuel = self.virtual_fuel + priority.get_weight() * self.share.charge_fuel(id.owner, fuel);
        (group.is_active, group.has_waited) = (!group.vats.is_empty(), false);
        if group.is_active {
            self.runnable_groups.push(Reverse((group.virtual_fuel, id)));
        }
    }

    pub fn count_deferred_groups(&self) -> usize {
        self.deferred_groups.len()
    }

    pub fn count_runnable_groups(&mut self) -> usize {
        self.insert_new_vats();
        self.runnable_groups.len() + self.predicted_groups.len() + self.yielded_groups.len()
    }

    /// Lists the vats of each group that [`Self::count_runnable_groups`] has just counted.
    pub fn list_runnable_groups(&self) -> impl Iterator<Item = &VecDeque<VatId>> {
        let queued_groups = self.runnable_groups.iter().map(|entry| &entry.0);
        queued_groups.chain(&self.predicted_groups).chain(&self.yielded_groups).map(|(_, id)| &self.groups[id].vats)
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.new_vats.is_empty() && self.yielded_groups.is_empty() && self.peek_group().is_none() {
            let is_waiting = !self.deferred_groups.is_empty() || !self.postponed_groups.is_empty();
            if is_waiting { self.resume_time } else { Timestamp::MAX }
        } else {
            Timestamp::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::{Role, ShardId};
    use kenvat_shard_state::cost::Credit;

    use super::*;

    #[test]
    fn predictions_do_not_change_the_order() {
        let list_vats = |is_predicting: bool| {
            let (limiter, mut scheduler, mut vats) = (CostLimiter::default(), Scheduler::default(), Vec::new());
            for index in 1..2_000 {
                for index in 2 * index..2 * index + 2 {
                    scheduler.push_vat(AccountId(index * index % 47), VatId::new(ShardId(1), Role::Contract, index));
                }
                for _ in 0..index % 4 {
                    let Some((group, vat)) = scheduler.pop_vat(&limiter) else { break };
                    assert!(!is_predicting || scheduler.predict_vats().len() <= PREDICTED_VAT_COUNT);
                    scheduler.charge_group(group, vat.index() * 7919 % 1_000, &limiter);
                    vats.push((vat, scheduler.count_runnable_groups()));
                }
            }
            vats
        };
        assert_eq!(list_vats(true), list_vats(false));
    }

    #[test]
    fn shards_of_one_thread_share_the_loans_of_a_deferred_account() {
        let (account, neighbor, vat) = (AccountId(2), AccountId(3), VatId::new(ShardId(1), Role::Contract, 1));
        let (mut limiter, mut schedulers, mut turn_counts) =
            (CostLimiter::default(), <[Scheduler; 2]>::default(), [0u64; 2]);
        let cost = std::time::Duration::from_millis(5);
        for time_ms in 1..=10_000 {
            limiter.advance_time(Timestamp(time_ms * 1000));
            limiter.charge_cost(Payer(neighbor, WorkKind::Turns), cost / 20, Credit::FromClient(cost), || 0);
            for (scheduler, turn_count) in schedulers.iter_mut().zip(&mut turn_counts) {
                if time_ms == 1_000 {
                    scheduler.push_vat(account, vat);
                }
                scheduler.begin_slice(u64::MAX, &limiter, &mut ThreadShares::default());
                while let Some((group, vat)) = scheduler.pop_vat(&limiter) {
                    limiter.charge_cost(group.get_payer(), cost, Credit::NONE, || 0);
                    scheduler.push_vat(account, vat);
                    scheduler.charge_group(group, 10, &limiter);
                    *turn_count += 1;
                }
            }
        }
        // The pool falls from a fifth to a twelfth of the thread, and a tenth of 9 s pays for 90 turns on each shard.
        assert!((90..150).contains(&turn_counts[0]) && turn_counts[0].abs_diff(turn_counts[1]) <= 5, "{turn_counts:?}");
    }
}
