//! Collects the offers of groups, which reach their agent one by one.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use crate::rights::{Group, Offer, OfferId, OfferView, reject_offer};
use crate::{Decode, Decoder, Encode, Encoder, Result};

/// Stands for an absent `token_id` in a key and in a state. A state of SDK 0.4.0 has no `token_id` for any offer.
const NO_TOKEN_ID: u64 = 0;

/// The account, the subject, the token if it is known, and the id and the size of the group.
type GroupKey = (u64, Option<String>, Option<u64>, u64, u32);

/// The offers whose group is not complete yet.
#[derive(Default)]
pub struct OfferGroups {
    members: BTreeMap<GroupKey, Vec<Offer>>,
    keys: BTreeMap<OfferId, GroupKey>,
}

impl OfferGroups {
    /// Returns the offers of the group that `offer` completes, in their order of arrival. An offer without a group is returned alone.
    pub fn add_offer(&mut self, offer: Offer) -> Option<Vec<Offer>> {
        self.insert_offer(Some(offer.token_id.unwrap_or(NO_TOKEN_ID)), offer)
    }

    /// The offers whose token is unknown join the next offer that matches them otherwise. The escrow checks the group anyway.
    fn insert_offer(&mut self, token_id: Option<u64>, offer: Offer) -> Option<Vec<Offer>> {
        let Some(Group { id, size }) = offer.group else { return Some(alloc::vec![offer]) };
        let (mut key, offer_id) = ((offer.account, offer.subject.clone(), None, id, size), offer.id);
        let mut new_members = self.members.remove(&key).unwrap_or_default();
        key.2 = token_id;
        new_members.push(offer);
        new_members.iter().for_each(|member| _ = self.keys.insert(member.id, key.clone()));
        let members = self.members.entry(key).or_default();
        members.append(&mut new_members);
        (members.len() == size as usize).then(|| self.take_members(offer_id))
    }

    /// Forgets a closed offer, and rejects the others of its incomplete group.
    pub fn reject_group(&mut self, closed_offer_id: OfferId) {
        for offer in self.take_members(closed_offer_id).iter().filter(|offer| offer.id != closed_offer_id) {
            reject_offer(offer.id, "another offer of its group has ended");
        }
    }

    fn take_members(&mut self, offer_id: OfferId) -> Vec<Offer> {
        let members = self.keys.get(&offer_id).and_then(|key| self.members.remove(key)).unwrap_or_default();
        members.iter().for_each(|offer| _ = self.keys.remove(&offer.id));
        members
    }
}

/// For an upgrade, as the list of the offers.
impl Encode for OfferGroups {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        let offers = self.members.iter().flat_map(|(&(_, _, token_id, ..), members)| {
            members.iter().map(move |offer| Offer(OfferView { token_id, ..offer.0.clone() }))
        });
        Vec::from_iter(offers).encode(encoder);
    }
}

impl Decode<'_> for OfferGroups {
    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        let mut groups = Self::default();
        for offer in decoder.read::<Vec<Offer>>()? {
            let token_id = offer.token_id.filter(|&token_id| token_id != NO_TOKEN_ID);
            groups.insert_offer(offer.token_id, Offer(OfferView { token_id, ..offer.0 }));
        }
        Ok(groups)
    }
}
