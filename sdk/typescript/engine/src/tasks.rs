//! Runs promise jobs, and gives each woken method a turn of its own, so that its failure undoes no other method's step.
//!
//! A *task* is all that descends from one input. QuickJS records it in each promise reaction and job. A job of another task whose
//! method is still suspended is postponed to a `Continue` turn. All other jobs run in the turn that causes them, so an invalid
//! item for a background worker undoes its call and not the worker.

use alloc::collections::BTreeSet;
use core::cell::{Cell, RefCell};
use core::ptr;

use kenvat_abi::{Handle, Syscall};

use crate::VatLocal;
use crate::host::{Hook, call_hook};
use crate::kernel::invoke_syscall;
use crate::quickjs::*;
use crate::reference::Reference;
use crate::value::{Exception, JsResult, Value, call_quickjs, call_runtime};

const IS_PENDING: bool = false;
const IS_POSTPONED: bool = true;

pub static THEN_ATOM: VatLocal<Cell<Atom>> = VatLocal(Cell::new(0));
/// The tasks whose method or hook has not returned.
pub static SUSPENDED_METHODS: VatLocal<RefCell<BTreeSet<u32>>> = VatLocal(RefCell::new(BTreeSet::new()));
/// The tasks that have run in the current sequence of `Continue` turns. Those that run again share the fuel of one turn.
static CONTINUED_TASKS: VatLocal<RefCell<BTreeSet<u32>>> = VatLocal(RefCell::new(BTreeSet::new()));

fn find_first_task(is_postponed: bool) -> Option<u32> {
    let mut task = 0;
    call_runtime!(JS_GetFirstJobTask, is_postponed, &raw mut task).then_some(task)
}

/// Returns a new task, to which the code that runs next belongs.
pub fn begin_task() -> u32 {
    let task = call_runtime!(JS_GetUnusedTask);
    call_runtime!(JS_SetCurrentTask, task);
    task
}

/// Runs or postpones all pending jobs in a turn of `own_task`.
pub fn run_jobs(own_task: u32) -> JsResult<()> {
    let mut context = ptr::null_mut();
    while let Some(task) = find_first_task(IS_PENDING) {
        if task != own_task && SUSPENDED_METHODS.borrow().contains(&task) {
            call_runtime!(JS_MoveFirstJob, IS_PENDING);
            continue;
        }
        call_runtime!(JS_SetCurrentTask, task);
        if call_runtime!(JS_ExecutePendingJob, &raw mut context) < 0 {
            return Err(Exception);
        }
        call_runtime!(JS_SetCurrentTask, own_task);
    }
    Ok(())
}

/// Like [`run_jobs`], for a turn that belongs to the task of the first job.
pub fn run_woken_task() -> JsResult<()> {
    find_first_task(IS_PENDING).map_or(Ok(()), run_jobs)
}

/// Answers `reply` when the pending `promise` of the method `name` settles. A hook has no name.
pub fn suspend_method(task: u32, promise: Value, reply: Handle, name: Value) -> JsResult<()> {
    call_hook(Hook::ReplyWhenSettled, &[promise, Reference::create_reply(reply, task), name]).map(drop)
}

/// Runs a `Continue` turn.
pub fn continue_method() -> JsResult<()> {
    let Some(task) = find_first_task(IS_POSTPONED) else { return Ok(()) };
    CONTINUED_TASKS.borrow_mut().insert(task);
    while find_first_task(IS_POSTPONED) == Some(task) {
        call_runtime!(JS_MoveFirstJob, IS_POSTPONED);
    }
    run_jobs(task)
}

/// Follows a failed `Continue` turn. Its `await` throws `error`, or without one, its job is dropped.
pub fn fail_woken_method(error: &Value) {
    if find_first_task(IS_POSTPONED).is_none() {
        return;
    }
    if error.is_undefined() {
        call_quickjs!(JS_DropPostponedJob);
    } else {
        call_quickjs!(JS_FailPostponedJob, error.raw());
        call_runtime!(JS_MoveFirstJob, IS_POSTPONED);
    }
}

/// Requests the turn of the first postponed job.
pub fn end_turn() {
    call_runtime!(JS_SetCurrentTask, 0);
    let mut continued_tasks = CONTINUED_TASKS.borrow_mut();
    match find_first_task(IS_POSTPONED) {
        Some(task) => _ = invoke_syscall(Syscall::Continue, &[u64::from(!continued_tasks.contains(&task))]),
        None if continued_tasks.is_empty() => {}
        None => continued_tasks.clear(),
    }
}

/// Returns whether any code that can still continue waits for a promise. The time is proportional to the heap.
pub fn has_awaited_promise() -> bool {
    if call_runtime!(JS_HasAwaitedPromise) {
        call_runtime!(JS_RunGC);
    }
    find_first_task(IS_POSTPONED).is_some() || call_runtime!(JS_HasAwaitedPromise)
}
