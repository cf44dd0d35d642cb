//! The receipt, the listings and the journal agree about each offer.

use std::time::Duration;

use kenvat_harness::HarnessOptions;
use kenvat_interface::{
    Amount, Data, EntryKind, Handle, HoldInfo, LedgerOptions, NoArguments, OfferInfo, OfferState, OfferView, Outcome,
    OutcomeSearch, Placement, Receipt, Result, SettledOffer, Status, SubmittedOffer, Terms,
};
use kenvat_protocol::ShardId;
use kenvat_protocol::tables::DIVERTED_OFFERS;

use super::{create_fill, open_spread_purse, read_settlements, settle_fills};
use crate::approval_charges::UsageReport;
use crate::history::read_statement;
use crate::market::{ITEMS, Ledger, MadeOffer, Market, OpenOffer, TEST_AGENT, UNITS, assert_error, create_terms};
use crate::policy::answer_request;

/// Returns a ledger on the shard of the test's session, and the index of a shard that only purses use.
fn open_local_ledger(market: &mut Market) -> (Ledger, u64) {
    let own_shard = market.get_vat_id(market.home).shard();
    let other_shard = market.cluster().shard_ids().skip(1).find(|&shard| shard != own_shard).unwrap();
    loop {
        let ledger = market.open_ledger(UNITS);
        if market.get_vat_id(ledger.mint).shard() == own_shard {
            return (ledger, u64::from(other_shard.0) - 1);
        }
    }
}

#[test]
fn offer_has_ended_for_every_query_once_it_has_its_receipt() -> Result {
    let mut market = Market::default();
    let (ledger, shard_index) = open_local_ledger(&mut market);
    market.call::<()>(ledger.mint, "enable_journal", &(100,))?;
    let (source, payee) = (market.open_purse(ledger, 10), open_spread_purse(&mut market, ledger, 0, shard_index));
    let offer = market.open_offer(source, ledger.treasury, create_terms(10, 10));
    let other_offer = market.open_offer(ledger.treasury, payee, create_terms(10, 10));
    let shard = ShardId(shard_index as u32 + 1);
    market.cluster().stop_shard(shard);
    market.call::<()>(offer.escrow, "swap", &(offer.view.id, other_offer.view.id))?;
    market.advance_time(Duration::from_secs(10));
    if market.poll_reply::<Receipt>(offer.made.call).is_none() {
        market.cluster().start_shard(shard);
        market.wait_for_receipt(offer.made)?;
    }
    let search: OutcomeSearch = market.call(source, "find_outcome", &(offer.made.key,))?;
    assert_eq!((search.is_open, search.outcome), (false, Some(Outcome::Paid)));
    assert_eq!(market.call::<Option<OfferInfo>>(source, "inspect_offer", &(offer.made.key,))?, None);
    assert_eq!(market.list_entries::<HoldInfo>(source, "list_holds"), []);
    market.call(source, "close", &NoArguments)
}

/// Opens an offer of 40 for 40, and fills 10 of it `fill_count` times.
fn fill_offer(market: &mut Market, ledger: Ledger, [source, destination]: [Handle; 2], fill_count: u64) -> OpenOffer {
    let offer = market.open_offer(source, destination, create_terms(40, 40).with_min_fill(1));
    for _ in 0..fill_count {
        let buyer = market.open_offer(ledger.treasury, ledger.treasury, create_terms(10, 10));
        settle_fills(market, offer.escrow, &[create_fill(&offer, 10, 10), create_fill(&buyer, 10, 10)], &[]).unwrap();
    }
    offer
}

#[test]
fn entries_of_a_cancelled_remainder_have_the_settlement_of_the_receipt() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    market.call::<()>(ledger.mint, "enable_journal", &(100,))?;
    let source = market.open_purse(ledger, 40);
    let offer = fill_offer(&mut market, ledger, [source, ledger.treasury], 2);
    market.cancel_offer(offer.made)?;
    let receipt: Receipt = market.wait_for_reply(offer.made.call)?;
    let (entries, _) = read_statement(&mut market, source);
    let last_entries = Vec::from_iter(entries[entries.len() - 2..].iter().map(|entry| (entry.kind, entry.settlement)));
    assert!(receipt.settlement.is_some());
    assert_eq!(last_entries, [(EntryKind::Release, receipt.settlement), (EntryKind::Change, receipt.settlement)]);
    Ok(())
}

#[test]
fn diverted_fills_of_one_offer_share_the_purse_of_its_receipt() -> Result {
    for shard_index in 0..3 {
        let mut market = Market::default();
        let ledger = market.open_ledger(UNITS);
        let destination = open_spread_purse(&mut market, ledger, 0, shard_index);
        market.query::<()>(destination, "close");
        let offers =
            [3, 2].map(|count| (fill_offer(&mut market, ledger, [ledger.treasury, destination], count), count));
        for (offer, fill_count) in offers {
            market.cancel_offer(offer.made)?;
            let purse = market.wait_for_receipt(offer.made)?.purse.unwrap();
            market.assert_balance(purse, 10 * fill_count);
        }
        market.run_until_idle();
        for shard in market.cluster().shard_ids() {
            let mut keys = market.cluster().get_state(shard).values.keys();
            assert!(keys.all(|key| key.table != DIVERTED_OFFERS), "shard {shard} keeps a record of an ended offer");
        }
    }
    Ok(())
}

#[test]
fn audit_counts_no_spending_facet() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let purse = market.open_purse(ledger, 1);
    market.call::<Handle>(purse, "create_spending_facet", &(1,))?;
    assert_eq!(market.audit_ledger(ledger).purse_count, 2);
    Ok(())
}

#[test]
fn postponed_offer_keeps_the_timeout_from_its_arrival() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 4, ..HarnessOptions::default() });
    let (ledger, shard_index) = open_local_ledger(&mut market);
    let (destination, shard) =
        (open_spread_purse(&mut market, ledger, 0, shard_index), ShardId(shard_index as u32 + 1));
    market.cluster().stop_shard(shard);
    let terms = create_terms(1, 1).with_timeout(Duration::from_secs(20));
    let offers =
        [destination, ledger.treasury].map(|to| market.make_offer(ledger.treasury, TEST_AGENT, to, terms.clone()));
    market.advance_time(Duration::from_secs(11));
    market.cluster().start_shard(shard);
    let [left, right] = offers.map(|offer| market.receive_offer(offer));
    market.advance_time(Duration::from_secs(15));
    let result = market.call::<()>(left.escrow, "swap", &(left.view.id, right.view.id));
    assert_error(result, Status::InvalidArgument, "has ended");
    for offer in offers {
        assert_eq!(market.wait_for_receipt(offer)?.reason.as_deref(), Some("expired"));
    }
    Ok(())
}

#[test]
fn refused_journal_has_no_effect() -> Result {
    for excessive_shard in [None, Some(ShardId(1)), Some(ShardId(2)), Some(ShardId(3))] {
        let mut market = Market::default();
        market.set_quota("alice", "max_shard_ledger_bytes", 1 << 20);
        // Either one shard already has a large journal, or each has room for three of its four.
        while let Some(shard) = excessive_shard {
            let home = market.home;
            let mint = market.create_ledger(home, &LedgerOptions::<Handle>::new("other", UNITS));
            if let Some(mint) = mint.ok().filter(|&mint| market.get_vat_id(mint).shard() == shard) {
                market.call::<()>(mint, "enable_journal", &(1500,))?;
                break;
            }
        }
        let ledger = market.open_partitioned_ledger(12, None);
        let result =
            market.call::<()>(ledger.mint, "enable_journal", &(if excessive_shard.is_some() { 300 } else { 600 },));
        assert_error(result, Status::QuotaExceeded, "max_shard_ledger_bytes");
        assert_error(
            market.call::<Data>(ledger.treasury, "get_statement", &NoArguments),
            Status::Forbidden,
            "no journal",
        );
        market.call::<()>(ledger.mint, "enable_journal", &(10,))?;
        for partition in 0..12 {
            let purse = market.call(ledger.treasury, "withdraw", &(1, partition))?;
            assert_eq!(read_statement(&mut market, purse).0.len(), 1);
        }
    }
    Ok(())
}

/// The account `bob` buys items from the test's main account, which is also the agent.
struct ItemMarket {
    market: Market,
    stock: Handle,
    /// These three are in the session of `bob`.
    shared_stock: Handle,
    purse: Handle,
    agent: Handle,
}

impl ItemMarket {
    fn open() -> Result<Self> {
        let mut market = Market::default();
        let (home, stock, bob) = (market.home, market.open_ledger(ITEMS).treasury, market.create_account("bob"));
        let path: String = market.call(home, "publish", &("agent", TEST_AGENT, true))?;
        let (shared_stock, agent) = (market.share_reference(stock, bob)?, market.call(bob, "lookup", &(path,))?);
        let purse = market.call(shared_stock, "withdraw", &(Amount::from_items([]), Placement::<Handle>::Spread(0)))?;
        market.set_quota("bob", "max_shard_ledger_bytes", 1 << 20);
        Ok(Self { market, stock, shared_stock, purse, agent })
    }

    fn submit_bid(&mut self, index: u64, want: Amount) -> Result<OpenOffer> {
        let (terms, purse) =
            (create_terms(Amount::from_items([]), want).with_timeout(Duration::from_secs(9000)), self.purse);
        let call = self.market.start_call(purse, "submit_offer", &(index.to_string(), self.agent, purse, terms));
        let key = self.market.wait_for_reply::<SubmittedOffer>(call)?.offer_key;
        let (escrow, view, _): (_, OfferView, Data) = self.market.wait_for_message(self.stock).arguments.decode()?;
        Ok(OpenOffer { made: MadeOffer { purse, key, call }, escrow, view })
    }

    fn pay_bid(&mut self, bid: &OpenOffer, items: Amount) -> Result {
        let ask = self.market.open_offer(self.stock, self.stock, create_terms(items, Amount::from_items([])));
        let result = self.market.call(bid.escrow, "swap", &(bid.view.id, ask.view.id));
        self.market.call::<()>(bid.escrow, "reject", &(ask.view.id, ""))?;
        self.market.wait_for_receipt(ask.made).and(result)
    }
}

fn create_items(index: u64) -> Amount {
    Amount::from_items((0..4096).map(|offset| (1 << 40) + index * 4096 + offset))
}

#[test]
fn stored_receipts_keep_unrequested_items_and_leave_the_quota_of_their_account() -> Result {
    let mut items = ItemMarket::open()?;
    let bids = (0..260).map(|index| items.submit_bid(index, Amount::from_items([]))).collect::<Result<Vec<_>>>()?;
    for (index, bid) in (0..).zip(&bids) {
        items.pay_bid(bid, create_items(index))?;
        let receipt: Receipt = items.market.call(items.purse, "wait_for_receipt", &(index.to_string(),))?;
        assert!(receipt.amount == create_items(index) && receipt.reason.is_none(), "receipt {index} lacks its items");
    }
    items.submit_bid(260, Amount::from_items([])).map(drop)
}

#[test]
fn agent_pays_keyed_offers_a_bounded_number_of_unrequested_items() -> Result {
    let mut items = ItemMarket::open()?;
    items.market.set_quota("alice", "max_shard_ledger_bytes", 1 << 20);
    let mut index = 0;
    let (bid, result) = loop {
        let bid = items.submit_bid(index, Amount::from_items([]))?;
        let result = items.pay_bid(&bid, create_items(index));
        if result.is_err() || index == 250 {
            break (bid, result);
        }
        items.market.call::<Receipt>(items.purse, "wait_for_receipt", &(index.to_string(),))?;
        items.market.transfer(items.purse, items.shared_stock, create_items(index))?;
        index += 1;
    };
    assert_error(result, Status::QuotaExceeded, "items that they do not want");
    items.market.crash_all_shards();
    assert_error(items.pay_bid(&bid, create_items(index)), Status::QuotaExceeded, "items that they do not want");
    let exact_bid = items.submit_bid(1000, create_items(index))?;
    items.pay_bid(&exact_bid, create_items(index))
}

#[test]
fn keyed_offer_reserves_the_space_of_the_items_that_it_wants() -> Result {
    let mut items = ItemMarket::open()?;
    let error = (0..30).find_map(|index| items.submit_bid(index, create_items(index)).err());
    assert_error(error.map_or(Ok(()), Err), Status::QuotaExceeded, "max_shard_ledger_bytes");
    Ok(())
}

#[test]
fn operator_lists_and_refunds_an_offer_that_waits_for_the_shard_of_its_destination() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 4, ..HarnessOptions::default() });
    let (ledger, shard_index) = open_local_ledger(&mut market);
    let (destination, home) = (open_spread_purse(&mut market, ledger, 0, shard_index), market.home);
    let inspection = market.get_escrow_inspection(home);
    market.cluster().stop_shard(ShardId(shard_index as u32 + 1));
    let terms = Terms { is_cancellable: Some(false), ..create_terms(5, 1) };
    let offer = market.make_offer(ledger.treasury, TEST_AGENT, destination, terms);
    market.advance_time(Duration::from_secs(1));

    let infos: Vec<OfferInfo> = market.list_entries(inspection, "list_offers");
    let [info] = &infos[..] else { panic!("the operator lists {infos:?}") };
    assert_eq!((info.state, info.offer_key, info.give.count()), (OfferState::AwaitingPolicy, offer.key, 5));
    assert!(market.call::<Option<OfferInfo>>(inspection, "inspect_offer", &(info.id,))?.is_some());
    assert_eq!(market.call(inspection, "refund_offer", &(info.id,)), Ok(true));
    assert_eq!(market.wait_for_receipt(offer)?.outcome, Outcome::Refunded);
    assert_eq!(market.list_entries::<OfferInfo>(inspection, "list_offers"), []);
    Ok(())
}

#[test]
fn usage_has_the_fuel_of_steps_on_other_shards_and_after_verdicts() -> Result {
    let mut market = Market::default();
    let (home, policy) = (market.home, market.spawn_fixture().root);
    let ledgers = [market.open_ledger(UNITS), market.open_ledger_with_policy(UNITS, Some(policy))];
    let bob = market.create_account("bob");
    let purses = [0, 1, 2].map(|index| open_spread_purse(&mut market, ledgers[0], 10, index));
    let purses = purses.map(|purse| market.share_reference(purse, bob).unwrap());
    let governed_purse = market.share_reference(ledgers[1].treasury, bob)?;
    let measure_fuel = |market: &mut Market| {
        market.run_until_idle();
        let sum_usage = |market: &mut Market, home| market.query::<UsageReport>(home, "get_usage").usage["fuel_used"];
        (sum_usage(market, bob), sum_usage(market, home), market.cluster().sum_metric("ledger_fuel_total"))
    };
    let before = measure_fuel(&mut market);
    (0..3).try_for_each(|index| market.transfer(purses[index], purses[(index + 1) % 3], 1))?;
    let after = measure_fuel(&mut market);
    assert_eq!((after.0 - before.0, after.1), (after.2 - before.2, before.1));

    let call = market.start_call(governed_purse, "transfer", &(governed_purse, 1));
    let before = measure_fuel(&mut market);
    answer_request(&mut market, policy, 0, None);
    market.wait_for_reply::<()>(call)?;
    assert!(measure_fuel(&mut market).0 > before.0);
    Ok(())
}

/// See `journal/bugs/feed-names-unpaid-purse.md`.
#[test]
#[should_panic(expected = "the entry looks as if the closed purse was paid")]
fn known_issue_feed_marks_a_diverted_payout() {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let destinations = [(); 2].map(|()| market.open_purse(ledger, 0));
    let closed_id: u64 = market.query(destinations[0], "get_id");
    let offers = destinations.map(|purse| market.open_offer(ledger.treasury, purse, create_terms(1, 1)));
    market.query::<()>(destinations[0], "close");
    market.call::<()>(offers[0].escrow, "swap", &(offers[0].view.id, offers[1].view.id)).unwrap();
    assert!(market.wait_for_receipt(offers[0].made).unwrap().purse.is_some());
    let [diverted, ordinary] = read_settlements(&mut market).remove(0).offers.try_into().unwrap();
    let is_marked = diverted != SettledOffer { offer_key: diverted.offer_key, destination: closed_id, ..ordinary };
    assert!(is_marked, "the entry looks as if the closed purse was paid");
}

#[test]
fn stored_receipt_has_its_new_purse_only_for_a_reference_that_permits_withdraw() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let (source, destination) = (open_spread_purse(&mut market, ledger, 5, 0), market.open_purse(ledger, 0));
    let reader = market.attenuate(source, Some(&["wait_for_receipt", "submit_offer"]), None)?;
    let arguments = ("order", TEST_AGENT, destination, create_terms(5, 5));
    let call = market.start_call(source, "submit_offer", &arguments);
    let offer = market.receive_offer(MadeOffer { purse: source, key: 0, call });
    market.query::<()>(destination, "close");
    let waiter = market.start_call(reader, "wait_for_receipt", &("order",));
    market.advance_time(Duration::from_secs(1));
    market.crash_all_shards();
    settle_fills(&mut market, offer.escrow, &[create_fill(&offer, 5, 5)], &[])?;

    let receipts: [Receipt; 3] = [
        market.wait_for_reply(waiter)?,
        market.call(reader, "wait_for_receipt", &("order",))?,
        market.call::<SubmittedOffer>(reader, "submit_offer", &arguments)?.receipt.unwrap(),
    ];
    for receipt in receipts {
        assert_eq!((receipt.outcome, receipt.purse), (Outcome::Paid, None));
        assert!(receipt.reason.is_some_and(|reason| reason.contains("recover_purses")));
    }
    let receipt: Receipt = market.call(source, "wait_for_receipt", &("order",))?;
    market.assert_balance(receipt.purse.unwrap(), 5);
    Ok(())
}
