use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{PendingCall, SpawnOptions};
use kenvat_interface::{
    AccountUsage, Data, Handle, NoArguments, OfferInfo, OfferState, Operation, PolicyRequest, Result, Statement, Status,
};
use kenvat_modules::{CURRENCY_ISSUER, SWAP_AGENT};
use kenvat_protocol::ShardId;
use proptest::prelude::RngExt;
use proptest::test_runner::{RngAlgorithm, TestRng};

use crate::ledger_conversion::{convert_ledgers, open_released_market};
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
        subject: None,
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
    let transfer = start_transfer_in_new_session(&mut market, ledger.treasury, purse, 5);
    market.run_until_idle();
    market.query::<()>(purse, "close");
    answer_request(&mut market, policy, 1, None);
    assert_error(market.wait_for_reply::<()>(transfer), Status::Retired, "`destination`");
    market.assert_balance(ledger.treasury, 1000);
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
    assert_error(market.wait_for_reply::<()>(calls[1]), Status::Forbidden, "still exists");
    let info: kenvat_interface::LedgerInfo = market.query(ledger.public_facet, "get_info");
    assert_eq!(info.policy, Some(market.get_vat_id(new_policy.root).0));
    market.open_purse(ledger, 1);

    let account = market.get_vat_id(market.home).0;
    market.call::<()>(new_policy.root, "set_blocked", &(account, true))?;
    assert_error(market.call::<Handle>(ledger.treasury, "withdraw", &(1,)), Status::Forbidden, "policy refused");
    Ok(())
}

#[test]
fn revocation_of_the_mint_fails_its_waiting_replacements_of_the_policy() -> Result {
    for (partition_count, is_released_code) in [(1, false), (2, false), (1, true)] {
        let mut market = if is_released_code { open_released_market(2) } else { Market::default() };
        let (home, home_shard) = (market.home, market.get_vat_id(market.home).shard());
        let shard = market.cluster().shard_ids().find(|&shard| ![home_shard, ShardId::ROOT].contains(&shard)).unwrap();
        let [first_policy, old_policy] = [home_shard, shard].map(|shard| {
            let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
            market.spawn_with_options(home, CURRENCY_ISSUER, &NoArguments, options).unwrap()
        });
        // An ordinary ledger is on the shard of its first policy.
        let ledger = market.open_partitioned_ledger(partition_count, Some(first_policy.root));
        market.query::<()>(first_policy.control, "delete");
        market.call::<()>(ledger.mint, "replace_policy", &(old_policy.root,))?;
        let [hostile_policy, new_policy] = [(); 2].map(|()| market.spawn_example(CURRENCY_ISSUER).root);
        market.query::<()>(old_policy.control, "delete");
        market.cluster().stop_shard(shard);
        let calls = [(); 100].map(|()| market.start_call(ledger.mint, "replace_policy", &(hostile_policy,)));
        market.advance_time(Duration::from_secs(1));
        let mint: Handle = market.call(home, "revoke_mint", &(ledger.mint,))?;
        if is_released_code {
            convert_ledgers(&mut market);
        }
        let replacement = market.start_call(mint, "replace_policy", &(new_policy,));
        market.advance_time(Duration::from_secs(1));
        for call in calls {
            assert_error(market.poll_reply::<()>(call).expect("a replacement still waits"), Status::Retired, "revoked");
        }
        market.cluster().start_shard(shard);
        market.wait_for_reply::<()>(replacement)?;
        let info: kenvat_interface::LedgerInfo = market.query(ledger.public_facet, "get_info");
        assert_eq!(info.policy, Some(market.get_vat_id(new_policy).0));
    }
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

/// The ledger keeps the order of the policy's calls, so only with this setting can `approve` await a debit behind its own payment.
fn exempt_policy(market: &mut Market, ledger: Ledger) {
    market.call::<()>(ledger.mint, "set_policy_exempt", &(true,)).unwrap();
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
    market.assert_balance(purse, 1);
    answer_request(&mut market, policy, 2, None);
    redemptions.into_iter().try_for_each(|call| market.wait_for_reply(call))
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
fn remote_redemption_that_awaits_a_verdict_delays_only_debits_and_reads() -> Result {
    for (has_journal, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut market = Market::default();
        let (ledger, policy, [wallet, payee]) = open_governed_purses(&mut market, [(10, 1), (0, 1)]);
        if has_journal {
            market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
        }
        let offer = market.make_offer(ledger.treasury, TEST_AGENT, ledger.treasury, create_terms(5, 1));
        answer_request(&mut market, policy, 2, None);
        start_transfer_in_new_session(&mut market, wallet, payee, 3);
        market.run_until_idle();
        if is_restarted {
            market.crash_all_shards();
        }
        let redemptions = [(); 2].map(|()| market.start_call(ledger.mint, "redeem", &(wallet, 1)));
        let holds = market.start_call(ledger.treasury, "list_holds", &NoArguments);
        market.start_urgent_call(ledger.treasury, "cancel_offer", &(offer.key,));
        let balance = market.start_call(ledger.treasury, "get_balance", &NoArguments);
        market.advance_time(Duration::from_secs(1));
        assert_eq!(market.poll_reply(offer.call), Some(Ok(create_refund_receipt(5, "cancelled"))));
        market.poll_reply::<Data>(holds).expect("`list_holds` waits for the policy")?;
        answer_request(&mut market, policy, 3, None);
        redemptions.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
        // The redemptions wait for no other caller's verdict, so the read precedes the refund.
        assert_eq!(market.wait_for_reply(balance), Ok(987));
        market.assert_balance(ledger.treasury, 992);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn statement_follows_a_remote_redemption_that_awaits_no_verdict() -> Result {
    let mut market = Market::default();
    let (ledger, policy, [wallet, other_wallet]) = open_governed_purses(&mut market, [(10, 1), (10, 1)]);
    market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
    let payments = [wallet, wallet, other_wallet].map(|purse| market.start_call(purse, "transfer", &(purse, 1)));
    answer_request(&mut market, policy, 2, None);
    answer_request(&mut market, policy, 3, Some("blocked"));
    market.wait_for_reply::<()>(payments[0])?;
    assert_error(market.wait_for_reply::<()>(payments[1]), Status::Forbidden, "blocked");
    market.start_call(ledger.mint, "redeem", &(wallet, 4));
    let statement: Statement = market.query(ledger.treasury, "get_statement");
    assert_eq!(statement.entries.first().and_then(|entry| entry.balance), Some(984));
    Ok(())
}

#[test]
fn issue_of_the_policy_follows_its_transfer_from_the_treasury() {
    let mut market = Market::default();
    let (ledger, policy, [purse]) = open_governed_purses(&mut market, [(0, 0)]);
    let [mint, treasury] = [ledger.mint, ledger.treasury].map(|target| create_forwarder(&mut market, policy, target));
    let transfer = market.start_call(treasury, "transfer", &(purse, 1000));
    market.start_call(mint, "issue", &(purse, 1));
    answer_request(&mut market, policy, 1, None);
    assert_eq!(market.wait_for_reply(transfer), Ok(()), "the issue has overtaken the transfer");
}

/// Returns an ordinary ledger with a policy as in [`open_governed_ledger`], and purses with 10 units each.
fn open_ordinary_purses<const COUNT: usize>(market: &mut Market) -> (Ledger, Handle, [Handle; COUNT]) {
    let (ledger, policy) = open_governed_ledger(market);
    let purses = std::array::from_fn(|index| {
        let withdrawal = market.start_call(ledger.treasury, "withdraw", &(10,));
        answer_request(market, policy, index, None);
        market.wait_for_reply(withdrawal).unwrap()
    });
    (ledger, policy, purses)
}

/// The verdict on the other caller's payment awaits the `issue`.
#[test]
fn covered_issue_of_the_policy_waits_for_none_of_its_calls_behind_another_callers_payment() {
    for is_read in [true, false] {
        let mut market = Market::default();
        let (ledger, policy, [purse]) = open_ordinary_purses(&mut market);
        exempt_policy(&mut market, ledger);
        let [mint, treasury] =
            [ledger.mint, ledger.treasury].map(|target| create_forwarder(&mut market, policy, target));
        market.start_call(ledger.treasury, "transfer", &(purse, 10));
        market.run_until_idle();
        match is_read {
            true => market.start_call(treasury, "get_balance", &NoArguments),
            false => market.start_call(treasury, "transfer", &(purse, u64::MAX)),
        };
        let issue = market.start_call(mint, "issue", &(purse, 1));
        market.run_until_idle();
        assert_eq!(market.poll_reply(issue), Some(Ok(())));
    }
}

fn start_transfer_in_new_session(market: &mut Market, source: Handle, destination: Handle, amount: u64) -> PendingCall {
    let home = market.home;
    let token = market.export_token(home, home).unwrap();
    let session = market.open_session(token).unwrap();
    let [source, destination] = [source, destination].map(|purse| market.share_reference(purse, session).unwrap());
    market.start_call(source, "transfer", &(destination, amount))
}

/// Has each purse pay the next, and approves each payment once the policy has read its destination. The policy itself makes
/// the first `own_count` payments.
fn run_payment_cycle<const COUNT: usize>(partitions: [u32; COUNT], own_count: usize, is_exempt: bool) {
    let mut market = Market::default();
    let (ledger, policy, purses) = open_governed_purses(&mut market, partitions.map(|partition| (10, partition)));
    if is_exempt {
        exempt_policy(&mut market, ledger);
    }
    let forwarders = purses.map(|purse| create_forwarder(&mut market, policy, purse));
    let payments = Vec::from_iter((0..COUNT).map(|index| {
        let destination = purses[(index + 1) % COUNT];
        let payment = match index < own_count {
            true => market.start_call(forwarders[index], "transfer", &(destination, 1)),
            false => start_transfer_in_new_session(&mut market, purses[index], destination, 1),
        };
        market.run_until_idle();
        payment
    }));
    let reads = Vec::from_iter(
        (0..COUNT).map(|index| market.start_call(forwarders[(index + 1) % COUNT], "get_balance", &NoArguments)),
    );
    market.advance_time(Duration::from_secs(16));
    let mut balances: Vec<Option<u64>> = vec![None; COUNT];
    for index in (0..COUNT).rev().cycle().take(COUNT * COUNT) {
        market.run_until_idle();
        if balances[index].is_none()
            && let Some(balance) = market.poll_reply(reads[index])
        {
            balances[index] = balance.ok();
            if let Some(index) = index.checked_sub(if is_exempt { own_count } else { 0 }) {
                answer_request(&mut market, policy, COUNT + index, None);
            }
        }
    }
    payments.into_iter().for_each(|payment| assert_eq!(market.wait_for_reply(payment), Ok(())));
}

#[test]
fn policy_can_read_the_destinations_of_payments_in_a_cycle() {
    run_payment_cycle([0; 2], 0, false);
}

/// No verdict awaits these reads.
#[test]
fn reads_of_the_policy_do_not_wait_for_the_payments_of_a_cycle() {
    let mut market = Market::default();
    let (_, policy, purses) = open_ordinary_purses::<2>(&mut market);
    let reads = [0, 1].map(|index| {
        start_transfer_in_new_session(&mut market, purses[index], purses[1 - index], [1, 9][index]);
        let forwarder = create_forwarder(&mut market, policy, purses[index]);
        market.run_until_idle();
        market.start_call(forwarder, "get_balance", &NoArguments)
    });
    market.advance_time(Duration::from_secs(25));
    answer_request(&mut market, policy, 3, None);
    assert_eq!(market.wait_for_reply(reads[1]), Ok(10));
}

#[test]
fn slow_verdict_delays_no_debit_of_another_caller() -> Result {
    for is_restarted in [false, true] {
        let mut market = Market::default();
        let (_, policy, [payer, purse, payee]) = open_ordinary_purses(&mut market);
        market.start_call(payer, "transfer", &(purse, 1));
        let debits = [4, 4].map(|amount| market.start_call(purse, "transfer", &(payee, amount)));
        market.run_until_idle();
        let later_debits = [(); 2].map(|()| start_transfer_in_new_session(&mut market, purse, payee, 4));
        (4..8).for_each(|index| answer_request(&mut market, policy, index, None));
        market.advance_time(Duration::from_secs(10));
        if is_restarted {
            market.crash_all_shards();
        }
        answer_request(&mut market, policy, 3, None);
        later_debits.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
        for call in debits {
            assert_error(market.wait_for_reply::<()>(call), Status::InvalidArgument, "insufficient funds");
        }
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn read_behind_another_callers_pipeline_does_not_depend_on_the_verdict() -> Result {
    for veto_reason in [None, Some("blocked")] {
        let mut market = Market::default();
        let (_, policy, [payer, purse, payee]) = open_ordinary_purses(&mut market);
        let reader = market.spawn_fixture().root;
        let forwarder = create_forwarder(&mut market, reader, purse);
        market.start_call(payer, "transfer", &(purse, 5));
        market.start_call(purse, "transfer", &(payee, 12));
        answer_request(&mut market, policy, 4, None);
        let read = market.start_call(forwarder, "get_balance", &NoArguments);
        market.advance_time(Duration::from_secs(25));
        answer_request(&mut market, policy, 3, veto_reason);
        assert_eq!(market.wait_for_reply(read), Ok(10));
    }
    Ok(())
}

#[test]
fn read_that_has_waited_for_its_callers_payment_leaves_no_timer() {
    let mut market = Market::default();
    let (ledger, policy, [purse]) = open_ordinary_purses(&mut market);
    for _ in 0..2 {
        market.start_call(ledger.treasury, "transfer", &(purse, 1));
    }
    let read = market.start_call(purse, "get_balance", &NoArguments);
    [1, 2].into_iter().for_each(|index| answer_request(&mut market, policy, index, None));
    assert_eq!(market.wait_for_reply(read), Ok(12));
    market.advance_time(Duration::from_secs(1));
    let turn_count = market.cluster().sum_metric("turns_total");
    market.advance_time(Duration::from_secs(5));
    assert_eq!(market.cluster().sum_metric("turns_total"), turn_count);
}

#[test]
fn exempt_policy_can_read_the_destinations_of_a_cycle_of_its_own_payments() {
    run_payment_cycle([0; 2], 2, true);
}

#[test]
fn policy_can_read_the_destinations_of_a_cycle_of_its_own_payments() {
    run_payment_cycle([0; 2], 2, false);
}

#[test]
fn read_of_the_policy_does_not_wait_for_another_callers_slow_verdict() {
    let mut market = Market::default();
    let (ledger, policy, purses) = open_governed_purses(&mut market, [(10, 0); 2]);
    start_transfer_in_new_session(&mut market, purses[0], ledger.treasury, 1);
    start_transfer_in_new_session(&mut market, purses[1], purses[0], 1);
    let reads = purses.map(|purse| {
        let forwarder = create_forwarder(&mut market, policy, purse);
        market.run_until_idle();
        market.start_call(forwarder, "get_balance", &NoArguments)
    });
    market.advance_time(Duration::from_secs(25));
    [2, 3].into_iter().for_each(|index| answer_request(&mut market, policy, index, None));
    assert_eq!(reads.map(|read| market.wait_for_reply(read)), [(); 2].map(|()| Ok(10)));
}

/// The policy's verdict awaits the read of another vat, such as the target of a `Forwarder`.
fn read_purse_from_other_vat(partition_count: u32) -> Result {
    let mut market = Market::default();
    let policy = market.spawn_fixture().root;
    let ledger = market.open_partitioned_ledger(partition_count, Some(policy));
    let creation = market.start_call(ledger.public_facet, "create_purse", &(0,));
    answer_request(&mut market, policy, 0, None);
    let (purse, reader) = (market.wait_for_reply(creation)?, market.spawn_fixture().root);
    let forwarder = create_forwarder(&mut market, reader, purse);
    let payment = market.start_call(ledger.treasury, "transfer", &(purse, 5));
    let reads = [(); 100].map(|()| market.start_call(purse, "get_balance", &NoArguments));
    let repayment = market.start_call(purse, "transfer", &(ledger.treasury, 1));
    answer_request(&mut market, policy, 2, None);
    market.run_until_idle();
    market.assert_balance(forwarder, 0);
    answer_request(&mut market, policy, 1, None);
    [payment, repayment].into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
    reads.into_iter().for_each(|read| assert_eq!(market.wait_for_reply(read), Ok(5)));
    Ok(())
}

#[test]
fn other_vat_can_read_a_purse_whose_calls_wait_for_the_verdict_on_a_payment_into_it() -> Result {
    read_purse_from_other_vat(2)
}

#[test]
fn verdict_of_an_ordinary_ledger_can_await_another_vats_read_behind_a_pipeline() {
    read_purse_from_other_vat(1).unwrap();
}

/// No verdict awaits a call here, so none may time out, however late the verdicts are.
#[test]
fn random_calls_of_the_policy_and_of_others_are_all_answered_after_slow_verdicts() -> Result {
    for seed in 0..60 {
        let (mut market, mut random) = (Market::default(), TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]));
        let [policy, relay] = [(); 2].map(|()| market.spawn_fixture().root);
        let partition_count = 1 + u32::from(seed % 2);
        let ledger = market.open_partitioned_ledger(partition_count, Some(policy));
        let mut targets = vec![ledger.treasury];
        for index in 0..3 {
            let withdrawal = market.start_call(ledger.treasury, "withdraw", &(250, index % partition_count));
            answer_request(&mut market, policy, index as usize, None);
            targets.push(market.wait_for_reply(withdrawal)?);
        }
        targets.push(ledger.mint);
        let mut callers = vec![targets.clone()];
        for vat in [policy, policy, relay] {
            callers.push(targets.iter().map(|&target| create_forwarder(&mut market, vat, target)).collect());
        }
        let (mut calls, mut open_requests, mut request_count) = (Vec::new(), Vec::new(), 3);
        for round in 0..6 {
            for _ in 0..12 {
                let caller = &callers[random.random_range(0..callers.len())];
                let (purse, other) = (caller[random.random_range(0..4)], targets[random.random_range(0..4)]);
                let arguments = (other, random.random_range(0..300_u64));
                calls.push(match random.random_range(0..8) {
                    0 | 1 => market.start_call(purse, "transfer", &arguments),
                    2 => market.start_call(purse, "deposit", &arguments),
                    3 | 4 => market.start_call(caller[4], "issue", &arguments),
                    5 => market.start_call(caller[4], "redeem", &arguments),
                    _ => market.start_call(purse, "get_balance", &NoArguments),
                });
            }
            market.advance_time(Duration::from_secs(random.random_range(1..5)));
            if round == seed % 12 {
                market.crash_all_shards();
            }
            let previous_count = request_count;
            request_count = market.query::<Vec<PolicyRequest>>(policy, "list_policy_requests").len();
            open_requests.extend(previous_count..request_count);
            for _ in 0..open_requests.len() / 3 {
                let index = open_requests.swap_remove(random.random_range(0..open_requests.len()));
                answer_request(&mut market, policy, index, random.random_ratio(1, 4).then_some("blocked"));
            }
        }
        while !open_requests.is_empty() {
            open_requests.drain(..).for_each(|index| answer_request(&mut market, policy, index, None));
            market.run_until_idle();
            let previous_count = request_count;
            request_count = market.query::<Vec<PolicyRequest>>(policy, "list_policy_requests").len();
            open_requests.extend(previous_count..request_count);
        }
        for (index, call) in calls.into_iter().enumerate() {
            let result = market.poll_reply::<Data>(call).unwrap_or_else(|| panic!("seed {seed}: call {index} waits"));
            assert!(!result.is_err_and(|error| error.message().contains("policy_timeout_us")), "seed {seed}");
        }
        market.audit_ledger(ledger);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn payment_of_the_policy_follows_its_own_debit() {
    let mut market = Market::default();
    let (ledger, policy, [purse]) = open_governed_purses(&mut market, [(0, 0)]);
    let [mint, wallet] = [ledger.mint, purse].map(|target| create_forwarder(&mut market, policy, target));
    let debit = market.start_call(wallet, "transfer", &(ledger.treasury, 5));
    market.start_call(mint, "issue", &(purse, 5));
    answer_request(&mut market, policy, 1, None);
    assert_error(market.wait_for_reply::<()>(debit), Status::InvalidArgument, "insufficient funds");
}

#[test]
fn object_that_is_no_purse_is_refused_as_the_destination_of_an_offer_or_a_fee() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_example(CURRENCY_ISSUER).root;
    let (cash, ledger) = (market.open_ledger(UNITS), market.open_ledger_with_policy(UNITS, Some(policy)));
    let (auditor, restricted_facet) =
        (market.query(ledger.mint, "get_auditor"), market.attenuate(ledger.public_facet, Some(&["deposit"]), None)?);
    let sale = market.open_offer(ledger.treasury, cash.treasury, create_terms(5, 0));
    for destination in [ledger.public_facet, restricted_facet, ledger.mint, auditor] {
        let allocation = kenvat_interface::Allocation { offer_id: sale.view.id, payout: 0.into(), change: None };
        let fee = kenvat_interface::Fee { destination, amount: 5.into() };
        let result = market.call::<()>(sale.escrow, "settle", &([allocation], [fee]));
        assert_error(result, Status::InvalidArgument, "not a purse");
        let offer = market.make_offer(cash.treasury, TEST_AGENT, destination, create_terms(5, 5));
        assert_error(market.wait_for_receipt(offer), Status::InvalidArgument, "not a purse");
        let arguments = ("order", TEST_AGENT, destination, create_terms(5, 5));
        let result = market.call::<kenvat_interface::Data>(cash.treasury, "submit_offer", &arguments);
        assert_error(result, Status::InvalidArgument, "not a purse");
        for method in ["transfer", "deposit"] {
            let result = market.call::<()>(ledger.treasury, method, &(destination, 1));
            assert_error(result, Status::Forbidden, "purse");
        }
    }
    market.assert_balance(ledger.treasury, 995);
    market.assert_balance(cash.treasury, 1000);
    Ok(())
}

#[test]
fn payout_creates_no_usable_purse_that_the_policy_would_refuse() {
    let mut market = Market::default();
    let (policy, bob) = (market.spawn_example(CURRENCY_ISSUER).root, market.create_account("bob"));
    let (cash, ledger) = (market.open_ledger(UNITS), market.open_ledger_with_policy(UNITS, Some(policy)));
    let (shop, account) = (market.query(ledger.treasury, "get_deposit_facet"), market.get_vat_id(bob).0);
    market.call::<()>(policy, "set_blocked", &(account, true)).unwrap();
    let [wallet, shop, public_facet] =
        [cash.treasury, shop, ledger.public_facet].map(|handle| market.share_reference(handle, bob).unwrap());
    assert_error(market.call::<Handle>(public_facet, "create_purse", &NoArguments), Status::Forbidden, "blocked");
    let agent = market.spawn_example(SWAP_AGENT).root;
    let (terms, other_agent) = (create_terms(5, 5).with_data(&1), market.share_reference(agent, bob).unwrap());
    let destination = market.attenuate(shop, Some(&["get_id"]), None).unwrap();
    market.make_offer(ledger.treasury, agent, cash.treasury, terms.clone());
    let offer = market.make_offer(wallet, other_agent, destination, terms);
    let receipt = market.wait_for_receipt(offer).unwrap();
    assert_eq!((receipt.outcome, receipt.purse), (kenvat_interface::Outcome::Paid, None));
    assert!(receipt.reason.is_some_and(|reason| reason.contains("has not approved a new purse")));
}

#[test]
fn calls_of_the_policy_keep_their_order_and_need_no_verdict_if_it_is_exempt() -> Result {
    for is_exempt in [false, true] {
        let mut market = Market::default();
        let (ledger, policy, [payer, payee]) = open_governed_purses(&mut market, [(997, 0), (0, 1)]);
        market.call::<()>(ledger.mint, "set_policy_exempt", &(is_exempt,))?;
        let [mint, treasury, wallet, shop] =
            [ledger.mint, ledger.treasury, payer, payee].map(|target| create_forwarder(&mut market, policy, target));
        let calls = [
            market.start_call(wallet, "transfer", &(ledger.treasury, 100, "refill", "a")),
            market.start_call(treasury, "transfer", &(payee, 50)),
            market.start_call(mint, "issue", &(payee, 53)),
            market.start_call(mint, "redeem", &(payee, 3)),
        ];
        let conflict = market.start_call(wallet, "transfer", &(ledger.treasury, 7, "refill", "a"));
        let balance = market.start_call(shop, "get_balance", &NoArguments);
        market.advance_time(Duration::from_secs(1));
        let request_count = market.query::<Vec<PolicyRequest>>(policy, "list_policy_requests").len();
        assert_eq!(request_count == 2, is_exempt);
        if !is_exempt {
            assert_eq!(market.poll_reply::<u64>(balance), None);
            (2..request_count).rev().for_each(|index| answer_request(&mut market, policy, index, None));
        }
        calls.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
        assert_error(market.wait_for_reply::<()>(conflict), Status::Conflict, "first used");
        assert_eq!(market.wait_for_reply(balance), Ok(100));
    }
    Ok(())
}

#[test]
fn approved_call_is_charged_to_its_caller_and_only_the_verdict_to_the_policy() -> Result {
    let mut market = Market::default();
    let (policy, homes) = (market.spawn_example(CURRENCY_ISSUER).root, [market.home, market.create_account("bob")]);
    let treasury = market.open_ledger_with_policy(UNITS, Some(policy)).treasury;
    let purse = market.share_reference(treasury, homes[1])?;
    let count_turns = |market: &mut Market| {
        let reports = homes.map(|home| market.query::<BTreeMap<String, BTreeMap<String, u64>>>(home, "get_usage"));
        reports.map(|report| report["usage"]["turn_count"])
    };
    let initial_counts = count_turns(&mut market);
    let offer = market.make_offer(purse, TEST_AGENT, purse, create_terms(1, 1));
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(1, "expired"));
    assert_eq!(count_turns(&mut market), initial_counts.map(|count| count + 1));
    Ok(())
}
