//! Divides a node's pools of connections, requests and buffers among the parties that use them.
//!
//! Nothing is reserved, so one party may use a whole pool while no other needs it. When a pool overflows, the party that
//! holds the most loses some of its holdings. Each of N accounts can therefore keep an Nth of the pool, and each token of
//! an account an equal part of that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use serde::{Deserialize, Serialize};

use crate::AccountId;

/// Who a connection or a request acts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Party {
    /// `None` until a token or a session key has been verified.
    pub account: Option<AccountId>,
    /// Tells apart the holders of an account's tokens, and the addresses of anonymous peers.
    pub member: u64,
}

impl Party {
    pub const ANONYMOUS: Self = Self { account: None, member: 0 };
    /// Has proved a secret that names no account, such as the administrator token in an operator request.
    pub const AUTHENTICATED: Self = Self { account: Some(AccountId(u64::MAX)), member: 0 };
}

/// One connection, request or buffer.
#[derive(Clone, Copy, Debug)]
pub struct Holding<K> {
    pub key: K,
    pub party: Party,
    pub size: usize,
    /// Of a party's holdings with the same size, the one with the lowest rank is evicted first.
    pub rank: u64,
}

/// Anonymous peers are evicted first while they hold more than this fraction of a pool, and last while they hold less.
/// Every new connection starts as one.
const ANONYMOUS_SHARE_DIVISOR: usize = 8;
/// An eviction frees this fraction of a pool beyond the excess, which amortizes its pass over all holdings.
const HEADROOM_DIVISOR: usize = 64;

/// A heap of groups with their total size.
type Groups<T> = (usize, BinaryHeap<T>);
/// The size, the rank and the index of each holding.
type MemberHoldings = Groups<(usize, Reverse<u64>, usize)>;

#[derive(Default)]
struct AccountHoldings {
    size: usize,
    members: BTreeMap<u64, MemberHoldings>,
    /// The size and the key of each entry of `members`.
    member_sizes: BinaryHeap<(usize, u64)>,
}

impl AccountHoldings {
    /// Removes the largest holding of the largest member, and returns its size and its index.
    fn pop_holding(&mut self) -> Option<(usize, usize)> {
        let mut largest_member = self.member_sizes.peek_mut()?;
        let (size, _, index) = self.members.get_mut(&largest_member.1)?.1.pop()?;
        largest_member.0 -= size;
        self.size -= size;
        Some((size, index))
    }
}

/// Returns the keys of the holdings to evict so that the others fit in `capacity`.
pub fn select_evictions<K: Copy>(holdings: &[Holding<K>], capacity: usize) -> Vec<K> {
    let mut total_size: usize = holdings.iter().map(|holding| holding.size).sum();
    if total_size <= capacity {
        return Vec::new();
    }
    let mut accounts: BTreeMap<Option<AccountId>, AccountHoldings> = BTreeMap::new();
    for (index, &Holding { party, size, rank, .. }) in holdings.iter().enumerate() {
        let account = accounts.entry(party.account).or_default();
        let member = account.members.entry(party.member).or_default();
        (account.size, member.0) = (account.size + size, member.0 + size);
        member.1.push((size, Reverse(rank), index));
    }
    for account in accounts.values_mut() {
        account.member_sizes = account.members.iter().map(|(&member, &(size, _))| (size, member)).collect();
    }
    let get_priority = |id: Option<AccountId>, size| match id {
        None if size > capacity.div_ceil(ANONYMOUS_SHARE_DIVISOR) => usize::MAX,
        None => 0,
        Some(_) => size,
    };
    let mut priorities =
        BinaryHeap::from_iter(accounts.iter().map(|(&id, account)| (get_priority(id, account.size), id)));
    let mut keys = Vec::new();
    while total_size > capacity - capacity / HEADROOM_DIVISOR
        && let Some((_, id)) = priorities.pop()
    {
        let account = accounts.get_mut(&id).expect("a priority belongs to an account");
        let Some((size, index)) = account.pop_holding() else { continue };
        keys.push(holdings[index].key);
        total_size -= size;
        if account.size > 0 {
            priorities.push((get_priority(id, account.size), id));
        }
    }
    keys
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn create_party(account: u64, member: u64) -> Party {
        Party { account: Some(AccountId(account)), member }
    }

    /// Gives each party its count of holdings with its size, and returns how many each keeps.
    fn count_kept_holdings<const N: usize>(parties: [(Party, usize, usize); N], capacity: usize) -> [usize; N] {
        let create_holdings = |(key, &(party, count, size)): (usize, &(Party, usize, usize))| {
            (0..count as u64).map(move |rank| Holding { key, party, size, rank })
        };
        let holdings = Vec::from_iter(parties.iter().enumerate().flat_map(create_holdings));
        let mut counts = parties.map(|(_, count, _)| count);
        select_evictions(&holdings, capacity).into_iter().for_each(|key| counts[key] -= 1);
        counts
    }

    #[test]
    fn one_party_may_use_the_whole_pool() {
        assert_eq!(count_kept_holdings([(Party::ANONYMOUS, 60, 1)], 60), [60]);
        assert_eq!(count_kept_holdings([(create_party(1, 0), 61, 1)], 60), [60]);
    }

    #[test]
    fn many_small_holdings_do_not_evict_a_large_one_of_another_account() {
        assert_eq!(count_kept_holdings([(create_party(1, 0), 99, 1), (create_party(2, 0), 1, 25)], 60), [35, 1]);
    }

    #[test]
    fn tokens_divide_their_own_account_only() {
        let parties = [(1, 1, 90), (1, 2, 90), (1, 3, 4), (2, 1, 90)];
        let counts =
            count_kept_holdings(parties.map(|(account, token, count)| (create_party(account, token), count, 1)), 60);
        assert_eq!(counts, [13, 13, 4, 30]);
    }

    #[test]
    fn anonymous_peers_keep_an_eighth_and_yield_the_rest() {
        let other_peer = Party { account: None, member: 7 };
        assert_eq!(count_kept_holdings([(create_party(1, 0), 56, 1), (other_peer, 1, 1)], 56), [55, 1]);
        let parties = [(create_party(1, 0), 45, 1), (Party::ANONYMOUS, 999, 1), (other_peer, 2, 1)];
        assert_eq!(count_kept_holdings(parties, 56), [45, 9, 2]);
    }

    #[test]
    fn lowest_rank_is_evicted_first() {
        let holdings = [5, 3, 9].map(|rank| Holding { key: rank, party: Party::ANONYMOUS, size: 1, rank });
        assert_eq!(select_evictions(&holdings, 1), [3, 5]);
    }
}
