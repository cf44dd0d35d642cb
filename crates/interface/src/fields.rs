//! The shared part of the generated decoders of structs, enums and argument lists.

use alloc::string::String;

use crate::{Decode, Decoder, Error, Result, cbor, format_error};

/// The names of a struct's fields, an enum's variants or a method's parameters.
pub struct Schema {
    /// The declaration that error messages show, such as `transfer(destination: PurseRef, amount: Amount)`.
    pub declaration: &'static str,
    pub names: &'static [&'static str],
    /// Whether unknown fields are skipped, so that a later version of the sender may add some.
    pub is_extensible: bool,
}

impl Schema {
    fn find_name(&self, name: &[u8]) -> Option<usize> {
        self.names.iter().position(|candidate| candidate.as_bytes() == name)
    }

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
        let cause = cause.as_ref().map_or("a value is required", Error::message);
        format_error!(InvalidArgument, "`{name}` of {}: {cause}", self.declaration)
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
    #[inline(never)]
    pub fn begin_elements(&self, decoder: &mut Decoder<'_>) -> Result<usize> {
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

    /// Reads a variant's name, alone or as the only key of a map. Returns its index and whether a value follows.
    #[inline(never)]
    pub fn read_variant(&self, decoder: &mut Decoder<'_>) -> Result<(usize, bool)> {
        let has_value = decoder.skip_byte(cbor::MAP | 1);
        let name = decoder.read_name().map_err(|cause| cause.add_context(self.declaration))?;
        Ok((self.find_name(name).ok_or_else(|| self.create_name_error(name))?, has_value))
    }

    /// Returns the error for a variant that lacks its value or has a surplus one.
    #[cold]
    pub fn create_variant_error(&self, index: usize, has_value: bool) -> Error {
        self.create_field_error(index, has_value.then(|| "the variant has no value".into()))
    }
}

/// Iterates over the fields of a struct, which is either a map with field names or an array in field order.
pub struct FieldReader {
    read_count: usize,
    total_count: usize,
    is_map: bool,
}

impl FieldReader {
    #[inline(always)]
    pub fn new(schema: &Schema, decoder: &mut Decoder<'_>) -> Result<Self> {
        let is_map = !decoder.has_major_type(cbor::ARRAY);
        let total_count = if is_map { begin_entries(schema, decoder) } else { schema.begin_elements(decoder) }?;
        Ok(Self { read_count: 0, total_count, is_map })
    }

    /// Returns the index of the next field. The caller reads its value, or skips it if the index has no name.
    #[inline(always)]
    pub fn read_index(&mut self, schema: &Schema, decoder: &mut Decoder<'_>) -> Result<Option<usize>> {
        if self.read_count == self.total_count {
            return Ok(None);
        }
        self.read_count += 1;
        Ok(Some(if self.is_map { read_key(schema, decoder)? } else { self.read_count - 1 }))
    }
}

#[inline(never)]
fn begin_entries(schema: &Schema, decoder: &mut Decoder<'_>) -> Result<usize> {
    decoder.begin_map().map_err(|cause| cause.add_context(schema.declaration))
}

#[inline(never)]
fn read_key(schema: &Schema, decoder: &mut Decoder<'_>) -> Result<usize> {
    let name = decoder.read_name()?;
    schema.find_name(name).or(schema.is_extensible.then_some(usize::MAX)).ok_or_else(|| schema.create_name_error(name))
}
