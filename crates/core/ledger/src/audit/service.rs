//! Connects the audit to the service's records, messages and steps.

use std::collections::BTreeSet;

use std::time::Duration;

use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;
use kenvat_shard_state::{Host, SYSTEM_ACCOUNT};

use super::{Audit, AuditCall, AuditHost, AuditMessage, LedgerSums, Sums};
use crate::LedgerService;
use crate::messages::PeerMessage;
use crate::operation::{Answer, Operation};
use crate::settings::read_settings;
use crate::steps::{StepId, Steps};
use crate::store::{Store, Totals};

/// One step of a scan reads this many records, or a sixteenth as many pages of purses.
const SCAN_RECORD_COUNT: usize = 512;
/// The system account's budget paces a round, so that no caller's debt delays the others' reports. They are charged for it afterwards.
const SCAN_STEP_COST: Duration = Duration::from_micros(100);
/// Bounds the memory and the time of a selection. With more partitions in its round, a scan reads all records.
const MAX_SELECTED_VAT_COUNT: usize = 1 << 14;

struct ServiceHost<'a> {
    store: &'a mut Store,
    steps: &'a Steps,
    host: &'a mut dyn Host,
}

impl AuditHost for ServiceHost<'_> {
    fn get_steady_time_us(&self) -> u64 {
        self.host.get_steady_time_us()
    }

    fn get_shard_count(&self) -> u32 {
        self.host.get_shard_count()
    }

    fn start_scan(&mut self) -> LedgerSums {
        self.store.start_totals();
        let reservations = self.steps.iterate_reservations();
        reservations.map(|(ledger, count)| (ledger, Sums { hold_total: count.into(), ..Sums::default() })).collect()
    }

    fn narrow_scan(&mut self, ledgers: &[VatId]) -> Result<(), StateError> {
        let mut vats = BTreeSet::from_iter(ledgers.iter().copied());
        for &ledger in ledgers {
            vats.extend(read_settings(ledger, self.host)?.iter().flat_map(|settings| &settings.partitions));
            if vats.len() > MAX_SELECTED_VAT_COUNT {
                return Ok(());
            }
        }
        self.store.narrow_totals(&vats);
        Ok(())
    }

    fn advance_scan(&mut self) -> Result<Option<LedgerSums>, StateError> {
        if self.host.must_defer_background_work(SYSTEM_ACCOUNT) {
            return Ok(None);
        }
        self.host.charge_background_work(SYSTEM_ACCOUNT, SCAN_STEP_COST);
        let convert_totals = |(ledger, totals): (VatId, Totals)| {
            let [purse_total, hold_total] = [totals.purse_total, totals.hold_total].map(u128::cast_signed);
            let [purse_count, hold_count] =
                [totals.purse_count - totals.facet_count, totals.hold_count].map(u64::cast_signed);
            (ledger, Sums { purse_total, hold_total, purse_count, hold_count })
        };
        let totals = self.store.advance_totals(SCAN_RECORD_COUNT, self.host)?;
        Ok(totals.map(|totals| totals.into_iter().map(convert_totals).collect()))
    }

    fn charge_scan(&mut self, account: AccountId, record_count: u64, ledger_count: usize) {
        let step_count = f64::from(self.host.get_shard_count()) / ledger_count as f64
            + record_count as f64 / SCAN_RECORD_COUNT as f64;
        if account != OPERATOR_ACCOUNT {
            self.host.charge_background_work(account, SCAN_STEP_COST.mul_f64(step_count));
        }
    }

    fn list_sent_sequences(&mut self) -> Vec<(ShardId, u64)> {
        self.host.get_admission().list_sent_sequences()
    }

    fn get_acknowledged_sequence(&mut self, peer: ShardId) -> u64 {
        self.host.get_admission().get_acknowledged_sequence(peer)
    }
}

impl LedgerService {
    #[inline]
    fn lend_audit<'a>(&'a mut self, host: &'a mut dyn Host) -> (&'a mut Audit<StepId>, ServiceHost<'a>) {
        (&mut self.audit, ServiceHost { store: &mut self.store, steps: &self.steps, host })
    }

    pub fn cut_number(&self) -> u64 {
        self.audit.cut_number()
    }

    /// Must precede the handling of any message that carries `cut_number`, also by the shard's escrow.
    #[inline]
    pub fn observe_cut(&mut self, cut_number: u64, host: &mut dyn Host) -> Result<(), StateError> {
        let (audit, mut host) = self.lend_audit(host);
        audit.observe_cut(cut_number, &mut host);
        Ok(())
    }
}

impl Operation<'_> {
    /// Must precede the handling of `message`, which was sent with `cut_number`.
    #[inline]
    pub fn observe_message(&mut self, cut_number: u64, message: &PeerMessage) {
        let (audit, mut host) = self.service.lend_audit(self.host);
        if audit.observe_cut(cut_number, &mut host) {
            message.visit_unit_effects(|ledger, unit_change| audit.record_late_effect(ledger, unit_change, 0));
            if let PeerMessage::Apply(apply) = message {
                apply.iterate_paid_holds().for_each(|hold| audit.record_late_effect(hold.purse.ledger(), 0, -1));
            }
        }
    }

    pub fn start_audit(
        &mut self,
        step: StepId,
        (ledger, account): (VatId, AccountId),
        run: Option<u64>,
        allows_partial: bool,
    ) -> Result<(), StateError> {
        let supply_total = match self.load_settings(ledger) {
            Ok(settings) => settings.supply.count(),
            Err(failure) => return self.finish_step(step, Err(failure.into_refusal()?)),
        };
        let (audit, mut host) = self.service.lend_audit(self.host);
        audit.handle_call(step, AuditCall { ledger, account, supply_total, run, allows_partial }, &mut host);
        self.send_audit_output()
    }

    pub fn handle_audit_message(&mut self, origin: ShardId, message: AuditMessage) -> Result<(), StateError> {
        let (audit, mut host) = self.service.lend_audit(self.host);
        audit.handle_message(origin, message, &mut host);
        self.send_audit_output()
    }

    /// It can take a cut, so it must precede any work of the operation that could queue a local message.
    pub fn advance_audit(&mut self) -> Result<(), StateError> {
        let (audit, mut host) = self.service.lend_audit(self.host);
        audit.run_step(&mut host)?;
        self.send_audit_output()
    }

    fn send_audit_output(&mut self) -> Result<(), StateError> {
        for (shard, message) in std::mem::take(&mut self.service.audit.messages) {
            self.send_peer(shard, SYSTEM_ACCOUNT, PeerMessage::Audit(message));
        }
        let answers = std::mem::take(&mut self.service.audit.answers);
        answers.into_iter().try_for_each(|(step, answer)| self.finish_step(step, Ok(Answer::from_value(&answer))))
    }
}
