//! Ways in which an issuer or a counterparty cheats in an escrow exchange that trusts the mints.

use kenvat_harness::create_own_handle;
use kenvat_interface::{Handle, Result, Status, Supply};

use crate::market::{Market, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms};

#[test]
fn fake_purse_is_never_called_and_moves_no_units() {
    let mut market = Market::default();
    let (purse, other_ledger_purse) = (market.open_ledger(UNITS).treasury, market.open_ledger(UNITS).treasury);
    // Object 8 is the treasury of a genuine ledger.
    for fake_purse in [create_own_handle(8), other_ledger_purse] {
        for method in ["transfer", "deposit"] {
            let result = market.call::<()>(purse, method, &(fake_purse, 1_u64));
            assert_error(result, Status::InvalidReference, "expected a purse of this ledger");
        }
    }
    market.run_until_idle();
    assert!(market.poll_message(purse).is_none());
    market.assert_balance(purse, 1000);
    market.assert_balance(other_ledger_purse, 1000);
}

#[test]
fn issuer_can_neither_exceed_the_supply_nor_redeem_a_hold() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let purse = market.open_purse(ledger, 1000);
    let offer = market.open_offer(purse, purse, create_terms(1000, 1)).made;
    for method in ["issue", "redeem"] {
        let result = market.call::<()>(ledger.mint, method, &(purse, 1_u64));
        assert_error(result, Status::InvalidArgument, "insufficient funds");
    }
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(1000, "cancelled"));
    assert_eq!(market.audit_ledger(ledger).purse_total, 1000);
    Ok(())
}

#[test]
fn payout_that_completes_the_largest_supply_does_not_overflow() -> Result {
    let mut market = Market::default();
    let (money, tickets) = (market.open_ledger(Supply::Units(u64::MAX)), market.open_ledger(UNITS));
    let [buyer_money, buyer_tickets]: [Handle; 2] = [market.open_purse(money, 5), market.open_purse(tickets, 0)];
    let bid = market.open_offer(buyer_money, buyer_tickets, create_terms(5, 1));
    let ask = market.open_offer(tickets.treasury, money.treasury, create_terms(1, 5));
    market.call::<()>(bid.escrow, "swap", &(bid.view.id, ask.view.id))?;
    assert_eq!(market.wait_for_receipt(ask.made)?, create_payout_receipt(5));
    market.assert_balance(money.treasury, u64::MAX);
    market.assert_no_turn_failed();
    Ok(())
}
