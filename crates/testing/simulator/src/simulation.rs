//! The event loop, and the handle through which workload and fault tasks reach the simulated world.

use std::cell::{Cell, RefCell, RefMut};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::channel::oneshot;
use futures::stream::FuturesUnordered;
use kenvat_protocol::Timestamp;
use kenvat_protocol::backup::RestoreSettings;
use kenvat_sandbox::Engine;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::configuration::{Configuration, RandomChoices};
use crate::event_queue::EventQueue;
use crate::violation::Result;
use crate::{Report, RunOptions};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Tasks share it by reference, and hold no borrow of its parts across an `await`.
pub struct Simulation {
    pub configuration: Rc<Configuration>,
    pub cluster: RefCell<Cluster>,
    pub client: RefCell<Client>,
    /// When the workload and the faults stop starting new operations.
    pub load_end: Cell<Timestamp>,
    /// Whether the load or faults can cause a backlog that refuses calls.
    pub is_overload_permitted: Cell<bool>,
    /// Whether the cluster was restored from a forced salvage.
    pub is_loss_accepted: Cell<bool>,
    /// Whether a script has just rolled back a quorum of disks, so that terms and indexes recur.
    pub is_history_reset: Cell<bool>,
    /// Set by a script in which replicas must stop for a fork.
    pub expects_fork: Cell<bool>,
    timers: RefCell<EventQueue<oneshot::Sender<()>>>,
}

impl Simulation {
    pub fn new(seed: u64, options: &RunOptions, engine: Engine) -> Self {
        Self::new_with_restore(seed, options, engine, None)
    }

    pub fn new_with_restore(seed: u64, options: &RunOptions, engine: Engine, restore: Option<RestoreSettings>) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut configuration = Configuration::draw(&mut random, options);
        configuration.settings.restore = restore;
        let configuration = Rc::new(configuration);
        tracing::debug!(settings = ?configuration.settings, options = ?configuration.worker_options);
        let cluster = Cluster::new(configuration.clone(), random, engine);
        let addresses = cluster.nodes.iter().take(6).map(|node| node.descriptor.address.clone()).collect();
        Self {
            configuration,
            cluster: RefCell::new(cluster),
            client: RefCell::new(Client::new(addresses, seed)),
            load_end: Cell::new(Timestamp::MAX),
            is_overload_permitted: Cell::new(true),
            is_loss_accepted: Cell::new(false),
            is_history_reset: Cell::new(false),
            expects_fork: Cell::new(false),
            timers: RefCell::default(),
        }
    }

    pub fn run_to_end(self, scenario: impl AsyncFnOnce(&Self) -> Result) -> Report {
        let wake_flag = Arc::new(WakeFlag(AtomicBool::new(true)));
        let (waker, mut scenario) = (Waker::from(wake_flag.clone()), std::pin::pin!(scenario(&self)));
        let result = loop {
            let _span = tracing::error_span!("at", us = self.now().0).entered();
            if wake_flag.0.swap(false, Ordering::Relaxed) {
                if let Poll::Ready(result) = scenario.as_mut().poll(&mut Context::from_waker(&waker)) {
                    break result;
                }
            } else if let Err(violation) = self.run_step() {
                break Err(violation);
            }
        };
        let cluster = &mut *self.cluster.borrow_mut();
        if result.is_err() {
            crate::monitor::log_statuses(cluster);
        }
        Report {
            violation: result.err(),
            trace_hash: cluster.get_trace_hash(),
            simulated_time: cluster.now - Timestamp::ZERO,
            coverage: std::mem::take(&mut cluster.coverage),
        }
    }

    /// Handles one due event, or else moves the clock to the next.
    fn run_step(&self) -> Result {
        let (cluster, client) = (&mut *self.cluster.borrow_mut(), &mut *self.client.borrow_mut());
        let timers = &mut *self.timers.borrow_mut();
        if let Some(timer) = timers.pop_due_event(cluster.now) {
            _ = timer.send(());
        } else if !client.exchange_events(cluster)? && !cluster.handle_due_event()? {
            cluster.now = cluster.next_deadline().min(timers.next_deadline()).min(client.next_deadline());
        }
        Ok(())
    }

    pub fn now(&self) -> Timestamp {
        self.cluster.borrow().now
    }

    pub fn is_load_running(&self) -> bool {
        self.now() < self.load_end.get()
    }

    pub fn random(&self) -> RefMut<'_, ChaCha8Rng> {
        RefMut::map(self.cluster.borrow_mut(), |cluster| &mut cluster.random)
    }

    pub fn record_coverage(&self, name: &str, count: u64) {
        self.cluster.borrow_mut().coverage.add_by_name(name, count);
    }

    pub async fn sleep(&self, duration: Duration) {
        let (sender, receiver) = oneshot::channel();
        self.timers.borrow_mut().schedule_event(self.now() + duration, sender);
        _ = receiver.await;
    }

    pub async fn sleep_randomly(&self, range_us: Range<u64>) {
        let duration = self.random().draw_duration(range_us);
        self.sleep(duration).await;
    }

    pub async fn wait_until(&self, is_done: impl Fn(&Cluster) -> bool) {
        while !is_done(&self.cluster.borrow()) {
            self.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if `future` takes longer than `timeout`.
    pub async fn run_with_timeout<T>(&self, timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
        match futures::future::select(std::pin::pin!(future), std::pin::pin!(self.sleep(timeout))).await {
            futures::future::Either::Left((output, _)) => Some(output),
            futures::future::Either::Right(_) => None,
        }
    }
}

/// Runs `tasks` concurrently, and returns the first violation at once.
pub async fn run_concurrently(tasks: impl IntoIterator<Item = impl Future<Output = Result>>) -> Result {
    futures::TryStreamExt::try_collect(FuturesUnordered::from_iter(tasks)).await
}
