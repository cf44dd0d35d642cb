//! Parses JSON text from a user.
//!
//! serde_json's own [`Value`] parser stops at 128 levels of JSON, which are only 42 of `$map`. It also replaces an object
//! with its private key for raw values by the JSON in that key's string.

use std::fmt;

use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};

use super::MAX_NESTING_DEPTH;

/// A level of CBOR takes up to three of JSON.
const MAX_JSON_DEPTH: usize = 3 * (MAX_NESTING_DEPTH + 1);

/// A value that has exactly the structure of its text, and bounded nesting.
pub struct InputValue(pub Value);

/// Parses `text` without serde_json's limit on nesting. `T` must hold its values of unknown shape as [`InputValue`]
/// or [`super::JsonTree`].
pub fn parse_json<'a, T: Deserialize<'a>>(text: &'a [u8]) -> serde_json::Result<T> {
    // One check of the whole text costs less than one for each string.
    let mut deserializer = serde_json::Deserializer::from_str(str::from_utf8(text).map_err(Error::custom)?);
    deserializer.disable_recursion_limit();
    let value = T::deserialize(&mut deserializer)?;
    deserializer.end().map(|()| value)
}

impl<'de> Deserialize<'de> for InputValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ValueBuilder { depth: 0 }.deserialize(deserializer).map(Self)
    }
}

pub(super) fn check_depth<E: Error>(depth: usize) -> Result<(), E> {
    if depth > MAX_JSON_DEPTH {
        return Err(Error::custom(format_args!("nesting exceeds the recursion limit of {MAX_NESTING_DEPTH} levels")));
    }
    Ok(())
}

struct ValueBuilder {
    depth: usize,
}

impl<'de> DeserializeSeed<'de> for ValueBuilder {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        check_depth(self.depth)?;
        deserializer.deserialize_any(self)
    }
}

macro_rules! visit_scalars {
    ($($method:ident($type:ty)),*) => {$(
        fn $method<E>(self, scalar: $type) -> Result<Value, E> {
            Ok(scalar.into())
        }
    )*};
}

impl<'de> Visitor<'de> for ValueBuilder {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    visit_scalars!(visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64), visit_str(&str));

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut access: A) -> Result<Value, A::Error> {
        let mut elements = Vec::new();
        while let Some(element) = access.next_element_seed(Self { depth: self.depth + 1 })? {
            elements.push(element);
        }
        Ok(Value::Array(elements))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut access: A) -> Result<Value, A::Error> {
        let mut fields = Map::new();
        while let Some(key) = access.next_key()? {
            fields.insert(key, access.next_value_seed(Self { depth: self.depth + 1 })?);
        }
        Ok(Value::Object(fields))
    }
}
