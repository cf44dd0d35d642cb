//! The memory that a vat costs its leader. Add `--nocapture` for the figures.

use kenvat_kernel::vats::VatOptions;
use kenvat_protocol::VatId;
use kenvat_protocol::abi::InputKind;
use kenvat_protocol::state::MemoryState;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;
use crate::program::*;

const VAT_COUNT: usize = 2_000;

fn measure_freed_bytes(operation: impl FnOnce()) -> usize {
    allocation_counter::measure(operation).bytes_current.unsigned_abs() as usize
}

/// Returns a shard whose vats have each written `heap_bytes`, and hold a reference and a timer.
fn create_shard(memory_budget_bytes: usize, heap_bytes: usize) -> Harness {
    let mut harness = Harness::with_options(VatOptions { memory_budget_bytes, ..VatOptions::default() }, &[]);
    let code = build_module(&[]);
    let start = Program::new().fill_memory(HEAP_ADDRESS, 1, heap_bytes as u64).set_timer(Literal(1), 2 * START_TIME_US);
    for _ in 0..VAT_COUNT {
        harness.spawn_with(code.clone(), |request| {
            request.payload = start.encode();
            request.references.push(create_remote_object(1));
        });
    }
    (0..2).for_each(|_| _ = harness.collect_reports_after(SECOND_US));
    harness.state.stored = MemoryState::default();
    harness
}

#[test]
fn evicted_vat_costs_at_most_1_kib_and_resident_vat_64_kib_beyond_its_heap() {
    const HEAP_BYTES: usize = 16_000;
    for (budget_bytes, resident_count, limit_bytes) in [(0, 0, 1 << 10), (1 << 30, VAT_COUNT, HEAP_BYTES + (64 << 10))]
    {
        let harness = create_shard(budget_bytes, HEAP_BYTES);
        assert_eq!(harness.get_metric("resident_vats"), resident_count as u64);
        let vat_bytes = measure_freed_bytes(|| drop(harness.vats)) / VAT_COUNT;
        println!("{resident_count} resident vats: {vat_bytes} bytes per vat with a heap of {HEAP_BYTES}");
        assert!(vat_bytes <= limit_bytes, "{vat_bytes} bytes per vat exceed {limit_bytes}");
    }
}

/// Counts what unmapping returns to the system, with the page tables, and what the allocator gets back.
#[test]
#[ignore = "a measurement, which needs the process to itself"]
fn measure_mapped_vat() {
    const HEAP_BYTES: usize = 64 << 10;
    let read_process_bytes = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let lines = status.lines().filter(|line| line.starts_with("VmRSS") || line.starts_with("VmPTE"));
        lines.map(|line| line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10).sum::<usize>()
    };
    let harness = create_shard(1 << 30, HEAP_BYTES);
    let process_bytes = read_process_bytes();
    let freed_bytes = measure_freed_bytes(|| drop(harness.vats));
    let [mapped_bytes, allocated_bytes] =
        [process_bytes - read_process_bytes(), freed_bytes].map(|bytes| bytes / VAT_COUNT);
    println!("a vat with two 64 KiB heap pages has {mapped_bytes} mapped and {allocated_bytes} allocated bytes");
}

#[test]
fn modules_of_resident_vats_count_once_towards_the_memory_budget() {
    let count_resident_vats = |module_count: u64| {
        let options = VatOptions { memory_budget_bytes: 128 << 10, ..VatOptions::default() };
        let mut harness = Harness::with_options(options, &[]);
        for index in 0..100 {
            harness.spawn_contract(&[(InputKind::Timer, Program::new().get_word(Literal(index % module_count)))]);
        }
        harness.get_metric("resident_vats")
    };
    assert_eq!(count_resident_vats(2), 100);
    assert!(count_resident_vats(100) < 64);
}

const BUDGET_BYTES: u64 = 32 << 20;
/// The budget with its margin, and three vats of 8 MiB.
const MAX_RESIDENT_BYTES: u64 = BUDGET_BYTES + BUDGET_BYTES / 8 + (25 << 20);

#[test]
fn account_whose_vats_cannot_be_evicted_waits_while_others_run() {
    let mut harness =
        Harness::with_options(VatOptions { memory_budget_bytes: BUDGET_BYTES as usize, ..VatOptions::default() }, &[]);
    let (vats, other_vat) = ([(); 100].map(|()| harness.spawn_contract(&[])), harness.spawn_for_account(BOB));
    let program = Program::new().grow_memory(16).report_word(Literal(1));
    vats.repeat(8).into_iter().for_each(|vat| harness.deliver(create_call(vat, &program).without_reply()));
    // Nothing commits, so no vat that has run can be evicted.
    for _ in 0..100 {
        harness.run_slice();
        harness.take_batch();
        assert!(harness.get_metric("resident_vat_bytes") < MAX_RESIDENT_BYTES);
    }
    let turn_count = harness.get_metric("turns_total");
    harness.deliver(create_report_message(other_vat, 1));
    harness.run_slice();
    assert_eq!(harness.get_metric("turns_total"), turn_count + 1);
    while harness.output.len() <= 8 * vats.len() {
        harness.advance_time(SECOND_US);
        harness.run_iteration();
        assert!(harness.get_metric("resident_vat_bytes") < MAX_RESIDENT_BYTES);
    }
}

#[test]
fn large_heaps_are_not_all_loaded_at_once() {
    let mut harness =
        Harness::with_options(VatOptions { memory_budget_bytes: BUDGET_BYTES as usize, ..VatOptions::default() }, &[]);
    let vats = [(); 40].map(|()| harness.spawn_contract(&[]));
    for vat in vats {
        harness.run_program(vat, Program::new().grow_memory(120).fill_memory(3 << 16, 1, 1 << 20));
    }
    harness.fail_over();
    vats.into_iter().for_each(|vat| harness.deliver(create_report_message(vat, 1)));
    while harness.output.len() < vats.len() {
        harness.advance_time(1_000);
        harness.run_iteration();
        assert!(harness.get_metric("resident_vat_bytes") < MAX_RESIDENT_BYTES);
    }
}

#[test]
fn large_heaps_keep_their_content_through_yielding_slow_jobs_and_failovers() {
    for seed in 0..10 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let options = VatOptions { memory_budget_bytes: 1 << 20, slice_fuel: 500_000, ..VatOptions::default() };
        let mut harness = Harness::with_options(options, &[]);
        let (vats, mut expected_counts) = ([(); 6].map(|()| harness.spawn_contract(&[])), [0; 6]);
        for vat in vats {
            harness.run_program(vat, Program::new().grow_memory(48).fill_memory(3 << 16, 1, 5 << 16));
        }
        for _ in 0..400 {
            harness.are_jobs_paused = rng.random_ratio(2, 3);
            harness.advance_time(rng.random_range(0..20_000));
            harness.run_slice();
            harness.take_batch();
            match rng.random_range(0..40) {
                0 => harness.fail_over(),
                1..8 => {
                    let (index, iteration_count) =
                        (rng.random_range(0..vats.len()), [1, 100_000][rng.random_range(0..2)]);
                    let program =
                        Program::new().add_to_counter(Literal(1)).set_timer(Literal(1), 1).spin_loop(iteration_count);
                    harness.deliver(create_call(vats[index], &program).without_reply());
                    expected_counts[index] += 1;
                    harness.take_batch();
                    while harness.commit_batch() {}
                }
                8..24 => _ = harness.commit_batch(),
                _ => {}
            }
        }
        harness.resume_jobs();
        assert_eq!(vats.map(|vat| harness.read_counter(vat)), expected_counts, "seed {seed}");
        let program = (3..8).fold(Program::new(), |program, page_index| program.get_word(Load(page_index << 16)));
        for vat in vats {
            assert_eq!(harness.run_program(vat, program.clone()), [i64::from_le_bytes([1; 8]); 5], "seed {seed}");
        }
    }
}

const LARGE_HEAP_MIB: u64 = 40;
const STEP_US: u64 = 10_000;

/// Returns a shard with evicted vats that each exceed the budget, and a small vat of another account.
fn create_oversized_vats<const COUNT: usize>() -> (Harness, [VatId; COUNT], VatId) {
    let mut harness =
        Harness::with_options(VatOptions { memory_budget_bytes: BUDGET_BYTES as usize, ..VatOptions::default() }, &[]);
    let vats = [(); COUNT].map(|()| harness.spawn_contract(&[]));
    for vat in vats {
        for index in 0..LARGE_HEAP_MIB {
            let program = Program::new().grow_memory(17).fill_memory((1 << 16) + (index << 20), 1, 1 << 20);
            harness.deliver(create_call(vat, &program));
        }
        assert_eq!(harness.run_until_idle().iter().map(get_results).count() as u64, LARGE_HEAP_MIB);
    }
    let neighbor = harness.spawn_for_account(BOB);
    harness.fail_over();
    (harness, vats, neighbor)
}

/// Advances the time by [`STEP_US`], requires an answer from `neighbor`, and returns the number of other vats' reports.
fn run_step_beside(harness: &mut Harness, neighbor: VatId) -> usize {
    harness.advance_time(STEP_US);
    let reports = get_reports(&harness.run_message(create_report_message(neighbor, 0)));
    assert!(reports.contains(&0), "the neighbor waits");
    reports.len() - 1
}

/// Returns the virtual time in which `vat` handles `call_count` pipelined calls.
fn measure_calls_us(harness: &mut Harness, vat: VatId, neighbor: VatId, call_count: usize) -> u64 {
    (0..call_count).for_each(|_| harness.deliver(create_report_message(vat, 1)));
    let (start, mut report_count) = (harness.clock.now, 0);
    while report_count < call_count {
        report_count += run_step_beside(harness, neighbor);
    }
    harness.clock.now.0 - start.0
}

#[test]
fn vat_beyond_the_budget_is_loaded_once_while_it_is_in_use() {
    let (mut harness, [vat], neighbor) = create_oversized_vats();
    for call_count in [100, 1, 1, 1, 100] {
        let duration_us = measure_calls_us(&mut harness, vat, neighbor, call_count);
        assert!(duration_us < SECOND_US, "{call_count} calls took {duration_us} us");
        (0..10).for_each(|_| _ = run_step_beside(&mut harness, neighbor));
    }
    // The load itself can evict the neighbor once.
    assert!(harness.get_metric("vat_loads_total") <= 3, "{} loads", harness.get_metric("vat_loads_total"));
    (0..100).for_each(|_| _ = run_step_beside(&mut harness, neighbor));
    assert!(harness.get_metric("resident_vat_bytes") < BUDGET_BYTES);
}

#[test]
fn account_that_cycles_through_large_heaps_pays_for_each_load() {
    let (mut harness, vats, neighbor) = create_oversized_vats::<4>();
    harness.add_busy_neighbor();
    let mut duration_us = 0;
    for vat in vats.repeat(3) {
        duration_us += measure_calls_us(&mut harness, vat, neighbor, 1);
        (0..3).for_each(|_| _ = run_step_beside(&mut harness, neighbor));
        assert!(harness.get_metric("resident_vat_bytes") < BUDGET_BYTES * 9 / 8 + ((LARGE_HEAP_MIB + 3) << 20));
    }
    assert!(duration_us > 3 * SECOND_US, "12 loads took {duration_us} us");
}

/// The budget is not exceeded until the last vat grows, so no earlier pass has told the idle vats from the others.
#[test]
fn first_shortage_of_memory_evicts_the_vats_that_have_been_idle_longest() {
    let options = VatOptions { memory_budget_bytes: 4 << 20, ..VatOptions::default() };
    let mut harness = Harness::with_options(options, &[]);
    let code = build_module(&[]);
    let start = Program::new().fill_memory(HEAP_ADDRESS, 1, 8_000).encode();
    let vats =
        Vec::from_iter((0..300).map(|_| harness.spawn_with(code.clone(), |request| request.payload = start.clone()).0));
    let call_active_vats = |harness: &mut Harness| {
        harness.advance_time(SECOND_US);
        vats.iter().step_by(10).for_each(|&vat| _ = harness.run_program(vat, Program::new()));
    };
    call_active_vats(&mut harness);
    assert_eq!(harness.get_metric("vat_evictions_total"), 0);
    harness.advance_time(SECOND_US);
    harness.run_program(vats[0], Program::new().grow_memory(40));
    (0..3).for_each(|_| _ = harness.collect_reports_after(SECOND_US));
    let load_count = harness.get_metric("vat_loads_total");
    assert!(harness.get_metric("vat_evictions_total") > 100);
    call_active_vats(&mut harness);
    assert_eq!(harness.get_metric("vat_loads_total") - load_count, 0, "active vats were evicted before idle ones");
}
