//! Upgrades, refunds, suspensions, deletions and failed turns under load. None may change a balance or lose a message.

use kenvat_interface::{Decode, Handle, NoArguments, OfferInfo, Page};
use kenvat_protocol::{Status, VatId};
use rand::Rng;

use super::Workload;
use crate::client::CallError;
use crate::configuration::RandomChoices;
use crate::violation::{Result, ensure};

const UNUSED_PURSE_KEY: u64 = 99;

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct EscrowEntry {
    inspection: Handle,
}

impl Workload<'_> {
    pub(super) async fn intervene(&self) -> Result {
        let (simulation, market) = (self.simulation, &self.market);
        let agent = simulation.random().choose_value(&market.agents)[0].vat;
        // The first trader stays available for the checks that expect a particular error.
        let trader = simulation.random().choose_value(&market.traders[1..])[0].vat;
        let choice = simulation.random().random_range(0..8);
        let (name, result) = match choice {
            0 | 1 => ("operator's refunds", self.refund_first_offer(agent).await),
            2 => ("agent deletions", self.administration.call("delete_vat", &(agent.0,)).await),
            3 | 4 => ("suspensions", self.suspend_briefly(trader).await),
            5 => ("suspensions", self.suspend_briefly(agent).await),
            _ => return self.fail_turn_after_send().await,
        };
        match result {
            Ok(()) => simulation.record_coverage(name, 1),
            Err(error) if error.is_temporary_refusal() || error.status() == Some(Status::VatDeleted) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// The refund races the decision of the offer's agent.
    async fn refund_first_offer(&self, agent: VatId) -> std::result::Result<(), CallError> {
        let EscrowEntry { inspection } = self.administration.call("get_escrow", &(agent.shard().0,)).await?;
        let inspection = self.administration.session.get_object(inspection);
        let page: Page<OfferInfo> = inspection.call("list_offers", &NoArguments).await?;
        match page.entries.first() {
            Some(offer) => inspection.call::<bool>("refund_offer", &(offer.id,)).await.map(drop),
            None => Ok(()),
        }
    }

    /// Makes the vat's input pile up in its durable inbox.
    async fn suspend_briefly(&self, vat: VatId) -> std::result::Result<(), CallError> {
        self.administration.call::<()>("suspend_vat", &(vat.0,)).await?;
        self.simulation.sleep_randomly(100_000..2_000_000).await;
        self.administration.call_until_admitted("resume_vat", &(vat.0,)).await
    }

    /// The trader sends a withdrawal for the first entry, and then panics on the malformed second one.
    async fn fail_turn_after_send(&self) -> Result {
        let trader = self.market.traders[0][0];
        let purse = trader.session.get_object(trader.call_until_admitted("get_purse", &(0_u64,)).await?);
        let entries = ((UNUSED_PURSE_KEY, purse, 1_u64), "malformed");
        let error = trader.call_until_admitted::<()>("open_purses", &(entries,)).await.err();
        let has_failed = error.as_ref().and_then(CallError::status) == Some(Status::TurnFailed);
        ensure!(has_failed, NoUnexpectedError, "a panicking turn gave the error {error:?}");
        Ok(())
    }
}
