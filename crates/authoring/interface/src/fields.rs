//! The shared part of the generated decoders of structs, enums and argument lists.

use alloc::string::String;

use crate::{Decode, Decoder, Error, Result, Status, cbor, format_error};

/// The names of a struct's fields, an enum's variants or a method's parameters.
pub struct Schema {
    /// The declaration that error messages show, such as `transfer(destination: PurseRef, amount: Amount)`.
    pub declaration: &'static str,
    pub names: &'static [&'static str],
    /// Whether unknown fields are skipped, so that a later version of the sender may add some.
    pub is_extensible: bool,
}

impl Schema {
    #[cold]
    #[inline(never)]
    fn create_name_error(&self, name: &[u8]) -> Error {
        let name: String =
            name.iter().take(64).map(|&byte| if byte.is_ascii_graphic() { char::from(byte) } else { '?' }).collect();
        format_error!(InvalidArgument, "unknown name `{}`; expected {}", name.as_str(), self.declaration)
    }

    #[cold]
    #[inline(never)]
    fn create_field_error(&self, index: usize, cause: Option<Error>) -> Error {
        let name = self.names.get(index).copied().unwrap_or_default();
        let exceeds_limit = cause.as_ref().is_some_and(|cause| cause.status() == Status::LimitExceeded);
        let status = if exceeds_limit { Status::LimitExceeded } else { Status::InvalidArgument };
        let cause = cause.as_ref().map_or("a value is required", Error::message);
        Error::from_format(status, format_args!("`{name}` of {}: {cause}", self.declaration))
    }

    /// Reads the value of field `index`.
    #[inline(always)]
    pub fn read_field<'a, T: Decode<'a>>(&self, decoder: &mut Decoder<'a>, index: usize) -> Result<T> {
        match T::decode(decoder) {
            Ok(value) => Ok(value),
            Err(cause) => Err(self.create_field_error(index, Some(cause))),
        }
    }

    /// Returns the value that was read for field `index`, or the value that its omission stands for.
    #[inline(always)]
    pub fn require_field<'a, T: Decode<'a>>(&self, value: Option<T>, index: usize) -> Result<T> {
        match value.or_else(T::from_absent) {
            Some(value) => Ok(value),
            None => Err(self.create_field_error(index, None)),
        }
    }

    /// Starts an array with at most one element for each name, and returns its element count.
    #[inline(always)]
    pub fn begin_elements(&self, decoder: &mut Decoder<'_>) -> Result<usize> {
        match decoder.try_read_short_head(cbor::ARRAY, self.names.len()) {
            Some(count) => Ok(count),
            None => self.begin_unusual_elements(decoder),
        }
    }

    #[cold]
    #[inline(never)]
    fn begin_unusual_elements(&self, decoder: &mut Decoder<'_>) -> Result<usize> {
        match decoder.begin_array() {
            Ok(count) if count <= self.names.len() || self.is_extensible => Ok(count),
            Ok(count) => Err(format_error!(InvalidArgument, "{} values exceed {}", count as u64, self.declaration)),
            Err(cause) => Err(cause.add_context(self.declaration)),
        }
    }

    /// Reads element `index` of an array of `element_count` values. The caller reads the elements in order.
    #[inline(always)]
    pub fn read_element<'a, T: Decode<'a>>(
        &self,
        decoder: &mut Decoder<'a>,
        index: usize,
        element_count: usize,
    ) -> Result<T> {
        if index < element_count { self.read_field(decoder, index) } else { self.require_field(None, index) }
    }

    /// Skips the elements that follow the named ones in the array of an extensible struct.
    #[inline(always)]
    pub fn end_elements(&self, decoder: &mut Decoder<'_>, element_count: usize) -> Result {
        let surplus_count = if self.is_extensible { element_count.saturating_sub(self.names.len()) } else { 0 };
        (0..surplus_count).try_for_each(|_| decoder.skip_value().map(drop))
    }

    /// Skips the value of a map entry that names no field, if the struct is extensible.
    #[inline(never)]
    pub fn skip_unknown_field(&self, decoder: &mut Decoder<'_>, name: &[u8]) -> Result {
        if self.is_extensible { decoder.skip_value().map(drop) } else { Err(self.create_name_error(name)) }
    }

    /// Starts the map of a struct, and returns its entry count.
    #[inline(always)]
    pub fn begin_entries(&self, decoder: &mut Decoder<'_>) -> Result<usize> {
        decoder.begin_map().map_err(|cause| cause.add_context(self.declaration))
    }

    /// Reads a variant's name, alone or as the only key of a map, and returns whether a value follows.
    #[inline(always)]
    pub fn read_variant<'a>(&self, decoder: &mut Decoder<'a>) -> Result<(&'a [u8], bool)> {
        let has_value = decoder.skip_byte(cbor::MAP | 1);
        Ok((decoder.read_name().map_err(|cause| cause.add_context(self.declaration))?, has_value))
    }

    /// Returns the error for a variant that is unknown, lacks its value or has a surplus one.
    #[cold]
    #[inline(never)]
    pub fn create_variant_error(&self, name: &[u8], has_value: bool) -> Error {
        match self.names.iter().position(|candidate| candidate.as_bytes() == name) {
            Some(index) => self.create_field_error(index, has_value.then(|| "the variant has no value".into())),
            None => self.create_name_error(name),
        }
    }
}
