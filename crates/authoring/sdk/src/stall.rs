//! Fails the calls that may wait for the lock of a leaked task.
//!
//! A task whose destructor panics cannot be dropped, so its locks stay held. Nothing shows which lock a task waits for. After
//! such a leak, a task that has waited for [`STALL_TIMEOUT_S`] on neither a reply nor a timer therefore fails its call. The
//! task itself stays, because it may be a worker. See `journal/task-turns.md`.

use core::cell::Cell;

use kenvat_abi::{Handle, Status};

use crate::local::VatLocal;
use crate::reply::send_message;
use crate::task::Task;
use crate::timer::set_kernel_timer;
use crate::{get_time_us, waiter};

/// No waiter and no timer of the contract has an odd id.
pub const STALL_TIMER_ID: u64 = 1;
/// Deadlines are rounded up to a multiple of it, so that all tasks share two timers.
const STALL_TIMEOUT_S: u64 = 30;
const MAX_FAILURES_PER_TURN: usize = 1000;
const FAILURE_TEXT: &str = "the call may be waiting for a lock that is never released, because a destructor of another task has \
    panicked; see the vat's log, and upgrade the contract";

static HAS_LEAKED_TASK: VatLocal<Cell<bool>> = VatLocal::new(Cell::new(false));

#[inline(always)]
pub fn has_leaked_task() -> bool {
    HAS_LEAKED_TASK.get()
}

/// Allocates nothing, because the leak may follow from a full heap.
pub fn record_leak() {
    HAS_LEAKED_TASK.set(true);
    schedule_check();
}

/// Follows each poll that leaves `task` suspended, once a task has leaked.
#[cold]
pub fn record_suspension(task: &Task) {
    task.stall_deadline_s.set(schedule_check() as u32);
}

/// Returns the deadline in seconds since the Unix epoch.
fn schedule_check() -> u64 {
    let deadline_s = (get_time_us().div_ceil(1_000_000) + STALL_TIMEOUT_S).next_multiple_of(STALL_TIMEOUT_S);
    _ = set_kernel_timer(STALL_TIMER_ID, deadline_s * 1_000_000);
    deadline_s
}

/// Handles the timer [`STALL_TIMER_ID`].
#[cold]
pub fn fail_stalled_calls() {
    let (time_s, waiting_tasks) = ((get_time_us() / 1_000_000) as u32, waiter::list_waiting_tasks());
    let is_stalled = |task: &Task| {
        task.reply_slot != 0 && task.stall_deadline_s.get() <= time_s && !waiting_tasks.contains_key(task.get_key())
    };
    for (index, task) in Task::list_tasks().filter(is_stalled).enumerate() {
        if index == MAX_FAILURES_PER_TURN {
            _ = set_kernel_timer(STALL_TIMER_ID, 0);
            return;
        }
        task.stall_deadline_s.set(u32::MAX);
        // It has no effect if the call is answered.
        send_message(
            Handle { kind: Handle::SLOT, value: task.reply_slot },
            Status::Application,
            FAILURE_TEXT.as_bytes(),
        );
    }
}
