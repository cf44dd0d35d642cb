//! The mapping between JSON and CBOR payloads that the command line and the HTTP API share.
//!
//! Most values map to themselves. The rest use an object with one reserved key:
//!
//! | JSON | CBOR |
//! |---|---|
//! | `{"$ref": 3}` | The reference in slot 3 of the session. Results also have `"vat"`, as decimal text. |
//! | `{"$own": 7}` | The client's own object 7 (arguments only). |
//! | `{"$int": "18446744073709551615"}` | An integer. Results use it beyond ±(2⁵³ − 1), where JavaScript rounds. |
//! | `{"$bytes": "AGFzbQ=="}` | A byte string, in base64. |
//! | `{"$float": "NaN"}` | A float that is not finite. |
//! | `{"$map": [[key, value], ..]}` | A map with a key that is not text, is repeated or starts with `$`. |
//! | `{"$tag": [tag, value]}` | Any other tagged value. |

use std::collections::BTreeMap;
use std::convert::Infallible;

use base64::prelude::{BASE64_STANDARD, Engine};
use kenvat_protocol::abi::REFERENCE_TAG;
use kenvat_protocol::session::{ClientHandle, ReceivedReference};
use minicbor::data::{Int, Tag, Type};
use minicbor::{Decoder, Encoder};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Map, Value, json};
use smallvec::SmallVec;

use crate::Arguments;

pub const MAX_NESTING_DEPTH: usize = 100;
/// The largest integer that every JSON implementation keeps exact.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

#[derive(Debug, thiserror::Error)]
pub enum JsonError {
    #[error("nesting is deeper than {MAX_NESTING_DEPTH} levels")]
    TooDeep,
    #[error("key {key:?} must be alone in its object and hold {expected}")]
    InvalidReservedValue { key: String, expected: &'static str },
    #[error("key {0:?} is reserved; use $ref, $own, $int, $bytes, $float or $tag, or $map for such a key")]
    UnknownReservedKey(String),
    #[error("reference index {index} is outside the table of {reference_count} references")]
    MissingReference { index: u64, reference_count: usize },
    #[error("malformed CBOR: {0}")]
    MalformedCbor(#[from] minicbor::decode::Error),
    #[error("cannot encode CBOR: {0}")]
    Encode(#[from] minicbor::encode::Error<Infallible>),
}

/// Encodes `value`, which for a call is the array of its arguments.
pub fn encode_json(value: &Value) -> Result<Arguments, JsonError> {
    let mut writer = CborWriter { encoder: Encoder::new(Vec::new()), handles: SmallVec::new() };
    writer.write_value(value, 0)?;
    Ok(Arguments { payload: writer.encoder.into_writer().into(), handles: writer.handles })
}

/// Decodes a payload that came with `references`. An empty payload is null.
pub fn decode_json(payload: &[u8], references: &[ReceivedReference]) -> Result<Value, JsonError> {
    decode_payload(payload, references)
}

/// As [`decode_json`], but returns text. A [`Value`] can take over 600 bytes for one byte of `payload`.
pub fn decode_json_text(payload: &[u8], references: &[ReceivedReference]) -> Result<Box<RawValue>, JsonError> {
    decode_payload(payload, references)
}

fn decode_payload<T: JsonNode>(payload: &[u8], references: &[ReceivedReference]) -> Result<T, JsonError> {
    if payload.is_empty() {
        return Ok(T::from_value(Value::Null));
    }
    let mut reader = CborReader { decoder: Decoder::new(payload), references };
    let value = reader.read_value(0)?;
    match reader.decoder.position() {
        end if end == payload.len() => Ok(value),
        end => Err(minicbor::decode::Error::message("bytes follow the value").at(end).into()),
    }
}

/// Returns `integer` as a number if that is exact in every JSON implementation, and otherwise as `$int`.
pub fn convert_integer(integer: impl Into<i128>) -> Value {
    let integer = integer.into();
    match i64::try_from(integer) {
        Ok(small_integer) if small_integer.unsigned_abs() <= MAX_SAFE_INTEGER => small_integer.into(),
        _ => json!({"$int": integer.to_string()}),
    }
}

pub fn convert_bytes(bytes: &[u8]) -> Value {
    json!({"$bytes": BASE64_STANDARD.encode(bytes)})
}

pub fn convert_reference(reference: ReceivedReference) -> Value {
    json!({"$ref": convert_integer(reference.slot), "vat": reference.vat.to_string()})
}

/// Reads a number, decimal text or `$int`.
pub fn parse_integer<T: TryFrom<i128>>(value: &Value) -> Option<T> {
    let integer = match value.get("$int").unwrap_or(value) {
        Value::Number(number) => number.as_i128()?,
        Value::String(text) => text.trim().parse().ok()?,
        _ => return None,
    };
    integer.try_into().ok()
}

struct CborWriter {
    encoder: Encoder<Vec<u8>>,
    handles: SmallVec<[ClientHandle; 2]>,
}

impl CborWriter {
    fn write_value(&mut self, value: &Value, depth: usize) -> Result<(), JsonError> {
        if depth > MAX_NESTING_DEPTH {
            return Err(JsonError::TooDeep);
        }
        match value {
            Value::Null => self.encoder.null()?,
            Value::Bool(boolean) => self.encoder.bool(*boolean)?,
            Value::String(text) => self.encoder.str(text)?,
            Value::Number(number) => match parse_integer(value) {
                Some(integer) => self.encoder.int(integer)?,
                None => self.encoder.f64(number.as_f64().unwrap_or(f64::NAN))?,
            },
            Value::Array(items) => {
                self.encoder.array(items.len() as u64)?;
                return items.iter().try_for_each(|item| self.write_value(item, depth + 1));
            }
            Value::Object(fields) => return self.write_object(fields, depth),
        };
        Ok(())
    }

    fn write_object(&mut self, fields: &Map<String, Value>, depth: usize) -> Result<(), JsonError> {
        if let Some((key, content)) = fields.iter().find(|(key, _)| key.starts_with('$')) {
            let is_alone = fields.keys().all(|other_key| other_key == key || (key == "$ref" && other_key == "vat"));
            return self.write_reserved(key, if is_alone { content } else { &Value::Null }, depth);
        }
        self.encoder.map(fields.len() as u64)?;
        fields.iter().try_for_each(|(key, field)| {
            self.encoder.str(key)?;
            self.write_value(field, depth + 1)
        })
    }

    fn write_reserved(&mut self, key: &str, content: &Value, depth: usize) -> Result<(), JsonError> {
        let expect = |expected| move || JsonError::InvalidReservedValue { key: key.to_owned(), expected };
        match key {
            "$ref" | "$own" => {
                let id = parse_integer(content).ok_or_else(expect("an unsigned 64-bit integer"))?;
                self.encoder.tag(Tag::new(REFERENCE_TAG))?.u64(self.handles.len() as u64)?;
                self.handles.push(if key == "$ref" { ClientHandle::Slot(id) } else { ClientHandle::Own(id) });
            }
            "$int" => {
                self.encoder
                    .int(parse_integer::<Int>(content).ok_or_else(expect("a 64-bit integer as decimal text"))?)?;
            }
            "$float" => {
                let float = content.as_str().and_then(|text| text.parse().ok());
                self.encoder.f64(float.ok_or_else(expect("a float as text"))?)?;
            }
            "$bytes" => {
                let bytes = content.as_str().and_then(|text| BASE64_STANDARD.decode(text).ok());
                self.encoder.bytes(&bytes.ok_or_else(expect("base64 text"))?)?;
            }
            "$map" => {
                let create_error = expect("an array of [key, value] pairs");
                let entries = content.as_array().ok_or_else(create_error)?;
                self.encoder.map(entries.len() as u64)?;
                for entry in entries {
                    let pair = get_pair(entry).ok_or_else(create_error)?;
                    pair.iter().try_for_each(|item| self.write_value(item, depth + 1))?;
                }
            }
            "$tag" => {
                let create_error = expect("[tag, value] with a tag other than 39");
                let [tag, item] = get_pair(content).ok_or_else(create_error)?;
                let tag = parse_integer(tag).filter(|&tag| tag != REFERENCE_TAG).ok_or_else(create_error)?;
                self.encoder.tag(Tag::new(tag))?;
                self.write_value(item, depth + 1)?;
            }
            _ => return Err(JsonError::UnknownReservedKey(key.to_owned())),
        }
        Ok(())
    }
}

fn get_pair(value: &Value) -> Option<&[Value; 2]> {
    value.as_array()?.as_slice().try_into().ok()
}

/// A representation of decoded JSON.
trait JsonNode: Sized {
    fn from_value(value: Value) -> Self;
    fn from_items(items: Vec<Self>) -> Self;
    fn from_fields(fields: impl IntoIterator<Item = (String, Self)>) -> Self;
    /// Returns the content of a JSON string.
    fn to_key(&self) -> Option<String>;
}

impl JsonNode for Value {
    fn from_value(value: Value) -> Self {
        value
    }

    fn from_items(items: Vec<Self>) -> Self {
        Self::Array(items)
    }

    fn from_fields(fields: impl IntoIterator<Item = (String, Self)>) -> Self {
        Self::from_iter(fields)
    }

    fn to_key(&self) -> Option<String> {
        self.as_str().map(str::to_owned)
    }
}

impl JsonNode for Box<RawValue> {
    fn from_value(value: Value) -> Self {
        to_raw_value(&value).expect("a Value serializes")
    }

    fn from_items(items: Vec<Self>) -> Self {
        to_raw_value(&items).expect("JSON items serialize")
    }

    fn from_fields(fields: impl IntoIterator<Item = (String, Self)>) -> Self {
        to_raw_value(&BTreeMap::from_iter(fields)).expect("JSON fields with text keys serialize")
    }

    fn to_key(&self) -> Option<String> {
        serde_json::from_str(self.get()).ok()
    }
}

struct CborReader<'a> {
    decoder: Decoder<'a>,
    references: &'a [ReceivedReference],
}

impl CborReader<'_> {
    fn read_value<T: JsonNode>(&mut self, depth: usize) -> Result<T, JsonError> {
        if depth > MAX_NESTING_DEPTH {
            return Err(JsonError::TooDeep);
        }
        Ok(T::from_value(match self.decoder.datatype()? {
            Type::Null | Type::Undefined => self.decoder.skip().map(|()| Value::Null)?,
            Type::Bool => self.decoder.bool()?.into(),
            Type::F16 | Type::F32 | Type::F64 => match self.decoder.f64()? {
                float if float.is_finite() => float.into(),
                float => json!({"$float": float.to_string()}),
            },
            Type::Bytes | Type::BytesIndef => {
                convert_bytes(&self.decoder.bytes_iter()?.collect::<Result<Vec<_>, _>>()?.concat())
            }
            Type::String | Type::StringIndef => self.decoder.str_iter()?.collect::<Result<String, _>>()?.into(),
            Type::Array | Type::ArrayIndef => {
                let length = self.decoder.array()?;
                return self.read_items(length, |reader| reader.read_value(depth + 1)).map(T::from_items);
            }
            Type::Map | Type::MapIndef => {
                let length = self.decoder.map()?;
                let read_entry = |reader: &mut Self| Ok([reader.read_value(depth + 1)?, reader.read_value(depth + 1)?]);
                return self.read_items(length, read_entry).map(convert_map);
            }
            Type::Tag => return self.read_tagged(depth),
            _ => convert_integer(self.decoder.int()?),
        }))
    }

    /// Reads `length` items or, for an indefinite length, the items before the break code.
    fn read_items<T>(
        &mut self,
        length: Option<u64>,
        read_item: impl Fn(&mut Self) -> Result<T, JsonError>,
    ) -> Result<Vec<T>, JsonError> {
        let mut items = Vec::new();
        while length != Some(items.len() as u64) {
            if length.is_none() && self.decoder.datatype()? == Type::Break {
                self.decoder.set_position(self.decoder.position() + 1);
                break;
            }
            items.push(read_item(self)?);
        }
        Ok(items)
    }

    fn read_tagged<T: JsonNode>(&mut self, depth: usize) -> Result<T, JsonError> {
        let tag = self.decoder.tag()?.as_u64();
        if tag != REFERENCE_TAG {
            return Ok(wrap_reserved("$tag", vec![T::from_value(convert_integer(tag)), self.read_value(depth + 1)?]));
        }
        let index = self.decoder.u64()?;
        match usize::try_from(index).ok().and_then(|index| self.references.get(index)) {
            Some(&reference) => Ok(T::from_value(convert_reference(reference))),
            None => Err(JsonError::MissingReference { index, reference_count: self.references.len() }),
        }
    }
}

fn convert_map<T: JsonNode>(entries: Vec<[T; 2]>) -> T {
    let mut keys = std::collections::BTreeSet::new();
    if !entries.iter().all(|[key, _]| key.to_key().is_some_and(|key| !key.starts_with('$') && keys.insert(key))) {
        return wrap_reserved("$map", entries.into_iter().map(|entry| T::from_items(entry.into())).collect());
    }
    T::from_fields(entries.into_iter().filter_map(|[key, value]| Some((key.to_key()?, value))))
}

fn wrap_reserved<T: JsonNode>(key: &str, items: Vec<T>) -> T {
    T::from_fields([(key.to_owned(), T::from_items(items))])
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::VatId;
    use proptest::prelude::*;

    use super::*;

    fn convert_both_ways(value: &Value) -> Value {
        let payload = encode_json(value).unwrap().payload;
        let decoded = decode_json(&payload, &[]).unwrap();
        assert_eq!(decode_json_text(&payload, &[]).unwrap().get(), decoded.to_string());
        decoded
    }

    #[test]
    fn keeps_every_kind_of_value() {
        let expected_value = json!([
            null, true, -5, 9_007_199_254_740_991_u64, 1.5, "text", {"field": [1, {}]},
            {"$int": "9007199254740992"}, {"$int": "-18446744073709551616"}, {"$bytes": "AGFzbQ=="}, {"$float": "NaN"},
            {"$map": [[1, 2]]}, {"$map": [["$ref", 2]]}, {"$map": [["a", 1], ["a", 2]]}, {"$tag": [1, 5]},
        ]);
        assert_eq!(convert_both_ways(&expected_value), expected_value);
    }

    #[test]
    fn reads_a_plain_64_bit_integer_exactly() {
        let value: Value = serde_json::from_str("18446744073709551615").unwrap();
        assert_eq!(convert_both_ways(&value), json!({"$int": "18446744073709551615"}));
    }

    #[test]
    fn moves_references_into_the_table_and_back() {
        let arguments = encode_json(&json!([{"$own": 7}, {"$ref": 3, "vat": "20"}])).unwrap();
        assert_eq!(arguments.handles[..], [ClientHandle::Own(7), ClientHandle::Slot(3)]);
        let references = [9, 4].map(|slot| ReceivedReference { slot, vat: VatId(20) });
        let expected_value = json!([{"$ref": 9, "vat": "20"}, {"$ref": 4, "vat": "20"}]);
        assert_eq!(decode_json(&arguments.payload, &references).unwrap(), expected_value);
        assert!(matches!(decode_json(&arguments.payload, &references[..1]), Err(JsonError::MissingReference { .. })));
    }

    #[test]
    fn names_the_reserved_key_in_errors() {
        for (value, key) in [
            (json!({"$ref": -1}), "$ref"),
            (json!({"$ref": 1, "other": 2}), "$ref"),
            (json!({"$int": "18446744073709551616"}), "$int"),
            (json!({"$tag": [39, 0]}), "$tag"),
            (json!({"$typo": 0}), "$typo"),
        ] {
            assert!(encode_json(&value).unwrap_err().to_string().contains(key), "{value}");
        }
    }

    #[test]
    fn refuses_deep_nesting_and_false_lengths() {
        assert!(matches!(decode_json(&[0x81; 100_000], &[]), Err(JsonError::TooDeep)));
        assert!(decode_json(&[0x9b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff], &[]).is_err());
        assert_eq!(decode_json(&[0x9f, 0x01, 0xff], &[]).unwrap(), json!([1]));
    }

    proptest! {
        #[test]
        fn decodes_arbitrary_bytes_to_a_stable_value_or_an_error(payload in proptest::collection::vec(any::<u8>(), 0..6)) {
            if let Ok(value) = decode_json(&payload, &[]) {
                prop_assert_eq!(convert_both_ways(&value), value);
            }
        }
    }
}
