//! Tells admission control which new calls to refuse.
//!
//! Every rule selects the accounts that cause the load, so that a flood does not get other accounts' calls refused.

use std::time::Duration;

use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{AccountId, Role, VatId};

use super::Vats;
use super::inbox::Inbox;
use super::turn::TURN_OVERHEAD_FUEL;
use super::vat::{InboxKind, Vat, is_system_contract};
use crate::admission::Flow;

/// A vat is congested when its queued messages need this much fuel, which is about 50 ms of work.
const CONGESTED_FUEL: u64 = 250_000_000;
/// However slow its turns are, a vat can queue this many messages.
const MIN_CONGESTED_MESSAGE_COUNT: u64 = 256;
const CONGESTED_BYTES: u64 = 32 << 20;
/// At this multiple of a threshold, accounts with less than the mean share are refused too.
const SEVERE_CONGESTION_FACTOR: u64 = 4;
/// Up to this many queued messages, an account is never the cause of a vat's congestion.
const LIGHT_ACCOUNT_MESSAGE_COUNT: u64 = 4;
/// An account that uses over half of `max_queued_messages` can queue this many calls at each vat. A few stalled vats
/// therefore do not use up the quota, which would stop its calls to all others.
const RESTRICTED_ACCOUNT_MESSAGE_COUNT: u64 = 64;
/// A shard is congested when this many messages wait for its vats.
const CONGESTED_SHARD_MESSAGE_COUNT: u64 = 20_000;
/// How far an account's long turns in system contracts can run ahead of its rate.
const SYSTEM_BURST: Duration = Duration::from_secs(2);
/// A slice that leaves more scheduler groups than this runnable was too short for light accounts too.
const MAX_WAITING_GROUP_COUNT: usize = 32;
const MAX_WAITING_ESCROW_MESSAGE_COUNT: u64 = 1024;

impl Vats {
    /// Returns whether the last slice has left work that no single vat or account is to blame for, so that the shard
    /// should take less input. The escrow counts because it serves every account, but has only one group's share.
    pub fn is_behind(&self) -> bool {
        let group_count = self.shared.scheduler.runnable_group_count();
        let escrow = VatId::new(self.shared.shard, Role::Escrow, 0);
        let is_backlogged = |vat: &Vat| vat.is_scheduled && vat.get_message_count() > MAX_WAITING_ESCROW_MESSAGE_COUNT;
        group_count > MAX_WAITING_GROUP_COUNT
            || (group_count > 0 && self.table.get(&escrow).is_some_and(|vat| is_backlogged(vat)))
    }

    /// Returns the owner of `vat` if that is loaded on this shard.
    pub fn find_loaded_owner(&self, vat: VatId) -> Option<AccountId> {
        self.table.get(&vat).map(|vat| vat.record.account)
    }

    /// Returns whether `target` is a system contract, and `account` uses more than its share of those.
    pub fn exceeds_share(&self, target: VatId, account: AccountId) -> bool {
        self.shared.system_load.is_excessive(account) && is_system_contract(target)
    }

    /// Returns whether new calls of `account` to `target` should be refused. Index 0 stands for all vats of its role.
    pub fn is_congested(&self, target: VatId, account: AccountId) -> bool {
        let (shared, is_system) = (&self.shared, is_system_contract(target));
        if is_system && shared.system_pacer.get_resume_time(account) - shared.clock.updated_at() > SYSTEM_BURST {
            return true;
        }
        if target.index() == 0 && self.exceeds_queue_quota(Flow { target, account }, 1) {
            return true;
        }
        shared.inbox_message_counts != [0, 0]
            && self.table.get(&target).is_some_and(|vat| {
                (!is_system && self.is_owner_congested(vat.record.account))
                    || vat.inboxes.iter().flatten().any(|inbox| {
                        is_inbox_congested(inbox, vat.mean_turn_fuel, account)
                            || (inbox.get_account_share(account).0 > RESTRICTED_ACCOUNT_MESSAGE_COUNT
                                && self.exceeds_queue_quota(Flow { target, account }, 2))
                    })
            })
    }

    /// Returns whether the account of `flow` should be refused by all of the shard's vats with the role of its target.
    /// Unlike [`Self::is_congested`], it reads the account's quota if necessary.
    pub(crate) fn is_queue_quota_exceeded(
        &mut self,
        flow: Flow,
        state: &mut dyn StateReader,
    ) -> Result<bool, StateError> {
        if self.shared.waiting_calls.get_count(flow) == 0 {
            return Ok(false);
        }
        self.shared.accounts.load_account(flow.account, state)?;
        Ok(self.exceeds_queue_quota(flow, 1))
    }

    /// Returns whether the waiting calls exceed the account's quota divided by `divisor`.
    fn exceeds_queue_quota(&self, flow: Flow, divisor: u64) -> bool {
        let call_count = self.shared.waiting_calls.get_count(flow);
        let find_quotas = || self.shared.accounts.find_quotas(flow.account);
        call_count > 0 && find_quotas().is_some_and(|quotas| call_count > quotas.max_queued_messages / divisor)
    }

    /// Detects a load that is spread over many contracts, or over many owners.
    fn is_owner_congested(&self, owner: AccountId) -> bool {
        let accounts = &self.shared.accounts;
        let owner_count = accounts.get_usage(owner).queued_message_count;
        let shard_count = self.shared.inbox_message_counts[InboxKind::Backlog as usize];
        // Without the owner's own part, one congested vat does not count as a congested shard. With a threshold of the
        // whole mean, the owners below it would keep raising it.
        owner_count > accounts.get_quotas(owner).max_queued_messages
            || (shard_count - owner_count > CONGESTED_SHARD_MESSAGE_COUNT
                && 2 * owner_count * accounts.backlogged_count() > shard_count)
    }
}

fn is_inbox_congested(inbox: &Inbox, mean_turn_fuel: u64, account: AccountId) -> bool {
    let (account_count, mean_count) = inbox.get_account_share(account);
    let max_count = (CONGESTED_FUEL / (mean_turn_fuel + TURN_OVERHEAD_FUEL)).max(MIN_CONGESTED_MESSAGE_COUNT);
    let load_factor =
        (inbox.counters().message_count / max_count).max(inbox.counters().encoded_bytes / CONGESTED_BYTES);
    let max_load_factor = if account_count >= mean_count { 1 } else { SEVERE_CONGESTION_FACTOR };
    account_count > LIGHT_ACCOUNT_MESSAGE_COUNT && load_factor >= max_load_factor
}
