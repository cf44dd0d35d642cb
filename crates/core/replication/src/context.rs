//! What the replicas of one worker share.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kenvat_protocol::cluster::ResumePermit;
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::topology::Topology;
use kenvat_protocol::{ShardId, Timestamp, WorkerId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::budget::CatchUpBudget;
use crate::disk::DiskMonitor;
use crate::fencing::{Fencing, FencingRecord};
use crate::message::{GroupMessage, LeaderEligibility, Message};
use crate::peers::Peers;
use crate::{Event, ReplicationOptions};

const PREFETCH_POLL_INTERVAL_US: u64 = 2_000;

pub struct WorkerState {
    pub id: WorkerId,
    pub options: ReplicationOptions,
    pub eligibility: LeaderEligibility,
    /// Whether it is shutting down or its kernels have stalled. Any successor is then better, which is not so for a stalled disk.
    pub is_stopping: bool,
    /// Whether the operator wants its node to lead nothing.
    pub is_excluded: bool,
    pub peers: Peers,
    pub topology: Topology,
    pub fencing: Fencing,
    /// That of this node in the cluster map.
    pub resume_permit: ResumePermit,
    pub disk: DiskMonitor,
    pub budget: CatchUpBudget,
    pub random: ChaCha8Rng,
    /// A timer only advances its replica, so one that is no longer needed may stay.
    pub timers: BinaryHeap<Reverse<(Timestamp, ShardId)>>,
    /// The shards that need a snapshot. The first `max_download_count` are receiving one.
    pub download_queue: VecDeque<ShardId>,
    /// At most one hand-over to a preferred replica starts per tick.
    pub has_started_handover: bool,
    pub outbox: Vec<(WorkerId, Message)>,
    pub events: VecDeque<Event>,
    pub counters: Counters,
}

impl WorkerState {
    pub fn new(id: WorkerId, incarnation: u64, record: FencingRecord, options: ReplicationOptions) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(incarnation);
        random.set_stream(id.0.into());
        Self {
            id,
            eligibility: LeaderEligibility::Healthy,
            is_stopping: false,
            is_excluded: false,
            peers: Peers::new(options.election_timeout),
            topology: Topology::default(),
            fencing: Fencing::new(id, incarnation, record),
            resume_permit: ResumePermit::default(),
            disk: DiskMonitor::default(),
            budget: CatchUpBudget::new(options.catch_up_bytes_per_s),
            random,
            timers: BinaryHeap::new(),
            download_queue: VecDeque::new(),
            has_started_handover: false,
            outbox: Vec::new(),
            events: VecDeque::new(),
            counters: Counters::default(),
            options,
        }
    }

    pub fn list_active_downloads(&self) -> impl Iterator<Item = ShardId> {
        self.download_queue.iter().copied().take(self.options.max_download_count)
    }
}

/// The environment of one call into the replica of `shard`.
pub struct Context<'a> {
    pub shard: ShardId,
    pub now: Timestamp,
    pub storage: &'a mut dyn ReplicaStorage,
    pub worker: &'a mut WorkerState,
}

impl Context<'_> {
    pub fn send_message(&mut self, to: WorkerId, message: GroupMessage) {
        self.worker.outbox.push((to, Message::Group(self.shard, message)));
    }

    pub fn emit_event(&mut self, event: Event) {
        self.worker.events.push_back(event);
    }

    /// Advances the replica again at `deadline`.
    pub fn set_timer(&mut self, deadline: Timestamp) {
        self.worker.timers.push(Reverse((deadline, self.shard)));
    }

    /// Returns whether the replica may send a catch-up message. If not, it is advanced again once it may.
    pub fn request_catch_up(&mut self) -> bool {
        self.worker.budget.is_exempt(self.shard) || self.worker.budget.request_send(self.shard, self.now)
    }

    /// Returns the last index through `last_index` that can be read after `previous_index` without waiting for the disk.
    /// If that is `previous_index`, the replica is advanced again soon.
    pub fn prefetch_entries(&mut self, previous_index: u64, last_index: u64) -> u64 {
        let ready_index = self.storage.prefetch_entries(self.shard, previous_index + 1..last_index + 1) - 1;
        if ready_index == previous_index {
            // Rounding merges the timers of successive calls.
            self.set_timer(Timestamp((self.now.0 + 1).next_multiple_of(PREFETCH_POLL_INTERVAL_US)));
        }
        ready_index
    }

    pub fn charge_catch_up(&mut self, size_bytes: usize) {
        if !self.worker.budget.is_exempt(self.shard) {
            self.worker.budget.charge_bytes(size_bytes, self.now);
        }
        self.worker.counters.catch_up_bytes += size_bytes as u64;
    }
}

macro_rules! define_counters {
    ($($name:ident: $metric:ident,)*) => {
        #[derive(Default)]
        pub struct Counters {
            $(pub $name: u64,)*
        }

        impl Counters {
            pub fn collect_metrics(&self, metrics: &mut Metrics) {
                $(metrics.add(Metric::$metric, self.$name);)*
            }
        }
    };
}

define_counters! {
    proposed_batches: ReplicationProposedBatchesTotal,
    proposed_bytes: ReplicationProposedBytesTotal,
    applied_entries: ReplicationAppliedEntriesTotal,
    sent_messages: ReplicationSentMessagesTotal,
    sent_bytes: ReplicationSentBytesTotal,
    malformed_messages: ReplicationMalformedMessagesTotal,
    catch_up_bytes: ReplicationCatchUpBytesTotal,
    campaigns: ReplicationCampaignsTotal,
    elections_won: ReplicationElectionsWonTotal,
    handovers: ReplicationHandoversTotal,
    membership_changes: ReplicationMembershipChangesTotal,
    demotions: ReplicationDemotionsTotal,
    rejoins: ReplicationRejoinsTotal,
    repairs: ReplicationRepairsTotal,
    forks: ReplicationForksTotal,
    takeovers: ReplicationTakeoversTotal,
    installed_snapshots: ReplicationInstalledSnapshotsTotal,
}
