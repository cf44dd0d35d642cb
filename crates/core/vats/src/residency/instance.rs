//! The memory of a resident vat, and how it is checkpointed and freed.

use kenvat_protocol::abi::InputKind;
use kenvat_protocol::state::WriteBatch;
use kenvat_protocol::{Timestamp, VatId};
use kenvat_sandbox::{Executor, Heap, HeapChange};
use kenvat_shard_state::{SYSTEM_ACCOUNT, is_system_contract};

use super::eviction::{ModuleCharge, Retention};
use super::loading::LoadCursor;
use super::memory_holders::MemoryOwner;
use crate::Shared;
use crate::execution::random_draws::CallOrigins;
use crate::management::upgrade::Transfer;
use crate::scheduling::job_queues::JobLane;
use crate::state::batches::BatchNumber;
use crate::state::clist::CList;
use crate::state::keys::{HEAP_HEADER_INDEX, get_data_key};
use crate::state::timers::Timers;
use crate::state::vat::{Vat, VatState};

/// More memory than this is freed by a job.
const MAX_INLINE_FREED_BYTES: usize = 2 << 20;
/// A larger vat is written only with its batch.
const MAX_EARLY_WRITE_BYTES: usize = 32 << 10;
const TIMER_MEMORY_BYTES: usize = 48;

pub struct Instance {
    pub heap: Heap,
    pub clist: CList,
    /// `None` if the vat has had no timer since it was loaded.
    pub timers: Option<Box<Timers>>,
    /// While it exists, the fields above hold changes that are saved only if the upgrade succeeds.
    pub transfer: Option<Box<Transfer>>,
    /// Whether the fields above hold changes of an export, which are never saved.
    pub is_frozen: bool,
    /// `Some` until the fields above are completely loaded.
    pub load_cursor: Option<Box<LoadCursor>>,
    pub call_origins: CallOrigins,
    pub last_change: BatchNumber,
    /// The time of the last turn, unless the eviction queue has it already. A load counts as a use.
    pub unexamined_use: Option<Timestamp>,
    /// Until then a busy vat keeps the memory that it has loaded, unless its heap grows.
    pub min_residency_end: Timestamp,
    /// `Some` from a load for which the owner has paid until the vat is idle.
    pub retention: Option<Box<Retention>>,
    /// What the memory budget holds for this vat.
    pub charged_bytes: usize,
    module_charge: Option<ModuleCharge>,
}

impl Instance {
    pub fn new(heap: Heap, clist: CList) -> Self {
        let (timers, transfer, load_cursor, last_change, module_charge) = Default::default();
        Self {
            heap,
            clist,
            timers,
            transfer,
            load_cursor,
            call_origins: CallOrigins::default(),
            last_change,
            is_frozen: false,
            unexamined_use: Some(Timestamp::ZERO),
            min_residency_end: Timestamp::ZERO,
            retention: None,
            charged_bytes: 0,
            module_charge,
        }
    }

    /// Returns what a turn for an input of `kind` works on.
    #[inline]
    pub fn get_turn_state(&mut self, kind: InputKind) -> (&mut Heap, &mut CList, Option<&Timers>) {
        let heap = match &mut self.transfer {
            Some(transfer) if kind == InputKind::Import => &mut transfer.heap,
            _ => &mut self.heap,
        };
        (heap, &mut self.clist, self.timers.as_deref())
    }

    /// Returns whether an eviction would lose the progress of an upgrade or an export.
    pub fn is_pinned(&self) -> bool {
        self.transfer.is_some() || self.is_frozen
    }

    pub fn unblock_timers(&mut self) {
        if let Some(timers) = &mut self.timers {
            timers.unblock_timers();
        }
    }

    pub fn get_timers(&mut self, vat: VatId) -> &mut Timers {
        self.timers.get_or_insert_with(|| Box::new(Timers::new(vat)))
    }

    pub fn get_resident_bytes(&self) -> usize {
        size_of::<Vat>()
            + self.heap.resident_bytes().max(self.load_cursor.as_ref().map_or(0, |cursor| cursor.mapped_bytes))
            + self.clist.get_resident_bytes()
            + self.timers.as_ref().map_or(0, |timers| timers.get_loaded_count() * TIMER_MEMORY_BYTES)
            + self.transfer.as_ref().map_or(0, |transfer| transfer.heap.resident_bytes())
    }
}

impl Shared {
    /// Counts the current module of `instance` towards the memory budget, in place of any earlier one.
    pub fn charge_module_memory(&self, owner: MemoryOwner, instance: &mut Instance) {
        instance.module_charge = Some(self.resident_set.charge_module(owner, instance.heap.module()));
    }

    pub fn update_memory_charge(&mut self, owner: MemoryOwner, instance: &mut Instance) {
        let resident_bytes = instance.get_resident_bytes();
        self.resident_set.update_owner_charge(owner, &mut instance.charged_bytes, resident_bytes);
    }

    /// Discards the memory of `vat`, with its unwritten changes.
    pub fn unload_instance(&mut self, vat: &mut Vat) {
        if let Some(instance) = vat.instance.take() {
            self.save_pending_call_count(vat, vat.get_pending_call_count());
            self.resident_set.remove_vat(vat.id);
            self.free_instance(vat.get_memory_owner(), instance);
        }
    }

    /// Frees the instance of a vat that has left the resident set.
    pub fn free_instance(&mut self, owner: MemoryOwner, mut instance: Instance) {
        let freed_bytes = instance.get_resident_bytes();
        self.resident_set.update_owner_charge(owner, &mut instance.charged_bytes, 0);
        instance.retention = None;
        if freed_bytes > MAX_INLINE_FREED_BYTES {
            self.jobs.queues.push_job(JobLane::Short, SYSTEM_ACCOUNT, 0, move |_| drop(instance));
        }
    }

    /// Takes the instance of `vat` for a job, and puts the changes of its earlier turns into the next batch. The vat
    /// stays in the resident set.
    pub fn detach_instance(&mut self, vat: &mut Vat, executor: &mut Executor) -> Instance {
        self.write_instance_early(vat, executor);
        self.open_batch.mark_dirty(vat);
        vat.instance.take().expect("the vat is resident")
    }

    /// Writes the changes of a small contract that has run all of its messages, while they are still in the cache. A system
    /// contract is likely to run again in the same batch, and overwrite them.
    #[inline]
    pub fn write_idle_vat(&mut self, vat: &mut Vat, executor: &mut Executor) {
        let is_small =
            |instance: &Instance| instance.transfer.is_none() && instance.charged_bytes <= MAX_EARLY_WRITE_BYTES;
        if vat.is_dirty
            && vat.arrivals.message_count() == 0
            && vat.inboxes.iter().all(Option::is_none)
            && vat.wait.is_none()
            && vat.record.state == VatState::Started
            && !is_system_contract(vat.id)
            && vat.instance.as_ref().is_some_and(is_small)
        {
            self.write_instance_early(vat, executor);
            self.open_batch.mark_written(vat);
        }
    }

    #[inline]
    fn write_instance_early(&mut self, vat: &mut Vat, executor: &mut Executor) {
        let mut batch = std::mem::take(&mut self.open_batch.detached_changes);
        self.write_instance(vat, &mut batch, executor);
        self.open_batch.detached_changes = batch;
    }

    /// Adds what the turns of `vat` changed since the last batch to `batch`.
    pub fn write_instance(&mut self, vat: &mut Vat, batch: &mut WriteBatch, executor: &mut Executor) {
        let owner = vat.get_memory_owner();
        let Some(instance) = vat.instance.as_mut().filter(|instance| !instance.is_frozen) else { return };
        if vat.record.state == VatState::Deleted {
            // Reclamation answers the rights to reply that it finds in the stored c-list.
            if instance.transfer.is_none() {
                instance.clist.write_changes(vat.id, batch, &mut self.open_batch.buffer);
            }
            return self.unload_instance(vat);
        }
        if let Some(transfer) = &mut instance.transfer {
            write_heap(vat.id, vat.record.last_heap_section, &mut transfer.heap, batch, executor);
        } else {
            write_heap(vat.id, vat.record.heap_section, &mut instance.heap, batch, executor);
            instance.clist.write_changes(vat.id, batch, &mut self.open_batch.buffer);
            if let Some(timers) = &mut instance.timers {
                timers.write_changes(batch, &self.batches, &mut self.open_batch.buffer);
                self.scheduling.wakeups.lower_deadline(vat.id, timers, &self.clock, &mut self.overlay);
            }
        }
        self.update_memory_charge(owner, instance);
    }
}

fn write_heap(vat: VatId, section: u64, heap: &mut Heap, batch: &mut WriteBatch, executor: &mut Executor) {
    executor.drain_changes(heap, |change| match change {
        HeapChange::Header(header) => batch.put(get_data_key(vat, section, HEAP_HEADER_INDEX), header),
        HeapChange::Page { page_index, patch } => batch.patch(get_data_key(vat, section, page_index.into()), patch),
    });
}
