//! What a salvage reads from a log that is damaged in its middle.

use std::collections::BTreeMap;
use std::ops::Range;

use kenvat_protocol::ShardId;
use kenvat_protocol::replica_storage::{LogEntry, LogPosition, ReplicaStorage};
use kenvat_protocol::state::WriteBatch;

use crate::harness::{Harness, OTHER_SHARD, SHARD, create_key};

const BLOCK_BYTES: usize = 4096;

/// Returns the storage of `image` after a bit flip in the block at `offset` of the file `name`.
fn salvage_image(image: &BTreeMap<String, Vec<u8>>, name: &str, offset: usize) -> Harness {
    let (mut harness, mut image) = (Harness::new(0), image.clone());
    image.get_mut(name).unwrap()[offset] ^= 1;
    harness.file_system.restore_image(&image);
    harness.restart_after_power_loss();
    harness.storage.salvage_unreadable_log().unwrap();
    harness
}

/// Calls `visit` with each salvage of a log that has one invalid block.
fn visit_salvages(harness: &Harness, mut visit: impl FnMut(Harness)) {
    let image = harness.file_system.copy_image();
    for (name, contents) in image.iter().filter(|(name, _)| name.ends_with(".segment")) {
        let salvages = (0..contents.len()).step_by(BLOCK_BYTES).map(|offset| salvage_image(&image, name, offset));
        salvages.filter(|salvaged| salvaged.storage.has_unreadable_log()).for_each(&mut visit);
    }
}

/// Returns the number of puts that `shard` has, which must be the first ones of [`Harness::commit_puts`].
fn count_puts(harness: &mut Harness, shard: ShardId) -> u64 {
    let put_count = harness.storage.get_replica(shard).last.index;
    let expected_state = (0..put_count).map(|index| (create_key(index), vec![(index + 1) as u8; 1000]));
    assert!(harness.read_state(shard).unwrap() == BTreeMap::from_iter(expected_state), "shard {shard}");
    put_count
}

#[test]
fn invalid_frame_costs_only_its_own_replica_the_entries_from_there() {
    let mut harness = Harness::new(0);
    for index in 0..10 {
        [SHARD, OTHER_SHARD].into_iter().for_each(|shard| harness.commit_puts(shard, [index]));
    }
    let mut put_counts = Vec::new();
    visit_salvages(&harness, |mut salvaged| {
        put_counts.push([SHARD, OTHER_SHARD].map(|shard| count_puts(&mut salvaged, shard)));
    });
    put_counts.retain(|&counts| counts != [10, 10]);
    // The last frame counts as a torn tail.
    assert_eq!(put_counts, Vec::from_iter((0..10).flat_map(|count| [[count, 10], [10, count]]).take(19)));
}

#[test]
fn tables_replace_the_entries_of_an_invalid_frame() {
    let mut harness = Harness::new(0);
    for index in 0..100 {
        [SHARD, OTHER_SHARD].into_iter().for_each(|shard| harness.commit_puts(shard, [index]));
        harness.run_ticks(1);
    }
    let mut whole_count = 0;
    visit_salvages(&harness, |mut salvaged| {
        let put_counts = [SHARD, OTHER_SHARD].map(|shard| count_puts(&mut salvaged, shard));
        assert!(put_counts.contains(&100), "{put_counts:?}");
        whole_count += usize::from(put_counts == [100, 100]);
    });
    assert!(whole_count > 0);
}

#[test]
fn entries_that_an_invalid_frame_has_replaced_are_joined_to_no_later_ones() {
    let mut harness = Harness::new(0);
    let mut append_entries = |term, indexes: Range<u64>| {
        let create_entry = |index| {
            let mut batch = WriteBatch::default();
            batch.put(create_key(index), &[term as u8]);
            LogEntry { position: LogPosition { term, index }, kind: 0, data: batch.into_bytes() }
        };
        harness.storage.append_entries(SHARD, &Vec::from_iter(indexes.map(create_entry)));
        harness.run_jobs();
    };
    for (term, indexes) in [(1, 1..4), (2, 2..4), (2, 4..5), (2, 5..6)] {
        append_entries(term, indexes);
    }
    let mut logs = Vec::new();
    visit_salvages(&harness, |mut salvaged| {
        logs.push(Vec::from_iter(salvaged.read_state(SHARD).unwrap().into_values().flatten()))
    });
    logs.retain(|terms| terms.len() < 5 || terms[..] != [1, 2, 2, 2, 2]);
    assert_eq!(logs, [vec![], vec![1, 1, 1], vec![1, 2, 2]]);
}

#[test]
fn log_without_its_newest_segments_counts_as_unreadable_until_its_replicas_have_caught_up() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..40);
    let mut image = harness.file_system.copy_image();
    let is_written = |contents: &[u8]| contents.iter().any(|&byte| byte != 0);
    let newest_segment = image.iter().rfind(|(name, contents)| name.ends_with(".segment") && is_written(contents));
    image.remove(&newest_segment.unwrap().0.clone());
    harness.file_system.restore_image(&image);
    for _ in 0..2 {
        harness.restart_after_power_loss();
        assert!((1..40).contains(&count_puts(&mut harness, SHARD)));
        assert!(harness.storage.has_unreadable_log());
        harness.run_ticks(2);
    }
    harness.storage.release_kept_files();
    harness.run_jobs();
    harness.restart_after_power_loss();
    assert!(!harness.storage.has_unreadable_log());
}
