//! Converts JavaScript values to CBOR.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use core::ops::Range;

use kenvat_abi::{Handle, REFERENCE_TAG};
use minicbor::data::Tag;

use crate::decoder::{MAX_NESTING_DEPTH, NEGATIVE_BIGNUM_TAG, POSITIVE_BIGNUM_TAG};
use crate::host::{Hook, call_hook};
use crate::quickjs::{TAG_BOOL, TAG_INT, TAG_NULL, TAG_SHORT_BIG_INT, TAG_UNDEFINED};
use crate::reference::Reference;
use crate::state::format::{Collection, Hint, MAX_STATE_DEPTH, MAX_UNDEFERRED_ITEM_COUNT, SURROGATE_TEXT_TAG};
use crate::value::{JsResult, MAX_SAFE_INTEGER, Value, throw_type_error};

const INITIAL_CAPACITY: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// The array of a call's arguments.
    Arguments,
    Result,
    /// The array of the runtime's state and the contract's.
    State,
}

pub struct Encoder {
    /// Writing to a `Vec` cannot fail, so its results are ignored.
    cbor: minicbor::Encoder<Vec<u8>>,
    pub handles: Vec<Handle>,
    /// Keeps the handles valid, even those that a getter has created.
    references: Vec<Value>,
    tables: Option<ExportTables>,
    purpose: Purpose,
}

/// What only the state of an upgrade needs.
#[derive(Default)]
struct ExportTables {
    /// A repeated reference has one index.
    handle_indexes: BTreeMap<Handle, usize>,
    deferred_collections: VecDeque<DeferredCollection>,
    deferred_count: u32,
    /// Those of the bytes that have not been taken.
    hints: Vec<u32>,
}

struct DeferredCollection {
    number: u32,
    /// An array of its items, or of its alternating keys and values.
    parts: Value,
    unwritten_indexes: Range<u32>,
    parts_per_item: u32,
    depth: u32,
}

impl Encoder {
    pub fn new(purpose: Purpose) -> Self {
        let cbor = minicbor::Encoder::new(Vec::with_capacity(INITIAL_CAPACITY));
        let tables = (purpose == Purpose::State).then(ExportTables::default);
        Self { cbor, handles: Vec::new(), references: Vec::new(), tables, purpose }
    }

    /// Records that a message has moved its rights to reply to the receiver.
    pub fn clear_sent_replies(&self) {
        let replies = self.references.iter().filter_map(Reference::find_in).filter(|reference| reference.is_reply());
        replies.for_each(|reply| _ = reply.take_handle());
    }

    pub fn bytes(&self) -> &[u8] {
        self.cbor.writer()
    }

    /// Returns the bytes of a state since the last call, and their hints.
    pub fn take_bytes(&mut self) -> (Vec<u8>, Vec<u32>) {
        let tables = self.tables.as_mut().expect("only a state has segments");
        (core::mem::take(self.cbor.writer_mut()), core::mem::take(&mut tables.hints))
    }

    /// In a state, gives the next item `hint`.
    fn record_hint(&mut self, hint: Hint) {
        if let Some(tables) = &mut self.tables {
            tables.hints.push(hint.encode(self.cbor.writer().len()));
        }
    }

    fn get_max_depth(&self) -> u32 {
        match self.purpose {
            Purpose::Arguments => 1 + MAX_NESTING_DEPTH,
            Purpose::Result => MAX_NESTING_DEPTH,
            Purpose::State => 1 + MAX_STATE_DEPTH,
        }
    }

    pub fn has_handle(&self, handle: Handle) -> bool {
        self.tables.as_ref().is_some_and(|tables| tables.handle_indexes.contains_key(&handle))
    }

    pub fn has_deferred_items(&self) -> bool {
        self.tables.as_ref().is_some_and(|tables| !tables.deferred_collections.is_empty())
    }

    pub fn write_deferred_item(&mut self) -> JsResult<()> {
        let collections = &mut self.tables.as_mut().expect("only a state defers").deferred_collections;
        let collection = collections.front_mut().expect("an item is deferred");
        let DeferredCollection { number, parts_per_item, depth, .. } = *collection;
        let (parts, start) = (collection.parts.clone(), collection.unwritten_indexes.start);
        collection.unwritten_indexes.start += parts_per_item;
        if collection.unwritten_indexes.is_empty() {
            collections.pop_front();
        }
        _ = self.cbor.array((1 + parts_per_item).into());
        _ = self.cbor.u32(number);
        self.write_parts(&parts, start..start + parts_per_item, depth)
    }

    pub fn write_value(&mut self, value: &Value, depth: u32) -> JsResult<()> {
        match value.tag() {
            TAG_INT => _ = self.cbor.i32(value.get_bits() as i32),
            TAG_SHORT_BIG_INT => {
                self.record_hint(Hint::BigInt);
                _ = self.cbor.i32(value.get_bits() as i32);
            }
            TAG_BOOL => _ = self.cbor.bool(value.get_bits() != 0),
            TAG_UNDEFINED if self.purpose == Purpose::State => _ = self.cbor.undefined(),
            TAG_NULL | TAG_UNDEFINED => _ = self.cbor.null(),
            _ if value.is_bigint() => self.write_bigint(value)?,
            _ if value.is_number() => self.write_float(value.to_float()?)?,
            _ if value.is_string() => self.write_text(value.to_text()?.bytes())?,
            _ if value.is_array() => self.write_collection(value, Collection::Array, depth)?,
            _ => self.write_object(value, depth)?,
        }
        Ok(())
    }

    fn write_text(&mut self, bytes: &[u8]) -> JsResult<()> {
        match str::from_utf8(bytes) {
            Ok(text) => _ = self.cbor.str(text),
            Err(_) if self.purpose == Purpose::State => {
                _ = self.cbor.tag(Tag::new(SURROGATE_TEXT_TAG));
                _ = self.cbor.bytes(bytes);
            }
            Err(_) => return Err(throw_type_error("a string with an unpaired surrogate cannot be sent")),
        }
        Ok(())
    }

    fn write_parts(&mut self, parts: &Value, mut indexes: Range<u32>, depth: u32) -> JsResult<()> {
        indexes.try_for_each(|index| self.write_value(&parts.get_item(index)?, depth + 1))
    }

    fn write_collection(&mut self, parts: &Value, collection: Collection, depth: u32) -> JsResult<()> {
        if depth == self.get_max_depth() {
            return Err(throw_type_error("a value is cyclic, or nested too deeply"));
        }
        let (length, parts_per_item) = (parts.get_length()?, if collection == Collection::Array { 1 } else { 2 });
        let item_count = length / parts_per_item;
        let Some(tables) = self.tables.as_mut().filter(|_| item_count > MAX_UNDEFERRED_ITEM_COUNT) else {
            _ = if parts_per_item == 1 { self.cbor.array(item_count.into()) } else { self.cbor.map(item_count.into()) };
            return self.write_parts(parts, 0..length, depth);
        };
        let (number, parts, unwritten_indexes) = (tables.deferred_count, parts.clone(), 0..length);
        tables.deferred_collections.push_back(DeferredCollection {
            number,
            parts,
            unwritten_indexes,
            parts_per_item,
            depth,
        });
        tables.deferred_count += 1;
        _ = self.cbor.tag(Tag::new(collection as u64));
        _ = self.cbor.u32(number);
        Ok(())
    }

    fn write_float(&mut self, number: f64) -> JsResult<()> {
        let (integer, magnitude) = (number as i64, number.abs());
        if magnitude <= MAX_SAFE_INTEGER as f64 && integer as f64 == number {
            if integer == 0 && number.is_sign_negative() {
                self.record_hint(Hint::NegativeZero);
            }
            _ = self.cbor.i64(integer);
        } else if magnitude > MAX_SAFE_INTEGER as f64 && magnitude <= u64::MAX as f64 && self.purpose != Purpose::State
        {
            return Err(throw_type_error("a number above 2^53 - 1 may have been rounded; use a bigint"));
        } else {
            _ = self.cbor.f64(number);
        }
        Ok(())
    }

    fn write_bigint(&mut self, value: &Value) -> JsResult<()> {
        let bits = value.to_word()?;
        self.record_hint(Hint::BigInt);
        if Value::from_unsigned_bigint(bits).is_strictly_equal(value) {
            _ = self.cbor.u64(bits);
        } else if Value::from_signed_bigint(bits as i64).is_strictly_equal(value) {
            _ = self.cbor.i64(bits as i64);
        } else {
            let parts = call_hook(Hook::EncodeBignum, core::slice::from_ref(value))?;
            let is_negative = parts.get_item(1)?.get_bits() != 0;
            _ = self.cbor.tag(Tag::new(if is_negative { NEGATIVE_BIGNUM_TAG } else { POSITIVE_BIGNUM_TAG }));
            self.write_value(&parts.get_item(0)?, 0)?;
        }
        Ok(())
    }

    #[inline(never)]
    fn write_object(&mut self, value: &Value, depth: u32) -> JsResult<()> {
        if let Some(reference) = Reference::find_in(value) {
            return match reference.handle.get() {
                Handle::NONE if reference.is_reply() => self.write_value(&Value::NULL, depth),
                handle => self.write_reference(value, handle),
            };
        }
        if value.is_plain_object() {
            let parts = Value::from_items(value.list_fields(self.purpose == Purpose::State)?.into_flattened());
            return self.write_collection(&parts, Collection::Object, depth);
        }
        if let Some(bytes) = value.get_bytes()? {
            _ = self.cbor.bytes(bytes);
            return Ok(());
        }
        // The hook throws for anything but a `Map` or a `Set`.
        let parts = call_hook(Hook::ListItems, core::slice::from_ref(value))?;
        let (collection, hint) =
            if value.is_map() { (Collection::Map, Hint::Map) } else { (Collection::Array, Hint::Set) };
        self.record_hint(hint);
        self.write_collection(&parts, collection, depth)
    }

    fn write_reference(&mut self, object: &Value, handle: Handle) -> JsResult<()> {
        if handle == Handle::NONE {
            return Err(throw_type_error("a released reference cannot be sent"));
        }
        let next_index = self.handles.len();
        let index = self
            .tables
            .as_mut()
            .map_or(next_index, |tables| *tables.handle_indexes.entry(handle).or_insert(next_index));
        if index == next_index {
            self.handles.push(handle);
            self.references.push(object.clone());
        }
        _ = self.cbor.tag(Tag::new(REFERENCE_TAG));
        _ = self.cbor.u32(index as u32);
        Ok(())
    }
}
