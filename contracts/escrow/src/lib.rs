//! The escrow: holds the offers made to one shard's agents, and decides each one once.
//!
//! An offer is decided in the turn that removes it from the table, and that turn sends every payout of the decision.
#![no_std]

extern crate alloc;

mod inspection;
mod offer;
mod settlement;

use kenvat::rights::OfferId;
use kenvat::system::{PEER_OBJECT, Quota};
use kenvat::{Call, Contract, Result, Role, Shared, StateReader, StateWriter, Upgrade, format_error};
use system_common::protocol::{EscrowPeer, OPERATOR_OBJECT};
use system_common::{Budget, IdTable, check_state_version};

use crate::inspection::Inspection;
use crate::offer::OpenOffer;

const STATE_VERSION: u64 = 1;

struct EscrowState {
    /// Each offer has a timer with its id at its deadline.
    offers: IdTable<OpenOffer, 1024>,
    offer_budget: Budget,
}

impl Contract for EscrowState {
    type Arguments = ();

    const ERRORS_HAVE_NO_EFFECT: bool = true;

    fn start((): ()) -> Result<Self> {
        Ok(Self { offers: IdTable::default(), offer_budget: Budget::new(Quota::OpenOffers) })
    }

    fn handle_timer(&mut self, offer_id: OfferId) {
        self.close_offer(offer_id, kenvat::rights::CloseReason::Expired);
    }

    #[inline]
    fn dispatch_facet(this: &Shared<Self>, object_id: u64, call: &mut Call<'_>) -> Result {
        match object_id {
            PEER_OBJECT if kenvat::is_sent_by(Role::Ledger) => kenvat::dispatch_interface!(EscrowPeer, this, call),
            OPERATOR_OBJECT => kenvat::dispatch_interface!(Inspection, this, call),
            _ => Err(format_error!(Forbidden, "the caller cannot use this object of the escrow")),
        }
    }
}

impl Upgrade for EscrowState {
    async fn export_state(&self, writer: &mut StateWriter) {
        writer.write_record(&STATE_VERSION).await;
        writer.write_sequence(self.offers.iter_from(0)).await;
    }

    async fn import_state(reader: &mut StateReader) -> Result<Self> {
        check_state_version(reader, STATE_VERSION).await?;
        let mut escrow = Self::start(())?;
        while let Some((offer_id, offer)) = reader.read_element::<(OfferId, OpenOffer)>().await? {
            escrow.offer_budget.add_usage(offer.account, offer.weight);
            escrow.offers.insert(offer_id, offer);
        }
        Ok(escrow)
    }
}

kenvat::export_contract!(EscrowState: Upgrade);
