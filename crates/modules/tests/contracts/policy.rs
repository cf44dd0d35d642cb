use std::collections::BTreeMap;

use kenvat_harness::PendingCall;
use kenvat_interface::{
    AccountUsage, Handle, NoArguments, OfferInfo, OfferState, Operation, PolicyRequest, Result, Status,
};

use crate::market::{Ledger, Market, TEST_AGENT, UNITS, assert_error, create_refund_receipt, create_terms};

/// Returns a ledger and its policy, which answers only through [`answer_request`].
pub fn open_governed_ledger(market: &mut Market) -> (Ledger, Handle) {
    let policy = market.spawn_fixture().root;
    (market.open_ledger_with_policy(UNITS, Some(policy)), policy)
}

pub fn answer_request(market: &mut Market, policy: Handle, index: usize, veto_reason: Option<&str>) {
    market.run_until_idle();
    market.call::<()>(policy, "answer_policy_request", &(index, veto_reason)).unwrap();
}

fn start_withdrawal(market: &mut Market, ledger: Ledger, amount: u64) -> PendingCall {
    market.start_call(ledger.treasury, "withdraw", &(amount,))
}

#[test]
fn operations_keep_their_order_when_the_policy_answers_in_reverse() -> Result {
    let mut market = Market::default();
    let (ledger, policy) = open_governed_ledger(&mut market);
    let first = start_withdrawal(&mut market, ledger, 600);
    let balance = market.start_call(ledger.treasury, "get_balance", &NoArguments);
    let [vetoed, last] = [100, 500].map(|amount| start_withdrawal(&mut market, ledger, amount));
    answer_request(&mut market, policy, 2, None);
    answer_request(&mut market, policy, 1, Some("sanctioned"));
    assert_error(market.wait_for_reply::<Handle>(vetoed), Status::Forbidden, "policy refused: sanctioned");
    assert_eq!((market.poll_reply::<u64>(balance), market.poll_reply::<Handle>(last)), (None, None));
    answer_request(&mut market, policy, 0, None);
    market.wait_for_reply::<Handle>(first)?;
    assert_eq!(market.wait_for_reply(balance), Ok(400));
    assert_error(market.wait_for_reply::<Handle>(last), Status::InvalidArgument, "insufficient funds");
    Ok(())
}

#[test]
fn cancel_ends_an_offer_before_its_hold_and_a_late_approval_is_ignored() -> Result {
    let mut market = Market::default();
    let ((ledger, policy), agent) = (open_governed_ledger(&mut market), market.spawn_fixture().root);
    let offer = market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(10, 1).forbid_cancel());
    let info: OfferInfo = market.call(ledger.treasury, "inspect_offer", &(offer.key,))?;
    assert_eq!((info.state, info.waiting_for), (OfferState::AwaitingPolicy, market.get_vat_id(policy).0));
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(10, "cancelled"));
    // The approval must not apply to a later offer with the same key either.
    market.start_call(ledger.treasury, "make_offer", &(offer.key, agent, ledger.treasury, create_terms(99, 1)));
    answer_request(&mut market, policy, 0, None);
    market.run_until_idle();
    assert_eq!(market.audit_ledger(ledger).hold_count, 0);
    let expected_request = PolicyRequest {
        operation: Operation::Offer,
        account: market.get_vat_id(market.home).0,
        source: Some(0),
        amount: Some(10.into()),
        agent: Some(market.get_vat_id(agent).0),
        destination: None,
    };
    assert_eq!(market.query::<Vec<PolicyRequest>>(policy, "list_policy_requests")[0], expected_request);
    Ok(())
}

#[test]
fn timeout_releases_a_long_queue_in_bounded_turns() -> Result {
    let mut market = Market::default();
    let (ledger, _) = open_governed_ledger(&mut market);
    let stalled_calls = [
        start_withdrawal(&mut market, ledger, 1),
        market.start_call(ledger.public_facet, "create_purse", &NoArguments),
    ];
    let reads = Vec::from_iter((0..500).map(|_| market.start_call(ledger.treasury, "get_balance", &NoArguments)));
    for call in stalled_calls {
        assert_error(market.wait_for_reply::<Handle>(call), Status::Forbidden, "policy_timeout_us 30000000");
    }
    reads.into_iter().for_each(|call| assert_eq!(market.wait_for_reply(call), Ok(1000)));
    let (auditor, account) = (market.query(ledger.mint, "get_auditor"), market.get_vat_id(market.home).0);
    assert_eq!(
        market.call(auditor, "get_usage", &(account,)),
        Ok(AccountUsage { offer_weight: 0, purse_count: 1, key_weight: None })
    );
    Ok(())
}

#[test]
fn policy_has_no_say_after_the_hold() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_fixture();
    let purse = market.open_ledger_with_policy(UNITS, Some(policy.root)).treasury;
    let offer = market.make_offer(purse, TEST_AGENT, purse, create_terms(10, 1));
    answer_request(&mut market, policy.root, 0, None);
    market.wait_for_message(purse);
    market.query::<()>(policy.control, "delete");
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(10, "cancelled"));
    assert_error(market.transfer(purse, purse, 1), Status::Forbidden, "policy refused");
    market.assert_balance(purse, 1000);
    Ok(())
}

#[test]
fn destination_that_closes_during_the_wait_receives_nothing() -> Result {
    let mut market = Market::default();
    let (ledger, policy) = open_governed_ledger(&mut market);
    let creation = market.start_call(ledger.public_facet, "create_purse", &NoArguments);
    answer_request(&mut market, policy, 0, None);
    let purse: Handle = market.wait_for_reply(creation)?;
    let transfer = market.start_call(ledger.treasury, "transfer", &(purse, 5));
    market.query::<()>(purse, "close");
    answer_request(&mut market, policy, 1, None);
    assert_error(market.wait_for_reply::<()>(transfer), Status::Retired, "`destination`");
    market.assert_balance(ledger.treasury, 1000);
    Ok(())
}

#[test]
fn work_after_the_approval_is_charged_to_the_offering_account() -> Result {
    let mut market = Market::default();
    let (policy, agent) = (market.spawn_example(kenvat_modules::CURRENCY_ISSUER).root, market.spawn_fixture().root);
    let mut turn_counts = Vec::new();
    for (account_name, policy) in [("bob", None), ("carol", Some(policy))] {
        let (treasury, home) =
            (market.open_ledger_with_policy(UNITS, policy).treasury, market.create_account(account_name));
        let (purse, agent) = (market.share_reference(treasury, home)?, market.share_reference(agent, home)?);
        let offer = market.make_offer(purse, agent, purse, create_terms(1, 1));
        assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(1, "expired"));
        let report: BTreeMap<String, BTreeMap<String, u64>> = market.query(home, "get_usage");
        turn_counts.push(report["usage"]["turn_count"]);
    }
    // The offer, its approval and its refund at the ledger.
    assert_eq!(turn_counts, [2, 3]);
    Ok(())
}

#[test]
fn issuer_replaces_only_a_deleted_policy() -> Result {
    let mut market = Market::default();
    let [old_policy, new_policy, other_policy] =
        [(); 3].map(|()| market.spawn_example(kenvat_modules::CURRENCY_ISSUER));
    let (ledger, free_ledger) =
        (market.open_ledger_with_policy(UNITS, Some(old_policy.root)), market.open_ledger(UNITS));
    assert_error(
        market.call::<()>(free_ledger.mint, "replace_policy", &(new_policy.root,)),
        Status::Forbidden,
        "no policy",
    );
    assert_error(
        market.call::<()>(ledger.mint, "replace_policy", &(new_policy.root,)),
        Status::Forbidden,
        "still exists",
    );

    market.query::<()>(old_policy.control, "delete");
    assert_error(market.call::<Handle>(ledger.treasury, "withdraw", &(1,)), Status::Forbidden, "is deleted");
    let calls =
        [new_policy, other_policy].map(|policy| market.start_call(ledger.mint, "replace_policy", &(policy.root,)));
    market.wait_for_reply::<()>(calls[0])?;
    assert_error(market.wait_for_reply::<()>(calls[1]), Status::Forbidden, "meanwhile");
    let info: kenvat_interface::LedgerInfo = market.query(ledger.public_facet, "get_info");
    assert_eq!(info.policy, Some(market.get_vat_id(new_policy.root).0));
    market.open_purse(ledger, 1);

    let account = market.get_vat_id(market.home).0;
    market.call::<()>(new_policy.root, "set_blocked", &(account, true))?;
    assert_error(market.call::<Handle>(ledger.treasury, "withdraw", &(1,)), Status::Forbidden, "policy refused");
    Ok(())
}

/// Returns a ledger with two partitions, its policy, and a purse for each pair of an amount and a partition.
fn open_governed_purses<const COUNT: usize>(
    market: &mut Market,
    withdrawals: [(u64, u32); COUNT],
) -> (Ledger, Handle, [Handle; COUNT]) {
    let policy = market.spawn_fixture().root;
    let ledger = market.open_partitioned_ledger(2, Some(policy));
    let purses = std::array::from_fn(|index| {
        let withdrawal = market.start_call(ledger.treasury, "withdraw", &withdrawals[index]);
        answer_request(market, policy, index, None);
        market.wait_for_reply(withdrawal).unwrap()
    });
    (ledger, policy, purses)
}

fn create_forwarder(market: &mut Market, policy: Handle, target: Handle) -> Handle {
    market.call(policy, "create_forwarder", &(target,)).unwrap()
}

#[test]
fn waiting_read_of_another_caller_does_not_reorder_the_debits_of_the_policy() -> Result {
    let mut market = Market::default();
    let (ledger, policy, [purse, customer]) = open_governed_purses(&mut market, [(3, 0), (100, 0)]);
    let [mint, treasury] = [ledger.mint, ledger.treasury].map(|target| create_forwarder(&mut market, policy, target));
    market.start_call(customer, "transfer", &(purse, 99));
    market.start_call(purse, "get_balance", &NoArguments);
    market.run_until_idle();
    let [first, second] = [(5, 7), (1, 3)].map(|(payment_amount, redeemed_amount)| {
        market.start_call(treasury, "transfer", &(purse, payment_amount));
        market.start_call(mint, "redeem", &(purse, redeemed_amount))
    });
    answer_request(&mut market, policy, 2, Some("blocked"));
    [3, 4].into_iter().for_each(|index| answer_request(&mut market, policy, index, None));
    market.wait_for_reply::<()>(first)?;
    assert_error(market.wait_for_reply::<()>(second), Status::InvalidArgument, "exceeds the balance 2");
    Ok(())
}

#[test]
fn covered_debit_of_the_policy_waits_only_until_its_earlier_debit_ends() -> Result {
    let mut market = Market::default();
    let (ledger, policy, [purse]) = open_governed_purses(&mut market, [(3, 0)]);
    let [mint, treasury] = [ledger.mint, ledger.treasury].map(|target| create_forwarder(&mut market, policy, target));
    let redemptions = [7, 1].map(|amount| {
        market.start_call(treasury, "transfer", &(purse, 5));
        market.start_call(mint, "redeem", &(purse, amount))
    });
    answer_request(&mut market, policy, 1, None);
    market.run_until_idle();
    market.assert_balance(purse, 0);
    redemptions.into_iter().try_for_each(|call| market.wait_for_reply(call))
}

#[test]
fn finished_debits_of_the_policy_do_not_delay_its_covered_ones() -> Result {
    let mut market = Market::default();
    let (ledger, policy, [purse]) = open_governed_purses(&mut market, [(500, 0)]);
    let [mint, treasury, wallet] =
        [ledger.mint, ledger.treasury, purse].map(|target| create_forwarder(&mut market, policy, target));
    market.start_call(wallet, "transfer", &(ledger.treasury, 10));
    let issue = market.start_call(mint, "issue", &(purse, 505));
    answer_request(&mut market, policy, 1, None);
    market.wait_for_reply::<()>(issue)?;

    let payment = market.start_call(treasury, "transfer", &(purse, 2));
    market.start_call(wallet, "withdraw", &(997, 0));
    answer_request(&mut market, policy, 3, Some("blocked"));
    ["issue", "redeem"].into_iter().try_for_each(|method| market.call::<()>(mint, method, &(purse, 1)))?;
    answer_request(&mut market, policy, 2, None);
    market.wait_for_reply(payment)
}

#[test]
fn waiting_transfer_of_the_policy_does_not_reorder_its_issues() -> Result {
    let mut market = Market::default();
    let (ledger, policy, [payer, payee]) = open_governed_purses(&mut market, [(997, 0), (0, 0)]);
    let [mint, treasury, wallet] =
        [ledger.mint, ledger.treasury, payer].map(|target| create_forwarder(&mut market, policy, target));
    market.start_call(wallet, "transfer", &(ledger.treasury, 5));
    market.start_call(treasury, "transfer", &(payee, 4));
    let first = market.start_call(mint, "issue", &(payee, 7));
    market.start_call(wallet, "transfer", &(ledger.treasury, 1));
    let second = market.start_call(mint, "issue", &(payee, 3));
    (2..5).for_each(|index| answer_request(&mut market, policy, index, (index == 3).then_some("blocked")));
    market.wait_for_reply::<()>(first)?;
    assert_error(market.wait_for_reply::<()>(second), Status::InvalidArgument, "exceeds the balance 2");
    Ok(())
}

/// The later rounds also wait for the previous `set_frozen`, so their operations get higher ids than their own freeze.
#[test]
fn freeze_of_the_policy_follows_its_issue_that_waits_for_a_remote_redemption() -> Result {
    let mut market = Market::default();
    let (ledger, policy, [payer, payee]) = open_governed_purses(&mut market, [(1000, 1), (0, 0)]);
    let mint = create_forwarder(&mut market, policy, ledger.mint);
    let mut calls = Vec::new();
    for _ in 0..3 {
        calls.push(market.start_call(mint, "redeem", &(payer, 100)));
        calls.extend((0..100).map(|_| market.start_call(mint, "issue", &(payee, 1))));
        calls.extend([true, false].map(|is_frozen| market.start_call(mint, "set_frozen", &(is_frozen,))));
    }
    for (index, call) in calls.into_iter().enumerate() {
        assert_eq!(market.wait_for_reply(call), Ok(()), "call {index}");
    }
    market.assert_balance(payee, 300);
    Ok(())
}

#[test]
fn policy_can_freeze_before_the_verdict_that_its_remote_redemption_awaits() -> Result {
    let mut market = Market::default();
    let (ledger, policy, [payer]) = open_governed_purses(&mut market, [(5, 1)]);
    let mint = create_forwarder(&mut market, policy, ledger.mint);
    let payment = market.start_call(payer, "transfer", &(ledger.treasury, 1));
    market.run_until_idle();
    let redemption = market.start_call(mint, "redeem", &(payer, 1));
    [true, false].into_iter().try_for_each(|is_frozen| market.call::<()>(mint, "set_frozen", &(is_frozen,)))?;
    answer_request(&mut market, policy, 1, None);
    [payment, redemption].into_iter().try_for_each(|call| market.wait_for_reply(call))
}

#[test]
#[should_panic(expected = "the issue has overtaken the transfer")]
fn known_issue_issue_of_the_policy_overtakes_its_transfer_from_the_treasury() {
    let mut market = Market::default();
    let (ledger, policy, [purse]) = open_governed_purses(&mut market, [(0, 0)]);
    let [mint, treasury] = [ledger.mint, ledger.treasury].map(|target| create_forwarder(&mut market, policy, target));
    let transfer = market.start_call(treasury, "transfer", &(purse, 1000));
    market.start_call(mint, "issue", &(purse, 1));
    answer_request(&mut market, policy, 1, None);
    assert_eq!(market.wait_for_reply(transfer), Ok(()), "the issue has overtaken the transfer");
}
