//! What only some offers have. An ordinary offer has none of it, in memory, in its messages or in its record.

use kenvat_interface::limits::MAX_SETTLEMENT_ENTRY_COUNT;
use kenvat_interface::{Amount, Group, Result, Terms, ensure};
use serde::{Deserialize, Serialize};

use crate::encoding::{AmountEncoding, GroupEncoding};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferExtension {
    pub user: Option<User>,
    pub rule: Option<SettlementRule>,
}

/// Who acts within an offer's account. Only offers of one user can form a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum User {
    Subject(String),
    /// A token for less than the whole account. Format version 4 has it in place of [`Self::Delegate`], and only for an offer of a group.
    Token(u64),
    /// With its [`Owner::token`](crate::ids::Owner), whose share of the escrow the offer uses, and the subject.
    Delegate(u64, Option<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SettlementRule {
    Fills(Fills),
    Group(#[serde(with = "GroupEncoding")] Group),
}

/// The price and the past fills of an offer with `min_fill`. The offer's own `give` and `want` are what remains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fills {
    pub min_fill: u64,
    /// The counts of the original terms, whose ratio is the price.
    pub give_count: u64,
    pub want_count: u64,
    pub fill_count: u64,
    #[serde(with = "AmountEncoding")]
    pub received: Amount,
}

impl OfferExtension {
    #[inline]
    pub fn from_terms(terms: &Terms, user: Option<User>) -> Option<Box<Self>> {
        if user.is_none() && terms.min_fill.is_none() && terms.group.is_none() {
            return None;
        }
        let fills = terms.min_fill.map(|min_fill| Fills {
            min_fill,
            give_count: terms.give.count(),
            want_count: terms.want.count(),
            fill_count: 0,
            received: terms.want.saturating_sub(&terms.want),
        });
        Some(Box::new(Self { user, rule: fills.map(SettlementRule::Fills).or(terms.group.map(SettlementRule::Group)) }))
    }

    pub fn get_subject(&self) -> Option<&str> {
        if let Some(User::Subject(subject) | User::Delegate(_, Some(subject))) = &self.user {
            Some(subject)
        } else {
            None
        }
    }

    /// Returns the token of an offer that is in a group, and has no subject.
    pub fn get_token_id(&self) -> Option<u64> {
        let Some(User::Token(id) | User::Delegate(id, None)) = self.user else { return None };
        self.get_group().map(|_| id)
    }

    pub fn get_delegate_id(&self) -> Option<u64> {
        if let Some(User::Delegate(id, _)) = self.user { Some(id) } else { None }
    }

    pub fn get_fills(&self) -> Option<&Fills> {
        if let Some(SettlementRule::Fills(fills)) = &self.rule { Some(fills) } else { None }
    }

    pub fn get_group(&self) -> Option<Group> {
        if let Some(SettlementRule::Group(group)) = self.rule { Some(group) } else { None }
    }
}

/// Succeeds if an offer can follow the `min_fill` or the `group` of `terms`.
#[inline]
pub(crate) fn check_settlement_rule(terms: &Terms) -> Result {
    if let Some(min_fill) = terms.min_fill {
        let want_count = terms.want.count();
        ensure!(terms.group.is_none(), InvalidArgument, "`terms` cannot have both `min_fill` and `group`");
        ensure!(!terms.give.is_empty(), InvalidArgument, "an offer with `min_fill` needs a `give` that is not empty");
        ensure!(
            (1..=want_count).contains(&min_fill),
            InvalidArgument,
            "`min_fill` is {min_fill}, but must be from 1 to the {want_count} units or items of `want`"
        );
    }
    if let Some(Group { size, .. }) = terms.group {
        let limit = MAX_SETTLEMENT_ENTRY_COUNT as u32;
        ensure!(
            (2..=limit).contains(&size),
            InvalidArgument,
            "the `size` of `group` is {size}, but must be from 2 to {limit}"
        );
    }
    Ok(())
}
