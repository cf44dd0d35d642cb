//! The state that callers, connection tasks and the timer task share.
//!
//! A call locks it and encodes straight into its connection's next frame. Only the first record of a frame wakes the
//! connection's task, so frames fill up under load and no call crosses a channel.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use kenvat_protocol::operator::OperatorResult;
use kenvat_protocol::session::{AdmissionWindow, CallState, ClaimAnswer, Event, ReplyReport};
use kenvat_protocol::{HashMap, Timestamp, VatId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;
use tokio_rustls::TlsConnector;

use super::connection::run_connection;
use crate::sans_io::{Endpoint, EndpointEvent, LinkAction, LinkId, SessionEvent};
use crate::{ClientError, ClientOptions};

pub(super) type ReplySender = oneshot::Sender<Result<Event, ClientError>>;

/// Sends a new session's id and its root vat.
type OpenSender = oneshot::Sender<Result<(VatId, VatId), ClientError>>;

/// Stops a task when dropped.
struct TaskGuard(AbortHandle);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

struct ConnectionTask {
    output_ready: Arc<Notify>,
    _guard: TaskGuard,
}

/// The handles to one session.
#[derive(Default)]
pub(super) struct SessionUsers {
    pub count: usize,
    /// How many of them belong to background tasks, which await no reply.
    pub task_count: usize,
    /// How many calls of `resume_session` are in progress.
    pub resume_count: usize,
    pub changed: Arc<Notify>,
}

pub(super) struct State {
    pub endpoint: Endpoint<ReplySender>,
    pub open_waiters: HashMap<u64, OpenSender>,
    pub claim_waiters: HashMap<u64, oneshot::Sender<Result<ClaimAnswer, ClientError>>>,
    pub operator_waiters: HashMap<u64, oneshot::Sender<OperatorResult>>,
    pub query_waiters: HashMap<u64, oneshot::Sender<CallState>>,
    pub reply_query_waiters: HashMap<u64, oneshot::Sender<ReplyReport>>,
    pub session_users: HashMap<VatId, SessionUsers>,
    pub last_connection_error: Option<String>,
    /// The address of a node whose certificate was refused.
    pub untrusted_address: Option<String>,
    /// Once a connection has succeeded, a refused certificate no longer means that the profile is wrong.
    pub has_connected: bool,
    connections: HashMap<LinkId, ConnectionTask>,
    /// When the timer task wakes next.
    timer_deadline: Timestamp,
    timer_guard: Option<TaskGuard>,
}

/// Tasks hold it weakly, so dropping the last [`crate::Client`] stops them.
pub(super) struct Shared {
    pub options: ClientOptions,
    pub state: Mutex<State>,
    pub connected: Notify,
    pub runtime: Handle,
    connector: TlsConnector,
    start_time: Instant,
    deadline_changed: Arc<Notify>,
}

impl Shared {
    pub fn start(addresses: Vec<String>, connector: TlsConnector, options: ClientOptions) -> Arc<Self> {
        let (session_options, routing_options) = (options.session.clone(), options.routing.clone());
        let state = State {
            endpoint: Endpoint::new(addresses, session_options, routing_options, rand::random(), Timestamp::ZERO),
            open_waiters: HashMap::default(),
            claim_waiters: HashMap::default(),
            operator_waiters: HashMap::default(),
            query_waiters: HashMap::default(),
            reply_query_waiters: HashMap::default(),
            session_users: HashMap::default(),
            last_connection_error: None,
            untrusted_address: None,
            has_connected: false,
            connections: HashMap::default(),
            timer_deadline: Timestamp::ZERO,
            timer_guard: None,
        };
        let shared = Arc::new(Self {
            options,
            state: Mutex::new(state),
            connected: Notify::new(),
            connector,
            runtime: Handle::current(),
            start_time: get_period_start(),
            deadline_changed: Arc::default(),
        });
        let timer_task = tokio::spawn(run_timers(Arc::downgrade(&shared), shared.deadline_changed.clone()));
        shared.update_state(|state, _| state.timer_guard = Some(TaskGuard(timer_task.abort_handle())));
        shared
    }

    /// Applies `update` under the lock, then carries out the endpoint's output.
    pub fn update_state<R>(self: &Arc<Self>, update: impl FnOnce(&mut State, Timestamp) -> R) -> R {
        let state = &mut *self.state.lock();
        let now = Timestamp::ZERO + self.start_time.elapsed();
        let result = update(state, now);
        while let Some(event) = state.endpoint.poll_event(now) {
            match event {
                EndpointEvent::Link(action) => self.perform_link_action(state, action),
                EndpointEvent::Session(event) => dispatch_session_event(state, event),
                EndpointEvent::Operator { request_id, result } => {
                    if let Some(waiter) = state.operator_waiters.remove(&request_id) {
                        _ = waiter.send(result);
                    }
                }
                EndpointEvent::ProtocolError { reason } => {
                    tracing::warn!(reason, "closing a connection after a protocol error");
                    state.last_connection_error = Some(reason);
                }
            }
        }
        let deadline = state.endpoint.next_deadline();
        if deadline < state.timer_deadline {
            state.timer_deadline = deadline;
            self.deadline_changed.notify_one();
        }
        result
    }

    pub fn get_cluster_time_ms(&self) -> Option<u64> {
        self.state.lock().endpoint.get_cluster_time_ms(Timestamp::ZERO + self.start_time.elapsed())
    }

    /// Waits for `future` for at most `timeout`. `subject` completes "no answer from ...".
    pub async fn wait_for_answer<R>(
        &self,
        timeout: Duration,
        subject: impl FnOnce() -> String,
        future: impl Future<Output = R>,
    ) -> Result<R, ClientError> {
        tokio::time::timeout(timeout, future).await.map_err(|_| {
            let state = self.state.lock();
            if let Some(address) = state.untrusted_address.as_ref().filter(|_| !state.has_connected) {
                let reason = format!("ca_certificate does not verify the certificate of {address}");
                return ClientError::InvalidProfile { reason };
            }
            let mut reason = format!("no answer from {} within {timeout:?}", subject());
            if let Some(error) = state.last_connection_error.as_ref().filter(|_| !state.endpoint.is_connected()) {
                reason = format!("{reason}; {error}");
            }
            ClientError::Unavailable { reason }
        })
    }

    fn perform_link_action(self: &Arc<Self>, state: &mut State, action: LinkAction) {
        match action {
            LinkAction::Connect { link, address, worker_index } => {
                let output_ready = Arc::<Notify>::default();
                let (shared, connector) = (Arc::downgrade(self), self.connector.clone());
                let future = run_connection(shared, connector, link, address, worker_index, output_ready.clone());
                let guard = TaskGuard(self.runtime.spawn(future).abort_handle());
                state.connections.insert(link, ConnectionTask { output_ready, _guard: guard });
            }
            LinkAction::Flush { link } => {
                if let Some(connection) = state.connections.get(&link) {
                    connection.output_ready.notify_one();
                }
            }
            LinkAction::Close { link } => drop(state.connections.remove(&link)),
        }
    }
}

/// Returns the start of the wall clock's current admission period, so that all clients' windows open together.
fn get_period_start() -> Instant {
    let unix_time_us = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64);
    Instant::now() - Duration::from_micros(unix_time_us % AdmissionWindow::PERIOD_US)
}

fn dispatch_session_event(state: &mut State, event: SessionEvent<ReplySender>) {
    let mut finish_open = |request_id, result| {
        if let Some(waiter) = state.open_waiters.remove(&request_id) {
            _ = waiter.send(result);
        }
    };
    match event {
        SessionEvent::Reply { tag, event } => _ = tag.send(Ok(event)),
        SessionEvent::Unanswered { tag, reason } => {
            _ = tag.send(Err(ClientError::OutcomeUnknown { reason }));
        }
        SessionEvent::Opened { request_id, session, root_vat } => finish_open(request_id, Ok((session, root_vat))),
        SessionEvent::OpenRefused { request_id, error } => finish_open(request_id, Err(error)),
        SessionEvent::ClaimAnswered { request_id, result } => {
            if let Some(waiter) = state.claim_waiters.remove(&request_id) {
                _ = waiter.send(result);
            }
        }
        SessionEvent::CallReported { query_id, state: call_state } => {
            if let Some(waiter) = state.query_waiters.remove(&query_id) {
                _ = waiter.send(call_state);
            }
        }
        SessionEvent::RepliesReported { query_id, report } => {
            if let Some(waiter) = state.reply_query_waiters.remove(&query_id) {
                _ = waiter.send(report);
            }
        }
        SessionEvent::Changed { session } => {
            if let Some(users) = state.session_users.get(&session) {
                users.changed.notify_waiters();
            }
        }
    }
}

async fn run_timers(shared: Weak<Shared>, deadline_changed: Arc<Notify>) {
    while let Some(shared) = shared.upgrade() {
        let delay = shared.update_state(|state, now| {
            state.endpoint.handle_timeout(now);
            state.timer_deadline = state.endpoint.next_deadline();
            state.timer_deadline - now
        });
        drop(shared);
        _ = tokio::time::timeout(delay, deadline_changed.notified()).await;
    }
}
