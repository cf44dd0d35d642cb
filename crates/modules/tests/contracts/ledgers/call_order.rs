//! The order of one caller's calls, with and without a policy and partitions.

use kenvat_interface::{Data, Handle, NoArguments, Result};
use kenvat_modules::CURRENCY_ISSUER;

use super::open_purse;
use super::quotas::open_token_session;
use crate::market::{ITEMS, Market};
use crate::policy::answer_request;

#[test]
fn deposit_from_a_remote_spending_facet_follows_the_payment_into_its_purse() -> Result {
    for has_policy in [false, true] {
        let mut market = Market::default();
        let policy = has_policy.then(|| market.spawn_example(CURRENCY_ISSUER).root);
        let ledger = market.open_partitioned_ledger(3, policy);
        let [payer, till, wallet, shop] = [(10, 0), (0, 0), (0, 1), (0, 2)]
            .map(|(amount, partition)| open_purse(&mut market, ledger, amount, partition));
        let facet: Handle = market.call(wallet, "create_spending_facet", &(5,))?;
        market.start_call(payer, "transfer", &(shop, 1));
        market.start_call(payer, "get_balance", &NoArguments);
        market.start_call(payer, "transfer", &(wallet, 5));
        market.call::<()>(till, "deposit", &(facet, 5))?;
    }
    Ok(())
}

#[test]
fn read_follows_its_callers_deposit_under_a_policy() {
    for partition_count in [1, 2] {
        let mut market = Market::default();
        let policy = market.spawn_example(CURRENCY_ISSUER).root;
        let ledger = market.open_partitioned_ledger(partition_count, Some(policy));
        let purse = open_purse(&mut market, ledger, 0, partition_count - 1);
        market.start_call(purse, "deposit", &(ledger.treasury, 5));
        market.assert_balance(purse, 5);
    }
}

#[test]
fn issue_follows_the_earlier_debits_of_the_treasury_under_a_policy() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_example(CURRENCY_ISSUER).root;
    let ledger = market.open_ledger_with_policy(ITEMS, Some(policy));
    let withdrawal = market.start_call(ledger.treasury, "withdraw", &([1],));
    let issues = [1, 2].map(|item| market.start_call(ledger.mint, "issue", &(ledger.treasury, [item], "balcony")));
    market.wait_for_reply::<Handle>(withdrawal)?;
    assert_eq!(issues.map(|call| market.wait_for_reply::<()>(call).is_ok()), [false, true]);
    assert_eq!(market.call(ledger.public_facet, "get_item_metadata", &(2,)), Ok("balcony".to_owned()));
    Ok(())
}

#[test]
fn purses_that_deposit_from_each_other_under_a_policy_do_not_deadlock() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_example(CURRENCY_ISSUER).root;
    let ledger = market.open_partitioned_ledger(3, Some(policy));
    let purses = [1, 1, 2, 2].map(|partition| open_purse(&mut market, ledger, 5, partition));
    let mut calls = Vec::new();
    for [purse, neighbor, remote_purse] in [[0, 1, 3], [2, 3, 1]].map(|indexes| indexes.map(|index| purses[index])) {
        calls.push(market.start_call(purse, "deposit", &(remote_purse, 1)));
        calls.push(market.start_call(purse, "transfer", &(neighbor, 6)));
        calls.push(market.start_call(neighbor, "get_balance", &NoArguments));
    }
    calls.into_iter().try_for_each(|call| market.wait_for_reply::<Data>(call).map(drop))?;
    purses.into_iter().zip([0, 10, 0, 10]).for_each(|(purse, unit_count)| market.assert_balance(purse, unit_count));
    Ok(())
}

/// The test plays the policy, and reads through a forwarder in its vat.
#[test]
fn policy_can_read_a_purse_whose_calls_wait_for_its_verdict() -> Result {
    for partition_count in [1, 2] {
        let mut market = Market::default();
        let policy = market.spawn_fixture().root;
        let ledger = market.open_partitioned_ledger(partition_count, Some(policy));
        let creation = market.start_call(ledger.public_facet, "create_purse", &(0,));
        answer_request(&mut market, policy, 0, None);
        let purse: Handle = market.wait_for_reply(creation)?;
        let forwarder: Handle = market.call(policy, "create_forwarder", &(purse,))?;
        let other_session = open_token_session(&mut market, purse)?;
        market.start_call(ledger.treasury, "transfer", &(purse, 5));
        let balance = market.start_call(purse, "get_balance", &NoArguments);
        market.start_call(purse, "transfer", &(ledger.treasury, 1));
        market.run_until_idle();
        market.start_call(other_session, "get_balance", &NoArguments);
        market.run_until_idle();
        market.assert_balance(forwarder, 0);
        answer_request(&mut market, policy, 1, None);
        assert_eq!(market.wait_for_reply(balance), Ok(5));

        let read = market.start_call(forwarder, "get_balance", &NoArguments);
        answer_request(&mut market, policy, 2, None);
        assert_eq!(market.wait_for_reply(read), Ok(5));
    }
    Ok(())
}

#[test]
fn purses_that_the_policy_deposits_from_each_other_do_not_deadlock() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_fixture().root;
    let ledger = market.open_partitioned_ledger(2, Some(policy));
    let purses = [0, 1].map(|partition| {
        let withdrawal = market.start_call(ledger.treasury, "withdraw", &(5, partition));
        answer_request(&mut market, policy, partition as usize, None);
        market.wait_for_reply::<Handle>(withdrawal).unwrap()
    });
    let forwarders = purses.map(|purse| market.call::<Handle>(policy, "create_forwarder", &(purse,)).unwrap());
    market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
    let mut calls = Vec::new();
    for (forwarder, other_purse) in [(forwarders[0], purses[1]), (forwarders[1], purses[0])] {
        calls.extend(["deposit", "transfer"].map(|method| market.start_call(forwarder, method, &(other_purse, 1))));
        calls.push(market.start_call(forwarder, "get_balance", &NoArguments));
    }
    (2..6).for_each(|index| answer_request(&mut market, policy, index, None));
    calls.into_iter().try_for_each(|call| market.wait_for_reply::<Data>(call).map(drop))
}

#[test]
fn remote_redemption_of_the_policy_delays_none_of_its_covered_calls() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_fixture().root;
    let ledger = market.open_partitioned_ledger(2, Some(policy));
    let [payee, payer] = [0, 1].map(|partition| {
        let withdrawal = market.start_call(ledger.treasury, "withdraw", &(5, partition));
        answer_request(&mut market, policy, partition as usize, None);
        market.wait_for_reply::<Handle>(withdrawal).unwrap()
    });
    let [mint, wallet] =
        [ledger.mint, payee].map(|target| market.call::<Handle>(policy, "create_forwarder", &(target,)).unwrap());
    let payment = market.start_call(payer, "transfer", &(payee, 1));
    market.run_until_idle();
    let redemption = market.start_call(mint, "redeem", &(payer, 1));
    market.start_call(mint, "redeem", &(payee, 1));
    market.start_call(mint, "issue", &(payee, 10));
    market.assert_balance(wallet, 14);
    answer_request(&mut market, policy, 2, None);
    [payment, redemption].into_iter().try_for_each(|call| market.wait_for_reply(call))
}

#[test]
fn read_of_the_policy_follows_its_own_payment() {
    let mut market = Market::default();
    let (ledger, policy) = crate::policy::open_governed_ledger(&mut market);
    let creation = market.start_call(ledger.public_facet, "create_purse", &NoArguments);
    answer_request(&mut market, policy, 0, None);
    let purse: Handle = market.wait_for_reply(creation).unwrap();
    let [treasury, wallet] =
        [ledger.treasury, purse].map(|target| market.call::<Handle>(policy, "create_forwarder", &(target,)).unwrap());
    market.start_call(treasury, "transfer", &(purse, 5));
    let balance = market.start_call(wallet, "get_balance", &NoArguments);
    answer_request(&mut market, policy, 1, None);
    assert_eq!(market.wait_for_reply(balance), Ok(5), "the read has overtaken the payment");
}

#[test]
fn calls_to_different_partitions_keep_their_order() {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(2, None);
    let purse = open_purse(&mut market, ledger, 0, 1);
    market.start_call(ledger.mint, "issue", &(purse, 5));
    assert_eq!(market.transfer(purse, purse, 5), Ok(()), "the transfer has overtaken the issue");
}
