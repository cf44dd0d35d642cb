//! An object whose tasks wake each other or hold many handles, and whose state shares and consumes references.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::rc::Rc;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::task::Wake;
use alloc::vec::Vec;
use core::future::poll_fn;
use core::mem;
use core::pin::Pin;
use core::task::{Context, Poll, Waker};
use core::time::Duration;

use kenvat::{Decode, Decoder, Encode, Encoder, Reference, Reply, Result, Shared, StateReader, StateWriter};

use crate::AccountRef;

const DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Encode, Decode)]
struct Marker;

type OptionalUnit = Option<((),)>;

#[derive(Debug, Default, Encode, Decode)]
struct Options {
    marker: Option<(Marker,)>,
    nested: Vec<Option<(OptionalUnit,)>>,
}

#[derive(Default)]
pub struct Probe {
    is_locked: bool,
    has_export_clones: bool,
    wakers: Vec<Waker>,
    /// The holder of the mutex, and then its waiters, by ticket number.
    mutex_queue: BTreeMap<u64, Waker>,
    quotients: Vec<u64>,
    options: Options,
    shared_targets: Vec<Rc<AccountRef>>,
    owned_targets: Vec<AccountRef>,
    replies: Vec<Reply<u64>>,
    divisors: Vec<u64>,
    shared_sleep: SharedSleep,
}

/// A sleep that several tasks await, like a `futures::Shared`.
#[derive(Default)]
struct SharedSleep {
    future: Option<Pin<Box<dyn Future<Output = Result>>>>,
    result: Option<Result>,
    wakers: Vec<Waker>,
}

struct WakerList(Vec<Waker>);

impl Wake for WakerList {
    fn wake(self: Arc<Self>) {
        self.0.iter().for_each(Waker::wake_by_ref);
    }
}

impl SharedSleep {
    fn poll_result(&mut self, context: &Context<'_>) -> Poll<Result> {
        if self.result.is_none() {
            self.wakers.push(context.waker().clone());
            let waker = Waker::from(Arc::new(WakerList(self.wakers.clone())));
            let future = self.future.get_or_insert_with(|| Box::pin(kenvat::sleep(DELAY)));
            self.result = Some(core::task::ready!(future.as_mut().poll(&mut Context::from_waker(&waker))));
        }
        self.result.clone().map_or(Poll::Pending, Poll::Ready)
    }
}

/// Sends a divisor to the worker when it is dropped.
struct DivisorGuard(Shared<Probe>, u64);

impl Drop for DivisorGuard {
    fn drop(&mut self) {
        self.0.borrow_mut().send_divisor(self.1);
    }
}

struct LockGuard(Shared<Probe>);

impl Drop for LockGuard {
    fn drop(&mut self) {
        self.0.borrow_mut().set_locked(false);
    }
}

async fn acquire_lock(this: &Shared<Probe>) -> LockGuard {
    poll_fn(|context| {
        let mut probe = this.borrow_mut();
        if mem::replace(&mut probe.is_locked, true) {
            probe.wakers.push(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(LockGuard(this.clone()))
    })
    .await
}

/// A ticket of the mutex's holder or of a waiter. Like `futures::lock::Mutex`, it wakes one waiter at a time.
struct MutexTicket(Shared<Probe>, u64);

impl Drop for MutexTicket {
    fn drop(&mut self) {
        let queue = &mut self.0.borrow_mut().mutex_queue;
        queue.remove(&self.1);
        if let Some((_, waker)) = queue.first_key_value().filter(|&(&number, _)| number > self.1) {
            waker.wake_by_ref();
        }
    }
}

async fn acquire_mutex(this: &Shared<Probe>) -> MutexTicket {
    let number = this.borrow_mut().mutex_queue.last_key_value().map_or(0, |(number, _)| number + 1);
    let ticket = MutexTicket(this.clone(), number);
    poll_fn(|context| {
        let queue = &mut this.borrow_mut().mutex_queue;
        queue.insert(number, context.waker().clone());
        if queue.keys().next() == Some(&number) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    ticket
}

/// Stores a clone of its reference when it is dropped.
struct TargetGuard(Shared<Probe>, AccountRef);

impl Drop for TargetGuard {
    fn drop(&mut self) {
        self.0.borrow_mut().store_target(AccountRef(self.1.0.clone()));
    }
}

struct PanickingGuard;

impl Drop for PanickingGuard {
    fn drop(&mut self) {
        panic!("the destructor has failed")
    }
}

/// Spawns a task that panics, and that repeats this when it is dropped.
struct RestartGuard;

impl Drop for RestartGuard {
    fn drop(&mut self) {
        let guard = Self;
        kenvat::spawn(
            async move { panic!("the restarted task has failed with a guard of {} bytes", size_of_val(&guard)) },
        );
    }
}

/// Logs its number when it is dropped.
#[derive(Decode)]
struct LoggedValue(u64);

impl Drop for LoggedValue {
    fn drop(&mut self) {
        kenvat::log!("dropped {}", self.0);
    }
}

struct UndecodableResult;

impl Decode<'_> for UndecodableResult {
    fn decode(_: &mut Decoder<'_>) -> Result<Self> {
        panic!("the decoder has failed")
    }
}

#[kenvat::object]
impl Probe {
    pub fn set_locked(&mut self, is_locked: bool) {
        self.is_locked = is_locked;
        self.wakers.drain(..).for_each(Waker::wake);
    }

    /// Acquires the lock, divides 100 by `divisor`, and holds the lock for `delay_ms`.
    pub async fn divide_with_lock(this: Shared<Self>, divisor: u64, delay_ms: Option<u64>) -> Result<u64> {
        let _guard = acquire_lock(&this).await;
        this.borrow_mut().quotients.push(100 / divisor);
        if let Some(delay_ms) = delay_ms {
            kenvat::sleep(Duration::from_millis(delay_ms)).await?;
        }
        Ok(100 / divisor)
    }

    /// Acquires the mutex, holds it for `delay_ms`, and divides 100 by `divisor`.
    pub async fn divide_with_mutex(this: Shared<Self>, divisor: u64, delay_ms: Option<u64>) -> Result<u64> {
        let _ticket = acquire_mutex(&this).await;
        if let Some(delay_ms) = delay_ms {
            kenvat::sleep(Duration::from_millis(delay_ms)).await?;
        }
        Ok(100 / divisor)
    }

    pub async fn panic_with_lock(this: Shared<Self>) -> Result {
        let _guard = acquire_lock(&this).await;
        kenvat::sleep(DELAY).await?;
        panic!("the holder of the lock has failed")
    }

    /// Like `divide_with_lock`, in a spawned task.
    pub fn spawn_division(this: Shared<Self>, divisor: u64, is_isolated: bool, reply: &mut Reply<u64>) -> Result {
        let mut reply = reply.take();
        let task = async move { reply.send_result(Self::divide_with_lock(this, divisor, None).await) };
        if is_isolated {
            kenvat::spawn_isolated(task)
        } else {
            kenvat::spawn(task)
        }
        Ok(())
    }

    /// Sleeps with a value whose destructor panics.
    pub async fn sleep_with_panicking_guard(this: Shared<Self>, holds_lock: bool) -> Result {
        let _lock_guard = if holds_lock { Some(acquire_lock(&this).await) } else { None };
        let _guard = PanickingGuard;
        kenvat::sleep(DELAY).await
    }

    /// Like `sleep_with_panicking_guard`, with the right to reply in a parameter, or in the task of a spawned task.
    pub async fn reply_after_panicking_guard(this: Shared<Self>, is_spawned: bool, reply: &mut Reply<()>) -> Result {
        let future = Self::sleep_with_panicking_guard(this, false);
        if is_spawned {
            let mut reply = reply.take();
            kenvat::spawn(async move {
                _ = kenvat::sleep(DELAY).await;
                kenvat::spawn(async move { reply.send_result(future.await) });
            });
        } else {
            reply.send_result(future.await);
        }
        Ok(())
    }

    pub async fn start_restart_loop(_this: Shared<Self>) -> Result {
        let _guard = RestartGuard;
        kenvat::sleep(DELAY).await
    }

    /// Starts a task that panics, and starts it again whenever it has been dropped.
    pub async fn supervise_failing_task(this: Shared<Self>) {
        loop {
            let guard = acquire_lock(&this).await;
            kenvat::spawn_isolated(async move {
                let _guard = guard;
                panic!("the supervised task has failed")
            });
        }
    }

    /// Wakes the other such calls whenever it is woken, `wake_count` times.
    pub async fn wake_others(this: Shared<Self>, mut wake_count: u64) {
        poll_fn(|context| {
            this.borrow_mut().set_locked(false);
            this.borrow_mut().wakers.push(context.waker().clone());
            wake_count -= 1;
            if wake_count == 0 { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// Spawns a task that keeps the sum of its quotients to itself, and appends each sum to `quotients`.
    pub async fn start_worker(this: Shared<Self>) {
        let mut sum = 0;
        kenvat::spawn(poll_fn(move |context| {
            let probe = &mut *this.borrow_mut();
            for divisor in probe.divisors.drain(..) {
                sum += 100 / divisor;
                probe.quotients.push(sum);
            }
            probe.wakers.push(context.waker().clone());
            Poll::Pending
        }));
    }

    pub fn send_divisor(&mut self, divisor: u64) {
        self.divisors.push(divisor);
        self.wakers.drain(..).for_each(Waker::wake);
    }

    pub async fn send_divisor_with_lock(this: Shared<Self>, divisor: u64) {
        let _guard = acquire_lock(&this).await;
        this.borrow_mut().send_divisor(divisor);
    }

    pub async fn send_divisor_on_drop(this: Shared<Self>, divisor: u64) -> Result {
        let _guard = DivisorGuard(this, divisor);
        kenvat::sleep(DELAY).await
    }

    /// Like `send_divisor_on_drop`, with the right to reply in a parameter or, with `is_spawned`, in a spawned task.
    pub async fn reply_after_divisor(
        this: Shared<Self>,
        divisor: u64,
        is_spawned: bool,
        reply: &mut Reply<()>,
    ) -> Result {
        let future = Self::send_divisor_on_drop(this, divisor);
        if is_spawned {
            let mut reply = reply.take();
            kenvat::spawn(async move { reply.send_result(future.await) });
        } else {
            reply.send_result(future.await);
        }
        Ok(())
    }

    /// Divides 100 by `divisor` after the shared sleep, even if that has failed.
    pub async fn divide_after_shared_sleep(this: Shared<Self>, divisor: u64) -> Result<u64> {
        let result = poll_fn(|context| this.borrow_mut().shared_sleep.poll_result(context)).await;
        let quotient = 100 / divisor;
        result.map(|()| quotient)
    }

    /// Starts a new shared sleep, and spawns a task that panics if it fails.
    pub async fn spawn_sleep_waiter(this: Shared<Self>) {
        this.borrow_mut().shared_sleep = SharedSleep::default();
        kenvat::spawn(
            async move { poll_fn(|context| this.borrow_mut().shared_sleep.poll_result(context)).await.unwrap() },
        );
    }

    /// Is woken by each release of the lock, and never ends.
    pub async fn watch_lock(this: Shared<Self>) {
        poll_fn(|context| {
            this.borrow_mut().wakers.push(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    pub fn list_quotients(&self) -> Vec<u64> {
        self.quotients.clone()
    }

    pub async fn add_before_timeout(_this: Shared<Self>, target: AccountRef, is_started: bool) -> Result<String> {
        let result = match is_started {
            true => kenvat::with_timeout(DELAY, target.add(1).start()?).await,
            false => kenvat::with_timeout(DELAY, target.add(1)).await,
        };
        Ok(alloc::format!("{:?}", result.map(drop).map_err(|error| error.status())))
    }

    pub async fn add_with_borrowed_promise(_this: Shared<Self>, target: AccountRef) -> Result<String> {
        let mut promise = target.add(1).start()?;
        let result = kenvat::with_timeout(DELAY, &mut promise).await;
        Ok(alloc::format!("{:?}", result.map(drop).map_err(|error| error.status())))
    }

    /// Awaits `future_count` ready futures, each with a timeout, and returns how many have completed.
    pub async fn count_ready_futures(_this: Shared<Self>, future_count: u64) -> Result<u64> {
        let mut completed_count = 0;
        for _ in 0..future_count {
            completed_count += kenvat::with_timeout(DELAY, core::future::ready(1)).await?.unwrap_or(0);
        }
        Ok(completed_count)
    }

    pub fn enable_export_clones(&mut self) {
        self.has_export_clones = true;
    }

    pub async fn sleep_until_timeout(_this: Shared<Self>) -> Result<bool> {
        Ok(kenvat::with_timeout(DELAY, kenvat::sleep(DELAY)).await?.is_some())
    }

    pub async fn add_with_failing_decoder(_this: Shared<Self>, target: Reference) -> Result<String> {
        let promise = target.create_request::<_, UndecodableResult>("add", (1,)).start()?;
        kenvat::sleep(DELAY).await?;
        Ok(alloc::format!("{:?}", promise.await.map(drop).map_err(|error| error.status())))
    }

    /// Holds three arguments and a local variable across a sleep, and then divides 100 by `divisor`.
    pub async fn hold_values(
        _this: Shared<Self>,
        _unused: LoggedValue,
        mut divisor: LoggedValue,
        last: LoggedValue,
    ) -> Result<u64> {
        let _local = LoggedValue(last.0 + 1);
        kenvat::sleep(DELAY).await?;
        divisor.0 -= 2;
        Ok(100 / divisor.0)
    }

    /// Sends `call_count` calls, polls every second one, and then awaits their results from the last to the first.
    pub async fn add_in_reverse(_this: Shared<Self>, target: AccountRef, call_count: usize) -> Result<Vec<u64>> {
        let mut promises = (0..call_count).map(|_| target.add(1).start()).collect::<Result<Vec<_>>>()?;
        for promise in promises.iter_mut().step_by(2) {
            assert!(poll_fn(|context| Poll::Ready(Pin::new(&mut *promise).poll(context))).await.is_pending());
        }
        let mut totals = Vec::new();
        while let Some(promise) = promises.pop() {
            totals.push(promise.await?);
        }
        Ok(totals)
    }

    pub fn set_options(&mut self) {
        self.options = Options { marker: Some((Marker,)), nested: [None, Some((None,)), Some((Some(((),)),))].into() };
    }

    pub fn format_options(&self) -> String {
        alloc::format!("{:?}", self.options)
    }

    pub fn share_target(&mut self, target: AccountRef, owner_count: usize) {
        self.shared_targets.extend(core::iter::repeat_n(Rc::new(target), owner_count));
    }

    pub fn store_target(&mut self, target: AccountRef) {
        self.owned_targets.push(target);
    }

    pub async fn store_target_on_drop(this: Shared<Self>, target: AccountRef) {
        let _guard = TargetGuard(this, target);
        core::future::pending().await
    }

    /// Adds 1 to the last stored target, and drops that reference.
    pub fn pop_target(&mut self, reply: &mut Reply<u64>) -> Result {
        let target = self.owned_targets.pop().map(Rc::new).or_else(|| self.shared_targets.pop());
        target.ok_or("no target is stored")?.add(1).forward(reply)
    }

    pub fn store_reply(&mut self, reply: &mut Reply<u64>) {
        self.replies.push(reply.take());
    }

    /// Holds the stored replies for `delay_ms`, and then answers them.
    pub async fn answer_replies(this: Shared<Self>, delay_ms: u64) -> Result {
        let mut replies = mem::take(&mut this.borrow_mut().replies);
        kenvat::sleep(Duration::from_millis(delay_ms)).await?;
        replies.iter_mut().for_each(|reply| reply.send_value(7));
        Ok(())
    }

    /// Clones `target` 1,000 times in each of `turn_count` turns, and drops all clones in the last.
    pub async fn clone_references(_this: Shared<Self>, target: Reference, turn_count: u32) -> Result {
        let mut references = Vec::new();
        for _ in 0..turn_count {
            references.push(Vec::from_iter((0..1000).map(|_| target.clone())));
            kenvat::sleep(Duration::ZERO).await?;
        }
        Ok(())
    }
}

/// The object's own record is empty, because [`export_probe`] writes its state.
impl Encode for Probe {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        encoder.write_null();
    }
}

impl Decode<'_> for Probe {
    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        decoder.read().map(|()| Self::default())
    }
}

pub async fn export_probe(mut probe: Probe, writer: &mut StateWriter) {
    if probe.has_export_clones {
        let clones = probe.owned_targets.iter().map(|target| AccountRef(target.0.clone())).collect();
        mem::forget(mem::replace(&mut probe.owned_targets, clones));
    }
    writer.write_objects::<Probe>().await;
    writer.write_record(&probe.options).await;
    writer.write_sequence(probe.shared_targets.iter().map(|target| &**target)).await;
    mem::forget(probe.shared_targets);
    writer.write_sequence(probe.owned_targets).await;
    writer.write_sequence(probe.replies).await;
}

pub async fn import_probe(reader: &mut StateReader) -> Result<Probe> {
    reader.read_objects::<Probe>().await?;
    let mut probe = Probe { options: reader.read_record().await?, ..Probe::default() };
    while let Some(target) = reader.read_element().await? {
        probe.shared_targets.push(Rc::new(target));
    }
    while let Some(target) = reader.read_element().await? {
        probe.owned_targets.push(target);
    }
    while let Some(reply) = reader.read_element().await? {
        probe.replies.push(reply);
    }
    // Exercises `clone` during an upgrade.
    if let [target] = &mut probe.owned_targets[..] {
        *target = AccountRef(target.0.clone());
    }
    Ok(probe)
}
