//! Binary encoding: varint primitives for hot paths, and `postcard` for everything else.

use serde::{Deserialize, Serialize};

/// The version of the peer and client protocols, exchanged when a connection opens.
pub const WIRE_VERSION: u16 = 2;
/// The largest frame on a peer or client connection.
pub const MAX_FRAME_BYTES: usize = 64 << 20;
/// Replaces that limit between workers, so that a full frame can still take a batch of any size.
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

#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Writes `bytes` after their length.
#[inline]
pub fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Appends the `postcard` encoding of `value`.
pub fn write_value<T: Serialize + ?Sized>(output: &mut Vec<u8>, value: &T) {
    postcard::to_io(value, output).expect("protocol types serialize into a Vec without errors");
}

pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::new();
    write_value(&mut output, value);
    output
}

pub fn decode_value<'a, T: Deserialize<'a>>(input: &'a [u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(input)?)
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
        let mut value = 0;
        for byte_index in 0..10 {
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
