//! The method and the payload of a message, which are nearly always short.

use std::fmt;
use std::ops::Deref;

use bytes::Bytes;
use serde::{Serialize, Serializer};

/// Immutable bytes that are stored in place up to `CAPACITY`, which must be below 256, and shared beyond it.
///
/// A short value needs no allocation, no atomic reference count and no cache miss of its own (journal/cache-misses.md).
#[derive(Clone)]
pub struct InlineBytes<const CAPACITY: usize>(Storage<CAPACITY>);

#[derive(Clone)]
enum Storage<const CAPACITY: usize> {
    Inline { length: u8, bytes: [u8; CAPACITY] },
    Shared(Bytes),
}

impl<const CAPACITY: usize> InlineBytes<CAPACITY> {
    pub const fn new() -> Self {
        const { assert!(CAPACITY <= u8::MAX as usize) };
        Self(Storage::Inline { length: 0, bytes: [0; CAPACITY] })
    }

    #[inline]
    pub fn copy_from_slice(source: &[u8]) -> Self {
        Self::copy_or_share(source, || Bytes::copy_from_slice(source))
    }

    /// Returns `source`, which lies within `buffer`.
    #[inline]
    pub fn from_subslice(buffer: &Bytes, source: &[u8]) -> Self {
        Self::copy_or_share(source, || buffer.slice_ref(source))
    }

    #[inline]
    fn copy_or_share(source: &[u8], share: impl FnOnce() -> Bytes) -> Self {
        if source.len() > CAPACITY {
            return Self(Storage::Shared(share()));
        }
        let mut value = Self::new();
        if let Storage::Inline { length, bytes } = &mut value.0 {
            bytes[..source.len()].copy_from_slice(source);
            *length = source.len() as u8;
        }
        value
    }

    pub fn to_bytes(&self) -> Bytes {
        match &self.0 {
            Storage::Inline { .. } => Bytes::copy_from_slice(self),
            Storage::Shared(bytes) => bytes.clone(),
        }
    }
}

impl<const CAPACITY: usize> Default for InlineBytes<CAPACITY> {
    fn default() -> Self {
        Self::new()
    }
}

impl<const CAPACITY: usize> Deref for InlineBytes<CAPACITY> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Storage::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Storage::Shared(bytes) => bytes,
        }
    }
}

impl<const CAPACITY: usize, Source: AsRef<[u8]> + Into<Bytes>> From<Source> for InlineBytes<CAPACITY> {
    #[inline]
    fn from(source: Source) -> Self {
        match source.as_ref() {
            bytes if bytes.len() <= CAPACITY => Self::copy_from_slice(bytes),
            _ => Self(Storage::Shared(source.into())),
        }
    }
}

impl<const CAPACITY: usize> PartialEq for InlineBytes<CAPACITY> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<const CAPACITY: usize> Eq for InlineBytes<CAPACITY> {}

impl<const CAPACITY: usize, Other: AsRef<[u8]> + ?Sized> PartialEq<Other> for InlineBytes<CAPACITY> {
    #[inline]
    fn eq(&self, other: &Other) -> bool {
        **self == *other.as_ref()
    }
}

/// The encoding is that of [`Bytes`].
impl<const CAPACITY: usize> Serialize for InlineBytes<CAPACITY> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<const CAPACITY: usize> fmt::Debug for InlineBytes<CAPACITY> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "b\"{}\"", self.escape_ascii())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_its_content_on_both_sides_of_the_capacity() {
        let buffer = Bytes::from_iter(0..20);
        for length in 0..=10 {
            let expected = &buffer[3..3 + length];
            let values: [InlineBytes<8>; 3] = [
                InlineBytes::copy_from_slice(expected),
                InlineBytes::from_subslice(&buffer, expected),
                expected.to_vec().into(),
            ];
            for value in &values {
                assert_eq!(value, expected);
                assert_eq!(value.to_bytes(), expected);
                assert_eq!(crate::codec::encode_value(value), crate::codec::encode_value(&value.to_bytes()));
            }
            assert_eq!(values[1].as_ptr() == expected.as_ptr(), length > 8, "only a long value shares the buffer");
        }
    }
}
