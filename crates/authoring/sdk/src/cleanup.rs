//! Drops a failed task. If it holds more slots than one turn can free, later turns free the rest.
//!
//! No task is polled in a `Cleanup` turn, so only a destructor can fail it. The kernel then repeats the turn, which leaks the task.

use alloc::rc::Rc;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};

use kenvat_abi::{CLEANUP_REPEAT, Handle, InputKind, Status, Syscall};

use crate::local::VatLocal;
use crate::task::Task;
use crate::{executor, input, reply, syscall};

/// Leaves a third of a turn's limit on effects to the task's timers and destructors.
const MAX_EFFECT_BYTES: usize = 16 << 20;
const SLOT_EFFECT_BYTES: usize = 48;
/// A reply and its slot, without the payload.
const REPLY_EFFECT_BYTES: usize = 336;
/// A turn has the syscall fuel for this many replies with the longest failure text.
const BATCH_SLOT_COUNT: usize = 1000;
/// Marks a right to reply. A slot name has 63 bits.
pub const REPLY_SLOT_FLAG: u64 = 1 << 63;

type DeferHook = fn(u64) -> bool;

struct Cleanup {
    /// Set while a failed task is dropped. It is a pointer so that a contract without tasks does not link it.
    defer_hook: Cell<Option<DeferHook>>,
    effect_bytes: Cell<usize>,
    batches: RefCell<Vec<Vec<u64>>>,
}

static CLEANUP: VatLocal<Cleanup> = VatLocal::new(Cleanup {
    defer_hook: Cell::new(None),
    effect_bytes: Cell::new(0),
    batches: RefCell::new(Vec::new()),
});

/// Frees `slots` when it is dropped, and answers their calls with `failure`.
struct SlotBatch {
    slots: Vec<u64>,
    failure: Rc<[u8]>,
}

impl Drop for SlotBatch {
    fn drop(&mut self) {
        for slot in &self.slots {
            let handle = Handle { kind: Handle::SLOT, value: slot & !REPLY_SLOT_FLAG };
            match slot & REPLY_SLOT_FLAG {
                0 => syscall::drop_handle(handle),
                _ => reply::send_message(handle, Status::TurnFailed, &self.failure),
            }
        }
    }
}

#[inline]
pub fn is_cleanup_turn() -> bool {
    input::get_header().kind == InputKind::Cleanup as u32
}

/// Ends the task whose turn has failed. It has no effect on a task that has ended.
#[cold]
#[inline(never)]
pub fn clean_up_task(task: &Task) {
    if input::get_header().status < CLEANUP_REPEAT {
        syscall::invoke_syscall(Syscall::RepeatCleanup, &[]);
        drop_failed_task(task);
    } else if executor::leak_task(task) {
        // The right may have moved to other code that still acts for the call, so `TurnFailed` could be wrong.
        let handle = Handle { kind: Handle::SLOT, value: task.reply_slot };
        input::inspect_payload(|failure| reply::send_message(handle, Status::Application, failure));
    }
}

fn drop_failed_task(task: &Task) {
    CLEANUP.defer_hook.set(Some(defer_excess_slot));
    task.drop_future();
    CLEANUP.defer_hook.set(None);
    CLEANUP.effect_bytes.set(0);
    let mut failure: Option<Rc<[u8]>> = None;
    for slots in CLEANUP.batches.take() {
        let failure = failure.get_or_insert_with(|| input::inspect_payload(|text| Rc::from(text))).clone();
        let batch = SlotBatch { slots, failure };
        executor::spawn_delayed(async move { drop(batch) });
    }
}

/// Returns true if a later turn will free `slot`, and false if the caller must.
#[inline(always)]
pub fn try_defer_slot(slot: u64) -> bool {
    CLEANUP.defer_hook.get().is_some_and(|defer_hook| defer_hook(slot))
}

fn defer_excess_slot(slot: u64) -> bool {
    if CLEANUP.effect_bytes.get() < MAX_EFFECT_BYTES {
        let reply_bytes = REPLY_EFFECT_BYTES + input::get_header().payload_length as usize;
        let slot_bytes = if slot & REPLY_SLOT_FLAG == 0 { SLOT_EFFECT_BYTES } else { reply_bytes };
        CLEANUP.effect_bytes.update(|effect_bytes| effect_bytes + slot_bytes);
        return false;
    }
    let mut batches = CLEANUP.batches.borrow_mut();
    let mut slots = batches.pop_if(|slots| slots.len() < BATCH_SLOT_COUNT).unwrap_or_default();
    // Only a new batch allocates. The task may have failed because the heap is full.
    if slots.try_reserve_exact(BATCH_SLOT_COUNT - slots.len()).is_err() || batches.try_reserve(1).is_err() {
        return false;
    }
    slots.push(slot);
    batches.push(slots);
    true
}
