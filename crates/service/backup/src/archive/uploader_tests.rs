//! One shard's uploader in virtual time, with a store that loses, damages or ignores objects.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::FutureExt;
use kenvat_protocol::ShardId;
use kenvat_protocol::archive::{
    ArchiveAssignment, ArchiveProgress, ArchiveSettings, CutStamp, LogRead, ShardLogs, UploaderRole,
};
use kenvat_protocol::replica_storage::SnapshotId;
use kenvat_protocol::state::{StateError, StateKey, WriteBatch};

use super::{Archive, ArchiveSource, UploadLimits, run_uploader};
use crate::store::WriteMode;
use crate::{BackupStore, Progress};

const ARCHIVE_ID: u64 = 1;

/// The log of the root shard, whose entry `n` begins the cut `n` at second `n`.
struct Logs {
    time_s: u64,
    unread_chunk: Option<Bytes>,
    reports: Vec<ArchiveProgress>,
}

fn create_stamp(cut: u64) -> CutStamp {
    CutStamp { cut, unix_time_us: cut * 1_000_000, shard_count: 1 }
}

impl ShardLogs for Logs {
    fn get_archive_assignment(&self) -> Option<ArchiveAssignment> {
        let location = String::new();
        let settings = ArchiveSettings {
            id: ARCHIVE_ID,
            version: 0,
            location,
            interval_s: 1,
            retention_s: 9999,
            is_running: true,
        };
        let (led_shards, copied_shards) = (vec![ShardId::ROOT], Vec::new());
        Some(ArchiveAssignment { settings, led_shards, copied_shards, admin_token_generation: 0 })
    }

    fn read_committed_batches(&mut self, _: ShardId, _: UploaderRole, first_index: Option<u64>) -> LogRead {
        let first_index = first_index.unwrap_or(self.time_s + 1);
        let batches = (first_index..=self.time_s).map(|cut| create_stamp(cut).prepend_to_batch(&[])).collect();
        LogRead::Batches { first_index, batches, has_more: false }
    }

    fn request_copies(&mut self, _: ShardId) {}

    fn end_cut(&mut self) {}

    fn open_base(&mut self, _: ShardId) -> Result<(SnapshotId, CutStamp), StateError> {
        let mut batch = WriteBatch::default();
        batch.put(StateKey::new(7, [1, 0, 0]), b"state");
        self.unread_chunk = Some(batch.into_bytes());
        Ok((SnapshotId(1), create_stamp(self.time_s)))
    }

    fn read_base(&mut self, _: SnapshotId) -> Result<Option<Bytes>, StateError> {
        Ok(self.unread_chunk.take())
    }

    fn close_base(&mut self, _: SnapshotId) {}

    fn report_archive_progress(&mut self, _: ShardId, progress: ArchiveProgress) {
        self.reports.push(progress);
    }
}

struct Fixture {
    now: Cell<Duration>,
    logs: RefCell<Logs>,
    store: Rc<BackupStore>,
}

impl ArchiveSource for Fixture {
    async fn call_logs<T: Send + 'static>(&self, call: impl FnOnce(&mut dyn ShardLogs) -> T + Send + 'static) -> T {
        let logs = &mut *self.logs.borrow_mut();
        logs.time_s = self.now.get().as_secs();
        call(logs)
    }

    async fn sleep(&self, duration: Duration) {
        let end = self.now.get() + duration;
        poll_fn(|context| {
            context.waker().wake_by_ref();
            if self.now.get() >= end { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    fn open_store(&self, _: &str) -> Result<Rc<BackupStore>> {
        Ok(self.store.clone())
    }

    fn open_spool(&self) -> Result<Rc<BackupStore>> {
        Ok(Rc::new(BackupStore::new_in_memory()))
    }
}

/// Runs `future`, which only waits for other futures of its own.
fn run_to_end<T>(future: impl Future<Output = T>) -> T {
    let (mut future, context) = (pin!(future), &mut Context::from_waker(Waker::noop()));
    loop {
        if let Poll::Ready(output) = future.poll_unpin(context) {
            return output;
        }
    }
}

impl Fixture {
    fn new() -> Self {
        let store = Rc::new(BackupStore::new_in_memory());
        run_to_end(Archive::create(&store, ARCHIVE_ID)).unwrap();
        let logs = Logs { time_s: 0, unread_chunk: None, reports: Vec::new() }.into();
        Self { now: Duration::from_secs(1).into(), logs, store }
    }

    /// Runs a new leader for `duration_s`, and calls `inject_fault` every 50 ms until that returns true.
    fn lead_shard(&self, duration_s: u64, mut inject_fault: impl FnMut() -> bool) {
        let (limits, mut is_injected) = (UploadLimits::new(1 << 20, 1), false);
        let mut uploader = pin!(run_uploader(self, &limits));
        for _ in 0..20 * duration_s {
            _ = uploader.poll_unpin(&mut Context::from_waker(Waker::noop()));
            is_injected = is_injected || inject_fault();
            self.now.update(|now| now + Duration::from_millis(50));
        }
        assert!(is_injected);
    }

    /// Returns the first object in the first directory under `parent`.
    fn find_object(&self, parent: &str) -> Option<String> {
        let list_directory = |name: &str| run_to_end(self.store.list_directory(name)).unwrap();
        let directory = format!("{parent}/{}", list_directory(parent).directories.first()?);
        Some(format!("{directory}/{}", list_directory(&directory).objects.last()?.0))
    }

    /// Replaces the object `name` by the result of `damage`, or deletes it if that is empty.
    fn damage_object(&self, name: &str, damage: Damage) {
        let contents = damage(run_to_end(self.store.read_object(name)).unwrap().unwrap().to_vec());
        if contents.is_empty() {
            run_to_end(self.store.delete_object(name)).unwrap();
        } else {
            run_to_end(self.store.put_archive_object(name, contents.into(), WriteMode::Replace)).unwrap();
        }
    }

    /// Requires the last report to have no error, and to name a recent time that the store restores.
    #[track_caller]
    fn assert_current(&self) {
        let archive = run_to_end(Archive::open(&self.store, ARCHIVE_ID)).unwrap();
        let summary = run_to_end(archive.verify_cut(None, &Progress::default())).unwrap();
        let report = self.logs.borrow().reports.last().cloned().unwrap();
        assert_eq!((report.error, report.restorable_time_us), (None, Some(summary.unix_time_s * 1_000_000)));
        assert!(summary.unix_time_s + 2 >= self.now.get().as_secs());
    }

    fn has_reported(&self, text: &str) -> bool {
        self.logs.borrow().reports.iter().filter_map(|report| report.error.as_ref()).any(|error| error.contains(text))
    }
}

type Damage = fn(Vec<u8>) -> Vec<u8>;

const DAMAGES: [Damage; 3] =
    [|_| Vec::new(), |contents| contents[1..].to_vec(), |contents| [&[!contents[0]], &contents[1..]].concat()];
const PARTS_DIRECTORY: &str = "shard-00001/parts";

#[test]
fn leader_reports_a_lost_or_damaged_object_and_writes_a_new_base() {
    for directory in [PARTS_DIRECTORY, "shard-00001/log"] {
        for (damage, has_failover) in DAMAGES.into_iter().flat_map(|damage| [(damage, false), (damage, true)]) {
            let (fixture, mut name) = (Fixture::new(), None);
            fixture.lead_shard(if has_failover { 12 } else { 690 }, || {
                let time_s = fixture.now.get().as_secs();
                name = name.take().or_else(|| fixture.find_object(directory).filter(|_| time_s == 8));
                name.iter().filter(|_| time_s == 10).map(|name| fixture.damage_object(name, damage)).count() > 0
            });
            if has_failover {
                fixture.lead_shard(8, || true);
            }
            fixture.assert_current();
            assert!(fixture.has_reported(directory), "no report names the object in {directory}");
        }
    }
}

#[test]
fn listed_times_exclude_those_of_an_object_that_a_leader_has_found_damaged_until_it_is_repaired() {
    for directory in [PARTS_DIRECTORY, "shard-00001/log"] {
        let (fixture, flip_byte) = (Fixture::new(), DAMAGES[2]);
        fixture.lead_shard(8, || true);
        let name = fixture.find_object(directory).unwrap();
        fixture.lead_shard(4, || true);
        fixture.damage_object(&name, flip_byte);
        fixture.lead_shard(8, || true);
        let archive = run_to_end(Archive::open(&fixture.store, ARCHIVE_ID)).unwrap();
        let ranges = run_to_end(archive.list_ranges()).unwrap();
        for time_s in ranges.iter().flat_map(|range| range.first_unix_time_s..=range.last_unix_time_s) {
            let result = run_to_end(archive.verify_cut(Some(time_s * 1_000_000), &Progress::default()));
            assert!(result.is_ok(), "{name}: the listed time {time_s} cannot be restored");
        }
        fixture.damage_object(&name, flip_byte);
        let repaired_ranges = run_to_end(archive.list_ranges()).unwrap();
        assert!(repaired_ranges.len() == 1 && repaired_ranges != ranges, "{repaired_ranges:?}");
    }
}

#[test]
fn base_is_not_listed_if_a_part_has_vanished_during_its_upload() {
    let fixture = Fixture::new();
    fixture.lead_shard(15, || {
        fixture.find_object(PARTS_DIRECTORY).map(|name| fixture.damage_object(&name, DAMAGES[0])).is_some()
    });
    fixture.assert_current();
    let archive = run_to_end(Archive::open(&fixture.store, ARCHIVE_ID)).unwrap();
    run_to_end(archive.verify_all(&Progress::default())).unwrap();
}

#[test]
fn part_whose_upload_is_never_answered_is_sent_again() {
    let fixture = Fixture::new();
    fixture.store.simulate_stalled_part();
    fixture.lead_shard(30, || true);
    fixture.assert_current();
    assert!(fixture.has_reported("has not answered"));
}
