//! The senders of one inbox whose next call waits for an overdrawn flow.
//!
//! A flow that recovers admits only a few calls before it is overdrawn again. Its senders therefore return one at a time. If all
//! did, each acknowledgment would cost a visit of the whole backlog (journal/native-escrow.md).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use kenvat_protocol::VatId;
use kenvat_shard_state::Flow;

/// A flow is in at most one of the maps, with at least one sender.
#[derive(Default)]
pub struct PostponedSenders {
    overdrawn_flows: BTreeMap<Flow, VecDeque<VatId>>,
    resumed_flows: BTreeMap<Flow, VecDeque<VatId>>,
    last_polled_flow: Option<Flow>,
}

impl PostponedSenders {
    /// Holds `sender`, and all others of `flow`, until [`Self::resume_flow`].
    pub fn push_sender(&mut self, flow: Flow, sender: VatId) {
        let take_resumed = || self.resumed_flows.remove(&flow).unwrap_or_default();
        self.overdrawn_flows.entry(flow).or_insert_with(take_resumed).push_back(sender);
    }

    pub fn resume_flow(&mut self, flow: Flow) {
        self.resumed_flows.extend(self.overdrawn_flows.remove_entry(&flow));
    }

    /// Removes the first sender of the next resumed flow, round-robin.
    #[inline]
    pub fn poll_sender(&mut self) -> Option<VatId> {
        let first_flow = *self.resumed_flows.keys().next()?;
        let mut later_flows = self.resumed_flows.range((self.last_polled_flow.map_or(Unbounded, Excluded), Unbounded));
        let flow = *self.last_polled_flow.insert(later_flows.next().map_or(first_flow, |(&flow, _)| flow));
        let senders = self.resumed_flows.get_mut(&flow)?;
        let sender = senders.pop_front();
        if senders.is_empty() {
            self.resumed_flows.remove(&flow);
        }
        sender
    }
}
