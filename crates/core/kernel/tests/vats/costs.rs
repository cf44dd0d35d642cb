//! Every syscall, with its largest arguments, allocates and writes no more than a multiple of its fuel. For the times, run
//! `cargo test --release -p kenvat-kernel --test vats measure_syscall -- --ignored --nocapture`.

use std::time::{Duration, Instant};

use kenvat_kernel::vats::VatOptions;
use kenvat_protocol::abi::{Handle, InputKind, MAX_PAYLOAD_BYTES, Syscall};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference};
use kenvat_shard_state::Quotas;

use crate::harness::*;
use crate::program::*;
use crate::upgrade::request_upgrade_with_policy;

const MAX_ALLOCATED_BYTES_PER_FUEL: f64 = 4.0;
const MAX_WRITTEN_BYTES_PER_FUEL: f64 = 1.0;
/// What the scheduler charges for a turn besides its fuel.
const TURN_FUEL: u64 = 10_000;
const REFERENCE_COUNT: u64 = 1024;
/// Follows the interpreter's own pages, and holds a payload of the largest size.
const BUFFER_ADDRESS: u64 = 4 << 16;
const BUFFER: [Word; 2] = [Literal(BUFFER_ADDRESS), Literal(MAX_PAYLOAD_BYTES as u64)];
/// The handles of the input, all of which have the largest restriction.
const HANDLES: [Word; 2] = [Literal(CONTENT_ADDRESS), Literal(REFERENCE_COUNT)];

struct Cost {
    fuel: u64,
    allocated_bytes: u64,
    written_bytes: u64,
    duration: Duration,
}

fn list_longest_methods() -> Vec<String> {
    (0..32).map(|index| format!("{index:064}")).collect()
}

/// Returns the costliest uses of `syscall`. A new syscall does not compile until it has one.
fn create_programs(syscall: Syscall) -> Vec<Program> {
    let call = |arguments: &[&[Word]]| Program::new().call_kernel(syscall, arguments);
    let (restricted, reply) = (load_handle(CONTENT_ADDRESS), load_handle(REPLY_ADDRESS));
    let create_send = || Send { method: create_slice("x".repeat(64)), call_id: 4, ..Send::to(restricted.clone()) };
    // Each invalid byte becomes a replacement character of three.
    let text = create_slice([0xff; 1024]);
    match syscall {
        Syscall::ReadInput => vec![call(&[&[Literal(BUFFER_ADDRESS)]]).repeat(1000)],
        Syscall::Send => vec![
            Program::new().send_call(create_send()).repeat(1000),
            Program::new().send_call(Send { payload: BUFFER, ..create_send() }).repeat(15),
            Program::new().send_call(Send { handles: HANDLES, ..create_send() }).repeat(4),
        ],
        Syscall::Reply => vec![call(&[&reply, &[Literal(0)], &BUFFER, &HANDLES])],
        Syscall::Drop => vec![call(&[&reply]), call(&[&restricted]).repeat(10_000)],
        Syscall::SetTimer | Syscall::CancelTimer => vec![call(&[&[REPETITION, Literal(u64::MAX)]]).repeat(10_000)],
        Syscall::Log => vec![call(&[&[Literal(1)], &text]).repeat(1000)],
        Syscall::Abort => vec![call(&[&text])],
        Syscall::Reject => vec![call(&[&[Literal(9)], &text])],
        Syscall::ReportError => vec![call(&[&[Literal(9)], &text]).repeat(1000)],
        Syscall::GetVatId => vec![call(&[&restricted]).repeat(10_000)],
        Syscall::GetObjectId => vec![call(&[&restricted, &[Literal(HEAP_ADDRESS)]]).repeat(10_000)],
        Syscall::Attenuate => ["", &list_longest_methods().join(",")]
            .map(|methods| Program::new().attenuate_handle(restricted.clone(), methods, 1).repeat(500))
            .into(),
        Syscall::ResolveOwn => {
            let method = create_slice(list_longest_methods().pop().unwrap());
            vec![call(&[&restricted, &method, &[Literal(HEAP_ADDRESS)]]).repeat(10_000)]
        }
        Syscall::GetRandom => vec![call(&[&BUFFER]).repeat(4)],
        Syscall::WriteState => vec![call(&[&BUFFER, &[Literal(1)]])],
        Syscall::Continue => vec![call(&[&[Literal(1)]]).repeat(10_000)],
        Syscall::ReportTasks => vec![call(&[&[Literal(1)]])],
        Syscall::GetQuota => vec![call(&[&[Literal(ALICE.0), Literal(1)]]).repeat(10_000)],
        Syscall::SetAccount => vec![call(&[&[Literal(ALICE.0)]]).repeat(10_000)],
        Syscall::ReserveRecords => vec![call(&[&[Literal(ALICE.0), Literal(1)]]).repeat(10_000)],
        Syscall::WriteRecord => vec![call(&[&[REPETITION], &create_slice([1; 512])]).repeat(1000)],
        Syscall::ReadRecords => {
            vec![call(&[&[REPETITION, Literal(32), Literal(HEAP_ADDRESS), Literal(BUFFER_ADDRESS)]]).repeat(1000)]
        }
        // It is refused, because only a script engine can use it.
        Syscall::ReadSection => vec![call(&[&create_slice("kenvat.script"), &BUFFER]).repeat(10_000)],
        Syscall::GetOverloadCause | Syscall::GetSteadyTime | Syscall::RepeatCleanup => vec![call(&[]).repeat(10_000)],
    }
}

fn measure_program(syscall: Syscall, program: &Program) -> Cost {
    let is_export = matches!(syscall, Syscall::WriteState | Syscall::ReportTasks);
    let mut harness = Harness::with_options(VatOptions { max_inline_fuel: u64::MAX, ..VatOptions::default() }, &[]);
    harness.set_quotas(ALICE, Quotas { max_turn_fuel: u64::MAX, ..Quotas::default() });
    let vat = match syscall {
        Syscall::GetQuota | Syscall::SetAccount | Syscall::GetObjectId => harness.spawn_ledger(),
        Syscall::ReserveRecords | Syscall::WriteRecord | Syscall::ReadRecords => harness.spawn_ledger(),
        _ => harness.spawn_contract(&Vec::from_iter(is_export.then(|| (InputKind::Export, program.clone())))),
    };
    harness.run_program(vat, Program::new().grow_memory(20).fill_memory(BUFFER_ADDRESS, 1, MAX_PAYLOAD_BYTES as u64));
    let (mut input_fuel, turn_count) = (0, harness.get_metric("turns_total"));
    if is_export {
        request_upgrade_with_policy(&mut harness, vat, build_module(&[]), Default::default()).unwrap();
    } else {
        let reference = ObjectReference::new(vat, 1).attenuate(Some(list_longest_methods()), None).unwrap();
        let has_many_handles = matches!(syscall, Syscall::Send | Syscall::Reply | Syscall::ReadInput);
        let reference_count = if has_many_handles { REFERENCE_COUNT as usize } else { 1 };
        let references = vec![Reference::Object(reference); reference_count].into();
        let mut message = Message { references, ..create_call(vat, program) };
        if let (Syscall::ReportError, MessageKind::Call { reply, .. }) = (syscall, &mut message.kind) {
            *reply = None;
        }
        harness.deliver(message);
        // The scheduler charges 96 for each reference, and for each method that it lists.
        input_fuel = reference_count as u64 * 34 * 96 + size_of::<Handle>() as u64;
    }
    let (initial_fuel, start, mut written_bytes) = (harness.get_metric("fuel_total"), Instant::now(), 0);
    let allocations = allocation_counter::measure(|| {
        // A long turn takes several slices.
        for _ in 0..10 {
            if harness.get_metric("fuel_total") == initial_fuel {
                harness.run_slice();
            }
        }
        written_bytes = harness.take_batch();
    });
    let duration = start.elapsed();
    let turn_fuel = harness.get_metric("fuel_total") - initial_fuel;
    let fuel = turn_fuel + input_fuel + TURN_FUEL * (harness.get_metric("turns_total") - turn_count);
    assert!(turn_fuel > 0, "{syscall:?} did not run");
    while harness.commit_batch() {}
    let mut sent = Vec::new();
    harness.output.iter().for_each(|message| message.encode(&mut sent));
    Cost {
        fuel,
        allocated_bytes: allocations.bytes_total,
        written_bytes: (written_bytes + sent.len()) as u64,
        duration,
    }
}

fn measure_syscalls() -> impl Iterator<Item = (Syscall, Cost)> {
    (1..256).filter_map(Syscall::from_code).flat_map(|syscall| {
        create_programs(syscall).into_iter().map(move |program| (syscall, measure_program(syscall, &program)))
    })
}

#[test]
fn no_syscall_allocates_or_writes_more_than_its_fuel_covers() {
    let mut excesses = Vec::new();
    for (syscall, Cost { fuel, allocated_bytes, written_bytes, .. }) in measure_syscalls() {
        if allocated_bytes as f64 > MAX_ALLOCATED_BYTES_PER_FUEL * fuel as f64
            || written_bytes as f64 > MAX_WRITTEN_BYTES_PER_FUEL * fuel as f64
        {
            excesses.push(format!("{syscall:?}: {allocated_bytes} allocated, {written_bytes} written, {fuel} fuel"));
        }
    }
    assert!(excesses.is_empty(), "{excesses:#?}");
}

#[test]
#[ignore = "a measurement"]
fn measure_syscall_time_per_fuel() {
    for (syscall, Cost { fuel, allocated_bytes, written_bytes, duration }) in measure_syscalls() {
        let [time_ns, allocated, written] =
            [duration.as_nanos() as u64, allocated_bytes, written_bytes].map(|value| value as f64 / fuel as f64);
        println!("{syscall:?}: {fuel} fuel; per unit {time_ns:.2} ns, {allocated:.2} allocated, {written:.2} written");
    }
}
