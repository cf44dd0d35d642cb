//! Applies the findings of the node's [`NodeMonitor`](crate::NodeMonitor).

use std::collections::BTreeSet;

use kenvat_protocol::NodeId;
use kenvat_protocol::leadership::LeaderExclusion;

use super::Worker;
use crate::MonitorEvent;

#[derive(Default)]
pub(super) struct Liveness {
    /// The nodes that have fallen silent since the last [`Worker::apply_node_silences`].
    silent_nodes: BTreeSet<NodeId>,
    pub silence_count: u64,
    pub diagnosis: Option<LeaderExclusion>,
}

impl Worker {
    pub fn handle_monitor_event(&mut self, event: MonitorEvent) {
        match event {
            MonitorEvent::Silence { node, is_silent: true } => {
                self.liveness.silent_nodes.insert(node);
                self.liveness.silence_count += 1;
            }
            MonitorEvent::Silence { node, is_silent: false } => _ = self.liveness.silent_nodes.remove(&node),
            MonitorEvent::Diagnosis(diagnosis) => {
                self.liveness.diagnosis = diagnosis;
                self.replicator.set_node_degraded(diagnosis.is_some());
            }
        }
    }

    /// Call it after passing in the frames that have arrived. An older frame would otherwise cancel the suspicion.
    pub fn apply_node_silences(&mut self) {
        while let Some(node) = self.liveness.silent_nodes.pop_first() {
            self.replicator.handle_silent_node(node);
        }
    }
}
