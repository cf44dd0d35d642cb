//! Imports the ledgers that earlier versions have stored as Wasm vats. The kernel's migration of the same name decides when.
//!
//! A stored module exports its heap as records, which [`export`] turns into [`Action`]s without reading any state. The same heap
//! always gives the same actions, so a new leader exports it again, and skips those that have committed.
//!
//! An import sends nothing. It *stages* the calls that were waiting and its other messages, which leave once every shard has
//! verified its records. Until then, deleting [`IMPORTED_TABLES`] undoes it.

mod actions;
mod calls;
mod cursors;
mod export;
mod messages;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::message::Reference;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{LEDGER_STORE_VALUES, STAGED_MESSAGES, WASM_LEDGER_TOTALS};
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::Host;
use serde::{Deserialize, Serialize};

#[cfg(doc)]
use self::actions::Action;
pub(crate) use self::actions::{read_revocation_time, resolve_key_epoch};
pub(crate) use self::cursors::{OfferRange, has_wasm_cursors};
use self::export::ExportDecoder;
pub(crate) use self::messages::ConversionMessage;
pub use self::messages::report_unknown_holds;
use crate::LedgerService;
use crate::messages::PeerMessage;
use crate::operation::Operation;
use crate::store::Totals;
use crate::store::records::get_range_from;

/// All tables that an import writes. The rings of journals are not among them, and stay as they are.
pub const IMPORTED_TABLES: RangeInclusive<u8> = LEDGER_STORE_VALUES..=175;
/// The first round returns each deposit to the partition that was called. The second has all other staged messages.
pub const ROUND_COUNT: u8 = 2;
/// What an action costs, apart from the reads that it needs.
const ACTION_FUEL: u64 = 10_000;
const STAGED_MESSAGES_PER_STEP: usize = 64;

/// Returns the reference in a slot of the exporting vat's c-list.
pub type SlotReader<'a> = dyn FnMut(u64) -> Option<Reference> + 'a;

/// What one partition has, by its own export.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ExportedTotals {
    totals: Totals,
    /// Present in the first partition.
    supply_count: Option<u128>,
    is_partitioned: bool,
}

/// One shard's part of a ledger that is partitioned, or whose purses and holds do not add up to its supply.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerPart {
    pub ledger: VatId,
    /// The units or items in its purses and holds.
    pub count: u128,
    /// Present on the ledger's home.
    pub supply_count: Option<u128>,
}

/// One attempt to import one vat.
pub struct LedgerImport {
    decoder: ExportDecoder,
    /// The actions so far, including the skipped ones.
    action_count: u64,
    skipped_count: u64,
}

impl LedgerImport {
    /// `issuer` owns `vat`. Earlier attempts have committed the first `skipped_count` actions.
    pub fn new(vat: VatId, issuer: AccountId, skipped_count: u64) -> Self {
        Self { decoder: ExportDecoder::new(vat, issuer), action_count: 0, skipped_count }
    }

    /// Returns the `skipped_count` of an attempt that follows the open batch.
    pub fn get_applied_count(&self) -> u64 {
        self.action_count.max(self.skipped_count)
    }

    /// Returns whether [`Self::apply_actions`] has work.
    pub fn has_actions(&self) -> bool {
        !self.decoder.actions.is_empty()
    }

    pub fn is_finished(&self) -> bool {
        self.decoder.is_finished() && !self.has_actions()
    }

    pub fn decode_chunk(&mut self, chunk: &[u8], is_last: bool, read_slot: &mut SlotReader<'_>) -> Result<(), String> {
        self.decoder.decode_chunk(chunk, is_last, read_slot).map_err(|error| error.to_string())
    }

    /// Applies decoded actions for about `max_fuel`.
    pub fn apply_actions(
        &mut self,
        service: &mut LedgerService,
        max_fuel: u64,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let mut operation = Operation::new(service, host);
        while operation.fuel_used < max_fuel
            && let Some(action) = self.decoder.actions.pop_front()
        {
            self.action_count += 1;
            operation.charge_transition();
            if self.action_count > self.skipped_count {
                operation.fuel_used += ACTION_FUEL;
                operation.apply_action((self.decoder.vat, self.action_count), action)?;
            }
        }
        Ok(())
    }
}

impl LedgerService {
    /// Starts to count the imported records for [`Self::verify_import`].
    pub fn start_verification(&mut self) {
        self.store.start_totals();
    }

    /// Counts about `max_record_count` more records. At the end, it compares each ledger's totals with those of its export, and
    /// returns the parts that other shards may complete, or the first difference.
    pub fn verify_import(
        &mut self,
        max_record_count: usize,
        host: &mut dyn Host,
    ) -> Result<Option<Result<Vec<LedgerPart>, String>>, StateError> {
        let Some(mut stored_totals) = self.store.advance_totals(max_record_count, host)? else { return Ok(None) };
        let mut exports = BTreeMap::<VatId, ExportedTotals>::new();
        for (key, value) in host.scan_values(StateKey::get_prefix_range(WASM_LEDGER_TOTALS, &[]), usize::MAX)? {
            let (export, sum): (ExportedTotals, _) =
                (decode_value(&value)?, exports.entry(VatId(key.parts[0]).get_ledger_vat()).or_default());
            sum.totals.add_totals(&export.totals);
            (sum.supply_count, sum.is_partitioned) = (sum.supply_count.or(export.supply_count), export.is_partitioned);
        }
        let mut parts = Vec::new();
        for (ledger, ExportedTotals { totals, supply_count, is_partitioned }) in exports {
            let stored = Totals { facet_count: 0, ..stored_totals.remove(&ledger).unwrap_or_default() };
            if stored != totals {
                return Ok(Some(Err(format!(
                    "ledger {ledger} has exported {totals:?}, but the shard stores {stored:?}"
                ))));
            }
            let count = totals.purse_total + totals.hold_total;
            if is_partitioned || supply_count != Some(count) {
                parts.push(LedgerPart { ledger, count, supply_count });
            }
        }
        let extra_ledger = stored_totals.keys().min();
        Ok(Some(extra_ledger.map_or(Ok(parts), |ledger| Err(format!("ledger {ledger} has records but no export")))))
    }

    /// Sends and deletes some staged messages of `round` from `position` on. Returns the next position, unless none is left. All
    /// shards' messages of the earlier rounds must have arrived.
    pub fn send_staged_messages(
        &mut self,
        round: u8,
        position: [u64; 2],
        host: &mut dyn Host,
    ) -> Result<Option<[u64; 2]>, StateError> {
        let range = get_range_from(StateKey::new(STAGED_MESSAGES, [round.into(), position[0], position[1]]), 1);
        let mut entries = host.scan_values(range, STAGED_MESSAGES_PER_STEP + 1)?.into_iter();
        let mut operation = Operation::new(self, host);
        for (key, value) in entries.by_ref().take(STAGED_MESSAGES_PER_STEP) {
            let (shard, account, message): (ShardId, AccountId, PeerMessage) = decode_value(&value)?;
            operation.host.delete_value(key);
            match message {
                PeerMessage::Conversion(ConversionMessage::AwaitedDeposit(deposit)) => {
                    operation.send_awaited_deposit(deposit)?
                }
                message => operation.send_peer(shard, account, message),
            }
        }
        operation.finish()?;
        Ok(entries.next().map(|(key, _)| [key.parts[1], key.parts[2]]))
    }
}
