//! Pays all fills of an offer with an unusable destination into one new purse, because its receipt can name only one.
//!
//! The shard of the payouts records that purse. It tells the offer's hold, which has the record deleted when the offer ends.

use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::DIVERTED_OFFERS;
use kenvat_protocol::versions::FORMAT_VERSION_5;

use crate::ids::PurseKey;
use crate::operation::Operation;
use crate::receipts::Notice;
use crate::settlement::{Credit, CreditPurpose, HoldId, Payout, ReceiptRoute};
use crate::store::records::{put_record, read_record};

fn get_diversion_key(HoldId { key, offer_id }: HoldId) -> StateKey {
    StateKey::new(DIVERTED_OFFERS, [key.purse.vat.0, key.purse.id, offer_id])
}

/// Returns the hold of the offer that `credit` pays, if that can have several payouts.
fn get_payee_hold(credit: &Credit) -> Option<HoldId> {
    match credit.purpose {
        CreditPurpose::Payout(Payout { receipt: ReceiptRoute::Hold(hold), .. }) => Some(hold),
        _ => None,
    }
}

impl Operation<'_> {
    /// Returns the new purse of an earlier fill of the offer that `credit` pays, unless that is closed.
    #[cold]
    pub fn find_diversion(&mut self, credit: &Credit) -> Result<Option<PurseKey>, StateError> {
        let Some(hold) = get_payee_hold(credit) else { return Ok(None) };
        let Some(purse) = read_record(get_diversion_key(hold), self.host)? else { return Ok(None) };
        Ok(self.service.store.find_purse(purse, self.host)?.map(|_| purse))
    }

    /// Records that `credit` goes to the new `purse`. It must precede the notice of that payout.
    pub fn record_diversion(&mut self, credit: &Credit, purse: PurseKey) -> Result<(), StateError> {
        let hold = get_payee_hold(credit).filter(|_| self.host.get_format_version() >= FORMAT_VERSION_5);
        let Some(hold) = hold else { return Ok(()) };
        put_record(get_diversion_key(hold), &purse, self.host);
        self.send_notice(hold, credit.account, Notice::Diversion(self.shard()))
    }

    pub fn delete_diversion(&mut self, hold: HoldId) {
        self.host.delete_value(get_diversion_key(hold));
    }
}
