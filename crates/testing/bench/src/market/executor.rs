//! Turns operations into calls to traders, in order of time, and records what the replies say.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use anyhow::Result;
use kenvat_client::{ClientError, Reference, Reply};
use kenvat_interface::{Amount, Encode, Receipt, Terms};
use kenvat_protocol::{HashMap, OverloadCause, ShardId};
use slab::Slab;
use smallvec::SmallVec;

use super::exchange::Note;
use super::history::HistoryLine;
use super::swap::{LEFT, OfferEnd, RIGHT, classify_error, judge_swap};
use super::{Balances, JsonAmount, Market, MarketShare, Operation, PurseName, Swap};
use crate::generator::Generator;
use crate::load::{Arrival, Calls, Load, RunClock};
use crate::measure::{Measurements, Outcome, Recorder};

/// The report's counts of transfers and balance reads beside swaps, indexed by [`Outcome`].
const OTHER_COUNT_NAMES: [&str; 4] =
    ["other_ok_count", "other_ok_count", "other_rejected_count", "other_unfinished_count"];

const NOTE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Supplies a market's operations in order of time.
pub trait OperationSource {
    /// Whether the throughput and latency figures are those of transfers, and not of swaps.
    const MEASURES_TRANSFERS: bool = false;
    /// Whether a party cancels its offer when the other party's was rejected, instead of awaiting the deadline.
    const CANCELS_UNMATCHED_OFFERS: bool = false;

    fn peek_arrival(&mut self, now_us: u64) -> Arrival;

    /// Returns the next operation and its line number, which no other operation of the run has.
    fn take_operation(&mut self, balances: &Balances) -> Result<(u64, Operation)>;

    /// Returns the method of the traders that makes an offer.
    fn get_trade_method(&self) -> &'static str {
        "trade"
    }

    /// Returns when the load stops being representative, so that later operations must not count towards its latency.
    fn get_timing_end_us(&self) -> u64 {
        u64::MAX
    }

    fn handle_right_offer(&mut self, _swap: &Swap) {}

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
    generator: &'a Generator,
    market: &'a Market,
    share: &'a mut MarketShare,
    source: S,
    clock: RunClock,
    recorder: Recorder<'a>,
    operations: Slab<OpenOperation>,
    steps: BinaryHeap<Reverse<ScheduledStep>>,
    /// By line, the keys of the swaps whose right side another generator has yet to report.
    split_swaps: HashMap<u64, usize>,
    /// By line, the reports that arrived before this generator started their swaps.
    early_right_ends: HashMap<u64, OfferEnd>,
    finished_generator_count: usize,
    note_poll_time_us: u64,
    pub unanswered_call_count: u64,
    has_printed_failure: bool,
}

impl<'a, S: OperationSource> Executor<'a, S> {
    pub fn new(
        generator: &'a Generator,
        market: &'a Market,
        share: &'a mut MarketShare,
        source: S,
        clock: RunClock,
    ) -> Self {
        let mut recorder = generator.run.create_recorder(clock);
        recorder.timing_end_us = source.get_timing_end_us();
        Self {
            generator,
            market,
            share,
            source,
            clock,
            recorder,
            operations: Slab::new(),
            steps: BinaryHeap::new(),
            split_swaps: HashMap::default(),
            early_right_ends: HashMap::default(),
            finished_generator_count: 0,
            note_poll_time_us: 0,
            unanswered_call_count: 0,
            has_printed_failure: false,
        }
    }

    pub fn into_measurements(self) -> Measurements {
        self.recorder.into_measurements()
    }

    /// Sends the changes of other generators' purses, and handles notes until every generator has sent its last.
    pub async fn exchange_final_notes(&mut self) {
        let changes = self.share.balances.take_foreign_changes();
        let Some(exchange) = self.share.exchange.clone() else {
            return assert!(
                changes.is_empty(),
                "without an exchange, a generator changes only its own traders' purses"
            );
        };
        changes
            .into_iter()
            .for_each(|(purse, change)| exchange.send_note(purse.trader, Note::PurseChange { purse, change }));
        exchange.finish_sending();
        while self.finished_generator_count < self.generator.count {
            tokio::time::sleep(NOTE_POLL_INTERVAL).await;
            self.handle_notes();
        }
        let open_count = self.operations.len() + self.early_right_ends.len();
        if open_count > 0 {
            self.recorder.measurements.record_violation(format!("{open_count} swaps lack one side; the traces differ"));
        }
    }

    fn handle_notes(&mut self) {
        for note in
            self.share.exchange.as_ref().map(|exchange| exchange.take_notes(self.generator.index)).unwrap_or_default()
        {
            match note {
                Note::RightOfferEnd { line, end } => match self.split_swaps.remove(&line) {
                    Some(operation_key) => {
                        self.operations[operation_key].offer_ends[RIGHT] = Some(end);
                        self.finish_swap_if_ended(operation_key);
                    }
                    None => _ = self.early_right_ends.insert(line, end),
                },
                Note::PurseChange { purse, change } => {
                    if !self.share.balances.merge_change(purse, change) {
                        self.recorder.measurements.record_violation(format!("{purse:?} changed, but does not exist"));
                    }
                }
                Note::Finished => self.finished_generator_count += 1,
            }
        }
    }

    /// Returns whether this generator makes the calls of a side of `swap`.
    fn is_own_side(&self, swap: &Swap, side_index: usize) -> bool {
        self.share.exchange.is_none() || self.share.traders.contains_key(&swap.sides[side_index].trader)
    }

    fn submit_call(
        &self,
        calls: &mut Calls<CallTag>,
        tag: CallTag,
        trader: &Reference,
        method: &str,
        arguments: &impl Encode,
    ) -> Result<()> {
        let is_urgent = matches!(tag, CallTag::Cancel);
        calls.submit_call_through(self.share.http_transport.as_ref(), tag, trader, method, arguments, is_urgent)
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
        let mut offer_ends = [None; 2];
        if matches!(&operation, Operation::Swap(swap) if swap.right_delay_us.is_some() && !self.is_own_side(swap, RIGHT))
        {
            offer_ends[RIGHT] = self.early_right_ends.remove(&line);
            self.split_swaps.extend(offer_ends[RIGHT].is_none().then(|| (line, self.operations.vacant_key())));
        }
        let operation_key = self.operations.insert(OpenOperation { operation, line, at_us, offer_ends });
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
                self.submit_call(calls, tag, get_trader(&source.trader), "transfer", &arguments)
            }
            Operation::Balance { trader, issuer } => {
                self.submit_call(calls, tag, get_trader(trader), "get_balance", &(issuer,))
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
        if !self.is_own_side(swap, side_index) {
            return Ok(());
        }
        let OpenOperation { line, at_us, .. } = self.operations[operation_key];
        let (own, other) = (&swap.sides[side_index], &swap.sides[1 - side_index]);
        let terms = Terms::new(own.amount.0.clone(), other.amount.0.clone())
            .with_data(&self.get_swap_id(line))
            .with_deadline_us(self.clock.start_unix_us + at_us + swap.timeout_us);
        let trader = &self.share.traders[&own.trader];
        let agent = self.share.get_agent(own.trader, swap.agent);
        let arguments = (self.get_offer_key(line, side_index), agent, own.issuer, other.issuer, terms);
        let tag = CallTag::Operation { operation_key, side_index, sent_us: now_us };
        self.submit_call(calls, tag, &trader.reference, self.source.get_trade_method(), &arguments)
    }

    /// Returns the step's swap unless it has ended.
    fn find_swap(&self, step: &ScheduledStep) -> Option<&Swap> {
        match self.operations.get(step.operation_key)? {
            OpenOperation { operation: Operation::Swap(swap), line, .. } if *line == step.line => Some(swap),
            _ => None,
        }
    }

    fn submit_step(&mut self, step: ScheduledStep, now_us: u64, calls: &mut Calls<CallTag>) -> Result<()> {
        let Some(swap) = self.find_swap(&step) else { return Ok(()) };
        let Step::Cancel { side_index } = step.step else {
            self.submit_offer(step.operation_key, swap, RIGHT, now_us, calls)?;
            if let Operation::Swap(swap) = &self.operations[step.operation_key].operation {
                self.source.handle_right_offer(swap);
            }
            return Ok(());
        };
        if !self.is_own_side(swap, side_index) {
            return Ok(());
        }
        let side = &swap.sides[side_index];
        let arguments = (side.issuer, self.get_offer_key(step.line, side_index));
        self.submit_call(
            calls,
            CallTag::Cancel,
            &self.share.traders[&side.trader].reference,
            "cancel_offer",
            &arguments,
        )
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
        let (line, right_offer_us) = (*line, *at_us + swap.right_delay_us.unwrap_or_default());
        let left_trader = swap.sides[LEFT].trader;
        if let Some(exchange) = self.share.exchange.as_ref().filter(|_| !self.share.traders.contains_key(&left_trader))
        {
            exchange.send_note(left_trader, Note::RightOfferEnd { line, end });
            self.operations.remove(operation_key);
        } else if !self.finish_swap_if_ended(operation_key)
            && S::CANCELS_UNMATCHED_OFFERS
            && (end.outcome == Outcome::Rejected || is_declined(&result))
        {
            let (time_us, step) = (now_us.max(right_offer_us), Step::Cancel { side_index: 1 - side_index });
            self.steps.push(Reverse(ScheduledStep { time_us, line, step, operation_key }));
        }
        (end.outcome, result.map_or_else(|error| Some(error.to_string()), |receipt| receipt.reason))
    }

    /// Judges the swap if all its offers have ended, and returns whether they have.
    fn finish_swap_if_ended(&mut self, operation_key: usize) -> bool {
        let OpenOperation { operation: Operation::Swap(ref swap), line, at_us, offer_ends: [Some(left), right] } =
            self.operations[operation_key]
        else {
            return false;
        };
        if right.is_none() && swap.right_delay_us.is_some() {
            return false;
        }
        let ((outcome, is_one_sided), latency_us) = (judge_swap(left, right), swap.compute_latency_us(left, right));
        if is_one_sided {
            self.recorder.measurements.record_violation(format!("line {line}: only one side of {swap:?} was paid"));
        }
        let end_us = at_us + left.end_us.max(right.map_or(0, |right| right.end_us));
        self.finish_operation(operation_key, outcome, latency_us, end_us);
        true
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
        if now_us >= self.note_poll_time_us {
            self.note_poll_time_us = now_us + NOTE_POLL_INTERVAL.as_micros() as u64;
            self.handle_notes();
        }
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
        self.unanswered_call_count += u64::from(outcome == Outcome::Unfinished);
        if let Some(cause) = reason.filter(|_| outcome == Outcome::Rejected).and_then(OverloadCause::from_message) {
            self.recorder.measurements.add_count(&format!("refused_{}_count", cause.name()), 1);
        }
        if outcome >= Outcome::Rejected && !std::mem::replace(&mut self.has_printed_failure, true) {
            self.generator
                .run
                .progress
                .print_line(format!("first failure: line {line}: {:?}", reason.unwrap_or_default()));
        }
        let Some(history) = &self.generator.run.history else { return Ok(()) };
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

/// Returns the shards of the vats that take part in `operation`. A purse is on the shard of its trader.
fn list_shards(market: &Market, share: &MarketShare, operation: &Operation) -> SmallVec<[ShardId; 8]> {
    let get_shard = |trader: u32| market.traders[trader as usize].vat().shard();
    match *operation {
        Operation::Swap(ref swap) => {
            let agent = share.get_agent(swap.sides[LEFT].trader, swap.agent);
            swap.sides.iter().map(|side| get_shard(side.trader)).chain([agent.vat().shard()]).collect()
        }
        Operation::Transfer { source, destination, .. } => {
            [source, destination].map(|purse| get_shard(purse.trader)).into_iter().collect()
        }
        Operation::Balance { trader, .. } => SmallVec::from_iter([get_shard(trader)]),
    }
}
