//! Makes the services agree again after a forced salvage, in which some shards have lost committed turns and messages.
//!
//! The operator's `reset_partitions` reaches every shard. Each takes the home's settings, registers again, and gives up the ledger's
//! unfinished calls. A call is given up only in answer to a message that follows all others about it, so in an intact cluster a
//! reset loses no unit and repeats no answer. Where it is unknown whether a reserved amount was credited, the amount is dropped: the
//! audit then shows a deficit, but no unit exists twice.

use std::collections::BTreeSet;
use std::sync::Arc;

use kenvat_protocol::state::StateError;
use kenvat_protocol::tables::{ACCEPTED_LOSSES, LEDGER_SETTINGS, create_key};
use kenvat_protocol::{AccountId, ShardId, Status, VatId};
use kenvat_shard_state::{Host, Refusal};
use serde::{Deserialize, Serialize};

use crate::LedgerService;
use crate::call::Call;
use crate::messages::{CreditResult, PeerMessage};
use crate::operation::Operation;
use crate::settings::{Authority, Settings};
use crate::steps::StepId;

/// A restore skips this many numbers, which exceeds those of any lost turns.
const SKIPPED_NUMBER_COUNT: u64 = 1 << 36;

/// A number is that of a call at its entry.
#[derive(Debug, Serialize, Deserialize)]
pub enum RepairMessage {
    /// From the ledger's home.
    Reset(Arc<Settings>),
    /// From an entry that will send no credit for the call.
    AbortStep(u64),
    StepAborted(u64),
    /// From an entry to the shard to which it has sent the call's credit.
    ProbeCredit(u64),
    /// It follows the result of the credit, if there is one.
    CreditProbed(u64),
    /// From the shard of a step to its entry.
    ProbeCall(u64),
    CallLost(u64),
}

impl CreditResult {
    /// Returns the result of a call that is given up. With `may_be_credited`, its source drops the reserved amount.
    pub(crate) fn from_abandoned_call(call: &Call, may_be_credited: bool) -> Self {
        let reason = "the operator has reset the ledger after a loss of data; the call may have taken effect";
        let count = call.get_debit_amount().map_or(0, |amount| amount.count());
        Self {
            credited: may_be_credited.then_some((call.ledger, count)),
            answer: Err(Refusal::new(Status::Abandoned, reason).into()),
        }
    }
}

impl LedgerService {
    /// Asks the homes of the next `limit` ledgers of this shard, from `first` on, whether they still have them. Returns the next ledger.
    pub fn check_homes(
        &mut self,
        first: VatId,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<Option<VatId>, StateError> {
        let range = create_key(LEDGER_SETTINGS, first.0)..=create_key(LEDGER_SETTINGS, u64::MAX);
        let ledgers = Vec::from_iter(host.scan_values(range, limit + 1)?.iter().map(|(key, _)| VatId(key.parts[0])));
        let mut operation = Operation::new(self, host);
        for &ledger in ledgers.iter().take(limit) {
            if ledger.shard() != operation.shard() {
                operation.repeat_registrations(ledger, 1)?;
            }
        }
        operation.finish()?;
        Ok(ledgers.get(limit).copied())
    }
}

impl Operation<'_> {
    /// Stops this shard's debits of a ledger whose home has lost it. No call can lift that freeze, because each would need the home.
    pub fn freeze_lost_ledger(&mut self, ledger: VatId) -> Result<(), StateError> {
        let Some(mut settings) = self.find_settings(ledger)?.map(Arc::unwrap_or_clone) else { return Ok(()) };
        settings.freeze_versions[Authority::Operator as usize] = Some(settings.version);
        self.store_settings(settings.into());
        self.abort_calls(ledger);
        self.probe_calls(ledger);
        Ok(())
    }

    /// Keeps the numbers of lost turns, which other shards may still use, from naming new calls.
    #[cold]
    pub fn adopt_id_epoch(&mut self) {
        let (counters, id_epoch) = (&mut self.service.counters, self.host.get_id_epoch());
        if std::mem::replace(&mut counters.id_epoch, id_epoch) != id_epoch {
            counters.last_number += SKIPPED_NUMBER_COUNT;
        }
    }

    /// On the home, sends a new version of the settings to every shard, and returns the shards.
    pub fn start_reset(&mut self, settings: Settings, account: AccountId) -> BTreeSet<ShardId> {
        let (shards, settings) = ((1..=self.host.get_shard_count()).map(ShardId), Arc::new(settings));
        self.store_settings(settings.clone());
        shards.clone().for_each(|shard| self.send_repair(shard, account, RepairMessage::Reset(settings.clone())));
        shards.collect()
    }

    pub fn send_repair(&mut self, shard: ShardId, account: AccountId, message: RepairMessage) {
        self.send_peer(shard, account, PeerMessage::Repair(message));
    }

    pub fn handle_repair_message(
        &mut self,
        origin: ShardId,
        account: AccountId,
        message: RepairMessage,
    ) -> Result<(), StateError> {
        match message {
            RepairMessage::Reset(settings) => {
                let ledger = settings.ledger;
                self.abort_calls(ledger);
                self.probe_calls(ledger);
                self.repeat_registrations(ledger, usize::MAX)?;
                match self.find_settings(ledger)? {
                    Some(_) => self.adopt_settings(settings, account)?,
                    None => self.send_peer(origin, account, PeerMessage::SettingsConfirmed(ledger, settings.version)),
                }
            }
            RepairMessage::AbortStep(number) => {
                if self.abandon_step(StepId { entry: origin, number }, false)? {
                    self.send_repair(origin, account, RepairMessage::StepAborted(number));
                }
            }
            RepairMessage::StepAborted(number) => self.abandon_call(number, false),
            RepairMessage::ProbeCredit(number) => {
                self.send_repair(origin, account, RepairMessage::CreditProbed(number))
            }
            // A destination that has the amount has also sent its result, which only this shard can have lost.
            RepairMessage::CreditProbed(number) => {
                let has_lost_turns =
                    self.host.read_value(create_key(ACCEPTED_LOSSES, self.shard().0.into()))?.is_some();
                self.abandon_call(number, has_lost_turns);
            }
            RepairMessage::ProbeCall(number) if self.service.entry.has_call(number) => {}
            RepairMessage::ProbeCall(number) => self.send_repair(origin, account, RepairMessage::CallLost(number)),
            RepairMessage::CallLost(number) => _ = self.abandon_step(StepId { entry: origin, number }, true)?,
        }
        Ok(())
    }
}
