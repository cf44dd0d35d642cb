//! The operator's filtered list of open offers, and its refund of one.

use kenvat_interface::{OfferFilter, OfferId, OfferInfo, Page, SettlementPage};

use super::EscrowInspector;
use crate::ClientError;

impl EscrowInspector {
    /// As [`Self::list_offers`], for the offers that match `filter`. A page can be empty and still have a successor.
    pub fn list_matching_offers(
        &self,
        cursor: Option<u64>,
        filter: &OfferFilter,
    ) -> impl Future<Output = Result<Page<OfferInfo>, ClientError>> + Send + use<> {
        self.0.call_typed("list_offers", &(cursor, filter))
    }

    /// Returns the shard's settlements from `cursor` on, or from the oldest retained one. If there is none yet, the call waits
    /// for up to `wait_ms`.
    pub fn read_settlements(
        &self,
        cursor: Option<u64>,
        wait_ms: u64,
    ) -> impl Future<Output = Result<SettlementPage, ClientError>> + Send + use<> {
        self.0.call_typed("read_settlements", &(cursor, wait_ms))
    }

    /// Refunds an offer, even a binding one. Returns false if it is not open.
    pub fn refund_offer(&self, offer_id: OfferId) -> impl Future<Output = Result<bool, ClientError>> + Send + use<> {
        self.0.call_typed("refund_offer", &(offer_id,))
    }
}
