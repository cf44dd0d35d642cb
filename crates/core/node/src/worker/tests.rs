//! Three workers with state that the kernel cannot decode, or with a nearly full disk. All durations are virtual time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use kenvat_kernel::DiskUse;
use kenvat_kernel::vats::ThreadTimer;
use kenvat_protocol::client::{ClientAddress, ClientResponse};
use kenvat_protocol::cluster::{ClusterMap, NodeDescriptor, NodeRecord, Placement};
use kenvat_protocol::codec::Reader;
use kenvat_protocol::operator::OperatorRequest;
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::state::{Operation, StateError, StateKey, WriteBatch};
use kenvat_protocol::{AccountId, BatchId, Clock, ConnectionId, NodeId, ShardId, Timestamp, WorkerId};
use kenvat_sandbox::{Engine, EngineOptions};
use kenvat_storage::{DiskSpace, SimulatedFileSystem};

use crate::frame::Authority;
use crate::{FrameSink, KernelJob, Worker, WorkerConfig, WorkerOptions};

const SHARD: ShardId = ShardId(1);
/// The first record of the channel journal, which a kernel decodes when it opens.
const JOURNAL_KEY: StateKey = StateKey::new(32, [0; 3]);
const TRUNCATED_VARINT: &[u8] = &[0xff];

#[derive(Default)]
struct PeerFrames(Vec<(WorkerId, Bytes)>, Vec<ClientResponse>);

impl FrameSink for PeerFrames {
    fn send_peer_frame(&mut self, to: WorkerId, frame: &[u8]) {
        self.0.push((to, Bytes::copy_from_slice(frame)));
    }

    fn send_client_frame(&mut self, _: ConnectionId, frame: &[u8]) {
        let mut reader = Reader::new(frame);
        while !reader.is_empty() {
            self.1.push(reader.read_value().unwrap());
        }
    }

    fn close_client(&mut self, _: ConnectionId) {}
}

/// The job in progress of each worker, with the time at which it ends.
type PendingKernelJobs = [Option<(Timestamp, KernelJob)>; 3];

struct Cluster {
    workers: Vec<Worker>,
    disks: [SimulatedFileSystem; 3],
    clock: Clock,
    client_responses: Vec<ClientResponse>,
}

impl Cluster {
    /// Starts three workers, of which the first leads `SHARD`.
    fn start_workers() -> Self {
        Self::start_with_options(&WorkerOptions::default())
    }

    fn start_with_options(options: &WorkerOptions) -> Self {
        let mut cluster = Self::create_with_options(options);
        cluster.run_for_ms(5_000);
        assert!(cluster.workers[0].led_shards.contains_key(&SHARD));
        cluster
    }

    /// Creates three workers with empty disks, whose groups have not formed.
    fn create_workers() -> Self {
        Self::create_with_options(&WorkerOptions::default())
    }

    fn create_with_options(options: &WorkerOptions) -> Self {
        let nodes = Vec::from_iter((1..=3).map(|id| {
            NodeRecord::new(
                NodeId(id),
                NodeDescriptor {
                    address: id.to_string(),
                    machine: id.to_string(),
                    zone: String::new(),
                    worker_count: 1,
                },
            )
        }));
        let ids = Vec::from_iter(nodes.iter().flat_map(NodeRecord::workers));
        let placement = Placement { replicas: ids.clone(), version: 1, ..Placement::default() };
        let map = ClusterMap { version: 1, nodes, placements: vec![placement; 2], ..ClusterMap::default() };
        let (engine, clock) = (Engine::new(EngineOptions::default()), Clock { now: Timestamp::ZERO, unix_time_us: 0 });
        let disks = [0; 3].map(SimulatedFileSystem::new);
        let workers = ids.into_iter().zip(disks.clone()).map(|(id, disk)| {
            let (settings, join_token_hashes) = Default::default();
            let config = WorkerConfig {
                id,
                settings,
                join_token_hashes,
                initial_map: map.clone(),
                seed: [id.node().0 as u8; 32],
                incarnation: id.0.into(),
                options: options.clone(),
            };
            Worker::new(config, Arc::new(disk), engine.clone(), clock).unwrap()
        });
        Self { workers: workers.collect(), disks, clock, client_responses: Vec::new() }
    }

    /// As [`Self::start_workers`], but the leader has failed to open `SHARD`.
    fn start_with_stopped_shard() -> Self {
        let mut cluster = Self::start_workers();
        // The write is uncommitted when the kernel stops, so a retry that does not wait for it would succeed.
        cluster.workers[0].call_kernel(SHARD, |_, _, _| Err(StateError("injected".into())));
        cluster.propose_journal_write(0, Operation::Put(TRUNCATED_VARINT));
        cluster.workers[0].retry_stopped_shards();
        cluster.run_for_ms(5_000);
        cluster
    }

    fn propose_journal_write(&mut self, leader_index: usize, operation: Operation<'_>) {
        let mut batch = WriteBatch::default();
        batch.push(JOURNAL_KEY, operation);
        self.workers[leader_index].replicator.propose(SHARD, BatchId(1), batch.into_bytes());
    }

    fn advance_clock(&mut self) {
        self.clock.now = self.clock.now + Duration::from_millis(1);
        self.clock.unix_time_us += 1_000;
    }

    fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.advance_clock();
            (0..self.workers.len()).for_each(|index| self.run_worker(index));
        }
    }

    fn run_worker(&mut self, index: usize) {
        self.workers[index].advance_with_turns(self.clock);
        self.run_worker_io(index);
    }

    /// Runs all workers but the first, which is unreachable. Each of their kernel jobs takes `job_duration`.
    fn run_slow_survivors(&mut self, job_duration: Duration, duration_ms: u64, jobs: &mut PendingKernelJobs) {
        for _ in 0..duration_ms {
            self.advance_clock();
            for (index, worker) in self.workers.iter_mut().enumerate().skip(1) {
                if let Some((_, job)) = jobs[index].take_if(|(end, _)| *end <= self.clock.now) {
                    worker.handle_kernel_completion(job.run(), self.clock);
                }
                worker.advance(self.clock);
                if let Some(job) = worker.poll_kernel_job() {
                    jobs[index] = Some((self.clock.now + job_duration, job));
                }
            }
            (1..self.workers.len()).for_each(|index| self.run_worker_io(index));
        }
    }

    fn run_worker_io(&mut self, index: usize) {
        let worker = &mut self.workers[index];
        while let Some(job) = worker.poll_disk_job() {
            worker.handle_disk_completion(job.run()).unwrap();
        }
        let (from, mut frames) = (worker.id, PeerFrames::default());
        worker.drain_frames(&mut frames);
        self.client_responses.extend(frames.1);
        for (to, frame) in frames.0 {
            self.workers[to.node().0 as usize - 1].handle_peer_frame(from, frame, self.clock);
        }
    }

    /// Starts a job of the first worker whose slice proposes a batch, and does not run it.
    fn start_kernel_job(&mut self) -> KernelJob {
        let worker = &mut self.workers[0];
        worker.led_shards.get_mut(&SHARD).unwrap().kernel_mut().request_batch();
        worker.advance(self.clock);
        worker.poll_kernel_job().unwrap()
    }

    fn count_alarms(&self) -> Vec<usize> {
        self.workers.iter().map(|worker| worker.get_status().alarms.len()).collect()
    }
}

#[test]
fn undecodable_state_raises_an_alarm_on_each_leader_and_discards_no_replica() {
    let mut cluster = Cluster::start_with_stopped_shard();
    assert_eq!(cluster.count_alarms(), [1, 0, 0]);
    let alarm = &cluster.workers[0].get_status().alarms[0];
    assert!(
        alarm.summary.contains("is stopped and its data is kept") && !alarm.cause.contains("injected"),
        "{alarm:?}"
    );

    cluster.workers[0].begin_shutdown();
    cluster.run_for_ms(5_000);
    assert!(matches!(cluster.count_alarms()[..], [0, 1, 0] | [0, 0, 1]));
    for worker in &mut cluster.workers {
        assert!(worker.led_shards.is_empty());
        assert_eq!(worker.get_status().metrics["replication_repairs_total"], 0);
        assert_eq!(worker.storage.read_state(SHARD, JOURNAL_KEY).unwrap().as_deref(), Some(TRUNCATED_VARINT));
    }
}

#[test]
fn stopped_shard_resumes_once_its_state_is_decodable() {
    let mut cluster = Cluster::start_with_stopped_shard();
    cluster.propose_journal_write(0, Operation::Delete);
    cluster.run_for_ms(5_000);
    assert_eq!(cluster.count_alarms(), [0, 0, 0]);
    assert!(cluster.workers[0].led_shards.contains_key(&SHARD));
}

#[test]
fn deposed_leader_does_not_retry_a_stopped_shard() {
    let mut cluster = Cluster::start_with_stopped_shard();
    cluster.workers[0].options.control.report_interval = Duration::MAX;
    cluster.propose_journal_write(0, Operation::Delete);
    cluster.run_for_ms(100);
    let expected_hint = cluster.workers[0].router.get_leader_hint(SHARD).unwrap();

    // A frame deposes the first worker, and a retry is due before the worker handles the resulting event.
    cluster.workers[0].begin_shutdown();
    let is_deposed = (0..5_000).any(|_| {
        cluster.run_for_ms(1);
        let replicas = cluster.workers[0].replicator.get_status();
        replicas.iter().any(|replica| replica.shard == SHARD && replica.term > expected_hint.term)
    });
    let worker = &mut cluster.workers[0];
    assert!(is_deposed && worker.stopped_shards.contains_key(&SHARD));
    worker.retry_stopped_shards();
    assert!(worker.led_shards.is_empty());
    assert!(worker.router.get_leader_hint(SHARD).is_none_or(|hint| hint == expected_hint || hint.leader != worker.id));
}

#[test]
fn nearly_full_disk_of_a_follower_lowers_the_quotas_of_each_leader() {
    let mut cluster = Cluster::start_workers();
    let list_allowances = |cluster: &mut Cluster| {
        cluster.run_for_ms(5_000);
        let shards = cluster.workers.iter().flat_map(|worker| worker.get_status().shards);
        Vec::from_iter(
            shards.map(|shard| shard.metrics.get("storage_allowance_bytes").map(|bytes| bytes.div_ceil(1 << 20))),
        )
    };
    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 20 << 30, total_bytes: 256 << 30 });
    assert_eq!(list_allowances(&mut cluster), [Some(12 << 10)]);
    assert_eq!(cluster.count_alarms(), [0, 0, 0]);

    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 150 << 20, total_bytes: 800 << 20 });
    assert_eq!(list_allowances(&mut cluster), [Some(50)]);
    assert_eq!(cluster.count_alarms(), [0, 0, 1]);

    cluster.workers[0].begin_shutdown();
    assert_eq!(list_allowances(&mut cluster), [Some(50)]);
    assert!(cluster.workers[0].led_shards.is_empty());

    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 400 << 20, total_bytes: 800 << 20 });
    assert_eq!(list_allowances(&mut cluster), [None]);
    assert_eq!(cluster.count_alarms(), [0, 0, 0]);
}

/// The uses stand for other shards with a replica on the third worker's disk.
#[test]
fn follower_tells_its_leader_which_accounts_have_taken_their_part_of_its_disk() {
    let mut cluster = Cluster::start_workers();
    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 48 << 30, total_bytes: 256 << 30 });
    let (follower, borrowers) = (cluster.workers[2].id, vec![(AccountId(7), 21 << 30), (AccountId(8), 19 << 30)]);
    for shard in [100, 101].map(ShardId) {
        cluster.workers[2].record_disk_use(
            follower,
            shard,
            DiskUse { borrowers: borrowers.clone(), ..DiskUse::default() },
        );
    }
    cluster.run_for_ms(1_000);
    assert_eq!(cluster.workers[0].disk_reports.find_limits(follower).unwrap().exhausted_accounts, [AccountId(7)]);
    assert_eq!(cluster.workers[0].disk_reports.get_spare_bytes(follower), None);
    cluster.run_for_ms(35_000);
    assert_eq!(cluster.workers[0].disk_reports.find_limits(follower), None);
}

#[test]
fn minimum_allowance_falls_with_the_own_use_of_the_reserve_and_not_with_that_of_other_programs() {
    let mut cluster = Cluster::start_workers();
    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 1 << 30, total_bytes: 256 << 30 });
    let follower = cluster.workers[2].id;
    // The last grant is that of one account which has outrun the reports.
    let allowances =
        [(0, 0), (2 << 30, 0), (4 << 30, 0), (4 << 30, 4 << 30)].map(|(granted_bytes, borrowed_grant_bytes)| {
            let disk_use = DiskUse { granted_bytes, borrowed_grant_bytes, ..DiskUse::default() };
            cluster.workers[2].record_disk_use(follower, ShardId(100), disk_use);
            cluster.run_for_ms(1_000);
            cluster.workers[0].get_status().shards[0].metrics["storage_allowance_bytes"] >> 20
        });
    assert_eq!(allowances, [8, 4, 0, 8]);
}

#[test]
fn reservation_beyond_the_size_of_a_disk_raises_an_alarm_and_lowers_no_allowance() {
    let mut cluster = Cluster::start_workers();
    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 200 << 30, total_bytes: 256 << 30 });
    let follower = cluster.workers[2].id;
    let allowances = [100, 101, 102].map(|shard| {
        let disk_use = DiskUse { granted_bytes: 300 << 30, reserved_grant_bytes: 300 << 30, ..DiskUse::default() };
        cluster.workers[2].record_disk_use(follower, ShardId(shard), disk_use);
        cluster.run_for_ms(1_000);
        cluster.workers[0].get_status().shards[0].metrics.get("storage_allowance_bytes").copied()
    });
    assert_eq!(allowances, [None; 3]);
    assert_eq!(cluster.count_alarms(), [0, 0, 1]);
}

#[test]
fn reservation_that_fits_is_set_aside_beside_an_excessive_one() {
    let mut cluster = Cluster::start_workers();
    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 200 << 30, total_bytes: 256 << 30 });
    let (follower, reservations) = (cluster.workers[2].id, vec![(AccountId(7), 300 << 30), (AccountId(8), 65 << 30)]);
    let disk_use =
        DiskUse { granted_bytes: 365 << 30, reserved_grant_bytes: 365 << 30, reservations, ..DiskUse::default() };
    for shard in [100, 101, 102].map(ShardId) {
        cluster.workers[2].record_disk_use(follower, shard, disk_use.clone());
        cluster.run_for_ms(1_000);
    }
    // The pool is empty, and no report has counted as a use of the reserve.
    assert_eq!(cluster.workers[0].get_status().shards[0].metrics["storage_allowance_bytes"] >> 20, 8);
}

#[test]
fn writes_beside_an_excessive_reservation_leave_the_reserve() {
    let mut cluster = Cluster::start_workers();
    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 200 << 20, total_bytes: 256 << 20 });
    let (follower, value) = (cluster.workers[2].id, vec![1; 1 << 20]);
    let disk_use = DiskUse { granted_bytes: 1 << 30, reserved_grant_bytes: 1 << 30, ..DiskUse::default() };
    cluster.workers[2].record_disk_use(follower, ShardId(100), disk_use);
    cluster.run_for_ms(1_000);
    let mut batch = WriteBatch::default();
    (0..20).for_each(|index| batch.put(StateKey::new(kenvat_protocol::tables::VAT_DATA, [1, 1, index]), &value));
    cluster.workers[0].call_kernel(SHARD, |_, _, _| Err(StateError("injected".into())));
    cluster.workers[0].replicator.propose(SHARD, BatchId(1), batch.into_bytes());
    cluster.run_for_ms(3_000);
    assert_eq!(cluster.workers[2].disk_reports.find_limits(follower), None, "a disk with room limits its accounts");
}

#[test]
fn follower_reports_repeated_elections_until_they_end() {
    let mut cluster = Cluster::start_workers();
    for _ in 0..5 {
        let leader_index = cluster.workers.iter().position(|worker| worker.led_shards.contains_key(&SHARD)).unwrap();
        for _ in 0..1_500 {
            cluster.advance_clock();
            (0..3).filter(|&index| index != leader_index).for_each(|index| cluster.run_worker(index));
        }
        cluster.run_for_ms(3_000);
    }
    let alarms = cluster.workers[1].get_status().alarms;
    assert!(alarms.iter().any(|alarm| alarm.summary == "Shard 1 holds elections repeatedly"), "{alarms:?}");
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.count_alarms(), [0, 0, 0]);
}

#[test]
fn every_worker_adopts_a_round_length_that_follows_the_commits() {
    let mut cluster = Cluster::start_workers();
    for (step_us, expected_ms) in [(5_000, 8), (500, 4)] {
        for _ in 0..8_000_000 / step_us {
            cluster.clock.now.0 += step_us;
            cluster.clock.unix_time_us += step_us;
            cluster.workers[0].led_shards.get_mut(&SHARD).unwrap().kernel_mut().request_batch();
            (0..3).for_each(|index| cluster.run_worker(index));
        }
        let rounds = Vec::from_iter(cluster.workers.iter().map(|worker| worker.get_round(cluster.clock.now)));
        assert_eq!(rounds, [rounds[0]; 3]);
        assert_eq!(rounds[0].length, Duration::from_millis(expected_ms));
    }
}

#[test]
fn new_shard_serves_only_once_the_map_shows_that_it_has_formed() {
    let mut cluster = Cluster::create_workers();
    let leader_index = (0..5_000).find_map(|_| {
        cluster.run_for_ms(1);
        cluster.workers.iter().position(|worker| worker.led_shards.contains_key(&SHARD))
    });
    assert!(cluster.workers[leader_index.unwrap()].cluster_map().get_placement(SHARD).unwrap().is_initialized);
}

#[test]
fn stored_declarations_that_leave_one_replica_of_the_control_group_are_withdrawn() {
    let mut cluster = Cluster::start_workers();
    // Version 0.2.0 stored both declarations.
    let worker = &mut cluster.workers[0];
    let map = worker.cluster_map().clone();
    worker.load_membership((map.clone(), [(NodeId(2), 0), (NodeId(3), 0)].into()), map);
    cluster.run_for_ms(10_000);
    assert!(cluster.workers.iter().all(Worker::is_ready));
}

#[test]
fn leader_answers_a_query_of_its_kernel_only_after_a_commit() {
    for has_quorum in [true, false] {
        let mut cluster = Cluster::start_workers();
        let client = ClientAddress { worker: cluster.workers[0].id, connection: ConnectionId(1) };
        let request = OperatorRequest::Payouts { worker: client.worker, shard: SHARD, request: Default::default() };
        cluster.workers[0].clients.register_connection(client.connection);
        cluster.workers[0].execute_operator_request(client, 1, Authority::JoinToken, request);
        for _ in 0..20_000 {
            cluster.advance_clock();
            (0..if has_quorum { 3 } else { 1 }).for_each(|index| cluster.run_worker(index));
        }
        let results = Vec::from_iter(cluster.client_responses.iter().filter_map(|response| match response {
            ClientResponse::Operator { result, .. } => Some(result.is_ok()),
            _ => None,
        }));
        assert_eq!(results, [has_quorum]);
    }
}

#[test]
fn follower_with_a_nearly_full_disk_frees_deleted_values() {
    let mut cluster = Cluster::start_workers();
    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 150 << 20, total_bytes: 800 << 20 });
    let value = vec![1; 1 << 20];
    let table_mib = [(20, Operation::Put(&value)), (5, Operation::Delete)].map(|(key_count, operation)| {
        let mut batch = WriteBatch::default();
        (0..key_count)
            .for_each(|index| batch.push(StateKey::new(kenvat_protocol::tables::VAT_DATA, [1, 1, index]), operation));
        cluster.workers[0].call_kernel(SHARD, |_, _, _| Err(StateError("injected".into())));
        cluster.workers[0].replicator.propose(SHARD, BatchId(1), batch.into_bytes());
        cluster.run_for_ms(3_000);
        cluster.workers[2].get_status().metrics["storage_table_bytes"] >> 20
    });
    assert_eq!(table_mib, [20, 15]);
}

#[test]
fn log_takes_at_most_an_eighth_of_a_small_disk() {
    // No segment is dropped for its age.
    let mut options = WorkerOptions::default();
    options.storage.log_retention = Duration::from_secs(60);
    let mut cluster = Cluster::start_with_options(&options);
    cluster.disks[2].set_reported_space(DiskSpace { available_bytes: 1 << 30, total_bytes: 1 << 30 });
    let (key, value) = (StateKey::new(kenvat_protocol::tables::VAT_DATA, [1, 1, 0]), vec![1; 4 << 20]);
    cluster.workers[0].call_kernel(SHARD, |_, _, _| Err(StateError("injected".into())));
    for _ in 0..40 {
        let mut batch = WriteBatch::default();
        batch.push(key, Operation::Put(&value));
        cluster.workers[0].replicator.propose(SHARD, BatchId(1), batch.into_bytes());
        cluster.run_for_ms(100);
    }
    cluster.run_for_ms(500);
    let log_mib = [1, 2].map(|index| cluster.workers[index].get_status().metrics["log_size_bytes"] >> 20);
    assert!(log_mib[0] >= 160 && (100..=128).contains(&log_mib[1]), "the logs have {log_mib:?} MiB");
}

#[test]
fn batch_commits_during_a_kernel_job_and_its_answer_follows_the_job() {
    let mut cluster = Cluster::start_workers();
    let client = ClientAddress { worker: cluster.workers[0].id, connection: ConnectionId(1) };
    let request = OperatorRequest::Payouts { worker: client.worker, shard: SHARD, request: Default::default() };
    cluster.workers[0].clients.register_connection(client.connection);
    cluster.workers[0].execute_operator_request(client, 1, Authority::JoinToken, request.clone());
    cluster.workers[0].advance_with_turns(cluster.clock);
    let job = cluster.start_kernel_job();
    assert_eq!(cluster.workers[0].replicator.get_uncommitted(SHARD).0, 1);
    cluster.workers[0].execute_operator_request(client, 2, Authority::JoinToken, request);
    cluster.run_for_ms(300);
    assert_eq!(cluster.workers[0].replicator.get_uncommitted(SHARD).0, 0);
    assert!(cluster.client_responses.is_empty());

    cluster.workers[0].handle_kernel_completion(job.run(), cluster.clock);
    cluster.run_for_ms(100);
    let answers = Vec::from_iter(cluster.client_responses.iter().filter_map(|response| match response {
        ClientResponse::Operator { request_id, result } => Some((*request_id, result.is_ok())),
        _ => None,
    }));
    assert_eq!(answers, [(1, true), (2, true)]);
}

#[test]
fn stalled_kernel_job_ends_the_leadership_and_its_late_batch_is_dropped() {
    let mut cluster = Cluster::start_workers();
    let job = cluster.start_kernel_job();
    let (sender, statuses) = std::sync::mpsc::channel();
    cluster.workers[0].request_status(move |_, status| sender.send(status).unwrap());
    cluster.run_for_ms(300);
    assert!(statuses.try_recv().is_err() && cluster.workers[0].led_shards.contains_key(&SHARD));
    cluster.run_for_ms(700);
    assert!(statuses.try_recv().is_ok());
    assert!(cluster.workers[1..].iter().any(|worker| worker.led_shards.contains_key(&SHARD)));

    let count_batches =
        |cluster: &Cluster| cluster.workers[0].get_status().metrics["replication_proposed_batches_total"];
    let expected_count = count_batches(&cluster);
    cluster.workers[0].handle_kernel_completion(job.run(), cluster.clock);
    cluster.run_for_ms(1);
    assert_eq!(count_batches(&cluster), expected_count);
    cluster.run_for_ms(10_000);
    assert!(cluster.workers[0].led_shards.contains_key(&SHARD), "the preferred leader returns");
}

/// Makes the thread of `job` appear to run.
fn set_running_timer(job: &KernelJob) {
    let cpu_time_ms = AtomicU64::new(0);
    let read_cpu_time = Box::new(move || Duration::from_millis(cpu_time_ms.fetch_add(10, Ordering::Relaxed)));
    job.set_thread_timer(Arc::new(ThreadTimer { started_at: Timestamp::ZERO, read_cpu_time }));
}

fn list_alarm_texts(worker: &Worker) -> Vec<String> {
    worker.list_alarms().iter().map(|alarm| format!("{alarm:?}")).collect()
}

#[test]
fn long_kernel_job_whose_thread_runs_keeps_its_leadership_and_its_work() {
    let mut cluster = Cluster::start_workers();
    let job = cluster.start_kernel_job();
    set_running_timer(&job);
    cluster.run_for_ms(5_000);
    assert!(cluster.workers[0].led_shards.contains_key(&SHARD));
    assert!(list_alarm_texts(&cluster.workers[0]).iter().any(|text| text.contains("is stalled")));

    let count_batches =
        |cluster: &Cluster| cluster.workers[0].get_status().metrics["replication_proposed_batches_total"];
    let initial_count = count_batches(&cluster);
    cluster.workers[0].handle_kernel_completion(job.run(), cluster.clock);
    cluster.run_for_ms(1);
    assert!(count_batches(&cluster) > initial_count);
    assert_eq!(list_alarm_texts(&cluster.workers[0]), [""; 0]);
}

/// Makes the leader open `SHARD` again with a clock that advances by 20 ms at each reading. Returns the job that continues it.
fn start_slow_opening(cluster: &mut Cluster) -> KernelJob {
    thread_local! {
        static TIME_US: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
    }
    let worker = &mut cluster.workers[0];
    let term = worker.router.get_leader_hint(SHARD).unwrap().term;
    worker.stop_leading(SHARD);
    worker.options.read_time = Some(|| Timestamp(TIME_US.replace(TIME_US.get() + 20_000)));
    worker.start_leading(SHARD, term);
    worker.options.read_time = None;
    assert!(!worker.led_shards.contains_key(&SHARD), "the worker's own thread has opened the shard");
    worker.advance(cluster.clock);
    worker.poll_kernel_job().unwrap()
}

#[test]
fn slow_opening_continues_in_a_job_while_the_worker_keeps_its_leadership() {
    let mut cluster = Cluster::start_workers();
    let (job, expected_hint) = (start_slow_opening(&mut cluster), cluster.workers[0].router.get_leader_hint(SHARD));
    set_running_timer(&job);
    cluster.run_for_ms(5_000);
    cluster.workers[0].handle_kernel_completion(job.run(), cluster.clock);
    cluster.run_for_ms(1_000);
    assert!(cluster.workers[0].led_shards.contains_key(&SHARD));
    assert_eq!(cluster.workers[0].led_shards[&SHARD].kernel().get_status().shard, SHARD);
    assert_eq!(cluster.workers[0].router.get_leader_hint(SHARD).unwrap().term, expected_hint.unwrap().term);
}

#[test]
fn kernel_that_a_job_has_opened_for_an_ended_leadership_is_dropped() {
    let mut cluster = Cluster::start_workers();
    let job = start_slow_opening(&mut cluster);
    cluster.run_for_ms(1_000);
    assert!(cluster.workers[1..].iter().any(|worker| worker.led_shards.contains_key(&SHARD)));
    cluster.workers[0].handle_kernel_completion(job.run(), cluster.clock);
    assert!(!cluster.workers[0].led_shards.contains_key(&SHARD));
    cluster.run_for_ms(10_000);
    assert!(cluster.workers[0].led_shards.contains_key(&SHARD), "the preferred leader returns");
}

#[test]
fn shard_that_stops_after_each_reopening_keeps_its_alarm() {
    let mut cluster = Cluster::start_workers();
    cluster.workers[0].call_kernel(SHARD, |_, _, _| Err(StateError("injected".into())));
    cluster.run_for_ms(2_000);
    assert!(cluster.workers[0].led_shards.contains_key(&SHARD));
    let texts = list_alarm_texts(&cluster.workers[0]);
    assert!(matches!(&texts[..], [text] if text.contains("Shard 1") && text.contains("injected")), "{texts:?}");
    cluster.run_for_ms(10_000);
    assert_eq!(list_alarm_texts(&cluster.workers[0]), [""; 0]);
}

#[test]
fn two_slow_survivors_stop_exchanging_their_leaderships() {
    let count_elections = |cluster: &Cluster| {
        [1, 2].map(|index| cluster.workers[index].get_status().metrics["replication_elections_won_total"])
    };
    let (mut cluster, mut jobs) = (Cluster::start_workers(), PendingKernelJobs::default());
    let job_duration = Duration::from_millis(700);
    cluster.run_slow_survivors(job_duration, 15_000, &mut jobs);
    let expected_counts = count_elections(&cluster);
    cluster.run_slow_survivors(job_duration, 37_000, &mut jobs);
    assert_eq!(count_elections(&cluster), expected_counts);
    assert!(cluster.workers[1..].iter().any(|worker| worker.led_shards.contains_key(&SHARD)));
}

#[test]
fn stuck_kernel_job_ends_the_leadership_within_a_timeout_that_a_slow_job_extends_temporarily() {
    for (interval_ms, timeout_ms) in [(10_000, 2_000), (31_000, 500)] {
        let mut cluster = Cluster::start_workers();
        let slow_job = cluster.start_kernel_job();
        cluster.run_for_ms(700);
        cluster.workers[0].handle_kernel_completion(slow_job.run(), cluster.clock);
        cluster.run_for_ms(interval_ms);

        let _stuck_job = cluster.start_kernel_job();
        cluster.run_for_ms(timeout_ms - 200);
        assert!(cluster.workers[0].led_shards.contains_key(&SHARD), "interval_ms = {interval_ms}");
        cluster.run_for_ms(500);
        let has_successor = cluster.workers[1..].iter().any(|worker| worker.led_shards.contains_key(&SHARD));
        assert!(has_successor, "interval_ms = {interval_ms}");
    }
}

#[test]
fn kernel_of_an_earlier_leadership_does_not_replace_the_current_one() {
    let mut cluster = Cluster::start_workers();
    let worker = &mut cluster.workers[0];
    worker.kernel_groups.push(super::KernelGroup::new(worker.runtime.fork_runtime()));
    let job = cluster.start_kernel_job();
    let worker = &mut cluster.workers[0];
    let term = worker.router.get_leader_hint(SHARD).unwrap().term;
    worker.stop_leading(SHARD);
    worker.start_leading(SHARD, term);
    assert_eq!(worker.led_shards[&SHARD].group_index, 1);
    worker.handle_kernel_completion(job.run(), cluster.clock);
    assert_eq!(worker.replicator.get_uncommitted(SHARD).0, 0);
    assert_eq!(worker.get_status().shards[0].metrics["batches_total"], 0);
}

/// Between two rounds the event loop does not call `advance`, and a group with leftover work gets its next job at once.
#[test]
fn leadership_that_awaits_a_busy_group_starts_before_its_next_job() {
    let mut cluster = Cluster::start_workers();
    let job = cluster.start_kernel_job();
    let worker = &mut cluster.workers[0];
    let term = worker.router.get_leader_hint(SHARD).unwrap().term;
    worker.stop_leading(SHARD);
    worker.start_leading(SHARD, term);
    assert!(worker.deferred_leaderships.contains_key(&SHARD));
    worker.handle_kernel_completion(job.run(), cluster.clock);
    worker.release_output_early(cluster.clock);
    assert!(worker.led_shards.contains_key(&SHARD));
}

#[test]
fn disk_that_loses_one_copy_after_another_keeps_none_and_counts_as_failing() {
    let mut cluster = Cluster::start_workers();
    for discard_count in 1..=5 {
        let worker = &mut cluster.workers[2];
        worker.replicator.repair_replica(SHARD, cluster.clock.now, &mut worker.storage);
        cluster.run_for_ms(2_000);
        let storage = &cluster.workers[2].storage;
        assert_eq!([storage.is_disk_failing(), !storage.has_kept_files()], [discard_count >= 3; 2]);
    }
}
