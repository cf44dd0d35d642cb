//! Converts the Wasm escrow that version 0.1.0 has stored, with its open offers.
//!
//! The stored module runs only `Export` turns. Unlike those of an upgrade, each is saved, in the batch that imports its chunk,
//! so a new leader continues with the next one. The batch of the last chunk deletes the vat. Messages wait in its inbox until
//! then, and the native escrow takes them from there.

use kenvat_protocol::Status;
use kenvat_protocol::state::StateError;

use crate::vats::execution::trigger::{Trigger, Turn};
use crate::vats::scheduling::dispatch::Dispatcher;
use crate::vats::state::clist::UndoLog;
use crate::vats::state::vat::VatState;
use crate::vats::{Refusal, VatContext, Vats};

impl Vats {
    /// Must follow the opening of the inboxes.
    pub(in crate::vats) fn resume_escrow(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        let id = self.shared.escrow.escrow.id();
        if self.shared.escrow.is_converting {
            let (vat, shared) = self.load_vat(id, context)?;
            shared.schedule_vat(vat);
        }
        self.shared.escrow.has_backlog = self.table.contains_key(&id);
        Ok(())
    }
}

impl Dispatcher<'_, '_> {
    /// Converts one chunk. Returns false if the conversion must wait or has ended.
    #[cold]
    pub fn run_conversion_step(&mut self) -> Result<bool, StateError> {
        if self.vat.upgrade.is_some() {
            self.abort_upgrade(Refusal::new(Status::Forbidden, "the escrow is now part of the runtime"))?;
        }
        let state = self.vat.record.state;
        match state {
            VatState::Deleted => return Ok(false),
            VatState::Starting => self.finish_conversion()?,
            VatState::Started if !self.ensure_resident()? => return Ok(false),
            // The module keeps its own position, and ignores the index.
            VatState::Started => self.run_turn(&Turn::new(Trigger::Export { chunk_index: 0 }))?,
        }
        Ok(true)
    }

    /// Imports the chunk of an `Export` turn. After an error the shard stops, and so does not save that turn.
    #[cold]
    pub fn import_escrow_chunk(&mut self, result: Result<(), String>) -> Result<(), StateError> {
        let chunk = self.context.runtime.effects.state_chunk.take();
        if let Err(cause) = result {
            self.wait_for_retry(&cause);
            return Ok(());
        }
        let (chunk, is_last) = chunk.ok_or_else(|| StateError(format!("escrow {} exports no state", self.vat.id)))?;
        // The deletion of the vat would answer any right to reply that stayed in its c-list.
        let (clist, mut undo_log) = (&mut self.vat.get_instance().clist, UndoLog::default());
        let take_slot = &mut |name| clist.get_reference(name).inspect(|_| clist.remove_reference(name, &mut undo_log));
        self.fuel_used += self
            .shared
            .call_escrow(self.context, self.sink, |escrow, host| escrow.import_chunk(&chunk, take_slot, host))?;
        if is_last { self.finish_conversion() } else { Ok(()) }
    }

    fn finish_conversion(&mut self) -> Result<(), StateError> {
        self.shared.escrow.is_converting = false;
        self.shared.delete_vat(self.vat, self.context)
    }
}
