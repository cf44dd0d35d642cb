//! Operations that are repeated under an idempotency key.

use std::time::{Duration, Instant};

use kenvat_harness::{Faults, HarnessOptions, PendingCall, create_own_handle};
use kenvat_interface::{
    AccountUsage, Allocation, Amount, Data, Encode, Encoder, Fee, Handle, IdempotencyKey, NoArguments, OfferView,
    Operation, Outcome, PolicyRequest, Receipt, Result, Status, SubmittedOffer,
};
use kenvat_modules::SWAP_AGENT;

use crate::ledger_conversion::{convert_ledgers, open_released_market};
use crate::market::{
    ITEMS, Ledger, Market, TEST_AGENT, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms,
    remove_settlement,
};
use crate::policy::open_governed_ledger;

const NO_MEMO: Option<&str> = None;
const NO_PARTITION: Option<u32> = None;
const DAY: Duration = Duration::from_secs(24 * 3600);
/// Keys expire this much later than their retention at most.
const EXPIRY_DELAY: Duration = Duration::from_secs(11);

fn transfer_once(market: &mut Market, source: Handle, destination: Handle, amount: u64, key: &str) -> Result {
    market.call(source, "transfer", &(destination, amount, NO_MEMO, key))
}

/// Returns `references` as a new session of the same account holds them.
fn open_other_session<const N: usize>(market: &mut Market, references: [Handle; N]) -> [Handle; N] {
    let home = market.home;
    let token = market.export_token(home, home).unwrap();
    let other_home = market.open_session(token).unwrap();
    references.map(|reference| market.share_reference(reference, other_home).unwrap())
}

fn get_key_weight(market: &mut Market, ledger: Ledger, home: Handle) -> u32 {
    market.run_until_idle();
    let (auditor, account) = (market.query(ledger.mint, "get_auditor"), market.get_vat_id(home).0);
    market.call::<AccountUsage>(auditor, "get_usage", &(account,)).unwrap().key_weight.unwrap_or(0)
}

/// Returns the escrow and the id of the next offer to [`TEST_AGENT`].
fn receive_offer(market: &mut Market) -> (Handle, u64) {
    let home = market.home;
    let (escrow, view, _): (Handle, OfferView, Data) = market.wait_for_message(home).arguments.decode().unwrap();
    (escrow, view.id)
}

#[test]
fn every_keyed_method_runs_once_and_refuses_other_arguments() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let ledger = market.open_partitioned_ledger(partition_count, None);
        let withdrawal = (100, partition_count - 1, "wallet");
        let purse: Handle = market.call(ledger.treasury, "withdraw", &withdrawal)?;
        let [other_mint, other_treasury] = open_other_session(&mut market, [ledger.mint, ledger.treasury]);
        let other_purse: Handle = market.call(other_treasury, "withdraw", &withdrawal)?;
        assert_eq!(market.query::<u64>(other_purse, "get_id"), market.query::<u64>(purse, "get_id"));
        // Any reference that can receive names the same destination.
        let deposit_facet = market.query(other_treasury, "get_deposit_facet");
        let restricted_facet = market.attenuate(deposit_facet, Some(&["deposit"]), None)?;
        let sessions = [(ledger.mint, purse, ledger.treasury), (other_mint, other_purse, restricted_facet)];
        for (mint, purse, treasury) in sessions {
            transfer_once(&mut market, purse, treasury, 10, "rent")?;
            market.call::<()>(mint, "issue", &(purse, 7, NO_MEMO, "top-up"))?;
            market.call::<()>(mint, "redeem", &(purse, 2, "cash-out"))?;
        }
        for result in [
            market.call::<()>(purse, "transfer", &(ledger.treasury, 11, NO_MEMO, "rent")),
            market.call(purse, "transfer", &(purse, 10, NO_MEMO, "rent")),
            market.call(purse, "transfer", &(ledger.treasury, 10, "May", "rent")),
            market.call(purse, "withdraw", &(10, NO_PARTITION, "rent")),
            market.call(purse, "submit_offer", &("rent", TEST_AGENT, purse, create_terms(10, 1))),
            market.call(purse, "wait_for_receipt", &("rent",)),
            market.call(ledger.mint, "redeem", &(purse, 7, "top-up")),
        ] {
            assert_error(result, Status::Conflict, "idempotency key");
        }
        market.assert_balance(purse, 95);
        market.audit_ledger(ledger);
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn failure_is_the_outcome_but_bad_arguments_and_full_quotas_leave_the_key_unused() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let ledger = market.open_partitioned_ledger(partition_count, None);
        let (treasury, partition) = (ledger.treasury, partition_count - 1);
        let purse: Handle = market.call(treasury, "withdraw", &(5, partition))?;
        for _ in 0..2 {
            assert_error(transfer_once(&mut market, purse, treasury, 9, "a"), Status::InvalidArgument, "balance 5");
            let result =
                market.call::<SubmittedOffer>(purse, "submit_offer", &("b", TEST_AGENT, purse, create_terms(9, 1)));
            assert_error(result, Status::InvalidArgument, "insufficient funds");
            market.transfer(treasury, purse, 10)?;
        }
        assert_error(
            market.call::<Receipt>(purse, "wait_for_receipt", &("b",)),
            Status::InvalidArgument,
            "insufficient",
        );

        let result = market.call::<()>(purse, "transfer", &(treasury, 1, "m".repeat(257), "c"));
        assert_error(result, Status::LimitExceeded, "memo");
        transfer_once(&mut market, purse, treasury, 1, "c")?;
        market.set_quota("alice", "max_purses", 0);
        assert_error(
            market.call::<Handle>(treasury, "withdraw", &(1, partition, "d")),
            Status::QuotaExceeded,
            "purses",
        );
        market.set_quota("alice", "max_purses", 10);
        market.call::<Handle>(treasury, "withdraw", &(1, partition, "d"))?;

        let long_text = "k".repeat(256);
        for (key, expected_status, expected_text) in [
            (IdempotencyKey::new(""), Status::InvalidArgument, "empty"),
            (IdempotencyKey::new(&long_text), Status::LimitExceeded, "limit of 255"),
            (IdempotencyKey::new("e").with_retention(Duration::from_secs(59)), Status::InvalidArgument, "1 minute"),
            (IdempotencyKey::new("e").with_retention(32 * DAY), Status::InvalidArgument, "31 days"),
        ] {
            assert_error(
                market.call::<()>(purse, "transfer", &(treasury, 1, NO_MEMO, key)),
                expected_status,
                expected_text,
            );
        }
        market.assert_balance(purse, 24);
    }
    Ok(())
}

#[test]
fn keys_of_other_accounts_purses_and_facets_are_separate() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let [purse, other_purse, payee] = [100, 100, 0].map(|amount| market.open_purse(ledger, amount));
    let facets = [(); 2].map(|()| market.call(purse, "create_spending_facet", &(50,)).unwrap());
    let bob = market.create_account("bob");
    let [bobs_purse, bobs_payee] = [purse, payee].map(|reference| market.share_reference(reference, bob).unwrap());
    market.call::<SubmittedOffer>(purse, "submit_offer", &("order", TEST_AGENT, purse, create_terms(1, 1)))?;
    let parties = [(other_purse, payee), (facets[0], payee), (facets[1], payee), (bobs_purse, bobs_payee)];
    for (amount, (source, destination)) in (1..).zip(parties) {
        assert_error(
            market.call::<Receipt>(source, "wait_for_receipt", &("order",)),
            Status::InvalidArgument,
            "unused",
        );
        (0..2).try_for_each(|_| transfer_once(&mut market, source, destination, amount, "order"))?;
    }
    market.assert_balance(payee, 1 + 2 + 3 + 4);
    assert_eq!(get_key_weight(&mut market, ledger, bob), 1);
    for method in ["get_deposit_facet", "get_read_only_facet"] {
        let facet = market.query(purse, method);
        assert_error(transfer_once(&mut market, facet, payee, 1, "order"), Status::Forbidden, "spending facet");
        assert_error(
            market.call::<Receipt>(facet, "wait_for_receipt", &("order",)),
            Status::Forbidden,
            "spending facet",
        );
    }
    Ok(())
}

#[test]
fn key_outlasts_revocation_and_closing() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let [leaked_purse, payee] = [10, 0].map(|amount| market.open_purse(ledger, amount));
    let leaked_facet = market.call(leaked_purse, "create_spending_facet", &(5,))?;
    transfer_once(&mut market, leaked_facet, payee, 3, "rent")?;
    transfer_once(&mut market, leaked_purse, payee, 7, "rent")?;
    let purse: Handle = market.call(home, "revoke_purse", &(leaked_purse,))?;
    for (source, amount) in [(leaked_facet, 3), (leaked_purse, 7)] {
        assert_error(transfer_once(&mut market, source, payee, amount, "rent"), Status::Retired, "revoked");
    }
    transfer_once(&mut market, purse, payee, 7, "rent")?;
    market.transfer(payee, ledger.treasury, 10)?;
    [purse, payee].into_iter().try_for_each(|purse| market.call::<()>(purse, "close", &NoArguments))?;
    transfer_once(&mut market, purse, payee, 7, "rent")?;
    assert_error(transfer_once(&mut market, purse, ledger.treasury, 0, "new"), Status::Retired, "closed");
    market.assert_balance(ledger.treasury, 1000);
    Ok(())
}

#[test]
fn closing_does_not_give_the_keys_back_to_a_revoked_reference() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_partitioned_ledger(partition_count, None), market.home);
        let leaked_purse = market.open_purse(ledger, 10);
        let [leaked_facet, closed_facet] =
            [(); 2].map(|()| market.call(leaked_purse, "create_spending_facet", &(5,)).unwrap());
        let withdraw_once = |market: &mut Market, source, amount: u64| {
            market.call::<Handle>(source, "withdraw", &(amount, NO_PARTITION, "rescue"))
        };
        withdraw_once(&mut market, leaked_facet, 1)?;
        withdraw_once(&mut market, closed_facet, 1)?;
        market.call::<()>(closed_facet, "close", &NoArguments)?;
        assert_error(withdraw_once(&mut market, closed_facet, 1), Status::Retired, "closed");
        let purse: Handle = market.call(home, "revoke_purse", &(leaked_purse,))?;
        withdraw_once(&mut market, purse, 8)?;
        market.call::<()>(purse, "close", &NoArguments)?;
        market.crash_all_shards();
        market.advance_time(DAY / 2);
        for (source, amount) in [(leaked_purse, 8), (leaked_facet, 1)] {
            assert_error(withdraw_once(&mut market, source, amount), Status::Retired, "revoked");
        }
        let rescue_purse = withdraw_once(&mut market, purse, 8)?;
        market.assert_balance(rescue_purse, 8);
        market.advance_time(62 * DAY);
        assert_eq!(get_key_weight(&mut market, ledger, home), 0);
    }
    Ok(())
}

#[test]
fn payment_that_meets_a_freeze_or_a_revocation_runs_when_it_is_repeated() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_partitioned_ledger(partition_count, None), market.home);
        let revoked_purse: Handle = market.call(ledger.public_facet, "create_purse", &(partition_count - 1,))?;
        let issue_units =
            |market: &mut Market, purse, key| market.call::<()>(ledger.mint, "issue", &(purse, 1, NO_MEMO, key));
        issue_units(&mut market, revoked_purse, "before")?;
        market.call::<()>(ledger.mint, "set_frozen", &(true,))?;
        issue_units(&mut market, revoked_purse, "before")?;
        assert_error(issue_units(&mut market, revoked_purse, "frozen"), Status::Forbidden, "frozen");
        let purse: Handle = market.call(home, "revoke_purse", &(revoked_purse,))?;
        market.call::<()>(ledger.mint, "set_frozen", &(false,))?;
        assert_error(issue_units(&mut market, revoked_purse, "revoked"), Status::Retired, "revoked");
        for key in ["before", "frozen", "revoked"].repeat(2) {
            issue_units(&mut market, purse, key)?;
        }
        market.assert_balance(purse, 3);
    }
    Ok(())
}

#[test]
fn repeats_wait_for_the_first_call_also_through_a_restart() -> Result {
    let mut market = Market::default();
    let ((ledger, policy), home) = (open_governed_ledger(&mut market), market.home);
    let treasury = ledger.treasury;
    let policy_mint: Handle = market.call(policy, "create_forwarder", &(ledger.mint,))?;
    // More than one turn answers.
    let withdrawals =
        Vec::from_iter((0..700).map(|_| market.start_call(treasury, "withdraw", &(10, NO_PARTITION, "w"))));
    let arguments = ("offer", TEST_AGENT, treasury, create_terms(20, 1));
    let offers = [(); 2].map(|()| market.start_call(treasury, "submit_offer", &arguments));
    let receipt = market.start_call(treasury, "wait_for_receipt", &("offer",));
    let vetoed = [(); 2].map(|()| market.start_call(treasury, "transfer", &(treasury, 1, NO_MEMO, "t")));
    // Only the policy's `issue` can end while earlier debits of the treasury wait.
    market.run_until_idle();
    market.call::<()>(policy_mint, "issue", &(treasury, 1, NO_MEMO, "ended"))?;
    let issues = [(); 2].map(|()| market.start_call(ledger.mint, "issue", &(treasury, 1, NO_MEMO, "waiting")));
    let weight = get_key_weight(&mut market, ledger, home);
    market.crash_all_shards();
    assert_eq!(get_key_weight(&mut market, ledger, home), weight);
    assert!(market.poll_reply::<SubmittedOffer>(offers[1]).is_none());

    // The ledger also asks for each repeat that arrives before the outcome.
    let requests: Vec<PolicyRequest> = market.query(policy, "list_policy_requests");
    assert_eq!(requests.len(), 704);
    for (index, request) in requests.iter().enumerate() {
        let veto_reason = (request.operation == Operation::Transfer).then_some("no");
        market.call::<()>(policy, "answer_policy_request", &(index, veto_reason))?;
    }
    let purses = withdrawals.into_iter().map(|call| market.wait_for_reply(call)).collect::<Result<Vec<Handle>>>()?;
    let mut purse_ids = Vec::from_iter(purses.into_iter().map(|purse| market.query::<u64>(purse, "get_id")));
    purse_ids.dedup();
    assert_eq!(purse_ids.len(), 1);
    for call in vetoed {
        assert_error(market.wait_for_reply::<()>(call), Status::Forbidden, "policy refused: no");
    }
    issues.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
    let [first, second] = offers.map(|call| market.wait_for_reply::<SubmittedOffer>(call).unwrap());
    assert!(first == second && first.receipt.is_none() && market.poll_reply::<Receipt>(receipt).is_none());
    market.assert_balance(treasury, 970);
    market.call::<()>(treasury, "cancel_offer", &(first.offer_key,))?;
    assert_eq!(market.wait_for_reply(receipt), Ok(create_refund_receipt(20, "cancelled")));
    assert_error(market.call::<()>(ledger.mint, "issue", &(treasury, 2, NO_MEMO, "ended")), Status::Conflict, "");
    market.advance_time(DAY + EXPIRY_DELAY);
    assert_eq!(get_key_weight(&mut market, ledger, home), 0);
    Ok(())
}

#[test]
fn submitted_offer_is_open_or_has_its_receipt() -> Result {
    let mut market = Market::default();
    let [money, tickets] = [UNITS, ITEMS].map(|supply| market.open_ledger(supply));
    let (wallet, closed_purse) = (market.open_purse(money, 100), market.open_purse(tickets, 0));
    market.call::<()>(closed_purse, "close", &NoArguments)?;
    let arguments = ("order", TEST_AGENT, closed_purse, create_terms(30, [1]));
    let offer: SubmittedOffer = market.call(wallet, "submit_offer", &arguments)?;
    assert!(offer.receipt.is_none() && offer.offer_key < 1 << 53);
    let (escrow, offer_id) = receive_offer(&mut market);
    assert_eq!(market.call(wallet, "submit_offer", &arguments), Ok(offer.clone()));
    // Another object of the agent's vat is another agent.
    let other_arguments = ("order", create_own_handle(2), closed_purse, create_terms(30, [1]));
    assert_error(market.call::<SubmittedOffer>(wallet, "submit_offer", &other_arguments), Status::Conflict, "");

    // The receipt is far larger than what was reserved, has change, and names a new purse.
    let items = Amount::from_items((1..2).chain(u64::MAX - 4094..=u64::MAX));
    let sale = market.open_offer(tickets.treasury, money.treasury, create_terms(items.clone(), 25));
    let allocations = [
        Allocation { offer_id, payout: items.clone(), change: Some(5.into()) },
        Allocation { offer_id: sale.view.id, payout: 25.into(), change: None },
    ];
    market.call::<()>(escrow, "settle", &(allocations, Vec::<Fee>::new()))?;
    let receipt: Receipt = market.call(wallet, "wait_for_receipt", &("order",))?;
    let repeat: SubmittedOffer = market.call(wallet, "submit_offer", &arguments)?;
    assert_eq!(repeat.offer_key, offer.offer_key);
    for receipt in [receipt, repeat.receipt.unwrap()] {
        market.assert_balance(receipt.purse.unwrap(), items.clone());
        assert_eq!(
            remove_settlement(Receipt { purse: None, ..receipt }),
            Receipt { change: Some(5.into()), ..create_payout_receipt(items.clone()) }
        );
    }

    // An offer that the escrow does not accept is never reported as open.
    let terms = create_terms(1, [1]).with_deadline_us(1);
    let late: SubmittedOffer = market.call(wallet, "submit_offer", &("late", TEST_AGENT, closed_purse, terms))?;
    assert_eq!(late.receipt, Some(create_refund_receipt(1, "expired")));
    market.assert_balance(wallet, 75);
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn repeated_offer_may_order_the_maps_in_its_data_differently() -> Result {
    struct Entries<T>(Vec<(u64, T)>);

    impl<T: Encode> Encode for Entries<T> {
        fn encode(&self, encoder: &mut Encoder<'_>) {
            encoder.begin_map(self.0.len());
            for (key, value) in &self.0 {
                key.encode(encoder);
                value.encode(encoder);
            }
        }
    }

    let mut market = Market::default();
    let [money, tickets] = [UNITS, ITEMS].map(|supply| market.open_ledger(supply));
    let mut submit = |prices: [(u64, u64); 2], seats: [u64; 2]| {
        let terms = create_terms(30, [1]).with_data(&(Entries(vec![(1, Entries(prices.into()))]), seats));
        market.call::<SubmittedOffer>(money.treasury, "submit_offer", &("order", TEST_AGENT, tickets.treasury, terms))
    };
    let offer = submit([(14, 30), (9, 25)], [14, 9])?;
    assert_eq!(submit([(14, 30), (9, 25)], [14, 9]), Ok(offer.clone()));
    assert_error(submit([(14, 25), (9, 30)], [14, 9]), Status::Conflict, "");
    assert_error(submit([(14, 30), (9, 25)], [9, 14]), Status::Conflict, "");
    let expected = Ok(offer);
    assert_eq!(submit([(9, 25), (14, 30)], [14, 9]).map_err(|error| error.status()), expected);
    Ok(())
}

#[test]
fn receipt_is_stored_although_its_account_cannot_grow_the_ledger() -> Result {
    let mut market = Market::default();
    let [money, tickets] = [UNITS, ITEMS].map(|supply| market.open_ledger(supply));
    let (seats, items) = (market.open_purse(tickets, 0), Amount::from_items(u64::MAX - 4095..=u64::MAX));
    market.call::<SubmittedOffer>(
        money.treasury,
        "submit_offer",
        &("order", TEST_AGENT, seats, create_terms(30, 0)),
    )?;
    let (escrow, offer_id) = receive_offer(&mut market);
    let sale = market.open_offer(tickets.treasury, money.treasury, create_terms(items.clone(), 30));
    market.set_quota("alice", "max_shard_ledger_bytes", 0);
    market.call::<()>(escrow, "swap", &(offer_id, sale.view.id))?;
    market.run_until_idle();
    market.set_quota("alice", "max_shard_ledger_bytes", 1 << 30);
    assert_eq!(
        market.call(money.treasury, "wait_for_receipt", &("order",)).map(remove_settlement),
        Ok(create_payout_receipt(items))
    );
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn retention_starts_when_the_operation_ends_and_then_frees_the_key() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let (treasury, purse, minute) = (ledger.treasury, market.open_purse(ledger, 0), Duration::from_secs(60));
    let start_transfers = |market: &mut Market| {
        let calls = Vec::from_iter((0..1200).map(|index| {
            let text = index.to_string();
            let key = IdempotencyKey::new(&text).with_retention(minute);
            market.start_call(treasury, "transfer", &(purse, u64::from(index < 10), NO_MEMO, key))
        }));
        calls.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))
    };
    start_transfers(&mut market)?;
    transfer_once(&mut market, treasury, purse, 100, "default")?;
    assert_eq!(get_key_weight(&mut market, ledger, home), 1201);
    let key = IdempotencyKey::new("offer").with_retention(minute);
    market.call::<SubmittedOffer>(treasury, "submit_offer", &(key, TEST_AGENT, purse, create_terms(1, 1)))?;
    market.advance_time(minute - Duration::from_secs(10));
    start_transfers(&mut market)?;
    market.assert_balance(purse, 110);

    // The offer expires after 100 s.
    market.advance_time(minute + Duration::from_secs(40));
    market.crash_all_shards();
    assert_eq!(market.call(treasury, "wait_for_receipt", &(key,)), Ok(create_refund_receipt(1, "expired")));
    market.advance_time(Duration::from_secs(10) + EXPIRY_DELAY);
    assert_error(market.call::<Receipt>(treasury, "wait_for_receipt", &(key,)), Status::InvalidArgument, "has expired");
    assert_eq!(get_key_weight(&mut market, ledger, home), 1);
    start_transfers(&mut market)?;
    market.advance_time(DAY - 4 * minute);
    transfer_once(&mut market, treasury, purse, 100, "default")?;
    market.assert_balance(purse, 120);
    market.advance_time(2 * minute);
    assert_eq!(get_key_weight(&mut market, ledger, home), 0);
    Ok(())
}

#[test]
fn keys_count_towards_the_quota_of_the_account_that_chose_them() -> Result {
    let mut market = Market::default();
    let (ledger, bob) = (market.open_ledger(UNITS), market.create_account("bob"));
    let purse = market.share_reference(ledger.treasury, bob)?;
    market.set_quota("bob", "max_shard_ledger_bytes", 20_000);
    let key_count =
        (0..5000).position(|index| transfer_once(&mut market, purse, purse, 1, &index.to_string()).is_err());
    assert!(key_count.is_some_and(|count| count > 0));
    transfer_once(&mut market, purse, purse, 1, "0")?;
    transfer_once(&mut market, ledger.treasury, ledger.treasury, 1, "0")
}

#[test]
fn concurrent_repeats_have_one_effect_while_leaders_fail() -> Result {
    for (seed, partition_count) in (0..4).zip([1, 3].into_iter().cycle()) {
        let mut market = Market::new(HarnessOptions { seed, ..HarnessOptions::default() });
        let ledgers = [(); 2].map(|()| market.open_partitioned_ledger(partition_count, None));
        let agent = market.spawn_example(SWAP_AGENT).root;
        let [payer, seller, buyer, payee] = [(0, 1), (0, 2), (1, 0), (1, 2)].map(|(index, partition)| {
            market.call(ledgers[index].treasury, "withdraw", &(200, partition % partition_count)).unwrap()
        });
        let references = [agent, payer, seller, buyer, payee];
        let sessions = [references, open_other_session(&mut market, references)];
        market.cluster().set_faults(Faults { crash_probability: 0.002, ..Faults::FREQUENT });
        for round in 0..20 {
            let (offer_key, transfer_key) = (format!("offer {round}"), format!("transfer {round}"));
            let calls: [[PendingCall; 4]; 2] = sessions.map(|[agent, payer, seller, buyer, payee]| {
                let (bid, ask) = (create_terms(3, 2).with_data(&round), create_terms(2, 3).with_data(&round));
                [
                    market.start_call(payer, "transfer", &(seller, 1, NO_MEMO, &transfer_key)),
                    market.start_call(payer, "submit_offer", &(&offer_key, agent, buyer, bid)),
                    market.start_call(payee, "submit_offer", &(&offer_key, agent, seller, ask)),
                    market.start_call(payer, "wait_for_receipt", &(&offer_key,)),
                ]
            });
            if round % 5 == 0 {
                market.crash_shard_of(payer);
            }
            for [transfer, bid, ask, receipt] in calls {
                market.wait_for_reply::<()>(transfer)?;
                for call in [bid, ask] {
                    let receipt = market.wait_for_reply::<SubmittedOffer>(call)?.receipt;
                    assert!(receipt.is_none_or(|receipt| receipt.outcome == Outcome::Paid));
                }
                assert_eq!(market.wait_for_reply(receipt).map(remove_settlement), Ok(create_payout_receipt(2)));
            }
        }
        market.run_until_idle();
        for (purse, expected_count) in [(payer, 120), (seller, 280), (buyer, 240), (payee, 160)] {
            market.assert_balance(purse, expected_count);
        }
    }
    Ok(())
}

#[test]
fn ledger_of_0_1_0_takes_keys_after_its_conversion() -> Result {
    let mut market = open_released_market(1);
    let [old, new] = [(); 2].map(|()| market.open_ledger(UNITS));
    let purse = market.open_purse(new, 10);
    assert_error(
        transfer_once(&mut market, purse, new.treasury, 1, "rent"),
        Status::InvalidArgument,
        "4 values exceed",
    );
    convert_ledgers(&mut market);
    (0..2).try_for_each(|_| transfer_once(&mut market, purse, new.treasury, 1, "rent"))?;
    market.call::<SubmittedOffer>(purse, "submit_offer", &("bid", TEST_AGENT, old.treasury, create_terms(2, 3)))?;
    let (escrow, offer_id) = receive_offer(&mut market);
    let ask = market.open_offer(old.treasury, new.treasury, create_terms(3, 2));
    market.call::<()>(escrow, "swap", &(offer_id, ask.view.id))?;
    assert_eq!(market.call(purse, "wait_for_receipt", &("bid",)).map(remove_settlement), Ok(create_payout_receipt(3)));
    market.assert_balance(purse, 7);
    Ok(())
}

#[test]
fn contract_repeats_its_calls_whoever_calls_it() -> Result {
    let mut market = Market::default();
    let (ledger, contract, bob) =
        (market.open_ledger(UNITS), market.spawn_fixture().root, market.create_account("bob"));
    let references = [contract, ledger.mint, market.spawn_example(SWAP_AGENT).root];
    for [contract, mint, agent] in
        [references, references.map(|reference| market.share_reference(reference, bob).unwrap())]
    {
        let (purse, receipt): (Handle, Receipt) = market.call(contract, "use_keys", &(mint, agent))?;
        assert_eq!((receipt.outcome, receipt.amount), (Outcome::Refunded, Amount::Units(5)));
        market.assert_balance(purse, 83);
    }
    market.assert_balance(ledger.treasury, 917);
    Ok(())
}

#[test]
fn full_allowance_refuses_new_keys_but_not_repeats_or_other_accounts() -> Result {
    let mut market = Market::default();
    let [money, tickets] = [UNITS, ITEMS].map(|supply| market.open_ledger(supply));
    let seats = market.open_purse(tickets, 0);
    market.call::<SubmittedOffer>(money.treasury, "submit_offer", &("order", TEST_AGENT, seats, create_terms(1, 0)))?;
    let (escrow, offer_id) = receive_offer(&mut market);
    let sale = market.open_offer(tickets.treasury, money.treasury, create_terms(Amount::from_items(0..4096), 1));
    market.set_quota("alice", "max_shard_ledger_bytes", 100_000);
    // Each of these reserves space for 4,096 items. The agent ignores them.
    let agent = market.spawn_fixture().root;
    let terms = create_terms(0, Amount::from_items(0..4096)).with_timeout(DAY);
    let submit_offer = |market: &mut Market, key: u32| {
        market.call::<SubmittedOffer>(money.treasury, "submit_offer", &(key.to_string(), agent, seats, &terms))
    };
    let refusal = (0..7000).find_map(|key| submit_offer(&mut market, key).err()).unwrap();
    assert_error::<()>(Err(refusal), Status::QuotaExceeded, "max_shard_ledger_bytes");
    assert!(
        (0..1000)
            .any(|index| transfer_once(&mut market, money.treasury, money.treasury, 0, &format!("t{index}")).is_err())
    );
    submit_offer(&mut market, 0)?;
    let bob = market.create_account("bob");
    let purse = market.share_reference(money.treasury, bob)?;
    transfer_once(&mut market, purse, purse, 1, "rent")?;

    market.call::<()>(escrow, "swap", &(offer_id, sale.view.id))?;
    let result = market.call(money.treasury, "wait_for_receipt", &("order",));
    assert_eq!(result.map(remove_settlement), Ok(create_payout_receipt(Amount::from_items(0..4096))));
    market.assert_balance(seats, Amount::from_items(0..4096));
    Ok(())
}

#[test]
#[ignore = "a measurement"]
fn measure_key_cost() -> Result {
    const BATCH_LENGTH: u64 = 500;
    for (has_keys, call_count) in [(false, 10_000), (true, 10_000), (true, 2_000_000)] {
        let mut market = Market::default();
        let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_example(SWAP_AGENT).root);
        let purse = ledger.treasury;
        let mut measure_calls = |name: &str, count: u64, start_call: &dyn Fn(&mut Market, u64) -> PendingCall| {
            let metrics = ["fuel_total", "batch_bytes_total"];
            let (initial_totals, start) = (metrics.map(|name| market.cluster().sum_metric(name)), Instant::now());
            for first_index in (0..count).step_by(BATCH_LENGTH as usize) {
                let calls = Vec::from_iter(
                    (first_index..first_index + BATCH_LENGTH).map(|index| start_call(&mut market, index)),
                );
                calls.into_iter().for_each(|call| drop(market.wait_for_reply::<Data>(call).unwrap()));
            }
            market.run_until_idle();
            let duration = start.elapsed() / count as u32;
            let [fuel, bytes] =
                [0, 1].map(|index| (market.cluster().sum_metric(metrics[index]) - initial_totals[index]) / count);
            println!("{count} {name}, has_keys {has_keys}: {duration:?}, {fuel} fuel and {bytes} bytes each");
        };
        measure_calls("transfers", call_count, &|market, index| match has_keys {
            true => market.start_call(purse, "transfer", &(purse, 1, NO_MEMO, format!("transfer-{index}"))),
            false => market.start_call(purse, "transfer", &(purse, 1)),
        });
        measure_calls("offers", 10_000, &|market, index| {
            let terms = create_terms(1, 1).with_data(&(index / 2));
            match has_keys {
                true => market.start_call(purse, "submit_offer", &(format!("offer-{index}"), agent, purse, terms)),
                false => market.start_call(purse, "make_offer", &(index, agent, purse, terms)),
            }
        });
        let start = Instant::now();
        market.crash_all_shards();
        let upgrade_duration = start.elapsed();
        market.advance_time(DAY + EXPIRY_DELAY);
        let home = market.home;
        assert_eq!(get_key_weight(&mut market, ledger, home), 0);
        println!("upgrade {upgrade_duration:?}, expiry {:?}", start.elapsed() - upgrade_duration);
    }
    Ok(())
}
