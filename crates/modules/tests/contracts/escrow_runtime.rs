//! What follows from the escrow's being part of the runtime: its batches, and the refunds that need no agent.

use std::time::Duration;

use kenvat_harness::{HarnessOptions, SpawnOptions};
use kenvat_interface::{CloseReason, Handle, NoArguments, OfferFilter, OfferInfo, Page, Result, Status};
use kenvat_modules::SWAP_AGENT;

use crate::market::{
    MadeOffer, Market, TEST_AGENT, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms,
};

/// An agent whose every turn after the first traps.
const TRAPPING_AGENT: &str = r#"(module
    (memory (export "memory") 2)
    (func (export "kenvat_turn") (param i32)
        (if (i32.load (i32.const 65536)) (then unreachable))
        (i32.store (i32.const 65536) (i32.const 1))))"#;

fn get_turn_count(market: &mut Market, reference: Handle) -> u64 {
    let shard = market.get_vat_id(reference).shard();
    market.cluster().get_statuses().find(|status| status.shard == shard).unwrap().metrics["turns_total"]
}

/// Returns a purse and a swap agent on different shards, neither of which is the home's.
fn open_remote_market(market: &mut Market) -> Result<(Handle, Handle)> {
    let (home, home_shard) = (market.home, market.get_vat_id(market.home).shard());
    let purses = [(); 2].map(|()| market.open_ledger(UNITS).treasury);
    let purse = purses.into_iter().find(|&purse| market.get_vat_id(purse).shard() != home_shard).unwrap();
    let used_shards = [home_shard, market.get_vat_id(purse).shard()];
    let shard = market.cluster().shard_ids().find(|shard| !used_shards.contains(shard));
    Ok((
        purse,
        market
            .spawn_with_options(home, SWAP_AGENT, &NoArguments, SpawnOptions { shard, ..SpawnOptions::default() })?
            .root,
    ))
}

fn get_refund_reason(market: &mut Market, offer: MadeOffer) -> String {
    let start_us = market.get_time_us();
    let reason = market.wait_for_receipt(offer).unwrap().reason.unwrap();
    assert!(market.get_time_us() - start_us < 1_000_000, "the refund waited for the deadline");
    reason
}

#[test]
fn offer_and_decision_need_one_commit_which_the_payouts_await() -> Result {
    let mut market = Market::default();
    let (purse, agent) = open_remote_market(&mut market)?;
    let (shard, turn_count) = (market.get_vat_id(agent).shard(), get_turn_count(&mut market, agent));
    market.cluster().set_commits_paused(shard, true);
    let offers = [(); 2].map(|()| market.make_offer(purse, agent, purse, create_terms(5, 5).with_data(&1)));
    market.advance_time(Duration::from_millis(100));
    assert_eq!(get_turn_count(&mut market, agent), turn_count + 2, "the agent has seen both offers");
    assert_eq!(market.cluster().sum_metric("open_offers"), 0, "the escrow has applied its decision");
    market.assert_balance(purse, 990);

    market.cluster().crash_shard(shard);
    market.cluster().set_commits_paused(shard, false);
    offers.into_iter().for_each(|offer| assert_eq!(market.wait_for_receipt(offer), Ok(create_payout_receipt(5))));
    market.assert_balance(purse, 1000);
    Ok(())
}

#[test]
fn deletion_of_an_agent_refunds_its_binding_offers() -> Result {
    let mut options = HarnessOptions::default();
    options.kernel.max_resident_offer_count = 50;
    let mut market = Market::new(options);
    let (purse, agents) = (market.open_ledger(UNITS).treasury, [(); 4].map(|()| market.spawn_example(SWAP_AGENT)));
    let (deleted_agent, other_agent) = (agents[0], agents[3]);
    assert_eq!(market.get_vat_id(deleted_agent.root).shard(), market.get_vat_id(other_agent.root).shard());
    let mut make_offers = |agent| {
        Vec::from_iter(
            (0..200)
                .map(|id| market.make_offer(purse, agent, purse, create_terms(1, 1).with_data(&id).forbid_cancel())),
        )
    };
    let (offers, other_offers) = (make_offers(deleted_agent.root), make_offers(other_agent.root));
    market.run_until_idle();
    market.query::<()>(deleted_agent.control, "delete");
    market.crash_all_shards();
    offers.into_iter().for_each(|offer| assert!(get_refund_reason(&mut market, offer).ends_with("was deleted")));
    let late_offer = market.make_offer(purse, deleted_agent.root, purse, create_terms(1, 1).forbid_cancel());
    assert!(get_refund_reason(&mut market, late_offer).contains("is deleted"));
    market.assert_balance(purse, 800);
    assert_eq!(market.wait_for_receipt(other_offers[0])?, create_refund_receipt(1, "expired"));
    Ok(())
}

#[test]
fn end_of_a_session_refunds_the_offers_to_its_objects() -> Result {
    let mut market = Market::default();
    let (home, purse, bob) = (market.home, market.open_ledger(UNITS).treasury, market.create_account("bob"));
    let path: String = market.call(bob, "publish", &("agent", TEST_AGENT))?;
    let agent = market.call(home, "lookup", &(path,))?;
    let offer = market.make_offer(purse, agent, purse, create_terms(1, 1).forbid_cancel());
    market.wait_for_message(bob);
    market.close_session(bob);
    assert!(get_refund_reason(&mut market, offer).ends_with("was deleted"));
    Ok(())
}

#[test]
fn trap_in_handle_offer_refunds_with_its_cause() {
    let mut market = Market::default();
    let (purse, agent) =
        (market.open_ledger(UNITS).treasury, market.spawn_example(&wat::parse_str(TRAPPING_AGENT).unwrap()));
    let offer = market.make_offer(purse, agent.root, purse, create_terms(1, 1).forbid_cancel());
    assert_eq!(
        get_refund_reason(&mut market, offer),
        "declined: the agent's handle_offer failed: contract trapped: unreachable instruction executed"
    );
    market.assert_balance(purse, 1000);
}

#[test]
fn operator_filters_and_refunds_offers() -> Result {
    let mut market = Market::default();
    let [purse, other_purse] = [(); 2].map(|()| market.open_ledger(UNITS).treasury);
    let offer = market.open_offer(purse, purse, create_terms(10, 1).forbid_cancel());
    let other_offer = market.open_offer(other_purse, other_purse, create_terms(10, 1));
    let inspection = market.get_escrow_inspection(offer.escrow);
    let mut list_ids = |filter: OfferFilter| {
        let page: Page<OfferInfo> = market.call(inspection, "list_offers", &((), filter)).unwrap();
        Vec::from_iter(page.entries.iter().filter_map(|info| info.id))
    };
    assert_eq!(
        list_ids(OfferFilter { ledger: Some(other_offer.view.give_ledger), ..OfferFilter::default() }),
        [other_offer.view.id]
    );
    assert_eq!(
        [offer.view.account, 1].map(|account| list_ids(OfferFilter {
            account: Some(account),
            ..OfferFilter::default()
        })
        .len()),
        [2, 0]
    );

    for expected_result in [true, false] {
        assert_eq!(market.call(inspection, "refund_offer", &(offer.view.id,)), Ok(expected_result));
    }
    assert_eq!(
        market.wait_for_receipt(offer.made)?,
        create_refund_receipt(10, "declined: the operator refunded the offer")
    );
    assert_eq!(market.wait_for_message(purse).arguments.decode(), Ok((offer.view.id, CloseReason::Cancelled, ())));
    assert_error(
        market.call::<bool>(offer.escrow, "refund_offer", &(other_offer.view.id,)),
        Status::UnknownMethod,
        "swap",
    );
    Ok(())
}

#[test]
fn offer_tells_that_its_agent_is_suspended() -> Result {
    let mut market = Market::default();
    let (purse, agent) = (market.open_ledger(UNITS).treasury, market.spawn_example(SWAP_AGENT).root);
    let (administration, agent_vat) = (market.administration(), market.get_vat_id(agent).0);
    let offer = market.make_offer(purse, agent, purse, create_terms(1, 1).with_data(&1));
    for (method, is_suspended) in [("suspend_vat", true), ("resume_vat", false)] {
        market.call::<()>(administration, method, &(agent_vat,))?;
        let info: OfferInfo = market.call(purse, "inspect_offer", &(offer.key,))?;
        assert_eq!(info.is_agent_suspended, Some(is_suspended));
    }
    Ok(())
}

#[test]
fn filter_selects_a_ledger_by_any_of_its_partitions() -> Result {
    let mut market = Market::default();
    let purse = market.open_partitioned_ledger(3, None).treasury;
    let offer = market.open_offer(purse, purse, create_terms(10, 1));
    let inspection = market.get_escrow_inspection(offer.escrow);
    for partition in crate::partitions::list_partitions(&mut market) {
        let filter = OfferFilter { ledger: Some(partition.0), ..OfferFilter::default() };
        assert_eq!(market.call::<Page<OfferInfo>>(inspection, "list_offers", &((), filter))?.entries.len(), 1);
    }
    Ok(())
}
