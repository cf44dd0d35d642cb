//! Finds the cycles of contracts that wait for space to forward calls to each other.
//!
//! Each shard knows for which targets its own contracts wait, and asks each target's shard for the contracts that the target
//! waits for, directly or not. A contract that finds itself among them is in a cycle. Only its messages may use the reserve of the
//! target's inbox, so calls from outside the cycle cannot fill the space that the cycle needs to advance.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, Timestamp, VatId};

use super::queues::Pair;

const QUERY_INTERVAL: Duration = Duration::from_millis(250);
/// A wait ends this long after its last postponed turn, which is retried every second.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the memory and the queries that one account causes.
const MAX_WAITS_PER_ACCOUNT: usize = 256;
/// Bounds an answer, and so the length of a cycle that is found.
const MAX_AWAITED_VAT_COUNT: usize = 64;
/// Bounds the time for an answer whose parts overlap.
const MAX_EXAMINED_VAT_COUNT: usize = 512;

struct Wait {
    account: AccountId,
    expiry: Timestamp,
    /// The last answer of the target's shard.
    awaited_vats: Vec<VatId>,
}

#[derive(Default)]
pub struct WaitGraph {
    waits: BTreeMap<Pair, Wait>,
    wait_counts: HashMap<AccountId, usize>,
    next_query: Option<Timestamp>,
}

impl WaitGraph {
    /// Records that the sender of `pair`, which `account` owns, has no space to forward a call.
    pub fn record_wait(&mut self, pair: Pair, account: AccountId, now: Timestamp) {
        let (expiry, wait_count) = (now + WAIT_TIMEOUT, self.wait_counts.entry(account).or_default());
        if let Some(wait) = self.waits.get_mut(&pair) {
            wait.expiry = expiry;
        } else if *wait_count < MAX_WAITS_PER_ACCOUNT {
            *wait_count += 1;
            self.waits.insert(pair, Wait { account, expiry, awaited_vats: Vec::new() });
            self.next_query.get_or_insert(now + QUERY_INTERVAL);
        }
    }

    /// Returns the sender of each wait.
    pub fn list_blocked_forwarders(&self) -> impl Iterator<Item = VatId> {
        self.waits.keys().map(|pair| pair.0)
    }

    /// Returns the vats that `vat` waits for, the direct ones first.
    pub fn list_awaited_vats(&self, vat: VatId) -> Vec<VatId> {
        let waits = self.waits.range((vat, VatId(0))..=(vat, VatId(u64::MAX)));
        let targets = waits.clone().map(|(pair, _)| &pair.1);
        let mut vats = Vec::new();
        for vat in targets.chain(waits.flat_map(|(_, wait)| &wait.awaited_vats)).take(MAX_EXAMINED_VAT_COUNT) {
            if vats.len() < MAX_AWAITED_VAT_COUNT && !vats.contains(vat) {
                vats.push(*vat);
            }
        }
        vats
    }

    /// `awaited_vats` is the result of [`Self::list_awaited_vats`] for the receiver of `pair`.
    pub fn handle_answer(&mut self, pair: Pair, awaited_vats: Vec<VatId>) {
        if let Some(wait) = self.waits.get_mut(&pair) {
            wait.awaited_vats = awaited_vats;
        }
    }

    pub fn is_in_cycle(&self, pair: Pair) -> bool {
        self.waits.get(&pair).is_some_and(|wait| wait.awaited_vats.contains(&pair.0))
    }

    /// Removes the expired waits, and returns the pairs whose receivers should be asked now.
    pub fn take_queries(&mut self, now: Timestamp) -> Vec<Pair> {
        if now < self.next_deadline() {
            return Vec::new();
        }
        self.waits.retain(|_, wait| now < wait.expiry);
        self.wait_counts = HashMap::default();
        self.waits.values().for_each(|wait| *self.wait_counts.entry(wait.account).or_default() += 1);
        self.next_query = (!self.waits.is_empty()).then(|| now + QUERY_INTERVAL);
        self.waits.keys().copied().collect()
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.next_query.unwrap_or(Timestamp::MAX)
    }
}
