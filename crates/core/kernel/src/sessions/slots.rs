//! The c-lists of all sessions. They hold object references only.

use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::prefetch::{Lookahead, prefetch_value};
use kenvat_protocol::session::{ClientHandle, Command, ROOT_SLOT, SessionRequest};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::SESSION_SLOTS;
use kenvat_protocol::{HashMap, VatId};
use kenvat_shard_state::{StateOverlay, get_weight};

use super::session::Session;

/// The cache is emptied at this size, which takes 10 to 20 MiB. A restricted reference counts as several.
const MAX_CACHED_SLOT_COUNT: u64 = 220_000;
/// A miss reads this many adjacent slots, which costs little more than one and fills a new leader's cache sooner.
const READ_SLOT_COUNT: u64 = 64;

#[derive(Default)]
pub struct Slots {
    cache: HashMap<(VatId, u64), ObjectReference>,
    /// The weight of the restrictions that were read since the cache was last emptied.
    restriction_weight: u64,
    /// The slots do not all fit, so adjacent ones would displace those in use.
    has_overflowed: bool,
}

fn create_slot_key(session: &Session, slot: u64) -> StateKey {
    StateKey::new(SESSION_SLOTS, [session.id.index(), slot, 0])
}

/// Returns the new slot of `reference`. The caller saves the session's progress.
pub fn insert_reference(session: &mut Session, reference: &ObjectReference, overlay: &mut StateOverlay) -> u64 {
    session.progress.last_slot += 1;
    session.progress.slot_count += get_weight(reference.restriction.as_deref());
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
        if self.cache.len() as u64 + self.restriction_weight >= MAX_CACHED_SLOT_COUNT {
            self.cache.clear();
            self.restriction_weight = 0;
            self.has_overflowed = true;
        }
        let index_mask = if self.has_overflowed { 0 } else { READ_SLOT_COUNT - 1 };
        let range = create_slot_key(session, slot & !index_mask)..=create_slot_key(session, slot | index_mask);
        for (key, reference) in overlay.scan_records::<ObjectReference>(state, range, usize::MAX)? {
            self.restriction_weight += get_weight(reference.restriction.as_deref()) - get_weight(None);
            self.cache.insert((session.id, key.parts[1]), reference);
        }
        Ok(self.cache.get(&(session.id, slot)).cloned())
    }

    /// Loads the cached references that the calls among `requests` name, and returns the vats of their targets.
    pub fn prefetch_references(&self, requests: &[&SessionRequest]) -> Lookahead<VatId> {
        let (mut targets, mut arguments) = (Lookahead::new(), Lookahead::new());
        for request in requests {
            if let SessionRequest::Submit { credential, command: Command::Call { target_slot, handles, .. }, .. } =
                request
            {
                targets.push((credential.session, *target_slot));
                if let Some(&ClientHandle::Slot(slot)) = handles.first() {
                    arguments.push((credential.session, slot));
                }
            }
        }
        arguments.iter().filter_map(|key| self.cache.get(key)).for_each(prefetch_value);
        targets.iter().filter_map(|key| Some(self.cache.get(key)?.vat)).collect()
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
        let cached = self.cache.remove(&(session.id, slot));
        if let Some(reference) = if cached.is_some() { cached } else { overlay.read_record(state, key)? } {
            overlay.delete(key);
            session.progress.slot_count -= get_weight(reference.restriction.as_deref());
        }
        Ok(())
    }
}
