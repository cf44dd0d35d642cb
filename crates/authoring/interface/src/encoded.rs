//! Values that stay encoded, or are decoded on demand.

use alloc::boxed::Box;
use core::marker::PhantomData;

use crate::limits::MAX_DATA_BYTES;
use crate::nullable::AMBIGUOUS_OPTION_MESSAGE;
use crate::{Decode, Decoder, Encode, EncodeAs, Encoder, Result, cbor, decode_payload, ensure, refuse_option};

/// A value without references that is passed on as it arrived. Its receiver checks that it is a `T`.
pub struct Encoded<'a, T> {
    bytes: &'a [u8],
    value_type: PhantomData<T>,
}

impl<'a, T: Decode<'a>> Encode for Encoded<'a, T> {
    #[inline]
    fn encode(&self, encoder: &mut Encoder<'_>) {
        encoder.write_encoded(self.bytes);
    }

    fn check_option_content<O>() {
        const { assert!(!T::IS_NULLABLE, "{}", AMBIGUOUS_OPTION_MESSAGE) };
    }
}

impl<'a, T: Decode<'a>> EncodeAs<T> for Encoded<'a, T> {}

impl<'a, T: Decode<'a>> Decode<'a> for Encoded<'a, T> {
    const IS_NULLABLE: bool = T::IS_NULLABLE;

    #[inline]
    fn decode(decoder: &mut Decoder<'a>) -> Result<Self> {
        Ok(Self { bytes: decoder.read_encoded()?, value_type: PhantomData })
    }
}

/// An array whose elements are decoded one at a time, with no allocation. It must be the last value of its payload.
pub struct List<'a, T> {
    decoder: Decoder<'a>,
    remaining_count: usize,
    element_type: PhantomData<T>,
}

impl<'a, T> Decode<'a> for List<'a, T> {
    fn decode(decoder: &mut Decoder<'a>) -> Result<Self> {
        let remaining_count = decoder.begin_array()?;
        Ok(Self { decoder: decoder.take_rest(), remaining_count, element_type: PhantomData })
    }
}

impl<T> List<'_, T> {
    pub fn remaining_count(&self) -> usize {
        self.remaining_count
    }
}

impl<'a, T: Decode<'a>> Iterator for List<'a, T> {
    type Item = Result<T>;

    /// The iteration ends after an error.
    fn next(&mut self) -> Option<Result<T>> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        Some(self.decoder.read().inspect_err(|_| self.remaining_count = 0))
    }
}

/// Enough for any integer.
const INLINE_BYTES: usize = 10;

/// Any value without references, of at most [`MAX_DATA_BYTES`] when encoded. The default is null.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Data(DataStorage);

#[derive(Clone, Debug, PartialEq, Eq)]
enum DataStorage {
    Inline { length: u8, bytes: [u8; INLINE_BYTES] },
    Allocated(Box<[u8]>),
}

impl Data {
    /// The receiver refuses a `value` that is too large or contains a reference.
    pub fn new(value: &(impl Encode + ?Sized)) -> Self {
        Encoder::run_on_stack(|encoder| {
            value.encode(encoder);
            Self::from_encoded(encoder.bytes())
        })
    }

    #[inline]
    fn from_encoded(encoded: &[u8]) -> Self {
        let mut bytes = [0; INLINE_BYTES];
        let Some(prefix) = bytes.get_mut(..encoded.len()) else { return Self(DataStorage::Allocated(encoded.into())) };
        prefix.copy_from_slice(encoded);
        Self(DataStorage::Inline { length: encoded.len() as u8, bytes })
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            DataStorage::Inline { length, bytes } => bytes.get(..usize::from(*length)).unwrap_or_default(),
            DataStorage::Allocated(bytes) => bytes,
        }
    }

    pub fn to_value<'a, T: Decode<'a>>(&'a self) -> Result<T> {
        decode_payload(self.as_bytes(), &mut [])
    }
}

impl Default for Data {
    fn default() -> Self {
        Self::from_encoded(&[cbor::NULL])
    }
}

impl Encode for Data {
    #[inline]
    fn encode(&self, encoder: &mut Encoder<'_>) {
        encoder.write_encoded(self.as_bytes());
    }

    #[inline]
    fn is_absent(&self) -> bool {
        matches!(self.as_bytes(), [cbor::NULL])
    }

    fn check_option_content<O>() {
        refuse_option::<O>();
    }
}

impl Decode<'_> for Data {
    const IS_NULLABLE: bool = true;

    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        let bytes = decoder.read_encoded()?;
        let (size, limit) = (bytes.len() as u64, MAX_DATA_BYTES as u64);
        ensure!(size <= limit, LimitExceeded, "size {} exceeds the limit of {} bytes", { size }, { limit });
        Ok(Self::from_encoded(bytes))
    }

    #[inline]
    fn from_absent() -> Option<Self> {
        Some(Self::default())
    }
}
