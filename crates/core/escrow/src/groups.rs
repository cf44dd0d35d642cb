//! Offers that settle together or not at all.
//!
//! Nothing links their records. A settlement that has one of them must have `size` offers with the same [`GroupKey`], and only the
//! group's own user can make such an offer.

use kenvat_interface::Group;
use kenvat_protocol::AccountId;

use crate::offer::Offer;
use crate::operation::{MethodResult, require};

type GroupKey<'a> = (AccountId, (Option<&'a str>, Option<u64>), Group);

#[inline]
fn get_group_key(offer: &Offer) -> Option<GroupKey<'_>> {
    let extension = offer.extension.as_ref()?;
    Some((offer.account, (extension.get_subject(), extension.get_token_id()), extension.get_group()?))
}

/// Succeeds if the distinct `offers` of one settlement have all or none of each group.
#[inline]
pub fn check_groups<'a>(offers: impl Iterator<Item = &'a Offer> + Clone) -> MethodResult {
    for offer in offers.clone() {
        let Some(key @ (_, _, Group { id, size })) = get_group_key(offer) else { continue };
        let member_count = offers.clone().filter(|other| get_group_key(other) == Some(key)).count();
        require!(
            member_count == size as usize,
            InvalidArgument,
            "offer {} is in group {id} of {size} offers, of which the settlement has {member_count}",
            offer.id
        );
    }
    Ok(())
}
