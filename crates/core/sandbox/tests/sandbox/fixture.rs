//! Modules written as text, and a host that records what they do.

use std::collections::BTreeMap;

use kenvat_sandbox::{
    Engine, EngineOptions, ExecutionMode, Executor, Guest, Heap, HeapChange, Host, TurnFailure, TurnLimits, TurnOutcome,
};

pub const MODES: [ExecutionMode; 3] = [ExecutionMode::Interpreted, ExecutionMode::EagerPaths, ExecutionMode::Compiled];
pub const LIMITS: TurnLimits =
    TurnLimits { max_fuel: 50_000_000, is_fuel_scaled: true, max_heap_bytes: 64 << 20, max_written_bytes: 16 << 20 };
/// The turn with this input length runs no test code, and sends the whole memory to the host.
pub const DUMP_INPUT: u32 = u32::MAX;
/// A syscall's operation is a length. With this flag the host writes that many bytes, and without it reads them.
pub const WRITE_FLAG: u32 = 1 << 31;
pub const WRITTEN_BYTE: u8 = 0xa5;

/// Returns a contract with `definitions`, which include the memory, and the turn function `body`.
pub fn build_contract(definitions: &str, body: &str) -> Vec<u8> {
    let text = format!(
        r#"(module
            (import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
            {definitions}
            (export "memory" (memory 0))
            (func $turn (param $input i32) {body})
            (func (export "kenvat_turn") (param i32)
                (if (i32.eq (local.get 0) (i32.const {DUMP_INPUT}))
                    (then (drop (call $syscall (i32.shl (memory.size) (i32.const 16)) (i32.const 0))))
                    (else (call $turn (local.get 0))))))"#
    );
    wat::parse_str(text).unwrap()
}

pub fn create_executor(mode: ExecutionMode) -> Executor {
    Executor::new(Engine::new(EngineOptions { mode, ..EngineOptions::default() }))
}

#[derive(Default)]
pub struct RecordingHost {
    pub messages: Vec<Vec<u8>>,
}

impl Host for RecordingHost {
    fn handle_syscall(&mut self, operation: u32, address: u32, guest: &mut Guest<'_>) -> Result<i64, TurnFailure> {
        let length = u64::from(operation & !WRITE_FLAG);
        if operation & WRITE_FLAG == 0 {
            self.messages.push(guest.read(address.into(), length)?.to_vec());
        } else {
            guest.prepare_write(address.into(), length)?.fill(WRITTEN_BYTE);
        }
        Ok(0)
    }
}

/// A heap, and the checkpoint that its reported changes add up to.
pub struct TestVat {
    pub heap: Heap,
    pub header: Vec<u8>,
    pub patches: BTreeMap<u32, Vec<u8>>,
    pub limits: TurnLimits,
}

impl TestVat {
    pub fn new(executor: &Executor, code: &[u8]) -> Self {
        let heap = Heap::new(&executor.engine().load_module(code).unwrap());
        Self { heap, header: Vec::new(), patches: BTreeMap::new(), limits: LIMITS }
    }

    /// Returns the outcome and the messages that the host received.
    pub fn run_turn(&mut self, executor: &mut Executor, input: u32) -> (TurnOutcome, Vec<Vec<u8>>) {
        let mut host = RecordingHost::default();
        (executor.run_turn(&mut self.heap, input, self.limits, &mut host), host.messages)
    }

    pub fn dump_memory(&mut self, executor: &mut Executor) -> Vec<u8> {
        let (outcome, mut messages) = self.run_turn(executor, DUMP_INPUT);
        assert_eq!(outcome.result, Ok(()));
        messages.remove(0)
    }

    /// Returns no bytes if the module's start function fails.
    pub fn try_dump_memory(&mut self, executor: &mut Executor) -> Vec<u8> {
        let (outcome, mut messages) = self.run_turn(executor, DUMP_INPUT);
        messages.pop().filter(|_| outcome.result.is_ok()).unwrap_or_default()
    }

    /// Returns the size of the new changes in bytes.
    pub fn save_checkpoint(&mut self, executor: &mut Executor) -> usize {
        let mut size_bytes = 0;
        executor.drain_changes(&mut self.heap, |change| match change {
            HeapChange::Header(header) => {
                size_bytes += header.len();
                self.header = header.to_vec();
            }
            HeapChange::Page { page_index, patch } => {
                size_bytes += patch.len();
                self.patches.entry(page_index).or_default().extend_from_slice(patch);
            }
        });
        size_bytes
    }

    /// Replaces the heap with one rebuilt from its checkpoint, as a new leader would.
    pub fn rebuild_heap(&mut self, executor: &mut Executor) {
        self.save_checkpoint(executor);
        self.heap = Heap::new(self.heap.module());
        if !self.header.is_empty() {
            self.heap.apply_header(&self.header).unwrap();
        }
        for (&page_index, patch) in &self.patches {
            self.heap.apply_page_patch(page_index, patch).unwrap();
        }
    }
}

/// Compares memories without printing them.
#[track_caller]
pub fn assert_memory_eq(actual: &[u8], expected: &[u8]) {
    assert_eq!(actual.len(), expected.len(), "memory sizes differ");
    if actual != expected {
        let address = actual.iter().zip(expected).position(|(actual, expected)| actual != expected).unwrap();
        panic!("address {address} holds {}, expected {}", actual[address], expected[address]);
    }
}
