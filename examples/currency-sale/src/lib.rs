//! Sells a currency from its treasury, at a fixed price in another currency, until a cap is reached.
//!
//! A buyer makes an offer to this contract. Its root object is safe to publish.

use kenvat::rights::{Agent, CloseReason, Offer, OfferId, PurseRef, fill_offer};
use kenvat::{Contract, Result, Role, Shared, ensure};

struct CurrencySale {
    treasury: PurseRef,
    proceeds: PurseRef,
    unit_price: u64,
    /// Is shared with the tasks of the purchases in progress.
    remaining_units: Shared<u64>,
}

#[kenvat::object(Agent)]
impl CurrencySale {
    /// Returns what `unit_count` units cost, if that many are still for sale.
    pub fn get_price(&self, unit_count: u64) -> Result<u64> {
        let remaining_units = *self.remaining_units.borrow();
        ensure!(
            (1..=remaining_units).contains(&unit_count),
            "{unit_count} units requested, {remaining_units} for sale"
        );
        Ok(unit_count * self.unit_price)
    }
}

impl Agent for CurrencySale {
    type Data = ();

    fn handle_offer(&mut self, offer: Offer, (): ()) {
        let unit_count = offer.want.count();
        let price = match self.get_price(unit_count) {
            Ok(price) => price,
            Err(error) => return offer.reject(error.message()),
        };
        // Other offers arrive while the task waits, so the units are reserved first.
        let remaining_units = self.remaining_units.clone();
        *remaining_units.borrow_mut() -= unit_count;
        let (treasury, proceeds) = (self.treasury.clone(), self.proceeds.clone());
        kenvat::spawn(async move {
            if fill_offer(offer, &treasury, &proceeds, price).await.is_err() {
                *remaining_units.borrow_mut() += unit_count;
            }
        });
    }

    fn handle_offer_closed(&mut self, _: OfferId, _: CloseReason, (): ()) {}
}

impl Contract for CurrencySale {
    type Arguments = (PurseRef, PurseRef, u64, u64);

    fn start((treasury, proceeds, unit_price, max_units): Self::Arguments) -> Result<Self> {
        ensure!(
            treasury.has_role(Role::Ledger) && proceeds.has_role(Role::Ledger),
            "expected purses of genuine ledgers"
        );
        ensure!(
            max_units.checked_mul(unit_price).is_some(),
            "max_units {max_units} at unit_price {unit_price} overflow"
        );
        Ok(Self { treasury, proceeds, unit_price, remaining_units: Shared::new(max_units.into()) })
    }
}

kenvat::export_contract!(CurrencySale);
