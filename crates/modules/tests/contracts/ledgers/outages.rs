//! What a partitioned ledger does while one of its partitions is unavailable or slow.

use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions};
use kenvat_interface::{Allocation, Audit, Fee, Handle, LedgerInfo, NoArguments, Receipt, Result, Status};
use kenvat_modules::LEDGER;

use super::{NO_MEMO, find_stoppable_partition, open_purse};
use crate::market::{Market, TEST_AGENT, assert_error, create_payout_receipt, create_refund_receipt, create_terms};
use crate::upgrade::upgrade_system_contract;

#[test]
fn freeze_reaches_the_available_partitions_and_is_reported_once_it_is_complete() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (purse, (_, shard)) = (open_purse(&mut market, ledger, 10, 3), find_stoppable_partition(&mut market));
    let is_frozen = |market: &mut Market| market.query::<LedgerInfo>(ledger.public_facet, "get_info").is_frozen;
    for expected_freeze in [true, false] {
        market.cluster().stop_shard(shard);
        let call = market.start_call(ledger.mint, "set_frozen", &(expected_freeze,));
        assert_eq!(is_frozen(&mut market), None, "one partition can still debit");
        market.advance_time(Duration::from_secs(1));
        assert_eq!(market.transfer(purse, purse, 1).is_err(), expected_freeze);
        assert_eq!(market.poll_reply::<()>(call), None);
        market.cluster().start_shard(shard);
        market.wait_for_reply::<()>(call)?;
        assert_eq!(is_frozen(&mut market), expected_freeze.then_some(true));
    }
    Ok(())
}

#[test]
fn cancel_freeze_and_revocation_do_not_wait_for_an_unavailable_partition() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, other_purse, payee] = [0, 0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let offer = market.open_offer(purse, purse, create_terms(1, 1)).made;
    market.cluster().stop_shard(shard);
    let transfer = market.start_call(purse, "transfer", &(payee, 9));
    let waiting_transfer = market.start_call(purse, "transfer", &(purse, 9));
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(1, "cancelled"));
    market.transfer(other_purse, ledger.treasury, 1)?;
    market.start_call(ledger.mint, "set_frozen", &(true,));
    assert_error(market.transfer(other_purse, ledger.treasury, 1), Status::Forbidden, "frozen");
    market.call::<Handle>(home, "revoke_purse", &(purse,))?;
    assert_error(market.wait_for_reply::<()>(waiting_transfer), Status::Retired, "revoked");
    market.cluster().start_shard(shard);
    market.wait_for_reply(transfer)
}

#[test]
fn waiting_payment_does_not_delay_the_other_callers_of_its_destination() -> Result {
    let mut market = Market::default();
    let (ledger, bob) = (market.open_partitioned_ledger(4, None), market.create_account("bob"));
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [shop, wallet, remote_wallet] =
        [0, 0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let shop_facet = market.query(shop, "get_deposit_facet");
    let [shop_facet, wallet, remote_wallet] =
        [shop_facet, wallet, remote_wallet].map(|purse| market.share_reference(purse, bob).unwrap());
    market.cluster().stop_shard(shard);
    market.start_call(wallet, "transfer", &(remote_wallet, 10));
    market.start_call(shop_facet, "deposit", &(remote_wallet, 1));
    market.start_call(wallet, "transfer", &(shop_facet, 1));
    market.start_call(shop_facet, "get_balance", &NoArguments);
    market.advance_time(Duration::from_secs(1));
    market.assert_balance(shop, 10);
    Ok(())
}

#[test]
fn waiting_calls_keep_their_order_through_an_upgrade() -> Result {
    let mut market = Market::default();
    let (ledger, administration) = (market.open_partitioned_ledger(4, None), market.administration());
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payer] = [3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let restricted_payer = market.attenuate(payer, Some(&["deposit"]), None)?;
    let vat = crate::partitions::list_partitions(&mut market)[3].0;
    market.cluster().stop_shard(shard);
    let deposit = market.start_call(purse, "deposit", &(payer, 5));
    let offer = market.make_offer(purse, TEST_AGENT, payer, create_terms(12, 1));
    let transfer = market.start_call(purse, "transfer", &(restricted_payer, 2, "rent", "key"));
    let balance = market.start_call(purse, "get_balance", &NoArguments);
    market.advance_time(Duration::from_secs(1));
    let code = std::collections::BTreeMap::from([("code", kenvat_interface::ByteString(LEDGER.into()))]);
    market.call::<()>(administration, "upgrade_system_contract", &(vat, code))?;
    market.cluster().start_shard(shard);
    [deposit, transfer].into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
    assert_eq!(market.wait_for_reply(balance), Ok(1));
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(12, "expired"));
    Ok(())
}

#[test]
fn receipts_follow_the_fees_of_their_settlement() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [source, fee_purse, remote_payee] =
        [0, partition, 3].map(|partition| open_purse(&mut market, ledger, 20, partition));
    let offers = [source, remote_payee].map(|payee| market.open_offer(source, payee, create_terms(10, 8)));
    let allocations =
        offers.each_ref().map(|offer| Allocation { offer_id: offer.view.id, payout: 8.into(), change: None });
    market.cluster().stop_shard(shard);
    market.call::<()>(
        offers[0].escrow,
        "settle",
        &(allocations, [Fee { destination: fee_purse, amount: 4.into() }]),
    )?;
    market.advance_time(Duration::from_secs(1));
    [(source, 8), (remote_payee, 28)]
        .into_iter()
        .for_each(|(purse, unit_count)| market.assert_balance(purse, unit_count));
    assert!(
        offers.iter().all(|offer| market.poll_reply::<Receipt>(offer.made.call).is_none()),
        "the fee is in transit"
    );
    market.cluster().start_shard(shard);
    upgrade_system_contract(&mut market, ledger.mint, LEDGER)?;
    for offer in offers {
        assert_eq!(market.wait_for_receipt(offer.made)?, create_payout_receipt(8));
    }
    market.assert_balance(fee_purse, 24);
    Ok(())
}

#[test]
fn results_of_an_abandoned_audit_do_not_count_for_the_next() -> Result {
    for seed in 0..40 {
        let mut market = Market::new(HarnessOptions { seed, ..HarnessOptions::default() });
        let (ledger, administration) = (market.open_partitioned_ledger(4, None), market.administration());
        (0..4).for_each(|partition| _ = open_purse(&mut market, ledger, 100, partition));
        let vat = market.get_vat_id(ledger.mint).0;
        market.cluster().set_faults(Faults { crash_probability: 0.0, ..Faults::FREQUENT });
        let mut calls = Vec::new();
        for step in 0..60 {
            if step == seed {
                market.start_call(administration, "reset_partitions", &(vat,));
            }
            calls.push(market.start_call(ledger.public_facet, "audit", &NoArguments));
            market.advance_time(Duration::from_millis(1));
        }
        for call in calls {
            let report = market.wait_for_reply::<Audit>(call)?.report;
            assert!(report.is_none_or(|report| report.is_balanced), "seed {seed}: {report:?}");
        }
        market.audit_ledger(ledger);
    }
    Ok(())
}

#[test]
fn waiting_repeat_gets_its_outcome_although_its_destination_is_revoked() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, shop, payee] = [0, 0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let arguments = (shop, 5, NO_MEMO, "order");
    market.call::<()>(purse, "transfer", &arguments)?;
    market.cluster().stop_shard(shard);
    market.start_call(purse, "transfer", &(payee, 5));
    let repeat = market.start_call(purse, "transfer", &arguments);
    market.advance_time(Duration::from_secs(1));
    market.call::<Handle>(home, "revoke_purse", &(shop,))?;
    market.wait_for_reply(repeat)
}
