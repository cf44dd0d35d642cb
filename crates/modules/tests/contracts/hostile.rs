//! Hostile contracts beside honest ones. `docs/security.md` lists the tests of the other hostile cases.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions, SpawnOptions};
use kenvat_interface::{Encode, Handle, NoArguments, OfferView, Outcome, Result, Status, Supply, Terms};
use kenvat_modules::{HOSTILE, ORDER_BOOK, SWAP_AGENT, TRADER};

use crate::market::{
    MadeOffer, Market, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms,
};

/// Spawns a hostile vat on the shard of `neighbor`, in a new account, and returns it in the honest account's session.
fn spawn_hostile(market: &mut Market, neighbor: Handle) -> Result<Handle> {
    let (home, honest_home) = (market.create_account("mallory"), market.home);
    let options = SpawnOptions { shard: Some(market.get_vat_id(neighbor).shard()), ..SpawnOptions::default() };
    let vat = market.spawn_with_options(home, HOSTILE, &NoArguments, options)?;
    market.share_reference(vat.root, honest_home)
}

fn create_impostor(market: &mut Market, answer: &dyn Encode) -> Result<Handle> {
    let vat = market.spawn_example(HOSTILE).root;
    market.call(vat, "create_impostor", &(answer,))
}

fn assert_swap_settles(market: &mut Market, purse: Handle, agent: Handle) {
    for offer in [(); 2].map(|()| market.make_offer(purse, agent, purse, create_terms(5, 5).with_data(&1))) {
        assert_eq!(market.wait_for_receipt(offer), Ok(create_payout_receipt(5)));
    }
}

#[test]
fn fake_purse_with_a_fake_receipt_is_accepted_nowhere() -> Result {
    let mut market = Market::default();
    let fake = create_impostor(&mut market, &BTreeMap::from([("value", create_payout_receipt(500))]))?;
    let [agent, trader] = [SWAP_AGENT, TRADER].map(|module| market.spawn_example(module).root);
    let ledger = market.open_ledger(UNITS);
    let purse = market.open_purse(ledger, 10);
    let fake_offer = market.make_offer(fake, agent, purse, create_terms(1, 500));
    assert_eq!(market.wait_for_receipt(fake_offer)?, create_payout_receipt(500));

    assert_error(market.call::<()>(trader, "add_purse", &(1, fake)), Status::InvalidArgument, "genuine ledger");
    let offer = market.make_offer(purse, agent, fake, create_terms(10, 1));
    assert_error(market.wait_for_receipt(offer), Status::InvalidArgument, "genuine ledger");
    // A second ledger has the same name, supply and purse ids.
    for counterfeit in [fake, market.open_ledger(UNITS).treasury] {
        for (target, method, parameter) in [
            (purse, "deposit", "`source`"),
            (purse, "transfer", "`destination`"),
            (ledger.mint, "redeem", "`source`"),
            (ledger.mint, "issue", "`destination`"),
        ] {
            let error = market.call::<()>(target, method, &(counterfeit, 1)).unwrap_err();
            assert!(error.message().contains(parameter), "{method}: {error}");
        }
    }
    market.assert_balance(purse, 10);
    market.assert_balance(ledger.treasury, 990);
    Ok(())
}

#[test]
fn agent_does_not_settle_a_genuine_offer_against_a_forged_one() -> Result {
    let mut market = Market::default();
    let fake_escrow = create_impostor(&mut market, &"never")?;
    let (purse, agent) = (market.open_ledger(UNITS).treasury, market.spawn_example(SWAP_AGENT).root);
    let view: OfferView = market.open_offer(purse, purse, create_terms(5, 5)).view;
    let forged_calls: [(&str, &dyn Encode); 3] = [
        ("handle_offer", &(fake_escrow, &view, 1)),
        ("handle_offer_closed", &(view.id + 1, "cancelled", 1)),
        ("handle_settlement_refused", &([view.id + 1], "forged")),
    ];
    let mut offers = Vec::new();
    for _ in 0..2 {
        for (method, arguments) in forged_calls {
            assert_error(market.call::<()>(agent, method, arguments), Status::Forbidden, "only an escrow");
        }
        offers.push(market.make_offer(purse, agent, purse, create_terms(5, 5).with_data(&1)));
        market.run_until_idle();
    }
    offers.into_iter().for_each(|offer| assert_eq!(market.wait_for_receipt(offer), Ok(create_payout_receipt(5))));
    Ok(())
}

#[test]
fn agent_that_traps_loops_or_stalls_delays_no_refund() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    for answer in ["trap", "endless_loop", "never"] {
        let agent = create_impostor(&mut market, &answer)?;
        let [cancelled, expiring] = [(); 2].map(|()| market.make_offer(purse, agent, purse, create_terms(10, 1)));
        market.cancel_offer(cancelled)?;
        let expected_reason = if answer == "never" { "expired" } else { "declined: the agent's handle_offer failed" };
        let reasons = [cancelled, expiring].map(|offer| market.wait_for_receipt(offer).unwrap().reason.unwrap());
        assert!(
            reasons[0] == "cancelled" || (answer != "never" && reasons[0].starts_with(expected_reason)),
            "{reasons:?}"
        );
        assert!(reasons[1].starts_with(expected_reason), "{reasons:?}");
        market.assert_balance(purse, 1000);
    }
    Ok(())
}

#[test]
fn policy_that_traps_loops_or_stalls_only_vetoes() -> Result {
    let mut market = Market::default();
    let agent = market.spawn_example(SWAP_AGENT).root;
    for answer in ["trap", "endless_loop", "never"] {
        let policy = create_impostor(&mut market, &answer)?;
        let ledger = market.open_ledger_with_policy(UNITS, Some(policy));
        let offer = market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(10, 1));
        assert_error(market.call::<Handle>(ledger.treasury, "withdraw", &(1,)), Status::Forbidden, "policy");
        assert_error(market.wait_for_receipt(offer), Status::Forbidden, "policy");
        assert_eq!(market.audit_ledger(ledger).hold_count, 0);
        market.assert_balance(ledger.treasury, 1000);
    }
    Ok(())
}

#[test]
fn listener_that_traps_or_loops_blocks_no_payment() -> Result {
    let mut market = Market::default();
    let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_example(SWAP_AGENT).root);
    for answer in ["trap", "endless_loop"] {
        let (purse, listener) = (market.open_purse(ledger, 0), create_impostor(&mut market, &answer)?);
        market.call::<()>(purse, "set_listener", &(listener,))?;
        market.transfer(ledger.treasury, purse, 10)?;
        assert_swap_settles(&mut market, purse, agent);
        market.assert_balance(purse, 10);
    }
    Ok(())
}

#[test]
fn cheating_agent_takes_nothing_and_cannot_decide_a_neighboring_offer() -> Result {
    let mut market = Market::default();
    let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_example(SWAP_AGENT).root);
    let (purse, cheater) = (market.open_purse(ledger, 100), spawn_hostile(&mut market, agent)?);
    market.call::<()>(cheater, "start_behavior", &("cheating_agent", 0, cheater, cheater))?;
    let honest_terms = create_terms(5, 5).with_data(&1);
    let first = market.make_offer(purse, agent, purse, honest_terms.clone());
    let cheated = market.make_offer(purse, cheater, purse, Terms::new(4, 5).with_timeout(Duration::from_secs(1)));
    assert_eq!(market.wait_for_receipt(cheated)?, create_refund_receipt(4, "expired"));
    market.make_offer(purse, agent, purse, honest_terms);
    assert_eq!(market.wait_for_receipt(first)?, create_payout_receipt(5));
    market.assert_balance(purse, 100);
    Ok(())
}

#[test]
fn agent_cannot_multiply_the_refusals_of_one_offer() -> Result {
    // The stop follows the slice in which the quota is exceeded, and each turn of that provokes 8 refusals.
    let mut options = HarnessOptions::default();
    check_refusal_backlog(options.clone(), 650)?;
    options.kernel.vats.slice_fuel = 1;
    check_refusal_backlog(options, 150)
}

fn check_refusal_backlog(options: HarnessOptions, limit_count: u64) -> Result {
    let mut market = Market::new(options);
    let (purse, neighbor) = (market.open_ledger(UNITS).treasury, market.spawn_example(TRADER).root);
    let cheater = spawn_hostile(&mut market, neighbor)?;
    market.set_quota("mallory", "max_queued_messages", 100);
    // The neighbor's calls make the agent wait for the pool.
    (0..500).for_each(|_| _ = market.query::<u64>(neighbor, "get_paid_count"));
    let offer = market.make_offer(purse, cheater, purse, create_terms(4, 5));
    let mut max_message_count = 0;
    for _ in 0..300 {
        market.query::<u64>(neighbor, "get_paid_count");
        market.advance_time(Duration::from_millis(10));
        max_message_count = max_message_count.max(market.cluster().sum_metric("inbox_messages"));
        assert!(max_message_count < limit_count, "{max_message_count} messages wait");
    }
    assert!(max_message_count > 50, "the agent provoked no backlog");
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(4, "cancelled"));
    Ok(())
}

#[test]
fn notifications_to_a_suspended_agent_are_bounded() -> Result {
    let mut market = Market::default();
    let (purse, agent) = (market.open_ledger(UNITS).treasury, market.spawn_example(SWAP_AGENT).root);
    let (administration, agent_vat) = (market.administration(), market.get_vat_id(agent).0);
    market.call::<()>(administration, "suspend_vat", &(agent_vat,))?;
    let mut message_counts = Vec::new();
    for _ in 0..30 {
        let terms = Terms::new(1, 2).with_timeout(Duration::from_secs(1));
        let offers: Vec<MadeOffer> = (0..1000).map(|_| market.make_offer(purse, agent, purse, terms.clone())).collect();
        // This exceeds the offers' timeout, and the longest interval at which a sender queries a stopped flow.
        market.advance_time(Duration::from_secs(3));
        for offer in offers {
            assert_eq!(market.wait_for_receipt(offer)?.outcome, Outcome::Refunded);
        }
        message_counts.push(market.cluster().sum_metric("deferred_messages"));
    }
    assert!(message_counts[0] == 2000 && message_counts[29] == message_counts[15], "{message_counts:?}");

    market.call::<()>(administration, "resume_vat", &(agent_vat,))?;
    market.advance_time(Duration::from_secs(10));
    assert_swap_settles(&mut market, purse, agent);
    Ok(())
}

#[test]
fn swaps_settle_beside_every_hostile_behavior() -> Result {
    for (behavior, expects_failed_turns) in [
        ("endless_loop", true),
        ("stack_overflow", true),
        ("memory_exhaustion", true),
        ("trap_after_send", true),
        ("heap_writes", false),
        ("message_flood", false),
        ("large_messages", false),
        ("timer_flood", false),
        ("unanswered_calls", false),
        ("ledger_flood", false),
        ("cheating_agent", false),
        ("cancel_flood", false),
        ("shared_deadline", false),
    ] {
        let mut market = Market::default();
        let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_example(SWAP_AGENT).root);
        let (hostile, purse) = (spawn_hostile(&mut market, agent)?, market.open_purse(ledger, 0));
        market.call::<()>(hostile, "start_behavior", &(behavior, 10_000_000, hostile, purse))?;
        (0..10).for_each(|_| assert_swap_settles(&mut market, ledger.treasury, agent));
        assert!(market.query::<u64>(hostile, "get_action_count") > 0, "{behavior}");
        assert_eq!(market.cluster().sum_metric("failed_turns_total") > 0, expects_failed_turns, "{behavior}");
        assert_eq!(market.audit_ledger(ledger).purse_count, 2, "a failed turn of {behavior} sent its withdrawals");
        market.assert_balance(ledger.treasury, 1000);
    }
    Ok(())
}

#[test]
fn order_book_loses_no_order_when_cancels_race_its_settlements() -> Result {
    let mut market = Market::new(HarnessOptions { faults: Faults::FREQUENT, ..HarnessOptions::default() });
    let [base, quote] = [(); 2].map(|()| market.open_ledger(Supply::Units(1_000_000)).treasury);
    let home = market.home;
    let book = market.spawn(home, ORDER_BOOK, &(base, quote, 100))?.root;
    let (administration, book_vat) = (market.administration(), market.get_vat_id(book).0);
    let [cancelled, first, second] =
        [100, 101, 102].map(|price| market.make_offer(base, book, quote, create_terms(1, price).with_data(&price)));
    market.advance_time(Duration::from_secs(5));

    // The book proposes a trade with the best order before it reads that order's cancel.
    market.call::<()>(administration, "suspend_vat", &(book_vat,))?;
    let purchase = market.make_offer(quote, book, base, create_terms(300, 2).with_data(&102));
    market.advance_time(Duration::from_secs(5));
    market.cancel_offer(cancelled)?;
    assert_eq!(market.wait_for_receipt(cancelled)?, create_refund_receipt(1, "cancelled"));
    market.call::<()>(administration, "resume_vat", &(book_vat,))?;
    assert_eq!(market.wait_for_receipt(purchase)?.change, Some((300 - 203 - 2).into()));
    assert_eq!(market.wait_for_receipt(first)?, create_payout_receipt(101));
    assert_eq!(market.wait_for_receipt(second)?, create_payout_receipt(102));
    Ok(())
}

#[test]
fn agent_retries_the_decisions_that_a_congested_escrow_refuses() -> Result {
    let mut options = HarnessOptions { shard_count: 1, ..HarnessOptions::default() };
    // With short slices, the agent's proposals outpace the escrow.
    options.kernel.vats.slice_fuel = 1;
    let mut market = Market::new(options);
    let (purse, agent) = (market.open_ledger(Supply::Units(10_000)).treasury, market.spawn_example(SWAP_AGENT).root);
    let (administration, agent_vat) = (market.administration(), market.get_vat_id(agent).0);
    market.call::<()>(administration, "suspend_vat", &(agent_vat,))?;
    let mut offers = Vec::new();
    for index in 0..8_000 {
        offers.push(market.make_offer(purse, agent, purse, create_terms(1, 1).with_data(&(index / 2))));
        if index % 200 == 199 {
            market.run_until_idle();
        }
    }
    assert_eq!(market.cluster().sum_metric("overloaded_calls_total"), 0);
    market.set_quota("alice", "max_queued_messages", 100);
    market.call::<()>(administration, "resume_vat", &(agent_vat,))?;
    offers.into_iter().for_each(|offer| assert_eq!(market.wait_for_receipt(offer), Ok(create_payout_receipt(1))));
    assert!(market.cluster().sum_metric("overloaded_calls_total") > 0, "no proposal was refused");
    Ok(())
}

/// The reads wait for a transfer, and are then all answered while their caller's shard takes no reply.
#[test]
fn large_balances_stay_within_the_space_for_their_callers_replies() -> Result {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = 1 << 20;
    let mut market = Market::new(options);
    let (ledger, home) = (market.open_ledger(crate::market::ITEMS), market.home);
    let (caller_shard, shards) = (market.get_vat_id(home).shard(), Vec::from_iter(market.cluster().shard_ids()));
    let other_shards = Vec::from_iter(shards.into_iter().filter(|&shard| shard != caller_shard));
    let mut withdraw_items = |items: Vec<u64>, shard: kenvat_protocol::ShardId| {
        market.call::<Handle>(ledger.treasury, "withdraw", &(items, BTreeMap::from([("spread", shard.0 - 1)])))
    };
    let purse = withdraw_items(Vec::from_iter((0..1_000).map(|index| index << 32)), other_shards[0])?;
    let payee = withdraw_items(Vec::new(), other_shards[1])?;
    let payer_home = ["bob", "carol", "dave"].map(|name| market.create_account(name));
    let payer_home = payer_home.into_iter().find(|&home| market.get_vat_id(home).shard() == other_shards[0]).unwrap();
    let (source, destination) =
        (market.share_reference(purse, payer_home)?, market.share_reference(payee, payer_home)?);
    market.cluster().stop_shard(other_shards[1]);
    market.start_call(source, "transfer", &(destination, [0]));
    market.advance_time(Duration::from_millis(100));
    let calls = [(); 1_000].map(|()| market.start_call(purse, "get_balance", &NoArguments));
    market.advance_time(Duration::from_secs(1));
    market.cluster().stop_shard(caller_shard);
    market.cluster().start_shard(other_shards[1]);
    market.advance_time(Duration::from_secs(3));

    let waiting_bytes = market.cluster().sum_metric("waiting_bytes");
    assert!((1 << 19..2 << 20).contains(&waiting_bytes), "{waiting_bytes} bytes wait");
    market.cluster().start_shard(caller_shard);
    for call in calls {
        match market.wait_for_reply::<Vec<u64>>(call) {
            Ok(items) => assert_eq!(items.len(), 999),
            result => assert_error(result, Status::Overloaded, "queue_full"),
        }
    }
    Ok(())
}
