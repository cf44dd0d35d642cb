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

mod input;
mod transcoder;
mod tree;

use std::convert::Infallible;

use base64::prelude::{BASE64_STANDARD, Engine};
use kenvat_protocol::session::ReceivedReference;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};

pub use self::input::{InputValue, parse_json};
pub use self::transcoder::write_json_text;
pub use self::tree::JsonTree;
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
    JsonTree::deserialize(value).map_err(|_| JsonError::TooDeep)?.encode_arguments()
}

/// Decodes a payload that came with `references`. An empty payload is null.
pub fn decode_json(payload: &[u8], references: &[ReceivedReference]) -> Result<Value, JsonError> {
    let text = transcode_payload(payload, references)?;
    let mut deserializer = serde_json::Deserializer::from_str(&text);
    // The text nests at most three levels for each of the payload's MAX_NESTING_DEPTH.
    deserializer.disable_recursion_limit();
    Ok(Value::deserialize(&mut deserializer).expect("the transcoder writes JSON"))
}

/// As [`decode_json`], but returns text, which has at most 24 bytes for each byte of `payload`. A [`Value`] can take over 600.
pub fn decode_json_text(payload: &[u8], references: &[ReceivedReference]) -> Result<Box<RawValue>, JsonError> {
    Ok(RawValue::from_string(transcode_payload(payload, references)?).expect("the transcoder writes JSON"))
}

fn transcode_payload(payload: &[u8], references: &[ReceivedReference]) -> Result<String, JsonError> {
    let mut text = Vec::with_capacity(2 * payload.len());
    write_json_text(payload, references, &mut text)?;
    Ok(String::from_utf8(text).expect("every written part is UTF-8"))
}

/// Serializes as [`convert_integer`] does, without a [`Value`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JsonInteger(pub u64);

impl Serialize for JsonInteger {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            integer @ ..=MAX_SAFE_INTEGER => serializer.serialize_u64(integer),
            integer => serializer.collect_map([("$int", format_args!("{integer}"))]),
        }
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

#[cfg(test)]
mod tests {
    use kenvat_protocol::VatId;
    use kenvat_protocol::session::ClientHandle;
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
    fn text_has_the_payload_of_its_value_whatever_its_order_and_escapes() {
        let text = r#"[{"b": {"$ref": 1}, "\u0061": {"$ref": {"$int": "2"}}, "c": 1, "c": [-0, 1e2, "\n"], "": {}}]"#;
        let arguments = parse_json::<JsonTree<'_>>(text.as_bytes()).unwrap().encode_arguments().unwrap();
        assert_eq!(arguments.handles[..], [ClientHandle::Slot(2), ClientHandle::Slot(1)]);
        assert_eq!(arguments.payload, encode_json(&serde_json::from_str(text).unwrap()).unwrap().payload);
        assert_eq!(arguments.payload[..12], [0x81, 0xa4, 0x60, 0xa0, 0x61, b'a', 0xd8, 39, 0, 0x61, b'b', 0xd8]);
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

    #[test]
    fn decodes_the_deepest_nesting_of_every_container() {
        for (prefix, expected_start) in [
            (&[0x81][..], "[["),
            (&[0xa1, 0x00], r#"{"$map":[[0,{"#),
            (&[0xa1, 0x60], r#"{"":{"#),
            (&[0xc1], r#"{"$tag":[1,{"#),
        ] {
            let create_payload = |depth| [prefix.repeat(depth), vec![0]].concat();
            let value = decode_json(&create_payload(MAX_NESTING_DEPTH), &[]).unwrap();
            assert!(value.to_string().starts_with(expected_start), "{value}");
            assert!(matches!(decode_json(&create_payload(MAX_NESTING_DEPTH + 1), &[]), Err(JsonError::TooDeep)));
        }
    }

    #[test]
    fn joins_the_chunks_of_indefinite_strings_and_sorts_keys() {
        let payload = [0xbf, 0x7f, 0x61, b'b', 0x61, b'"', 0xff, 0x5f, 0x41, 1, 0x41, 2, 0xff, 0x61, b'a', 0xf7, 0xff];
        assert_eq!(decode_json_text(&payload, &[]).unwrap().get(), r#"{"a":null,"b\"":{"$bytes":"AQI="}}"#);
        assert!(decode_json(&[0xbf, 0x00, 0xff], &[]).is_err(), "a key lacks its value");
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
