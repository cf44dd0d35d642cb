//! Turns operations into calls to traders, in order of time, and records what the replies say.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use anyhow::Result;
use kenvat_client::{ClientError, Reference, Reply};
use kenvat_interface::{Amount, Receipt, Terms};
use kenvat_protocol::ShardId;
use slab::Slab;
use smallvec::SmallVec;

use super::history::HistoryLine;
use super::swap::{LEFT, OfferEnd, RIGHT, classify_error, judge_swap};
use super::{Balances, JsonAmount, Market, MarketShare, Operation, PurseName, Swap};
use crate::load::{Arrival, Calls, Load, RunClock};
use crate::measure::{Measurements, Outcome, Recorder};
use crate::run::Run;

/// The report's counts of transfers and balance reads beside swaps, indexed by [`Outcome`].
pub(super) const OTHER_COUNT_NAMES: [&str; 4] =
    ["other_ok_count", "other_ok_count", "other_rejected_count", "other_unfinished_count"];

/// Supplies a market's operations in order of time.
pub trait OperationSource {
    /// Whether the throughput and latency figures are those of transfers, and not of swaps.
    const MEASURES_TRANSFERS: bool = false;
    /// Whether a party cancels its offer when the other party's was rejected, instead of awaiting the deadline.
    const CANCELS_UNMATCHED_OFFERS: bool = false;

    fn peek_arrival(&mut self, now_us: u64) -> Arrival;

    /// Returns the next operation and its line number, which no other operation of the run has.
    fn take_operation(&mut self, balances: &Balances) -> Result<(u64, Operation)>;

    fn handle_completion(&mut self, _operation: &Operation) {}
}

struct OpenOperation {
    operation: Operation,
    line: u64,
    at_us: u64,
    offer_ends: [Option<OfferEnd>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    RightOffer,
    Cancel { side_index: usize },
}

/// A later call of a swap. The field order is the order of submission.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ScheduledStep {
    time_us: u64,
    line: u64,
    step: Step,
    operation_key: usize,
}

fn is_declined(result: &Result<Receipt<Reference>, ClientError>) -> bool {
    matches!(result, Ok(Receipt { reason: Some(reason), .. }) if reason.starts_with("declined"))
}

#[derive(Clone, Copy)]
pub(super) enum CallTag {
    Operation {
        operation_key: usize,
        side_index: usize,
        sent_us: u64,
    },
    /// The offer's receipt says what a cancel did.
    Cancel,
}

pub(super) struct Executor<'a, S> {
    run: &'a Run,
    market: &'a Market,
    share: &'a mut MarketShare,
    source: S,
    clock: RunClock,
    recorder: Recorder<'a>,
    operations: Slab<OpenOperation>,
    steps: BinaryHeap<Reverse<ScheduledStep>>,
    has_printed_failure: bool,
}

impl<'a, S: OperationSource> Executor<'a, S> {
    pub fn new(run: &'a Run, market: &'a Market, share: &'a mut MarketShare, source: S, clock: RunClock) -> Self {
        let (recorder, operations, steps) = (run.create_recorder(clock), Slab::new(), BinaryHeap::new());
        Self { run, market, share, source, clock, recorder, operations, steps, has_printed_failure: false }
    }

    pub fn into_measurements(self) -> Measurements {
        self.recorder.into_measurements()
    }

    /// An agent remembers cancelled ids for a while, so successive runs on one deployment use different ranges.
    fn get_swap_id(&self, line: u64) -> u64 {
        line + self.clock.start_unix_us % (1 << 30)
    }

    fn get_offer_key(&self, line: u64, side_index: usize) -> u64 {
        self.get_swap_id(line) * 2 + side_index as u64
    }

    fn start_operation(&mut self, at_us: u64, now_us: u64, calls: &mut Calls<CallTag>) -> Result<()> {
        let (line, operation) = self.source.take_operation(&self.share.balances)?;
        let operation_key = self.operations.insert(OpenOperation { operation, line, at_us, offer_ends: [None; 2] });
        let tag = CallTag::Operation { operation_key, side_index: LEFT, sent_us: now_us };
        let get_trader = |trader| &self.share.traders[trader].reference;
        match &self.operations[operation_key].operation {
            Operation::Swap(swap) => {
                let steps = [
                    (swap.right_delay_us, Step::RightOffer),
                    (swap.cancel_after_us, Step::Cancel { side_index: LEFT }),
                ];
                self.steps.extend(steps.into_iter().filter_map(|(delay_us, step)| {
                    Some(Reverse(ScheduledStep { time_us: at_us + delay_us?, line, step, operation_key }))
                }));
                self.submit_offer(operation_key, swap, LEFT, now_us, calls)
            }
            Operation::Transfer { source, destination, amount, .. } => {
                let arguments = (source.key, destination.get_key_for(source.trader), amount);
                calls.submit_call(tag, get_trader(&source.trader), "transfer", &arguments)
            }
            Operation::Balance { trader, issuer } => {
                calls.submit_call(tag, get_trader(trader), "get_balance", &(issuer,))
            }
        }
    }

    fn submit_offer(
        &self,
        operation_key: usize,
        swap: &Swap,
        side_index: usize,
        now_us: u64,
        calls: &mut Calls<CallTag>,
    ) -> Result<()> {
        let OpenOperation { line, at_us, .. } = self.operations[operation_key];
        let (own, other) = (&swap.sides[side_index], &swap.sides[1 - side_index]);
        let terms = Terms::new(own.amount.0.clone(), other.amount.0.clone())
            .with_data(&self.get_swap_id(line))
            .with_deadline_us(self.clock.start_unix_us + at_us + swap.timeout_us);
        let trader = &self.share.traders[&own.trader];
        let agent = &trader.shared_references[swap.agent as usize];
        let arguments = (self.get_offer_key(line, side_index), agent, own.issuer, other.issuer, terms);
        let tag = CallTag::Operation { operation_key, side_index, sent_us: now_us };
        calls.submit_call(tag, &trader.reference, "trade", &arguments)
    }

    /// Returns the step's swap unless it has ended.
    fn find_swap(&self, step: &ScheduledStep) -> Option<&Swap> {
        match self.operations.get(step.operation_key)? {
            OpenOperation { operation: Operation::Swap(swap), line, .. } if *line == step.line => Some(swap),
            _ => None,
        }
    }

    fn submit_step(&self, step: ScheduledStep, now_us: u64, calls: &mut Calls<CallTag>) -> Result<()> {
        let Some(swap) = self.find_swap(&step) else { return Ok(()) };
        let Step::Cancel { side_index } = step.step else {
            return self.submit_offer(step.operation_key, swap, RIGHT, now_us, calls);
        };
        let side = &swap.sides[side_index];
        let arguments = (side.issuer, self.get_offer_key(step.line, side_index));
        calls.submit_call(CallTag::Cancel, &self.share.traders[&side.trader].reference, "cancel_offer", &arguments)
    }

    /// Returns the offer's outcome and the reason for a refund.
    fn handle_receipt(
        &mut self,
        operation_key: usize,
        side_index: usize,
        result: Result<Receipt<Reference>, ClientError>,
        now_us: u64,
    ) -> (Outcome, Option<String>) {
        let OpenOperation { operation, line, at_us, offer_ends } = &mut self.operations[operation_key];
        let Operation::Swap(swap) = operation else { unreachable!("only swaps have receipts") };
        let end = *offer_ends[side_index].insert(OfferEnd::new(&result, now_us - *at_us));
        let (own, other) = (&swap.sides[side_index], &swap.sides[1 - side_index]);
        let [debit, credit] =
            [own, other].map(|side| (PurseName { trader: own.trader, key: side.issuer }, &side.amount.0));
        if !apply_outcome(&mut self.share.balances, end.outcome, debit, credit)
            || result.as_ref().is_ok_and(|receipt| !swap.is_receipt_correct(side_index, receipt))
        {
            self.recorder
                .measurements
                .record_violation(format!("line {line}: {own:?} got the wrong receipt {result:?}"));
        }
        match *offer_ends {
            [Some(left), right] if right.is_some() || swap.right_delay_us.is_none() => {
                let ((outcome, is_one_sided), latency_us) =
                    (judge_swap(left, right), swap.compute_latency_us(left, right));
                if is_one_sided {
                    self.recorder
                        .measurements
                        .record_violation(format!("line {line}: only one side of {swap:?} was paid"));
                }
                self.finish_operation(operation_key, outcome, latency_us, now_us);
            }
            _ if S::CANCELS_UNMATCHED_OFFERS && (end.outcome == Outcome::Rejected || is_declined(&result)) => {
                let time_us = now_us.max(*at_us + swap.right_delay_us.unwrap_or_default());
                let step = Step::Cancel { side_index: 1 - side_index };
                self.steps.push(Reverse(ScheduledStep { time_us, line: *line, step, operation_key }));
            }
            _ => {}
        }
        (end.outcome, result.map_or_else(|error| Some(error.to_string()), |receipt| receipt.reason))
    }

    /// Handles the reply to a transfer or a balance read.
    fn handle_result(&mut self, operation_key: usize, error: Option<&ClientError>, now_us: u64) -> Outcome {
        let outcome = error.map_or(Outcome::Settled, classify_error);
        let OpenOperation { operation, line, at_us, .. } = &self.operations[operation_key];
        if let Operation::Transfer { source, destination, amount, .. } = operation
            && !apply_outcome(&mut self.share.balances, outcome, (*source, amount), (*destination, amount))
        {
            self.recorder.measurements.record_violation(format!("line {line}: a transfer without a purse succeeded"));
        }
        self.finish_operation(operation_key, outcome, now_us - at_us, now_us);
        outcome
    }

    fn finish_operation(&mut self, operation_key: usize, outcome: Outcome, latency_us: u64, now_us: u64) {
        let operation = self.operations.remove(operation_key).operation;
        self.source.handle_completion(&operation);
        if S::MEASURES_TRANSFERS || matches!(operation, Operation::Swap(_)) {
            self.recorder
                .record_operation(outcome, latency_us, now_us, || list_shards(self.market, self.share, &operation));
        } else {
            self.recorder.measurements.add_count(OTHER_COUNT_NAMES[outcome as usize], 1);
        }
    }
}

impl<S: OperationSource> Load for Executor<'_, S> {
    type Tag = CallTag;

    fn peek_arrival(&mut self, now_us: u64) -> Arrival {
        while self.steps.peek().is_some_and(|Reverse(step)| self.find_swap(step).is_none()) {
            self.steps.pop();
        }
        match (self.source.peek_arrival(now_us), self.steps.peek()) {
            (Arrival::At(time_us), Some(Reverse(step))) => Arrival::At(time_us.min(step.time_us)),
            (Arrival::Never, Some(Reverse(step))) => Arrival::At(step.time_us),
            (Arrival::Blocked, Some(Reverse(step))) if step.time_us <= now_us => Arrival::At(step.time_us),
            (arrival, _) => arrival,
        }
    }

    fn submit_next(&mut self, scheduled_us: u64, now_us: u64, calls: &mut Calls<CallTag>) -> Result<()> {
        match self.steps.peek() {
            Some(&Reverse(step)) if step.time_us <= scheduled_us => {
                self.steps.pop();
                self.submit_step(step, now_us, calls)
            }
            _ => self.start_operation(scheduled_us, now_us, calls),
        }
    }

    fn handle_reply(&mut self, tag: CallTag, result: Result<Reply, ClientError>, now_us: u64) -> Result<()> {
        let CallTag::Operation { operation_key, side_index, sent_us } = tag else { return Ok(()) };
        let OpenOperation { ref operation, line, .. } = self.operations[operation_key];
        let (side, amount, (outcome, reason)) = if let Operation::Swap(_) = operation {
            let receipt = result.and_then(|reply| reply.decode());
            (Some(["left", "right"][side_index]), None, self.handle_receipt(operation_key, side_index, receipt, now_us))
        } else {
            let result = result.and_then(|reply| reply.decode::<Option<Amount>>());
            let error = result.as_ref().err();
            let end = (self.handle_result(operation_key, error, now_us), error.map(ClientError::to_string));
            (None, result.ok().flatten().map(JsonAmount), end)
        };
        let reason = reason.as_deref();
        if outcome >= Outcome::Rejected && !std::mem::replace(&mut self.has_printed_failure, true) {
            self.run.progress.print_line(format!("first failure: line {line}: {:?}", reason.unwrap_or_default()));
        }
        let Some(history) = &self.run.history else { return Ok(()) };
        let outcome = [if side.is_some() { "paid" } else { "ok" }, "refunded", "rejected", "unknown"][outcome as usize];
        history.write_line(&HistoryLine::Result { line, side, outcome, reason, amount, sent_us, completed_us: now_us })
    }
}

/// Records an operation's effect on two purses. Returns false if it succeeded although one of them does not exist.
fn apply_outcome(
    balances: &mut Balances,
    outcome: Outcome,
    debit: (PurseName, &Amount),
    credit: (PurseName, &Amount),
) -> bool {
    if outcome == Outcome::Unfinished {
        balances.mark_uncertain(debit.0);
        balances.mark_uncertain(credit.0);
    }
    outcome != Outcome::Settled
        || (balances.apply_change(debit.0, debit.1, -1) && balances.apply_change(credit.0, credit.1, 1))
}

/// Returns the shards of the vats that take part in `operation`.
fn list_shards(market: &Market, share: &MarketShare, operation: &Operation) -> SmallVec<[ShardId; 8]> {
    let mut shards = SmallVec::new();
    let mut add_party = |trader: u32, issuer: u32| {
        shards.extend([share.traders[&trader].reference.vat().shard(), market.get_purse_shard(trader, issuer)]);
    };
    match *operation {
        Operation::Swap(ref swap) => {
            swap.sides.iter().for_each(|side| add_party(side.trader, side.issuer));
            let [left, right] = &swap.sides;
            shards.extend(
                [(left, right), (right, left)].map(|(payee, payer)| market.get_purse_shard(payee.trader, payer.issuer)),
            );
            shards.push(share.traders[&swap.sides[LEFT].trader].shared_references[swap.agent as usize].vat().shard());
        }
        Operation::Transfer { issuer, source: PurseName { trader, .. }, .. }
        | Operation::Balance { trader, issuer } => {
            add_party(trader, issuer);
        }
    }
    shards
}
