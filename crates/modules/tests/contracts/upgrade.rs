use std::collections::BTreeMap;

use kenvat_harness::SpawnOptions;
use kenvat_interface::{AccountUsage, Amount, ByteString, Handle, NoArguments, Page, Result, Status};
use kenvat_modules::{COUNTER, ESCROW, LEDGER, REGISTRY};

use crate::market::{
    FIXTURE, ITEMS, Market, TEST_AGENT, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms,
};
use crate::policy::{answer_request, open_governed_ledger};

pub fn upgrade_system_contract(market: &mut Market, reference: Handle, module: &[u8]) -> Result {
    let (administration, vat) = (market.administration(), market.get_vat_id(reference).0);
    let options = BTreeMap::from([("code", ByteString(module.into()))]);
    market.call::<()>(administration, "upgrade_system_contract", &(vat, options))?;
    market.crash_all_shards();
    Ok(())
}

#[test]
fn upgrade_keeps_objects_and_stored_replies_but_abandons_tasks() -> Result {
    let mut market = Market::default();
    let (vat, target) = (market.spawn_fixture(), market.spawn_fixture().root);
    let treasury = market.open_ledger_with_policy(UNITS, Some(vat.root)).treasury;
    let cell: Handle = market.call(vat.root, "create_cell", &(7,))?;
    let forwarder: Handle = market.call(vat.root, "create_forwarder", &(target,))?;
    let transfer = market.start_call(treasury, "transfer", &(treasury, 1));
    let tasks = Vec::from_iter((0..200).map(|_| market.start_call(vat.root, "relay_add", &(target, 1, 20_000))));
    market.run_until_idle();
    market.upgrade_vat(vat.control, FIXTURE)?;
    market.crash_all_shards();
    tasks.into_iter().for_each(|call| assert_error(market.wait_for_reply::<u64>(call), Status::Abandoned, ""));
    market.call::<Handle>(vat.root, "create_cell", &(100,))?;
    assert_eq!(market.call(cell, "add", &(1,)), Ok(8));
    assert_eq!(market.call(forwarder, "add", &(2,)), Ok(2));
    answer_request(&mut market, vat.root, 0, None);
    market.wait_for_reply(transfer)
}

#[test]
fn failed_upgrade_changes_nothing() -> Result {
    let mut market = Market::default();
    let (vat, target) = (market.spawn_fixture(), market.spawn_fixture().root);
    market.call::<u64>(vat.root, "add", &(13,))?;
    let task = market.start_call(vat.root, "relay_add", &(target, 1, 20_000));
    market.run_until_idle();
    for (module, expected_text) in
        [(FIXTURE, "cannot import total 13"), (COUNTER, "Type: Upgrade"), (REGISTRY, "did not read every record")]
    {
        let error = market.upgrade_vat(vat.control, module).unwrap_err();
        assert!(error.message().contains(expected_text), "{error}");
    }
    assert_eq!(market.wait_for_reply(task), Ok(14));
    Ok(())
}

#[test]
fn upgrade_streams_more_state_than_one_message_holds() -> Result {
    let mut market = Market::default();
    let (home, options) = (market.home, SpawnOptions { is_upgradable: true, ..SpawnOptions::default() });
    let registry = market.spawn_with_options(home, REGISTRY, &NoArguments, options)?;
    for index in 0..30_u8 {
        market.call::<()>(registry.root, "put", &(index.to_string(), ByteString(vec![index; 100_000]), [home]))?;
    }
    market.call::<()>(registry.root, "remove", &("0",))?;
    market.upgrade_vat(registry.control, REGISTRY)?;
    assert_eq!(market.call(registry.root, "get", &("0",)), Ok(None::<u64>));
    for index in 1..30_u8 {
        let (data, references): (ByteString, Vec<Handle>) = market.call(registry.root, "get", &(index.to_string(),))?;
        assert!(data.0 == [index; 100_000] && market.get_vat_id(references[0]) == market.get_vat_id(home));
    }
    Ok(())
}

#[test]
fn system_contracts_are_upgraded_with_open_holds() -> Result {
    let mut market = Market::default();
    let (home, money, tickets) = (market.home, market.open_ledger(UNITS), market.open_ledger(ITEMS));
    let seats = market.open_purses(tickets, (0..2000).map(|index| Amount::from([2 * index])));
    let (funds, closed_purse) = (market.open_purse(money, 100), market.open_purse(money, 0));
    let facet: Handle = market.call(funds, "create_spending_facet", &(50,))?;
    market.query::<()>(closed_purse, "close");
    market.call::<()>(tickets.mint, "issue", &(seats[0], [1], "balcony"))?;
    market.call::<()>(funds, "set_listener", &(TEST_AGENT,))?;
    let buyer = market.open_offer(funds, seats[1999], create_terms(30, [1]));
    let seller = market.open_offer(seats[0], money.treasury, create_terms([1], 30));
    let [cancelled, expiring] = [5, 6].map(|amount| market.open_offer(facet, funds, create_terms(amount, 9)).made);
    let expected_reports = [money, tickets].map(|ledger| market.audit_ledger(ledger));

    for (reference, module) in [(money.mint, LEDGER), (tickets.mint, LEDGER), (buyer.escrow, ESCROW)] {
        upgrade_system_contract(&mut market, reference, module)?;
    }
    assert_eq!([money, tickets].map(|ledger| market.audit_ledger(ledger)), expected_reports);
    market.transfer(money.treasury, funds, 1)?;
    assert_eq!(market.wait_for_message(home).method, "handle_deposit");
    market.call::<()>(buyer.escrow, "swap", &(buyer.view.id, seller.view.id))?;
    assert_eq!(market.wait_for_receipt(buyer.made)?, create_payout_receipt([1]));
    market.cancel_offer(cancelled)?;
    assert_eq!(market.wait_for_receipt(cancelled)?, create_refund_receipt(5, "cancelled"));
    assert_eq!(market.wait_for_receipt(expiring)?, create_refund_receipt(6, "expired"));
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 50);
    assert_eq!(market.call(tickets.public_facet, "get_item_metadata", &(1,)), Ok("balcony".to_owned()));
    market.transfer(seats[1999], tickets.treasury, [1, 3998])?;
    market.open_purse(money, 1);
    assert_error(market.transfer(closed_purse, funds, 1), Status::Retired, "closed");
    assert_eq!(market.call::<Page<Handle>>(home, "recover_purses", &(funds,))?.entries.len(), 4);
    let (auditor, account) = (market.query(money.mint, "get_auditor"), market.get_vat_id(home).0);
    assert_eq!(market.call(auditor, "get_usage", &(account,)), Ok(AccountUsage { offer_weight: 0, purse_count: 4 }));
    Ok(())
}

#[test]
fn operations_that_wait_for_the_policy_survive_an_upgrade() -> Result {
    let mut market = Market::default();
    let (ledger, policy) = open_governed_ledger(&mut market);
    let offer = market.make_offer(ledger.treasury, TEST_AGENT, ledger.treasury, create_terms(10, 1));
    let stalled_transfer = market.start_call(ledger.treasury, "transfer", &(ledger.treasury, 1, "memo"));
    let balance = market.start_call(ledger.treasury, "get_balance", &NoArguments);
    market.run_until_idle();
    upgrade_system_contract(&mut market, ledger.mint, LEDGER)?;
    answer_request(&mut market, policy, 0, None);
    assert_eq!(market.wait_for_reply(balance), Ok(990));
    assert_error(market.wait_for_reply::<()>(stalled_transfer), Status::Forbidden, "did not answer");
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(10, "expired"));
    Ok(())
}
