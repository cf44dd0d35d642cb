//! The executor. A suspended task is heap data, so it survives a crash.
//!
//! A turn's failure drops the task that waited for its input. That task, and those that the turn spawns, are *attached* to the
//! turn. Other woken tasks run in it too. If it then fails, the kernel repeats it, and they are delayed to turns of their own.
#![allow(unsafe_code)]

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};
use core::future::poll_fn;
use core::pin::Pin;
use core::task::{Context, RawWaker, RawWakerVTable, Waker};
use core::{mem, ptr};

use kenvat_abi::{InputKind, Syscall};

use crate::input::get_header;
use crate::local::VatLocal;
use crate::syscall::invoke_syscall;
use crate::timer::Timer;
use crate::{IdMap, Result};

/// Bounds the fuel that one turn spends on starting delayed tasks, and their share of `max_timers`.
const MAX_START_TIMER_COUNT: u32 = 16;

pub type TaskId = usize;
type Task = Pin<Box<dyn Future<Output = ()>>>;

#[derive(Clone, Copy)]
struct ReadyTask {
    task_id: TaskId,
    is_attached: bool,
}

struct Executor {
    /// The entry of the running task is `None`.
    tasks: RefCell<IdMap<Option<Task>>>,
    ready_tasks: RefCell<Vec<ReadyTask>>,
    last_task: Cell<TaskId>,
    current_task: Cell<Option<TaskId>>,
    /// Set while a task is ready or delayed. It is a pointer so that a contract without tasks does not link the executor.
    run_hook: Cell<Option<fn()>>,
    /// The delayed tasks that have no [`StartTimer`] yet, oldest first.
    delayed_tasks: RefCell<VecDeque<TaskId>>,
    start_timer_count: Cell<u32>,
    /// Set while a woken task is delayed. Tasks that are woken meanwhile follow it.
    is_isolating: Cell<bool>,
}

static EXECUTOR: VatLocal<Executor> = VatLocal::new(Executor {
    tasks: RefCell::new(IdMap::new()),
    ready_tasks: RefCell::new(Vec::new()),
    last_task: Cell::new(0),
    current_task: Cell::new(None),
    run_hook: Cell::new(None),
    delayed_tasks: RefCell::new(VecDeque::new()),
    start_timer_count: Cell::new(0),
    is_isolating: Cell::new(false),
});

static WAKER_FUNCTIONS: RawWakerVTable =
    RawWakerVTable::new(|data| RawWaker::new(data, &WAKER_FUNCTIONS), wake_task, wake_task, drop);

fn wake_task(data: *const ()) {
    schedule_task(data.addr(), get_current_task() == Some(data.addr()));
}

fn schedule_task(task_id: TaskId, is_attached: bool) {
    EXECUTOR.ready_tasks.borrow_mut().push(ReadyTask { task_id, is_attached });
    EXECUTOR.run_hook.set(Some(poll_ready_tasks));
}

/// Records that the woken task `task_id` has waited for the turn's input.
pub fn attach_to_turn(task_id: TaskId) {
    EXECUTOR.ready_tasks.borrow_mut().iter_mut().for_each(|task| task.is_attached |= task.task_id == task_id);
}

/// Starts a task. It first runs later in this turn, after the current method has returned.
///
/// If a turn that resumes the task fails, the task is dropped and the calls that it was to answer fail.
pub fn spawn(future: impl Future<Output = ()> + 'static) {
    // A task that a destructor spawns must not make the `Cleanup` turn fail.
    schedule_task(insert_task(Box::pin(future)), get_header().kind != InputKind::Cleanup as u32);
}

/// Starts a task in a later turn of its own.
pub fn spawn_delayed(future: impl Future<Output = ()> + 'static) {
    EXECUTOR.delayed_tasks.borrow_mut().push_back(insert_task(Box::pin(future)));
    EXECUTOR.run_hook.set(Some(poll_ready_tasks));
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
    EXECUTOR.delayed_tasks.replace(EXECUTOR.ready_tasks.take().iter().map(|task| task.task_id).collect());
    let result = set_start_timers();
    run_tasks();
    if EXECUTOR.start_timer_count.get() == 0 { result } else { Ok(()) }
}

/// The timer of a delayed task. It counts in `start_timer_count` until it is dropped.
struct StartTimer {
    timer: Timer,
    /// `Some` until the timer fires. If that turn fails, `Cleanup` drops this task with the timer.
    task_id: Option<TaskId>,
}

impl Drop for StartTimer {
    fn drop(&mut self) {
        EXECUTOR.start_timer_count.update(|count| count - 1);
        self.task_id.map(drop_task);
    }
}

/// Sets the timers of the next delayed tasks. After an error, the next turn continues with the same task.
fn set_start_timers() -> Result {
    let mut task_ids = EXECUTOR.delayed_tasks.borrow_mut();
    while let Some(&task_id) = task_ids.front() {
        if EXECUTOR.start_timer_count.get() == MAX_START_TIMER_COUNT {
            return Ok(());
        }
        let mut start_timer = StartTimer { timer: Timer::new(0)?, task_id: Some(task_id) };
        EXECUTOR.start_timer_count.update(|count| count + 1);
        task_ids.pop_front();
        let starter = Box::pin(async move {
            _ = poll_fn(|context| start_timer.timer.poll_expiry(context)).await;
            start_timer.task_id = None;
            drop(start_timer);
            schedule_task(task_id, true);
        });
        schedule_task(insert_task(starter), true);
    }
    *task_ids = VecDeque::new();
    Ok(())
}

fn poll_ready_tasks() {
    let has_delayed_tasks = || !EXECUTOR.delayed_tasks.borrow().is_empty();
    // The second pass sets the timers of the tasks that the first has delayed.
    for _ in 0..2 {
        if has_delayed_tasks() {
            _ = set_start_timers();
        }
        drain_ready_tasks();
        if !has_delayed_tasks() {
            EXECUTOR.run_hook.set(None);
            break;
        }
    }
    if EXECUTOR.is_isolating.get() && EXECUTOR.start_timer_count.get() == 0 {
        EXECUTOR.is_isolating.set(false);
    }
}

fn drain_ready_tasks() {
    let mut is_announced = false;
    for ReadyTask { task_id, is_attached } in (0..).map_while(|index| EXECUTOR.ready_tasks.borrow().get(index).copied())
    {
        if !is_attached && !mem::replace(&mut is_announced, true) && invoke_syscall(Syscall::BeginWokenTasks, &[]) == 1
        {
            EXECUTOR.is_isolating.set(true);
        }
        if is_attached || !EXECUTOR.is_isolating.get() {
            poll_task(task_id);
        } else {
            EXECUTOR.delayed_tasks.borrow_mut().push_back(task_id);
        }
    }
    EXECUTOR.ready_tasks.borrow_mut().clear();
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
        EXECUTOR.tasks.borrow_mut().insert(task_id as u64, Some(task));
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
