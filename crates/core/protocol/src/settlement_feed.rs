//! The stored records of a shard's settlement feed, and the pages in which the operator reads them.
//!
//! A page has the records as they are stored, so a reader costs the shard a copy, and no log bytes. The escrow's `feed/entry.rs`
//! writes what this module decodes.

use bytes::{Buf, Bytes};
use kenvat_interface::{Amount, Group, SettledFee, SettledOffer, SettlementEntry};
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, Reader};

/// A page ends with the record that reaches this size, or the query's `max_bytes`.
pub const MAX_PAGE_BYTES: u32 = 256 << 10;

/// Takes the place of the offer count. Each offer of a swap receives what the other gives, so its payout is not stored.
pub const SWAP_MARKER: u8 = u8::MAX;
const _: () = assert!(kenvat_interface::limits::MAX_SETTLEMENT_ENTRY_COUNT < SWAP_MARKER as usize);

pub const FLAG_GIVES_ITEMS: u8 = 1;
pub const FLAG_RECEIVES_ITEMS: u8 = 1 << 1;
pub const FLAG_HAS_CHANGE: u8 = 1 << 2;
/// The offer ends with its [`OfferDetails`].
pub const FLAG_HAS_DETAILS: u8 = 1 << 3;

/// The `remainder_count`, the `subject` and the `group` of a [`SettledOffer`].
pub type OfferDetails<'a> = (Option<u64>, Option<&'a str>, Option<(u64, u32)>);

/// The next settlement that a reader expects from one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPosition {
    pub number: u64,
    /// Distinguishes the feed from that of the same shard in another cluster. It is 0 while the feed is empty.
    pub feed_tag: u16,
}

impl FeedPosition {
    pub const FIRST: Self = Self { number: 1, feed_tag: 0 };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedStart {
    At(FeedPosition),
    /// At most this many retained settlements before the end.
    Recent(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedQuery {
    pub start: FeedStart,
    pub max_bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    /// If the feed does not lead to the query's position, the first number before that position that it lacks.
    pub first_undone_number: Option<u64>,
    /// How many settlements between the query's position and `start` have been deleted.
    pub expired_count: u64,
    /// The first record can begin earlier.
    pub start: FeedPosition,
    pub records: Vec<Bytes>,
    /// The number that follows `records`.
    pub next_number: u64,
    /// The number that follows the committed settlements.
    pub end_number: u64,
}

/// Yields the settlements of one record: its first number, and then each entry after the increase of its time.
#[derive(Default)]
pub struct RecordDecoder {
    remaining: Bytes,
    number: u64,
    time_us: u64,
}

impl RecordDecoder {
    pub fn new(record: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(&record);
        let number = reader.read_varint()?;
        Ok(Self { remaining: record.slice_ref(reader.remaining()), number, time_us: 0 })
    }

    pub fn remaining_bytes(&self) -> usize {
        self.remaining.len()
    }

    pub fn read_entry(&mut self) -> Result<Option<SettlementEntry>, DecodeError> {
        if self.remaining.is_empty() {
            return Ok(None);
        }
        let reader = &mut Reader::new(&self.remaining);
        self.time_us = self.time_us.saturating_add(reader.read_varint()?);
        let entry = decode_entry(self.number, self.time_us, reader)?;
        self.remaining.advance(self.remaining.len() - reader.remaining().len());
        self.number = self.number.saturating_add(1);
        Ok(Some(entry))
    }
}

fn decode_entry(number: u64, time_us: u64, reader: &mut Reader<'_>) -> Result<SettlementEntry, DecodeError> {
    let (agent, account, offer_count) = (reader.read_varint()?, reader.read_varint()?, reader.read_u8()?);
    let (offers, fees) = if offer_count == SWAP_MARKER {
        let [mut left, mut right] = [decode_offer(true, reader)?, decode_offer(true, reader)?];
        (left.payout_ledger, left.payout) = (right.give_ledger, right.give.clone());
        (right.payout_ledger, right.payout) = (left.give_ledger, left.give.clone());
        (vec![left, right], Vec::new())
    } else {
        let offers = (0..offer_count).map(|_| decode_offer(false, reader)).collect::<Result<_, _>>()?;
        (offers, (0..reader.read_u8()?).map(|_| decode_fee(reader)).collect::<Result<_, _>>()?)
    };
    Ok(SettlementEntry { number, time_us, agent, account, offers, fees })
}

/// The caller sets the payout of an offer of a swap.
fn decode_offer(is_swap: bool, reader: &mut Reader<'_>) -> Result<SettledOffer, DecodeError> {
    let flags = reader.read_u8()?;
    let gives_items = flags & FLAG_GIVES_ITEMS != 0;
    let mut offer = SettledOffer {
        account: reader.read_varint()?,
        give_ledger: reader.read_varint()?,
        purse: reader.read_varint()?,
        offer_key: reader.read_varint()?,
        destination: reader.read_varint()?,
        give: decode_amount(gives_items, reader)?,
        payout_ledger: if is_swap { 0 } else { reader.read_varint()? },
        payout: if is_swap { Amount::Units(0) } else { decode_amount(flags & FLAG_RECEIVES_ITEMS != 0, reader)? },
        change: (flags & FLAG_HAS_CHANGE != 0).then(|| decode_amount(gives_items, reader)).transpose()?,
        remainder_count: None,
        subject: None,
        group: None,
    };
    if flags & FLAG_HAS_DETAILS != 0 {
        let (remainder_count, subject, group): OfferDetails<'_> = reader.read_value()?;
        (offer.remainder_count, offer.subject) = (remainder_count, subject.map(Into::into));
        offer.group = group.map(|(id, size)| Group { id, size });
    }
    Ok(offer)
}

fn decode_fee(reader: &mut Reader<'_>) -> Result<SettledFee, DecodeError> {
    let has_items = reader.read_u8()? & FLAG_RECEIVES_ITEMS != 0;
    Ok(SettledFee {
        ledger: reader.read_varint()?,
        destination: reader.read_varint()?,
        amount: decode_amount(has_items, reader)?,
    })
}

#[inline]
pub fn decode_amount(has_items: bool, reader: &mut Reader<'_>) -> Result<Amount, DecodeError> {
    let count = reader.read_varint()?;
    if has_items {
        (0..count).map(|_| reader.read_varint()).collect::<Result<_, _>>().map(Amount::Items)
    } else {
        Ok(Amount::Units(count))
    }
}
