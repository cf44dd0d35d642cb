//! Refuses new calls to congested vats before they are saved.
//!
//! A shard that receives a call for a congested vat sends the caller's shard a notice. That shard refuses the account's
//! calls to the vat until a second notice lifts the first, or its lease ends. Notices are hints: none is saved, and the
//! next call replaces a lost one.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::codec::{DecodeError, decode_value, write_value};
use kenvat_protocol::{AccountId, HashMap, Role, ShardId, Timestamp, VatId};
use serde::{Deserialize, Serialize};

/// The first byte of a notice. No channel packet starts with it.
const NOTICE_MARKER: u8 = 0x80;
const NOTICE_LEASE: Duration = Duration::from_secs(1);
/// Calls that were already in flight do not repeat a notice within this time.
const NOTICE_INTERVAL: Duration = Duration::from_millis(50);
const RECHECK_INTERVAL: Duration = Duration::from_millis(2);

/// The ledger method that overload must not block.
const CANCEL_METHOD: &[u8] = b"cancel_offer";
/// Covers offers that were made before this leadership, or through another shard.
const FREE_CANCELS_PER_SECOND: u32 = 1000;
const MAX_EARNED_CANCEL_COUNT: u32 = 1 << 20;

/// The calls of one account to one vat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub target: VatId,
    pub account: AccountId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Notice {
    pub flow: Flow,
    pub is_congested: bool,
}

impl Notice {
    pub fn encode(&self) -> Vec<u8> {
        let mut packet = vec![NOTICE_MARKER];
        write_value(&mut packet, self);
        packet
    }

    /// Returns `None` for a channel packet.
    pub fn decode(packet: &[u8]) -> Result<Option<Self>, DecodeError> {
        packet.strip_prefix(&[NOTICE_MARKER]).map(decode_value).transpose()
    }
}

/// The receiving side: the congested flows, and when each peer was last told about them.
#[derive(Default)]
pub struct CongestionReporter {
    flows: BTreeMap<Flow, HashMap<ShardId, Timestamp>>,
    next_recheck: Timestamp,
}

impl CongestionReporter {
    /// Records a call of the congested `flow` from `peer`, and returns whether `peer` needs a notice.
    pub fn record_call(&mut self, flow: Flow, peer: ShardId, now: Timestamp) -> bool {
        let next_notice = self.flows.entry(flow).or_default().entry(peer).or_default();
        let is_due = *next_notice <= now;
        if is_due {
            *next_notice = now + NOTICE_INTERVAL;
        }
        is_due
    }

    /// Passes the notices for flows that have recovered to `send_notice`.
    pub fn recheck_flows(
        &mut self,
        now: Timestamp,
        is_congested: impl Fn(Flow) -> bool,
        mut send_notice: impl FnMut(ShardId, Notice),
    ) {
        if now < self.next_deadline() {
            return;
        }
        self.next_recheck = now + RECHECK_INTERVAL;
        self.flows.retain(|&flow, peers| {
            if is_congested(flow) {
                return peers.values().any(|&notified_at| now < notified_at + NOTICE_LEASE);
            }
            peers.keys().for_each(|&peer| send_notice(peer, Notice { flow, is_congested: false }));
            false
        });
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.flows.is_empty() { Timestamp::MAX } else { self.next_recheck }
    }
}

#[derive(Default)]
struct CancelCredit {
    /// One for each admitted call to a ledger, any of which may have opened an offer.
    earned_count: u32,
    free_count: u32,
    next_refill: Timestamp,
}

impl CancelCredit {
    fn take_one(&mut self, now: Timestamp) -> bool {
        if self.next_refill <= now {
            (self.free_count, self.next_refill) = (FREE_CANCELS_PER_SECOND, now + Duration::from_secs(1));
        }
        let count = if self.free_count > 0 { &mut self.free_count } else { &mut self.earned_count };
        let has_credit = *count > 0;
        *count -= u32::from(has_credit);
        has_credit
    }
}

/// The sending side.
#[derive(Default)]
pub struct AdmissionControl {
    lease_expiries: HashMap<Flow, Timestamp>,
    next_purge: Timestamp,
    cancel_credits: HashMap<AccountId, CancelCredit>,
    pub refused_call_count: u64,
}

impl AdmissionControl {
    pub fn handle_notice(&mut self, notice: Notice, now: Timestamp) {
        if self.next_purge <= now {
            self.lease_expiries.retain(|_, expiry| now < *expiry);
            self.next_purge = now + NOTICE_LEASE;
        }
        if notice.is_congested {
            self.lease_expiries.insert(notice.flow, now + NOTICE_LEASE);
        } else {
            self.lease_expiries.remove(&notice.flow);
        }
    }

    /// Decides on a new call. `has_capacity` says whether this shard's own queues have room for it.
    pub fn admit_call(&mut self, flow: Flow, method: &[u8], has_capacity: bool, now: Timestamp) -> bool {
        let mut is_admitted = has_capacity && self.lease_expiries.get(&flow).is_none_or(|&expiry| expiry <= now);
        if flow.target.role() == Some(Role::Ledger) {
            let credit = self.cancel_credits.entry(flow.account).or_default();
            if method == CANCEL_METHOD {
                is_admitted = is_admitted || credit.take_one(now);
            } else if is_admitted {
                credit.earned_count = MAX_EARNED_CANCEL_COUNT.min(credit.earned_count + 1);
            }
        }
        self.refused_call_count += u64::from(!is_admitted);
        is_admitted
    }
}
