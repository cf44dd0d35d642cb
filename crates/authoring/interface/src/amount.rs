//! Quantities of a right.

use alloc::vec::Vec;

use crate::limits::MAX_ITEM_COUNT;
use crate::{ConstText, Decode, Decoder, Encode, Encoder, Result, cbor, ensure, format_error};

/// A quantity of one ledger's right: an integer, or an array of item ids.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Amount {
    Units(u64),
    /// Distinct ids in ascending order. Decoding and [`Amount::from_items`] establish that order.
    Items(Vec<u64>),
}

impl Amount {
    pub fn from_items(items: impl IntoIterator<Item = u64>) -> Self {
        let mut items: Vec<u64> = items.into_iter().collect();
        sort_items(&mut items);
        items.dedup();
        Self::Items(items)
    }

    /// Returns the number of units or items.
    #[inline]
    pub fn count(&self) -> u64 {
        match self {
            Self::Units(unit_count) => *unit_count,
            Self::Items(items) => items.len() as u64,
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count() == 0
    }

    /// Returns the item ids. A fungible amount has none.
    #[inline]
    pub fn items(&self) -> &[u64] {
        match self {
            Self::Units(_) => &[],
            Self::Items(items) => items,
        }
    }

    /// Returns whether this amount is at least `other`. Every amount covers an empty one of either kind.
    pub fn covers(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Units(unit_count), Self::Units(other_count)) => unit_count >= other_count,
            (Self::Items(_), Self::Units(other_count)) => *other_count == 0,
            (_, Self::Items(other_items)) => other_items.iter().all(|item| self.items().binary_search(item).is_ok()),
        }
    }

    /// Returns what `other` leaves of this amount. An amount of the other kind takes nothing.
    pub fn saturating_sub(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Units(unit_count), Self::Units(other_count)) => Self::Units(unit_count.saturating_sub(*other_count)),
            (Self::Units(_), Self::Items(_)) => self.clone(),
            (Self::Items(items), _) => {
                Self::Items(items.iter().copied().filter(|item| other.items().binary_search(item).is_err()).collect())
            }
        }
    }

    /// Returns `None` unless this amount covers `other`.
    pub fn checked_sub(&self, other: &Self) -> Option<Self> {
        self.covers(other).then(|| self.saturating_sub(other))
    }

    /// Returns the sum of units or the union of items. Returns `None` if the kinds differ, or if one amount cannot hold it.
    pub fn checked_add(&self, other: &Self) -> Option<Self> {
        match (self, other) {
            _ if other.is_empty() => Some(self.clone()),
            _ if self.is_empty() => Some(other.clone()),
            (Self::Units(unit_count), Self::Units(other_count)) => {
                unit_count.checked_add(*other_count).map(Self::Units)
            }
            (Self::Items(items), Self::Items(other_items)) => {
                let union = Self::from_items(items.iter().chain(other_items).copied());
                (union.items().len() <= MAX_ITEM_COUNT).then_some(union)
            }
            _ => None,
        }
    }
}

/// A heapsort, which adds under 1 KB of code to a module.
fn sort_items(items: &mut Vec<u64>) {
    if !items.is_sorted() {
        *items = alloc::collections::BinaryHeap::from(core::mem::take(items)).into_sorted_vec();
    }
}

impl From<u64> for Amount {
    fn from(unit_count: u64) -> Self {
        Self::Units(unit_count)
    }
}

impl From<Vec<u64>> for Amount {
    fn from(items: Vec<u64>) -> Self {
        Self::from_items(items)
    }
}

impl<const N: usize> From<[u64; N]> for Amount {
    fn from(items: [u64; N]) -> Self {
        Self::from_items(items)
    }
}

impl Encode for Amount {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        match self {
            Self::Units(unit_count) => encoder.write_u64(*unit_count),
            Self::Items(items) => items.encode(encoder),
        }
    }
}

impl crate::EncodeAs<Amount> for u64 {}

impl Decode<'_> for Amount {
    const TYPE_NAME: ConstText = ConstText::Literal("Amount");

    #[inline]
    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        if decoder.has_major_type(cbor::UNSIGNED) { decoder.read_u64().map(Self::Units) } else { decode_items(decoder) }
    }
}

#[inline(never)]
fn decode_items(decoder: &mut Decoder<'_>) -> Result<Amount> {
    if !decoder.has_major_type(cbor::ARRAY) {
        return Err(decoder.create_type_error("an unsigned integer or an array of item ids"));
    }
    let (item_count, limit) = (decoder.begin_array()?, MAX_ITEM_COUNT);
    ensure!(item_count <= limit, LimitExceeded, "{} items exceed the limit of {}", item_count as u64, limit as u64);
    let mut items = Vec::with_capacity(item_count);
    for _ in 0..item_count {
        items.push(decoder.read_u64()?);
    }
    sort_items(&mut items);
    match items.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(format_error!(InvalidArgument, "item {} is listed twice", pair[0])),
        None => Ok(Amount::Items(items)),
    }
}
