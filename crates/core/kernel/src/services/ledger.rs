//! Lends the shard's state to its [`LedgerService`], and budgets that service's work.

use kenvat_ledger::LedgerService;
use kenvat_ledger::call_times::stamp_call;
use kenvat_ledger::ids::get_service_vat;
use kenvat_protocol::message::Message;
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{ShardId, Timestamp};
use kenvat_shard_state::Host;
use kenvat_vats::{VatContext, Vats};

use super::Services;
use crate::Context;

/// The calls between two slices may use this multiple of `slice_fuel`, and so may the messages.
const SLICE_FUEL_FACTOR: u64 = 4;

/// The state of the ledger service's scheduling.
pub struct LedgerSchedule {
    /// Whether the inbox may hold calls. New ones then queue behind them.
    pub has_backlog: bool,
    /// What calls may still use before the next slice.
    pub remaining_call_fuel: u64,
    /// What other messages may still use. The shard then delivers nothing until the next slice.
    pub remaining_message_fuel: u64,
    pub message_count: u64,
    pub fuel_used: u64,
}

impl LedgerSchedule {
    pub fn open(shard: ShardId, vats: &Vats, slice_fuel: u64) -> Self {
        let has_backlog = vats.has_service_inbox(get_service_vat(shard));
        let mut schedule =
            Self { has_backlog, remaining_call_fuel: 0, remaining_message_fuel: 0, message_count: 0, fuel_used: 0 };
        schedule.renew_budgets(slice_fuel);
        schedule
    }

    pub fn renew_budgets(&mut self, slice_fuel: u64) {
        self.remaining_call_fuel = slice_fuel.saturating_mul(SLICE_FUEL_FACTOR).max(1);
        self.remaining_message_fuel = self.remaining_call_fuel;
    }

    /// Returns whether the service can handle a message before the next slice.
    #[inline]
    pub fn has_budget(&self) -> bool {
        self.remaining_message_fuel > 0
    }
}

impl Services {
    /// Starts or discards the ledger service of an open shard. All of its records must have committed before a start.
    pub fn select_ledger(&mut self, is_native: bool, context: &mut Context<'_>) -> Result<(), StateError> {
        let options = context.runtime.store_options.clone();
        self.router.ledger =
            is_native.then(|| LedgerService::open(self.shard, options, context.state).map(Box::new)).transpose()?;
        (self.router.is_ledger_native, self.escrow.escrow.is_ledger_native) = (is_native, is_native);
        Ok(())
    }

    /// Runs `operation` on the ledger service, which must exist.
    #[inline]
    pub fn call_ledger<T>(
        &mut self,
        context: &mut Context<'_>,
        operation: impl FnOnce(&mut LedgerService, &mut dyn Host) -> T,
    ) -> T {
        let mut ledger = self.router.ledger.take().expect("the shard has a ledger service");
        let shard_count = context.shard_count.max(self.known_shard_count);
        let context = &mut VatContext { shard_count, ..context.as_vat_context() };
        let result = operation(&mut ledger, &mut self.vats.create_host(context, &mut self.router));
        self.escrow.escrow.observe_cut(ledger.cut_number());
        self.router.ledger = Some(ledger);
        result
    }

    /// Records in `message`, if it may be a keyed call of a ledger, that it was made `age_us` ago. It is about to wait, or has.
    pub fn stamp_ledger_call(&mut self, message: &mut Message, age_us: u64, context: &mut Context<'_>) {
        if self.router.is_ledger_native && self.vats.get_format_version(context.runtime.vats()) >= FORMAT_VERSION_5 {
            stamp_call(message, self.vats.get_time(context.clock).time_us.saturating_sub(age_us));
        }
    }

    /// Makes the ledger service take the audit's cut that the escrow has learned of.
    #[inline]
    pub fn forward_escrow_cut(&mut self, context: &mut Context<'_>) -> Result<(), StateError> {
        let cut_number = self.escrow.escrow.cut_number();
        if self.router.ledger.as_ref().is_some_and(|ledger| ledger.cut_number() < cut_number) {
            self.call_ledger(context, |ledger, host| ledger.observe_cut(cut_number, host))?;
        }
        Ok(())
    }

    /// Returns when the ledger service next needs a slice.
    pub fn get_ledger_deadline(&self) -> Timestamp {
        if self.ledger_schedule.has_backlog || !self.ledger_schedule.has_budget() {
            return Timestamp::ZERO;
        }
        self.find_ledger_timeout().unwrap_or(Timestamp::MAX)
    }

    pub fn find_ledger_timeout(&self) -> Option<Timestamp> {
        Some(self.vats.clock().estimate_steady_timestamp(self.router.ledger.as_ref()?.next_deadline_us()?))
    }

    pub fn collect_ledger_status(&self, status: &mut ShardStatus) {
        if let Some(ledger) = &self.router.ledger {
            status.metrics.add(Metric::LedgerCalls, ledger.waiting_call_count() as u64);
            status.metrics.add(Metric::WaitingOffers, ledger.waiting_offer_count() as u64);
            status.metrics.add(Metric::LedgerSteps, ledger.step_count() as u64);
        }
        status.metrics.add(Metric::LedgerMessagesTotal, self.ledger_schedule.message_count);
        status.metrics.add(Metric::LedgerFuelTotal, self.ledger_schedule.fuel_used);
    }
}
