//! The executor. A suspended task is heap data, so it survives a crash.
//!
//! A failed turn is undone whole, and its `Cleanup` drops one task. A turn therefore polls at most one isolated task, its
//! `turn_task`. Any other that it wakes gets a `Continue` turn. See `journal/task-turns.md`.
#![allow(unsafe_code)]

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};
use core::pin::Pin;
use core::task::{Context, RawWaker, RawWakerVTable, Waker};
use core::{mem, ptr};

use kenvat_abi::{CLEANUP_REPEAT, Handle, InputKind, Syscall};

use crate::cleanup::{clean_up_task, is_cleanup_turn};
use crate::input::get_header;
use crate::local::VatLocal;
use crate::syscall::invoke_syscall;
use crate::timer::set_kernel_timer;
use crate::{IdMap, Result};

/// The kernel's id of the timer that starts the next delayed task. No waiter has it.
const DELAY_TIMER_ID: u64 = 0;
/// An empty queue with a larger capacity is freed.
const MAX_RETAINED_QUEUE_LENGTH: usize = 64;

pub type TaskId = usize;
type TaskFuture = Pin<Box<dyn Future<Output = ()>>>;
type TaskQueue = RefCell<VecDeque<TaskId>>;

struct Task {
    /// `None` while the task runs.
    future: Option<TaskFuture>,
    /// The slot of the right to answer the call that started the task or its ancestor, or 0. It may have been used since.
    reply_slot: u64,
    /// The chain in which the task was spawned or last had a `Continue` turn.
    chain_index: u32,
    /// Whether the task runs only in turns of its own.
    is_isolated: bool,
    /// Whether the task is in `woken_tasks` or `delayed_tasks`. Until its turn, a wake has no effect.
    is_queued: bool,
    /// Whether a `Continue` turn has spawned the task.
    is_from_chain: bool,
}

struct Executor {
    tasks: RefCell<IdMap<Task>>,
    /// The tasks that this turn has spawned or woken.
    ready_tasks: RefCell<Vec<TaskId>>,
    /// Each gets a `Continue` turn, which no other input overtakes.
    woken_tasks: TaskQueue,
    /// Each gets a turn of the timer [`DELAY_TIMER_ID`], between other inputs.
    delayed_tasks: TaskQueue,
    last_task: Cell<TaskId>,
    current_task: Cell<Option<TaskId>>,
    /// The task that ends if this turn fails.
    turn_task: Cell<Option<TaskId>>,
    /// Counts the chains of consecutive `Continue` turns.
    chain_index: Cell<u32>,
    /// Whether the current chain has dropped a failed task that it had spawned.
    has_failed_spawn: Cell<bool>,
    /// Set while a task is ready or queued. It is a pointer so that a contract without tasks does not link the executor.
    run_hook: Cell<Option<fn()>>,
}

static EXECUTOR: VatLocal<Executor> = VatLocal::new(Executor {
    tasks: RefCell::new(IdMap::new()),
    ready_tasks: RefCell::new(Vec::new()),
    woken_tasks: RefCell::new(VecDeque::new()),
    delayed_tasks: RefCell::new(VecDeque::new()),
    last_task: Cell::new(0),
    current_task: Cell::new(None),
    turn_task: Cell::new(None),
    chain_index: Cell::new(0),
    has_failed_spawn: Cell::new(false),
    run_hook: Cell::new(None),
});

static WAKER_FUNCTIONS: RawWakerVTable =
    RawWakerVTable::new(|data| RawWaker::new(data, &WAKER_FUNCTIONS), wake_task, wake_task, drop);

fn wake_task(data: *const ()) {
    schedule_task(data.addr());
}

fn schedule_task(task_id: TaskId) {
    EXECUTOR.ready_tasks.borrow_mut().push(task_id);
    EXECUTOR.run_hook.set(Some(run_executor));
}

/// Starts a task later in this turn, after the current method has returned.
///
/// The task also runs in the turn of whoever wakes it through a channel or a lock. Its panic there undoes that turn, so a worker
/// survives an invalid item, and only the item's call fails. If the turn of its own reply or timer fails, the task is dropped and
/// the calls that it was to answer fail.
pub fn spawn(future: impl Future<Output = ()> + 'static) {
    spawn_boxed(Box::pin(future), false);
}

/// Like [`spawn`], but the task runs only in turns of its own, like a woken `async` method. Its panic drops it, and fails no
/// other task or call.
pub fn spawn_isolated(future: impl Future<Output = ()> + 'static) {
    spawn_boxed(Box::pin(future), true);
}

/// Starts the task of the `async` method that this turn calls.
pub fn spawn_method(future: impl Future<Output = ()> + 'static) {
    EXECUTOR.turn_task.set(Some(spawn_boxed(Box::pin(future), true)));
}

/// Starts a task in a later turn of its own, which other inputs can overtake.
pub fn spawn_delayed(future: impl Future<Output = ()> + 'static) {
    enqueue_task(&EXECUTOR.delayed_tasks, spawn_boxed(Box::pin(future), false));
}

fn spawn_boxed(future: TaskFuture, is_isolated: bool) -> TaskId {
    let task_id = insert_task(future, is_isolated);
    schedule_task(task_id);
    // A failure resets the fuel of its chain, so a destructor or a supervisor that restarts a failing task would otherwise
    // exclude all other inputs for ever.
    if has_input_kind(InputKind::Continue) && (is_cleanup_turn() || is_isolated && EXECUTOR.has_failed_spawn.get()) {
        enqueue_task(&EXECUTOR.delayed_tasks, task_id);
    }
    task_id
}

fn insert_task(future: TaskFuture, is_isolated: bool) -> TaskId {
    let mut tasks = EXECUTOR.tasks.borrow_mut();
    let mut task_id = EXECUTOR.last_task.get().wrapping_add(1);
    while tasks.contains_key(task_id as u64) {
        task_id = task_id.wrapping_add(1);
    }
    let reply_slot = match (get_current_task().and_then(|parent_id| tasks.get(parent_id as u64)), get_header().reply) {
        (Some(parent), _) => parent.reply_slot,
        (None, Handle { kind: Handle::SLOT, value }) => value,
        (None, _) => 0,
    };
    let (chain_index, is_from_chain) = (EXECUTOR.chain_index.get(), has_input_kind(InputKind::Continue));
    let task = Task { future: Some(future), reply_slot, chain_index, is_isolated, is_queued: false, is_from_chain };
    tasks.insert(task_id as u64, task);
    EXECUTOR.last_task.set(task_id);
    task_id
}

/// Returns whether this turn has `kind`, or is the `Cleanup` of such a turn.
fn has_input_kind(kind: InputKind) -> bool {
    let header = get_header();
    (if is_cleanup_turn() { header.status % CLEANUP_REPEAT } else { header.kind }) == kind as u32
}

fn enqueue_task(queue: &TaskQueue, task_id: TaskId) {
    if let Some(task) = EXECUTOR.tasks.borrow_mut().get_mut(task_id as u64)
        && !mem::replace(&mut task.is_queued, true)
    {
        queue.borrow_mut().push_back(task_id);
    }
}

fn enqueue_ready_tasks(queue: &TaskQueue) {
    EXECUTOR.ready_tasks.borrow_mut().drain(..).for_each(|task_id| enqueue_task(queue, task_id));
}

fn dequeue_task(queue: &TaskQueue) -> Option<TaskId> {
    let mut queue = queue.borrow_mut();
    let task_id = queue.pop_front()?;
    if queue.is_empty() && queue.capacity() > MAX_RETAINED_QUEUE_LENGTH {
        *queue = VecDeque::new();
    }
    let mut tasks = EXECUTOR.tasks.borrow_mut();
    let task = tasks.get_mut(task_id as u64)?;
    if is_cleanup_turn() && task.is_from_chain && task.chain_index == EXECUTOR.chain_index.get() {
        EXECUTOR.has_failed_spawn.set(true);
    }
    (task.is_queued, task.chain_index) = (false, EXECUTOR.chain_index.get());
    Some(task_id)
}

/// Must follow the wakes of a reply or a timer, whose `Cleanup` would drop `waiting_task`. If they include another task, as those
/// of a shared future do, this turn only saves the result.
pub fn assign_turn(waiting_task: Option<TaskId>) {
    let is_only_task = EXECUTOR.ready_tasks.borrow().iter().all(|&task_id| Some(task_id) == waiting_task);
    if is_only_task {
        EXECUTOR.turn_task.set(EXECUTOR.ready_tasks.borrow().first().copied());
    } else {
        enqueue_ready_tasks(&EXECUTOR.woken_tasks);
    }
}

/// Ends a turn: polls the tasks that were spawned or woken, in that order, or requests their own turns.
#[inline(always)]
pub fn run_tasks() {
    if let Some(run_hook) = EXECUTOR.run_hook.get() {
        run_hook();
    }
}

/// Makes each task that has been spawned but not polled start in a later turn of its own. It fails if the timer is refused.
pub fn delay_ready_tasks() -> Result {
    enqueue_ready_tasks(&EXECUTOR.delayed_tasks);
    set_delay_timer()
}

fn set_delay_timer() -> Result {
    if EXECUTOR.delayed_tasks.borrow().is_empty() { Ok(()) } else { set_kernel_timer(DELAY_TIMER_ID, 0) }
}

fn run_executor() {
    let is_continuation = has_input_kind(InputKind::Continue);
    if is_continuation {
        resume_task(&EXECUTOR.woken_tasks);
    } else if has_input_kind(InputKind::Timer) && get_header().id == DELAY_TIMER_ID {
        resume_task(&EXECUTOR.delayed_tasks);
    }
    if is_cleanup_turn() {
        // No input would be left to undo if one of them failed this turn too.
        enqueue_ready_tasks(&EXECUTOR.woken_tasks);
    }
    (0..).map_while(|index| EXECUTOR.ready_tasks.borrow().get(index).copied()).for_each(poll_task);
    EXECUTOR.ready_tasks.borrow_mut().clear();
    EXECUTOR.turn_task.set(None);
    if EXECUTOR.woken_tasks.borrow().is_empty() && EXECUTOR.delayed_tasks.borrow().is_empty() {
        EXECUTOR.run_hook.set(None);
    } else {
        request_turns(is_continuation);
    }
}

fn resume_task(queue: &TaskQueue) {
    let Some(task_id) = dequeue_task(queue) else { return };
    if is_cleanup_turn() {
        clean_up_task(Some(task_id));
    } else {
        EXECUTOR.turn_task.set(Some(task_id));
        schedule_task(task_id);
    }
}

/// Both requests are idempotent, so every turn repeats them until the queues are empty.
#[cold]
fn request_turns(is_continuation: bool) {
    _ = set_delay_timer();
    let Some(&task_id) = EXECUTOR.woken_tasks.borrow().front() else { return };
    if !is_continuation {
        EXECUTOR.chain_index.update(|index| index.wrapping_add(1));
        EXECUTOR.has_failed_spawn.set(false);
    }
    // Only a task that recurs in a chain can make it endless, so the others do not share the kernel's limit on its fuel.
    let is_new_chain =
        EXECUTOR.tasks.borrow().get(task_id as u64).is_some_and(|task| task.chain_index != EXECUTOR.chain_index.get());
    let result = invoke_syscall(Syscall::Continue, &[is_new_chain.into()]);
    assert!(result == 0, "the kernel refused a turn for a woken task; this SDK needs kenvat 0.4.0 or later");
}

fn poll_task(task_id: TaskId) {
    let mut tasks = EXECUTOR.tasks.borrow_mut();
    let Some(task) = tasks.get_mut(task_id as u64).filter(|task| !task.is_queued) else { return };
    if task.is_isolated && EXECUTOR.turn_task.get() != Some(task_id) {
        drop(tasks);
        return enqueue_task(&EXECUTOR.woken_tasks, task_id);
    }
    let Some(mut future) = task.future.take() else { return };
    drop(tasks);
    // SAFETY: the functions never dereference the data pointer, and reach the executor only through `VatLocal`.
    let waker = unsafe { Waker::new(ptr::without_provenance(task_id), &WAKER_FUNCTIONS) };
    EXECUTOR.current_task.set(Some(task_id));
    let is_finished = future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
    EXECUTOR.current_task.set(None);
    if is_finished {
        drop_task(task_id);
    } else if let Some(task) = EXECUTOR.tasks.borrow_mut().get_mut(task_id as u64) {
        task.future = Some(future);
    }
}

pub fn get_current_task() -> Option<TaskId> {
    EXECUTOR.current_task.get()
}

pub fn has_tasks() -> bool {
    !EXECUTOR.tasks.borrow().is_empty()
}

pub fn find_any_task() -> Option<TaskId> {
    EXECUTOR.tasks.borrow().iter().next().map(|(task_id, _)| task_id as TaskId)
}

/// Returns whether the task existed.
pub fn drop_task(task_id: TaskId) -> bool {
    // The task's destructors may spawn, so they run after the table is released.
    let task = EXECUTOR.tasks.borrow_mut().remove(task_id as u64);
    task.is_some()
}

/// Removes a task without running its destructors. Returns its [`Task::reply_slot`], if it existed.
pub fn leak_task(task_id: TaskId) -> Option<u64> {
    let Task { future, reply_slot, .. } = EXECUTOR.tasks.borrow_mut().remove(task_id as u64)?;
    mem::forget(future);
    Some(reply_slot)
}
