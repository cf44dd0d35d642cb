use std::time::Duration;

use kenvat_harness::HarnessOptions;
use kenvat_interface::{Allocation, Amount, Fee, Handle, NoArguments, Page, Receipt, Result, Status};

use crate::ledger_conversion::{convert_ledgers, open_released_market};
use crate::market::{ITEMS, Market, OpenOffer, UNITS, assert_error, create_payout_receipt, create_terms};

fn create_allocation(offer: &OpenOffer, payout: impl Into<Amount>, change: impl Into<Amount>) -> Allocation {
    Allocation { offer_id: offer.view.id, payout: payout.into(), change: Some(change.into()) }
}

fn create_fee(destination: Handle, amount: impl Into<Amount>) -> Fee {
    Fee { destination, amount: amount.into() }
}

fn propose_swap(market: &mut Market, left: &OpenOffer, right: &OpenOffer) -> Result {
    market.call(left.escrow, "swap", &(left.view.id, right.view.id))
}

#[test]
fn swap_is_refused_unless_both_offers_are_satisfied_and_open() -> Result {
    let mut market = Market::default();
    let [money, counterfeit, tickets] = [UNITS, UNITS, ITEMS].map(|supply| market.open_ledger(supply).treasury);
    let seller = market.open_offer(tickets, money, create_terms([7], 100));
    for (purse, terms) in
        [(money, create_terms(99, [7])), (money, create_terms(100, [7, 8])), (counterfeit, create_terms(100, [7]))]
    {
        let buyer = market.open_offer(purse, tickets, terms);
        assert_error(propose_swap(&mut market, &seller, &buyer), Status::InvalidArgument, "would not receive");
    }
    let self_satisfying = market.open_offer(money, money, create_terms(5, 5));
    assert_error(propose_swap(&mut market, &self_satisfying, &self_satisfying), Status::InvalidArgument, "different");
    let buyer = market.open_offer(money, tickets, create_terms(101, [7]));
    propose_swap(&mut market, &seller, &buyer)?;
    assert_error(propose_swap(&mut market, &seller, &buyer), Status::InvalidArgument, "has ended");
    assert_eq!(market.wait_for_receipt(seller.made)?, create_payout_receipt(101));
    assert_eq!(market.wait_for_receipt(buyer.made)?, create_payout_receipt([7]));
    Ok(())
}

#[test]
fn agent_cannot_decide_the_offers_of_another_agent() -> Result {
    let mut market = Market::default();
    let (home, purse) = (market.home, market.open_ledger(UNITS).treasury);
    let [left, right] = [(); 2].map(|()| market.open_offer(purse, purse, create_terms(5, 5)));
    let other_session = market.export_token(home, home).and_then(|token| market.open_session(token))?;
    let escrow = market.share_reference(left.escrow, other_session)?;
    let result = market.call::<()>(escrow, "swap", &(left.view.id, right.view.id));
    assert_error(result, Status::InvalidArgument, "not made to this agent");
    let result = market.call::<()>(escrow, "settle", &([create_allocation(&left, 5, 0)], NoArguments));
    assert_error(result, Status::InvalidArgument, "not made to this agent");
    market.call::<()>(escrow, "reject", &(left.view.id, "no"))?;
    for (target, method) in [(escrow, "add"), (escrow, "cancel"), (purse, "pay"), (purse, "refund")] {
        assert_error(market.call::<()>(target, method, &(left.view.id,)), Status::UnknownMethod, "");
    }
    propose_swap(&mut market, &left, &right)
}

#[test]
fn settlement_with_fees_and_change_must_balance() -> Result {
    let mut market = Market::default();
    let (money, tickets, fake_purse) =
        (market.open_ledger(UNITS), market.open_ledger(ITEMS), market.spawn_fixture().root);
    let [proceeds, fees, first_funds, second_funds] = [0, 0, 70, 60].map(|amount| market.open_purse(money, amount));
    let [first_seats, second_seats] = [(); 2].map(|()| market.open_purse(tickets, []));
    let seller = market.open_offer(tickets.treasury, proceeds, create_terms([1, 2, 3], 100));
    let first = market.open_offer(first_funds, first_seats, create_terms(70, [1]));
    let second = market.open_offer(second_funds, second_seats, create_terms(60, []));
    let buyers = [create_allocation(&first, [1], 15), create_allocation(&second, [2], 5)];
    let settle = |market: &mut Market, others: &[Allocation], fees: &[Fee]| {
        market.call::<()>(seller.escrow, "settle", &([&buyers, others].concat(), fees))
    };
    let valid_share = create_allocation(&seller, 100, [3]);
    for (others, fees, expected_text) in [
        (vec![create_allocation(&seller, 99, [3])], vec![create_fee(fees, 11)], "would not receive"),
        (vec![create_allocation(&seller, 100, [4])], vec![create_fee(fees, 10)], "exceeds what it gives"),
        (vec![create_allocation(&seller, 100, [2])], vec![create_fee(fees, 10)], "do not balance"),
        (vec![create_allocation(&seller, 100, [2, 3])], vec![create_fee(fees, 10)], "do not balance"),
        (vec![create_allocation(&seller, 100, [])], vec![create_fee(fees, 10)], "do not balance"),
        (vec![valid_share.clone()], vec![create_fee(fees, 9)], "do not balance"),
        (vec![valid_share.clone()], vec![create_fee(fees, u64::MAX), create_fee(fees, 11)], "do not balance"),
        (vec![valid_share.clone()], vec![create_fee(fees, 10), create_fee(fees, [9])], "do not balance"),
        (vec![valid_share.clone()], vec![create_fee(fake_purse, 10)], "no offer names"),
        (vec![valid_share.clone(), buyers[1].clone()], vec![create_fee(fees, 65)], "listed twice"),
    ] {
        assert_error(settle(&mut market, &others, &fees), Status::InvalidArgument, expected_text);
    }
    settle(&mut market, &[valid_share], &[create_fee(fees, 10)])?;
    let create_receipt = |payout: Amount, change| Receipt { change: Some(change), ..create_payout_receipt(payout) };
    assert_eq!(market.wait_for_receipt(seller.made)?, create_receipt(100.into(), [3].into()));
    assert_eq!(market.wait_for_receipt(first.made)?, create_receipt([1].into(), 15.into()));
    assert_eq!(market.wait_for_receipt(second.made)?, create_receipt([2].into(), 5.into()));
    for (purse, expected) in [(proceeds, 100), (fees, 10), (first_funds, 15), (second_funds, 5)] {
        market.assert_balance(purse, expected);
    }
    market.assert_balance(second_seats, [2]);
    assert_eq!([money, tickets].map(|ledger| market.audit_ledger(ledger).hold_count), [0, 0]);
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn largest_settlement_fits_in_its_turns() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(ITEMS);
    let destination = market.open_purse(ledger, []);
    let get_bundle = |index: u64| Amount::from_items((0..64).map(|offset| u64::MAX - 2 * (64 * offset + index)));
    let open_offer = |index| market.open_offer(ledger.treasury, destination, create_terms(get_bundle(index), []));
    let offers = Vec::from_iter((0..64).chain([5000]).map(open_offer));
    let allocations = Vec::from_iter(offers.iter().map(|offer| create_allocation(offer, offer.view.give.clone(), 0)));
    let result = market.call::<()>(offers[0].escrow, "settle", &(&allocations, NoArguments));
    assert_error(result, Status::LimitExceeded, "65 offers");
    market.call::<()>(offers[0].escrow, "settle", &(&allocations[..64], NoArguments))?;
    assert_eq!(market.wait_for_receipt(offers[63].made)?, create_payout_receipt(get_bundle(63)));
    let all_items: Amount = market.query(destination, "get_balance");
    assert_eq!(all_items.count(), 4096);
    let offer = market.open_offer(destination, destination, create_terms(all_items.clone(), all_items.clone())).made;
    assert_eq!(market.wait_for_receipt(offer)?.amount, all_items);
    assert_eq!(market.audit_ledger(ledger).hold_count, 0);
    market.assert_no_turn_failed();
    Ok(())
}

fn pay_to(market: &mut Market, source: Handle, destination: Handle) -> Result<Receipt> {
    let offer = market.open_offer(source, destination, create_terms(5, 5));
    market.advance_time(Duration::from_secs(2));
    market.call::<()>(offer.escrow, "settle", &([create_allocation(&offer, 5, 0)], NoArguments))?;
    market.wait_for_receipt(offer.made)
}

#[test]
fn payout_to_unusable_destination_becomes_a_new_purse() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let (purse, closed_purse) = (market.open_purse(ledger, 0), market.open_purse(ledger, 0));
    market.query::<()>(closed_purse, "close");
    let expiry_us = market.get_time_us() + 1_000_000;
    let expiring_purse = market.attenuate(purse, None, Some(expiry_us))?;
    let restricted_purse = market.attenuate(purse, Some(&["get_balance"]), None)?;
    let read_only_facet = market.query(purse, "get_read_only_facet");
    for destination in [expiring_purse, closed_purse, restricted_purse, read_only_facet] {
        let receipt = pay_to(&mut market, ledger.treasury, destination)?;
        market.assert_balance(receipt.purse.expect("the receipt has the new purse"), 5);
    }
    let deposit_only = market.attenuate(purse, Some(&["deposit"]), None)?;
    assert_eq!(pay_to(&mut market, ledger.treasury, deposit_only)?, create_payout_receipt(5));
    market.assert_balance(purse, 5);
    market.audit_ledger(ledger);
    Ok(())
}

/// Only the code of 0.2.0 accepts these offers. Either version can have to pay them.
#[test]
fn payout_to_an_object_that_is_no_purse_becomes_a_new_purse() -> Result {
    for (partition_count, is_converted) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut market = open_released_market(2);
        let ledger = market.open_partitioned_ledger(partition_count, None);
        let offers = [ledger.mint, ledger.public_facet, market.query(ledger.mint, "get_auditor")]
            .map(|destination| market.open_offer(ledger.treasury, destination, create_terms(5, 5)));
        if is_converted {
            convert_ledgers(&mut market);
        }
        for offer in offers {
            market.call::<()>(offer.escrow, "settle", &([create_allocation(&offer, 5, 0)], NoArguments))?;
            let receipt = market.wait_for_receipt(offer.made)?;
            market.assert_balance(receipt.purse.expect("the receipt has the new purse"), 5);
        }
        market.assert_balance(ledger.treasury, 985);
        assert_eq!(market.audit_ledger(ledger).hold_count, 0);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn payouts_beyond_the_purse_quota_share_one_recoverable_purse() -> Result {
    let mut market = Market::default();
    let (home, ledger) = (market.home, market.open_ledger(UNITS));
    market.set_quota("alice", "max_purses", 1);
    let read_only_facet = market.query(ledger.treasury, "get_read_only_facet");
    for _ in 0..3 {
        let receipt = pay_to(&mut market, ledger.treasury, read_only_facet)?;
        assert!(receipt.purse.is_none() && receipt.reason.unwrap().contains("recover_purses"));
    }
    let Page::<Handle> { entries, .. } = market.call(home, "recover_purses", &(ledger.public_facet,))?;
    let balances = Vec::from_iter(entries.iter().map(|&purse| market.query::<u64>(purse, "get_balance")));
    assert_eq!(balances, [985, 15]);
    Ok(())
}

#[test]
fn legs_are_paid_independently_and_a_receipt_waits_for_its_change() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 4, ..HarnessOptions::default() });
    let mut ledgers = Vec::from_iter((0..4).map(|_| market.open_ledger(UNITS)));
    ledgers.retain(|ledger| market.get_vat_id(ledger.mint).shard() != market.get_vat_id(market.home).shard());
    let (stopped, running) = (ledgers[0], ledgers[1]);
    let [destination, other_destination] = [(); 2].map(|()| market.open_purse(running, 0));
    let without_change = market.open_offer(stopped.treasury, destination, create_terms(10, 4));
    let with_change = market.open_offer(stopped.treasury, other_destination, create_terms(10, 3));
    let seller = market.open_offer(running.treasury, stopped.treasury, create_terms(7, 18));
    let stopped_shard = market.get_vat_id(stopped.mint).shard();
    market.cluster().stop_shard(stopped_shard);
    let allocations = [
        create_allocation(&without_change, 4, 0),
        create_allocation(&with_change, 3, 2),
        create_allocation(&seller, 18, 0),
    ];
    market.call::<()>(seller.escrow, "settle", &(allocations, NoArguments))?;
    assert_eq!(market.wait_for_receipt(without_change.made)?, create_payout_receipt(4));
    market.assert_balance(other_destination, 3);
    market.advance_time(Duration::from_secs(5));
    assert_eq!(market.poll_reply::<Receipt>(with_change.made.call), None);
    market.cluster().start_shard(stopped_shard);
    assert_eq!(market.wait_for_receipt(with_change.made)?.change, Some(2.into()));
    market.assert_balance(stopped.treasury, 1000);
    Ok(())
}
