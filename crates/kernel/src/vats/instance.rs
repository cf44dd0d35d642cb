//! The memory of a resident vat, and how it is loaded and checkpointed.

use kenvat_protocol::VatId;
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_sandbox::{Executor, Heap, HeapChange, Module, ModuleError};
use rand::RngCore;

use super::Shared;
use super::clist::CList;
use super::dispatch::Dispatcher;
use super::epochs::Epoch;
use super::keys::{HEAP_HEADER_INDEX, get_data_key, get_section_range, scan_keys};
use super::pacer::get_long_turn_penalty;
use super::timers::Timers;
use super::upgrade::Transfer;
use super::vat::{Vat, VatState, is_system_contract};

/// What loading a vat takes from the slice, beside one unit per byte of its memory.
const LOAD_FUEL: u64 = 100_000;
/// What validating and instrumenting a module takes from the slice, per byte of code.
const MODULE_BYTE_FUEL: u64 = 150;
const TIMER_MEMORY_BYTES: usize = 48;

pub struct Instance {
    pub heap: Heap,
    pub clist: CList,
    /// `None` if the vat has had no timer since it was loaded.
    pub timers: Option<Box<Timers>>,
    /// While it exists, the fields above hold changes that are saved only if the upgrade succeeds.
    pub transfer: Option<Box<Transfer>>,
    pub last_change: Epoch,
    pub is_recently_used: bool,
    /// What the memory budget holds for this vat.
    pub charged_bytes: usize,
}

impl Instance {
    pub fn get_timers(&mut self, vat: VatId) -> &mut Timers {
        self.timers.get_or_insert_with(|| Box::new(Timers::new(vat)))
    }

    fn get_resident_bytes(&self) -> usize {
        size_of::<Vat>()
            + self.heap.resident_bytes()
            + self.clist.get_resident_bytes()
            + self.timers.as_ref().map_or(0, |timers| timers.get_loaded_count() * TIMER_MEMORY_BYTES)
            + self.transfer.as_ref().map_or(0, |transfer| transfer.heap.resident_bytes())
    }
}

impl Dispatcher<'_, '_> {
    /// Makes the vat resident. Returns false, after raising an alarm, if the engine refuses its stored module.
    #[inline]
    pub fn ensure_resident(&mut self) -> Result<bool, StateError> {
        if self.vat.instance.is_none() {
            match self.load_module(self.vat.record.code_hash)? {
                Ok(module) => self.load_instance(&module)?,
                Err(error) => self.schedule_retry(&error),
            }
        }
        Ok(self.vat.instance.is_some())
    }

    pub fn load_module(&mut self, hash: kenvat_protocol::CodeHash) -> Result<Result<Module, ModuleError>, StateError> {
        if let Some(module) = self.context.runtime.executor.engine().find_module(hash) {
            return Ok(Ok(module));
        }
        let code = self.shared.read_module(hash, self.context)?;
        let code = code.ok_or_else(|| StateError(format!("module {hash} of vat {} is missing", self.vat.id)))?;
        self.fuel_used += code.len() as u64 * MODULE_BYTE_FUEL;
        let engine = self.context.runtime.executor.engine();
        Ok(if is_system_contract(self.vat.id) { engine.load_system_module(&code) } else { engine.load_module(&code) })
    }

    fn load_instance(&mut self, module: &Module) -> Result<(), StateError> {
        let (id, state) = (self.vat.id, &mut *self.context.state);
        let mut clist = CList::new(self.context.runtime.rng.next_u32());
        let heap = if self.vat.record.state == VatState::Starting {
            Heap::new(module)
        } else {
            clist.load_slots(id, state)?;
            load_heap(id, self.vat.record.heap_section, module, state)?
        };
        let timers = self.shared.wakeups.contains_vat(id).then(|| Timers::load(id, state)).transpose()?;
        let instance = self.vat.instance.insert(Instance {
            heap,
            clist,
            timers: timers.map(Box::new),
            transfer: None,
            last_change: Epoch::default(),
            is_recently_used: true,
            charged_bytes: 0,
        });
        self.shared.update_memory_charge(instance);
        self.shared.resident_set.insert_vat(id, self.context.clock.now);
        self.shared.counters.load_count += 1;
        let fuel = LOAD_FUEL + instance.charged_bytes as u64;
        self.fuel_used += fuel;
        // Loads after a failover are not the owner's doing, but cycling through large heaps to evict others is.
        if self.shared.resident_set.is_over_budget() {
            self.pace_account(self.vat.get_charged_account(), get_long_turn_penalty(fuel), 0);
        }
        Ok(())
    }
}

impl Shared {
    fn update_memory_charge(&mut self, instance: &mut Instance) {
        let resident_bytes = instance.get_resident_bytes();
        self.resident_set.update_charge(&mut instance.charged_bytes, resident_bytes);
    }

    /// Discards the memory of `vat`, with its unwritten changes.
    pub fn unload_instance(&mut self, vat: &mut Vat) {
        if let Some(mut instance) = vat.instance.take() {
            self.resident_set.update_charge(&mut instance.charged_bytes, 0);
            self.resident_set.remove_vat(vat.id);
        }
    }

    /// Adds what the turns of `vat` changed since the last batch to `batch`.
    pub fn write_instance(&mut self, vat: &mut Vat, batch: &mut WriteBatch, executor: &mut Executor) {
        let Some(instance) = &mut vat.instance else { return };
        if vat.record.state == VatState::Deleted {
            // Reclamation answers the rights to reply that it finds in the stored c-list.
            if instance.transfer.is_none() {
                instance.clist.write_changes(vat.id, batch, &mut self.buffer);
            }
            return self.unload_instance(vat);
        }
        if let Some(transfer) = &mut instance.transfer {
            write_heap(vat.id, vat.record.last_heap_section, &mut transfer.heap, batch, executor);
        } else {
            write_heap(vat.id, vat.record.heap_section, &mut instance.heap, batch, executor);
            instance.clist.write_changes(vat.id, batch, &mut self.buffer);
            if let Some(timers) = &mut instance.timers {
                timers.write_changes(batch, &self.epochs, &mut self.buffer);
                self.wakeups.lower_deadline(vat.id, timers, &mut self.overlay);
            }
        }
        self.update_memory_charge(instance);
    }
}

fn load_heap(vat: VatId, section: u64, module: &Module, state: &mut dyn StateReader) -> Result<Heap, StateError> {
    let mut heap = None;
    scan_keys(state, get_section_range(vat, section), usize::MAX, |key, value| {
        match key.parts[2] {
            HEAP_HEADER_INDEX => heap = Some(Heap::restore(module, value)?),
            page_index => heap.get_or_insert_with(|| Heap::new(module)).apply_page_patch(page_index as u32, value)?,
        }
        Ok(())
    })?;
    Ok(heap.unwrap_or_else(|| Heap::new(module)))
}

fn write_heap(vat: VatId, section: u64, heap: &mut Heap, batch: &mut WriteBatch, executor: &mut Executor) {
    executor.drain_changes(heap, |change| match change {
        HeapChange::Header(header) => batch.put(get_data_key(vat, section, HEAP_HEADER_INDEX), header),
        HeapChange::Page { page_index, patch } => batch.patch(get_data_key(vat, section, page_index.into()), patch),
    });
}
