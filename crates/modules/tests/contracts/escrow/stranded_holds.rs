//! Units must not stay in a hold, or in transit, that nothing will end.

use std::time::Duration;

use kenvat_interface::{Data, Handle, NoArguments, Result, Status, encode_payload};
use kenvat_modules::CURRENCY_ISSUER;
use kenvat_protocol::{ShardId, tables};

use crate::ledger_conversion::{convert_ledgers, open_released_market};
use crate::lost_state::lose_changes;
use crate::market::{Market, TEST_AGENT, UNITS, assert_error, create_refund_receipt, create_terms};
use crate::partitions::{find_stoppable_partition, list_partitions};

const REFERENCE: Handle = Handle { kind: Handle::SLOT, value: 0 };

/// Returns a contract that calls `method` of its first argument with `payload`. Its right to reply to its own caller is the
/// reference at `reply_index`, and its second argument is the other one, if `reference_count` is 2.
fn build_contract(method: &str, payload: &[u8], reference_count: usize, reply_index: usize) -> Vec<u8> {
    let copy_handle =
        |to: usize, from: usize| format!("(memory.copy (i32.const {to}) (i32.const {from}) (i32.const 16))");
    let handles = String::from_iter(
        (0..reference_count)
            .map(|index| copy_handle(8192 + 16 * index, if index == reply_index { 1040 } else { 1120 })),
    );
    let words = [65536, method.len(), 65600, payload.len(), 8192, reference_count, 0, 0, 0, 0];
    let stores = String::from_iter(
        (2..).zip(words).map(|(index, word)| format!("(i64.store (i32.const {}) (i64.const {word}))", 8 * index)),
    );
    let (target, payload) =
        (copy_handle(0, 1104), String::from_iter(payload.iter().map(|byte| format!("\\{byte:02x}"))));
    let text = format!(
        r#"(module
            (import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
            (memory (export "memory") 2)
            (data (i32.const 65536) "{method}")
            (data (i32.const 65600) "{payload}")
            (func (export "kenvat_turn") (param i32)
                (i64.store (i32.const 0) (i64.const 1024))
                (drop (call $syscall (i32.const 1) (i32.const 0)))
                (if (i32.eq (i32.load (i32.const 1024)) (i32.const 2))
                    (then {handles} {target} {stores} (drop (call $syscall (i32.const 2) (i32.const 0)))))))"#
    );
    wat::parse_str(text).unwrap()
}

/// Has another account's contract call `target`, and checks that its right to reply is refused as an argument.
fn check_reply_is_refused(market: &mut Market, module: &[u8], target: Handle, argument: Handle) -> Result {
    let developer = market.create_account("developer");
    let (contract, home) = (market.spawn(developer, module, &NoArguments)?.root, market.home);
    let contract = market.share_reference(contract, home)?;
    let call = market.start_call(contract, "run", &(target, argument));
    market.run_until_idle();
    let result = market.poll_reply::<Data>(call).expect("the ledger has kept the right to reply");
    assert_error(result, Status::Abandoned, "a ledger takes no right to reply");
    Ok(())
}

#[test]
fn right_to_reply_as_agent_leaves_no_hold() -> Result {
    for mut market in [Market::default(), open_released_market(2)] {
        let ledger = market.open_ledger(UNITS);
        let payload = encode_payload(&(1, REFERENCE, REFERENCE, create_terms(100, 1))).0;
        let result = check_reply_is_refused(
            &mut market,
            &build_contract("make_offer", &payload, 2, 0),
            ledger.treasury,
            ledger.treasury,
        );
        market.assert_balance(ledger.treasury, 1000);
        result?;
    }
    Ok(())
}

#[test]
fn right_to_reply_is_refused_as_listener_and_as_policy() -> Result {
    for method in ["set_listener", "replace_policy"] {
        let mut market = Market::default();
        let policy = market.spawn_fixture().root;
        let ledger = market.open_ledger_with_policy(UNITS, Some(policy));
        let target = if method == "set_listener" { ledger.treasury } else { ledger.mint };
        let module = build_contract(method, &encode_payload(&(REFERENCE,)).0, 1, 0);
        check_reply_is_refused(&mut market, &module, target, target)?;
    }
    Ok(())
}

/// Removes the records of `table` for which `is_selected` holds from the state of `shard`.
pub fn remove_records(market: &mut Market, shard: ShardId, table: u8, is_selected: impl Fn([u64; 3]) -> bool) {
    market.run_until_idle();
    market.cluster().stop_shard(shard);
    let values = &mut market.cluster().get_state(shard).values;
    let initial_count = values.len();
    values.retain(|key, _| key.table != table || !is_selected(key.parts));
    assert!(values.len() < initial_count, "table {table} has no such record");
    market.cluster().start_shard(shard);
}

#[test]
fn conversion_refunds_the_holds_that_their_escrow_does_not_know() -> Result {
    let mut market = open_released_market(2);
    let (ledger, home) = (market.open_partitioned_ledger(2, None), market.home);
    let purses = [0, 1].map(|partition| market.call::<Handle>(ledger.treasury, "withdraw", &(400, partition)).unwrap());
    let facet = market.call(purses[1], "create_spending_facet", &(300,))?;
    for purse in [purses[0], facet] {
        (0..300).for_each(|_| _ = market.make_offer(purse, TEST_AGENT, purse, create_terms(1, 1).forbid_cancel()));
    }
    let shard = market.get_vat_id(home).shard();
    remove_records(&mut market, shard, tables::RESIDENT_OFFERS, |_| true);
    purses.into_iter().for_each(|purse| _ = market.make_offer(purse, TEST_AGENT, purse, create_terms(7, 1)));
    market.run_until_idle();

    convert_ledgers(&mut market);
    market.advance_time(Duration::from_secs(1));
    purses.into_iter().for_each(|purse| market.assert_balance(purse, 393));
    assert_eq!(market.query::<u64>(facet, "get_spending_limit"), 300);
    assert_eq!(market.audit_ledger(ledger).hold_count, 2);
    Ok(())
}

#[test]
fn conversion_refunds_an_offer_whose_agent_is_an_ended_session() -> Result {
    let mut market = open_released_market(2);
    let (ledger, home, shop) = (market.open_ledger(UNITS), market.home, market.create_account("shop"));
    let path: String = market.call(shop, "publish", &("agent", TEST_AGENT))?;
    let agent = market.call(home, "lookup", &(path,))?;
    market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(100, 1).forbid_cancel());
    let session = market.get_vat_id(agent);
    remove_records(&mut market, session.shard(), tables::SESSIONS, |[index, ..]| index == session.index());

    convert_ledgers(&mut market);
    market.advance_time(Duration::from_secs(1));
    market.assert_balance(ledger.treasury, 1000);
    Ok(())
}

const RESTRICTION_REASON: &str = "declined: the agent's reference does not permit handle_offer";

#[test]
fn binding_offer_is_refunded_if_its_reference_to_the_agent_forbids_handle_offer() -> Result {
    for has_policy in [false, true] {
        let mut market = Market::default();
        let policy = has_policy.then(|| market.spawn_example(CURRENCY_ISSUER).root);
        let (purse, home) = (market.open_ledger_with_policy(UNITS, policy).treasury, market.home);
        let path: String = market.call(home, "publish", &("agent", TEST_AGENT))?;
        let other_home = market.create_account("bob");
        let (session_agent, contract_agent) =
            (market.call(other_home, "lookup", &(path,))?, market.spawn_fixture().root);
        let agents = [session_agent, market.share_reference(contract_agent, other_home)?];
        let purse = market.share_reference(purse, other_home)?;
        for (agent, method) in agents.into_iter().flat_map(|agent| [(agent, "add"), (agent, "handle_offer_closed")]) {
            let agent = market.attenuate(agent, Some(&[method]), None)?;
            let offer = market.make_offer(purse, agent, purse, create_terms(100, 1).forbid_cancel());
            market.advance_time(Duration::from_secs(1));
            assert_eq!(market.poll_reply(offer.call), Some(Ok(create_refund_receipt(100, RESTRICTION_REASON))));
        }
        market.assert_balance(purse, 1000);
    }
    Ok(())
}

#[test]
fn conversion_refunds_a_stored_offer_whose_reference_to_the_agent_forbids_handle_offer() -> Result {
    let mut market = open_released_market(2);
    let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_fixture().root);
    let [offer, _] = [&["handle_offer", "marker"][..], &["handle_offer"]].map(|methods| {
        let agent = market.attenuate(agent, Some(methods), None).unwrap();
        market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(100, 1).forbid_cancel())
    });
    market.run_until_idle();
    // Only the escrow of 0.2.0 accepts such an offer, so this changes the restriction in the first one's record.
    let shard = market.get_vat_id(agent).shard();
    market.cluster().stop_shard(shard);
    for (key, value) in &mut market.cluster().get_state(shard).values {
        let find_text = |text: &[u8]| value.windows(text.len()).position(|window| window == text);
        if key.table == tables::RESIDENT_OFFERS
            && let (Some(offset), Some(_)) = (find_text(b"handle_offer"), find_text(b"marker"))
        {
            *value = [&value[..offset], b"H", &value[offset + 1..]].concat();
        }
    }
    market.cluster().start_shard(shard);

    convert_ledgers(&mut market);
    market.advance_time(Duration::from_secs(1));
    assert_eq!(market.poll_reply(offer.call), Some(Ok(create_refund_receipt(100, RESTRICTION_REASON))));
    market.assert_balance(ledger.treasury, 900);
    Ok(())
}

/// Leaves `purse` with a transfer of one unit that is never answered, as if the kernel of 0.2.0 had discarded it.
pub fn lose_transfer_answer(
    market: &mut Market,
    (purse, shard): (Handle, ShardId),
    (payee, payee_shard): (Handle, ShardId),
) {
    market.cluster().stop_shard(payee_shard);
    market.start_call(purse, "transfer", &(payee, 1));
    lose_changes(market, (shard, &[tables::VAT_DATA]), 0, |market| market.cluster().start_shard(payee_shard));
}

#[test]
fn conversion_unblocks_a_purse_whose_transfer_was_never_answered() -> Result {
    let mut market = open_released_market(2);
    let (ledger, partitions) = (market.open_partitioned_ledger(4, None), list_partitions(&mut market));
    let payee_partition = find_stoppable_partition(&market, &partitions);
    let [source, destination] = [3, payee_partition].map(|partition| {
        (market.call(ledger.treasury, "withdraw", &(10, partition as u32)).unwrap(), partitions[partition].shard())
    });
    lose_transfer_answer(&mut market, source, destination);
    let balance = market.start_call(source.0, "get_balance", &NoArguments);
    market.advance_time(Duration::from_secs(5));
    assert_eq!(market.poll_reply::<u64>(balance), None);

    convert_ledgers(&mut market);
    market.advance_time(Duration::from_secs(5));
    assert_eq!(market.poll_reply::<u64>(balance), Some(Ok(9)));
    market.transfer(source.0, destination.0, 9)?;
    market.assert_balance(source.0, 0);
    market.assert_no_turn_failed();
    Ok(())
}
