//! The size and content of heaps and checkpoints.

use kenvat_sandbox::{ExecutionMode, Executor, Heap, TurnLimits, limits};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::{LIMITS, MODES, TestVat, assert_memory_eq, build_contract, create_executor};

const INCREMENT_AT_INPUT: &str = "(i32.store (local.get $input) (i32.add (i32.load (local.get $input)) (i32.const 1)))";

#[test]
fn checkpoint_holds_each_changed_word_once() {
    for memory in ["(memory 2)", "(memory 200)"] {
        let body = format!("{INCREMENT_AT_INPUT} (memory.fill (i32.const 90000) (i32.const 0) (i32.const 5000))");
        let mut executor = create_executor(ExecutionMode::Interpreted);
        let mut vat = TestVat::new(&executor, &build_contract(memory, &body));
        for _ in 0..10_000 {
            assert_eq!(vat.run_turn(&mut executor, 70_000).0.written_bytes, 4);
        }
        assert_eq!(vat.save_checkpoint(&mut executor), 8, "one record header and one word");
        assert_eq!(vat.run_turn(&mut executor, 1_000).0.written_bytes, 0, "scratch memory is not checkpointed");
        assert_eq!(vat.save_checkpoint(&mut executor), 0);
        vat.rebuild_heap(&mut executor);
        assert_eq!(vat.dump_memory(&mut executor)[70_000..70_004], 10_000u32.to_le_bytes());
    }
}

#[test]
fn small_vats_need_no_mapping_and_little_memory() {
    let mut executor = create_executor(ExecutionMode::Compiled);
    let code = build_contract("(memory 2)", INCREMENT_AT_INPUT);
    // More vats than Linux allows mappings.
    let mut vats: Vec<_> = (0..70_000).map(|_| TestVat::new(&executor, &code)).collect();
    for vat in &mut vats {
        assert_eq!(vat.run_turn(&mut executor, 70_000).0.result, Ok(()));
        assert!(vat.heap.resident_bytes() < 1_024);
    }
}

/// The vats share workspaces across modules, executors and memory sizes, and each often runs twice in a row.
#[test]
fn vat_sees_its_own_memory_whichever_vat_ran_before_it() {
    // The input is an offset of 16 bits, a length of 8 bits in units of 3 bytes, a value of 5 bits and three flags.
    let body = "(if (i32.and (local.get $input) (i32.const 0x20000000)) (then (drop (memory.grow (i32.const 1)))))
        (memory.fill (i32.add (i32.const 65536) (i32.and (local.get $input) (i32.const 0xffff)))
            (i32.and (i32.shr_u (local.get $input) (i32.const 24)) (i32.const 31))
            (if (result i32) (i32.and (local.get $input) (i32.const 0x40000000)) (then (i32.const 140000))
                (else (i32.mul (i32.and (i32.shr_u (local.get $input) (i32.const 16)) (i32.const 255)) (i32.const 3)))))
        (if (i32.lt_s (local.get $input) (i32.const 0)) (then unreachable))";
    let images = [(66_000, "first ".repeat(200)), (66_500, "second ".repeat(300))];
    for (seed, mode) in (0..).zip(MODES) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let engine = create_executor(mode).engine().clone();
        let mut executors = [(); 2].map(|()| Executor::new(engine.clone()));
        let create_vat = |executor: &Executor, index: usize| {
            let (address, text) = &images[index % 2];
            let definitions = format!(r#"(memory 4) (data (i32.const {address}) "{text}")"#);
            let mut expected = vec![0; 4 << 16];
            expected[*address..][..text.len()].copy_from_slice(text.as_bytes());
            (TestVat::new(executor, &build_contract(&definitions, body)), expected)
        };
        let (mut vats, mut index) = (Vec::from_iter((0..6).map(|index| create_vat(&executors[0], index))), 0);
        for _ in 0..1_500 {
            index = if rng.random() { index } else { rng.random_range(0..vats.len()) };
            let executor = &mut executors[usize::from(rng.random_bool(0.2))];
            if rng.random_bool(0.05) {
                vats[index] = create_vat(executor, index);
            }
            let (vat, expected) = &mut vats[index];
            let (offset, length, value) = (rng.random_range(0..12_000), rng.random::<u8>(), rng.random_range(0..32));
            let [grows, is_large, fails] = [0.02, 0.01, 0.1].map(|probability| rng.random_bool(probability));
            let flags = u32::from(grows) << 29 | u32::from(is_large) << 30 | u32::from(fails) << 31;
            let input = offset | u32::from(length) << 16 | u32::from(value) << 24 | flags;
            assert_eq!(vat.run_turn(executor, input).0.result.is_err(), fails);
            if !fails {
                expected.resize(expected.len() + (usize::from(grows) << 16), 0);
                let length = if is_large { 140_000 } else { 3 * usize::from(length) };
                expected[65_536 + offset as usize..][..length].fill(value);
            }
            if rng.random_bool(0.1) {
                vat.rebuild_heap(executor);
            }
            assert_memory_eq(&vat.dump_memory(executor), expected);
        }
    }
}

#[test]
fn patch_reaches_a_heap_that_is_still_in_its_workspace() {
    let mut executor = create_executor(ExecutionMode::Interpreted);
    let mut vat = TestVat::new(&executor, &build_contract("(memory 2)", INCREMENT_AT_INPUT));
    vat.run_turn(&mut executor, 65_536);
    vat.heap.apply_page_patch(1, &[0, 0, 1, 0, 1, 2, 3, 4]).unwrap();
    assert_eq!(vat.dump_memory(&mut executor)[65_536..][..4], [1, 2, 3, 4]);
}

#[test]
fn write_across_the_old_end_of_memory_is_saved_after_growth() {
    let body = "(i32.store (local.get $input) (i32.const 1))
                (drop (memory.grow (i32.const 1)))
                (i64.store offset=16 (local.get $input) (i64.const -1))";
    for (mode, page_count) in MODES.into_iter().flat_map(|mode| [1, 2, 63].map(|page_count| (mode, page_count))) {
        let mut executor = create_executor(mode);
        let mut vat = TestVat::new(&executor, &build_contract(&format!("(memory {page_count})"), body));
        assert_eq!(vat.run_turn(&mut executor, (page_count << 16) - 8).0.result, Ok(()));
        let live_memory = vat.dump_memory(&mut executor);
        assert_eq!(live_memory[(page_count as usize) << 16..][8..16], [0xff; 8]);
        vat.rebuild_heap(&mut executor);
        assert_memory_eq(&vat.dump_memory(&mut executor), &live_memory);
    }
}

#[test]
fn heap_grows_to_the_end_of_the_address_space() {
    let body = format!(
        "(drop (memory.grow (i32.sub (i32.const {}) (memory.size))))
         {INCREMENT_AT_INPUT} (drop (call $syscall (i32.const 4) (local.get $input)))",
        limits::MAX_PAGE_COUNT
    );
    let mut executor = create_executor(ExecutionMode::Compiled);
    let mut vat = TestVat::new(&executor, &build_contract("(memory 2)", &body));
    vat.limits = TurnLimits { max_fuel: u64::MAX, max_heap_bytes: u64::MAX, ..LIMITS };
    let last_word = (limits::MAX_HEAP_BYTES - 4) as u32;
    assert_eq!(vat.run_turn(&mut executor, last_word).1, [1u32.to_le_bytes()]);
    vat.rebuild_heap(&mut executor);
    assert_eq!(vat.run_turn(&mut executor, last_word).1, [2u32.to_le_bytes()]);
    assert_eq!(vat.heap.size_bytes(), limits::MAX_HEAP_BYTES);
}

#[test]
fn start_function_runs_in_the_first_successful_turn_only() {
    let definitions = "(memory 2) (start $start)
        (func $start (i32.store (i32.const 70000) (i32.add (i32.load (i32.const 70000)) (i32.const 1))))";
    let body = "(if (local.get $input) (then unreachable)) (drop (call $syscall (i32.const 4) (i32.const 70000)))";
    for mode in MODES {
        let mut executor = create_executor(mode);
        let mut vat = TestVat::new(&executor, &build_contract(definitions, body));
        assert!(vat.run_turn(&mut executor, 1).0.result.is_err());
        for _ in 0..2 {
            assert_eq!(vat.run_turn(&mut executor, 0).1, [1u32.to_le_bytes()]);
            vat.rebuild_heap(&mut executor);
        }
    }
}

#[test]
fn restore_refuses_corrupt_headers_and_patches() {
    let executor = create_executor(ExecutionMode::Interpreted);
    let module =
        executor.engine().load_module(&build_contract("(memory 2) (global (mut i32) (i32.const 0))", "")).unwrap();
    for header in [&[2][..], &[1, 0], &[2, 0, 0], &[0xff, 0xff, 0x7f, 0]] {
        assert!(Heap::new(&module).apply_header(header).is_err(), "header {header:?}");
    }
    let mut heap = Heap::new(&module);
    heap.apply_header(&[3, 0]).unwrap();
    let valid_patch = [0, 0, 1, 0, 1, 2, 3, 4];
    assert_eq!(heap.apply_page_patch(2, &valid_patch), Ok(()));
    for (page_index, patch) in [(0, &valid_patch[..]), (3, &valid_patch), (1, &valid_patch[..7]), (1, &[0, 4, 0, 0])] {
        assert!(heap.apply_page_patch(page_index, patch).is_err(), "page {page_index}, patch {patch:?}");
    }
}
