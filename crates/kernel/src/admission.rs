//! Refuses new calls to congested vats before they are saved.
//!
//! A shard that receives a call for a congested vat sends the caller's shard a notice. That shard refuses the account's
//! calls to the vat until a second notice lifts the first, or its lease ends. Notices are hints: none is saved, and the
//! next call replaces a lost one.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::codec::{DecodeError, decode_value, write_value};
use kenvat_protocol::message::{Message, MessageKind, Reference};
use kenvat_protocol::session::CANCEL_METHOD;
use kenvat_protocol::{AccountId, HashMap, Role, ShardId, Timestamp, VatId};
use serde::{Deserialize, Serialize};

/// The first byte of a notice. No channel packet starts with it.
const NOTICE_MARKER: u8 = 0x80;
const NOTICE_LEASE: Duration = Duration::from_secs(1);
/// Calls that were already in flight do not repeat a notice within this time.
const NOTICE_INTERVAL: Duration = Duration::from_millis(50);
const RECHECK_INTERVAL: Duration = Duration::from_millis(2);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(300);
/// Bounds the leases that a shard keeps renewing although no call arrives under them.
const MAX_IDLE_LEASES_PER_ACCOUNT: usize = 1024;

/// A slow start admits this many calls per tick at first, and doubles that until its end.
const SLOW_START_CALL_COUNT: u64 = 4;
const SLOW_START_TICK_US: u64 = 10_000;
/// Longer than a notice takes on one host. On a grid it is too short; see `journal/hostile-neighbors.md`.
const TICKS_PER_DOUBLING: u64 = 5;
const SLOW_START_DURATION: Duration = Duration::from_millis(500);

/// An account that congests a ledger can still add cancels until this many messages wait there.
pub const MAX_INBOX_LENGTH_FOR_CANCELS: u64 = 1_000_000;
/// A genuine cancel carries one integer.
const MAX_CANCEL_PAYLOAD_BYTES: usize = 64;

/// Returns whether a call has the name and the size of a cancel.
pub fn is_genuine_cancel(method: &[u8], payload: &[u8], references: &[Reference]) -> bool {
    method == CANCEL_METHOD && payload.len() <= MAX_CANCEL_PAYLOAD_BYTES && references.is_empty()
}

/// The calls of one account to one vat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub target: VatId,
    pub account: AccountId,
}

impl Flow {
    /// Returns the flow that stands for the account's calls to all vats with the target's shard and role. Its target has
    /// index 0, which no contract or ledger has.
    pub fn widen_to_shard(self) -> Self {
        let target = self.target.role().map_or(self.target, |role| VatId::new(self.target.shard(), role, 0));
        Self { target, ..self }
    }

    pub fn is_ledger_cancel(self, method: &[u8]) -> bool {
        method == CANCEL_METHOD && self.target.role() == Some(Role::Ledger)
    }
}

/// Which new calls of a flow are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Congestion {
    None,
    /// All but cancels, to all vats with the target's shard and role. A [`SlowStart`] follows.
    OverShare,
    AllButCancels,
    All,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Notice {
    pub flow: Flow,
    pub congestion: Congestion,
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

/// A shard from which a congested flow has sent a call.
#[derive(Default)]
struct NotifiedPeer {
    last_call: Timestamp,
    last_notice: Option<Timestamp>,
}

impl NotifiedPeer {
    /// Returns whether `interval` has passed since the last notice, and if so records a new one.
    fn poll_notice(&mut self, interval: Duration, now: Timestamp) -> bool {
        let is_due = self.last_notice.is_none_or(|last_notice| last_notice + interval <= now);
        if is_due {
            self.last_notice = Some(now);
        }
        is_due
    }
}

/// The receiving side: the congested flows, and the peers that were told about them.
#[derive(Default)]
pub struct CongestionReporter {
    flows: BTreeMap<Flow, HashMap<ShardId, NotifiedPeer>>,
    next_recheck: Timestamp,
}

impl CongestionReporter {
    /// Records a call of the congested `flow` from `peer`, and returns whether `peer` needs a notice.
    pub fn record_call(&mut self, flow: Flow, peer: ShardId, now: Timestamp) -> bool {
        self.next_recheck = self.next_recheck.min(now + RECHECK_INTERVAL);
        let notified_peer = self.flows.entry(flow).or_default().entry(peer).or_default();
        notified_peer.last_call = now;
        notified_peer.poll_notice(NOTICE_INTERVAL, now)
    }

    /// Returns the notices that lift the leases of recovered flows, and those that renew the others. Without renewal,
    /// each expiry would admit another burst to a vat that is suspended or too slow to consume it.
    pub fn recheck_flows(
        &mut self,
        now: Timestamp,
        get_congestion: impl Fn(Flow) -> Congestion,
    ) -> Vec<(ShardId, Notice)> {
        let mut notices = Vec::new();
        if now < self.next_deadline() {
            return notices;
        }
        let (mut idle_lease_counts, mut has_recent_call) = (HashMap::<AccountId, usize>::default(), false);
        self.flows.retain(|&flow, peers| {
            let congestion = get_congestion(flow);
            let idle_lease_count = idle_lease_counts.entry(flow.account).or_default();
            peers.retain(|&peer, notified_peer| {
                if congestion == Congestion::None || notified_peer.poll_notice(RENEWAL_INTERVAL, now) {
                    notices.push((peer, Notice { flow, congestion }));
                }
                let is_idle = notified_peer.last_call + NOTICE_LEASE <= now;
                has_recent_call |= !is_idle;
                // A quota depends on the leases for a whole shard, and they are few.
                let is_optional = is_idle && flow != flow.widen_to_shard();
                *idle_lease_count += usize::from(is_optional);
                congestion != Congestion::None && (!is_optional || *idle_lease_count <= MAX_IDLE_LEASES_PER_ACCOUNT)
            });
            !peers.is_empty()
        });
        self.next_recheck = now + if has_recent_call { RECHECK_INTERVAL } else { RENEWAL_INTERVAL };
        notices
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.flows.is_empty() { Timestamp::MAX } else { self.next_recheck }
    }
}

struct Lease {
    congestion: Congestion,
    expiry: Timestamp,
}

/// Raises a flow's rate gradually. Its senders on all shards would otherwise resume at once, each with a saved burst.
struct SlowStart {
    start: Timestamp,
    tick_index: u64,
    /// The calls that were admitted in that tick.
    call_count: u64,
}

impl SlowStart {
    fn admit_call(&mut self, now: Timestamp) -> bool {
        let tick_index = (now - self.start).as_micros() as u64 / SLOW_START_TICK_US;
        if std::mem::replace(&mut self.tick_index, tick_index) != tick_index {
            self.call_count = 0;
        }
        self.call_count += 1;
        self.has_ended(now) || self.call_count <= SLOW_START_CALL_COUNT << (tick_index / TICKS_PER_DOUBLING)
    }

    fn has_ended(&self, now: Timestamp) -> bool {
        self.start + SLOW_START_DURATION <= now
    }
}

/// The sending side.
#[derive(Default)]
pub struct AdmissionControl {
    leases: HashMap<Flow, Lease>,
    slow_starts: HashMap<Flow, SlowStart>,
    next_purge: Timestamp,
}

impl AdmissionControl {
    pub fn handle_notice(&mut self, Notice { flow, congestion }: Notice, now: Timestamp) {
        if self.next_purge <= now {
            self.leases.retain(|_, lease| now < lease.expiry);
            self.slow_starts.retain(|_, slow_start| !slow_start.has_ended(now));
            self.next_purge = now + NOTICE_LEASE;
        }
        if congestion == Congestion::None {
            if self.leases.remove(&flow).is_some_and(|lease| lease.congestion == Congestion::OverShare) {
                self.slow_starts.insert(flow.widen_to_shard(), SlowStart { start: now, tick_index: 0, call_count: 0 });
            }
        } else if congestion >= self.get_lease(flow, now) {
            self.leases.insert(flow, Lease { congestion, expiry: now + NOTICE_LEASE });
        }
    }

    pub fn get_congestion(&self, flow: Flow, now: Timestamp) -> Congestion {
        self.get_lease(flow, now).max(self.get_lease(flow.widen_to_shard(), now))
    }

    /// Counts a call that nothing else refuses, and returns whether a slow start permits it.
    #[inline]
    pub fn admit_call(&mut self, flow: Flow, now: Timestamp) -> bool {
        self.slow_starts.get_mut(&flow.widen_to_shard()).is_none_or(|slow_start| slow_start.admit_call(now))
    }

    fn get_lease(&self, flow: Flow, now: Timestamp) -> Congestion {
        self.leases.get(&flow).filter(|lease| now < lease.expiry).map_or(Congestion::None, |lease| lease.congestion)
    }

    /// Ends the exemption of a congested flow's cancels if `message` has used it to carry other data.
    pub fn inspect_message(&mut self, message: &Message) {
        if let MessageKind::Call { target, method, .. } = &message.kind
            && method == CANCEL_METHOD
            && !is_genuine_cancel(method, &message.payload, &message.references)
        {
            let flow = Flow { target: target.vat, account: message.account };
            for flow in [flow, flow.widen_to_shard()] {
                self.leases.entry(flow).and_modify(|lease| lease.congestion = Congestion::All);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_account_that_exceeded_its_share_resumes_gradually() {
        let flow = Flow { target: VatId::new(ShardId(1), Role::Ledger, 7), account: AccountId(2) };
        for (congestion, expected_counts) in
            [(Congestion::OverShare, [4, 4, 8, 256, 5_000]), (Congestion::AllButCancels, [5_000; 5])]
        {
            let mut admission = AdmissionControl::default();
            for congestion in [congestion, Congestion::None] {
                admission.handle_notice(Notice { flow: flow.widen_to_shard(), congestion }, Timestamp::ZERO);
            }
            let count_calls =
                |time_ms: u64| (0..5_000).filter(|_| admission.admit_call(flow, Timestamp(time_ms * 1000))).count();
            assert_eq!([0, 10, 50, 300, 500].map(count_calls), expected_counts);
        }
    }
}
