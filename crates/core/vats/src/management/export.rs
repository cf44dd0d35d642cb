//! Hands the state of the Wasm escrow that version 0.1.0 has stored to the native service that replaces it.
//!
//! The stored module runs only `Export` turns. Unlike those of an upgrade, each is saved, in the batch that imports its chunk,
//! so a new leader continues with the next one. The batch of the last chunk deletes the vat. Messages wait in its inbox until
//! then, and the native service takes them from there.

use kenvat_protocol::message::Reference;
use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{Role, ShardId, Status, VatId, tables};
use kenvat_shard_state::{Host, Refusal};

use crate::execution::trigger::{Trigger, Turn};
use crate::scheduling::dispatch::Dispatcher;
use crate::state::clist::UndoLog;
use crate::state::keys::get_vat_key;
use crate::state::vat::VatState;
use crate::{VatContext, Vats};

/// Imports one chunk, and returns the cost in fuel. Its second argument removes a reference from the exporting vat's c-list.
pub type StateImporter<'a> =
    dyn FnMut(&[u8], &mut dyn FnMut(u64) -> Option<Reference>, &mut dyn Host) -> Result<u64, StateError> + 'a;

pub struct ExportedChunk {
    bytes: Vec<u8>,
    is_last: bool,
}

pub fn has_wasm_escrow(shard: ShardId, state: &mut dyn StateReader) -> Result<bool, StateError> {
    Ok(state.read_value(get_vat_key(tables::VAT_RECORDS, VatId::new(shard, Role::Escrow, 0)))?.is_some())
}

impl Vats {
    /// Returns whether the Wasm escrow has chunks left to export.
    #[inline]
    pub fn has_wasm_escrow(&self) -> bool {
        self.shared.has_wasm_escrow
    }

    /// Must follow the opening of the inboxes.
    pub(crate) fn resume_export(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        if self.shared.has_wasm_escrow {
            let (vat, shared) = self.load_vat(VatId::new(self.shared.shard, Role::Escrow, 0), context)?;
            shared.schedule_vat(vat);
        }
        Ok(())
    }
}

impl Dispatcher<'_, '_> {
    /// Exports one chunk. Returns false if the export must wait, has ended, or has a chunk for [`Self::import_exported_chunk`].
    #[cold]
    pub fn run_export_step(&mut self) -> Result<bool, StateError> {
        if self.vat.upgrade.is_some() {
            self.abort_upgrade(Refusal::new(Status::Forbidden, "the escrow is now part of the runtime"))?;
        }
        let state = self.vat.record.state;
        match state {
            VatState::Deleted => return Ok(false),
            VatState::Starting => self.delete_exported_vat()?,
            VatState::Started if !self.ensure_resident()? => return Ok(false),
            // The module keeps its own position, and ignores the index.
            VatState::Started => self.run_turn(&Turn::new(Trigger::Export { chunk_index: 0 }))?,
        }
        Ok(self.shared.exported_chunk.is_none())
    }

    /// Keeps the chunk of an `Export` turn for [`Self::import_exported_chunk`].
    #[cold]
    pub fn finish_native_export(&mut self, result: Result<(), String>) -> Result<(), StateError> {
        let chunk = self.context.runtime.effects.state_chunk.take();
        if let Err(cause) = result {
            self.wait_for_retry(&cause);
            return Ok(());
        }
        let (bytes, is_last) = chunk.ok_or_else(|| StateError(format!("escrow {} exports no state", self.vat.id)))?;
        self.shared.exported_chunk = Some(ExportedChunk { bytes, is_last });
        Ok(())
    }

    /// After an error the shard stops, and so does not save the turn that exported the chunk.
    #[cold]
    pub fn import_exported_chunk(&mut self, importer: &mut StateImporter<'_>) -> Result<(), StateError> {
        let Some(ExportedChunk { bytes, is_last }) = self.shared.exported_chunk.take() else { return Ok(()) };
        // The deletion of the vat would answer any right to reply that stayed in its c-list.
        let (clist, mut undo_log) = (&mut self.vat.get_instance().clist, UndoLog::default());
        let take_slot = &mut |name| clist.get_reference(name).inspect(|_| clist.remove_reference(name, &mut undo_log));
        self.fuel_used += importer(&bytes, take_slot, &mut self.shared.create_host(self.context, self.sink))?;
        self.shared.schedule_vat(self.vat);
        if is_last { self.delete_exported_vat() } else { Ok(()) }
    }

    fn delete_exported_vat(&mut self) -> Result<(), StateError> {
        self.shared.has_wasm_escrow = false;
        self.shared.delete_vat(self.vat, self.context)
    }
}
