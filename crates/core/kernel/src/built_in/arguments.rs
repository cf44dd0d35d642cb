//! Decodes the CBOR arguments of built-in methods, without copying modules or building a tree of untrusted input.

use std::collections::BTreeMap;

use bytes::Bytes;
use kenvat_protocol::abi::REFERENCE_TAG;
use kenvat_protocol::message::{ObjectReference, Reference};
use kenvat_protocol::{CodeHash, ShardId, TokenHash, VatId};
use minicbor::Decoder;
use minicbor::data::Type;
use minicbor::decode::Error;

const MAX_NAME_LENGTH: usize = 128;
const MAX_TEXT_BYTES: usize = 512;
const MAX_FIELD_COUNT: usize = 64;

pub struct ArgumentReader<'a> {
    pub decoder: Decoder<'a>,
    payload: &'a Bytes,
    references: &'a [Reference],
    pub shard_count: u32,
}

impl<'a> ArgumentReader<'a> {
    pub fn new(payload: &'a Bytes, references: &'a [Reference], shard_count: u32) -> Self {
        Self { decoder: Decoder::new(payload), payload, references, shard_count }
    }

    pub fn read_argument<T: Argument>(&mut self) -> Result<T, Error> {
        T::decode(self)
    }

    /// Advances in an array or map with `remaining` items, which is `None` for an indefinite length.
    fn has_next_item(&mut self, remaining: &mut Option<u64>) -> Result<bool, Error> {
        if remaining.is_none() && self.decoder.datatype()? == Type::Break {
            self.decoder.set_position(self.decoder.position() + 1);
            *remaining = Some(0);
        }
        let has_item = *remaining != Some(0);
        *remaining = remaining.map(|count| count.saturating_sub(1));
        Ok(has_item)
    }

    fn read_array_item<T: Argument>(&mut self, remaining: &mut Option<u64>) -> Result<T, Error> {
        if self.has_next_item(remaining)? {
            return self.read_argument();
        }
        T::get_default().ok_or_else(|| Error::message("too few arguments"))
    }

    /// Reads a map with text keys. `read_field` reads the value of each key.
    pub fn read_fields(
        &mut self,
        mut read_field: impl FnMut(&str, &mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut remaining = self.decoder.map()?;
        for _ in 0..=MAX_FIELD_COUNT {
            if !self.has_next_item(&mut remaining)? {
                return Ok(());
            }
            read_field(&self.read_argument::<String>()?, self)?;
        }
        Err(Error::message(format!("a map has more than {MAX_FIELD_COUNT} fields")))
    }
}

pub trait Argument: Sized {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error>;

    /// Returns the value of an omitted trailing argument, if it may be omitted.
    fn get_default() -> Option<Self> {
        None
    }
}

macro_rules! decode_tuple {
    ($($item:ident)*) => {
        impl<$($item: Argument),*> Argument for ($($item,)*) {
            fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
                let mut remaining = reader.decoder.array()?;
                let items = ($(reader.read_array_item::<$item>(&mut remaining)?,)*);
                if reader.has_next_item(&mut remaining)? { Err(Error::message("too many arguments")) } else { Ok(items) }
            }
        }
    };
}

decode_tuple!();
decode_tuple!(A);
decode_tuple!(A B);
decode_tuple!(A B C);
decode_tuple!(A B C D);

impl<T: Argument> Argument for Option<T> {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        match reader.decoder.datatype()? {
            Type::Null | Type::Undefined => reader.decoder.skip().map(|()| None),
            _ => reader.read_argument().map(Some),
        }
    }

    fn get_default() -> Option<Self> {
        Some(None)
    }
}

impl Argument for u64 {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        reader.decoder.u64()
    }
}

impl Argument for bool {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        reader.decoder.bool()
    }
}

impl Argument for Bytes {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        Ok(reader.payload.slice_ref(reader.decoder.bytes()?))
    }
}

impl Argument for String {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let text = reader.decoder.str()?;
        if text.len() > MAX_TEXT_BYTES {
            return Err(Error::message(format!("text of {} bytes exceeds the limit of {MAX_TEXT_BYTES}", text.len())));
        }
        Ok(text.to_owned())
    }
}

impl Argument for BTreeMap<String, u64> {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let mut values = Self::new();
        reader.read_fields(|name, reader| reader.read_argument().map(|value| _ = values.insert(name.into(), value)))?;
        Ok(values)
    }
}

impl Argument for ObjectReference {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        if !reader.decoder.tag().is_ok_and(|tag| tag.as_u64() == REFERENCE_TAG) {
            return Err(Error::message("expected a reference"));
        }
        let index = reader.decoder.u32()?;
        match reader.references.get(index as usize) {
            Some(Reference::Object(reference)) => Ok(reference.clone()),
            _ => Err(Error::message(format!("the message has no object reference at index {index}"))),
        }
    }
}

impl Argument for [u8; 32] {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let hash = match reader.decoder.datatype()? {
            Type::Bytes => reader.decoder.bytes()?.try_into().ok(),
            Type::String => hex::FromHex::from_hex(reader.decoder.str()?.trim()).ok(),
            _ => None,
        };
        hash.ok_or_else(|| Error::message("a hash must be 32 bytes or 64 hexadecimal digits"))
    }
}

impl Argument for TokenHash {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        reader.read_argument().map(Self)
    }
}

impl Argument for CodeHash {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        reader.read_argument().map(Self)
    }
}

/// A message to a shard that does not exist would wait in its outbox for ever.
fn check_shard(shard: ShardId, shard_count: u32) -> Result<ShardId, Error> {
    if (1..=shard_count).contains(&shard.0) {
        return Ok(shard);
    }
    Err(Error::message(format!("shard {shard} is not between 1 and {shard_count}")))
}

impl Argument for ShardId {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        check_shard(Self(reader.decoder.u32()?), reader.shard_count)
    }
}

impl Argument for VatId {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let vat = Self(match reader.decoder.datatype()? {
            // In JSON, the `vat` of a reference is decimal text.
            Type::String => reader.decoder.str()?.parse().map_err(|_| Error::message("expected a vat id"))?,
            _ => reader.decoder.u64()?,
        });
        let shard = check_shard(vat.shard(), reader.shard_count);
        shard.map(|_| vat).map_err(|_| Error::message(format!("vat {vat} does not exist")))
    }
}

/// The name of an account, a named reference or a directory entry.
pub struct Name(pub String);

impl Name {
    pub fn check_text(name: &str) -> Result<(), String> {
        let has_valid_characters = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
        if has_valid_characters && (1..=MAX_NAME_LENGTH).contains(&name.len()) {
            return Ok(());
        }
        let name = if name.len() > MAX_TEXT_BYTES { format!("of {} bytes", name.len()) } else { format!("{name:?}") };
        Err(format!("name {name} must have 1 to {MAX_NAME_LENGTH} characters from A-Z a-z 0-9 . _ -"))
    }
}

impl Argument for Name {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let name: String = reader.read_argument()?;
        Self::check_text(&name).map(|()| Self(name)).map_err(Error::message)
    }
}

/// One CBOR item, still encoded. Its references are indexes into the table of the call.
pub struct EncodedItem(pub Bytes);

impl Argument for EncodedItem {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let start = reader.decoder.position();
        reader.decoder.skip()?;
        Ok(Self(reader.payload.slice(start..reader.decoder.position())))
    }
}
