//! The vats' part in the conversion of Wasm ledgers to the ledger service.
//!
//! During the conversion the vats are *paused*: contracts and timers wait, so the ledgers run out of messages. A ledger is then
//! *frozen*, and runs `Export` turns of which nothing is saved. Its stored state stays as it is until it is retired.

use std::collections::BTreeSet;

use kenvat_protocol::message::Reference;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{AccountId, CodeHash, Role, Status, VatId, tables};
use kenvat_shard_state::Refusal;

use crate::execution::trigger::{Trigger, Turn};
use crate::management::reclamation::ALL_SECTIONS;
use crate::scheduling::dispatch::Dispatcher;
use crate::state::keys::{decode_vat, get_vat_key};
use crate::state::vat::{VatRecord, VatState};
use crate::{VatContext, Vats};

const RECORDS_PER_SCAN: usize = 256;

#[derive(Default)]
pub struct Pause {
    /// The contracts that would have run.
    parked_vats: BTreeSet<VatId>,
    export: Option<Export>,
}

struct Export {
    vat: VatId,
    chunk_count: u64,
    /// Whether the last turn was the last one, or has failed.
    has_ended: bool,
    /// The result of the last turn, until the importer takes it.
    chunk: Option<Result<LedgerChunk, String>>,
}

/// A chunk of a ledger's state.
pub struct LedgerChunk {
    pub bytes: Vec<u8>,
    pub is_last: bool,
}

/// What [`Vats::find_wasm_ledger`] has found.
pub enum LedgerSearch {
    /// With its owner.
    Found(VatId, AccountId),
    /// The search continues from this vat.
    Incomplete(VatId),
    Finished,
}

impl Vats {
    /// Stops all contracts, timers and deletions. It must precede the first turn of this leader.
    pub fn pause(&mut self) {
        self.shared.pause = Some(Box::default());
    }

    #[inline]
    pub fn is_paused(&self) -> bool {
        self.shared.pause.is_some()
    }

    pub fn resume(&mut self) {
        for id in self.shared.pause.take().map(|pause| pause.parked_vats).unwrap_or_default() {
            if let Some(vat) = self.table.get_mut(&id) {
                self.shared.schedule_vat(vat);
            }
        }
    }

    /// Returns whether a ledger or a service has input left. It visits every entry of the table.
    pub fn has_system_work(&self) -> bool {
        self.table
            .values()
            .filter(|vat| vat.id.role() != Some(Role::Contract))
            .any(|vat| vat.get_message_count() > 0 || vat.upgrade.is_some() || vat.record.state == VatState::Starting)
    }

    /// Searches some of the vats from `start` on for a ledger with a module. It deletes one that has never started.
    pub fn find_wasm_ledger(&mut self, start: VatId, context: &mut VatContext) -> Result<LedgerSearch, StateError> {
        let range =
            get_vat_key(tables::VAT_RECORDS, start)..=*StateKey::get_prefix_range(tables::VAT_RECORDS, &[]).end();
        let records = self.shared.overlay.scan_records::<VatRecord>(context.state, range, RECORDS_PER_SCAN + 1)?;
        for (index, (key, record)) in records.into_iter().enumerate() {
            let id = decode_vat(self.shared.shard, key.parts[0]);
            if index == RECORDS_PER_SCAN {
                return Ok(LedgerSearch::Incomplete(id));
            }
            if id.role() != Some(Role::Ledger) || record.code_hash == CodeHash::default() {
                continue;
            }
            if record.state == VatState::Started {
                return Ok(LedgerSearch::Found(id, record.account));
            }
            // Version 0.2.0 could refuse the start message, and keep the record.
            let (vat, shared) = self.load_vat(id, context)?;
            shared.delete_vat(vat, context)?;
        }
        Ok(LedgerSearch::Finished)
    }

    /// Makes the turns export ledger `id` from its first chunk.
    pub fn start_export(&mut self, id: VatId, context: &mut VatContext) -> Result<(), StateError> {
        let (vat, shared) = self.load_vat(id, context)?;
        shared.schedule_vat(vat);
        let pause = shared.pause.as_mut().expect("the vats are paused");
        pause.export = Some(Export { vat: id, chunk_count: 0, has_ended: false, chunk: None });
        Ok(())
    }

    pub fn has_exported_chunk(&self) -> bool {
        self.shared.pause.as_ref().and_then(|pause| pause.export.as_ref()).is_some_and(|export| export.chunk.is_some())
    }

    /// Returns the next chunk if it is ready, or why its turn has failed.
    pub fn take_exported_chunk(&mut self) -> Option<Result<LedgerChunk, String>> {
        let export = self.shared.pause.as_mut()?.export.as_mut()?;
        let chunk = export.chunk.take()?;
        let vat = self.table.get_mut(&export.vat).expect("a frozen vat is resident");
        self.shared.schedule_vat(vat);
        Some(chunk)
    }

    /// Returns the reference in `slot` of the ledger that is being exported.
    pub fn read_exported_slot(&self, slot: u64) -> Option<Reference> {
        let export = self.shared.pause.as_ref()?.export.as_ref()?;
        self.table.get(&export.vat)?.instance.as_ref()?.clist.get_reference(slot)
    }

    /// Frees the memory of the ledger that was being exported, with all changes of the export.
    pub fn end_export(&mut self) {
        let export = self.shared.pause.as_mut().and_then(|pause| pause.export.take());
        if let Some(vat) = export.and_then(|export| self.table.get_mut(&export.vat)) {
            self.shared.unload_instance(vat);
            self.shared.schedule_vat(vat);
        }
    }

    /// Turns the record of ledger `id` into that of a native one. Its heap, references and timers are deleted after the pause.
    pub fn retire_wasm_ledger(&mut self, id: VatId, context: &mut VatContext) -> Result<(), StateError> {
        let (vat, shared) = self.load_vat(id, context)?;
        shared.unload_instance(vat);
        for table in [tables::VAT_DATA, tables::TIMERS] {
            shared.reclamation.add_range(table, id, ALL_SECTIONS, &shared.batches, &mut shared.overlay);
        }
        shared.scheduling.wakeups.remove_vat(id, &mut shared.overlay);
        vat.has_due_timers = false;
        let code_hash = std::mem::take(&mut vat.record.code_hash);
        shared.update_heap_size(vat, 0);
        shared.schedule_vat(vat);
        shared.release_module(code_hash, context)
    }

    /// Sets `ledger_bytes` to zero for some of the committed accounts from `start` on. Returns the next one, if any remains.
    pub fn reset_ledger_bytes(
        &mut self,
        start: AccountId,
        state: &mut dyn StateReader,
    ) -> Result<Option<AccountId>, StateError> {
        let range = StateKey::new(tables::ACCOUNT_USAGE, [start.0, 0, 0])
            ..=*StateKey::get_prefix_range(tables::ACCOUNT_USAGE, &[]).end();
        let entries = self.shared.overlay.scan_bytes(state, range, RECORDS_PER_SCAN + 1)?;
        let mut accounts = entries.into_iter().map(|(key, _)| AccountId(key.parts[0]));
        for account in accounts.by_ref().take(RECORDS_PER_SCAN) {
            self.shared.accounts.load_account(account, state)?;
            if self.shared.accounts.get_usage(account).ledger_bytes > 0 {
                self.shared.accounts.modify_allocation(account).ledger_bytes = 0;
            }
        }
        Ok(accounts.next())
    }
}

impl Dispatcher<'_, '_> {
    /// Keeps a contract from running while the vats are paused. Returns whether it waits.
    #[inline]
    pub fn park_contract(&mut self) -> bool {
        let pause = self.shared.pause.as_mut().filter(|_| self.vat.id.role() == Some(Role::Contract));
        pause.map(|pause| pause.parked_vats.insert(self.vat.id)).is_some()
    }

    /// Handles one input of a ledger while the vats are paused. Returns false if there is none.
    #[cold]
    pub fn run_paused_step(&mut self) -> Result<bool, StateError> {
        if self.vat.upgrade.is_some() {
            self.abort_upgrade(Refusal::new(Status::Forbidden, "ledgers are now part of the runtime"))?;
        }
        let id = self.vat.id;
        let Some(export) = self.find_export().filter(|export| export.vat == id) else {
            return self.run_next_message();
        };
        let chunk_index = export.chunk_count;
        if export.chunk.is_some() || export.has_ended || !self.ensure_resident()? {
            return Ok(false);
        }
        let instance = self.vat.get_instance();
        if !instance.is_frozen && !self.shared.batches.is_committed(instance.last_change) {
            self.shared.wait_for_commit(self.vat);
            return Ok(false);
        }
        instance.is_frozen = true;
        self.run_turn(&Turn::new(Trigger::Export { chunk_index })).map(|()| false)
    }

    fn find_export(&mut self) -> Option<&mut Export> {
        self.shared.pause.as_mut()?.export.as_mut()
    }

    /// Keeps the chunk of a frozen ledger's `Export` turn.
    #[cold]
    pub fn finish_frozen_export(&mut self, result: Result<(), String>) {
        let chunk = self.context.runtime.effects.state_chunk.take();
        let export = self.find_export().expect("a frozen ledger is being exported");
        let chunk = result.and_then(|()| chunk.ok_or_else(|| "the module did not call WriteState".into()));
        export.has_ended = !matches!(chunk, Ok((_, false)));
        export.chunk = Some(chunk.map(|(bytes, is_last)| LedgerChunk { bytes, is_last }));
        export.chunk_count += 1;
    }
}
