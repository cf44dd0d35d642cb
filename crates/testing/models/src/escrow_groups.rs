//! A user's group of offers at a hostile agent, which makes an offer with the same `group` itself.
//!
//! The offers arrive, are refunded and are proposed in any order. One action decides a settlement, as in [`crate::escrow`].

use stateright::{Model, Property};

pub const SETTLES_WHOLE_GROUP: &str = "the user's offers are all paid or all unpaid";

const GROUP_SIZE: usize = 3;
/// The agent's own offers follow the user's.
const OFFER_COUNT: usize = GROUP_SIZE + 2;

/// The escrow's rules, or rules with a known flaw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupRules {
    Complete,
    /// The offers of all users with the same `group` count as members.
    IgnoresUser,
    /// An offer that a settlement lists twice counts as two members.
    CountsRepeats,
    /// A settlement needs all open members instead of `size`.
    CountsOpenOffers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OfferState {
    InTransit,
    Open,
    Paid,
    Refunded,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Open(usize),
    Refund(usize),
    /// With the number of times that it lists each offer.
    Settle([usize; OFFER_COUNT]),
}

impl GroupRules {
    fn accepts_settlement(self, offers: &[OfferState; OFFER_COUNT], listings: &[usize; OFFER_COUNT]) -> bool {
        (0..OFFER_COUNT).filter(|&index| listings[index] > 0).all(|index| {
            let is_member = |other: &usize| self == Self::IgnoresUser || (index < GROUP_SIZE) == (*other < GROUP_SIZE);
            let members = (0..OFFER_COUNT).filter(is_member);
            let open_count = members.clone().filter(|&member| offers[member] == OfferState::Open).count();
            let required_count = if self == Self::CountsOpenOffers { open_count } else { GROUP_SIZE };
            offers[index] == OfferState::Open
                && (listings[index] == 1 || self == Self::CountsRepeats)
                && members.map(|member| listings[member]).sum::<usize>() == required_count
        })
    }
}

impl Model for GroupRules {
    type State = [OfferState; OFFER_COUNT];
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        vec![[OfferState::InTransit; OFFER_COUNT]]
    }

    fn actions(&self, _: &Self::State, actions: &mut Vec<Action>) {
        actions.extend((0..OFFER_COUNT).flat_map(|index| [Action::Open(index), Action::Refund(index)]));
        let list_digits = |number: usize| std::array::from_fn(|index| number / 3_usize.pow(index as u32) % 3);
        actions.extend((1..3_usize.pow(OFFER_COUNT as u32)).map(|number| Action::Settle(list_digits(number))));
    }

    fn next_state(&self, previous: &Self::State, action: Action) -> Option<Self::State> {
        let mut offers = *previous;
        match action {
            Action::Open(index) if offers[index] == OfferState::InTransit => offers[index] = OfferState::Open,
            Action::Refund(index) if offers[index] == OfferState::Open => offers[index] = OfferState::Refunded,
            Action::Settle(listings) if self.accepts_settlement(&offers, &listings) => {
                (0..OFFER_COUNT)
                    .filter(|&index| listings[index] > 0)
                    .for_each(|index| offers[index] = OfferState::Paid);
            }
            _ => return None,
        }
        Some(offers)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn count_paid_members(offers: &[OfferState; OFFER_COUNT]) -> usize {
            offers[..GROUP_SIZE].iter().filter(|&&state| state == OfferState::Paid).count()
        }
        vec![
            Property::always(SETTLES_WHOLE_GROUP, |_, offers| count_paid_members(offers).is_multiple_of(GROUP_SIZE)),
            Property::sometimes("the group is paid", |_, offers| count_paid_members(offers) == GROUP_SIZE),
        ]
    }
}
