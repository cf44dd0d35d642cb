use std::time::Duration;

use kenvat_interface::{Data, Decode, Handle, NoArguments, Placement, PolicyRequest, Result, Status};

use crate::history::read_statement;
use crate::ledger_conversion::RELEASED_LEDGERS;
use crate::market::{FIXTURE, Market, UNITS, assert_error, create_terms};
use crate::policy::answer_request;

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct Description {
    code_hash: Option<String>,
    interface: String,
}

#[test]
fn start_arguments_are_checked() {
    let mut market = Market::default();
    let home = market.home;
    let error = market.spawn(home, FIXTURE, &(5000,)).unwrap_err();
    assert!(error.message().contains("total 5000 is too large"), "{error}");
    let error = market.spawn(home, FIXTURE, &("five",)).unwrap_err();
    assert!(error.message().contains("expected an unsigned integer, found a string"), "{error}");
}

#[test]
fn oversized_reply_does_not_report_that_the_call_had_no_effect() {
    let mut market = Market::default();
    let root = market.spawn_fixture().root;
    assert_error(market.call::<String>(root, "add_with_long_reply", &(5, 1_100_000)), Status::Application, "reply");
    assert_eq!(market.call(root, "add", &(0,)), Ok(5u64));
}

#[test]
fn errors_list_expected_methods_and_arguments() {
    let mut market = Market::default();
    let root = market.spawn_fixture().root;
    let result = market.call::<()>(root, "subtract", &NoArguments);
    assert_error(result.clone(), Status::UnknownMethod, "unknown method `subtract`; expected one of: add_then_panic,");
    assert_error(result, Status::UnknownMethod, "answer_policy_request, add");
    let expected_text = "`amount` of add(amount: u64): expected an unsigned integer, found a negative integer";
    assert_error(market.call::<u64>(root, "add", &(-1,)), Status::InvalidArgument, expected_text);
    assert_error(market.call::<u64>(root, "add", &NoArguments), Status::InvalidArgument, "a value is required");
    assert_error(market.call::<u64>(root, "add", &(1, 2)), Status::InvalidArgument, "2 values exceed add(amount: u64)");
    market.assert_no_turn_failed();
}

#[test]
fn panic_reports_source_line_and_undoes_turn() {
    let mut market = Market::default();
    let root = market.spawn_fixture().root;
    let source = include_str!("../../../../contracts/sdk-fixture/src/lib.rs");
    let line = 1 + source.lines().position(|line| line.contains("panic!(")).unwrap();
    let expected_text = format!("panicked at sdk-fixture/src/lib.rs:{line}: the total became 5");
    assert_error(market.call::<()>(root, "add_then_panic", &(5,)), Status::TurnFailed, &expected_text);
    assert_eq!(market.call::<u64>(root, "exhaust_heap", &NoArguments).unwrap_err().status(), Status::TurnFailed);
    assert_eq!(market.call(root, "add", &(0,)), Ok(0));
}

#[test]
fn returned_error_commits_and_does_not_claim_no_effect() {
    let mut market = Market::default();
    let root = market.spawn_fixture().root;
    assert_error(market.call::<()>(root, "add_then_fail", &(5,)), Status::Application, "the total became 5");
    assert_eq!(market.call(root, "add", &(0,)), Ok(5));
}

#[test]
fn suspended_tasks_survive_crashes() {
    let mut market = Market::default();
    let (caller, target) = (market.spawn_fixture().root, market.spawn_fixture().root);
    let late_call = market.start_call(caller, "relay_add", &(target, 1, 2000));
    let early_call = market.start_call(caller, "relay_add", &(target, 10, 1000));
    market.run_until_idle();
    market.crash_all_shards();
    assert_eq!(market.wait_for_reply(early_call), Ok(10));
    market.crash_all_shards();
    assert_eq!(market.wait_for_reply(late_call), Ok(21));
}

#[test]
fn failed_resumption_fails_only_its_own_call() {
    let mut market = Market::default();
    let (caller, target) = (market.spawn_fixture().root, market.spawn_fixture().root);
    let other_call = market.start_call(caller, "relay_add", &(target, 2, 5000));
    for awaited_target in [Some(target), None] {
        let result = market.call::<()>(caller, "panic_after_await", &(awaited_target,));
        assert_error(result, Status::TurnFailed, "the total became 100");
    }
    assert_eq!(market.wait_for_reply(other_call), Ok(3));
}

#[test]
fn relayed_call_passes_on_results_errors_and_failures() -> Result {
    let mut market = Market::default();
    let (caller, target) = (market.spawn_fixture(), market.spawn_fixture().root);
    let result = market.call::<u64>(caller.root, "add_and_double", &(target, 0));
    assert_error(result, Status::TurnFailed, "the result is zero");
    let home = market.home;
    assert_error(market.call::<u64>(caller.root, "add_and_double", &(home, 1)), Status::UnknownMethod, "");
    let calls = [1, 2].map(|amount| market.start_call(caller.root, "add_and_double", &(target, amount)));
    market.upgrade_vat(caller.control, FIXTURE)?;
    assert_eq!(calls.map(|call| market.wait_for_reply(call)), [Ok(2), Ok(6)]);
    Ok(())
}

#[test]
fn late_reply_does_not_answer_a_later_call() {
    let mut market = Market::default();
    let (caller, target) = (market.spawn_fixture().root, market.spawn_fixture().root);
    assert_eq!(market.call(caller, "add_with_timeout", &(target, 2000, 1000)), Ok(None::<u64>));
    // The first call makes the target's total 2 while the second one waits.
    assert_eq!(market.call(caller, "add_with_timeout", &(target, 3000, 9000)), Ok(Some(6)));
    market.assert_no_turn_failed();
}

#[test]
fn call_set_matches_results_to_calls() -> Result {
    let mut market = Market::default();
    let targets = [(); 4].map(|()| market.spawn_fixture().root);
    for (index, &target) in targets.iter().enumerate() {
        market.call::<u64>(target, "add", &(index,))?;
    }
    assert_eq!(market.call(targets[0], "add_to_all", &(targets, 10)), Ok(vec![10, 11, 12, 13]));
    // This input is larger than the stack buffer.
    assert_eq!(market.call(targets[0], "add_to_all", &(vec![targets[1]; 600], 1)), Ok(Vec::from_iter(12..612)));
    Ok(())
}

#[test]
fn exported_objects_are_unforgeable_and_stay_retired() -> Result {
    let mut market = Market::default();
    let (root, other_root) = (market.spawn_fixture().root, market.spawn_fixture().root);
    let cell: Handle = market.call(root, "create_cell", &(7,))?;
    assert_eq!(market.call(cell, "add", &(1,)), Ok(8));
    let foreign_cell: Handle = market.call(other_root, "create_cell", &(7,))?;
    let restricted_cell = market.attenuate(cell, Some(&["add"]), None)?;
    let forwarder: Handle = market.call(root, "create_forwarder", &(cell,))?;
    for argument in [foreign_cell, restricted_cell, forwarder, root] {
        assert_error(market.call::<u64>(root, "retire_cell", &(argument,)), Status::InvalidArgument, "`cell`");
    }
    assert_eq!(market.call(root, "retire_cell", &(cell,)), Ok(8));
    market.call::<Handle>(root, "create_cell", &(0,))?;
    assert_error(market.call::<u64>(cell, "add", &(1,)), Status::Retired, "retired");
    Ok(())
}

#[test]
fn upgrade_keeps_objects_that_hold_each_other() -> Result {
    let mut market = Market::default();
    let vat = market.spawn_fixture();
    let mut link: Handle = market.call(vat.root, "create_ring", &(1000,))?;
    market.upgrade_vat(vat.control, FIXTURE)?;
    for expected_index in (0..1000).rev().chain([999]) {
        let index: u64;
        (index, link) = market.query(link, "get_next");
        assert_eq!(index, (expected_index + 999) % 1000);
    }
    market.call::<()>(link, "retire", &NoArguments)?;
    let error = market.upgrade_vat(vat.control, FIXTURE).unwrap_err();
    assert!(error.message().contains("which is retired"), "{error}");
    Ok(())
}

#[test]
fn forwarder_passes_references_until_revoked() -> Result {
    let mut market = Market::default();
    let (owner, target) = (market.spawn_fixture().root, market.spawn_fixture().root);
    let forwarder: Handle = market.call(owner, "create_forwarder", &(target,))?;
    let cell: Handle = market.call(forwarder, "create_cell", &(4,))?;
    assert_eq!(market.call(forwarder, "retire_cell", &(cell,)), Ok(4));
    market.call::<()>(owner, "revoke_forwarder", &(forwarder,))?;
    assert_error(market.call::<u64>(forwarder, "add", &(1,)), Status::Retired, "retired");
    Ok(())
}

#[test]
fn attenuation_restricts_methods_and_time() -> Result {
    let mut market = Market::default();
    let (holder, target) = (market.spawn_fixture().root, market.spawn_fixture().root);
    let expiry_us = market.get_time_us() + 5_000_000;
    let restricted: Handle = market.call(holder, "restrict_reference", &(target, ["add"], expiry_us))?;
    assert_eq!(market.call(restricted, "add", &(1,)), Ok(1));
    assert_error(market.call::<Handle>(restricted, "create_cell", &(1,)), Status::Forbidden, "");
    market.advance_time(Duration::from_secs(5));
    assert_error(market.call::<u64>(restricted, "add", &(1,)), Status::Forbidden, "");
    let result = market.call::<Handle>(holder, "restrict_reference", &(target, NoArguments, expiry_us));
    assert_error(result, Status::Application, "at least one name");
    Ok(())
}

#[test]
fn attestation_reports_vat_and_code() -> Result {
    let mut market = Market::default();
    let (home, root, counter) =
        (market.home, market.spawn_fixture().root, market.spawn_example(kenvat_modules::COUNTER));
    let Description { code_hash, .. } = market.call(home, "describe", &(counter.root,))?;
    let expected = (market.get_vat_id(counter.root).0, code_hash.expect("a contract has code"), false);
    assert_eq!(market.call(root, "attest_reference", &(counter.root,)), Ok(expected));
    Ok(())
}

#[test]
fn unanswered_and_one_way_failures_are_reported() -> Result {
    let mut market = Market::default();
    let (caller, target) = (market.spawn_fixture().root, market.spawn_fixture());
    assert_error(market.call::<Data>(caller, "abandon_call", &NoArguments), Status::Abandoned, "");
    market.call::<()>(caller, "send_one_way", &(target.root, "subtract", 1))?;
    market.run_until_idle();
    assert!(market.read_logs(target.control)?.concat().contains("unknown method `subtract`"));
    Ok(())
}

#[test]
fn description_lists_served_interfaces() -> Result {
    let mut market = Market::default();
    let (home, ledger) = (market.home, market.open_ledger(UNITS));
    let Description { interface, .. } = market.call(home, "describe", &(ledger.treasury,))?;
    let methods =
        Vec::from_iter(interface.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()));
    // It describes only the facet, with each method once.
    let withdrawals = Vec::from_iter(methods.iter().filter(|method| method["method"] == "withdraw"));
    assert!(methods.iter().all(|method| method["interface"] == "Purse") && withdrawals.len() == 1);
    assert_eq!(withdrawals[0]["parameters"][0], serde_json::json!({"name": "amount", "type": "Amount"}));
    assert_eq!(withdrawals[0]["result"], "PurseRef");
    Ok(())
}

/// Returns the lines of the description of `module`.
fn describe_module(module: &[u8]) -> Vec<serde_json::Value> {
    let mut market = Market::default();
    let (home, arguments): (_, &[u64]) = (market.home, if module == FIXTURE { &[0] } else { &[] });
    let root = market.spawn(home, module, &arguments).unwrap().root;
    let Description { interface, .. } = market.call(home, "describe", &(root,)).unwrap();
    Vec::from_iter(interface.lines().map(|line| serde_json::from_str(line).unwrap()))
}

#[test]
fn description_has_the_type_of_an_offers_data() {
    let lines = describe_module(kenvat_modules::SWAP_AGENT);
    assert_eq!(lines[0]["parameters"][2], serde_json::json!({"name": "data", "type": "u64"}));
}

#[test]
fn description_defines_the_types_that_it_names_and_no_others() {
    let lines = describe_module(FIXTURE);
    let find_definitions = |name: &str| Vec::from_iter(lines.iter().filter(|line| line["type"] == name).cloned());
    assert!(lines.iter().any(|line| line["parameters"][2]["type"] == "Order<(u8, Option<String>)>"));
    let fields = serde_json::json!([{"name": "side", "type": "Side"}, {"name": "type", "type": "Vec<T>"}]);
    let expected_order = serde_json::json!({"type": "Order<T>", "doc": "A \"described\" type.", "fields": fields});
    assert_eq!(find_definitions("Order<T>"), [expected_order]);
    let expected_variants = [r#""any""#, "{ buy: u64 }", "{ sell_at: [price: u64, next: Box<Side>] }"];
    assert_eq!(find_definitions("Side")[0]["variants"], serde_json::json!(expected_variants));
    assert!(find_definitions("Options").is_empty(), "only the state has this type");
}

fn read_heap_bytes(market: &mut Market, control: Handle) -> Result<u64> {
    #[derive(kenvat_interface::Decode)]
    #[value(crate = kenvat_interface, extensible)]
    struct Description {
        details: Option<Details>,
    }
    #[derive(kenvat_interface::Decode)]
    #[value(crate = kenvat_interface, extensible)]
    struct Details {
        heap_bytes: u64,
    }
    Ok(market.query::<Description>(control, "describe").details.unwrap().heap_bytes)
}

#[test]
fn freed_blocks_with_a_large_alignment_are_reused() -> Result {
    for count in [10_000, 256] {
        let mut market = Market::default();
        let vat = market.spawn_fixture();
        let initial_bytes = read_heap_bytes(&mut market, vat.control)?;
        (0..10).try_for_each(|_| market.call::<()>(vat.root, "use_aligned_buffers", &(count,)))?;
        let growth_bytes = read_heap_bytes(&mut market, vat.control)? - initial_bytes;
        assert!(growth_bytes <= 65_536 + 100 * count, "{growth_bytes} bytes for {count} values");
    }
    Ok(())
}

#[test]
fn calls_of_many_sizes_do_not_grow_the_heap_for_good() -> Result {
    let mut market = Market::default();
    let vat = market.spawn_fixture();
    let initial_bytes = read_heap_bytes(&mut market, vat.control)?;
    let texts =
        || std::iter::successors(Some(20_000), |size| Some(size * 11 / 10)).take(42).map(|size| "x".repeat(size));
    for text in texts() {
        assert_error(market.call::<()>(vat.root, "add", &(&text,)), Status::InvalidArgument, "amount");
        assert_error(market.call::<()>(vat.root, "unknown", &(&text,)), Status::UnknownMethod, "add");
    }
    assert_eq!(read_heap_bytes(&mut market, vat.control)?, initial_bytes);
    // These calls reach their method, and the objects between them stay allocated.
    let mut cells = Vec::new();
    for (index, text) in (0..).zip(texts()) {
        market.call::<()>(vat.root, "send_one_way", &(vat.root, text, 0))?;
        cells.push((index, market.call::<Handle>(vat.root, "create_cell", &(index,))?));
    }
    assert!(read_heap_bytes(&mut market, vat.control)? < initial_bytes + (5 << 18));
    cells.into_iter().for_each(|(index, cell)| assert_eq!(market.call(cell, "add", &(1,)), Ok(index + 1_u64)));
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn agent_learns_of_the_refund_of_an_offer_whose_data_type_has_changed() -> Result {
    let mut market = Market::default();
    let (purse, fixture) = (market.open_ledger(UNITS).treasury, market.spawn_fixture());
    let agent = market.call(fixture.root, "create_cell", &(0,))?;
    let terms = create_terms(1, 1).with_data(&7);
    let offers = [(); 3].map(|()| market.make_offer(purse, agent, purse, terms.clone()));
    market.cancel_offer(offers[0])?;
    market.run_until_idle();
    market.upgrade_vat(fixture.control, FIXTURE)?;
    market.cancel_offer(offers[1])?;
    assert_eq!(market.wait_for_receipt(offers[2])?.reason.as_deref(), Some("expired"));
    market.run_until_idle();
    let lines = market.read_logs(fixture.control)?;
    let count_lines = |text| lines.iter().filter(|line| line.contains(text)).count();
    assert_eq!(["is closed", "its data is not of the agent's type"].map(count_lines), [1, 2], "{lines:?}");
    Ok(())
}

#[test]
fn module_says_whether_its_object_ids_can_recur() {
    use kenvat_protocol::abi::{ID_EPOCH_MARKER, ID_EPOCH_SECTION};

    let engine = kenvat_sandbox::Engine::new(kenvat_sandbox::EngineOptions::default());
    // The released ledger replaces `dispatch_facet`.
    for (code, is_marked) in [(FIXTURE, true), (kenvat_modules::COUNTER, true), (RELEASED_LEDGERS[2], false)] {
        let module = engine.load_module(code).unwrap();
        assert_eq!(module.find_custom_section(ID_EPOCH_SECTION).as_deref() == Some(ID_EPOCH_MARKER), is_marked);
    }
}

#[test]
fn request_builders_send_keys_placements_memos_and_facet_terms() -> Result {
    let mut market = Market::default();
    let contract = market.spawn_fixture().root;
    // The contract approves nothing, so its own calls only succeed if it has exempted them.
    let ledger = market.open_ledger_with_policy(UNITS, Some(contract));
    market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
    let creation = market.start_call(ledger.public_facet, "create_purse", &(Placement::<Handle>::Spread(2),));
    answer_request(&mut market, contract, 0, None);
    let neighbor: Handle = market.wait_for_reply(creation)?;
    for request_index in 1..3 {
        let (near_purse, spread_purse, facet): (Handle, Handle, Handle) =
            market.call(contract, "use_request_builders", &(ledger.mint, neighbor))?;
        // The keys make the second round repeat the first.
        market.assert_balance(near_purse, 103);
        market.assert_balance(spread_purse, 2);
        let memos = [near_purse, spread_purse].map(|purse| {
            Vec::from_iter(read_statement(&mut market, purse).0.into_iter().filter_map(|entry| entry.memo))
        });
        assert_eq!(memos, [vec!["top-up", "payout"], vec!["bonus"]]);
        // A purse id has the index of its shard from bit 39.
        let indexes = [near_purse, spread_purse].map(|purse| market.query::<u64>(purse, "get_id") >> 39);
        assert_eq!(indexes, [2, 1]);
        let transfer = market.start_call(facet, "transfer", &(near_purse, 7));
        answer_request(&mut market, contract, request_index, None);
        let requests: Vec<PolicyRequest> = market.query(contract, "list_policy_requests");
        assert_eq!(requests[request_index].subject.as_deref(), Some("carol"));
        market.wait_for_reply::<()>(transfer)?;
        assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 0);
        market.advance_time(Duration::from_secs(60));
        assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 7);
    }
    Ok(())
}
