//! Upgrades of live vats.

use bytes::Bytes;
use kenvat_kernel::vats::{DrainPolicy, VatOptions};
use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::{CodeHash, Status, VatId};
use kenvat_shard_state::Refusal;

use crate::harness::*;
use crate::program::*;

const OBJECT_ADDRESS: u64 = HEAP_ADDRESS + 8;
const PENDING_REPLY_ADDRESS: u64 = HEAP_ADDRESS + 24;
const CHUNK_COUNT: i64 = 100;

/// Every chunk holds the counter, which the export increases, and a handle. The export also drops a right to reply.
fn create_old_handlers() -> [(InputKind, Program); 2] {
    let export = Program::new().divide_words(INPUT_ID, Literal(CHUNK_COUNT as u64 - 1)).add_to_counter(Literal(1));
    let export = export.drop_handle(load_handle(PENDING_REPLY_ADDRESS)).fill_memory(PENDING_REPLY_ADDRESS, 0, 16);
    let export = export.report_word(Literal(99));
    let export = export.call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(24), load_result(0)]]);
    [(InputKind::Export, export), (InputKind::Timer, Program::new().report_word(Literal(1)))]
}

fn build_new_module(import_check: Program) -> Bytes {
    let import = import_check.copy_bytes(HEAP_ADDRESS, CONTENT_ADDRESS, 24);
    build_module(&[(InputKind::Import, import), (InputKind::Timer, Program::new().report_word(Literal(2)))])
}

/// Returns a vat with a counter of 1,000, a reference, an unanswered call and a timer.
fn create_old_vat(is_ledger: bool) -> (Harness, VatId) {
    let options = VatOptions { slice_fuel: 1, memory_budget_bytes: 0, ..VatOptions::default() };
    let mut harness = Harness::with_options(options, &create_old_handlers());
    let vat = if is_ledger { harness.spawn_ledger() } else { harness.spawn_contract(&create_old_handlers()) };
    let program = Program::new().add_to_counter(Literal(1000)).set_timer(Literal(5), START_TIME_US + SECOND_US);
    let program = program.copy_bytes(OBJECT_ADDRESS, CONTENT_ADDRESS, 16);
    let program = program.copy_bytes(PENDING_REPLY_ADDRESS, REPLY_ADDRESS, 16);
    let call = create_object_call(ObjectReference::new(vat, SILENT_OBJECT), &program);
    harness.deliver(call.with_reference(create_remote_object(9)));
    // The turn is still unwritten when the upgrade is requested.
    harness.run_slice();
    (harness, vat)
}

pub fn request_upgrade(harness: &mut Harness, vat: VatId, code: Bytes) -> Result<(), Refusal> {
    request_upgrade_with_policy(harness, vat, code, DrainPolicy::DROP_AT_ONCE)
}

pub fn request_upgrade_with_policy(
    harness: &mut Harness,
    vat: VatId,
    code: Bytes,
    policy: DrainPolicy,
) -> Result<(), Refusal> {
    let hash = harness.store_module(code);
    let result = harness.apply(|vats, context| vats.upgrade(vat, hash, policy, Some(create_reply_target(2)), context));
    harness.apply(|vats, context| vats.release_module(hash, context));
    result
}

fn assert_reference_works(harness: &mut Harness, vat: VatId) {
    let call = create_call(vat, &Program::new().send_call(Send::to(load_handle(OBJECT_ADDRESS))));
    assert_eq!(get_reports(&harness.run_message(call)), [9]);
}

#[test]
fn export_without_state_drops_no_reference_of_the_next_vat_that_is_upgraded() {
    for is_ledger in [false, true] {
        let (mut harness, vat) = create_old_vat(is_ledger);
        let other_vat =
            harness.spawn_contract(&[(InputKind::Export, Program::new().drop_handle(load_handle(OBJECT_ADDRESS)))]);
        let program = Program::new().copy_bytes(OBJECT_ADDRESS, CONTENT_ADDRESS, 16);
        let call = create_object_call(ObjectReference::new(other_vat, SILENT_OBJECT), &program);
        harness.run_message(call.with_reference(create_remote_object(8)));
        for (vat, expected_status) in [(other_vat, Status::TurnFailed), (vat, Status::Ok)] {
            request_upgrade(&mut harness, vat, build_new_module(Program::new())).unwrap();
            assert_eq!(get_replies(&harness.run_until_idle()).last(), Some(&(2, expected_status)));
        }
        assert_reference_works(&mut harness, vat);
    }
}

#[test]
fn upgrade_keeps_references_timers_and_queued_messages_through_a_failover_at_any_step() {
    for (is_ledger, step_count) in (1..20).flat_map(|step_count| [(false, step_count), (true, step_count)]) {
        let (mut harness, vat) = create_old_vat(is_ledger);
        let new_module = build_new_module(Program::new());
        request_upgrade(&mut harness, vat, new_module.clone()).unwrap();
        harness.deliver(create_call(vat, &Program::new().report_word(Load(HEAP_ADDRESS))).without_reply());
        (0..step_count).for_each(|_| _ = harness.run_iteration());
        harness.run_slice();
        harness.fail_over();

        let output = harness.run_until_idle();
        assert_eq!(get_replies(&output[..2]), [(1, Status::Abandoned), (2, Status::Ok)]);
        assert_eq!(get_reports(&output), [1000 + CHUNK_COUNT as u64]);
        harness.fail_over();
        assert_eq!(harness.read_counter(vat), 1000 + CHUNK_COUNT);
        assert_reference_works(&mut harness, vat);
        assert_eq!(harness.collect_reports_after(SECOND_US), [2]);

        let description = harness.apply(|vats, context| vats.describe(vat, context)).unwrap();
        assert_eq!(description.code_hash, CodeHash::from_code(&new_module));
        let old_hash = CodeHash::from_code(&build_module(&create_old_handlers()));
        assert!(!harness.apply(|vats, context| vats.has_module(old_hash, context)));
        assert_eq!(count_heap_sections(&harness), 1);
    }
}

fn count_heap_sections(harness: &Harness) -> usize {
    let heap_keys = harness.get_stored_keys().into_iter().filter(|key| key.table == 1 && key.parts[1] >= 4);
    heap_keys.map(|key| key.parts[1]).collect::<std::collections::BTreeSet<_>>().len()
}

#[test]
fn failed_upgrade_changes_nothing() {
    let (mut harness, vat) = create_old_vat(false);
    // The heap passes its quota after some chunks.
    let new_module = build_new_module(Program::new().grow_memory(100));
    request_upgrade(&mut harness, vat, new_module.clone()).unwrap();
    let output = harness.run_until_idle();
    assert_eq!(get_replies(&output), [(2, Status::TurnFailed)]);
    assert!(output[0].payload.starts_with(b"import of state chunk 40 failed"), "{output:?}");

    assert_eq!(harness.read_counter(vat), 1000);
    assert_reference_works(&mut harness, vat);
    assert_eq!(harness.run_program(vat, Program::new().send_reply(load_handle(PENDING_REPLY_ADDRESS))), [0]);
    assert_eq!(harness.collect_reports_after(SECOND_US), [1]);
    assert!(!harness.apply(|vats, context| vats.has_module(CodeHash::from_code(&new_module), context)));
    assert_eq!(count_heap_sections(&harness), 1);
}

#[test]
fn deletion_ends_an_upgrade() {
    let (mut harness, vat) = create_old_vat(false);
    request_upgrade(&mut harness, vat, build_new_module(Program::new())).unwrap();
    (0..4).for_each(|_| _ = harness.run_iteration());
    assert_eq!(count_heap_sections(&harness), 2);
    harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::VatDeleted), (1, Status::VatDeleted)]);
    assert_eq!(count_heap_sections(&harness), 0);
}

#[test]
fn upgrade_needs_an_upgradable_vat_that_exports_its_state() {
    let mut harness = Harness::new();
    let new_module = build_new_module(Program::new());
    let (fixed_vat, _) = harness.spawn_with(build_module(&[]), |request| request.is_upgradable = false);
    assert_eq!(request_upgrade(&mut harness, fixed_vat, new_module.clone()).unwrap_err().status, Status::Forbidden);

    let vat = harness.spawn_contract(&[]);
    request_upgrade(&mut harness, vat, new_module.clone()).unwrap();
    assert!(request_upgrade(&mut harness, vat, new_module).unwrap_err().reason.contains("already being upgraded"));
    assert!(harness.run_until_idle()[0].payload.ends_with(b"did not call WriteState"));
}

#[test]
fn concurrent_upgrades_cannot_exhaust_the_memory() {
    let mut harness = Harness::with_options(VatOptions { memory_budget_bytes: 4 << 20, ..VatOptions::default() }, &[]);
    let vats = [(); 40].map(|()| harness.spawn_contract(&create_old_handlers()));
    let new_module = build_new_module(Program::new().grow_memory(8).fill_memory(3 << 16, 1, 8 << 16));
    vats.into_iter().for_each(|vat| request_upgrade(&mut harness, vat, new_module.clone()).unwrap());
    while harness.output.len() < vats.len() {
        harness.run_iteration();
        // One new heap alone reaches 50 MiB.
        assert!(harness.get_metric("resident_vat_bytes") < 80 << 20);
    }
    assert!(get_replies(&harness.output).contains(&(2, Status::Overloaded)));
}

#[test]
fn cancelled_upgrade_fails_after_a_failover_and_during_its_last_import() {
    let export = Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(8), Literal(1)]]);
    for has_failover in [false, true] {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&[(InputKind::Export, export.clone())]);
        let new_module = build_module(&[(InputKind::Import, Program::new().spin_loop(100_000))]);
        request_upgrade_with_policy(&mut harness, vat, new_module, DrainPolicy::default()).unwrap();
        while harness.get_metric("long_turns_total") == 0 {
            harness.run_iteration();
        }
        harness.apply(|vats, context| vats.cancel_upgrades(ALICE, context));
        if has_failover {
            harness.take_batch();
            while harness.commit_batch() {}
            harness.fail_over();
        }
        assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::Retired)], "has_failover {has_failover}");
    }
}

/// Returns a vat with a counter of 1,000, whose state is that counter and the right to reply to an unanswered call.
fn create_vat_with_pending_reply(harness: &mut Harness) -> VatId {
    let export = Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(40), Literal(1)]]);
    // An import into the old heap would change the counter.
    let import = create_dropping_import().add_to_counter(Literal(1));
    let vat = harness.spawn_contract(&[(InputKind::Export, export), (InputKind::Import, import)]);
    let program = Program::new().add_to_counter(Literal(1000)).copy_bytes(PENDING_REPLY_ADDRESS, REPLY_ADDRESS, 16);
    harness.run_message(create_object_call(ObjectReference::new(vat, SILENT_OBJECT), &program));
    vat
}

/// Runs as a job, and drops the right to reply in its chunk.
fn create_dropping_import() -> Program {
    Program::new().spin_loop(100_000).drop_handle(load_handle(CONTENT_ADDRESS + PENDING_REPLY_ADDRESS - HEAP_ADDRESS))
}

#[test]
fn long_import_that_drops_a_reply_without_space_runs_once_on_the_new_heap() {
    for is_dry_run in [true, false] {
        let mut harness = Harness::new();
        let vat = create_vat_with_pending_reply(&mut harness);
        harness.sink.is_reply_space_full = true;
        let policy = DrainPolicy { is_dry_run, ..DrainPolicy::DROP_AT_ONCE };
        request_upgrade_with_policy(&mut harness, vat, build_new_module(create_dropping_import()), policy).unwrap();
        (0..50).for_each(|_| _ = harness.run_iteration());
        harness.sink.is_reply_space_full = false;

        let replies = get_replies(&harness.run_until_idle());
        assert_eq!(replies, [(1, Status::Abandoned), (2, Status::Ok)][usize::from(is_dry_run)..]);
        assert_eq!(harness.read_counter(vat), 1000);
    }
}

#[test]
fn import_drops_more_rights_to_reply_than_its_syscall_fuel_covers() {
    const REPLY_COUNT: usize = 3000;
    let module = wat::parse_str(include_str!("reply_dropper.wat")).unwrap();
    let mut harness = Harness::new();
    let (vat, _) = harness.spawn_with(module.clone().into(), |_| {});
    (0..REPLY_COUNT).for_each(|_| harness.deliver(create_call(vat, &Program::new())));
    assert_eq!(harness.run_until_idle(), []);

    request_upgrade(&mut harness, vat, module.into()).unwrap();
    let replies = get_replies(&harness.run_until_idle());
    assert_eq!((replies.len(), replies.last()), (REPLY_COUNT + 1, Some(&(2, Status::Ok))));
}
