//! The stored form of sessions' events. Consecutive small events of one batch share a record, whose key has the last one's index.
//!
//! Every key costs each replica a write, a deletion and their lookups in a flush, which is more than a small event's bytes do.

use std::ops::{ControlFlow, Range, RangeInclusive};

use kenvat_protocol::VatId;
use kenvat_protocol::codec::{DecodeError, Reader, write_bytes};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::SESSION_EVENTS;

/// A larger event has a record of its own.
pub const MAX_SHARING_EVENT_BYTES: usize = 256;
pub const MAX_RECORD_EVENT_COUNT: u64 = 64;
/// Starts a shared record, in which each event follows its length. A lone event starts with its index, which is never 0.
const SHARED_RECORD_MARKER: u8 = 0;
/// An upper bound of what an event adds to a batch besides its encoding.
const KEY_BYTES: usize = 24;

pub fn create_event_key(session: VatId, event_index: u64) -> StateKey {
    StateKey::new(SESSION_EVENTS, [session.index(), event_index, 0])
}

struct OpenEvent {
    session: VatId,
    index: u64,
    /// Whether it is in the record of the session's previous event.
    is_appended: bool,
    range: Range<usize>,
}

/// The small events of all sessions that are not in the open batch yet.
#[derive(Default)]
pub struct OpenEvents {
    events: Vec<OpenEvent>,
    encoded: Vec<u8>,
    /// Counts the calls of [`Self::write_records`], each of which closes all records.
    generation: u64,
    record: Vec<u8>,
}

impl OpenEvents {
    pub fn generation(&self) -> u64 {
        self.generation
    }

    #[inline]
    pub fn estimate_bytes(&self) -> usize {
        self.encoded.len() + KEY_BYTES * self.events.len()
    }

    /// With `is_appended`, the session's previous event must be of this generation.
    #[inline]
    pub fn push_event(&mut self, session: VatId, index: u64, encoded: &[u8], is_appended: bool) {
        let start = self.encoded.len();
        self.encoded.extend_from_slice(encoded);
        self.events.push(OpenEvent { session, index, is_appended, range: start..self.encoded.len() });
    }

    pub fn write_records(&mut self, batch: &mut WriteBatch) {
        self.events.sort_unstable_by_key(|event| (event.session, event.index));
        for events in self.events.chunk_by(|_, event| event.is_appended) {
            let last_event = &events[events.len() - 1];
            let key = create_event_key(last_event.session, last_event.index);
            if events.len() == 1 {
                batch.put(key, &self.encoded[last_event.range.clone()]);
                continue;
            }
            self.record.clear();
            self.record.push(SHARED_RECORD_MARKER);
            events.iter().for_each(|event| write_bytes(&mut self.record, &self.encoded[event.range.clone()]));
            batch.put(key, &self.record);
        }
        self.events.clear();
        self.encoded.clear();
        self.generation += 1;
    }
}

/// A committed event.
pub struct StoredEvent<'a> {
    pub index: u64,
    pub encoded: &'a [u8],
    /// The indexes of the events in its record.
    pub record_indexes: RangeInclusive<u64>,
}

/// Visits the committed events of `session` with `indexes` in ascending order. They include the confirmed events of a record
/// whose last one is unconfirmed.
pub fn scan_events(
    session: VatId,
    indexes: RangeInclusive<u64>,
    state: &mut dyn StateReader,
    mut visit: impl FnMut(StoredEvent<'_>) -> ControlFlow<()>,
) -> Result<(), StateError> {
    let last_key_index = indexes.end().saturating_add(MAX_RECORD_EVENT_COUNT - 1);
    let mut visit_record = |last_index: u64, record: &[u8]| {
        let mut visit_event = |index, encoded, first_index| match index {
            _ if index < *indexes.start() => ControlFlow::Continue(()),
            _ if index > *indexes.end() => ControlFlow::Break(()),
            _ => visit(StoredEvent { index, encoded, record_indexes: first_index..=last_index }),
        };
        let Some(events) = record.strip_prefix(&[SHARED_RECORD_MARKER]) else {
            return Ok(visit_event(last_index, record, last_index));
        };
        let mut reader = Reader::new(events);
        let first_index = Reader::new(reader.clone().read_bytes()?).read_varint()?;
        for index in first_index..=last_index {
            if visit_event(index, reader.read_bytes()?, first_index).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok::<_, DecodeError>(ControlFlow::Continue(()))
    };
    let mut result = Ok(());
    let range = create_event_key(session, *indexes.start())..=create_event_key(session, last_key_index);
    state.scan_range(range, &mut |key, record| match visit_record(key.parts[1], record) {
        Ok(_) if key.parts[1] >= *indexes.end() => ControlFlow::Break(()),
        Ok(flow) => flow,
        Err(error) => {
            result = Err(error);
            ControlFlow::Break(())
        }
    })?;
    Ok(result?)
}
