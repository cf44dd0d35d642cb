//! Keeps the resident vats of all shards of a worker within one memory budget.
//!
//! Each shard evicts its least recently used vats, and publishes how long its last victim was unused.
//! The other shards then evict what has been unused for longer, so an idle shard cannot keep the whole budget.
//! That never evicts a vat that is always busy, so far above the budget, the accounts that hold the most must yield.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use kenvat_protocol::{CodeHash, Timestamp, VatId};
use kenvat_sandbox::Module;

use super::memory_holders::{MIN_TRACKED_BYTES, MemoryHolders, MemoryOwner};
use crate::Vats;
use crate::execution::turn::TURN_OVERHEAD_FUEL;
use crate::scheduling::dispatch::Dispatcher;
use crate::state::vat::VatState;

/// The most vats that one pass examines, beyond those that make up for the slice's loads.
const PASS_VAT_COUNT: usize = 128;
/// How often a shard without other work makes a pass while memory is short.
const PASS_INTERVAL: Duration = Duration::from_millis(10);
/// The memory is exhausted when it exceeds the budget by an eighth, and at least by this much.
const MIN_EXCESS_BYTES: usize = 4 << 20;
/// A [`Retention`] outlasts its vat's last use by about the time of another load and its pause at the default rate.
const RETENTION_NS_PER_BYTE: u64 = 10;
/// The load of a smaller vat fits into its account's burst of fuel, so it is retained only while it has input.
const MIN_IDLE_RETAINED_BYTES: usize = 4 << 20;

/// It is shared so that a dropped shard returns its part.
pub struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// The total size of all [`Retention`]s.
    retained_bytes: AtomicUsize,
    /// A vat was evicted that had been unused only since this [`Timestamp`].
    eviction_horizon: AtomicU64,
    charges: Mutex<Charges>,
}

#[derive(Default)]
struct Charges {
    /// The owner of the vat that loaded each module, and the number of its [`ModuleCharge`]s.
    module_uses: BTreeMap<CodeHash, (MemoryOwner, usize)>,
    holders: MemoryHolders,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        let (used_bytes, retained_bytes, eviction_horizon, charges) = Default::default();
        Self { limit_bytes, used_bytes, retained_bytes, eviction_horizon, charges }
    }

    fn lock_charges(&self) -> MutexGuard<'_, Charges> {
        self.charges.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A module counts once towards a worker's budget while any of these exists for it.
pub struct ModuleCharge {
    budget: Arc<MemoryBudget>,
    module: Module,
}

impl Drop for ModuleCharge {
    fn drop(&mut self) {
        let Charges { module_uses, holders } = &mut *self.budget.lock_charges();
        let (owner, use_count) = module_uses.get_mut(&self.module.hash()).expect("the charge is counted");
        *use_count -= 1;
        if *use_count == 0 {
            holders.update_charge(*owner, self.module.resident_bytes(), 0);
            module_uses.remove(&self.module.hash());
            self.budget.used_bytes.fetch_sub(self.module.resident_bytes(), Relaxed);
        }
    }
}

/// Keeps a vat that was loaded beyond the budget resident while it is in use, unless the memory is exhausted. Otherwise it
/// would be evicted during the pause that pays for its load, and each input would pay again.
pub struct Retention {
    budget: Arc<MemoryBudget>,
    /// Zero below [`MIN_IDLE_RETAINED_BYTES`]. Such a vat displaces idle ones as usual.
    size_bytes: usize,
    last_use: Timestamp,
}

impl Retention {
    fn has_expired(&self, now: Timestamp) -> bool {
        now >= self.last_use + Duration::from_nanos(self.size_bytes as u64 * RETENTION_NS_PER_BYTE)
    }
}

impl Drop for Retention {
    fn drop(&mut self) {
        self.budget.retained_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

/// One shard's resident vats.
pub struct ResidentSet {
    budget: Arc<MemoryBudget>,
    resident_bytes: usize,
    /// How many of its charges each owner has of each size among the budget's holders, so that a drop can remove them.
    holder_charge_counts: BTreeMap<(MemoryOwner, usize), usize>,
    /// The vats by their last use as of their last examination, and then in the order of insertion. A turn moves none.
    queue: BTreeMap<(Timestamp, u64), VatId>,
    insertion_count: u64,
    last_pass: Timestamp,
}

impl ResidentSet {
    pub fn new(budget: Arc<MemoryBudget>) -> Self {
        Self {
            budget,
            resident_bytes: 0,
            holder_charge_counts: BTreeMap::new(),
            queue: BTreeMap::new(),
            insertion_count: 0,
            last_pass: Timestamp::ZERO,
        }
    }

    pub fn resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    pub fn get_vat_count(&self) -> usize {
        self.queue.len()
    }

    pub fn insert_vat(&mut self, vat: VatId, last_use: Timestamp) {
        self.insertion_count += 1;
        self.queue.insert((last_use, self.insertion_count), vat);
    }

    /// Removes a vat that is unloaded without being evicted. It searches from the most recently loaded one.
    pub fn remove_vat(&mut self, vat: VatId) {
        if let Some((&key, _)) = self.queue.iter().rfind(|&(_, &id)| id == vat) {
            self.queue.remove(&key);
        }
    }

    /// Changes one vat's `charged_bytes` to `resident_bytes`.
    pub fn update_charge(&mut self, charged_bytes: &mut usize, resident_bytes: usize) {
        let difference = resident_bytes.wrapping_sub(std::mem::replace(charged_bytes, resident_bytes));
        if difference != 0 {
            self.resident_bytes = self.resident_bytes.wrapping_add(difference);
            self.budget.used_bytes.fetch_add(difference, Relaxed);
        }
    }

    /// Like [`Self::update_charge`], and also counts the memory for the vat's `owner`.
    #[inline]
    pub fn update_owner_charge(&mut self, owner: MemoryOwner, charged_bytes: &mut usize, resident_bytes: usize) {
        if *charged_bytes != resident_bytes && resident_bytes.max(*charged_bytes) >= MIN_TRACKED_BYTES {
            self.budget.lock_charges().holders.update_charge(owner, *charged_bytes, resident_bytes);
            if resident_bytes >= MIN_TRACKED_BYTES {
                *self.holder_charge_counts.entry((owner, resident_bytes)).or_default() += 1;
            }
            if let Entry::Occupied(mut entry) = self.holder_charge_counts.entry((owner, *charged_bytes)) {
                *entry.get_mut() -= 1;
                if *entry.get() == 0 {
                    entry.remove();
                }
            }
        }
        self.update_charge(charged_bytes, resident_bytes);
    }

    pub fn charge_module(&self, owner: MemoryOwner, module: &Module) -> ModuleCharge {
        let Charges { module_uses, holders } = &mut *self.budget.lock_charges();
        let (_, use_count) = module_uses.entry(module.hash()).or_insert_with(|| {
            self.budget.used_bytes.fetch_add(module.resident_bytes(), Relaxed);
            holders.update_charge(owner, 0, module.resident_bytes());
            (owner, 0)
        });
        *use_count += 1;
        ModuleCharge { budget: self.budget.clone(), module: module.clone() }
    }

    /// Returns `None` for a vat so small that its load costs next to nothing.
    pub fn create_retention(&self, size_bytes: usize, now: Timestamp) -> Option<Box<Retention>> {
        (size_bytes >= MIN_TRACKED_BYTES).then(|| {
            let size_bytes = if size_bytes < MIN_IDLE_RETAINED_BYTES { 0 } else { size_bytes };
            self.budget.retained_bytes.fetch_add(size_bytes, Relaxed);
            Box::new(Retention { budget: self.budget.clone(), size_bytes, last_use: now })
        })
    }

    /// Returns whether only retained vats exceed the budget, by at most the largest vat. They then displace no others.
    fn is_excess_retained(&self) -> bool {
        let excess_bytes = self.budget.used_bytes.load(Relaxed).saturating_sub(self.budget.limit_bytes);
        (1..=self.budget.retained_bytes.load(Relaxed)).contains(&excess_bytes)
            && excess_bytes <= self.budget.lock_charges().holders.get_max_charge_bytes()
    }

    pub fn is_over_budget(&self) -> bool {
        self.budget.used_bytes.load(Relaxed) > self.budget.limit_bytes
    }

    /// Returns whether the worker has evicted a vat that was in use during the last `period`.
    pub fn has_evicted_vat_used_within(&self, period: Duration, now: Timestamp) -> bool {
        let horizon = Timestamp(self.budget.eviction_horizon.load(Relaxed));
        horizon > Timestamp::ZERO && now < horizon + period
    }

    pub fn is_half_full(&self) -> bool {
        self.budget.used_bytes.load(Relaxed) > self.budget.limit_bytes / 2
    }

    /// Returns whether `owner` holds much of a worker whose memory is exhausted.
    #[inline]
    pub fn is_exhausted_by(&self, owner: MemoryOwner) -> bool {
        self.is_exhausted() && self.budget.lock_charges().holders.is_major_holder(owner, self.budget.limit_bytes)
    }

    /// Returns whether the worker is far over its budget. The largest vat does not count, so that it can run whatever its size.
    #[inline]
    fn is_exhausted(&self) -> bool {
        let max_bytes = self.budget.limit_bytes.saturating_add(MIN_EXCESS_BYTES.max(self.budget.limit_bytes / 8));
        self.budget
            .used_bytes
            .load(Relaxed)
            .checked_sub(max_bytes)
            .is_some_and(|excess_bytes| excess_bytes > self.budget.lock_charges().holders.get_max_charge_bytes())
    }

    fn is_eviction_needed(&self) -> bool {
        let horizon = Timestamp(self.budget.eviction_horizon.load(Relaxed));
        self.queue.keys().next().is_some_and(|key| self.is_over_budget() || key.0 < horizon)
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.is_eviction_needed() { self.last_pass + PASS_INTERVAL } else { Timestamp::MAX }
    }
}

impl Drop for ResidentSet {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.resident_bytes, Relaxed);
        for (&(owner, size_bytes), &count) in &self.holder_charge_counts {
            (0..count).for_each(|_| self.budget.lock_charges().holders.update_charge(owner, size_bytes, 0));
        }
    }
}

impl Vats {
    /// Evicts vats whose turns have all committed, since only those can be loaded again.
    pub(crate) fn evict_vats(&mut self, now: Timestamp, load_count: u64) {
        self.shared.resident_set.last_pass = now;
        for _ in 0..self.shared.resident_set.queue.len().min(PASS_VAT_COUNT + 2 * load_count as usize) {
            let resident_set = &mut self.shared.resident_set;
            if !resident_set.is_eviction_needed() {
                break;
            }
            let ((last_use, _), id) = resident_set.queue.pop_first().expect("eviction is needed");
            let vat = self.table.get_mut(&id).expect("a resident vat is in the table");
            let is_idle = !vat.is_scheduled && vat.wait.is_none();
            let new_use = vat.instance.as_ref().and_then(|instance| instance.unexamined_use).filter(|_| is_idle);
            // A vat without an instance is running a long turn.
            let Some(instance) = vat.instance.take_if(|instance| {
                if instance.retention.is_none() && resident_set.is_excess_retained() {
                    return false;
                }
                let is_recently_used = instance.unexamined_use.take().is_some();
                if let Some(retention) = instance.retention.as_mut().filter(|_| is_recently_used || vat.is_scheduled) {
                    retention.last_use = now;
                } else {
                    instance.retention.take_if(|retention| retention.has_expired(now));
                }
                let is_retained = instance.retention.is_some() && !resident_set.is_exhausted();
                !is_recently_used
                    && !is_retained
                    && !instance.is_pinned()
                    && (instance.load_cursor.is_none() || instance.needs_mapping() || is_idle)
                    && self.shared.batches.is_committed(instance.last_change)
            }) else {
                // Unless its new use was taken, the vat cannot be evicted now.
                let is_examined = vat.instance.as_ref().is_some_and(|instance| instance.unexamined_use.is_none());
                resident_set.insert_vat(id, new_use.filter(|_| is_examined).map_or(now, |time| time.max(last_use)));
                continue;
            };
            resident_set.budget.eviction_horizon.fetch_max(last_use.0, Relaxed);
            let call_count = vat.get_pending_call_count();
            self.shared.save_pending_call_count(vat, call_count);
            self.shared.free_instance(vat.get_memory_owner(), instance);
            self.shared.counters.eviction_count += 1;
            if vat.is_removable() {
                self.table.remove(&id);
            }
        }
    }
}

impl Dispatcher<'_, '_> {
    /// Evicts the vat, or keeps it from loading, while its owner exhausts the memory. Returns whether it waits.
    #[inline]
    pub fn yield_memory(&mut self) -> bool {
        if !self.shared.resident_set.is_exhausted_by(self.vat.get_memory_owner())
            || self.vat.wait.is_some()
            || self.vat.has_finished_turn()
            || self.vat.record.state == VatState::Deleted
        {
            return false;
        }
        if let Some(instance) = &self.vat.instance {
            // A load must be worth its cost, and an upgrade ends itself.
            if instance.load_cursor.is_some()
                || self.context.clock.now < instance.min_residency_end
                || instance.is_pinned()
            {
                return false;
            }
            if self.shared.batches.is_committed(instance.last_change) {
                self.shared.unload_instance(self.vat);
                self.shared.counters.eviction_count += 1;
            }
        }
        self.fuel_used += TURN_OVERHEAD_FUEL;
        self.shared.wait_for_commit(self.vat);
        true
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::AccountId;

    use super::*;

    #[test]
    fn vats_of_an_ended_leadership_no_longer_count_for_their_owner() {
        let budget = Arc::new(MemoryBudget::new(8 << 20));
        let [earlier_owner, owner] = [1, 2].map(|id| MemoryOwner { account: AccountId(id), is_system: false });
        let mut ended_set = ResidentSet::new(budget.clone());
        let mut charged_bytes = 0;
        [100 << 20, 200 << 20]
            .into_iter()
            .for_each(|bytes| ended_set.update_owner_charge(earlier_owner, &mut charged_bytes, bytes));
        ended_set.update_owner_charge(earlier_owner, &mut 0, 200 << 20);
        drop(ended_set);

        let mut resident_set = ResidentSet::new(budget);
        (0..20).for_each(|_| resident_set.update_owner_charge(owner, &mut 0, 4 << 20));
        assert_eq!([earlier_owner, owner].map(|owner| resident_set.is_exhausted_by(owner)), [false, true]);
    }
}
