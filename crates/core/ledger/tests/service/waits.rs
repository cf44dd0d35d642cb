//! What ends a call that waits for a verdict, a flow or an unavailable shard, and whom it delays.

use kenvat_interface::{
    EntryKind, Handle, HoldInfo, IdempotencyKey, ItemRange, LedgerInfo, NoArguments, OfferInfo, OfferState, Outcome,
    Page, Receipt, Statement, Supply, Terms,
};
use kenvat_ledger::ids::{get_service_vat, locate_object};
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::tables::{LEDGER_STORE_VALUES, create_key};
use kenvat_protocol::{ShardId, Status, VatId};
use kenvat_shard_state::{Flow, Host, RefusalRule};

use crate::cluster::{ACCOUNT, CallId, Cluster, ESCROW, POLICY, REFERENCE, Shard, get_caller};

const ORDER_WAIT_US: u64 = 3_000_000;
const CALLER: VatId = get_caller(1);

/// Returns a ledger's mint, and a purse of 10 units on each of the shards 1 to 3.
pub fn open_purses(has_policy: bool) -> (Cluster, ObjectReference, [ObjectReference; 3]) {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger(has_policy);
    let purses = [1, 2, 3].map(|shard| cluster.open_purse(&mint, shard, 10));
    (cluster, mint, purses)
}

pub fn start_transfer(
    cluster: &mut Cluster,
    caller: VatId,
    [source, destination]: [&ObjectReference; 2],
    amount: u64,
    key: Option<&str>,
) -> CallId {
    cluster.start_call(caller, source, "transfer", &(REFERENCE, amount, None::<&str>, key), &[destination])
}

#[test]
fn revocation_fails_the_calls_that_wait_at_its_purse_and_leaves_their_keys_unused() {
    let (mut cluster, _, [first, second, third]) = open_purses(true);
    let awaiting_call = start_transfer(&mut cluster, CALLER, [&second, &first], 1, Some("key"));
    let parked_call = start_transfer(&mut cluster, CALLER, [&third, &first], 1, None);
    cluster.run_until_idle();
    let revocation = cluster.start_revocation(&third);
    cluster.run_until_idle();
    assert_eq!([awaiting_call, parked_call].map(|call| cluster.get_status(call)), [None, Some(Status::Retired)]);
    let (third, revocation) = (cluster.replies[&revocation].get_reference(), cluster.start_revocation(&second));
    cluster.run_until_idle();
    assert_eq!(cluster.get_status(awaiting_call), Some(Status::Retired));
    cluster.assert_nothing_waits();
    let second = cluster.replies[&revocation].get_reference();
    cluster.call(&second, "transfer", &(REFERENCE, 2, None::<&str>, "key"), &[&third]).decode::<()>();
    assert_eq!(cluster.get_balance(&third), 12);
}

#[test]
fn verdict_delays_no_other_caller_and_times_out_across_a_failover() {
    let (mut cluster, _, [first, second, _]) = open_purses(true);
    let transfer = start_transfer(&mut cluster, CALLER, [&second, &first], 3, None);
    let [read, id] =
        ["get_balance", "get_id"].map(|method| cluster.start_call(CALLER, &second, method, &NoArguments, &[]));
    cluster.run_until_idle();
    assert_eq!([transfer, read, id].map(|call| cluster.get_status(call)), [None, None, Some(Status::Ok)]);
    assert_eq!([&first, &second].map(|purse| cluster.get_balance(purse)), [10, 10]);
    (1..=2).for_each(|shard| cluster.fail_over(shard));
    cluster.advance_time(29_000_000);
    assert_eq!(cluster.get_status(transfer), None);
    cluster.advance_time(1_000_000);
    assert_eq!((cluster.get_status(transfer), cluster.replies[&read].decode::<u64>()), (Some(Status::Forbidden), 10));
    cluster.answer_request(0, true);
    assert_eq!(cluster.get_balance(&second), 10, "a late approval has no effect");
}

#[test]
fn exempt_policy_pays_without_a_verdict() {
    let (mut cluster, mint, [first, second, _]) = open_purses(true);
    cluster.call(&mint, "set_policy_exempt", &(true,), &[]).decode::<()>();
    let calls = [POLICY.vat, CALLER].map(|caller| start_transfer(&mut cluster, caller, [&second, &first], 1, None));
    cluster.run_until_idle();
    assert_eq!((calls.map(|call| cluster.get_status(call)), cluster.requests.len()), ([Some(Status::Ok), None], 1));
}

#[test]
fn freeze_is_answered_after_the_transfers_in_flight_have_ended() {
    let (mut cluster, mint, [first, second, third]) = open_purses(false);
    let transfer = start_transfer(&mut cluster, get_caller(4), [&second, &third], 3, None);
    cluster.run_round();
    cluster.stopped_shards.insert(4);
    let freeze = cluster.start_call(CALLER, &mint, "set_frozen", &(true,), &[]);
    let public_facet = cluster.call(&mint, "get_ledger", &NoArguments, &[]).get_reference();
    assert_eq!(cluster.call(&third, "transfer", &(REFERENCE, 1), &[&first]).status, Status::Forbidden);
    assert_eq!(cluster.call(&public_facet, "get_info", &NoArguments, &[]).decode::<LedgerInfo>().is_frozen, None);
    (1..=2).for_each(|shard| cluster.fail_over(shard));
    cluster.run_until_idle();
    assert_eq!(cluster.get_status(freeze), None);
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    assert_eq!([transfer, freeze].map(|call| cluster.get_status(call)), [Some(Status::Ok); 2]);
    assert_eq!(cluster.call(&public_facet, "get_info", &NoArguments, &[]).decode::<LedgerInfo>().is_frozen, Some(true));
}

#[test]
fn cancel_and_freeze_overtake_calls_that_wait_for_an_unavailable_shard() {
    let (mut cluster, mint, [first, second, third]) = open_purses(false);
    cluster.stopped_shards.insert(3);
    let deposit = start_transfer(&mut cluster, CALLER, [&third, &second], 1, None);
    let offer = cluster.start_offer(CALLER, &second, 7, &second, 11);
    let cancel = cluster.start_call(CALLER, &second, "cancel_offer", &(7,), &[]);
    let later_offer = cluster.start_offer(CALLER, &second, 7, &second, 1);
    cluster.start_call(CALLER, &mint, "set_frozen", &(true,), &[]);
    cluster.advance_time(ORDER_WAIT_US - 1);
    assert_eq!(cluster.get_status(cancel), None);
    cluster.advance_time(1);
    assert_eq!([deposit, cancel, later_offer].map(|call| cluster.get_status(call)), [None, Some(Status::Ok), None]);
    assert_eq!(cluster.replies[&offer].decode::<Receipt<Handle>>().outcome, Outcome::Refunded);
    assert_eq!(cluster.call(&first, "transfer", &(REFERENCE, 1), &[&second]).status, Status::Forbidden);
    let read = cluster.start_call(CALLER, &first, "get_balance", &NoArguments, &[]);
    cluster.advance_time(ORDER_WAIT_US);
    assert_eq!(
        cluster.get_status(read),
        Some(Status::Ok),
        "the unconfirmed freeze delays later calls only for a while"
    );
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    cluster.assert_nothing_waits();
}

#[test]
fn repeat_of_a_transfer_to_an_unavailable_shard_delays_no_other_debit() {
    for repeating_caller in [CALLER, get_caller(2)] {
        let (mut cluster, _, [first, second, third]) = open_purses(false);
        cluster.stopped_shards.insert(3);
        let transfers = [CALLER, repeating_caller]
            .map(|caller| start_transfer(&mut cluster, caller, [&first, &third], 4, Some("key")));
        let other_transfer = start_transfer(&mut cluster, repeating_caller, [&first, &second], 1, None);
        cluster.run_until_idle();
        assert_eq!(cluster.get_status(other_transfer), Some(Status::Ok));
        cluster.fail_over(1);
        cluster.stopped_shards.clear();
        cluster.run_until_idle();
        assert_eq!(transfers.map(|call| cluster.get_status(call)), [Some(Status::Ok); 2]);
        assert_eq!(cluster.get_balance(&third), 14);
    }
}

#[test]
fn spending_facet_of_an_unavailable_shard_delays_only_the_purses_that_it_may_name() {
    let (mut cluster, _, [first, second, third]) = open_purses(false);
    let facet = cluster.call(&third, "create_spending_facet", &(5,), &[]).get_reference();
    cluster.stopped_shards.insert(3);
    start_transfer(&mut cluster, CALLER, [&facet, &first], 2, None);
    let reads =
        [&first, &second, &third].map(|purse| cluster.start_call(CALLER, purse, "get_balance", &NoArguments, &[]));
    cluster.run_until_idle();
    assert_eq!(reads.map(|call| cluster.get_status(call)), [None, Some(Status::Ok), None]);
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    assert_eq!(reads.map(|call| cluster.replies[&call].decode::<u64>()), [12, 10, 8]);
}

#[test]
fn shard_without_a_free_row_places_new_purses_on_other_shards() {
    let (mut cluster, _, [first, ..]) = open_purses(false);
    // The first field of the allocator's record is the index of the first row that was never used.
    let row_state = encode_value(&(1_u32 << 24, [0_u8; 5]));
    cluster.shards[0].host.put_value(create_key(LEDGER_STORE_VALUES, 0), row_state.into());
    cluster.fail_over(1);
    let purses =
        ["a", "b", "a"].map(|key| cluster.call(&first, "withdraw", &(1, None::<u32>, key), &[]).get_reference());
    assert!(purses.iter().all(|purse| locate_object(purse) != ShardId(1)));
    assert_eq!((&purses[0], cluster.get_balance(&first)), (&purses[2], 8));
}

#[test]
fn waiting_offers_are_listed_in_pages_and_cancelled_together() {
    let (mut cluster, _, [first, ..]) = open_purses(true);
    let offer_keys = (0..700).chain([300; 600]);
    let calls = Vec::from_iter(offer_keys.map(|offer_key| cluster.start_offer(CALLER, &first, offer_key, &first, 1)));
    let (mut listed_keys, mut cursor) = (Vec::new(), Some(0_u64));
    while cursor.is_some() {
        let page: Page<HoldInfo> = cluster.call(&first, "list_holds", &(cursor,), &[]).decode();
        listed_keys.extend(page.entries.iter().map(|hold| hold.offer_key));
        cursor = page.next;
    }
    assert_eq!(listed_keys, Vec::from_iter(0..700));
    cluster.call(&first, "cancel_offer", &(300,), &[]).decode::<()>();
    let cancelled_indexes = (0..calls.len()).filter(|&index| cluster.get_status(calls[index]) == Some(Status::Ok));
    assert_eq!(Vec::from_iter(cancelled_indexes), Vec::from_iter([300].into_iter().chain(700..calls.len())));
}

#[test]
fn keyed_call_that_waits_beyond_the_retention_of_its_repeat_has_no_effect() {
    let key = IdempotencyKey { text: "order", retention_us: 60_000_000 };
    // The call waits at its purse, at its entry for the purse of a spending facet, and away from its key.
    for (method, uses_facet, expected_status) in
        [("transfer", false, Status::Ok), ("transfer", true, Status::Overloaded), ("redeem", false, Status::Overloaded)]
    {
        let (mut cluster, mint, [first, second, third]) = open_purses(false);
        let facet = cluster.call(&third, "create_spending_facet", &(5,), &[]).get_reference();
        cluster.stopped_shards.insert(3);
        start_transfer(&mut cluster, CALLER, [if uses_facet { &facet } else { &third }, &second], 0, None);
        cluster.start_call(CALLER, &second, "get_balance", &NoArguments, &[]);
        let calls = [CALLER, get_caller(2)].map(|caller| {
            let call = match method {
                "redeem" => cluster.start_call(caller, &mint, method, &(REFERENCE, 4, key), &[&second]),
                _ => cluster.start_call(caller, &second, method, &(REFERENCE, 4, None::<&str>, key), &[&first]),
            };
            cluster.run_until_idle();
            call
        });
        cluster.advance_time(200_000_000);
        cluster.stopped_shards.clear();
        cluster.run_until_idle();
        assert_eq!(calls.map(|call| cluster.get_status(call)), [Some(expected_status), Some(Status::Ok)], "{method}");
        assert_eq!(cluster.get_balance(&second), 6, "{method}");
    }
}

#[test]
fn revocation_fails_the_transfers_into_its_purse_that_wait_for_a_verdict() {
    // The source is on the destination's shard, or the caller is on that shard or on the shard of the owner's home.
    for (source_shard, caller) in [(2, get_caller(4)), (3, get_caller(2)), (3, CALLER)] {
        let (mut cluster, mint, [_, destination, _]) = open_purses(true);
        let source = cluster.open_purse(&mint, source_shard, 1);
        let transfer = start_transfer(&mut cluster, caller, [&source, &destination], 1, None);
        cluster.run_until_idle();
        cluster.start_revocation(&destination);
        cluster.run_until_idle();
        assert_eq!(cluster.get_status(transfer), Some(Status::Retired));
        cluster.assert_nothing_waits();
    }
}

#[test]
fn call_waits_without_effect_while_its_flow_exceeds_its_window() {
    let (mut cluster, _, [first, second, third]) = open_purses(false);
    cluster.shards[0].host.congested_flows.push(Flow { target: get_service_vat(ShardId(2)), account: ACCOUNT });
    let transfer = start_transfer(&mut cluster, CALLER, [&first, &second], 3, None);
    let reads = [&first, &third].map(|purse| cluster.start_call(CALLER, purse, "get_balance", &NoArguments, &[]));
    assert_eq!(cluster.get_balance(&first), 10);
    assert_eq!(reads.map(|call| cluster.get_status(call)), [None, Some(Status::Ok)]);
    assert_eq!(cluster.shards[0].service.admit_call(CALLER, ACCOUNT, false), Ok(()));
    cluster.advance_time(1_001_000);
    assert_eq!(cluster.shards[0].service.admit_call(CALLER, ACCOUNT, false), Err(RefusalRule::LedgerCallWait));
    cluster.shards[0].host.congested_flows.clear();
    cluster.advance_time(1_000);
    assert_eq!((cluster.get_status(transfer), cluster.replies[&reads[0]].decode::<u64>()), (Some(Status::Ok), 7));
    assert_eq!(cluster.shards[0].service.admit_call(CALLER, ACCOUNT, false), Ok(()));
}

#[test]
fn congested_escrow_delays_only_the_offers_to_itself() {
    let (mut cluster, _, [source, ..]) = open_purses(false);
    cluster.shards[0].host.congested_flows.push(Flow { target: ESCROW, account: ACCOUNT });
    for offer_key in [1, 2] {
        cluster.start_offer(CALLER, &source, offer_key, &source, offer_key);
    }
    let other_agent = ObjectReference::new(get_caller(3), 0);
    let arguments = (3, REFERENCE, REFERENCE, Terms { timeout_us: Some(1), ..Terms::new(3, 0) });
    cluster.start_call(CALLER, &source, "make_offer", &arguments, &[&other_agent, &source]);
    let cancel = cluster.start_call(CALLER, &source, "cancel_offer", &(2,), &[]);
    let read = cluster.start_call(CALLER, &source, "get_balance", &NoArguments, &[]);
    cluster.run_until_idle();
    let list_keys = |cluster: &Cluster| Vec::from_iter(cluster.offers.iter().map(|offer| offer.hold.offer_key));
    assert_eq!((list_keys(&cluster), cluster.get_status(cancel)), (vec![3], Some(Status::Ok)));
    assert_eq!((cluster.replies[&read].decode::<u64>(), cluster.cancelled_offer_ids.len()), (4, 0));
    let info: OfferInfo = cluster.call(&source, "inspect_offer", &(1,), &[]).decode();
    assert_eq!(info.state, OfferState::AwaitingPolicy);

    cluster.fail_over(1);
    cluster.advance_time(ORDER_WAIT_US + 1);
    let refused_offer = cluster.start_offer(CALLER, &source, 4, &source, 4);
    cluster.run_until_idle();
    assert_eq!((cluster.get_status(refused_offer), cluster.get_balance(&source)), (Some(Status::Overloaded), 4));
    assert_eq!(cluster.shards[0].service.admit_call(CALLER, ACCOUNT, false), Ok(()), "other calls are admitted");
    let Shard { service, host } = &mut cluster.shards[0];
    host.congested_flows.clear();
    host.steady_time_us += 1_000;
    service.run_step(1, host).unwrap();
    assert_eq!(host.messages.len(), 1, "the shortest slice sends a message");
    cluster.advance_time(1_000);
    assert_eq!((list_keys(&cluster), &cluster.cancelled_offer_ids[..]), (vec![3, 1, 2], &[cluster.offers[2].id][..]));
    cluster.assert_nothing_waits();
}

#[test]
fn outbox_refuses_offers_by_the_wait_that_they_would_have() {
    const OFFER_COUNT: u64 = 100;
    for (sent_count, expected_status) in [(10, Some(Status::Overloaded)), (30, None)] {
        let (mut cluster, _, [source, ..]) = open_purses(false);
        let flow = Flow { target: ESCROW, account: ACCOUNT };
        cluster.shards[0].host.congested_flows.push(flow);
        (0..OFFER_COUNT).for_each(|offer_key| _ = cluster.start_offer(CALLER, &source, offer_key, &source, 0));
        cluster.advance_time(ORDER_WAIT_US + 1);
        let Shard { service, host } = &mut cluster.shards[0];
        host.congested_flows.clear();
        for _ in 0..sent_count {
            host.steady_time_us += 1_000;
            service.run_step(1, host).unwrap();
        }
        host.congested_flows.push(flow);
        assert_eq!(service.waiting_offer_count() as u64, OFFER_COUNT - sent_count);
        let offer = cluster.start_offer(CALLER, &source, OFFER_COUNT, &source, 0);
        cluster.run_until_idle();
        assert_eq!(cluster.get_status(offer), expected_status, "after {sent_count} offers were sent");
    }
}

#[test]
fn cancels_are_refused_only_behind_a_majority_of_waiting_cancels() {
    for (read_count, cancel_count, expected_status) in
        [(0, 256, None), (400, 300, None), (0, 300, Some(Status::Overloaded))]
    {
        let (mut cluster, _, [_, source, _]) = open_purses(false);
        cluster.shards[0].host.congested_flows.push(Flow { target: get_service_vat(ShardId(2)), account: ACCOUNT });
        (0..read_count).for_each(|_| _ = cluster.start_call(CALLER, &source, "get_balance", &NoArguments, &[]));
        (0..cancel_count).for_each(|_| _ = cluster.start_call(CALLER, &source, "cancel_offer", &(1,), &[]));
        cluster.advance_time(501_000);
        let cancel = cluster.start_call(CALLER, &source, "cancel_offer", &(1,), &[]);
        cluster.run_until_idle();
        assert_eq!(cluster.get_status(cancel), expected_status, "{read_count} reads, {cancel_count} cancels");
    }
}

#[test]
fn cancel_flood_of_one_token_refuses_no_cancel_of_its_account_or_of_another_token() {
    let (mut cluster, _, [_, source, _]) = open_purses(false);
    cluster.shards[0].host.congested_flows.push(Flow { target: get_service_vat(ShardId(2)), account: ACCOUNT });
    cluster.token = 1;
    (0..300).for_each(|_| _ = cluster.start_call(CALLER, &source, "cancel_offer", &(1,), &[]));
    cluster.advance_time(501_000);
    for (token, expected_status) in [(1, Some(Status::Overloaded)), (2, None), (0, None)] {
        cluster.token = token;
        let cancel = cluster.start_call(CALLER, &source, "cancel_offer", &(1,), &[]);
        cluster.run_until_idle();
        assert_eq!(cluster.get_status(cancel), expected_status, "token {token}");
    }
}

#[test]
fn overdue_cancels_behind_held_offers_take_linear_work() {
    const OFFER_COUNT: u64 = 2_000;
    let (mut cluster, _, [_, source, _]) = open_purses(false);
    cluster.shards[0].host.congested_flows.push(Flow { target: get_service_vat(ShardId(2)), account: ACCOUNT });
    for offer_key in 0..OFFER_COUNT {
        cluster.start_offer(CALLER, &source, offer_key, &source, 0);
        cluster.start_call(CALLER, &source, "cancel_offer", &(offer_key,), &[]);
    }
    let Shard { service, host } = &mut cluster.shards[0];
    host.steady_time_us += ORDER_WAIT_US;
    let mut step_count = 0;
    while service.next_deadline_us().is_some_and(|deadline_us| deadline_us <= host.steady_time_us) {
        service.run_step(4_000_000, host).unwrap();
        step_count += 1;
    }
    assert!(step_count <= 4 && host.messages.is_empty(), "the cancels took {step_count} steps");
}

#[test]
fn issue_of_a_redeemed_item_waits_for_the_metadata_of_its_first_issue() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger_with_supply(Supply::Items(ItemRange { first: 1, last: 2 }), false);
    let [near_purse, far_purse] = [1, 3].map(|shard| cluster.open_purse(&mint, shard, 0));
    let first = cluster.start_call(get_caller(4), &mint, "issue", &(REFERENCE, [1_u64], "first"), &[&far_purse]);
    (0..3).for_each(|_| _ = cluster.run_round());
    // The item is credited, and the end of its reservation is delayed.
    cluster.stopped_shards.insert(4);
    cluster.call(&mint, "redeem", &(REFERENCE, [1_u64]), &[&far_purse]).decode::<()>();
    cluster.fail_over(1);
    cluster.call(&mint, "issue", &(REFERENCE, [2_u64], "other item"), &[&near_purse]).decode::<()>();
    let second = cluster.start_call(CALLER, &mint, "issue", &(REFERENCE, [1_u64], "second"), &[&near_purse]);
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    assert_eq!([first, second].map(|call| cluster.get_status(call)), [Status::Ok, Status::InvalidArgument].map(Some));
    cluster.assert_nothing_waits();
}

#[test]
fn journal_has_the_reversal_of_a_debit_from_before_its_start() {
    let (mut cluster, mint, [first, second, _]) = open_purses(false);
    let closed_purse = cluster.open_purse(&mint, 3, 0);
    cluster.call(&closed_purse, "close", &NoArguments, &[]).decode::<()>();
    start_transfer(&mut cluster, get_caller(4), [&second, &closed_purse], 3, None);
    cluster.run_round();
    cluster.stopped_shards.insert(4);
    cluster.call(&mint, "enable_journal", &(10,), &[]).decode::<()>();
    cluster.call(&first, "transfer", &(REFERENCE, 1), &[&second]).decode::<()>();
    cluster.stopped_shards.clear();
    cluster.run_until_idle();
    let entries = cluster.call(&second, "get_statement", &NoArguments, &[]).decode::<Statement>().entries;
    let changes = Vec::from_iter(entries.iter().map(|entry| (entry.kind, entry.balance)));
    assert_eq!(changes, [(EntryKind::Reversal, Some(11)), (EntryKind::Credit, Some(8))]);
}
