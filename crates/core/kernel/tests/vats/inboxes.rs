//! Queued messages run exactly once and in order per sender, with bounded memory.

use kenvat_kernel::vats::VatOptions;
use kenvat_protocol::message::{Message, ObjectReference, Reference};
use kenvat_protocol::{Role, ShardId, Status, VatId};
use kenvat_shard_state::{Flow, Quotas};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;
use crate::program::{Program, Send, Word, create_own_handle};

const SLOW_SHARD: ShardId = ShardId(7);
/// While it is overdrawn, ledgers postpone the calls of its account that can add to it.
const BOB_FLOW: Flow = Flow { target: VatId::new(SLOW_SHARD, Role::Escrow, 0), account: BOB };

fn create_sender(index: u64) -> VatId {
    VatId::new(ShardId(9), Role::Contract, index)
}

/// Senders number their messages to a contract that is suspended at times, and to a ledger that postpones those of one
/// account at times. Like channels, they resend what no committed batch acknowledged.
#[test]
fn random_schedules_deliver_once_and_in_order() {
    const STREAM_COUNT: usize = 80;
    for seed in 0..450 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let options = VatOptions {
            inbox_memory_bytes: [0, 8000, 200_000][rng.random_range(0..3)],
            memory_budget_bytes: [0, 1 << 30][rng.random_range(0..2)],
            slice_fuel: rng.random_range(1..1_000_000),
            ..VatOptions::default()
        };
        let mut harness = Harness::with_options(options, &[]);
        let vats = [
            harness.spawn_contract(&[]),
            if seed % 3 == 0 { harness.spawn_contract(&[]) } else { harness.spawn_ledger() },
        ];
        let initial_keys = harness.get_stored_keys();
        let mut sent_counts = [0; STREAM_COUNT];
        // The counts as of the last committed batch, and as of each later one.
        let mut batch_counts = std::collections::VecDeque::from([sent_counts]);
        for _ in 0..400 {
            match rng.random_range(0..100) {
                0..35 => {
                    let limit = rng.random_range(1..=STREAM_COUNT);
                    let stream = rng.random_range(0..limit) * usize::from(rng.random_bool(0.8));
                    for _ in 0..rng.random_range(1..25) {
                        let message =
                            create_report_message(vats[stream % 2], (stream as u64) << 32 | sent_counts[stream]);
                        let account = if stream % 3 == 0 && rng.random_bool(0.5) { BOB } else { ALICE };
                        harness.deliver(Message { account, ..message.with_sender(create_sender(stream as u64 / 2)) });
                        sent_counts[stream] += 1;
                    }
                }
                35..55 => {
                    harness.sink.overdrawn_flow = rng.random_bool(0.8).then_some(BOB_FLOW);
                    harness.run_slice();
                }
                55..75 if harness.vats.has_changes() => {
                    harness.take_batch();
                    batch_counts.push_back(sent_counts);
                }
                75..95 if harness.commit_batch() => _ = batch_counts.pop_front(),
                95..99 => harness.apply(|shard, context| shard.set_suspended(vats[0], rng.random(), context)).unwrap(),
                99 => {
                    harness.fail_over();
                    batch_counts.truncate(1);
                    sent_counts = batch_counts[0];
                }
                _ => {}
            }
        }
        harness.apply(|shard, context| shard.set_suspended(vats[0], false, context)).unwrap();
        harness.sink.overdrawn_flow = None;
        harness.run_slice();
        let mut received_counts = [0; STREAM_COUNT];
        for report in harness.collect_reports_after(0) {
            let received_count = &mut received_counts[(report >> 32) as usize];
            assert_eq!(u64::from(report as u32), *received_count, "seed {seed}, stream {}", report >> 32);
            *received_count += 1;
        }
        assert_eq!(received_counts, sent_counts, "seed {seed}");
        assert_eq!(harness.get_stored_keys(), initial_keys, "seed {seed}");
        assert_eq!(["inbox_messages", "inbox_memory_bytes"].map(|name| harness.get_metric(name)), [0, 0]);
    }
}

#[test]
fn flood_stays_on_disk_and_does_not_starve_another_sender() {
    let options = VatOptions { inbox_memory_bytes: 256 << 10, slice_fuel: 1, ..VatOptions::default() };
    let mut harness = Harness::with_options(options, &[]);
    let vat = harness.spawn_contract(&[]);
    harness.state.read_key_count = 0;
    harness.fail_over();
    let idle_key_count = harness.state.read_key_count;
    for index in 0..30_000 {
        harness.deliver(create_report_message(vat, index));
        if index % 1000 == 999 {
            harness.run_iteration();
            assert!(harness.get_metric("inbox_memory_bytes") <= 256 << 10);
        }
    }
    harness.state.read_key_count = 0;
    harness.fail_over();
    let added_key_count = harness.state.read_key_count - idle_key_count;
    assert!(added_key_count <= 5, "the backlog added {added_key_count} keys to the opening");
    assert_eq!(harness.vats.get_inbox_length(vat) as usize + harness.output.len(), 30_000);

    let earlier_count = harness.output.len();
    harness.deliver(create_report_message(vat, u64::MAX).with_sender(create_sender(5)));
    let mut reports = harness.collect_reports_after(0);
    let index = reports.iter().position(|&report| report == u64::MAX).unwrap();
    assert!(index - earlier_count <= 64, "the second sender waited for {} messages", index - earlier_count);
    reports.remove(index);
    assert!(reports.into_iter().eq(0..30_000));
}

#[test]
fn other_senders_pass_a_spilled_backlog_without_a_write_or_a_read() {
    let options = VatOptions { inbox_memory_bytes: 64 << 10, ..VatOptions::default() };
    let mut harness = Harness::with_options(options, &[]);
    let ledger = harness.spawn_ledger();
    harness.sink.overdrawn_flow = Some(BOB_FLOW);
    for index in 0..5_000 {
        let message = create_report_message(ledger, index).with_sender(create_sender(1_000 + index % 5));
        harness.deliver(Message { account: BOB, ..message });
    }
    harness.take_batch();
    harness.commit_batch();
    assert_eq!(harness.run_until_idle().len(), 0);

    harness.state.read_key_count = 0;
    for round in 0..20 {
        (0..10).for_each(|index| {
            harness.deliver(create_report_message(ledger, index).with_sender(create_sender(round + index)))
        });
        assert_eq!((harness.run_iteration(), harness.state.read_key_count), (0, 0));
        assert!(get_reports(&std::mem::take(&mut harness.output)).into_iter().eq(0..10));
    }
    harness.sink.overdrawn_flow = None;
    harness.run_slice();
    assert_eq!(harness.run_until_idle().len(), 5_000);
}

#[test]
fn overdrawn_flow_postpones_only_the_calls_that_can_add_to_it() {
    let mut harness = Harness::new();
    let ledger = harness.spawn_ledger();
    harness.sink.overdrawn_flow = Some(BOB_FLOW);
    for (index, agent_shard) in (0..).zip([Some(SLOW_SHARD), Some(ShardId(8)), None]) {
        let mut message = create_report_message(ledger, index).with_sender(create_sender(index));
        let create_agent = |shard| Reference::Object(ObjectReference::new(VatId::new(shard, Role::Contract, 1), 0));
        let purse = Reference::Object(ObjectReference::new(VatId::new(SLOW_SHARD, Role::Ledger, 1), 0));
        message.references.extend(agent_shard.into_iter().flat_map(|shard| [create_agent(shard), purse.clone()]));
        harness.deliver(Message { account: BOB, ..message });
    }
    assert_eq!(harness.collect_reports_after(0), [1]);
    harness.sink.overdrawn_flow = None;
    harness.run_slice();
    assert_eq!(harness.collect_reports_after(0), [0, 2]);
}

#[test]
fn spilling_ends_under_constant_input() {
    let options = VatOptions { inbox_memory_bytes: 64 << 10, slice_fuel: 1_000_000, ..VatOptions::default() };
    let mut harness = Harness::with_options(options, &[]);
    let vat = harness.spawn_contract(&[]);
    (0..2000).for_each(|index| harness.deliver(create_report_message(vat, index)));
    harness.take_batch();
    let mut batch_bytes = usize::MAX;
    for _ in 0..200 {
        (0..10).for_each(|index| harness.deliver(create_report_message(vat, index)));
        harness.run_slice();
        batch_bytes = harness.take_batch();
        // One batch is always uncommitted.
        harness.commit_batch();
    }
    assert_eq!(batch_bytes, 0);
}

#[test]
fn congestion_refuses_the_heaviest_account_first() {
    let mut harness = Harness::new();
    let (vat, neighbour) = (harness.spawn_contract(&[]), harness.spawn_contract(&[]));
    (0..30_000).for_each(|index| harness.deliver(Message { account: BOB, ..create_report_message(vat, index) }));
    (0..100).for_each(|index| harness.deliver(create_report_message(vat, index)));
    harness.take_batch();
    assert!(harness.find_stop(vat, BOB).is_some());
    assert_eq!(harness.find_stop(vat, ALICE), None);
    assert_eq!(harness.find_stop(neighbour, BOB), None);
    harness.run_until_idle();
    assert_eq!(harness.find_stop(vat, BOB), None);
}

#[test]
fn more_vats_gain_no_queue_quota() {
    let mut harness = Harness::new();
    harness.set_quotas(BOB, Quotas { max_queued_messages: 15, ..Quotas::default() });
    let vats = [BOB, BOB, ALICE].map(|account| harness.spawn_for_account(account));
    for vat in vats {
        (0..10).for_each(|index| harness.deliver(create_report_message(vat, index)));
    }
    harness.take_batch();
    assert_eq!(vats.map(|vat| harness.find_stop(vat, ALICE).is_some()), [true, true, false]);
    harness.commit_batch();
    harness.fail_over();
    assert_eq!(harness.apply(|shard, context| shard.get_usage(BOB, context)).queued_message_count, 20);
}

/// Otherwise a contract that answers each reply with many calls fills its own inbox without bound.
#[test]
fn contract_far_over_its_queue_quota_cannot_request_more_replies() {
    let mut harness = Harness::new();
    harness.set_quotas(BOB, Quotas { max_queued_messages: 10, ..Quotas::default() });
    let vat = harness.spawn_for_account(BOB);
    let send = || Send::to(create_own_handle(Word::Literal(1)));
    let program = Program::new().send_call(Send { call_id: 1, ..send() }).send_call(send());
    (0..100).for_each(|_| harness.deliver(create_call(vat, &program)));
    harness.take_batch();
    let replies = harness.run_until_idle().into_iter().filter(|message| message.receiver() != vat);
    let results = Vec::from_iter(replies.map(|reply| get_results(&reply)));
    assert_eq!(results[0], [negate_status(Status::Overloaded), 0]);
    assert_eq!(results[99], [0, 0]);
}

#[test]
fn postponed_calls_stay_within_the_memory_budget() {
    let options = VatOptions { inbox_memory_bytes: 64 << 10, ..VatOptions::default() };
    let mut harness = Harness::with_options(options, &[]);
    let ledger = harness.spawn_ledger();
    harness.sink.overdrawn_flow = Some(BOB_FLOW);
    for round in 0..100 {
        for index in round * 100..(round + 1) * 100 {
            harness.deliver(Message { account: BOB, ..create_report_message(ledger, index) });
        }
        harness.run_iteration();
    }
    let memory_bytes = harness.get_metric("inbox_memory_bytes");
    assert!(memory_bytes <= 64 << 10, "inbox_memory_bytes is {memory_bytes}");
    harness.sink.overdrawn_flow = None;
    harness.run_slice();
    assert!(harness.collect_reports_after(0).into_iter().eq(0..10_000));
}

#[test]
fn full_inbox_with_postponed_senders_runs_all_other_calls_in_order() {
    const SENDER_COUNT: u64 = 6;
    for seed in 0..100 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let options = VatOptions { inbox_memory_bytes: 16 << 10, slice_fuel: 1_000_000, ..VatOptions::default() };
        let mut harness = Harness::with_options(options, &[]);
        let ledger = harness.spawn_ledger();
        // The even senders belong to the account whose flow is overdrawn.
        let mut sent_counts = [0; SENDER_COUNT as usize];
        for _ in 0..rng.random_range(1..300) {
            harness.sink.overdrawn_flow = rng.random_bool(0.9).then_some(BOB_FLOW);
            match rng.random_range(0..8) {
                0 => _ = harness.take_batch(),
                1 => _ = harness.commit_batch(),
                2..5 => harness.run_slice(),
                _ => {
                    let sender = rng.random_range(0..SENDER_COUNT);
                    let (sent_count, account) = (&mut sent_counts[sender as usize], [BOB, ALICE][sender as usize % 2]);
                    for _ in 0..rng.random_range(1..40) {
                        let message = create_report_message(ledger, *sent_count * SENDER_COUNT + sender);
                        harness.deliver(Message { account, ..message.with_sender(create_sender(sender)) });
                        *sent_count += 1;
                    }
                }
            }
        }
        let mut reports = Vec::new();
        for (overdrawn_flow, first_sender) in [(Some(BOB_FLOW), 1), (None, 0)] {
            harness.sink.overdrawn_flow = overdrawn_flow;
            harness.run_slice();
            reports.extend(harness.collect_reports_after(0));
            for sender in (first_sender..SENDER_COUNT).step_by(2) {
                let indexes = reports.iter().filter(|&report| report % SENDER_COUNT == sender);
                let indexes = indexes.map(|report| report / SENDER_COUNT);
                assert!(indexes.eq(0..sent_counts[sender as usize]), "seed {seed}, sender {sender}");
            }
        }
    }
}
