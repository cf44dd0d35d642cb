//! The race between offer, policy, cancel, deadline and settlement, between the ledgers and `crates/core/escrow`.
//!
//! Two traders each offer one unit of their own ledger for one of the other's. Each action is one turn, and channels
//! deliver once and in order. Traders, policies and the agent are untrusted, so they may act at any time or never.

use std::collections::VecDeque;

use stateright::{Model, Property};

pub const CONSERVES_UNITS: &str = "each ledger's purses and holds add up to its supply";
pub const PAYS_BOTH_OR_NEITHER: &str = "every settlement pays both sides";
pub const RELEASES_OWN_HOLD: &str = "every payout and refund finds the hold of its own offer";
pub const ANSWERS_ONCE: &str = "no offer has two outcomes";
pub const CREDITS_BEFORE_RECEIPT: &str = "a paid receipt follows its credit";
pub const HONORS_CANCEL: &str = "a delivered cancel leaves no offer open";
pub const HONORS_DEADLINE: &str = "no offer is settled after its deadline";
pub const ENDS_WITHOUT_THIRD_PARTIES: &str = "every offer ends even if traders, policies and the agent do nothing more";

/// The contracts' protocol, or one with a known flaw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Complete,
    /// A ledger refunds a hold after a timeout of its own.
    LedgerTimeout,
    /// A cancel takes its own path to the escrow, and may overtake its offer.
    DirectCancel,
    /// An approval funds an offer that was already cancelled or had timed out.
    LateApproval,
    /// The ledger waits for the policy without a deadline.
    NoPolicyTimeout,
    /// The escrow relies on its timer alone, and does not read the clock in a settlement.
    TimerOnlyDeadline,
    /// The escrow decides each side of a settlement in its own turn.
    SeparateDecisions,
    /// The partition of a hold sends the receipt, although another partition credits the payout.
    ReceiptFromSource,
}

#[derive(Clone)]
pub struct EscrowModel {
    pub protocol: Protocol,
    /// How many offers each trader makes. All use the same offer key, so a late message could hit a later offer.
    pub offer_count: u8,
    /// Whether each ledger has the payee's purse in another partition than the hold.
    pub is_partitioned: bool,
}

/// Counts the offers of one side from 0.
type OfferIndex = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum LedgerEntry {
    Pending(OfferIndex),
    Held(OfferIndex),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum EscrowMessage {
    Add(OfferIndex),
    Cancel(OfferIndex),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum LedgerMessage {
    /// Pays `hold` to the other trader, and answers that trader's offer `payee`.
    Pay {
        hold: OfferIndex,
        payee: OfferIndex,
    },
    Refund {
        hold: OfferIndex,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Offer {
    is_policy_reply_due: bool,
    is_cancel_sent: bool,
    is_open: bool,
    is_expired: bool,
    outcome_count: u8,
}

/// One ledger, the offers that it funds, and its channels with the escrow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Side {
    source_units: u8,
    paid_units: u8,
    entry: Option<LedgerEntry>,
    offers: Vec<Offer>,
    escrow_inbox: VecDeque<EscrowMessage>,
    ledger_inbox: VecDeque<LedgerMessage>,
    /// The payouts on the way to the payee's partition, each with the offer that it still has to answer.
    partition_inbox: VecDeque<Option<OfferIndex>>,
    paid_receipt_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    sides: [Side; 2],
    has_missed_hold: bool,
    has_late_settlement: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    MakeOffer,
    Cancel,
    ReplyFromPolicy {
        offer: OfferIndex,
        is_approved: bool,
    },
    /// The agent proposes a swap with an offer of the other side, whether or not either is open.
    Settle {
        offer: OfferIndex,
        other_offer: OfferIndex,
    },
    Reject(OfferIndex),
    FirePolicyTimer,
    FireHoldTimer,
    /// The escrow declines an offer that it cannot admit.
    DeliverToEscrow {
        is_admitted: bool,
    },
    PassDeadline(OfferIndex),
    FireDeadlineTimer(OfferIndex),
    DeliverToLedger,
    DeliverToPartition,
}

impl Side {
    fn abort_pending(&mut self) -> Option<()> {
        let LedgerEntry::Pending(offer) = self.entry? else { return None };
        self.entry = None;
        self.offers[offer].outcome_count += 1;
        Some(())
    }

    fn create_hold(&mut self, offer: OfferIndex) {
        self.source_units -= 1;
        self.entry = Some(LedgerEntry::Held(offer));
        self.escrow_inbox.push_back(EscrowMessage::Add(offer));
    }

    fn request_cancel(&mut self, protocol: Protocol) -> Option<()> {
        let LedgerEntry::Held(offer) = self.entry? else { return self.abort_pending() };
        if !std::mem::replace(&mut self.offers[offer].is_cancel_sent, true) {
            let index = if protocol == Protocol::DirectCancel { 0 } else { self.escrow_inbox.len() };
            self.escrow_inbox.insert(index, EscrowMessage::Cancel(offer));
        }
        Some(())
    }

    fn handle_policy_reply(&mut self, offer: OfferIndex, is_approved: bool, protocol: Protocol) {
        self.offers[offer].is_policy_reply_due = false;
        let is_pending = self.entry == Some(LedgerEntry::Pending(offer));
        if is_approved && (is_pending || protocol == Protocol::LateApproval && self.entry.is_none()) {
            self.create_hold(offer);
        } else if is_pending {
            self.abort_pending();
        }
    }

    fn deliver_to_escrow(&mut self, is_admitted: bool) -> Option<()> {
        match self.escrow_inbox.pop_front()? {
            EscrowMessage::Add(offer) if is_admitted => self.offers[offer].is_open = true,
            EscrowMessage::Add(hold) => self.ledger_inbox.push_back(LedgerMessage::Refund { hold }),
            EscrowMessage::Cancel(hold) => self.decide_offer(LedgerMessage::Refund { hold }),
        }
        Some(())
    }

    /// Sends `decision` if its offer is still open.
    fn decide_offer(&mut self, decision: LedgerMessage) {
        let (LedgerMessage::Pay { hold, .. } | LedgerMessage::Refund { hold }) = decision;
        if std::mem::take(&mut self.offers[hold].is_open) {
            self.ledger_inbox.push_back(decision);
        }
    }

    fn count_payouts(&self) -> usize {
        let undelivered = self.ledger_inbox.iter().filter(|message| matches!(message, LedgerMessage::Pay { .. }));
        usize::from(self.paid_units) + self.partition_inbox.len() + undelivered.count()
    }
}

impl State {
    fn settle_offers(
        &mut self,
        side: usize,
        offer: OfferIndex,
        other_offer: OfferIndex,
        protocol: Protocol,
    ) -> Option<()> {
        let legs = [(side, offer, other_offer), (1 - side, other_offer, offer)];
        for &(side, hold, payee) in &legs[..if protocol == Protocol::SeparateDecisions { 1 } else { 2 }] {
            let Offer { is_open, is_expired, .. } = self.sides[side].offers[hold];
            if !is_open || is_expired && protocol != Protocol::TimerOnlyDeadline {
                return None;
            }
            self.has_late_settlement |= is_expired;
            self.sides[side].decide_offer(LedgerMessage::Pay { hold, payee });
        }
        Some(())
    }

    fn send_paid_receipt(&mut self, side: usize, payee: OfferIndex) {
        self.sides[side].paid_receipt_count += 1;
        self.sides[1 - side].offers[payee].outcome_count += 1;
    }

    fn credit_payout(&mut self, side: usize, payee: Option<OfferIndex>) {
        self.sides[side].paid_units += 1;
        payee.into_iter().for_each(|payee| self.send_paid_receipt(side, payee));
    }

    fn release_hold(&mut self, side: usize, message: LedgerMessage, model: &EscrowModel) {
        let (LedgerMessage::Pay { hold, .. } | LedgerMessage::Refund { hold }) = message;
        if self.sides[side].entry.take_if(|entry| *entry == LedgerEntry::Held(hold)).is_none() {
            self.has_missed_hold = true;
        } else if let LedgerMessage::Pay { payee, .. } = message {
            if !model.is_partitioned {
                self.credit_payout(side, Some(payee));
            } else if model.protocol == Protocol::ReceiptFromSource {
                self.sides[side].partition_inbox.push_back(None);
                self.send_paid_receipt(side, payee);
            } else {
                self.sides[side].partition_inbox.push_back(Some(payee));
            }
        } else {
            self.sides[side].source_units += 1;
            self.sides[side].offers[hold].outcome_count += 1;
        }
    }
}

impl EscrowModel {
    /// Returns the actions that the kernel and the system contracts are certain to take.
    fn list_system_actions(&self, side: &Side) -> Vec<Action> {
        let mut actions = match side.entry {
            Some(LedgerEntry::Pending(_)) if self.protocol != Protocol::NoPolicyTimeout => {
                vec![Action::FirePolicyTimer]
            }
            Some(LedgerEntry::Held(_)) if self.protocol == Protocol::LedgerTimeout => vec![Action::FireHoldTimer],
            _ => Vec::new(),
        };
        if !side.escrow_inbox.is_empty() {
            actions.extend([true, false].map(|is_admitted| Action::DeliverToEscrow { is_admitted }));
        }
        actions.extend(side.ledger_inbox.front().map(|_| Action::DeliverToLedger));
        actions.extend(side.partition_inbox.front().map(|_| Action::DeliverToPartition));
        for (index, offer) in side.offers.iter().enumerate().filter(|(_, offer)| offer.is_open) {
            actions.push(if offer.is_expired { Action::FireDeadlineTimer(index) } else { Action::PassDeadline(index) });
        }
        actions
    }

    fn list_untrusted_actions(&self, side: &Side, other_side: &Side) -> Vec<Action> {
        let mut actions = vec![Action::Cancel];
        if side.entry.is_none() && side.offers.len() < self.offer_count.into() {
            actions.push(Action::MakeOffer);
        }
        for offer in 0..side.offers.len() {
            if side.offers[offer].is_policy_reply_due {
                actions.extend([true, false].map(|is_approved| Action::ReplyFromPolicy { offer, is_approved }));
            }
            actions.push(Action::Reject(offer));
            actions.extend((0..other_side.offers.len()).map(|other_offer| Action::Settle { offer, other_offer }));
        }
        actions
    }
}

impl Model for EscrowModel {
    type State = State;
    /// The index of a side, and what happens there.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let side = Side { source_units: self.offer_count, ..Side::default() };
        vec![State { sides: [side.clone(), side], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, side) in state.sides.iter().enumerate() {
            let lists = [self.list_system_actions(side), self.list_untrusted_actions(side, &state.sides[1 - index])];
            actions.extend(lists.into_iter().flatten().map(|action| (index, action)));
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = previous.clone();
        let side = &mut state.sides[index];
        match action {
            Action::MakeOffer => {
                side.entry = Some(LedgerEntry::Pending(side.offers.len()));
                side.offers.push(Offer { is_policy_reply_due: true, ..Offer::default() });
            }
            Action::Cancel => side.request_cancel(self.protocol)?,
            Action::ReplyFromPolicy { offer, is_approved } => {
                side.handle_policy_reply(offer, is_approved, self.protocol)
            }
            Action::Settle { offer, other_offer } => state.settle_offers(index, offer, other_offer, self.protocol)?,
            Action::Reject(hold) | Action::FireDeadlineTimer(hold) => side.decide_offer(LedgerMessage::Refund { hold }),
            Action::FirePolicyTimer => side.abort_pending()?,
            Action::FireHoldTimer => {
                let LedgerEntry::Held(hold) = side.entry? else { return None };
                state.release_hold(index, LedgerMessage::Refund { hold }, self);
            }
            Action::DeliverToEscrow { is_admitted } => side.deliver_to_escrow(is_admitted)?,
            Action::PassDeadline(offer) => side.offers[offer].is_expired = true,
            Action::DeliverToLedger => {
                let message = side.ledger_inbox.pop_front()?;
                state.release_hold(index, message, self);
            }
            Action::DeliverToPartition => {
                let payee = side.partition_inbox.pop_front()?;
                state.credit_payout(index, payee);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(CONSERVES_UNITS, |model, state| {
                state.sides.iter().all(|side| {
                    let held_units =
                        u8::from(matches!(side.entry, Some(LedgerEntry::Held(_)))) + side.partition_inbox.len() as u8;
                    side.source_units + side.paid_units + held_units == model.offer_count
                })
            }),
            Property::<Self>::always(PAYS_BOTH_OR_NEITHER, |_, state| {
                state.sides[0].count_payouts() == state.sides[1].count_payouts()
            }),
            Property::<Self>::always(RELEASES_OWN_HOLD, |_, state| !state.has_missed_hold),
            Property::<Self>::always(ANSWERS_ONCE, |_, state| {
                state.sides.iter().flat_map(|side| &side.offers).all(|offer| offer.outcome_count <= 1)
            }),
            Property::<Self>::always(CREDITS_BEFORE_RECEIPT, |_, state| {
                state.sides.iter().all(|side| side.paid_receipt_count <= side.paid_units)
            }),
            Property::<Self>::always(HONORS_CANCEL, |_, state| {
                let delivered_sides = state.sides.iter().filter(|side| side.escrow_inbox.is_empty());
                !delivered_sides.flat_map(|side| &side.offers).any(|offer| offer.is_cancel_sent && offer.is_open)
            }),
            Property::<Self>::always(HONORS_DEADLINE, |_, state| !state.has_late_settlement),
            // System actions cannot repeat, so they always lead to a state in which none is left.
            Property::<Self>::always(ENDS_WITHOUT_THIRD_PARTIES, |model, state| {
                let is_finished =
                    |side: &Side| side.entry.is_none() && side.offers.iter().all(|offer| offer.outcome_count > 0);
                state.sides.iter().any(|side| !model.list_system_actions(side).is_empty())
                    || state.sides.iter().all(is_finished)
            }),
            Property::<Self>::sometimes("every offer is paid, although each was cancelled", |model, state| {
                state.sides.iter().all(|side| {
                    side.paid_units == model.offer_count && side.offers.iter().all(|offer| offer.is_cancel_sent)
                })
            }),
        ]
    }
}
