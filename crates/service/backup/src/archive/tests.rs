//! The search for cuts and the retention, on archives that consist of names.

use bytes::Bytes;
use kenvat_protocol::ShardId;
use kenvat_protocol::archive::CutStamp;
use kenvat_protocol::patch::{BLOCK_BYTES, PAGE_BYTES, apply_patch, write_record};
use kenvat_protocol::state::{MemoryState, StateKey, WriteBatch};
use kenvat_storage::compact_batches;
use proptest::prelude::*;

use super::Archive;
use super::catalog::{Catalog, Target};
use super::layout::{Base, Segment};
use super::retention::enforce_retention;
use crate::store::WriteMode;
use crate::{BackupStore, Progress};

/// The segments from here on are in a second directory.
const FIRST_CUT: u64 = 3600 - 12;

/// Cut `FIRST_CUT + offset` starts at `offset` and a half seconds, so it has the turns before the next such time.
fn create_stamp(offset: u64, shard_count: u32) -> CutStamp {
    CutStamp { cut: FIRST_CUT + offset, unix_time_us: offset * 1_000_000 + 500_000, shard_count }
}

async fn put_object(archive: &Archive<'_>, name: String) {
    let contents = archive.create_codec().unwrap().encode_object(&name, &[]);
    archive.store.put_archive_object(&name, contents.into(), WriteMode::Replace).await.unwrap();
}

/// Writes a segment between each two of `stamps`, and a base for each of `base_offsets`.
async fn write_chain(archive: &Archive<'_>, shard: u32, stamps: &[CutStamp], base_offsets: &[u64]) {
    for (index, pair) in stamps.windows(2).enumerate() {
        let segment = Segment { start: pair[0], end: pair[1], end_index: 0, is_first: index == 0, size_bytes: 0 };
        put_object(archive, segment.get_name(ShardId(shard))).await;
        if base_offsets.iter().any(|offset| FIRST_CUT + offset == pair[0].cut) {
            let size_bytes = archive.create_codec().unwrap().encode_object("", &[]).len() as u64;
            let base = Base { stamp: pair[0], id: 7, part_count: 1, size_bytes, admin_token_generation: 0 };
            put_object(archive, base.get_part_name(ShardId(shard), 0)).await;
            put_object(archive, base.get_name(ShardId(shard))).await;
        }
    }
}

fn create_stamps(offsets: impl IntoIterator<Item = u64>, shard_count: u32) -> Vec<CutStamp> {
    offsets.into_iter().map(|offset| create_stamp(offset, shard_count)).collect()
}

async fn list_ranges(archive: &Archive<'_>) -> Vec<(u64, u64)> {
    let ranges = archive.list_ranges().await.unwrap();
    ranges.iter().map(|range| (range.first_unix_time_s, range.last_unix_time_s)).collect()
}

/// Returns the time and the shard count of the cut, or the error.
async fn verify_time(archive: &Archive<'_>, time_s: Option<u64>) -> Result<(u64, u32), String> {
    let result = archive.verify_cut(time_s.map(|time_s| time_s * 1_000_000), &Progress::default()).await;
    result.map(|summary| (summary.unix_time_s, summary.shard_count)).map_err(|error| format!("{error:#}"))
}

#[track_caller]
fn assert_mentions(result: Result<impl std::fmt::Debug, String>, expected_texts: &[&str]) {
    let message = result.unwrap_err();
    assert!(expected_texts.iter().all(|text| message.contains(text)), "expected {expected_texts:?} in {message}");
}

#[tokio::test]
async fn refuses_a_time_in_a_gap_and_offers_its_neighbors() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    assert_mentions(verify_time(archive, None).await, &["shards 1 have no base"]);
    // Shard 1 has had no leader from 3 to 8, which is no gap.
    write_chain(archive, 1, &create_stamps((0..=3).chain(8..=30), 2), &[0, 9, 15, 25]).await;
    assert_mentions(verify_time(archive, None).await, &["shards 2 have no base"]);
    write_chain(archive, 2, &create_stamps(1..=12, 2), &[2]).await;
    write_chain(archive, 2, &create_stamps(17..=29, 2), &[20]).await;

    assert_eq!(list_ranges(archive).await, [(3, 12), (21, 29)]);
    assert_eq!(verify_time(archive, None).await, Ok((29, 2)));
    for time_s in (3..=12).chain(21..=29) {
        assert_eq!(verify_time(archive, Some(time_s)).await, Ok((time_s, 2)));
    }
    assert_mentions(verify_time(archive, Some(2)).await, &["oldest time after it is --to-time 1970-01-01T00:00:03Z"]);
    for time_s in [13, 20] {
        let expected_texts =
            ["before it is --to-time 1970-01-01T00:00:12Z", "after it is --to-time 1970-01-01T00:00:21Z"];
        assert_mentions(verify_time(archive, Some(time_s)).await, &expected_texts);
    }
    assert_mentions(verify_time(archive, Some(30)).await, &["before it is --to-time 1970-01-01T00:00:29Z"]);
}

#[tokio::test]
async fn refuses_a_time_at_which_the_archive_was_stopped() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    // The cluster is down from 3 to 8. The archive is stopped from 15 to 90, although its last two cuts are not stored yet.
    write_chain(archive, 1, &create_stamps((0..=3).chain(8..=13), 1), &[0]).await;
    archive.record_stop(90_000_000).await.unwrap();
    // At 50, a node with an outdated map begins a cut.
    write_chain(archive, 1, &create_stamps((13..=15).chain([50, 90, 91, 99]), 1), &[]).await;

    assert_eq!(list_ranges(archive).await, [(1, 15), (50, 50), (90, 99)]);
    for (time_s, expected_time_s) in [(5, 8), (14, 14), (15, 15), (50, 50), (90, 90), (95, 99)] {
        assert_eq!(verify_time(archive, Some(time_s)).await, Ok((expected_time_s, 1)));
    }
    let expected_texts = ["before it is --to-time 1970-01-01T00:00:15Z", "after it is --to-time 1970-01-01T00:00:50Z"];
    assert_mentions(verify_time(archive, Some(16)).await, &expected_texts);
    assert_mentions(verify_time(archive, Some(89)).await, &["cannot restore 1970-01-01T00:01:29Z"]);
}

#[tokio::test]
async fn needs_an_added_shard_from_the_first_cut_that_knows_it() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    write_chain(archive, 1, &[create_stamps(0..=5, 1), create_stamps(6..=40, 2)].concat(), &[0]).await;
    let summary = archive.verify_cut(None, &Progress::default()).await.unwrap();
    assert_eq!((summary.unix_time_s, summary.shard_count, summary.lagging_shards), (5, 1, vec![ShardId(2)]));
    write_chain(archive, 2, &create_stamps(7..=20, 2), &[8]).await;
    assert_eq!(list_ranges(archive).await, [(1, 5), (9, 20)]);
    let summary = archive.verify_cut(None, &Progress::default()).await.unwrap();
    assert_eq!((summary.unix_time_s, summary.shard_count, summary.lagging_shards), (20, 2, vec![ShardId(2)]));
}

#[tokio::test]
async fn added_shard_is_empty_before_its_first_stamp() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    write_chain(archive, 1, &[create_stamps(0..=5, 1), create_stamps(6..=20, 2)].concat(), &[0]).await;
    write_chain(archive, 2, &[vec![CutStamp::default()], create_stamps(8..=20, 2)].concat(), &[12]).await;
    let base = Base { stamp: CutStamp::default(), id: 0, part_count: 0, size_bytes: 0, admin_token_generation: 0 };
    put_object(archive, base.get_name(ShardId(2))).await;
    enforce_retention(archive, 15).await.unwrap();
    assert_eq!(list_ranges(archive).await, [(1, 20)]);
    for (time_s, shard_count) in [(5, 1), (6, 2), (10, 2)] {
        assert_eq!(verify_time(archive, Some(time_s)).await, Ok((time_s, shard_count)));
    }
    enforce_retention(archive, 5).await.unwrap();
    assert_eq!(archive.list_segments(ShardId(2), 0..=u64::MAX).await.unwrap()[0].start.cut, FIRST_CUT + 12);
}

#[tokio::test]
async fn never_falls_back_silently_from_a_missing_segment() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    let stamps = create_stamps(0..=20, 1);
    write_chain(archive, 1, &stamps, &[0, 4]).await;
    let segment = Segment { start: stamps[9], end: stamps[10], end_index: 0, is_first: false, size_bytes: 0 };
    store.delete_object(&segment.get_name(ShardId(1))).await.unwrap();
    let missing_text = "memory/shard-00001/log/0/3597-9500000-1-* is missing";
    for time_s in [None, Some(10), Some(15)] {
        assert_mentions(verify_time(archive, time_s).await, &[missing_text, "--to-time 1970-01-01T00:00:09Z"]);
    }
    assert_eq!(verify_time(archive, Some(9)).await, Ok((9, 1)));

    // A later base makes the newest time independent of it.
    write_chain(archive, 1, &create_stamps(20..=22, 1), &[20]).await;
    assert_eq!(verify_time(archive, None).await, Ok((22, 1)));
    let result = archive.verify_all(&Progress::default()).await.map_err(|error| error.to_string());
    assert_mentions(result, &[missing_text, "1970-01-01T00:00:22Z, is intact"]);
}

#[tokio::test]
async fn restores_no_cut_that_two_copies_of_a_cluster_have_written() {
    let store = BackupStore::new_in_memory();
    let (archive, mut stamps) = (&Archive::create(&store, 1).await.unwrap(), create_stamps(0..=20, 1));
    write_chain(archive, 1, &stamps, &[0, 15]).await;
    // A second leader of the same history repeats a segment, which is no fork.
    write_chain(archive, 1, &stamps[3..5], &[]).await;
    assert_eq!(verify_time(archive, None).await, Ok((20, 1)));
    stamps[9..].iter_mut().for_each(|stamp| stamp.unix_time_us += 1);
    write_chain(archive, 1, &stamps[8..], &[16]).await;
    assert_mentions(verify_time(archive, None).await, &["another history", "--to-time 1970-01-01T00:00:08Z"]);
    assert_mentions(enforce_retention(archive, 1).await.map_err(|error| error.to_string()), &["another history"]);
    assert_eq!(verify_time(archive, Some(8)).await, Ok((8, 1)));
}

#[tokio::test]
async fn skips_the_cuts_of_a_period_in_which_the_clocks_were_ahead() {
    let store = BackupStore::new_in_memory();
    let (archive, mut stamps) = (&Archive::create(&store, 1).await.unwrap(), create_stamps(0..=20, 1));
    stamps[5..8].iter_mut().for_each(|stamp| stamp.unix_time_us += 86_400_000_000);
    write_chain(archive, 1, &stamps, &[0, 6]).await;
    let cut = Catalog::search_cut(archive, Target::UnixTimeUs(15_000_000)).await.unwrap().1.unwrap();
    assert_eq!(cut.number, FIRST_CUT + 14);
}

#[tokio::test]
async fn period_in_which_the_clocks_were_behind_hides_no_earlier_time() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    let mut stamps = create_stamps((5000..=5400).step_by(20), 1);
    stamps[15..18].iter_mut().for_each(|stamp| stamp.unix_time_us -= 3_600_000_000);
    write_chain(archive, 1, &stamps, &[5000, 5320]).await;
    for time_s in [5040, 5200, 5280, 5380] {
        assert_eq!(verify_time(archive, Some(time_s)).await, Ok((time_s, 1)));
    }
    assert_eq!(verify_time(archive, Some(5310)).await, Ok((5360, 1)));
}

#[tokio::test]
async fn retention_keeps_its_period_before_the_newest_restorable_time() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    write_chain(archive, 1, &create_stamps(0..=60, 2), &[0, 10, 20, 30, 40, 50]).await;
    enforce_retention(archive, 5).await.unwrap();
    assert_eq!(archive.list_bases(ShardId(1)).await.unwrap().len(), 6, "no time is restorable yet");

    // Shard 2 has been unavailable since 26.
    write_chain(archive, 2, &create_stamps(0..=26, 2), &[0, 14, 24]).await;
    enforce_retention(archive, 8).await.unwrap();
    assert_eq!(list_ranges(archive).await, [(15, 26)]);
    archive.verify_all(&Progress::default()).await.unwrap();
    let segments = archive.list_segments(ShardId(1), 0..=u64::MAX).await.unwrap();
    assert_eq!((segments.len(), segments[0].start.cut), (50, FIRST_CUT + 10));
    assert_eq!(store.list_directory("shard-00001/parts").await.unwrap().directories.len(), 5);
}

#[tokio::test]
async fn retention_reports_a_deleted_descriptor() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    write_chain(archive, 1, &create_stamps(0..=5, 1), &[0]).await;
    store.delete_object("archive.json").await.unwrap();
    assert_mentions(
        enforce_retention(archive, 8).await.map_err(|error| error.to_string()),
        &["archive.json is missing"],
    );
}

#[tokio::test]
async fn jump_of_the_clocks_does_not_expire_the_history() {
    let (store, hour_s, year_s) = (BackupStore::new_in_memory(), 3600, 365 * 86_400);
    let archive = &Archive::create(&store, 1).await.unwrap();
    let offsets = Vec::from_iter((0..10).map(|hour| hour * hour_s).chain([year_s, year_s + 1]));
    write_chain(archive, 1, &create_stamps(offsets.clone(), 1), &offsets).await;
    enforce_retention(archive, 6 * hour_s).await.unwrap();
    assert_eq!(archive.list_bases(ShardId(1)).await.unwrap()[0].stamp.cut, FIRST_CUT + 4 * hour_s);
}

#[tokio::test]
async fn step_of_the_clocks_of_any_size_shortens_no_retention() {
    for (step_s, retention_s) in [(100, 30), (86_400, 30), (86_400, 3600)] {
        let store = BackupStore::new_in_memory();
        let archive = &Archive::create(&store, 1).await.unwrap();
        let mut stamps = create_stamps(0..=60, 1);
        stamps[50..].iter_mut().for_each(|stamp| stamp.cut += step_s);
        stamps[50..55].iter_mut().for_each(|stamp| stamp.unix_time_us += step_s * 1_000_000);
        write_chain(archive, 1, &stamps, &[0, 20, 40]).await;
        enforce_retention(archive, retention_s).await.unwrap();
        let expected_offset = if retention_s == 30 { 20 } else { 0 };
        assert_eq!(archive.list_bases(ShardId(1)).await.unwrap()[0].stamp.cut, FIRST_CUT + expected_offset);
    }
}

#[tokio::test]
async fn retention_counts_seconds_while_the_cut_numbers_are_ahead() {
    let store = BackupStore::new_in_memory();
    let (archive, mut stamps) = (&Archive::create(&store, 1).await.unwrap(), create_stamps(0..=60, 1));
    stamps.iter_mut().for_each(|stamp| stamp.unix_time_us *= 60);
    write_chain(archive, 1, &stamps, &[0, 20, 40, 55]).await;
    enforce_retention(archive, 600).await.unwrap();
    assert_eq!(archive.list_bases(ShardId(1)).await.unwrap()[0].stamp.cut, FIRST_CUT + 40);
}

#[tokio::test]
async fn base_without_its_part_restores_nothing_and_replaces_no_earlier_one() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    write_chain(archive, 1, &create_stamps(0..=30, 1), &[0, 10]).await;
    let bases = archive.list_bases(ShardId(1)).await.unwrap();
    let names = Vec::from_iter(bases.iter().map(|base| base.get_part_name(ShardId(1), 0)));
    store.delete_object(&names[1]).await.unwrap();
    enforce_retention(archive, 5).await.unwrap();
    assert_eq!((verify_time(archive, None).await, verify_time(archive, Some(15)).await), (Ok((30, 1)), Ok((15, 1))));
    let result = archive.verify_all(&Progress::default()).await.map_err(|error| error.to_string());
    assert_mentions(result, &[&format!("{} is missing", names[1]), "is intact"]);

    store.delete_object(&names[0]).await.unwrap();
    assert_eq!(list_ranges(archive).await, []);
    assert_mentions(verify_time(archive, None).await, &[&format!("{} is missing", names[0])]);
}

#[tokio::test]
async fn refuses_a_time_that_clocks_which_were_ahead_have_skipped() {
    for step_s in [60, 600] {
        let store = BackupStore::new_in_memory();
        let archive = &Archive::create(&store, 1).await.unwrap();
        // The clocks are ahead from 10, and the archive is stopped from 15. They are repaired before it continues at 40.
        let mut stamps = create_stamps((0..=15).chain(40..=50), 1);
        stamps[10..=15].iter_mut().for_each(|stamp| stamp.unix_time_us += step_s * 1_000_000);
        write_chain(archive, 1, &stamps[..=15], &[0]).await;
        archive.record_stop(40_000_000).await.unwrap();
        write_chain(archive, 1, &stamps[15..], &[]).await;
        assert_mentions(verify_time(archive, Some(30)).await, &["cannot restore 1970-01-01T00:00:30Z"]);
        assert_eq!(list_ranges(archive).await, [(1, 9), (step_s + 10, step_s + 15), (40, 50)]);
        for time_s in [9, step_s + 12, 40, 45] {
            assert_eq!(verify_time(archive, Some(time_s)).await, Ok((time_s, 1)));
        }
    }
}

#[tokio::test]
async fn refuses_a_time_of_a_stop_that_has_ended_while_the_clocks_were_behind() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    let mut stamps = create_stamps((5000..=5010).chain(5040..=5050), 1);
    stamps[11..15].iter_mut().for_each(|stamp| stamp.unix_time_us -= 3_600_000_000);
    write_chain(archive, 1, &stamps[..=10], &[5000]).await;
    archive.record_stop(1_440_000_000).await.unwrap();
    write_chain(archive, 1, &stamps[10..15], &[]).await;
    assert_eq!(verify_time(archive, Some(5005)).await, Ok((5005, 1)), "the archive ends with the wrong clocks");
    write_chain(archive, 1, &stamps[14..], &[]).await;
    assert_mentions(verify_time(archive, Some(5020)).await, &["cannot restore"]);
    assert_eq!(list_ranges(archive).await, [(5001, 5010), (5044, 5050)]);
}

#[tokio::test]
async fn retention_deletes_the_staging_files_that_a_power_loss_has_left() {
    let directory = tempfile::tempdir().unwrap();
    let store = BackupStore::open(directory.path().to_str().unwrap()).unwrap();
    let archive = &Archive::create(&store, 1).await.unwrap();
    write_chain(archive, 1, &create_stamps(0..=20, 1), &[0, 12]).await;
    let segment = archive.list_segments(ShardId(1), 0..=u64::MAX).await.unwrap()[3];
    std::fs::write(directory.path().join(segment.get_name(ShardId(1)) + "#1"), "").unwrap();
    enforce_retention(archive, 5).await.unwrap();
    assert_eq!(archive.list_log_directories(ShardId(1)).await.unwrap(), [1]);
}

#[tokio::test]
#[should_panic(expected = "a listed time cannot be restored")]
async fn known_issue_listed_times_exclude_those_of_an_object_with_changed_bytes() {
    let store = BackupStore::new_in_memory();
    let archive = &Archive::create(&store, 1).await.unwrap();
    write_chain(archive, 1, &create_stamps(0..=5, 1), &[0]).await;
    let name = archive.list_segments(ShardId(1), 0..=u64::MAX).await.unwrap()[3].get_name(ShardId(1));
    let mut contents = store.read_object(&name).await.unwrap().unwrap().to_vec();
    contents[0] ^= 1;
    store.put_archive_object(&name, contents.into(), WriteMode::Replace).await.unwrap();
    for (_, last_time_s) in list_ranges(archive).await {
        assert!(verify_time(archive, Some(last_time_s)).await.is_ok(), "a listed time cannot be restored");
    }
}

#[tokio::test]
async fn object_is_valid_only_under_its_name_in_its_archive() {
    let stores = [BackupStore::new_in_memory(), BackupStore::new_in_memory()];
    let codec = Archive::create(&stores[0], 1).await.unwrap().create_codec().unwrap();
    let other_codec = Archive::create(&stores[1], 2).await.unwrap().create_codec().unwrap();
    let contents = codec.encode_object("name", b"operations");
    assert_eq!(codec.decode_object("name", &contents).unwrap(), &b"operations"[..]);
    assert!(codec.decode_object("other", &contents).is_err() && other_codec.decode_object("name", &contents).is_err());
    assert!((0..contents.len()).all(|length| codec.decode_object("name", &contents[..length]).is_err()));
}

/// Each key's page.
fn apply_batches(batches: &[&[Bytes]]) -> Vec<(StateKey, Vec<u8>)> {
    let mut state = MemoryState::default();
    batches.concat().iter().for_each(|batch| state.apply_batch(batch).unwrap());
    Vec::from_iter(state.values.into_iter().map(|(key, patch)| {
        let mut page = [0; PAGE_BYTES];
        apply_patch(&patch, &mut page, |_, _| {}).unwrap();
        (key, page[..2 * BLOCK_BYTES].to_vec())
    }))
}

proptest! {
    #[test]
    fn compacted_segment_completes_a_base_from_any_of_its_batches(
        operations in prop::collection::vec((0..3_u8, 0..3_u64, 0..2_u16, any::<u16>(), any::<u8>()), 1..24),
        indexes: [prop::sample::Index; 2],
    ) {
        let batches = Vec::from_iter(operations.into_iter().map(|(kind, part, block_index, word_mask, byte)| {
            let (key, mut batch, mut patch) = (StateKey::new(1, [part, 0, 0]), WriteBatch::default(), Vec::new());
            write_record(&mut patch, block_index, word_mask, &[byte; BLOCK_BYTES]);
            match kind {
                0 => batch.put(key, &patch),
                1 => batch.patch(key, &patch),
                _ => batch.delete(key),
            }
            batch.into_bytes()
        }));
        let [first, second] = indexes.map(|index| index.index(batches.len() + 1));
        let (segment_start, base_end) = (first.min(second), first.max(second));
        let segment = compact_batches(&batches[segment_start..], |_| true).unwrap();
        prop_assert_eq!(apply_batches(&[&batches[..base_end], &[segment]]), apply_batches(&[&batches]));
    }
}
