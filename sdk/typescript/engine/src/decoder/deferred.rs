//! What only the decoder of a state needs: its hints, and the collections whose items follow in later segments.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cell::Cell;

use kenvat_abi::Handle;
use minicbor::data::Type as Head;

use super::{Decoder, Entries, Mismatch, Result, convert_with_hook, create_mismatch, permits_undefined};
use crate::host::Hook;
use crate::schema::{Kind, Type};
use crate::state::format::{Collection, Hint, MAX_UNDEFERRED_ITEM_COUNT};
use crate::value::Value;

/// What lasts from one segment of a state to the next.
#[derive(Default)]
pub struct ImportTables {
    /// By index, because a state may use one more than once.
    pub(super) references: BTreeMap<usize, Value>,
    /// Each deferred collection with the types of its keys and items, by its number.
    collections: BTreeMap<u32, (Value, Type, Type)>,
    /// Those of the payload, in ascending order. Engine 1 writes none.
    pub hints: Option<Vec<u32>>,
    /// Whether decoding has stopped at a value that cannot be created before its items are known.
    pub needs_all_items: bool,
    /// Once all segments are in the payload: the position and the count of each collection's items, by its number.
    item_ranges: Option<BTreeMap<u32, (usize, usize)>>,
}

impl<'a> Decoder<'a> {
    pub fn for_state(
        payload: &'a [u8],
        position: usize,
        handles: &'a [Cell<Handle>],
        tables: &'a mut ImportTables,
    ) -> Self {
        let mut decoder = Self { tables: Some(tables), ..Self::new(payload, handles, false) };
        decoder.cbor.set_position(position);
        decoder
    }

    fn get_tables(&mut self) -> &mut ImportTables {
        self.tables.as_mut().expect("only a state has deferred collections")
    }

    pub(super) fn find_hints(&self) -> Option<&[u32]> {
        self.tables.as_ref()?.hints.as_deref()
    }

    pub(super) fn is_state_without_hints(&self) -> bool {
        self.tables.as_ref().is_some_and(|tables| tables.hints.is_none())
    }

    /// Returns whether the next item has `hint`.
    pub(super) fn has_hint(&self, hint: Hint) -> bool {
        self.find_hints().is_some_and(|hints| hints.binary_search(&hint.encode(self.cbor.position())).is_ok())
    }

    /// Returns whether the next item is known to have been a `Map`.
    pub(super) fn is_marked_as_map(&mut self) -> bool {
        self.has_hint(Hint::Map) || self.cbor.probe().tag().is_ok_and(|tag| tag.as_u64() == Collection::Map as u64)
    }

    /// In a state, treats the next value of an object as absent if it is `undefined`, unless a collection of `item_type` can keep it.
    pub(super) fn skip_undefined_field(&mut self, item_type: Option<Type>) -> Result<bool> {
        let is_undefined = self.tables.is_some() && self.cbor.datatype()? == Head::Undefined;
        let is_absent = is_undefined && !item_type.is_some_and(permits_undefined);
        if is_absent {
            self.cbor.skip()?;
        }
        Ok(is_absent)
    }

    /// Returns whether the next array or map is a deferred one whose items have not arrived.
    pub(super) fn awaits_items(&self) -> Result<bool> {
        Ok(self.tables.as_ref().is_some_and(|tables| tables.item_ranges.is_none())
            && self.cbor.datatype()? == Head::Tag)
    }

    /// Stops decoding until all segments have arrived.
    pub(super) fn request_all_items(&mut self) -> Mismatch {
        self.get_tables().needs_all_items = true;
        Mismatch(Default::default())
    }

    /// Returns the number of a deferred item's parts, and that of its collection.
    pub(super) fn read_item_header(&mut self) -> Result<(usize, u32)> {
        let length = self.cbor.array()?;
        Ok((self.check_length(length)?.saturating_sub(1), self.cbor.u32()?))
    }

    /// Adds the next item of a segment to its collection.
    pub fn read_deferred_item(&mut self) -> Result<()> {
        let (part_count, number) = self.read_item_header()?;
        // The new code may ignore the field that has the collection, or has read it whole.
        let Some((collection, key_type, item_type)) = self.get_tables().collections.get(&number).cloned() else {
            return Ok((0..part_count).try_for_each(|_| self.cbor.skip())?);
        };
        let add_context = |mismatch: Mismatch| mismatch.add_context("in a long collection");
        let key = if part_count > 1 { self.read_value(key_type).map_err(add_context)? } else { Value::UNDEFINED };
        if collection.is_plain_object() && self.skip_undefined_field(Some(item_type))? {
            return Ok(());
        }
        let item = self.read_value(item_type).map_err(add_context)?;
        if key.is_string() || !collection.is_plain_object() {
            convert_with_hook(Hook::AddItem, &[collection, key, item]);
            return Ok(());
        }
        Err(add_context(create_mismatch(Kind::Text, "another key")))
    }

    /// Returns the empty collection that [`Self::read_deferred_item`] fills.
    #[inline(never)]
    pub(super) fn read_deferred_collection(&mut self, kind: Kind) -> Result {
        let (is_set, is_map) = (self.has_hint(Hint::Set), self.is_marked_as_map());
        let (tag, number) = (self.cbor.tag()?.as_u64(), self.cbor.u32()?);
        let create_array = || Value::from_items(Vec::new());
        let create_set = || convert_with_hook(Hook::CreateSet, &[create_array()]);
        let create_map = || convert_with_hook(Hook::CreateMap, &[create_array()]);
        let is_long = |field_count: usize| field_count > MAX_UNDEFERRED_ITEM_COUNT as usize;
        let entry = match kind {
            Kind::Array(item_type) => (create_array(), Type::ANY, item_type),
            Kind::Set(item_type) => (create_set(), Type::ANY, item_type),
            Kind::Map(key_type, item_type) => (create_map(), key_type, item_type),
            Kind::Record(item_type) => (Value::create_object(), Type::ANY, item_type),
            Kind::Any if is_set => (create_set(), Type::ANY, Type::ANY),
            Kind::Any if is_map => (create_map(), Type::ANY, Type::ANY),
            Kind::Any if tag == Collection::Array as u64 => (create_array(), Type::ANY, Type::ANY),
            Kind::Any => (Value::create_object(), Type::ANY, Type::ANY),
            Kind::Tuple(fields) if is_long(fields.iter().len()) => return Err(self.request_all_items()),
            // Its further fields may all be `undefined`.
            Kind::Struct(_) => return Err(self.request_all_items()),
            _ => return Err(create_mismatch(kind, "a long collection")),
        };
        let collection = entry.0.clone();
        self.loss.has_unread_items = true;
        if !self.is_trial {
            self.get_tables().collections.insert(number, entry);
        }
        Ok(collection)
    }

    /// Finds the items of all collections in the rest of the payload, after the first segment if it `has_first_segment`.
    pub fn index_deferred_items(mut self, has_first_segment: bool) -> Result<()> {
        if has_first_segment {
            self.cbor.skip()?;
        }
        let mut item_ranges = BTreeMap::new();
        while self.cbor.position() < self.cbor.input().len() {
            let position = self.cbor.position();
            let (part_count, number) = self.read_item_header()?;
            item_ranges.entry(number).or_insert((position, 0)).1 += 1;
            (0..part_count).try_for_each(|_| self.cbor.skip())?;
        }
        let tables = self.get_tables();
        (tables.item_ranges, tables.needs_all_items) = (Some(item_ranges), false);
        Ok(())
    }

    /// Reads the tag of a deferred collection, and moves to its first item.
    #[inline(never)]
    pub(super) fn seek_deferred_items(&mut self) -> Result<Entries> {
        let (_, number, return_position) = (self.cbor.tag()?, self.cbor.u32()?, Some(self.cbor.position()));
        let tables = self.get_tables();
        // An attempt that has stopped may have created it.
        tables.collections.remove(&number);
        let range = tables.item_ranges.as_ref().and_then(|ranges| ranges.get(&number).copied());
        let (position, count) = range.ok_or_else(|| Mismatch("the items of a long collection are missing".into()))?;
        self.cbor.set_position(position);
        Ok(Entries { count, return_position })
    }
}
