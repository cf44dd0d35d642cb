//! Writing values.

use alloc::vec::Vec;
use core::mem::MaybeUninit;

use kenvat_abi::{Handle, REFERENCE_TAG};

use crate::buffer::Buffer;
use crate::cbor;

/// A value that is written as exactly one CBOR data item.
pub trait Encode {
    fn encode(&self, encoder: &mut Encoder<'_>);

    /// Returns whether a struct omits a field with this value.
    #[inline]
    fn is_absent(&self) -> bool {
        false
    }

    /// A type with a value that encodes as null calls [`crate::refuse_option`] here, so that `O`, an `Option` of it, fails to
    /// build. It is no constant, because this trait is used as `dyn Encode`.
    #[inline(always)]
    fn check_option_content<O>()
    where
        Self: Sized,
    {
    }
}

/// Marks a type whose encoding decodes as `T`, so that a typed call accepts a borrowed form of its argument.
pub trait EncodeAs<T: ?Sized>: Encode {}

impl<T: Encode> EncodeAs<T> for T {}
impl<T: Encode> EncodeAs<T> for &T {}

/// Returns the payload and the reference table of `value`.
pub fn encode_payload(value: &(impl Encode + ?Sized)) -> (Vec<u8>, Vec<Handle>) {
    Encoder::run_on_stack(|encoder| {
        value.encode(encoder);
        (encoder.bytes().to_vec(), encoder.handles().to_vec())
    })
}

/// A payload and its reference table under construction.
pub struct Encoder<'a> {
    bytes: Buffer<'a, u8>,
    handles: Buffer<'a, Handle>,
}

impl Encoder<'_> {
    /// Calls `function` with an empty encoder, which allocates only for a large message.
    #[inline(always)]
    pub fn run_on_stack<T>(function: impl FnOnce(&mut Encoder<'_>) -> T) -> T {
        Self::run_with_capacity::<512, T>(function)
    }

    /// Calls `function` with an empty encoder, which allocates only beyond `CAPACITY_BYTES` or 8 references.
    #[inline(always)]
    pub fn run_with_capacity<const CAPACITY_BYTES: usize, T>(function: impl FnOnce(&mut Encoder<'_>) -> T) -> T {
        let mut bytes = [const { MaybeUninit::uninit() }; CAPACITY_BYTES];
        let mut handles = [const { MaybeUninit::uninit() }; 8];
        function(&mut Encoder { bytes: Buffer::new(&mut bytes), handles: Buffer::new(&mut handles) })
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        self.bytes.as_slice()
    }

    #[inline]
    pub fn handles(&self) -> &[Handle] {
        self.handles.as_slice()
    }

    #[inline(never)]
    pub(crate) fn write_head(&mut self, major_type: u8, argument: u64) {
        let (additional_information, argument_bytes) = match argument {
            0..24 => return self.bytes.append_prefix(&[major_type | argument as u8], 1),
            24..0x100 => (24, 1),
            0x100..0x1_0000 => (25, 2),
            0x1_0000..0x1_0000_0000 => (26, 4),
            _ => {
                self.bytes.append_prefix(&[major_type | 27], 1);
                return self.bytes.append_prefix(&argument.to_be_bytes(), 8);
            }
        };
        let big_endian = (argument as u32).swap_bytes() >> (32 - 8 * argument_bytes);
        let head = u64::from(major_type | additional_information) | u64::from(big_endian) << 8;
        self.bytes.append_prefix(&head.to_le_bytes(), 1 + argument_bytes);
    }

    /// Needs no call if `argument` is a small constant.
    #[inline(always)]
    pub(crate) fn write_short_head(&mut self, major_type: u8, argument: usize) {
        match argument {
            0..24 => self.bytes.append_prefix(&[major_type | argument as u8], 1),
            _ => self.write_head(major_type, argument as u64),
        }
    }

    /// Writes a constant string, as a few stores.
    #[inline(always)]
    pub fn write_name(&mut self, name: &'static str) {
        self.write_short_head(cbor::TEXT, name.len());
        self.bytes.append_prefix(name.as_bytes(), name.len());
    }

    /// Appends bytes that are already CBOR.
    #[inline(never)]
    pub fn write_encoded(&mut self, bytes: &[u8]) {
        self.bytes.append_prefix(bytes, bytes.len());
    }

    #[inline]
    pub fn write_u64(&mut self, value: u64) {
        self.write_head(cbor::UNSIGNED, value);
    }

    #[inline]
    pub fn write_null(&mut self) {
        self.write_head(cbor::NULL, 0);
    }

    pub fn write_str(&mut self, text: &str) {
        self.write_head(cbor::TEXT, text.len() as u64);
        self.write_encoded(text.as_bytes());
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) {
        self.write_head(cbor::BYTES, bytes.len() as u64);
        self.write_encoded(bytes);
    }

    /// Starts an array. The caller then writes `element_count` values.
    #[inline(always)]
    pub fn begin_array(&mut self, element_count: usize) {
        self.write_short_head(cbor::ARRAY, element_count);
    }

    /// Starts a map. The caller then writes `entry_count` pairs of a key and a value.
    #[inline(always)]
    pub fn begin_map(&mut self, entry_count: usize) {
        self.write_short_head(cbor::MAP, entry_count);
    }

    /// Starts an array whose length is not known yet. Returns the position for [`Self::set_open_length`].
    pub fn begin_open_array(&mut self) -> usize {
        self.write_head(cbor::ARRAY, u16::MAX.into());
        self.bytes().len() - size_of::<u16>()
    }

    /// Starts a map whose length is not known yet. Returns the position for [`Self::set_open_length`].
    pub fn begin_open_map(&mut self) -> usize {
        self.write_head(cbor::MAP, u16::MAX.into());
        self.bytes().len() - size_of::<u16>()
    }

    pub fn set_open_length(&mut self, position: usize, length: u16) {
        self.bytes.as_mut_slice()[position..][..size_of::<u16>()].copy_from_slice(&length.to_be_bytes());
    }

    /// Adds `handle` to the table and writes a reference to it.
    #[inline(never)]
    pub fn write_handle(&mut self, handle: Handle) {
        self.bytes.append_prefix(&[cbor::TAG | 24, REFERENCE_TAG as u8], 2);
        self.write_short_head(cbor::UNSIGNED, self.handles().len());
        self.handles.append_prefix(&[handle], 1);
    }
}
