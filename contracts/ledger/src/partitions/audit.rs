//! Sums all partitions at one consistent cut. The first partition sends each [`AuditStep`] to all, and waits for them.
//!
//! 1. Each partition scans its purses and holds, and from then on keeps its totals current.
//! 2. Each takes its cut, which freezes those totals. It does so earlier if units arrive from a partition that has already
//!    taken its own, so no units are counted twice. Units that were sent before the sender's cut and arrive after the
//!    receiver's count as held. A partition flushes only the channels on which it has sent units, so an audit adds no
//!    more messages than the traffic did.
//! 3. All those units have now arrived, and the totals are collected.

use alloc::vec::Vec;
use core::mem;

use kenvat::rights::{Audit, PurseId};
use kenvat::system::get_sender_account;
use kenvat::{Decode, Encode, Reply};

use super::{Purpose, send_notice};
use crate::LedgerState;
use crate::audit::Totals;
use crate::protocol::send_required;

/// Further calls are answered at once, with an [`OverflowAnswer`].
const MAX_WAITING_CALL_COUNT: usize = 256;
/// One turn scans at most as much as this many calls of an ordinary ledger's `audit`.
const MAX_SCAN_STEP_COUNT: usize = 8;

#[derive(Clone, Copy, Encode, Decode)]
pub enum AuditStep {
    /// Advances the scan by this many bounded parts.
    Scan(usize),
    /// Takes the cut with this number.
    Cut(u64),
    Collect,
}

#[derive(Encode, Decode)]
pub enum StepResult {
    /// Whether the scan is complete.
    Scanned(bool),
    Flushed,
    Totals(Totals),
}

/// One partition's view of the cuts.
#[derive(Default, Encode, Decode)]
#[value(positional)]
pub struct CutState {
    /// The number of the last cut that this partition has taken.
    pub number: u64,
    /// By partition: whether units were sent to it since that cut. It grows on demand.
    has_sent_units: Vec<bool>,
    /// By partition: whether units were sent to it before that cut. It is kept until the flushes are sent.
    needs_flush: Vec<bool>,
    awaited_flush_count: u32,
    /// At that cut.
    totals: Totals,
}

#[derive(Default, Encode, Decode)]
#[value(positional)]
pub struct AuditRun {
    is_started: bool,
    /// The partitions that have not finished the current step.
    awaited_count: u32,
    has_incomplete_scan: bool,
    /// The calls that shared the previous step, which sizes the next.
    previous_call_count: usize,
    totals: Totals,
    /// Each with the run that it expects.
    waiting_calls: Vec<(u64, Reply<Audit>)>,
    /// The steps that all partitions have finished. Absent up to version 4 of the state.
    step_count: Option<u64>,
}

/// An [`Audit`] without a report, for a call that has awaited no step. Its caller can tell progress only by `step_count`.
#[derive(Encode)]
struct OverflowAnswer {
    run: u64,
    step_count: u64,
}

impl LedgerState {
    /// Prepares to send units to `partition`, and returns the cut number that they must carry.
    #[inline]
    pub(super) fn record_departure(&mut self, partition: u32) -> u64 {
        let cut = &mut self.partition.cut;
        if cut.has_sent_units.get(partition as usize) != Some(&true) {
            cut.has_sent_units.resize(self.partitions.count() as usize, false);
            cut.has_sent_units[partition as usize] = true;
        }
        cut.number
    }

    /// Must precede any change that the arrival of `unit_count` units causes.
    #[inline]
    pub(super) fn record_arrival(&mut self, cut_number: u64, unit_count: u64) {
        if cut_number > self.partition.cut.number {
            self.take_cut(cut_number);
        } else if cut_number < self.partition.cut.number {
            self.partition.cut.totals.hold_total += u128::from(unit_count);
        }
    }

    #[cold]
    fn take_cut(&mut self, cut_number: u64) {
        let mut totals = self.take_scan_totals();
        totals.hold_total +=
            self.partition.settlements.iter().map(|(_, pool)| u128::from(pool.unit_count)).sum::<u128>();
        let cut = &mut self.partition.cut;
        (cut.number, cut.totals, cut.needs_flush) = (cut_number, totals, mem::take(&mut cut.has_sent_units));
    }

    pub(super) fn execute_audit_step(&mut self, step: AuditStep) {
        let result = match step {
            AuditStep::Scan(step_count) => StepResult::Scanned((0..step_count).any(|_| self.advance_scan())),
            AuditStep::Cut(cut_number) => {
                self.record_arrival(cut_number, 0);
                let needs_flush = mem::take(&mut self.partition.cut.needs_flush);
                for (partition, _) in (0..).zip(needs_flush).filter(|&(_, is_needed)| is_needed) {
                    send_notice(self.partitions.get_peer(partition).flush());
                    self.partition.cut.awaited_flush_count += 1;
                }
                if self.partition.cut.awaited_flush_count > 0 {
                    return;
                }
                StepResult::Flushed
            }
            AuditStep::Collect => StepResult::Totals(self.partition.cut.totals),
        };
        send_notice(self.partitions.get_peer(0).finish_audit_step(result));
    }

    pub(super) fn count_flush_confirmation(&mut self) {
        let Some(awaited_count) = self.partition.cut.awaited_flush_count.checked_sub(1) else { return };
        self.partition.cut.awaited_flush_count = awaited_count;
        if awaited_count == 0 {
            send_notice(self.partitions.get_peer(0).finish_audit_step(StepResult::Flushed));
        }
    }

    pub(super) fn abandon_audit(&mut self, cut_number: u64) {
        self.take_scan_totals();
        let has_sent_units = alloc::vec![true; self.partitions.count() as usize];
        self.partition.cut = CutState { number: cut_number, has_sent_units, ..CutState::default() };
        for (run, mut reply) in mem::take(&mut self.partition.audit_run).waiting_calls {
            reply.send_value(self.audit.get_progress(run));
        }
    }

    /// Answers when the step that is in progress, or the one that this call starts, has ended.
    pub(super) fn advance_partitioned_audit(&mut self, run: Option<u64>, reply: &mut Reply<Audit>) {
        let state = &mut self.partition.audit_run;
        let run = run.unwrap_or(self.audit.completed_run_count + 1 + u64::from(state.is_started));
        let audit = self.audit.get_progress(run);
        if audit.report.is_some() {
            return reply.send_value(audit);
        }
        if state.waiting_calls.len() >= MAX_WAITING_CALL_COUNT {
            let answer = OverflowAnswer { run, step_count: state.step_count.unwrap_or(0) };
            return reply.take().cast::<OverflowAnswer>().send_value(answer);
        }
        state.waiting_calls.push((run, reply.take()));
        self.start_scan_step();
    }

    fn start_scan_step(&mut self) {
        let state = &mut self.partition.audit_run;
        if state.awaited_count == 0 && !state.waiting_calls.is_empty() && self.partition.reset_call_id.is_none() {
            state.is_started = true;
            let step_count = state.previous_call_count.clamp(1, MAX_SCAN_STEP_COUNT);
            self.broadcast_step(AuditStep::Scan(step_count));
        }
    }

    /// Waits until the results of the abandoned audit have arrived, which would otherwise count for the next one, and
    /// until all partitions have this one's settings again.
    pub(super) fn flush_after_reset(&mut self, reset_call_id: u64, reply: Reply) {
        let (purpose, count) = ((get_sender_account(), Purpose::ResetFlush), self.partitions.count());
        let settings = self.take_settings();
        let call_id = self.start_remote_call(purpose, count + settings.len() as u32, Vec::new(), reply);
        settings.into_iter().for_each(|setting| self.change_setting(setting, &mut call_id.create_reply()));
        if self.partition.reset_call_id == Some(reset_call_id) {
            self.partition.reset_call_id = Some(call_id.0);
        }
        for peer in (0..count).map(|partition| self.partitions.get_peer(partition)) {
            // The code of every version answers this, and no purse has that id.
            send_required(peer.confirm(PurseId::MAX), &mut call_id.create_reply());
        }
    }

    pub(super) fn finish_reset(&mut self, call_id: u64) {
        self.partition.reset_call_id.take_if(|latest_id| *latest_id == call_id);
        self.start_scan_step();
    }

    fn broadcast_step(&mut self, step: AuditStep) {
        self.partition.audit_run.awaited_count = self.partitions.count();
        (0..self.partitions.count())
            .for_each(|index| send_notice(self.partitions.get_peer(index).run_audit_step(step)));
    }

    pub(super) fn collect_step_result(&mut self, result: StepResult) {
        let state = &mut self.partition.audit_run;
        if state.awaited_count == 0 {
            return;
        }
        match &result {
            StepResult::Scanned(is_complete) => state.has_incomplete_scan |= !is_complete,
            StepResult::Flushed => {}
            StepResult::Totals(totals) => state.totals.add_totals(totals),
        }
        state.awaited_count -= 1;
        if state.awaited_count > 0 {
            return;
        }
        *state.step_count.get_or_insert(0) += 1;
        match result {
            StepResult::Scanned(_) if mem::take(&mut state.has_incomplete_scan) => {}
            StepResult::Scanned(_) => return self.broadcast_step(AuditStep::Cut(self.partition.cut.number + 1)),
            StepResult::Flushed => return self.broadcast_step(AuditStep::Collect),
            StepResult::Totals(_) => {
                state.is_started = false;
                self.audit.complete_run(self.options.supply, mem::take(&mut state.totals));
            }
        }
        state.previous_call_count = state.waiting_calls.len();
        for (run, mut reply) in state.waiting_calls.drain(..) {
            reply.send_value(self.audit.get_progress(run));
        }
    }
}
