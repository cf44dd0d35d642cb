//! Reads a vat's c-list, heap and timers from the committed state, in steps of bounded size.

use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{VatId, tables};
use kenvat_sandbox::{Heap, Module};
use kenvat_shard_state::cost::{Credit, get_fuel_cost};
use kenvat_shard_state::is_system_contract;
use rand::RngCore;

use super::instance::Instance;
use crate::execution::crash_defense::Activity;
use crate::scheduling::dispatch::Dispatcher;
use crate::scheduling::job_queues::JobLane;
use crate::scheduling::jobs::{JobCost, JobOutcome, Waiter};
use crate::state::clist::CList;
use crate::state::keys::{
    HEAP_HEADER_INDEX, SECTION_CLIST, SECTION_RESTRICTION, encode_vat, get_data_key, get_section_range,
};
use crate::state::vat::{VatState, Wait};

/// What loading a vat takes from the slice, beside its keys and bytes.
const LOAD_FUEL: u64 = 100_000;
const BYTE_FUEL: u64 = 8;
const KEY_FUEL: u64 = 2_000;
/// Covers the page faults of a heap page that holds few bytes.
const HEAP_PAGE_FUEL: u64 = 30_000;
/// One step reads no further key after this much fuel.
const STEP_FUEL: u64 = 1_000_000;
/// No smaller heap is mapped by a job.
const MIN_EARLY_HEADER_HEAP_BYTES: u64 = 2 << 20;
/// About as long as a load takes.
const MIN_RESIDENCY_NS_PER_BYTE: u64 = 2;

/// The progress of a load.
#[derive(Clone, Copy)]
pub struct LoadCursor {
    pub next_key: StateKey,
    /// The size of the heap that a job was asked to map, or zero. The operating system may have refused.
    pub mapped_bytes: usize,
}

impl LoadCursor {
    pub fn new(vat: VatId) -> Self {
        Self { next_key: get_data_key(vat, SECTION_CLIST, 0), mapped_bytes: 0 }
    }
}

impl Dispatcher<'_, '_> {
    /// Continues to load the vat unless it is resident. After `false`, the vat is scheduled when it can continue.
    #[inline]
    pub fn ensure_resident(&mut self) -> Result<bool, StateError> {
        // While a job maps the heap, the instance holds a placeholder, and what a step read into that would be lost.
        if !self.vat.is_resident() && self.vat.wait.is_none() {
            let activity = Activity::from_load(self.vat.id);
            activity.run_recorded(self.find_recorder(|| activity), || self.run_load_step())?;
        }
        Ok(self.vat.is_resident())
    }

    #[cold]
    fn run_load_step(&mut self) -> Result<(), StateError> {
        if self.vat.instance.is_none() {
            let Some(module) = self.load_module(self.vat.record.code_hash)? else { return Ok(()) };
            self.create_instance(&module)?;
        }
        let instance = self.vat.get_instance();
        let Some(cursor) = instance.load_cursor.as_deref().copied() else { return Ok(()) };
        if instance.needs_mapping() {
            self.start_mapping_job();
        } else if let Some(next_key) = self.read_keys(cursor.next_key)? {
            self.vat.get_instance().load_cursor = Some(Box::new(LoadCursor { next_key, ..cursor }));
            self.shared.update_memory_charge(self.vat.get_memory_owner(), self.vat.get_instance());
            self.shared.schedule_vat(self.vat);
            // A partial instance cannot be evicted, so an account finishes one load before it starts the next.
            if self.shared.resident_set.is_half_full() {
                self.shared.scheduling.scheduler.prioritize_vat(self.vat.record.account, self.vat.id);
            }
        } else {
            self.finish_load()?;
        }
        Ok(())
    }

    fn create_instance(&mut self, module: &Module) -> Result<(), StateError> {
        let mut instance = Instance::new(Heap::new(module), CList::new(self.context.runtime.rng.next_u32()));
        instance.load_cursor =
            (self.vat.record.state != VatState::Starting).then(|| Box::new(LoadCursor::new(self.vat.id)));
        // The header comes first, so that a vat that waits for its mapping holds no c-list.
        if self.vat.record.heap_bytes > MIN_EARLY_HEADER_HEAP_BYTES {
            let key = get_data_key(self.vat.id, self.vat.record.heap_section, HEAP_HEADER_INDEX);
            self.context.state.read_value(key)?.map_or(Ok(()), |header| instance.apply_entry(key, &header))?;
        }
        self.shared.charge_module_memory(self.vat.get_memory_owner(), &mut instance);
        self.shared.update_memory_charge(self.vat.get_memory_owner(), self.vat.instance.insert(instance));
        self.shared.resident_set.insert_vat(self.vat.id, self.context.clock.now);
        self.shared.count_load(self.vat.record.state, self.context.clock.now);
        self.fuel_used += LOAD_FUEL;
        Ok(())
    }

    fn start_mapping_job(&mut self) {
        let (id, account) = (self.vat.id, self.vat.get_charged_account());
        self.vat.wait = Some(Wait::Job);
        if !self.shared.jobs.check_capacity(account, Waiter::Vat(id)) {
            return;
        }
        let (owner, instance) = (self.vat.get_memory_owner(), self.vat.get_instance());
        instance.load_cursor.as_mut().expect("the vat is loading").mapped_bytes = instance.heap.size_bytes() as usize;
        self.shared.update_memory_charge(owner, instance);
        let placeholder = Heap::new(instance.heap.module());
        let mut heap = std::mem::replace(&mut instance.heap, placeholder);
        let lane = if is_system_contract(id) { JobLane::Short } else { JobLane::Long };
        let cost = JobCost { lane, account, estimated_fuel: heap.size_bytes(), held_bytes: heap.size_bytes() as usize };
        let recorder = self.find_recorder(|| Activity::from_load(id));
        self.shared.jobs.start_job(cost, move |_| {
            Activity::from_load(id).run_recorded(recorder, || heap.map_if_large());
            JobOutcome::MappedHeap(id, heap)
        });
    }

    /// Returns the ranges that a load reads, in ascending order. A system contract reads only its earliest timers.
    fn list_key_ranges(&self) -> impl Iterator<Item = RangeInclusive<StateKey>> + use<> {
        let id = self.vat.id;
        let clist_range = get_data_key(id, SECTION_CLIST, 0)..=get_data_key(id, SECTION_RESTRICTION, u64::MAX);
        let timer_range = (self.shared.scheduling.wakeups.contains_vat(id) && !is_system_contract(id))
            .then(|| StateKey::get_prefix_range(tables::TIMERS, &[encode_vat(id)]));
        [clist_range, get_section_range(id, self.vat.record.heap_section)].into_iter().chain(timer_range)
    }

    /// Reads from `first_key` for one step. Returns the first unread key, if there is one.
    fn read_keys(&mut self, first_key: StateKey) -> Result<Option<StateKey>, StateError> {
        let (id, end_fuel) = (self.vat.id, self.fuel_used + STEP_FUEL);
        for range in self.list_key_ranges().filter(|range| *range.end() >= first_key) {
            let (instance, mut result) = (self.vat.get_instance(), Ok(None));
            self.context.state.scan_range(first_key.max(*range.start())..=*range.end(), &mut |key, value| {
                result = if self.fuel_used >= end_fuel || instance.needs_mapping() {
                    Ok(Some(key))
                } else {
                    self.fuel_used += KEY_FUEL + value.len() as u64 * BYTE_FUEL;
                    match (key.table, key.parts[1]) {
                        (tables::TIMERS, _) => instance.get_timers(id).load_timer(key, value),
                        (_, SECTION_CLIST | SECTION_RESTRICTION) => instance.apply_entry(key, value),
                        _ => {
                            self.fuel_used += HEAP_PAGE_FUEL;
                            instance.apply_entry(key, value)
                        }
                    }
                    .map(|()| None)
                };
                if result == Ok(None) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            if result != Ok(None) {
                return result;
            }
        }
        Ok(None)
    }

    fn finish_load(&mut self) -> Result<(), StateError> {
        let (id, owner) = (self.vat.id, self.vat.get_memory_owner());
        let instance = self.vat.get_instance();
        instance.load_cursor = None;
        instance.clist.finish_load();
        if is_system_contract(id) && self.shared.scheduling.wakeups.contains_vat(id) {
            instance.get_timers(id).load_window(self.context.state)?;
        }
        // The instance may come from a standby.
        self.shared.charge_module_memory(owner, instance);
        self.shared.update_memory_charge(owner, instance);
        instance.min_residency_end =
            self.context.clock.now + Duration::from_nanos(instance.charged_bytes as u64 * MIN_RESIDENCY_NS_PER_BYTE);
        // Loads after a failover are not the owner's doing, but cycling through large heaps to evict others is.
        if self.shared.resident_set.is_over_budget() {
            instance.retention =
                self.shared.resident_set.create_retention(instance.charged_bytes, self.context.clock.now);
            self.charge_load();
        }
        Ok(())
    }

    /// Makes the vat's account pay for one load of its instance.
    pub fn charge_load(&mut self) {
        let fuel = LOAD_FUEL + self.vat.get_instance().charged_bytes as u64 * BYTE_FUEL;
        self.charge_owner(get_fuel_cost(fuel), Credit::NONE);
    }
}

impl Instance {
    /// Applies the stored value of, or a change to, a key of the c-list or of the heap.
    pub fn apply_entry(&mut self, key: StateKey, value: &[u8]) -> Result<(), StateError> {
        match key.parts {
            [_, SECTION_CLIST | SECTION_RESTRICTION, _] => self.clist.apply_entry(key, value),
            [_, _, HEAP_HEADER_INDEX] => Ok(self.heap.apply_header(value)?),
            [_, _, page_index] => Ok(self.heap.apply_page_patch(page_index as u32, value)?),
        }
    }

    pub fn needs_mapping(&self) -> bool {
        self.heap.is_slow_to_map() && self.load_cursor.as_ref().is_some_and(|cursor| cursor.mapped_bytes == 0)
    }
}
