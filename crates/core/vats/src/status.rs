//! What operators see of a shard's vats.

mod extended_turns;
mod load_tracker;

use std::cmp::Reverse;
use std::time::Duration;

use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::{Metric, RecentLoad, ShardStatus, VatActivity};
use kenvat_protocol::usage::{NO_VAT, UsageCounters};
use kenvat_protocol::{AccountId, Timestamp, VatId};
use kenvat_shard_state::SYSTEM_ACCOUNT;

use self::extended_turns::ExtendedTurns;
pub use self::extended_turns::{ThreadTimer, TurnProgress};
use self::load_tracker::LoadTracker;
use super::state::vat::{InboxKind, Vat, VatState};
use crate::residency::reloads::{ReloadTracker, WORKING_SET_PERIOD};
use crate::{Shared, VatContext, Vats};

const HOTTEST_VAT_COUNT: usize = 8;
const MAX_ALARM_COUNT: usize = 16;

/// Totals since the shard was opened.
#[derive(Default)]
pub struct Counters {
    turn_count: u64,
    ledger_call_count: u64,
    fuel_used: u64,
    pub failed_turn_count: u64,
    pub long_turn_count: u64,
    pub background_cost: Duration,
    pub load_count: u64,
    pub eviction_count: u64,
    reloads: ReloadTracker,
    /// What the leader took over from its standby.
    pub adopted_vat_count: u64,
    pub adopted_bytes: u64,
    /// Maintained turn by turn, so that a status request scans no table.
    hottest_vats: Vec<VatActivity>,
    /// A vat with no more turns than this is not among `hottest_vats`.
    hottest_threshold: u64,
    vat_load: LoadTracker<(VatId, AccountId)>,
    account_load: LoadTracker<AccountId>,
    pub extended_turns: ExtendedTurns,
}

impl Counters {
    #[inline]
    pub fn prefetch_loads(&self, vat: &Vat, now: Timestamp) {
        self.vat_load.prefetch_set((vat.id, vat.record.account), now);
        self.account_load.prefetch_set(vat.record.account, now);
    }

    pub fn record_turn(&mut self, vat: &Vat, account: AccountId, fuel_used: u64, duration: Duration, now: Timestamp) {
        let key = (vat.id, vat.record.account);
        if duration.is_zero() {
            self.vat_load.record_turn(key, fuel_used, now);
            self.account_load.record_turn(account, fuel_used, now);
        } else {
            self.vat_load.record_period(key, 1, fuel_used, duration, now);
            self.account_load.record_period(account, 1, fuel_used, duration, now);
        }
        self.turn_count += 1;
        self.fuel_used += fuel_used;
        if vat.turn_count <= self.hottest_threshold {
            return;
        }
        if let Some(activity) = self.hottest_vats.iter_mut().find(|activity| activity.vat == vat.id) {
            activity.turn_count += 1;
            return;
        }
        let (account, turn_count) = (vat.record.account, vat.turn_count);
        self.hottest_vats.push(VatActivity { vat: vat.id, account, turn_count, inbox_message_count: 0 });
        if self.hottest_vats.len() > HOTTEST_VAT_COUNT {
            sort_by_activity(&mut self.hottest_vats);
            self.hottest_vats.truncate(HOTTEST_VAT_COUNT);
            self.hottest_threshold = self.hottest_vats[HOTTEST_VAT_COUNT - 1].turn_count;
        }
    }
}

fn sort_by_activity(vats: &mut [VatActivity]) {
    vats.sort_by_key(|activity| Reverse(activity.turn_count));
}

impl Shared {
    pub(crate) fn count_load(&mut self, state: VatState, now: Timestamp) {
        self.counters.load_count += 1;
        if state != VatState::Starting && self.resident_set.has_evicted_vat_used_within(WORKING_SET_PERIOD, now) {
            self.counters.reloads.record_reload(self.counters.turn_count, now);
        }
    }
}

impl Vats {
    pub fn get_reloads_per_mille(&self, now: Timestamp) -> u64 {
        self.shared.counters.reloads.get_reloads_per_mille(now)
    }

    /// Counts a call that the ledger service has taken like a turn, in the usage of `account` and in the recent load.
    #[inline]
    pub fn count_ledger_call(
        &mut self,
        ledger: VatId,
        account: AccountId,
        fuel: u64,
        context: &mut VatContext,
    ) -> Result<(), StateError> {
        self.shared.accounts.load_account(account, context.state)?;
        self.shared.add_usage(
            account,
            ledger,
            UsageCounters { turn_count: 1, fuel_used: fuel, ..UsageCounters::default() },
        );
        let counters = &mut self.shared.counters;
        counters.ledger_call_count += 1;
        // The caller's shard need not know the issuer.
        counters.vat_load.record_turn((ledger, SYSTEM_ACCOUNT), fuel, context.clock.now);
        counters.account_load.record_turn(account, fuel, context.clock.now);
        Ok(())
    }

    /// Adds the `fuel` of a later step of a ledger call to the usage of its `account`.
    #[inline]
    pub fn count_ledger_step(&mut self, account: AccountId, fuel: u64) {
        self.shared.usage_log.add_usage(account, NO_VAT, UsageCounters { fuel_used: fuel, ..UsageCounters::default() });
    }

    pub fn get_used_fuel(&self) -> u64 {
        self.shared.counters.fuel_used
    }

    pub fn get_recent_load(&self, now: Timestamp) -> RecentLoad {
        let counters = &self.shared.counters;
        // A turn's estimate is added to copies, because its end records its whole fuel.
        let (mut vat_load, mut account_load) = (counters.vat_load.clone(), counters.account_load.clone());
        for turn in counters.extended_turns.list_turns() {
            let (fuel, duration) = (turn.estimate_fuel(), turn.get_duration(now));
            vat_load.record_period((turn.vat, turn.account), 0, fuel, duration, now);
            account_load.record_period(turn.account, 0, fuel, duration, now);
        }
        RecentLoad { vats: vat_load.list_busiest_keys(now), accounts: account_load.list_busiest_keys(now) }
    }

    /// Adds the vats' metrics, alarms and hottest vats to `status`.
    pub fn collect_status(&self, status: &mut ShardStatus) {
        let (shared, counters) = (&self.shared, &self.shared.counters);
        for (metric, value) in [
            (Metric::TurnsTotal, counters.turn_count),
            (Metric::LedgerCallsTakenTotal, counters.ledger_call_count),
            (Metric::FailedTurnsTotal, counters.failed_turn_count),
            (Metric::LongTurnsTotal, counters.long_turn_count),
            (Metric::FuelTotal, counters.fuel_used),
            (Metric::VatLoadsTotal, counters.load_count),
            (Metric::VatEvictionsTotal, counters.eviction_count),
            (Metric::AdoptedVatsTotal, counters.adopted_vat_count),
            (Metric::AdoptedVatBytesTotal, counters.adopted_bytes),
            (Metric::Vats, shared.vat_counter.vat_count()),
            (Metric::ResidentVats, shared.resident_set.get_vat_count() as u64),
            (Metric::ResidentVatBytes, shared.resident_set.resident_bytes() as u64),
            (Metric::GrantedDiskBytes, shared.accounts.granted_bytes()),
            (Metric::BlockedVats, shared.scheduling.blocked_inputs.get_vat_count() as u64),
            (Metric::BackgroundWorkNsTotal, counters.background_cost.as_nanos() as u64),
            (Metric::ThrottledAccounts, shared.scheduling.scheduler.count_deferred_groups() as u64),
            (Metric::InboxMessages, self.get_backlog()),
            (Metric::DeferredMessages, shared.delivery.inbox_message_counts[InboxKind::Deferred as usize]),
            (Metric::InboxMemoryBytes, shared.delivery.inbox_memory_bytes),
            (Metric::ReclamationJobs, shared.reclamation.get_job_count() as u64),
        ] {
            status.metrics.add(metric, value);
        }
        status.time_us = shared.clock.time_us();
        status.time_generation = shared.clock.time().origin.generation;
        status.hottest_vats.extend(
            counters
                .hottest_vats
                .iter()
                .map(|activity| VatActivity { inbox_message_count: self.get_inbox_length(activity.vat), ..*activity }),
        );
        sort_by_activity(&mut status.hottest_vats);
        let exhausted_accounts = shared.accounts.list_exhausted_accounts();
        status.alarms.extend(exhausted_accounts.iter().take(MAX_ALARM_COUNT).map(|&account| {
            let (accounts, usage) = (&shared.accounts, shared.accounts.get_usage(account));
            let cause = format!(
                "{}, and it has disk_bytes {} with reserved_disk_bytes {}: heap_bytes {}, ledger_bytes {} and session_event_bytes {}",
                match accounts.disk_pool.allowance.spare_bytes {
                    Some(_) => "a disk is nearly full",
                    None => "it has taken more of a disk's pool than is left",
                },
                usage.get_disk_bytes(), accounts.get_reserved_disk_bytes(account),
                usage.heap_bytes, usage.ledger_bytes, usage.session_event_bytes
            );
            let summary = format!("Account {account} cannot grow on shard {}", shared.shard);
            let remedy = "delete data, add space or raise its reserved_shard_disk_bytes";
            Alarm::new(ProblemKind::AccountCannotGrow, summary, cause, remedy)
        }));
        if let Some(bytes) = shared.accounts.disk_pool.allowance.get_bytes() {
            status.metrics.add(Metric::StorageAllowanceBytes, bytes);
        }
        shared.orphaned_payouts.collect_status(status);
        status.alarms.extend(shared.crash_suspensions.list_alarms().take(MAX_ALARM_COUNT));
        status.alarms.extend(shared.scheduling.blocked_inputs.list_alarms(MAX_ALARM_COUNT));
    }
}
