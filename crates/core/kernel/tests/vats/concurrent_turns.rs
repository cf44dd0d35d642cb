//! Long turns and upgrades that are in progress at the same time stay within the quotas and the memory budget.

use kenvat_kernel::vats::VatOptions;
use kenvat_protocol::abi::{InputKind, SEND_FORWARDED, SEND_URGENT, Syscall};
use kenvat_protocol::{AccountId, Status};
use kenvat_shard_state::Quotas;

use crate::harness::*;
use crate::program::*;
use crate::upgrade::request_upgrade;

const MIB: u64 = 1 << 20;

fn create_growth(size_mib: u64) -> Program {
    Program::new().grow_memory(16 * size_mib + 16).fill_memory(MIB, 1, size_mib * MIB)
}

/// Runs until nothing is left that the accounts' rates have delayed.
fn collect_statuses(harness: &mut Harness, expected_count: usize) -> Vec<Status> {
    let mut output = harness.resume_jobs();
    for _ in 0..10_000 {
        if output.len() >= expected_count {
            break;
        }
        harness.advance_time(SECOND_US);
        output.extend(harness.run_until_idle());
    }
    assert_eq!(output.len(), expected_count);
    get_replies(&output).into_iter().map(|(_, status)| status).collect()
}

fn count_successes(statuses: &[Status]) -> usize {
    statuses.iter().filter(|&&status| status == Status::Ok).count()
}

#[test]
fn concurrent_long_turns_share_the_unused_heap_quota() {
    // The larger turns need a checkpoint in steps.
    for size_mib in [6, 20] {
        let mut harness = Harness::new();
        let vats = [(); 8].map(|()| harness.spawn_contract(&[]));
        let max_shard_heap_bytes = (size_mib + 6) * MIB;
        harness.set_quotas(ALICE, Quotas { max_shard_heap_bytes, ..Quotas::default() });
        harness.are_jobs_paused = true;
        let program =
            Program::new().spin_loop(100_000).grow_memory(16 * size_mib + 16).fill_memory(MIB, 1, size_mib * MIB);
        vats.into_iter().for_each(|vat| harness.deliver(create_call(vat, &program)));
        harness.run_until_idle();
        assert_eq!(count_successes(&collect_statuses(&mut harness, vats.len())), 1, "{size_mib} MiB");
        assert!(harness.apply(|vats, context| vats.get_usage(ALICE, context)).heap_bytes <= max_shard_heap_bytes);
    }
}

#[test]
fn concurrent_upgrades_share_the_unused_heap_quota() {
    let export = Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(8), Literal(1)]]);
    let mut harness = Harness::new();
    let vats = [(); 4].map(|()| harness.spawn_contract(&[(InputKind::Export, export.clone())]));
    harness.set_quotas(ALICE, Quotas { max_shard_heap_bytes: 26 * MIB, ..Quotas::default() });
    harness.are_jobs_paused = true;
    for vat in vats {
        request_upgrade(&mut harness, vat, build_module(&[(InputKind::Import, create_growth(20))])).unwrap();
    }
    harness.run_until_idle();
    assert_eq!(count_successes(&collect_statuses(&mut harness, vats.len())), 1);
}

#[test]
fn concurrent_long_turns_share_the_quota_of_pending_calls() {
    let count_calls = |is_concurrent| {
        let mut harness = Harness::new();
        let vats = [(); 8].map(|()| harness.spawn_contract(&[]));
        harness.set_quotas(ALICE, Quotas { max_pending_calls: 200, ..Quotas::default() });
        let call = Send { call_id: 1, ..Send::to(create_own_handle(Literal(0))) };
        let program = Program::new().spin_loop(100_000).send_call(call).repeat(200);
        harness.are_jobs_paused = is_concurrent;
        let outputs = vats.map(|vat| harness.run_message(create_call(vat, &program).without_reply()));
        outputs.concat().len() + harness.resume_jobs().len()
    };
    assert_eq!(count_calls(true), count_calls(false));
}

#[test]
fn long_turn_within_a_reserve_of_pending_calls_finishes_while_other_vats_call() {
    for flags in [SEND_FORWARDED, SEND_URGENT] {
        let mut harness = Harness::new();
        let [vat, other_vat] = [(); 2].map(|()| harness.spawn_contract(&[]));
        harness.set_quotas(ALICE, Quotas { max_pending_calls: 2000, ..Quotas::default() });
        let create_send =
            |object_id, flags| Send { call_id: 1, flags, ..Send::to(create_own_handle(Literal(object_id))) };
        for _ in 0..2 {
            harness.run_program(vat, Program::new().send_call(create_send(0, 0)).repeat(1000));
            harness.advance_time(SECOND_US);
        }
        harness.are_jobs_paused = true;
        let program = Program::new().spin_loop(100_000).send_call(create_send(7, flags));
        harness.deliver(create_call(vat, &program).without_reply());
        let mut output = Vec::new();
        // The other vat stays within its quota for this many rounds.
        for _ in 0..10 {
            output.extend(harness.run_until_idle());
            harness.advance_time(SECOND_US);
            output.extend(harness.run_until_idle());
            harness.advance_time(SECOND_US);
            let program = Program::new().send_call(create_send(0, 0)).repeat(70);
            output.extend(harness.run_message(create_call(other_vat, &program).without_reply()));
            while harness.runtime.run_next_job() {}
            harness.advance_time(SECOND_US);
            harness.run_slice();
        }
        assert_eq!(get_reports(&output).into_iter().filter(|&id| id == 7).count(), 1, "flags {flags}");
    }
}

#[test]
fn large_turns_that_await_their_checkpoints_hold_bounded_memory() {
    const TURN_MIB: u64 = 20;
    for account_count in [1, 12] {
        let options = VatOptions { memory_budget_bytes: 64 << 20, ..VatOptions::default() };
        let mut harness = Harness::with_options(options, &[]);
        let vats = Vec::from_iter(
            (0..12).map(|index| harness.spawn_for_account(AccountId(ALICE.0 + 16 * (index % account_count)))),
        );
        vats.iter().for_each(|&vat| harness.deliver(create_call(vat, &create_growth(TURN_MIB))));
        // Nothing commits, so no checkpoint ends.
        let allocations = allocation_counter::measure(|| {
            for _ in 0..100 {
                harness.advance_time(SECOND_US);
                harness.run_slice();
            }
        });
        assert!(allocations.bytes_current < 4 * (TURN_MIB * MIB) as i64, "{} bytes", allocations.bytes_current);
        assert_eq!(count_successes(&collect_statuses(&mut harness, vats.len())), vats.len());
    }
}

#[test]
fn new_modules_of_upgrades_count_towards_the_memory_budget() {
    let endless_export =
        Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(8), Literal(0)]]);
    let mut harness = Harness::with_options(VatOptions { memory_budget_bytes: 4 << 20, ..VatOptions::default() }, &[]);
    let vats = [(); 40].map(|()| harness.spawn_contract(&[(InputKind::Export, endless_export.clone())]));
    for (index, vat) in (0..).zip(vats) {
        let mut code = build_module(&[]).to_vec();
        code.push(0);
        kenvat_protocol::codec::write_bytes(&mut code, &[&[1, b'x'][..], &vec![index; 512 << 10]].concat());
        request_upgrade(&mut harness, vat, code.into()).unwrap();
    }
    (0..200).for_each(|_| _ = harness.run_iteration());
    let statuses = Vec::from_iter(get_replies(&harness.output).into_iter().map(|(_, status)| status));
    assert!(statuses.len() >= 20 && statuses.iter().all(|&status| status == Status::Overloaded), "{statuses:?}");
}

/// The times are virtual, so they show only the pacing.
#[test]
fn upgrade_beside_another_account_is_paced_at_a_higher_rate() {
    let export = Program::new().call_kernel(Syscall::WriteState, &[&[Literal(HEAP_ADDRESS), Literal(8), Literal(1)]]);
    let [call_step_count, upgrade_step_count] = [false, true].map(|is_upgrade| {
        let mut harness = Harness::new();
        let (vat, neighbor) =
            (harness.spawn_contract(&[(InputKind::Export, export.clone())]), harness.spawn_for_account(BOB));
        harness.add_busy_neighbor();
        if is_upgrade {
            request_upgrade(&mut harness, vat, build_module(&[(InputKind::Import, create_growth(40))])).unwrap();
        } else {
            harness.deliver(create_call(vat, &create_growth(40)));
        }
        (1..10_000).find(|_| {
            harness.advance_time(10_000);
            !harness.run_message(create_call(neighbor, &Program::new()).without_reply()).is_empty()
        })
    });
    assert!(4 * upgrade_step_count.unwrap() < call_step_count.unwrap(), "{upgrade_step_count:?}, {call_step_count:?}");
}
