//! Binary encoding: varint primitives for hot paths, and `postcard` for everything else.

use serde::{Deserialize, Serialize};

/// The largest frame on a peer or client connection.
pub const MAX_FRAME_BYTES: usize = 64 << 20;
/// The largest frame between workers, so that a full frame can still take a batch of any size.
pub const MAX_PEER_FRAME_BYTES: usize = MAX_FRAME_BYTES + crate::state::MAX_BATCH_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("input ends inside a value")]
    Truncated,
    #[error("{field} has invalid value {value}")]
    InvalidValue { field: &'static str, value: u64 },
    #[error("malformed record: {0}")]
    Malformed(#[from] postcard::Error),
}

/// The continuation bits of eight bytes of a varint.
const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

/// Most values are ids of five or six bytes, and a loop over those mispredicts its exit.
#[inline]
pub fn write_varint(output: &mut Vec<u8>, value: u64) {
    if value < 0x80 {
        return output.push(value as u8);
    }
    if value >> 56 != 0 {
        return write_long_varint(output, value);
    }
    let word = spread_bits(value);
    let unused_byte_count = word.leading_zeros() as usize / 8;
    output.extend_from_slice(&(word | CONTINUATION_BITS >> (8 * unused_byte_count + 8)).to_le_bytes());
    output.truncate(output.len() - unused_byte_count);
}

/// The ids of purses have nine or ten bytes. The highest bit of `value` is both the ninth's continuation bit and the tenth byte.
#[inline(never)]
fn write_long_varint(output: &mut Vec<u8>, value: u64) {
    let last_bytes = u128::from(value >> 56 | value >> 63 << 8);
    output.extend_from_slice(
        &(u128::from(spread_bits(value) | CONTINUATION_BITS) | last_bytes << 64).to_le_bytes()[..10],
    );
    output.truncate(output.len() - usize::from(value >> 63 == 0));
}

/// Returns the lowest 56 bits of `value`, seven in each byte.
#[inline(always)]
fn spread_bits(value: u64) -> u64 {
    let word = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1
}

/// Reverses [`spread_bits`], and ignores the continuation bits of `word`.
#[inline(always)]
fn gather_bits(word: u64) -> u64 {
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4
}

/// Writes `bytes` after their length.
#[inline]
pub fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Appends the `postcard` encoding of `value`.
pub fn write_value<T: Serialize + ?Sized>(output: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Appender(output))
        .expect("protocol types serialize into a Vec without errors");
}

/// Appends the many one-byte fields of a record without a call of `memcpy` for each.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            &[byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::with_capacity(64);
    write_value(&mut output, value);
    output
}

pub fn decode_value<'a, T: Deserialize<'a>>(input: &'a [u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(input)?)
}

/// Decodes the last field of a record, which those of earlier versions lack. Use it as its `deserialize_with`.
pub fn decode_trailer<'a, D: serde::Deserializer<'a>, T: Deserialize<'a> + Default>(input: D) -> Result<T, D::Error> {
    Ok(T::deserialize(input).unwrap_or_default())
}

/// A cursor over untrusted bytes.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(input: &'a [u8]) -> Self {
        Self { remaining: input }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    #[inline]
    pub fn remaining(&self) -> &'a [u8] {
        self.remaining
    }

    #[inline]
    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        self.remaining.split_off_first().copied().ok_or(DecodeError::Truncated)
    }

    #[inline]
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        let Some(&bytes) = self.remaining.first_chunk() else { return self.read_varint_bytewise(None) };
        let word = u64::from_le_bytes(bytes);
        if word & 0x80 == 0 {
            self.remaining = &self.remaining[1..];
            return Ok(word & 0x7f);
        }
        let end_bits = !word & CONTINUATION_BITS;
        if end_bits == 0 {
            return self.read_varint_bytewise(Some(word));
        }
        self.remaining = &self.remaining[end_bits.trailing_zeros() as usize / 8 + 1..];
        Ok(gather_bits(word & (end_bits ^ (end_bits - 1))))
    }

    /// `first_word` has the next eight bytes, if the varint is longer than those.
    #[inline(never)]
    fn read_varint_bytewise(&mut self, first_word: Option<u64>) -> Result<u64, DecodeError> {
        let (mut value, first_index) = first_word.map_or((0, 0), |word| (gather_bits(word), size_of_val(&word)));
        self.remaining = &self.remaining[first_index..];
        for byte_index in first_index..10 {
            let byte = self.read_u8()?;
            value |= u64::from(byte & 0x7f) << (7 * byte_index);
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(DecodeError::InvalidValue { field: "varint", value })
    }

    #[inline]
    pub fn read_varint_u32(&mut self) -> Result<u32, DecodeError> {
        let value = self.read_varint()?;
        u32::try_from(value).map_err(|_| DecodeError::InvalidValue { field: "32-bit varint", value })
    }

    #[inline]
    pub fn read_exact(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.remaining.split_off(..length).ok_or(DecodeError::Truncated)
    }

    /// Reads what [`write_bytes`] wrote.
    #[inline]
    pub fn read_bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.read_varint_u32()?;
        self.read_exact(length as usize)
    }

    /// Reads what [`write_value`] wrote.
    pub fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let (value, remaining) = postcard::take_from_bytes(self.remaining)?;
        self.remaining = remaining;
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_of_every_length_match_postcard_at_any_distance_from_the_end() {
        let bit_patterns = (0..64).flat_map(|shift| [1 << shift, u64::MAX >> shift, 0x9e37_79b9_7f4a_7c15 >> shift]);
        for value in bit_patterns.chain([0]) {
            let mut encoded = Vec::new();
            write_varint(&mut encoded, value);
            assert_eq!(encoded, postcard::to_stdvec(&value).unwrap());
            assert_eq!(Reader::new(&encoded[..encoded.len() - 1]).read_varint(), Err(DecodeError::Truncated));
            for suffix in (0..9).flat_map(|length| [vec![0xff; length], vec![0x55; length]]) {
                let input = [&encoded[..], &suffix].concat();
                let mut reader = Reader::new(&input);
                assert_eq!((reader.read_varint(), reader.remaining()), (Ok(value), &suffix[..]));
            }
        }
    }
}
