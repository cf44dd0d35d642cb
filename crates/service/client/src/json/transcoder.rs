//! Writes a CBOR payload as JSON text, in time and memory that are linear in its size whatever its shape.
//!
//! The form of a map depends on all its keys. A first pass therefore records where each item ends, and the second can
//! read a map's keys without reading its values.

use std::borrow::Cow;
use std::io::Write;

use base64::display::Base64Display;
use base64::prelude::BASE64_STANDARD;
use kenvat_protocol::abi::REFERENCE_TAG;
use kenvat_protocol::session::ReceivedReference;
use minicbor::Decoder;
use minicbor::data::Type;
use minicbor::decode::Error;
use smallvec::SmallVec;

use super::{JsonError, MAX_NESTING_DEPTH, MAX_SAFE_INTEGER};

/// Appends what [`super::decode_json_text`] returns. After an error, `output` may end with a part of it.
pub fn write_json_text(
    payload: &[u8],
    references: &[ReceivedReference],
    output: &mut Vec<u8>,
) -> Result<(), JsonError> {
    if payload.is_empty() {
        output.extend_from_slice(b"null");
        return Ok(());
    }
    if u32::try_from(payload.len()).is_err() {
        return Err(Error::message("the payload exceeds 4 GiB").into());
    }
    let (decoder, item_ends) = (Decoder::new(payload), &mut SmallVec::<[u32; 256]>::from_elem(0, payload.len()));
    let mut transcoder = Transcoder { decoder, references, item_ends, output };
    transcoder.index_item(0)?;
    let end = transcoder.decoder.position();
    if end < payload.len() {
        return Err(Error::message("bytes follow the value").at(end).into());
    }
    transcoder.decoder.set_position(0);
    transcoder.write_item()
}

struct Transcoder<'a> {
    decoder: Decoder<'a>,
    references: &'a [ReceivedReference],
    /// For the position at which an item starts, the position after it.
    item_ends: &'a mut [u32],
    output: &'a mut Vec<u8>,
}

macro_rules! write_text {
    ($transcoder:ident, $($arguments:tt)*) => {
        write!($transcoder.output, $($arguments)*).expect("a Vec accepts all bytes")
    };
}

impl<'a> Transcoder<'a> {
    /// Calls `visit_item` with the index of each of `length` items or, for an indefinite length, of each before the break code.
    fn visit_items(
        &mut self,
        length: Option<u64>,
        mut visit_item: impl FnMut(&mut Self, u64) -> Result<(), JsonError>,
    ) -> Result<(), JsonError> {
        for index in 0..length.unwrap_or(u64::MAX) {
            if length.is_none() && self.decoder.datatype()? == Type::Break {
                self.decoder.set_position(self.decoder.position() + 1);
                break;
            }
            visit_item(self, index)?;
        }
        Ok(())
    }

    fn index_item(&mut self, depth: usize) -> Result<(), JsonError> {
        if depth > MAX_NESTING_DEPTH {
            return Err(JsonError::TooDeep);
        }
        let start = self.decoder.position();
        match self.decoder.datatype()? {
            Type::Array | Type::ArrayIndef => {
                let length = self.decoder.array()?;
                self.visit_items(length, |this, _| this.index_item(depth + 1))?;
            }
            Type::Map | Type::MapIndef => {
                let length = self.decoder.map()?;
                self.visit_items(length, |this, _| (0..2).try_for_each(|_| this.index_item(depth + 1)))?;
            }
            Type::Tag if self.decoder.tag()?.as_u64() == REFERENCE_TAG => _ = self.decoder.u64()?,
            Type::Tag => self.index_item(depth + 1)?,
            Type::Break => return Err(Error::type_mismatch(Type::Break).at(start).into()),
            // `skip` is several times slower for these.
            Type::U8 | Type::U16 | Type::U32 | Type::U64 => _ = self.decoder.u64()?,
            Type::String => _ = self.decoder.str()?,
            _ => self.decoder.skip()?,
        }
        self.item_ends[start] = self.decoder.position() as u32;
        Ok(())
    }

    fn skip_item(&mut self) {
        self.decoder.set_position(self.item_ends[self.decoder.position()] as usize);
    }

    fn write_item(&mut self) -> Result<(), JsonError> {
        match self.decoder.datatype()? {
            Type::Null | Type::Undefined => {
                self.skip_item();
                self.output.extend_from_slice(b"null");
            }
            Type::Bool => write_text!(self, "{}", self.decoder.bool()?),
            Type::F16 | Type::F32 | Type::F64 => match self.decoder.f64()? {
                float if float.is_finite() => self.write_scalar(&float),
                float => write_text!(self, r#"{{"$float":"{float}"}}"#),
            },
            Type::Bytes | Type::BytesIndef => {
                let mut bytes = Cow::Borrowed(&[][..]);
                for chunk in self.decoder.bytes_iter()? {
                    if bytes.is_empty() {
                        bytes = Cow::Borrowed(chunk?)
                    } else {
                        bytes.to_mut().extend_from_slice(chunk?)
                    }
                }
                self.output.extend_from_slice(br#"{"$bytes":""#);
                if !bytes.is_empty() {
                    write_text!(self, "{}", Base64Display::new(&bytes, &BASE64_STANDARD));
                }
                self.output.extend_from_slice(br#""}"#);
            }
            Type::String | Type::StringIndef => {
                let text = self.read_text()?;
                self.write_scalar(&text);
            }
            Type::Array | Type::ArrayIndef => {
                let length = self.decoder.array()?;
                self.write_list(length, Self::write_item)?;
            }
            Type::Map | Type::MapIndef => self.write_map()?,
            Type::Tag => self.write_tagged()?,
            _ => {
                let integer = self.decoder.int()?;
                self.write_integer(integer.into());
            }
        }
        Ok(())
    }

    fn read_text(&mut self) -> Result<Cow<'a, str>, JsonError> {
        Ok(match self.decoder.datatype()? {
            Type::String => Cow::Borrowed(self.decoder.str()?),
            _ => Cow::Owned(self.decoder.str_iter()?.collect::<Result<_, _>>()?),
        })
    }

    fn write_scalar(&mut self, scalar: &impl serde::Serialize) {
        serde_json::to_writer(&mut *self.output, scalar).expect("a scalar serializes");
    }

    fn write_integer(&mut self, integer: i128) {
        if integer.unsigned_abs() <= MAX_SAFE_INTEGER.into() {
            self.write_scalar(&(integer as i64));
        } else {
            write_text!(self, r#"{{"$int":"{integer}"}}"#);
        }
    }

    fn write_list(
        &mut self,
        length: Option<u64>,
        write_element: impl Fn(&mut Self) -> Result<(), JsonError>,
    ) -> Result<(), JsonError> {
        self.output.push(b'[');
        self.visit_items(length, |this, index| {
            this.output.extend((index > 0).then_some(b','));
            write_element(this)
        })?;
        self.output.push(b']');
        Ok(())
    }

    fn write_map(&mut self) -> Result<(), JsonError> {
        let length = self.decoder.map()?;
        let (start, mut is_object) = (self.decoder.position(), true);
        // Each key with the position of its value.
        let mut fields = SmallVec::<[(Cow<'a, str>, usize); 8]>::new();
        self.visit_items(length, |this, _| {
            is_object &= matches!(this.decoder.datatype()?, Type::String | Type::StringIndef);
            if is_object {
                let key = this.read_text()?;
                is_object = !key.starts_with('$');
                fields.push((key, this.decoder.position()));
            } else {
                this.skip_item();
            }
            this.skip_item();
            Ok(())
        })?;
        let end = self.decoder.position();
        fields.sort_unstable();
        if !is_object || fields.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            self.decoder.set_position(start);
            self.output.extend_from_slice(br#"{"$map":"#);
            self.write_list(length, |this| this.write_list(Some(2), Self::write_item))?;
        } else {
            self.output.push(b'{');
            for (index, (key, position)) in fields.iter().enumerate() {
                self.output.extend((index > 0).then_some(b','));
                self.write_scalar(key);
                self.output.push(b':');
                self.decoder.set_position(*position);
                self.write_item()?;
            }
            self.decoder.set_position(end);
        }
        self.output.push(b'}');
        Ok(())
    }

    fn write_tagged(&mut self) -> Result<(), JsonError> {
        let tag = self.decoder.tag()?.as_u64();
        if tag != REFERENCE_TAG {
            self.output.extend_from_slice(br#"{"$tag":["#);
            self.write_integer(tag.into());
            self.output.push(b',');
            self.write_item()?;
            self.output.extend_from_slice(b"]}");
            return Ok(());
        }
        let index = self.decoder.u64()?;
        let Some(&ReceivedReference { slot, vat }) =
            usize::try_from(index).ok().and_then(|index| self.references.get(index))
        else {
            return Err(JsonError::MissingReference { index, reference_count: self.references.len() });
        };
        self.output.extend_from_slice(br#"{"$ref":"#);
        self.write_integer(slot.into());
        self.output.extend_from_slice(br#","vat":""#);
        self.write_scalar(&vat.0);
        self.output.extend_from_slice(br#""}"#);
        Ok(())
    }
}
