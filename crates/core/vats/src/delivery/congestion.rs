//! Tells flow control which flows the shard's vats cannot consume.
//!
//! Every rule selects the accounts that cause the load, so that a flood does not stop other accounts' calls.

use std::time::Duration;

use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{AccountId, OverloadCause, VatId};
use kenvat_shard_state::{Admission, Flow, QUEUED_MESSAGE_BYTES, is_system_contract};

use super::inbox::Inbox;
use crate::Vats;
use crate::execution::turn::TURN_OVERHEAD_FUEL;
use crate::state::vat::Vat;

/// An inbox is full when its messages need this much fuel, which is about 50 ms of work.
const FULL_INBOX_FUEL: u64 = 250_000_000;
/// However slow its turns are, a vat can queue this many messages.
const MIN_FULL_INBOX_MESSAGE_COUNT: u64 = 256;
const FULL_INBOX_BYTES: u64 = 32 << 20;
/// An account may keep one part in this many of a full inbox, until that is as many times too full. Many light accounts would
/// otherwise lower the mean share so far that one account's backlog stops the busiest of them.
const INBOX_SHARE_COUNT: u64 = 8;
/// An account that uses over half of `max_queued_messages` can queue this many calls at each vat. A few stalled vats
/// therefore do not use up the quota, which would stop its calls to all others.
const RESTRICTED_ACCOUNT_MESSAGE_COUNT: u64 = 64;
/// How far an account's long turns in system contracts can run ahead of its rate.
const SYSTEM_BURST: Duration = Duration::from_secs(2);
/// A slice that leaves more scheduler groups than this runnable was too short for light accounts too.
const MAX_WAITING_GROUP_COUNT: usize = 32;

impl Vats {
    /// Returns whether the last slice has left work that no single vat or account is to blame for, so that the shard
    /// should take less input.
    pub fn is_behind(&mut self) -> bool {
        self.shared.scheduling.scheduler.count_runnable_groups() > MAX_WAITING_GROUP_COUNT
    }

    /// Returns the owner of `vat` if that is loaded on this shard.
    pub fn find_loaded_owner(&self, vat: VatId) -> Option<AccountId> {
        self.table.get(&vat).map(|vat| vat.record.account)
    }

    /// Returns whether `flow` goes to system contracts, of which its account uses more than its `fuel_per_second`.
    pub fn exceeds_rate(&self, flow: Flow) -> bool {
        self.shared.scheduling.system_load.is_excessive(flow.account) && is_system_contract(flow.target)
    }

    /// Returns `flow`, or the flow to all of the shard's vats with its target's role, if that must stop.
    #[inline]
    pub fn find_stop(
        &mut self,
        flow: Flow,
        admission: &dyn Admission,
        state: &mut dyn StateReader,
    ) -> Result<Option<(Flow, OverloadCause)>, StateError> {
        let (shared, is_system) = (&self.shared, is_system_contract(flow.target));
        if is_system
            && shared.scheduling.system_fuel_limiter.get_resume_time(flow.account) - shared.clock.updated_at()
                > SYSTEM_BURST
        {
            return Ok(Some((flow.widen_to_shard(), OverloadCause::WorkRate)));
        }
        if shared.delivery.inbox_message_counts == [0, 0] {
            return Ok(None);
        }
        self.shared.accounts.load_account(flow.account, state)?;
        if self.exceeds_queue_quota(flow, 1) {
            return Ok(Some((flow.widen_to_shard(), OverloadCause::QueueQuota)));
        }
        if !is_system && self.exceeds_reply_quota(flow.account, 2) {
            return Ok(Some((flow.widen_to_shard(), OverloadCause::UnconsumedReplies)));
        }
        Ok(self
            .table
            .get(&flow.target)
            .and_then(|vat| self.find_vat_stop(vat, flow, admission))
            .map(|cause| (flow, cause)))
    }

    /// Returns whether the accepted messages of `flow` may pass the `QueueQuota` stop for all contracts, which [`Self::find_stop`]
    /// has just returned. A blocked forwarder that holds calls of the account may consume them only after those messages.
    pub fn has_quota_reserve(&self, flow: Flow, admission: &dyn Admission) -> bool {
        let holds_calls = |vat: &Vat| vat.inboxes.iter().flatten().any(|inbox| inbox.may_contain_account(flow.account));
        self.shared.delivery.waiting_calls.get_count(flow) < self.shared.accounts.get_queue_reserve_limit(flow.account)
            && !self.exceeds_reply_quota(flow.account, 2)
            && self.has_blocked_forwarder(admission, holds_calls)
    }

    /// Returns why `flow` must stop although [`Self::has_quota_reserve`] holds. Only a target that has consumed all messages
    /// of the account gets more, so that the vats which do not run leave the reserve to the others.
    pub fn find_reserve_stop(&self, flow: Flow, admission: &dyn Admission) -> Option<OverloadCause> {
        let vat = self.table.get(&flow.target)?;
        if has_queued_messages(vat, flow.account) {
            return Some(OverloadCause::QueueQuota);
        }
        self.find_vat_stop(vat, flow, admission)
    }

    /// Like [`Self::has_quota_reserve`], for the quota of the owner of `vat`. Other accounts reach only an empty inbox, because
    /// each of them would otherwise add a window to a vat that does not run.
    fn has_owner_reserve(&self, vat: &Vat, flow: Flow, admission: &dyn Admission) -> bool {
        let (accounts, owner) = (&self.shared.accounts, vat.record.account);
        let is_drained = if flow.account == owner {
            !has_queued_messages(vat, owner)
        } else {
            vat.inboxes.iter().flatten().all(|inbox| inbox.counters().message_count == 0)
        };
        is_drained
            && accounts.get_usage(owner).queued_message_count < accounts.get_queue_reserve_limit(owner)
            && self.has_blocked_forwarder(admission, |forwarder| forwarder.record.account == owner)
    }

    fn has_blocked_forwarder(&self, admission: &dyn Admission, predicate: impl Fn(&Vat) -> bool) -> bool {
        admission.has_blocked_forwarder(&|id| self.table.get(&id).is_some_and(|vat| predicate(vat)))
    }

    fn find_vat_stop(&self, vat: &Vat, flow: Flow, admission: &dyn Admission) -> Option<OverloadCause> {
        let (accounts, owner, is_system) = (&self.shared.accounts, vat.record.account, is_system_contract(vat.id));
        if !is_system
            && accounts.get_usage(owner).queued_message_count > accounts.get_quotas(owner).max_queued_messages
            && !self.has_owner_reserve(vat, flow, admission)
        {
            return Some(OverloadCause::QueueQuota);
        }
        vat.inboxes.iter().flatten().find_map(|inbox| {
            let message_count = inbox.get_account_share(flow.account).0;
            if message_count > RESTRICTED_ACCOUNT_MESSAGE_COUNT && self.exceeds_queue_quota(flow, 2) {
                Some(OverloadCause::QueueQuota)
            } else if !is_system && inbox.counters().get_reply_bytes() > 0 && self.exceeds_reply_quota(owner, 1) {
                Some(OverloadCause::UnconsumedReplies)
            } else if vat.drain.is_some() && flow.account == owner {
                // The large replies that the drain awaits belong to the owner's flow, and deferred calls leave only after it.
                None
            } else {
                is_share_full(inbox, vat.mean_turn_fuel, flow.account).then_some(OverloadCause::InboxShare)
            }
        })
    }

    /// Returns whether a cycle of forwarders may pass the stop of `flow`, which [`Self::find_stop`] has just returned. It leaves an
    /// eighth of each quota for messages in flight, since a whole quota also stops the calls that leave the cycle.
    pub fn has_inbox_reserve(&self, flow: Flow) -> bool {
        let accounts = &self.shared.accounts;
        let get_limit = |account| accounts.get_quotas(account).max_queued_messages.saturating_mul(7) / 8;
        self.find_loaded_owner(flow.target).is_some_and(|owner| {
            let usage = accounts.get_usage(owner);
            usage.queued_message_count.max(usage.queued_reply_bytes / QUEUED_MESSAGE_BYTES) < get_limit(owner)
                && self.shared.delivery.waiting_calls.get_count(flow) < get_limit(flow.account)
        })
    }

    /// Returns whether the account's calls that wait for the shard's vats with the target's role exceed its quota.
    pub fn is_queue_quota_exceeded(&mut self, flow: Flow, state: &mut dyn StateReader) -> Result<bool, StateError> {
        self.shared.accounts.load_account(flow.account, state)?;
        Ok(self.exceeds_queue_quota(flow, 1))
    }

    /// Returns whether the waiting calls exceed the account's quota divided by `divisor`.
    fn exceeds_queue_quota(&self, flow: Flow, divisor: u64) -> bool {
        let call_count = self.shared.delivery.waiting_calls.get_count(flow);
        call_count > 0 && call_count > self.shared.accounts.get_quotas(flow.account).max_queued_messages / divisor
    }

    /// Returns whether the replies in the inboxes of the account's contracts exceed `factor` times its quota.
    fn exceeds_reply_quota(&self, account: AccountId, factor: u64) -> bool {
        let reply_count = self.shared.accounts.get_usage(account).queued_reply_bytes / QUEUED_MESSAGE_BYTES;
        reply_count > 0 && reply_count / factor > self.shared.accounts.get_quotas(account).max_queued_messages
    }
}

/// A new leader counts only the messages that it has received.
fn has_queued_messages(vat: &Vat, account: AccountId) -> bool {
    vat.inboxes.iter().flatten().any(|inbox| inbox.get_account_share(account).0 > 0)
}

/// Returns whether `inbox` is full, and `account` has queued at least the mean share of it.
fn is_share_full(inbox: &Inbox, mean_turn_fuel: u64, account: AccountId) -> bool {
    let ((account_count, mean_count), counters) = (inbox.get_account_share(account), inbox.counters());
    let max_count = (FULL_INBOX_FUEL / (mean_turn_fuel + TURN_OVERHEAD_FUEL)).max(MIN_FULL_INBOX_MESSAGE_COUNT);
    let load_factor = (counters.message_count / max_count).max(counters.encoded_bytes / FULL_INBOX_BYTES);
    let is_heavy = account_count * INBOX_SHARE_COUNT * load_factor >= counters.message_count;
    load_factor > 0 && account_count >= mean_count.max(1) && (is_heavy || load_factor >= INBOX_SHARE_COUNT)
}
