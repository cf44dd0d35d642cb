//! Routes replies and timers to the futures that wait for them.
//!
//! No id is reused, so a late reply cannot answer a different call.

use alloc::collections::VecDeque;
use alloc::rc::Rc;
use core::cell::{Cell, RefCell};
use core::task::{Context, Poll, Waker};

use crate::call_id::encode_waiter_id;
use crate::cleanup::{clean_up_task, is_cleanup_turn};
use crate::id_epoch::adopt_id_epoch;
use crate::input::Input;
use crate::local::VatLocal;
use crate::task::{self, TaskId};
use crate::{DecodeOwned, IdMap, Response, Result};

/// The most ids that one waiter reserves.
pub const MAX_ID_COUNT: u64 = 1 << 20;

static WAITERS: VatLocal<RefCell<IdMap<Rc<dyn ResultSink>>>> = VatLocal::new(RefCell::new(IdMap::new()));
/// The highest reserved id.
pub static LAST_ID: VatLocal<Cell<u64>> = VatLocal::new(Cell::new(0));

trait ResultSink {
    fn accept_input(self: Rc<Self>, index: u32, input: Input<'_>);
}

struct Queue<T> {
    id_count: u32,
    results: VecDeque<(u32, Result<T>)>,
    waker: Option<Waker>,
    /// The task that last polled, which is the one to drop if resuming it fails.
    task: Option<TaskId>,
}

impl<T: DecodeOwned> ResultSink for RefCell<Queue<T>> {
    fn accept_input(self: Rc<Self>, index: u32, input: Input<'_>) {
        let Queue { id_count, task, .. } = *self.borrow();
        if index >= id_count {
            return;
        }
        // A waiter that outlives its dropped task is shared, and the other tasks get the failure as its result.
        if is_cleanup_turn() && clean_up_task(task) && Rc::strong_count(&self) == 1 {
            return;
        }
        let result = Response::new(input).decode();
        let mut queue = self.borrow_mut();
        queue.results.reserve_exact(usize::from(id_count == 1));
        queue.results.push_back((index, result));
        queue.waker.iter().for_each(Waker::wake_by_ref);
        task::assign_turn(task);
    }
}

/// Delivers a `Reply`, `Timer` or `Cleanup` input. It is ignored if its future was dropped.
#[inline(never)]
pub fn deliver_input(id: u64, input: Input<'_>) {
    for first_id in [id, id - id % MAX_ID_COUNT] {
        let Some(sink) = WAITERS.borrow().get(first_id).cloned() else { continue };
        return sink.accept_input((id - first_id) as u32, input);
    }
}

/// Receives the results for a range of ids while it exists.
pub struct Waiter<T> {
    first_id: u64,
    queue: Rc<RefCell<Queue<T>>>,
}

impl<T: DecodeOwned> Waiter<T> {
    /// `id_count` is 1 or [`MAX_ID_COUNT`].
    pub fn new(id_count: u64) -> Self {
        adopt_id_epoch();
        let first_id = (LAST_ID.get() + 1).next_multiple_of(id_count);
        LAST_ID.set(first_id + id_count - 1);
        let queue = Queue { id_count: id_count as u32, results: VecDeque::new(), waker: None, task: None };
        let queue = Rc::new(RefCell::new(queue));
        WAITERS.borrow_mut().insert(first_id, queue.clone());
        Self { first_id, queue }
    }
}

impl<T> Waiter<T> {
    /// Returns the id under which the kernel delivers result `index`.
    pub fn get_kernel_id(&self, index: u32) -> u64 {
        encode_waiter_id(self.first_id + u64::from(index))
    }

    pub fn poll_result(&self, context: &Context<'_>) -> Poll<(u32, Result<T>)> {
        let mut queue = self.queue.borrow_mut();
        if let Some(result) = queue.results.pop_front() {
            return Poll::Ready(result);
        }
        queue.waker = Some(context.waker().clone());
        queue.task = task::get_current_task();
        Poll::Pending
    }
}

impl<T> Drop for Waiter<T> {
    fn drop(&mut self) {
        WAITERS.borrow_mut().remove(self.first_id);
    }
}
