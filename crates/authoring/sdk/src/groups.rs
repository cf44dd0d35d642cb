//! Collects the offers of groups, which reach their agent one by one.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use crate::rights::{Group, Offer, OfferId, reject_offer};
use crate::{Decode, Decoder, Encode, Encoder, Result};

/// The account, the subject, the token, and the id and the size of the group.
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
        let Some(Group { id, size }) = offer.group else { return Some(alloc::vec![offer]) };
        let (key, offer_id) = ((offer.account, offer.subject.clone(), offer.token_id, id, size), offer.id);
        self.keys.insert(offer_id, key.clone());
        let members = self.members.entry(key).or_default();
        members.push(offer);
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
        Vec::from_iter(self.members.values().flatten()).encode(encoder);
    }
}

impl Decode<'_> for OfferGroups {
    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        let mut groups = Self::default();
        decoder.read::<Vec<Offer>>()?.into_iter().for_each(|offer| _ = groups.add_offer(offer));
        Ok(groups)
    }
}
