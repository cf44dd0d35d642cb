//! LZ4 compression of write batches. `journal/one-host-speed.md` has the measurements.
//!
//! The leader compresses a batch once, for all links and logs. A replica decompresses it when it is first read or flushed.
//! The encoding is [`COMPRESSED_MARKER`], the batch's length as a varint, and one LZ4 block.

use bytes::Bytes;
use kenvat_protocol::codec::{DecodeError, Reader, write_varint};

/// No operation starts with this byte.
const COMPRESSED_MARKER: u8 = 0xff;
/// A smaller batch has few repetitions, and takes one log block anyway.
const MIN_COMPRESSED_BATCH_BYTES: usize = 1024;
/// One byte of an LZ4 block adds at most this much output.
const MAX_COMPRESSION_RATIO: usize = 255;

/// Returns the smaller of the encoded write batch `batch` and its compressed form. Storage applies either.
pub fn compress_batch(batch: Bytes) -> Bytes {
    if batch.len() < MIN_COMPRESSED_BATCH_BYTES {
        return batch;
    }
    let mut output = vec![COMPRESSED_MARKER];
    write_varint(&mut output, batch.len() as u64);
    let header_length = output.len();
    output.resize(header_length + lz4_flex::block::get_maximum_output_size(batch.len()), 0);
    let block_length = lz4_flex::block::compress_into(&batch, &mut output[header_length..]);
    output.truncate(header_length + block_length.expect("the output has the maximum size"));
    if output.len() < batch.len() { output.into() } else { batch }
}

/// Returns the length of the batch that `stored` holds.
pub fn get_batch_length(stored: &[u8]) -> usize {
    split_header(stored).map_or(stored.len(), |(length, _)| length)
}

/// Reverses [`compress_batch`].
pub fn decompress_batch(stored: &Bytes) -> Result<Bytes, DecodeError> {
    let Some((length, block)) = split_header(stored) else { return Ok(stored.clone()) };
    let batch = lz4_flex::block::decompress(block, length).ok().filter(|batch| batch.len() == length);
    batch.map(Bytes::from).ok_or(DecodeError::InvalidValue { field: "compressed batch length", value: length as u64 })
}

/// Returns the batch's length and the LZ4 block. A malformed header gives `None`, and fails to decode as an operation.
fn split_header(stored: &[u8]) -> Option<(usize, &[u8])> {
    let mut reader = Reader::new(stored.strip_prefix(&[COMPRESSED_MARKER])?);
    let length = usize::try_from(reader.read_varint().ok()?).ok()?;
    (length / MAX_COMPRESSION_RATIO <= stored.len()).then(|| (length, reader.remaining()))
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::state::{MemoryState, StateKey, WriteBatch};
    use rand::{RngCore, SeedableRng};

    use super::*;

    fn encode_batch(value: &[u8]) -> Bytes {
        let mut batch = WriteBatch::default();
        batch.put(StateKey::new(1, [2, 3, 4]), value);
        batch.into_bytes()
    }

    #[test]
    fn compresses_only_batches_that_shrink() {
        let mut random_value = vec![0; 5000];
        rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut random_value);
        for (value, is_compressed) in [(vec![0; 100], false), (random_value, false), (vec![0; 4 << 20], true)] {
            let batch = encode_batch(&value);
            let stored = compress_batch(batch.clone());
            assert_eq!(stored != batch, is_compressed);
            assert_eq!(get_batch_length(&stored), batch.len());
            assert_eq!(decompress_batch(&stored), Ok(batch));
        }
    }

    #[test]
    fn rejects_truncated_blocks_and_impossible_lengths() {
        let stored = compress_batch(encode_batch(&[7; 5000]));
        let mut oversized = vec![COMPRESSED_MARKER];
        write_varint(&mut oversized, 1 << 60);
        for malformed in (1..stored.len()).map(|length| stored.slice(..length)).chain([oversized.into()]) {
            let result = decompress_batch(&malformed).and_then(|batch| MemoryState::default().apply_batch(&batch));
            assert!(result.is_err(), "{malformed:?}");
        }
    }
}
