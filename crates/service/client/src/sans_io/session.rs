//! One session: numbers commands, resends those that were lost, and puts events in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kenvat_protocol::client::Party;
use kenvat_protocol::session::{
    CallState, ClientHandle, Command, Event, EventKind, MAX_CONFIRMED_REPLY_COUNT, MAX_FENCED_SEQUENCE_COUNT,
    ReplyReport, ReplylessSequences, SESSION_IDLE_TIMEOUT, SessionCredential, SessionRequest,
};
use kenvat_protocol::throttle::SessionAdvice;
use kenvat_protocol::{ShardId, Timestamp};
use rand::Rng;
use rand::rngs::SmallRng;

use super::SessionEvent;
use super::timers::Timer;

/// Events that arrive ahead of a gap are kept up to this count. Later ones are requested again.
const MAX_REORDERED_EVENT_COUNT: usize = 65_536;
/// Beyond this size, events are confirmed without waiting for a command to carry the confirmation.
const MAX_UNCONFIRMED_BYTES: usize = 256 << 10;
const EVENT_OVERHEAD_BYTES: usize = 64;
/// Limits the rate of resends, however often a caller asks for the position or repeats a command.
const RESEND_TIME_PER_BYTE: Duration = Duration::from_nanos(16);
/// A resend starts with this many commands, and doubles them each time all have been admitted. A shard that pauses a session
/// would otherwise have to discard its whole backlog again and again.
const MIN_RESEND_COUNT: usize = 4096;
/// A repeat of a larger pending command leaves its resend to the timers.
const MAX_IMMEDIATE_RESEND_BYTES: usize = 16 << 10;
/// The shard is asked about this many awaited commands at a time.
const MAX_QUERIED_CALL_COUNT: usize = 1024;
/// A restored session skips the numbers of earlier processes with two fences, the first of which takes this many. If it is
/// released before it has sent the second, its commands take numbers between the two, which every successor skips.
const FIRST_FENCE_SEQUENCE_COUNT: u64 = MAX_FENCED_SEQUENCE_COUNT / 4 * 3;
/// The second fence takes a random count in this range. A process that has read the same position sends the same first
/// fence, so only the number of the second shows whose fence the shard has admitted.
const SECOND_FENCE_SEQUENCE_COUNTS: RangeInclusive<u64> =
    MAX_FENCED_SEQUENCE_COUNT / 4 + 2..=MAX_FENCED_SEQUENCE_COUNT / 2;

#[derive(Clone, Debug)]
pub struct SessionOptions {
    /// How long a shard with waiting sessions may be silent before one of them probes it.
    pub probe_delay: Duration,
    /// The interval between unanswered probes of a shard, and the first between resends of the same commands.
    pub retry_interval: Duration,
    /// How long a waiting session may make no progress before it resumes. It doubles while the session waits.
    pub resume_delay: Duration,
    pub max_resume_delay: Duration,
    /// How long a missing event may still arrive by itself.
    pub reorder_delay: Duration,
    /// How long a confirmation waits for a command to carry it.
    pub confirmation_delay: Duration,
    /// How often an idle session resumes so that it does not expire.
    pub keepalive_interval: Duration,
    /// While the inbox takes this much memory, later events stay at the shard until some are confirmed.
    pub max_inbox_bytes: usize,
    /// Whether a session that is no longer used still delivers its confirmations. A cache turns it off to free the inbox at once.
    pub confirms_after_release: bool,
}

impl Default for SessionOptions {
    fn default() -> Self {
        Self {
            probe_delay: Duration::from_millis(300),
            retry_interval: Duration::from_millis(100),
            resume_delay: Duration::from_millis(600),
            max_resume_delay: Duration::from_secs(20),
            reorder_delay: Duration::from_millis(20),
            confirmation_delay: Duration::from_secs(3),
            keepalive_interval: SESSION_IDLE_TIMEOUT / 100,
            max_inbox_bytes: usize::MAX,
            confirms_after_release: true,
        }
    }
}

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
    pub random: SmallRng,
}

impl<T> SessionContext<T> {
    pub fn allocate_request_id(&mut self) -> u64 {
        self.last_request_id += 1;
        self.last_request_id
    }
}

struct PendingCommand<T> {
    command: Command,
    /// `None` sends the reply to the inbox.
    tag: Option<T>,
    /// Whether the tag has gone with an early reply. The command stays until the event of that reply arrives.
    is_answered: bool,
}

impl<T> PendingCommand<T> {
    /// Returns whether the command stays pending after its admission, until the event of its reply arrives.
    fn expects_event(&self) -> bool {
        self.tag.is_some() || self.is_answered
    }
}

/// A `Resume` that has not been answered.
#[derive(Clone, Copy)]
struct Probe {
    id: u64,
    /// The last command that was sent before it. The answer shows whether any up to here was lost.
    last_sequence: u64,
    /// What had committed before it was sent. An answer below this shows that the shard has lost data.
    known_position: SessionPosition,
}

/// The client's side of a session. `T` tags a command so that its reply finds the caller.
pub struct SessionState<T> {
    credential: SessionCredential,
    /// `None` until the shard has accepted `credential`.
    position: Option<SessionPosition>,
    /// From the report with the highest admitted sequence, which is `reported_sequence`.
    replyless: ReplylessSequences,
    reported_sequence: u64,
    /// Is anonymous until a `Resume` has been answered.
    pub(super) party: Party,
    /// Answers to lower probe ids belong to an earlier attachment, which may have had another key.
    first_probe_id: u64,
    probe: Option<Probe>,
    sent_probe_id: u64,
    answered_probe_id: u64,
    /// The newest probe whose answer a caller awaits. Even an idle session repeats it.
    awaited_probe_id: u64,
    end_reason: Option<String>,
    last_sequence: u64,
    /// The last command that this client has numbered itself.
    last_assigned_sequence: u64,
    /// Pending commands after this one wait for a predecessor.
    sent_sequence: u64,
    /// Whether commands that an earlier process numbered may still reach the shard.
    needs_fence: bool,
    /// The [`Command::Fence`] that awaits its admission. No later command is sent meanwhile, because a successor of
    /// this process would choose the same fence and the same numbers after it.
    fence_sequence: Option<u64>,
    /// The lowest number that a second fence can have after the latest first fence, in this process or another.
    min_second_fence_sequence: u64,
    /// The last released command, while the fences that follow it wait for its admission. They would otherwise skip it.
    released_sequence: Option<u64>,
    pending_commands: BTreeMap<u64, PendingCommand<T>>,
    received_event: u64,
    reordered_events: BTreeMap<u64, Event>,
    /// The last index of each range of confirmed events that has arrived ahead of a gap, by its first.
    skipped_ranges: BTreeMap<u64, u64>,
    /// The last event in the shard's first answer. No event through it answers a tagged command.
    initial_last_event: u64,
    /// Whether a later event was skipped since the last `Resumed`, because another process had confirmed it.
    has_missed_events: bool,
    /// The admitted commands that another process may have skipped, or whose replies it may have confirmed, until
    /// the shard has reported their state. Each has the last event that can be its reply, or `u64::MAX` if that is unknown.
    queried_sequences: BTreeMap<u64, u64>,
    /// The later ones of `queried_sequences` wait until all earlier ones are reported.
    last_queried_sequence: u64,
    /// The id of the queries since the last addition to `queried_sequences`.
    call_query_id: u64,
    /// The inbox's replies through this index may have been confirmed through another client.
    pub(super) last_possible_gap: u64,
    inbox: VecDeque<Event>,
    inbox_bytes: usize,
    max_inbox_bytes: usize,
    /// The highest confirmation that has been sent.
    sent_confirmation: u64,
    unconfirmed_bytes: usize,
    /// The replies behind the inbox's first event that the shard may delete, and is not known to have deleted. A handler
    /// that makes a call for each event would otherwise fill the session with them.
    consumed_replies: BTreeSet<u64>,
    /// The size of those that no request has confirmed yet.
    consumed_bytes: usize,
    /// Whether events may arrive although no command is pending.
    is_listening: bool,
    resume_delay: Duration,
    resend_delay: Duration,
    /// One loss is reported once for each later command, so resends are suppressed until this time.
    next_resend_time: Timestamp,
    /// When the last resend has had its [`RESEND_TIME_PER_BYTE`]. A recovery does not reset it.
    resend_end_time: Timestamp,
    /// The number of commands in the last resend, if that has left out later ones. Otherwise 0.
    partial_resend_count: usize,
    /// Until this time, calls outside the admission window are refused.
    pub(super) advice: SessionAdvice,
    pub(super) timer: Timer,
}

fn measure_event(event: &Event) -> usize {
    size_of::<Event>() + event.payload.len() + size_of_val(&*event.references)
}

fn is_reply(event: &Event) -> bool {
    matches!(event.kind, EventKind::Reply { .. })
}

impl<T> SessionState<T> {
    pub(super) fn new(
        credential: SessionCredential,
        position: Option<SessionPosition>,
        context: &SessionContext<T>,
    ) -> Self {
        Self {
            credential,
            position,
            replyless: ReplylessSequences::default(),
            reported_sequence: 0,
            party: Party::ANONYMOUS,
            first_probe_id: context.last_request_id + 1,
            probe: None,
            sent_probe_id: 0,
            answered_probe_id: 0,
            awaited_probe_id: 0,
            end_reason: None,
            last_sequence: 0,
            last_assigned_sequence: 0,
            sent_sequence: 0,
            needs_fence: position.is_none(),
            fence_sequence: None,
            min_second_fence_sequence: 0,
            released_sequence: None,
            pending_commands: BTreeMap::new(),
            received_event: 0,
            reordered_events: BTreeMap::new(),
            skipped_ranges: BTreeMap::new(),
            initial_last_event: 0,
            has_missed_events: false,
            queried_sequences: BTreeMap::new(),
            last_queried_sequence: 0,
            call_query_id: 0,
            last_possible_gap: 0,
            inbox: VecDeque::new(),
            inbox_bytes: 0,
            max_inbox_bytes: context.options.max_inbox_bytes,
            sent_confirmation: 0,
            unconfirmed_bytes: 0,
            consumed_replies: BTreeSet::new(),
            consumed_bytes: 0,
            // A restored session may have calls in progress that this process did not make.
            is_listening: position.is_none(),
            resume_delay: context.options.resume_delay,
            resend_delay: context.options.retry_interval,
            next_resend_time: Timestamp::ZERO,
            resend_end_time: Timestamp::ZERO,
            partial_resend_count: 0,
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

    pub fn end_reason(&self) -> Option<&str> {
        self.end_reason.as_deref()
    }

    pub fn next_sequence(&self) -> u64 {
        self.last_sequence + 1
    }

    /// Returns whether command `sequence` is known to be admitted, or this client has submitted it.
    pub fn is_submitted(&self, sequence: u64) -> bool {
        sequence <= self.position.unwrap_or_default().admitted_sequence || self.pending_commands.contains_key(&sequence)
    }

    pub fn pending_command_count(&self) -> usize {
        self.pending_commands.len()
    }

    /// Returns whether a command that this client has numbered is not known to be admitted, and still can be.
    pub fn has_unadmitted_commands(&self) -> bool {
        self.end_reason.is_none() && self.last_assigned_sequence > self.position.unwrap_or_default().admitted_sequence
    }

    /// Returns whether the shard may still keep an event that a caller has consumed, or has got as an early reply.
    pub fn has_pending_confirmations(&self) -> bool {
        self.end_reason.is_none()
            && (self.get_confirmable_event() > self.position.unwrap_or_default().confirmed_event
                || !self.consumed_replies.is_empty()
                || self.pending_commands.values().any(|pending| pending.is_answered))
    }

    /// Returns the messages and the replies to untagged commands, in order. The shard keeps them until
    /// [`super::SessionTable::confirm_events`].
    pub fn inbox(&self) -> &VecDeque<Event> {
        &self.inbox
    }

    /// Returns an index after which no single reply had been confirmed when the shard last reported its position.
    pub fn last_possible_gap(&self) -> u64 {
        self.last_possible_gap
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
        let events = self.inbox.range(self.inbox.partition_point(|event| event.index <= after_index)..);
        let mut size_bytes = 0;
        let events = events.take(max_count).take_while(move |event| {
            let is_within_limit = size_bytes < max_bytes;
            size_bytes += measure_event(event) - size_of::<Event>();
            is_within_limit && event.index <= self.last_possible_gap
        });
        events.filter(|event| is_reply(event)).map(|event| event.index)
    }

    /// Returns the index through which all events have arrived.
    pub fn received_event(&self) -> u64 {
        self.received_event
    }

    /// Returns whether every event that the shard has reported has arrived, or as many as the inbox takes.
    pub fn is_synchronized(&self) -> bool {
        self.position.is_some_and(|position| self.received_event >= position.last_event) || self.is_inbox_full()
    }

    /// Returns whether later events stay at the shard because of [`SessionOptions::max_inbox_bytes`].
    pub fn is_inbox_full(&self) -> bool {
        self.inbox_bytes >= self.max_inbox_bytes
    }

    /// Returns the id of the newest request for the position.
    pub fn sent_probe_id(&self) -> u64 {
        self.sent_probe_id
    }

    /// [`Self::position`] includes all that had committed when the request with this id was sent.
    pub fn answered_probe_id(&self) -> u64 {
        self.answered_probe_id
    }

    /// Estimates the memory of the buffered commands and events, in time proportional to their count.
    pub fn measure_buffered_bytes(&self) -> usize {
        let event_sizes = self.reordered_events.values().map(measure_event);
        let command_sizes =
            self.pending_commands.values().map(|pending| size_of_val(pending) + pending.command.get_heap_bytes());
        self.inbox_bytes
            + self.consumed_replies.len() * size_of::<u64>()
            + event_sizes.chain(command_sizes).sum::<usize>()
    }

    pub(super) fn set_listening(&mut self, is_listening: bool) {
        self.is_listening = is_listening;
        if !is_listening {
            self.awaited_probe_id = 0;
        }
        if !self.is_waiting() {
            self.timer.deadline = Timestamp::MAX;
        }
    }

    pub(super) fn is_waiting(&self) -> bool {
        self.end_reason.is_none()
            && (self.is_listening
                || !self.pending_commands.is_empty()
                || !self.is_synchronized()
                || self.answered_probe_id < self.awaited_probe_id)
    }

    pub(super) fn await_sent_probe(&mut self) {
        self.awaited_probe_id = self.sent_probe_id;
    }

    /// Returns whether the fence that is due would skip numbered commands of this process.
    pub(super) fn is_fence_blocked(&self) -> bool {
        let admitted_sequence = self.position.unwrap_or_default().admitted_sequence;
        self.needs_fence && self.last_sequence > admitted_sequence.max(self.last_assigned_sequence)
    }

    /// Another process may have used the session even while commands of this client are unadmitted, as in a full session.
    /// Fences that are still unsent precede the next command already.
    pub(super) fn require_fence(&mut self) {
        self.needs_fence |= self.released_sequence.is_none() && self.find_second_fence().is_none();
    }

    /// Numbers and submits `command`. A restored session first skips every number that an earlier process may have used:
    /// a delayed command with the same number would run instead of this one, and its reply would be taken for this one's.
    pub(super) fn submit_next_command(
        &mut self,
        command: Command,
        tag: Option<T>,
        context: &mut SessionContext<T>,
    ) -> u64 {
        if std::mem::take(&mut self.needs_fence) {
            let fence_sequence = self.last_sequence + FIRST_FENCE_SEQUENCE_COUNT;
            self.released_sequence = self.has_unadmitted_commands().then_some(self.last_sequence);
            self.submit_command(fence_sequence, Command::Fence, None, context);
            if self.released_sequence.is_none() {
                self.await_first_fence(fence_sequence);
            } else if self.fence_sequence.is_none() {
                // A successor reads at least this position. A lower fence may be the first of a predecessor.
                let admitted_sequence = self.position.unwrap_or_default().admitted_sequence;
                self.min_second_fence_sequence =
                    admitted_sequence + FIRST_FENCE_SEQUENCE_COUNT + SECOND_FENCE_SEQUENCE_COUNTS.start();
            }
            let second_fence = fence_sequence + context.random.random_range(SECOND_FENCE_SEQUENCE_COUNTS);
            self.submit_command(second_fence, Command::Fence, None, context);
            self.send_resume(context);
        }
        self.last_assigned_sequence = self.next_sequence();
        self.submit_command(self.last_assigned_sequence, command, tag, context);
        self.last_assigned_sequence
    }

    /// Directs the pending replies to the inbox, where they stay unconfirmed, and withdraws the fences that were never sent.
    pub(super) fn release_commands(&mut self, context: &mut SessionContext<T>) {
        self.pending_commands.values_mut().for_each(|pending| self.is_listening |= pending.tag.take().is_some());
        let admitted_sequence = self.position.unwrap_or_default().admitted_sequence;
        self.pending_commands.retain(|&sequence, pending| sequence > admitted_sequence || pending.expects_event());
        self.unblock_first_fence();
        if let Some(released_sequence) = self.released_sequence.take() {
            // A successor skips the numbers that directly follow the released commands, but may use those after a further fence.
            self.withdraw_fences(released_sequence, 2);
            self.sent_sequence = self.sent_sequence.min(released_sequence);
            self.send_successors(context);
        } else if let Some(first_fence) = self.find_second_fence().and(self.fence_sequence) {
            self.withdraw_fences(first_fence, 1);
        }
        self.send_resume(context);
        self.await_sent_probe();
    }

    /// Removes the `fence_count` unsent fences that follow `previous_sequence`, and renumbers the commands after them.
    fn withdraw_fences(&mut self, previous_sequence: u64, fence_count: usize) {
        let mut later_commands = self.pending_commands.split_off(&(previous_sequence + 1)).into_iter();
        let last_fence = later_commands.nth(fence_count - 1).map_or(previous_sequence, |(sequence, _)| sequence);
        let skipped_count = last_fence - previous_sequence;
        self.pending_commands.extend(later_commands.map(|(sequence, pending)| (sequence - skipped_count, pending)));
        self.last_sequence -= skipped_count;
        self.last_assigned_sequence -= skipped_count;
        self.sent_sequence = self.sent_sequence.min(self.last_sequence);
        // Another released client may use the numbers after these.
        self.needs_fence = true;
    }

    /// If `released_sequence` is admitted, lets the fence that follows it be sent and returns true.
    fn unblock_first_fence(&mut self) -> bool {
        let admitted_sequence = self.position.unwrap_or_default().admitted_sequence;
        let Some(sequence) = self.released_sequence.take_if(|sequence| *sequence <= admitted_sequence) else {
            return false;
        };
        self.await_first_fence(sequence + FIRST_FENCE_SEQUENCE_COUNT);
        true
    }

    fn await_first_fence(&mut self, sequence: u64) {
        self.fence_sequence = Some(sequence);
        self.min_second_fence_sequence = sequence + SECOND_FENCE_SEQUENCE_COUNTS.start();
    }

    /// Returns the command whose admission all later commands wait for before they are sent.
    fn get_blocking_sequence(&self) -> Option<u64> {
        self.fence_sequence.or(self.released_sequence)
    }

    /// Returns the number of the fence that waits for the admission of the first.
    fn find_second_fence(&self) -> Option<u64> {
        let first_fence = self.fence_sequence?;
        let (&sequence, _) = self.pending_commands.range(first_fence + 1..).next()?;
        // Only a fence follows a gap.
        (sequence > first_fence + 1).then_some(sequence)
    }

    pub(super) fn submit_command(
        &mut self,
        sequence: u64,
        command: Command,
        tag: Option<T>,
        context: &mut SessionContext<T>,
    ) {
        if self.position.is_some_and(|position| sequence <= position.admitted_sequence) {
            // Another process may have submitted it, and have had the events directed to itself.
            self.is_listening = true;
            return;
        }
        if let Command::Call { handles, .. } = &command {
            self.is_listening |= handles.iter().any(|handle| matches!(handle, ClientHandle::Own(_)));
        }
        self.last_sequence = self.last_sequence.max(sequence);
        self.resume_delay = context.options.resume_delay;
        // The shard discards a command that follows a gap, and a resend takes `retry_interval`. So a command that has
        // overtaken its predecessor waits for it, unless it is alone: then another client probably sent the predecessor.
        let is_due =
            sequence <= self.sent_sequence + 1 || self.pending_commands.is_empty() || command == Command::Fence;
        let pending_count = self.pending_commands.len();
        let command = self
            .pending_commands
            .entry(sequence)
            .or_insert(PendingCommand { command, tag, is_answered: false })
            .command
            .clone();
        if self.pending_commands.len() == pending_count {
            if command.get_heap_bytes() <= MAX_IMMEDIATE_RESEND_BYTES {
                self.send_command(sequence, command, context);
            }
        } else if is_due {
            self.send_command(sequence, command, context);
            self.sent_sequence = sequence;
            self.send_successors(context);
        }
    }

    fn send_successors(&mut self, context: &mut SessionContext<T>) {
        while self.sent_sequence < self.last_sequence
            && let Some(pending) = self.pending_commands.get(&(self.sent_sequence + 1))
        {
            self.sent_sequence += 1;
            self.send_command(self.sent_sequence, pending.command.clone(), context);
        }
    }

    fn send_command(&mut self, sequence: u64, command: Command, context: &mut SessionContext<T>) {
        if self.get_blocking_sequence().is_some() {
            return;
        }
        let confirmed_event = self.take_confirmation();
        let request = SessionRequest::Submit { credential: self.credential, sequence, confirmed_event, command };
        context.requests.push_back((self.credential.session.shard(), request));
    }

    pub(super) fn confirm_events(&mut self, last_index: u64) {
        while let Some(event) = self.inbox.pop_front_if(|event| event.index <= last_index) {
            self.inbox_bytes -= measure_event(&event);
            self.unconfirmed_bytes += EVENT_OVERHEAD_BYTES + event.payload.len();
        }
        while self.consumed_replies.first().is_some_and(|&index| index <= self.get_confirmable_event()) {
            self.consumed_replies.pop_first();
        }
        if self.consumed_replies.is_empty() {
            self.consumed_bytes = 0;
        }
    }

    /// Confirms those of `indexes` that are replies in the inbox. The shard judges those that it has reported and that have
    /// not arrived.
    pub(super) fn confirm_replies(&mut self, indexes: &BTreeSet<u64>, context: &mut SessionContext<T>) {
        let removed_indexes = self.remove_replies(indexes);
        self.consumed_replies.extend(removed_indexes);
        let missing_range = self.received_event + 1..=self.position.unwrap_or_default().last_event;
        self.consumed_replies.extend(indexes.iter().filter(|index| missing_range.contains(index)));
        self.send_consumed_replies(context);
    }

    /// Removes those of `indexes` that are replies from the inbox, and returns them.
    fn remove_replies(&mut self, indexes: &BTreeSet<u64>) -> Vec<u64> {
        let (Some(&first_index), Some(&last_index)) = (indexes.first(), indexes.last()) else { return Vec::new() };
        let start = self.inbox.partition_point(|event| event.index < first_index);
        let end = self.inbox.partition_point(|event| event.index <= last_index);
        let mut retained_end = start;
        for offset in start..end {
            if !(is_reply(&self.inbox[offset]) && indexes.contains(&self.inbox[offset].index)) {
                self.inbox.swap(retained_end, offset);
                retained_end += 1;
            }
        }
        let events = self.inbox.drain(retained_end..end);
        events.inspect(|event| self.inbox_bytes -= measure_event(event)).map(|event| event.index).collect()
    }

    /// Returns whether the confirmation of the single reply `index` awaits the shard's answer.
    pub fn is_confirming_reply(&self, index: u64) -> bool {
        self.consumed_replies.contains(&index)
    }

    fn send_consumed_replies(&mut self, context: &mut SessionContext<T>) {
        self.consumed_bytes = 0;
        let indexes = Vec::from_iter(self.consumed_replies.iter().copied().take(MAX_CONFIRMED_REPLY_COUNT));
        if !indexes.is_empty() {
            let request = SessionRequest::ConfirmReplies { credential: self.credential, indexes };
            context.requests.push_back((self.credential.session.shard(), request));
        }
    }

    pub(super) fn handle_confirmed_replies(&mut self, indexes: &[u64], context: &mut SessionContext<T>) {
        // A reply that was missing at its confirmation may have arrived since.
        self.remove_replies(&indexes.iter().copied().collect());
        let removed_count = indexes.iter().filter(|index| self.consumed_replies.remove(index)).count();
        if removed_count > 0 && self.consumed_replies.len() >= MAX_CONFIRMED_REPLY_COUNT {
            self.send_consumed_replies(context);
        }
        context.events.push_back(SessionEvent::Changed { session: self.credential.session });
    }

    /// Resumes after the shard's leader or the route to it has changed, when anything in flight may be lost.
    pub(super) fn recover(&mut self, context: &mut SessionContext<T>) {
        self.next_resend_time = self.resend_end_time;
        self.resend_delay = context.options.retry_interval;
        self.resume_delay = context.options.resume_delay;
        self.probe = None;
        self.send_resume(context);
    }

    pub(super) fn send_resume(&mut self, context: &mut SessionContext<T>) {
        self.send_consumed_replies(context);
        // Events that are still crossing a slow link must not be sent again.
        self.send_probe(!context.slow_shards.contains(&self.credential.session.shard()), context);
        if let Some(probe) = &mut self.probe {
            probe.last_sequence = self.last_sequence;
        }
        self.send_call_queries(context);
    }

    fn send_call_queries(&mut self, context: &mut SessionContext<T>) {
        self.queried_sequences.retain(|sequence, _| self.pending_commands.contains_key(sequence));
        let (credential, query_id) = (self.credential, self.call_query_id);
        for &sequence in self.queried_sequences.keys().take(MAX_QUERIED_CALL_COUNT) {
            self.last_queried_sequence = sequence;
            let request = SessionRequest::QueryCall { credential, query_id, sequence };
            context.requests.push_back((credential.session.shard(), request));
        }
    }

    /// Requests the position. Without `needs_events`, it requests events only if some are known to be missing. The answer
    /// reveals those that were lost.
    pub(super) fn send_probe(&mut self, needs_events: bool, context: &mut SessionContext<T>) {
        let probe_id = context.allocate_request_id();
        self.sent_probe_id = probe_id;
        let needs_events = needs_events || (self.probe.is_none() && !self.is_synchronized());
        // Keeping the oldest probe lets an answer count however slow the round trip is.
        let known_position = self.position.unwrap_or_default();
        self.probe.get_or_insert(Probe { id: probe_id, last_sequence: self.last_sequence, known_position });
        let request = SessionRequest::Resume {
            credential: self.credential,
            probe_id,
            confirmed_event: self.take_confirmation(),
            received_event: if needs_events && !self.is_inbox_full() { self.received_event } else { u64::MAX },
        };
        context.requests.push_back((self.credential.session.shard(), request));
    }

    pub(super) fn handle_timeout(&mut self, context: &mut SessionContext<T>) {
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
        if self.position.is_none() && probe_id < self.first_probe_id {
            return;
        }
        if let Some(Probe { known_position: known, .. }) = self.probe.filter(|probe| probe_id >= probe.id)
            && (reported.admitted_sequence < known.admitted_sequence || reported.last_event < known.last_event)
        {
            return self
                .handle_end(format!("its shard has lost data, and went back from {known:?} to {reported:?}"), context);
        }
        if !self.is_own_second_fence(reported.admitted_sequence, &replyless) {
            self.abandon_held_commands(reported.admitted_sequence, context);
        }
        self.abandon_foreign_commands(reported, context);
        if self.position.is_none() {
            self.initial_last_event = reported.last_event;
        }
        let is_newer = reported.admitted_sequence > self.reported_sequence;
        if is_newer {
            self.abandon_skipped_commands(reported.admitted_sequence, &replyless, context);
            (self.reported_sequence, self.replyless) = (reported.admitted_sequence, replyless);
        }
        let previous_position = self.position;
        let position = self.position.get_or_insert_default();
        position.last_event = position.last_event.max(reported.last_event);
        position.confirmed_event = position.confirmed_event.max(reported.confirmed_event);
        self.record_admission(reported.admitted_sequence, context);
        self.skip_confirmed_events(reported.confirmed_event, context);
        if is_newer || self.position != previous_position || probe_id > self.answered_probe_id {
            self.answered_probe_id = self.answered_probe_id.max(probe_id);
            context.events.push_back(SessionEvent::Changed { session: self.credential.session });
        }

        let answered_probe = self.probe.take_if(|probe| probe_id >= probe.id);
        if answered_probe.is_some() {
            self.sent_confirmation = reported.confirmed_event;
        }
        let is_gap_report = probe_id == 0;
        let is_fence_admitted = self.fence_sequence.is_some_and(|sequence| sequence <= reported.admitted_sequence);
        if is_fence_admitted {
            self.fence_sequence = self.find_second_fence();
        }
        if self.unblock_first_fence() || is_fence_admitted {
            self.send_pending_commands(reported.admitted_sequence, context);
            if self.get_blocking_sequence().is_some() {
                self.send_resume(context);
            }
        } else if is_gap_report || answered_probe.is_some_and(|probe| reported.admitted_sequence < probe.last_sequence)
        {
            self.resend_commands(reported.admitted_sequence, now, context);
        }
    }

    pub(super) fn handle_call_report(
        &mut self,
        query_id: u64,
        sequence: u64,
        state: CallState,
        context: &mut SessionContext<T>,
    ) {
        if let (Some(position), CallState::Answered { last_event }) = (&mut self.position, state) {
            position.last_event = position.last_event.max(last_event);
        }
        if let Some(last_reply_index) = self.queried_sequences.get_mut(&sequence) {
            let is_resolved = match state {
                // For an older query, this state may precede the missed events.
                CallState::Unanswered => query_id == self.call_query_id,
                CallState::Replyless => true,
                // The reply may be among the events that the shard has yet to resend.
                CallState::Answered { last_event } => {
                    *last_reply_index = last_event.min(*last_reply_index);
                    *last_reply_index <= self.received_event || !self.pending_commands.contains_key(&sequence)
                }
            };
            if is_resolved {
                self.queried_sequences.remove(&sequence);
            }
            if is_resolved && state != CallState::Unanswered {
                self.abandon_awaited_commands(sequence..=sequence, context);
            }
        }
        if self.queried_sequences.keys().next().is_some_and(|&sequence| sequence > self.last_queried_sequence) {
            self.send_call_queries(context);
        }
        context.events.push_back(SessionEvent::CallReported { query_id, state });
    }

    pub(super) fn handle_reply_report(&mut self, query_id: u64, report: ReplyReport, context: &mut SessionContext<T>) {
        self.remove_replies(&report.confirmed_indexes.iter().copied().collect());
        context.events.push_back(SessionEvent::RepliesReported { query_id, report });
    }

    pub(super) fn handle_event(&mut self, event: Event, context: &mut SessionContext<T>) {
        if event.index <= self.received_event {
            return;
        }
        if let Some(position) = &mut self.position {
            position.last_event = position.last_event.max(event.index);
        }
        if self.is_inbox_full() {
            return;
        }
        if self.position.is_some() && event.index == self.received_event + 1 {
            self.deliver_event(event, context);
            self.deliver_reordered_events(context);
        } else if self.reordered_events.len() < MAX_REORDERED_EVENT_COUNT {
            self.reordered_events.insert(event.index, event);
        }
    }

    pub(super) fn handle_skipped_events(&mut self, indexes: RangeInclusive<u64>, context: &mut SessionContext<T>) {
        if self.skipped_ranges.len() < MAX_REORDERED_EVENT_COUNT || *indexes.start() <= self.received_event + 1 {
            self.skipped_ranges.insert(*indexes.start(), *indexes.end());
        }
        if self.position.is_some() {
            self.deliver_reordered_events(context);
        }
    }

    /// Answers a tagged command with a reply that has no event yet. `reply` has index 0.
    pub(super) fn handle_early_reply(&mut self, reply: Event, after_event: u64, context: &mut SessionContext<T>) {
        if let EventKind::Reply { sequence, .. } = reply.kind
            && after_event <= self.received_event
            && self.get_blocking_sequence().is_none_or(|blocking_sequence| sequence <= blocking_sequence)
            && let Some(pending) = self.pending_commands.get_mut(&sequence)
            && let Some(tag) = pending.tag.take()
        {
            pending.is_answered = true;
            context.events.push_back(SessionEvent::Reply { tag, event: reply });
        }
    }

    pub(super) fn handle_end(&mut self, reason: String, context: &mut SessionContext<T>) {
        let tags = std::mem::take(&mut self.pending_commands).into_values().filter_map(|pending| pending.tag);
        context
            .events
            .extend(tags.map(|tag| SessionEvent::Unanswered { tag, reason: format!("the session ended: {reason}") }));
        context.events.push_back(SessionEvent::Changed { session: self.credential.session });
        self.reordered_events.clear();
        self.end_reason = Some(reason);
    }

    /// Brings the timer forward to the next `Resume` that the state calls for.
    pub(super) fn update_timer(&mut self, now: Timestamp, options: &SessionOptions) {
        if self.end_reason.is_some() {
            self.timer.deadline = Timestamp::MAX;
            return;
        }
        let has_confirmation = self.get_confirmable_event() > self.sent_confirmation;
        let mut delay = if self.is_waiting() { self.resume_delay } else { options.keepalive_interval };
        if has_confirmation || !self.consumed_replies.is_empty() {
            delay = delay.min(options.confirmation_delay);
        }
        if (!self.is_synchronized() && self.probe.is_none())
            || (has_confirmation && self.unconfirmed_bytes > MAX_UNCONFIRMED_BYTES)
        {
            delay = options.reorder_delay;
        }
        if self.partial_resend_count > 0 && self.sent_sequence < self.last_sequence && self.probe.is_none() {
            delay = delay.min((self.next_resend_time - now).max(options.reorder_delay));
        }
        self.timer.limit_deadline(now + delay);
    }

    /// Returns the index through which all events have arrived and are not in the inbox.
    pub fn get_confirmable_event(&self) -> u64 {
        self.inbox.front().map_or(self.received_event, |event| event.index - 1)
    }

    fn take_confirmation(&mut self) -> u64 {
        self.unconfirmed_bytes = 0;
        self.sent_confirmation = self.get_confirmable_event();
        self.sent_confirmation
    }

    /// Returns whether the shard's last command is this client's second fence, and no call has followed that of another process.
    fn is_own_second_fence(&self, admitted_sequence: u64, replyless: &ReplylessSequences) -> bool {
        self.fence_sequence == Some(admitted_sequence)
            && admitted_sequence >= self.min_second_fence_sequence
            && replyless.contains_range(self.min_second_fence_sequence..=admitted_sequence)
    }

    /// Gives up the commands that wait unsent behind a fence or a released command, if `admitted_sequence` shows the second
    /// fence of another process. That has taken the session over, and they would take its replies or skip its numbers.
    fn abandon_held_commands(&mut self, admitted_sequence: u64, context: &mut SessionContext<T>) {
        let Some(blocking_sequence) = self.get_blocking_sequence() else { return };
        // The numbers between two fences may be those of a predecessor's released commands.
        let last_own_sequence = self.released_sequence.filter(|_| self.fence_sequence.is_none()).unwrap_or(0);
        if admitted_sequence < self.min_second_fence_sequence.max(last_own_sequence + 1) {
            return;
        }
        // A second fence that is not admitted yet must not be sent again.
        let blocking_sequence = blocking_sequence.min(admitted_sequence);
        let is_held = |&sequence: &u64, _: &mut PendingCommand<T>| sequence <= self.last_assigned_sequence;
        let commands = self.pending_commands.extract_if(blocking_sequence + 1.., is_held);
        context.events.extend(commands.filter_map(|(_, pending)| pending.tag.map(create_takeover_event)));
        (self.fence_sequence, self.released_sequence, self.needs_fence) = (None, None, true);
        self.last_assigned_sequence = self.last_assigned_sequence.min(blocking_sequence);
        self.last_sequence = self.pending_commands.keys().copied().fold(admitted_sequence, u64::max);
        self.sent_sequence = self.sent_sequence.min(admitted_sequence);
    }

    /// Ends the wait for each reply whose number another process may have taken or skipped, and queries those that it may
    /// have confirmed.
    fn abandon_foreign_commands(&mut self, reported: SessionPosition, context: &mut SessionContext<T>) {
        // An older report may precede the admission of the command whose reply was missed.
        let has_missed_events = self.has_missed_events;
        self.has_missed_events &= reported.last_event < self.received_event;
        let Some(position) = self.position else { return };
        if reported.admitted_sequence > self.last_sequence {
            self.abandon_awaited_commands(position.admitted_sequence + 1..=reported.admitted_sequence, context);
        }
        if has_missed_events || reported.confirmed_event > self.received_event {
            self.query_awaited_commands(0..=reported.admitted_sequence, context);
        } else {
            self.query_overtaken_commands(reported.admitted_sequence, context);
        }
    }

    /// If another process has submitted the newly admitted command `sequence`, queries the awaited commands before it. A
    /// fence may have skipped them, and the shard may have forgotten its run of [`ReplylessSequences`].
    fn query_overtaken_commands(&mut self, sequence: u64, context: &mut SessionContext<T>) {
        let admitted_sequence = self.position.unwrap_or_default().admitted_sequence;
        if sequence <= admitted_sequence {
            return;
        }
        let is_held = self.get_blocking_sequence().is_some_and(|blocking_sequence| sequence > blocking_sequence);
        if is_held || !self.pending_commands.contains_key(&sequence) {
            self.query_awaited_commands(admitted_sequence + 1..=sequence, context);
        }
    }

    /// Asks the shard which of the awaited commands among the admitted `sequences` can still get their replies.
    fn query_awaited_commands(&mut self, sequences: RangeInclusive<u64>, context: &mut SessionContext<T>) {
        let commands = self.pending_commands.range(sequences).filter(|(_, pending)| pending.expects_event());
        let mut sequences = commands.map(|(&sequence, _)| sequence).peekable();
        if sequences.peek().is_none() {
            return;
        }
        sequences.for_each(|sequence| _ = self.queried_sequences.entry(sequence).or_insert(u64::MAX));
        self.call_query_id = context.allocate_request_id();
        self.send_call_queries(context);
    }

    fn abandon_awaited_commands(&mut self, sequences: RangeInclusive<u64>, context: &mut SessionContext<T>) {
        let commands = self.pending_commands.extract_if(sequences, |_, pending| pending.expects_event());
        context.events.extend(commands.filter_map(|(_, pending)| pending.tag.map(create_takeover_event)));
    }

    /// Ends the wait for each command since `reported_sequence` that another process's fence has skipped. A reply to that
    /// process can advance the position before any report does, so [`Self::abandon_foreign_commands`] can miss them.
    fn abandon_skipped_commands(
        &mut self,
        admitted_sequence: u64,
        replyless: &ReplylessSequences,
        context: &mut SessionContext<T>,
    ) {
        let is_skipped =
            |&sequence: &u64, pending: &mut PendingCommand<T>| pending.expects_event() && replyless.contains(sequence);
        let commands = self.pending_commands.extract_if(self.reported_sequence + 1..=admitted_sequence, is_skipped);
        context.events.extend(commands.filter_map(|(_, pending)| pending.tag.map(create_takeover_event)));
    }

    /// Records that commands through `sequence` are committed, and forgets those that no caller awaits.
    fn record_admission(&mut self, sequence: u64, context: &SessionContext<T>) {
        let Some(position) = self.position.as_mut().filter(|position| sequence > position.admitted_sequence) else {
            return;
        };
        let admitted_range = position.admitted_sequence + 1..=sequence;
        position.admitted_sequence = sequence;
        // Another process has used the session, and may have more commands on their way.
        self.needs_fence |= sequence > self.last_sequence;
        self.last_sequence = self.last_sequence.max(sequence);
        self.resend_delay = context.options.retry_interval;
        for (_, pending) in self.pending_commands.extract_if(admitted_range, |_, pending| !pending.expects_event()) {
            self.is_listening |= !matches!(pending.command, Command::Drop { .. } | Command::Fence);
        }
    }

    fn resend_commands(&mut self, reported_sequence: u64, now: Timestamp, context: &mut SessionContext<T>) {
        if self.position.is_some_and(|position| reported_sequence < position.admitted_sequence) {
            return;
        }
        if now < self.next_resend_time {
            self.timer.limit_deadline(self.next_resend_time);
            return;
        }
        let size_bytes = self.send_pending_commands(reported_sequence, context);
        self.resend_end_time = now + RESEND_TIME_PER_BYTE.saturating_mul(size_bytes.try_into().unwrap_or(u32::MAX));
        self.next_resend_time = self.resend_end_time.max(now + self.resend_delay);
        self.resend_delay = (self.resend_delay * 2).min(context.options.max_resume_delay);
    }

    /// Returns the size of the commands that it sent.
    fn send_pending_commands(&mut self, admitted_sequence: u64, context: &mut SessionContext<T>) -> usize {
        let is_admitted = admitted_sequence >= self.sent_sequence;
        let max_count = MIN_RESEND_COUNT.max(if is_admitted { 2 * self.partial_resend_count } else { 0 });
        let (credential, confirmed_event) = (self.credential, self.take_confirmation());
        let max_sequence = self.get_blocking_sequence().unwrap_or(u64::MAX);
        let commands = self.pending_commands.range(admitted_sequence.saturating_add(1)..);
        let (mut commands, mut size_bytes) = (commands.take_while(|&(&sequence, _)| sequence <= max_sequence), 0);
        for (&sequence, pending) in commands.by_ref().take(max_count) {
            let request =
                SessionRequest::Submit { credential, sequence, confirmed_event, command: pending.command.clone() };
            context.requests.push_back((credential.session.shard(), request));
            size_bytes += pending.command.get_heap_bytes();
        }
        (self.sent_sequence, self.partial_resend_count) =
            commands.next().map_or((self.last_sequence, 0), |(&sequence, _)| (sequence - 1, max_count));
        size_bytes
    }

    /// Moves past the events that another user of the session has confirmed, since the shard no longer has them.
    fn skip_confirmed_events(&mut self, confirmed_event: u64, context: &mut SessionContext<T>) {
        self.confirm_events(confirmed_event);
        self.received_event = self.received_event.max(confirmed_event);
        self.deliver_reordered_events(context);
    }

    fn deliver_reordered_events(&mut self, context: &mut SessionContext<T>) {
        self.apply_skipped_ranges(context);
        while let Some(entry) = self.reordered_events.first_entry()
            && *entry.key() <= self.received_event + 1
        {
            let event = entry.remove();
            if event.index > self.received_event {
                self.deliver_event(event, context);
                self.apply_skipped_ranges(context);
            }
        }
    }

    fn apply_skipped_ranges(&mut self, context: &mut SessionContext<T>) {
        while let Some(entry) = self.skipped_ranges.first_entry()
            && *entry.key() <= self.received_event + 1
        {
            let last_index = entry.remove();
            if last_index > self.received_event {
                self.received_event = last_index;
                self.has_missed_events |= last_index > self.initial_last_event;
                context.events.push_back(SessionEvent::Changed { session: self.credential.session });
            }
        }
    }

    fn deliver_event(&mut self, event: Event, context: &mut SessionContext<T>) {
        self.received_event = event.index;
        let admitted_sequence = self.position.unwrap_or_default().admitted_sequence;
        // Other events must not postpone the `Resume` that would reveal a lost command, or repeat a lost query.
        let is_progress = self.last_sequence <= admitted_sequence
            || matches!(event.kind, EventKind::Reply { sequence, .. } if sequence > admitted_sequence);
        if is_progress && self.queried_sequences.is_empty() && self.unconfirmed_bytes <= MAX_UNCONFIRMED_BYTES {
            self.resume_delay = context.options.resume_delay;
            self.timer.deadline = Timestamp::MAX;
        }
        if let EventKind::Reply { sequence, .. } = event.kind {
            self.abandon_held_commands(sequence, context);
            if sequence > self.last_sequence {
                self.abandon_awaited_commands(admitted_sequence + 1..=sequence, context);
            }
            self.query_overtaken_commands(sequence, context);
            let pending = self.pending_commands.remove(&sequence);
            self.record_admission(sequence, context);
            if let Some(PendingCommand { tag, .. }) = pending.filter(PendingCommand::expects_event) {
                self.unconfirmed_bytes += EVENT_OVERHEAD_BYTES + event.payload.len();
                if !self.inbox.is_empty() {
                    self.consumed_replies.insert(event.index);
                    self.consumed_bytes += EVENT_OVERHEAD_BYTES + event.payload.len();
                    if self.consumed_bytes > MAX_UNCONFIRMED_BYTES {
                        self.send_consumed_replies(context);
                    }
                }
                context.events.extend(tag.map(|tag| SessionEvent::Reply { tag, event }));
                return;
            }
        }
        self.inbox_bytes += measure_event(&event);
        self.inbox.push_back(event);
        context.events.push_back(SessionEvent::Changed { session: self.credential.session });
    }
}

fn create_takeover_event<T>(tag: T) -> SessionEvent<T> {
    SessionEvent::Unanswered { tag, reason: "another process has used the session".into() }
}
