//! One session: holds its epoch, probes its shard, and passes replies from its [`Inbox`] to its [`CommandQueue`].

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kenvat_protocol::client::Party;
use kenvat_protocol::session::{
    CallState, ClaimAnswer, ClaimMode, ClientHandle, Command, Event, EventKind, MAX_CONFIRMED_REPLY_COUNT, ReplyReport,
    ReplylessSequences, SessionCredential, SessionRequest,
};
use kenvat_protocol::throttle::SessionAdvice;
use kenvat_protocol::{ShardId, Timestamp};

use super::commands::CommandQueue;
use super::inbox::Inbox;
use super::timers::Timer;
use super::{SessionEvent, SessionOptions};
use crate::ClientError;

/// The committed state of a session, as its shard last reported it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionPosition {
    pub admitted_sequence: u64,
    pub confirmed_event: u64,
    pub last_event: u64,
}

/// What the sessions of one table share.
pub(super) struct SessionContext<T> {
    pub options: SessionOptions,
    pub requests: VecDeque<(ShardId, SessionRequest)>,
    pub events: VecDeque<SessionEvent<T>>,
    pub last_request_id: u64,
    /// The shards whose connections are in the middle of a slow transfer, or have been since their last silence.
    pub slow_shards: BTreeSet<ShardId>,
}

impl<T> SessionContext<T> {
    pub fn allocate_request_id(&mut self) -> u64 {
        self.last_request_id += 1;
        self.last_request_id
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Access {
    Claiming {
        expected_epoch: u64,
    },
    /// An owner that has numbered a command itself is exclusive: it ends with its epoch. Any other becomes `Shared`.
    Owner {
        epoch: u64,
        is_exclusive: bool,
    },
    /// Requests have no epoch, so only numbered commands are allowed.
    Shared,
    Ended(ClientError),
}

/// A `Resume` that has not been answered.
#[derive(Clone, Copy)]
struct Probe {
    id: u64,
    /// The last command that was sent before it. The answer shows whether any up to here was lost.
    last_sequence: u64,
    /// The id and the `last_sequence` of the newest repeat. The earlier answer may only be late, and says nothing of later commands.
    repeat: (u64, u64),
    /// What had committed before it was sent. An answer below this shows that the shard has lost data.
    known_position: SessionPosition,
}

#[derive(Default)]
struct Probes {
    /// Answers to lower ids belong to an earlier attachment, which may have had another key, or to an earlier claim.
    first_id: u64,
    oldest_unanswered: Option<Probe>,
    sent_id: u64,
    answered_id: u64,
    /// The newest probe whose answer a caller awaits. Even an idle session repeats it.
    awaited_id: u64,
    /// The first probe with which an owner renews its epoch instead of a new claim. Later ones do so until one is answered.
    renewal_id: u64,
}

/// The client's side of a session. `T` tags a command so that its reply finds the caller.
pub struct SessionState<T> {
    credential: SessionCredential,
    access: Access,
    /// Whether the application has attached without a claim or has used numbered commands, and so expects other clients.
    pub(super) allows_sharing: bool,
    /// `None` until the shard has accepted `credential`.
    position: Option<SessionPosition>,
    replyless: ReplylessSequences,
    /// Is anonymous until a `Resume` has been answered.
    pub(super) party: Party,
    probes: Probes,
    commands: CommandQueue<T>,
    pub(super) inbox: Inbox,
    max_inbox_bytes: usize,
    /// Whether events may arrive although no command is pending.
    is_listening: bool,
    /// The last command whose admission no confirmation will precede.
    released_sequence: u64,
    /// The highest number that the application has given to a command in this client.
    pub(super) last_numbered_sequence: u64,
    /// When the next request is due, however many events arrive. The shard counts only requests as use.
    request_deadline: Timestamp,
    resume_delay: Duration,
    /// Until this time, calls outside the admission window are refused.
    pub(super) advice: SessionAdvice,
    pub(super) timer: Timer,
}

impl<T> SessionState<T> {
    pub(super) fn new(
        credential: SessionCredential,
        access: Access,
        position: Option<SessionPosition>,
        context: &SessionContext<T>,
    ) -> Self {
        Self {
            credential,
            access,
            allows_sharing: false,
            position,
            replyless: ReplylessSequences::default(),
            party: Party::ANONYMOUS,
            probes: Probes { first_id: context.last_request_id + 1, ..Probes::default() },
            commands: CommandQueue::new(&context.options),
            inbox: Inbox::default(),
            max_inbox_bytes: context.options.max_inbox_bytes,
            // A restored session may have calls in progress that this process did not make.
            is_listening: position.is_none(),
            released_sequence: 0,
            last_numbered_sequence: 0,
            request_deadline: Timestamp::MAX,
            resume_delay: context.options.resume_delay,
            advice: SessionAdvice::default(),
            timer: Timer::default(),
        }
    }

    pub fn credential(&self) -> SessionCredential {
        self.credential
    }

    /// Returns `None` while a restored session waits for its shard's first answer.
    pub fn position(&self) -> Option<SessionPosition> {
        self.position
    }

    /// Returns whether the shard has reported that command `sequence` will never have a reply.
    pub fn is_replyless(&self, sequence: u64) -> bool {
        self.replyless.contains(sequence)
    }

    pub fn party(&self) -> Party {
        self.party
    }

    /// Returns the epoch that this client holds, as far as it knows.
    pub fn epoch(&self) -> Option<u64> {
        if let Access::Owner { epoch, .. } = self.access { Some(epoch) } else { None }
    }

    fn exclusive_epoch(&self) -> Option<u64> {
        if let Access::Owner { epoch, is_exclusive: true } = self.access { Some(epoch) } else { None }
    }

    /// Returns the request that closes the session. A client that does not expect others needs its epoch for that, since
    /// it would otherwise delete the replies of its successor.
    pub(super) fn begin_close(&mut self, context: &mut SessionContext<T>) -> Option<SessionRequest> {
        if self.is_superseded() {
            self.handle_end(ClientError::SessionTakenOver, context);
            return None;
        }
        if let Access::Owner { is_exclusive, .. } = &mut self.access {
            *is_exclusive |= !self.allows_sharing;
        }
        Some(SessionRequest::Close { credential: self.credential, epoch: self.exclusive_epoch() })
    }

    /// Returns whether this client has lost its epoch before it made any call. It leaves the events to its successor, whose epoch a
    /// confirmation would end, until it uses a numbered command.
    pub fn is_superseded(&self) -> bool {
        self.access == Access::Shared && !self.allows_sharing
    }

    /// Returns [`ClientError::SessionEnded`] or [`ClientError::SessionTakenOver`] once this client sends nothing more.
    pub fn end_error(&self) -> Option<&ClientError> {
        if let Access::Ended(error) = &self.access { Some(error) } else { None }
    }

    /// Returns the number after the highest that is pending or admitted.
    pub fn next_sequence(&self) -> u64 {
        self.commands.last_sequence + 1
    }

    /// Returns the last command that this client has numbered itself in its epoch, or 0.
    pub fn last_assigned_sequence(&self) -> u64 {
        self.commands.last_assigned_sequence
    }

    /// Returns the highest number of a command that was submitted through this client, or 0.
    pub fn last_submitted_sequence(&self) -> u64 {
        self.commands.last_assigned_sequence.max(self.last_numbered_sequence)
    }

    /// Stops awaiting the admission of numbered commands that follow a number which this client has not submitted.
    pub(super) fn abandon_commands_after_gap(&mut self) {
        if !self.commands.contains(self.admitted_sequence() + 1) {
            self.last_numbered_sequence = 0;
        }
    }

    pub(super) fn admitted_sequence(&self) -> u64 {
        self.position.unwrap_or_default().admitted_sequence
    }

    /// Returns whether command `sequence` is known to be admitted, or this client has submitted it.
    pub fn is_submitted(&self, sequence: u64) -> bool {
        sequence <= self.admitted_sequence() || self.commands.contains(sequence)
    }

    pub fn pending_command_count(&self) -> usize {
        self.commands.len()
    }

    /// Returns whether a command that was submitted through this client is not known to be admitted, and still can be.
    pub fn has_unadmitted_commands(&self) -> bool {
        self.end_error().is_none() && self.last_submitted_sequence() > self.admitted_sequence()
    }

    /// Returns whether the shard may still keep an event that a caller has consumed, or has got as an early reply.
    pub fn has_pending_confirmations(&self) -> bool {
        self.end_error().is_none() && (!self.is_confirmed_through(u64::MAX) || self.commands.has_early_replies())
    }

    /// Returns whether the shard has deleted all events through `index` that have left the inbox.
    pub fn is_confirmed_through(&self, index: u64) -> bool {
        self.inbox.get_confirmable_event().min(index) <= self.position.unwrap_or_default().confirmed_event
            && self.inbox.consumed_replies.first().is_none_or(|&first_index| first_index > index)
    }

    /// Returns whether the confirmation of the single reply `index` awaits the shard's answer.
    pub fn is_confirming_reply(&self, index: u64) -> bool {
        self.inbox.consumed_replies.contains(&index)
    }

    /// Returns the messages and the replies to untagged commands, in order. The shard keeps them until
    /// [`super::SessionTable::confirm_events`].
    pub fn inbox(&self) -> &VecDeque<Event> {
        &self.inbox.events
    }

    /// Returns an index after which no single reply had been confirmed when the shard last reported its position.
    pub fn last_possible_gap(&self) -> u64 {
        self.inbox.last_possible_gap
    }

    /// Of the inbox's first `max_count` events after `after_index`, lists the indexes of the replies that another client may
    /// have confirmed before the shard last reported its position. It ends with the event at which their payloads and
    /// references reach `max_bytes`.
    pub fn list_unverified_replies(
        &self,
        after_index: u64,
        max_count: usize,
        max_bytes: usize,
    ) -> impl Iterator<Item = u64> {
        self.inbox.list_unverified_replies(after_index, max_count, max_bytes)
    }

    /// Returns the index through which all events have arrived and are not in the inbox.
    pub fn get_confirmable_event(&self) -> u64 {
        self.inbox.get_confirmable_event()
    }

    /// Returns the index through which all events have arrived.
    pub fn received_event(&self) -> u64 {
        self.inbox.received_event
    }

    /// Returns whether every event that the shard has reported has arrived, or as many as the inbox takes.
    pub fn is_synchronized(&self) -> bool {
        self.position.is_some_and(|position| self.inbox.received_event >= position.last_event) || self.is_inbox_full()
    }

    /// Returns whether later events stay at the shard because of [`SessionOptions::max_inbox_bytes`].
    pub fn is_inbox_full(&self) -> bool {
        self.inbox.size_bytes >= self.max_inbox_bytes
    }

    /// Returns the id of the newest request for the position.
    pub fn sent_probe_id(&self) -> u64 {
        self.probes.sent_id
    }

    /// [`Self::position`] includes all that had committed when the request with this id was sent.
    pub fn answered_probe_id(&self) -> u64 {
        self.probes.answered_id
    }

    /// Estimates the memory of the buffered commands and events, in time proportional to their count.
    pub fn measure_buffered_bytes(&self) -> usize {
        self.inbox.measure_bytes() + self.commands.measure_bytes()
    }

    pub(super) fn set_listening(&mut self, is_listening: bool) {
        self.is_listening = is_listening;
        if !is_listening {
            self.probes.awaited_id = 0;
        }
        if !self.is_waiting() {
            self.timer.deadline = Timestamp::MAX;
        }
    }

    /// Returns whether a wait for events needs [`super::SessionTable::set_listening`] to make requests. A superseded client must not
    /// take the events from its successor.
    pub fn can_start_listening(&self) -> bool {
        !self.is_listening && !self.is_superseded()
    }

    pub(super) fn is_waiting(&self) -> bool {
        self.end_error().is_none()
            && (self.is_listening
                || self.commands.len() > 0
                || !self.is_synchronized()
                || self.probes.answered_id < self.probes.awaited_id)
    }

    pub(super) fn await_sent_probe(&mut self) {
        self.probes.awaited_id = self.probes.sent_id;
    }

    pub(super) fn send_request(&self, request: SessionRequest, context: &mut SessionContext<T>) {
        context.requests.push_back((self.credential.session.shard(), request));
    }

    /// Prepares the next probe to make this client the owner. One that still is the owner keeps its epoch and its commands.
    pub(super) fn begin_claim(&mut self, context: &SessionContext<T>) {
        match self.access {
            Access::Owner { .. } => self.probes.renewal_id = context.last_request_id + 1,
            Access::Shared => {
                self.is_listening = true;
                self.expect_epoch(0, context);
            }
            Access::Ended(ClientError::SessionTakenOver) => {
                let (access, timer) = (Access::Claiming { expected_epoch: 0 }, std::mem::take(&mut self.timer));
                *self = Self { timer, ..Self::new(self.credential, access, None, context) };
            }
            Access::Claiming { .. } | Access::Ended(_) => {}
        }
    }

    /// A claim that no caller awaits would supersede a client that has resumed the session later.
    pub(super) fn cancel_claim(&mut self, context: &mut SessionContext<T>) {
        self.probes.renewal_id = 0;
        match self.access {
            Access::Claiming { .. } if self.position.is_some() => self.drop_epoch(context),
            Access::Claiming { .. } => self.handle_end(ClientError::SessionTakenOver, context),
            _ => {}
        }
    }

    fn drop_epoch(&mut self, context: &mut SessionContext<T>) {
        self.access = Access::Shared;
        self.is_listening &= self.allows_sharing;
        self.report_change(context);
    }

    fn expect_epoch(&mut self, expected_epoch: u64, context: &SessionContext<T>) {
        (self.access, self.probes.first_id) = (Access::Claiming { expected_epoch }, context.last_request_id + 1);
    }

    pub(super) fn handle_claim_answer(
        &mut self,
        request_id: u64,
        answer: ClaimAnswer,
        context: &mut SessionContext<T>,
    ) {
        if !matches!(self.access, Access::Claiming { .. }) || request_id < self.probes.first_id {
            return;
        }
        match answer {
            ClaimAnswer::Refused { epoch } => self.expect_epoch(epoch, context),
            ClaimAnswer::Granted(grant) => {
                self.access = Access::Owner { epoch: grant.epoch, is_exclusive: false };
                self.record_admission(grant.admitted_sequence, context);
                self.commands.reserve_sequence(grant.first_sequence);
            }
        }
        self.recover(context);
    }

    pub(super) fn handle_superseded(&mut self, epoch: u64, context: &mut SessionContext<T>) {
        if self.epoch() != Some(epoch) {
            return;
        }
        if self.exclusive_epoch().is_some() {
            self.handle_end(ClientError::SessionTakenOver, context);
        } else {
            self.drop_epoch(context);
        }
        if std::mem::take(&mut self.probes.renewal_id) > self.probes.answered_id {
            self.begin_claim(context);
        }
        if self.is_waiting() {
            self.recover(context);
            self.await_sent_probe();
        }
    }

    /// Numbers and submits `command`. This client must have an [epoch](Self::epoch).
    pub(super) fn submit_next_command(
        &mut self,
        command: Command,
        tag: Option<T>,
        now: Timestamp,
        context: &mut SessionContext<T>,
    ) -> u64 {
        if let Access::Owner { is_exclusive, .. } = &mut self.access {
            *is_exclusive = true;
        }
        let sequence = self.commands.assign_sequence();
        self.submit_command(sequence, command, tag, now, context);
        sequence
    }

    pub(super) fn submit_command(
        &mut self,
        sequence: u64,
        command: Command,
        tag: Option<T>,
        now: Timestamp,
        context: &mut SessionContext<T>,
    ) {
        if sequence <= self.admitted_sequence() {
            // Another process may have submitted it, and have had the events directed to itself.
            self.is_listening = true;
            return;
        }
        if let Command::Call { handles, .. } = &command {
            self.is_listening |= handles.iter().any(|handle| matches!(handle, ClientHandle::Own(_)));
        }
        (self.resume_delay, self.request_deadline) = (context.options.resume_delay, Timestamp::MAX);
        let send = create_sender(self.credential, self.epoch(), &mut self.inbox, &mut context.requests);
        self.commands.insert_command(sequence, command, tag, now, send);
    }

    /// Returns whether commands wait in this client for the admission of earlier ones.
    pub fn is_send_window_full(&self) -> bool {
        self.commands.is_window_full()
    }

    /// Keeps the send window from growing until `end_time`.
    pub(super) fn freeze_send_window(&mut self, end_time: Timestamp) {
        self.commands.window.freeze_end = end_time;
    }

    /// Applies `update`, and then sends the commands for which it has made room.
    #[inline]
    pub(super) fn apply_update(
        &mut self,
        now: Timestamp,
        context: &mut SessionContext<T>,
        update: impl FnOnce(&mut Self, &mut SessionContext<T>),
    ) {
        let admitted_sequence = self.admitted_sequence();
        self.commands.window.advance_time(now);
        update(self, context);
        let is_waiting = self.commands.last_sequence > self.admitted_sequence();
        self.advice.record_progress(self.admitted_sequence() > admitted_sequence, is_waiting, now);
        if self.commands.is_window_full() && self.commands.window.has_room() {
            let send = create_sender(self.credential, self.epoch(), &mut self.inbox, &mut context.requests);
            self.commands.send_successors(now, send);
        }
        // A reply reveals an admission only once the call has run, and the window must not hide a backlog of running calls.
        if self.probes.oldest_unanswered.is_none() && self.end_error().is_none() && self.commands.window.take_probe() {
            self.send_probe(false, context);
        }
        self.update_timer(now, &context.options);
    }

    /// Directs the pending replies whose tags `is_unused` selects to the inbox, where they stay unconfirmed. The pending commands
    /// are then admitted even if that fills the session.
    pub(super) fn release_commands(&mut self, is_unused: impl Fn(&T) -> bool, context: &mut SessionContext<T>) {
        self.is_listening |= self.commands.release_tags(self.admitted_sequence(), is_unused);
        self.released_sequence = self.last_submitted_sequence();
        self.send_release(context);
        self.send_resume(context);
        self.await_sent_probe();
    }

    fn send_release(&self, context: &mut SessionContext<T>) {
        if self.released_sequence > self.admitted_sequence() {
            let (credential, epoch, last_sequence) = (self.credential, self.epoch(), self.released_sequence);
            self.send_request(SessionRequest::Release { credential, epoch, last_sequence }, context);
        }
    }

    pub(super) fn confirm_events(&mut self, last_index: u64) {
        if !self.is_superseded() {
            self.inbox.confirm_events(last_index);
        }
    }

    /// Confirms those of `indexes` that are replies in the inbox. The shard judges those that it has reported and that have
    /// not arrived.
    pub(super) fn confirm_replies(&mut self, indexes: &BTreeSet<u64>, context: &mut SessionContext<T>) {
        if self.is_superseded() {
            return;
        }
        let missing_range = self.inbox.received_event + 1..=self.position.unwrap_or_default().last_event;
        let removed_indexes = self.inbox.remove_replies(indexes);
        self.inbox.consumed_replies.extend(removed_indexes);
        self.inbox.consumed_replies.extend(indexes.iter().filter(|index| missing_range.contains(index)));
        self.send_consumed_replies(context);
    }

    fn send_consumed_replies(&mut self, context: &mut SessionContext<T>) {
        let (credential, epoch, indexes) = (self.credential, self.epoch(), self.inbox.take_reply_confirmation());
        if !indexes.is_empty() {
            self.send_request(SessionRequest::ConfirmReplies { credential, epoch, indexes }, context);
        }
    }

    pub(super) fn handle_confirmed_replies(&mut self, indexes: &[u64], context: &mut SessionContext<T>) {
        // A reply that was missing at its confirmation may have arrived since.
        self.inbox.remove_replies(&indexes.iter().copied().collect());
        let removed_count = indexes.iter().filter(|index| self.inbox.consumed_replies.remove(index)).count();
        if removed_count > 0 && self.inbox.consumed_replies.len() >= MAX_CONFIRMED_REPLY_COUNT {
            self.send_consumed_replies(context);
        }
        self.report_change(context);
    }

    fn report_change(&self, context: &mut SessionContext<T>) {
        context.events.push_back(SessionEvent::Changed { session: self.credential.session });
    }

    /// Resumes after the shard's leader or the route to it has changed, when anything in flight may be lost.
    pub(super) fn recover(&mut self, context: &mut SessionContext<T>) {
        self.commands.reset_backoff(&context.options);
        self.resume_delay = context.options.resume_delay;
        self.probes.oldest_unanswered = None;
        self.send_resume(context);
    }

    pub(super) fn send_resume(&mut self, context: &mut SessionContext<T>) {
        self.send_consumed_replies(context);
        // Events that are still crossing a slow link must not be sent again.
        self.send_probe(!context.slow_shards.contains(&self.credential.session.shard()), context);
        if let Some(probe) = &mut self.probes.oldest_unanswered {
            probe.repeat = (self.probes.sent_id, self.commands.get_last_due_sequence());
        }
    }

    /// Requests the position, or first the epoch. Without `needs_events`, it requests events only if some are known to be
    /// missing. The answer reveals those that were lost.
    pub(super) fn send_probe(&mut self, needs_events: bool, context: &mut SessionContext<T>) {
        let (credential, id) = (self.credential, context.allocate_request_id());
        (self.probes.sent_id, self.request_deadline) = (id, Timestamp::MAX);
        if let Access::Claiming { expected_epoch } = self.access {
            let request =
                SessionRequest::Claim { credential, request_id: id, expected_epoch, mode: ClaimMode::Reserve };
            return self.send_request(request, context);
        }
        let needs_events = needs_events || (self.probes.oldest_unanswered.is_none() && !self.is_synchronized());
        // Keeping the oldest probe lets an answer count however slow the round trip is.
        let (last_sequence, known_position) =
            (self.commands.get_last_due_sequence(), self.position.unwrap_or_default());
        self.probes.oldest_unanswered.get_or_insert(Probe {
            id,
            last_sequence,
            repeat: (id, last_sequence),
            known_position,
        });
        let request = SessionRequest::Resume {
            credential,
            epoch: self.epoch(),
            probe_id: id,
            confirmed_event: self.inbox.take_confirmation(),
            received_event: if needs_events && !self.is_inbox_full() { self.inbox.received_event } else { u64::MAX },
            is_renewal: self.probes.renewal_id > self.probes.answered_id,
        };
        self.send_request(request, context);
    }

    pub(super) fn handle_timeout(&mut self, context: &mut SessionContext<T>) {
        if self.commands.is_window_full() && self.probes.oldest_unanswered.is_none() {
            // No reply has revealed an admission.
            self.send_consumed_replies(context);
            return self.send_probe(false, context);
        }
        self.resume_delay = (self.resume_delay * 2).min(context.options.max_resume_delay);
        self.send_resume(context);
    }

    pub(super) fn handle_resumed(
        &mut self,
        probe_id: u64,
        reported: SessionPosition,
        replyless: ReplylessSequences,
        now: Timestamp,
        context: &mut SessionContext<T>,
    ) {
        if self.position.is_none() && probe_id < self.probes.first_id {
            return;
        }
        let answered_probe = self.probes.oldest_unanswered.take_if(|probe| probe_id >= probe.id);
        if let Some(Probe { known_position: known, .. }) = answered_probe {
            if reported.admitted_sequence < known.admitted_sequence || reported.last_event < known.last_event {
                let reason = format!("its shard has lost data, and went back from {known:?} to {reported:?}");
                return self.handle_end(ClientError::SessionEnded { reason }, context);
            }
            self.inbox.sent_confirmation = reported.confirmed_event;
        }
        let get_end = |sequences: &ReplylessSequences| sequences.runs().last().map(|run| *run.end());
        let has_new_runs = get_end(&replyless) > get_end(&self.replyless);
        if has_new_runs {
            self.replyless = replyless;
        }
        let previous_position = self.position;
        let position = self.position.get_or_insert_default();
        position.last_event = position.last_event.max(reported.last_event);
        position.confirmed_event = position.confirmed_event.max(reported.confirmed_event);
        self.record_admission(reported.admitted_sequence, context);
        // The shard no longer has the events that another user of the session has confirmed.
        self.inbox.confirm_events(reported.confirmed_event);
        self.inbox.received_event = self.inbox.received_event.max(reported.confirmed_event);
        self.deliver_reordered_events(context);
        if has_new_runs || self.position != previous_position || probe_id > self.probes.answered_id {
            self.probes.answered_id = self.probes.answered_id.max(probe_id);
            self.report_change(context);
        }

        let is_gap_report = probe_id == 0;
        let get_due_sequence =
            |probe: Probe| if probe_id >= probe.repeat.0 { probe.repeat.1 } else { probe.last_sequence };
        if is_gap_report || answered_probe.is_some_and(|probe| reported.admitted_sequence < get_due_sequence(probe)) {
            self.resend_commands(reported.admitted_sequence, now, context);
        }
    }

    fn resend_commands(&mut self, reported_sequence: u64, now: Timestamp, context: &mut SessionContext<T>) {
        if reported_sequence < self.admitted_sequence() {
            return;
        }
        if now < self.commands.next_resend_time {
            return self.timer.limit_deadline(self.commands.next_resend_time);
        }
        self.send_release(context);
        let send = create_sender(self.credential, self.epoch(), &mut self.inbox, &mut context.requests);
        self.commands.resend_commands(reported_sequence, now, &context.options, send);
    }

    pub(super) fn handle_call_report(&mut self, query_id: u64, state: CallState, context: &mut SessionContext<T>) {
        if let (Some(position), CallState::Answered { last_event }) = (&mut self.position, state) {
            position.last_event = position.last_event.max(last_event);
        }
        context.events.push_back(SessionEvent::CallReported { query_id, state });
    }

    pub(super) fn handle_reply_report(&mut self, query_id: u64, report: ReplyReport, context: &mut SessionContext<T>) {
        self.inbox.remove_replies(&report.confirmed_indexes.iter().copied().collect());
        context.events.push_back(SessionEvent::RepliesReported { query_id, report });
    }

    pub(super) fn handle_event(&mut self, event: Event, context: &mut SessionContext<T>) {
        if event.index <= self.inbox.received_event {
            return;
        }
        if let Some(position) = &mut self.position {
            position.last_event = position.last_event.max(event.index);
        }
        if self.is_inbox_full() {
            return;
        }
        if self.position.is_some() && event.index == self.inbox.received_event + 1 {
            self.deliver_event(event, context);
            self.deliver_reordered_events(context);
        } else {
            self.inbox.insert_reordered_event(event);
        }
    }

    pub(super) fn handle_skipped_events(&mut self, indexes: RangeInclusive<u64>, context: &mut SessionContext<T>) {
        self.inbox.insert_skipped_range(indexes);
        if self.position.is_some() {
            self.deliver_reordered_events(context);
        }
    }

    /// Answers a tagged command with a reply that has no event yet. `reply` has index 0.
    pub(super) fn handle_early_reply(&mut self, reply: Event, after_event: u64, context: &mut SessionContext<T>) {
        if let EventKind::Reply { sequence, .. } = reply.kind
            && after_event <= self.inbox.received_event
            && let Some(tag) = self.commands.take_tag_for_early_reply(sequence)
        {
            context.events.push_back(SessionEvent::Reply { tag, event: reply });
        }
    }

    pub(super) fn handle_end(&mut self, error: ClientError, context: &mut SessionContext<T>) {
        let create_event = |tag| SessionEvent::Unanswered { tag, reason: error.to_string() };
        context.events.extend(self.commands.take_tags().map(create_event));
        self.report_change(context);
        self.inbox.discard_reordered_events();
        self.access = Access::Ended(error);
    }

    /// Brings the timer forward to the next `Resume` that the state calls for.
    pub(super) fn update_timer(&mut self, now: Timestamp, options: &SessionOptions) {
        if self.end_error().is_some() {
            self.timer.deadline = Timestamp::MAX;
            return;
        }
        let has_confirmation = self.inbox.get_confirmable_event() > self.inbox.sent_confirmation;
        let is_probing = self.probes.oldest_unanswered.is_some() || matches!(self.access, Access::Claiming { .. });
        let is_waiting = self.is_waiting();
        let mut delay = if is_waiting { self.resume_delay } else { options.keepalive_interval };
        self.request_deadline = if has_confirmation || !self.inbox.consumed_replies.is_empty() {
            self.request_deadline.min(now + options.confirmation_delay)
        } else if is_waiting {
            self.request_deadline.min(now + options.max_resume_delay.max(delay))
        } else {
            Timestamp::MAX
        };
        if (!self.is_synchronized() && !is_probing) || (has_confirmation && self.inbox.is_confirmation_urgent()) {
            delay = options.reorder_delay;
        }
        if self.commands.is_window_full() && !is_probing {
            delay = delay.min((self.commands.next_resend_time - now).max(options.reorder_delay));
        }
        self.timer.limit_deadline(self.request_deadline.min(now + delay));
    }

    /// Records that commands through `sequence` are committed.
    fn record_admission(&mut self, sequence: u64, context: &SessionContext<T>) {
        if let Some(position) = self.position.as_mut().filter(|position| sequence > position.admitted_sequence) {
            let first_sequence = std::mem::replace(&mut position.admitted_sequence, sequence) + 1;
            self.is_listening |= self.commands.record_admission(first_sequence..=sequence, &context.options);
        }
    }

    fn deliver_reordered_events(&mut self, context: &mut SessionContext<T>) {
        let previous_event = self.inbox.received_event;
        while let Some(event) = self.inbox.take_next_event().filter(|_| !self.is_inbox_full()) {
            self.deliver_event(event, context);
        }
        if self.is_inbox_full() {
            self.inbox.discard_reordered_events();
        }
        if self.inbox.received_event > previous_event {
            self.report_change(context);
        }
    }

    fn deliver_event(&mut self, event: Event, context: &mut SessionContext<T>) {
        let admitted_sequence = self.admitted_sequence();
        // Other events must not postpone the `Resume` that would reveal a lost command.
        let is_progress = self.commands.last_sequence <= admitted_sequence
            || matches!(event.kind, EventKind::Reply { sequence, .. } if sequence > admitted_sequence);
        if is_progress && !self.inbox.is_confirmation_urgent() {
            self.resume_delay = context.options.resume_delay;
            self.timer.deadline = Timestamp::MAX;
        }
        if let EventKind::Reply { sequence, .. } = event.kind {
            let pending = self.commands.take_answered_command(sequence);
            self.record_admission(sequence, context);
            if let Some(pending) = pending {
                if self.inbox.consume_reply(&event) {
                    self.send_consumed_replies(context);
                }
                return context.events.extend(pending.tag.map(|tag| SessionEvent::Reply { tag, event }));
            }
        }
        self.inbox.push_event(event);
        self.report_change(context);
    }
}

/// Returns a function that submits a command together with the confirmation of `inbox`.
fn create_sender(
    credential: SessionCredential,
    epoch: Option<u64>,
    inbox: &mut Inbox,
    requests: &mut VecDeque<(ShardId, SessionRequest)>,
) -> impl FnMut(u64, Command) {
    move |sequence, command| {
        let confirmed_event = inbox.take_confirmation();
        let request = SessionRequest::Submit { credential, epoch, sequence, confirmed_event, command };
        requests.push_back((credential.session.shard(), request));
    }
}
