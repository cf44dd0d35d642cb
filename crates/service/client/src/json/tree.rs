//! A JSON value in one list that borrows its text, and its encoding as CBOR. A [`serde_json::Value`] allocates for each key and container.

use std::borrow::Cow;
use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use kenvat_protocol::abi::REFERENCE_TAG;
use kenvat_protocol::session::ClientHandle;
use minicbor::Encoder;
use minicbor::data::{Int, Tag};
use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use smallvec::SmallVec;

use super::input::check_depth;
use super::{JsonError, MAX_NESTING_DEPTH};
use crate::Arguments;

/// These hold the arguments of an offer.
const INITIAL_NODE_COUNT: usize = 24;
const INITIAL_PAYLOAD_BYTES: usize = 96;

/// A container is followed by its `descendant_count` nodes. Those of an object alternate between keys and values.
enum Node<'a> {
    Null,
    Bool(bool),
    Integer(Int),
    Float(f64),
    Text(Cow<'a, str>),
    Array { descendant_count: usize },
    Object { descendant_count: usize },
}

/// A parsed value with bounded nesting.
pub struct JsonTree<'a>(Vec<Node<'a>>);

/// A node and all its descendants.
#[derive(Clone, Copy)]
struct Subtree<'t>(&'t [Node<'t>]);

impl JsonTree<'_> {
    pub fn new_empty_array() -> Self {
        Self(vec![Node::Array { descendant_count: 0 }])
    }

    pub fn is_array(&self) -> bool {
        matches!(self.0[0], Node::Array { .. })
    }

    pub fn encode_arguments(&self) -> Result<Arguments, JsonError> {
        let mut writer =
            CborWriter { encoder: Encoder::new(Vec::with_capacity(INITIAL_PAYLOAD_BYTES)), handles: SmallVec::new() };
        writer.write_value(Subtree(&self.0), 0)?;
        Ok(Arguments { payload: writer.encoder.into_writer().into(), handles: writer.handles })
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for JsonTree<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut nodes = Vec::with_capacity(INITIAL_NODE_COUNT);
        TreeBuilder { nodes: &mut nodes, depth: 0 }.deserialize(deserializer).map(|()| Self(nodes))
    }
}

struct TreeBuilder<'t, 'de> {
    nodes: &'t mut Vec<Node<'de>>,
    depth: usize,
}

impl<'de> TreeBuilder<'_, 'de> {
    fn push_node<E>(self, node: Node<'de>) -> Result<(), E> {
        self.nodes.push(node);
        Ok(())
    }

    fn create_child(&mut self) -> TreeBuilder<'_, 'de> {
        TreeBuilder { nodes: self.nodes, depth: self.depth + 1 }
    }
}

impl<'de> DeserializeSeed<'de> for TreeBuilder<'_, 'de> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        check_depth(self.depth)?;
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for TreeBuilder<'_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        self.push_node(Node::Null)
    }

    fn visit_bool<E: Error>(self, boolean: bool) -> Result<(), E> {
        self.push_node(Node::Bool(boolean))
    }

    fn visit_i64<E: Error>(self, integer: i64) -> Result<(), E> {
        self.push_node(Node::Integer(integer.into()))
    }

    fn visit_u64<E: Error>(self, integer: u64) -> Result<(), E> {
        self.push_node(Node::Integer(integer.into()))
    }

    fn visit_f64<E: Error>(self, float: f64) -> Result<(), E> {
        self.push_node(Node::Float(float))
    }

    fn visit_borrowed_str<E: Error>(self, text: &'de str) -> Result<(), E> {
        self.push_node(Node::Text(text.into()))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        self.push_node(Node::Text(text.to_owned().into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut access: A) -> Result<(), A::Error> {
        let index = self.nodes.len();
        self.nodes.push(Node::Null);
        while access.next_element_seed(self.create_child())?.is_some() {}
        self.nodes[index] = Node::Array { descendant_count: self.nodes.len() - index - 1 };
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut access: A) -> Result<(), A::Error> {
        let index = self.nodes.len();
        self.nodes.push(Node::Null);
        while access.next_key_seed(self.create_child())?.is_some() {
            access.next_value_seed(self.create_child())?;
        }
        self.nodes[index] = Node::Object { descendant_count: self.nodes.len() - index - 1 };
        Ok(())
    }
}

impl<'t> Subtree<'t> {
    const NULL: Self = Self(&[Node::Null]);

    fn list_children(self) -> impl Iterator<Item = Self> + Clone {
        let mut nodes = &self.0[1..];
        std::iter::from_fn(move || {
            let node_count = match *nodes.first()? {
                Node::Array { descendant_count } | Node::Object { descendant_count } => 1 + descendant_count,
                _ => 1,
            };
            nodes.split_off(..node_count).map(Self)
        })
    }

    /// The fields of an object, sorted by key, so that equal values have equal payloads. Of a repeated key, the last counts.
    fn list_fields(self) -> SmallVec<[(&'t str, Self); 8]> {
        let mut children = self.list_children();
        let mut fields = SmallVec::from_iter(std::iter::from_fn(|| children.next()?.as_text().zip(children.next())));
        fields.reverse();
        fields.sort_by_key(|&(key, _)| key);
        fields.dedup_by_key(|&mut (key, _)| key);
        fields
    }

    fn as_text(self) -> Option<&'t str> {
        if let Node::Text(text) = &self.0[0] { Some(text) } else { None }
    }

    fn as_array(self) -> Option<impl Iterator<Item = Self> + Clone> {
        matches!(self.0[0], Node::Array { .. }).then(|| self.list_children())
    }

    fn as_pair(self) -> Option<[Self; 2]> {
        let mut items = self.as_array()?;
        Some([items.next()?, items.next()?]).filter(|_| items.next().is_none())
    }

    /// Like [`super::parse_integer`].
    fn parse_integer<T: TryFrom<i128>>(self) -> Option<T> {
        let fields = matches!(self.0[0], Node::Object { .. }).then(|| self.list_fields());
        let content = fields.and_then(|fields| fields.into_iter().find(|&(key, _)| key == "$int"));
        let integer = match &content.map_or(self, |(_, content)| content).0[0] {
            Node::Integer(integer) => i128::from(*integer),
            Node::Text(text) => text.trim().parse().ok()?,
            _ => return None,
        };
        integer.try_into().ok()
    }
}

struct CborWriter {
    encoder: Encoder<Vec<u8>>,
    handles: SmallVec<[ClientHandle; 2]>,
}

impl CborWriter {
    fn write_value(&mut self, value: Subtree<'_>, depth: usize) -> Result<(), JsonError> {
        if depth > MAX_NESTING_DEPTH {
            return Err(JsonError::TooDeep);
        }
        match &value.0[0] {
            Node::Null => self.encoder.null()?,
            Node::Bool(boolean) => self.encoder.bool(*boolean)?,
            Node::Text(text) => self.encoder.str(text)?,
            Node::Integer(integer) => self.encoder.int(*integer)?,
            Node::Float(float) => self.encoder.f64(*float)?,
            Node::Array { .. } => {
                self.encoder.array(value.list_children().count() as u64)?;
                return value.list_children().try_for_each(|item| self.write_value(item, depth + 1));
            }
            Node::Object { .. } => return self.write_object(&value.list_fields(), depth),
        };
        Ok(())
    }

    fn write_object(&mut self, fields: &[(&str, Subtree<'_>)], depth: usize) -> Result<(), JsonError> {
        if let Some(&(key, content)) = fields.iter().find(|(key, _)| key.starts_with('$')) {
            let is_alone =
                fields.iter().all(|&(other_key, _)| other_key == key || (key == "$ref" && other_key == "vat"));
            return self.write_reserved(key, if is_alone { content } else { Subtree::NULL }, depth);
        }
        self.encoder.map(fields.len() as u64)?;
        fields.iter().try_for_each(|&(key, field)| {
            self.encoder.str(key)?;
            self.write_value(field, depth + 1)
        })
    }

    fn write_reserved(&mut self, key: &str, content: Subtree<'_>, depth: usize) -> Result<(), JsonError> {
        let expect = |expected| move || JsonError::InvalidReservedValue { key: key.to_owned(), expected };
        match key {
            "$ref" | "$own" => {
                let id = content.parse_integer().ok_or_else(expect("an unsigned 64-bit integer"))?;
                self.encoder.tag(Tag::new(REFERENCE_TAG))?.u64(self.handles.len() as u64)?;
                self.handles.push(if key == "$ref" { ClientHandle::Slot(id) } else { ClientHandle::Own(id) });
            }
            "$int" => {
                self.encoder
                    .int(content.parse_integer::<Int>().ok_or_else(expect("a 64-bit integer as decimal text"))?)?;
            }
            "$float" => {
                let float = content.as_text().and_then(|text| text.parse().ok());
                self.encoder.f64(float.ok_or_else(expect("a float as text"))?)?;
            }
            "$bytes" => {
                let bytes = content.as_text().and_then(|text| BASE64_STANDARD.decode(text).ok());
                self.encoder.bytes(&bytes.ok_or_else(expect("base64 text"))?)?;
            }
            "$map" => {
                let create_error = expect("an array of [key, value] pairs");
                let entries = content.as_array().ok_or_else(create_error)?;
                self.encoder.map(entries.clone().count() as u64)?;
                for entry in entries {
                    let pair = entry.as_pair().ok_or_else(create_error)?;
                    pair.into_iter().try_for_each(|item| self.write_value(item, depth + 1))?;
                }
            }
            "$tag" => {
                let create_error = expect("[tag, value] with a tag other than 39");
                let [tag, item] = content.as_pair().ok_or_else(create_error)?;
                let tag = tag.parse_integer().filter(|&tag| tag != REFERENCE_TAG).ok_or_else(create_error)?;
                self.encoder.tag(Tag::new(tag))?;
                self.write_value(item, depth + 1)?;
            }
            _ => return Err(JsonError::UnknownReservedKey(key.to_owned())),
        }
        Ok(())
    }
}
