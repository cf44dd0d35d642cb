//! Which flow a message belongs to, and what it may have to wait for.

use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::{AccountId, OverloadCause, Role, VatId};
use serde::{Deserialize, Serialize};

use crate::{RefusalRule, get_content_bytes};

/// A reply of up to this size is never stopped, because its call has reserved the space. It covers every receipt for
/// fungible units.
pub const MAX_SMALL_REPLY_BYTES: u64 = 512;
/// What a message takes of a window besides its content. The receiver's time follows the number of messages more than
/// their size.
pub const WINDOW_OVERHEAD_BYTES: u64 = 256;

/// The messages of one account to one vat, or to all vats of one shard and role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub target: VatId,
    pub account: AccountId,
}

impl Flow {
    /// Returns the flow to all vats with the target's shard and role. Its target has index 0, which no contract, ledger
    /// or session has.
    #[inline]
    pub fn widen_to_shard(self) -> Self {
        let target = self.target.role().map_or(self.target, |role| VatId::new(self.target.shard(), role, 0));
        Self { target, ..self }
    }
}

/// Why a receiver has stopped a flow, in the order of severity. Its senders then refuse the flow's new calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StopReason {
    /// The target consumes its messages, but too slowly. Urgent calls still pass.
    SlowTarget,
    /// The account has used up its work budget or its fuel in system contracts.
    OverRate,
    /// A quota of unconsumed messages is exceeded.
    QueueFull,
    /// The account's unconsumed results exceed their quota. Further ones wait at their senders.
    UnconsumedResults,
}

impl StopReason {
    /// Classifies `size_bytes` of an account's unconsumed results, for a vat that holds some and for all vats of its shard.
    /// Each of many vats would otherwise take one large result beyond the quota.
    pub fn classify_results(size_bytes: u64, quota_bytes: u64) -> [Option<Self>; 2] {
        let is_unconsumed = size_bytes > quota_bytes;
        [is_unconsumed, size_bytes / 2 > quota_bytes].map(|is_stopped| is_stopped.then_some(Self::UnconsumedResults))
    }

    pub fn to_rule(self) -> RefusalRule {
        if self <= Self::OverRate { RefusalRule::StoppedRate } else { RefusalRule::StoppedSpace }
    }

    pub fn to_cause(self) -> OverloadCause {
        self.to_rule().to_cause()
    }
}

/// Returns the stop with the more severe reason: that of `flow`, or that of all flows to its target's shard and role.
#[inline]
pub fn select_stop(
    flow: Flow,
    vat_reason: Option<StopReason>,
    shard_reason: Option<StopReason>,
) -> Option<(Flow, StopReason)> {
    let flow = if vat_reason > shard_reason { flow } else { flow.widen_to_shard() };
    Some((flow, vat_reason.max(shard_reason)?))
}

/// What a message waits for, besides its sender's earlier messages to the same receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A small reply of a system contract or a built-in object. Each follows from one call, which has been charged.
    Uncharged,
    /// A call of a system contract. It can overdraw its flow, so that nothing blocks a payout.
    Overdraft,
    /// A small reply of a contract or a session, or a kernel's request, which can carry a module. It waits for its flow's
    /// window. A stop would hold all accounts' requests to that kernel, since they share one queue.
    Windowed,
    /// Any other call, or a large reply. It also waits while its receiver holds or paces its flow.
    Stoppable,
}

#[derive(Clone, Copy)]
pub struct Charge {
    pub flow: Flow,
    pub class: Class,
    pub size_bytes: u64,
}

/// Returns whether the operator's code runs in `vat`.
#[inline]
pub fn is_trusted(vat: VatId) -> bool {
    !matches!(vat.role(), Some(Role::Contract | Role::Session))
}

impl Charge {
    #[inline]
    pub fn from_message(message: &Message) -> Self {
        let (content_bytes, is_sender_trusted) = (get_content_bytes(message), is_trusted(message.sender));
        let (account, class) = match message.kind {
            MessageKind::Call { .. } if message.sender.role().is_some_and(Role::is_system_contract) => {
                (message.account, Class::Overdraft)
            }
            MessageKind::Call { .. } if is_sender_trusted => (message.account, Class::Windowed),
            MessageKind::Call { .. } => (message.account, Class::Stoppable),
            // The caller has chosen to receive it.
            MessageKind::Reply { target, .. } if content_bytes > MAX_SMALL_REPLY_BYTES && !is_trusted(target.vat) => {
                (target.account, Class::Stoppable)
            }
            MessageKind::Reply { .. } if is_sender_trusted => (message.account, Class::Uncharged),
            MessageKind::Reply { .. } => (message.account, Class::Windowed),
        };
        let flow = Flow { target: message.receiver(), account };

        Self { flow, class, size_bytes: content_bytes + WINDOW_OVERHEAD_BYTES }
    }
}
