//! Converts CBOR to JavaScript values, and checks it against their declared types.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::cell::Cell;
use core::mem;

use kenvat_abi::{Handle, REFERENCE_TAG, Syscall};
use minicbor::data::Type as Head;

use crate::host::{Hook, call_hook, fail_turn};
use crate::kernel::invoke_syscall;
use crate::reference::Reference;
use crate::schema::{Fields, Interface, Kind, Name, Struct, Type};
use crate::value::{MAX_SAFE_INTEGER, Value};

pub const MAX_NESTING_DEPTH: u32 = 64;
pub const POSITIVE_BIGNUM_TAG: u64 = 2;
pub const NEGATIVE_BIGNUM_TAG: u64 = 3;
/// An absent field or argument is read as this.
const NULL_PAYLOAD: &[u8] = &[0xf6];
/// Bounds the part of a caller's text that an error repeats.
const MAX_QUOTED_CHARACTERS: usize = 40;

/// The tags that stand for a deferred collection in the state of an upgrade.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Collection {
    Array = 60_000,
    Map,
    Object,
}

/// What lasts from one segment of a state to the next.
#[derive(Default)]
pub struct ImportTables {
    /// By index, because a state may use one more than once.
    references: BTreeMap<usize, Value>,
    /// Each deferred collection with the types of its keys and items, by its number.
    collections: BTreeMap<u32, (Value, Type, Type)>,
}

/// The path of a value, and what is wrong with it.
pub struct Mismatch(pub String);

type Result<T = Value> = core::result::Result<T, Mismatch>;

impl From<minicbor::decode::Error> for Mismatch {
    fn from(_: minicbor::decode::Error) -> Self {
        Self("the payload is not valid CBOR with definite lengths".into())
    }
}

impl Mismatch {
    #[cold]
    fn add_context(self, context: impl core::fmt::Display) -> Self {
        Self(format!("{context}: {}", self.0))
    }
}

/// The classes of CBOR items that types distinguish.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Item {
    Null,
    Boolean,
    Unsigned,
    Negative,
    Bignum,
    Float,
    Text,
    Bytes,
    Array,
    Map,
    Reference,
}

impl Item {
    fn describe(self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean => "a boolean",
            Self::Unsigned => "an integer",
            Self::Negative => "a negative integer",
            Self::Bignum => "an integer beyond 64 bits",
            Self::Float => "a float",
            Self::Text => "a string",
            Self::Bytes => "bytes",
            Self::Array => "an array",
            Self::Map => "a map",
            Self::Reference => "a reference",
        }
    }

    fn may_be(self, kind: Kind) -> bool {
        match kind {
            Kind::Any | Kind::Ignored | Kind::Fallible(_) => true,
            Kind::Null | Kind::Undefined => self == Self::Null,
            Kind::Boolean | Kind::BooleanLiteral(_) => self == Self::Boolean,
            Kind::Number => matches!(self, Self::Unsigned | Self::Negative | Self::Float),
            Kind::Integer | Kind::IntegerLiteral(_) => matches!(self, Self::Unsigned | Self::Negative),
            Kind::BigInt => matches!(self, Self::Unsigned | Self::Negative | Self::Bignum),
            Kind::Unsigned => self == Self::Unsigned,
            Kind::Text | Kind::TextLiteral(_) => self == Self::Text,
            Kind::Bytes => self == Self::Bytes,
            Kind::Array(_) | Kind::Set(_) | Kind::Tuple(_) => self == Self::Array,
            Kind::Map(..) | Kind::Record(_) => self == Self::Map,
            Kind::Struct(layout) => self == Self::Map || self == Self::Array && layout.is_positional(),
            Kind::Union(members) => members.iter().any(|[member]| self.may_be(Type(member.get()).get_kind())),
            Kind::Reference(_) => self == Self::Reference,
            Kind::Reply => matches!(self, Self::Reference | Self::Null),
        }
    }
}

fn join_names(fields: Fields) -> String {
    Vec::from_iter(fields.iter().map(|(name, _)| name.text())).join(", ")
}

#[cold]
fn describe_kind(kind: Kind) -> String {
    String::from(match kind {
        Kind::Any | Kind::Ignored | Kind::Fallible(_) => "any value",
        Kind::Null | Kind::Undefined => "null",
        Kind::Boolean => "a boolean",
        Kind::Number => "a finite number",
        Kind::Integer | Kind::BigInt => "an integer",
        Kind::Unsigned => "an unsigned integer",
        Kind::Text => "a string",
        Kind::Bytes => "bytes",
        Kind::BooleanLiteral(value) => return value.to_string(),
        Kind::IntegerLiteral(value) => return value.to_string(),
        Kind::TextLiteral(name) => return format!("\"{}\"", name.text()),
        Kind::Array(_) | Kind::Set(_) | Kind::Tuple(_) => "an array",
        Kind::Map(..) | Kind::Record(_) => "a map",
        Kind::Struct(layout) => return format!("{{ {} }}", join_names(layout.fields())),
        Kind::Union(members) => {
            return Vec::from_iter(members.iter().map(|[member]| describe_kind(Type(member.get()).get_kind())))
                .join(" or ");
        }
        Kind::Reference(_) => "a reference",
        Kind::Reply => "a right to reply",
    })
}

#[cold]
fn create_mismatch(kind: Kind, found: &str) -> Mismatch {
    Mismatch(format!("expected {}, found {found}", describe_kind(kind)))
}

fn quote_text(text: &str) -> String {
    format!("\"{}\"", String::from_iter(text.chars().take(MAX_QUOTED_CHARACTERS)))
}

/// Runs a hook that only fails with the turn.
fn convert_with_hook(hook: Hook, arguments: &[Value]) -> Value {
    call_hook(hook, arguments).unwrap_or_else(|_| fail_turn(Value::take_exception()))
}

pub struct Decoder<'a> {
    cbor: minicbor::Decoder<'a>,
    handles: &'a [Cell<Handle>],
    depth: u32,
    /// Ignores unknown fields, as results need: a newer callee may add some.
    is_lenient: bool,
    /// Takes no handle, because the value is only tried against a member of a union.
    is_trial: bool,
    /// By position and type, the end of each item that has been tried inside another trial, or `None` if it has failed.
    nested_trials: BTreeMap<(usize, u32), Option<usize>>,
    tables: Option<&'a mut ImportTables>,
}

impl<'a> Decoder<'a> {
    pub fn new(payload: &'a [u8], handles: &'a [Cell<Handle>], is_lenient: bool) -> Self {
        let cbor = minicbor::Decoder::new(payload);
        Self { cbor, handles, depth: 0, is_lenient, is_trial: false, nested_trials: BTreeMap::new(), tables: None }
    }

    pub fn for_state(payload: &'a [u8], handles: &'a [Cell<Handle>], tables: &'a mut ImportTables) -> Self {
        Self { tables: Some(tables), ..Self::new(payload, handles, false) }
    }

    /// Adds the items of a state's segment to their collections.
    pub fn read_deferred_items(mut self) -> Result<()> {
        while self.check_end().is_err() {
            let (length, number) = (self.begin_array()?, self.cbor.u32()?);
            let entry = self.tables.as_ref().and_then(|tables| tables.collections.get(&number).cloned());
            // The new code may ignore the field that has the collection.
            let Some((collection, key_type, item_type)) = entry else {
                (1..length).try_for_each(|_| self.cbor.skip())?;
                continue;
            };
            let add_context = |mismatch: Mismatch| mismatch.add_context("in a long collection");
            let key = if length > 2 { self.read_value(key_type).map_err(add_context)? } else { Value::UNDEFINED };
            convert_with_hook(Hook::AddItem, &[collection, key, self.read_value(item_type).map_err(add_context)?]);
        }
        Ok(())
    }

    /// Returns the empty collection that [`Self::read_deferred_items`] fills.
    #[inline(never)]
    fn read_deferred_collection(&mut self, kind: Kind) -> Result {
        let (tag, number) = (self.cbor.tag()?.as_u64(), self.cbor.u32()?);
        let create_array = || Value::from_items(Vec::new());
        let create_map = || convert_with_hook(Hook::CreateMap, &[create_array()]);
        let entry = match kind {
            Kind::Array(item_type) => (create_array(), Type::ANY, item_type),
            Kind::Set(item_type) => (convert_with_hook(Hook::CreateSet, &[create_array()]), Type::ANY, item_type),
            Kind::Map(key_type, item_type) => (create_map(), key_type, item_type),
            Kind::Record(item_type) => (Value::create_object(), Type::ANY, item_type),
            Kind::Any if tag == Collection::Array as u64 => (create_array(), Type::ANY, Type::ANY),
            Kind::Any if tag == Collection::Map as u64 => (create_map(), Type::ANY, Type::ANY),
            Kind::Any => (Value::create_object(), Type::ANY, Type::ANY),
            _ => return Err(create_mismatch(kind, "a long collection")),
        };
        let collection = entry.0.clone();
        if let Some(tables) = self.tables.as_mut().filter(|_| !self.is_trial) {
            tables.collections.insert(number, entry);
        }
        Ok(collection)
    }

    /// Reads the whole payload as the tuple `parameters`.
    pub fn read_arguments(mut self, parameters: Type) -> Result<Vec<Value>> {
        let (kind, item) = (parameters.get_kind(), self.peek_item()?);
        let (Kind::Tuple(fields), Item::Array) = (kind, item) else {
            return Err(create_mismatch(kind, item.describe()));
        };
        let arguments = self.read_positional_fields(fields, false)?;
        self.check_end().map(|()| arguments)
    }

    pub fn read_payload(mut self, value_type: Type) -> Result {
        // The kernel's own replies have no payload if they have no result.
        let value =
            if self.cbor.input().is_empty() { self.read_absent(value_type) } else { self.read_value(value_type) }?;
        self.check_end().map(|()| value)
    }

    fn check_end(&self) -> Result<()> {
        let is_at_end = self.cbor.position() == self.cbor.input().len();
        if is_at_end { Ok(()) } else { Err(Mismatch("the payload continues after its value".into())) }
    }

    fn peek_item(&mut self) -> Result<Item> {
        Ok(match self.cbor.datatype()? {
            Head::U8 | Head::U16 | Head::U32 | Head::U64 => Item::Unsigned,
            Head::I8 | Head::I16 | Head::I32 | Head::I64 | Head::Int => Item::Negative,
            Head::Null | Head::Undefined => Item::Null,
            Head::Bool => Item::Boolean,
            Head::F16 | Head::F32 | Head::F64 => Item::Float,
            Head::String => Item::Text,
            Head::Bytes => Item::Bytes,
            Head::Array => Item::Array,
            Head::Map => Item::Map,
            Head::Tag => match self.cbor.probe().tag()?.as_u64() {
                REFERENCE_TAG => Item::Reference,
                POSITIVE_BIGNUM_TAG | NEGATIVE_BIGNUM_TAG => Item::Bignum,
                tag if self.tables.is_some() && tag == Collection::Array as u64 => Item::Array,
                tag if self.tables.is_some() && [Collection::Map as u64, Collection::Object as u64].contains(&tag) => {
                    Item::Map
                }
                tag => return Err(Mismatch(format!("CBOR tag {tag} is not supported"))),
            },
            _ => return Err(minicbor::decode::Error::end_of_input().into()),
        })
    }

    fn read_value(&mut self, value_type: Type) -> Result {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(Mismatch(format!("a value is nested more than {MAX_NESTING_DEPTH} levels")));
        }
        let item = self.peek_item()?;
        self.depth += 1;
        let result = self.read_item(item, value_type.get_kind());
        self.depth -= 1;
        result
    }

    fn read_item(&mut self, item: Item, kind: Kind) -> Result {
        match (item, kind) {
            (_, Kind::Union(members)) => self.read_union(item, members),
            (_, Kind::Ignored) => Ok(self.cbor.skip().map(|()| Value::UNDEFINED)?),
            (_, Kind::Fallible(value_type)) => self.read_fallible(value_type),
            _ if !item.may_be(kind) => Err(create_mismatch(kind, item.describe())),
            (Item::Unsigned, Kind::Unsigned | Kind::BigInt) => Ok(Value::from_unsigned_bigint(self.cbor.u64()?)),
            (Item::Array | Item::Map, _) if self.tables.is_some() && self.cbor.datatype()? == Head::Tag => {
                self.read_deferred_collection(kind)
            }
            (Item::Array, Kind::Struct(layout)) => {
                let values = self.read_positional_fields(layout.fields(), true)?;
                // SAFETY: there is one value for each field of the model.
                Ok(unsafe { layout.get_model().create_similar_object(values) })
            }
            (Item::Map, Kind::Struct(layout)) => self.read_named_fields(layout),
            (Item::Array, _) => self.read_array(kind),
            (Item::Map, _) => self.read_map(kind),
            (Item::Reference, _) => self.read_reference(kind),
            (Item::Null, Kind::Reply) => Ok(self.cbor.skip().map(|()| Reference::create_stored_reply(Handle::NONE))?),
            _ => self.read_scalar(item, kind),
        }
    }

    #[inline(never)]
    fn read_scalar(&mut self, item: Item, kind: Kind) -> Result {
        match item {
            Item::Unsigned | Item::Negative => self.read_integer(kind),
            Item::Bignum => {
                let is_negative = Value::from_bool(self.cbor.tag()?.as_u64() == NEGATIVE_BIGNUM_TAG);
                Ok(convert_with_hook(Hook::DecodeBignum, &[Value::from_bytes(self.cbor.bytes()?), is_negative]))
            }
            Item::Float => match (self.cbor.f64()?, kind) {
                (number, Kind::Number) if !number.is_finite() => Err(create_mismatch(kind, "NaN or an infinity")),
                (number, _) => Ok(Value::from_float(number)),
            },
            Item::Boolean => match (self.cbor.bool()?, kind) {
                (value, Kind::BooleanLiteral(expected)) if value != expected => {
                    Err(create_mismatch(kind, &value.to_string()))
                }
                (value, _) => Ok(Value::from_bool(value)),
            },
            Item::Text => match (self.cbor.str()?, kind) {
                (text, Kind::TextLiteral(name)) if text.as_bytes() != name.bytes() => {
                    Err(create_mismatch(kind, &quote_text(text)))
                }
                (text, _) => Ok(Value::from_text(text.as_bytes())),
            },
            Item::Bytes => Ok(Value::from_bytes(self.cbor.bytes()?)),
            _ => Ok(self
                .cbor
                .skip()
                .map(|()| if matches!(kind, Kind::Undefined) { Value::UNDEFINED } else { Value::NULL })?),
        }
    }

    fn read_integer(&mut self, kind: Kind) -> Result {
        let integer = i128::from(self.cbor.int()?);
        let is_safe = integer.unsigned_abs() <= MAX_SAFE_INTEGER.into();
        match kind {
            Kind::IntegerLiteral(expected) if integer != expected.into() => {
                Err(create_mismatch(kind, "another integer"))
            }
            Kind::Number | Kind::Integer if !is_safe => {
                Err(Mismatch("the integer exceeds 2^53 - 1, which a number holds".into()))
            }
            Kind::Any | Kind::Number | Kind::Integer | Kind::IntegerLiteral(_) if is_safe => {
                Ok(Value::from_float(integer as i64 as f64))
            }
            _ if integer >= 0 => Ok(Value::from_unsigned_bigint(integer as u64)),
            _ if integer >= i64::MIN.into() => Ok(Value::from_signed_bigint(integer as i64)),
            _ => {
                let magnitude = Value::from_bytes(&(!integer as u64).to_be_bytes());
                Ok(convert_with_hook(Hook::DecodeBignum, &[magnitude, Value::from_bool(true)]))
            }
        }
    }

    /// Returns the end of the next item if it has the type `member`, and leaves it unread.
    fn try_item(&mut self, item: Item, member: Type) -> Result<usize> {
        let start = self.cbor.position();
        // Each alternative of an enclosing union tries the same item again, which would take exponential time.
        if let Some(end) = self.nested_trials.get(&(start, member.0)) {
            return end.ok_or_else(|| Mismatch("as before".into()));
        }
        let was_trial = mem::replace(&mut self.is_trial, true);
        let result = self.read_item(item, member.get_kind()).map(|_| self.cbor.position());
        self.is_trial = was_trial;
        self.cbor.set_position(start);
        if was_trial && matches!(item, Item::Array | Item::Map) {
            self.nested_trials.insert((start, member.0), result.as_ref().ok().copied());
        }
        result
    }

    /// Reads an item that has passed its trial. Inside another trial that would repeat the work at each level.
    fn accept_item(&mut self, item: Item, kind: Kind, end: usize) -> Result {
        if !self.is_trial {
            return self.read_item(item, kind);
        }
        self.cbor.set_position(end);
        Ok(Value::NULL)
    }

    fn read_union(&mut self, item: Item, members: &'static [[Cell<u32>; 1]]) -> Result {
        let mut candidates =
            members.iter().map(|[member]| Type(member.get())).filter(|member| item.may_be(member.get_kind()));
        let Some(first) = candidates.next() else { return Err(create_mismatch(Kind::Union(members), item.describe())) };
        let Some(second) = candidates.next() else { return self.read_item(item, first.get_kind()) };
        let mut causes = Vec::new();
        for member in [first, second].into_iter().chain(candidates) {
            let kind = member.get_kind();
            // Formatting a mismatch for each other literal would be slow.
            if matches!(kind, Kind::TextLiteral(name) if name.bytes() != self.cbor.probe().str()?.as_bytes()) {
                continue;
            }
            match self.try_item(item, member) {
                Ok(end) => return self.accept_item(item, kind, end),
                Err(mismatch) => causes.push(mismatch.0),
            }
        }
        Err(match item {
            Item::Text => create_mismatch(Kind::Union(members), &quote_text(self.cbor.str()?)),
            _ => Mismatch(format!("no alternative matches ({})", causes.join("; "))),
        })
    }

    fn read_fallible(&mut self, value_type: Type) -> Result {
        let start = self.cbor.position();
        self.read_value(value_type).or_else(|mismatch| {
            self.cbor.set_position(start);
            self.cbor.skip()?;
            Ok(convert_with_hook(Hook::CreateMismatch, &[Value::from_text(mismatch.0.as_bytes())]))
        })
    }

    fn read_absent(&mut self, value_type: Type) -> Result {
        let first_kind = match value_type.get_kind() {
            Kind::Union([[first], ..]) => Type(first.get()).get_kind(),
            kind => kind,
        };
        if matches!(first_kind, Kind::Any | Kind::Undefined) {
            return Ok(Value::UNDEFINED);
        }
        let missing = |_| create_mismatch(value_type.get_kind(), "nothing");
        Decoder::new(NULL_PAYLOAD, &[], false).read_value(value_type).map_err(missing)
    }

    /// Each item has at least one byte, so the result bounds what a caller can make this allocate.
    fn check_length(&self, length: Option<u64>) -> Result<usize> {
        let length = length.filter(|&length| length <= (self.cbor.input().len() - self.cbor.position()) as u64);
        Ok(length.ok_or_else(minicbor::decode::Error::end_of_input)? as usize)
    }

    fn begin_array(&mut self) -> Result<usize> {
        let length = self.cbor.array()?;
        self.check_length(length)
    }

    fn begin_map(&mut self) -> Result<usize> {
        let length = self.cbor.map()?;
        self.check_length(length)
    }

    fn read_positional_fields(&mut self, fields: Fields, is_extensible: bool) -> Result<Vec<Value>> {
        let (length, field_count) = (self.begin_array()?, fields.iter().len());
        if length > field_count && !is_extensible {
            return Err(Mismatch(format!(
                "expected the {field_count} values ({}), found {length}",
                join_names(fields)
            )));
        }
        let mut values = Vec::with_capacity(field_count);
        for (index, (name, field_type)) in fields.iter().enumerate() {
            let result = if index < length { self.read_value(field_type) } else { self.read_absent(field_type) };
            values.push(result.map_err(|mismatch| mismatch.add_context(name.text()))?);
        }
        (field_count..length).try_for_each(|_| self.cbor.skip())?;
        Ok(values)
    }

    #[inline(never)]
    fn read_named_fields(&mut self, layout: Struct) -> Result {
        let fields = layout.fields();
        let mut values = Vec::from_iter(fields.iter().map(|_| None));
        for _ in 0..self.begin_map()? {
            let key = self.read_field_name()?;
            let is_key = |(_, (name, _)): &(usize, (Name, Type))| name.bytes() == key.as_bytes();
            match fields.iter().enumerate().find(is_key) {
                Some((index, _)) if values[index].is_some() => {
                    return Err(Mismatch(format!("field {key} is repeated")));
                }
                Some((index, (_, field_type))) => {
                    values[index] = Some(self.read_value(field_type).map_err(|mismatch| mismatch.add_context(key))?);
                }
                None if self.is_lenient || layout.is_extensible() => self.cbor.skip()?,
                None => {
                    return Err(Mismatch(format!(
                        "unknown field {}; expected {}",
                        quote_text(key),
                        join_names(fields)
                    )));
                }
            }
        }
        let object = Value::create_object();
        for ((name, field_type), value) in fields.iter().zip(values) {
            let value = value.map_or_else(|| self.read_absent(field_type), Ok);
            let value = value.map_err(|mismatch| mismatch.add_context(name.text()))?;
            if !value.is_undefined() {
                object.define_field(name.get_atom(), value);
            }
        }
        Ok(object)
    }

    fn read_field_name(&mut self) -> Result<&'a str> {
        match self.peek_item()? {
            Item::Text => Ok(self.cbor.str()?),
            item => Err(create_mismatch(Kind::Text, item.describe()).add_context("key")),
        }
    }

    #[inline(never)]
    fn read_array(&mut self, kind: Kind) -> Result {
        let item_type = match kind {
            Kind::Tuple(fields) => return self.read_positional_fields(fields, false).map(Value::from_items),
            Kind::Array(item_type) | Kind::Set(item_type) => item_type,
            _ => Type::ANY,
        };
        let mut items = Vec::new();
        for index in 0..self.begin_array()? {
            items.push(
                self.read_value(item_type).map_err(|mismatch| mismatch.add_context(format_args!("item {index}")))?,
            );
        }
        let array = Value::from_items(items);
        Ok(if matches!(kind, Kind::Set(_)) { convert_with_hook(Hook::CreateSet, &[array]) } else { array })
    }

    #[inline(never)]
    fn read_map(&mut self, kind: Kind) -> Result {
        let (key_type, value_type) = match kind {
            Kind::Map(key_type, value_type) => (key_type, value_type),
            Kind::Record(value_type) => return self.read_record(value_type),
            _ => (Type::ANY, Type::ANY),
        };
        let (mut entries, mut is_object) = (Vec::new(), matches!(kind, Kind::Any));
        for index in 0..self.begin_map()? {
            let key =
                self.read_value(key_type).map_err(|mismatch| mismatch.add_context(format_args!("key {index}")))?;
            let value =
                self.read_value(value_type).map_err(|mismatch| mismatch.add_context(format_args!("value {index}")))?;
            is_object &= key.is_string();
            entries.extend([key, value]);
        }
        Ok(convert_with_hook(Hook::CreateMap, &[Value::from_items(entries), Value::from_bool(is_object)]))
    }

    fn read_record(&mut self, value_type: Type) -> Result {
        let object = Value::create_object();
        for _ in 0..self.begin_map()? {
            let key = self.read_field_name()?;
            let value = self.read_value(value_type).map_err(|mismatch| mismatch.add_context(quote_text(key)))?;
            object.define_named_field(key.as_bytes(), value);
        }
        Ok(object)
    }

    #[inline(never)]
    fn read_reference(&mut self, kind: Kind) -> Result {
        let interface = if let Kind::Reference(interface) = kind { interface } else { Interface::EMPTY };
        self.cbor.tag()?;
        let index = self.cbor.u32()? as usize;
        if self.is_trial {
            return Ok(Value::NULL);
        }
        if let Some(object) = self.tables.as_ref().and_then(|tables| tables.references.get(&index)) {
            return retype_reference(object, interface);
        }
        let handle = self.handles.get(index).map(Cell::take).filter(|&handle| handle != Handle::NONE);
        let handle = handle.ok_or_else(|| Mismatch(format!("reference {index} is missing, or is used twice")))?;
        let object = match kind {
            Kind::Reply => Reference::create_stored_reply(handle),
            _ => Reference::create_object(handle, interface),
        };
        if let Some(tables) = &mut self.tables {
            tables.references.insert(index, object.clone());
        }
        Ok(object)
    }
}

/// Returns `object`, or a copy with a slot of its own if it lacks the methods of `interface`.
fn retype_reference(object: &Value, interface: Interface) -> Result {
    let reference = Reference::find_in(object).expect("the decoder has created it");
    let mut handle = reference.handle.get();
    if [reference.interface, Interface::EMPTY].contains(&interface) {
        return Ok(object.clone());
    }
    if handle.kind == Handle::SLOT {
        let slot = invoke_syscall(Syscall::Attenuate, &[handle.kind, handle.value, 0, 0, 0]);
        handle.value = slot.try_into().map_err(|_| Mismatch("a repeated reference cannot be copied".into()))?;
    }
    Ok(Reference::create_object(handle, interface))
}
