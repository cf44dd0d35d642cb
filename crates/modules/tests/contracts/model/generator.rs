//! Chooses the calls of each phase from the model's state, so that most succeed and every kind of failure occurs.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::Kind::*;
use super::program::*;
use super::reference::{Model, Offer};
use super::{Placement, Profile};

/// The calls use only this many purses of each ledger, so that they conflict.
const ACTIVE_PURSE_COUNT: usize = 7;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    CreatePurse,
    Withdraw,
    Transfer,
    Deposit,
    Issue,
    Redeem,
    MakeOffer,
    SubmitOffer,
    GetBalance,
    /// Repeats an earlier call with a key.
    Repeat,
    WaitForReceipt,
    CancelOffer,
    InspectOffer,
    FindOutcome,
    ListHolds,
    GetId,
    GetStatement,
    CreateSpendingFacet,
    GetSpendingLimit,
    SetListener,
    Close,
    SetFrozen,
}

/// With their weights, the methods that keep their order in every ledger.
const BALANCE_METHODS: &[(Kind, u32)] = &[
    (Transfer, 24),
    (Deposit, 8),
    (Issue, 6),
    (Redeem, 4),
    (Withdraw, 2),
    (MakeOffer, 8),
    (SubmitOffer, 4),
    (GetBalance, 10),
    (Repeat, 8),
];
/// The methods that keep their order under a policy only in the native ledger.
const DEPENDENT_METHODS: &[(Kind, u32)] =
    &[(CreatePurse, 1), (GetId, 2), (GetStatement, 3), (GetSpendingLimit, 3), (Close, 4), (SetFrozen, 2)];
/// The methods that wait for no verdict.
const IMMEDIATE_METHODS: &[(Kind, u32)] = &[
    (WaitForReceipt, 3),
    (CancelOffer, 3),
    (InspectOffer, 2),
    (FindOutcome, 2),
    (ListHolds, 2),
    (CreateSpendingFacet, 3),
    (SetListener, 3),
];

pub struct Generator {
    rng: ChaCha8Rng,
    profile: Profile,
    /// The only caller of a program with one. In any program, no other sets a listener or freezes.
    main_caller: usize,
    pub next_call_id: CallId,
    phase_start_id: CallId,
    keyed_calls: Vec<(CallId, LedgerCall)>,
    /// The purse and the key of each call of `make_offer` in this phase.
    new_offers: Vec<(PurseIndex, u64)>,
    /// The keys that a call of this phase has.
    phase_keys: BTreeSet<u64>,
    /// The purses that are never closed or revoked. A repeat can return a reference to each, which must stay usable
    /// to tell which purse it names.
    permanent_purses: BTreeSet<PurseIndex>,
    /// The purses of the first partition, if only their calls keep their order.
    ordered_purses: Option<BTreeSet<PurseIndex>>,
}

fn create_reference(model: &Model, purse: PurseIndex, facet: Facet) -> Reference {
    Reference { purse, epoch: if facet == Facet::Public { 0 } else { model.purses[&purse].epoch }, facet }
}

impl Generator {
    pub fn new(profile: Profile, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let main_caller = rng.random_range(0..CALLER_ACCOUNTS.len());
        let ordered_purses = (profile.placement == Placement::Partitions).then(|| BTreeSet::from([UNIT_LEDGER]));
        let (next_call_id, phase_start_id, keyed_calls, new_offers, phase_keys, permanent_purses) = Default::default();
        Self {
            rng,
            profile,
            main_caller,
            next_call_id,
            phase_start_id,
            keyed_calls,
            new_offers,
            phase_keys,
            permanent_purses,
            ordered_purses,
        }
    }

    /// Returns the calls that create the first purses.
    pub fn generate_first_phase(&mut self, model: &Model) -> Vec<Call> {
        let amounts = [[20, 0, 8, 40, 5, 0], [0b11, 0, 0b1100, 0b1111_0000, 0b1_0000_0000, 0]];
        let mut calls = Vec::new();
        for (ledger, amounts) in amounts.into_iter().enumerate() {
            for (index, amount) in amounts.into_iter().enumerate() {
                let position = (index as u32).saturating_sub(2) % self.profile.count_positions(ledger);
                let method = Method::Withdraw { amount, position };
                let (caller, target) = (index % CALLER_ACCOUNTS.len(), create_reference(model, ledger, Facet::Full));
                calls.push(Call::Ledger(LedgerCall { caller, target, method, key: None }));
            }
        }
        self.next_call_id += calls.len() as u64;
        calls
    }

    /// `model` has the state before `phase`.
    pub fn record_phase(&mut self, model: &Model, phase: &Phase) {
        let mut withdrawn_purses = BTreeSet::new();
        for RecordedCall { id, call, .. } in &phase.calls {
            if let Call::Ledger(LedgerCall { method, key, .. }) = *call
                && let Method::Withdraw { position, .. } | Method::CreatePurse { position } = method
                && let Some(&Answer::Purse(purse)) = phase.find_answer(*id)
            {
                withdrawn_purses.extend(key.is_none().then_some(purse));
                self.ordered_purses.iter_mut().for_each(|purses| purses.extend((position == 0).then_some(purse)));
            }
        }
        let new_purses = phase.snapshot.purses.keys().filter(|purse| !model.purses.contains_key(purse));
        self.permanent_purses.extend(new_purses.filter(|purse| !withdrawn_purses.contains(purse)));
    }

    pub fn generate_phase(&mut self, model: &Model) -> Vec<Call> {
        self.phase_start_id = self.next_call_id;
        self.new_offers.clear();
        self.ordered_purses.take_if(|_| !model.rules.may_be_wasm());
        self.phase_keys.clear();
        let methods = match (model.rules.has_policy, self.rng.random_ratio(2, 3), !model.rules.may_be_wasm()) {
            (false, ..) => [BALANCE_METHODS, DEPENDENT_METHODS, IMMEDIATE_METHODS].concat(),
            (true, true, true) => [BALANCE_METHODS, DEPENDENT_METHODS].concat(),
            (true, true, false) => BALANCE_METHODS.into(),
            (true, false, _) => [DEPENDENT_METHODS, IMMEDIATE_METHODS].concat(),
        };
        // A revocation is the call of a home, and so of another caller.
        let is_revocation_phase = self.rng.random_ratio(1, 5);
        let call_count = match self.profile.has_several_callers {
            true => self.rng.random_range(6..16),
            false if is_revocation_phase => 0,
            false => self.rng.random_range(10..32),
        };
        let mut slots = vec![0; call_count];
        slots.extend([1; 2].into_iter().filter(|_| self.rng.random_ratio(2, 3)));
        slots.extend(is_revocation_phase.then_some(2));
        slots.shuffle(&mut self.rng);

        let (main_ledger, mut calls) = (usize::from(self.rng.random_ratio(1, 3)), Vec::new());
        for ledger in (0..LEDGER_COUNT).filter(|&ledger| model.is_frozen[ledger]) {
            let (caller, target) = (self.main_caller, create_reference(model, ledger, Facet::Mint));
            calls.push(Call::Ledger(LedgerCall { caller, target, method: Method::SetFrozen(false), key: None }));
        }
        for slot in slots {
            self.next_call_id = self.phase_start_id + calls.len() as u64;
            let ledger = main_ledger ^ usize::from(self.rng.random_ratio(1, 5));
            calls.extend(match slot {
                0 => {
                    let kind =
                        methods.choose_weighted(&mut self.rng, |method| method.1).expect("weights are positive").0;
                    self.generate_ledger_call(model, ledger, kind).map(Call::Ledger)
                }
                1 => self.generate_decision(model).map(Call::Decide),
                _ => {
                    let purse = self.choose_purse(model, ledger, false);
                    let reference = create_reference(model, purse, Facet::Full);
                    (!self.permanent_purses.contains(&purse)).then_some(Call::Revoke(reference))
                }
            });
        }
        self.next_call_id = self.phase_start_id + calls.len() as u64;
        calls
    }

    fn can_call_purse(&self, model: &Model, purse: PurseIndex) -> bool {
        let is_ordered = self.ordered_purses.as_ref().is_none_or(|purses| purses.contains(&purse));
        is_ordered || model.purses[&purse].state.ledger == ITEM_LEDGER
    }

    fn choose_purse(&mut self, model: &Model, ledger: usize, is_target: bool) -> PurseIndex {
        let includes_closed = self.rng.random_ratio(1, 3);
        let purses = model.purses.iter().filter(|&(&index, purse)| {
            let is_callable = !is_target || self.can_call_purse(model, index);
            purse.state.ledger == ledger && (includes_closed || !purse.is_closed) && is_callable
        });
        let purses = Vec::from_iter(purses.map(|(&index, _)| index).take(ACTIVE_PURSE_COUNT));
        *purses.choose(&mut self.rng).expect("the treasury is never closed")
    }

    /// Returns a reference to `purse` that mostly permits what `facet` permits. Any spending facet stands for all.
    fn choose_reference(&mut self, model: &Model, purse: PurseIndex, facet: Facet) -> Reference {
        let other_facet = *[Facet::Deposit, Facet::ReadOnly, Facet::Spending(0)].choose(&mut self.rng).unwrap();
        let mut reference = match self.rng.random_range(0..30) {
            _ if matches!(facet, Facet::Mint | Facet::Public) => create_reference(model, purse, facet),
            0 => create_reference(model, purse, other_facet),
            1..12 => create_reference(model, purse, facet),
            _ => create_reference(model, purse, Facet::Full),
        };
        if let Facet::Spending(_) = reference.facet {
            let facets = model.spending_facets.values().map(|facet| facet.reference);
            let facet = facets.filter(|facet| facet.purse == purse).rev().take(3).choose(&mut self.rng);
            return facet.unwrap_or(Reference { facet: Facet::Full, ..reference });
        }
        reference.epoch -= u32::from(reference.epoch > 0 && self.rng.random_ratio(1, 4));
        reference
    }

    fn choose_argument(&mut self, model: &Model, ledger: usize, facet: Facet) -> Reference {
        let purse = self.choose_purse(model, ledger, false);
        self.choose_reference(model, purse, facet)
    }

    /// Returns an amount that the balance of `purse` at the start of the phase mostly covers.
    fn choose_amount(&mut self, model: &Model, purse: PurseIndex) -> Quantity {
        let PurseState { ledger, balance, .. } = model.purses[&purse].state;
        match self.rng.random_range(0..8) {
            0 if purse >= LEDGER_COUNT => balance,
            1 | 2 if ledger == ITEM_LEDGER => 1 << self.rng.random_range(0..ITEM_COUNT),
            _ if ledger == ITEM_LEDGER => balance & self.rng.random::<u64>(),
            _ => self.rng.random_range(0..10),
        }
    }

    /// Returns terms that often match those of an open offer.
    fn generate_terms(&mut self, model: &Model, source: PurseIndex) -> OfferTerms {
        let (give_ledger, give) = (model.purses[&source].state.ledger, self.choose_amount(model, source));
        let accepts_offer = |offer: &&Offer| {
            let is_satisfied = is_covered(give_ledger, offer.terms.want, give);
            offer.is_open && model.get_ledger(offer.terms.destination) == give_ledger && is_satisfied
        };
        let (want_ledger, want) = match model.offers.values().filter(accepts_offer).choose(&mut self.rng) {
            Some(offer) if self.rng.random_ratio(2, 3) => (model.get_ledger(offer.source), offer.terms.give),
            _ => (self.rng.random_range(0..LEDGER_COUNT), u64::from(self.rng.random_ratio(1, 4))),
        };
        let facet = if self.rng.random_ratio(1, 4) { Facet::ReadOnly } else { Facet::Deposit };
        let mut terms = OfferTerms {
            tag: self.next_call_id,
            give,
            want,
            destination: self.choose_argument(model, want_ledger, facet),
            is_cancellable: self.rng.random_ratio(3, 4),
            is_short_lived: self.rng.random_ratio(1, 10),
            min_fill: None,
            group: None,
        };
        match (!model.rules.may_be_wasm()).then(|| self.rng.random_range(0..8)) {
            Some(0..3) if count_quantity(give_ledger, give) > 1 => {
                terms.want = self.rng.random_range(1..if want_ledger == ITEM_LEDGER { 1 << ITEM_COUNT } else { 8 });
                terms.min_fill = Some(self.rng.random_range(1..=count_quantity(want_ledger, terms.want).min(3)));
            }
            Some(3) => (terms.want, terms.group) = (0, Some(u64::from(self.rng.random_ratio(1, 5)))),
            _ => {}
        }
        terms
    }

    /// Returns the purse and the key of an offer, which may have ended or be unanswered.
    fn choose_offer(&mut self, model: &Model, ledger: usize) -> Option<(PurseIndex, u64)> {
        let offers = model.offers.values().rev().take(6).map(|offer| (offer.source.purse, offer.offer_key));
        let offers = offers.chain(self.new_offers.iter().copied());
        offers.filter(|(purse, _)| model.purses[purse].state.ledger == ledger).choose(&mut self.rng)
    }

    fn generate_ledger_call(&mut self, model: &Model, ledger: usize, kind: Kind) -> Option<LedgerCall> {
        const SPENDING: Facet = Facet::Spending(0);
        let is_main_caller = !self.profile.has_several_callers || matches!(kind, SetListener | SetFrozen);
        let caller = if is_main_caller { self.main_caller } else { self.rng.random_range(0..CALLER_ACCOUNTS.len()) };
        let (id, position) = (self.next_call_id, self.rng.random_range(0..self.profile.count_positions(ledger)));
        let mut purse = self.choose_purse(model, ledger, true);
        let amount = self.choose_amount(model, purse);
        let (facet, method) = match kind {
            Repeat | WaitForReceipt => return self.generate_repeat(model, caller, kind),
            CreatePurse => (Facet::Public, Method::CreatePurse { position }),
            Withdraw => (SPENDING, Method::Withdraw { amount, position }),
            Transfer => {
                let destination = self.choose_argument(model, ledger, Facet::Deposit);
                (SPENDING, Method::Transfer { destination, amount, memo: id })
            }
            Deposit | Redeem => {
                let source = self.choose_argument(model, ledger, SPENDING);
                let amount = self.choose_amount(model, source.purse);
                match kind {
                    Deposit => (Facet::Deposit, Method::Deposit { source, amount, memo: id }),
                    _ => (Facet::Mint, Method::Redeem { source, amount }),
                }
            }
            Issue => {
                let destination = self.choose_argument(model, ledger, Facet::Deposit);
                (Facet::Mint, Method::Issue { destination, amount: self.choose_amount(model, ledger) })
            }
            MakeOffer => {
                // Under a policy, an offer's key is in use while it awaits the verdict, which may be a veto.
                let reuses_key = !model.rules.has_policy && self.rng.random_ratio(1, 8);
                let offer_key;
                (purse, offer_key) = self.choose_offer(model, ledger).filter(|_| reuses_key).unwrap_or((purse, id));
                self.new_offers.push((purse, offer_key));
                (SPENDING, Method::MakeOffer { offer_key, terms: self.generate_terms(model, purse) })
            }
            SubmitOffer => (SPENDING, Method::SubmitOffer(self.generate_terms(model, purse))),
            CancelOffer | InspectOffer | FindOutcome => {
                let offer_key;
                (purse, offer_key) = self.choose_offer(model, ledger)?;
                match kind {
                    CancelOffer => (SPENDING, Method::CancelOffer(offer_key)),
                    InspectOffer => (Facet::ReadOnly, Method::InspectOffer(offer_key)),
                    _ => (Facet::ReadOnly, Method::FindOutcome(offer_key)),
                }
            }
            GetBalance => (Facet::ReadOnly, Method::GetBalance),
            ListHolds => (Facet::ReadOnly, Method::ListHolds),
            GetId => (SPENDING, Method::GetId),
            GetStatement if self.profile.has_several_callers => return None,
            GetStatement => (Facet::ReadOnly, Method::GetStatement),
            CreateSpendingFacet => (Facet::Full, Method::CreateSpendingFacet { limit: self.rng.random_range(0..25) }),
            GetSpendingLimit => (SPENDING, Method::GetSpendingLimit),
            SetListener => (Facet::Full, Method::SetListener(self.rng.random_ratio(3, 4))),
            Close if self.permanent_purses.contains(&purse) => return None,
            Close => (SPENDING, Method::Close),
            SetFrozen => (Facet::Mint, Method::SetFrozen(self.rng.random_ratio(1, 3))),
        };
        let purse = if matches!(facet, Facet::Mint | Facet::Public) { ledger } else { purse };
        let mut call = LedgerCall { caller, target: self.choose_reference(model, purse, facet), method, key: None };
        if kind == SubmitOffer || matches!(kind, Transfer | Withdraw | Issue | Redeem) && self.rng.random_ratio(1, 3) {
            call.key = Some(self.choose_key(model, call.target));
            self.keyed_calls.push((id, call));
        }
        Some(call)
    }

    /// A Wasm ledger refuses a conflicting key while the first call is in progress, even if that will not use it.
    fn can_reuse_key(&self, model: &Model, key: u64) -> bool {
        let has_waiting_calls = model.rules.has_policy || self.ordered_purses.is_some();
        !model.rules.may_be_wasm() || !has_waiting_calls || !self.phase_keys.contains(&key)
    }

    fn choose_key(&mut self, model: &Model, target: Reference) -> u64 {
        let earlier_call = self.keyed_calls.iter().rev().find(|(_, call)| call.target.purse == target.purse);
        let earlier_key = earlier_call.and_then(|(_, call)| call.key).filter(|&key| self.can_reuse_key(model, key));
        let key = earlier_key.filter(|_| self.rng.random_ratio(1, 4)).unwrap_or(self.next_call_id);
        self.phase_keys.insert(key);
        key
    }

    fn generate_repeat(&mut self, model: &Model, caller: usize, kind: Kind) -> Option<LedgerCall> {
        let needs_offer = kind == WaitForReceipt && self.rng.random_ratio(5, 6);
        let calls = self.keyed_calls.iter().rev().filter(|(_, call)| {
            call.get_account() == CALLER_ACCOUNTS[caller]
                && (!needs_offer || matches!(call.method, Method::SubmitOffer(_)))
        });
        let &(id, mut call) = calls.take(6).choose(&mut self.rng)?;
        let key = call.key?;
        if (id < self.phase_start_id || kind == WaitForReceipt) && !self.can_reuse_key(model, key) {
            return None;
        }
        self.phase_keys.insert(key);
        if matches!(call.target.facet, Facet::Full | Facet::Mint) && id < self.phase_start_id && self.rng.random() {
            call.target = create_reference(model, call.target.purse, call.target.facet);
        }
        match &mut call.method {
            _ if kind == WaitForReceipt && call.target.facet == Facet::Mint => return None,
            method if kind == WaitForReceipt => *method = Method::WaitForReceipt,
            Method::Transfer { destination, .. } if destination.facet == Facet::Full => {
                destination.facet = Facet::Deposit
            }
            _ => {}
        }
        Some(LedgerCall { caller, ..call })
    }

    fn generate_decision(&mut self, model: &Model) -> Option<Decision> {
        let mut offers = Vec::from_iter(model.offers.values().filter(|offer| offer.is_open));
        offers.shuffle(&mut self.rng);
        if !model.rules.may_be_wasm() && self.rng.random() {
            if let Some(offer) = offers.iter().find(|offer| offer.received > 0).filter(|_| self.rng.random_ratio(1, 3))
            {
                return Some(Decision::Reject(offer.terms.tag));
            }
            let members = Vec::from_iter(offers.iter().copied().filter(|offer| offer.terms.group.is_some()).take(2));
            if members.len() == 2 && self.rng.random_ratio(1, 3) {
                return Some(self.generate_settlement(model, &members));
            }
            if let Some(decision) = offers.iter().find_map(|offer| self.generate_fill(model, offer, &offers)) {
                return Some(decision);
            }
        }
        let is_paid_by = |payee: &Offer, payer: &Offer| {
            let ledger = model.get_ledger(payer.source);
            model.get_ledger(payee.terms.destination) == ledger && is_covered(ledger, payee.terms.want, payer.rest)
        };
        let mut pairs = offers
            .iter()
            .enumerate()
            .flat_map(|(index, &left)| offers[index + 1..].iter().map(move |&right| [left, right]));
        let (first_pair, first) = (pairs.clone().next(), *offers.first()?);
        let matching_pair = pairs.find(|&[left, right]| is_paid_by(left, right) && is_paid_by(right, left));
        match (self.rng.random_range(0..10), matching_pair) {
            (0, _) => Some(Decision::Reject(first.terms.tag)),
            (1, _) => first_pair.map(|pair| Decision::Swap(pair.map(|offer| offer.terms.tag))),
            (2..6, Some(pair)) => Some(Decision::Swap(pair.map(|offer| offer.terms.tag))),
            (6 | 7, Some(pair)) => Some(self.generate_settlement(model, &pair)),
            _ => {
                offers.truncate(self.rng.random_range(1..4));
                Some(self.generate_settlement(model, &offers))
            }
        }
    }

    /// Sells a part of `offer`, if that has a `min_fill`, to one of `offers`. The price and the size can be invalid.
    fn generate_fill(&mut self, model: &Model, offer: &Offer, offers: &[&Offer]) -> Option<Decision> {
        let (tag, want_ledger) =
            (offer.terms.min_fill.and(Some(offer.terms.tag))?, model.get_ledger(offer.terms.destination));
        let is_buyer = |buyer: &&&Offer| {
            let is_paying = model.get_ledger(buyer.source) == want_ledger && buyer.rest > 0;
            is_paying && buyer.terms.want == 0 && buyer.terms.group.is_none()
        };
        let buyer = offers.iter().find(is_buyer)?;
        let payout = match want_ledger {
            ITEM_LEDGER if self.rng.random_ratio(5, 6) => buyer.rest & offer.terms.want,
            _ => buyer.rest,
        };
        let give_ledger = model.get_ledger(offer.source);
        let spent = match give_ledger {
            ITEM_LEDGER => offer.rest & self.rng.random::<u64>(),
            _ => self.rng.random_range(1..=offer.rest.min(5)),
        };
        let mut share = Share { tag: buyer.terms.tag, payout: 0, change: buyer.rest - payout };
        let mut fees = Vec::new();
        match model.get_ledger(buyer.terms.destination) == give_ledger {
            true => share.payout = spent,
            false => fees.push((self.choose_argument(model, give_ledger, Facet::Deposit), spent)),
        }
        Some(Decision::Settle { shares: vec![share], fills: vec![PartialFill { tag, payout, spent }], fees })
    }

    /// Gives each offer what it wants, and divides the surplus among payouts, change and fees. Some results are invalid.
    fn generate_settlement(&mut self, model: &Model, offers: &[&Offer]) -> Decision {
        let mut surpluses = [0; LEDGER_COUNT];
        offers.iter().for_each(|offer| surpluses[model.get_ledger(offer.source)] += offer.rest);
        let mut take_surplus = |ledger: usize, limit: Quantity| {
            let amount = if ledger == ITEM_LEDGER { surpluses[ledger] & limit } else { surpluses[ledger].min(limit) };
            surpluses[ledger] -= amount;
            amount
        };
        let mut shares = Vec::from_iter(offers.iter().map(|Offer { terms, .. }| {
            take_surplus(model.get_ledger(terms.destination), terms.want);
            Share { tag: terms.tag, payout: terms.want, change: 0 }
        }));
        for (share, offer) in shares.iter_mut().zip(offers) {
            match self.rng.random_range(0..12) {
                0 => share.payout ^= 1,
                1..5 => share.change = take_surplus(model.get_ledger(offer.source), offer.rest),
                5..8 => share.payout += take_surplus(model.get_ledger(offer.terms.destination), 0b11),
                _ => {}
            }
        }
        let ledgers = (0..LEDGER_COUNT).filter(|&ledger| surpluses[ledger] > 0);
        let fees = ledgers.map(|ledger| (self.choose_argument(model, ledger, Facet::Deposit), surpluses[ledger]));
        Decision::Settle { shares, fills: Vec::new(), fees: fees.collect() }
    }
}
