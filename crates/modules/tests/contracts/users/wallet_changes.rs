//! Replacing and deleting a wallet: its keys, the order of the changes, and their failures.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::HarnessOptions;
use kenvat_interface::{
    Allowance, ByteString, Data, Handle, NoArguments, Receipt, Result, Status, SubmittedOffer, WalletContents,
    WalletOptions,
};
use kenvat_kernel::restore::build_id_skip_batch;
use kenvat_modules::SWAP_AGENT;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{ShardId, Token};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::closure::set_disabled;
use super::{DAY_US, create_faulty_market, create_options, log_in, rotate_token};
use crate::market::{Ledger, Market, UNITS, assert_error, create_terms};

/// Neither the root shard nor that of the market's home.
const REMOTE_SHARD: ShardId = ShardId(3);

fn open_purse_on(market: &mut Market, ledger: Ledger, shard: ShardId) -> Handle {
    market.call(ledger.treasury, "withdraw", &(100, BTreeMap::from([("spread", shard.0 - 1)]))).unwrap()
}

fn replace_wallet(market: &mut Market, options: WalletOptions) -> Result<Handle> {
    let home = market.home;
    market.call(home, "create_wallet", &(options, true))
}

fn get_spending_facet(market: &mut Market, wallet: Handle) -> Handle {
    market.query::<WalletContents>(wallet, "get_contents").purses["cash"].spending
}

fn pay_once(market: &mut Market, wallet: Handle, till: Handle, key: &str) -> Result {
    let facet = get_spending_facet(market, wallet);
    market.call(facet, "transfer", &(till, 20, (), key))
}

/// Returns the options of a wallet whose `cash` is on the root shard, and whose `bonus` is on [`REMOTE_SHARD`].
fn create_split_options(market: &mut Market, ledger: Ledger) -> WalletOptions {
    let [cash, bonus] = [ShardId::ROOT, REMOTE_SHARD].map(|shard| open_purse_on(market, ledger, shard));
    let mut options = create_options("a", cash, None, None);
    options.purses.insert("bonus".into(), Allowance { purse: bonus, limit: None, period_us: None });
    options
}

#[test]
fn deletion_of_a_wallet_is_answered_after_its_payments_are_credited() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let [purse, till] = [ShardId::ROOT, REMOTE_SHARD].map(|shard| open_purse_on(&mut market, ledger, shard));
    let wallet = replace_wallet(&mut market, create_options("a", purse, None, None))?;
    let facet = get_spending_facet(&mut market, wallet);
    market.cluster().stop_shard(REMOTE_SHARD);
    let payment = market.start_call(facet, "transfer", &(till, 20));
    market.advance_time(Duration::from_secs(1));
    let deletion = market.start_call(home, "delete_wallet", &("a",));
    market.advance_time(Duration::from_secs(10));
    market.cluster().crash_shard(ShardId::ROOT);
    market.advance_time(Duration::from_secs(10));
    assert_eq!(market.poll_reply::<()>(deletion), None);
    assert_error(market.call::<()>(facet, "transfer", &(purse, 1)), Status::Retired, "closed");
    market.cluster().start_shard(REMOTE_SHARD);
    [payment, deletion].into_iter().try_for_each(|call| market.wait_for_reply(call))
}

#[test]
fn keys_belong_to_the_subject_in_every_version_of_its_wallet() -> Result {
    for seed in 0..4 {
        let mut market = create_faulty_market(seed);
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let (purse, till) = (open_purse_on(&mut market, ledger, REMOTE_SHARD), market.open_purse(ledger, 0));
        let wallet = replace_wallet(&mut market, create_options("a", purse, Some(50), None))?;
        pay_once(&mut market, wallet, till, "order")?;

        replace_wallet(&mut market, create_options("a", purse, Some(60), None))?;
        pay_once(&mut market, wallet, till, "order")?;
        replace_wallet(&mut market, create_options("a", till, None, None))?;
        let purse = market.call(home, "revoke_purse", &(purse,))?;
        replace_wallet(&mut market, create_options("a", purse, None, None))?;
        pay_once(&mut market, wallet, till, "order")?;
        market.call::<()>(home, "delete_wallet", &("a",))?;
        let wallet = replace_wallet(&mut market, create_options("a", purse, None, None))?;
        pay_once(&mut market, wallet, till, "order")?;
        market.assert_balance(till, 20);

        let other_wallet = replace_wallet(&mut market, create_options("b", purse, None, None))?;
        pay_once(&mut market, other_wallet, till, "order")?;
        let plain_facet = market.call(purse, "create_spending_facet", &(20, (), "a"))?;
        market.call::<()>(plain_facet, "transfer", &(till, 20, (), "order"))?;
        market.assert_balance(till, 60);
    }
    Ok(())
}

#[test]
fn keys_from_before_the_finalization_survive_a_replacement_and_a_deletion() -> Result {
    for is_deleted_first in [false, true] {
        let mut market =
            Market::new(HarnessOptions { format_version: FORMAT_VERSION_5 - 1, ..HarnessOptions::default() });
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let (purse, till) = (open_purse_on(&mut market, ledger, REMOTE_SHARD), market.open_purse(ledger, 0));
        replace_wallet(&mut market, create_options("a", purse, Some(1), None))?;
        let wallet = replace_wallet(&mut market, create_options("a", purse, None, None))?;
        pay_once(&mut market, wallet, till, "order")?;

        market.cluster().set_format_version(FORMAT_VERSION_5);
        for is_deleted in [is_deleted_first, !is_deleted_first] {
            if is_deleted {
                market.call::<()>(home, "delete_wallet", &("a",))?;
            }
            let wallet = replace_wallet(&mut market, create_options("a", purse, None, None))?;
            pay_once(&mut market, wallet, till, "order")?;
            market.assert_balance(till, 20);
        }
    }
    Ok(())
}

#[test]
fn replaced_wallet_finds_the_receipt_of_an_earlier_offer() -> Result {
    let mut market = Market::default();
    let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_example(SWAP_AGENT).root);
    let purse = market.open_purse(ledger, 100);
    let mut facet = purse;
    for _ in 0..2 {
        let wallet = replace_wallet(&mut market, create_options("a", purse, None, None))?;
        facet = get_spending_facet(&mut market, wallet);
        let terms = create_terms(10, 30).with_data(&1);
        market.call::<SubmittedOffer>(facet, "submit_offer", &("bid", agent, purse, terms))?;
    }
    market.assert_balance(purse, 90);
    market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(30, 10).with_data(&1));
    assert_eq!(market.call::<Receipt>(facet, "wait_for_receipt", &("bid",))?.amount, 30.into());
    Ok(())
}

#[test]
fn pipelined_calls_of_one_subject_take_effect_in_their_order() -> Result {
    for seed in 0..4 {
        let mut market = create_faulty_market(seed);
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let slow_options = create_split_options(&mut market, ledger);
        let fast_options = create_options("a", slow_options.purses["cash"].purse, Some(0), None);
        let calls = [
            market.start_call(home, "create_wallet", &(&slow_options,)),
            market.start_call(home, "get_wallet", &("a",)),
            market.start_call(home, "create_wallet", &(&fast_options,)),
            market.start_call(home, "create_wallet", &(&slow_options, true)),
            market.start_call(home, "delete_wallet", &("a",)),
            market.start_call(home, "get_wallet", &("a",)),
            market.start_call(home, "create_wallet", &(&slow_options,)),
            market.start_call(home, "create_wallet", &(&fast_options, true)),
        ];
        let results = calls.map(|call| market.wait_for_reply::<Option<Handle>>(call));
        assert_eq!(results.each_ref().map(Result::is_ok), [true, true, false, true, true, false, true, true]);
        let wallet = market.call(home, "get_wallet", &("a",))?;
        let facet = get_spending_facet(&mut market, wallet);
        assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 0);
        assert_eq!(market.recover_purses(home, ledger.mint).len(), 4, "three purses and one facet");
    }
    Ok(())
}

#[test]
fn replacement_is_not_refused_once_it_has_taken_effect() -> Result {
    let mut market = Market::default();
    let (ledger, home, administration) = (market.open_ledger(UNITS), market.home, market.administration());
    let options = create_split_options(&mut market, ledger);
    let cash = options.purses["cash"].purse;
    let wallet = replace_wallet(&mut market, create_options("a", cash, None, None))?;
    replace_wallet(&mut market, options)?;

    market.cluster().stop_shard(REMOTE_SHARD);
    let replacement = market.start_call(home, "create_wallet", &(create_options("a", cash, None, None), true));
    market.advance_time(Duration::from_secs(1));
    pay_once(&mut market, wallet, cash, "during the outage")?;
    let disabling = market.start_call(administration, "set_account_disabled", &("alice", true));
    market.advance_time(Duration::from_secs(1));
    market.cluster().start_shard(REMOTE_SHARD);
    market.wait_for_reply::<()>(disabling)?;
    set_disabled(&mut market, "alice", false)?;
    market.wait_for_reply::<Handle>(replacement)?;
    pay_once(&mut market, wallet, cash, "after the outage")
}

#[test]
fn deletion_stops_the_available_purses_at_once_and_is_answered_when_all_have_stopped() -> Result {
    for is_replaced_first in [false, true] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let options = create_split_options(&mut market, ledger);
        let cash = options.purses["cash"].purse;
        let wallet = replace_wallet(&mut market, create_options("a", cash, None, None))?;
        replace_wallet(&mut market, options)?;
        let (user, _) = log_in(&mut market, wallet, 1, DAY_US)?;

        market.cluster().stop_shard(REMOTE_SHARD);
        if is_replaced_first {
            market.start_call(home, "create_wallet", &(create_options("a", cash, None, None), true));
            market.advance_time(Duration::from_secs(1));
        }
        let facet = get_spending_facet(&mut market, wallet);
        let deletion = market.start_call(home, "delete_wallet", &("a",));
        market.advance_time(Duration::from_secs(1));
        assert_error(market.transfer(facet, cash, 1), Status::Retired, "closed");
        assert_error(market.call::<Data>(user, "get_contents", &NoArguments), Status::Abandoned, "");
        assert!(market.poll_reply::<()>(deletion).is_none(), "the facet of `bonus` is still open");
        market.cluster().start_shard(REMOTE_SHARD);
        market.wait_for_reply::<()>(deletion)?;
        assert_eq!(market.recover_purses(home, ledger.mint).len(), 3);
    }
    Ok(())
}

#[test]
fn rotation_ends_the_changes_that_wait() -> Result {
    let mut market = Market::default();
    let (ledger, home, thief) = (market.open_ledger(UNITS), market.home, market.create_account("mallory"));
    let thief = if market.get_vat_id(thief).shard() == REMOTE_SHARD { market.create_account("eve") } else { thief };
    let options = create_split_options(&mut market, ledger);
    let cash = options.purses["cash"].purse;
    replace_wallet(&mut market, create_options("a", cash, Some(7), None))?;
    let [stolen_home, stolen_purse] =
        [home, options.purses["bonus"].purse].map(|reference| market.share_reference(reference, thief).unwrap());

    market.cluster().stop_shard(REMOTE_SHARD);
    let calls = [
        market.start_call(stolen_home, "create_wallet", &(create_options("a", stolen_purse, None, None), true)),
        market.start_call(stolen_home, "delete_wallet", &("a",)),
    ];
    market.advance_time(Duration::from_secs(1));
    let administration = market.administration();
    let rotation = market.start_call(administration, "rotate_token", &("alice", "00".repeat(32)));
    market.advance_time(Duration::from_secs(1));
    market.cluster().start_shard(REMOTE_SHARD);
    market.wait_for_reply::<Data>(rotation)?;
    for call in calls {
        assert_error(market.wait_for_reply::<Option<Handle>>(call), Status::Retired, "rotation");
    }
    let home = rotate_token(&mut market, "alice");
    let wallet = market.call(home, "get_wallet", &("a",))?;
    let facet = get_spending_facet(&mut market, wallet);
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 7);
    Ok(())
}

#[test]
fn changes_that_wait_for_a_shard_are_bounded() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let options = create_split_options(&mut market, ledger);
    market.cluster().stop_shard(REMOTE_SHARD);
    let mut calls = Vec::new();
    for _ in 0..257 {
        calls.push(market.start_call(home, "create_wallet", &(&options, true)));
        market.advance_time(Duration::from_millis(10));
    }
    assert_error(market.wait_for_reply::<Data>(calls.pop().unwrap()), Status::Overloaded, "");
    market.cluster().start_shard(REMOTE_SHARD);
    calls.into_iter().try_for_each(|call| market.wait_for_reply::<Handle>(call).map(drop))
}

#[test]
fn error_does_not_quote_a_long_name() {
    let mut market = Market::default();
    let (ledger, long_name) = (market.open_ledger(UNITS), "\u{1}".repeat(200_000));
    let mut options = create_options("a", ledger.treasury, None, None);
    options.references = Some(BTreeMap::from([(long_name, ledger.treasury)]));
    let error = replace_wallet(&mut market, options).unwrap_err();
    assert!(error.message().len() < 1000 && error.message().contains("must have 1 to 128 characters"));
}

#[test]
fn change_whose_request_a_salvage_may_have_lost_blocks_no_later_one() -> Result {
    for is_closing in [false, true] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let split_options = create_split_options(&mut market, ledger);
        let local_options = create_options("a", split_options.purses["cash"].purse, Some(7), None);
        replace_wallet(&mut market, local_options.clone())?;
        let [old_options, new_options] =
            if is_closing { [split_options, local_options.clone()] } else { [local_options.clone(), split_options] };
        replace_wallet(&mut market, old_options)?;
        // The shard never answers.
        market.cluster().stop_shard(REMOTE_SHARD);
        let lost_call = market.start_call(home, "create_wallet", &(new_options, true));
        market.advance_time(Duration::from_secs(1));

        let home_shard = market.get_vat_id(home).shard();
        market.cluster().stop_shard(home_shard);
        let state = market.cluster().get_state(home_shard);
        let batch = build_id_skip_batch(state, &mut ChaCha8Rng::seed_from_u64(1)).unwrap();
        state.apply_batch(&batch.into_bytes()).unwrap();
        market.cluster().start_shard(home_shard);
        let wallet = replace_wallet(&mut market, local_options)?;
        assert_error(market.wait_for_reply::<Handle>(lost_call), Status::Abandoned, "restore");
        let facet = get_spending_facet(&mut market, wallet);
        assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 7);
    }
    Ok(())
}

#[test]
fn change_that_waits_for_a_shard_delays_neither_a_deletion_nor_the_new_home() -> Result {
    for is_rotated in [false, true] {
        let mut market = Market::default();
        let (ledger, mut home) = (market.open_ledger(UNITS), market.home);
        let other_home = ["bob", "carol"].map(|name| market.create_account(name))[1];
        let options = create_split_options(&mut market, ledger);
        replace_wallet(&mut market, create_options("a", options.purses["cash"].purse, None, None))?;
        let [old_home, remote_purse] = [home, options.purses["bonus"].purse]
            .map(|reference| market.share_reference(reference, other_home).unwrap());
        market.cluster().stop_shard(REMOTE_SHARD);
        let calls = [(); 2].map(|()| {
            market.start_call(old_home, "create_wallet", &(create_options("a", remote_purse, None, None), true))
        });
        market.advance_time(Duration::from_secs(if is_rotated { 1 } else { 4 }));
        if is_rotated {
            let token = Token { shard: market.get_vat_id(home).shard(), secret: [9; 32] };
            let administration = market.administration();
            market.start_call(administration, "rotate_token", &("alice", ByteString(token.to_hash().0.into())));
            market.advance_time(Duration::from_millis(100));
            home = market.open_session(token)?;
        }
        market.call::<()>(home, "delete_wallet", &("a",))?;
        for call in calls {
            let expected_status = if is_rotated { Status::Retired } else { Status::Conflict };
            assert_error(market.wait_for_reply::<Handle>(call), expected_status, "");
        }

        market.cluster().start_shard(REMOTE_SHARD);
        market.advance_time(Duration::from_secs(10));
        let ledger_id = market.get_vat_id(ledger.mint).0;
        let mint = market.call(home, "recover_mint", &(ledger_id,))?;
        assert_eq!(market.recover_purses(home, mint).len(), 3, "no facet is left");
    }
    Ok(())
}

#[test]
fn deletion_that_arrives_early_fails_the_changes_that_keep_waiting() -> Result {
    for (change_count, has_failover) in [(1, false), (2, true), (256, false)] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let options = create_split_options(&mut market, ledger);
        let cash = options.purses["cash"].purse;
        let wallet = replace_wallet(&mut market, create_options("a", cash, None, None))?;
        let facet = get_spending_facet(&mut market, wallet);
        market.cluster().stop_shard(REMOTE_SHARD);
        let mut changes = Vec::new();
        for _ in 0..change_count {
            changes.push(market.start_call(home, "create_wallet", &(&options, true)));
            market.advance_time(Duration::from_millis(10));
        }
        let deletion = market.start_call(home, "delete_wallet", &("a",));
        market.advance_time(Duration::from_millis(100));
        if has_failover {
            let home_shard = market.get_vat_id(home).shard();
            market.cluster().crash_shard(home_shard);
        }
        market.advance_time(Duration::from_secs(5));
        assert_error(market.transfer(facet, cash, 1), Status::Retired, "closed");
        market.wait_for_reply::<()>(deletion)?;
        for change in changes {
            assert_error(market.wait_for_reply::<Handle>(change), Status::Conflict, "deleted");
        }
        market.cluster().start_shard(REMOTE_SHARD);
        market.advance_time(Duration::from_secs(10));
        assert_eq!(market.recover_purses(home, ledger.mint).len(), 3, "no facet is left");
    }
    Ok(())
}

#[test]
fn keys_from_before_the_finalization_survive_for_each_name_of_a_purse() -> Result {
    for is_deleted in [false, true] {
        let mut market =
            Market::new(HarnessOptions { format_version: FORMAT_VERSION_5 - 1, ..HarnessOptions::default() });
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let (purse, till) = (open_purse_on(&mut market, ledger, REMOTE_SHARD), market.open_purse(ledger, 0));
        let mut options = create_options("a", purse, None, None);
        for name in ["games", "groceries"] {
            options.purses.insert(name.into(), Allowance { purse, limit: Some(50), period_us: None });
        }
        for _ in 0..3 {
            let wallet = replace_wallet(&mut market, options.clone())?;
            for (name, facets) in market.query::<WalletContents>(wallet, "get_contents").purses {
                market.call::<()>(facets.spending, "transfer", &(till, 5, (), name))?;
            }
            market.assert_balance(till, 15);
            market.cluster().set_format_version(FORMAT_VERSION_5);
            if is_deleted {
                market.call::<()>(home, "delete_wallet", &("a",))?;
            }
        }
    }
    Ok(())
}

#[test]
fn repeat_after_a_replacement_gets_the_success_of_one_name_and_not_the_failure_of_another() -> Result {
    for [small_name, large_name] in [["games", "groceries"], ["groceries", "games"]] {
        let mut market =
            Market::new(HarnessOptions { format_version: FORMAT_VERSION_5 - 1, ..HarnessOptions::default() });
        let ledger = market.open_ledger(UNITS);
        let (purse, till) = (open_purse_on(&mut market, ledger, REMOTE_SHARD), market.open_purse(ledger, 0));
        let mut options = create_options("a", purse, None, None);
        for (name, limit) in [(small_name, 1), (large_name, 50)] {
            options.purses.insert(name.into(), Allowance { purse, limit: Some(limit), period_us: None });
        }
        let pay = |market: &mut Market, wallet, name: &str| {
            let facet = market.query::<WalletContents>(wallet, "get_contents").purses[name].spending;
            market.call::<()>(facet, "transfer", &(till, 5, (), "order"))
        };
        let wallet = replace_wallet(&mut market, options.clone())?;
        assert!(pay(&mut market, wallet, small_name).is_err());
        pay(&mut market, wallet, large_name)?;
        market.cluster().set_format_version(FORMAT_VERSION_5);
        let wallet = replace_wallet(&mut market, options)?;
        pay(&mut market, wallet, large_name)?;
        market.assert_balance(till, 5);
    }
    Ok(())
}
