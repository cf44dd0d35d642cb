//! One offer with `min_fill` at a hostile agent, with its hold and its destination on two further shards.
//!
//! The agent proposes every fill, at any time, and has the funds for each. Channels deliver once and in order.

use std::collections::VecDeque;

use stateright::{Model, Property};

pub const CONSERVES_UNITS: &str = "the source, the hold and the buyers have what the offer gives";
pub const KEEPS_PRICE: &str = "the offer has never spent more than its price for what it has received";
pub const KEEPS_MINIMUM: &str = "only a last fill that completes the offer is below min_fill";
pub const RECEIPT_IS_FINAL: &str = "the one receipt equals the balances of both purses, and follows their last credit";
pub const ENDS_WITHOUT_THIRD_PARTIES: &str = "the offer ends even if its maker and the agent do nothing more";

/// The escrow's rules, or rules with a known flaw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FillRules {
    Complete,
    /// The price is that of the remaining `give` and `want`, so a generous fill pays for a later one at any price.
    PriceOfRemainder,
    /// The least payout is rounded down.
    RoundedPrice,
    /// Any last fill can be small.
    SmallLastFill,
    /// The ledger returns the offer's original `give`, as for an offer without fills.
    WholeRefund,
    /// The receipt waits only for the payout of the last settlement.
    ReceiptAfterLastPayout,
}

#[derive(Clone)]
pub struct FillModel {
    pub rules: FillRules,
    pub give: u8,
    pub want: u8,
    pub min_fill: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Receipt {
    payout: u8,
    change: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Release {
    Filled { spent: u8 },
    Ended { spent: u8, receipt: Receipt, notice_count: u8 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The escrow's record.
    is_open: bool,
    spent: u8,
    received: u8,
    fill_count: u8,
    /// The shard of the hold.
    hold_inbox: VecDeque<Release>,
    held_units: u8,
    source_units: u8,
    sold_units: u8,
    awaited_receipt: Option<(Receipt, u8)>,
    notice_count: u8,
    receipts: Vec<Receipt>,
    /// The shard of the destination.
    destination_inbox: VecDeque<u8>,
    destination_units: u8,
    undelivered_notice_count: u8,
    has_bad_price: bool,
    has_small_fill: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Fill {
        spent: u8,
        payout: u8,
        is_last: bool,
    },
    /// A cancel, a rejection or the deadline.
    Refund,
    DeliverRelease,
    DeliverPayout,
    DeliverNotice,
}

impl FillModel {
    fn is_price_accepted(&self, state: &State, spent: u8, payout: u8) -> bool {
        match self.rules {
            FillRules::PriceOfRemainder => {
                spent * self.want.saturating_sub(state.received) <= payout * (self.give - state.spent)
            }
            FillRules::RoundedPrice => spent * self.want / self.give <= payout,
            _ => spent * self.want <= payout * self.give,
        }
    }

    fn apply_fill(&self, state: &mut State, spent: u8, payout: u8, is_last: bool) -> Option<()> {
        let is_last = is_last || state.spent + spent == self.give;
        let is_completing = is_last && state.received + payout >= self.want;
        let is_large_enough =
            payout >= self.min_fill || is_completing || is_last && self.rules == FillRules::SmallLastFill;
        (is_large_enough && (is_last || spent > 0) && self.is_price_accepted(state, spent, payout)).then_some(())?;
        state.has_bad_price |= f64::from(spent) / f64::from(self.give) > f64::from(payout) / f64::from(self.want);
        state.has_small_fill |= payout < self.min_fill && !is_completing;
        (state.spent, state.received, state.fill_count) =
            (state.spent + spent, state.received + payout, state.fill_count + 1);
        state.destination_inbox.push_back(payout);
        if is_last {
            self.end_offer(state, spent, (self.give - state.spent, 1));
        } else {
            state.hold_inbox.push_back(Release::Filled { spent });
        }
        Some(())
    }

    fn end_offer(&self, state: &mut State, spent: u8, (change, last_payout_count): (u8, u8)) {
        let notice_count =
            if self.rules == FillRules::ReceiptAfterLastPayout { last_payout_count } else { state.fill_count };
        state.is_open = false;
        state.hold_inbox.push_back(Release::Ended {
            spent,
            receipt: Receipt { payout: state.received, change },
            notice_count,
        });
    }

    fn list_system_actions(state: &State) -> impl Iterator<Item = Action> {
        let actions = [
            (state.is_open, Action::Refund),
            (!state.hold_inbox.is_empty(), Action::DeliverRelease),
            (!state.destination_inbox.is_empty(), Action::DeliverPayout),
            (state.undelivered_notice_count > 0, Action::DeliverNotice),
        ];
        actions.into_iter().filter_map(|(is_enabled, action)| is_enabled.then_some(action))
    }
}

impl Model for FillModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { is_open: true, held_units: self.give, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(Self::list_system_actions(state));
        for spent in (0..=self.give - state.spent).filter(|_| state.is_open) {
            for payout in 0..=self.want + 1 {
                actions.extend([false, true].map(|is_last| Action::Fill { spent, payout, is_last }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Fill { spent, payout, is_last } => self.apply_fill(&mut state, spent, payout, is_last)?,
            Action::Refund => {
                let change = if self.rules == FillRules::WholeRefund { self.give } else { self.give - state.spent };
                self.end_offer(&mut state, 0, (change, 0));
            }
            Action::DeliverRelease => match state.hold_inbox.pop_front()? {
                Release::Filled { spent } => {
                    (state.held_units, state.sold_units) = (state.held_units - spent, state.sold_units + spent)
                }
                Release::Ended { spent, receipt, notice_count } => {
                    (state.held_units, state.sold_units, state.source_units) =
                        (0, state.sold_units + spent, receipt.change);
                    state.awaited_receipt = Some((receipt, notice_count));
                }
            },
            Action::DeliverPayout => {
                state.destination_units += state.destination_inbox.pop_front()?;
                state.undelivered_notice_count += 1;
            }
            Action::DeliverNotice => {
                (state.undelivered_notice_count, state.notice_count) =
                    (state.undelivered_notice_count - 1, state.notice_count + 1);
            }
        }
        let receipt = state.awaited_receipt.take_if(|&mut (_, notice_count)| notice_count <= state.notice_count);
        state.receipts.extend(receipt.map(|(receipt, _)| receipt));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(CONSERVES_UNITS, |model, state| {
                state.held_units + state.source_units + state.sold_units == model.give
            }),
            Property::<Self>::always(KEEPS_PRICE, |model, state| {
                !state.has_bad_price && (state.spent < model.give || state.received >= model.want)
            }),
            Property::<Self>::always(KEEPS_MINIMUM, |_, state| !state.has_small_fill),
            Property::<Self>::always(RECEIPT_IS_FINAL, |_, state| {
                let balances = Receipt { payout: state.destination_units, change: state.source_units };
                state.receipts.is_empty() || state.receipts == [balances] && state.destination_inbox.is_empty()
            }),
            Property::<Self>::always(ENDS_WITHOUT_THIRD_PARTIES, |_, state| {
                Self::list_system_actions(state).next().is_some() || state.receipts.len() == 1 && state.held_units == 0
            }),
            Property::<Self>::sometimes("a notice precedes the release of its own fill", |_, state| {
                state.notice_count > 1 && state.sold_units == 0
            }),
        ]
    }
}
