//! The c-lists of all sessions. They hold object references only.

use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::session::ROOT_SLOT;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{HashMap, VatId};

use super::session::Session;
use crate::overlay::StateOverlay;
use crate::tables::SESSION_SLOTS;

/// The cache is emptied at this size, which takes about 10 MiB.
const MAX_CACHED_SLOT_COUNT: usize = 220_000;
/// A miss reads this many adjacent slots, which costs little more than one and fills a new leader's cache sooner.
const READ_SLOT_COUNT: u64 = 64;

#[derive(Default)]
pub struct Slots {
    cache: HashMap<(VatId, u64), ObjectReference>,
    /// The slots do not all fit, so adjacent ones would displace those in use.
    has_overflowed: bool,
}

fn create_slot_key(session: &Session, slot: u64) -> StateKey {
    StateKey::new(SESSION_SLOTS, [session.id.index(), slot, 0])
}

/// Returns the new slot of `reference`. The caller saves the session's progress.
pub fn insert_reference(session: &mut Session, reference: &ObjectReference, overlay: &mut StateOverlay) -> u64 {
    session.progress.last_slot += 1;
    session.progress.slot_count += 1;
    overlay.put_record(create_slot_key(session, session.progress.last_slot), reference);
    session.progress.last_slot
}

impl Slots {
    pub fn find_reference(
        &mut self,
        session: &Session,
        slot: u64,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<Option<ObjectReference>, StateError> {
        if slot == ROOT_SLOT {
            return Ok(Some(session.record.token.target.clone()));
        }
        if let Some(reference) = self.cache.get(&(session.id, slot)) {
            return Ok(Some(reference.clone()));
        }
        if self.cache.len() >= MAX_CACHED_SLOT_COUNT {
            self.cache.clear();
            self.has_overflowed = true;
        }
        let index_mask = if self.has_overflowed { 0 } else { READ_SLOT_COUNT - 1 };
        let range = create_slot_key(session, slot & !index_mask)..=create_slot_key(session, slot | index_mask);
        let records = overlay.scan_records(state, range, usize::MAX)?;
        self.cache.extend(records.into_iter().map(|(key, reference)| ((session.id, key.parts[1]), reference)));
        Ok(self.cache.get(&(session.id, slot)).cloned())
    }

    /// Frees `slot` unless it is empty or the root. The caller saves the session's progress.
    pub fn remove_reference(
        &mut self,
        session: &mut Session,
        slot: u64,
        overlay: &mut StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<(), StateError> {
        let key = create_slot_key(session, slot);
        if self.cache.remove(&(session.id, slot)).is_some() || overlay.read_bytes(state, key)?.is_some() {
            overlay.delete(key);
            session.progress.slot_count -= 1;
        }
        Ok(())
    }
}
