//! Deletes the objects that no time within the retention needs.

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_protocol::ShardId;

use super::Archive;
use super::catalog::{Catalog, Target};
use super::layout::{Base, DIRECTORY_CUT_COUNT, get_shard_directory};

/// Every shard adds an object per interval, so a large cluster needs about a thousand deletions per second.
const MAX_CONCURRENT_SHARD_COUNT: usize = 8;
const MAX_CONCURRENT_DELETION_COUNT: usize = 8;

/// The retention counts back from the newest restorable cut, so no outage makes it delete that one. It fails if a
/// missing or forked segment keeps that cut from advancing, or if the descriptor is gone, which the leaders cannot see.
pub(super) async fn enforce_retention(archive: &Archive<'_>, retention_s: u64) -> Result<()> {
    Archive::open(archive.store, archive.id()).await?;
    let (catalog, Some(newest_cut)) = Catalog::search_cut(archive, Target::Newest).await? else { return Ok(()) };
    catalog.check_cut(archive, Target::Newest, Some(newest_cut))?;
    let mut oldest_cut = newest_cut.number.saturating_sub(retention_s);
    // An hour without a directory was skipped by a wrong clock or an outage, and does not count.
    if let Some(index) = (retention_s / DIRECTORY_CUT_COUNT).checked_sub(1) {
        let directory = archive.list_log_directories(ShardId::ROOT).await?.into_iter().nth_back(index as usize);
        oldest_cut = oldest_cut.min(directory.unwrap_or(0).saturating_mul(DIRECTORY_CUT_COUNT));
    }
    let deletions = catalog.shards.iter().filter_map(|(&shard, shard_catalog)| {
        let needed_cut = shard_catalog.find_plan(newest_cut.number)?.base.stamp.cut;
        Some(delete_before_cut(archive, shard, needed_cut.min(oldest_cut)))
    });
    stream::iter(deletions).buffer_unordered(MAX_CONCURRENT_SHARD_COUNT).try_collect().await
}

/// Keeps the last base at or before `cut`, and everything after it.
async fn delete_before_cut(archive: &Archive<'_>, shard: ShardId, cut: u64) -> Result<()> {
    let (store, bases) = (archive.store, archive.list_bases(shard).await?);
    // Nothing precedes an added shard's empty base, whose cut is 0.
    let Some(kept_cut) = bases.iter().map(|base| base.stamp.cut).rfind(|base_cut| (1..=cut).contains(base_cut)) else {
        return Ok(());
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
    delete_objects(segments.iter().map(|segment| segment.get_name(shard)).collect()).await
}
