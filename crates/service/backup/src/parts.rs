//! Writes a shard's state as parts, and reads it back in chunks.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::{BoxFuture, Either, select};
use futures_util::stream::FuturesOrdered;
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_protocol::ShardId;
use kenvat_protocol::backup::is_portable_key;
use kenvat_protocol::codec::{DecodeError, Reader, write_bytes};
use kenvat_protocol::state::{WriteBatch, read_operation};

use crate::counters::{CounterTables, ShardCounters};
use crate::manifest::{Part, PartList};
use crate::{BackupStore, MAX_CONCURRENT_SHARD_COUNT, Progress};

/// Small enough for one request to any store, so that no multipart upload can be left behind.
const PART_BYTES: usize = 8 << 20;
const MAX_UPLOAD_COUNT: usize = 4;
/// A restore commits each chunk by itself, so small writes share one.
const MIN_CHUNK_BYTES: usize = 256 << 10;

pub(crate) struct PartWriter<'a> {
    store: &'a BackupStore,
    id: [u8; 8],
    shard: ShardId,
    parts: Vec<Part>,
    /// The parts after those.
    uploads: FuturesOrdered<BoxFuture<'a, Result<Part>>>,
    max_upload_count: usize,
    /// The chunks of the next part.
    contents: Vec<u8>,
    /// The operations of the next chunk. The last may be incomplete.
    unparsed: Vec<u8>,
    tables: CounterTables,
}

impl<'a> PartWriter<'a> {
    pub fn new(store: &'a BackupStore, id: [u8; 8], shard: ShardId) -> Self {
        let (parts, uploads, contents, unparsed, tables) = Default::default();
        Self { store, id, shard, parts, uploads, max_upload_count: 1, contents, unparsed, tables }
    }

    /// Hides a distant store's round trips. The caller must do all its waiting in [`Self::upload_during`].
    pub fn with_concurrent_uploads(self) -> Self {
        Self { max_upload_count: MAX_UPLOAD_COUNT, ..self }
    }

    pub async fn upload_during<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = pin!(future);
        loop {
            match select(self.uploads.next(), future.as_mut()).await {
                Either::Left((Some(part), _)) => self.parts.push(part?),
                Either::Left((None, _)) => return Ok(future.await),
                Either::Right((output, _)) => return Ok(output),
            }
        }
    }

    async fn wait_for_uploads(&mut self, remaining_count: usize) -> Result<()> {
        while self.uploads.len() > remaining_count {
            self.parts.extend(self.uploads.next().await.transpose()?);
        }
        Ok(())
    }

    /// `fragment` continues the encoded operations that give the shard's state, and may end inside one.
    pub async fn write_fragment(&mut self, fragment: &[u8]) -> Result<()> {
        for piece in fragment.chunks(MIN_CHUNK_BYTES) {
            self.unparsed.extend_from_slice(piece);
            if self.unparsed.len() >= MIN_CHUNK_BYTES {
                self.end_chunk(PART_BYTES).await?;
            }
        }
        Ok(())
    }

    pub async fn finish_parts(mut self) -> Result<(Vec<Part>, ShardCounters)> {
        self.end_chunk(1).await?;
        self.wait_for_uploads(0).await?;
        ensure!(self.unparsed.is_empty(), "the state of shard {} ends inside an operation", self.shard);
        Ok((self.parts, self.tables.into_counters(self.shard)?))
    }

    async fn end_chunk(&mut self, min_part_bytes: usize) -> Result<()> {
        let operations = take_operations(&mut self.unparsed)?.into_bytes();
        self.tables.apply_chunk(&operations)?;
        if !operations.is_empty() {
            write_bytes(&mut self.contents, &operations);
        }
        if self.contents.len() >= min_part_bytes {
            let contents = std::mem::take(&mut self.contents);
            let index = self.parts.len() + self.uploads.len();
            self.uploads.push_back(Box::pin(self.store.write_part(self.id, self.shard, index, contents)));
            self.wait_for_uploads(self.max_upload_count - 1).await?;
        }
        Ok(())
    }
}

/// Removes the complete operations from the start of `unparsed`, and returns those that belong in a backup.
fn take_operations(unparsed: &mut Vec<u8>) -> Result<WriteBatch> {
    let (mut reader, mut batch) = (Reader::new(unparsed), WriteBatch::default());
    let incomplete_bytes = loop {
        let remaining_bytes = reader.remaining().len();
        match read_operation(&mut reader) {
            Ok((key, operation)) if is_portable_key(key) => batch.push(key, operation),
            Ok(_) => {}
            Err(DecodeError::Truncated) => break remaining_bytes,
            Err(error) => return Err(error.into()),
        }
    };
    unparsed.drain(..unparsed.len() - incomplete_bytes);
    Ok(batch)
}

/// Passes each chunk of `parts` to `visit_chunk` after its part has been verified.
pub(crate) async fn read_parts(
    store: &BackupStore,
    (id, shard, parts): PartList<'_>,
    progress: &Progress,
    mut visit_chunk: impl AsyncFnMut(Bytes) -> Result<()>,
) -> Result<ShardCounters> {
    let mut tables = CounterTables::default();
    for (index, part) in parts.iter().enumerate() {
        let contents = store.read_part(id, shard, index, part).await?;
        let mut reader = Reader::new(&contents);
        while !reader.is_empty() {
            let chunk = contents.slice_ref(reader.read_bytes()?);
            tables.apply_chunk(&chunk).with_context(|| format!("part {index} of shard {shard} is malformed"))?;
            visit_chunk(chunk).await?;
        }
        progress.add_bytes(contents.len());
    }
    tables.into_counters(shard)
}

/// Returns the results for shards 1 to `shard_count`, in that order.
pub(crate) async fn map_shards<T, F: Future<Output = Result<T>>>(
    shard_count: usize,
    run: impl Fn(ShardId) -> F,
) -> Result<Vec<T>> {
    let tasks = stream::iter(1..=shard_count as u32).map(|shard| {
        let task = run(ShardId(shard));
        async move { task.await.map(|result| (shard, result)) }
    });
    let results: BTreeMap<_, _> = tasks.buffer_unordered(MAX_CONCURRENT_SHARD_COUNT).try_collect().await?;
    Ok(results.into_values().collect())
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::state::StateKey;

    use super::*;

    #[test]
    fn joins_fragments_that_end_anywhere() {
        let (mut snapshot, mut expected_batch) = (WriteBatch::default(), WriteBatch::default());
        snapshot.put(StateKey::new(0, [0; 3]), b"membership");
        for batch in [&mut snapshot, &mut expected_batch] {
            batch.put(StateKey::new(7, [u64::MAX; 3]), &[1; 300]);
            batch.delete(StateKey::new(8, [1000, 0, 0]));
        }
        let (snapshot, expected_bytes) = (snapshot.into_bytes(), expected_batch.into_bytes());
        for fragment_bytes in 1..=snapshot.len() {
            let (mut unparsed, mut batch) = (Vec::new(), WriteBatch::default());
            for fragment in snapshot.chunks(fragment_bytes) {
                unparsed.extend_from_slice(fragment);
                batch.append(&mut take_operations(&mut unparsed).unwrap());
            }
            assert_eq!((batch.into_bytes(), unparsed.len()), (expected_bytes.clone(), 0));
        }
    }
}
