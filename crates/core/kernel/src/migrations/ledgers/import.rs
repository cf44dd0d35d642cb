//! The stages in which a shard works on its own state.

use kenvat_ledger::conversion::{IMPORTED_TABLES, LedgerImport};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{AccountId, Role, VatId};
use kenvat_shard_state::Host;
use kenvat_vats::{LedgerChunk, LedgerSearch};

use super::packets::Stage;
use crate::Context;
use crate::built_in::register_converted_ledger;
use crate::services::Services;

const DELETED_KEYS_PER_STEP: usize = 512;
const VERIFIED_RECORDS_PER_STEP: usize = 16_384;

/// What this leader has in progress within a stage.
#[derive(Default)]
pub enum Task {
    #[default]
    None,
    /// With the first key that may remain.
    Deletion(StateKey),
    Import(Box<LedgerImport>),
    Verification,
}

pub enum Outcome {
    /// The saved stage stays.
    Unchanged,
    Progress(Stage),
    /// The stage may run only once the open batch has committed.
    ProgressAfterCommit(Stage),
    /// The attempt must be repeated.
    Failure(String),
}

pub struct Importer<'a, 'context> {
    pub task: &'a mut Task,
    /// The actions that this attempt has applied.
    pub record_count: &'a mut u64,
    pub services: &'a mut Services,
    pub context: &'a mut Context<'context>,
}

pub fn get_first_vat(services: &Services) -> VatId {
    VatId::new(services.shard, Role::Contract, 0)
}

impl Importer<'_, '_> {
    pub fn clear_table(&mut self, table: u8) -> Result<Outcome, StateError> {
        let (start, end) = StateKey::get_prefix_range(table, &[]).into_inner();
        let start = if let Task::Deletion(key) = std::mem::take(self.task) { key } else { start };
        let (Services { vats, router, .. }, context) = (&mut *self.services, &mut self.context.as_vat_context());
        let mut host = vats.create_host(context, router);
        let entries = host.scan_values(start..=end, DELETED_KEYS_PER_STEP)?;
        entries.iter().for_each(|&(key, _)| host.delete_value(key));
        if let Some(&(key, _)) = entries.last() {
            *self.task = Task::Deletion(key);
            return Ok(Outcome::Unchanged);
        }
        let is_last = table == *IMPORTED_TABLES.end();
        Ok(Outcome::Progress(if is_last { Stage::Resetting(AccountId(0)) } else { Stage::Clearing(table + 1) }))
    }

    /// The import charges each account for what it really has.
    pub fn reset_accounts(&mut self, start: AccountId) -> Result<Outcome, StateError> {
        Ok(match self.services.vats.reset_ledger_bytes(start, self.context.state)? {
            Some(account) => Outcome::Progress(Stage::Resetting(account)),
            None => Outcome::ProgressAfterCommit(Stage::Importing(get_first_vat(self.services), 0)),
        })
    }

    pub fn import_ledgers(&mut self, vat: VatId, applied_count: u64) -> Result<Outcome, StateError> {
        if self.services.router.ledger.is_none() {
            self.services.select_ledger(true, self.context)?;
        }
        match self.task {
            Task::Import(_) => self.continue_import(vat, applied_count),
            Task::Verification => self.verify_import(),
            _ => self.start_import(vat, applied_count),
        }
    }

    fn start_import(&mut self, start: VatId, applied_count: u64) -> Result<Outcome, StateError> {
        let (vats, context) = (&mut self.services.vats, &mut self.context.as_vat_context());
        Ok(match vats.find_wasm_ledger(start, context)? {
            LedgerSearch::Found(vat, issuer) => {
                vats.start_export(vat, context)?;
                *self.task = Task::Import(Box::new(LedgerImport::new(vat, issuer, applied_count)));
                Outcome::Progress(Stage::Importing(vat, applied_count))
            }
            LedgerSearch::Incomplete(vat) => Outcome::Progress(Stage::Importing(vat, 0)),
            LedgerSearch::Finished => {
                self.services.call_ledger(self.context, |ledger, _| ledger.start_verification());
                *self.task = Task::Verification;
                Outcome::Unchanged
            }
        })
    }

    fn continue_import(&mut self, vat: VatId, applied_count: u64) -> Result<Outcome, StateError> {
        let (Task::Import(import), vats) = (&mut *self.task, &mut self.services.vats) else { unreachable!() };
        if !import.has_actions() {
            let Some(chunk) = vats.take_exported_chunk() else { return Ok(Outcome::Unchanged) };
            let result = chunk.and_then(|LedgerChunk { bytes, is_last }| {
                import.decode_chunk(&bytes, is_last, &mut |slot| vats.read_exported_slot(slot))
            });
            if let Err(cause) = result {
                return Ok(Outcome::Failure(format!("the export of ledger {vat} has failed: {cause}")));
            }
        }
        let max_fuel = self.context.runtime.options.vats.slice_fuel.max(1);
        self.services.call_ledger(self.context, |ledger, host| import.apply_actions(ledger, max_fuel, host))?;
        *self.record_count += import.get_applied_count() - applied_count;
        if !import.is_finished() {
            return Ok(Outcome::Progress(Stage::Importing(vat, import.get_applied_count())));
        }
        self.services.vats.end_export();
        *self.task = Task::None;
        Ok(Outcome::Progress(Stage::Importing(VatId::new(vat.shard(), Role::Contract, vat.index() + 1), 0)))
    }

    fn verify_import(&mut self) -> Result<Outcome, StateError> {
        let result = self
            .services
            .call_ledger(self.context, |ledger, host| ledger.verify_import(VERIFIED_RECORDS_PER_STEP, host))?;
        Ok(result.map_or(Outcome::Unchanged, |result| {
            *self.task = Task::None;
            result.map_or_else(Outcome::Failure, |parts| Outcome::Progress(Stage::Verified(parts)))
        }))
    }

    pub fn send_staged_messages(&mut self, round: u8, position: [u64; 2]) -> Result<Outcome, StateError> {
        let position = self
            .services
            .call_ledger(self.context, |ledger, host| ledger.send_staged_messages(round, position, host))?;
        Ok(Outcome::Progress(position.map_or(Stage::Retiring(round, get_first_vat(self.services)), |position| {
            Stage::Forwarding(round, position)
        })))
    }

    /// Returns `None` once no Wasm ledger is left.
    pub fn retire_ledger(&mut self, start: VatId) -> Result<Option<VatId>, StateError> {
        let (vats, context) = (&mut self.services.vats, &mut self.context.as_vat_context());
        match vats.find_wasm_ledger(start, context)? {
            LedgerSearch::Found(vat, account) => {
                vats.retire_wasm_ledger(vat, context)?;
                register_converted_ledger(self.services, vat, account);
                Ok(Some(vat))
            }
            LedgerSearch::Incomplete(vat) => Ok(Some(vat)),
            LedgerSearch::Finished => Ok(None),
        }
    }
}
