//! Collects the problems that this worker has detected.

use std::time::Duration;

use kenvat_protocol::problem::{Alarm, ProblemKind, format_ids};
use kenvat_protocol::{NodeId, WorkerId};

use super::Worker;
use super::disk_space::ALARM_SPARE_BYTES;
use super::kernel_groups::KernelGroup;
use crate::frame::LinkMessage;

/// A shard that waits for longer needs an operator, or a node that is down.
const WAIT_ALARM_DELAY: Duration = Duration::from_secs(10);
/// A shard is reopened every second, so its alarm lasts this long after each stop.
const STOP_ALARM_DURATION: Duration = Duration::from_secs(10);

impl Worker {
    /// Reports `alarm` for `duration`. Peers report it too, because this process may not live that long.
    pub fn raise_process_alarm(&mut self, alarm: Alarm, duration: Duration) {
        self.record_process_alarm(self.id.node(), alarm, duration);
    }

    pub(super) fn record_process_alarm(&mut self, node: NodeId, alarm: Alarm, duration: Duration) {
        self.process_alarms.insert(node, (alarm, self.clock.now + duration));
    }

    pub(super) fn send_process_alarm(&mut self, peer: WorkerId) {
        if let Some((alarm, end)) = self.process_alarms.get(&self.id.node()).filter(|(_, end)| self.clock.now < *end) {
            let message = LinkMessage::ProcessAlarm { alarm: alarm.clone(), duration: *end - self.clock.now };
            self.router.links.send_link_message(peer, &message);
        }
    }

    pub(super) fn list_alarms(&self) -> Vec<Alarm> {
        let (worker, own_node, now) = (self.id, self.id.node(), self.clock.now);
        let mut storage_faults = self.storage.alarms();
        if self.replicator.has_overdue_write() {
            storage_faults.push("a write has been waiting for over 5 s, so its replicas store no turns".to_owned());
        }
        let mut alarms = Vec::from_iter(storage_faults.into_iter().map(|cause| {
            let summary = format!("Worker {worker} has a storage fault");
            Alarm::new(
                ProblemKind::StorageFault,
                summary,
                cause,
                format!("check the disk and the log of node {own_node}"),
            )
        }));
        alarms.extend(self.stopped_shards.iter().map(|(shard, error)| {
            let summary = format!("Shard {shard} is stopped and its data is kept");
            Alarm::new(ProblemKind::StoppedShard, summary, error, "run the release that wrote it")
        }));
        let recent_stops = self
            .recent_stops
            .iter()
            .filter(|(shard, (time, _))| now - *time < STOP_ALARM_DURATION && !self.stopped_shards.contains_key(shard));
        alarms.extend(recent_stops.map(|(shard, (_, error))| {
            let summary = format!("Shard {shard} has just stopped, and is being retried");
            Alarm::new(ProblemKind::StoppedShard, summary, error, format!("check the log of node {own_node}"))
        }));
        alarms.extend(self.kernel_groups.iter().filter_map(KernelGroup::find_stalled_shard).map(|shard| {
            Alarm::new(
                ProblemKind::StoppedShard,
                format!("Shard {shard} is stalled, and so are the other shards of its thread"),
                format!("one of its slices has been running on worker {worker} for over 2 s"),
                format!(
                    "check the disk and the load of node {own_node}, and disable the account that overloads the shard"
                ),
            )
        }));
        alarms.extend(self.stopped_channels.iter().map(|(shard, peers)| {
            Alarm::new(
                ProblemKind::StoppedChannel,
                format!("Shard {shard} has lost committed state, and does not serve"),
                format!("shards {} have messages or acknowledgments that it no longer knows", format_ids(peers)),
                "keep every data directory, stop all nodes, and run `kenvat backup salvage` as docs/backup.md describes",
            )
        }));
        if self.restoring_shards.values().any(|shard| !shard.is_preparing) {
            alarms.push(Alarm::new(
                ProblemKind::NotRestored,
                "The cluster is not restored yet",
                "it was created with --restore-from, so its shards start only when they have the backup's state",
                "run `kenvat restore LOCATION` with --keep-tokens or --revoke-tokens, or wait for it to end",
            ));
        }
        if let Some(spare_bytes @ ..ALARM_SPARE_BYTES) = self.disk_reports.get_spare_bytes(worker) {
            alarms.push(Alarm::new(
                ProblemKind::DiskNearlyFull,
                format!("Node {own_node} is running out of disk space"),
                format!("the disk is nearly full, with {} MiB to spare, so quotas are lowered", spare_bytes >> 20),
                "delete data or add space",
            ));
        }
        if let excess_mib @ 1.. = self.disk_reports.excess_reservation_bytes >> 20 {
            alarms.push(Alarm::new(
                ProblemKind::DiskNearlyFull,
                format!("Node {own_node} cannot set all reserved disk space aside"),
                format!("reservations of {excess_mib} MiB do not fit, so other accounts can take their space"),
                "lower the largest reserved_shard_disk_bytes, or add space",
            ));
        }
        let refused_shards = self.replicator.list_refused_shards();
        if !refused_shards.is_empty() {
            alarms.push(Alarm::new(
                ProblemKind::DiskNearlyFull,
                format!("Worker {worker} has no room for its replicas of shards {}", format_ids(refused_shards)),
                "a copy would leave no space for the log; the replicas move once another machine has room",
                format!("add space on node {own_node}, or add a machine"),
            ));
        }
        if self.storage.get_indexable_bytes().is_some() {
            alarms.push(Alarm::new(
                ProblemKind::IndexMemoryFull,
                format!("Worker {worker} is running out of memory for indexes"),
                "the tables' indexes fill their memory, which counts as a nearly full disk",
                "raise vat_memory_mib",
            ));
        }
        if self.fenced_nodes.contains(&own_node) {
            let summary = format!("Node {own_node} is still running");
            alarms.push(Alarm::new(ProblemKind::RemovedNode, summary, "it is removed from the cluster", "stop it"));
        }
        alarms.extend(self.process_alarms.values().filter(|(_, end)| now < *end).map(|(alarm, _)| alarm.clone()));
        alarms.extend(self.list_replica_alarms());
        alarms.extend(self.elections.list_alarms(now));
        alarms.extend(self.explain_wrong_clock());
        alarms.extend(self.explain_map_fork());
        alarms
    }

    /// These are for the metrics. `kenvat status` explains the same problems from the statuses of all replicas.
    fn list_replica_alarms(&self) -> impl Iterator<Item = Alarm> {
        let waiting_shards = self.replicator.list_waiting_shards(WAIT_ALARM_DELAY, self.clock.now);
        self.replicator.get_status().into_iter().filter_map(move |replica| {
            let (kind, cause) = if !replica.forked_peers.is_empty() {
                let peers = format_ids(&replica.forked_peers);
                (ProblemKind::ForkedShard, format!("worker {} holds another history than workers {peers}", self.id))
            } else if waiting_shards.contains(&replica.shard) {
                (ProblemKind::UnhealthyShard, format!("worker {} depends on other replicas", self.id))
            } else {
                return None;
            };
            Some(Alarm::new(kind, format!("Shard {} waits", replica.shard), cause, "run `kenvat status`"))
        })
    }
}
