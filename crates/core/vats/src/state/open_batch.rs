//! What the vats have changed since the last batch, and must add to the next.

use kenvat_protocol::VatId;
use kenvat_protocol::state::WriteBatch;

use super::vat::Vat;

#[derive(Default)]
pub struct OpenBatch {
    /// The start of the next batch: the changes of the instances that jobs have taken, and of those that were written early.
    pub detached_changes: WriteBatch,
    /// An estimate of what the turns since the last batch add to the next.
    pub unwritten_bytes: u64,
    /// For encoding records. It is empty between uses, and kept for its capacity.
    pub buffer: Vec<u8>,
    /// `None` stands for a vat whose changes were written right after its turns.
    dirty_vats: Vec<Option<VatId>>,
}

impl OpenBatch {
    pub fn mark_dirty(&mut self, vat: &mut Vat) {
        if !std::mem::replace(&mut vat.is_dirty, true) {
            vat.dirty_index = self.dirty_vats.len() as u32;
            self.dirty_vats.push(Some(vat.id));
        }
    }

    /// Records that all changes of the dirty `vat` are in `detached_changes`.
    pub fn mark_written(&mut self, vat: &mut Vat) {
        self.dirty_vats[vat.dirty_index as usize] = None;
        vat.is_dirty = false;
    }

    pub fn has_marked_vats(&self) -> bool {
        !self.dirty_vats.is_empty()
    }

    /// Returns a vat whose changes the caller must write.
    pub fn pop_dirty_vat(&mut self) -> Option<VatId> {
        std::iter::from_fn(|| self.dirty_vats.pop()).flatten().next()
    }
}
