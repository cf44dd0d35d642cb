//! Searches for a serial order of a phase's calls and events in which the model has the observed outputs.

use std::collections::HashSet;
use std::fmt::Write;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::program::*;
use super::reference::{Event, Model, PurseSet};

/// A correct phase needs a few thousand states at most. An incorrect one can have many more.
const MAX_STATE_COUNT: usize = 200_000;

/// Why the model cannot take a step.
#[derive(Debug)]
#[expect(dead_code, reason = "the report of a failed search prints the fields")]
pub enum Mismatch {
    /// It was not observed, or an earlier output of its purse is missing.
    Output(Output),
    NewPurse(CallId),
    NewOffer(CallId),
    PayoutPurse,
    EntryAfterClose(CallId),
    UnexplainedOutputs(Vec<Output>),
    Snapshot(Box<Snapshot>),
}

/// The observed outputs of a phase, of which the model has produced some.
#[derive(Clone)]
pub struct Outputs<'a> {
    pub phase: &'a Phase,
    /// Whether a purse's entries and notifications must have the order of the calls.
    pub is_order_exact: bool,
    is_emitted: Vec<bool>,
}

impl Outputs<'_> {
    pub fn emit_answer(&mut self, call: CallId, answer: Answer) -> Result<(), Mismatch> {
        self.emit_output(Output::Answer(call, answer))
    }

    pub fn emit_output(&mut self, output: Output) -> Result<(), Mismatch> {
        let is_same_sequence = |other: &Output| match (&output, other) {
            (Output::Entry(purse, _), Output::Entry(other_purse, _)) => {
                purse == other_purse && *purse != UNAPPROVED_PURSE
            }
            (Output::Notification { destination, .. }, Output::Notification { destination: other_purse, .. }) => {
                destination == other_purse
            }
            _ => false,
        };
        let is_candidate = |other: &Output| *other == output || self.is_order_exact && is_same_sequence(other);
        let candidate = self.list_remaining().find(|(_, other)| is_candidate(other));
        let Some((index, _)) = candidate.filter(|(_, other)| **other == output) else {
            return Err(Mismatch::Output(output));
        };
        self.is_emitted[index] = true;
        Ok(())
    }

    pub fn has_remaining_entry(&self, purse: PurseIndex) -> bool {
        self.list_remaining().any(|(_, output)| matches!(*output, Output::Entry(other, _) if other == purse))
    }

    fn list_remaining(&self) -> impl Iterator<Item = (usize, &Output)> {
        self.phase.outputs.iter().enumerate().filter(|&(index, _)| !self.is_emitted[index])
    }
}

/// Returns the purses whose state `call` has depended on.
fn list_used_purses(
    call: &LedgerCall,
    answer: Option<&Answer>,
    is_earlier: bool,
    is_order_exact: bool,
) -> Vec<PurseIndex> {
    match (call.get_movement(), answer) {
        (_, Some(Answer::Failed(Failure::Veto))) if call.key.is_none() => Vec::new(),
        // A revocation fails a call that waits, also after a later repeat has been answered.
        (_, Some(Answer::Failed(Failure::Retired))) if !is_order_exact && is_earlier => Vec::new(),
        (Some(movement), Some(Answer::Failed(Failure::InsufficientFunds))) if !is_order_exact => {
            vec![movement.source.purse]
        }
        (Some(Movement { source, destination, .. }), _) => {
            Vec::from_iter([source].into_iter().chain(destination).map(|reference| reference.purse))
        }
        (None, _) if call.target.facet == Facet::Public => Vec::new(),
        (None, _) => vec![call.target.purse],
    }
}

/// Returns whether the answer to `call` can be known before its caller's earlier calls have taken effect.
fn may_be_answered_early(phase: &Phase, call: CallId) -> bool {
    let Some(RecordedCall { call: Call::Ledger(ledger_call), .. }) = phase.calls.iter().find(|other| other.id == call)
    else {
        return false;
    };
    let is_refused =
        matches!(phase.find_answer(call), Some(&Answer::Failed(failure)) if failure != Failure::InsufficientFunds);
    is_refused || ledger_call.key.is_some() || ledger_call.method == Method::GetId
}

/// A call that the model has yet to apply, or an event.
#[derive(Clone, Copy, Debug)]
enum Step {
    /// With its index in the phase.
    Call(usize),
    Event(Event),
}

/// What must precede a call of the phase.
struct Prerequisites {
    /// Indexes of calls that take effect before it.
    calls: Vec<usize>,
    /// Indexes of the outputs that are emitted before it, each with the purses of the steps that can emit it.
    answers: Vec<(usize, PurseSet)>,
}

struct Search<'a> {
    phase: &'a Phase,
    /// By call, the purses that it or its events use.
    purse_sets: Vec<PurseSet>,
    prerequisites: Vec<Prerequisites>,
    visited_hashes: HashSet<u64>,
    /// The largest number of steps that any order has taken, and why it could not continue.
    longest_prefix: (usize, Vec<String>),
}

impl<'a> Search<'a> {
    fn new(model: &Model, phase: &'a Phase, is_order_exact: bool) -> Self {
        let purse_sets = Vec::from_iter(phase.calls.iter().map(|recorded| model.list_call_purses(&recorded.call)));
        let find_answer = |call: CallId| {
            let index =
                phase.outputs.iter().position(|output| matches!(*output, Output::Answer(id, _) if id == call))?;
            let call_index = phase.calls.iter().position(|recorded| recorded.id == call);
            Some((index, call_index.map_or(PurseSet::MAX, |index| purse_sets[index])))
        };
        let prerequisites = Vec::from_iter(phase.calls.iter().enumerate().map(|(index, later)| {
            let must_precede =
                |&index: &usize| Self::must_precede(model, phase, [&phase.calls[index], later], is_order_exact);
            let calls = Vec::from_iter((0..index).filter(must_precede));
            // A freeze has its whole effect only when it is answered.
            let freezes = calls.iter().map(|&index| &phase.calls[index]).filter_map(|earlier| {
                matches!(earlier.call, Call::Ledger(LedgerCall { method: Method::SetFrozen(_), .. }))
                    .then_some(earlier.id)
            });
            let answered_calls =
                later.answered_calls.iter().copied().filter(|&call| !may_be_answered_early(phase, call));
            let answers = answered_calls.chain(freezes).filter_map(find_answer).collect();
            Prerequisites { calls, answers }
        }));
        let (visited_hashes, longest_prefix) = Default::default();
        Self { phase, purse_sets, prerequisites, visited_hashes, longest_prefix }
    }

    /// One caller's calls of different purses commute, so this order gives a single caller the answers of its call order.
    fn must_precede(model: &Model, phase: &Phase, calls: [&RecordedCall; 2], is_order_exact: bool) -> bool {
        let (earlier, later) = match calls.map(|recorded| &recorded.call) {
            [Call::Ledger(earlier), Call::Ledger(later)] => (earlier, later),
            [Call::Decide(_), Call::Decide(_)] => return true,
            _ => return false,
        };
        if (earlier.caller, model.get_ledger(earlier.target)) != (later.caller, model.get_ledger(later.target)) {
            return false;
        }
        if [earlier, later].iter().any(|call| matches!(call.method, Method::SetFrozen(_))) {
            return true;
        }
        let [earlier_answer, later_answer] = calls.map(|recorded| phase.find_answer(recorded.id));
        let later_purses = list_used_purses(later, later_answer, false, is_order_exact);
        // Other callers can observe a covered debit before an earlier transfer whose destination it does not name.
        let destination = earlier.get_movement().and_then(|movement| movement.destination);
        let may_overtake = !is_order_exact
            && later.get_movement().is_some()
            && !matches!(later_answer, Some(Answer::Failed(Failure::InsufficientFunds)))
            && !matches!(earlier_answer, Some(Answer::Failed(Failure::InsufficientFunds)))
            && destination.is_some_and(|destination| !later_purses.contains(&destination.purse));
        let earlier_purses = list_used_purses(earlier, earlier_answer, true, is_order_exact);
        !may_overtake && earlier_purses.iter().any(|purse| later_purses.contains(purse))
    }

    fn record_mismatch(&mut self, step_count: usize, step: Option<Step>, mismatch: Mismatch) {
        if step_count > self.longest_prefix.0 {
            self.longest_prefix = (step_count, Vec::new());
        }
        if step_count == self.longest_prefix.0 && self.longest_prefix.1.len() < 8 {
            self.longest_prefix.1.push(format!("{step:?} needs {mismatch:?}"));
        }
    }

    /// Returns the state at the end of the phase. `applied_mask` has a bit for each call that `model` has applied.
    fn find_final_state(
        &mut self,
        model: &Model,
        outputs: &Outputs<'a>,
        applied_mask: u64,
        step_count: usize,
    ) -> Option<Model> {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((model, &outputs.is_emitted, applied_mask));
        if self.visited_hashes.len() >= MAX_STATE_COUNT || !self.visited_hashes.insert(hash) {
            return None;
        }
        let phase = self.phase;
        if applied_mask.count_ones() as usize == phase.calls.len() && !model.has_events() {
            let unexplained = Vec::from_iter(outputs.list_remaining().map(|(_, output)| output.clone()));
            let mismatch = match model.create_snapshot() {
                _ if !unexplained.is_empty() => Mismatch::UnexplainedOutputs(unexplained),
                snapshot if snapshot != phase.snapshot => Mismatch::Snapshot(snapshot.into()),
                _ => return Some(model.clone()),
            };
            self.record_mismatch(step_count, None, mismatch);
            return None;
        }
        let is_returned = |purse: PurseIndex| {
            phase
                .outputs
                .iter()
                .any(|output| matches!(*output, Output::Answer(_, Answer::Purse(index)) if index == purse))
        };
        let new_purses = phase.snapshot.purses.keys().copied();
        let payout_purses = new_purses
            .filter(|&purse| !model.purses.contains_key(&purse) && !is_returned(purse))
            .chain([UNAPPROVED_PURSE]);
        let mut steps = self.select_steps(model, outputs, applied_mask);
        if let Some(step) = steps.iter().find(|&&step| self.is_step_without_effect(step, model, outputs)) {
            steps = vec![*step];
        }
        for step in steps {
            let is_payout = matches!(step, Step::Event(Event::Payout { .. } | Event::Fee { .. }));
            for payout_purse in [None].into_iter().chain(payout_purses.clone().filter(|_| is_payout).map(Some)) {
                let (mut model, mut outputs, mut applied_mask) = (model.clone(), outputs.clone(), applied_mask);
                let result = match step {
                    Step::Call(index) => {
                        applied_mask |= 1 << index;
                        model.apply_call(phase.calls[index].id, &phase.calls[index].call, &mut outputs)
                    }
                    Step::Event(event) => model.apply_event(event, payout_purse, &mut outputs),
                };
                if let Err(mismatch) = result {
                    self.record_mismatch(step_count, Some(step), mismatch);
                } else if let Some(end) = self.find_final_state(&model, &outputs, applied_mask, step_count + 1) {
                    return Some(end);
                }
            }
        }
        None
    }

    /// Returns whether `step` is a read or a failure that has its observed answer now. No order gains by delaying it.
    fn is_step_without_effect(&self, step: Step, model: &Model, outputs: &Outputs<'a>) -> bool {
        let Step::Call(index) = step else { return false };
        let RecordedCall { id, ref call, .. } = self.phase.calls[index];
        let may_be_reversed = matches!(call, Call::Ledger(call) if call.get_movement().is_some())
            && outputs.list_remaining().any(|(_, output)| matches!(output, Output::Reversal(..)));
        matches!(self.phase.find_answer(id), Some(Answer::Failed(_) | Answer::Number(_))) && !may_be_reversed && {
            let mut next_model = model.clone();
            next_model.apply_call(id, call, &mut outputs.clone()).is_ok() && next_model == *model
        }
    }

    /// Returns steps of which one comes next in some valid order, if any order is valid. Steps that use different purses
    /// commute, so these are the steps that can affect or enable the oldest one.
    fn select_steps(&self, model: &Model, outputs: &Outputs<'_>, applied_mask: u64) -> Vec<Step> {
        let is_pending = |&index: &usize| applied_mask & 1 << index == 0;
        let calls = (0..self.phase.calls.len()).filter(is_pending).map(|index| {
            let Prerequisites { calls, answers } = &self.prerequisites[index];
            let answer = answers.iter().find(|answer| !outputs.is_emitted[answer.0]).map(|answer| answer.1);
            let blocker = calls.iter().copied().find(is_pending).map(|index| self.purse_sets[index]).or(answer);
            (Step::Call(index), self.purse_sets[index], blocker)
        });
        let events = model.list_events().map(|(event, blocker)| {
            (Step::Event(event), model.list_event_purses(event), blocker.map(|event| model.list_event_purses(event)))
        });
        let steps = Vec::from_iter(calls.chain(events));
        let (mut selected_purses, mut previous_purses) = (steps[0].1, 0);
        while std::mem::replace(&mut previous_purses, selected_purses) != selected_purses {
            for &(_, purses, blocker) in steps.iter().filter(|step| step.1 & previous_purses != 0) {
                selected_purses |= blocker.unwrap_or(purses);
            }
        }
        let enabled_steps = steps.into_iter().filter(|step| step.1 & selected_purses != 0 && step.2.is_none());
        enabled_steps.map(|step| step.0).collect()
    }
}

/// Returns the state after `phase`, or a description of the phase if no order explains it.
///
/// With `is_order_exact`, the phase has one caller, and each purse's entries and notifications must have its order.
pub fn check_phase(model: &Model, phase: &Phase, is_order_exact: bool) -> Result<Model, String> {
    let outputs = Outputs { phase, is_order_exact, is_emitted: vec![false; phase.outputs.len()] };
    let mut search = Search::new(model, phase, is_order_exact);
    search.find_final_state(model, &outputs, 0, 0).ok_or_else(|| {
        let (state_count, (step_count, mismatches)) = (search.visited_hashes.len(), search.longest_prefix);
        let mut text = format!("no serial order in {state_count} states. After {step_count} steps:\n");
        mismatches.iter().for_each(|mismatch| _ = writeln!(text, "  {mismatch}"));
        _ = writeln!(text, "before: {:?}", model.create_snapshot());
        for (index, RecordedCall { id, call, answered_calls }) in phase.calls.iter().enumerate() {
            let answer = phase.find_answer(*id);
            _ = writeln!(text, "{index}, id {id}, after {} answers: {call:?} -> {answer:?}", answered_calls.len());
        }
        let is_listed = |output: &&Output| matches!(**output, Output::Answer(id, _) if id >= phase.calls[0].id);
        phase.outputs.iter().filter(|output| !is_listed(output)).for_each(|output| _ = writeln!(text, "{output:?}"));
        text + &format!("after: {:?}", phase.snapshot)
    })
}
