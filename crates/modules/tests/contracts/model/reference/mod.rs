//! The reference model: what the manual says that ledgers and an escrow do, on one map of purses, offers and keys.
//!
//! A call takes effect at one instant. What follows from it later, such as a payout, is an [`Event`]. Where the manual
//! permits several results, the model takes the one that was observed.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_interface::EntryKind;

use super::program::*;
use super::search::{Mismatch, Outputs};

mod offers;

use self::offers::explain_by_waiting_offer;
pub use self::offers::{Event, Offer, PurseSet};

/// The settings of a run that affect its answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Rules {
    pub has_policy: bool,
    pub has_journal: bool,
    pub implementation: Implementation,
}

/// Selects the differences that `journal/ledger-gate.md` lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Implementation {
    Wasm,
    /// The phase includes the conversion, so either may serve a call.
    Both,
    Native,
}

impl Rules {
    pub fn may_be_wasm(self) -> bool {
        self.implementation != Implementation::Native
    }

    pub fn may_be_native(self) -> bool {
        self.implementation != Implementation::Wasm
    }

    /// Returns whether the Wasm ledger has refused the repeat of a withdrawal. It stores the first result in a later turn, and a
    /// later `close` of the spending facet can run before that.
    fn is_repeat_overtaken(self, id: CallId, call: &LedgerCall, phase: &Phase) -> bool {
        let is_later_close = |other: &RecordedCall| {
            matches!(other.call, Call::Ledger(close) if (close.target, close.method) == (call.target, Method::Close))
                && other.id > id
                && phase.are_concurrent(id, other.id)
        };
        self.implementation != Implementation::Native
            && matches!(call.target.facet, Facet::Spending(_))
            && phase.find_answer(id) == Some(&Answer::Failed(Failure::Retired))
            && phase.calls.iter().any(is_later_close)
    }

    /// Returns whether the repeat of a key whose result has a purse is refused, given that the purse which was called has been
    /// revoked since. A thief may have the purse in the result. A converted key does not know its epoch.
    fn is_result_withheld(self, is_converted: bool, observed: Option<&Answer>) -> bool {
        self.may_be_native() && (!is_converted || observed == Some(&Answer::Failed(Failure::Conflict)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Purse {
    pub state: PurseState,
    pub epoch: u32,
    pub is_closed: bool,
    /// The epoch of the reference whose call has created it.
    source_epoch: u32,
    /// Whether a Wasm ledger may have created it.
    is_converted: bool,
    has_listener: bool,
    newest_entry_amount: Option<Quantity>,
    /// By offer key, whether the newest offer that has ended was paid.
    outcomes: BTreeMap<u64, bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SpendingFacet {
    pub reference: Reference,
    limit: u64,
    is_closed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum KeyOutcome {
    Answer(Answer),
    Offer(OfferTag),
}

/// An account, the purse and the facet that it has called, and the key.
type ScopedKey = (usize, PurseIndex, Facet, u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Model {
    pub rules: Rules,
    pub purses: BTreeMap<PurseIndex, Purse>,
    pub spending_facets: BTreeMap<CallId, SpendingFacet>,
    pub offers: BTreeMap<OfferTag, Offer>,
    pub is_frozen: [bool; LEDGER_COUNT],
    keys: BTreeMap<ScopedKey, (Method, KeyOutcome)>,
    unapproved_amounts: [Vec<Quantity>; LEDGER_COUNT],
    events: BTreeSet<Event>,
}

/// Returns a value that is equal for the calls which one key may repeat.
fn create_fingerprint(mut method: Method) -> Method {
    let reference = match &mut method {
        Method::Transfer { destination, .. } | Method::Issue { destination, .. } => destination,
        Method::Redeem { source, .. } => source,
        Method::SubmitOffer(terms) => &mut terms.destination,
        _ => return method,
    };
    if !matches!(reference.facet, Facet::Spending(_)) {
        (reference.epoch, reference.facet) = (0, Facet::Full);
    }
    method
}

fn can_spend(facet: Facet) -> bool {
    matches!(facet, Facet::Full | Facet::Spending(_))
}

fn can_receive(facet: Facet) -> bool {
    matches!(facet, Facet::Full | Facet::Deposit)
}

fn is_permitted(method: Method, facet: Facet) -> bool {
    use Method::*;
    match method {
        GetId | CreatePurse { .. } | Issue { .. } | Redeem { .. } | SetFrozen(_) => true,
        GetBalance | ListHolds | InspectOffer(_) | GetStatement | FindOutcome(_) => {
            matches!(facet, Facet::Full | Facet::ReadOnly)
        }
        Transfer { .. } | Withdraw { .. } | MakeOffer { .. } | SubmitOffer(_) | WaitForReceipt => can_spend(facet),
        CancelOffer(_) | Close => can_spend(facet),
        Deposit { .. } => can_receive(facet),
        CreateSpendingFacet { .. } | SetListener(_) => facet == Facet::Full,
        GetSpendingLimit => matches!(facet, Facet::Spending(_)),
    }
}

fn create_entry(kind: EntryKind, amount: Quantity) -> Entry {
    Entry { kind, amount, counterparty: None, offer_key: None, memo: None }
}

/// Accepts a debit of `call` and its reversal in the journal, which a credit that another shard has refused leaves.
fn explain_reversal(call: &LedgerCall, outputs: &mut Outputs<'_>) {
    let Some(Movement { source, destination: Some(destination), amount, memo }) = call.get_movement() else { return };
    let debit = Entry { counterparty: Some(destination.purse), memo, ..create_entry(EntryKind::Debit, amount) };
    let mut new_outputs = outputs.clone();
    if new_outputs.emit_output(Output::Reversal(source.purse, amount)).is_ok()
        && new_outputs.emit_output(Output::Entry(source.purse, debit)).is_ok()
    {
        *outputs = new_outputs;
    }
}

impl Model {
    pub fn new(rules: Rules) -> Self {
        let (purses, spending_facets, offers, is_frozen, keys, unapproved_amounts, events) = Default::default();
        let mut model = Self { rules, purses, spending_facets, offers, is_frozen, keys, unapproved_amounts, events };
        for (ledger, supply) in SUPPLIES.into_iter().enumerate() {
            model.insert_purse(ledger, ledger, ISSUER_ACCOUNT);
            model.get_purse(ledger).state.balance = supply;
        }
        model
    }

    fn insert_purse(&mut self, index: PurseIndex, ledger: usize, account: usize) {
        let state = PurseState { ledger, account, balance: 0, holds: BTreeMap::new() };
        let (epoch, is_closed, source_epoch, has_listener, newest_entry_amount, outcomes) = Default::default();
        self.purses.insert(
            index,
            Purse {
                state,
                epoch,
                is_closed,
                source_epoch,
                is_converted: self.rules.may_be_wasm(),
                has_listener,
                newest_entry_amount,
                outcomes,
            },
        );
    }

    fn get_purse(&mut self, index: PurseIndex) -> &mut Purse {
        self.purses.get_mut(&index).expect("a reference names a purse that exists")
    }

    pub fn get_ledger(&self, reference: Reference) -> usize {
        self.purses[&reference.purse].state.ledger
    }

    fn find_spending_facet(&self, reference: Reference) -> Option<&SpendingFacet> {
        if let Facet::Spending(id) = reference.facet { self.spending_facets.get(&id) } else { None }
    }

    /// Closing a spending facet revokes it.
    fn is_revoked(&self, reference: Reference) -> bool {
        let is_outdated = reference.facet != Facet::Public && reference.epoch != self.purses[&reference.purse].epoch;
        is_outdated || self.find_spending_facet(reference).is_some_and(|facet| facet.is_closed)
    }

    pub fn is_retired(&self, reference: Reference) -> bool {
        self.is_revoked(reference) || self.purses[&reference.purse].is_closed
    }

    pub fn create_snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot { is_frozen: self.is_frozen, ..Snapshot::default() };
        for (&index, Purse { state, .. }) in self.purses.iter().filter(|(_, purse)| !purse.is_closed) {
            let totals = &mut snapshot.totals[state.ledger];
            totals.purse_total += count_quantity(state.ledger, state.balance);
            totals.purse_count += 1;
            totals.hold_total += state.holds.values().map(|&hold| count_quantity(state.ledger, hold)).sum::<u64>();
            totals.hold_count += state.holds.len() as u64;
            snapshot.purses.insert(index, state.clone());
        }
        for (&id, facet) in self.spending_facets.iter().filter(|(_, facet)| !facet.is_closed) {
            // Only the audit of a Wasm ledger counts spending facets.
            snapshot.totals[self.get_ledger(facet.reference)].purse_count += u64::from(!self.rules.may_be_native());
            snapshot.limits.extend((!self.is_retired(facet.reference)).then_some((id, facet.limit)));
        }
        for (ledger, amounts) in self.unapproved_amounts.iter().enumerate() {
            snapshot.totals[ledger].purse_total +=
                amounts.iter().map(|&amount| count_quantity(ledger, amount)).sum::<u64>();
            snapshot.totals[ledger].purse_count += amounts.len() as u64;
        }
        snapshot
    }

    pub fn apply_call(&mut self, id: CallId, call: &Call, outputs: &mut Outputs<'_>) -> Result<(), Mismatch> {
        let answer = match call {
            Call::Ledger(call) => self.apply_ledger_call(id, call, outputs)?,
            Call::Decide(decision) => Some(self.apply_decision(id, decision)),
            Call::Revoke(reference) if self.purses[&reference.purse].is_closed => {
                Some(Answer::Failed(Failure::Retired))
            }
            Call::Revoke(reference) => {
                let purse = self.get_purse(reference.purse);
                (purse.epoch, purse.has_listener) = (purse.epoch + 1, false);
                Some(Answer::Done)
            }
        };
        answer.map_or(Ok(()), |answer| outputs.emit_answer(id, answer))
    }

    /// Returns `None` if an event answers the call.
    fn apply_ledger_call(
        &mut self,
        id: CallId,
        call: &LedgerCall,
        outputs: &mut Outputs<'_>,
    ) -> Result<Option<Answer>, Mismatch> {
        let LedgerCall { target, method, .. } = *call;
        if let Some(answer) = explain_by_waiting_offer(id, call, outputs.phase) {
            return Ok(Some(answer));
        }
        // The keys of a closed purse stay usable.
        let can_use_key = is_permitted(method, target.facet) && !self.is_revoked(target);
        let key = call.key.filter(|_| can_use_key).map(|key| (call.get_account(), target.purse, target.facet, key));
        let record = key.and_then(|key| self.keys.get(&key)).cloned();
        // A redemption's key is at the mint, where another caller's repeat can arrive first.
        if record.is_some() && matches!(method, Method::Redeem { .. }) && !outputs.is_order_exact {
            explain_reversal(call, outputs);
        }
        match (record, method) {
            (Some((Method::SubmitOffer(_), outcome)), Method::WaitForReceipt) => {
                return Ok(self.report_outcome(id, call, outcome, outputs));
            }
            (Some((Method::Withdraw { .. }, KeyOutcome::Answer(Answer::Purse(purse)))), _)
                if self.purses[&purse].source_epoch != target.epoch
                    && self
                        .rules
                        .is_result_withheld(self.purses[&purse].is_converted, outputs.phase.find_answer(id)) =>
            {
                return Ok(Some(Answer::Failed(Failure::Conflict)));
            }
            (Some((Method::Withdraw { .. }, _)), _) if self.rules.is_repeat_overtaken(id, call, outputs.phase) => {
                return Ok(Some(Answer::Failed(Failure::Retired)));
            }
            (Some((fingerprint, outcome)), _) if fingerprint == create_fingerprint(method) => {
                return Ok(self.report_outcome(id, call, outcome, outputs));
            }
            (Some(_), _) => return Ok(Some(Answer::Failed(Failure::Conflict))),
            // It does not wait for a transfer that has reserved the key, and then fails and leaves the key unused.
            (None, Method::WaitForReceipt) if can_use_key => {
                let is_reserved = outputs.phase.calls.iter().any(|other| {
                    matches!(other.call, Call::Ledger(transfer) if (transfer.target, transfer.key) == (target, call.key)
                        && transfer.get_movement().is_some_and(|movement| movement.destination.is_some()))
                }) && outputs.phase.find_answer(id) == Some(&Answer::Failed(Failure::Conflict));
                return Ok(Some(Answer::Failed(if is_reserved {
                    Failure::Conflict
                } else {
                    Failure::InvalidArgument
                })));
            }
            (None, _) => {}
        }
        let outcome = match self.choose_failure(call, outputs.phase.find_answer(id), outputs.is_order_exact) {
            Some(failure @ (Failure::InsufficientFunds | Failure::Veto)) => KeyOutcome::Answer(Answer::Failed(failure)),
            Some(failure) => {
                let destination = call.get_movement().and_then(|movement| movement.destination);
                if destination.is_some_and(|destination| self.is_retired(destination)) {
                    explain_reversal(call, outputs);
                }
                return Ok(Some(Answer::Failed(failure)));
            }
            None => match self.execute_method(id, call, outputs)? {
                Some(outcome) => outcome,
                None => return Ok(None),
            },
        };
        self.keys.extend(key.map(|key| (key, (create_fingerprint(method), outcome.clone()))));
        Ok(self.report_outcome(id, call, outcome, outputs))
    }

    fn report_outcome(
        &mut self,
        id: CallId,
        call: &LedgerCall,
        outcome: KeyOutcome,
        outputs: &Outputs<'_>,
    ) -> Option<Answer> {
        match outcome {
            KeyOutcome::Answer(answer) => Some(answer),
            KeyOutcome::Offer(tag) => self.report_offer(id, call, tag, outputs.phase),
        }
    }

    /// The manual does not rank the causes of a failure, so any that applies is correct.
    fn choose_failure(&self, call: &LedgerCall, observed: Option<&Answer>, is_order_exact: bool) -> Option<Failure> {
        let failures = self.list_failures(call, observed, is_order_exact);
        let ledger = self.get_ledger(call.target);
        let is_changing = self.events.iter().any(|event| matches!(*event, Event::Freeze(index, ..) if index == ledger));
        match observed {
            Some(&Answer::Failed(failure)) if failures.contains(&failure) => Some(failure),
            _ if call.get_movement().is_none() => failures.first().copied(),
            Some(Answer::Failed(Failure::Frozen)) if is_changing || self.is_frozen[ledger] => Some(Failure::Frozen),
            _ => failures.first().copied().or((self.is_frozen[ledger] && !is_changing).then_some(Failure::Frozen)),
        }
    }

    /// Returns every cause for which `call` must fail, except a freeze.
    fn list_failures(&self, call: &LedgerCall, observed: Option<&Answer>, is_order_exact: bool) -> Vec<Failure> {
        let LedgerCall { target, method, .. } = *call;
        let (purse, mut failures) = (&self.purses[&target.purse], Vec::new());
        let mut fail_if = |condition: bool, failure| failures.extend(condition.then_some(failure));
        if let (Method::Close, Some(facet)) = (method, self.find_spending_facet(target)) {
            fail_if(facet.is_closed, Failure::Retired);
            return failures;
        }
        let is_target_usable = is_permitted(method, target.facet) && !self.is_retired(target);
        fail_if(!is_permitted(method, target.facet), Failure::Forbidden);
        fail_if(self.is_retired(target), Failure::Retired);
        fail_if(self.is_vetoed(call), Failure::Veto);
        if let Some(Movement { source, destination, amount, .. }) = call.get_movement() {
            let PurseState { ledger, balance, .. } = self.purses[&source.purse].state;
            let limit = self.find_spending_facet(source).map_or(u64::MAX, |facet| facet.limit);
            let is_funded = is_covered(ledger, amount, balance) && count_quantity(ledger, amount) <= limit;
            // An unusable reference must not reveal a balance.
            let lacks_funds = !is_funded && can_spend(source.facet) && !self.is_retired(source);
            fail_if(!can_spend(source.facet), Failure::Forbidden);
            fail_if(self.is_retired(source), Failure::Retired);
            fail_if(lacks_funds, Failure::InsufficientFunds);
            if let Some(destination) = destination {
                fail_if(!can_receive(destination.facet), Failure::Forbidden);
                // In the native ledger a source's error comes first, unless another caller's revocation ends the call.
                let is_hidden = !self.rules.may_be_wasm() && lacks_funds && is_order_exact;
                fail_if(self.is_retired(destination) && !is_hidden, Failure::Retired);
            }
        }
        match method {
            _ if !is_target_usable => {}
            Method::MakeOffer { offer_key, .. } => {
                fail_if(purse.state.holds.contains_key(&offer_key), Failure::InvalidArgument);
            }
            Method::CancelOffer(offer_key) => {
                let is_refused = |offer: &Offer| {
                    !offer.terms.is_cancellable || target.facet != Facet::Full && target.facet != offer.source.facet
                };
                // The cancel of a decided offer has no effect, and may succeed before the hold's `release` entry.
                let offer = self.find_held_offer(target.purse, offer_key);
                let offer = offer.filter(|offer| offer.is_open || observed != Some(&Answer::Done));
                fail_if(offer.is_some_and(is_refused), Failure::Forbidden);
            }
            Method::GetStatement | Method::FindOutcome(_) => fail_if(!self.rules.has_journal, Failure::Forbidden),
            Method::Close => {
                let is_empty = purse.state.balance == 0 && purse.state.holds.is_empty();
                fail_if(target.purse < LEDGER_COUNT || !is_empty, Failure::Forbidden);
            }
            _ => {}
        }
        failures
    }

    fn is_vetoed(&self, call: &LedgerCall) -> bool {
        let has_vetoed_count =
            |movement: Movement| count_quantity(self.get_ledger(call.target), movement.amount) == VETOED_COUNT;
        self.rules.has_policy
            && match call.method {
                Method::CreatePurse { .. } => call.get_account() == CUSTOMER_ACCOUNT,
                Method::Issue { .. } | Method::Redeem { .. } => false,
                _ => call.get_movement().is_some_and(has_vetoed_count),
            }
    }

    /// Applies a call that has no cause to fail.
    fn execute_method(
        &mut self,
        id: CallId,
        call: &LedgerCall,
        outputs: &mut Outputs<'_>,
    ) -> Result<Option<KeyOutcome>, Mismatch> {
        let (LedgerCall { target, method, .. }, observed) = (*call, outputs.phase.find_answer(id));
        let (ledger, purse) = (self.get_ledger(target), self.get_purse(target.purse));
        let answer = match method {
            Method::CreatePurse { .. } | Method::Withdraw { .. } => {
                let index = match observed {
                    Some(&Answer::Purse(index)) if !self.purses.contains_key(&index) => index,
                    _ => return Err(Mismatch::NewPurse(id)),
                };
                self.insert_purse(index, ledger, call.get_account());
                self.get_purse(index).source_epoch = target.epoch;
                call.get_movement().map(|movement| self.move_amount(&movement, index, outputs)).transpose()?;
                Answer::Purse(index)
            }
            Method::Transfer { .. } | Method::Deposit { .. } | Method::Issue { .. } | Method::Redeem { .. } => {
                let movement = call.get_movement().expect("these methods move an amount");
                self.move_amount(&movement, movement.destination.expect("they name a purse").purse, outputs)?;
                Answer::Done
            }
            Method::MakeOffer { offer_key, terms } => {
                return self.open_offer(id, call, offer_key, terms, outputs).map(Some);
            }
            Method::SubmitOffer(terms) => match observed {
                Some(&Answer::Submitted { offer_key, .. }) if !purse.state.holds.contains_key(&offer_key) => {
                    return self.open_offer(id, call, offer_key, terms, outputs).map(Some);
                }
                _ => return Err(Mismatch::NewOffer(id)),
            },
            Method::WaitForReceipt => unreachable!("the key decides the answer"),
            Method::CancelOffer(offer_key) => {
                let tag = self.find_held_offer(target.purse, offer_key).map(|offer| offer.terms.tag);
                self.events.extend(tag.map(|tag| Event::Close(tag, RefundReason::Cancelled)));
                Answer::Done
            }
            Method::InspectOffer(offer_key) => Answer::OptionalAmount(purse.state.holds.get(&offer_key).copied()),
            Method::FindOutcome(offer_key) => {
                let is_complete = !matches!(observed, Some(Answer::Search { is_complete: false, .. }));
                let is_open = purse.state.holds.contains_key(&offer_key);
                let is_paid = purse.outcomes.get(&offer_key).copied().filter(|_| is_complete && !is_open);
                Answer::Search { is_open, is_paid, is_complete }
            }
            Method::GetId => Answer::Purse(target.purse),
            Method::GetBalance => Answer::Number(purse.state.balance),
            Method::GetStatement if observed == Some(&Answer::Reversal) => Answer::Reversal,
            Method::GetStatement => Answer::OptionalAmount(purse.newest_entry_amount),
            Method::ListHolds => Answer::Holds(purse.state.holds.clone()),
            Method::CreateSpendingFacet { limit } => {
                let reference = Reference { facet: Facet::Spending(id), ..target };
                self.spending_facets.insert(id, SpendingFacet { reference, limit, is_closed: false });
                Answer::Done
            }
            Method::GetSpendingLimit => Answer::Number(self.find_spending_facet(target).map_or(0, |facet| facet.limit)),
            Method::SetListener(has_listener) => {
                purse.has_listener = has_listener;
                Answer::Done
            }
            Method::Close => {
                match target.facet {
                    Facet::Spending(id) => {
                        _ = self.spending_facets.entry(id).and_modify(|facet| facet.is_closed = true)
                    }
                    _ if outputs.has_remaining_entry(target.purse) => return Err(Mismatch::EntryAfterClose(id)),
                    _ => purse.is_closed = true,
                }
                Answer::Done
            }
            Method::SetFrozen(is_frozen) => {
                if is_frozen != self.is_frozen[ledger] {
                    self.events.insert(Event::Freeze(ledger, is_frozen, id));
                    return Ok(None);
                }
                Answer::Done
            }
        };
        Ok(Some(KeyOutcome::Answer(answer)))
    }

    fn move_amount(
        &mut self,
        movement: &Movement,
        destination: PurseIndex,
        outputs: &mut Outputs<'_>,
    ) -> Result<(), Mismatch> {
        let Movement { source, amount, memo, .. } = *movement;
        let debit = Entry { counterparty: Some(destination), memo, ..create_entry(EntryKind::Debit, amount) };
        self.debit_purse(source, amount);
        // A withdrawal into another partition does not know the new purse yet.
        self.record_entry(source.purse, debit, outputs).or_else(|mismatch| match movement.destination {
            None => self.record_entry(source.purse, Entry { counterparty: None, ..debit }, outputs),
            Some(_) => Err(mismatch),
        })?;
        self.get_purse(destination).state.balance += amount;
        let credit = Entry { kind: EntryKind::Credit, counterparty: Some(source.purse), ..debit };
        self.record_entry(destination, credit, outputs)?;
        if self.purses[&destination].has_listener {
            outputs.emit_output(Output::Notification { destination, source: source.purse, amount, memo })?;
        }
        Ok(())
    }

    fn debit_purse(&mut self, source: Reference, amount: Quantity) {
        self.get_purse(source.purse).state.balance -= amount;
        self.change_limit(source, amount, -1);
    }

    fn change_limit(&mut self, source: Reference, amount: Quantity, sign: i64) {
        let change = sign * count_quantity(self.get_ledger(source), amount) as i64;
        if let Facet::Spending(id) = source.facet {
            self.spending_facets.entry(id).and_modify(|facet| facet.limit = facet.limit.strict_add_signed(change));
        }
    }

    fn record_entry(&mut self, purse: PurseIndex, entry: Entry, outputs: &mut Outputs<'_>) -> Result<(), Mismatch> {
        if !self.rules.has_journal {
            return Ok(());
        }
        outputs.emit_output(Output::Entry(purse, entry))?;
        self.get_purse(purse).newest_entry_amount = Some(entry.amount).filter(|_| outputs.is_order_exact);
        Ok(())
    }
}
