//! The format of a state. Every later engine must read it, and engine 1 reads all of it but [`SURROGATE_TEXT_TAG`].
//!
//! The chunks hold [`MAGIC`] and then segments: a `u32` length of the rest, a `u32` count of handles, those handles, and CBOR.
//! References are numbered across segments. The first segment is the array of the runtime's state and the contract's. A long
//! collection appears there only as a tag and its number. Its content follows in the other segments, as consecutive arrays of
//! that number and an item, or of that number, a key and a value.
//!
//! Since engine 2, each segment is followed by one with its [`Hint`]s, which engine 1 skips as an item of an unknown collection.

use crate::decoder::MAX_NESTING_DEPTH;

pub const MAGIC: &[u8] = b"kenvat script state 1\n";
/// Starts the array of the number `u32::MAX` and a byte string, which holds the hints as ascending little-endian words.
pub const HINT_SEGMENT_PREFIX: &[u8] = &[0x82, 0x1a, 0xff, 0xff, 0xff, 0xff];
/// A longer collection is written item by item.
pub const MAX_UNDEFERRED_ITEM_COUNT: u32 = 128;
/// Leaves room for the collections in which a contract stores an argument.
pub const MAX_STATE_DEPTH: u32 = MAX_NESTING_DEPTH + 32;
/// Precedes the bytes of a string with an unpaired surrogate, which is encoded like a character of UTF-8.
pub const SURROGATE_TEXT_TAG: u64 = 60_003;
const HINT_BITS: u32 = 2;

/// The tags that stand for a deferred collection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Collection {
    Array = 60_000,
    Map,
    Object,
}

/// What CBOR does not tell of an item. It decides where the new code's type permits both forms.
#[derive(Clone, Copy)]
pub enum Hint {
    BigInt,
    Set,
    Map,
    NegativeZero,
}

impl Hint {
    /// Returns the word for the item at `position` in its segment.
    pub fn encode(self, position: usize) -> u32 {
        (position as u32) << HINT_BITS | self as u32
    }
}

/// Returns the word of a hint whose item has moved by `offset`.
pub fn shift_hint(word: u32, offset: usize) -> u32 {
    word + ((offset as u32) << HINT_BITS)
}
