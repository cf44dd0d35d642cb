//! An open offer and its stored record.

use kenvat_interface::{Amount, Data, Group, OfferId, decode_payload};
use kenvat_ledger::ids::{self, Owner, PurseKey};
use kenvat_ledger::offer_extension::{Fills, OfferExtension};
use kenvat_ledger::settlement::{DecidedOffer, HoldId};
use kenvat_protocol::codec::{DecodeError, Reader, write_value, write_varint};
use kenvat_protocol::message::{ObjectReference, ReplyTarget};
use kenvat_protocol::settlement_feed::decode_amount;
use kenvat_protocol::{AccountId, VatId};

/// An offer weighs 1 for each started multiple of this many bytes of its record.
pub const BYTES_PER_WEIGHT: usize = 256;

const FLAG_HAS_RECEIPT: u8 = 1;
const FLAG_GIVES_ITEMS: u8 = 1 << 1;
const FLAG_WANTS_ITEMS: u8 = 1 << 2;
const FLAG_IS_REFUSAL_SENT: u8 = 1 << 3;
const FLAG_IS_AGENT_DELETED: u8 = 1 << 4;
const FLAG_HAS_JOURNAL: u8 = 1 << 5;
const FLAG_HAS_ORIGIN: u8 = 1 << 6;
const FLAG_HAS_TIMEOUT: u8 = 1 << 7;
/// Precedes the extension, at the position of the offer's `data`. No CBOR value starts with it.
const EXTENSION_MARKER: u8 = 0xff;

/// A purse id and an offer key, which name a hold within its vat.
pub type HoldKey = (u64, u64);

/// When an offer was funded, and whether a token for less than its whole account did that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// By the shard of the hold.
    pub time_us: u64,
    /// By the escrow's shard.
    pub steady_time_us: u64,
    pub is_delegated: bool,
}

/// An [`Origin`] as a payout carries it: the time, `is_delegated`, and the age in microseconds.
pub type PayoutOrigin = (u64, bool, u64);

/// The shard's time and its steady time at one instant.
pub type ShardTimes = (u64, u64);

impl Origin {
    pub fn new((time_us, is_delegated): (u64, bool), (now_us, steady_now_us): ShardTimes) -> Self {
        Self { time_us, steady_time_us: steady_now_us.saturating_sub(now_us.saturating_sub(time_us)), is_delegated }
    }

    /// The age corrects a time that was ahead. It cannot replace the time, because a restart can lose steady time.
    pub fn to_payout_origin(self, (now_us, steady_now_us): ShardTimes) -> PayoutOrigin {
        let age_us = steady_now_us.saturating_sub(self.steady_time_us);
        (self.time_us.min(now_us.saturating_sub(age_us)), self.is_delegated, age_us)
    }

    /// The two times are usually close, so the second is stored as a zigzag-encoded difference.
    fn encode(self, output: &mut Vec<u8>) {
        let offset_us = self.time_us.wrapping_sub(self.steady_time_us).cast_signed();
        write_varint(output, self.time_us << 1 | u64::from(self.is_delegated));
        write_varint(output, (offset_us << 1 ^ offset_us >> 63).cast_unsigned());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (value, encoded_offset) = (reader.read_varint()?, reader.read_varint()?);
        let (time_us, offset_us) = (value >> 1, encoded_offset >> 1 ^ (encoded_offset & 1).wrapping_neg());
        Ok(Self { time_us, steady_time_us: time_us.wrapping_sub(offset_us), is_delegated: value & 1 != 0 })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    pub id: OfferId,
    /// The vat that sent `add`, which is a ledger or one of its partitions.
    pub hold_vat: VatId,
    pub hold: HoldKey,
    pub account: AccountId,
    pub agent: ObjectReference,
    pub destination: ObjectReference,
    /// The right to answer `make_offer`.
    pub receipt: Option<ReplyTarget>,
    pub give: Amount,
    pub want: Amount,
    pub data: Data,
    pub deadline_us: u64,
    /// The steady time at which the offer's timeout ends, if it has one.
    pub steady_deadline_us: Option<u64>,
    /// Whether the offer has used its one pre-admitted `handle_settlement_refused`.
    pub is_refusal_sent: bool,
    /// Such an offer is past its deadline, unless the operator has set the shard's time back.
    pub is_agent_deleted: bool,
    /// Whether the ledger of the hold wants the keys of the offers that it pays. A ledger of 0.1.0 would refuse them.
    pub has_journal: bool,
    /// A ledger up to 0.2.0 sends none, and would refuse those of the offers that it pays. The offers of a
    /// ledger service have one only if they are delegated.
    pub origin: Option<Origin>,
    pub extension: Option<Box<OfferExtension>>,
}

#[inline]
pub fn create_hold_id(vat: VatId, (id, offer_key): HoldKey, offer_id: OfferId) -> HoldId {
    HoldId { key: ids::HoldKey { purse: PurseKey { vat, id }, offer_key }, offer_id }
}

pub fn get_weight(record: &[u8]) -> u64 {
    record.len().div_ceil(BYTES_PER_WEIGHT) as u64
}

impl Offer {
    /// Returns the attested id of the ledger that holds `give`.
    pub fn get_give_ledger(&self) -> VatId {
        self.hold_vat.get_ledger_vat()
    }

    /// Returns the attested id of the ledger from which `want` must come.
    pub fn get_want_ledger(&self) -> VatId {
        self.destination.vat.get_ledger_vat()
    }

    #[inline]
    pub fn get_subject(&self) -> Option<&str> {
        self.extension.as_ref()?.get_subject()
    }

    #[inline]
    pub fn get_fills(&self) -> Option<&Fills> {
        self.extension.as_ref()?.get_fills()
    }

    #[inline]
    pub fn get_group(&self) -> Option<Group> {
        self.extension.as_ref()?.get_group()
    }

    /// Returns whose quota the offer uses. The token of a delegated offer of format version 4 is 0.
    #[inline]
    pub fn get_owner(&self) -> Owner {
        let token = self.extension.as_ref().and_then(|extension| extension.get_delegate_id());
        Owner { account: self.account, token: token.unwrap_or(0) }
    }

    pub fn is_delegated(&self) -> bool {
        self.origin.is_some_and(|origin| origin.is_delegated)
    }

    #[inline]
    pub fn to_decided_offer(&self) -> DecidedOffer<'_> {
        DecidedOffer {
            id: self.id,
            hold: create_hold_id(self.hold_vat, self.hold, self.id).key,
            account: self.account,
            is_delegated: self.is_delegated(),
            has_journal: self.has_journal,
            give: &self.give,
            destination: &self.destination,
            funding_time_us: self.origin.map(|origin| origin.time_us),
            reply: self.receipt,
            extension: self.extension.as_deref(),
        }
    }

    /// Appends the record. It ends with `data`, so the container must record its length.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let flags = [
            (FLAG_HAS_RECEIPT, self.receipt.is_some()),
            (FLAG_GIVES_ITEMS, matches!(self.give, Amount::Items(_))),
            (FLAG_WANTS_ITEMS, matches!(self.want, Amount::Items(_))),
            (FLAG_IS_REFUSAL_SENT, self.is_refusal_sent),
            (FLAG_IS_AGENT_DELETED, self.is_agent_deleted),
            (FLAG_HAS_JOURNAL, self.has_journal),
            (FLAG_HAS_ORIGIN, self.origin.is_some()),
            (FLAG_HAS_TIMEOUT, self.steady_deadline_us.is_some()),
        ];
        output.push(flags.into_iter().map(|(flag, is_set)| flag * u8::from(is_set)).sum());
        output.extend_from_slice(&self.id.to_le_bytes());
        output.extend_from_slice(&self.deadline_us.to_le_bytes());
        self.steady_deadline_us.inspect(|deadline_us| output.extend_from_slice(&deadline_us.to_le_bytes()));
        for value in [self.hold_vat.0, self.hold.0, self.hold.1, self.account.0] {
            write_varint(output, value);
        }
        self.agent.encode(output);
        self.destination.encode(output);
        if let Some(ReplyTarget { vat, call_id, account }) = self.receipt {
            [vat.0, call_id, account.0].into_iter().for_each(|value| write_varint(output, value));
        }
        self.origin.inspect(|origin| origin.encode(output));
        encode_amount(&self.give, output);
        encode_amount(&self.want, output);
        self.extension.iter().for_each(|extension| write_value(output, &(EXTENSION_MARKER, extension)));
        output.extend_from_slice(self.data.as_bytes());
    }

    pub fn decode(record: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(record);
        let (flags, id, deadline_us) = (reader.read_u8()?, read_word(reader)?, read_word(reader)?);
        let has_flag = |flag| flags & flag != 0;
        let create_data_error = |_| DecodeError::InvalidValue { field: "data of offer", value: id };
        Ok(Self {
            id,
            deadline_us,
            steady_deadline_us: has_flag(FLAG_HAS_TIMEOUT).then(|| read_word(reader)).transpose()?,
            hold_vat: VatId(reader.read_varint()?),
            hold: (reader.read_varint()?, reader.read_varint()?),
            account: AccountId(reader.read_varint()?),
            agent: ObjectReference::decode(reader)?,
            destination: ObjectReference::decode(reader)?,
            receipt: has_flag(FLAG_HAS_RECEIPT).then(|| decode_reply_target(reader)).transpose()?,
            origin: has_flag(FLAG_HAS_ORIGIN).then(|| Origin::decode(reader)).transpose()?,
            give: decode_amount(has_flag(FLAG_GIVES_ITEMS), reader)?,
            want: decode_amount(has_flag(FLAG_WANTS_ITEMS), reader)?,
            extension: decode_extension(reader)?,
            data: decode_payload(reader.remaining(), &mut []).map_err(create_data_error)?,
            is_refusal_sent: has_flag(FLAG_IS_REFUSAL_SENT),
            is_agent_deleted: has_flag(FLAG_IS_AGENT_DELETED),
            has_journal: has_flag(FLAG_HAS_JOURNAL),
        })
    }
}

fn read_word(reader: &mut Reader<'_>) -> Result<u64, DecodeError> {
    reader.read_exact(size_of::<u64>())?.try_into().map(u64::from_le_bytes).map_err(|_| DecodeError::Truncated)
}

#[inline]
fn decode_extension(reader: &mut Reader<'_>) -> Result<Option<Box<OfferExtension>>, DecodeError> {
    if reader.remaining().first() != Some(&EXTENSION_MARKER) {
        return Ok(None);
    }
    reader.read_u8()?;
    reader.read_value().map(Some)
}

fn decode_reply_target(reader: &mut Reader<'_>) -> Result<ReplyTarget, DecodeError> {
    let (vat, call_id) = (VatId(reader.read_varint()?), reader.read_varint()?);
    Ok(ReplyTarget { vat, call_id, account: AccountId(reader.read_varint()?) })
}

/// Item ids are stored whole, not as differences, so that an offer's weight bounds the size of its messages too.
pub fn encode_amount(amount: &Amount, output: &mut Vec<u8>) {
    write_varint(output, amount.count());
    amount.items().iter().for_each(|&item| write_varint(output, item));
}
