//! Converts CBOR to JavaScript values, and checks it against their declared types.

mod deferred;
mod unions;

use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::cell::Cell;

use kenvat_abi::{Handle, REFERENCE_TAG, Syscall};
use minicbor::data::Type as Head;

pub use self::deferred::ImportTables;
use self::unions::{Loss, TrialCache};
use crate::host::{Hook, call_hook, fail_turn};
use crate::kernel::invoke_syscall;
use crate::reference::Reference;
use crate::schema::{Fields, Interface, Kind, Struct, Type};
use crate::state::format::{Collection, Hint, MAX_STATE_DEPTH, SURROGATE_TEXT_TAG};
use crate::value::{MAX_SAFE_INTEGER, Value};

pub const MAX_NESTING_DEPTH: u32 = 64;
pub const POSITIVE_BIGNUM_TAG: u64 = 2;
pub const NEGATIVE_BIGNUM_TAG: u64 = 3;
/// An absent field or argument is read as this.
const NULL_PAYLOAD: &[u8] = &[0xf6];
/// Bounds the part of a caller's text that an error repeats.
const MAX_QUOTED_CHARACTERS: usize = 40;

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

    #[cold]
    fn add_index(self, noun: &str, index: usize) -> Self {
        self.add_context(format_args!("{noun} {index}"))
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
            Kind::Number | Kind::NumberLiteral(_) => matches!(self, Self::Unsigned | Self::Negative | Self::Float),
            Kind::Integer | Kind::BigIntLiteral(_) => matches!(self, Self::Unsigned | Self::Negative),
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

fn permits_undefined(value_type: Type) -> bool {
    match value_type.get_kind() {
        Kind::Union(members) => members.iter().any(|[member]| permits_undefined(Type(member.get()))),
        kind => matches!(kind, Kind::Any | Kind::Undefined),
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
        Kind::NumberLiteral(value) => return format_number(value),
        Kind::BigIntLiteral(digits) => digits.text(),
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
fn create_depth_mismatch(max_depth: u32) -> Mismatch {
    Mismatch(format!("a value is nested more than {max_depth} levels"))
}

#[cold]
fn create_mismatch(kind: Kind, found: &str) -> Mismatch {
    Mismatch(format!("expected {}, found {found}", describe_kind(kind)))
}

#[cold]
fn create_length_mismatch(fields: Fields, length: usize) -> Mismatch {
    Mismatch(format!("expected the {} values ({}), found {length}", fields.iter().len(), join_names(fields)))
}

#[cold]
fn create_repeat_mismatch(name: &str) -> Mismatch {
    Mismatch(format!("field {name} is repeated"))
}

#[cold]
fn create_unknown_field_mismatch(key: &[u8], fields: Fields) -> Mismatch {
    Mismatch(format!("unknown field {}; expected {}", quote_text(key), join_names(fields)))
}

/// Uses QuickJS, because Rust's formatting of floats would enlarge the engine.
fn format_number(number: f64) -> String {
    Value::from_float(number).to_text().map_or(String::new(), |text| String::from_utf8_lossy(text.bytes()).into())
}

fn quote_text(text: &[u8]) -> String {
    format!("\"{}\"", String::from_iter(String::from_utf8_lossy(text).chars().take(MAX_QUOTED_CHARACTERS)))
}

/// Runs a hook that only fails with the turn.
fn convert_with_hook(hook: Hook, arguments: &[Value]) -> Value {
    call_hook(hook, arguments).unwrap_or_else(|_| fail_turn(Value::take_exception()))
}

/// The entries of the array or map that is being read.
struct Entries {
    count: usize,
    /// The end of the tag of a deferred collection, whose entries are elsewhere.
    return_position: Option<usize>,
}

pub struct Decoder<'a> {
    cbor: minicbor::Decoder<'a>,
    handles: &'a [Cell<Handle>],
    depth: u32,
    /// Ignores unknown fields, as results need: a newer callee may add some.
    is_lenient: bool,
    /// Takes no handle, because the value is only tried against a member of a union.
    is_trial: bool,
    /// What the current trial has lost so far.
    loss: Loss,
    nested_trials: TrialCache,
    tables: Option<&'a mut ImportTables>,
}

impl<'a> Decoder<'a> {
    pub fn new(payload: &'a [u8], handles: &'a [Cell<Handle>], is_lenient: bool) -> Self {
        let cbor = minicbor::Decoder::new(payload);
        let (loss, nested_trials) = Default::default();
        Self { cbor, handles, depth: 0, is_lenient, is_trial: false, loss, nested_trials, tables: None }
    }

    pub fn get_position(&self) -> usize {
        self.cbor.position()
    }

    /// Reads the whole payload as the tuple `parameters`.
    pub fn read_arguments(mut self, parameters: Type) -> Result<Vec<Value>> {
        let arguments = self.read_states(parameters)?;
        self.check_end().map(|()| arguments)
    }

    /// Reads the next item as the tuple `parameters`, which does not count as a level.
    pub fn read_states(&mut self, parameters: Type) -> Result<Vec<Value>> {
        let (kind, item) = (parameters.get_kind(), self.peek_item()?);
        let (Kind::Tuple(fields), Item::Array) = (kind, item) else {
            return Err(create_mismatch(kind, item.describe()));
        };
        self.read_positional_fields(fields, false)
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
                SURROGATE_TEXT_TAG if self.tables.is_some() => Item::Text,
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
        let (item, max_depth) =
            (self.peek_item()?, if self.tables.is_some() { MAX_STATE_DEPTH } else { MAX_NESTING_DEPTH });
        if self.depth == max_depth && matches!(item, Item::Array | Item::Map) {
            return Err(create_depth_mismatch(max_depth));
        }
        self.depth += 1;
        let result = self.read_item(item, value_type.get_kind());
        self.depth -= 1;
        result
    }

    fn read_item(&mut self, item: Item, kind: Kind) -> Result {
        if self.is_trial {
            self.count_conversion(item, kind)?;
        }
        match (item, kind) {
            (_, Kind::Union(members)) => self.read_union(item, members),
            (_, Kind::Ignored) => Ok(self.cbor.skip().map(|()| Value::UNDEFINED)?),
            (_, Kind::Fallible(value_type)) => self.read_fallible(value_type),
            _ if !item.may_be(kind) => Err(create_mismatch(kind, item.describe())),
            (Item::Unsigned, Kind::Unsigned | Kind::BigInt) => Ok(Value::from_unsigned_bigint(self.cbor.u64()?)),
            (Item::Array | Item::Map, _) if self.awaits_items()? => self.read_deferred_collection(kind),
            (Item::Array, Kind::Struct(layout)) => self.read_positional_struct(layout),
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
                (number, Kind::Number) if !number.is_finite() && self.tables.is_none() => {
                    Err(create_mismatch(kind, "NaN or an infinity"))
                }
                (number, Kind::NumberLiteral(expected)) if number != expected => {
                    Err(create_mismatch(kind, "another number"))
                }
                (number, _) => Ok(Value::from_float(number)),
            },
            Item::Boolean => match (self.cbor.bool()?, kind) {
                (value, Kind::BooleanLiteral(expected)) if value != expected => {
                    Err(create_mismatch(kind, &value.to_string()))
                }
                (value, _) => Ok(Value::from_bool(value)),
            },
            Item::Text => match (self.read_text()?, kind) {
                (text, Kind::TextLiteral(name)) if text != name.bytes() => {
                    Err(create_mismatch(kind, &quote_text(text)))
                }
                (text, _) => Ok(Value::from_text(text)),
            },
            Item::Bytes => Ok(Value::from_bytes(self.cbor.bytes()?)),
            _ => {
                let is_undefined = match kind {
                    Kind::Any => self.cbor.datatype()? == Head::Undefined,
                    kind => matches!(kind, Kind::Undefined),
                };
                Ok(self.cbor.skip().map(|()| if is_undefined { Value::UNDEFINED } else { Value::NULL })?)
            }
        }
    }

    /// Reads an [`Item::Text`].
    fn read_text(&mut self) -> Result<&'a [u8]> {
        if self.tables.is_some() && self.cbor.datatype()? == Head::Tag {
            self.cbor.tag()?;
            return Ok(self.cbor.bytes()?);
        }
        Ok(self.cbor.str()?.as_bytes())
    }

    fn read_integer(&mut self, kind: Kind) -> Result {
        let (is_bigint, is_negative_zero) = (self.has_hint(Hint::BigInt), self.has_hint(Hint::NegativeZero));
        let integer = i128::from(self.cbor.int()?);
        let is_safe = integer.unsigned_abs() <= MAX_SAFE_INTEGER.into();
        match kind {
            Kind::NumberLiteral(expected) if !is_safe || integer as i64 as f64 != expected => {
                Err(create_mismatch(kind, "another integer"))
            }
            Kind::BigIntLiteral(digits) if integer.to_string() != digits.text() => {
                Err(create_mismatch(kind, "another integer"))
            }
            Kind::Number | Kind::Integer if !is_safe => {
                Err(Mismatch("the integer exceeds 2^53 - 1, which a number holds".into()))
            }
            Kind::Any | Kind::Number | Kind::Integer | Kind::NumberLiteral(_)
                if is_safe && !(is_bigint && matches!(kind, Kind::Any)) =>
            {
                Ok(Value::from_float(if is_negative_zero { -0.0 } else { integer as i64 as f64 }))
            }
            _ if integer >= 0 => Ok(Value::from_unsigned_bigint(integer as u64)),
            _ if integer >= i64::MIN.into() => Ok(Value::from_signed_bigint(integer as i64)),
            _ => {
                let magnitude = Value::from_bytes(&(!integer as u64).to_be_bytes());
                Ok(convert_with_hook(Hook::DecodeBignum, &[magnitude, Value::from_bool(true)]))
            }
        }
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
        if permits_undefined(value_type) {
            return Ok(Value::UNDEFINED);
        }
        self.loss.conversion_count += 1;
        let missing = |_| create_mismatch(value_type.get_kind(), "nothing");
        Decoder::new(NULL_PAYLOAD, &[], false).read_value(value_type).map_err(missing)
    }

    /// Each item has at least one byte, so the result bounds what a caller can make this allocate.
    fn check_length(&self, length: Option<u64>) -> Result<usize> {
        let length = length.filter(|&length| length <= (self.cbor.input().len() - self.cbor.position()) as u64);
        Ok(length.ok_or_else(minicbor::decode::Error::end_of_input)? as usize)
    }

    /// Starts to read an array or a map. [`Self::begin_entry`] precedes each of its entries, and [`Self::end_collection`] follows.
    fn begin_collection(&mut self, item: Item) -> Result<Entries> {
        if self.tables.is_some() && self.cbor.datatype()? == Head::Tag {
            return self.seek_deferred_items();
        }
        let length = if item == Item::Map { self.cbor.map()? } else { self.cbor.array()? };
        Ok(Entries { count: self.check_length(length)?, return_position: None })
    }

    fn begin_entry(&mut self, entries: &Entries) -> Result<()> {
        if entries.return_position.is_some() {
            self.read_item_header()?;
        }
        Ok(())
    }

    fn end_collection(&mut self, entries: Entries) {
        entries.return_position.inspect(|&position| self.cbor.set_position(position));
    }

    /// The result lacks the optional values at the end that are absent.
    fn read_positional_fields(&mut self, fields: Fields, is_extensible: bool) -> Result<Vec<Value>> {
        let (entries, field_count) = (self.begin_collection(Item::Array)?, fields.iter().len());
        let length = entries.count;
        if length > field_count && !is_extensible {
            return Err(create_length_mismatch(fields, length));
        }
        let mut values = Vec::with_capacity(field_count);
        for (index, (name, field_type)) in fields.iter().enumerate() {
            let result = if index < length {
                self.begin_entry(&entries).and_then(|()| self.read_value(field_type))
            } else {
                self.read_absent(field_type)
            };
            values.push(result.map_err(|mismatch| mismatch.add_context(name.text()))?);
        }
        for _ in field_count..length {
            self.begin_entry(&entries)?;
            self.skip_unknown_field()?;
        }
        self.end_collection(entries);
        while values.len() > length && values.pop_if(|value| value.is_undefined()).is_some() {}
        Ok(values)
    }

    fn read_positional_struct(&mut self, layout: Struct) -> Result {
        let mut values = self.read_positional_fields(layout.fields(), true)?;
        values.resize(layout.fields().iter().len(), Value::UNDEFINED);
        // SAFETY: there is one value for each field of the model.
        Ok(unsafe { layout.get_model().create_similar_object(values) })
    }

    #[inline(never)]
    fn read_named_fields(&mut self, layout: Struct) -> Result {
        let (fields, entries) = (layout.fields(), self.begin_collection(Item::Map)?);
        let mut values = Vec::from_iter(fields.iter().map(|_| None));
        for _ in 0..entries.count {
            self.begin_entry(&entries)?;
            let key = self.read_field_name()?;
            if self.skip_undefined_field(None)? {
                continue;
            }
            match fields.iter().enumerate().find(|(_, (name, _))| name.bytes() == key) {
                Some((index, (name, _))) if values[index].is_some() => return Err(create_repeat_mismatch(name.text())),
                Some((index, (name, field_type))) => {
                    let result = self.read_value(field_type);
                    values[index] = Some(result.map_err(|mismatch| mismatch.add_context(name.text()))?);
                }
                None if self.is_lenient || layout.is_extensible() => self.skip_unknown_field()?,
                None => return Err(create_unknown_field_mismatch(key, fields)),
            }
        }
        self.end_collection(entries);
        self.create_struct(fields, values)
    }

    #[inline(never)]
    fn create_struct(&mut self, fields: Fields, values: Vec<Option<Value>>) -> Result {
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

    fn read_field_name(&mut self) -> Result<&'a [u8]> {
        match self.peek_item()? {
            Item::Text => self.read_text(),
            item => Err(create_mismatch(Kind::Text, item.describe()).add_context("key")),
        }
    }

    #[inline(never)]
    fn read_array(&mut self, kind: Kind) -> Result {
        let (item_type, is_set) = match kind {
            Kind::Tuple(fields) => return self.read_positional_fields(fields, false).map(Value::from_items),
            Kind::Array(item_type) => (item_type, false),
            Kind::Set(item_type) => (item_type, true),
            _ => (Type::ANY, self.has_hint(Hint::Set)),
        };
        let (entries, mut items) = (self.begin_collection(Item::Array)?, Vec::new());
        for index in 0..entries.count {
            self.begin_entry(&entries)?;
            items.push(self.read_value(item_type).map_err(|mismatch| mismatch.add_index("item", index))?);
        }
        self.end_collection(entries);
        let array = Value::from_items(items);
        Ok(if is_set { convert_with_hook(Hook::CreateSet, &[array]) } else { array })
    }

    #[inline(never)]
    fn read_map(&mut self, kind: Kind) -> Result {
        let (key_type, value_type, mut is_object) = match kind {
            Kind::Map(key_type, value_type) => (key_type, value_type, false),
            Kind::Record(value_type) => return self.read_record(value_type),
            _ => (Type::ANY, Type::ANY, !self.is_marked_as_map()),
        };
        let was_object = !self.is_marked_as_map();
        let (entries, mut parts) = (self.begin_collection(Item::Map)?, Vec::new());
        for index in 0..entries.count {
            self.begin_entry(&entries)?;
            let key = self.read_value(key_type).map_err(|mismatch| mismatch.add_index("key", index))?;
            if was_object && self.skip_undefined_field(Some(value_type))? {
                continue;
            }
            let value = self.read_value(value_type).map_err(|mismatch| mismatch.add_index("value", index))?;
            is_object &= key.is_string();
            parts.extend([key, value]);
        }
        self.end_collection(entries);
        // The keys of a trial can be placeholders, and engine 1 has written `1` and `1n` alike.
        let permits_repeats = Value::from_bool(self.is_trial || self.tables.is_some());
        let map = convert_with_hook(
            Hook::CreateMap,
            &[Value::from_items(parts), Value::from_bool(is_object), permits_repeats],
        );
        if map.is_undefined() { Err(Mismatch("a key is repeated".into())) } else { Ok(map) }
    }

    #[inline(never)]
    fn read_record(&mut self, value_type: Type) -> Result {
        let (entries, object) = (self.begin_collection(Item::Map)?, Value::create_object());
        for _ in 0..entries.count {
            self.begin_entry(&entries)?;
            let key = self.read_field_name()?;
            if self.skip_undefined_field(Some(value_type))? {
                continue;
            }
            let value = self.read_value(value_type).map_err(|mismatch| mismatch.add_context(quote_text(key)))?;
            if !object.define_named_field(key, value) {
                return Err(create_repeat_mismatch(&quote_text(key)));
            }
        }
        self.end_collection(entries);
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
