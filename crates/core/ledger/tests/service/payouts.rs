//! The decisions of an escrow, with holds and destinations on different shards.

use std::collections::BTreeSet;

use kenvat_interface::{Amount, Handle, NoArguments, Outcome, Page, Receipt};
use kenvat_ledger::ids::LedgerObject;
use kenvat_ledger::settlement::{FeeShare, OfferShare, build_settlement};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, Role, ShardId, Status, VatId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{ACCOUNT, CallId, Cluster, ESCROW, REFERENCE, SHARD_COUNT, Shard, get_caller};

/// Two open offers of 10 units, each of which wants the other's ledger.
struct Trade {
    cluster: Cluster,
    mints: [ObjectReference; 2],
    sources: [ObjectReference; 2],
    destinations: [ObjectReference; 2],
    calls: [CallId; 2],
}

impl Trade {
    /// `shards` are those of the sources, and then of the destinations. Only the first offer's payout can have a policy.
    fn new(shards: [u32; 4], has_policy: bool, prepare: impl FnOnce(&mut Cluster, &ObjectReference)) -> Self {
        let mut cluster = Cluster::new();
        let mints = [false, has_policy].map(|has_policy| cluster.create_ledger(has_policy));
        let sources = [0, 1].map(|side| cluster.open_purse(&mints[side], shards[side], 10));
        let destinations = [0, 1].map(|side| cluster.open_purse(&mints[1 - side], shards[2 + side], 0));
        prepare(&mut cluster, &destinations[0]);
        let calls = [0, 1].map(|side| {
            let call = cluster.start_offer(get_caller(2), &sources[side], 1, &destinations[side], 10);
            cluster.run_until_idle();
            (0..cluster.requests.len()).for_each(|_| cluster.answer_request(0, true));
            cluster.run_until_idle();
            call
        });
        Self { cluster, mints, sources, destinations, calls }
    }

    /// Each offer gets `change`, and each of `fee_purses` 1 unit of the second ledger.
    fn send_settlement(&mut self, change: u64, fee_purses: &[ObjectReference]) {
        let (offers, fee) = (self.cluster.offers.clone(), Amount::Units(1));
        let (payouts, change) =
            ([10 - change - fee_purses.len() as u64, 10 - change].map(Amount::Units), Amount::Units(change));
        let shares = [0, 1].map(|side| OfferShare {
            remainder_count: None,
            offer: offers[side].to_decided_offer(),
            payout: &payouts[side],
            change: Some(&change),
            payer_index: None,
        });
        let fees = Vec::from_iter(fee_purses.iter().map(|destination| FeeShare {
            destination,
            amount: &fee,
            account: ACCOUNT,
            is_delegated: false,
        }));
        for (shard, mut apply) in build_settlement(ESCROW.shard(), 1, &shares, &fees) {
            apply.date_fees(&self.cluster.shards[ESCROW.shard().0 as usize - 1].host, shard);
            self.cluster.send_message(ESCROW.shard(), apply.into_message(ESCROW, shard, 0));
        }
    }

    fn settle(&mut self) -> Receipt<Handle> {
        self.send_settlement(0, &[]);
        self.cluster.run_until_idle();
        self.cluster.replies[&self.calls[0]].decode()
    }
}

fn revoke_purse(cluster: &mut Cluster, purse: &ObjectReference) -> ObjectReference {
    let call = cluster.start_revocation(purse);
    cluster.run_until_idle();
    cluster.replies[&call].get_reference()
}

/// Returns a balance as its shard has it now, while no message is delivered.
fn peek_balance(cluster: &mut Cluster, purse: &ObjectReference) -> u64 {
    let shard = kenvat_ledger::ids::locate_object(purse);
    let mut copy = Cluster::new();
    cluster.fail_over(shard.0);
    copy.shards[shard.0 as usize - 1].host.state = cluster.shards[shard.0 as usize - 1].host.state.clone();
    copy.fail_over(shard.0);
    copy.get_balance(purse)
}

#[test]
fn receipt_follows_the_payout_the_change_and_the_fees_under_any_delays() {
    for seed in 0..300 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut trade = Trade::new([(); 4].map(|()| random.random_range(1..=SHARD_COUNT)), false, |_, _| {});
        // The escrow's own shard gets its message in the batch of the decision, which this test's channels do not model.
        let fee_purses = Vec::from_iter(
            (0..seed % 3).map(|_| trade.cluster.open_purse(&trade.mints[1], random.random_range(1..SHARD_COUNT), 0)),
        );
        let change = random.random_range(0..2);
        trade.send_settlement(change, &fee_purses);
        let Trade { mut cluster, sources, destinations, calls, .. } = trade;
        while !cluster.replies.contains_key(&calls[0]) {
            assert!(cluster.run_random_event(random, |_| true), "seed {seed}: the offer has no receipt");
        }
        let payout = 10 - change - fee_purses.len() as u64;
        let receipt: Receipt<Handle> = cluster.replies[&calls[0]].decode();
        assert_eq!(
            (receipt.outcome, receipt.amount.count(), receipt.change.map_or(0, |change| change.count())),
            (Outcome::Paid, payout, change)
        );
        assert_eq!(
            [&destinations[0], &sources[0]].map(|purse| peek_balance(&mut cluster, purse)),
            [payout, change],
            "seed {seed}"
        );
        assert!(
            fee_purses.iter().all(|purse| peek_balance(&mut cluster, purse) == 1),
            "seed {seed}: the receipt precedes a fee"
        );
        cluster.run_until_idle();
        assert_eq!(cluster.get_status(calls[1]), Some(Status::Ok));
        for source in &sources {
            let page: kenvat_interface::Page<kenvat_interface::HoldInfo> =
                cluster.call(source, "list_holds", &NoArguments, &[]).decode();
            assert_eq!(page.entries, [], "seed {seed}");
        }
    }
}

#[test]
fn repeated_decision_pays_no_purse_beside_its_hold_twice() {
    let mut trade = Trade::new([2, 3, 2, 3], false, |_, _| {});
    trade.settle();
    trade.cluster.replies.clear();
    trade.send_settlement(0, &[]);
    trade.cluster.run_until_idle();
    assert_eq!(
        trade.calls.map(|call| trade.cluster.get_status(call)),
        [Some(Status::Abandoned); 2],
        "no second receipt"
    );
    assert_eq!(trade.destinations.each_ref().map(|purse| trade.cluster.get_balance(purse)), [10, 10]);
    assert_eq!(trade.cluster.shards[1].service.orphaned_payout_count(), 2);
}

#[test]
fn revocation_diverts_exactly_the_payouts_of_later_offers() {
    // The destination is on the shard of the caller, of the hold, and on a third one.
    for destination_shard in [2, 1, 3] {
        let mut trade = Trade::new([1, 1, destination_shard, 1], false, |_, _| {});
        let purse = revoke_purse(&mut trade.cluster, &trade.destinations[0]);
        assert_eq!((trade.settle().purse, trade.cluster.get_balance(&purse)), (None, 10));

        let mut purse = None;
        let mut trade = Trade::new([1, 1, destination_shard, 1], false, |cluster, destination| {
            purse = Some(revoke_purse(cluster, destination))
        });
        assert!(trade.settle().purse.is_some());
        let new_purse = trade.cluster.replies[&trade.calls[0]].references[0].clone();
        assert_eq!([&purse.unwrap(), &new_purse].map(|purse| trade.cluster.get_balance(purse)), [0, 10]);
    }
}

#[test]
fn payout_to_a_closed_purse_gives_a_reference_only_after_the_policy_has_approved() {
    for is_approved in [true, false] {
        let close_purse =
            |cluster: &mut Cluster, purse: &_| cluster.call(purse, "close", &NoArguments, &[]).decode::<()>();
        let mut trade = Trade::new([1, 2, 3, 1], true, close_purse);
        trade.send_settlement(0, &[]);
        let Trade { mut cluster, calls, .. } = trade;
        cluster.run_until_idle();
        assert_eq!(calls.map(|call| cluster.get_status(call)), [None, Some(Status::Ok)]);
        cluster.fail_over(3);
        cluster.answer_request(0, is_approved);
        cluster.run_until_idle();
        let reply = cluster.replies[&calls[0]].clone();
        let receipt: Receipt<Handle> = reply.decode();
        assert_eq!((receipt.outcome, receipt.reason.is_none()), (Outcome::Paid, is_approved));
        assert_eq!(reply.references.first().map(|purse| cluster.get_balance(purse)), is_approved.then_some(10));
    }
}

#[test]
fn recovery_lists_the_first_purse_that_a_payout_has_created_on_a_shard() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger(false);
    let source = cluster.open_purse(&mint, 2, 10);
    cluster.account = AccountId(VatId::new(ShardId(1), Role::Account, 2).0);
    let destination = cluster.open_purse(&mint, 3, 0);
    cluster.call(&destination, "close", &NoArguments, &[]).decode::<()>();
    cluster.account = ACCOUNT;
    let call = cluster.start_offer(get_caller(2), &source, 1, &destination, 10);
    cluster.run_until_idle();
    // The registration of shard 3 does not reach the home yet.
    cluster.stopped_shards.insert(1);
    let offer = cluster.offers[0].clone();
    let share = OfferShare {
        offer: offer.to_decided_offer(),
        payout: &offer.give,
        change: None,
        payer_index: None,
        remainder_count: None,
    };
    for (shard, apply) in build_settlement(ESCROW.shard(), 1, &[share], &[]) {
        cluster.send_message(ESCROW.shard(), apply.into_message(ESCROW, shard, 0));
    }
    cluster.run_until_idle();
    let purse = cluster.replies[&call].references[0].clone();
    let facet = LedgerObject::Recovery.to_reference(mint.vat);
    let recovery = cluster.start_call(ACCOUNT.home_vat(), &facet, "recover_purses", &NoArguments, &[]);
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    let reply = &cluster.replies[&recovery];
    assert_eq!(reply.decode::<Page<Handle>>().next, None);
    assert!(reply.references.contains(&purse), "the recovery omits the purse of an earlier receipt");
}

/// Settles the escrow's two offers of 10 units, if both are open.
fn settle_open_offers(cluster: &mut Cluster) {
    if cluster.offers.len() == 2 {
        let (offers, payout) = (std::mem::take(&mut cluster.offers), Amount::Units(10));
        let shares = [0, 1].map(|side| OfferShare {
            remainder_count: None,
            offer: offers[side].to_decided_offer(),
            payout: &payout,
            change: None,
            payer_index: None,
        });
        for (shard, apply) in build_settlement(ESCROW.shard(), 1, &shares, &[]) {
            cluster.send_message(ESCROW.shard(), apply.into_message(ESCROW, shard, 0));
        }
    }
}

#[test]
fn pipelined_calls_see_no_payout_of_a_later_offer() {
    for seed in 0..600 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::new();
        let mints = [(); 2].map(|()| cluster.create_ledger(random.random_ratio(1, 3)));
        let (gold, silver) = (&mints[0], &mints[seed as usize % 2]);
        let [source, destination, payee, other_source, other_destination] = [gold, silver, silver, silver, gold]
            .map(|mint| cluster.open_purse(mint, random.random_range(1..=SHARD_COUNT), 10));
        let facet = cluster.call(&destination, "create_spending_facet", &(100,), &[]).get_reference();
        cluster.start_offer(VatId::new(ShardId(1), Role::Session, 2), &other_source, 1, &other_destination, 10);

        let (caller, payer) =
            (get_caller(random.random_range(1..=SHARD_COUNT)), [&destination, &facet][seed as usize / 2 % 2]);
        cluster.start_call(caller, payer, "transfer", &(REFERENCE, 1), &[&payee]);
        let uncovered_transfer = cluster.start_call(caller, payer, "transfer", &(REFERENCE, 10), &[&payee]);
        let read = cluster.start_call(caller, &destination, "get_balance", &NoArguments, &[]);
        let offer = cluster.start_offer(caller, &source, 1, &destination, 10);
        while cluster.run_random_event(random, |_| true) || {
            cluster.request_reports();
            cluster.run_round()
        } {
            match random.random_range(0..30) {
                0 => cluster.forget_reports(),
                1..4 => cluster.request_reports(),
                _ => {}
            }
            settle_open_offers(&mut cluster);
        }
        assert_eq!(cluster.get_status(uncovered_transfer), Some(Status::InvalidArgument), "seed {seed}");
        assert_eq!(cluster.replies[&read].decode::<u64>(), 9, "seed {seed}");
        assert_eq!(cluster.replies[&offer].decode::<Receipt<Handle>>().outcome, Outcome::Paid, "seed {seed}");
        cluster.assert_nothing_waits();
    }
}

/// Returns three purses of 10 units on shard 1, and a read of the first that waits for its transfer to the stopped shard 3.
fn start_waiting_read() -> (Cluster, [ObjectReference; 3], CallId) {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger(false);
    let (purses, payee) = ([(); 3].map(|()| cluster.open_purse(&mint, 1, 10)), cluster.open_purse(&mint, 3, 0));
    cluster.stopped_shards.insert(3);
    cluster.start_call(get_caller(1), &purses[0], "transfer", &(REFERENCE, 1), &[&payee]);
    let read = cluster.start_call(get_caller(1), &purses[0], "get_balance", &NoArguments, &[]);
    (cluster, purses, read)
}

#[test]
fn offer_behind_a_waiting_call_is_funded_and_opens_after_a_second() {
    let (mut cluster, [destination, source, other_purse], read) = start_waiting_read();
    cluster.start_offer(get_caller(2), &other_purse, 2, &destination, 1);
    cluster.run_until_idle();
    cluster.start_offer(get_caller(1), &other_purse, 1, &other_purse, 1);
    cluster.run_until_idle();
    cluster.start_offer(get_caller(1), &source, 1, &destination, 4);
    let source_read = cluster.start_call(get_caller(1), &source, "get_balance", &NoArguments, &[]);
    cluster.start_call(get_caller(1), &source, "cancel_offer", &(1,), &[]);
    cluster.run_until_idle();
    cluster.request_reports();
    cluster.run_until_idle();
    cluster.fail_over(1);
    cluster.advance_time(999_999);
    assert_eq!((cluster.offers.len(), cluster.cancelled_offer_ids.len()), (1, 1));
    cluster.advance_time(1);
    assert_eq!(cluster.offers.len(), 3);
    assert_eq!((cluster.replies[&source_read].decode::<u64>(), cluster.get_status(read)), (6, None));

    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    assert_eq!((cluster.replies[&read].decode::<u64>(), cluster.offers.len()), (9, 3));
    cluster.assert_nothing_waits();
}

#[test]
fn pipelined_calls_see_no_payout_of_an_open_offer_that_a_later_one_settles() {
    for seed in 0..900 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::new();
        let [gold, silver] = [(); 2].map(|()| cluster.create_ledger(random.random_ratio(1, 3)));
        let [purse, payee, source, destination, other_source] = [&gold, &gold, &gold, &silver, &silver]
            .map(|mint| cluster.open_purse(mint, random.random_range(1..=SHARD_COUNT), 10));
        cluster.start_offer(get_caller(1), &other_source, 1, &purse, 10);
        while cluster.run_random_event(random, |_| true) {}

        // With an outage or a slow policy, the later offer may open first.
        let (caller, is_slow) = (get_caller(random.random_range(1..=SHARD_COUNT)), seed % 3 == 0);
        let calls = [
            cluster.start_call(caller, &purse, "transfer", &(REFERENCE, 1), &[&payee]),
            cluster.start_call(caller, &purse, "transfer", &(REFERENCE, 15), &[&source]),
            cluster.start_call(caller, &purse, "get_balance", &NoArguments, &[]),
        ];
        let offer = cluster.start_offer(caller, &source, 1, &destination, 10);
        if is_slow {
            cluster.stopped_shards.insert(random.random_range(1..=SHARD_COUNT));
            for _ in 0..3 {
                let index = cluster.requests.iter().position(|(_, request)| request.agent.is_some());
                index.into_iter().for_each(|index| cluster.answer_request(index, true));
                cluster.advance_time(2_000_000);
                settle_open_offers(&mut cluster);
            }
            cluster.stopped_shards.clear();
        }
        while cluster.run_random_event(random, |_| true) || cluster.offers.len() == 2 {
            settle_open_offers(&mut cluster);
        }
        let is_refused = |call| is_slow && cluster.get_status(call) == Some(Status::Overloaded);
        assert!(cluster.get_status(calls[1]) == Some(Status::InvalidArgument) || is_refused(calls[1]), "seed {seed}");
        let balance = if is_refused(calls[0]) { 10 } else { 9 };
        assert!(is_refused(calls[2]) || cluster.replies[&calls[2]].decode::<u64>() == balance, "seed {seed}");
        assert_eq!(cluster.replies[&offer].decode::<Receipt<Handle>>().outcome, Outcome::Paid, "seed {seed}");
        cluster.assert_nothing_waits();
    }
}

#[test]
fn payout_that_overtakes_slow_verdicts_fails_only_the_calls_whose_answers_it_would_change() {
    let mut cluster = Cluster::new();
    let ([gold, silver], caller) = ([true, false].map(|has_policy| cluster.create_ledger(has_policy)), get_caller(1));
    let [purse, payee, other_source, source] =
        [&gold, &gold, &gold, &silver].map(|mint| cluster.open_purse(mint, 2, 10));
    cluster.start_offer(get_caller(3), &other_source, 1, &source, 10);
    cluster.run_until_idle();
    cluster.answer_request(0, true);
    let transfers =
        [4, 6, 1].map(|amount| cluster.start_call(caller, &purse, "transfer", &(REFERENCE, amount), &[&payee]));
    let other_read = cluster.start_call(caller, &payee, "get_balance", &NoArguments, &[]);
    let offer = cluster.start_offer(caller, &source, 1, &purse, 10);
    cluster.advance_time(1_000_000);
    settle_open_offers(&mut cluster);
    cluster.run_until_idle();
    assert_eq!(cluster.get_status(offer), Some(Status::Ok), "the offer waits for the policy of another ledger");
    (0..cluster.requests.len()).for_each(|_| cluster.answer_request(0, true));
    cluster.run_until_idle();
    assert_eq!(transfers.map(|call| cluster.get_status(call)), [Status::Ok, Status::Ok, Status::Overloaded].map(Some));
    assert_eq!(cluster.replies[&other_read].decode::<u64>(), 20);
}

#[test]
fn local_debits_that_await_verdicts_defer_an_offer_only_if_their_purse_does_not_cover_them() {
    for (amounts, expected_count) in [([4, 6], 1), ([4, 7], 0)] {
        let mut cluster = Cluster::new();
        let mints = [true, false].map(|has_policy| cluster.create_ledger(has_policy));
        let [purse, source] = mints.each_ref().map(|mint| cluster.open_purse(mint, 1, 10));
        for amount in amounts {
            cluster.start_offer(get_caller(1), &purse, amount, &source, amount);
        }
        cluster.start_offer(get_caller(1), &source, 1, &purse, 10);
        cluster.run_until_idle();
        assert_eq!(cluster.offers.len(), expected_count);
    }
}

#[test]
fn remote_offers_that_await_verdicts_defer_an_offer_only_if_their_purse_may_not_cover_them() {
    for (transferred_amount, amounts, expected_count) in [(None, [4, 6], 1), (None, [4, 7], 0), (Some(1), [4, 6], 0)] {
        let mut cluster = Cluster::new();
        let mints = [true, false].map(|has_policy| cluster.create_ledger(has_policy));
        let [purse, payee, source] = [0, 0, 1].map(|index| cluster.open_purse(&mints[index], 2 + index as u32, 10));
        if let Some(amount) = transferred_amount {
            cluster.start_call(get_caller(1), &purse, "transfer", &(REFERENCE, amount), &[&payee]);
        }
        for amount in amounts {
            cluster.start_offer(get_caller(1), &purse, amount, &source, amount);
            cluster.run_until_idle();
            cluster.fail_over(2);
        }
        cluster.start_offer(get_caller(1), &source, 1, &purse, 10);
        cluster.run_until_idle();
        if transferred_amount.is_some() {
            cluster.answer_request(0, true);
            cluster.run_until_idle();
        }
        assert_eq!(cluster.offers.len(), expected_count, "{transferred_amount:?}, {amounts:?}");
    }
}

#[test]
fn debits_through_a_spending_facet_are_covered_only_within_its_limit() {
    for (amounts, expected_count) in [([4, 6], 1), ([4, 7], 0)] {
        let mut cluster = Cluster::new();
        let mints = [true, false].map(|has_policy| cluster.create_ledger(has_policy));
        let [purse, source] = mints.each_ref().map(|mint| cluster.open_purse(mint, 1, 100));
        let facet = cluster.call(&purse, "create_spending_facet", &(10,), &[]).get_reference();
        for amount in amounts {
            cluster.start_offer(get_caller(1), &facet, amount, &source, amount);
        }
        cluster.start_offer(get_caller(1), &source, 1, &purse, 10);
        cluster.run_until_idle();
        assert_eq!(cluster.offers.len(), expected_count);
    }
}

#[test]
fn guarded_debits_count_the_covered_ones_before_them() {
    // The second number of transfers exceeds the limit of guarded steps.
    for (shard, count) in [(1, 1), (2, 1), (2, 2100)] {
        let mut cluster = Cluster::new();
        let [gold, silver] = [true, false].map(|has_policy| cluster.create_ledger(has_policy));
        let [purse, payee, other_source, source] = [(&gold, count), (&gold, 0), (&gold, 10), (&silver, 10)]
            .map(|(mint, amount)| cluster.open_purse(mint, shard, amount));
        cluster.start_offer(get_caller(3), &other_source, 1, &source, 10);
        cluster.run_until_idle();
        cluster.answer_request(0, true);
        for _ in 0..=count {
            cluster.start_call(get_caller(1), &purse, "transfer", &(REFERENCE, 1), &[&payee]);
        }
        let offer = cluster.start_offer(get_caller(1), &source, 1, &purse, 10);
        cluster.advance_time(1_000_000);
        cluster.fail_over(shard);
        cluster.run_until_idle();
        settle_open_offers(&mut cluster);
        cluster.run_until_idle();
        assert_eq!(cluster.get_status(offer), Some(Status::Ok), "{count} transfers");
        (0..cluster.requests.len()).for_each(|_| cluster.answer_request(0, true));
        cluster.run_until_idle();
        assert_eq!(cluster.get_balance(&payee), count, "shard {shard}");
    }
}

#[test]
fn only_calls_of_its_destination_defer_an_offer_before_the_finalization() {
    let (mut cluster, [destination, source, other_purse], _) = start_waiting_read();
    cluster.shards.iter_mut().for_each(|shard| shard.host.format_version = FORMAT_VERSION_5 - 1);
    cluster.start_offer(get_caller(1), &other_purse, 1, &other_purse, 1);
    cluster.start_offer(get_caller(1), &source, 1, &destination, 1);
    cluster.advance_time(60_000_000);
    assert_eq!(cluster.offers.len(), 1);
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    assert_eq!(cluster.offers.len(), 2);
}

#[test]
fn calls_of_an_unavailable_purse_delay_no_offer_between_other_purses() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger(false);
    let [source, far_purse] = [1, 3].map(|shard| cluster.open_purse(&mint, shard, 10));
    let facet = cluster.call(&far_purse, "create_spending_facet", &(5,), &[]).get_reference();
    cluster.stopped_shards.insert(3);
    let read = cluster.start_call(get_caller(2), &far_purse, "get_balance", &NoArguments, &[]);
    // The entry holds it, because the purse of the facet is unknown.
    let debit = cluster.start_call(get_caller(2), &facet, "transfer", &(REFERENCE, 1), &[&far_purse]);
    cluster.start_offer(get_caller(2), &source, 1, &source, 1);
    cluster.advance_time(1_000_000);
    assert_eq!(cluster.offers.len(), 1, "the offer waits for the outage");
    cluster.start_offer(get_caller(2), &source, 2, &source, 1);
    cluster.run_until_idle();
    assert_eq!(cluster.offers.len(), 2, "each offer waits for a second");

    cluster.stopped_shards.clear();
    cluster.advance_time(1_000_000);
    assert_eq!((cluster.replies[&read].decode::<u64>(), cluster.get_status(debit)), (10, Some(Status::Ok)));
    cluster.assert_nothing_waits();
}

#[test]
fn calls_that_await_an_outage_see_no_payout_of_a_later_offer() {
    for seed in 0..900 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::new();
        let [gold, silver] = [(); 2].map(|()| cluster.create_ledger(false));
        let [purse, unpaid_purse, payee, source, destination, other_source] =
            [(&gold, 3), (&gold, 3), (&gold, 2), (&gold, 1), (&silver, 2), (&silver, 2)]
                .map(|(mint, shard)| cluster.open_purse(mint, shard, 10));
        let facet = cluster.call(&purse, "create_spending_facet", &(100,), &[]).get_reference();
        cluster.start_offer(get_caller(1), &other_source, 1, &purse, 10);
        cluster.run_until_idle();

        let (caller, payer) = (get_caller([1, 2, 4][seed as usize % 3]), [&purse, &facet][seed as usize / 3 % 2]);
        cluster.stopped_shards.insert(3);
        let calls = [
            cluster.start_call(caller, payer, "transfer", &(REFERENCE, 1), &[&payee]),
            cluster.start_call(caller, payer, "transfer", &(REFERENCE, 15), &[&payee]),
            cluster.start_call(caller, &purse, "get_balance", &NoArguments, &[]),
            cluster.start_call(caller, &unpaid_purse, "get_balance", &NoArguments, &[]),
        ];
        let offer = cluster.start_offer(caller, &source, 1, &destination, 10);
        cluster.advance_time(999_999);
        cluster.shards.iter_mut().for_each(|shard| shard.host.steady_time_us += 1);
        while cluster.run_random_event(random, |_| true) || cluster.offers.len() == 2 {
            settle_open_offers(&mut cluster);
        }
        assert_eq!(cluster.get_status(offer), Some(Status::Ok), "seed {seed}: the offer waits for the outage");

        // A new leader knows only that there was a payout, so the calls without a failover must fail less often.
        let has_failovers = seed % 4 < 2;
        cluster.stopped_shards = BTreeSet::from_iter([caller.shard().0].into_iter().filter(|_| seed % 2 == 0));
        while has_failovers && cluster.run_random_event(random, |_| true) {}
        cluster.advance_time(1_000_000);
        cluster.stopped_shards.clear();
        while has_failovers && cluster.run_random_event(random, |_| true) {}
        cluster.advance_time(1_000_000);

        let is_refused = |index: usize| cluster.get_status(calls[index]) == Some(Status::Overloaded);
        assert!(cluster.get_status(calls[1]) == Some(Status::InvalidArgument) || is_refused(1), "seed {seed}");
        let balance = if is_refused(0) { 10 } else { 9 };
        assert!(is_refused(2) || cluster.replies[&calls[2]].decode::<u64>() == balance, "seed {seed}");
        assert!(has_failovers || !(is_refused(0) || is_refused(3)), "seed {seed}: a call has failed without need");
        assert_eq!(cluster.get_balance(&purse), balance + 10, "seed {seed}");
        cluster.assert_nothing_waits();
        let fence_count = |shard: &Shard| shard.service.fence_count();
        assert_eq!(cluster.shards.iter().map(fence_count).sum::<usize>(), 0, "seed {seed}");
    }
}

#[test]
fn revocation_diverts_only_later_fees_whichever_arrives_first() {
    check_fees_around_a_revocation(None);
}

#[test]
fn revocation_diverts_only_later_fees_of_a_shard_that_was_added_after_a_reset() {
    check_fees_around_a_revocation(Some(ESCROW.shard().0));
}

#[test]
fn revocation_on_a_shard_that_was_added_after_a_reset_diverts_no_earlier_fee() {
    check_fees_around_a_revocation(Some(3));
}

/// All shards but `added_shard`, if there is one, have had a reset of their time.
fn check_fees_around_a_revocation(added_shard: Option<u32>) {
    for is_revoked_first in [false, true] {
        let mut trade = Trade::new([1; 4], false, |_, _| {});
        for (id, shard) in (1..).zip(&mut trade.cluster.shards) {
            shard.host.time.origin.generation = added_shard.is_some_and(|added_shard| added_shard != id).into();
        }
        let fee_purse = trade.cluster.open_purse(&trade.mints[1], 3, 0);
        trade.cluster.stopped_shards.insert(ESCROW.shard().0);
        let mut purse = fee_purse.clone();
        for is_revocation in [is_revoked_first, !is_revoked_first] {
            match is_revocation {
                // A caller that has lost the answer repeats the call.
                true => (0..2).for_each(|_| purse = revoke_purse(&mut trade.cluster, &fee_purse)),
                false => trade.send_settlement(0, std::slice::from_ref(&fee_purse)),
            }
            trade.cluster.advance_time(1_000);
        }
        trade.cluster.fail_over(3);
        trade.cluster.stopped_shards.clear();
        trade.cluster.run_until_idle();
        assert_eq!(
            trade.cluster.get_balance(&purse),
            u64::from(!is_revoked_first),
            "is_revoked_first: {is_revoked_first}"
        );
    }
}

#[test]
fn revocation_diverts_no_funded_offer_whose_check_is_deferred() {
    for destination_shard in [1, 2] {
        let mut cluster = Cluster::new();
        let (mint, caller) = (cluster.create_ledger(false), get_caller(1));
        let [source, destination, far_purse] =
            [1, destination_shard, 3].map(|shard| cluster.open_purse(&mint, shard, 10));
        cluster.stopped_shards.insert(3);
        cluster.start_call(caller, &far_purse, "transfer", &(REFERENCE, 1), &[&destination]);
        cluster.start_offer(caller, &source, 1, &destination, 10);
        cluster.advance_time(1_000);
        revoke_purse(&mut cluster, &destination);
        cluster.stopped_shards.clear();
        cluster.run_until_idle();
        assert_eq!(cluster.offers[0].destination, destination, "the offer cannot pay its destination");
    }
}

#[test]
fn uncovered_offer_fails_before_the_payout_of_a_later_offer() {
    let mut cluster = Cluster::new();
    let ([gold, silver], caller) = ([false, true].map(|has_policy| cluster.create_ledger(has_policy)), get_caller(1));
    let [source, destination, other_source] = [&gold, &silver, &silver].map(|mint| cluster.open_purse(mint, 1, 10));
    cluster.start_offer(get_caller(2), &other_source, 1, &source, 10);
    cluster.run_until_idle();
    cluster.answer_request(0, true);
    let uncovered_offer = cluster.start_offer(caller, &destination, 1, &source, 20);
    cluster.start_offer(caller, &source, 1, &destination, 10);
    cluster.run_until_idle();
    settle_open_offers(&mut cluster);
    cluster.run_until_idle();
    (0..cluster.requests.len()).for_each(|_| cluster.answer_request(0, true));
    cluster.run_until_idle();
    let status = cluster.get_status(uncovered_offer);
    assert_eq!(status, Some(Status::InvalidArgument), "a later offer's payout has covered the offer");
}
