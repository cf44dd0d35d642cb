//! A handle to one session.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use kenvat_protocol::client::Party;
use kenvat_protocol::session::{
    AdmissionWindow, CallState, Command, Event, EventKind, MAX_CONFIRMED_REPLY_COUNT, MAX_DROPPED_SLOT_COUNT,
    ROOT_SLOT, ReceivedReference, ReplyReport, SessionCredential, SessionKey,
};
use kenvat_protocol::{HashMap, Timestamp, TokenHash, VatId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::shared::{ReplySender, Shared, State};
use super::{PendingReply, Reference};
use crate::ClientError;
use crate::sans_io::{SessionPosition, SessionState, SessionTable};

/// All that [`crate::Client::resume_session`] needs. It never changes, and is as secret as a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedSession {
    pub credential: SessionCredential,
    pub root_vat: VatId,
}

impl SavedSession {
    /// Returns the text form, which [`FromStr`] reads.
    pub fn expose_secret(&self) -> String {
        format!("kvs1_{}_{}_{}", self.credential.session, self.root_vat, hex::encode(self.credential.key.0))
    }
}

impl FromStr for SavedSession {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = || {
            let mut fields = text.trim().strip_prefix("kvs1_")?.splitn(3, '_');
            let session = VatId(fields.next()?.parse().ok()?);
            let root_vat = VatId(fields.next()?.parse().ok()?);
            let key = SessionKey(hex::FromHex::from_hex(fields.next()?).ok()?);
            Some(Self { credential: SessionCredential { session, key }, root_vat })
        };
        parse_fields().ok_or("a saved session must have the form kvs1_<session>_<root vat>_<32 hexadecimal digits>")
    }
}

/// What is known about the reply to a numbered command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallAnswer {
    Reply(Event),
    /// The number belongs to a drop or a fence, or was skipped by one.
    NoReply,
    /// The reply was confirmed. A number without a reply also gets this once the shard has forgotten it, after
    /// [`MAX_RUN_COUNT`](kenvat_protocol::session::ReplylessSequences::MAX_RUN_COUNT) later runs of such numbers.
    Confirmed,
}

struct Registration {
    shared: Arc<Shared>,
    saved: SavedSession,
    changed: Arc<Notify>,
    /// Is set during [`Session::deliver_commands`], so that the shutdown of the runtime starts no further task.
    is_background: bool,
    /// Whether the shard has been silent for `request_timeout`. Confirmations alone then no longer keep the session.
    has_timed_out: bool,
    /// How many background tasks in a row have held the session, including this one.
    attempt_count: u64,
}

impl Drop for Registration {
    fn drop(&mut self) {
        let id = self.saved.credential.session;
        let has_undelivered_requests = self.shared.update_state(|state, now| {
            let (users, table) = (state.session_users.entry(id).or_default(), state.endpoint.sessions_mut());
            if users.count == users.task_count + 1
                && !self.is_background
                && (table.release_session(id, now) || (!self.has_timed_out && table.flush_confirmations(id, now)))
            {
                users.task_count += 1;
                return true;
            }
            users.count -= 1;
            if users.count == 0 {
                state.session_users.remove(&id);
                state.endpoint.sessions_mut().remove_session(id);
            }
            false
        });
        if has_undelivered_requests {
            let (shared, changed) = (self.shared.clone(), self.changed.clone());
            let session = Session(Arc::new(Self {
                shared,
                saved: self.saved,
                changed,
                is_background: true,
                has_timed_out: false,
                attempt_count: self.attempt_count + 1,
            }));
            self.shared.runtime.spawn(session.deliver_commands());
        }
    }
}

/// An ordered, exactly-once stream of calls, with the references that they returned.
///
/// Clones share the session. Dropping them all leaves it open in the cluster, so that it can be resumed; call
/// [`Self::close`] to free it. Calls that are still on their way are delivered in the background, as are confirmations,
/// until another client takes the session over. [`Self::detach`] waits for that delivery.
#[derive(Clone)]
pub struct Session(Arc<Registration>);

impl fmt::Debug for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Session({})", self.id())
    }
}

impl Session {
    /// Checks the key against the table's entry, if there is one. `add_to_table` then runs under the same lock.
    pub(super) fn register(
        shared: &Arc<Shared>,
        saved: SavedSession,
        add_to_table: impl FnOnce(&mut State, Timestamp),
    ) -> Result<Self, ClientError> {
        let SessionCredential { session: id, key } = saved.credential;
        let changed = shared.update_state(|state, now| {
            match state.endpoint.sessions().get_session(id) {
                None => {}
                // Comparing hashes keeps the time taken independent of the stored key.
                Some(other) if TokenHash::from_secret(&other.credential().key.0) == TokenHash::from_secret(&key.0) => {}
                Some(other) if other.position().is_some() => {
                    return Err(ClientError::SessionEnded { reason: format!("no session {id} has this key") });
                }
                Some(_) => {
                    let reason = format!("session {id} is being resumed with another key; retry");
                    return Err(ClientError::Unavailable { reason });
                }
            }
            add_to_table(state, now);
            let users = state.session_users.entry(id).or_default();
            users.count += 1;
            Ok(users.changed.clone())
        })?;
        Ok(Self(Arc::new(Registration {
            shared: shared.clone(),
            saved,
            changed,
            is_background: false,
            has_timed_out: false,
            attempt_count: 0,
        })))
    }

    /// Keeps the session and its client in use until the commands that were submitted through dropped handles are admitted,
    /// and the shard has answered the request that carried their confirmations.
    async fn deliver_commands(mut self) {
        let has_delivered = |state: &SessionState<ReplySender>| (!state.has_unadmitted_commands()).then_some(());
        while timeout(self.0.shared.options.request_timeout, self.wait_until(has_delivered)).await.is_err() {
            if self.refresh_position().await.is_ok() {
                self.update_table(|table, now| table.abandon_commands_after_gap(self.id(), now));
            }
        }
        let has_timed_out = self.wait_for_probe().await.is_err();
        // The event of an early reply needs a second attempt. A delayed one would take the events from the session's next user.
        if self.0.attempt_count > 1 && self.read_state(SessionState::has_pending_confirmations) {
            sleep(self.0.shared.options.session.reorder_delay).await;
        }
        self.0.shared.state.lock().session_users.entry(self.id()).or_default().task_count -= 1;
        // The drop starts another task if a confirmation remains, or another handle has submitted a command meanwhile.
        let registration = Arc::get_mut(&mut self.0).expect("the task has the only clone");
        (registration.is_background, registration.has_timed_out) = (false, has_timed_out);
    }

    pub fn id(&self) -> VatId {
        self.0.saved.credential.session
    }

    pub(crate) fn request_timeout(&self) -> Duration {
        self.0.shared.options.request_timeout
    }

    pub fn save(&self) -> SavedSession {
        self.0.saved
    }

    /// Returns the target of the token that opened the session.
    pub fn root(&self) -> Reference {
        self.bind_reference(ReceivedReference { slot: ROOT_SLOT, vat: self.0.saved.root_vat })
    }

    /// Makes a reference that this session received, in an event or before it was saved, callable.
    pub fn bind_reference(&self, received: ReceivedReference) -> Reference {
        Reference::new(self.clone(), received)
    }

    /// Submits the session's next command at once. Commands run in the order of these calls.
    pub fn submit_command(&self, command: Command) -> PendingReply {
        let (sender, receiver) = oneshot::channel();
        let result = self.update_table(|table, now| table.submit_command(self.id(), command, Some(sender), now));
        PendingReply::new(self.clone(), result.map(|_| receiver))
    }

    /// Frees slots. Later calls through their references are rejected.
    pub fn drop_slots(&self, slots: Vec<u64>) -> Result<(), ClientError> {
        self.update_table(|table, now| {
            let mut commands =
                slots.chunks(MAX_DROPPED_SLOT_COUNT).map(|slots| Command::Drop { slots: slots.to_vec() });
            commands.try_for_each(|command| table.submit_command(self.id(), command, None, now).map(drop))
        })
    }

    /// Submits `command` with the caller's own number, from 1 and without gaps. A repeat has no effect, in any
    /// process, so an application that records its commands before sending them can run each exactly once across its
    /// own crashes. The reply stays available to [`Self::wait_for_reply`] until [`Self::confirm_events`].
    pub fn submit_numbered_command(&self, sequence: u64, command: Command) -> Result<(), ClientError> {
        self.update_table(|table, now| table.submit_numbered_command(self.id(), sequence, command, now))
    }

    /// See [`SessionState::is_submitted`].
    pub fn is_submitted(&self, sequence: u64) -> bool {
        self.read_state(|state| state.is_submitted(sequence))
    }

    /// Waits for the reply to a numbered command. Fails with [`ClientError::OutcomeUnknown`] if that reply was confirmed,
    /// or the number has none.
    pub async fn wait_for_reply(&self, sequence: u64) -> Result<Event, ClientError> {
        let reason = match self.wait_for_answer(sequence).await? {
            CallAnswer::Reply(event) => return Ok(event),
            CallAnswer::NoReply => format!("command {sequence} has no reply: it is a drop or a fence, or was skipped"),
            CallAnswer::Confirmed => format!("the reply to command {sequence} was confirmed, and is no longer saved"),
        };
        Err(ClientError::OutcomeUnknown { reason })
    }

    /// Waits until command `sequence` has a reply, or is known never to get one.
    pub async fn wait_for_answer(&self, sequence: u64) -> Result<CallAnswer, ClientError> {
        let options = &self.0.shared.options.session;
        let mut delay =
            if sequence <= self.position().admitted_sequence { Duration::ZERO } else { options.resume_delay };
        // Another process can receive and confirm the reply at any time. The session's periodic `Resume` reveals that.
        let poll_shard = async {
            let mut queried_progress = None;
            loop {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                let progress = Some(self.read_state(|state| (state.position(), state.get_confirmable_event())));
                if std::mem::replace(&mut queried_progress, progress) != progress
                    && let Some(answer) = self.request_answer(sequence).await?
                {
                    return Ok(answer);
                }
                delay = (2 * delay).max(options.resume_delay).min(options.max_resume_delay);
            }
        };
        tokio::select! {
            biased;
            answer = self.wait_for_local_answer(sequence) => answer,
            answer = poll_shard => answer,
        }
    }

    /// Asks the shard for the answer to command `sequence`. Returns `None` if that is still to come.
    pub async fn query_answer(&self, sequence: u64) -> Result<Option<CallAnswer>, ClientError> {
        tokio::select! {
            biased;
            answer = self.wait_for_local_answer(sequence) => answer.map(Some),
            answer = self.request_answer(sequence) => answer,
        }
    }

    /// Waits until this client's copy of the session has the answer to command `sequence`, or the session ends.
    async fn wait_for_local_answer(&self, sequence: u64) -> Result<CallAnswer, ClientError> {
        let mut after_index = 0;
        self.wait_until(|state| find_answer(state, sequence, &mut after_index)).await
    }

    /// Must run beside [`Self::wait_for_local_answer`], since an ended session sends no query.
    async fn request_answer(&self, sequence: u64) -> Result<Option<CallAnswer>, ClientError> {
        let send_query =
            |query_id| self.update_table(|table, now| table.query_call(self.id(), sequence, query_id, now));
        let last_event = match self.run_query(|state| &mut state.query_waiters, send_query).await {
            CallState::Unanswered => return Ok(None),
            CallState::Replyless => return Ok(Some(CallAnswer::NoReply)),
            CallState::Answered { last_event } => last_event,
        };
        let mut after_index = 0;
        let mut find_result = |state: &SessionState<ReplySender>| {
            find_answer(state, sequence, &mut after_index)
                .or((last_event <= state.received_event()).then_some(CallAnswer::Confirmed))
        };
        // The reply to a tagged command advances `received_event` without a notification.
        loop {
            if let Ok(answer) =
                timeout(self.0.shared.options.session.probe_delay, self.wait_until(&mut find_result)).await
            {
                return answer.map(Some);
            }
        }
    }

    /// Repeats one query until its report arrives, which wakes no other waiter of the session.
    async fn run_query<R>(
        &self,
        get_waiters: fn(&mut State) -> &mut HashMap<u64, oneshot::Sender<R>>,
        send_query: impl Fn(u64),
    ) -> R {
        let (shared, (sender, mut receiver)) = (&self.0.shared, oneshot::channel());
        let query_id = self.update_table(|table, _| table.allocate_query_id());
        get_waiters(&mut shared.state.lock()).insert(query_id, sender);
        scopeguard::defer!(drop(get_waiters(&mut shared.state.lock()).remove(&query_id)));
        let mut delay = shared.options.session.probe_delay;
        loop {
            send_query(query_id);
            if let Ok(report) = timeout(delay, &mut receiver).await {
                return report.expect("only this function drops an unused sender");
            }
            delay = (2 * delay).min(shared.options.session.max_resume_delay);
        }
    }

    /// Waits until command `sequence` is committed, which is the only answer that [`Command::Drop`] has.
    pub async fn wait_for_admission(&self, sequence: u64) -> Result<(), ClientError> {
        self.request_position();
        self.wait_until(|state| state.position().filter(|position| position.admitted_sequence >= sequence).map(drop))
            .await
    }

    /// Returns up to `max_count` unconfirmed events after `after_index`: messages to the client's own objects, and
    /// replies to numbered commands and to calls made before the session was resumed.
    pub fn list_events(&self, after_index: u64, max_count: usize) -> Vec<Event> {
        self.read_state(|state| list_events(state, after_index, max_count))
    }

    /// As [`Self::list_events`], but waits until there is an event. From then on, the session keeps asking for events.
    pub async fn wait_for_events(&self, after_index: u64, max_count: usize) -> Result<Vec<Event>, ClientError> {
        if self.read_state(SessionState::can_start_listening) {
            self.set_listening(true);
        }
        let find_events = |state: &SessionState<ReplySender>| {
            let events = Some(list_events(state, after_index, max_count)).filter(|events| !events.is_empty());
            if state.is_superseded() { Some(Err(ClientError::SessionTakenOver)) } else { events.map(Ok) }
        };
        self.wait_until(find_events).await?
    }

    /// Lets the cluster discard the events through `last_index`. The confirmation travels with the next request.
    pub fn confirm_events(&self, last_index: u64) {
        self.update_table(|table, now| table.confirm_events(self.id(), last_index, now));
    }

    /// Lets the cluster discard the replies with the event `indexes`, although earlier events are unconfirmed. Only numbered
    /// commands need it. The indexes of messages, and those after the `last_event` of [`Self::position`], are ignored.
    pub async fn confirm_replies(&self, indexes: &BTreeSet<u64>) -> Result<(), ClientError> {
        self.update_table(|table, now| table.confirm_replies(self.id(), indexes, now));
        self.wait_for_shard(|state| !indexes.iter().any(|&index| state.is_confirming_reply(index))).await
    }

    /// Removes the replies that other clients had confirmed before the last [`Self::synchronize`], until none is among the
    /// first `max_count` events or `max_bytes` after `after_index`.
    pub async fn remove_confirmed_replies(
        &self,
        after_index: u64,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<(), ClientError> {
        let mut verified_index = after_index;
        loop {
            let indexes = self.read_state(|state| {
                let indexes = state.list_unverified_replies(after_index, max_count, max_bytes);
                Vec::from_iter(indexes.filter(|&index| index > verified_index).take(MAX_CONFIRMED_REPLY_COUNT))
            });
            if indexes.is_empty() {
                return Ok(());
            }
            verified_index = Box::pin(self.query_replies(indexes)).await?.last_index;
        }
    }

    /// Returns whether another client had confirmed the reply with the event `index` before the last [`Self::synchronize`].
    pub async fn is_reply_confirmed(&self, index: u64) -> Result<bool, ClientError> {
        Ok(index <= self.read_state(SessionState::last_possible_gap)
            && !Box::pin(self.query_replies(vec![index])).await?.confirmed_indexes.is_empty())
    }

    async fn query_replies(&self, indexes: Vec<u64>) -> Result<ReplyReport, ClientError> {
        let send_query =
            |query_id| self.update_table(|table, now| table.query_replies(self.id(), indexes.clone(), query_id, now));
        tokio::select! {
            biased;
            report = self.run_query(|state| &mut state.reply_query_waiters, send_query) => Ok(report),
            // This fails after `request_timeout`, or when the session ends.
            Err(error) = self.wait_for_shard(|_| false) => Err(error),
        }
    }

    /// Sends the confirmation now, directs the session's events to this client, and requests a new position.
    pub fn request_position(&self) {
        self.update_table(|table, now| table.resume_session(self.id(), now));
    }

    /// See [`SessionTable::set_listening`].
    pub fn set_listening(&self, is_listening: bool) {
        self.update_table(|table, now| table.set_listening(self.id(), is_listening, now));
    }

    /// Returns whether a full inbox keeps all events after `after_index` from arriving.
    pub fn is_blocked_after(&self, after_index: u64) -> bool {
        self.read_state(|state| state.is_inbox_full() && state.received_event() <= after_index)
    }

    /// Waits until [`SessionState::is_inbox_full`].
    pub async fn wait_for_full_inbox(&self) -> Result<(), ClientError> {
        self.wait_until(|state| state.is_inbox_full().then_some(())).await
    }

    /// See [`SessionState::measure_buffered_bytes`].
    pub fn measure_buffered_bytes(&self) -> usize {
        self.read_state(SessionState::measure_buffered_bytes)
    }

    /// Returns the window outside which ordinary calls are refused, while the cluster advises one. It does not apply to
    /// numbered commands, so their caller should apply it before it numbers a call.
    pub fn get_admission_window(&self) -> Option<AdmissionWindow> {
        self.update_table(|table, now| table.get_admission_window(self.id(), now))
    }

    /// Returns the account and the token of a session that has been resumed or synchronized.
    pub fn party(&self) -> Party {
        self.read_state(SessionState::party)
    }

    /// Returns the newest committed position that this client has heard of.
    pub fn position(&self) -> SessionPosition {
        self.read_state(|state| state.position().unwrap_or_default())
    }

    /// See [`SessionState::epoch`].
    pub fn epoch(&self) -> Option<u64> {
        self.read_state(SessionState::epoch)
    }

    /// Waits until every command that has been submitted so far is admitted, and will therefore run. The replies of dropped futures
    /// are discarded meanwhile, so they cannot fill the session. It fails after `request_timeout` without progress.
    pub async fn flush(&self) -> Result<(), ClientError> {
        let (epoch, last_assigned_sequence, last_sequence) =
            self.read_state(|state| (state.epoch(), state.last_assigned_sequence(), state.last_submitted_sequence()));
        let mut progress = (self.position().admitted_sequence, Instant::now());
        let mut delay = Duration::ZERO;
        while progress.0 < last_sequence {
            let options = &self.0.shared.options;
            if progress.1.elapsed() >= options.request_timeout {
                let cause = if self.is_submitted(progress.0 + 1) {
                    format!("unconfirmed events fill session {}", self.id())
                } else {
                    format!("command {} has not been submitted", progress.0 + 1)
                };
                let reason = format!(
                    "command {last_sequence} is not admitted after {:?} without progress: {cause}",
                    options.request_timeout
                );
                return Err(ClientError::Unavailable { reason });
            }
            sleep(delay).await;
            delay = (2 * delay).max(options.session.reorder_delay).min(options.session.probe_delay);
            self.refresh_position().await?;
            // In another epoch, the position has passed numbers that were skipped.
            let needs_epoch = progress.0 < last_assigned_sequence;
            let position = self.read_state(|state| state.position().filter(|_| !needs_epoch || state.epoch() == epoch));
            let admitted_sequence = position.ok_or(ClientError::SessionTakenOver)?.admitted_sequence;
            if admitted_sequence > progress.0 {
                progress = (admitted_sequence, Instant::now());
            }
        }
        Ok(())
    }

    /// Drops this handle once its calls are admitted and its confirmations are saved, so that the process can exit or another
    /// can resume the session. The replies of dropped futures stay saved as events. If those exceed what a nearly full disk permits,
    /// it fails as [`Self::flush`] does, and the remaining calls wait in the background.
    pub async fn detach(self) -> Result<(), ClientError> {
        if self.read_state(|state| state.last_assigned_sequence() > 0 || state.has_unadmitted_commands()) {
            self.update_table(|table, now| table.release_replies(self.id(), ReplySender::is_closed, now));
        }
        self.flush().await?;
        let confirm_events = async {
            // This fetches the events of early replies.
            self.refresh_position().await?;
            let received_event = self.read_state(SessionState::received_event);
            while !self.read_state(|state| state.is_confirmed_through(received_event)) {
                self.synchronize().await?;
            }
            Ok(())
        };
        // A successor handles the events that remain.
        confirm_events.await.or_else(|error| if error == ClientError::SessionTakenOver { Ok(()) } else { Err(error) })
    }

    /// Ends the session for good and frees its references. Unanswered calls get an unknown outcome. A client that another has
    /// superseded cannot close the session, unless it uses only numbered commands.
    pub async fn close(&self) -> Result<(), ClientError> {
        self.update_table(|table, now| table.close_session(self.id(), now));
        self.wait_for_shard(|state| matches!(state.end_error(), Some(ClientError::SessionEnded { .. }))).await
    }

    /// Waits until the shard has accepted the key, reported its current position and sent its saved events. Another
    /// client may have advanced the session since this one last heard of it.
    pub async fn synchronize(&self) -> Result<(), ClientError> {
        if self.read_state(|state| state.position().is_some()) {
            self.request_position();
        }
        self.wait_for_probe().await
    }

    /// As [`Self::synchronize`], and cheaper while the session's events come to this client. If they went to another, it
    /// takes a second round trip.
    pub async fn refresh_position(&self) -> Result<(), ClientError> {
        self.update_table(|table, now| table.probe_session(self.id(), now));
        self.wait_for_probe().await
    }

    /// Waits for the answer to the newest request for the position, and for the events that it reports.
    pub(super) async fn wait_for_probe(&self) -> Result<(), ClientError> {
        let probe_id = self.read_state(SessionState::sent_probe_id);
        self.wait_for_shard(|state| {
            state.answered_probe_id() >= probe_id && state.is_synchronized() && state.end_error().is_none()
        })
        .await
    }

    /// The timeout starts again whenever events have arrived meanwhile.
    async fn wait_for_shard(&self, is_reached: impl Fn(&SessionState<ReplySender>) -> bool) -> Result<(), ClientError> {
        let (shared, describe_shard) = (&self.0.shared, || format!("shard {}", self.id().shard()));
        loop {
            let received_event = self.read_state(SessionState::received_event);
            let future = self.wait_until(|state| is_reached(state).then_some(()));
            let answer = shared.wait_for_answer(shared.options.request_timeout, describe_shard, future).await;
            if answer.is_ok() || self.read_state(SessionState::received_event) == received_event {
                return answer?;
            }
        }
    }

    /// Waits until `find_result` has a result, or the session ends without one.
    async fn wait_until<R>(
        &self,
        mut find_result: impl FnMut(&SessionState<ReplySender>) -> Option<R>,
    ) -> Result<R, ClientError> {
        loop {
            let changed = self.0.changed.notified();
            let result =
                self.read_state(|state| find_result(state).map(Ok).or_else(|| state.end_error().cloned().map(Err)));
            match result {
                Some(result) => return result,
                None => changed.await,
            }
        }
    }

    fn read_state<R>(&self, read: impl FnOnce(&SessionState<ReplySender>) -> R) -> R {
        let state = self.0.shared.state.lock();
        read(state.endpoint.sessions().get_session(self.id()).expect("a registered session is in the table"))
    }

    fn update_table<R>(&self, update: impl FnOnce(&mut SessionTable<ReplySender>, Timestamp) -> R) -> R {
        self.0.shared.update_state(|state, now| update(state.endpoint.sessions_mut(), now))
    }
}

/// Searches the inbox after `after_index`, which it advances, so that repeated searches read each event once.
fn find_answer(state: &SessionState<ReplySender>, sequence: u64, after_index: &mut u64) -> Option<CallAnswer> {
    let is_reply =
        |event: &&Event| matches!(event.kind, EventKind::Reply { sequence: answered, .. } if answered == sequence);
    let reply = state.inbox().iter().rev().take_while(|event| event.index > *after_index).find(is_reply).cloned();
    *after_index = state.inbox().back().map_or(*after_index, |event| event.index);
    reply.map(CallAnswer::Reply).or(state.is_replyless(sequence).then_some(CallAnswer::NoReply))
}

fn list_events(state: &SessionState<ReplySender>, after_index: u64, max_count: usize) -> Vec<Event> {
    let start = state.inbox().partition_point(|event| event.index <= after_index);
    state.inbox().range(start..).take(max_count).cloned().collect()
}
