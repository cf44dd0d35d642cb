//! Writes that look as if an earlier check covered them. Generated contracts reach these cases only rarely.

use kenvat_protocol::abi::SCRATCH_BYTES;
use kenvat_sandbox::ExecutionMode;

use crate::fixture::{TestVat, assert_memory_eq, build_contract, create_executor};

const STORE: &str = "(i64.store (local.get $input) (i64.const -1))";
const ADVANCE: &str = "(local.set $input (i32.add (local.get $input) (i32.const 256)))";

/// Runs `body` with each address and then traps. A write that the barrier missed is not undone.
fn assert_writes_are_undone(body: &str, addresses: impl IntoIterator<Item = u32>) {
    println!("{body}");
    let mut executor = create_executor(ExecutionMode::Interpreted);
    let mut vat =
        TestVat::new(&executor, &build_contract("(memory 2)", &format!("(local $flag i32) {body} unreachable")));
    for address in addresses {
        assert!(vat.run_turn(&mut executor, address).0.result.is_err());
        assert_memory_eq(&vat.dump_memory(&mut executor), &vec![0; 2 << 16]);
    }
}

#[test]
fn check_that_control_flow_can_skip_or_invalidate_covers_no_later_write() {
    let repeat_once = "(br_if $loop (local.tee $flag (i32.eqz (local.get $flag))))";
    for body in [
        format!("{STORE} {ADVANCE} {STORE}"),
        format!("(i64.store (local.get $input) {ADVANCE} {STORE} (i64.const -1))"),
        format!("(i64.store (local.get $input) {ADVANCE} (i64.const -1)) {STORE}"),
        format!("{STORE} (loop $loop {STORE} {ADVANCE} {repeat_once})"),
        format!("{STORE} (loop $loop (block (loop {STORE})) {ADVANCE} {repeat_once})"),
        format!("{STORE} (loop $loop (block {STORE}) {ADVANCE} {repeat_once})"),
        format!("(if (i32.const 0) (then {STORE})) {STORE}"),
        format!("(if (i32.const 0) (then {STORE}) (else {STORE}))"),
        format!("(if (i32.const 1) (then) (else {STORE})) {STORE}"),
        format!("(block (br_if 0 (i32.const 1)) {STORE}) {STORE}"),
        format!("(block (block (br_table 1 0 (i32.const 0))) {STORE}) {STORE}"),
        format!("(block (loop (br 1)) {STORE}) {STORE}"),
        "(i64.store (block (result i32) (drop (br_if 0 (i32.const 90000) (i32.const 1))) (local.get $input))
            (i64.const -1))"
            .into(),
    ] {
        assert_writes_are_undone(&body, [70_000]);
    }
}

#[test]
fn merged_check_covers_both_stores_at_every_alignment() {
    for distance in 48..=72 {
        for second_store in [
            format!("(i64.store offset={distance} (local.get $input) (i64.const -1))"),
            format!("(i64.store (i32.add (local.get $input) (i32.const {distance})) (i64.const -1))"),
        ] {
            assert_writes_are_undone(&format!("{STORE} {second_store}"), 70_000..70_064);
            assert_writes_are_undone(&format!("{second_store} {STORE}"), 70_000..70_064);
        }
    }
}

#[test]
fn bulk_write_from_a_writable_block_is_covered_to_its_end() {
    for length in [64, 65, 66, 128, 129, 130, 512, 513, 2_000] {
        for operand in [format!("(i32.const {length})"), format!("(i32.or (local.get $flag) (i32.const {length}))")] {
            let addresses = [2_048, SCRATCH_BYTES, 70_000].into_iter().flat_map(|boundary| boundary - 600..boundary);
            assert_writes_are_undone(
                &format!("{STORE} (memory.fill (local.get $input) (i32.const 1) {operand})"),
                addresses,
            );
        }
    }
}
