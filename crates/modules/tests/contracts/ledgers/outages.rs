//! What a partitioned ledger does while one of its partitions is unavailable or slow.

use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions, SpawnOptions};
use kenvat_interface::{
    Allocation, Audit, Data, Fee, Handle, IdempotencyKey, LedgerInfo, NoArguments, Receipt, Result, Statement, Status,
};
use kenvat_modules::CURRENCY_ISSUER;
use kenvat_protocol::{ShardId, VatId};
use proptest::prelude::RngExt;
use proptest::test_runner::{RngAlgorithm, TestRng};

use super::quotas::open_token_session;
use super::{NO_MEMO, find_stoppable_partition, open_purse};
use crate::clock_steps::{jump_ahead, reset_time};
use crate::market::{Market, TEST_AGENT, assert_error, create_payout_receipt, create_refund_receipt, create_terms};

/// Makes the shard of the partition `vat` rebuild its state from what it has stored.
fn reload_partition(market: &mut Market, vat: VatId) {
    market.cluster().stop_shard(vat.shard());
    market.cluster().start_shard(vat.shard());
}

/// Returns a policy on the shard of the test's sessions, which also gets the first partition.
fn spawn_available_policy(market: &mut Market) -> Handle {
    let home = market.home;
    let options = SpawnOptions { shard: Some(market.get_vat_id(home).shard()), ..SpawnOptions::default() };
    market.spawn_with_options(home, CURRENCY_ISSUER, &NoArguments, options).unwrap().root
}

#[test]
fn freeze_reaches_the_available_partitions_and_is_reported_once_it_is_complete() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, _] = [3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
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
fn waiting_calls_keep_their_order_through_a_failover() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payer] = [3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let restricted_payer = market.attenuate(payer, Some(&["deposit"]), None)?;
    let vat = crate::partitions::list_partitions(&mut market)[3];
    market.cluster().stop_shard(shard);
    let deposit = market.start_call(purse, "deposit", &(payer, 5));
    let offer = market.make_offer(purse, TEST_AGENT, payer, create_terms(12, 1));
    let transfer = market.start_call(purse, "transfer", &(restricted_payer, 2, "rent", "key"));
    let balance = market.start_call(purse, "get_balance", &NoArguments);
    market.advance_time(Duration::from_secs(1));
    reload_partition(&mut market, vat);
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
    market.crash_all_shards();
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

/// Makes the later calls of `purse` wait for the partition of `payee`, including the repeats through its spending facets.
fn block_purse(market: &mut Market, purse: Handle, payee: Handle) {
    market.start_call(purse, "transfer", &(payee, 5));
    market.start_call(purse, "get_balance", &NoArguments);
    market.start_call(purse, "cancel_offer", &(1,));
}

#[test]
fn waiting_repeat_gets_its_outcome_although_its_destination_is_revoked() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, shop, payee] = [0, 0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let arguments = (shop, 5, NO_MEMO, "order");
    let facet = market.call(purse, "create_spending_facet", &(10,))?;
    market.call::<()>(facet, "transfer", &arguments)?;
    market.cluster().stop_shard(shard);
    block_purse(&mut market, purse, payee);
    let repeat = market.start_call(facet, "transfer", &arguments);
    market.advance_time(Duration::from_secs(1));
    assert_eq!(market.poll_reply(repeat), Some(Ok(())), "the repeat waits for nothing");
    market.call::<Handle>(home, "revoke_purse", &(shop,))?;
    market.call(facet, "transfer", &arguments)
}

#[test]
fn waiting_repeats_get_their_outcomes_although_the_treasury_is_revoked() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let (payment, redemption) = ((ledger.treasury, 4, NO_MEMO, "order"), (purse, 1, "fee"));
    let facet = market.call(purse, "create_spending_facet", &(10,))?;
    market.call::<()>(facet, "transfer", &payment)?;
    market.call::<()>(ledger.mint, "redeem", &redemption)?;
    market.cluster().stop_shard(shard);
    block_purse(&mut market, purse, payee);
    let repeats =
        [market.start_call(facet, "transfer", &payment), market.start_call(ledger.mint, "redeem", &redemption)];
    let first_calls = ["issue", "redeem"].map(|method| market.start_call(ledger.mint, method, &(purse, 0)));
    market.advance_time(Duration::from_secs(1));
    assert_eq!(repeats.map(|repeat| market.poll_reply(repeat)), [Some(Ok(())), Some(Ok(()))]);
    market.call::<Handle>(home, "revoke_purse", &(ledger.treasury,))?;
    market.advance_time(Duration::from_millis(500));
    // Only the revocation of the mint ends the mint's calls.
    first_calls.into_iter().for_each(|call| assert_eq!(market.poll_reply::<()>(call), None));
    market.call::<Handle>(home, "revoke_mint", &(ledger.mint,))?;
    for call in first_calls {
        assert_error(market.poll_reply::<()>(call).expect("the call still waits"), Status::Retired, "revoked");
    }
    market.call(facet, "transfer", &payment)
}

#[test]
fn cancel_of_a_waiting_offer_keeps_its_order_through_a_short_outage() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    market.cluster().stop_shard(shard);
    market.start_call(purse, "transfer", &(payee, 6));
    let unfunded_offer = market.make_offer(purse, TEST_AGENT, purse, create_terms(8, 1));
    let cancel = market.start_urgent_call(purse, "cancel_offer", &(unfunded_offer.key,));
    market.advance_time(Duration::from_secs(1));
    market.cluster().start_shard(shard);
    assert_error(market.wait_for_receipt(unfunded_offer), Status::InvalidArgument, "insufficient funds");
    market.wait_for_reply(cancel)
}

#[test]
fn cancel_ends_only_an_earlier_waiting_offer_that_its_facet_may_cancel() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let facet = market.call(purse, "create_spending_facet", &(10,))?;
    let [other_purse, other_facet] = [purse, facet].map(|handle| open_token_session(&mut market, handle).unwrap());
    market.cluster().stop_shard(shard);
    market.start_call(purse, "transfer", &(payee, 6));
    market.start_call(purse, "get_balance", &NoArguments);
    let early_cancel = market.start_call(purse, "cancel_offer", &(7,));
    let offer = market.start_call(purse, "make_offer", &(7, TEST_AGENT, purse, create_terms(3, 1)));
    market.wait_for_reply::<()>(early_cancel)?;
    assert_error(market.call::<()>(other_facet, "cancel_offer", &(7,)), Status::Forbidden, "this spending facet");
    market.advance_time(Duration::from_secs(1));
    assert_eq!(market.poll_reply::<Receipt>(offer), None);
    market.call::<()>(other_purse, "cancel_offer", &(7,))?;
    assert_eq!(market.wait_for_reply(offer), Ok(create_refund_receipt(3, "cancelled")));
    Ok(())
}

#[test]
fn cancel_does_not_wait_for_a_deposit_from_an_unavailable_partition() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payer] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let offer = market.open_offer(purse, purse, create_terms(1, 1)).made;
    market.cluster().stop_shard(shard);
    market.start_call(purse, "deposit", &(payer, 5));
    market.start_urgent_call(purse, "cancel_offer", &(offer.key,));
    // A cancel follows each of its caller's calls of the purse for 3 s.
    market.advance_time(Duration::from_secs(4));
    assert_eq!(market.poll_reply(offer.call), Some(Ok(create_refund_receipt(1, "cancelled"))));
    Ok(())
}

#[test]
fn deposit_from_an_unavailable_spending_facet_delays_no_payment_to_another_partition() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [till, purse, payer, payee] =
        [0, 0, partition, 3].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let facet: Handle = market.call(payer, "create_spending_facet", &(5,))?;
    market.cluster().stop_shard(shard);
    market.start_call(till, "deposit", &(facet, 5));
    market.transfer(purse, payee, 1)
}

#[test]
fn call_that_waits_for_another_purse_delays_no_other_caller_of_its_own() -> Result {
    for (has_policy, first_method) in [(false, "deposit"), (false, "transfer"), (true, "deposit"), (true, "transfer")] {
        let mut market = Market::default();
        let policy = has_policy.then(|| spawn_available_policy(&mut market));
        let ledger = market.open_partitioned_ledger(4, policy);
        market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
        let (partition, shard) = find_stoppable_partition(&mut market);
        let [till, wallet, remote_purse] =
            [0, 0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
        let customer = open_token_session(&mut market, wallet)?;
        market.cluster().stop_shard(shard);
        market.start_call(till, first_method, &(remote_purse, 1));
        market.start_call(till, "get_balance", &NoArguments);
        let charges = [(); 2].map(|()| market.start_call(till, "deposit", &(wallet, 2)));
        let balance = market.start_call(wallet, "get_balance", &NoArguments);
        market.advance_time(Duration::from_secs(1));
        market.call::<Handle>(customer, "withdraw", &(3, 0))?;
        market.assert_balance(customer, 7);
        market.cluster().start_shard(shard);
        charges.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
        assert_eq!(market.wait_for_reply(balance), Ok(3));
    }
    Ok(())
}

#[test]
fn all_cancels_and_freezes_behind_an_unavailable_partition_run_in_order_after_one_delay() -> Result {
    for first_method in ["deposit", "transfer"] {
        let mut market = Market::default();
        let ledger = market.open_partitioned_ledger(4, None);
        market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
        let (partition, shard) = find_stoppable_partition(&mut market);
        let [purse, remote_purse] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
        let mut offers = Vec::from_iter((0..5).map(|_| market.open_offer(purse, purse, create_terms(1, 1)).made));
        market.cluster().stop_shard(shard);
        market.start_call(purse, first_method, &(remote_purse, 5));
        offers.extend((0..5).map(|_| market.make_offer(purse, TEST_AGENT, purse, create_terms(1, 1))));
        offers.iter().for_each(|offer| _ = market.start_urgent_call(purse, "cancel_offer", &(offer.key,)));
        let unfreeze = market.start_call(ledger.mint, "set_frozen", &(false,));
        market.advance_time(Duration::from_secs(1));
        let freeze = market.start_call(ledger.mint, "set_frozen", &(true,));
        market.advance_time(Duration::from_secs(3));
        for offer in offers {
            assert_eq!(market.poll_reply(offer.call), Some(Ok(create_refund_receipt(1, "cancelled"))));
        }
        assert_error(market.transfer(ledger.treasury, ledger.treasury, 1), Status::Forbidden, "frozen");
        market.cluster().start_shard(shard);
        [unfreeze, freeze].into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
        assert_eq!(market.query::<LedgerInfo>(ledger.public_facet, "get_info").is_frozen, Some(true));
    }
    Ok(())
}

#[test]
fn random_calls_of_several_callers_are_all_answered_after_an_outage() -> Result {
    for seed in 0..24_u8 {
        let mut random = TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]);
        let mut market = Market::default();
        let policy = (seed % 2 == 1).then(|| spawn_available_policy(&mut market));
        let (ledger, home) = (market.open_partitioned_ledger(4, policy), market.home);
        if seed % 4 < 2 {
            market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
        }
        let (partition, shard) = find_stoppable_partition(&mut market);
        let purses = [0, 0, 0, 3, 3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
        let facets = purses.map(|purse| market.call::<Handle>(purse, "create_spending_facet", &(100,)).unwrap());
        let mut callers = Vec::new();
        for _ in 0..3 {
            let session = open_token_session(&mut market, home)?;
            let mut share = |handle| market.share_reference(handle, session).unwrap();
            callers.push((share(ledger.mint), purses.map(&mut share), facets.map(&mut share)));
        }
        let mut calls = Vec::new();
        for step in 0..300 {
            match step {
                100 => market.cluster().stop_shard(shard),
                200 => market.cluster().start_shard(shard),
                _ if step % 20 == 0 => market.advance_time(Duration::from_secs(1)),
                _ => {}
            }
            let (mint, purses, facets) = callers[random.random_range(0..callers.len())];
            let [index, other_index] = [(); 2].map(|()| random.random_range(0..purses.len()));
            let (purse, amount) = (purses[index], random.random_range(0..8_u64));
            let terms = create_terms(amount, 1).with_timeout(Duration::from_secs(5));
            calls.push(match random.random_range(0..16) {
                0..3 => market.start_call(purse, "transfer", &(purses[other_index], amount)),
                3..5 => market.start_call(purse, "deposit", &(purses[other_index], amount)),
                5..7 => market.start_call(purse, "deposit", &(facets[other_index], amount)),
                7..10 => market.start_call(purse, "get_balance", &NoArguments),
                10 | 11 => market.start_call(purse, "make_offer", &(amount % 2, TEST_AGENT, purse, terms)),
                12 => market.start_call(purse, "cancel_offer", &(amount % 2,)),
                13 => market.start_call(mint, "issue", &(purse, amount)),
                14 => market.start_call(mint, "redeem", &(facets[index], amount)),
                _ => market.start_call(mint, "set_frozen", &(false,)),
            });
        }
        market.advance_time(Duration::from_secs(20));
        let unanswered_count = calls.into_iter().filter(|&call| market.poll_reply::<Data>(call).is_none()).count();
        assert_eq!(unanswered_count, 0, "seed {seed}");
        assert_eq!(market.audit_ledger(ledger).hold_count, 0);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn reset_of_the_time_does_not_delay_a_waiting_cancel() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let ([purse, payee], mut offer) = ([0, partition].map(|index| open_purse(&mut market, ledger, 10, index)), None);
    market.cluster().stop_shard(shard);
    jump_ahead(&mut market, false, |market| {
        offer = Some(market.open_offer(purse, purse, create_terms(1, 1)).made);
        market.start_call(purse, "transfer", &(payee, 9));
        market.start_call(purse, "get_balance", &NoArguments);
    });
    reset_time(&mut market);
    let offer = offer.unwrap();
    market.start_urgent_call(purse, "cancel_offer", &(offer.key,));
    market.advance_time(Duration::from_secs(4));
    assert_eq!(market.poll_reply(offer.call), Some(Ok(create_refund_receipt(1, "cancelled"))));
    Ok(())
}

#[test]
fn revocation_ends_the_deposits_from_an_unavailable_partition() -> Result {
    for (has_policy, method) in [(false, "deposit"), (true, "deposit"), (false, "redeem")] {
        let mut market = Market::default();
        let policy = has_policy.then(|| spawn_available_policy(&mut market));
        let (ledger, home) = (market.open_partitioned_ledger(4, policy), market.home);
        let (partition, shard) = find_stoppable_partition(&mut market);
        let payer = open_purse(&mut market, ledger, 500, partition);
        let target = if method == "redeem" { ledger.mint } else { ledger.treasury };
        market.cluster().stop_shard(shard);
        let deposits = Vec::from_iter((0..100).map(|_| market.start_call(target, method, &(payer, 1))));
        market.advance_time(Duration::from_secs(1));
        let treasury = if method == "redeem" {
            let mint = market.call(home, "revoke_mint", &(ledger.mint,))?;
            market.query(mint, "get_treasury")
        } else {
            market.call(home, "revoke_purse", &(ledger.treasury,))?
        };
        let balance = market.start_call(treasury, "get_balance", &NoArguments);
        let later_deposit = market.start_call(treasury, "deposit", &(payer, 7));
        market.advance_time(Duration::from_millis(500));
        assert_eq!(market.poll_reply(balance), Some(Ok(500)));
        // The deposits delay nothing any more, but only the shard of their source answers them.
        market.cluster().start_shard(shard);
        market.advance_time(Duration::from_secs(2));
        market.cluster().stop_shard(shard);
        for call in deposits {
            assert_error(market.poll_reply::<()>(call).expect("a deposit still waits"), Status::Retired, "revoked");
        }
        market.cluster().start_shard(shard);
        market.wait_for_reply::<()>(later_deposit)?;
        [(payer, 493), (treasury, 507)].into_iter().for_each(|(purse, amount)| market.assert_balance(purse, amount));
        market.audit_ledger(ledger);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn deposits_that_race_with_a_revocation_report_their_effect() -> Result {
    let mut partial_count = 0;
    for seed in 0..40 {
        let mut market = Market::new(HarnessOptions { seed, ..HarnessOptions::default() });
        let (ledger, home) = (market.open_partitioned_ledger(3, None), market.home);
        let [purse, payer] = [(0, 1), (500, 2)].map(|(amount, index)| open_purse(&mut market, ledger, amount, index));
        market.cluster().set_faults(Faults::FREQUENT);
        let (mut deposits, mut revocation) = (Vec::new(), None);
        for step in 0..60 {
            if step == seed + 20 {
                revocation = Some(market.start_call(home, "revoke_purse", &(purse,)));
            }
            deposits.extend([(); 5].map(|()| market.start_call(purse, "deposit", &(payer, 1))));
            market.advance_time(Duration::from_millis(2));
        }
        let paid_count = deposits.into_iter().filter(|&call| market.wait_for_reply::<()>(call).is_ok()).count() as u64;
        let purse = market.wait_for_reply(revocation.unwrap())?;
        market.assert_balance(purse, paid_count);
        market.assert_balance(payer, 500 - paid_count);
        partial_count += u32::from((1..300).contains(&paid_count));
    }
    assert!(partial_count > 0, "no revocation came between two deposits");
    Ok(())
}

#[test]
fn waiting_deposit_from_a_spending_facet_delays_no_payment_to_another_purse() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [till, purse, payer, customer, payee] =
        [0, 0, partition, 3, 3].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let facet: Handle = market.call(customer, "create_spending_facet", &(5,))?;
    market.cluster().stop_shard(shard);
    [payer, facet].into_iter().for_each(|source| _ = market.start_call(till, "deposit", &(source, 5)));
    market.transfer(purse, payee, 1)
}

#[test]
fn close_of_a_spending_facet_does_not_depend_on_an_unavailable_partition() -> Result {
    for first_method in ["deposit", "transfer"] {
        let mut market = Market::default();
        let ledger = market.open_partitioned_ledger(4, None);
        let (partition, shard) = find_stoppable_partition(&mut market);
        let [purse, remote_purse] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
        let facet = market.call(purse, "create_spending_facet", &(5,))?;
        let holder = open_token_session(&mut market, facet)?;
        market.cluster().stop_shard(shard);
        market.start_call(purse, first_method, &(remote_purse, 1));
        market.start_call(purse, "get_balance", &NoArguments);
        market.query::<()>(facet, "close");
        assert_error(market.call::<Handle>(holder, "withdraw", &(5, 0)), Status::Retired, "closed");
    }
    Ok(())
}

#[test]
fn freeze_at_the_limit_of_waiting_calls_follows_its_callers_unfreeze() -> Result {
    freeze_at_the_limit(0)
}

#[test]
fn waiting_calls_of_other_accounts_do_not_get_a_freeze_refused() -> Result {
    freeze_at_the_limit(2)
}

/// Returns `purse` as a new account holds it, whose home is not on `stoppable_shard`.
fn share_with_new_account(
    market: &mut Market,
    purse: Handle,
    index: usize,
    stoppable_shard: ShardId,
) -> Result<Handle> {
    let homes = (0..).map(|attempt| {
        let name = format!("other-{index}-{attempt}");
        let home = market.create_account(&name);
        limit_waiting_calls(market, &name);
        (home, market.get_vat_id(home).shard())
    });
    let (home, _) = homes.take(16).find(|&(_, shard)| shard != stoppable_shard).expect("no shard is available");
    market.share_reference(purse, home)
}

/// Lets 4,096 calls of `account` wait, and twice as many freezes.
fn limit_waiting_calls(market: &mut Market, account: &str) {
    market.set_quota(account, "max_pending_calls", 16_384);
}

/// Makes 100 calls every `interval_ms`, until no more can wait.
fn fill_waiting_calls(market: &mut Market, target: Handle, method: &str, interval_ms: u64) {
    let result = (0..200).find_map(|_| {
        let calls = [(); 100].map(|()| match method {
            "set_frozen" => market.start_call(target, method, &(false,)),
            _ => market.start_call(target, method, &NoArguments),
        });
        market.advance_time(Duration::from_millis(interval_ms));
        market.poll_reply::<u64>(calls[99])
    });
    assert_error(result.expect("the limit is not reached"), Status::QuotaExceeded, "waiting calls");
}

#[test]
fn waiting_freezes_do_not_get_the_calls_of_other_accounts_refused() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    limit_waiting_calls(&mut market, "alice");
    let other_purse = share_with_new_account(&mut market, purse, 0, shard)?;
    market.cluster().stop_shard(shard);
    market.start_call(purse, "transfer", &(payee, 1));
    market.start_call(purse, "get_balance", &NoArguments);
    fill_waiting_calls(&mut market, ledger.mint, "set_frozen", 5);
    let read = market.start_call(other_purse, "get_balance", &NoArguments);
    market.advance_time(Duration::from_millis(100));
    market.cluster().start_shard(shard);
    assert_eq!(market.wait_for_reply(read), Ok(9));
    Ok(())
}

fn freeze_at_the_limit(other_account_count: usize) -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    limit_waiting_calls(&mut market, "alice");
    let mut handles = vec![purse];
    for index in 0..other_account_count {
        handles.push(share_with_new_account(&mut market, purse, index, shard)?);
    }
    market.cluster().stop_shard(shard);
    market.start_call(purse, "transfer", &(payee, 1));
    market.start_call(purse, "get_balance", &NoArguments);
    let unfreeze = market.start_call(ledger.mint, "set_frozen", &(false,));
    handles.into_iter().for_each(|purse| fill_waiting_calls(&mut market, purse, "get_balance", 10));
    let freeze = market.start_call(ledger.mint, "set_frozen", &(true,));
    market.advance_time(Duration::from_secs(4));
    market.cluster().start_shard(shard);
    [unfreeze, freeze].into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
    assert_error(market.transfer(ledger.treasury, ledger.treasury, 1), Status::Forbidden, "frozen");
    Ok(())
}

const SHORT_KEY: IdempotencyKey<'static> = IdempotencyKey { text: "order", retention_us: 60_000_000 };

#[test]
fn repeat_of_a_waiting_call_has_no_effect_after_a_long_outage() -> Result {
    for method in ["transfer", "withdraw", "issue", "redeem"] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
        let (partition, shard) = find_stoppable_partition(&mut market);
        let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 100, partition));
        let target = if matches!(method, "issue" | "redeem") { ledger.mint } else { ledger.treasury };
        let session = open_token_session(&mut market, home)?;
        let other_handles = [target, purse].map(|handle| market.share_reference(handle, session).unwrap());
        market.cluster().stop_shard(shard);
        market.start_call(ledger.treasury, "deposit", &(payee, 0));
        market.start_call(ledger.treasury, "get_balance", &NoArguments);
        let calls = [[target, purse], other_handles].map(|[target, purse]| {
            let call = match method {
                "withdraw" => market.start_call(target, method, &(20, 0, SHORT_KEY)),
                "redeem" => market.start_call(target, method, &(purse, 20, SHORT_KEY)),
                _ => market.start_call(target, method, &(purse, 20, NO_MEMO, SHORT_KEY)),
            };
            market.advance_time(Duration::from_secs(2));
            call
        });
        market.advance_time(Duration::from_secs(200));
        market.cluster().start_shard(shard);
        for call in calls {
            market.wait_for_reply::<Option<Handle>>(call)?;
        }
        market.assert_balance(ledger.treasury, if method == "redeem" { 820 } else { 780 });
    }
    Ok(())
}

#[test]
fn repeats_through_a_spending_facet_are_answered_once_their_callers_cancel_has_ended() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 100, partition));
    let facet = market.call(purse, "create_spending_facet", &(100,))?;
    let arguments = (ledger.treasury, 20, NO_MEMO, "order");
    market.call::<()>(facet, "transfer", &arguments)?;
    market.cluster().stop_shard(shard);
    block_purse(&mut market, purse, payee);
    let first_call = market.start_call(facet, "transfer", &(ledger.treasury, 1, NO_MEMO, "other order"));
    let repeats = [(); 100].map(|()| market.start_call(facet, "transfer", &arguments));
    market.advance_time(Duration::from_secs(5));
    repeats.into_iter().for_each(|repeat| assert_eq!(market.poll_reply(repeat), Some(Ok(()))));
    assert_eq!(market.poll_reply::<()>(first_call), None);
    Ok(())
}

#[test]
fn repeat_behind_a_waiting_cancel_finds_its_key() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 100, partition));
    let facet = market.call(purse, "create_spending_facet", &(100,))?;
    let arguments = (ledger.treasury, 20, NO_MEMO, SHORT_KEY);
    market.call::<()>(facet, "transfer", &arguments)?;
    market.cluster().stop_shard(shard);
    market.start_call(purse, "transfer", &(payee, 0));
    market.start_call(purse, "get_balance", &NoArguments);
    // No repeat waits for the cancel, so each finds the key until that expires.
    for _ in 0..25 {
        market.start_call(purse, "cancel_offer", &(1,));
        let repeat = market.start_call(facet, "transfer", &arguments);
        market.advance_time(Duration::from_secs(2));
        assert_eq!(market.poll_reply(repeat), Some(Ok(())));
    }
    market.cluster().start_shard(shard);
    market.assert_balance(purse, 80);
    Ok(())
}

#[test]
fn receipt_of_a_waiting_offer_reaches_another_session() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payer] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let [waiter, repeater, reader] = [(); 3].map(|()| open_token_session(&mut market, purse).unwrap());
    market.cluster().stop_shard(shard);
    market.start_call(purse, "deposit", &(payer, 5));
    market.start_call(purse, "submit_offer", &("order", TEST_AGENT, purse, create_terms(15, 1)));
    market.advance_time(Duration::from_secs(1));
    let receipt = market.start_call(waiter, "wait_for_receipt", &("order",));
    market.advance_time(Duration::from_secs(1));
    market.assert_balance(reader, 10);
    market.cluster().start_shard(shard);
    assert_eq!(market.wait_for_reply(receipt), Ok(create_refund_receipt(15, "expired")));
    // A call that waits has not taken its key, so another caller's would have got it first.
    let conflict = market.start_call(repeater, "withdraw", &(1, 0, "order"));
    assert_error(market.wait_for_reply::<Handle>(conflict), Status::Conflict, "first used");
    Ok(())
}

#[test]
fn repeat_of_an_open_offer_does_not_wait_for_an_unavailable_partition() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 100, partition));
    let arguments = ("order", TEST_AGENT, purse, create_terms(60, 1));
    let offer: Data = market.call(purse, "submit_offer", &arguments)?;
    market.cluster().stop_shard(shard);
    market.start_call(purse, "transfer", &(payee, 1));
    let repeat = market.start_call(purse, "submit_offer", &arguments);
    market.advance_time(Duration::from_secs(1));
    assert_eq!(market.poll_reply(repeat), Some(Ok(offer)));
    market.transfer(purse, ledger.treasury, 1)
}

#[test]
fn cancel_ends_the_waiting_duplicates_of_its_offer() -> Result {
    cancel_waiting_duplicates(3)
}

#[test]
fn cancel_ends_any_number_of_waiting_duplicates_of_its_offer() -> Result {
    [257, 2000].into_iter().try_for_each(cancel_waiting_duplicates)
}

/// Each cancel ends the earlier duplicates that its facet may cancel, also if the shard fails over before all have ended.
#[test]
fn overlapping_cancels_end_only_their_own_waiting_duplicates() -> Result {
    for (failover_delay_ms, has_full_cancel) in [0, 2, 5, 1000].into_iter().flat_map(|ms| [(ms, false), (ms, true)]) {
        let mut market = Market::default();
        let ledger = market.open_partitioned_ledger(4, None);
        let (partition, shard) = find_stoppable_partition(&mut market);
        let [purse, payee] = [3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
        let facet = market.call(purse, "create_spending_facet", &(10,))?;
        let vat = crate::partitions::list_partitions(&mut market)[3];
        let start_offer = |market: &mut Market, target| {
            market.start_call(target, "make_offer", &(7, TEST_AGENT, purse, create_terms(1, 1)))
        };
        market.cluster().stop_shard(shard);
        market.start_call(purse, "transfer", &(payee, 1));
        market.start_call(purse, "get_balance", &NoArguments);
        let (mut cancelled_offers, mut remaining_offers) = (Vec::new(), Vec::new());
        for is_before_full_cancel in [has_full_cancel, false] {
            for _ in 0..300 {
                cancelled_offers.push(start_offer(&mut market, facet));
                let offers = if is_before_full_cancel { &mut cancelled_offers } else { &mut remaining_offers };
                offers.push(start_offer(&mut market, purse));
            }
            if is_before_full_cancel {
                market.start_call(purse, "cancel_offer", &(7,));
            }
        }
        let cancel = market.start_call(facet, "cancel_offer", &(7,));
        remaining_offers.push(start_offer(&mut market, facet));
        market.wait_for_reply::<()>(cancel)?;
        market.advance_time(Duration::from_millis(failover_delay_ms));
        reload_partition(&mut market, vat);
        market.advance_time(Duration::from_secs(5));
        for offer in cancelled_offers {
            assert_eq!(market.poll_reply(offer), Some(Ok(create_refund_receipt(1, "cancelled"))));
        }
        remaining_offers.into_iter().for_each(|offer| assert_eq!(market.poll_reply::<Receipt>(offer), None));
        market.cluster().start_shard(shard);
        market.assert_balance(purse, 8);
        market.assert_no_turn_failed();
    }
    Ok(())
}

fn cancel_waiting_duplicates(duplicate_count: usize) -> Result {
    for has_hold in [false, true] {
        let mut market = Market::default();
        let ledger = market.open_partitioned_ledger(4, None);
        let (partition, shard) = find_stoppable_partition(&mut market);
        let [purse, payee] = [0, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
        let arguments = (7, TEST_AGENT, purse, create_terms(1, 1));
        if has_hold {
            market.start_call(purse, "make_offer", &arguments);
        }
        market.cluster().stop_shard(shard);
        market.start_call(purse, "transfer", &(payee, 1));
        market.start_call(purse, "get_balance", &NoArguments);
        (0..duplicate_count).for_each(|_| _ = market.start_call(purse, "make_offer", &arguments));
        market.call::<()>(purse, "cancel_offer", &(7,))?;
        market.advance_time(Duration::from_secs(1));
        market.cluster().start_shard(shard);
        assert_eq!(market.query::<u64>(purse, "get_balance"), 9, "a duplicate has opened after the cancel");
        assert_eq!(market.audit_ledger(ledger).hold_count, 0);
    }
    Ok(())
}

#[test]
fn journal_starts_in_no_partition_until_all_have_room() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (purse, (_, shard)) = (open_purse(&mut market, ledger, 10, 3), find_stoppable_partition(&mut market));
    market.cluster().stop_shard(shard);
    let call = market.start_call(ledger.mint, "enable_journal", &(1000,));
    market.advance_time(Duration::from_secs(5));
    market.call::<Handle>(purse, "withdraw", &(1, 3))?;
    market.crash_shard_of(ledger.mint);
    assert_eq!(market.poll_reply::<()>(call), None);
    market.cluster().start_shard(shard);
    market.wait_for_reply::<()>(call)?;
    market.call::<Handle>(purse, "withdraw", &(2, 3))?;
    let entries = market.query::<Statement>(purse, "get_statement").entries;
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.amount.count())), [2]);
    Ok(())
}
