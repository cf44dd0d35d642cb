//! The stored form of one settlement. A swap of units takes about 60 bytes.

use kenvat_interface::{Amount, SettledFee, SettledOffer, SettlementEntry};
use kenvat_ledger::ids::PurseObject;
use kenvat_ledger::settlement::{FeeShare, OfferShare};
use kenvat_protocol::codec::{DecodeError, Reader, write_varint};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::{AccountId, VatId};

use crate::offer::{decode_amount, encode_amount};

/// Takes the place of the offer count. Each offer of a swap receives what the other gives, so its payout is not stored.
const SWAP_MARKER: u8 = u8::MAX;
const _: () = assert!(kenvat_interface::limits::MAX_SETTLEMENT_ENTRY_COUNT < SWAP_MARKER as usize);

const FLAG_GIVES_ITEMS: u8 = 1;
const FLAG_RECEIVES_ITEMS: u8 = 1 << 1;
const FLAG_HAS_CHANGE: u8 = 1 << 2;

#[inline]
fn get_item_flag(amount: &Amount, flag: u8) -> u8 {
    if matches!(amount, Amount::Items(_)) { flag } else { 0 }
}

/// Returns the id of the purse or spending facet that `destination` names.
#[inline]
fn get_purse_id(destination: &ObjectReference) -> u64 {
    PurseObject::parse(destination.vat, destination.object_id).map_or(0, |purse| purse.key.id)
}

#[inline]
pub fn encode_entry(
    (agent, account): (VatId, AccountId),
    shares: &[OfferShare<'_>],
    fees: &[FeeShare<'_>],
    output: &mut Vec<u8>,
) {
    let is_swap = shares.first().is_some_and(|share| share.payer_index.is_some());
    write_varint(output, agent.0);
    write_varint(output, account.0);
    output.push(if is_swap { SWAP_MARKER } else { shares.len() as u8 });
    for OfferShare { offer, payout, change, .. } in shares {
        let change = change.filter(|change| !change.is_empty());
        let change_flag = change.map_or(0, |_| FLAG_HAS_CHANGE);
        output.push(
            get_item_flag(offer.give, FLAG_GIVES_ITEMS) | get_item_flag(payout, FLAG_RECEIVES_ITEMS) | change_flag,
        );
        let source = offer.hold.purse;
        for value in
            [offer.account.0, source.ledger().0, source.id, offer.hold.offer_key, get_purse_id(offer.destination)]
        {
            write_varint(output, value);
        }
        encode_amount(offer.give, output);
        if !is_swap {
            write_varint(output, offer.destination.vat.get_ledger_vat().0);
            encode_amount(payout, output);
            change.inspect(|change| encode_amount(change, output));
        }
    }
    if !is_swap {
        output.push(fees.len() as u8);
    }
    for FeeShare { destination, amount, .. } in fees {
        output.push(get_item_flag(amount, FLAG_RECEIVES_ITEMS));
        write_varint(output, destination.vat.get_ledger_vat().0);
        write_varint(output, get_purse_id(destination));
        encode_amount(amount, output);
    }
}

pub fn decode_entry(number: u64, time_us: u64, reader: &mut Reader<'_>) -> Result<SettlementEntry, DecodeError> {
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
    Ok(SettledOffer {
        account: reader.read_varint()?,
        give_ledger: reader.read_varint()?,
        purse: reader.read_varint()?,
        offer_key: reader.read_varint()?,
        destination: reader.read_varint()?,
        give: decode_amount(gives_items, reader)?,
        payout_ledger: if is_swap { 0 } else { reader.read_varint()? },
        payout: if is_swap { Amount::Units(0) } else { decode_amount(flags & FLAG_RECEIVES_ITEMS != 0, reader)? },
        change: (flags & FLAG_HAS_CHANGE != 0).then(|| decode_amount(gives_items, reader)).transpose()?,
    })
}

fn decode_fee(reader: &mut Reader<'_>) -> Result<SettledFee, DecodeError> {
    let has_items = reader.read_u8()? & FLAG_RECEIVES_ITEMS != 0;
    Ok(SettledFee {
        ledger: reader.read_varint()?,
        destination: reader.read_varint()?,
        amount: decode_amount(has_items, reader)?,
    })
}
