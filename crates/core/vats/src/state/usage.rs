//! The vats' side of the shard's [`kenvat_shard_state::UsageLog`].

use std::time::Duration;

use kenvat_protocol::state::StateError;
use kenvat_protocol::usage::{HOUR_US, NO_VAT, UsageAnswer, UsageCounters, UsageQuery};
use kenvat_protocol::{AccountId, Timestamp, VatId};
use kenvat_shard_state::cost::Credit;
use kenvat_shard_state::{Payer, Usage, is_system_contract};

use crate::{Shared, VatContext, Vats};

const FOLD_STEP_COST: Duration = Duration::from_micros(300);
/// While a reader waits, a step writes four times as many rows.
const AWAITED_STEP_COST: Duration = FOLD_STEP_COST.saturating_mul(4);

impl Shared {
    /// Counts work of `vat` for the loaded `account`.
    #[inline]
    pub fn add_usage(&mut self, account: AccountId, vat: VatId, counters: UsageCounters) {
        self.accounts.record_activity(account);
        self.usage_log.add_usage(account, if is_system_contract(vat) { NO_VAT } else { vat.0 }, counters);
    }
}

impl Vats {
    /// Like [`Self::get_usage`], with the counters of all time. The open batch has them, so no failover decreases them.
    pub fn report_usage(&mut self, account: AccountId, context: &mut VatContext) -> Result<Usage, StateError> {
        let usage = self.get_usage(account, context)?;
        let Shared { usage_log, clock, overlay, .. } = &mut self.shared;
        let total = usage_log.read_total(account, clock.time_us(), overlay, context.state)?;
        Ok(Usage {
            turn_count: usage.turn_count.saturating_add(total.turn_count),
            fuel_used: usage.fuel_used.saturating_add(total.fuel_used),
            written_bytes: usage.written_bytes.saturating_add(total.written_bytes),
            ..usage
        })
    }

    pub fn query_usage(&mut self, query: &UsageQuery, context: &mut VatContext) -> Result<UsageAnswer, StateError> {
        let Shared { usage_log, clock, overlay, .. } = &mut self.shared;
        usage_log.answer_query(query, clock.update_time(context.clock), overlay, context.state)
    }

    /// Takes one step of the log's work, if it has any.
    #[inline]
    pub fn maintain_usage_log(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        let format_version = self.get_format_version(context.runtime);
        let Shared { usage_log, clock, overlay, accounts, scheduling, .. } = &mut self.shared;
        if accounts.is_size_rewind_due() {
            accounts.rewind_sizes(clock.time_us(), context.state)?;
        }
        if !usage_log.is_step_due() {
            return Ok(());
        }
        let limiter = &mut context.runtime.cost_limiter;
        if limiter.find_debt(Payer::SYSTEM).is_none() || usage_log.is_fold_overdue() {
            // No step of the wall clocks advances the steady time.
            let current_hour = clock.time_us().min(clock.get_steady_time_us()) / HOUR_US;
            usage_log.run_step(current_hour, format_version, overlay, context.state)?;
            let cost = if usage_log.is_fold_awaited() { AWAITED_STEP_COST } else { FOLD_STEP_COST };
            limiter.charge_cost(Payer::SYSTEM, cost, Credit::NONE, || 0);
        }
        scheduling.fold_deadline =
            if usage_log.is_fold_overdue() { Timestamp::ZERO } else { limiter.get_system_deadline() };
        Ok(())
    }
}
