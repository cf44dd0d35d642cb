//! The `audit` calls at a ledger's home.
//!
//! The home numbers its requests to the coordinator. A call's `run` is the number of the first request after its audit began, so
//! the report for that request or a later one is of a later cut.

use std::collections::{BTreeMap, VecDeque};

use kenvat_interface::{AuditReport, Encode};
use kenvat_protocol::{AccountId, HashMap, ShardId, VatId};

use super::{
    Audit, AuditHost, AuditMessage, COORDINATOR, MAX_LEDGER_COUNT, MISSING_SHARD_US, POLL_INTERVAL_US,
    REPEAT_INTERVAL_US, Subject, Sums, get_min_interval_us,
};

/// A call is answered without a report after this time, so that its caller learns what the audit waits for.
const MAX_WAIT_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub struct AuditCall {
    pub ledger: VatId,
    pub account: AccountId,
    pub supply_total: u128,
    pub run: Option<u64>,
    pub allows_partial: bool,
}

/// A [`kenvat_interface::Audit`], with the fields that say what it waits for.
#[derive(Debug, Encode)]
#[value(crate = kenvat_interface)]
pub struct AuditAnswer {
    pub run: u64,
    pub report: Option<AuditReport>,
    /// It changes while the audit advances.
    pub step_count: Option<u64>,
    pub missing_shards: Option<Vec<u32>>,
    /// The sums without `missing_shards`.
    pub partial_report: Option<PartialReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode)]
#[value(crate = kenvat_interface)]
pub struct PartialReport {
    pub supply_total: u128,
    pub purse_total: u128,
    pub hold_total: u128,
    pub purse_count: u64,
    pub hold_count: u64,
}

struct Waiter<Step> {
    step: Step,
    call: AuditCall,
    run: u64,
    deadline_us: u64,
}

struct Report {
    run: u64,
    sums: Sums,
    omitted_shards: Vec<ShardId>,
}

pub struct Calls<Step> {
    /// By deadline.
    waiters: VecDeque<Waiter<Step>>,
    /// The latest report that satisfies each subject.
    reports: HashMap<Subject, Report>,
    /// The account that pays for each ledger's next report: the first that has had to wait for it.
    payers: HashMap<VatId, AccountId>,
    /// Whether a waiter's `run` has yet to be requested.
    has_new_run: bool,
    request_time_us: u64,
    min_interval_us: u64,
    /// The time of the oldest request that the coordinator has not answered.
    unanswered_time_us: Option<u64>,
    missing_shards: Vec<ShardId>,
    step_count: u64,
}

impl<Step> Default for Calls<Step> {
    fn default() -> Self {
        Self {
            waiters: VecDeque::new(),
            reports: HashMap::default(),
            payers: HashMap::default(),
            has_new_run: false,
            request_time_us: 0,
            min_interval_us: 0,
            unanswered_time_us: None,
            missing_shards: Vec::new(),
            step_count: 0,
        }
    }
}

fn convert_shards(shards: &[ShardId]) -> Option<Vec<u32>> {
    (!shards.is_empty()).then(|| shards.iter().map(|shard| shard.0).collect())
}

impl<Step> Waiter<Step> {
    fn get_subject(&self) -> Subject {
        Subject { ledger: self.call.ledger, allows_partial: self.call.allows_partial }
    }
}

impl<Step> Calls<Step> {
    fn get_next_request_time_us(&self) -> u64 {
        self.request_time_us
            + match self.unanswered_time_us {
                Some(_) => REPEAT_INTERVAL_US,
                None if self.has_new_run => self.min_interval_us,
                None => POLL_INTERVAL_US,
            }
    }

    pub fn next_deadline_us(&self) -> Option<u64> {
        self.waiters.front().map(|waiter| waiter.deadline_us.min(self.get_next_request_time_us()))
    }

    pub fn handle_status(&mut self, missing_shards: Vec<ShardId>) {
        self.step_count += u64::from(missing_shards.is_empty());
        (self.missing_shards, self.unanswered_time_us) = (missing_shards, None);
    }

    fn find_answer(&self, waiter: &Waiter<Step>) -> Option<AuditAnswer> {
        let Report { sums, omitted_shards, .. } =
            self.reports.get(&waiter.get_subject()).filter(|report| report.run >= waiter.run)?;
        let supply_total = waiter.call.supply_total;
        let is_balanced =
            sums.hold_total >= 0 && u128::try_from(sums.purse_total + sums.hold_total) == Ok(supply_total);
        let [purse_total, hold_total] = [sums.purse_total, sums.hold_total].map(|total| total.max(0).unsigned_abs());
        let [purse_count, hold_count] = [sums.purse_count, sums.hold_count].map(|count| count.max(0).unsigned_abs());
        let report = AuditReport { is_balanced, supply_total, purse_total, hold_total, purse_count, hold_count };
        let partial_report = PartialReport { supply_total, purse_total, hold_total, purse_count, hold_count };
        Some(AuditAnswer {
            run: waiter.run,
            report: omitted_shards.is_empty().then_some(report),
            step_count: None,
            missing_shards: convert_shards(omitted_shards),
            partial_report: (!omitted_shards.is_empty()).then_some(partial_report),
        })
    }
}

impl<Step> Audit<Step> {
    pub fn handle_call(&mut self, step: Step, call: AuditCall, host: &mut impl AuditHost) {
        let next_run = self.counters.last_run + 1;
        let run = call.run.map_or(next_run, |run| run.min(next_run));
        let waiter = Waiter { step, call, run, deadline_us: host.get_steady_time_us() + MAX_WAIT_US };
        match self.calls.find_answer(&waiter) {
            Some(answer) => self.answers.push((waiter.step, answer)),
            None => {
                self.calls.has_new_run |= run == next_run;
                self.calls.payers.entry(call.ledger).or_insert(call.account);
                self.calls.waiters.push_back(waiter);
            }
        }
    }

    pub(super) fn handle_report(
        &mut self,
        entries: Vec<(VatId, u64, Sums)>,
        omitted_shards: &[ShardId],
        host: &mut impl AuditHost,
    ) {
        let (calls, ledger_count) = (&mut self.calls, entries.len());
        for (ledger, run, sums) in entries {
            if let Some(account) = calls.payers.remove(&ledger) {
                host.charge_scan(account, (sums.purse_count + sums.hold_count).max(0).unsigned_abs(), ledger_count);
            }
            for allows_partial in [true].into_iter().chain(omitted_shards.is_empty().then_some(false)) {
                let subject = Subject { ledger, allows_partial };
                // The cut is later than the previous report's, so it also serves that report's `run`.
                let run = calls.reports.get(&subject).map_or(run, |previous| run.max(previous.run));
                calls.reports.insert(subject, Report { run, sums, omitted_shards: omitted_shards.into() });
            }
        }
        for waiter in std::mem::take(&mut calls.waiters) {
            match calls.find_answer(&waiter) {
                Some(answer) => self.answers.push((waiter.step, answer)),
                None => calls.waiters.push_back(waiter),
            }
        }
    }

    pub(super) fn advance_calls(&mut self, host: &mut impl AuditHost) {
        let (calls, now_us) = (&mut self.calls, host.get_steady_time_us());
        if !calls.waiters.is_empty() && calls.get_next_request_time_us() <= now_us {
            self.counters.last_run += u64::from(std::mem::take(&mut calls.has_new_run));
            let mut runs = BTreeMap::<Subject, u64>::new();
            for waiter in &calls.waiters {
                let run = runs.entry(waiter.get_subject()).or_default();
                *run = waiter.run.max(*run);
            }
            for subjects in Vec::from_iter(runs).chunks(MAX_LEDGER_COUNT) {
                self.messages.push((COORDINATOR, AuditMessage::Request(subjects.into())));
            }
            (calls.request_time_us, calls.min_interval_us) = (now_us, get_min_interval_us(host.get_shard_count()));
            calls.unanswered_time_us.get_or_insert(now_us);
        }
        while let Some(Waiter { step, run, .. }) = calls.waiters.pop_front_if(|waiter| waiter.deadline_us <= now_us) {
            let is_coordinator_missing =
                calls.unanswered_time_us.is_some_and(|time_us| time_us + MISSING_SHARD_US <= now_us);
            let missing_shards =
                convert_shards(if is_coordinator_missing { &[COORDINATOR] } else { &calls.missing_shards });
            let step_count = Some(calls.step_count);
            self.answers
                .push((step, AuditAnswer { run, report: None, step_count, missing_shards, partial_report: None }));
        }
    }
}
