//! Creation, eviction, logs, suspension and deletion.

use kenvat_kernel::vats::{SpawnRequest, VatCode, VatOptions};
use kenvat_protocol::message::{ObjectReference, Reference};
use kenvat_protocol::{CodeHash, Role, Status, VatId};

use crate::harness::*;
use crate::program::*;
use crate::timers::create_timer_handlers;

#[test]
fn creator_receives_the_root_object() {
    let mut harness = Harness::new();
    let start = Program::new().add_to_counter(Literal(5));
    let (vat, reply) = harness.spawn_with(build_module(&[]), |request| request.payload = start.encode());
    assert_eq!(reply.references[..], [Reference::Object(ObjectReference::new(vat, 0))]);
    harness.fail_over();
    assert_eq!(harness.get_metric("resident_vats"), 0);
    assert_eq!(harness.read_counter(vat), 5);
    assert!(harness.spawn_contract(&[]).index() > vat.index());
}

#[test]
fn failed_start_leaves_no_vat_or_module() {
    let mut harness = Harness::new();
    harness.spawn_contract(&[]);
    let initial_keys = harness.get_stored_keys();
    let start = Program::new().add_to_counter(Literal(5)).abort_turn("bad arguments");
    let (vat, reply) = harness.spawn_with(build_module(&create_timer_handlers()), |request| {
        request.payload = start.encode();
        request.references.push(create_remote_object(1));
    });
    assert_error(&[reply], Status::TurnFailed, "bad arguments");
    assert_error(&harness.run_message(create_call(vat, &Program::new())), Status::VatDeleted, "never created");
    assert_eq!(harness.get_stored_keys(), initial_keys);
    assert_eq!(["vats", "resident_vats"].map(|name| harness.get_metric(name)), [1, 1]);
}

#[test]
fn invalid_vat_ids_are_refused() {
    let mut harness = Harness::new();
    harness.spawn_contract(&[]);
    for vat in [VatId(0), VatId(u64::MAX), CALLER] {
        assert_eq!(harness.apply(|vats, context| vats.describe(vat, context)), None);
        assert_eq!(harness.apply(|vats, context| vats.delete(vat, context)).unwrap_err().status, Status::VatDeleted);
    }
}

#[test]
fn eviction_waits_for_the_commit() {
    let mut harness = Harness::with_options(VatOptions { memory_budget_bytes: 0, ..VatOptions::default() }, &[]);
    let vat = harness.spawn_contract(&create_timer_handlers());
    let program = Program::new().add_to_counter(Literal(3)).set_timer(Literal(4), START_TIME_US + SECOND_US);
    harness.deliver(create_call(vat, &program));
    harness.run_slice();
    harness.take_batch();
    (0..3).for_each(|_| harness.run_slice());
    assert_eq!(harness.get_metric("resident_vats"), 1);

    assert_eq!(harness.collect_reports_after(SECOND_US / 2), []);
    assert_eq!(["resident_vats", "resident_vat_bytes"].map(|name| harness.get_metric(name)), [0, 0]);
    assert_eq!(harness.collect_reports_after(SECOND_US), [4]);
    assert_eq!(harness.read_counter(vat), 3);
}

#[test]
fn busy_vat_stays_resident_within_the_budget() {
    const BUDGET_BYTES: usize = 1 << 20;
    let options = VatOptions { memory_budget_bytes: BUDGET_BYTES, ..VatOptions::default() };
    let mut harness = Harness::with_options(options, &[]);
    let vats: Vec<_> = (0..60).map(|_| harness.spawn_contract(&[])).collect();
    // The dropped leadership must return its part of the budget.
    harness.fail_over();
    let program = Program::new().add_to_counter(Literal(1)).fill_memory(HEAP_ADDRESS + 8, 1, 60_000);
    for round in 1..=3 {
        for &vat in &vats[1..] {
            assert_eq!(harness.run_program(vat, program.clone())[0], round);
            harness.read_counter(vats[0]);
            assert!(harness.get_metric("resident_vat_bytes") as usize <= BUDGET_BYTES * 5 / 4);
        }
    }
    assert_eq!(harness.get_metric("vat_loads_total"), 3 * 59 + 1);
}

#[test]
fn logs_are_bounded_and_appear_after_the_commit() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let read_logs = |harness: &mut Harness, index| harness.apply(|vats, context| vats.read_logs(vat, index, context));
    harness.deliver(create_call(vat, &Program::new().log_text(&"€".repeat(1000)).repeat(300)));
    harness.deliver(create_call(vat, &Program::new().log_text("undone").abort_turn("overflow")));
    harness.run_slice();
    harness.take_batch();
    assert_eq!(read_logs(&mut harness, 0), []);

    harness.commit_batch();
    harness.fail_over();
    harness.run_program(vat, Program::new().log_text("resumed"));
    let entries = read_logs(&mut harness, 0);
    assert!(entries.iter().map(|entry| entry.index).eq(47..=302));
    assert_eq!(entries[0].text, "€".repeat(341));
    let texts: Vec<_> = read_logs(&mut harness, 300).into_iter().map(|entry| entry.text).collect();
    assert_eq!(texts, ["call of run failed: overflow", "resumed"]);
}

#[test]
fn suspended_vat_refuses_calls_and_keeps_other_inputs() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&create_timer_handlers());
    harness.run_program(vat, Program::new().set_timer(Literal(7), START_TIME_US + 1));
    harness.deliver(create_call(vat, &Program::new().add_to_counter(Literal(1))));
    harness.apply(|vats, context| vats.set_suspended(vat, true, context)).unwrap();
    harness.advance_time(SECOND_US);
    assert_error(&harness.run_message(create_report_message(vat, 8)), Status::VatSuspended, "suspended");
    harness.fail_over();
    assert_eq!(harness.collect_reports_after(SECOND_US), []);
    let description = harness.apply(|vats, context| vats.describe(vat, context)).unwrap();
    assert_eq!((description.state, description.inbox_message_count), ("suspended", 1));

    harness.deliver(create_report_message(vat, 9));
    harness.apply(|vats, context| vats.set_suspended(vat, false, context)).unwrap();
    assert_eq!(harness.collect_reports_after(0), [7, 8, 9]);
    assert_eq!(harness.read_counter(vat), 0);
}

#[test]
fn deletion_answers_every_caller_once_and_proceeds_in_bounded_steps() {
    let mut harness = Harness::with_options(VatOptions { slice_fuel: 5_000_000, ..VatOptions::default() }, &[]);
    harness.spawn_contract(&[]);
    let initial_keys = harness.get_stored_keys();
    let vat = harness.spawn_contract(&create_timer_handlers());
    let program = Program::new().set_timer(REPETITION, START_TIME_US + SECOND_US).repeat(2000).log_text("text");
    harness.run_program(vat, program);
    harness.run_program(vat, Program::new().grow_memory(16).fill_memory(3 << 16, 1, 1 << 20));
    let unanswered_call = create_object_call(ObjectReference::new(vat, SILENT_OBJECT), &Program::new());
    // Some rights to reply are stored, some are only in memory, and some calls are still queued.
    (0..3000).for_each(|_| harness.deliver(unanswered_call.clone()));
    harness.run_until_idle();
    (0..100).for_each(|_| harness.deliver(unanswered_call.clone()));
    harness.run_slice();
    (0..1900).for_each(|_| harness.deliver(unanswered_call.clone()));
    assert_eq!(harness.vats.get_inbox_length(vat), 1900);

    harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    harness.take_batch();
    harness.commit_batch();
    for _ in 0..30 {
        harness.fail_over();
        let key_count = harness.get_stored_keys().len();
        harness.run_iteration();
        assert!(key_count.saturating_sub(harness.get_stored_keys().len()) < 1100);
        harness.run_slice();
    }
    harness.advance_time(SECOND_US);
    assert!(get_replies(&harness.run_until_idle()) == [(1, Status::VatDeleted); 5000]);
    assert_eq!(harness.get_stored_keys(), initial_keys);
}

#[test]
fn deletion_spreads_the_replies_to_many_callers_over_time() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    (0..10_000)
        .for_each(|_| harness.deliver(create_object_call(ObjectReference::new(vat, SILENT_OBJECT), &Program::new())));
    harness.run_until_idle();
    harness.add_busy_neighbor();
    harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    assert_eq!(harness.run_until_idle().len(), 2048);
    harness.advance_time(SECOND_US / 5);
    assert_eq!(harness.run_until_idle().len(), 2048);
}

#[test]
fn module_is_kept_until_its_last_vat_is_deleted() {
    let mut harness = Harness::new();
    let code = build_module(&[]);
    let hash = CodeHash::from_code(&code);
    for vat in [harness.spawn_contract(&[]), harness.spawn_contract(&[])] {
        assert_eq!(harness.apply(|vats, context| vats.read_module(hash, context)), Some(code.clone()));
        harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    }
    assert!(!harness.apply(|vats, context| vats.has_module(hash, context)));
}

#[test]
fn only_the_message_of_its_spawn_starts_a_vat() {
    // The operator's calls of a ledger have the root shard's kernel as their sender.
    let senders = [CALLER, VatId::new(SHARD, Role::Kernel, 0)];
    for (sender, variant) in senders.into_iter().flat_map(|sender| (0..8).map(move |variant| (sender, variant))) {
        let [is_call_first, has_batch_between, has_failover] = [1, 2, 4].map(|bit| variant & bit != 0);
        let mut harness = Harness::new();
        let ledger = VatId::new(SHARD, Role::Ledger, 1);
        let request = SpawnRequest {
            code: VatCode::Ledger,
            account: ALICE,
            is_upgradable: false,
            payload: Program::new().add_to_counter(Literal(1000)).encode(),
            references: Default::default(),
            reply: Some(create_reply_target(2)),
        };
        for is_call in [is_call_first, !is_call_first] {
            if is_call {
                harness.deliver(create_call(ledger, &Program::new().add_to_counter(Literal(7))).with_sender(sender));
            } else {
                assert_eq!(harness.apply(|vats, context| vats.spawn(request.clone(), context)), Ok(ledger));
            }
            if (has_batch_between && is_call == is_call_first) || has_failover {
                harness.take_batch();
                harness.commit_batch();
            }
        }
        if has_failover {
            harness.fail_over();
        }
        let messages = harness.run_until_idle();
        let start_replies = Vec::from_iter(messages.iter().filter(|message| !message.references.is_empty()).cloned());
        assert_eq!(get_replies(&start_replies), [(2, Status::Ok)], "variant {variant}: {messages:?}");
        let has_call_run = get_replies(&messages).contains(&(1, Status::Ok));
        assert!(has_call_run || get_replies(&messages).contains(&(1, Status::VatDeleted)), "{messages:?}");
        assert_eq!(harness.read_counter(ledger), if has_call_run { 1007 } else { 1000 });
    }
}

#[test]
fn idle_shard_saves_its_usage_counters_after_a_delay_or_before_a_handover() {
    for is_handover in [false, true] {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&[]);
        (0..3).for_each(|_| _ = harness.read_counter(vat));
        let expected_usage = harness.apply(|vats, context| vats.get_usage(ALICE, context));
        if is_handover {
            harness.vats.prepare_handover(harness.clock.now);
        } else {
            harness.advance_time(10 * SECOND_US);
        }
        harness.run_until_idle();
        harness.fail_over();
        assert_eq!(harness.apply(|vats, context| vats.get_usage(ALICE, context)), expected_usage);
    }
}
