//! Lists the open offers of one account, for its home.

use kenvat_interface::{OfferId, OfferInfo};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, HashSet};
use kenvat_shard_state::Host;

use crate::Escrow;
use crate::operation::Operation;

/// A deadline and an offer id, by which the offers of an account are ordered.
pub type OfferPosition = (u64, OfferId);

impl Escrow {
    /// Returns those of `owner` and the deleted accounts whose heir it is that have offers. An offer counts until its end has committed.
    pub fn list_offering_accounts(
        &self,
        owner: AccountId,
        host: &mut dyn Host,
    ) -> Result<HashSet<AccountId>, StateError> {
        let mut accounts = HashSet::default();
        for account in self.offers.usage.iterate_accounts().chain(self.postponed.iterate_accounts()) {
            if host.resolve_heir(account)? == owner {
                accounts.insert(account);
            }
        }
        Ok(accounts)
    }

    /// Describes the own and the inherited offers of `account` from `first` on, until they weigh `max_weight`. Returns the position of the next.
    pub fn list_account_offers(
        &mut self,
        (account, first): (AccountId, OfferPosition),
        max_weight: usize,
        host: &mut dyn Host,
    ) -> Result<(Vec<OfferInfo>, Option<OfferPosition>), StateError> {
        let (accounts, mut positions) = (self.list_offering_accounts(account, host)?, Vec::new());
        positions
            .extend(self.offers.resident.iterate_account_positions(&accounts).filter(|&position| position >= first));
        // The postponed offers come first, because their deadlines are not fixed yet.
        let postponed_offers = self.postponed.iterate_offers().filter(|(_, account)| accounts.contains(account));
        positions.extend(postponed_offers.map(|(id, _)| (0, id)).filter(|&position| position >= first));
        for &account in &accounts {
            positions.extend(self.offers.archive.read_account_positions(account, first, max_weight + 1, host)?);
            if positions.len() > max_weight + 1 {
                positions.select_nth_unstable(max_weight);
                positions.truncate(max_weight + 1);
            }
        }
        positions.sort_unstable();
        let (mut infos, mut next_position, mut weight) = (Vec::new(), None, 0);
        Operation::run(self, host, |operation| {
            for position @ (_, id) in positions {
                if weight >= max_weight {
                    next_position = Some(position);
                    break;
                }
                let Some((offer, offer_weight)) = operation.find_listed_offer(id)? else { continue };
                weight += offer_weight as usize;
                infos.push(operation.create_info(offer)?);
            }
            Ok(())
        })?;
        Ok((infos, next_position))
    }
}
