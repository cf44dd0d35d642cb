//! An agent that proposes whatever its caller names.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat::rights::{Agent, CloseReason, Fill, Offer, OfferId, settle_fills};
use kenvat::{Result, Shared};

const MAX_OFFER_COUNT: usize = 1024;
/// The delays of one proposal add up to about a second.
const DELAYS_MS: [u64; 9] = [2, 4, 8, 16, 32, 64, 128, 256, 512];

/// The ids of the offers with the highest tags. An offer's tag is its `data`.
#[derive(Default)]
pub struct Broker(BTreeMap<u64, OfferId>);

#[kenvat::object(Agent)]
impl Broker {
    /// Each `offer_id` is a tag, whose offer may still be on its way. Returns the reason if the settlement has had no effect.
    pub async fn settle(this: Shared<Self>, mut fills: Vec<Fill>) -> Result<Option<String>> {
        for delay_ms in DELAYS_MS {
            if fills.iter().all(|fill| this.borrow().0.contains_key(&fill.offer_id)) {
                fills.iter_mut().for_each(|fill| fill.offer_id = this.borrow().0[&fill.offer_id]);
                return Ok(settle_fills(&fills, &[])?.await.err().map(|error| error.to_string()));
            }
            kenvat::sleep(Duration::from_millis(delay_ms)).await?;
        }
        Ok(Some("an offer has not arrived".into()))
    }
}

impl Agent for Broker {
    type Data = u64;

    fn handle_offer(&mut self, offer: Offer, tag: u64) {
        self.0.insert(tag, offer.id);
        if self.0.len() > MAX_OFFER_COUNT {
            self.0.pop_first();
        }
    }

    fn handle_group_offer(&mut self, offer: Offer, tag: u64) {
        self.handle_offer(offer, tag);
    }

    fn handle_offer_closed(&mut self, _: OfferId, _: CloseReason, _: u64) {}
}
