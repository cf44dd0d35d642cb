use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_interface::{
    AccountUsage, Allowance, Amount, Data, Handle, NoArguments, OfferInfo, PolicyRequest, Result, Status,
    WalletContents, WalletOptions, WalletPurse,
};
use kenvat_modules::SWAP_AGENT;
use kenvat_protocol::state::{StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::TOKEN_EXPIRIES;

use super::{DAY_US, create_faulty_market, create_options, export_expiring_token, list_items, log_in};
use crate::approval_charges::UsageReport;
use crate::market::{ITEMS, Ledger, Market, TEST_AGENT, UNITS, assert_error, create_terms};
use crate::policy::{answer_request, open_governed_ledger};

fn count_purses(market: &mut Market, ledger: Ledger) -> u32 {
    let (auditor, account) = (market.query(ledger.mint, "get_auditor"), market.get_vat_id(market.home).0);
    market.call::<AccountUsage>(auditor, "get_usage", &(account,)).unwrap().purse_count
}

fn count_tokens(market: &mut Market) -> usize {
    let home = market.home;
    list_items::<Data>(market, home, "list_tokens").len()
}

#[test]
fn user_trades_through_a_wallet_on_the_shard_of_its_purse() -> Result {
    for seed in 0..4 {
        let mut market = create_faulty_market(seed);
        let (credits, tickets, home) = (market.open_ledger(UNITS), market.open_ledger(ITEMS), market.home);
        let placement = BTreeMap::from([("spread", seed)]);
        let cash = market.call(credits.treasury, "withdraw", &(100, &placement))?;
        let seats = market.call(tickets.public_facet, "create_purse", &(&placement,))?;
        let agent = market.spawn_example(SWAP_AGENT).root;
        let mut options = create_options("user-7", cash, Some(60), Some(DAY_US));
        options.purses.insert("seats".into(), Allowance { purse: seats, limit: None, period_us: None });
        options.references = Some(BTreeMap::from([("sale".into(), agent)]));
        market.call::<Handle>(home, "create_wallet", &(options,))?;
        let wallet = market.call(home, "get_wallet", &("user-7",))?;
        assert_eq!(u64::from(market.get_vat_id(wallet).shard().0), seed % 3 + 1);

        let (_, WalletContents { subject, purses, references }) = log_in(&mut market, wallet, 1, DAY_US)?;
        let terms = create_terms(40, vec![7]).with_data(&1).with_timeout(Duration::from_secs(3600));
        let bid = market.make_offer(purses["cash"].spending, references["sale"], purses["seats"].deposit, terms);
        market.make_offer(tickets.treasury, agent, credits.treasury, create_terms(vec![7], 40).with_data(&1));
        assert_eq!((market.wait_for_receipt(bid)?.amount, &*subject), (Amount::from(vec![7]), "user-7"));
        market.assert_balance(purses["cash"].read_only, 60);
        market.assert_balance(purses["seats"].read_only, vec![7]);
        assert_eq!(market.query::<u64>(purses["cash"].spending, "get_spending_limit"), 20);
        market.audit_ledger(credits);
    }
    Ok(())
}

#[test]
fn no_method_of_a_wallets_facets_returns_a_reference() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let wallet = market.call(home, "create_wallet", &(create_options("a", ledger.treasury, None, None),))?;
    let WalletPurse { spending, read_only, deposit } = log_in(&mut market, wallet, 1, DAY_US)?.1.purses["cash"];
    for facet in [spending, read_only, deposit] {
        for method in
            ["get_ledger", "get_deposit_facet", "get_read_only_facet", "withdraw", "create_spending_facet", "close"]
        {
            assert_error(market.call::<Data>(facet, method, &NoArguments), Status::Forbidden, "does not permit method");
        }
    }
    Ok(())
}

#[test]
fn limit_is_renewed_each_period_and_a_refund_restores_only_its_own() -> Result {
    let mut market = Market::default();
    let (ledger, day) = (market.open_ledger(UNITS), Duration::from_micros(DAY_US));
    let (purse, payee) = (market.open_purse(ledger, 900), market.open_purse(ledger, 0));
    let facet = market.call(purse, "create_spending_facet", &(100, DAY_US))?;
    let [early_offer, late_offer] =
        [30, 50].map(|give| market.open_offer(facet, payee, create_terms(give, 1).with_timeout(9 * day)).made);
    assert_error(market.transfer(facet, payee, 21), Status::InvalidArgument, "spending limit 20");
    market.cancel_offer(early_offer)?;
    market.wait_for_receipt(early_offer)?;
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 50);

    market.advance_time(3 * day + Duration::from_secs(60));
    assert_error(market.transfer(facet, payee, 101), Status::InvalidArgument, "spending limit 100");
    market.transfer(facet, payee, 90)?;
    market.crash_all_shards();
    market.cancel_offer(late_offer)?;
    market.wait_for_receipt(late_offer)?;
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 10);
    market.assert_balance(purse, 810);

    market.cluster().set_clock_offset(5 * DAY_US as i64);
    market.advance_time(Duration::from_secs(60));
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 10, "a step of the clocks starts no period");
    Ok(())
}

#[test]
fn restart_of_an_idle_shard_delays_a_period_by_at_most_a_minute() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let (purse, payee) = (market.open_purse(ledger, 900), market.open_purse(ledger, 0));
    let facet = market.call(purse, "create_spending_facet", &(100, DAY_US))?;
    for _ in 0..2 {
        market.transfer(facet, payee, 100)?;
        market.advance_time(Duration::from_micros(DAY_US) + Duration::from_secs(61));
        // A worker that sees a step of the clocks, like one that has just started, believes only the saved time.
        let offset_us = market.cluster().restart_count() as i64 + 1;
        market.cluster().set_clock_offset(offset_us * 1_000_000);
        market.crash_all_shards();
        assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 100);
    }
    Ok(())
}

#[test]
fn policy_and_agent_see_the_subject_only_within_its_account() -> Result {
    let mut market = Market::default();
    let ((ledger, policy), home) = (open_governed_ledger(&mut market), market.home);
    let wallet = market.call(home, "create_wallet", &(create_options("user-7", ledger.treasury, None, None),))?;
    let WalletPurse { spending, deposit, .. } = market.query::<WalletContents>(wallet, "get_contents").purses["cash"];
    let stranger = market.create_account("mallory");
    let [passed_facet, passed_destination] =
        [spending, deposit].map(|facet| market.share_reference(facet, stranger).unwrap());
    let cases = [
        (spending, deposit, Some("user-7")),
        (passed_facet, passed_destination, None),
        (ledger.treasury, deposit, None),
    ];
    for (index, (source, destination, expected_subject)) in cases.into_iter().enumerate() {
        let made = market.make_offer(source, TEST_AGENT, destination, create_terms(1, 1));
        answer_request(&mut market, policy, index, None);
        assert_eq!(market.receive_offer(made).view.subject.as_deref(), expected_subject);
        assert_eq!(
            market.query::<Vec<PolicyRequest>>(policy, "list_policy_requests")[index].subject.as_deref(),
            expected_subject
        );
        market.crash_all_shards();
        let info: OfferInfo = market.call(ledger.treasury, "inspect_offer", &(made.key,))?;
        assert_eq!(info.subject.as_deref(), expected_subject);
    }
    let token = market.export_token(home, ledger.treasury)?;
    let delegated_purse = market.open_session(token)?;
    let result = market.call::<Handle>(delegated_purse, "create_spending_facet", &(1, (), "user-7"));
    assert_error(result, Status::Forbidden, "cannot name a `subject`");
    Ok(())
}

#[test]
fn expiry_ends_a_token_and_its_sessions_but_not_its_offers() -> Result {
    let mut market = Market::default();
    let (ledger, home, hour) = (market.open_ledger(UNITS), market.home, Duration::from_secs(3600));
    let purse = market.call(ledger.treasury, "withdraw", &(100, BTreeMap::from([("spread", 2)])))?;
    let agent = market.spawn_example(SWAP_AGENT).root;
    let references = Some(BTreeMap::from([("sale".into(), agent)]));
    let options = WalletOptions { references, ..create_options("a", purse, None, None) };
    let wallet = market.call(home, "create_wallet", &(options,))?;
    let token = export_expiring_token(&mut market, wallet, 1, hour.as_micros() as u64)?;
    let user = market.open_session(token)?;
    let WalletContents { purses, references, .. }: WalletContents = market.query(user, "get_contents");
    let WalletPurse { spending, deposit, .. } = purses["cash"];
    let terms = create_terms(10, 30).with_data(&1).with_timeout(9 * hour);
    market.call::<Data>(spending, "submit_offer", &("bid", references["sale"], deposit, terms))?;
    // As a facet that the user has passed to another party.
    let expiry_us = market.get_time_us() + hour.as_micros() as u64;
    let expiring_wallet = market.attenuate(wallet, None, Some(expiry_us))?;
    let passed_facet = market.query::<WalletContents>(expiring_wallet, "get_contents").purses["cash"].spending;
    let short_home_token = export_expiring_token(&mut market, home, 2, hour.as_micros() as u64)?;
    let short_home = market.open_session(short_home_token)?;
    assert_eq!(count_tokens(&mut market), 3);

    market.crash_all_shards();
    market.advance_time(hour);
    for ended_token in [token, short_home_token] {
        assert_error(market.open_session(ended_token), Status::Forbidden, "has expired");
    }
    for reference in [spending, short_home] {
        assert_error(market.call::<u64>(reference, "get_id", &NoArguments), Status::Abandoned, "");
    }
    assert_error(market.call::<u64>(passed_facet, "get_id", &NoArguments), Status::Forbidden, "expired");
    assert_eq!(count_tokens(&mut market), 1);
    let counteroffer = market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(30, 10).with_data(&1));
    market.wait_for_receipt(counteroffer)?;
    market.run_until_idle();
    market.assert_balance(purse, 120);
    assert_error(export_expiring_token(&mut market, wallet, 3, 0), Status::InvalidArgument, "is not after the current");
    Ok(())
}

#[test]
fn replacement_keeps_the_tokens_and_deletion_ends_them() -> Result {
    for seed in 0..4 {
        let mut market = create_faulty_market(seed);
        let (ledger, home) = (market.open_ledger(UNITS), market.home);
        let purse = market.call(ledger.treasury, "withdraw", &(100, BTreeMap::from([("spread", seed)])))?;
        let wallet = market.call(home, "create_wallet", &(create_options("a", purse, Some(5), None),))?;
        let (user, old_contents) = log_in(&mut market, wallet, 1, DAY_US)?;
        let new_purse: Handle = market.call(home, "revoke_purse", &(purse,))?;
        let WalletPurse { spending, deposit, .. } = old_contents.purses["cash"];
        assert_error(market.transfer(spending, deposit, 1), Status::Retired, "revoked");

        let replacements = [7, 7, 7].map(|limit| {
            market.start_call(home, "create_wallet", &(create_options("a", new_purse, Some(limit), None), true))
        });
        replacements.into_iter().try_for_each(|call| market.wait_for_reply::<Handle>(call).map(drop))?;
        let spending = market.query::<WalletContents>(user, "get_contents").purses["cash"].spending;
        assert_eq!((market.query::<u64>(spending, "get_spending_limit"), count_purses(&mut market, ledger)), (7, 3));

        let kept_facet = market.query::<WalletContents>(wallet, "get_contents").purses["cash"].spending;
        market.call::<()>(home, "delete_wallet", &("a",))?;
        assert_error(market.call::<Data>(user, "get_contents", &NoArguments), Status::Abandoned, "");
        assert_error(market.call::<Data>(wallet, "get_contents", &NoArguments), Status::Retired, "deleted");
        assert_error(market.transfer(kept_facet, ledger.treasury, 1), Status::Retired, "closed");
        assert_eq!((count_tokens(&mut market), count_purses(&mut market, ledger)), (1, 2));
        assert!(list_items::<Data>(&mut market, home, "list_wallets").is_empty());
        market.assert_balance(new_purse, 100);
    }
    Ok(())
}

#[test]
fn bad_options_have_no_effect() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let (purse, closed_purse) = (ledger.treasury, market.open_purse(ledger, 0));
    market.call::<()>(closed_purse, "close", &NoArguments)?;
    let wallet = market.call(home, "create_wallet", &(create_options("taken", purse, Some(3), None),))?;
    let (facet, narrowed_purse) =
        (market.query(purse, "get_deposit_facet"), market.attenuate(purse, Some(&["get_id"]), None)?);
    let add_purses = |names: Vec<String>, purse| {
        let mut options = create_options("taken", ledger.treasury, None, None);
        options.purses.extend(names.into_iter().map(|name| (name, Allowance { purse, limit: None, period_us: None })));
        options
    };
    for (options, expected_status, expected_text) in [
        (create_options("", purse, None, None), Status::InvalidArgument, "`subject` must have 1 to 64 bytes"),
        (create_options(&"x".repeat(65), purse, None, None), Status::InvalidArgument, "`subject` must have"),
        (create_options("a", purse, Some(1), Some(60)), Status::InvalidArgument, "`period_us` 60 is below"),
        (create_options("a", purse, None, Some(DAY_US)), Status::InvalidArgument, "but no `limit`"),
        (create_options("a", facet, None, None), Status::InvalidArgument, "must be a full purse"),
        (create_options("a", narrowed_purse, None, None), Status::InvalidArgument, "must be a full purse"),
        (create_options("a", home, None, None), Status::InvalidArgument, "must be a full purse"),
        (
            WalletOptions { purses: BTreeMap::new(), ..create_options("a", purse, None, None) },
            Status::InvalidArgument,
            "at least one",
        ),
        (add_purses(vec!["a b".into()], purse), Status::InvalidArgument, "must have 1 to 128 characters"),
        (add_purses((0..16).map(|index| index.to_string()).collect(), purse), Status::LimitExceeded, "17 exceeds"),
        (add_purses(vec!["savings".into()], closed_purse), Status::Retired, r#"purse "savings": the purse"#),
    ] {
        assert_error(market.call::<Handle>(home, "create_wallet", &(options, true)), expected_status, expected_text);
    }
    let repeat = market.call::<Handle>(home, "create_wallet", &(create_options("taken", purse, None, None),));
    assert_error(repeat, Status::InvalidArgument, "has a wallet");
    for method in ["get_wallet", "delete_wallet"] {
        assert_error(market.call::<Data>(home, method, &("a",)), Status::InvalidArgument, "no wallet with subject");
    }
    market.set_quota("alice", "max_names", 1);
    let result = market.call::<Handle>(home, "create_wallet", &(create_options("a", purse, None, None),));
    assert_error(result, Status::QuotaExceeded, "max_names");
    market.run_until_idle();
    let spending = market.query::<WalletContents>(wallet, "get_contents").purses["cash"].spending;
    assert_eq!((market.query::<u64>(spending, "get_spending_limit"), count_purses(&mut market, ledger)), (3, 2));
    Ok(())
}

#[test]
fn restore_revokes_the_tokens_but_keeps_the_wallet_and_its_spending() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let wallet = market.call(home, "create_wallet", &(create_options("a", ledger.treasury, Some(9), Some(DAY_US)),))?;
    let WalletPurse { spending, deposit, .. } = log_in(&mut market, wallet, 1, DAY_US)?.1.purses["cash"];
    market.transfer(spending, deposit, 4)?;
    let token = export_expiring_token(&mut market, wallet, 2, DAY_US)?;

    market.restore_all_shards();
    assert_error(market.open_session(token), Status::Forbidden, "unknown or revoked");
    let home = market.home;
    let wallet = market.call(home, "get_wallet", &("a",))?;
    let spending = log_in(&mut market, wallet, 2, 2 * DAY_US)?.1.purses["cash"].spending;
    assert_eq!(market.query::<u64>(spending, "get_spending_limit"), 5);
    market.advance_time(Duration::from_micros(DAY_US + 1_000_000));
    assert_eq!((market.query::<u64>(spending, "get_spending_limit"), count_tokens(&mut market)), (9, 2));
    Ok(())
}

#[test]
fn token_from_before_the_index_of_expiries_ends_at_its_expiry() {
    [4, 5].into_iter().for_each(check_expiry_of_unindexed_token);
}

fn check_expiry_of_unindexed_token(format_version: kenvat_protocol::versions::FormatVersion) {
    let mut market = Market::new(kenvat_harness::HarnessOptions { format_version, ..Default::default() });
    let purse = market.open_ledger(UNITS).treasury;
    let token_count = count_tokens(&mut market);
    export_expiring_token(&mut market, purse, 1, 60_000_000).unwrap();
    for shard in market.cluster().shard_ids() {
        market.cluster().stop_shard(shard);
        let (state, mut batch) = (market.cluster().get_state(shard), WriteBatch::default());
        let delete_key = &mut |key, _: &[u8]| {
            batch.delete(key);
            std::ops::ControlFlow::Continue(())
        };
        state.scan_range(StateKey::get_prefix_range(TOKEN_EXPIRIES, &[]), delete_key).unwrap();
        state.apply_batch(&batch.into_bytes()).unwrap();
        market.cluster().start_shard(shard);
    }
    market.advance_time(Duration::from_secs(120));
    assert_eq!(count_tokens(&mut market), token_count, "the expired token is listed");
    market.cluster().set_format_version(5);
    market.advance_time(Duration::from_secs(10));
    for shard in market.cluster().shard_ids() {
        assert!(market.cluster().get_state(shard).values.keys().all(|key| key.table != TOKEN_EXPIRIES));
    }
}

#[test]
fn logins_of_one_wallet_share_its_part_of_each_quota() -> Result {
    let mut market = Market::new(kenvat_harness::HarnessOptions { shard_count: 1, ..Default::default() });
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let wallets = ["ann", "bob"].map(|subject| {
        let purse = market.open_purse(ledger, 10);
        market.call::<Handle>(home, "create_wallet", &(create_options(subject, purse, None, None),)).unwrap()
    });
    market.set_quota("alice", "max_shard_ledger_bytes", 64 << 10);
    market.set_quota("alice", "max_sessions", 40);
    let mut key_count = 0;
    let mut count_payments = |market: &mut Market, contents: &WalletContents| {
        let (facets, first_count) = (&contents.purses["cash"], key_count);
        while market.call::<()>(facets.spending, "transfer", &(facets.deposit, 0, (), key_count.to_string())).is_ok() {
            key_count += 1;
        }
        key_count - first_count
    };
    let logins = Vec::from_iter((0..40).map_while(|seed| log_in(&mut market, wallets[0], seed, DAY_US).ok()));
    assert!((10..=20).contains(&logins.len()), "{} sessions", logins.len());
    market.crash_all_shards();
    let counts = Vec::from_iter(logins.iter().map(|(_, contents)| count_payments(&mut market, contents)));
    assert!(counts[0] > 400 && counts[1..].iter().all(|&count| count == 0), "{counts:?}");
    let (_, contents) = log_in(&mut market, wallets[1], 100, DAY_US)?;
    assert!(count_payments(&mut market, &contents) > 100);
    market.close_session(logins[0].0);
    market.close_session(logins[1].0);
    log_in(&mut market, wallets[0], 101, DAY_US).map(drop)
}

/// See `journal/bugs/shares-by-token.md`.
#[test]
#[should_panic(expected = "the references of one user exceed its half")]
fn known_issue_large_pipelined_replies_stay_within_the_share_of_their_user() {
    const QUOTA_BYTES: u64 = 1 << 20;
    let mut market = Market::default();
    let (purse, home) = (market.open_ledger(UNITS).treasury, market.home);
    let registry = market.spawn_example(kenvat_modules::REGISTRY).root;
    market
        .call::<()>(registry, "put", &("purses", kenvat_interface::ByteString(Vec::new()), vec![purse; 250]))
        .unwrap();
    market.set_quota("alice", "max_session_event_bytes", QUOTA_BYTES);
    let token = export_expiring_token(&mut market, registry, 1, DAY_US).unwrap();
    let registry = market.open_session(token).unwrap();
    let calls = Vec::from_iter((0..4096).map(|_| market.start_call(registry, "get", &("purses",))));
    calls.into_iter().for_each(|call| _ = market.wait_for_reply::<()>(call));
    let slot_bytes = market.query::<UsageReport>(home, "get_usage").usage["session_slot_bytes"];
    assert!(slot_bytes <= QUOTA_BYTES * 3 / 4, "the references of one user exceed its half: {slot_bytes} bytes");
}

#[test]
fn pipelined_replies_stay_within_the_share_of_their_user() {
    const QUOTA_BYTES: u64 = 1 << 20;
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let other_shard_index = u64::from(market.get_vat_id(home).shard().0);
    let purse =
        market.call(ledger.treasury, "withdraw", &(1, BTreeMap::from([("spread", other_shard_index)]))).unwrap();
    let wallet = market.call(home, "create_wallet", &(create_options("ann", purse, None, None),)).unwrap();
    market.set_quota("alice", "max_session_event_bytes", QUOTA_BYTES);
    let (wallet, _) = log_in(&mut market, wallet, 1, DAY_US).unwrap();
    let calls = Vec::from_iter((0..4096).map(|_| market.start_call(wallet, "get_contents", &NoArguments)));
    calls.into_iter().for_each(|call| _ = market.wait_for_reply::<WalletContents>(call));
    let slot_bytes = market.query::<UsageReport>(home, "get_usage").usage["session_slot_bytes"];
    assert!(slot_bytes <= QUOTA_BYTES * 3 / 4, "the references of one user exceed its half: {slot_bytes} bytes");
}
