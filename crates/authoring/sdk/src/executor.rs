//! The executor. A suspended task is heap data, so it survives a crash.
//!
//! A failed turn is undone whole, and its `Cleanup` drops one task. A turn therefore polls at most one isolated task, its
//! `turn_task`. Any other that it wakes gets a `Continue` turn. See `journal/task-turns.md`.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};

use kenvat_abi::{CLEANUP_REPEAT, Handle, InputKind, Syscall};

use crate::Result;
use crate::cleanup::{clean_up_task, is_cleanup_turn};
use crate::input::get_header;
use crate::local::VatLocal;
use crate::stall::{STALL_TIMER_ID, fail_stalled_calls, has_leaked_task, record_leak, record_suspension};
use crate::syscall::invoke_syscall;
use crate::task::{Task, TaskState};
use crate::timer::set_kernel_timer;

/// The kernel's id of the timer that starts the next delayed task. No waiter has it.
const DELAY_TIMER_ID: u64 = 0;
/// An empty queue with a larger capacity is freed.
const MAX_RETAINED_QUEUE_LENGTH: usize = 64;

type TaskQueue = RefCell<VecDeque<Task>>;

/// The first three fields are all that most turns write.
#[repr(C)]
struct Executor {
    current_task: RefCell<Option<Task>>,
    /// The task that ends if this turn fails.
    turn_task: RefCell<Option<Task>>,
    /// Set while a task is ready, queued or leaked. It is a pointer so that a contract without tasks does not link the executor.
    run_hook: Cell<Option<fn()>>,
    /// Counts the chains of consecutive `Continue` turns.
    chain_index: Cell<u32>,
    /// Whether the current chain has dropped a failed task that it had spawned.
    has_failed_spawn: Cell<bool>,
    /// The tasks that this turn has spawned or woken.
    ready_tasks: RefCell<Vec<Task>>,
    /// Each gets a `Continue` turn, which no other input overtakes.
    woken_tasks: TaskQueue,
    /// Each gets a turn of the timer [`DELAY_TIMER_ID`], between other inputs.
    delayed_tasks: TaskQueue,
}

static EXECUTOR: VatLocal<Executor> = VatLocal::new(Executor {
    current_task: RefCell::new(None),
    turn_task: RefCell::new(None),
    run_hook: Cell::new(None),
    chain_index: Cell::new(0),
    has_failed_spawn: Cell::new(false),
    ready_tasks: RefCell::new(Vec::new()),
    woken_tasks: RefCell::new(VecDeque::new()),
    delayed_tasks: RefCell::new(VecDeque::new()),
});

pub fn schedule_task(task: Task) {
    EXECUTOR.ready_tasks.borrow_mut().push(task);
    EXECUTOR.run_hook.set(Some(run_executor));
}

/// Starts a task later in this turn, after the current method has returned.
///
/// The task also runs in the turn of whoever wakes it through a channel or a lock. Its panic there undoes that turn, so a worker
/// survives an invalid item, and only the item's call fails. If the turn of its own reply or timer fails, the task is dropped and
/// the calls that it was to answer fail.
pub fn spawn(future: impl Future<Output = ()> + 'static) {
    start_task(Task::new(create_state(false), future, drop));
}

/// Like [`spawn`], but the task runs only in turns of its own, like a woken `async` method. Its panic drops it, and fails no
/// other task or call.
pub fn spawn_isolated(future: impl Future<Output = ()> + 'static) {
    start_task(Task::new(create_state(true), future, drop));
}

/// Starts the task of the `async` method that this turn calls. `finish` receives its output.
#[inline(always)]
pub fn spawn_method<F: Future + 'static>(future: F, finish: impl FnMut(F::Output) + 'static) {
    #[inline(never)]
    fn start_method(task: Task) {
        match &mut *EXECUTOR.turn_task.borrow_mut() {
            turn_task @ None => *turn_task = Some(task),
            // A contract's own `dispatch_facet` has dispatched the call twice.
            Some(_) => schedule_task(task),
        }
        EXECUTOR.run_hook.set(Some(run_executor));
    }
    start_method(Task::new(create_state(true), future, finish));
}

/// Starts a task in a later turn of its own, which other inputs can overtake.
pub fn spawn_delayed(future: impl Future<Output = ()> + 'static) {
    let task = Task::new(create_state(false), future, drop);
    start_task(task.clone());
    enqueue_task(&EXECUTOR.delayed_tasks, task);
}

fn start_task(task: Task) {
    schedule_task(task.clone());
    // A failure resets the fuel of its chain, so a destructor or a supervisor that restarts a failing task would otherwise
    // exclude all other inputs for ever.
    if task.is_from_chain && (is_cleanup_turn() || task.is_isolated && EXECUTOR.has_failed_spawn.get()) {
        enqueue_task(&EXECUTOR.delayed_tasks, task);
    }
}

#[inline(always)]
fn create_state(is_isolated: bool) -> TaskState {
    let reply_slot = match (&*EXECUTOR.current_task.borrow(), get_header().reply) {
        (Some(parent), _) => parent.reply_slot,
        (None, Handle { kind: Handle::SLOT, value }) => value,
        (None, _) => 0,
    };
    TaskState::new(reply_slot, EXECUTOR.chain_index.get(), is_isolated, has_input_kind(InputKind::Continue))
}

/// Returns whether this turn has `kind`, or is the `Cleanup` of such a turn.
fn has_input_kind(kind: InputKind) -> bool {
    let header = get_header();
    (if is_cleanup_turn() { header.status % CLEANUP_REPEAT } else { header.kind }) == kind as u32
}

fn enqueue_task(queue: &TaskQueue, task: Task) {
    if !task.has_ended() && !task.is_queued.replace(true) {
        queue.borrow_mut().push_back(task);
    }
}

fn enqueue_ready_tasks(queue: &TaskQueue) {
    EXECUTOR.ready_tasks.borrow_mut().drain(..).for_each(|task| enqueue_task(queue, task));
}

fn dequeue_task(queue: &TaskQueue) -> Option<Task> {
    let mut queue = queue.borrow_mut();
    let task = queue.pop_front()?;
    if queue.is_empty() && queue.capacity() > MAX_RETAINED_QUEUE_LENGTH {
        *queue = VecDeque::new();
    }
    if task.has_ended() {
        return None;
    }
    if is_cleanup_turn() && task.is_from_chain && task.chain_index == EXECUTOR.chain_index {
        EXECUTOR.has_failed_spawn.set(true);
    }
    task.is_queued.set(false);
    task.chain_index.set(EXECUTOR.chain_index.get());
    Some(task)
}

/// Must follow the wakes of a reply or a timer, whose `Cleanup` would drop `waiting_task`. If they include another task, as those
/// of a shared future do, this turn only saves the result.
pub fn assign_turn(waiting_task: Option<Task>) {
    let is_only_task = EXECUTOR.ready_tasks.borrow().iter().all(|task| Some(task) == waiting_task.as_ref());
    if is_only_task {
        EXECUTOR.turn_task.replace(EXECUTOR.ready_tasks.borrow().first().cloned());
    } else {
        enqueue_ready_tasks(&EXECUTOR.woken_tasks);
    }
}

/// Polls `task` at once, in the turn of the reply or timer for which it alone waits.
pub fn resume_waiting_task(task: Task) {
    poll_task(&task);
    if EXECUTOR.run_hook.get().is_some() {
        EXECUTOR.turn_task.replace(Some(task));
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
    if has_input_kind(InputKind::Call) {
        EXECUTOR.turn_task.borrow().iter().for_each(poll_task);
    } else if is_continuation {
        resume_queued_task(&EXECUTOR.woken_tasks);
    } else if has_input_kind(InputKind::Timer) && get_header().id == DELAY_TIMER_ID {
        resume_queued_task(&EXECUTOR.delayed_tasks);
    } else if get_header().kind == InputKind::Timer as u32 && get_header().id == STALL_TIMER_ID {
        fail_stalled_calls();
    }
    if !EXECUTOR.ready_tasks.borrow().is_empty() {
        run_ready_tasks();
    }
    EXECUTOR.turn_task.take();
    if !EXECUTOR.woken_tasks.borrow().is_empty() || !EXECUTOR.delayed_tasks.borrow().is_empty() {
        request_turns(is_continuation);
    } else if !has_leaked_task() {
        EXECUTOR.run_hook.set(None);
    }
}

#[inline(never)]
fn run_ready_tasks() {
    if is_cleanup_turn() {
        // No input would be left to undo if one of them failed this turn too.
        return enqueue_ready_tasks(&EXECUTOR.woken_tasks);
    }
    for task in (0..).map_while(|index| EXECUTOR.ready_tasks.borrow().get(index).cloned()) {
        if task.is_isolated && EXECUTOR.turn_task.borrow().as_ref() != Some(&task) {
            enqueue_task(&EXECUTOR.woken_tasks, task);
        } else {
            poll_task(&task);
        }
    }
    EXECUTOR.ready_tasks.borrow_mut().clear();
}

fn resume_queued_task(queue: &TaskQueue) {
    let Some(task) = dequeue_task(queue) else { return };
    if is_cleanup_turn() {
        clean_up_task(&task);
    } else {
        EXECUTOR.turn_task.replace(Some(task.clone()));
        schedule_task(task);
    }
}

/// Both requests are idempotent, so every turn repeats them until the queues are empty.
#[cold]
fn request_turns(is_continuation: bool) {
    _ = set_delay_timer();
    let Some(task) = EXECUTOR.woken_tasks.borrow().front().cloned() else { return };
    if !is_continuation {
        EXECUTOR.chain_index.update(|index| index.wrapping_add(1));
        EXECUTOR.has_failed_spawn.set(false);
    }
    // Only a task that recurs in a chain can make it endless, so the others do not share the kernel's limit on its fuel.
    let is_new_chain = !task.has_ended() && task.chain_index != EXECUTOR.chain_index;
    let result = invoke_syscall(Syscall::Continue, &[is_new_chain.into()]);
    assert!(result == 0, "the kernel refused a turn for a woken task; this SDK needs kenvat 0.4.0 or later");
}

fn poll_task(task: &Task) {
    if task.is_queued.get() {
        return;
    }
    EXECUTOR.current_task.replace(Some(task.clone()));
    let is_complete = task.poll_future();
    EXECUTOR.current_task.take();
    if is_complete {
        task.drop_future();
    } else if has_leaked_task() {
        record_suspension(task);
    }
}

/// Ends a task without running its destructors. Returns whether it was suspended.
pub fn leak_task(task: &Task) -> bool {
    let is_leaked = task.leak_future();
    if is_leaked {
        record_leak();
        EXECUTOR.run_hook.set(Some(run_executor));
    }
    is_leaked
}

#[inline(always)]
pub fn get_current_task() -> Option<Task> {
    EXECUTOR.current_task.borrow().clone()
}
