//! What a salvage can know to be lost.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::{NodeId, ShardId};
use serde::Serialize;

use crate::counters::{ChannelSides, ShardCounters};

#[derive(Clone, Debug, Default, Serialize)]
pub struct SalvageReport {
    pub copy_count: usize,
    /// When the first and the last copy were made, by the clocks of their machines.
    pub first_copy_unix_time_s: u64,
    pub last_copy_unix_time_s: u64,
    pub missing_nodes: BTreeSet<NodeId>,
    /// What could not be read from the collected directories.
    pub faults: Vec<String>,
    /// No other shard shows a loss on them, but so few of their replicas were read that the last confirmed turns may be missing.
    pub unproven_shards: BTreeSet<ShardId>,
    /// They have lost committed turns.
    pub damaged_shards: BTreeMap<ShardId, ShardLoss>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ShardLoss {
    /// No replica was read, so all its vats, accounts and offers are gone.
    pub is_missing: bool,
    /// A copy with other committed turns was left out.
    pub is_forked: bool,
    /// It had found a loss itself, and stopped.
    pub has_stopped: bool,
    /// The messages that it had acknowledged. It has lost their effects, and their senders no longer have them.
    pub lost_count: u64,
    /// The messages that its peers have received from turns that it has lost, and may run again.
    pub forgotten_count: u64,
    /// The shards with which it disagrees.
    pub peers: BTreeSet<ShardId>,
}

impl SalvageReport {
    pub(super) fn record_loss(&mut self, shard: ShardId) -> &mut ShardLoss {
        self.unproven_shards.remove(&shard);
        self.damaged_shards.entry(shard).or_default()
    }

    pub(super) fn record_channel_losses(&mut self, counters: &[ShardCounters]) {
        for channel @ ChannelSides { sender, receiver, sent, received } in ChannelSides::list_all(counters) {
            let (accepted_sequence, agreeing_sequence) = (received.accepted_sequence, channel.get_agreeing_sequence());
            if accepted_sequence < agreeing_sequence {
                self.record_loss(receiver).lost_count += agreeing_sequence - accepted_sequence;
                self.record_loss(receiver).peers.insert(sender);
            }
            if accepted_sequence > agreeing_sequence {
                self.record_loss(sender).forgotten_count += accepted_sequence - agreeing_sequence;
                self.record_loss(sender).peers.insert(receiver);
            }
            if sent.is_stopped {
                self.record_loss(sender).has_stopped = true;
                self.record_loss(sender).peers.insert(receiver);
            }
        }
    }
}
