//! One session: its counters and its saved events.

use std::collections::VecDeque;
use std::ops::{ControlFlow, RangeInclusive};

use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::codec::{Reader, decode_value, write_value};
use kenvat_protocol::prefetch::prefetch_line;
use kenvat_protocol::session::{EventKind, MAX_RESUME_BYTES, ReplylessSequences, SessionKey, SessionResponse};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{
    SESSION_NUMBERING, SESSION_PROGRESS, SESSIONS, TOKEN_SESSIONS, create_key, create_name_key,
};
use kenvat_protocol::{AccountId, BatchId, Timestamp, TokenHash, VatId};
use kenvat_shard_state::{BYTES_PER_WEIGHT, StateOverlay, get_weight};
use serde::{Deserialize, Serialize};

use super::call_log::CallLog;
use super::early_replies::UncommittedEvents;
use super::ownership::Ownership;
use super::tokens::TokenRecord;
use super::usage::MessageBacklog;
use crate::services::Services;
use crate::services::event_records::{
    MAX_RECORD_EVENT_COUNT, MAX_SHARING_EVENT_BYTES, StoredEvent, create_event_key, scan_events,
};
use crate::services::session_usage::SessionUsage;

/// What an event counts besides its encoding. It also bounds the number of events, and so the memory for their sizes.
pub const EVENT_OVERHEAD_BYTES: usize = 128;
/// The newest events whose sizes stay in memory, and the most that one request confirms.
const MAX_RECENT_EVENT_COUNT: usize = 1 << 16;
/// One request confirms this much of the older events, which must be read. The client repeats it for the rest.
pub const MAX_CONFIRMED_READ_BYTES: u64 = 8 << 20;
/// Marks the entries of [`Session::event_sizes`] that are not replies.
const MESSAGE_FLAG: u32 = 1 << 31;
/// Mark the entries whose record also has the previous event, or the next one.
const SHARES_PREVIOUS_FLAG: u32 = 1 << 30;
const SHARES_NEXT_FLAG: u32 = 1 << 29;
const SHARING_FLAGS: u32 = SHARES_PREVIOUS_FLAG | SHARES_NEXT_FLAG;
const SIZE_MASK: u32 = !(MESSAGE_FLAG | SHARING_FLAGS);

#[derive(Serialize, Deserialize)]
pub struct SessionRecord {
    pub token: TokenRecord,
    key_hash: [u64; 2],
    /// The hash of the token that opened it. Up to version 0.3.0, the record ended before it.
    #[serde(deserialize_with = "decode_trailing_hash")]
    pub token_hash: Option<TokenHash>,
}

fn decode_trailing_hash<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<TokenHash>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or(None))
}

impl SessionRecord {
    pub fn new(token: TokenRecord, token_hash: TokenHash, key: SessionKey) -> Self {
        let [_, key_hash @ ..] = create_index_key(token.serial, key).parts;
        Self { token, key_hash, token_hash: Some(token_hash) }
    }

    /// Returns the session's key in [`TOKEN_SESSIONS`].
    pub fn index_key(&self) -> StateKey {
        StateKey::new(TOKEN_SESSIONS, [self.token.serial, self.key_hash[0], self.key_hash[1]])
    }
}

pub fn create_index_key(token_serial: u64, key: SessionKey) -> StateKey {
    create_name_key(TOKEN_SESSIONS, token_serial, key.0)
}

/// Reads only the first fields of the `encoded` event.
fn decode_event_kind(encoded: &[u8]) -> Option<EventKind> {
    Reader::new(encoded).read_value::<(u64, EventKind)>().ok().map(|(_, kind)| kind)
}

/// An event needs no second write, so a load counts the few that are newer than the saved progress.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    pub admitted_sequence: u64,
    pub confirmed_event: u64,
    last_event: u64,
    /// The size of the unconfirmed events.
    event_bytes: u64,
    /// The events so far, plus the calls that wait for their replies. The arrival of a reply does not change it.
    pub expected_event_count: u64,
    /// The session's part of its account's usage.
    pub charged_usage: SessionUsage,
    pub last_slot: u64,
    /// A restricted reference counts as several, as in a vat.
    pub slot_count: u64,
    /// Days since the Unix epoch.
    pub last_request_day: u64,
}

/// A session's part of one generation of the shard's open events.
#[derive(Clone, Copy)]
struct OpenRun {
    generation: u64,
    first_index: u64,
    /// The first and the last event of its newest record.
    record_indexes: (u64, u64),
}

pub struct Session {
    pub id: VatId,
    pub record: SessionRecord,
    pub progress: Progress,
    pub call_log: CallLog,
    /// The index of the newest call to one of the client's objects.
    pub last_message_event: u64,
    pub message_backlog: MessageBacklog,
    /// See [`super::idle_timeouts::get_request_period`]. It is 0 if the last request was made to version 0.3.0 or earlier.
    pub last_request_period: u64,
    pub replyless: ReplylessSequences,
    pub ownership: Ownership,
    /// Whether `replyless` or `ownership` has changed.
    pub is_numbering_dirty: bool,
    /// Where the last request came from. After a failover or an eviction, events wait for the next request.
    pub address: Option<ClientAddress>,
    /// The key, once a request has matched its saved hash.
    pub verified_key: Option<SessionKey>,
    pub is_dirty: bool,
    /// The session stays in memory until this batch has committed.
    pub last_batch: BatchId,
    /// One lost command causes one report of the gap, however many commands follow it.
    pub next_gap_report: Timestamp,
    /// The client confirms no event before this command is admitted.
    pub released_sequence: u64,
    /// The account by which load shedding judged the last call. Calls to built-in objects, such as an operator's, have none.
    pub shedding_account: Option<AccountId>,
    /// When a call, and when an event, may next cause advice.
    pub next_advice: [Timestamp; 2],
    pub uncommitted_events: UncommittedEvents,
    /// The sizes of the newest events after `confirmed_event`, with 0 for each that [`Self::confirm_reply`] has deleted.
    event_sizes: VecDeque<u32>,
    /// An event through this index that the state lacks was deleted. A later one may be uncommitted.
    last_possible_gap: u64,
    open_run: Option<OpenRun>,
    /// Whether the client confirms single replies. Its events then share no record, which each confirmation would have to read.
    confirms_single_replies: bool,
}

impl Session {
    pub fn new(id: VatId, record: SessionRecord, progress: Progress) -> Self {
        Self {
            id,
            record,
            progress,
            call_log: CallLog::default(),
            last_message_event: 0,
            message_backlog: MessageBacklog::default(),
            last_request_period: 0,
            replyless: ReplylessSequences::default(),
            ownership: Ownership::default(),
            is_numbering_dirty: false,
            address: None,
            verified_key: None,
            is_dirty: false,
            last_batch: BatchId(0),
            next_gap_report: Timestamp::ZERO,
            released_sequence: 0,
            shedding_account: None,
            next_advice: [Timestamp::ZERO; 2],
            uncommitted_events: UncommittedEvents::default(),
            event_sizes: VecDeque::new(),
            last_possible_gap: 0,
            open_run: None,
            confirms_single_replies: false,
        }
    }

    pub fn load(id: VatId, overlay: &StateOverlay, state: &mut dyn StateReader) -> Result<Option<Self>, StateError> {
        let Some(record) = overlay.read_record(state, create_key(SESSIONS, id.index()))? else { return Ok(None) };
        let progress = overlay.read_bytes(state, create_key(SESSION_PROGRESS, id.index()))?;
        let progress = progress.ok_or_else(|| StateError(format!("session {id} has no progress record")))?;
        let mut reader = Reader::new(&progress);
        let mut session = Self::new(id, record, reader.read_value()?);
        // Up to version 0.2.0, the record ended here.
        (session.call_log, session.last_message_event) = if reader.is_empty() {
            (
                CallLog::new_after(session.progress.admitted_sequence, session.get_usage().pending_call_count),
                session.last_event(),
            )
        } else {
            reader.read_value()?
        };
        session.message_backlog = if reader.is_empty() {
            MessageBacklog { event_bytes: session.progress.event_bytes, includes_first_event: false }
        } else {
            reader.read_value()?
        };
        if !reader.is_empty() {
            session.last_request_period = reader.read_varint()?;
        }
        if let Some(numbering) = overlay.read_bytes(state, create_key(SESSION_NUMBERING, id.index()))? {
            let mut reader = Reader::new(&numbering);
            session.replyless = reader.read_value()?;
            // Up to version 0.3.0, the record ended here.
            if !reader.is_empty() {
                session.ownership = reader.read_value()?;
            }
        }
        session.last_possible_gap = session.last_event();
        scan_events(
            id,
            session.last_event() + 1..=u64::MAX,
            state,
            |StoredEvent { index, encoded, record_indexes }| {
                let kind = decode_event_kind(encoded);
                session.count_event(
                    encoded,
                    matches!(kind, Some(EventKind::Message { .. })),
                    index > *record_indexes.start(),
                );
                if let Some(EventKind::Reply { sequence, .. }) = kind {
                    session.call_log.remove_recent_call(sequence);
                }
                ControlFlow::Continue(())
            },
        )?;
        Ok(Some(session))
    }

    pub fn write_progress(&self, output: &mut Vec<u8>) {
        write_value(
            output,
            &(&self.progress, &self.call_log, self.last_message_event, self.message_backlog, self.last_request_period),
        );
    }

    /// Advances `admitted_sequence` to `sequence`, over numbers that have no reply. The caller saves the session's progress.
    pub fn skip_through(&mut self, sequence: u64) {
        self.replyless.append_run(self.progress.admitted_sequence + 1..=sequence);
        (self.progress.admitted_sequence, self.is_numbering_dirty) = (sequence, true);
    }

    /// Returns what the session counts towards `max_resident_sessions`. Its root's restriction can be ten times its size.
    pub fn get_resident_weight(&self) -> usize {
        get_weight(self.record.token.target.restriction.as_deref()).div_ceil(3) as usize
    }

    pub fn verify_key(&mut self, key: SessionKey) -> bool {
        // An integer comparison takes the same time wherever the keys differ.
        let is_known = |known: SessionKey| u128::from_ne_bytes(known.0) == u128::from_ne_bytes(key.0);
        if self.verified_key.is_none() && create_index_key(self.record.token.serial, key) == self.record.index_key() {
            self.verified_key = Some(key);
        }
        self.verified_key.is_some_and(is_known)
    }

    #[inline]
    pub fn prefetch_event_sizes(&self) {
        let (first_entries, _) = self.event_sizes.as_slices();
        prefetch_line(first_entries.as_ptr());
    }

    pub fn last_event(&self) -> u64 {
        self.progress.last_event
    }

    pub fn get_usage(&self) -> SessionUsage {
        let pending_call_count = self.progress.expected_event_count.saturating_sub(self.last_event());
        let slot_bytes = self.progress.slot_count * BYTES_PER_WEIGHT;
        SessionUsage { pending_call_count, event_bytes: self.progress.event_bytes, slot_bytes }
    }

    fn count_event(&mut self, encoded: &[u8], is_message: bool, is_appended: bool) {
        let size_bytes = EVENT_OVERHEAD_BYTES + encoded.len();
        if let Some(previous_entry) = self.event_sizes.back_mut().filter(|_| is_appended) {
            *previous_entry |= SHARES_NEXT_FLAG;
        }
        if self.event_sizes.len() == MAX_RECENT_EVENT_COUNT {
            self.event_sizes.pop_front();
        }
        let flags = (MESSAGE_FLAG * u32::from(is_message)) | (SHARES_PREVIOUS_FLAG * u32::from(is_appended));
        self.event_sizes.push_back(size_bytes as u32 | flags);
        self.progress.last_event += 1;
        self.progress.event_bytes += size_bytes as u64;
    }

    /// Saves the event after [`Self::last_event`]. For a message, the caller has set `last_message_event`.
    pub fn save_event(&mut self, encoded: &[u8], Services { open_events, batch, .. }: &mut Services) {
        let (index, generation) = (self.last_event() + 1, open_events.generation());
        let is_message = self.last_message_event >= index;
        if encoded.len() > MAX_SHARING_EVENT_BYTES || self.confirms_single_replies {
            self.count_event(encoded, is_message, false);
            return batch.put(create_event_key(self.id, index), encoded);
        }
        let run = self.open_run.filter(|run| run.generation == generation);
        let record_indexes = run.map(|run| run.record_indexes);
        let record_indexes =
            record_indexes.filter(|&(first, last)| last + 1 == index && index - first < MAX_RECORD_EVENT_COUNT);
        let is_appended = record_indexes.is_some();
        self.open_run = Some(OpenRun {
            generation,
            first_index: run.map_or(index, |run| run.first_index),
            record_indexes: (record_indexes.map_or(index, |(first, _)| first), index),
        });
        self.count_event(encoded, is_message, is_appended);
        open_events.push_event(self.id, index, encoded, is_appended);
    }

    /// Deletes a bounded part of the events through `event_index`, and returns whether there were any.
    pub fn confirm_events(
        &mut self,
        event_index: u64,
        Services { open_events, overlay, batch, .. }: &mut Services,
        state: &mut dyn StateReader,
    ) -> Result<bool, StateError> {
        let initial_event = self.progress.confirmed_event;
        // Only an untruthful client confirms an event of the open batch. Its deletion must follow its write.
        if self.open_run.is_some_and(|run| run.generation == open_events.generation() && run.first_index <= event_index)
        {
            open_events.write_records(batch);
        }
        let last_older_event = self.last_event() - self.event_sizes.len() as u64;
        if initial_event < event_index.min(last_older_event) {
            // A client has received only committed events, so the state holds all that it can truthfully confirm.
            let (indexes, mut read_bytes) = (initial_event + 1..=event_index.min(last_older_event), 0);
            scan_events(self.id, indexes, state, |StoredEvent { index, encoded, .. }| {
                self.progress.confirmed_event = index - 1;
                let is_deleted = overlay.is_deleted(create_event_key(self.id, index));
                let size_bytes = if is_deleted { 0 } else { EVENT_OVERHEAD_BYTES + encoded.len() };
                // An uncommitted batch may have split the record, so each event may have a key.
                self.delete_first_event(size_bytes as u32, batch);
                read_bytes += (EVENT_OVERHEAD_BYTES + encoded.len()) as u64;
                if read_bytes < MAX_CONFIRMED_READ_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            if read_bytes < MAX_CONFIRMED_READ_BYTES {
                let last_gap = event_index.min(last_older_event).min(self.last_possible_gap);
                self.progress.confirmed_event = self.progress.confirmed_event.max(last_gap);
            }
        }
        while (last_older_event..event_index).contains(&self.progress.confirmed_event)
            && let Some(entry) = self.event_sizes.pop_front()
        {
            self.delete_first_event(entry, batch);
        }
        if self.event_sizes.capacity() > 8 * self.event_sizes.len() + 128 {
            self.event_sizes.shrink_to_fit();
        }
        Ok(self.progress.confirmed_event > initial_event)
    }

    /// Deletes one event ahead of `confirmed_event`, unless it is a message. Returns its size, or 0 if it is not saved.
    pub fn confirm_reply(
        &mut self,
        event_index: u64,
        Services { overlay, batch, .. }: &mut Services,
        state: &mut dyn StateReader,
    ) -> Result<u64, StateError> {
        if event_index <= self.progress.confirmed_event || event_index > self.last_event() {
            return Ok(0);
        }
        self.confirms_single_replies = true;
        let offset = self.find_size_offset(event_index);
        let entry = match offset.map(|offset| self.event_sizes[offset]) {
            Some(entry) if entry & SHARING_FLAGS == 0 => entry,
            _ => self.isolate_event(event_index, overlay, state, batch)?,
        };
        let size_bytes = (entry & SIZE_MASK).into();
        if size_bytes > 0 && entry & MESSAGE_FLAG == 0 {
            if let Some(offset) = offset {
                self.event_sizes[offset] = 0;
            }
            self.progress.event_bytes -= size_bytes;
            self.last_possible_gap = self.last_possible_gap.max(event_index);
            overlay.delete(create_event_key(self.id, event_index));
        }
        Ok(size_bytes)
    }

    /// Splits the committed record of an event, if that has others too. Returns what [`Self::event_sizes`] would have for it.
    ///
    /// Reads find the shared record until the split has committed, and `overlay` tells which of its events are deleted.
    fn isolate_event(
        &mut self,
        event_index: u64,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
        batch: &mut WriteBatch,
    ) -> Result<u32, StateError> {
        let (id, mut entry, mut shared_indexes) = (self.id, 0, None);
        let is_saved = |index| !overlay.is_deleted(create_event_key(id, index));
        if is_saved(event_index) {
            scan_events(id, event_index..=event_index, state, |StoredEvent { encoded, record_indexes, .. }| {
                let is_reply = matches!(decode_event_kind(encoded), Some(EventKind::Reply { .. }));
                entry = (EVENT_OVERHEAD_BYTES + encoded.len()) as u32 | (MESSAGE_FLAG * u32::from(!is_reply));
                shared_indexes = Some(record_indexes.into_inner()).filter(|(first, last)| first < last);
                ControlFlow::Break(())
            })?;
        }
        if let Some((first_index, last_index)) = shared_indexes {
            let indexes = first_index.max(self.progress.confirmed_event + 1)..=last_index;
            scan_events(id, indexes, state, |StoredEvent { index, encoded, .. }| {
                if is_saved(index) {
                    batch.put(create_event_key(id, index), encoded);
                }
                self.find_size_offset(index).inspect(|&offset| self.event_sizes[offset] &= !SHARING_FLAGS);
                ControlFlow::Continue(())
            })?;
        }
        Ok(entry)
    }

    /// Returns whether the event is confirmed, or `None` if only a read can tell.
    pub fn find_confirmation(&self, event_index: u64) -> Option<bool> {
        if event_index <= self.progress.confirmed_event || event_index > self.last_possible_gap {
            return Some(event_index <= self.progress.confirmed_event);
        }
        self.find_size_offset(event_index).map(|offset| self.event_sizes[offset] == 0)
    }

    /// Adds the size of the event to `read_bytes` if it must be read.
    pub fn is_event_confirmed(
        &self,
        event_index: u64,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
        read_bytes: &mut usize,
    ) -> Result<bool, StateError> {
        if let Some(is_confirmed) = self.find_confirmation(event_index) {
            return Ok(is_confirmed);
        }
        let mut is_confirmed = true;
        if !overlay.is_deleted(create_event_key(self.id, event_index)) {
            scan_events(self.id, event_index..=event_index, state, |StoredEvent { encoded, .. }| {
                (is_confirmed, *read_bytes) = (false, *read_bytes + EVENT_OVERHEAD_BYTES + encoded.len());
                ControlFlow::Break(())
            })?;
        }
        Ok(is_confirmed)
    }

    /// Returns the offset in `event_sizes` of an event through [`Self::last_event`], or `None` for an older event.
    fn find_size_offset(&self, event_index: u64) -> Option<usize> {
        event_index.checked_sub(self.last_event() + 1 - self.event_sizes.len() as u64).map(|offset| offset as usize)
    }

    /// `entry` is as in [`Self::event_sizes`].
    fn delete_first_event(&mut self, entry: u32, batch: &mut WriteBatch) {
        self.progress.event_bytes -= u64::from(entry & SIZE_MASK);
        self.progress.confirmed_event += 1;
        if entry & SHARES_NEXT_FLAG == 0 {
            batch.delete(create_event_key(self.id, self.progress.confirmed_event));
        }
    }

    pub fn report_position(&self, probe_id: u64) -> SessionResponse {
        SessionResponse::Resumed {
            session: self.id,
            probe_id,
            admitted_sequence: self.progress.admitted_sequence,
            confirmed_event: self.progress.confirmed_event,
            last_event: self.last_event(),
            last_possible_gap: self.last_possible_gap,
            replyless: self.replyless.clone(),
            party: self.record.token.get_party(),
        }
    }
}

/// Sends the committed events with `indexes`, up to [`MAX_RESUME_BYTES`], and reports those that were deleted.
pub fn send_saved_events(
    session: VatId,
    indexes: RangeInclusive<u64>,
    state: &mut dyn StateReader,
    mut send_response: impl FnMut(SessionResponse),
) -> Result<(), StateError> {
    let (mut sent_bytes, mut next_index, mut result) = (0, *indexes.start(), Ok(()));
    scan_events(session, indexes.clone(), state, |StoredEvent { index, encoded, .. }| {
        if next_index < index {
            send_response(SessionResponse::EventsSkipped { session, indexes: next_index..=index - 1 });
        }
        next_index = index + 1;
        result = decode_value(encoded).map(|event| send_response(SessionResponse::Event { session, event }));
        sent_bytes += size_of::<StateKey>() + encoded.len();
        if result.is_ok() && sent_bytes < MAX_RESUME_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    if result.is_ok() && sent_bytes < MAX_RESUME_BYTES && next_index <= *indexes.end() {
        send_response(SessionResponse::EventsSkipped { session, indexes: next_index..=*indexes.end() });
    }
    Ok(result?)
}
