//! Membership and placement, as the control group decides them.

use serde::{Deserialize, Serialize};

use crate::archive::ArchiveSettings;
use crate::backup::RestoreSettings;
use crate::eras::{ERA_TOKEN_GENERATION_COUNT, ERA_VERSION_COUNT};
use crate::leadership::LeaderExclusion;
use crate::map_lineage::{MapLineage, MapPosition};
use crate::replica_storage::DiskId;
use crate::versions::ClusterVersions;
use crate::{NodeId, ShardId, TokenHash, WorkerId};

/// What is fixed when a cluster is created. Every node stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// Formation is refused until this many nodes, on at least three machines, have joined.
    pub initial_node_count: u32,
    pub shards_per_worker: u32,
    /// Replaces `shards_per_worker` in a cluster that was created to restore a backup.
    pub restore: Option<RestoreSettings>,
}

/// The administrator token that the cluster accepts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminToken {
    /// Increases by one with each rotation.
    pub generation: u64,
    pub hash: TokenHash,
}

/// How a node describes itself when it joins. A node that joins again with the same `address` keeps its id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    /// `host:port`, for peers and clients.
    pub address: String,
    /// The configured failure domain, or empty. Use [`Self::get_machine`].
    pub machine: String,
    /// The availability zone as [`normalize_zone`] returns it, or empty.
    pub zone: String,
    pub worker_count: u8,
}

/// Two spellings of one name must not count as two zones.
pub fn normalize_zone(name: &str) -> String {
    name.trim().to_lowercase()
}

impl NodeDescriptor {
    pub fn get_host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host.trim_matches(['[', ']']))
    }

    /// Returns the failure domain, which by default is the current host. Replicas of one shard belong on different ones.
    pub fn get_machine(&self) -> &str {
        if self.machine.is_empty() { self.get_host() } else { &self.machine }
    }

    /// Returns whether a node that joins with an empty directory and the descriptor `joining` replaces the one with this.
    pub fn is_replaced_by(&self, joining: &Self) -> bool {
        self.address == joining.address && (joining.machine.is_empty() || joining.machine == self.get_machine())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Active,
    /// Its replicas are moving to other nodes.
    Draining,
    /// Fenced for good.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub id: NodeId,
    pub descriptor: NodeDescriptor,
    pub state: NodeState,
    pub is_cordoned: bool,
    /// Whether the node reads its frames much later than its peers do. Other nodes then relay and lead in its place.
    pub is_slow: bool,
    /// Until this cluster time, in microseconds since the Unix epoch, the node leads nothing and its silence starts no
    /// rebuild. The control group clears it then.
    pub maintenance_end_us: Option<u64>,
    pub resume_permit: ResumePermit,
}

/// Why a process wants its replicas to finish their rejoins without an absent peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ResumeRequest {
    /// Their logs are as the process with `epoch` has left them for good.
    CleanStop { epoch: u64 },
    /// A peer's disk has stalled, and may not store that the peer has met this process.
    UnsyncedPeer,
    /// The operator has vouched for the disk.
    Operator,
}

/// The last process of a node that may have rejoined without a peer. That peer has not met it, so only this record shows
/// that a disk from an earlier stop is outdated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResumePermit {
    process_epoch: u64,
    /// That process may resume from a clean stop of this epoch or a later one. Release 0.4.0 accepts only this one.
    min_stop_epoch: Option<u64>,
}

impl ResumePermit {
    /// Only the first request of a process changes the permit, so that must also cover the later ones.
    pub fn handle_request(&mut self, process_epoch: u64, request: ResumeRequest) {
        let min_stop_epoch = match request {
            ResumeRequest::CleanStop { epoch } => epoch,
            ResumeRequest::UnsyncedPeer | ResumeRequest::Operator => self.process_epoch,
        };
        if process_epoch > self.process_epoch && min_stop_epoch >= self.process_epoch {
            *self = Self { process_epoch, min_stop_epoch: Some(min_stop_epoch) };
        }
    }

    pub fn covers(self, process_epoch: u64, request: ResumeRequest) -> bool {
        match request {
            ResumeRequest::CleanStop { epoch } => {
                self.process_epoch == process_epoch && self.min_stop_epoch.is_some_and(|min_epoch| epoch >= min_epoch)
            }
            ResumeRequest::UnsyncedPeer | ResumeRequest::Operator => self.process_epoch >= process_epoch,
        }
    }
}

impl NodeRecord {
    pub fn new(id: NodeId, descriptor: NodeDescriptor) -> Self {
        Self {
            id,
            descriptor,
            state: NodeState::Active,
            is_cordoned: false,
            is_slow: false,
            maintenance_end_us: None,
            resume_permit: ResumePermit::default(),
        }
    }

    pub fn workers(&self) -> impl Iterator<Item = WorkerId> + use<> {
        let node = self.id;
        (0..self.descriptor.worker_count).map(move |index| WorkerId::new(node, index))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The replicas that the shard should have. The first is the preferred leader.
    pub replicas: Vec<WorkerId>,
    /// Former replicas that may still be members of the Raft group.
    pub outgoing: Vec<WorkerId>,
    /// Whether the shard has had a leader. From then on, empty replicas never form a new group.
    /// Until then `replicas` never changes, so there is only one founding configuration.
    pub is_initialized: bool,
    /// The incarnation that each of `replicas` had reported when the shard was created. No earlier process of that worker
    /// can have been in the group, so this one starts its replica without waiting for its peers. It is empty for the
    /// shards of the formation, and once `is_initialized`.
    ///
    /// The ids of their disks follow the incarnations, which keeps the stored encoding of a placement.
    pub founding_incarnations: Vec<u64>,
    /// Increases with every change of `replicas`, to the version of the map that has the change. Releases up to 0.4.0 add one.
    pub version: u64,
    /// The last `version` that the Raft group is known to have reached.
    pub reached_version: u64,
}

impl Placement {
    pub fn members(&self) -> impl Iterator<Item = WorkerId> {
        self.replicas.iter().chain(&self.outgoing).copied()
    }

    /// `founders` has the incarnation and the disk of each of `replicas`.
    pub fn set_founders(&mut self, founders: &[(u64, DiskId)]) {
        let (incarnations, disks) =
            (founders.iter().map(|founder| founder.0), founders.iter().map(|founder| founder.1));
        self.founding_incarnations = incarnations.chain(disks.map(|disk| disk.0.into())).collect();
    }

    /// Returns the disk that each replica had when the shard was created, as far as [`Self::set_founders`] named them.
    pub fn list_founding_disks(&self) -> impl Iterator<Item = (WorkerId, DiskId)> {
        let disks = self.founding_incarnations.iter().skip(self.replicas.len()).map(|&id| DiskId(id as u32));
        self.replicas.iter().copied().zip(disks)
    }

    pub fn is_founding_incarnation(&self, worker: WorkerId, incarnation: u64) -> bool {
        self.replicas.iter().zip(&self.founding_incarnations).any(|founder| founder == (&worker, &incarnation))
    }
}

/// On a disk it is a [`crate::stored_map::StoredMap`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub version: u64,
    /// Stays the second field in every format version.
    pub formats: ClusterVersions,
    /// Node `n` is at index `n - 1`.
    pub nodes: Vec<NodeRecord>,
    /// Indexed by shard id, starting with the control group.
    pub placements: Vec<Placement>,
    pub admin_token: AdminToken,
    pub archive: Option<ArchiveSettings>,
    /// The zones whose nodes should lead, sorted. If it is empty, all should.
    pub leader_zones: Vec<String>,
    pub lineage: MapLineage,
}

impl ClusterMap {
    pub fn position(&self) -> MapPosition {
        self.lineage.get_position(self.version)
    }

    /// Returns whether the map at `position` is this one, or an earlier version of its history.
    pub fn includes(&self, position: MapPosition) -> bool {
        position.version <= self.version && self.lineage.agrees_with(position)
    }

    /// Returns the reason why the operator does not want `node` to lead.
    pub fn get_leader_exclusion(&self, node: NodeId) -> Option<LeaderExclusion> {
        let record = self.get_node(node)?;
        if record.maintenance_end_us.is_some() {
            Some(LeaderExclusion::Maintenance)
        } else if record.is_cordoned {
            Some(LeaderExclusion::Cordoned)
        } else {
            (!self.is_leader_zone(&record.descriptor.zone)).then_some(LeaderExclusion::OutsideLeaderZones)
        }
    }

    pub fn is_leader_zone(&self, zone: &str) -> bool {
        self.leader_zones.is_empty() || self.leader_zones.iter().any(|leader_zone| leader_zone == zone)
    }

    /// Returns whether the control group exists. Until then the map is only on the founder's disk, so its ids are tentative.
    pub fn is_formed(&self) -> bool {
        !self.placements.is_empty()
    }

    /// Returns the generation of the next administrator token. It follows those of all earlier [eras](crate::eras), since the root shard may
    /// have adopted one that this map has lost.
    pub fn get_next_token_generation(&self) -> u64 {
        (self.admin_token.generation + 1).max(self.version / ERA_VERSION_COUNT * ERA_TOKEN_GENERATION_COUNT)
    }

    pub fn get_node(&self, node: NodeId) -> Option<&NodeRecord> {
        self.nodes.get((node.0 as usize).checked_sub(1)?)
    }

    pub fn get_placement(&self, shard: ShardId) -> Option<&Placement> {
        self.placements.get(shard.0 as usize)
    }

    /// Returns the replicas of `placement` that share their machine with another, as they can after a node has moved.
    pub fn list_colocated_replicas(&self, placement: &Placement) -> Vec<WorkerId> {
        let replicas = placement.replicas.iter().filter_map(|&id| Some((id, &self.get_node(id.node())?.descriptor)));
        // Of two members with one address, one is stopped or has yet to change it, as when nodes exchange their addresses.
        let is_colocated = |(_, own): &(WorkerId, &NodeDescriptor)| {
            replicas.clone().any(|(_, other)| other.get_machine() == own.get_machine() && other.address != own.address)
        };
        replicas.clone().filter(is_colocated).map(|(id, _)| id).collect()
    }

    /// Returns the number of shards that hold vats. Their ids are `1..=shard_count`.
    pub fn shard_count(&self) -> u32 {
        self.placements.len().saturating_sub(1) as u32
    }

    pub fn shards(&self) -> impl Iterator<Item = (ShardId, &Placement)> {
        (0..).map(ShardId).zip(&self.placements)
    }

    /// Returns the nodes that are not removed.
    pub fn members(&self) -> impl Iterator<Item = &NodeRecord> {
        self.nodes.iter().filter(|node| node.state != NodeState::Removed)
    }

    /// Returns the members that should run workers. Until the formation, all but the founder wait for their ids.
    pub fn list_started_members(&self) -> impl Iterator<Item = &NodeRecord> {
        self.members().filter(|node| self.is_formed() || node.id == NodeId::FOUNDER)
    }
}
