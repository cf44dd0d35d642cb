//! The references that one vat holds.
//!
//! The stored form is an array of 32-byte entries in pages that change through patches, like a heap. A vat with fifty
//! references therefore has one key, not fifty.

use std::sync::Arc;

use kenvat_protocol::abi::Handle;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::message::{ObjectReference, Reference, ReplyTarget, Restriction};
use kenvat_protocol::patch::{BLOCK_BYTES, PAGE_BYTES, WORD_BYTES, read_record, write_record};
use kenvat_protocol::state::{StateError, StateKey, WriteBatch};
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::{BYTES_PER_WEIGHT, get_weight};
use smallvec::SmallVec;

use super::keys::{SECTION_CLIST, SECTION_RESTRICTION, get_data_key};

/// An entry holds `target`, `id`, `generation` and for a right to reply `account`, each at a multiple of 8 bytes.
const ENTRY_BYTES: usize = 32;
const ENTRIES_PER_PAGE: usize = PAGE_BYTES / ENTRY_BYTES;
const ENTRY_WORD_MASK: u16 = 0b1_1111;
const ACCOUNT_WORD_MASK: u16 = 0b1100_0000;
const GENERATION_WORD_MASK: u16 = 0b1_0000;
const REPLY_COUNT_GRANULARITY: u32 = 64;
/// Keeps a slot name positive as a syscall result.
const MAX_GENERATION: u32 = i32::MAX as u32;

#[derive(Clone, Default)]
struct Slot {
    /// A vat id, with [`Handle::REPLY_FLAG`] for a right to reply.
    target: u64,
    /// The object id or call id.
    id: u64,
    /// The account of a right to reply.
    account: AccountId,
    restriction: Option<Arc<Restriction>>,
    /// The upper half of the slot's name, which tells it from earlier uses of the index. Zero marks a free slot.
    generation: u32,
    stored: StoredState,
}

/// What the written batches say about a slot.
#[derive(Clone, Copy, Default)]
struct StoredState {
    is_occupied: bool,
    is_restricted: bool,
    is_stale: bool,
}

impl Slot {
    fn to_reference(&self) -> Reference {
        let vat = VatId(self.target & !Handle::REPLY_FLAG);
        if self.target & Handle::REPLY_FLAG == 0 {
            Reference::Object(ObjectReference { vat, object_id: self.id, restriction: self.restriction.clone() })
        } else {
            Reference::Reply(ReplyTarget { vat, call_id: self.id, account: self.account })
        }
    }

    /// Returns a block that holds this slot's entry at `block_offset`.
    fn encode_block(&self, block_offset: usize) -> [u8; BLOCK_BYTES] {
        let fields = [self.target, self.id, self.generation.into(), self.account.0].map(u64::to_le_bytes);
        let mut block = [0; BLOCK_BYTES];
        block[block_offset..][..ENTRY_BYTES].copy_from_slice(fields.as_flattened());
        block
    }

    fn decode_entry(&mut self, entry: &[u8]) {
        let [target, id, generation, account] =
            std::array::from_fn(|index| u64::from_le_bytes(entry.as_chunks().0[index]));
        (self.target, self.id, self.generation) = (target, id, generation as u32);
        self.account = AccountId(account);
        self.stored.is_occupied = generation != 0;
    }

    fn get_reply_count(&self) -> u32 {
        (self.generation != 0 && self.target & Handle::REPLY_FLAG != 0).into()
    }

    fn get_weight(&self) -> u64 {
        if self.generation == 0 { 0 } else { get_weight(self.restriction.as_deref()) }
    }
}

/// The previous contents of the slots that a turn changed, oldest first.
#[derive(Default)]
pub struct UndoLog(Vec<(u32, Slot)>);

impl UndoLog {
    pub fn get_position(&self) -> usize {
        self.0.len()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

#[derive(Default)]
pub struct CList {
    slots: Vec<Slot>,
    free_indexes: SmallVec<[u32; 4]>,
    stale_indexes: SmallVec<[u32; 4]>,
    weight: u64,
    reply_count: u32,
    last_generation: u32,
}

impl CList {
    /// The generation counter is not stored, because a temporary slot must cost no log. It starts at `random_number`.
    pub fn new(random_number: u32) -> Self {
        Self { last_generation: random_number, ..Self::default() }
    }

    /// Applies a stored or logged page patch or restriction, where an empty `value` is a deletion.
    /// [`Self::finish_load`] follows the last.
    pub fn apply_entry(&mut self, key: StateKey, value: &[u8]) -> Result<(), StateError> {
        if key.parts[1] == SECTION_CLIST {
            return self.apply_page_patch(key.parts[2] as usize, value);
        }
        let restriction = (!value.is_empty()).then(|| decode_value(value)).transpose()?;
        self.update_loaded_slot(key.parts[2] as usize, |slot| {
            (slot.stored.is_restricted, slot.restriction) = (restriction.is_some(), restriction);
        });
        Ok(())
    }

    fn apply_page_patch(&mut self, page_index: usize, mut patch: &[u8]) -> Result<(), StateError> {
        while !patch.is_empty() {
            let record = read_record(&mut patch)?;
            for block_offset in (0..BLOCK_BYTES).step_by(ENTRY_BYTES) {
                let offset = page_index * PAGE_BYTES + record.block_index * BLOCK_BYTES + block_offset;
                self.update_loaded_slot(offset / ENTRY_BYTES, |slot| {
                    let mut block = slot.encode_block(block_offset);
                    record.apply(&mut block);
                    slot.decode_entry(&block[block_offset..]);
                });
            }
        }
        Ok(())
    }

    fn update_loaded_slot(&mut self, index: usize, update: impl FnOnce(&mut Slot)) {
        if self.slots.len() <= index {
            self.slots.resize(index + 1, Slot::default());
        }
        let slot = &mut self.slots[index];
        self.weight -= slot.get_weight();
        self.reply_count -= slot.get_reply_count();
        update(slot);
        self.reply_count += slot.get_reply_count();
        self.weight += slot.get_weight();
    }

    /// Finds the free slots, of which the lowest is the next to be used.
    pub fn finish_load(&mut self) {
        let indexes = (0..self.slots.len() as u32).rev();
        self.free_indexes = indexes.filter(|&index| self.slots[index as usize].generation == 0).collect();
    }

    /// Returns the sum of [`get_weight`] over all references.
    pub fn weight(&self) -> u64 {
        self.weight
    }

    /// Returns the number of rights to reply.
    pub fn reply_count(&self) -> u32 {
        self.reply_count
    }

    /// Returns the number of rights to reply, rounded down so that it rarely changes.
    pub fn get_rounded_reply_count(&self) -> u64 {
        u64::from(self.reply_count - self.reply_count % REPLY_COUNT_GRANULARITY)
    }

    pub fn get_resident_bytes(&self) -> usize {
        let restriction_weight = (self.weight as usize + self.free_indexes.len()).saturating_sub(self.slots.len());
        self.slots.capacity() * size_of::<Slot>() + restriction_weight * BYTES_PER_WEIGHT as usize
    }

    /// Starts to load the slot that the next received reference takes, and its neighbors. Those are the other temporary ones,
    /// such as a right to reply that is kept for one call.
    #[inline]
    pub fn prefetch_slots(&self) {
        let index = self.free_indexes.last().map_or(self.slots.len(), |&index| index as usize);
        kenvat_sandbox::prefetch_value(&self.slots[index.saturating_sub(1)..self.slots.len().min(index + 2)]);
    }

    pub fn get_reference(&self, name: u64) -> Option<Reference> {
        let slot = self.slots.get(name as u32 as usize)?;
        (slot.generation != 0 && u64::from(slot.generation) == name >> 32).then(|| slot.to_reference())
    }

    /// Returns the name of a new slot that holds `reference`.
    pub fn insert_reference(&mut self, reference: Reference, undo_log: &mut UndoLog) -> u64 {
        let (target, id, account, restriction) = match reference {
            Reference::Object(object) => (object.vat.0, object.object_id, AccountId::default(), object.restriction),
            Reference::Reply(reply) => (reply.vat.0 | Handle::REPLY_FLAG, reply.call_id, reply.account, None),
        };
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() as u32 - 1
        });
        self.last_generation = self.last_generation % MAX_GENERATION + 1;
        let slot = Slot { target, id, account, restriction, generation: self.last_generation, ..Slot::default() };
        undo_log.0.push((index, self.replace_slot(index, slot)));
        u64::from(self.last_generation) << 32 | u64::from(index)
    }

    /// Frees slot `name`, for which [`Self::get_reference`] must have returned a reference.
    pub fn remove_reference(&mut self, name: u64, undo_log: &mut UndoLog) {
        let index = name as u32;
        undo_log.0.push((index, self.replace_slot(index, Slot::default())));
        self.free_indexes.push(index);
    }

    /// Undoes the changes after `position` in `undo_log`.
    pub fn undo_changes(&mut self, undo_log: &mut UndoLog, position: usize) {
        for (index, previous) in undo_log.0.drain(position..).rev() {
            if previous.generation == 0 {
                self.free_indexes.push(index);
            } else {
                assert_eq!(self.free_indexes.pop(), Some(index), "changes are undone in reverse order");
            }
            let was_stale = previous.stored.is_stale;
            self.replace_slot(index, previous);
            // Nothing counts what an undone turn adds to a batch, so a slot that is as stored is not written again.
            if !was_stale {
                assert_eq!(self.stale_indexes.pop(), Some(index), "no batch is written before changes are undone");
                self.slots[index as usize].stored.is_stale = false;
            }
        }
    }

    fn replace_slot(&mut self, index: u32, mut replacement: Slot) -> Slot {
        let slot = &mut self.slots[index as usize];
        if !slot.stored.is_stale {
            self.stale_indexes.push(index);
        }
        replacement.stored = StoredState { is_stale: true, ..slot.stored };
        self.weight = self.weight + replacement.get_weight() - slot.get_weight();
        self.reply_count = self.reply_count + replacement.get_reply_count() - slot.get_reply_count();
        std::mem::replace(slot, replacement)
    }

    /// Adds the net changes since the last call to `batch`. `patch` is an empty buffer, and is left empty.
    pub fn write_changes(&mut self, vat: VatId, batch: &mut WriteBatch, patch: &mut Vec<u8>) {
        let get_page_index = |index: u32| u64::from(index) / ENTRIES_PER_PAGE as u64;
        self.stale_indexes.sort_unstable();
        for indexes in self.stale_indexes.chunk_by(|left, right| get_page_index(*left) == get_page_index(*right)) {
            for &index in indexes {
                let slot = &mut self.slots[index as usize];
                let is_occupied = slot.generation != 0;
                if is_occupied || slot.stored.is_occupied {
                    encode_entry(index, slot, patch);
                }
                let restriction_key = get_data_key(vat, SECTION_RESTRICTION, index.into());
                match &slot.restriction {
                    Some(restriction) => batch.put(restriction_key, &encode_value(restriction)),
                    None if slot.stored.is_restricted => batch.delete(restriction_key),
                    None => {}
                }
                slot.stored = StoredState { is_occupied, is_restricted: slot.restriction.is_some(), is_stale: false };
            }
            if !patch.is_empty() {
                batch.patch(get_data_key(vat, SECTION_CLIST, get_page_index(indexes[0])), patch);
                patch.clear();
            }
        }
        self.stale_indexes.clear();
    }
}

/// Returns the rights to reply in a stored page.
pub fn find_reply_targets(page_patch: &[u8]) -> Result<Vec<ReplyTarget>, StateError> {
    let mut clist = CList::default();
    clist.apply_page_patch(0, page_patch)?;
    let to_reply_target = |slot: &Slot| match slot.to_reference() {
        Reference::Reply(target) if slot.generation != 0 => Some(target),
        _ => None,
    };
    Ok(clist.slots.iter().filter_map(to_reply_target).collect())
}

fn encode_entry(index: u32, slot: &Slot, patch: &mut Vec<u8>) {
    let page_offset = index as usize % ENTRIES_PER_PAGE * ENTRY_BYTES;
    let block_offset = page_offset % BLOCK_BYTES;
    let block = slot.encode_block(block_offset);
    let account_mask = if slot.target & Handle::REPLY_FLAG == 0 { 0 } else { ACCOUNT_WORD_MASK };
    let word_mask = if slot.generation == 0 { GENERATION_WORD_MASK } else { ENTRY_WORD_MASK | account_mask };
    write_record(patch, (page_offset / BLOCK_BYTES) as u16, word_mask << (block_offset / WORD_BYTES), &block);
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn undone_changes_add_nothing_to_a_batch_and_hide_no_earlier_change() {
        let (mut rng, vat) = (ChaCha8Rng::seed_from_u64(0), VatId(0));
        // The second list gets only the changes that are not undone, and the first also all others.
        let (mut clists, mut names) = ([CList::new(0), CList::new(0)], Vec::new());
        for object_id in 0..5000 {
            let (is_undone, mut undo_log) = (rng.random_bool(0.5), UndoLog::default());
            let (initial_names, initial_generation) = (names.clone(), clists[0].last_generation);
            for _ in 0..rng.random_range(1..5) {
                let (first, second) = clists.split_at_mut(1);
                let (first, second) = (&mut first[0], Some(&mut second[0]).filter(|_| !is_undone));
                if names.is_empty() || (names.len() < 20 && rng.random()) {
                    let object = ObjectReference::new(vat, object_id).attenuate(Some(vec!["run".into()]), None);
                    let reference = Reference::Object(object.unwrap());
                    second.map(|clist| clist.insert_reference(reference.clone(), &mut UndoLog::default()));
                    names.push(first.insert_reference(reference, &mut undo_log));
                } else {
                    let name = names.swap_remove(rng.random_range(0..names.len()));
                    second.into_iter().for_each(|clist| clist.remove_reference(name, &mut UndoLog::default()));
                    first.remove_reference(name, &mut undo_log);
                }
            }
            if is_undone {
                clists[0].undo_changes(&mut undo_log, 0);
                (names, clists[0].last_generation) = (initial_names, initial_generation);
            }
            if rng.random_bool(0.3) {
                let [batch, expected_batch] = clists.each_mut().map(|clist| {
                    let mut batch = WriteBatch::default();
                    clist.write_changes(vat, &mut batch, &mut Vec::new());
                    batch.into_bytes()
                });
                assert_eq!(batch, expected_batch, "object_id {object_id}");
            }
        }
    }
}
