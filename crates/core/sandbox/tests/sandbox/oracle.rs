//! Checks generated contracts against their uninstrumented execution.

use arbitrary::Unstructured;
use kenvat_protocol::abi::{IMPORT_MODULE, MEMORY_EXPORT, SCRATCH_BYTES, SYSCALL_IMPORT, TURN_EXPORT};
use kenvat_protocol::patch::PAGE_BYTES;
use kenvat_sandbox::{CompileLane, ExecutionMode};
use wasmi::{Caller, Linker, Store, TrapCode, Val};

use crate::fixture::{MODES, TestVat, WRITE_FLAG, WRITTEN_BYTE, assert_memory_eq, create_executor};
use crate::generator::{GLOBAL_TYPES, generate_contract};

const VAT_COUNT: usize = 2;
const TURN_COUNT: usize = 12;

type Messages = Vec<Vec<u8>>;

/// A vat that is checkpointed by copying all of its state.
#[derive(Default)]
struct ReferenceVat {
    memory: Vec<u8>,
    globals: Vec<Val>,
}

impl ReferenceVat {
    /// Returns whether the turn succeeded, and its messages.
    fn run_turn(&mut self, module: &wasmi::Module, input: u32) -> Result<(bool, Messages), wasmi::Error> {
        let mut store = Store::new(module.engine(), Messages::new());
        let mut linker = Linker::new(module.engine());
        linker.func_wrap(IMPORT_MODULE, SYSCALL_IMPORT, handle_reference_syscall)?;
        let instance = linker.instantiate_and_start(&mut store, module)?;
        let memory = instance.get_memory(&store, MEMORY_EXPORT).unwrap();
        let globals = GLOBAL_TYPES.map(|name| instance.get_global(&store, name).unwrap());
        if self.memory.is_empty() {
            self.memory = memory.data(&store).to_vec();
        }
        let added_page_count = (self.memory.len() - memory.data_size(&store)) / PAGE_BYTES;
        memory.grow(&mut store, added_page_count as u64)?;
        memory.data_mut(&mut store).copy_from_slice(&self.memory);
        for (global, value) in globals.iter().zip(&self.globals) {
            global.set(&mut store, value.clone())?;
        }
        let is_successful = instance.get_typed_func::<u32, ()>(&store, TURN_EXPORT)?.call(&mut store, input).is_ok();
        if is_successful {
            self.memory = memory.data(&store).to_vec();
            self.memory[..SCRATCH_BYTES as usize].fill(0);
            self.globals = globals.iter().map(|global| global.get(&store)).collect();
        }
        Ok((is_successful, store.into_data()))
    }
}

fn handle_reference_syscall(
    mut caller: Caller<'_, Messages>,
    operation: u32,
    address: u32,
) -> Result<i64, wasmi::Error> {
    let memory = caller.get_export(MEMORY_EXPORT).and_then(|export| export.into_memory()).unwrap();
    let (memory, messages) = memory.data_and_store_mut(&mut caller);
    let range = address as usize..address as usize + (operation & !WRITE_FLAG) as usize;
    let bytes = memory.get_mut(range).ok_or(TrapCode::MemoryOutOfBounds)?;
    if operation & WRITE_FLAG == 0 {
        messages.push(bytes.to_vec());
    } else {
        bytes.fill(WRITTEN_BYTE);
    }
    Ok(0)
}

/// Runs interleaved turns of two vats on each engine, and with a promotion halfway. After each
/// turn, all must agree on the outcome and the checkpoint, and with the reference on the messages and the memory.
pub fn check_generated_contract(entropy: &[u8]) -> arbitrary::Result<()> {
    let mut entropy = Unstructured::new(entropy);
    let turns: [(u16, u8); TURN_COUNT] = entropy.arbitrary()?;
    let code = generate_contract(&mut entropy)?;
    let reference_module = wasmi::Module::new(&wasmi::Engine::default(), &code).unwrap();
    let mut reference_vats: [ReferenceVat; VAT_COUNT] = Default::default();
    let mut workers = [ExecutionMode::Tiered, MODES[0], MODES[1], MODES[2]].map(|mode| {
        let executor = create_executor(mode);
        let vats = [(); VAT_COUNT].map(|()| TestVat::new(&executor, &code));
        (executor, vats)
    });
    for (turn_index, (input, choice)) in turns.into_iter().enumerate() {
        if turn_index == TURN_COUNT / 2 {
            let engine = workers[0].0.engine();
            engine.load_system_module(&code).unwrap();
            engine.poll_compile_job(CompileLane::Simple).unwrap().run_without_limits().unwrap();
        }
        let (vat_index, is_rebuilt) = (usize::from(choice) % VAT_COUNT, choice > 170);
        let reference_vat = &mut reference_vats[vat_index];
        let expected = reference_vat.run_turn(&reference_module, input.into()).unwrap();
        let observations = workers.each_mut().map(|(executor, vats)| {
            let vat = &mut vats[vat_index];
            let (outcome, messages) = vat.run_turn(executor, input.into());
            assert_eq!(outcome.result.is_ok(), expected.0, "turn {turn_index} ended with {:?}", outcome.result);
            assert!(outcome.result.is_err() || messages == expected.1, "messages of turn {turn_index} differ");
            assert_memory_eq(&vat.dump_memory(executor), &reference_vat.memory);
            if is_rebuilt {
                vat.rebuild_heap(executor);
                assert_memory_eq(&vat.dump_memory(executor), &reference_vat.memory);
            }
            (outcome, (messages, vat.header.clone(), vat.patches.clone()))
        });
        for (outcome, output) in &observations[1..] {
            assert_eq!(*outcome, observations[0].0, "engines differ in turn {turn_index}");
            assert!(*output == observations[0].1, "engines differ in the output of turn {turn_index}");
        }
    }
    Ok(())
}
