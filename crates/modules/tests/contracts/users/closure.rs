use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{HarnessOptions, SpawnOptions};
use kenvat_interface::{
    AccountPurse, ByteString, Data, Decode, Handle, ItemRange, LedgerOptions, NoArguments, Result, Status, Supply,
};
use kenvat_kernel::restore::build_final_batch;
use kenvat_modules::{COUNTER, SWAP_AGENT};
use kenvat_protocol::ShardId;
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::StateKey;
use kenvat_protocol::tables::{ACCEPTED_LOSSES, STORED_SIZES, create_key};
use kenvat_protocol::usage::NO_VAT;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{create_faulty_market, create_options, list_items};
use crate::market::{ITEMS, Market, UNITS, assert_error, create_payout_receipt, create_terms};
use crate::policy::{answer_request, open_governed_ledger};

const DISABLED: &str = "the operator has disabled account";

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct ListedLedger {
    vat: u64,
    account: u64,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct UsageReport {
    usage: BTreeMap<String, u64>,
}

pub fn set_disabled(market: &mut Market, name: &str, is_disabled: bool) -> Result {
    let administration = market.administration();
    market.call(administration, "set_account_disabled", &(name, is_disabled))
}

pub fn delete_account(market: &mut Market, name: &str, heir: &str) -> Result {
    let administration = market.administration();
    market.call(administration, "delete_account", &(name, heir))
}

pub fn sum_balances(market: &mut Market, home: Handle, ledger: Handle) -> u64 {
    let (ledger, purses) = (market.get_vat_id(ledger).0, list_items::<AccountPurse>(market, home, "list_purses"));
    purses.iter().filter(|purse| purse.ledger == ledger).filter_map(|purse| purse.balance).sum()
}

#[test]
fn disabled_account_can_receive_but_not_call_or_pay() -> Result {
    for seed in 0..3 {
        let mut market = create_faulty_market(seed);
        let (ledger, home, bob) = (market.open_ledger(UNITS), market.home, market.create_account("bob"));
        let agent = market.spawn_example(SWAP_AGENT).root;
        let [treasury, bob_agent] =
            [ledger.treasury, agent].map(|reference| market.share_reference(reference, bob).unwrap());
        let purse: Handle = market.call(treasury, "withdraw", &(100, BTreeMap::from([("spread", seed)])))?;
        let (token, contract) = (market.export_token(bob, purse)?, market.spawn(bob, COUNTER, &NoArguments)?);
        market.call::<String>(bob, "publish", &("till", purse))?;
        let [passed_purse, passed_home, passed_control] =
            [purse, bob, contract.control].map(|reference| market.share_reference(reference, home).unwrap());
        let offer = market.make_offer(
            purse,
            bob_agent,
            purse,
            create_terms(10, 20).with_data(&1).with_timeout(Duration::from_secs(3600)),
        );
        market.call::<Data>(purse, "inspect_offer", &(offer.key,))?;

        set_disabled(&mut market, "bob", true)?;
        market.set_quota("bob", "max_names", 5);
        market.crash_all_shards();
        assert_error(market.open_session(token), Status::Forbidden, DISABLED);
        assert_error(market.call::<u64>(purse, "get_balance", &NoArguments), Status::Forbidden, DISABLED);
        assert_error(market.call::<Data>(passed_home, "get_account", &NoArguments), Status::Forbidden, DISABLED);
        assert_error(market.call::<()>(passed_control, "delete", &NoArguments), Status::Forbidden, DISABLED);
        assert_error(market.call::<Handle>(home, "lookup", &("bob/till",)), Status::Forbidden, DISABLED);
        let pay_once =
            |market: &mut Market| market.call::<()>(passed_purse, "transfer", &(ledger.treasury, 1, (), "key"));
        assert_error(pay_once(&mut market), Status::Forbidden, DISABLED);
        market.transfer(ledger.treasury, passed_purse, 5)?;
        market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(20, 10).with_data(&1));
        assert_eq!(market.wait_for_receipt(offer)?.amount, create_payout_receipt(20).amount);

        set_disabled(&mut market, "bob", false)?;
        pay_once(&mut market)?;
        market.open_session(token)?;
        market.assert_balance(purse, 114);
    }
    Ok(())
}

#[test]
fn deletion_gives_every_unit_to_the_heir_and_ends_every_reference() -> Result {
    for seed in 0..4 {
        let mut market = create_faulty_market(seed);
        let (credits, tickets, home) = (market.open_ledger(UNITS), market.open_ledger(ITEMS), market.home);
        let (bob, heir, agent) =
            (market.create_account("bob"), market.create_account("estate"), market.spawn_example(SWAP_AGENT).root);
        let [treasury, seats, bob_agent] = [credits.treasury, tickets.treasury, agent]
            .map(|reference| market.share_reference(reference, bob).unwrap());
        let withdraw = |market: &mut Market, index: u64| {
            market.start_call(treasury, "withdraw", &(index % 2 * 3, BTreeMap::from([("spread", index.min(2))])))
        };
        let calls = Vec::from_iter((0..if seed == 0 { 300 } else { 6 }).map(|index| withdraw(&mut market, index)));
        let purses = calls.into_iter().map(|call| market.wait_for_reply(call)).collect::<Result<Vec<Handle>>>()?;
        market.call::<Handle>(seats, "withdraw", &(vec![1, 5, 9],))?;
        let mint = market.create_ledger(bob, &LedgerOptions::<Handle>::new("points", UNITS))?;
        let contracts = [1, 2, 3].map(|shard| {
            let options = SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
            market.spawn_with_options(bob, COUNTER, &NoArguments, options).unwrap().root
        });
        let facet: Handle = market.call(treasury, "create_spending_facet", &(5,))?;
        let wallet: Handle = market.call(bob, "create_wallet", &(create_options("a", purses[1], None, None),))?;
        let token = market.export_token(bob, purses[1])?;
        market.call::<String>(bob, "publish", &("till", purses[1]))?;
        market.call::<String>(bob, "upload", &(ByteString(COUNTER.into()),))?;
        // The destination is empty, so the deletion closes it.
        let terms = create_terms(2, 20).with_data(&1).with_timeout(Duration::from_secs(3600));
        let offer = market.make_offer(purses[1], bob_agent, purses[0], terms);
        market.call::<Data>(purses[1], "inspect_offer", &(offer.key,))?;
        let references =
            [purses[1], facet, mint, bob, wallet].map(|reference| market.share_reference(reference, home).unwrap());
        let contracts = contracts.map(|reference| market.share_reference(reference, home).unwrap());

        delete_account(&mut market, "bob", "estate")?;
        for (reference, method) in
            references.into_iter().zip(["get_id", "get_id", "get_ledger", "get_account", "get_contents"])
        {
            assert_error(market.call::<Data>(reference, method, &NoArguments), Status::Retired, "");
        }
        for contract in contracts {
            assert_error(market.call::<Data>(contract, "get_count", &NoArguments), Status::VatDeleted, "");
        }
        assert_error(market.open_session(token), Status::Forbidden, "unknown or revoked");
        assert_error(market.call::<Handle>(home, "lookup", &("bob/till",)), Status::InvalidArgument, "no reference");
        let counteroffer =
            market.make_offer(credits.treasury, agent, credits.treasury, create_terms(20, 2).with_data(&1));
        market.wait_for_receipt(counteroffer)?;
        market.advance_time(Duration::from_secs(10));

        let swept_count = purses.len() as u64 / 2 * 3 + 18;
        assert_eq!(sum_balances(&mut market, heir, credits.mint), swept_count);
        assert_eq!(sum_balances(&mut market, home, credits.mint), 1000 - swept_count);
        let [credit_ledger, ticket_ledger] =
            [credits, tickets].map(|ledger| market.share_reference(ledger.public_facet, heir).unwrap());
        assert_eq!(market.recover_purses(heir, credit_ledger).len(), purses.len() / 2 + 1);
        let inherited_seats = market.recover_purses(heir, ticket_ledger)[0];
        market.assert_balance(inherited_seats, vec![1, 5, 9]);
        let ledger_id = market.get_vat_id(references[2]).0;
        let inherited_mint = market.call(heir, "recover_mint", &(ledger_id,))?;
        let inherited_treasury = market.query(inherited_mint, "get_treasury");
        market.assert_balance(inherited_treasury, 1000);
        market.audit_ledger(credits);
        market.audit_ledger(tickets);
        let successor = market.create_account("bob");
        assert_eq!(list_items::<AccountPurse>(&mut market, successor, "list_purses"), []);
    }
    Ok(())
}

#[test]
fn deletion_needs_no_verdict_and_passes_a_freeze_and_a_transfer_in_flight() -> Result {
    let mut market = Market::default();
    let ((ledger, policy), bob, heir) =
        (open_governed_ledger(&mut market), market.create_account("bob"), market.create_account("estate"));
    let treasury = market.share_reference(ledger.treasury, bob)?;
    let call = market.start_call(treasury, "withdraw", &(40,));
    answer_request(&mut market, policy, 0, None);
    let purse: Handle = market.wait_for_reply(call)?;
    market.start_call(purse, "withdraw", &(15, BTreeMap::from([("spread", 0)])));
    market.start_call(treasury, "withdraw", &(7,));
    market.run_until_idle();
    market.call::<()>(ledger.mint, "set_frozen", &(true,))?;
    delete_account(&mut market, "bob", "estate")?;
    market.call::<()>(ledger.mint, "set_frozen", &(false,))?;
    for index in [1, 2] {
        answer_request(&mut market, policy, index, None);
    }
    market.run_until_idle();
    assert_eq!(sum_balances(&mut market, heir, ledger.mint), 40);
    market.assert_balance(ledger.treasury, 960);
    Ok(())
}

#[test]
fn concurrent_deletions_leave_no_unit_without_an_owner() -> Result {
    for seed in 0..6 {
        let mut market = create_faulty_market(seed);
        let (ledger, administration, names) = (market.open_ledger(UNITS), market.administration(), ["a", "b", "c"]);
        let homes = names.map(|name| market.create_account(name));
        for (home, index) in homes.into_iter().flat_map(|home| (0..3).map(move |index| (home, index))) {
            let treasury = market.share_reference(ledger.treasury, home)?;
            market.call::<Handle>(treasury, "withdraw", &(10, BTreeMap::from([("spread", index)])))?;
        }
        let calls = [0, 1, 2]
            .map(|index| market.start_call(administration, "delete_account", &(names[index], names[(index + 1) % 3])));
        let survivors = Vec::from_iter(
            homes.into_iter().zip(calls).filter(|&(_, call)| market.wait_for_reply::<()>(call).is_err()),
        );
        assert!(!survivors.is_empty());
        assert_eq!(
            survivors.into_iter().map(|(home, _)| sum_balances(&mut market, home, ledger.mint)).sum::<u64>(),
            90
        );
    }
    Ok(())
}

#[test]
fn account_cannot_stop_its_deletion_by_using_all_revocations_of_a_purse() -> Result {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let [bob, _, last_heir] = ["bob", "estate", "court"].map(|name| market.create_account(name));
    let treasury = market.share_reference(ledger.treasury, bob)?;
    let purse: Handle = market.call(treasury, "withdraw", &(40,))?;
    let error = (0..1000).find_map(|_| market.call::<Handle>(bob, "revoke_purse", &(purse,)).err());
    assert_eq!(error.map(|error| error.status()), Some(Status::LimitExceeded));

    delete_account(&mut market, "bob", "estate")?;
    delete_account(&mut market, "estate", "court")?;
    let treasury = market.share_reference(ledger.treasury, last_heir)?;
    let inherited_purse = market.recover_purses(last_heir, treasury)[0];
    market.transfer(inherited_purse, treasury, 40)
}

#[test]
fn bad_deletion_has_no_effect() -> Result {
    let mut market = Market::default();
    let (home, administration) = (market.home, market.administration());
    assert_error(delete_account(&mut market, "alice", "alice"), Status::InvalidArgument, "must be another account");
    assert_error(delete_account(&mut market, "alice", "nobody"), Status::InvalidArgument, "no account is named");
    let unused_id = market.get_vat_id(home).0 + (9 << 24);
    assert_error(
        market.call::<()>(administration, "delete_account", &("alice", unused_id)),
        Status::InvalidArgument,
        "does not exist",
    );
    assert_error(market.call::<()>(administration, "delete_account", &("alice",)), Status::InvalidArgument, "too few");
    let quotas = BTreeMap::from([("heir", 1)]);
    assert_error(
        market.call::<Data>(administration, "set_quotas", &("alice", quotas)),
        Status::InvalidArgument,
        "unknown quota",
    );
    market.call::<Data>(home, "get_account", &NoArguments).map(drop)
}

#[test]
fn ledger_that_is_being_created_passes_to_the_heir_or_fails() -> Result {
    for stopped_shard in [2, 4].map(ShardId) {
        let mut market = Market::new(HarnessOptions { shard_count: 4, ..HarnessOptions::default() });
        // Both homes avoid the shards that stop.
        let [issuer, _, heir] = ["issuer", "unused", "estate"].map(|name| market.create_account(name));
        let options = LedgerOptions::<Handle> { partition_count: Some(4), ..LedgerOptions::new("coin", UNITS) };
        market.cluster().stop_shard(stopped_shard);
        (0..4).for_each(|_| _ = market.start_call(issuer, "create_ledger", &(&options,)));
        market.advance_time(Duration::from_secs(1));
        let administration = market.administration();
        let deletion = market.start_call(administration, "delete_account", &("issuer", "estate"));
        market.advance_time(Duration::from_secs(1));
        market.cluster().start_shard(stopped_shard);
        market.wait_for_reply::<()>(deletion)?;
        market.run_until_idle();
        for ListedLedger { vat, .. } in list_items(&mut market, administration, "list_ledgers") {
            market.call::<Handle>(heir, "recover_mint", &(vat,))?;
        }
    }
    Ok(())
}

#[test]
fn home_of_a_deleted_account_names_the_deletion() -> Result {
    let mut market = Market::default();
    let (home, bob) = (market.home, market.create_account("bob"));
    let passed_home = market.share_reference(bob, home)?;
    delete_account(&mut market, "bob", "alice")?;
    assert_error(market.call::<Data>(passed_home, "get_account", &NoArguments), Status::Retired, "has deleted account");
    Ok(())
}

#[test]
fn restore_that_keeps_the_tokens_keeps_the_block_of_one_that_has_revoked_them() -> Result {
    let mut market = Market::default();
    let (home, dormant_home) = (market.home, market.create_account("dormant"));
    let passed_home = market.share_reference(dormant_home, home)?;
    market.call::<()>(home, "set_reference", &("dormant", passed_home))?;
    market.restore_all_shards();
    for is_salvage in [false, true] {
        market.run_until_idle();
        let cluster = market.cluster();
        for shard in cluster.shard_ids() {
            cluster.stop_shard(shard);
            let (state, mut rng) = (cluster.get_state(shard), ChaCha8Rng::seed_from_u64(1));
            for peer in (1..=3).filter(|_| is_salvage) {
                state.values.insert(create_key(ACCEPTED_LOSSES, peer), Default::default());
            }
            let batch = build_final_batch(shard, None, state, &mut rng).unwrap();
            state.apply_batch(&batch.into_bytes()).unwrap();
            cluster.start_shard(shard);
        }
        let token = market.cluster().admin_token();
        let administration = market.open_session(token)?;
        let token = market.request_token(administration, "rotate_token", &"alice")?;
        let home = market.open_session(token)?;
        let passed_home = market.call(home, "get_reference", &("dormant",))?;
        assert_error(market.export_token(passed_home, passed_home), Status::Forbidden, "exports none");
        market.export_token(home, home)?;
    }
    Ok(())
}

/// Returns the stored bytes and the vats for which the shards charge `name`.
fn read_charges(market: &mut Market, name: &str) -> [u64; 2] {
    let administration = market.administration();
    let UsageReport { usage } = market.call(administration, "get_usage", &(name,)).unwrap();
    [usage["ledger_bytes"], usage["vat_count"]]
}

#[test]
fn heir_of_a_ledger_pays_for_its_journals_and_its_metadata() -> Result {
    for seed in 0..3 {
        let mut market = create_faulty_market(seed);
        let ([issuer, _, last_heir], administration) =
            (["issuer", "estate", "court"].map(|name| market.create_account(name)), market.administration());
        let options = LedgerOptions::<Handle> { partition_count: Some(3), ..LedgerOptions::new("coin", UNITS) };
        let seats = LedgerOptions::<Handle>::new("seats", Supply::Items(ItemRange { first: 0, last: 9999 }));
        let [coin_mint, seat_mint] = [options, seats].map(|options| market.create_ledger(issuer, &options).unwrap());
        let treasury: Handle = market.query(seat_mint, "get_treasury");
        for first_item in [0, 1500] {
            let items = Vec::from_iter(first_item..first_item + 1500_u64);
            market.call::<()>(seat_mint, "issue", &(treasury, items, "row 1"))?;
        }
        for mint in [coin_mint, seat_mint] {
            market.call::<()>(mint, "enable_journal", &(10_000,))?;
        }
        let [expected_bytes, expected_vat_count] = read_charges(&mut market, "issuer");

        for (name, heir) in [("issuer", "estate"), ("estate", "court")] {
            delete_account(&mut market, name, heir)?;
            let [bytes, vat_count] = read_charges(&mut market, heir);
            // Each account pays for its own registrations.
            assert!(bytes.abs_diff(expected_bytes) <= 2048, "{heir} pays for {bytes} of {expected_bytes} bytes");
            assert_eq!(vat_count, expected_vat_count);
        }
        market.run_until_idle();
        let issuer_key = StateKey::new(STORED_SIZES, [market.get_vat_id(issuer).0, NO_VAT, u64::MAX]);
        for shard in market.cluster().shard_ids() {
            let billed_bytes = market.cluster().get_state(shard).values.get(&issuer_key).map(|size| decode_value(size));
            assert_eq!(billed_bytes.transpose().unwrap().unwrap_or(0_u64), 0, "shard {shard} bills the deleted issuer");
        }
        let ledgers = list_items::<ListedLedger>(&mut market, administration, "list_ledgers");
        let heir_id = market.get_vat_id(last_heir).0;
        assert_eq!(Vec::from_iter(ledgers.iter().map(|ledger| ledger.account)), [heir_id; 2]);
    }
    Ok(())
}

#[test]
fn inheritance_does_not_use_up_the_quota_of_the_heir() -> Result {
    let mut market = Market::default();
    let (ledger, administration) = (market.open_ledger(UNITS), market.administration());
    let purse = market.open_purse(ledger, 5);
    market.call::<Data>(
        administration,
        "set_quotas",
        &("alice", BTreeMap::from([("max_shard_ledger_bytes", 1 << 20)])),
    )?;
    let issuer = market.create_account("issuer");
    let options = LedgerOptions::<Handle> { partition_count: Some(3), ..LedgerOptions::new("coin", UNITS) };
    let mint = market.create_ledger(issuer, &options)?;
    market.call::<()>(mint, "enable_journal", &(10_000,))?;
    delete_account(&mut market, "issuer", "alice")?;
    for key in ["before the failover", "after the failover"] {
        market.call::<()>(purse, "transfer", &(ledger.treasury, 1, (), key))?;
        market.call::<Handle>(purse, "withdraw", &(1,))?;
        for shard in Vec::from_iter(market.cluster().shard_ids()) {
            market.cluster().crash_shard(shard);
        }
    }
    assert_error(market.call::<()>(ledger.mint, "enable_journal", &(10_000,)), Status::QuotaExceeded, "unused");
    market.call(ledger.mint, "enable_journal", &(1000,))
}
