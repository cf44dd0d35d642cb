//! A worker's copies of the segments that wait for the store, on its own disk. They outlast a restart of all replicas.

use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Context, Result};
use bytes::Bytes;
use kenvat_protocol::ShardId;

use super::layout::{Segment, get_shard_directory, parse_shard_directory};
use crate::BackupStore;
use crate::store::WriteMode;

/// Its objects are those of the archive, as `ARCHIVE_ID/shard-NNNNN.SEGMENT_NAME`. A failure only costs a copy, so it is logged.
pub(super) struct Spool {
    store: Rc<BackupStore>,
    directory: String,
}

impl Spool {
    /// Deletes what other archives have left in `store`. Also returns the stored segments of the archive `id`, oldest first.
    pub async fn open(store: Rc<BackupStore>, id: u64) -> Result<(Self, BTreeMap<ShardId, Vec<Segment>>)> {
        let (own_directory, mut segments) = (format!("{id:016x}"), BTreeMap::<_, Vec<_>>::new());
        for directory in store.list_directory("").await?.directories {
            store.delete_staging_files(&directory).await?;
            for (name, size_bytes) in store.list_directory(&directory).await?.objects {
                match parse_name(&name, size_bytes).filter(|_| directory == own_directory) {
                    Some((shard, segment)) => segments.entry(shard).or_default().push(segment),
                    None => store.delete_object(&format!("{directory}/{name}")).await?,
                }
            }
        }
        segments.values_mut().for_each(|segments| segments.sort());
        Ok((Self { store, directory: own_directory }, segments))
    }

    pub async fn write_segment(&self, shard: ShardId, segment: &Segment, contents: Bytes) {
        if let Err(error) = self.store.write_object(&self.get_name(shard, segment), contents, WriteMode::Replace).await
        {
            tracing::warn!(%shard, %error, "cannot store a segment that waits for the archive");
        }
    }

    pub async fn read_segment(&self, shard: ShardId, segment: &Segment) -> Result<Bytes> {
        let name = self.get_name(shard, segment);
        self.store
            .read_object(&name)
            .await?
            .with_context(|| format!("{} is missing", self.store.describe_object(&name)))
    }

    pub async fn delete_segment(&self, shard: ShardId, segment: &Segment) {
        if let Err(error) = self.store.delete_object(&self.get_name(shard, segment)).await {
            tracing::warn!(%shard, error = format!("{error:#}"), "cannot delete a segment that the archive no longer needs");
        }
    }

    fn get_name(&self, shard: ShardId, segment: &Segment) -> String {
        let name = segment.get_name(shard);
        let (_, file_name) = name.rsplit_once('/').expect("a segment is in a directory");
        format!("{}/{}.{file_name}", self.directory, get_shard_directory(shard))
    }
}

fn parse_name(name: &str, size_bytes: u64) -> Option<(ShardId, Segment)> {
    let (shard, segment) = name.split_once('.')?;
    parse_shard_directory(shard).zip(Segment::parse(segment, size_bytes))
}
