//! Many sessions over one lossy transport.
//!
//! Failures are detected per shard: while a shard is silent, only one of its waiting sessions probes it, and the others
//! resume when it answers again or gets a new leader. The cost of an outage therefore does not grow with the sessions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kenvat_protocol::client::Party;
use kenvat_protocol::session::{
    AdmissionWindow, CallState, ClaimAnswer, ClaimMode, Command, Event, EventKind, MAX_BUILT_IN_PAYLOAD_BYTES,
    MAX_DROPPED_SLOT_COUNT, MAX_FENCED_SEQUENCE_COUNT, ReplyReport, SessionCredential, SessionKey, SessionRequest,
    SessionResponse,
};
use kenvat_protocol::{HashMap, ShardId, Status, Timestamp, Token, VatId};

use super::SessionOptions;
use super::link::SLOW_TRANSFER_TIMEOUT;
use super::round_trip::RoundTripEstimator;
use super::session::{Access, SessionContext, SessionPosition, SessionState};
use super::timers::{Timer, TimerQueue};
use crate::ClientError;
use kenvat_protocol::OverloadCause;
use kenvat_protocol::throttle::{ADVICE_LIFETIME, Throttle};

/// The most unanswered commands of one session. A claim or a fence must be able to skip all of them.
const MAX_PENDING_COMMAND_COUNT: usize = MAX_FENCED_SEQUENCE_COUNT as usize;
/// Leaves room for the method and the references of any valid call, and keeps a command within one frame.
pub const MAX_COMMAND_BYTES: usize = MAX_BUILT_IN_PAYLOAD_BYTES + (1 << 20);

/// Output for the application.
#[derive(Debug, PartialEq, Eq)]
pub enum SessionEvent<T> {
    Opened {
        request_id: u64,
        session: VatId,
        root_vat: VatId,
    },
    OpenRefused {
        request_id: u64,
        error: ClientError,
    },
    /// The reply to a tagged command. Once its event has arrived, the session's next request confirms it. An early reply has
    /// index 0.
    Reply {
        tag: T,
        event: Event,
    },
    /// The session ended or was taken over, so the outcome of the command is unknown.
    Unanswered {
        tag: T,
        reason: String,
    },
    /// The answer to [`SessionTable::relay_claim`].
    ClaimAnswered {
        request_id: u64,
        result: Result<ClaimAnswer, ClientError>,
    },
    /// An answer to [`SessionTable::query_call`].
    CallReported {
        query_id: u64,
        state: CallState,
    },
    /// An answer to [`SessionTable::query_replies`]. The confirmed replies have left the inbox.
    RepliesReported {
        query_id: u64,
        report: ReplyReport,
    },
    /// The session's inbox, position or end error changed.
    Changed {
        session: VatId,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TimerKey {
    Session(VatId),
    Shard(ShardId),
}

/// What waits for one shard.
#[derive(Default)]
struct ShardWaiters {
    sessions: BTreeSet<VatId>,
    handshakes: BTreeMap<u64, Handshake>,
    closes: BTreeMap<VatId, SessionRequest>,
    unanswered_probe_count: u32,
    first_probe_time: Option<Timestamp>,
    /// Grows while the shard answers probes and nothing new is submitted.
    probe_delay: Duration,
    timer: Timer,
}

/// An `Open` or a relayed `Claim`.
struct Handshake {
    request: SessionRequest,
    /// Whether the table keeps the opened session.
    is_owner: bool,
}

impl ShardWaiters {
    fn has_handshakes(&self) -> bool {
        !self.handshakes.is_empty() || !self.closes.is_empty()
    }

    fn list_handshakes(&self) -> impl Iterator<Item = SessionRequest> {
        self.handshakes.values().map(|handshake| &handshake.request).chain(self.closes.values()).cloned()
    }
}

/// After any call, drain [`Self::poll_request`] and [`Self::poll_event`], and note [`Self::next_deadline`].
pub struct SessionTable<T> {
    context: SessionContext<T>,
    sessions: HashMap<VatId, Box<SessionState<T>>>,
    shards: HashMap<ShardId, ShardWaiters>,
    timers: TimerQueue<TimerKey>,
    silent_shards: BTreeSet<ShardId>,
    round_trip: RoundTripEstimator,
    throttle: Throttle,
}

impl<T> SessionTable<T> {
    pub fn new(options: SessionOptions) -> Self {
        let context = SessionContext {
            options,
            requests: VecDeque::new(),
            events: VecDeque::new(),
            last_request_id: 0,
            slow_shards: BTreeSet::new(),
        };
        Self {
            context,
            sessions: HashMap::default(),
            shards: HashMap::default(),
            timers: TimerQueue::new(),
            silent_shards: BTreeSet::new(),
            round_trip: RoundTripEstimator::default(),
            throttle: Throttle::default(),
        }
    }

    pub fn session_count(&self) -> usize {
        self.sessions.len()
    }

    pub fn get_session(&self, session: VatId) -> Option<&SessionState<T>> {
        self.sessions.get(&session).map(Box::as_ref)
    }

    /// Returns the window outside which [`Self::submit_command`] refuses the session's ordinary calls.
    pub fn get_admission_window(&self, session: VatId, now: Timestamp) -> Option<AdmissionWindow> {
        self.find_admission_window(self.sessions.get(&session)?, now)
    }

    /// The cluster does not see the commands that wait in a client, so an overload admits none behind those.
    #[inline]
    fn find_admission_window(&self, state: &SessionState<T>, now: Timestamp) -> Option<AdmissionWindow> {
        let window = self.throttle.get_window(&state.advice, now)?;
        Some(if state.is_send_window_full() { AdmissionWindow { open_us: 0 } } else { window })
    }

    /// Starts to open a session with epoch 0, and returns the `request_id` of its event. `key` must be random.
    pub fn open_session(&mut self, token: &Token, key: SessionKey, now: Timestamp) -> u64 {
        self.start_open(token, (key, None), true, now)
    }

    /// As [`Self::open_session`], with an idle timeout. Unless `is_owner`, the table does not keep the session, and other clients may
    /// use the same `key`.
    pub fn start_open(
        &mut self,
        token: &Token,
        (key, idle_timeout): (SessionKey, Option<Duration>),
        is_owner: bool,
        now: Timestamp,
    ) -> u64 {
        let idle_timeout_ms = idle_timeout.map(|timeout| timeout.as_millis().try_into().unwrap_or(u64::MAX));
        let (request_id, token_secret) = (self.context.allocate_request_id(), token.secret);
        let request = SessionRequest::Open { request_id, token_secret, key, idle_timeout_ms };
        self.start_handshake(token.shard, request_id, Handshake { request, is_owner }, now)
    }

    /// Repeats one claim for another client until it is answered, and returns the `request_id` of that event.
    pub fn relay_claim(
        &mut self,
        credential: SessionCredential,
        expected_epoch: u64,
        mode: ClaimMode,
        now: Timestamp,
    ) -> u64 {
        let request_id = self.context.allocate_request_id();
        let request = SessionRequest::Claim { credential, request_id, expected_epoch, mode };
        self.start_handshake(credential.session.shard(), request_id, Handshake { request, is_owner: false }, now)
    }

    fn start_handshake(&mut self, shard: ShardId, request_id: u64, handshake: Handshake, now: Timestamp) -> u64 {
        self.context.requests.push_back((shard, handshake.request.clone()));
        self.shards.entry(shard).or_default().handshakes.insert(request_id, handshake);
        self.expect_response(shard, now);
        request_id
    }

    /// Stops repeating an open request or a relayed claim. A session that it created expires unused.
    pub fn cancel_handshake(&mut self, shard: ShardId, request_id: u64) {
        self.take_handshake(shard, request_id);
    }

    fn take_handshake(&mut self, shard: ShardId, request_id: u64) -> Option<Handshake> {
        self.shards.get_mut(&shard)?.handshakes.remove(&request_id)
    }

    /// Makes this client the owner of an existing session. That is complete, and the session accepts commands, once
    /// [`SessionState::answered_probe_id`] reaches the current [`SessionState::sent_probe_id`]. Unconfirmed events arrive in the inbox.
    pub fn restore_session(&mut self, credential: SessionCredential, now: Timestamp) {
        let create_state =
            || SessionState::new(credential, Access::Claiming { expected_epoch: 0 }, None, &self.context);
        self.sessions.entry(credential.session).or_insert_with(|| Box::new(create_state())).begin_claim(&self.context);
        self.resume_session(credential.session, now);
    }

    /// Call it when no caller awaits a [`Self::restore_session`] any more.
    pub fn cancel_restore(&mut self, session: VatId, now: Timestamp) {
        self.update_session(session, now, SessionState::cancel_claim);
    }

    /// Adds an existing session without claiming it, unless the table has it. With the `epoch` of a relayed claim it acts
    /// for that owner, and ends with that epoch.
    pub fn attach_session(&mut self, credential: SessionCredential, epoch: Option<u64>, now: Timestamp) {
        let access = epoch.map_or(Access::Shared, |epoch| Access::Owner { epoch, is_exclusive: true });
        let create_state = || Box::new(SessionState::new(credential, access, None, &self.context));
        self.sessions.entry(credential.session).or_insert_with(create_state).allows_sharing = true;
        self.resume_session(credential.session, now);
    }

    /// Sends the session's confirmation, directs its events to this client, and requests its position.
    pub fn resume_session(&mut self, session: VatId, now: Timestamp) {
        self.update_session(session, now, |state, context| {
            state.recover(context);
            state.await_sent_probe();
        });
        self.expect_response(session.shard(), now);
    }

    /// As [`Self::resume_session`], but does not make the shard repeat the events that are on their way to this client.
    pub fn probe_session(&mut self, session: VatId, now: Timestamp) {
        self.update_session(session, now, |state, context| {
            state.send_probe(false, context);
            state.await_sent_probe();
        });
        self.expect_response(session.shard(), now);
    }

    /// Probes one idle session, whose answer authenticates a connection. A waiting session sends its own probes.
    pub(super) fn probe_idle_session(&mut self, now: Timestamp) {
        let idle_sessions =
            self.sessions.iter().filter(|(_, state)| state.end_error().is_none() && !state.is_waiting());
        if let Some(session) = idle_sessions.map(|(&session, _)| session).min() {
            self.update_session(session, now, |state, context| state.send_probe(false, context));
            self.expect_response(session.shard(), now);
        }
    }

    /// Submits the session's next command and returns its sequence number. Without a `tag`, a reply goes to the inbox.
    ///
    /// While the cluster is overloaded, a call can be refused at once. Clients refuse at the same moments if their `now`
    /// differs from the Unix time by a multiple of [`AdmissionWindow::PERIOD_US`].
    ///
    /// [`AdmissionWindow::PERIOD_US`]: kenvat_protocol::session::AdmissionWindow::PERIOD_US
    pub fn submit_command(
        &mut self,
        session: VatId,
        command: Command,
        tag: Option<T>,
        now: Timestamp,
    ) -> Result<u64, ClientError> {
        let mut sequence = self.check_submission(session, &command)?;
        let state = &self.sessions[&session];
        if state.epoch().is_none() {
            return Err(ClientError::SessionTakenOver);
        }
        if matches!(command, Command::Call { is_urgent: false, .. })
            && self.find_admission_window(state, now).is_some_and(|window| !window.contains(now.0))
        {
            let message =
                format!("{}: the client follows the cluster's advice; retry later", OverloadCause::LoadShedding);
            return Err(ClientError::Rejected { status: Status::Overloaded, message });
        }
        if let Command::Drop { slots } = &command
            && slots.len() > MAX_DROPPED_SLOT_COUNT
        {
            let message = format!("dropped slot count {} exceeds {MAX_DROPPED_SLOT_COUNT}", slots.len());
            return Err(ClientError::Rejected { status: Status::LimitExceeded, message });
        }
        let tag = tag.filter(|_| !matches!(command, Command::Drop { .. } | Command::Fence));
        self.update_session(session, now, |state, context| {
            sequence = state.submit_next_command(command, tag, now, context)
        });
        self.expect_response(session.shard(), now);
        Ok(sequence)
    }

    /// Submits `command` unless command `sequence` has been admitted already. The reply goes to the inbox.
    pub fn submit_numbered_command(
        &mut self,
        session: VatId,
        sequence: u64,
        command: Command,
        now: Timestamp,
    ) -> Result<(), ClientError> {
        let max_sequence = self.check_submission(session, &command)? + MAX_PENDING_COMMAND_COUNT as u64;
        if !(1..=max_sequence).contains(&sequence) {
            let message = format!("sequence {sequence} is outside 1..={max_sequence}");
            return Err(ClientError::Rejected { status: Status::InvalidArgument, message });
        }
        self.update_session(session, now, |state, context| {
            state.allows_sharing = true;
            state.last_numbered_sequence = state.last_numbered_sequence.max(sequence);
            state.submit_command(sequence, command, None, now, context);
        });
        self.expect_response(session.shard(), now);
        Ok(())
    }

    pub fn allocate_query_id(&mut self) -> u64 {
        self.context.allocate_request_id()
    }

    /// Asks once whether a reply to command `sequence` can still come. A repeat may use the same `query_id`.
    pub fn query_call(&mut self, session: VatId, sequence: u64, query_id: u64, now: Timestamp) {
        self.update_session(session, now, |state, context| {
            state.allows_sharing = true;
            state.set_listening(true);
            let (credential, epoch) = (state.credential(), state.epoch());
            state.send_request(SessionRequest::QueryCall { credential, epoch, query_id, sequence }, context);
        });
        self.expect_response(session.shard(), now);
    }

    /// Asks once which of the replies with the ascending event `indexes` are confirmed. A repeat may use the same `query_id`.
    pub fn query_replies(&mut self, session: VatId, indexes: Vec<u64>, query_id: u64, now: Timestamp) {
        self.update_session(session, now, |state, context| {
            let (credential, epoch) = (state.credential(), state.epoch());
            state.send_request(SessionRequest::QueryReplies { credential, epoch, query_id, indexes }, context);
        });
        self.expect_response(session.shard(), now);
    }

    /// Removes the events through `last_index` from the inbox, and lets the shard discard them.
    pub fn confirm_events(&mut self, session: VatId, last_index: u64, now: Timestamp) {
        self.update_session(session, now, |state, _| state.confirm_events(last_index));
    }

    /// Confirms the replies with the event `indexes`, and leaves the events before them unconfirmed.
    pub fn confirm_replies(&mut self, session: VatId, indexes: &BTreeSet<u64>, now: Timestamp) {
        self.update_session(session, now, |state, context| state.confirm_replies(indexes, context));
    }

    /// Sets whether the session keeps asking for events while no command is pending. Each request directs the events to
    /// this client, so of several clients that share a session only the one in use should listen.
    pub fn set_listening(&mut self, session: VatId, is_listening: bool, now: Timestamp) {
        self.update_session(session, now, |state, _| state.set_listening(is_listening));
    }

    /// Asks the shard to end the session, which then gets a [`SessionState::end_error`].
    pub fn close_session(&mut self, session: VatId, now: Timestamp) {
        let mut request = None;
        self.update_session(session, now, |state, context| request = state.begin_close(context));
        let Some(request) = request else { return };
        self.shards.entry(session.shard()).or_default().closes.insert(session, request.clone());
        self.context.requests.push_back((session.shard(), request));
        self.expect_response(session.shard(), now);
    }

    /// Directs the pending replies whose tags `is_unused` selects to the inbox, so that they stay saved.
    pub fn release_replies(&mut self, session: VatId, is_unused: impl Fn(&T) -> bool, now: Timestamp) {
        self.update_session(session, now, |state, context| state.release_commands(is_unused, context));
    }

    /// Call it when no caller awaits the session's replies any more. Returns whether the session
    /// [has commands to deliver](SessionState::has_unadmitted_commands) before [`Self::remove_session`].
    pub fn release_session(&mut self, session: VatId, now: Timestamp) -> bool {
        let is_cached = !self.context.options.confirms_after_release;
        let has_commands = self.get_session(session).is_some_and(|state| {
            state.has_unadmitted_commands()
                && (!is_cached || state.last_assigned_sequence() > state.admitted_sequence())
        });
        if has_commands {
            self.release_replies(session, |_| true, now);
        }
        has_commands
    }

    /// Stops the delivery of a released session's numbered commands if they wait for a number that another client must submit.
    pub fn abandon_commands_after_gap(&mut self, session: VatId, now: Timestamp) {
        self.update_session(session, now, |state, _| state.abandon_commands_after_gap());
    }

    /// Call it if [`Self::release_session`] returns false. Sends the session's
    /// [pending confirmations](SessionState::has_pending_confirmations), and returns whether there are any.
    pub fn flush_confirmations(&mut self, session: VatId, now: Timestamp) -> bool {
        let has_confirmations = self.context.options.confirms_after_release
            && self.get_session(session).is_some_and(SessionState::has_pending_confirmations);
        if has_confirmations {
            self.release_replies(session, |_| true, now);
        }
        has_confirmations
    }

    /// Forgets a session without ending it.
    pub fn remove_session(&mut self, session: VatId) {
        if let Some(mut state) = self.sessions.remove(&session) {
            let reason = "the client removed the session".to_owned();
            state.handle_end(ClientError::SessionEnded { reason }, &mut self.context);
        }
        if let Some(waiters) = self.shards.get_mut(&session.shard()) {
            waiters.sessions.remove(&session);
            waiters.closes.remove(&session);
        }
    }

    pub fn handle_response(&mut self, response: SessionResponse, now: Timestamp) {
        let shard = get_response_shard(&response);
        match response {
            SessionResponse::Event { session, event } => {
                self.update_session(session, now, |state, context| state.handle_event(event, context));
            }
            SessionResponse::EarlyReply { session, sequence, status, payload, after_event } => {
                let (kind, references) = (EventKind::Reply { sequence, status }, Default::default());
                if let Some(state) = self.sessions.get_mut(&session) {
                    state.handle_early_reply(
                        Event { index: 0, kind, payload, references },
                        after_event,
                        &mut self.context,
                    );
                }
            }
            SessionResponse::Resumed {
                session,
                probe_id,
                admitted_sequence,
                confirmed_event,
                last_event,
                last_possible_gap,
                replyless,
                party,
            } => {
                let position = SessionPosition { admitted_sequence, confirmed_event, last_event };
                self.update_session(session, now, |state, context| {
                    state.party = party;
                    state.inbox.last_possible_gap = state.inbox.last_possible_gap.max(last_possible_gap);
                    state.handle_resumed(probe_id, position, replyless, now, context)
                });
            }
            SessionResponse::CallReported { session, query_id, state: call_state, .. } => {
                self.update_session(session, now, |state, context| {
                    state.handle_call_report(query_id, call_state, context)
                });
            }
            SessionResponse::RepliesConfirmed { session, indexes } => {
                self.update_session(session, now, |state, context| state.handle_confirmed_replies(&indexes, context));
            }
            SessionResponse::RepliesReported { session, query_id, report } => {
                self.update_session(session, now, |state, context| {
                    state.handle_reply_report(query_id, report, context)
                });
            }
            SessionResponse::EventsSkipped { session, indexes } => {
                self.update_session(session, now, |state, context| state.handle_skipped_events(indexes, context));
            }
            SessionResponse::Opened { request_id, session, root_vat, party } => {
                self.handle_opened(request_id, (session, party), root_vat, now);
            }
            SessionResponse::OpenRefused { request_id, status, reason } => {
                if self.shards.values_mut().any(|waiters| waiters.handshakes.remove(&request_id).is_some()) {
                    let error = ClientError::from_status(status, reason.as_bytes());
                    self.context.events.push_back(SessionEvent::OpenRefused { request_id, error });
                }
            }
            SessionResponse::Throttled { session, account, window } => {
                if let Some(state) = self.sessions.get_mut(&session) {
                    self.throttle.record_advice(&mut state.advice, account, window, now);
                    if self.throttle.get_window(&state.advice, now).is_some() {
                        state.freeze_send_window(now + ADVICE_LIFETIME);
                    }
                }
            }
            SessionResponse::Ended { session, key, reason } => {
                self.handle_ended(SessionCredential { session, key }, ClientError::SessionEnded { reason }, now);
            }
            SessionResponse::ClaimAnswered { session, request_id, answer } => {
                if self.take_handshake(session.shard(), request_id).is_some() {
                    self.context.events.push_back(SessionEvent::ClaimAnswered { request_id, result: Ok(answer) });
                } else {
                    self.update_session(session, now, |state, context| {
                        state.handle_claim_answer(request_id, answer, context)
                    });
                }
            }
            SessionResponse::Superseded { session, epoch } => self.handle_superseded(session, epoch, now),
        }
        if let Some(shard) = shard {
            self.handle_shard_activity(shard, now);
        }
    }

    /// Resumes everything that waits for `shard`. Call it when the shard's leader or the connection to it changes.
    pub fn resume_shard(&mut self, shard: ShardId, now: Timestamp) {
        self.recover_waiters(shard, now);
        if let Some(waiters) = self.shards.get_mut(&shard) {
            waiters.unanswered_probe_count = 1;
            waiters.timer.deadline = now + self.round_trip.get_timeout(self.context.options.retry_interval);
            self.timers.schedule_timer(TimerKey::Shard(shard), &mut waiters.timer);
        }
    }

    /// Postpones the next probe of `shard`, whose answer would wait behind a frame that is slowly crossing its connection.
    pub fn handle_slow_transfer(&mut self, shard: ShardId, now: Timestamp) {
        if let Some(waiters) = self.shards.get_mut(&shard) {
            self.context.slow_shards.insert(shard);
            waiters.unanswered_probe_count = waiters.unanswered_probe_count.min(1);
            waiters.timer.deadline = now + SLOW_TRANSFER_TIMEOUT;
            self.timers.schedule_timer(TimerKey::Shard(shard), &mut waiters.timer);
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.timers.next_deadline()
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        while let Some(key) = self.timers.pop_due_key(now) {
            match key {
                TimerKey::Shard(shard) => self.handle_shard_timer(shard, now),
                TimerKey::Session(session) => self.update_session(session, now, |state, context| {
                    if state.timer.take_expiry(now) {
                        state.handle_timeout(context);
                    }
                }),
            }
        }
    }

    pub fn poll_request(&mut self) -> Option<(ShardId, SessionRequest)> {
        self.context.requests.pop_front()
    }

    /// Returns a shard that left a probe unanswered. Its next probe should take another connection, since a worker can
    /// answer its clients while it is cut off from the other nodes.
    pub fn poll_silent_shard(&mut self) -> Option<ShardId> {
        self.silent_shards.pop_first()
    }

    pub fn poll_event(&mut self) -> Option<SessionEvent<T>> {
        self.context.events.pop_front()
    }

    /// Returns the session's next sequence number if it can take `command`.
    fn check_submission(&self, session: VatId, command: &Command) -> Result<u64, ClientError> {
        let reject = |status, message| Err(ClientError::Rejected { status, message });
        let state = self.get_session(session);
        if let Some(error) = state.and_then(SessionState::end_error) {
            return Err(error.clone());
        }
        let Some(state) = state.filter(|state| state.position().is_some()) else {
            return reject(Status::InvalidArgument, format!("session {session} is not open in this client"));
        };
        if state.pending_command_count() >= MAX_PENDING_COMMAND_COUNT {
            return reject(
                Status::Overloaded,
                format!("{}: the session has {MAX_PENDING_COMMAND_COUNT} unanswered calls", OverloadCause::QueueFull),
            );
        }
        if let Command::Call { payload, .. } = command
            && payload.len() > MAX_BUILT_IN_PAYLOAD_BYTES
        {
            return reject(
                Status::LimitExceeded,
                format!("payload size {} exceeds {MAX_BUILT_IN_PAYLOAD_BYTES}", payload.len()),
            );
        }
        let size_bytes = command.get_heap_bytes();
        if size_bytes > MAX_COMMAND_BYTES {
            return reject(Status::LimitExceeded, format!("command size {size_bytes} exceeds {MAX_COMMAND_BYTES}"));
        }
        Ok(state.next_sequence())
    }

    /// Applies `update` to a session that has not ended, then updates its timer and its shard's waiters.
    fn update_session(
        &mut self,
        session: VatId,
        now: Timestamp,
        update: impl FnOnce(&mut SessionState<T>, &mut SessionContext<T>),
    ) {
        let Some(state) = self.sessions.get_mut(&session).filter(|state| state.end_error().is_none()) else { return };
        state.apply_update(now, &mut self.context, update);
        self.timers.schedule_timer(TimerKey::Session(session), &mut state.timer);
        if state.is_waiting() {
            self.shards.entry(session.shard()).or_default().sessions.insert(session);
        } else if let Some(waiters) = self.shards.get_mut(&session.shard()) {
            waiters.sessions.remove(&session);
        }
    }

    fn handle_opened(&mut self, request_id: u64, (session, party): (VatId, Party), root_vat: VatId, now: Timestamp) {
        let handshake = self.take_handshake(session.shard(), request_id);
        let Some(Handshake { request: SessionRequest::Open { key, .. }, is_owner }) = handshake else { return };
        if is_owner {
            let (credential, access) =
                (SessionCredential { session, key }, Access::Owner { epoch: 0, is_exclusive: false });
            let create_state =
                || SessionState::new(credential, access, Some(SessionPosition::default()), &self.context);
            self.sessions.entry(session).or_insert_with(|| Box::new(create_state()));
            self.update_session(session, now, |state, _| state.party = party);
        }
        self.context.events.push_back(SessionEvent::Opened { request_id, session, root_vat });
    }

    fn handle_ended(&mut self, credential: SessionCredential, error: ClientError, now: Timestamp) {
        let session = credential.session;
        if let Some(waiters) = self.shards.get_mut(&session.shard()) {
            let has_credential =
                |request: &SessionRequest| request.get_sender().is_some_and(|sender| sender.0 == credential);
            for (request_id, _) in waiters.handshakes.extract_if(.., |_, handshake| has_credential(&handshake.request))
            {
                self.context.events.push_back(SessionEvent::ClaimAnswered { request_id, result: Err(error.clone()) });
            }
            waiters.closes.extract_if(session..=session, |_, request| has_credential(request)).for_each(drop);
        }
        if self.get_session(session).is_some_and(|state| state.credential() == credential) {
            self.update_session(session, now, |state, context| state.handle_end(error, context));
        }
    }

    fn handle_superseded(&mut self, session: VatId, epoch: u64, now: Timestamp) {
        if let Some(waiters) = self.shards.get_mut(&session.shard()) {
            let has_epoch =
                |request: &SessionRequest| request.get_sender().is_some_and(|sender| sender.1 == Some(epoch));
            waiters.closes.extract_if(session..=session, |_, request| has_epoch(request)).for_each(drop);
        }
        self.update_session(session, now, |state, context| state.handle_superseded(epoch, context));
    }

    fn expect_response(&mut self, shard: ShardId, now: Timestamp) {
        let waiters = self.shards.entry(shard).or_default();
        waiters.probe_delay = self.context.options.probe_delay;
        waiters.timer.limit_deadline(now + waiters.probe_delay);
        self.timers.schedule_timer(TimerKey::Shard(shard), &mut waiters.timer);
    }

    fn handle_shard_activity(&mut self, shard: ShardId, now: Timestamp) {
        let Some(waiters) = self.shards.get_mut(&shard) else { return };
        if let Some(probe_time) = waiters.first_probe_time.take() {
            self.round_trip.record_sample(now - probe_time);
        }
        let has_recovered = std::mem::take(&mut waiters.unanswered_probe_count) > 1;
        // Handshakes and closes have no timer of their own, so other sessions' traffic must not postpone their retry.
        if !waiters.has_handshakes() && !has_recovered {
            waiters.timer.deadline = now + waiters.probe_delay.max(self.context.options.probe_delay);
            self.timers.schedule_timer(TimerKey::Shard(shard), &mut waiters.timer);
        }
        if has_recovered {
            self.recover_waiters(shard, now);
        }
    }

    fn recover_waiters(&mut self, shard: ShardId, now: Timestamp) {
        let Some(waiters) = self.shards.get_mut(&shard) else { return };
        waiters.probe_delay = self.context.options.probe_delay;
        self.context.requests.extend(waiters.list_handshakes().map(|request| (shard, request)));
        for session in Vec::from_iter(waiters.sessions.iter().copied()) {
            self.update_session(session, now, SessionState::recover);
        }
    }

    fn handle_shard_timer(&mut self, shard: ShardId, now: Timestamp) {
        let Some(waiters) = self.shards.get_mut(&shard) else { return };
        if !waiters.timer.take_expiry(now) {
            return self.timers.schedule_timer(TimerKey::Shard(shard), &mut waiters.timer);
        }
        self.context.slow_shards.remove(&shard);
        if waiters.sessions.is_empty() && !waiters.has_handshakes() {
            self.shards.remove(&shard);
            return;
        }
        let options = &self.context.options;
        let handshake_count = if waiters.unanswered_probe_count == 0 { usize::MAX } else { 1 };
        self.context.requests.extend(waiters.list_handshakes().take(handshake_count).map(|request| (shard, request)));
        waiters.unanswered_probe_count = waiters.unanswered_probe_count.saturating_add(1);
        if waiters.unanswered_probe_count > 1 {
            self.silent_shards.insert(shard);
        }
        waiters.probe_delay = (waiters.probe_delay * 2).min(options.max_resume_delay);
        waiters.first_probe_time.get_or_insert(now);
        waiters.timer.deadline = now + self.round_trip.get_timeout(options.retry_interval);
        self.timers.schedule_timer(TimerKey::Shard(shard), &mut waiters.timer);
        if let Some(&session) = waiters.sessions.first() {
            self.update_session(session, now, SessionState::send_resume);
        }
    }
}

pub(super) fn get_response_shard(response: &SessionResponse) -> Option<ShardId> {
    match response {
        SessionResponse::Opened { session, .. }
        | SessionResponse::Event { session, .. }
        | SessionResponse::Resumed { session, .. }
        | SessionResponse::CallReported { session, .. }
        | SessionResponse::RepliesConfirmed { session, .. }
        | SessionResponse::RepliesReported { session, .. }
        | SessionResponse::EventsSkipped { session, .. }
        | SessionResponse::ClaimAnswered { session, .. }
        | SessionResponse::Superseded { session, .. }
        | SessionResponse::Ended { session, .. } => Some(session.shard()),
        // Advice and early replies wait for no commit, so they do not prove that their sender leads the shard.
        SessionResponse::OpenRefused { .. }
        | SessionResponse::Throttled { .. }
        | SessionResponse::EarlyReply { .. } => None,
    }
}
