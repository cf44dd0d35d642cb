use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_harness::HarnessOptions;
use kenvat_interface::{AccountPurse, Data, Handle, OfferFilter, OfferInfo, Page, Result, Status};

use super::closure::delete_account;
use super::{create_faulty_market, list_items};
use crate::market::{ITEMS, Market, UNITS, assert_error, create_terms};

#[test]
fn home_lists_its_purses_in_all_ledgers_and_shards() -> Result {
    let mut market = create_faulty_market(1);
    let (credits, tickets, home) = (market.open_ledger(UNITS), market.open_ledger(ITEMS), market.home);
    let bob = market.create_account("bob");
    assert_eq!(list_items::<AccountPurse>(&mut market, bob, "list_purses"), []);
    let [treasury, public_facet] =
        [credits.treasury, tickets.public_facet].map(|reference| market.share_reference(reference, bob).unwrap());
    // One shard has more than a page.
    let calls = Vec::from_iter((0..400).map(|index| {
        market.start_call(treasury, "withdraw", &(2, BTreeMap::from([("spread", u64::from(index < 300))])))
    }));
    let purses = calls.into_iter().map(|call| market.wait_for_reply(call)).collect::<Result<Vec<Handle>>>()?;
    market.call::<Handle>(public_facet, "create_purse", &(BTreeMap::from([("spread", 2)]),))?;
    market.call::<Handle>(purses[0], "create_spending_facet", &(1,))?;

    let entries: Vec<AccountPurse> = list_items(&mut market, bob, "list_purses");
    assert_eq!(BTreeSet::from_iter(entries.iter().map(|entry| (entry.ledger, entry.purse))).len(), 401);
    let count_entries =
        |ledger, balance| entries.iter().filter(|entry| (entry.ledger, entry.balance) == (ledger, balance)).count();
    let [credit_id, ticket_id] = [credits, tickets].map(|ledger| market.get_vat_id(ledger.mint).0);
    assert_eq!((entries.len(), count_entries(credit_id, Some(2)), count_entries(ticket_id, None)), (401, 400, 1));
    assert_eq!(list_items::<AccountPurse>(&mut market, home, "list_purses").len(), 2);
    for cursor in ["x", "", "630000"] {
        assert_error(
            market.call::<Data>(bob, "list_purses", &(cursor,)),
            Status::InvalidArgument,
            "is not the `next` value",
        );
    }
    Ok(())
}

#[test]
fn home_lists_its_resident_and_archived_offers_at_all_agents() -> Result {
    let mut options = HarnessOptions::default();
    options.kernel.max_resident_offer_count = 100;
    let mut market = Market::new(options);
    let (ledger, home, bob) = (market.open_ledger(UNITS), market.home, market.create_account("bob"));
    let agents = [(); 3].map(|()| market.spawn_fixture().root);
    let [purse, bob_agent] =
        [ledger.treasury, agents[0]].map(|reference| market.share_reference(reference, bob).unwrap());
    let bob_offer = market.make_offer(purse, bob_agent, purse, create_terms(7, 1));
    let offers = Vec::from_iter((0..500).map(|index| {
        market.make_offer(ledger.treasury, agents[index.min(302) % 3], ledger.treasury, create_terms(1, 1))
    }));
    market.cancel_offer(offers[0])?;
    market.run_until_idle();
    market.crash_all_shards();

    let mut keys =
        Vec::from_iter(list_items::<OfferInfo>(&mut market, home, "list_offers").iter().map(|info| info.offer_key));
    keys.sort_unstable();
    assert_eq!(keys, Vec::from_iter(offers[1..].iter().map(|offer| offer.key)));
    let infos: Vec<OfferInfo> = list_items(&mut market, bob, "list_offers");
    // Only the ledger knows `is_cancellable`.
    let info: OfferInfo = market.call(purse, "inspect_offer", &(bob_offer.key,))?;
    assert_eq!(info.is_cancellable, Some(true));
    assert_eq!(infos, [OfferInfo { is_cancellable: None, ..info }]);
    Ok(())
}

#[test]
fn heir_lists_the_offers_of_deleted_accounts() -> Result {
    let mut market = Market::default();
    let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_fixture().root);
    let homes = ["bob", "carol", "estate"].map(|name| market.create_account(name));
    let keys = homes.map(|home| {
        let [treasury, agent] = [ledger.treasury, agent].map(|target| market.share_reference(target, home).unwrap());
        let purse = market.call(treasury, "withdraw", &(1,)).unwrap();
        market.make_offer(purse, agent, purse, create_terms(1, 1)).key
    });
    market.advance_time(Duration::from_secs(1));
    delete_account(&mut market, "bob", "carol")?;
    delete_account(&mut market, "carol", "estate")?;
    market.crash_all_shards();

    let infos: Vec<OfferInfo> = list_items(&mut market, homes[2], "list_offers");
    assert_eq!(BTreeSet::from_iter(infos.iter().map(|info| info.offer_key)), keys.into());
    let (inspection, home) = (market.get_escrow_inspection(agent), market.home);
    let filter = OfferFilter {
        account: infos.iter().max_by_key(|info| info.offer_key).unwrap().account,
        ..OfferFilter::default()
    };
    assert_eq!(market.call::<Page<OfferInfo>>(inspection, "list_offers", &((), filter))?.entries.len(), 3);
    assert_eq!(list_items::<OfferInfo>(&mut market, home, "list_offers"), []);
    Ok(())
}
