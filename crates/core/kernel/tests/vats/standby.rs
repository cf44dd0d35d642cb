//! A standby holds exactly the committed state, whenever it is loaded and adopted.

use kenvat_kernel::vats::{Standby, StandbyRole, VatContext, VatOptions, VatRuntime};
use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_protocol::message::{Message, ObjectReference, Reference};
use kenvat_protocol::state::MemoryState;
use kenvat_protocol::status::Metrics;
use kenvat_protocol::{CodeHash, Status, VatId, tables};
use kenvat_sandbox::{CompileLane, Engine, EngineOptions, ExecutionMode};
use kenvat_shard_state::Quotas;

use crate::harness::*;
use crate::program::*;
use crate::upgrade::request_upgrade;

const PAGE_BYTES: u64 = 1 << 16;

fn prepare_standby(harness: &mut Harness, role: StandbyRole) {
    harness.send_working_set(role);
    assert!((0..1_000).any(|_| harness.run_standby_step()));
}

fn count_standby_vats(harness: &Harness) -> u64 {
    let mut metrics = Metrics::new();
    harness.standby.as_ref().unwrap().collect_metrics(&mut metrics);
    metrics["standby_vats"]
}

/// Returns a compiled vat whose pages 10 to 39 are filled with ones.
fn create_large_vat(options: VatOptions) -> (Harness, VatId) {
    let engine = Engine::new(EngineOptions { mode: ExecutionMode::Compiled, ..EngineOptions::default() });
    let mut harness = Harness::with_engine(engine, options, &[]);
    let vat = harness.spawn_contract(&[]);
    harness.run_program(vat, Program::new().grow_memory(40));
    (10..40)
        .for_each(|page| _ = harness.run_program(vat, Program::new().fill_memory(page * PAGE_BYTES, 1, PAGE_BYTES)));
    (harness, vat)
}

#[test]
fn successor_runs_its_first_turns_without_reading_the_state() {
    let mut harness = Harness::new();
    let vats = Vec::from_iter((0..100).map(|_| harness.spawn_contract(&[])));
    prepare_standby(&mut harness, StandbyRole::Successor);
    vats.iter().for_each(|&vat| _ = harness.run_program(vat, Program::new().add_to_counter(Literal(vat.index()))));
    harness.deliver(create_call(vats[0], &Program::new().add_to_counter(Literal(1_000))));
    harness.run_slice();
    harness.take_batch();
    harness.fail_over();

    harness.state.read_key_count = 0;
    assert!(vats.iter().all(|&vat| harness.read_counter(vat) == vat.index() as i64));
    assert_eq!(harness.state.read_key_count, 0);
}

#[test]
fn heap_that_changes_and_grows_during_the_load_is_adopted_at_any_step() {
    for step_count in 0..8 {
        let (mut harness, vat) = create_large_vat(VatOptions::default());
        harness.send_working_set(StandbyRole::Successor);
        let list_addresses = |step: u64| [5, 12, 25, 39, 42 + step].map(|page| page * PAGE_BYTES + 8 * step);
        for step in 0..step_count {
            assert!(!harness.run_standby_step() || step > 2, "a step is bounded");
            let fill_word = |program: Program, address| program.fill_memory(address, 2, 8);
            harness.run_program(vat, list_addresses(step).into_iter().fold(Program::new().grow_memory(1), fill_word));
        }
        assert_eq!(count_standby_vats(&harness), step_count.min(1));
        harness.fail_over();

        let changed_words = (0..step_count).flat_map(list_addresses).map(|address| (address, 2));
        for (address, byte) in changed_words.chain((11..41).map(|page| (page * PAGE_BYTES - 8, 1))) {
            assert_eq!(
                harness.run_program(vat, Program::new().get_word(Load(address))),
                [i64::from_le_bytes([byte; 8])]
            );
        }
    }
}

#[test]
fn standby_follows_dropped_and_restricted_references_and_timers() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[(InputKind::Timer, Program::new().report_word(INPUT_ID))]);
    let restricted =
        Reference::Object(ObjectReference::new(CALLER, 5).attenuate(None, Some((u64::MAX / 2).into())).unwrap());
    let save_handle = Program::new().copy_bytes(HEAP_ADDRESS, CONTENT_ADDRESS, 16);
    harness.run_message(create_call(vat, &save_handle).with_reference(create_remote_object(4)));
    for reference in [restricted, create_remote_object(6)] {
        prepare_standby(&mut harness, StandbyRole::Successor);
        let drop_handle =
            Program::new().drop_handle(load_handle(HEAP_ADDRESS)).copy_bytes(HEAP_ADDRESS + 16, HEAP_ADDRESS, 16);
        harness.run_program(vat, drop_handle.set_timer(Literal(9), harness.clock.unix_time_us + 60 * SECOND_US));
        harness.run_message(create_call(vat, &save_handle).with_reference(reference.clone()));
        harness.fail_over();

        let use_dropped_handle = Program::new().send_call(Send::to(load_handle(HEAP_ADDRESS + 16)));
        assert_eq!(harness.run_program(vat, use_dropped_handle), [negate_status(Status::InvalidReference)]);
        let send = Send { handles: [Literal(HEAP_ADDRESS), Literal(1)], ..Send::to(create_own_handle(Literal(0))) };
        assert_eq!(
            harness.run_message(create_call(vat, &Program::new().send_call(send)))[0].references[..],
            [reference]
        );
        assert_eq!(harness.collect_reports_after(60 * SECOND_US), [9]);
        assert_eq!(harness.get_metric("vat_loads_total"), 0);
    }
}

#[test]
fn standby_follows_deletion_suspension_and_upgrade() {
    let mut harness = Harness::new();
    let export = Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(8), Literal(1)]]);
    let handlers = [(InputKind::Export, export)];
    let [deleted, suspended, upgraded] = [(); 3].map(|()| harness.spawn_contract(&handlers));
    harness.run_program(upgraded, Program::new().add_to_counter(Literal(7)));
    prepare_standby(&mut harness, StandbyRole::Successor);
    harness.apply(|vats, context| vats.delete(deleted, context)).unwrap();
    harness.apply(|vats, context| vats.set_suspended(suspended, true, context)).unwrap();
    request_upgrade(&mut harness, upgraded, build_module(&[])).unwrap();
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::Ok)]);
    assert_eq!(count_standby_vats(&harness), 1);
    harness.fail_over();

    assert_error(&harness.run_message(create_call(deleted, &Program::new())), Status::VatDeleted, "");
    assert_error(&harness.run_message(create_call(suspended, &Program::new())), Status::VatSuspended, "");
    assert_eq!(harness.read_counter(upgraded), 0);
    assert_eq!(harness.apply(|vats, context| vats.get_usage(ALICE, context)).vat_count, 2);
}

#[test]
fn follower_holds_only_large_vats_and_only_within_the_budget() {
    let options = VatOptions { min_standby_vat_bytes: 1 << 20, standby_budget_bytes: 4 << 20, ..VatOptions::default() };
    let (mut harness, vat) = create_large_vat(options);
    harness.spawn_contract(&[]);
    for (role, expected_count) in [(StandbyRole::Successor, 2), (StandbyRole::Follower, 1)] {
        prepare_standby(&mut harness, role);
        assert_eq!(count_standby_vats(&harness), expected_count);
    }
    harness.run_program(vat, Program::new().grow_memory(40));
    assert_eq!(count_standby_vats(&harness), 0);
}

#[test]
fn adopted_vats_can_be_evicted_before_their_first_turn() {
    let mut harness = Harness::with_options(VatOptions { memory_budget_bytes: 0, ..VatOptions::default() }, &[]);
    let vat = harness.spawn_contract(&[]);
    harness.deliver(create_call(vat, &Program::new().add_to_counter(Literal(3))));
    harness.run_iteration();
    prepare_standby(&mut harness, StandbyRole::Successor);
    harness.fail_over();
    assert_eq!(harness.get_metric("resident_vats"), 1);
    (0..3).for_each(|_| _ = harness.collect_reports_after(SECOND_US));
    assert_eq!(harness.get_metric("resident_vat_bytes"), 0);
    assert_eq!(harness.read_counter(vat), 3);
}

#[test]
fn follower_loads_and_compiles_a_busy_module_on_other_threads() {
    let (mut harness, _) = create_large_vat(VatOptions::default());
    let (engine, code) = (Engine::new(EngineOptions::default()), build_module(&[]));
    let options = VatOptions { legacy_ledger_module: Some(code.clone()), ..VatOptions::default() };
    let mut runtime = VatRuntime::new(engine.clone(), options, [2; 32]);
    let mut standby = Standby::new(SHARD, &runtime);
    standby.set_working_set(harness.vats.describe_working_set(StandbyRole::Follower, &runtime), &runtime);
    let context =
        &mut VatContext { clock: harness.clock, state: &mut harness.state, runtime: &mut runtime, shard_count: 1 };

    standby.run_step(context).unwrap();
    assert!(engine.find_module(CodeHash::from_code(&code)).is_none() && context.runtime.run_next_job());
    standby.run_step(context).unwrap();
    assert!(!standby.is_prepared());
    engine.poll_compile_job(CompileLane::Simple).unwrap().run_without_limits().unwrap();
    standby.run_step(context).unwrap();
    assert!(standby.is_prepared());
}

/// Returns all that a new leader reports and sends, and the state that it leaves, under a fixed workload.
fn observe_new_leader(has_standby: bool) -> (Vec<String>, Vec<Message>, MemoryState) {
    let mut harness = Harness::new();
    let timer_handlers = [(InputKind::Timer, Program::new().report_word(INPUT_ID))];
    let [timed, suspended, deleted] = [(); 3].map(|()| harness.spawn_contract(&timer_handlers));
    let vats = [timed, suspended, deleted, harness.spawn_for_account(BOB), harness.spawn_ledger()];
    harness.set_quotas(ALICE, Quotas { max_heap_bytes: 20 * PAGE_BYTES, ..Quotas::default() });
    harness.run_until_idle();
    if has_standby {
        prepare_standby(&mut harness, StandbyRole::Successor);
    }
    harness.set_quotas(BOB, Quotas { max_heap_bytes: 25 * PAGE_BYTES, ..Quotas::default() });
    harness.run_program(timed, Program::new().set_timer(Literal(9), harness.clock.unix_time_us + 60 * SECOND_US));
    vats.iter().for_each(|&vat| _ = harness.run_program(vat, Program::new().grow_memory(3).add_to_counter(Literal(5))));
    harness.apply(|vats, context| vats.set_suspended(suspended, true, context)).unwrap();
    harness.apply(|vats, context| vats.delete(deleted, context)).unwrap();
    harness.run_until_idle();
    vats.iter().for_each(|&vat| harness.deliver(create_report_message(vat, 1)));
    harness.take_batch();
    harness.commit_batch();
    harness.fail_over();
    assert_eq!(harness.get_metric("adopted_vats_total"), if has_standby { 4 } else { 0 });

    let mut reports = Vec::new();
    for account in [ALICE, BOB] {
        reports.push(harness.apply(|vats, context| {
            let (usage, quotas) = (vats.get_usage(account, context)?, vats.get_quotas(account, context)?);
            Ok(format!("{usage:?} {quotas:?} {:?}", vats.get_quota_overrides(account, context)?.0))
        }));
    }
    reports.extend(vats.map(|vat| format!("{:?}", harness.apply(|vats, context| vats.describe(vat, context)))));
    let mut messages = harness.run_until_idle();
    messages.sort_by_key(|message| message.sender);
    for program in [Program::new().add_to_counter(Literal(1)), Program::new().grow_memory(30)] {
        vats.iter().for_each(|&vat| messages.extend(harness.run_message(create_call(vat, &program))));
    }
    harness.advance_time(60 * SECOND_US);
    messages.extend(harness.run_until_idle());
    // A heap holds slot names, which are random.
    harness.state.stored.values.retain(|key, _| key.table != tables::VAT_DATA);
    (reports, messages, harness.state.stored)
}

#[test]
fn leader_that_adopts_a_standby_equals_one_that_opens_the_state() {
    assert_eq!(observe_new_leader(true), observe_new_leader(false));
}
