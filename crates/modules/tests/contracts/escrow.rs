pub mod stranded_holds;

use std::time::Duration;

use kenvat_interface::limits::{MAX_ITEM_COUNT, MAX_TIMEOUT_US};
use kenvat_interface::{
    AccountUsage, Amount, CloseReason, Handle, HoldInfo, NoArguments, OfferInfo, OfferState, Result, Status, Terms,
};

use crate::market::{Market, OFFER_TIMEOUT, TEST_AGENT, UNITS, assert_error, create_refund_receipt, create_terms};

#[test]
fn invalid_offers_are_refused_before_the_hold() {
    let mut market = Market::default();
    let (ledger, fake_purse) = (market.open_ledger(UNITS), market.spawn_fixture().root);
    let purse = market.open_purse(ledger, 10);
    let long_timeout = Duration::from_micros(MAX_TIMEOUT_US + 1);
    for (agent, destination, terms, expected_text) in [
        (TEST_AGENT, purse, create_terms(11, 1), "insufficient funds"),
        (TEST_AGENT, fake_purse, create_terms(1, 1), "not in a genuine ledger"),
        (purse, purse, create_terms(1, 1), "`agent`"),
        (market.home, purse, create_terms(1, 1), "`agent`"),
        (TEST_AGENT, purse, Terms::new(1, 1), "timeout_us"),
        (TEST_AGENT, purse, Terms::new(1, 1).with_timeout(long_timeout), "timeout_us"),
        (TEST_AGENT, purse, Terms::new(1, 1).with_deadline_us(u64::MAX), "deadline_us"),
        (TEST_AGENT, purse, create_terms(1, 1).with_data(&[purse]), "contains no reference"),
    ] {
        let offer = market.make_offer(purse, agent, destination, terms);
        assert_error(market.wait_for_receipt(offer), Status::InvalidArgument, expected_text);
    }
    for (terms, expected_text) in [
        (create_terms(1, 1).with_data(&"x".repeat(1024)), "exceeds the limit of 1024 bytes"),
        (create_terms(1, Amount::from_items(0..=MAX_ITEM_COUNT as u64)), "items exceed the limit of 4096"),
    ] {
        let offer = market.make_offer(purse, TEST_AGENT, purse, terms);
        assert_error(market.wait_for_receipt(offer), Status::LimitExceeded, expected_text);
    }
    let offer = market.open_offer(purse, purse, create_terms(1, 1)).made;
    let result = market.call::<()>(purse, "make_offer", &(offer.key, TEST_AGENT, purse, create_terms(1, 1)));
    assert_error(result, Status::InvalidArgument, "already has an open offer");
    market.assert_balance(purse, 9);
    assert_eq!(market.audit_ledger(ledger).hold_count, 1);
}

#[test]
fn immediate_cancel_follows_its_offer() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let offer = market.make_offer(purse, TEST_AGENT, purse, create_terms(10, 1).with_data("order 5"));
    let cancels = [(); 2].map(|()| market.start_call(purse, "cancel_offer", &(offer.key,)));
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(10, "cancelled"));
    market.assert_balance(purse, 1000);
    cancels.into_iter().try_for_each(|call| market.wait_for_reply(call))?;
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_message(purse).method, "handle_offer");
    let (_, reason, data): (u64, CloseReason, String) = market.wait_for_message(purse).arguments.decode()?;
    assert_eq!((reason, data.as_str()), (CloseReason::Cancelled, "order 5"));
    market.advance_time(OFFER_TIMEOUT);
    assert!(market.poll_message(purse).is_none());
    Ok(())
}

#[test]
fn binding_offer_ends_at_the_earlier_deadline() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let deadline_us = market.get_time_us() + 5_000_000;
    let terms = create_terms(10, 1).with_deadline_us(deadline_us).forbid_cancel();
    let offer = market.open_offer(purse, purse, terms.clone());
    assert_eq!((offer.view.deadline_us, offer.view.is_cancellable), (deadline_us, false));
    assert_error(market.cancel_offer(offer.made), Status::Forbidden, "cannot be cancelled");
    assert_eq!(market.wait_for_receipt(offer.made)?, create_refund_receipt(10, "expired"));
    assert!((deadline_us..deadline_us + 1_000_000).contains(&market.get_time_us()));
    let late_offer = market.make_offer(purse, TEST_AGENT, purse, terms);
    assert_eq!(market.wait_for_receipt(late_offer)?, create_refund_receipt(10, "expired"));
    Ok(())
}

#[test]
fn cancel_and_deadline_need_no_working_agent() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let non_agent = market.spawn_fixture().root;
    let (administration, suspended_agent) = (market.administration(), market.spawn_fixture().root);
    let suspended_vat = market.get_vat_id(suspended_agent).0;
    market.call::<()>(administration, "suspend_vat", &(suspended_vat,))?;
    for agent in [non_agent, suspended_agent] {
        let [cancelled, expiring] = [(); 2].map(|()| market.make_offer(purse, agent, purse, create_terms(10, 1)));
        market.cancel_offer(cancelled)?;
        assert_eq!(market.wait_for_receipt(cancelled)?, create_refund_receipt(10, "cancelled"));
        assert_eq!(market.wait_for_receipt(expiring)?, create_refund_receipt(10, "expired"));
    }
    market.assert_balance(purse, 1000);
    Ok(())
}

#[test]
fn rejection_refunds_with_a_bounded_reason() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let offer = market.open_offer(purse, purse, create_terms(10, 1));
    for _ in 0..2 {
        market.call::<()>(offer.escrow, "reject", &(offer.view.id, "€".repeat(1000)))?;
    }
    let expected_reason = format!("rejected: {}", "€".repeat(85));
    assert_eq!(market.wait_for_receipt(offer.made)?, create_refund_receipt(10, &expected_reason));
    market.assert_balance(purse, 1000);
    Ok(())
}

#[test]
fn offer_quota_binds_in_the_ledger_and_in_the_escrow() -> Result {
    let mut market = Market::default();
    let (purse, other_purse) = (market.open_ledger(UNITS).treasury, market.open_ledger(UNITS).treasury);
    let (agent, bob) = (market.spawn_fixture().root, market.create_account("bob"));
    market.set_quota("alice", "max_open_offers", 2);
    let offers = [(); 3].map(|()| market.make_offer(purse, agent, purse, create_terms(1, 1)));
    assert_error(market.wait_for_receipt(offers[2]), Status::QuotaExceeded, "limit of 2 open offers");
    market.run_until_idle();
    let declined_offer = market.make_offer(other_purse, agent, purse, create_terms(1, 1));
    assert!(market.wait_for_receipt(declined_offer)?.reason.unwrap().starts_with("declined: account"));
    market.assert_balance(other_purse, 1000);

    let (bob_purse, bob_agent) = (market.share_reference(purse, bob)?, market.share_reference(agent, bob)?);
    let bob_offer = market.make_offer(bob_purse, bob_agent, bob_purse, create_terms(1, 1));
    assert_eq!(market.wait_for_receipt(bob_offer)?, create_refund_receipt(1, "expired"));
    let (inspection, account) = (market.get_escrow_inspection(agent), market.get_vat_id(market.home).0);
    assert_eq!(market.call(inspection, "get_usage", &(account,)), Ok(AccountUsage::default()));
    Ok(())
}

#[test]
fn inspection_tells_what_an_offer_waits_for() -> Result {
    let mut market = Market::default();
    let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_fixture().root);
    let purse = ledger.treasury;
    let offers = Vec::from_iter((0..300).map(|_| market.make_offer(purse, agent, purse, create_terms(2, 3))));
    let auditor: Handle = market.call(ledger.mint, "get_auditor", &NoArguments)?;
    let info: OfferInfo = market.call(auditor, "inspect_offer", &(0, offers[7].key))?;
    assert_eq!((info.state, info.waiting_for), (OfferState::Open, market.get_vat_id(agent).0));
    assert_eq!((info.offer_key, &info.give, &info.want), (offers[7].key, &2.into(), &Some(3.into())));

    let mut keys =
        Vec::from_iter(market.list_entries(purse, "list_holds").iter().map(|hold: &HoldInfo| hold.offer_key));
    keys.sort_unstable();
    assert_eq!(keys, Vec::from_iter(offers.iter().map(|offer| offer.key)));
    let inspection = market.get_escrow_inspection(agent);
    let listed_offers: Vec<OfferInfo> = market.list_entries(inspection, "list_offers");
    assert_eq!((info.is_cancellable, &info.data), (Some(true), &Default::default()));
    assert!(listed_offers.len() == 300 && listed_offers.contains(&OfferInfo { is_cancellable: None, ..info }));

    market.start_call(purse, "cancel_offer", &(offers[7].key,));
    let info: OfferInfo = market.call(purse, "inspect_offer", &(offers[7].key,))?;
    assert_eq!((info.state, info.waiting_for), (OfferState::AwaitingPayout, market.get_vat_id(purse).0));
    market.wait_for_receipt(offers[7])?;
    assert_eq!(market.call(purse, "inspect_offer", &(offers[7].key,)), Ok(None::<OfferInfo>));
    Ok(())
}
