//! The executor. A suspended task is heap data, so it survives a crash.
#![allow(unsafe_code)]

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};
use core::future::{pending, poll_fn};
use core::pin::Pin;
use core::ptr;
use core::task::{Context, Poll, RawWaker, RawWakerVTable, Waker};

use crate::cleanup::is_failing_call;
use crate::local::VatLocal;
use crate::timer::Timer;
use crate::{IdMap, Result};

/// Bounds the fuel that one turn spends on starting delayed tasks, and their share of `max_timers`.
const MAX_START_TIMER_COUNT: u32 = 16;

pub type TaskId = usize;
type Task = Pin<Box<dyn Future<Output = ()>>>;

#[derive(Clone, Copy)]
struct DelayedTask {
    task_id: TaskId,
    /// Whether it is a suspended `async` method, whose poll in a `Cleanup` turn can fail its call.
    is_method: bool,
}

struct Executor {
    /// The entry of the running task is `None`.
    tasks: RefCell<IdMap<Option<Task>>>,
    ready_tasks: RefCell<Vec<TaskId>>,
    last_task: Cell<TaskId>,
    current_task: Cell<Option<TaskId>>,
    /// Set while a task is ready or delayed. It is a pointer so that a contract without tasks does not link the executor.
    run_hook: Cell<Option<fn()>>,
    /// The tasks of an import or a cleanup that have no [`StartTimer`] yet, oldest first.
    delayed_tasks: RefCell<VecDeque<DelayedTask>>,
    start_timer_count: Cell<u32>,
    /// Set while `delayed_tasks` is not empty. It is a pointer so that a contract without `Upgrade` does not link it.
    delay_hook: Cell<Option<fn()>>,
}

static EXECUTOR: VatLocal<Executor> = VatLocal::new(Executor {
    tasks: RefCell::new(IdMap::new()),
    ready_tasks: RefCell::new(Vec::new()),
    last_task: Cell::new(0),
    current_task: Cell::new(None),
    run_hook: Cell::new(None),
    delayed_tasks: RefCell::new(VecDeque::new()),
    start_timer_count: Cell::new(0),
    delay_hook: Cell::new(None),
});

static WAKER_FUNCTIONS: RawWakerVTable =
    RawWakerVTable::new(|data| RawWaker::new(data, &WAKER_FUNCTIONS), wake_task, wake_task, drop);

fn wake_task(data: *const ()) {
    EXECUTOR.ready_tasks.borrow_mut().push(data.addr());
    EXECUTOR.run_hook.set(Some(poll_ready_tasks));
}

/// Starts a task. It first runs later in this turn, after the current method has returned.
///
/// If a turn that resumes the task fails, the task is dropped and the calls that it was to answer fail.
pub fn spawn(future: impl Future<Output = ()> + 'static) {
    spawn_boxed(Box::pin(future));
}

/// Starts a task in a later turn of its own.
pub fn spawn_delayed(future: impl Future<Output = ()> + 'static) {
    enqueue_delayed_task(DelayedTask { task_id: insert_task(Box::pin(future)), is_method: false });
}

/// Polls the task of an `async` method in a later turn of its own.
pub fn delay_task(task_id: TaskId) {
    enqueue_delayed_task(DelayedTask { task_id, is_method: true });
}

fn enqueue_delayed_task(task: DelayedTask) {
    EXECUTOR.delayed_tasks.borrow_mut().push_back(task);
    EXECUTOR.delay_hook.set(Some(|| _ = set_start_timers()));
    EXECUTOR.run_hook.set(Some(poll_ready_tasks));
}

fn spawn_boxed(task: Task) {
    schedule_task(insert_task(task));
}

/// Polls a task later in this turn.
pub fn schedule_task(task_id: TaskId) {
    wake_task(ptr::without_provenance(task_id));
}

fn insert_task(task: Task) -> TaskId {
    let mut tasks = EXECUTOR.tasks.borrow_mut();
    let mut task_id = EXECUTOR.last_task.get().wrapping_add(1);
    while tasks.contains_key(task_id as u64) {
        task_id = task_id.wrapping_add(1);
    }
    tasks.insert(task_id as u64, Some(task));
    EXECUTOR.last_task.set(task_id);
    task_id
}

/// Polls the tasks that were spawned or woken, in that order, until none is ready.
#[inline(always)]
pub fn run_tasks() {
    if let Some(run_hook) = EXECUTOR.run_hook.get() {
        run_hook();
    }
}

/// Makes each task that has been spawned but not polled start in the turn of a timer, whose failure drops only that task.
///
/// It fails if the timer of the first task is refused.
pub fn delay_ready_tasks() -> Result {
    let task_ids = EXECUTOR.ready_tasks.take().into_iter();
    EXECUTOR.delayed_tasks.replace(task_ids.map(|task_id| DelayedTask { task_id, is_method: false }).collect());
    EXECUTOR.delay_hook.set(Some(|| _ = set_start_timers()));
    let result = set_start_timers();
    run_tasks();
    if EXECUTOR.start_timer_count.get() == 0 { result } else { Ok(()) }
}

/// The timer of a delayed task. It counts in `start_timer_count` until it is dropped.
struct StartTimer(Timer);

impl Drop for StartTimer {
    fn drop(&mut self) {
        EXECUTOR.start_timer_count.update(|count| count - 1);
    }
}

/// Sets the timers of the next delayed tasks. After an error, the next turn continues with the same task.
fn set_start_timers() -> Result {
    let mut task_ids = EXECUTOR.delayed_tasks.borrow_mut();
    while let Some(&DelayedTask { task_id, is_method }) = task_ids.front() {
        if EXECUTOR.start_timer_count.get() == MAX_START_TIMER_COUNT {
            return Ok(());
        }
        let timer = StartTimer(Timer::new(0)?);
        EXECUTOR.start_timer_count.update(|count| count + 1);
        task_ids.pop_front();
        let Some(Some(task)) = EXECUTOR.tasks.borrow_mut().remove(task_id as u64) else { continue };
        let delayed_task = async move {
            _ = poll_fn(|context| if is_failing_call() { Poll::Ready(Ok(())) } else { timer.0.poll_expiry(context) })
                .await;
            drop(timer);
            // Any other task would fail this last attempt too, and so keep its start timer.
            if is_method || !is_failing_call() {
                // The task replaces this future, so that repeated delays do not nest.
                EXECUTOR.tasks.borrow_mut().insert(task_id as u64, Some(task));
                schedule_task(task_id);
            }
            pending().await
        };
        // The task keeps its id, which its wakers and waiters hold.
        EXECUTOR.tasks.borrow_mut().insert(task_id as u64, Some(Box::pin(delayed_task)));
        schedule_task(task_id);
    }
    *task_ids = VecDeque::new();
    EXECUTOR.delay_hook.set(None);
    Ok(())
}

fn poll_ready_tasks() {
    EXECUTOR.delay_hook.get().inspect(|delay_hook| delay_hook());
    while !EXECUTOR.ready_tasks.borrow().is_empty() {
        (0..).map_while(|index| EXECUTOR.ready_tasks.borrow().get(index).copied()).for_each(poll_task);
        EXECUTOR.ready_tasks.borrow_mut().clear();
        // The polls may have delayed further tasks.
        EXECUTOR.delay_hook.get().inspect(|delay_hook| delay_hook());
    }
    if EXECUTOR.delay_hook.get().is_none() {
        EXECUTOR.run_hook.set(None);
    }
}

fn poll_task(task_id: TaskId) {
    let Some(mut task) = EXECUTOR.tasks.borrow_mut().get_mut(task_id as u64).and_then(Option::take) else { return };
    // SAFETY: the functions never dereference the data pointer, and reach the executor only through `VatLocal`.
    let waker = unsafe { Waker::new(ptr::without_provenance(task_id), &WAKER_FUNCTIONS) };
    EXECUTOR.current_task.set(Some(task_id));
    let is_finished = task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
    EXECUTOR.current_task.set(None);
    if is_finished {
        drop_task(task_id);
    } else {
        let mut tasks = EXECUTOR.tasks.borrow_mut();
        if let Some(replacement @ Some(_)) = tasks.insert(task_id as u64, Some(task)) {
            // See `set_start_timers`.
            tasks.insert(task_id as u64, replacement);
        }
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
