//! The stored form of one settlement. A swap of units takes about 60 bytes. [`kenvat_protocol::settlement_feed`] decodes it.

use kenvat_interface::Amount;
use kenvat_ledger::ids::PurseObject;
use kenvat_ledger::settlement::{FeeShare, OfferShare};
use kenvat_protocol::codec::{write_value, write_varint};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::settlement_feed::{
    FLAG_GIVES_ITEMS, FLAG_HAS_CHANGE, FLAG_HAS_DETAILS, FLAG_RECEIVES_ITEMS, OfferDetails, SWAP_MARKER,
};
use kenvat_protocol::{AccountId, VatId};

use crate::offer::encode_amount;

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
    for OfferShare { offer, payout, change, remainder_count, .. } in shares {
        let change = change.filter(|change| !change.is_empty());
        let extension =
            offer.extension.filter(|extension| extension.rule.is_some() || extension.get_subject().is_some());
        let details = extension.map(|extension| -> OfferDetails<'_> {
            (*remainder_count, extension.get_subject(), extension.get_group().map(|group| (group.id, group.size)))
        });
        let optional_flags = change.map_or(0, |_| FLAG_HAS_CHANGE) | details.map_or(0, |_| FLAG_HAS_DETAILS);
        output.push(
            get_item_flag(offer.give, FLAG_GIVES_ITEMS) | get_item_flag(payout, FLAG_RECEIVES_ITEMS) | optional_flags,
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
        details.inspect(|details| write_value(output, details));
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
