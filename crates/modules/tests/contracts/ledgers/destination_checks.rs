//! Offers whose destination is on neither the caller's nor the source's shard, which open once that shard has checked it.

use std::time::Duration;

use kenvat_harness::{HarnessOptions, SpawnOptions, Timing};
use kenvat_interface::{
    Allocation, Amount, Data, Fee, Handle, NoArguments, OfferInfo, OfferState, Placement, Receipt, Status, Terms,
};
use kenvat_modules::SWAP_AGENT;
use kenvat_protocol::ShardId;

use crate::market::{
    Ledger, MadeOffer, Market, OFFER_TIMEOUT, TEST_AGENT, UNITS, assert_error, create_payout_receipt,
    create_refund_receipt, create_terms,
};

const SECOND: Duration = Duration::from_secs(1);

/// The session and its escrow, the ledger's home, the source and the destination each have a shard of their own.
struct Layout {
    market: Market,
    ledger: Ledger,
    source: Handle,
    destination: Handle,
    escrow_shard: ShardId,
    source_shard: ShardId,
    destination_shard: ShardId,
}

impl Layout {
    fn new() -> Self {
        let mut market = Market::new(HarnessOptions { shard_count: 5, ..HarnessOptions::default() });
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let used_shards = [home, ledger.mint].map(|reference| market.get_vat_id(reference).shard());
        let shards = Vec::from_iter(market.cluster().shard_ids().skip(1).filter(|shard| !used_shards.contains(shard)));
        let [source, destination] = [(shards[0], 100), (shards[1], 0)].map(|(shard, units)| {
            market
                .call(ledger.treasury, "withdraw", &(units, Placement::<Handle>::Spread(u64::from(shard.0) - 1)))
                .unwrap()
        });
        let (escrow_shard, source_shard, destination_shard) = (used_shards[0], shards[0], shards[1]);
        Self { market, ledger, source, destination, escrow_shard, source_shard, destination_shard }
    }

    fn make_offer(&mut self, destination: Handle, units: u64) -> MadeOffer {
        self.market.make_offer(self.source, TEST_AGENT, destination, create_terms(units, units))
    }

    /// Waits for `offer`, and pays it its own hold.
    fn settle_offer(&mut self, offer: MadeOffer) -> Receipt {
        let open = self.market.receive_offer(offer);
        let allocation = Allocation { offer_id: open.view.id, payout: open.view.give, change: None };
        self.market.call::<()>(open.escrow, "settle", &(vec![allocation], Vec::<Fee>::new())).unwrap();
        self.market.wait_for_receipt(offer).unwrap()
    }

    #[track_caller]
    fn assert_agent_has_no_message(&mut self) {
        self.market.advance_time(SECOND);
        assert!(self.market.poll_message(self.source).is_none());
    }
}

#[test]
fn offers_of_a_purse_open_in_call_order_after_an_outage_of_a_destination_and_a_failover_of_the_escrow() {
    let mut layout = Layout::new();
    layout.market.cluster().stop_shard(layout.destination_shard);
    let offers = [(layout.destination, 1), (layout.source, 2), (layout.destination, 3)]
        .map(|(destination, units)| layout.make_offer(destination, units));
    layout.assert_agent_has_no_message();
    layout.market.cluster().crash_shard(layout.escrow_shard);
    layout.assert_agent_has_no_message();
    layout.market.cluster().start_shard(layout.destination_shard);
    let amounts = offers.map(|offer| layout.market.receive_offer(offer).view.give);
    assert_eq!(amounts, [1, 2, 3].map(Amount::Units));
}

#[test]
fn offer_that_awaits_its_check_can_be_inspected_cancelled_and_expire_during_an_outage() {
    let mut layout = Layout::new();
    let (source, destination) = (layout.source, layout.destination);
    layout.market.cluster().stop_shard(layout.destination_shard);
    let [cancelled, expired] =
        [5, 7].map(|units| layout.market.make_offer(source, TEST_AGENT, destination, create_terms(units, 0)));
    layout.assert_agent_has_no_message();
    let market = &mut layout.market;
    let info: OfferInfo = market.call(source, "inspect_offer", &(cancelled.key,)).unwrap();
    assert_eq!(info.state, OfferState::AwaitingPolicy);
    market.cancel_offer(cancelled).unwrap();
    assert_eq!(market.wait_for_receipt(cancelled), Ok(create_refund_receipt(5, "cancelled")));
    market.advance_time(OFFER_TIMEOUT + 10 * SECOND);
    assert_eq!(market.wait_for_receipt(expired), Ok(create_refund_receipt(7, "expired")));
    market.cluster().start_shard(layout.destination_shard);
    layout.assert_agent_has_no_message();
    layout.market.assert_balance(source, 100);
}

#[test]
fn revocation_diverts_only_later_offers_whichever_message_reaches_the_escrow_first() {
    #[derive(Clone, Copy, Debug)]
    enum Delay {
        Report,
        Add,
        AddAndLostReport,
    }
    for delay in [Delay::Report, Delay::Add, Delay::AddAndLostReport] {
        let mut layout = Layout::new();
        layout.market.cluster().set_timing(Timing { commit_latency: Duration::from_millis(5), ..Timing::LOCAL });
        let (home, old_destination) = (layout.market.home, layout.destination);
        let earlier = layout.market.open_offer(layout.source, old_destination, create_terms(3, 3));
        let destination: Handle = layout.market.call(home, "revoke_purse", &(old_destination,)).unwrap();
        let shard = if matches!(delay, Delay::Report) { layout.destination_shard } else { layout.source_shard };
        layout.market.cluster().set_commits_paused(shard, true);
        let [revoked, valid] =
            [(old_destination, 5), (destination, 7)].map(|(purse, units)| layout.make_offer(purse, units));
        layout.assert_agent_has_no_message();
        if matches!(delay, Delay::AddAndLostReport) {
            layout.market.cluster().crash_shard(layout.escrow_shard);
        }
        layout.market.cluster().set_commits_paused(shard, false);
        let new_purse = layout.settle_offer(revoked).purse.unwrap_or_else(|| panic!("not diverted with {delay:?}"));
        assert_eq!(layout.settle_offer(valid), create_payout_receipt(7));
        let (market, allocation) =
            (&mut layout.market, Allocation { offer_id: earlier.view.id, payout: Amount::Units(3), change: None });
        market.call::<()>(earlier.escrow, "settle", &(vec![allocation], Vec::<Fee>::new())).unwrap();
        assert_eq!(market.wait_for_receipt(earlier.made), Ok(create_payout_receipt(3)));
        market.assert_balance(new_purse, 5);
        market.assert_balance(destination, 10);
        market.audit_ledger(layout.ledger);
    }
}

#[test]
fn revocation_diverts_no_offer_that_has_a_hold_even_if_it_precedes_the_check() {
    for is_revoked_first in [true, false] {
        let mut layout = Layout::new();
        let (ledger, source, destination_shard) = (layout.ledger, layout.source, layout.destination_shard);
        let (home, market) = (layout.market.home, &mut layout.market);
        let (payee, payee_shard) = (0..)
            .map(|index| {
                let payee = market.create_account(&format!("payee-{index}"));
                (payee, market.get_vat_id(payee).shard())
            })
            .find(|(_, shard)| ![layout.escrow_shard, layout.source_shard, destination_shard].contains(shard))
            .unwrap();
        let treasury = market.share_reference(ledger.treasury, payee).unwrap();
        let placement = Placement::<Handle>::Spread(u64::from(destination_shard.0) - 1);
        let payee_purse: Handle = market.call(treasury, "withdraw", &(0, placement)).unwrap();
        let [destination, payee_source] = [(payee_purse, home), (source, payee)]
            .map(|(purse, recipient)| market.share_reference(purse, recipient).unwrap());

        market.cluster().stop_shard(destination_shard);
        let offer = layout.make_offer(destination, 5);
        layout.assert_agent_has_no_message();
        let market = &mut layout.market;
        market.assert_balance(payee_source, 95);
        let revocation = market.start_call(payee, "revoke_purse", &(payee_purse,));
        market.advance_time(SECOND);
        let delayed_shard = if is_revoked_first { layout.escrow_shard } else { payee_shard };
        market.cluster().stop_shard(delayed_shard);
        market.cluster().start_shard(destination_shard);
        market.advance_time(SECOND);
        market.cluster().start_shard(delayed_shard);
        let payee_purse: Handle = market.wait_for_reply(revocation).unwrap();

        assert_eq!(layout.settle_offer(offer), create_payout_receipt(5));
        layout.market.assert_balance(payee_purse, 5);
        layout.market.audit_ledger(ledger);
    }
}

#[test]
fn escrow_declines_an_accounts_offers_beyond_its_limit_of_unopened_ones() {
    const LIMIT: usize = 4_096;
    let mut layout = Layout::new();
    layout.market.set_quota("alice", "max_pending_calls", 32 * LIMIT as u64);
    layout.market.cluster().stop_shard(layout.destination_shard);
    for _ in 0..LIMIT / 512 {
        (0..512).for_each(|_| _ = layout.make_offer(layout.destination, 0));
        layout.assert_agent_has_no_message();
    }
    let offer = layout.make_offer(layout.destination, 1);
    let reason = layout.market.wait_for_receipt(offer).unwrap().reason.unwrap();
    assert!(reason.starts_with("declined: too many of the account"), "{reason}");
    layout.market.cluster().start_shard(layout.destination_shard);
    layout.market.advance_time(5 * SECOND);
    assert_eq!(layout.market.cluster().sum_metric("open_offers"), LIMIT as u64);
}

#[test]
fn read_that_arrives_after_the_payout_of_a_later_offer_does_not_see_it() {
    let Layout { mut market, source, destination, escrow_shard: entry_shard, source_shard, destination_shard, .. } =
        Layout::new();
    let (home, options) = (market.home, SpawnOptions { shard: Some(source_shard), ..SpawnOptions::default() });
    let agent = market.spawn_with_options(home, SWAP_AGENT, &NoArguments, options).unwrap().root;
    let terms = Terms { data: Data::new(&1), ..create_terms(5, 5) };
    market.make_offer(source, agent, destination, terms.clone());
    market.advance_time(SECOND);

    market.cluster().stop_shard(destination_shard);
    let read = market.start_call(destination, "get_balance", &NoArguments);
    let offer = market.make_offer(source, agent, source, terms);
    assert_eq!(market.wait_for_receipt(offer).unwrap(), create_payout_receipt(5));
    market.cluster().stop_shard(entry_shard);
    market.cluster().start_shard(destination_shard);
    market.advance_time(10 * SECOND);
    market.cluster().start_shard(entry_shard);
    assert_error(market.wait_for_reply::<u64>(read), Status::Overloaded, "later offer");
    market.assert_balance(destination, 5);
}
