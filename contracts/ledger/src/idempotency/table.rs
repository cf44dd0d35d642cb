//! The records of the keys that are in use, and the order in which they expire.

use alloc::boxed::Box;
use alloc::collections::LinkedList;
use alloc::vec::Vec;
use core::hash::Hasher;

use kenvat::{ByteString, Encode, Encoder, IdMap, Result, StateReader, StateWriter};

use super::results::{Chunks, split_into_chunks};
use super::{Progress, Waiter};
use crate::budget::{Budget, Pool};

/// A record's id leaves room for two flags in the id of a call or a timer.
pub const RECORD_ID_MASK: u64 = (1 << 60) - 1;
const NO_RECORD: u64 = u64::MAX;
/// The keys that expire within this period share a timer.
const EXPIRY_BUCKET_US: u64 = 10_000_000;

/// Returns the steady time at which the keys of `bucket` expire.
pub fn get_bucket_expiry_us(bucket: u64) -> u64 {
    bucket.saturating_mul(EXPIRY_BUCKET_US)
}

/// With its node in [`KeyTable::records`], it takes 64 bytes, which is a weight of 1.
pub struct KeyRecord {
    /// Further bits of the hash of the scope and the key, whose text is not stored.
    pub checksum: u64,
    /// The hash of the method and its arguments.
    pub fingerprint: u64,
    /// The account that chose the key, and is charged for it.
    pub account: u64,
    /// The next record of the same expiry bucket, or [`NO_RECORD`].
    next_id: u64,
    pub result: Chunks,
    pub(super) progress: Option<Box<Progress>>,
}

impl KeyRecord {
    pub(super) fn new(checksum: u64, fingerprint: u64, account: u64, progress: Option<Progress>) -> Self {
        let progress = progress.map(Box::new);
        Self { checksum, fingerprint, account, next_id: NO_RECORD, result: Chunks::new(), progress }
    }

    pub fn get_weight(&self) -> u32 {
        1 + self.progress.as_ref().map_or(self.result.len() as u32, |progress| {
            progress.reserved_weight + (progress.waiters.len() + progress.receipt_waiters.len()) as u32
        })
    }
}

#[derive(Default)]
pub struct KeyTable {
    /// The key of the hash function, drawn on first use. Nobody can find colliding keys or arguments without it.
    secret: Option<(u64, u64)>,
    pub records: IdMap<KeyRecord>,
    /// The first record of each expiry bucket. A bucket has a timer for as long as it is listed.
    first_id_by_bucket: IdMap<u64>,
}

impl KeyTable {
    /// Returns whether any key has ever been used.
    pub fn has_secret(&self) -> bool {
        self.secret.is_some()
    }

    pub fn prepare_secret(&mut self) -> Result {
        if self.secret.is_none() {
            let mut words = [[0; 8]; 2];
            kenvat::fill_random(words.as_flattened_mut())?;
            self.secret = Some(words.map(u64::from_le_bytes).into());
        }
        Ok(())
    }

    /// Returns two independent hashes of the encoding of `value`. [`Self::prepare_secret`] must have been called.
    #[allow(deprecated, reason = "`core` has no other keyed hash, and this one is fixed to SipHash-2-4")]
    pub fn hash_value(&self, value: &dyn Encode) -> [u64; 2] {
        let (first_word, second_word) = self.secret.expect("the secret was prepared");
        let mut hasher = core::hash::SipHasher::new_with_keys(first_word, second_word);
        Encoder::run_on_stack(|encoder| {
            value.encode(encoder);
            hasher.write(encoder.bytes());
        });
        // No encoding is a prefix of another, so the extended input is that of no other value.
        let first_hash = hasher.finish();
        hasher.write(&[0]);
        [first_hash, hasher.finish()]
    }

    /// Lets a record expire at the steady time `expiry_us` or slightly later. Returns its bucket, if that needs a timer.
    pub fn schedule_expiry(&mut self, record_id: u64, expiry_us: u64) -> Option<u64> {
        let (record, bucket) = (self.records.get_mut(record_id)?, expiry_us.div_ceil(EXPIRY_BUCKET_US));
        let next_id = self.first_id_by_bucket.insert(bucket, record_id);
        record.next_id = next_id.unwrap_or(NO_RECORD);
        next_id.is_none().then_some(bucket)
    }

    /// Takes a record out of `bucket`, and returns its id.
    pub fn pop_expired(&mut self, bucket: u64) -> Option<u64> {
        let first_id = self.first_id_by_bucket.get_mut(bucket)?;
        let record_id = *first_id;
        match self.records.get(record_id).map_or(NO_RECORD, |record| record.next_id) {
            NO_RECORD => _ = self.first_id_by_bucket.remove(bucket),
            next_id => *first_id = next_id,
        }
        Some(record_id)
    }

    pub async fn export_state(&self, writer: &mut StateWriter) {
        writer.write_record(&self.secret).await;
        writer.write_sequence(self.first_id_by_bucket.iter()).await;
        for (record_id, record) in self.records.iter() {
            let KeyRecord { checksum, fingerprint, account, next_id, result, progress } = record;
            let result = ByteString(Vec::from_iter(result.iter().copied()).into_flattened());
            writer
                .write_record(&((record_id, checksum, fingerprint, account, next_id, result, progress.is_some()),))
                .await;
            if let Some(progress) = progress {
                let Progress { kind, retention_us, reserved_weight, is_delegated, is_accepted, has_result, .. } =
                    **progress;
                writer
                    .write_record(&(kind, retention_us, reserved_weight, is_delegated, is_accepted, has_result))
                    .await;
                writer.write_sequence(progress.waiters.iter()).await;
                writer.write_sequence(progress.receipt_waiters.iter()).await;
            }
        }
        writer.write_record(&()).await;
    }

    /// Counts the records in `budget`.
    pub async fn import_state(reader: &mut StateReader, budget: &mut Budget) -> Result<Self> {
        let secret = reader.read_record().await?;
        let mut table = Self { secret, records: IdMap::new(), first_id_by_bucket: reader.read_id_map().await? };
        while let Some((record_id, checksum, fingerprint, account, next_id, ByteString(result), has_progress)) =
            reader.read_element().await?
        {
            let result = split_into_chunks(&result);
            let mut record = KeyRecord { checksum, fingerprint, account, next_id, result, progress: None };
            if has_progress {
                let (kind, retention_us, reserved_weight, is_delegated, is_accepted, has_result) =
                    reader.read_record().await?;
                let (waiters, receipt_waiters) = (read_waiters(reader).await?, read_waiters(reader).await?);
                let progress = Progress {
                    kind,
                    retention_us,
                    reserved_weight,
                    is_delegated,
                    is_accepted,
                    has_result,
                    waiters,
                    receipt_waiters,
                };
                record.progress = Some(Box::new(progress));
            }
            budget.add_usage(account, Pool::Keys, record.get_weight());
            table.records.insert(record_id, record);
        }
        Ok(table)
    }
}

async fn read_waiters(reader: &mut StateReader) -> Result<LinkedList<Waiter>> {
    let mut waiters = LinkedList::new();
    while let Some(waiter) = reader.read_element().await? {
        waiters.push_back(waiter);
    }
    Ok(waiters)
}
