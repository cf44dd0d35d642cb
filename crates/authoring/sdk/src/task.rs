//! The memory of a task: one block with its future, which the executor, waiters and wakers share by a reference count.
//!
//! No table maps ids to tasks, so starting and ending one changes few heap words. See `journal/await-cost.md`.
#![allow(unsafe_code)]

use alloc::boxed::Box;
use core::cell::{Cell, UnsafeCell};
use core::iter;
use core::mem::{self, ManuallyDrop};
use core::ops::Deref;
use core::pin::Pin;
use core::ptr::{self, NonNull};
use core::task::{Context, Poll, RawWaker, RawWakerVTable, Waker};

use crate::executor::schedule_task;
use crate::local::VatLocal;

/// What the executor records about a task.
pub struct TaskState {
    /// The slot of the right to answer the call that started the task or its ancestor, or 0. It may have been used since.
    pub reply_slot: u64,
    /// The chain in which the task was spawned or last had a `Continue` turn.
    pub chain_index: Cell<u32>,
    /// When the task counts as [stalled](crate::stall), in seconds since the Unix epoch. It is zero until a task has leaked.
    pub stall_deadline_s: Cell<u32>,
    /// Whether the task runs only in turns of its own.
    pub is_isolated: bool,
    /// Whether the task waits for a `Continue` turn or a delayed start. Until that turn, a wake has no effect.
    pub is_queued: Cell<bool>,
    /// Whether a `Continue` turn has spawned the task.
    pub is_from_chain: bool,
    phase: Cell<Phase>,
}

impl TaskState {
    #[inline(always)]
    pub fn new(reply_slot: u64, chain_index: u32, is_isolated: bool, is_from_chain: bool) -> Self {
        let (chain_index, stall_deadline_s, is_queued) = (Cell::new(chain_index), Cell::new(0), Cell::new(false));
        let phase = Cell::new(Phase::Suspended);
        Self { reply_slot, chain_index, stall_deadline_s, is_isolated, is_queued, is_from_chain, phase }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Suspended,
    Running,
    /// The future is dropped or leaked, and the task has left the list.
    Ended,
}

type Link = Cell<Option<NonNull<Header>>>;

/// The allocator's link overwrites `reference_count`, which changes anyway when the block is freed.
#[repr(C)]
struct Header {
    reference_count: Cell<u32>,
    functions: &'static Functions,
    older: Link,
    /// It is stale in the newest task, so that a short task leaves the task before it unchanged.
    newer: Link,
    state: TaskState,
}

/// `finish` receives the output of `future`. As an `async` block, that pair would hold two copies of `future`.
#[repr(C)]
struct Block<F, G> {
    header: Header,
    finish: UnsafeCell<ManuallyDrop<G>>,
    future: UnsafeCell<ManuallyDrop<F>>,
}

/// The operations that depend on the types of a [`Block`].
struct Functions {
    poll_future: unsafe fn(NonNull<Header>, &mut Context<'_>) -> Poll<()>,
    drop_future: unsafe fn(NonNull<Header>),
    free_block: unsafe fn(NonNull<Header>),
}

impl<F: Future, G: FnMut(F::Output)> Block<F, G> {
    const FUNCTIONS: &'static Functions = &Functions {
        poll_future: |header, context| {
            // SAFETY: the caller has exclusive access to both fields, which are alive. The block never moves.
            let (future, finish) = unsafe {
                let block = header.cast::<Self>().as_ref();
                (Pin::new_unchecked(&mut **block.future.get()), &mut **block.finish.get())
            };
            future.poll(context).map(finish)
        },
        // SAFETY: the caller has exclusive access to both fields, which are alive and are not used again.
        drop_future: |header| unsafe {
            let block = header.cast::<Self>().as_ref();
            ManuallyDrop::drop(&mut *block.future.get());
            ManuallyDrop::drop(&mut *block.finish.get());
        },
        // SAFETY: `Task::new` has allocated the block, and the caller had its last reference.
        free_block: |header| drop(unsafe { Box::from_raw(header.cast::<Self>().as_ptr()) }),
    };
}

/// The head of the list of tasks that have not ended. The list holds one reference to each.
static NEWEST_TASK: VatLocal<Link> = VatLocal::new(Cell::new(None));

/// The data pointer of a waker is a [`Task`].
static WAKER_FUNCTIONS: RawWakerVTable = RawWakerVTable::new(
    // SAFETY: the waker that is cloned keeps its reference.
    |data| RawWaker::new(ManuallyDrop::new(unsafe { Task::clone_raw(data) }).to_raw(), &WAKER_FUNCTIONS),
    // SAFETY: `wake` consumes its waker.
    |data| schedule_task(unsafe { Task::from_raw(data) }),
    // SAFETY: `wake_by_ref` leaves the waker its reference.
    |data| schedule_task(unsafe { Task::clone_raw(data) }),
    // SAFETY: the waker is dropped.
    |data| drop(unsafe { Task::from_raw(data) }),
);

/// A counted reference to a task. A vat has one thread, so the wakers that hold one never cross threads.
#[derive(PartialEq)]
pub struct Task(NonNull<Header>);

impl Task {
    #[inline(always)]
    pub fn new<F: Future + 'static, G: FnMut(F::Output) + 'static>(state: TaskState, future: F, finish: G) -> Self {
        let (reference_count, functions) = (Cell::new(2), Block::<F, G>::FUNCTIONS);
        let (older, newer) = (NEWEST_TASK.clone(), Cell::new(None));
        let header = Header { reference_count, functions, older, newer, state };
        let (finish, future) = (ManuallyDrop::new(finish).into(), ManuallyDrop::new(future).into());
        let task = Self(NonNull::from(Box::leak(Box::new(Block { header, finish, future }))).cast());
        if let Some(older) = NEWEST_TASK.replace(Some(task.0)) {
            // SAFETY: the list keeps its tasks allocated.
            unsafe { older.as_ref() }.newer.set(Some(task.0));
        }
        task
    }

    /// Returns a task that has not ended, if there is one.
    pub fn find_newest() -> Option<Self> {
        Self::follow_link(&NEWEST_TASK)
    }

    /// Returns the tasks that have not ended, of which none may end meanwhile.
    pub fn list_tasks() -> impl Iterator<Item = Self> {
        iter::successors(Self::find_newest(), |task| {
            (!task.has_ended()).then(|| Self::follow_link(&task.header().older))?
        })
    }

    fn follow_link(link: &Link) -> Option<Self> {
        link.get().map(|header| Self::clone(&ManuallyDrop::new(Self(header))))
    }

    /// Returns a number that no other task has while this reference exists.
    pub fn get_key(&self) -> u64 {
        self.0.addr().get() as u64
    }

    fn to_raw(&self) -> *const () {
        self.0.as_ptr().cast()
    }

    /// # Safety
    ///
    /// `data` must come from [`Self::to_raw`], and its reference passes to the result.
    unsafe fn from_raw(data: *const ()) -> Self {
        // SAFETY: the pointer of a task is not null.
        Self(unsafe { NonNull::new_unchecked(data.cast_mut().cast()) })
    }

    /// # Safety
    ///
    /// `data` must come from [`Self::to_raw`], and its reference must still exist.
    unsafe fn clone_raw(data: *const ()) -> Self {
        // SAFETY: the borrowed reference is not dropped.
        Self::clone(&ManuallyDrop::new(unsafe { Self::from_raw(data) }))
    }

    #[inline(always)]
    fn header(&self) -> &Header {
        // SAFETY: this reference keeps the block allocated, and the header changes only through cells.
        unsafe { self.0.as_ref() }
    }

    pub fn has_ended(&self) -> bool {
        self.phase.get() == Phase::Ended
    }

    /// Returns whether `waker` is the one that [`Self::poll_future`] passes, and not that of a combinator.
    #[inline(always)]
    pub fn is_woken_by(&self, waker: &Waker) -> bool {
        waker.data() == self.to_raw() && ptr::eq(waker.vtable(), &WAKER_FUNCTIONS)
    }

    /// Returns whether the future has completed. The caller must then call [`Self::drop_future`].
    pub fn poll_future(&self) -> bool {
        let header = self.header();
        if self.phase.get() != Phase::Suspended {
            return false;
        }
        self.phase.set(Phase::Running);
        // SAFETY: the waker borrows this reference, and is not dropped.
        let waker = ManuallyDrop::new(unsafe { Waker::new(self.to_raw(), &WAKER_FUNCTIONS) });
        // SAFETY: the future is alive, and `Running` excludes every other access to it.
        let poll = unsafe { (header.functions.poll_future)(self.0, &mut Context::from_waker(&waker)) };
        self.phase.set(Phase::Suspended);
        poll.is_ready()
    }

    /// Ends a suspended task. Returns whether it was one.
    pub fn drop_future(&self) -> bool {
        let Some(_list_reference) = self.leave_list() else { return false };
        // SAFETY: the future was suspended, and `Ended` excludes every later access to it.
        unsafe { (self.header().functions.drop_future)(self.0) };
        true
    }

    /// Like [`Self::drop_future`], without running destructors. The block stays allocated, because the future is pinned.
    pub fn leak_future(&self) -> bool {
        self.leave_list().map(mem::forget).is_some()
    }

    /// Marks a suspended task as ended, and returns the list's reference to it.
    fn leave_list(&self) -> Option<Self> {
        let Header { older, newer, state: TaskState { phase, .. }, .. } = self.header();
        if phase.get() != Phase::Suspended {
            return None;
        }
        phase.set(Phase::Ended);
        if NEWEST_TASK.get() == Some(self.0) {
            NEWEST_TASK.set(older.get());
        } else {
            // SAFETY: the task is in the list and is not its head, so both links are current.
            let (older_header, newer_header) =
                unsafe { (older.get().map(|link| link.as_ref()), newer.get().map(|link| link.as_ref())) };
            newer_header.inspect(|header| header.older.set(older.get()));
            older_header.inspect(|header| header.newer.set(newer.get()));
        }
        Some(Self(self.0))
    }
}

impl Deref for Task {
    type Target = TaskState;

    #[inline(always)]
    fn deref(&self) -> &TaskState {
        &self.header().state
    }
}

impl Clone for Task {
    #[inline(always)]
    fn clone(&self) -> Self {
        // A count that has reached its maximum stays there, which leaks the block.
        self.header().reference_count.update(|count| count.saturating_add(1));
        Self(self.0)
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        let Header { reference_count, functions, .. } = self.header();
        match reference_count.get() {
            // SAFETY: this is the last reference. The list has given up its own, so the future is dropped.
            1 => unsafe { (functions.free_block)(self.0) },
            u32::MAX => {}
            count => reference_count.set(count - 1),
        }
    }
}
