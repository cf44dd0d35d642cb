//! Reading values from untrusted bytes.

use kenvat_abi::{Handle, REFERENCE_TAG};

use crate::{Error, Result, cbor, ensure, format_error};

/// A value that is read from exactly one CBOR data item, and may borrow from the payload.
pub trait Decode<'a>: Sized {
    fn decode(decoder: &mut Decoder<'a>) -> Result<Self>;

    /// Returns the value of an omitted field or trailing argument, or `None` if it is required.
    #[inline]
    fn from_absent() -> Option<Self> {
        None
    }
}

/// A value that borrows nothing from its payload.
pub trait DecodeOwned: for<'a> Decode<'a> + 'static {}

impl<T: for<'a> Decode<'a> + 'static> DecodeOwned for T {}

/// Decodes all of `bytes`. The entries of `handles` that the value takes become [`Handle::NONE`].
pub fn decode_payload<'a, T: Decode<'a>>(bytes: &'a [u8], handles: &'a mut [Handle]) -> Result<T> {
    Decoder::new(bytes, handles).read_last()
}

/// The unread part of a payload, and its reference table.
pub struct Decoder<'a> {
    bytes: &'a [u8],
    position: usize,
    handles: &'a mut [Handle],
}

impl<'a> Decoder<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], handles: &'a mut [Handle]) -> Self {
        Self { bytes, position: 0, handles }
    }

    #[inline(always)]
    pub fn remaining_bytes(&self) -> &'a [u8] {
        self.bytes.get(self.position..).unwrap_or_default()
    }

    /// Returns the reference table, in which taken entries are [`Handle::NONE`].
    #[inline]
    pub fn handles(&self) -> &[Handle] {
        self.handles
    }

    #[inline]
    pub fn read<T: Decode<'a>>(&mut self) -> Result<T> {
        T::decode(self)
    }

    /// Reads a value that must end the payload.
    #[inline]
    pub fn read_last<T: Decode<'a>>(&mut self) -> Result<T> {
        let value = T::decode(self)?;
        self.expect_end()?;
        Ok(value)
    }

    pub fn expect_end(&self) -> Result {
        if self.position == self.bytes.len() { Ok(()) } else { Err(self.create_type_error("the end of the payload")) }
    }

    #[inline(always)]
    pub(crate) fn peek_byte(&self) -> Option<u8> {
        self.bytes.get(self.position).copied()
    }

    #[inline(always)]
    pub(crate) fn has_major_type(&self, major_type: u8) -> bool {
        matches!(self.peek_byte(), Some(byte) if byte & cbor::MAJOR_TYPE_MASK == major_type)
    }

    /// Returns an error which says that the next item is not `expected`.
    #[cold]
    #[inline(never)]
    pub fn create_type_error(&self, expected: &str) -> Error {
        let found = self.peek_byte().map_or("the end of the payload", cbor::describe_item);
        format_error!(InvalidArgument, "expected {expected}, found {found}")
    }

    /// Returns the argument of the next head, and advances past it only if it is complete and has `major_type`.
    /// The result is a plain integer because Wasm returns anything larger through memory.
    #[inline(never)]
    fn advance_past_head(&mut self, major_type: u8) -> u64 {
        let Some((&initial_byte, rest)) = self.remaining_bytes().split_first() else { return 0 };
        let additional_information = initial_byte ^ major_type;
        if additional_information < 24 {
            self.position += 1;
            return u64::from(additional_information);
        }
        let (argument, head_bytes) = match additional_information {
            24 => (rest.first().map(|&byte| u64::from(byte)), 2),
            25 => (rest.first_chunk().map(|&bytes| u64::from(u16::from_be_bytes(bytes))), 3),
            26 => (rest.first_chunk().map(|&bytes| u64::from(u32::from_be_bytes(bytes))), 5),
            27 => (rest.first_chunk().map(|&bytes| u64::from_be_bytes(bytes)), 9),
            _ => (None, 0),
        };
        let Some(argument) = argument else { return 0 };
        self.position += head_bytes;
        argument
    }

    #[inline(always)]
    pub(crate) fn read_head(&mut self, major_type: u8) -> Result<u64> {
        let start = self.position;
        let argument = self.advance_past_head(major_type);
        if self.position == start { Err(self.create_head_error(major_type)) } else { Ok(argument) }
    }

    #[cold]
    #[inline(never)]
    fn create_head_error(&self, major_type: u8) -> Error {
        match self.peek_byte() {
            Some(byte) if byte ^ major_type < 28 => self.create_truncation_error(),
            _ => self.create_type_error(cbor::describe_item(major_type)),
        }
    }

    #[cold]
    #[inline(never)]
    fn create_truncation_error(&self) -> Error {
        format_error!(InvalidArgument, "the payload is truncated after {} bytes", self.bytes.len() as u64)
    }

    /// Reads a length. Every element takes a byte at least, so the result is bounded by the size of the payload.
    #[inline(always)]
    fn read_length(&mut self, major_type: u8) -> Result<usize> {
        let length = self.read_head(major_type)?;
        let is_plausible = length <= (self.bytes.len() - self.position) as u64;
        if is_plausible { Ok(length as usize) } else { Err(self.create_truncation_error()) }
    }

    #[inline(never)]
    fn read_string(&mut self, major_type: u8) -> Result<&'a [u8]> {
        let length = self.read_length(major_type)?;
        let bytes = self.remaining_bytes().get(..length).unwrap_or_default();
        self.position += length;
        Ok(bytes)
    }

    #[inline(always)]
    pub fn read_u64(&mut self) -> Result<u64> {
        self.read_head(cbor::UNSIGNED)
    }

    /// Advances past the next item if it is null, and returns whether it was.
    #[inline(always)]
    pub fn skip_null(&mut self) -> bool {
        self.skip_byte(cbor::NULL)
    }

    #[inline(always)]
    pub(crate) fn skip_byte(&mut self, expected_byte: u8) -> bool {
        let is_match = self.peek_byte() == Some(expected_byte);
        if is_match {
            self.position += 1;
        }
        is_match
    }

    pub fn read_bytes(&mut self) -> Result<&'a [u8]> {
        self.read_string(cbor::BYTES)
    }

    /// Reads a string without checking its UTF-8, for comparison with known names.
    #[inline]
    pub(crate) fn read_name(&mut self) -> Result<&'a [u8]> {
        self.read_string(cbor::TEXT)
    }

    pub fn read_str(&mut self) -> Result<&'a str> {
        str::from_utf8(self.read_name()?).map_err(|_| format_error!(InvalidArgument, "a string is not valid UTF-8"))
    }

    /// Returns the element count. The caller then reads that many values.
    #[inline(never)]
    pub fn begin_array(&mut self) -> Result<usize> {
        self.read_length(cbor::ARRAY)
    }

    /// Returns the entry count. The caller then reads that many pairs of a key and a value.
    #[inline(never)]
    pub fn begin_map(&mut self) -> Result<usize> {
        self.read_length(cbor::MAP)
    }

    /// Takes a reference out of the table, so that each entry has one owner.
    #[inline(never)]
    pub fn take_handle(&mut self) -> Result<Handle> {
        let tag = self.read_head(cbor::TAG)?;
        ensure!(tag == REFERENCE_TAG, InvalidArgument, "expected a reference, found tag {}", { tag });
        let index = self.read_u64()?;
        match usize::try_from(index).ok().and_then(|index| self.handles.get_mut(index)) {
            Some(handle) if *handle != Handle::NONE => Ok(core::mem::take(handle)),
            _ => Err(format_error!(InvalidArgument, "reference index {} is repeated or outside the table", { index })),
        }
    }

    /// Advances past one value and returns its bytes. It fails on a reference, whose index would name a different
    /// reference in the message that the bytes are copied to.
    pub fn read_encoded(&mut self) -> Result<&'a [u8]> {
        let start = self.position;
        ensure!(!self.skip_value()?, InvalidArgument, "expected a value that contains no reference");
        Ok(self.bytes.get(start..self.position).unwrap_or_default())
    }

    /// Advances past one value of any depth, without recursion, and returns whether it contains a reference.
    #[inline(never)]
    pub fn skip_value(&mut self) -> Result<bool> {
        let mut has_reference = false;
        let mut pending_count: u64 = 1;
        while pending_count > 0 {
            pending_count -= 1;
            let Some(initial_byte) = self.peek_byte() else { return Err(self.create_truncation_error()) };
            match initial_byte & cbor::MAJOR_TYPE_MASK {
                major_type @ (cbor::BYTES | cbor::TEXT) => _ = self.read_string(major_type)?,
                cbor::ARRAY => pending_count += self.begin_array()? as u64,
                cbor::MAP => pending_count += 2 * self.begin_map()? as u64,
                cbor::TAG => {
                    has_reference |= self.read_head(cbor::TAG)? == REFERENCE_TAG;
                    pending_count += 1;
                }
                major_type => _ = self.read_head(major_type)?,
            }
        }
        Ok(has_reference)
    }

    /// Moves the rest of the payload and the reference table into a new decoder.
    pub(crate) fn take_rest(&mut self) -> Self {
        core::mem::replace(self, Self::new(&[], &mut []))
    }
}
