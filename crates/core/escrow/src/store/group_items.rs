//! Counts the items that the open offers of each group give and want, because one settlement must hold them all.
//!
//! Offers from before format version 5 are not counted.

use kenvat_interface::limits::MAX_ITEM_COUNT;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{GROUP_ITEMS, create_name_key};
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_shard_state::Host;

use crate::offer::Offer;

/// The row of an offer that has a group and items.
pub struct GroupItems {
    key: StateKey,
    item_count: usize,
    group_size: usize,
}

impl GroupItems {
    #[inline]
    pub fn from_offer(offer: &Offer, host: &dyn Host) -> Option<Self> {
        let extension = offer.extension.as_ref()?;
        let (group, item_count) = (extension.get_group()?, offer.give.items().len() + offer.want.items().len());
        (item_count > 0 && host.get_format_version() >= FORMAT_VERSION_5).then(|| {
            let user = (extension.get_subject(), extension.get_token_id());
            let name = encode_value(&(offer.account, user, offer.agent.vat, group.id, group.size));
            let [_, high, low] = create_name_key(GROUP_ITEMS, 0, name).parts;
            Self { key: StateKey::new(GROUP_ITEMS, [high, low, offer.id]), item_count, group_size: group.size as usize }
        })
    }

    pub fn insert_row(&self, host: &mut dyn Host) {
        host.put_value(self.key, encode_value(&self.item_count).into());
    }

    pub fn delete_row(&self, host: &mut dyn Host) {
        host.delete_value(self.key);
    }

    /// Returns whether no settlement could hold this new offer together with the open ones of its group.
    pub fn exceeds_limit(&self, host: &mut dyn Host) -> Result<bool, StateError> {
        let rows = host.scan_values(StateKey::get_prefix_range(GROUP_ITEMS, &self.key.parts[..2]), self.group_size)?;
        let item_count = rows.iter().map(|(_, value)| decode_value::<usize>(value)).sum::<Result<usize, _>>()?;
        // If the group is complete without it, the agent chooses which offers settle together.
        Ok(rows.len() < self.group_size && item_count + self.item_count > MAX_ITEM_COUNT)
    }
}
