//! The disk space of waiting messages. No message is dropped for lack of it, and none waits for another to be consumed.
//!
//! A receiver without space *paces* a flow: it still takes its accepted messages, but slowly. Every queue therefore drains with
//! time alone, and so a turn can wait for a queue without closing a cycle. See `journal/stops.md`.

use kenvat_protocol::message::ReplyTarget;
use kenvat_protocol::{AccountId, OverloadCause, VatId};
use kenvat_shard_state::{Flow, RefusalRule, StopReason};

use crate::queues::SpaceOwner;
use crate::{FlowControl, StopReport};

/// A receiver accepts all messages that wait for it. In a cluster of more shards than this, each sender therefore has only its part
/// of this multiple of `max_waiting_bytes`.
const FULL_SPACE_SHARD_COUNT: u64 = 16;
/// The time in which a paced flow passes its sender's part of `max_waiting_bytes`.
const PACED_QUEUE_SECONDS: u64 = 8192;

impl FlowControl {
    #[inline]
    fn get_configured_waiting_limit(&self) -> u64 {
        self.max_waiting_bytes / u64::from(self.shard_count).div_ceil(FULL_SPACE_SHARD_COUNT).max(1)
    }

    #[inline]
    pub(crate) fn get_waiting_limit(&self) -> u64 {
        self.storage_allowance.lower_limit(self.get_configured_waiting_limit(), 1)
    }

    /// Returns the stop for a `reason` on this shard.
    pub fn create_stop(&self, reason: StopReason) -> StopReport {
        let is_paced = reason == StopReason::UnconsumedResults
            || self.storage_allowance.get_bytes().is_some_and(|bytes| bytes / 2 < self.max_waiting_bytes);
        let bytes_per_second = is_paced.then(|| self.get_configured_waiting_limit().div_ceil(PACED_QUEUE_SECONDS));
        StopReport { reason, is_holding: reason == StopReason::OverRate, bytes_per_second, origin: None }
    }

    /// Decides whether a call may run whose reply would go from `vat` to `target`, in a turn that is charged to `account`.
    /// New calls can fill half of the caller's space. The rest is for the results of calls that have run.
    #[inline]
    pub fn admit_turn(
        &mut self,
        vat: VatId,
        account: AccountId,
        target: ReplyTarget,
        is_urgent: bool,
    ) -> Result<(), OverloadCause> {
        let (owner, divisor) = (SpaceOwner::from_reply(vat, account, target), if is_urgent { 1 } else { 2 });
        if self.queues.has_space(owner, self.get_waiting_limit(), divisor)
            && (is_urgent || !self.is_behind_unconsumed_results(vat, target))
        {
            return Ok(());
        }
        Err(self.count_refusal(target.account, RefusalRule::ReplySpace))
    }

    /// Returns whether messages of `vat` already wait for a `target` that does not consume its results. An event's handler
    /// thus still gets one result at a time.
    #[inline]
    pub fn is_behind_unconsumed_results(&self, vat: VatId, target: ReplyTarget) -> bool {
        self.queues.get_length((vat, target.vat)) > 0
            && self
                .stops
                .find_stops(Flow { target: target.vat, account: target.account })
                .any(|(_, stop)| stop.report.is_some_and(|report| report.reason == StopReason::UnconsumedResults))
    }

    /// Returns whether a reply of `vat`, in a turn that is charged to `account`, fits into the space of its caller.
    #[inline]
    pub fn has_reply_space(&self, vat: VatId, account: AccountId, target: ReplyTarget) -> bool {
        self.queues.has_space(SpaceOwner::from_reply(vat, account, target), self.get_waiting_limit(), 1)
    }

    /// Returns whether the receiver has stopped `flow` itself, and not only all flows to its shard.
    pub fn has_own_stop(&self, flow: Flow) -> bool {
        self.stops.find_stops(flow).any(|(stopped_flow, stop)| stopped_flow == flow && stop.report.is_some())
    }

    /// Returns the size of the waiting messages that `account` has produced.
    #[inline]
    pub fn get_produced_bytes(&self, account: AccountId) -> u64 {
        self.queues.get_produced_bytes(account)
    }

    /// Returns [`Self::get_produced_bytes`] for each account that has some, in no particular order.
    pub fn list_produced_bytes(&self) -> impl Iterator<Item = (AccountId, u64)> {
        self.queues.list_produced_bytes()
    }

    /// Returns the part of [`Self::get_produced_bytes`] beyond the whole space of one caller.
    #[inline]
    pub fn get_excess_bytes(&self, account: AccountId) -> u64 {
        match self.get_produced_bytes(account) {
            0 => 0,
            size_bytes => size_bytes.saturating_sub(self.get_waiting_limit().saturating_mul(2)),
        }
    }

    /// Like [`Self::has_reply_space`], for a forwarded one-way call. Other accounts cause such calls, so they get only half of the
    /// space that the account's own calls can use.
    ///
    /// Forwarding to a paced flow only moves a call from an inbox to a queue of the same shard, and the stop reaches the call's
    /// source. If that waited, a ring of forwarders would drain only at the paced rate.
    pub fn has_call_space(&self, flow: Flow) -> bool {
        self.queues.has_space(SpaceOwner::from_call(flow), self.get_waiting_limit(), 4)
            || self.stops.find_stops(flow).any(|(_, stop)| stop.is_paced())
    }
}
