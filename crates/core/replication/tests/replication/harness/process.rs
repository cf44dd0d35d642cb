//! One running worker: a replicator, its storage and the workload.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::replica_storage::{DiskId, ReplicaStorage};
use kenvat_protocol::{BatchId, ShardId, Timestamp, WorkerId};
use kenvat_replication::{Event, ReplicationOptions, Replicator, Transport};
use kenvat_storage::{DiskJob, DiskQueue, SimulatedFileSystem, Storage, StorageOptions};

use super::history::{History, encode_batch, read_values};
use super::network::{Input, Network};

const MAX_UNCOMMITTED_BATCH_COUNT: usize = 4;

/// What all processes share.
pub struct Environment {
    pub now: Timestamp,
    pub network: Network,
    pub histories: BTreeMap<ShardId, History>,
    /// How often each leader proposes, if at all.
    pub proposal_interval: Option<Duration>,
    pub batch_bytes: usize,
    pub confirms_successors: bool,
}

pub struct Process {
    id: WorkerId,
    pub replicator: Replicator,
    pub storage: Storage,
    pub leaderships: BTreeMap<ShardId, Leadership>,
    /// The jobs of the log queue and of the background queue, with their completion times.
    disk_queues: [VecDeque<(Timestamp, DiskJob)>; DiskQueue::ALL.len()],
    next_proposal_time: Timestamp,
    next_storage_tick: Timestamp,
}

pub struct Leadership {
    pub term: u64,
    initial_value_count: u64,
    proposed_count: u64,
    committed_count: u64,
}

struct Link<'a> {
    from: WorkerId,
    environment: &'a mut Environment,
}

impl Transport for Link<'_> {
    fn send_message(&mut self, to: WorkerId, parts: &[&[u8]]) {
        self.environment.network.send_message(self.from, to, parts.concat().into(), self.environment.now);
    }
}

impl Process {
    pub fn start(
        id: WorkerId,
        incarnation: u64,
        disk: &SimulatedFileSystem,
        options: ReplicationOptions,
        now: Timestamp,
    ) -> Self {
        let mut storage = Storage::open(Arc::new(disk.clone()), StorageOptions::for_simulation()).unwrap();
        storage.assign_disk_id(DiskId((incarnation >> 32) as u32)).unwrap();
        let record = storage.worker_record().map(|record| decode_value(&record).unwrap()).unwrap_or_default();
        Self {
            id,
            replicator: Replicator::new(id, incarnation, record, options, now),
            storage,
            leaderships: BTreeMap::new(),
            disk_queues: Default::default(),
            next_proposal_time: now,
            next_storage_tick: now,
        }
    }

    pub fn set_placements(&mut self, placements: &BTreeMap<ShardId, Placement>, now: Timestamp) {
        let mut local_shards = self.storage.list_replicas();
        local_shards.extend(self.replicator.get_status().iter().map(|status| status.shard));
        for (&shard, placement) in placements {
            if placement.members().any(|member| member == self.id) || local_shards.contains(&shard) {
                self.replicator.set_placement(shard, placement, now, &mut self.storage);
            }
        }
    }

    pub fn get_next_deadline(&self, environment: &Environment) -> Timestamp {
        let completions = self.disk_queues.iter().filter_map(|queue| Some(queue.front()?.0));
        let deadlines = completions.chain(environment.proposal_interval.map(|_| self.next_proposal_time));
        deadlines
            .fold(self.replicator.next_deadline(), Timestamp::min)
            .min(environment.network.get_next_arrival(self.id))
    }

    pub fn run_iteration(&mut self, sync_duration: Duration, environment: &mut Environment) {
        let now = environment.now;
        while let Some((from, input)) = environment.network.poll_input(self.id, now) {
            match input {
                Input::Message(message) => self.replicator.handle_message(from, message, now, &mut self.storage),
                Input::LinkOpened => self.replicator.handle_link_opened(from),
                Input::LinkClosed => self.replicator.handle_link_closed(from),
            }
        }
        for queue in &mut self.disk_queues {
            while let Some((_, job)) = queue.pop_front_if(|(completion_time, _)| *completion_time <= now) {
                self.storage.handle_completion(job.run()).unwrap();
            }
        }
        if self.next_storage_tick <= now {
            self.next_storage_tick = now + Duration::from_millis(100);
            self.storage.handle_tick(now);
        }
        while let Some(shard) = self.storage.poll_damaged_replica() {
            self.replicator.repair_replica(shard, now, &mut self.storage);
        }
        self.advance_replicator(environment);
        if let Some(interval) = environment.proposal_interval.filter(|_| self.next_proposal_time <= now) {
            self.next_proposal_time = now + interval;
            self.propose_batches(environment);
        }
        while let Some(job) = self.storage.poll_job() {
            let queue = &mut self.disk_queues[job.queue() as usize];
            queue.push_back((queue.back().map_or(now, |(completion_time, _)| *completion_time) + sync_duration, job));
        }
    }

    pub fn propose_batch(&mut self, shard: ShardId, batch: BatchId, data: Bytes) {
        self.leaderships.get_mut(&shard).expect("the worker leads the shard").proposed_count = batch.0;
        self.replicator.propose(shard, batch, data);
    }

    fn propose_batches(&mut self, environment: &mut Environment) {
        for (&shard, leadership) in &mut self.leaderships {
            if self.replicator.get_uncommitted(shard).0 < MAX_UNCOMMITTED_BATCH_COUNT {
                let index = leadership.initial_value_count + leadership.proposed_count;
                leadership.proposed_count += 1;
                let data = encode_batch(index, leadership.term, environment.batch_bytes);
                self.replicator.propose(shard, BatchId(leadership.proposed_count), data);
            }
        }
        self.advance_replicator(environment);
    }

    fn advance_replicator(&mut self, environment: &mut Environment) {
        let now = environment.now;
        self.replicator.advance(now, &mut self.storage, &mut Link { from: self.id, environment });
        assert_eq!(self.replicator.fencing_error(), None, "worker {} has only one process", self.id);
        if self.replicator.is_fencing_record_changed() {
            let write = self.storage.save_worker_record(encode_value(&self.replicator.create_fencing_record()).into());
            self.replicator.handle_fencing_record_write(write);
        }
        while let Some(event) = self.replicator.poll_event() {
            match event {
                Event::BecameLeader { shard, term } => self.start_leadership(shard, term, environment),
                Event::LostLeadership { shard } => _ = self.leaderships.remove(&shard),
                Event::Committed { shard, batch } => {
                    let leadership = self.leaderships.get_mut(&shard).expect("only a leader commits");
                    assert!((leadership.committed_count + 1..=leadership.proposed_count).contains(&batch.0));
                    let history = environment.histories.entry(shard).or_default();
                    for offset in std::mem::replace(&mut leadership.committed_count, batch.0)..batch.0 {
                        history.record_commit(leadership.initial_value_count + offset, leadership.term, now);
                    }
                }
                Event::UnwitnessedRejoin { .. } => {}
                Event::SuccessorChosen { .. } if !environment.confirms_successors => {}
                Event::SuccessorChosen { shard, successor } => self.replicator.confirm_successor(shard, successor),
                Event::LeaderChanged { shard, leader, term } => {
                    environment.histories.entry(shard).or_default().record_leader(term, leader);
                }
            }
        }
    }

    fn start_leadership(&mut self, shard: ShardId, term: u64, environment: &mut Environment) {
        let Ok(values) = read_values(&mut self.storage.state_reader(shard)) else {
            return self.replicator.repair_replica(shard, environment.now, &mut self.storage);
        };
        environment.histories[&shard].check_values(&values, term);
        let leadership =
            Leadership { term, initial_value_count: values.len() as u64, proposed_count: 0, committed_count: 0 };
        assert!(self.leaderships.insert(shard, leadership).is_none(), "shard {shard} was already led");
    }
}
