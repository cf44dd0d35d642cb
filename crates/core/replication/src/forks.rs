//! Keeps a replica from following a log that contradicts its own. See "Forks" in `docs/internals/replication.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::WorkerId;
use kenvat_protocol::replica_storage::{DiskId, LogPosition};
use rand::Rng;

use crate::context::{Context, WorkerState};
use crate::lineage::Comparison;
use crate::log::ReplicaLog;
use crate::message::{GroupMessage, RaftEnvelope, RaftMessage};

/// The rejoins of both sides find a fork again at every tick. It ends once its peer has been reachable for this long without that.
const FORK_TIMEOUT: Duration = Duration::from_secs(2);

/// The stored form of [`Forks`]. A peer whose evidence is its cluster map has the id of the disk that holds that map. Such a peer
/// reports nothing for a time after each restart, so [`FORK_TIMEOUT`] runs only while it names another disk.
pub type ForkedPeers = BTreeMap<WorkerId, Option<DiskId>>;

/// The peers whose logs contradict this replica's. While there is one, the replica finishes no rejoin, and neither changes
/// nor serves its log. They are stored, so only an operator ends a fork: by replacing one side's directory, or declaring it lost.
#[derive(Default)]
pub struct Forks {
    /// The time until each is forgotten.
    peers: BTreeMap<WorkerId, Duration>,
}

impl Forks {
    pub fn from_log(log: &ReplicaLog) -> Self {
        Self { peers: log.forked_peers().keys().map(|&peer| (peer, FORK_TIMEOUT)).collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    /// Records a fork that this replica has found, and tells `peer`, which may not find it by itself.
    pub fn report_fork(&mut self, peer: WorkerId, peer_last: LogPosition, log: &mut ReplicaLog, context: &mut Context) {
        self.record_fork(peer, peer_last, None, log, context);
        context.send_message(peer, GroupMessage::Fork { last: log.last(), map_disk: None });
    }

    pub fn record_fork(
        &mut self,
        peer: WorkerId,
        peer_last: LogPosition,
        map_disk: Option<DiskId>,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) {
        if self.peers.insert(peer, FORK_TIMEOUT).is_none() {
            let (shard, last) = (context.shard, log.last());
            tracing::error!(%shard, %peer, ?last, ?peer_last, "the replica stops, because a peer has another history");
            context.worker.counters.forks += 1;
        }
        let stored_disk = log.forked_peers().get(&peer).copied();
        // Release 0.4.0 names the disk of its map only in its heartbeats.
        let heartbeat_disk = context.worker.peers.get_disk_id(peer).filter(|_| peer_last == LogPosition::default());
        let disk = map_disk.or(heartbeat_disk).or(stored_disk.flatten());
        if stored_disk != Some(disk) {
            let mut forked_peers = log.forked_peers().clone();
            forked_peers.insert(peer, disk);
            log.save_forked_peers(forked_peers, context);
        }
    }

    pub fn handle_tick(&mut self, log: &mut ReplicaLog, context: &mut Context) {
        let WorkerState { peers, options, .. } = &*context.worker;
        self.peers.retain(|&peer, remaining_duration| {
            let map_disk = log.forked_peers().get(&peer).copied().flatten();
            let may_hold_map = map_disk.is_some_and(|disk| peers.get_disk_id(peer).is_none_or(|id| id == disk));
            *remaining_duration = match peers.is_reachable(peer) && !may_hold_map {
                true => remaining_duration.saturating_sub(options.tick_interval),
                false => FORK_TIMEOUT,
            };
            !remaining_duration.is_zero() && !peers.is_lost(peer)
        });
        if self.peers.len() < log.forked_peers().len() {
            let mut forked_peers = log.forked_peers().clone();
            forked_peers.retain(|peer, _| self.peers.contains_key(peer));
            log.save_forked_peers(forked_peers, context);
        }
    }

    pub fn list_peers(&self) -> Vec<WorkerId> {
        self.peers.keys().copied().collect()
    }
}

/// Admits a vote request or an append only if its sender's log is consistent with this replica's evidence.
///
/// The request's lineage usually shows that. Otherwise the request is held while its sender compares the evidence.
#[derive(Default)]
pub struct RequestFilter {
    /// The sender, term and token of the appends that are admitted.
    consistent_leader: Option<(WorkerId, u64, u64)>,
    /// The latest held request of each peer, after the nonce of its comparison.
    held_requests: BTreeMap<WorkerId, (u64, RaftEnvelope)>,
}

pub enum Verdict {
    Admitted(RaftEnvelope),
    Forked,
}

impl RequestFilter {
    /// Returns `envelope` unless it is held.
    pub fn admit_message(
        &mut self,
        from: WorkerId,
        envelope: RaftEnvelope,
        log: &ReplicaLog,
        context: &mut Context,
    ) -> Option<RaftEnvelope> {
        let RaftEnvelope { token, term, .. } = envelope;
        let can_change_log = term >= log.hard_state().term
            && match envelope.message {
                RaftMessage::Append(_) => self.consistent_leader != Some((from, term, token)),
                RaftMessage::VoteRequest { last, .. } => last >= log.last(),
                _ => false,
            };
        if !can_change_log {
            return Some(envelope);
        }
        let evidence = log.get_evidence(context);
        if envelope.lineage.as_ref().is_some_and(|lineage| evidence.is_continued_by(lineage)) {
            return Some(self.record_admission(from, envelope));
        }
        // A repeated request keeps the nonce, so that a slow answer still counts.
        let repeated = self.held_requests.get(&from).filter(|(_, held)| (held.term, held.token) == (term, token));
        let nonce = repeated.map_or_else(|| context.worker.random.random(), |(nonce, _)| *nonce);
        self.held_requests.insert(from, (nonce, envelope));
        context.send_message(from, GroupMessage::Compare { nonce, term, evidence: Box::new(evidence) });
        None
    }

    /// Returns `None` unless `nonce` is that of a held request.
    pub fn handle_comparison(&mut self, from: WorkerId, nonce: u64, comparison: Comparison) -> Option<Verdict> {
        self.held_requests.get(&from).filter(|(expected_nonce, _)| *expected_nonce == nonce)?;
        let (_, envelope) = self.held_requests.remove(&from)?;
        Some(match (comparison, &envelope.message) {
            (Comparison::Forked, _) | (Comparison::LacksCommitted, RaftMessage::Append(_)) => Verdict::Forked,
            _ => Verdict::Admitted(self.record_admission(from, envelope)),
        })
    }

    fn record_admission(&mut self, from: WorkerId, envelope: RaftEnvelope) -> RaftEnvelope {
        if let RaftMessage::Append(_) = envelope.message {
            self.consistent_leader = Some((from, envelope.term, envelope.token));
        }
        envelope
    }
}
