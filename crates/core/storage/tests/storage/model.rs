//! Compares storage with a model under random operations, job orders and crashes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use bytes::Bytes;
use kenvat_protocol::ShardId;
use kenvat_protocol::defect::{Defect, inject_defect};
use kenvat_protocol::patch::{self, BLOCK_BYTES, PAGE_BYTES};
use kenvat_protocol::replica_storage::{LogEntry, LogPosition, ReplicaStorage, SnapshotId, WriteSequence};
use kenvat_protocol::state::{MemoryState, StateKey, StateReader, WriteBatch};
use kenvat_storage::{DiskJob, StorageError};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{ALL_KEYS, Harness, get_metric, open_storage, read_range};

const SHARD_COUNT: u32 = 3;
const PATCH_TABLE: u8 = 2;
const PATCHED_BLOCK_COUNT: u16 = 4;

#[derive(Clone, Default)]
struct ModelReplica {
    metadata: Bytes,
    base: LogPosition,
    base_state: Rc<MemoryState>,
    entries: Vec<LogEntry>,
}

impl ModelReplica {
    fn get_last_position(&self) -> LogPosition {
        self.entries.last().map_or(self.base, |entry| entry.position)
    }

    fn get_entries_after(&self, index: u64) -> &[LogEntry] {
        &self.entries[(index - self.base.index) as usize..]
    }

    fn compute_state(&self, applied_index: u64) -> MemoryState {
        let mut state = MemoryState::clone(&self.base_state);
        for entry in &self.entries[..(applied_index - self.base.index) as usize] {
            state.apply_batch(&entry.data).unwrap();
        }
        state
    }
}

#[derive(Clone, Default)]
struct Model {
    worker_record: Option<Bytes>,
    replicas: [Rc<ModelReplica>; SHARD_COUNT as usize],
}

/// A snapshot of one shard that is being installed as another.
struct Transfer {
    /// `None` once the install is finishing.
    snapshot: Option<SnapshotId>,
    target: ShardId,
    position: LogPosition,
    state: Rc<MemoryState>,
}

struct Run {
    harness: Harness,
    random: ChaCha8Rng,
    model: Model,
    /// The model after each write, from the last durable one. A crash may recover any of them.
    history: Vec<(WriteSequence, Model)>,
    jobs: Vec<DiskJob>,
    transfer: Option<Transfer>,
    /// Every append and install gets a new term, so that the last position identifies a log.
    last_term: u64,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (harness, random) = (Harness::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let history = vec![Default::default()];
        Self { harness, random, model: Model::default(), history, jobs: Vec::new(), transfer: None, last_term: 0 }
    }

    fn run_steps(&mut self, step_count: usize) -> Result<(), StorageError> {
        (0..step_count).try_for_each(|_| self.run_step())
    }

    fn run_step(&mut self) -> Result<(), StorageError> {
        let shard = ShardId(self.random.random_range(0..SHARD_COUNT).min(self.random.random_range(0..SHARD_COUNT)));
        let is_target = self.transfer.as_ref().is_some_and(|transfer| transfer.target == shard);
        match self.random.random_range(0..1000) {
            0..400 => self.run_job()?,
            400..440 => self.harness.advance_time(),
            440..470 => self.check_random_read(shard),
            470..530 => self.advance_transfer(),
            530..534 => self.start_transfer(shard),
            534..540 => {
                self.model.worker_record = Some(self.create_bytes(6000));
                let sequence = self.harness.storage.save_worker_record(self.model.worker_record.clone().unwrap());
                self.history.push((sequence, self.model.clone()));
            }
            540..560 => {
                let metadata = self.create_bytes(40);
                let sequence = self.harness.storage.save_metadata(shard, metadata.clone());
                self.update_replica(shard, sequence, |replica| replica.metadata = metadata);
            }
            _ if is_target => {}
            560 => {
                let sequence = self.harness.storage.remove_replica(shard);
                self.update_replica(shard, sequence, |replica| *replica = ModelReplica::default());
            }
            561..780 => self.append_entry(shard),
            _ => self.apply_entries(shard),
        }
        Ok(())
    }

    fn update_replica(&mut self, shard: ShardId, sequence: WriteSequence, update: impl FnOnce(&mut ModelReplica)) {
        update(Rc::make_mut(&mut self.model.replicas[shard.0 as usize]));
        self.history.push((sequence, self.model.clone()));
    }

    fn run_job(&mut self) -> Result<(), StorageError> {
        let storage = &mut self.harness.storage;
        self.jobs.extend(std::iter::from_fn(|| storage.poll_job()));
        if !self.jobs.is_empty() {
            storage.handle_completion(self.jobs.swap_remove(self.random.random_range(0..self.jobs.len())).run())?;
        }
        let durable_count = self.history.partition_point(|(sequence, _)| *sequence <= storage.get_durable_sequence());
        self.history.drain(..durable_count - 1);
        if let Some(transfer) =
            self.transfer.take_if(|transfer| storage.get_replica(transfer.target).applied == transfer.position)
        {
            assert!(storage.is_install_pending(transfer.target), "the install is not durable yet");
            let sequence = storage.append_entries(transfer.target, &[]);
            self.update_replica(transfer.target, sequence, |replica| {
                (replica.base, replica.base_state, replica.entries) = (transfer.position, transfer.state, Vec::new());
            });
        }
        Ok(())
    }

    fn create_bytes(&mut self, max_length: usize) -> Bytes {
        let mut bytes = vec![0; self.random.random_range(0..=max_length)];
        self.random.fill(bytes.as_mut_slice());
        bytes.into()
    }

    fn create_key(&mut self) -> StateKey {
        let parts = [6, 8, 2].map(|limit| self.random.random_range(0..limit));
        StateKey::new(self.random.random_range(1..4), parts)
    }

    fn create_batch(&mut self) -> Bytes {
        let mut batch = WriteBatch::default();
        for _ in 0..self.random.random_range(0..16) {
            let key = self.create_key();
            match self.random.random_range(0..40) {
                0..10 => batch.delete(key),
                choice if key.table == PATCH_TABLE => {
                    let mut value = Vec::new();
                    let block_index = self.random.random_range(0..PATCHED_BLOCK_COUNT);
                    patch::write_record(&mut value, block_index, self.random.random(), &self.random.random());
                    if choice == 10 { batch.put(key, &value) } else { batch.patch(key, &value) }
                }
                choice => batch.put(key, &self.create_bytes(if choice == 10 { 10_000 } else { 500 })),
            }
        }
        batch.into_bytes()
    }

    fn append_entry(&mut self, shard: ShardId) {
        let stored = self.harness.storage.get_replica(shard);
        let min_index = if self.random.random_ratio(1, 8) { stored.applied.index } else { stored.last.index };
        self.last_term += 1;
        let index = self.random.random_range(min_index..=stored.last.index) + 1;
        let position = LogPosition { term: self.last_term, index };
        let entry = LogEntry { position, kind: self.random.random(), data: self.create_batch() };
        let sequence = self.harness.storage.append_entries(shard, std::slice::from_ref(&entry));
        self.update_replica(shard, sequence, |replica| {
            replica.entries.truncate((index - replica.base.index - 1) as usize);
            replica.entries.push(entry);
        });
    }

    fn apply_entries(&mut self, shard: ShardId) {
        let applied_index = self.harness.storage.get_replica(shard).applied.index;
        let entries = self.model.replicas[shard.0 as usize].get_entries_after(applied_index);
        for entry in entries.iter().take(self.random.random_range(1..4)) {
            self.harness.storage.apply_entry(shard, entry.position, entry.data.clone());
        }
    }

    fn start_transfer(&mut self, source: ShardId) {
        if self.transfer.is_some() {
            return;
        }
        let (snapshot, position) = self.harness.storage.open_snapshot(source).unwrap();
        let state = Rc::new(self.model.replicas[source.0 as usize].compute_state(position.index));
        let target = ShardId(self.random.random_range(0..SHARD_COUNT));
        self.harness.storage.begin_install(target);
        self.last_term += 1;
        let position = LogPosition { term: self.last_term, index: position.index };
        self.transfer = Some(Transfer { snapshot: Some(snapshot), target, position, state });
    }

    fn advance_transfer(&mut self) {
        let Some(transfer) = &mut self.transfer else { return };
        let (Some(snapshot), storage) = (transfer.snapshot, &mut self.harness.storage) else { return };
        match storage.read_snapshot_chunk(snapshot, self.random.random_range(1..60_000)).unwrap() {
            Some(chunk) => storage.write_install_chunk(transfer.target, chunk).unwrap(),
            None => {
                storage.close_snapshot(snapshot);
                storage.finish_install(transfer.target, transfer.position);
                transfer.snapshot = None;
            }
        }
    }

    fn check_random_read(&mut self, shard: ShardId) {
        let key = self.create_key();
        let range = match self.random.random_range(0..5) {
            4 => key..=self.create_key().max(key),
            prefix_length => StateKey::get_prefix_range(key.table, &key.parts[..prefix_length]),
        };
        self.check_replica(shard, range);
    }

    fn check_replica(&mut self, shard: ShardId, range: RangeInclusive<StateKey>) {
        let (storage, expected) = (&mut self.harness.storage, &self.model.replicas[shard.0 as usize]);
        let stored = storage.get_replica(shard);
        assert!(stored.compacted.index <= stored.applied.index, "{stored:?}");
        assert_eq!(stored.last, expected.get_last_position());
        let mut expected_entries = expected.get_entries_after(stored.compacted.index);
        let compacted_entries = &expected.entries[..expected.entries.len() - expected_entries.len()];
        assert_eq!(stored.compacted, compacted_entries.last().map_or(expected.base, |entry| entry.position));
        while let Some(first) = expected_entries.first() {
            let entries = storage.read_entries(shard, first.position.index..stored.last.index + 1, 20_000).unwrap();
            assert!(!entries.is_empty() && entries == expected_entries.split_off(..entries.len()).unwrap());
        }
        let expected_values = read_normalized(&mut expected.compute_state(stored.applied.index), range.clone());
        assert!(read_normalized(&mut storage.state_reader(shard), range.clone()) == expected_values, "{range:?}");
    }

    /// Restarts, with further crashes during recovery, and requires a state at or after the last durable write.
    fn restart_and_check(&mut self) {
        (self.jobs, self.transfer) = (Vec::new(), None);
        let file_system = &self.harness.file_system;
        file_system.set_full(false);
        self.harness.storage = loop {
            if self.random.random_ratio(2, 3) {
                file_system.lose_power();
            }
            file_system.set_crash_point(self.random.random::<bool>().then(|| self.random.random_range(0..6)));
            match open_storage(file_system) {
                Ok(storage) => break storage,
                Err(error) => assert!(error.to_string().contains("simulated"), "{error}"),
            }
        };
        file_system.set_crash_point(None);
        let storage = &self.harness.storage;
        assert_eq!(storage.alarms(), [""; 0], "a crash is not damage");
        let is_recovered = |model: &Model| {
            model.worker_record == storage.worker_record()
                && (0..).zip(&model.replicas).all(|(shard, replica)| {
                    let stored = storage.get_replica(ShardId(shard));
                    (&stored.metadata, stored.last) == (&replica.metadata, replica.get_last_position())
                })
        };
        self.model =
            self.history.drain(..).map(|(_, model)| model).rfind(is_recovered).expect("a durable write is lost");
        self.history.push((storage.get_durable_sequence(), self.model.clone()));
        (0..SHARD_COUNT).for_each(|shard| self.check_replica(ShardId(shard), ALL_KEYS));
    }
}

/// Reads `range` with each patch replaced by its effect, because equivalent patches may be encoded differently.
fn read_normalized(reader: &mut dyn StateReader, range: RangeInclusive<StateKey>) -> BTreeMap<StateKey, Vec<u8>> {
    let mut values = read_range(reader, range).unwrap();
    let (mut page, length) = ([0; PAGE_BYTES], usize::from(PATCHED_BLOCK_COUNT) * BLOCK_BYTES);
    for (_, value) in values.iter_mut().filter(|(key, _)| key.table == PATCH_TABLE) {
        page[..length].fill(0xa5);
        patch::apply_patch(value, &mut page, |_, _| {}).unwrap();
        *value = page[..length].to_vec();
    }
    values
}

#[test]
fn recovers_from_a_crash_at_every_disk_operation() {
    for crash_point in 0.. {
        let mut run = Run::new(1);
        run.harness.file_system.set_crash_point(Some(crash_point));
        if run.run_steps(2000).is_ok() {
            for name in [
                "storage_flushes_total",
                "storage_merges_total",
                "storage_installs_total",
                "storage_recycled_tables_total",
            ] {
                assert!(get_metric(&run.harness.storage, name) > 0, "the workload does not cover {name}");
            }
            assert!(get_metric(&run.harness.storage, "log_disk_bytes_total") > 1 << 20, "no segment was recycled");
            return;
        }
        run.random = ChaCha8Rng::seed_from_u64(crash_point);
        run.restart_and_check();
        run.run_steps(40).unwrap();
        run.restart_and_check();
    }
}

fn run_random_faults(seed: u64) {
    println!("seed {seed}");
    let mut run = Run::new(seed);
    for _ in 0..40 {
        let file_system = &run.harness.file_system;
        file_system.set_full(run.random.random_ratio(1, 5));
        match run.random.random_range(0..4) {
            0 => file_system.fail_next_sync(),
            1 => file_system.set_crash_point(Some(run.random.random_range(0..60))),
            _ => {}
        }
        if let Err(error) = run.run_steps(200) {
            assert!(error.to_string().contains("simulated"), "{error}");
            run.restart_and_check();
        }
        assert_eq!(get_metric(&run.harness.storage, "storage_damage_reports_total"), 0);
    }
}

#[test]
fn matches_the_model_through_crashes_failed_syncs_and_a_full_disk() {
    (0..60).for_each(run_random_faults);
}

#[test]
fn detects_a_skipped_sync() {
    inject_defect(Some(Defect::SkippedSync));
    assert!(std::panic::catch_unwind(|| run_random_faults(0)).is_err());
}
