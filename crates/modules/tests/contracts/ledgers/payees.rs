//! Payouts to a reference that has been revoked.

use kenvat_interface::{Allocation, Fee, Handle, Result};
use kenvat_modules::LEDGER;

use super::open_purse;
use crate::market::{Market, create_terms};
use crate::upgrade::upgrade_system_contract;

#[test]
fn revoked_reference_receives_only_the_offers_that_were_open_before() -> Result {
    for (partition_count, is_swap) in [(1, true), (1, false), (3, true), (3, false)] {
        let mut market = Market::default();
        let ([money, tokens], home) =
            ([(); 2].map(|()| market.open_partitioned_ledger(partition_count, None)), market.home);
        let leaked_purse = open_purse(&mut market, tokens, 0, partition_count - 1);
        let early_offer = market.open_offer(money.treasury, leaked_purse, create_terms(1, 5));
        market.call::<Handle>(home, "revoke_purse", &(leaked_purse,))?;
        let late_offer = market.open_offer(money.treasury, leaked_purse, create_terms(1, 5));
        let purse: Handle = market.call(home, "revoke_purse", &(leaked_purse,))?;
        upgrade_system_contract(&mut market, tokens.mint, LEDGER)?;

        for (offer, expects_new_purse) in [(early_offer, false), (late_offer, true)] {
            let sale = market.open_offer(tokens.treasury, money.treasury, create_terms(if is_swap { 5 } else { 7 }, 1));
            let allocations = [(&offer, 5), (&sale, 1)].map(|(offer, payout)| Allocation {
                offer_id: offer.view.id,
                payout: payout.into(),
                change: None,
            });
            let fees = [Fee { destination: leaked_purse, amount: 2.into() }];
            match is_swap {
                true => market.call::<()>(offer.escrow, "swap", &(offer.view.id, sale.view.id))?,
                false => market.call::<()>(offer.escrow, "settle", &(allocations, fees))?,
            }
            assert_eq!(market.wait_for_receipt(offer.made)?.purse.is_some(), expects_new_purse);
            market.assert_balance(purse, 5);
        }
        market.audit_ledger(tokens);
    }
    Ok(())
}
