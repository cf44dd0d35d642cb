//! Routes replies and timers to the futures that wait for them.
//!
//! No id is reused, so a late reply cannot answer a different call. A task that waits for an input decodes it from the stack. A
//! result is saved in the heap only if its future is not polled in that turn, or is polled through a combinator's own waker.
#![allow(unsafe_code)]

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use core::any::Any;
use core::cell::{Cell, RefCell};
use core::mem;
use core::ptr::NonNull;
use core::task::{Context, Poll, Waker};

use crate::call_id::encode_waiter_id;
use crate::cleanup::{clean_up_task, is_cleanup_turn};
use crate::id_epoch::adopt_id_epoch;
use crate::input::Input;
use crate::local::VatLocal;
use crate::task::Task;
use crate::{DecodeOwned, IdMap, Response, Result, executor};

/// The most ids that one waiter reserves.
pub const MAX_ID_COUNT: u64 = 1 << 20;
/// A waiter's key is its first id, with this flag if it has [`MAX_ID_COUNT`] of them.
const RANGE_FLAG: u64 = 1 << 63;

/// The highest reserved id.
pub static LAST_ID: VatLocal<Cell<u64>> = VatLocal::new(Cell::new(0));
static WAITERS: VatLocal<RefCell<WaiterTable>> =
    VatLocal::new(RefCell::new(WaiterTable { newest_key: 0, newest: None, older: IdMap::new() }));
/// Points into the stack while [`offer_delivery`] runs.
static OFFERED_DELIVERY: VatLocal<Cell<Option<NonNull<Option<Delivery<'static>>>>>> = VatLocal::new(Cell::new(None));

/// An input with the waiter that it belongs to.
struct Delivery<'a> {
    key: u64,
    index: u32,
    input: Input<'a>,
}

/// A result with the index of its id.
type IndexedResult<T> = (u32, Result<T>);
type SavedResults<T> = VecDeque<IndexedResult<T>>;

struct Entry {
    /// It is a pointer because it depends on the result's type, and so that a contract without waiters links no executor.
    accept_delivery: fn(Delivery<'_>, Option<Task>, bool),
    /// The task that last polled, which is the one to drop if resuming it fails.
    task: Option<Task>,
    queue: Option<Box<Queue>>,
}

/// Exists only while one of its fields is in use.
#[derive(Default)]
struct Queue {
    /// The waker of the last poll, unless it was the task's own.
    waker: Option<Waker>,
    /// The [`SavedResults`], if there are any.
    results: Option<Box<dyn Any>>,
}

/// Most waiters end before the next one starts, and then never enter the map.
struct WaiterTable {
    newest_key: u64,
    newest: Option<Entry>,
    older: IdMap<Entry>,
}

impl WaiterTable {
    fn insert_entry(&mut self, key: u64, entry: Entry) {
        let previous_key = mem::replace(&mut self.newest_key, key);
        if let Some(previous) = self.newest.replace(entry) {
            self.older.insert(previous_key, previous);
        }
    }

    fn find_entry(&mut self, key: u64) -> Option<&mut Entry> {
        if key == self.newest_key { self.newest.as_mut() } else { self.older.get_mut(key) }
    }

    fn remove_entry(&mut self, key: u64) -> Option<Entry> {
        if key == self.newest_key { self.newest.take() } else { self.older.remove(key) }
    }
}

/// Returns the [keys](Task::get_key) of the tasks that wait for a reply or a timer.
pub fn list_waiting_tasks() -> IdMap<()> {
    let (waiters, mut keys) = (WAITERS.borrow(), IdMap::new());
    for entry in waiters.older.iter().map(|(_, entry)| entry).chain(&waiters.newest) {
        entry.task.as_ref().inspect(|task| _ = keys.insert(task.get_key(), ()));
    }
    keys
}

/// Delivers a `Reply`, `Timer` or `Cleanup` input. It is ignored if its future was dropped.
#[inline(never)]
pub fn deliver_input(id: u64, input: Input<'_>) {
    let range_index = id % MAX_ID_COUNT;
    for (key, index) in [(id, 0), ((id - range_index) | RANGE_FLAG, range_index as u32)] {
        let mut waiters = WAITERS.borrow_mut();
        let Some(Entry { accept_delivery, task, queue }) = waiters.find_entry(key) else { continue };
        let (accept_delivery, task, has_queue) = (*accept_delivery, task.clone(), queue.is_some());
        drop(waiters);
        return accept_delivery(Delivery { key, index, input }, task, has_queue);
    }
}

fn route_delivery(delivery: Delivery<'_>, task: Option<Task>, has_queue: bool, save_result: fn(Delivery<'_>)) {
    let key = delivery.key;
    if let Some(task) = task.as_ref().filter(|_| is_cleanup_turn()) {
        // A waiter that outlives its dropped task is shared, and the other tasks get the failure as its result.
        clean_up_task(task);
    } else if !has_queue && let Some(task) = task {
        return offer_delivery(delivery, task).map_or((), save_result);
    }
    save_result(delivery);
    let waker = WAITERS.borrow_mut().find_entry(key).map(|entry| entry.queue.as_ref()?.waker.clone());
    match (waker, &task) {
        (None, _) => return,
        (Some(Some(waker)), _) => waker.wake(),
        (Some(None), Some(task)) => executor::schedule_task(task.clone()),
        (Some(None), None) => {}
    }
    executor::assign_turn(task);
}

/// Resumes `task`, and returns `delivery` unless the task has polled its waiter.
#[inline(always)]
fn offer_delivery(delivery: Delivery<'_>, task: Task) -> Option<Delivery<'_>> {
    let mut delivery = Some(delivery);
    OFFERED_DELIVERY.set(Some(NonNull::from(&mut delivery).cast()));
    executor::resume_waiting_task(task);
    OFFERED_DELIVERY.set(None);
    delivery
}

/// Decodes the offered delivery, if it is for `key`.
#[inline(always)]
fn take_offered_result<T: DecodeOwned>(key: u64) -> Option<IndexedResult<T>> {
    // SAFETY: `offer_delivery` is a caller of this function, and does not use the value meanwhile. A `T` borrows nothing from it.
    let delivery = unsafe { OFFERED_DELIVERY.get()?.as_mut() }.take_if(|delivery| delivery.key == key)?;
    Some((delivery.index, Response::new(delivery.input).decode()))
}

#[cold]
fn save_result<T: DecodeOwned>(Delivery { key, index, input }: Delivery<'_>) {
    if WAITERS.borrow_mut().find_entry(key).is_none() {
        return;
    }
    let result = Response::new(input).decode::<T>();
    let mut waiters = WAITERS.borrow_mut();
    let Some(entry) = waiters.find_entry(key) else { return };
    let create_results = || Box::new(SavedResults::<T>::with_capacity(1)) as Box<dyn Any>;
    let results = entry.queue.get_or_insert_default().results.get_or_insert_with(create_results);
    if let Some(results) = results.downcast_mut::<SavedResults<T>>() {
        results.push_back((index, result));
    }
}

fn poll_waiter<T: DecodeOwned>(key: u64, context: &Context<'_>) -> Poll<IndexedResult<T>> {
    if let Some(result) = take_offered_result(key) {
        return Poll::Ready(result);
    }
    let mut waiters = WAITERS.borrow_mut();
    let Some(entry) = waiters.find_entry(key) else { return Poll::Pending };
    if let Some(queue) = &mut entry.queue
        && let Some(results) = queue.results.as_mut().and_then(|results| results.downcast_mut::<SavedResults<T>>())
        && let Some(result) = results.pop_front()
    {
        return Poll::Ready(result);
    }
    let previous_waker = entry.register_waker(context.waker());
    // The destructor of a combinator's waker may drop a waiter.
    drop(waiters);
    drop(previous_waker);
    Poll::Pending
}

impl Entry {
    /// Returns the previous waker. No result may be saved.
    #[inline(never)]
    fn register_waker(&mut self, waker: &Waker) -> Option<Waker> {
        self.task = executor::get_current_task();
        if self.task.as_ref().is_some_and(|task| task.is_woken_by(waker)) {
            return self.queue.take()?.waker;
        }
        self.queue.get_or_insert_default().waker.replace(waker.clone())
    }
}

/// Receives the results for a range of ids while it exists.
pub struct Waiter<T> {
    key: u64,
    /// It is a pointer so that polling needs no bound on `T`.
    poll_waiter: fn(u64, &Context<'_>) -> Poll<IndexedResult<T>>,
}

impl<T: DecodeOwned> Waiter<T> {
    /// `id_count` is 1 or [`MAX_ID_COUNT`].
    #[inline(always)]
    pub fn new(id_count: u64) -> Self {
        let key = insert_waiter(id_count, |delivery, task, has_queue| {
            route_delivery(delivery, task, has_queue, save_result::<T>)
        });
        Self { key, poll_waiter: poll_waiter::<T> }
    }
}

#[inline(never)]
fn insert_waiter(id_count: u64, accept_delivery: fn(Delivery<'_>, Option<Task>, bool)) -> u64 {
    adopt_id_epoch();
    let first_id = (LAST_ID.get() | (id_count - 1)) + 1;
    LAST_ID.set(first_id + id_count - 1);
    let key = if id_count == 1 { first_id } else { first_id | RANGE_FLAG };
    WAITERS.borrow_mut().insert_entry(key, Entry { accept_delivery, task: None, queue: None });
    key
}

impl<T> Waiter<T> {
    /// Returns the id under which the kernel delivers result `index`.
    pub fn get_kernel_id(&self, index: u32) -> u64 {
        encode_waiter_id((self.key & !RANGE_FLAG) + u64::from(index))
    }

    #[inline(always)]
    pub fn poll_result(&self, context: &Context<'_>) -> Poll<IndexedResult<T>> {
        (self.poll_waiter)(self.key, context)
    }
}

impl<T> Drop for Waiter<T> {
    #[inline(always)]
    fn drop(&mut self) {
        #[inline(never)]
        fn remove_waiter(key: u64) {
            // The destructors of saved results run after the table is released.
            let entry = WAITERS.borrow_mut().remove_entry(key);
            drop(entry);
        }
        remove_waiter(self.key);
    }
}
