//! Tells flow control which flows the shard's vats cannot consume.
//!
//! Every rule selects the accounts that cause the load, so that a flood does not stop other accounts' calls.

use std::collections::VecDeque;

use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::{Flow, QUEUED_MESSAGE_BYTES, StopReason, is_system_contract, select_stop};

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
/// A slice that leaves more scheduler groups than this runnable was too short for light accounts too.
const MAX_WAITING_GROUP_COUNT: usize = 32;
/// The same holds if the runnable groups have more messages than this. A channel can deliver the bursts of a few at a time.
const MAX_SPREAD_MESSAGE_COUNT: u64 = 2048;
/// The most that one group counts towards that, because a stop limits a few large backlogs.
const MAX_COUNTED_MESSAGE_COUNT: u64 = MAX_SPREAD_MESSAGE_COUNT / 4;

impl Vats {
    /// Returns whether the last slice has left work that no single vat or account is to blame for, so that the shard
    /// should take less input.
    pub fn is_behind(&mut self) -> bool {
        if self.shared.scheduling.scheduler.count_runnable_groups() > MAX_WAITING_GROUP_COUNT {
            return true;
        }
        let count_messages = |vats: &VecDeque<VatId>| {
            let lengths = vats.iter().take(MAX_COUNTED_MESSAGE_COUNT as usize).map(|&vat| self.get_inbox_length(vat));
            lengths.sum::<u64>().min(MAX_COUNTED_MESSAGE_COUNT)
        };
        let groups = self.shared.scheduling.scheduler.list_runnable_groups();
        self.get_backlog() > MAX_SPREAD_MESSAGE_COUNT
            && groups.map(count_messages).sum::<u64>() > MAX_SPREAD_MESSAGE_COUNT
    }

    /// Returns the owner of `vat` if that is loaded on this shard.
    pub fn find_loaded_owner(&self, vat: VatId) -> Option<AccountId> {
        self.table.get(&vat).map(|vat| vat.record.account)
    }

    /// Returns `flow`, or the flow to all of the shard's vats with its target's role, if that must stop.
    #[inline]
    pub fn find_stop(
        &mut self,
        flow: Flow,
        state: &mut dyn StateReader,
    ) -> Result<Option<(Flow, StopReason)>, StateError> {
        if self.shared.delivery.inbox_message_counts == [0, 0] {
            let is_full = self.table.get(&flow.target).is_some_and(|vat| self.exceeds_pending_calls(vat));
            return Ok(is_full.then_some((flow, StopReason::QueueFull)));
        }
        let is_over_quota = self.is_queue_quota_exceeded(flow, state)?;
        let result_reason = self.classify_results(flow.account)[1].filter(|_| !is_system_contract(flow.target));
        let shard_reason = result_reason.or(is_over_quota.then_some(StopReason::QueueFull));
        let vat_reason = self.table.get(&flow.target).and_then(|vat| self.find_vat_stop(vat, flow));
        Ok(select_stop(flow, vat_reason, shard_reason))
    }

    fn find_vat_stop(&self, vat: &Vat, flow: Flow) -> Option<StopReason> {
        let (accounts, owner, is_system) = (&self.shared.accounts, vat.record.account, is_system_contract(vat.id));
        let is_full = self.exceeds_pending_calls(vat)
            || (!is_system
                && accounts.get_usage(owner).queued_message_count > accounts.get_quotas(owner).max_queued_messages);
        let find_inbox_stop = |inbox: &Inbox| {
            let has_results = !is_system && inbox.counters().get_reply_bytes() > 0;
            if let Some(reason) = self.classify_results(owner)[0].filter(|_| has_results) {
                // Other accounts' calls to the vat are refused, but their results go elsewhere.
                Some(if flow.account == owner { reason } else { StopReason::QueueFull })
            } else if inbox.get_account_share(flow.account).0 > RESTRICTED_ACCOUNT_MESSAGE_COUNT
                && self.exceeds_queue_quota(flow, 2)
            {
                Some(StopReason::QueueFull)
            } else if vat.drain.is_some() && flow.account == owner {
                // The tasks that the drain awaits may need further calls of the owner.
                None
            } else {
                is_share_full(inbox, vat.mean_turn_fuel, flow.account).then_some(StopReason::SlowTarget)
            }
        };
        let inbox_reason = vat.inboxes.iter().flatten().map(|inbox| &**inbox).filter_map(find_inbox_stop).max();
        inbox_reason.max(is_full.then_some(StopReason::QueueFull))
    }

    /// Returns whether `vat` has relayed one-way calls, which no quota refuses, beyond the limit of urgent calls.
    #[inline]
    fn exceeds_pending_calls(&self, vat: &Vat) -> bool {
        let (accounts, owner) = (&self.shared.accounts, vat.record.account);
        vat.get_pending_call_count() > 0
            && (accounts.get_usage(owner).contract_call_count + vat.get_pending_call_count()) / 4
                > accounts.get_configured_quotas(owner).max_pending_calls
    }

    /// Returns whether the account's calls that wait for the shard's vats with the target's role exceed its quota.
    pub fn is_queue_quota_exceeded(&mut self, flow: Flow, state: &mut dyn StateReader) -> Result<bool, StateError> {
        if self.shared.delivery.waiting_calls.get_count(flow) > 0 {
            self.shared.accounts.load_account(flow.account, state)?;
        }
        Ok(self.exceeds_queue_quota(flow, 1))
    }

    /// Returns whether the waiting calls exceed the account's quota divided by `divisor`. If it has any, it must be loaded.
    fn exceeds_queue_quota(&self, flow: Flow, divisor: u64) -> bool {
        let call_count = self.shared.delivery.waiting_calls.get_count(flow);
        call_count > 0 && call_count > self.shared.accounts.get_quotas(flow.account).max_queued_messages / divisor
    }

    /// Compares the replies in the inboxes of the account's contracts with its quota.
    fn classify_results(&self, account: AccountId) -> [Option<StopReason>; 2] {
        let size_bytes = self.shared.accounts.get_queued_reply_bytes(account);
        if size_bytes == 0 {
            return [None; 2];
        }
        let quota = self.shared.accounts.get_quotas(account).max_queued_messages;
        StopReason::classify_results(size_bytes, quota.saturating_add(1).saturating_mul(QUEUED_MESSAGE_BYTES))
    }
}

/// Returns whether `inbox` is full, and `account` has queued at least the mean share of it.
fn is_share_full(inbox: &Inbox, mean_turn_fuel: u64, account: AccountId) -> bool {
    let ((account_count, mean_count), counters) = (inbox.get_account_share(account), inbox.counters());
    let max_count = (FULL_INBOX_FUEL / (mean_turn_fuel + TURN_OVERHEAD_FUEL)).max(MIN_FULL_INBOX_MESSAGE_COUNT);
    let load_factor = (counters.message_count / max_count).max(counters.encoded_bytes / FULL_INBOX_BYTES);
    let is_heavy = account_count * INBOX_SHARE_COUNT * load_factor >= counters.message_count;
    load_factor > 0 && account_count >= mean_count.max(1) && (is_heavy || load_factor >= INBOX_SHARE_COUNT)
}
