//! Logs in the format of version 0.3.0, which have no leadership ids, and may have eras and acceptances.

use std::sync::Arc;

use kenvat_protocol::WorkerId;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::eras::ERA_TERM_COUNT;
use kenvat_protocol::replica_storage::{DiskId, LogEntry, LogPosition, ReplicaStorage};
use kenvat_protocol::state::{StateKey, WriteBatch};
use kenvat_protocol::tables::REPLICATION;
use kenvat_replication::membership::Membership;
use kenvat_storage::{Storage, StorageOptions};

use crate::harness::{Cluster, SHARD, encode_batch, get_worker_id};

const ERA: u64 = 1_700_000_000;

/// Writes a log with one value for each of `terms`, and an announcement before the first term of an era.
fn write_old_log(cluster: &mut Cluster, worker: usize, terms: &[u64], has_acceptance: bool) {
    let put_value = |index, value: Vec<u8>| {
        let mut batch = WriteBatch::default();
        batch.put(StateKey::new(REPLICATION, [index, 0, 0]), &value);
        batch.into_bytes()
    };
    let mut entries =
        vec![(1, 1, put_value(0, encode_value(&Membership::from_placement(&cluster.placements[&SHARD]))))];
    for (index, &term) in (0..).zip(terms) {
        if term == ERA * ERA_TERM_COUNT {
            entries.push((term, 2, put_value(2, encode_value(&ERA))));
        }
        entries.push((term, 0, encode_batch(index, term, 10)));
    }
    let entries = (1..).zip(entries).map(|(index, (term, kind, data))| LogEntry {
        position: LogPosition { term, index },
        kind,
        data,
    });
    let (entries, term) = (Vec::from_iter(entries), terms[terms.len() - 1]);
    let acceptance = has_acceptance.then(|| (term, get_worker_id(0), 2u64, vec![(get_worker_id(0), 7u64)]));

    let disk = Arc::new(cluster.machines[worker].disk.clone());
    let mut storage = Storage::open(disk, StorageOptions::for_simulation()).unwrap();
    storage.assign_disk_id(DiskId(worker as u32)).unwrap();
    storage.append_entries(SHARD, &entries);
    storage.save_metadata(SHARD, encode_value(&(term, None::<WorkerId>, true, 0u64, acceptance)).into());
    while let Some(job) = storage.poll_job() {
        storage.handle_completion(job.run()).unwrap();
    }
}

#[test]
fn logs_with_an_era_and_an_acceptance_continue_and_one_that_has_missed_the_era_is_replaced() {
    let mut cluster = Cluster::new(1, 3, 1);
    cluster.placements.get_mut(&SHARD).unwrap().is_initialized = true;
    let expected_values = [2, ERA * ERA_TERM_COUNT, ERA * ERA_TERM_COUNT + 1];
    write_old_log(&mut cluster, 0, &expected_values, false);
    write_old_log(&mut cluster, 1, &expected_values[..2], true);
    write_old_log(&mut cluster, 2, &[2, 3, 3, 3, 3, 3], false);
    cluster.start_all();
    cluster.assert_recovery();
    assert!(cluster.read_values(2).starts_with(&expected_values));
    assert_eq!(["replication_repairs_total", "replication_forks_total"].map(|name| cluster.sum_metric(name)), [1, 0]);
    let storage = &cluster.get_process(2).storage;
    assert!(storage.has_kept_files());
    assert_eq!(storage.alarms(), [""; 0]);
    cluster.repair_replica(2, SHARD);
    assert_eq!(cluster.get_process(2).storage.alarms().len(), 1, "a later fault of the disk is reported");
}
