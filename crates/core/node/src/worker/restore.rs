//! A shard leader's part in a restore: it commits the chunks of a backup like any batches, and then opens the kernel.
//! The ids of a shard that a restored cluster adds need one such batch too.

use std::collections::VecDeque;

use kenvat_kernel::restore::{build_final_batch, build_id_skip_batch};
use kenvat_protocol::backup::{
    BackupResponse, MAX_FRAGMENT_WINDOW, RESTORE_PROGRESS_KEY, RESTORE_SOURCE_KEY, RestoreProgress, RestoreStep,
    TOKEN_POLICY_KEY, TokenPolicy, is_portable_key,
};
use kenvat_protocol::codec::{Reader, decode_value, encode_value};
use kenvat_protocol::events::{Actor, AdministrativeEvent, create_event_key};
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::state::{MAX_BATCH_BYTES, StateError, WriteBatch, read_operation};
use kenvat_protocol::versions::{FormatVersion, check_shard_version};
use kenvat_protocol::{BatchId, ShardId};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use super::Worker;
use super::backup::{BackupResult, Requester};

/// Leaves room in a batch for the progress.
const MAX_CHUNK_BYTES: u64 = MAX_BATCH_BYTES as u64 - 64;

/// A shard that this worker leads, and that has no kernel until its restore is finished.
pub(super) struct RestoringShard {
    term: u64,
    /// Whether it waits only for a batch of its own, and for no operator.
    pub is_preparing: bool,
    /// The fragments of the next chunk.
    received: Vec<u8>,
    last_batch: BatchId,
    /// The progress after `last_batch`.
    proposed: RestoreProgress,
    /// Each waits for the commit of its batch. There is one for each uncommitted batch, and further ones for repetitions.
    requesters: VecDeque<(BatchId, Requester)>,
}

impl Worker {
    /// Takes over the restore or the preparation of `shard`, and returns false if it needs neither.
    pub(super) fn resume_restore(&mut self, shard: ShardId, term: u64) -> Result<bool, StateError> {
        let Some(restore) = self.settings.restore else { return Ok(false) };
        let proposed = self.read_restore_progress(shard)?;
        if proposed.is_finished {
            return Ok(false);
        }
        // The cluster of the backup may have added a shard with this id too.
        let (is_added, rng) = (shard.0 > restore.shard_count, &mut self.create_id_rng(shard));
        let mut preparation =
            is_added.then(|| build_id_skip_batch(&mut self.storage.state_reader(shard), rng)).transpose()?;
        let progress = encode_value(&RestoreProgress { chunk_count: 0, is_finished: true });
        preparation.iter_mut().for_each(|batch| batch.put(RESTORE_PROGRESS_KEY, &progress));
        let is_preparing = preparation.is_some();
        let (received, last_batch, requesters) = Default::default();
        let restoring_shard = RestoringShard { term, is_preparing, received, last_batch, proposed, requesters };
        self.restoring_shards.insert(shard, restoring_shard);
        if let Some(batch) = preparation {
            // An archive needs no snapshot of a shard whose first batch has a stamp.
            let (stamp, batch) = (self.create_stamp(), batch.into_bytes());
            self.replicator.propose(
                shard,
                BatchId(1),
                if stamp.cut > 0 { stamp.prepend_to_batch(&batch) } else { batch },
            );
        }
        Ok(true)
    }

    /// Differs for each process, shard and moment.
    fn create_id_rng(&self, shard: ShardId) -> ChaCha12Rng {
        let mut rng = ChaCha12Rng::seed_from_u64(self.incarnation ^ self.clock.now.0);
        rng.set_stream(shard.0.into());
        rng
    }

    pub(super) fn handle_restore_step(
        &mut self,
        requester: Requester,
        shard: ShardId,
        backup_id: u64,
        step: RestoreStep,
    ) -> BackupResult {
        if self.settings.restore.is_none_or(|restore| restore.backup_id != backup_id) {
            return Err(format!("the cluster was not created to restore backup {backup_id:016x}"));
        }
        let progress = self.read_restore_progress(shard).map_err(|error| error.to_string())?;
        let has_source =
            self.storage.read_state(shard, RESTORE_SOURCE_KEY).map_err(|error| error.to_string())?.is_some();
        let rng = &mut self.create_id_rng(shard);
        let Some(restoring_shard) = self.restoring_shards.get_mut(&shard).filter(|shard| !shard.is_preparing) else {
            if !progress.is_finished {
                return Err(format!("worker {} does not lead shard {shard}", self.id));
            }
            return self.describe_restore(shard, progress, 0);
        };
        let RestoringShard { received, proposed, requesters, last_batch, .. } = restoring_shard;
        // The client repeats the request.
        if requesters.len() >= 2 * MAX_FRAGMENT_WINDOW {
            return Ok(None);
        }
        let (batch, next_progress) = match step {
            RestoreStep::Begin { source } if !has_source && requesters.is_empty() => {
                let mut batch = WriteBatch::default();
                batch.put(RESTORE_SOURCE_KEY, &source);
                (Ok(batch), progress)
            }
            RestoreStep::WriteChunk { size_bytes, .. } if size_bytes > MAX_CHUNK_BYTES => {
                return Err(format!("chunk size {size_bytes} exceeds the limit of {MAX_CHUNK_BYTES} bytes"));
            }
            RestoreStep::WriteChunk { chunk_index, size_bytes, offset, fragment }
                if (chunk_index, offset) == (proposed.chunk_count, received.len() as u64) && !proposed.is_finished =>
            {
                received.extend_from_slice(&fragment[..fragment.len().min(size_bytes.saturating_sub(offset) as usize)]);
                if (received.len() as u64) < size_bytes {
                    let received_bytes = received.len();
                    return self.describe_restore(shard, progress, received_bytes);
                }
                (
                    decode_chunk(&std::mem::take(received), self.router.map().formats.active),
                    RestoreProgress { chunk_count: chunk_index + 1, ..progress },
                )
            }
            RestoreStep::Finish { chunk_count, revoked_serials }
                if chunk_count == progress.chunk_count && requesters.is_empty() =>
            {
                let mut batch =
                    build_final_batch(shard, revoked_serials.as_deref(), &mut self.storage.state_reader(shard), rng);
                let token_policy = revoked_serials.map_or(TokenPolicy::Keep, |_| TokenPolicy::Revoke);
                batch.iter_mut().for_each(|batch| batch.put(TOKEN_POLICY_KEY, &encode_value(&token_policy)));
                if let (Ok(batch), ShardId::ROOT) = (&mut batch, shard) {
                    let arguments = [("keep_tokens", &(token_policy == TokenPolicy::Keep) as _)];
                    let event = AdministrativeEvent::new(
                        "restore",
                        &arguments,
                        Actor::from_admin_token(self.router.map().admin_token),
                    );
                    batch.put(create_event_key((self.clock.unix_time_us, 0)), &encode_value(&event));
                }
                (batch, RestoreProgress { is_finished: true, ..progress })
            }
            _ if !requesters.is_empty() => {
                requesters.push_back((*last_batch, requester));
                return Ok(None);
            }
            _ => {
                let received_bytes = received.len();
                return self.describe_restore(shard, progress, received_bytes);
            }
        };
        let mut batch = batch.map_err(|error| error.to_string())?;
        batch.put(RESTORE_PROGRESS_KEY, &encode_value(&next_progress));
        (*last_batch, *proposed) = (BatchId(last_batch.0 + 1), next_progress);
        requesters.push_back((*last_batch, requester));
        self.replicator.propose(shard, *last_batch, batch.into_bytes());
        Ok(None)
    }

    pub(super) fn handle_restore_commit(&mut self, shard: ShardId, batch: BatchId) {
        let Some(restoring_shard) = self.restoring_shards.get_mut(&shard) else { return };
        let answered_count = restoring_shard.requesters.partition_point(|(awaited, _)| *awaited <= batch);
        let (term, requesters) =
            (restoring_shard.term, Vec::from_iter(restoring_shard.requesters.drain(..answered_count)));
        if restoring_shard.is_preparing {
            self.restoring_shards.remove(&shard);
            return self.start_leading(shard, term);
        }
        // Storage has reported an unreadable replica, whose repair ends this leadership.
        let Ok(progress) = self.read_restore_progress(shard) else { return };
        if progress.is_finished {
            tracing::info!(worker = %self.id, %shard, "restored the shard");
            self.restoring_shards.remove(&shard);
            self.start_leading(shard, term);
        }
        for (_, requester) in requesters {
            let result = self.describe_restore(shard, progress, 0);
            self.send_backup_result(requester, result);
        }
    }

    fn describe_restore(&mut self, shard: ShardId, committed: RestoreProgress, received_bytes: usize) -> BackupResult {
        let encoded = self.storage.read_state(shard, TOKEN_POLICY_KEY).map_err(|error| error.to_string())?;
        let token_policy =
            encoded.map(|encoded| decode_value(&encoded)).transpose().map_err(|error| error.to_string())?;
        let source = self.storage.read_state(shard, RESTORE_SOURCE_KEY).map_err(|error| error.to_string())?;
        Ok(Some(BackupResponse::Progress { committed, received_bytes: received_bytes as u64, token_policy, source }))
    }

    fn read_restore_progress(&mut self, shard: ShardId) -> Result<RestoreProgress, StateError> {
        let encoded = self.storage.read_state(shard, RESTORE_PROGRESS_KEY)?;
        Ok(encoded.map(|encoded| decode_value(&encoded)).transpose()?.unwrap_or_default())
    }
}

/// A malformed batch would count as damage on every replica.
fn decode_chunk(operations: &[u8], active_version: FormatVersion) -> Result<WriteBatch, StateError> {
    let (mut reader, mut batch) = (Reader::new(operations), WriteBatch::with_capacity(operations.len()));
    while !reader.is_empty() {
        match read_operation(&mut reader)? {
            (key, operation) if is_portable_key(key) => {
                check_shard_version(key, operation, active_version, "this cluster")?;
                batch.push(key, operation);
            }
            (key, _) => return Err(StateError(format!("a backup must not hold {key:?}"))),
        }
    }
    Ok(batch)
}
