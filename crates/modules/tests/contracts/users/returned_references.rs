//! A reference that a call returns permits no more than the one that was called, and ends with it.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_interface::{
    ByteString, Data, Encode, Handle, NoArguments, Receipt, Result, Status, WalletContents, WalletOptions, WalletPurse,
    encode_payload,
};
use kenvat_modules::{COUNTER, CURRENCY_ISSUER, REGISTRY, SWAP_AGENT};
use kenvat_protocol::session::{ClientHandle, Command};

use super::closure::{delete_account, sum_balances};
use super::{DAY_US, create_faulty_market, create_options, export_expiring_token, log_in, rotate_token};
use crate::market::{Market, UNITS, assert_error, create_terms};
use crate::relay::build_relay;

#[test]
fn receipt_has_a_new_purse_only_if_the_source_permits_withdraw() -> Result {
    for seed in 0..3 {
        let mut market = create_faulty_market(seed);
        let (ledger, home, agent) = (market.open_ledger(UNITS), market.home, market.spawn_example(SWAP_AGENT).root);
        let purse = market.call(ledger.treasury, "withdraw", &(100, BTreeMap::from([("spread", seed)])))?;
        let wallet = market.call(home, "create_wallet", &(create_options("a", purse, None, None),))?;
        let WalletPurse { spending, read_only, .. } =
            market.query::<WalletContents>(wallet, "get_contents").purses["cash"];
        let offer_methods = ["make_offer", "submit_offer", "wait_for_receipt"];
        let sources = [
            (spending, false),
            (market.attenuate(purse, Some(&offer_methods), None)?, false),
            (market.attenuate(purse, Some(&[&offer_methods[..], &["withdraw"]].concat()), None)?, true),
            (market.call(purse, "create_spending_facet", &(50,))?, true),
        ];
        let destinations = [read_only, market.query(ledger.treasury, "get_read_only_facet")];
        let mut key = 0_u64;
        for (source, expects_purse) in sources {
            for (destination, is_keyed) in destinations.into_iter().flat_map(|facet| [(facet, false), (facet, true)]) {
                let terms = create_terms(2, 3).with_data(&1).with_timeout(Duration::from_secs(3600));
                key += 1;
                let call = if is_keyed {
                    market.call::<Data>(source, "submit_offer", &(key.to_string(), agent, destination, terms))?;
                    market.start_call(source, "wait_for_receipt", &(key.to_string(),))
                } else {
                    market.start_call(source, "make_offer", &(key, agent, destination, terms))
                };
                market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(3, 2).with_data(&1));
                let receipt: Receipt = market.wait_for_reply(call)?;
                assert_eq!(receipt.purse.is_some(), expects_purse);
                assert_eq!(receipt.reason.is_some_and(|reason| reason.contains("recover_purses")), !expects_purse);
            }
        }
        market.advance_time(Duration::from_secs(10));
        assert_eq!(sum_balances(&mut market, home, ledger.mint), 1000);
    }
    Ok(())
}

#[test]
fn receipt_has_no_purse_of_an_heir() -> Result {
    let mut market = Market::default();
    let (ledger, home, agent) = (market.open_ledger(UNITS), market.home, market.spawn_example(SWAP_AGENT).root);
    let [shop, heir] = ["shop", "estate"].map(|name| market.create_account(name));
    let [treasury, shop_agent] =
        [ledger.treasury, agent].map(|reference| market.share_reference(reference, shop).unwrap());
    let [source, destination] = [100, 0].map(|amount| market.call::<Handle>(treasury, "withdraw", &(amount,)).unwrap());
    let relay = market.spawn(shop, &build_relay(Some(8)), &NoArguments)?.root;
    let [relay, source, destination, agent] =
        [relay, source, destination, shop_agent].map(|reference| market.share_reference(reference, home).unwrap());
    let terms = create_terms(100, 70).with_data(&1).with_timeout(Duration::from_secs(3600));
    // The relay makes the offer for the shop, with the right to reply of its caller.
    let (method, payload) = ("make_offer".into(), encode_payload(&(1, agent, destination, terms)).0.into());
    let handles = [agent, destination, source].map(|handle| ClientHandle::Slot(handle.value)).into_iter().collect();
    let command = Command::Call { target_slot: relay.value, method, payload, handles, is_urgent: false };
    let offer = market.submit_command(relay, command);
    market.run_until_idle();

    delete_account(&mut market, "shop", "estate")?;
    market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(70, 100).with_data(&1));
    assert_eq!(market.wait_for_reply::<Receipt>(offer)?.purse, None);
    assert_eq!(sum_balances(&mut market, heir, ledger.mint), 70);
    Ok(())
}

#[test]
fn rotation_ends_every_reference_to_a_wallet_but_not_its_listed_tokens() -> Result {
    for seed in 0..3 {
        let mut market = create_faulty_market(seed);
        let (ledger, thief) = (market.open_ledger(UNITS), market.create_account("mallory"));
        let (home, purse) =
            (market.home, market.call(ledger.treasury, "withdraw", &(100, BTreeMap::from([("spread", seed)])))?);
        market.call::<Handle>(home, "create_wallet", &(create_options("a", purse, None, None),))?;
        let mut tokens = Vec::new();
        for round in 0..2 {
            let home = market.home;
            let wallet = market.call(home, "get_wallet", &("a",))?;
            tokens.push(export_expiring_token(&mut market, wallet, round, DAY_US)?);
            let stolen_wallet = market.share_reference(wallet, thief)?;
            let stolen_token = market.export_token(thief, stolen_wallet)?;
            let stolen_login = market.open_session(stolen_token)?;
            market.query::<WalletContents>(stolen_login, "get_contents");
            market.call::<()>(home, "set_reference", &("kept", wallet, true))?;

            market.home = rotate_token(&mut market, "alice");
            let home = market.home;
            let kept_wallet = market.call(home, "get_reference", &("kept",))?;
            for wallet in [stolen_wallet, stolen_login, kept_wallet] {
                assert_error(
                    market.call::<WalletContents>(wallet, "get_contents", &NoArguments),
                    Status::Retired,
                    "get_wallet",
                );
            }
            for &token in &tokens {
                let user = market.open_session(token)?;
                market.query::<WalletContents>(user, "get_contents");
            }
        }
        let home = market.home;
        let wallet = market.call(home, "get_wallet", &("a",))?;
        market.query::<WalletContents>(wallet, "get_contents");
        let (user, _) = log_in(&mut market, wallet, 9, DAY_US)?;
        market.call::<()>(home, "delete_wallet", &("a",))?;
        assert_error(market.call::<Data>(user, "get_contents", &NoArguments), Status::Abandoned, "");
    }
    Ok(())
}

#[test]
fn named_references_of_a_wallet_expire_with_it_unless_they_only_receive() -> Result {
    let mut market = Market::default();
    let (ledger, home, counter) = (market.open_ledger(UNITS), market.home, market.spawn_example(COUNTER).root);
    let till = market.query(ledger.treasury, "get_deposit_facet");
    let references = [("counter", counter), ("float", ledger.treasury), ("till", till)];
    let references = Some(references.into_iter().map(|(name, reference)| (name.into(), reference)).collect());
    let options = WalletOptions { references, ..create_options("a", ledger.treasury, None, None) };
    let wallet = market.call(home, "create_wallet", &(options,))?;
    let expiry_us = market.get_time_us() + DAY_US;
    let wallet = market.attenuate(wallet, None, Some(expiry_us))?;
    let references = market.query::<WalletContents>(wallet, "get_contents").references;
    market.query::<u64>(references["float"], "get_id");

    market.advance_time(Duration::from_micros(DAY_US));
    for (name, method) in [("counter", "get_count"), ("float", "get_id")] {
        assert_error(market.call::<Data>(references[name], method, &NoArguments), Status::Forbidden, "expired");
    }
    market.transfer(ledger.treasury, references["till"], 1)
}

#[test]
fn facet_expires_with_the_reference_that_has_returned_it() -> Result {
    for seed in 0..3 {
        let mut market = create_faulty_market(seed);
        let ledger = market.open_ledger(UNITS);
        let purse = market.call(ledger.treasury, "withdraw", &(100, BTreeMap::from([("spread", seed)])))?;
        let [deposit, read_only] =
            ["get_deposit_facet", "get_read_only_facet"].map(|method| market.query(purse, method));
        let expiry_us = market.get_time_us() + DAY_US;
        // Each row has the target, the method, its arguments, a method of the result, and whether that expires.
        let cases: [(Handle, &str, &dyn Encode, &str, bool); 10] = [
            (purse, "get_deposit_facet", &NoArguments, "get_id", true),
            (deposit, "get_deposit_facet", &NoArguments, "get_id", true),
            (purse, "get_read_only_facet", &NoArguments, "get_balance", true),
            (read_only, "get_read_only_facet", &NoArguments, "get_balance", true),
            (purse, "create_spending_facet", &(5,), "get_spending_limit", true),
            (ledger.mint, "get_treasury", &NoArguments, "get_balance", true),
            (ledger.mint, "get_auditor", &NoArguments, "get_info", true),
            (purse, "get_ledger", &NoArguments, "get_info", false),
            (purse, "withdraw", &(5,), "get_balance", false),
            (ledger.public_facet, "create_purse", &NoArguments, "get_balance", false),
        ];
        let results = cases.map(|(target, method, arguments, probe, _)| {
            let target = market.attenuate(target, None, Some(expiry_us)).unwrap();
            let result = market.call(target, method, arguments).unwrap();
            market.query::<Data>(result, probe);
            result
        });
        let expiring_deposit = market.attenuate(deposit, None, Some(expiry_us))?;
        let refusal = market.call::<Handle>(expiring_deposit, "get_read_only_facet", &NoArguments);
        assert_error(refusal, Status::Forbidden, "needs a full purse");

        market.advance_time(Duration::from_micros(DAY_US));
        for ((_, method, _, probe, expires), result) in cases.into_iter().zip(results) {
            let status = market.call::<Data>(result, probe, &NoArguments).err().map(|error| error.status());
            assert_eq!(status, expires.then_some(Status::Forbidden), "the result of {method}");
        }
    }
    Ok(())
}

/// See `journal/bugs/revocations-without-a-fix.md`.
#[test]
#[should_panic(expected = "the call must fail")]
fn known_issue_purse_that_was_revoked_after_a_backup_stays_revoked_in_its_restore() {
    let mut market = Market::default();
    let (ledger, home, thief) = (market.open_ledger(UNITS), market.home, market.create_account("mallory"));
    let stolen_purse = market.share_reference(ledger.treasury, thief).unwrap();
    market.call::<()>(thief, "set_reference", &("loot", stolen_purse)).unwrap();
    market.run_until_idle();
    let shards = Vec::from_iter(market.cluster().shard_ids());
    let backup = Vec::from_iter(shards.iter().map(|&shard| market.cluster().get_state(shard).values.clone()));
    market.call::<Handle>(home, "revoke_purse", &(ledger.treasury,)).unwrap();

    market.run_until_idle();
    shards.iter().for_each(|&shard| market.cluster().stop_shard(shard));
    shards.iter().zip(backup).for_each(|(&shard, values)| market.cluster().get_state(shard).values = values);
    market.restore_stopped_shards();
    let thief = rotate_token(&mut market, "mallory");
    let stolen_purse = market.call(thief, "get_reference", &("loot",)).unwrap();
    assert_error(market.call::<u64>(stolen_purse, "get_balance", &NoArguments), Status::Retired, "revoked");
}

/// See `journal/bugs/revocations-without-a-fix.md`.
#[test]
#[should_panic(expected = "it still exists")]
fn known_issue_new_mint_replaces_the_policy_that_a_revoked_one_has_set() {
    let mut market = Market::default();
    let (home, thief) = (market.home, market.create_account("mallory"));
    let [old_policy, new_policy] = [(); 2].map(|()| market.spawn_example(CURRENCY_ISSUER));
    let ledger = market.open_ledger_with_policy(UNITS, Some(old_policy.root));
    market.query::<()>(old_policy.control, "delete");
    let hostile_policy = market.spawn(thief, CURRENCY_ISSUER, &NoArguments).unwrap().root;
    let stolen_mint = market.share_reference(ledger.mint, thief).unwrap();
    market.call::<()>(stolen_mint, "replace_policy", &(hostile_policy,)).unwrap();

    let mint = market.call(home, "revoke_mint", &(ledger.mint,)).unwrap();
    market.call::<()>(mint, "replace_policy", &(new_policy.root,)).unwrap();
}

/// See `journal/bugs/returned-facet-outlives-expiry.md`.
#[test]
#[should_panic(expected = "the call must fail")]
fn known_issue_result_of_a_contract_expires_with_the_reference_that_was_called() {
    let mut market = Market::default();
    let (purse, registry) = (market.open_ledger(UNITS).treasury, market.spawn_example(REGISTRY).root);
    market.call::<()>(registry, "put", &("purse", ByteString(Vec::new()), [purse])).unwrap();
    let expiry_us = market.get_time_us() + DAY_US;
    let expiring_registry = market.attenuate(registry, None, Some(expiry_us)).unwrap();
    let (_, purses): (ByteString, Vec<Handle>) = market.call(expiring_registry, "get", &("purse",)).unwrap();
    market.advance_time(Duration::from_micros(DAY_US));
    assert_error(market.call::<u64>(purses[0], "get_balance", &NoArguments), Status::Forbidden, "expired");
}

#[test]
fn inherited_expiry_of_a_destination_diverts_no_payout_of_an_open_offer() -> Result {
    let mut market = Market::default();
    let (ledger, home, agent) = (market.open_ledger(UNITS), market.home, market.spawn_example(SWAP_AGENT).root);
    let [source, savings] = [100, 0].map(|amount| market.open_purse(ledger, amount));
    let references = [("full", savings), ("attenuated", market.attenuate(savings, Some(&["deposit"]), None)?)];
    let references = Some(references.into_iter().map(|(name, reference)| (name.into(), reference)).collect());
    let options = WalletOptions { references, ..create_options("a", source, None, None) };
    let wallet = market.call(home, "create_wallet", &(options,))?;
    let expiry_us = market.get_time_us() + 60_000_000;
    let [wallet, expiring_savings] = [wallet, savings].map(|own| market.attenuate(own, None, Some(expiry_us)).unwrap());
    let references = market.query::<WalletContents>(wallet, "get_contents").references;
    // Each row has a destination, and whether its payout is diverted.
    let cases = [
        (references["full"], false),
        (references["attenuated"], false),
        (market.query(expiring_savings, "get_deposit_facet"), false),
        (expiring_savings, true),
        (market.attenuate(references["full"], None, Some(expiry_us - 1))?, true),
    ];
    let start_offer = |market: &mut Market, key: usize, destination: Handle| {
        let terms = create_terms(2, 3).with_data(&(key as u64)).with_timeout(Duration::from_secs(3600));
        market.start_call(source, "make_offer", &(key as u64, agent, destination, terms))
    };
    let mut offers = Vec::new();
    for (destination, is_diverted) in cases {
        offers.push((start_offer(&mut market, offers.len(), destination), is_diverted));
    }
    market.advance_time(Duration::from_secs(61));
    offers.push((start_offer(&mut market, offers.len(), references["full"]), true));
    for (key, (offer, is_diverted)) in (0_u64..).zip(offers) {
        market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(3, 2).with_data(&key));
        let receipt: Receipt = market.wait_for_reply(offer)?;
        assert_eq!((receipt.amount, receipt.purse.is_some()), (3.into(), is_diverted), "offer {key}");
    }
    market.assert_balance(savings, 9);
    Ok(())
}

#[test]
fn recovered_spending_facet_of_an_expired_reference_can_only_be_closed() -> Result {
    let mut market = Market::default();
    let (ledger, borrower) = (market.open_ledger(UNITS), market.create_account("borrower"));
    let expiry_us = market.get_time_us() + DAY_US;
    let loan = market.attenuate(ledger.treasury, None, Some(expiry_us))?;
    let [loan, public_facet] = [loan, ledger.public_facet].map(|own| market.share_reference(own, borrower).unwrap());
    market.call::<Handle>(loan, "create_spending_facet", &(100,))?;
    let [facet] = market.recover_purses(borrower, public_facet)[..] else { panic!("expected one facet") };
    let destination = market.query(public_facet, "create_purse");
    market.transfer(facet, destination, 1)?;

    market.advance_time(Duration::from_micros(DAY_US));
    assert_error(market.transfer(facet, destination, 1), Status::Forbidden, "expired");
    assert_error(market.call::<()>(destination, "deposit", &(facet, 1)), Status::Forbidden, "expired");
    assert_error(market.call::<Handle>(facet, "withdraw", &(1,)), Status::Forbidden, "expired");
    market.call(facet, "close", &NoArguments)
}

#[test]
fn no_later_answer_of_a_purse_overtakes_an_expiring_facet() -> Result {
    for seed in 0..6 {
        let mut market = create_faulty_market(seed);
        let ledger = market.open_ledger(UNITS);
        let purse = market.call(ledger.treasury, "withdraw", &(100, BTreeMap::from([("spread", seed)])))?;
        let expiry_us = market.get_time_us() + DAY_US;
        let purse = market.attenuate(purse, None, Some(expiry_us))?;
        let methods = ["get_deposit_facet", "get_balance"].repeat(1000);
        let mut calls = Vec::from_iter(methods.iter().map(|method| market.start_call(purse, method, &NoArguments)));
        market.wait_until("all calls are answered", |harness| {
            let answers = Vec::from_iter(calls.iter().map(|&call| harness.poll_payload(call)));
            let successes = answers.iter().filter(|answer| !matches!(answer, Some(Err(_))));
            assert!(successes.is_sorted_by_key(Option::is_none), "an answer has overtaken an earlier one");
            let mut answers = answers.iter();
            calls.retain(|_| answers.next().is_some_and(Option::is_none));
            calls.is_empty().then_some(())
        });
    }
    Ok(())
}
