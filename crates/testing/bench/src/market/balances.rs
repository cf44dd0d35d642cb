//! What every purse must hold, according to the outcomes that clients saw.
//!
//! Changes commute, so the order in which replies arrive does not matter.

use std::collections::BTreeMap;

use kenvat_interface::Amount;
use kenvat_protocol::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::PurseName;

/// How often each item is in a purse. While replies are in flight, a count can be other than one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemCounts(BTreeMap<u64, i32>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Balance {
    /// Wraps while replies are in flight.
    Units(u64),
    Items(Box<ItemCounts>),
}

impl From<&Amount> for Balance {
    fn from(amount: &Amount) -> Self {
        match amount {
            Amount::Units(unit_count) => Self::Units(*unit_count),
            Amount::Items(items) => Self::Items(Box::new(ItemCounts(items.iter().map(|&item| (item, 1)).collect()))),
        }
    }
}

impl ItemCounts {
    fn add_count(&mut self, item: u64, change: i32) {
        let count = self.0.remove(&item).unwrap_or_default() + change;
        self.0.extend((count != 0).then_some((item, count)));
    }
}

#[derive(Default)]
pub struct Balances {
    /// The net changes of the purses that other generators check.
    foreign_changes: HashMap<PurseName, Balance>,
    purses: HashMap<PurseName, Balance>,
    trader_keys: HashMap<u32, Box<[u32]>>,
    /// The purses that an operation with an unknown outcome may have changed.
    uncertain_purses: HashSet<PurseName>,
}

impl Balances {
    pub fn insert_trader<'a>(&mut self, trader: u32, purses: impl Iterator<Item = (u32, &'a Amount)>) {
        let insert_purse = |(key, amount)| {
            self.purses.insert(PurseName { trader, key }, Balance::from(amount));
            key
        };
        self.trader_keys.insert(trader, purses.map(insert_purse).collect());
    }

    pub fn has_trader(&self, trader: u32) -> bool {
        self.trader_keys.contains_key(&trader)
    }

    pub fn list_keys(&self, trader: u32) -> &[u32] {
        self.trader_keys.get(&trader).map_or(&[], Box::as_ref)
    }

    pub fn is_expected(&self, purse: PurseName, amount: &Amount) -> bool {
        self.purses.get(&purse) == Some(&Balance::from(amount))
    }

    pub fn get_balance(&self, purse: PurseName) -> Option<&Balance> {
        self.purses.get(&purse)
    }

    pub fn list_items(&self, purse: PurseName) -> impl Iterator<Item = u64> {
        let counts = self.purses.get(&purse).and_then(|balance| match balance {
            Balance::Items(counts) => Some(&counts.0),
            Balance::Units(_) => None,
        });
        counts.into_iter().flatten().filter(|&(_, &count)| count > 0).map(|(&item, _)| item)
    }

    /// Adds `amount` if `sign` is 1, and removes it if `sign` is -1. Returns false if the purse does not exist.
    pub fn apply_change(&mut self, purse: PurseName, amount: &Amount, sign: i32) -> bool {
        let create_zero =
            || if let Amount::Units(_) = amount { Balance::Units(0) } else { Balance::Items(Box::default()) };
        let balance = match self.purses.get_mut(&purse) {
            Some(balance) => balance,
            None if self.trader_keys.contains_key(&purse.trader) => return false,
            None => self.foreign_changes.entry(purse).or_insert_with(create_zero),
        };
        match balance {
            Balance::Units(unit_count) => {
                *unit_count = unit_count.wrapping_add(amount.count().wrapping_mul(sign as u64))
            }
            Balance::Items(counts) => amount.items().iter().for_each(|&item| counts.add_count(item, sign)),
        }
        true
    }

    /// Returns the changes of other generators' purses, with `None` for an unknown one.
    pub fn take_foreign_changes(&mut self) -> Vec<(PurseName, Option<Balance>)> {
        let uncertain_purses = self.uncertain_purses.extract_if(|purse| !self.trader_keys.contains_key(&purse.trader));
        let changes = self.foreign_changes.drain().map(|(purse, change)| (purse, Some(change)));
        changes.chain(uncertain_purses.map(|purse| (purse, None))).collect()
    }

    /// Applies an entry of [`Self::take_foreign_changes`]. Returns false if no such purse exists.
    pub fn merge_change(&mut self, purse: PurseName, change: Option<Balance>) -> bool {
        match (self.purses.get_mut(&purse), change) {
            (_, None) => self.mark_uncertain(purse),
            (Some(Balance::Units(count)), Some(Balance::Units(change))) => *count = count.wrapping_add(change),
            (Some(Balance::Items(counts)), Some(Balance::Items(changes))) => {
                changes.0.into_iter().for_each(|(item, change)| counts.add_count(item, change));
            }
            _ => return false,
        }
        true
    }

    pub fn mark_uncertain(&mut self, purse: PurseName) {
        self.uncertain_purses.insert(purse);
    }

    pub fn is_uncertain(&self, purse: PurseName) -> bool {
        self.uncertain_purses.contains(&purse)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debit_may_be_reported_before_the_credit_that_funded_it() {
        let mut balances = Balances::default();
        balances.insert_trader(4, [(1, &Amount::from([9])), (0, &Amount::Units(0))].into_iter());
        let [money, tickets] = [0, 1].map(|key| PurseName { trader: 4, key });
        for (units, sign) in [(30, -1), (50, 1)] {
            assert!(balances.apply_change(money, &Amount::Units(units), sign));
            assert!(balances.apply_change(tickets, &Amount::from([7]), sign));
            assert_eq!(Vec::from_iter(balances.list_items(tickets)), [9]);
        }
        assert!(balances.is_expected(money, &Amount::Units(20)) && balances.is_expected(tickets, &Amount::from([9])));
        assert!(!balances.apply_change(PurseName { trader: 4, key: 2 }, &Amount::Units(1), 1));
    }

    #[test]
    fn item_that_is_paid_twice_matches_no_purse() {
        let mut balances = Balances::default();
        balances.insert_trader(0, [(0, &Amount::from([7]))].into_iter());
        balances.apply_change(PurseName { trader: 0, key: 0 }, &Amount::from([7]), 1);
        assert!(!balances.is_expected(PurseName { trader: 0, key: 0 }, &Amount::from([7])));
    }
}
