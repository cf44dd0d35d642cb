//! Creating, describing and controlling vats through built-in objects.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use kenvat_harness::interface::{Amount, Audit, ByteString, Decode, LedgerOptions, OfferInfo, Page, Supply};
use kenvat_harness::{Faults, Handle, Harness, HarnessOptions, NoArguments, SpawnOptions, SpawnedVat, Status};
use kenvat_modules::{REGISTRY, SEQUENCE_CHECKER};
use kenvat_protocol::CodeHash;

use crate::support::{
    Description, assert_error, create_map, get_counts, get_usage, list_items, measure_settled_state, spawn_checker,
};

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct SystemContract {
    vat: u64,
    audit: Option<Handle>,
    inspection: Option<Handle>,
}

/// Appends an empty custom section, which changes the hash and nothing else.
fn create_variant(module: &[u8]) -> ByteString {
    ByteString([module, &[0, 2, 1, b'v']].concat())
}

#[test]
fn spawns_are_even_and_ship_the_module_once_per_shard() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let hash: String = harness.call(home, "upload", &(ByteString(SEQUENCE_CHECKER.into()),)).unwrap();
    let calls: Vec<_> = (0..30).map(|_| harness.start_call(home, "spawn", &(create_map([("code", &hash)]),))).collect();
    let mut counts_by_shard = BTreeMap::<_, u32>::new();
    for call in calls {
        let vat: SpawnedVat = harness.wait_for_reply(call).unwrap();
        *counts_by_shard.entry(harness.get_vat_id(vat.root).shard()).or_default() += 1;
    }
    assert_eq!(counts_by_shard.into_values().collect::<Vec<_>>(), [10; 3]);
    assert_eq!(harness.cluster().sum_metric("channel_packet_bytes_total") as usize / SEQUENCE_CHECKER.len(), 2);
}

#[test]
fn first_contract_of_an_account_is_on_the_shard_of_its_sessions() {
    let mut harness = Harness::default();
    let mut counts_by_shard = BTreeMap::<_, u32>::new();
    for index in 0..6 {
        let home = harness.create_account(&format!("user-{index}"));
        let shards = [(); 2].map(|()| {
            let root = harness.spawn(home, SEQUENCE_CHECKER, &NoArguments).unwrap().root;
            harness.get_vat_id(root).shard()
        });
        assert!(shards[0] == harness.get_vat_id(home).shard() && shards[1] != shards[0], "{shards:?}");
        shards.into_iter().for_each(|shard| *counts_by_shard.entry(shard).or_default() += 1);
    }
    assert_eq!(counts_by_shard.into_values().collect::<Vec<_>>(), [4; 3]);
}

#[test]
fn ledger_is_placed_on_the_shard_of_its_policy() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    for shard in [2, 2, 1, 3] {
        let policy = Some(spawn_checker(&mut harness, home, shard).root);
        let options = LedgerOptions { policy, ..LedgerOptions::new("coin", Supply::Units(500)) };
        let mint = harness.create_ledger(home, &options).unwrap();
        assert_eq!(harness.get_vat_id(mint).shard().0, shard);
    }
}

#[test]
fn each_spawn_creates_one_vat_despite_faults() {
    for seed in 0..20 {
        let mut harness = Harness::new(HarnessOptions { seed, faults: Faults::FREQUENT, ..HarnessOptions::default() });
        let home = harness.create_account("alice");
        (0..6).for_each(|_| _ = harness.spawn(home, SEQUENCE_CHECKER, &NoArguments).unwrap());
        assert_eq!(get_usage(&mut harness, home)["vat_count"], 6, "seed {seed}");
    }
}

#[test]
fn modules_are_freed_with_their_last_vat_and_upload() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let mut vats = [1, 2, 3].map(|shard| spawn_checker(&mut harness, home, shard)).to_vec();
    vats.push(harness.call(home, "spawn", &(create_map([("code", &create_variant(SEQUENCE_CHECKER))]),)).unwrap());
    harness.call::<()>(home, "remove_upload", &(CodeHash::from_code(SEQUENCE_CHECKER).to_string(),)).unwrap();
    harness.run_until_idle();
    harness.crash_all_shards();
    for vat in vats {
        get_counts(&mut harness, vat.root);
        harness.call::<()>(vat.control, "delete", &NoArguments).unwrap();
    }
    let (_, state_bytes) = measure_settled_state(&mut harness);
    assert!(state_bytes < 2000, "{state_bytes} bytes remain");
}

#[test]
fn any_holder_sees_the_code_hash_before_and_after_an_upgrade() {
    let mut harness = Harness::default();
    let (alice, bob) = (harness.create_account("alice"), harness.create_account("bob"));
    let options = SpawnOptions { is_upgradable: true, shard: Some(harness.get_vat_id(bob).shard()) };
    let vat = harness.spawn_with_options(alice, REGISTRY, &NoArguments, options).unwrap();
    let narrowed = harness.attenuate(vat.root, Some(&["get"]), None).unwrap();
    let shared = harness.share_reference(narrowed, bob).unwrap();
    let description: Description = harness.call(bob, "describe", &(shared,)).unwrap();
    assert_eq!(description.code_hash, Some(CodeHash::from_code(REGISTRY).to_string()));
    assert!(description.upgradable && description.role == "contract");
    assert!(description.interface.unwrap().contains("remove"));

    let hash: String = harness.call(alice, "upload", &(create_variant(REGISTRY),)).unwrap();
    harness.call::<()>(vat.control, "upgrade", &(create_map([("code", &hash)]),)).unwrap();
    assert_eq!(harness.call::<Description>(bob, "describe", &(shared,)).unwrap().code_hash, Some(hash));
    harness.upgrade_vat(vat.control, REGISTRY).unwrap();
    let restored: Description = harness.call(vat.control, "describe", &NoArguments).unwrap();
    assert_eq!(restored.code_hash, description.code_hash);

    let fixed_vat = harness.spawn(alice, REGISTRY, &NoArguments).unwrap();
    assert_error(harness.upgrade_vat(fixed_vat.control, &create_variant(REGISTRY).0), Status::Forbidden, "upgrad");
}

#[test]
fn operator_suspends_resumes_and_deletes_a_vat() {
    let mut harness = Harness::default();
    let (home, administration) = (harness.create_account("alice"), harness.administration());
    let checker = spawn_checker(&mut harness, home, 3);
    let vat = (harness.get_vat_id(checker.root).0,);
    harness.call::<()>(administration, "suspend_vat", &vat).unwrap();
    assert_error(harness.call::<()>(checker.root, "get_counts", &NoArguments), Status::VatSuspended, "suspended");
    assert_eq!(harness.read_logs(checker.control), Ok(Vec::new()));
    harness.call::<()>(administration, "resume_vat", &vat).unwrap();
    get_counts(&mut harness, checker.root);
    harness.call::<()>(administration, "delete_vat", &vat).unwrap();
    assert_error(harness.call::<()>(checker.root, "get_counts", &NoArguments), Status::VatDeleted, "deleted");
    assert_error(harness.call::<()>(administration, "describe_vat", &vat), Status::VatDeleted, "deleted");
}

#[test]
fn operator_audits_every_ledger_and_inspects_escrows() {
    let mut harness = Harness::default();
    let (home, administration) = (harness.create_account("alice"), harness.administration());
    let options = LedgerOptions::<Handle>::new("coin", Supply::Units(500));
    (0..3).for_each(|_| _ = harness.create_ledger(home, &options).unwrap());
    assert_error(harness.create_ledger(home, &"not options"), Status::InvalidArgument, "`options`");

    let ledgers: Vec<SystemContract> = list_items(&mut harness, administration, "list_ledgers");
    assert_eq!(ledgers.len(), 3);
    for SystemContract { vat, audit, .. } in ledgers {
        for method in ["delete_vat", "suspend_vat"] {
            assert_error(harness.call::<()>(administration, method, &(vat,)), Status::Forbidden, "system contract");
        }
        let description: Description = harness.call(administration, "describe_vat", &(vat,)).unwrap();
        assert_eq!((description.role.as_str(), description.code_hash.as_ref()), ("ledger", None));
        let audit: Audit = harness.call(audit.unwrap(), "audit", &NoArguments).unwrap();
        assert_eq!(audit.report.unwrap().purse_total, 500);
    }
    let escrow: SystemContract = harness.call(administration, "get_escrow", &(2,)).unwrap();
    let offers: Page<OfferInfo> = harness.call(escrow.inspection.unwrap(), "list_offers", &NoArguments).unwrap();
    assert!(offers.entries.is_empty());
}

#[test]
fn description_of_a_ledger_facet_has_exactly_its_methods() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let mint = harness.create_ledger(home, &LedgerOptions::<Handle>::new("coin", Supply::Units(500))).unwrap();
    let facets = ["get_treasury", "get_ledger", "get_auditor"].map(|method| harness.call(mint, method, &NoArguments));
    for facet in facets.into_iter().map(Result::unwrap).chain([mint]) {
        let error = harness.call::<()>(facet, "unknown", &NoArguments).unwrap_err();
        let expected_names = BTreeSet::from_iter(error.message().split_once("one of: ").unwrap().1.split(", "));
        let interface = harness.call::<Description>(home, "describe", &(facet,)).unwrap().interface.unwrap();
        let names = interface.split(r#""method":""#).skip(1).map(|text| text.split_once('"').unwrap().0);
        assert_eq!(BTreeSet::from_iter(names), expected_names);
    }
}

#[test]
fn account_recovers_its_own_purses_only() {
    let mut harness = Harness::default();
    let [issuer, alice, bob] = ["issuer", "alice", "bob"].map(|name| harness.create_account(name));
    let mint = harness.create_ledger(issuer, &LedgerOptions::<Handle>::new("coin", Supply::Units(500))).unwrap();
    let treasury = harness.call(mint, "get_treasury", &NoArguments).unwrap();
    let [alice_treasury, bob_treasury] = [alice, bob].map(|home| harness.share_reference(treasury, home).unwrap());
    harness.call::<Handle>(alice_treasury, "withdraw", &(Amount::Units(7),)).unwrap();

    let purses: Page<Handle> = harness.call(bob, "recover_purses", &(bob_treasury,)).unwrap();
    assert_eq!(purses.entries, []);
    let purses: Page<Handle> = harness.call(alice, "recover_purses", &(alice_treasury,)).unwrap();
    assert_eq!(purses.entries.len(), 1);
    assert_eq!(harness.call(purses.entries[0], "get_balance", &NoArguments), Ok(Amount::Units(7)));
}

#[test]
#[ignore = "a measurement"]
fn measure_400_000_spawns() {
    let mut options = HarnessOptions { shard_count: 24, ..HarnessOptions::default() };
    options.kernel.vats.memory_budget_bytes = 16 << 20;
    let mut harness = Harness::new(options);
    let home = harness.create_account("alice");
    let hash: String = harness.call(home, "upload", &(ByteString(SEQUENCE_CHECKER.into()),)).unwrap();
    let (start, arguments) = (Instant::now(), (create_map([("code", &hash)]),));
    for _ in 0..400 {
        let calls: Vec<_> = (0..1000).map(|_| harness.start_call(home, "spawn", &arguments)).collect();
        harness.advance_time(Duration::from_millis(15));
        calls.into_iter().for_each(|call| _ = harness.wait_for_reply::<SpawnedVat>(call).unwrap());
    }
    println!("{:?}, {} log bytes each", start.elapsed(), harness.cluster().sum_metric("batch_bytes_total") / 400_000);
    assert_eq!(get_usage(&mut harness, home)["vat_count"], 400_000);
}

#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct ListedVat {
    vat: u64,
}

#[derive(Decode)]
#[value(crate = kenvat_harness::interface)]
struct VatPage {
    items: Vec<ListedVat>,
    next: Option<u64>,
}

#[test]
fn only_the_owner_lists_its_vats_and_recovers_their_control() {
    let mut harness = Harness::default();
    let homes = ["alice", "bob"].map(|name| harness.create_account(name));
    let mut expected_vats = [Vec::new(), Vec::new()];
    // Shard 2 takes two pages.
    for (index, shard) in [1, 1].into_iter().chain([2; 1100]).chain([3, 3]).enumerate() {
        let root = spawn_checker(&mut harness, homes[index % 2], shard).root;
        expected_vats[index % 2].push(harness.get_vat_id(root).0);
    }
    let vat = expected_vats[0].remove(5);
    assert_error(harness.call::<Handle>(homes[1], "recover_control", &(vat,)), Status::Forbidden, "not a contract of");
    let control = harness.call(homes[0], "recover_control", &(vat,)).unwrap();
    harness.call::<()>(control, "delete", &NoArguments).unwrap();
    for (home, expected_vats) in homes.into_iter().zip(expected_vats) {
        let mut page: VatPage = harness.call(home, "list_vats", &NoArguments).unwrap();
        while let Some(cursor) = page.next {
            let VatPage { items, next } = harness.call(home, "list_vats", &(cursor,)).unwrap();
            page.items.extend(items);
            page.next = next;
        }
        assert_eq!(Vec::from_iter(page.items.iter().map(|item| item.vat)), expected_vats);
    }
}

/// A new leader parks every saved queue until its receiver has answered, although a kernel never stops one.
#[test]
fn spawn_behind_requests_that_waited_before_a_failover_is_admitted() {
    let mut options = HarnessOptions::default();
    (options.kernel.receive_credit_bytes, options.kernel.min_window_bytes) = (8 << 10, 1);
    let mut harness = Harness::new(options);
    let home = harness.create_account("alice");
    let home_shard = harness.get_vat_id(home).shard();
    let remote_shard = harness.cluster().shard_ids().find(|&shard| shard != home_shard).unwrap();
    let code = ByteString(SEQUENCE_CHECKER.into());
    let start_spawns = |harness: &mut Harness| {
        let arguments = (create_map([("code", &code)]),);
        let calls = [(); 12].map(|()| harness.start_call(home, "spawn", &arguments));
        harness.advance_time(Duration::from_millis(50));
        calls
    };
    harness.cluster().stop_shard(remote_shard);
    let first_calls = start_spawns(&mut harness);
    assert!(harness.cluster().sum_metric("waiting_messages") > 0);
    harness.crash_shard_of(home);
    let second_calls = start_spawns(&mut harness);
    harness.advance_time(Duration::from_secs(1));
    harness.cluster().start_shard(remote_shard);
    for call in first_calls.into_iter().chain(second_calls) {
        harness.wait_for_reply::<SpawnedVat>(call).unwrap();
    }
}
