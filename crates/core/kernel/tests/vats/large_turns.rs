//! With default quotas, a turn can compute and write in proportion to its heap, and no batch grows with it.

use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::state::StateKey;
use kenvat_protocol::{Status, VatId};
use kenvat_shard_state::Usage;

use crate::harness::*;
use crate::program::*;
use crate::upgrade::request_upgrade;

const FILL_ADDRESS: u64 = 1 << 20;
const FILL_BYTES: u64 = 40 << 20;
const LAST_WORD_ADDRESS: u64 = FILL_ADDRESS + FILL_BYTES - 8;
const FILLED_WORD: u64 = 0x0101_0101_0101_0101;

fn create_large_write() -> Program {
    Program::new().grow_memory(700).fill_memory(FILL_ADDRESS, 1, FILL_BYTES).add_to_counter(Literal(1))
}

/// Returns a vat with a counter of 10, and a queued message for a large write that reports the counter.
fn queue_large_write() -> (Harness, VatId) {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    harness.run_program(vat, Program::new().add_to_counter(Literal(10)));
    harness.deliver(create_call(vat, &create_large_write().report_word(Load(HEAP_ADDRESS))).without_reply());
    (harness, vat)
}

fn count_stored_bytes(harness: &Harness) -> u64 {
    harness.state.stored.values.values().map(|value| value.len() as u64).sum()
}

fn read_last_word(harness: &mut Harness, vat: VatId) -> u64 {
    harness.run_program(vat, Program::new().get_word(Load(LAST_WORD_ADDRESS)))[0].cast_unsigned()
}

#[test]
fn large_turn_is_saved_in_small_batches_and_revealed_with_the_last() {
    let (mut harness, vat) = queue_large_write();
    for _ in 0..100 {
        assert!(harness.run_iteration() < 2 << 20);
        assert!(harness.output.is_empty() || count_stored_bytes(&harness) > FILL_BYTES);
    }
    assert_eq!(get_reports(&harness.run_until_idle()), [11]);
    harness.fail_over();
    assert_eq!((harness.read_counter(vat), read_last_word(&mut harness, vat)), (11, FILLED_WORD));
}

#[test]
fn large_turn_takes_effect_once_and_leaks_nothing_after_an_interruption() {
    for (iteration_count, is_suspension) in
        [2, 5, 20, 42, 44, 45].into_iter().flat_map(|count| [(count, false), (count, true)])
    {
        let (mut harness, vat) = queue_large_write();
        (0..iteration_count).for_each(|_| _ = harness.run_iteration());
        harness.run_slice();
        if is_suspension {
            for is_suspended in [true, false] {
                harness.apply(|vats, context| vats.set_suspended(vat, is_suspended, context)).unwrap();
                (0..3).for_each(|_| _ = harness.run_iteration());
            }
        } else {
            harness.fail_over();
        }
        let output = harness.run_until_idle();
        assert_eq!(
            get_reports(&output),
            [11],
            "{iteration_count} iterations, is_suspension {is_suspension}: {output:?}"
        );
        harness.fail_over();
        assert_eq!((harness.read_counter(vat), read_last_word(&mut harness, vat)), (11, FILLED_WORD));
        assert!(count_stored_bytes(&harness) < FILL_BYTES * 11 / 10, "after {iteration_count} iterations");
    }
}

#[test]
fn deletion_during_a_large_checkpoint_leaves_nothing() {
    let (mut harness, vat) = queue_large_write();
    (0..20).for_each(|_| _ = harness.run_iteration());
    harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    assert_eq!(get_reports(&harness.run_until_idle()), []);
    assert!(count_stored_bytes(&harness) < 1_000);
    assert_eq!(harness.get_metric("resident_vat_bytes"), 0);
}

#[test]
fn import_can_write_a_large_heap() {
    let export = Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(8), Literal(1)]]);
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[(InputKind::Export, export)]);
    request_upgrade(&mut harness, vat, build_module(&[(InputKind::Import, create_large_write())])).unwrap();
    (0..100).for_each(|_| assert!(harness.run_iteration() < 2 << 20));
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::Ok)]);
    harness.fail_over();
    assert_eq!((harness.read_counter(vat), read_last_word(&mut harness, vat)), (1, FILLED_WORD));
}

#[test]
fn timer_runs_once_when_its_turn_moves_to_the_extended_lane() {
    let handler = Program::new().add_to_counter(Literal(1)).spin_loop(3_000_000).report_word(Load(HEAP_ADDRESS));
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[(InputKind::Timer, handler)]);
    harness.run_program(vat, Program::new().set_timer(Literal(1), START_TIME_US + SECOND_US));
    assert_eq!(harness.collect_reports_after(2 * SECOND_US), [1]);
    harness.fail_over();
    assert_eq!(harness.collect_reports_after(2 * SECOND_US), []);
}

#[test]
fn stored_default_of_the_first_release_is_raised_unless_the_operator_chose_it() {
    for (changed_quota, expected_status) in [("max_timers", Status::Ok), ("max_turn_fuel", Status::TurnFailed)] {
        let mut harness = Harness::new();
        // That release stored all quotas in the account's record too. The first is `max_turn_fuel`.
        let account = encode_value(&(Some([10_000_000_u64; 14]), Usage::default(), 0_u64));
        harness.state.stored.values.insert(StateKey::new(9, [ALICE.0, 0, 0]), account);
        let overrides = encode_value(&std::collections::BTreeMap::from([(changed_quota, 10_000_000_u64)]));
        harness.state.stored.values.insert(StateKey::new(51, [ALICE.0, 0, 0]), overrides);
        let vat = harness.spawn_contract(&[]);
        let output = harness.run_message(create_call(vat, &Program::new().spin_loop(3_000_000)));
        assert_eq!(get_replies(&output), [(1, expected_status)]);
    }
}

#[test]
fn module_that_cannot_export_its_state_starts_no_upgradable_vat() {
    let name = kenvat_protocol::abi::NO_UPGRADE_SECTION.as_bytes();
    let code = [&build_module(&[])[..], &[0, name.len() as u8 + 1, name.len() as u8], name].concat();
    let mut harness = Harness::new();
    let (_, reply) = harness.spawn_with(code.clone().into(), |request| request.is_upgradable = true);
    assert_error(&[reply], Status::InvalidArgument, "cannot be upgradable");
    let (_, reply) = harness.spawn_with(code.into(), |request| request.is_upgradable = false);
    assert_eq!(get_replies(&[reply]), [(1, Status::Ok)]);
}
