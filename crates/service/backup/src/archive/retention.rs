//! Deletes the objects that no time within the retention needs.

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_protocol::ShardId;

use super::Archive;
use super::catalog::{Catalog, Target};
use super::layout::{Base, Segment, get_directory_number, get_log_directory, get_shard_directory};

/// Every shard adds an object per interval, so a large cluster needs about a thousand deletions per second.
const MAX_CONCURRENT_SHARD_COUNT: usize = 8;
const MAX_CONCURRENT_DELETION_COUNT: usize = 8;
const COMPARED_SEGMENT_COUNT: usize = 2;

/// The retention counts back from the newest restorable cut, so no outage makes it delete that one. It fails if a
/// missing or forked segment keeps that cut from advancing, or if the descriptor is gone, which the leaders cannot see.
pub(super) async fn enforce_retention(archive: &Archive<'_>, retention_s: u64) -> Result<()> {
    Archive::open(archive.store, archive.id()).await?;
    let (catalog, Some(newest_cut)) = Catalog::search_cut(archive, Target::Newest).await? else { return Ok(()) };
    catalog.check_cut(archive, Target::Newest, Some(newest_cut))?;
    let oldest_cut = find_oldest_retained_cut(archive, newest_cut.number, retention_s).await?;
    let deletions = catalog.shards.iter().filter_map(|(&shard, shard_catalog)| {
        let needed_cut = shard_catalog.find_plan(newest_cut.number)?.base.stamp.cut;
        Some(delete_before_cut(archive, shard, needed_cut.min(oldest_cut)))
    });
    stream::iter(deletions).buffer_unordered(MAX_CONCURRENT_SHARD_COUNT).try_collect().await
}

/// Returns the last cut that is `retention_s` older than `newest_cut`, or else 0.
///
/// Wrong clocks move both the numbers and the times, so it adds up the durations of the root shard's segments. None counts as longer
/// than its [`COMPARED_SEGMENT_COUNT`] predecessors, so that a step of the clocks, an outage or a stop counts as one interval.
async fn find_oldest_retained_cut(archive: &Archive<'_>, newest_cut: u64, retention_s: u64) -> Result<u64> {
    let mut directories = archive.list_log_directories(ShardId::ROOT).await?;
    let (mut segments, mut remaining_us) = (Vec::<Segment>::new(), retention_s.saturating_mul(1_000_000));
    loop {
        while segments.len() <= COMPARED_SEGMENT_COUNT
            && let Some(number) = directories.pop()
        {
            let mut earlier_segments = archive.list_directory_segments(ShardId::ROOT, number).await?;
            earlier_segments.retain(|segment| segment.start.cut < newest_cut);
            earlier_segments.dedup_by_key(|segment| segment.start.cut);
            segments.splice(..0, earlier_segments);
        }
        let compared_segments = segments.iter().rev().take(1 + COMPARED_SEGMENT_COUNT);
        let durations_us =
            compared_segments.map(|segment| segment.end.unix_time_us.saturating_sub(segment.start.unix_time_us));
        let Some((duration_us, segment)) = durations_us.min().zip(segments.pop()) else { return Ok(0) };
        remaining_us = remaining_us.saturating_sub(duration_us);
        if remaining_us == 0 {
            return Ok(segment.start.cut);
        }
    }
}

/// Keeps the last intact base at or before `cut`, and everything after it.
async fn delete_before_cut(archive: &Archive<'_>, shard: ShardId, cut: u64) -> Result<()> {
    let (store, bases) = (archive.store, archive.list_bases(shard).await?);
    // Nothing precedes an added shard's empty base, whose cut is 0.
    let mut candidates = bases.iter().filter(|base| (1..=cut).contains(&base.stamp.cut));
    let kept_cut = loop {
        let Some(base) = candidates.next_back() else { return Ok(()) };
        if archive.find_base_defect(shard, base).await?.is_none() {
            break base.stamp.cut;
        }
    };
    let delete_objects = async |names: Vec<String>| {
        let deletions = stream::iter(&names).map(|name| store.delete_object(name));
        deletions.buffer_unordered(MAX_CONCURRENT_DELETION_COUNT).try_collect::<()>().await
    };
    // Once a base is gone, nothing refers to its parts or its log, so an interruption leaves no object missing.
    for base in bases.iter().filter(|base| base.stamp.cut < kept_cut) {
        store.delete_object(&base.get_name(shard)).await?;
    }
    let parts_directory = format!("{}/parts", get_shard_directory(shard));
    for name in store.list_directory(&parts_directory).await?.directories {
        if Base::parse_part_directory(&name).is_some_and(|base_cut| base_cut < kept_cut) {
            let directory = format!("{parts_directory}/{name}");
            let parts = store.list_directory(&directory).await?.objects;
            delete_objects(parts.iter().map(|(part, _)| format!("{directory}/{part}")).collect()).await?;
        }
    }
    let segments = archive.list_segments(shard, 0..=kept_cut - 1).await?;
    delete_objects(segments.iter().map(|segment| segment.get_name(shard)).collect()).await?;
    if !segments.is_empty() {
        archive.delete_obsolete_notes(shard).await?;
    }
    let numbers = archive.list_log_directories(shard).await?.into_iter();
    for number in numbers.take_while(|&number| number < get_directory_number(kept_cut)) {
        store.delete_staging_files(&get_log_directory(shard, number)).await?;
    }
    Ok(())
}
