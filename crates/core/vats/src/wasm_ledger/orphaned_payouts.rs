//! Payouts that a ledger cannot apply, because its shard or the sender's has lost committed state.
//!
//! A ledger aborts the turn of a payout that has no hold, and the kernel keeps the message and retries it. That blocks all
//! later payouts of the same escrow. Once the operator has accepted the loss on a channel, such a message is discarded and
//! recorded instead. The rule stays, because an offer from before the loss can end up to a year later. It depends on no
//! code of the ledger. See `journal/reopening-channels.md`.

use std::collections::BTreeMap;

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::operator::{OrphanedPayout, PayoutReport, PayoutRequest};
use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::{ShardId, Status, VatId, tables};
use kenvat_sandbox::TurnFailure;
use kenvat_shard_state::Refusal;
use kenvat_shard_state::keys::scan_keys;
use minicbor::Decoder;
use minicbor::data::Type;
use serde::{Deserialize, Serialize};

use crate::Vats;
use crate::execution::trigger::Trigger;
use crate::scheduling::dispatch::Dispatcher;
use crate::state::keys::PAYOUT_COUNTERS_KEY;
use crate::state::logs::LEVEL_ERROR;

/// The most payouts in each list of a report.
const MAX_REPORTED_COUNT: usize = 256;
/// Exists from a salvage that has found the shard damaged until `kenvat cluster reconcile` has reset and audited the ledgers.
const DUE_RESET_KEY: StateKey = StateKey::new(tables::ACCEPTED_LOSSES, [0, 1, 0]);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Counters {
    discarded_count: u64,
    /// The discarded payouts that the operator has listed. The others raise an alarm.
    acknowledged_count: u64,
}

pub struct OrphanedPayouts {
    counters: Counters,
    is_reset_due: bool,
    /// The payouts that have failed since the last retry, by ledger and sender.
    blocked: BTreeMap<(VatId, VatId), OrphanedPayout>,
}

fn get_loss_key(peer: ShardId) -> StateKey {
    StateKey::new(tables::ACCEPTED_LOSSES, [peer.0.into(), 0, 0])
}

fn get_payout_key(index: u64) -> StateKey {
    StateKey::new(tables::DISCARDED_PAYOUTS, [index, 0, 0])
}

fn read_counters(state: &mut dyn StateReader) -> Result<Counters, StateError> {
    Ok(state.read_value(PAYOUT_COUNTERS_KEY)?.map(|value| decode_value(&value)).transpose()?.unwrap_or_default())
}

/// Appends the writes that make the ledgers discard the payouts from `peers` that have no hold.
pub fn write_accepted_losses(peers: impl Iterator<Item = ShardId>, is_reset_due: bool, batch: &mut WriteBatch) {
    peers.map(get_loss_key).chain(is_reset_due.then_some(DUE_RESET_KEY)).for_each(|key| batch.put(key, &[]));
}

impl OrphanedPayouts {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let is_reset_due = state.read_value(DUE_RESET_KEY)?.is_some();
        Ok(Self { counters: read_counters(state)?, is_reset_due, blocked: BTreeMap::new() })
    }

    pub fn insert_discarded(&mut self, payout: &OrphanedPayout, overlay: &mut kenvat_shard_state::StateOverlay) {
        overlay.put_record(get_payout_key(self.counters.discarded_count), payout);
        self.counters.discarded_count += 1;
        overlay.put_record(PAYOUT_COUNTERS_KEY, &self.counters);
    }

    pub fn handle_retry(&mut self) {
        self.blocked.clear();
    }

    pub fn collect_status(&self, status: &mut ShardStatus) {
        let (shard, Counters { discarded_count, acknowledged_count }) = (status.shard, self.counters);
        status.metrics.add(Metric::DiscardedPayouts, discarded_count);
        if self.is_reset_due {
            status.alarms.push(Alarm::new(
                ProblemKind::NotRestored,
                "The ledgers are not reconciled yet",
                "the cluster was restored from a forced salvage, so some may not balance",
                "keep clients away, and wait for `kenvat restore` to end, or run `kenvat cluster reconcile`",
            ));
        }
        if !self.blocked.is_empty() {
            status.alarms.push(Alarm::new(
                ProblemKind::BlockedLedger,
                format!("A ledger on shard {shard} cannot apply a payout"),
                "the payout has no hold, which happens after a shard has lost committed state",
                "run `kenvat cluster reconcile`",
            ));
        }
        if discarded_count > acknowledged_count {
            status.alarms.push(Alarm::new(
                ProblemKind::DiscardedPayouts,
                format!("Shard {shard} has discarded {} payouts", discarded_count - acknowledged_count),
                "they had no hold",
                "list them with `kenvat cluster reconcile --yes`",
            ));
        }
    }
}

impl Vats {
    /// Carries out an operator's request. The report lists only discarded payouts that have committed.
    pub fn handle_payout_request(
        &mut self,
        request: &PayoutRequest,
        state: &mut dyn StateReader,
    ) -> Result<PayoutReport, StateError> {
        let (payouts, overlay) = (&mut self.shared.orphaned_payouts, &mut self.shared.overlay);
        let mut is_committed = true;
        for &peer in &request.accepted_peers {
            if state.read_value(get_loss_key(peer))?.is_none() {
                overlay.put_record(get_loss_key(peer), &());
                is_committed = false;
            }
        }
        if request.has_reset_partitions && state.read_value(DUE_RESET_KEY)?.is_some() {
            overlay.delete(DUE_RESET_KEY);
            payouts.is_reset_due = false;
            is_committed = false;
        }
        let acknowledged_count = request.acknowledged_count.min(payouts.counters.discarded_count);
        if acknowledged_count > payouts.counters.acknowledged_count {
            payouts.counters.acknowledged_count = acknowledged_count;
            overlay.put_record(PAYOUT_COUNTERS_KEY, &payouts.counters);
        }
        let mut discarded = Vec::new();
        let range = get_payout_key(request.first_index)..=get_payout_key(u64::MAX);
        scan_keys(state, range, MAX_REPORTED_COUNT, |_, value| {
            discarded.push(decode_value(value)?);
            Ok(())
        })?;
        Ok(PayoutReport {
            is_reset_due: payouts.is_reset_due,
            blocked: payouts.blocked.values().take(MAX_REPORTED_COUNT).cloned().collect(),
            discarded,
            is_committed: is_committed && read_counters(state)? == payouts.counters,
        })
    }
}

impl Dispatcher<'_, '_> {
    /// Consumes a guaranteed input whose turn has failed, if it is a payout and the operator has accepted the loss on its
    /// channel. Returns false if the input must be kept.
    pub fn discard_orphaned_payout(&mut self, trigger: &Trigger, failure: &TurnFailure) -> Result<bool, StateError> {
        // Any other failure comes from a limit or from the node, and says nothing about the hold.
        let (Trigger::Message(message, source), TurnFailure::Aborted(cause)) = (trigger, failure) else {
            return Ok(false);
        };
        let MessageKind::Call { method, .. } = &message.kind else { return Ok(false) };
        let payout = OrphanedPayout {
            ledger: self.vat.id,
            sender: message.sender,
            method: String::from_utf8_lossy(method).into_owned(),
            holds: decode_holds(message).unwrap_or_default(),
            time_us: self.shared.clock.time_us(),
            cause: cause.clone(),
        };
        let (payouts, overlay) = (&mut self.shared.orphaned_payouts, &mut self.shared.overlay);
        // A conversion would wait for the payout forever.
        if self.shared.pause.is_none()
            && overlay.read_bytes(self.context.state, get_loss_key(message.sender.shard()))?.is_none()
        {
            payouts.blocked.insert((payout.ledger, payout.sender), payout);
            return Ok(false);
        }
        payouts.insert_discarded(&payout, overlay);
        let OrphanedPayout { ledger, method, .. } = payout;
        let reason = format!("ledger {ledger} discarded `{method}`, because a shard has lost committed state: {cause}");
        self.shared.consume_message(self.vat, *source, message.account);
        self.refuse_message(message.clone(), &Refusal::new(Status::Abandoned, &reason));
        self.shared.append_log(self.vat, LEVEL_ERROR, reason);
        Ok(true)
    }
}

/// Returns the purse and the offer key of each hold in the first argument of `pay`, `refund` or `distribute`.
fn decode_holds(message: &Message) -> Result<Vec<(u64, u64)>, minicbor::decode::Error> {
    let mut decoder = Decoder::new(&message.payload);
    decoder.array()?;
    let entry_count = decoder.array()?.unwrap_or(0);
    if entry_count > 0 && decoder.datatype()? != Type::Array {
        return Ok(vec![(decoder.u64()?, decoder.u64()?)]);
    }
    let decode_entry = |_| {
        decoder.array()?;
        let hold = decoder.decode()?;
        decoder.skip().map(|()| hold)
    };
    (0..entry_count).map(decode_entry).collect()
}
