//! Wasmtime with Cranelift, which runs the busy modules.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use kenvat_protocol::patch::PAGE_BYTES;
use wasmtime::{
    Caller, Config, InstancePre, LinearMemory, Linker, MemoryCreator, MemoryType, OptLevel, Store, TypedFunc,
};

use super::TurnAddress;
use crate::instrument::{MemoryLinkage, Optimization, ParsedModule, instrument_module};
use crate::layout::{ENTRY_EXPORT, HostFunction, get_control_page_count};
use crate::limits::MAX_CALL_STACK_BYTES;
use crate::memory::{ADDRESS_SPACE_BYTES, CONTROL_BYTES, GUARD_BYTES, GuestMemory};
use crate::{Trap, TurnFailure};

static OPTIMIZING_COMPILER: LazyLock<wasmtime::Result<Compiler>> = LazyLock::new(|| Compiler::new(OptLevel::Speed));
static PLAIN_COMPILER: LazyLock<wasmtime::Result<Compiler>> = LazyLock::new(|| Compiler::new(OptLevel::None));

struct Compiler(Linker<TurnAddress>);

pub struct CompiledCode(InstancePre<TurnAddress>);

pub(super) struct CompiledInstance {
    store: Store<TurnAddress>,
    entry: TypedFunc<u32, ()>,
}

impl Compiler {
    fn new(opt_level: OptLevel) -> wasmtime::Result<Self> {
        let mut config = Config::new();
        config.with_host_memory(Arc::new(PendingMemories)).memory_init_cow(false).memory_may_move(false);
        config.memory_reservation(ADDRESS_SPACE_BYTES as u64).memory_guard_size(GUARD_BYTES as u64);
        // The instrumented stack limit is reached first.
        config.max_wasm_stack(4 * MAX_CALL_STACK_BYTES as usize);
        config.cranelift_opt_level(opt_level);
        config.cranelift_nan_canonicalization(true).wasm_branch_hinting(true).table_lazy_init(false);
        config.wasm_backtrace_max_frames(None).native_unwind_info(false).generate_address_map(false);
        let mut linker = Linker::new(&wasmtime::Engine::new(&config)?);
        for function in HostFunction::ALL {
            let call_host = move |caller: Caller<'_, TurnAddress>, first: u32, second: u32| {
                // SAFETY: the module has no start function, so its code runs only within `call_entry`.
                let result = unsafe { caller.data().call_host(function, first, second) };
                result.ok_or_else(|| wasmtime::Error::from(wasmtime::Trap::UnreachableCodeReached))
            };
            linker.func_wrap("", &format!("{function:?}"), call_host)?;
        }
        Ok(Self(linker))
    }
}

impl CompiledCode {
    pub fn new(code: &[u8], optimization: Optimization) -> wasmtime::Result<Self> {
        let compiler = if optimization == Optimization::Enabled { &OPTIMIZING_COMPILER } else { &PLAIN_COMPILER };
        let Compiler(linker) = compiler.as_ref().map_err(|error| wasmtime::format_err!("{error:#}"))?;
        let instrumented_code = instrument_module(&ParsedModule::parse(code)?, MemoryLinkage::Defined);
        Ok(Self(linker.instantiate_pre(&wasmtime::Module::from_binary(linker.engine(), &instrumented_code)?)?))
    }

    pub(super) fn instantiate(&self, memory: &GuestMemory) -> wasmtime::Result<CompiledInstance> {
        let (mapping, page_count) = (memory.mapping(), memory.page_count());
        PENDING_MEMORIES.set(vec![
            BorrowedMemory::new(mapping.control_pointer(), get_control_page_count(page_count), CONTROL_BYTES),
            BorrowedMemory::new(mapping.guest_pointer(), page_count, ADDRESS_SPACE_BYTES),
        ]);
        let mut store = Store::new(self.0.module().engine(), TurnAddress::default());
        let entry = self.0.instantiate(&mut store)?.get_typed_func(&mut store, ENTRY_EXPORT)?;
        Ok(CompiledInstance { store, entry })
    }
}

impl CompiledInstance {
    #[inline]
    pub fn call_entry(&mut self, turn: TurnAddress, input_length: u32) -> Result<(), TurnFailure> {
        use wasmtime::Trap::*;
        *self.store.data_mut() = turn;
        self.entry.call(&mut self.store, input_length).map_err(|error| match error.downcast_ref() {
            Some(UnreachableCodeReached) => Trap::Unreachable.into(),
            Some(MemoryOutOfBounds) => Trap::MemoryOutOfBounds.into(),
            Some(StackOverflow) => Trap::StackOverflow.into(),
            Some(TableOutOfBounds | IndirectCallToNull | BadSignature) => Trap::InvalidIndirectCall.into(),
            Some(IntegerDivisionByZero | IntegerOverflow | BadConversionToInteger) => Trap::Arithmetic.into(),
            _ => TurnFailure::from_internal_error(error),
        })
    }
}

thread_local! {
    /// The memories of the instance that this thread is creating, last index first. Wasmtime creates memories in index
    /// order, and passes its `MemoryCreator` nothing that identifies the store.
    static PENDING_MEMORIES: RefCell<Vec<BorrowedMemory>> = const { RefCell::new(Vec::new()) };
}

struct PendingMemories;

// SAFETY: the guest memory has the configured reservation and guard region. The control memory has neither, but only
// inserted code accesses it, at offsets below `CONTROL_BYTES`, all of which are accessible. Wasmtime relies on new
// memory being zero only to initialize data segments, which an instrumented module does not have.
unsafe impl MemoryCreator for PendingMemories {
    fn new_memory(
        &self,
        _memory_type: MemoryType,
        _minimum: usize,
        _maximum: Option<usize>,
        _reserved_bytes: Option<usize>,
        _guard_bytes: usize,
    ) -> Result<Box<dyn LinearMemory>, String> {
        Ok(Box::new(PENDING_MEMORIES.with_borrow_mut(Vec::pop).ok_or("no memory is pending for the instance")?))
    }
}

/// A part of a mapping, as Wasmtime sees it.
struct BorrowedMemory {
    address: usize,
    size_bytes: usize,
    capacity_bytes: usize,
}

impl BorrowedMemory {
    fn new(pointer: *mut u8, page_count: u32, capacity_bytes: usize) -> Self {
        Self { address: pointer.expose_provenance(), size_bytes: page_count as usize * PAGE_BYTES, capacity_bytes }
    }
}

// SAFETY: the address is page-aligned, never moves, and lies in a mapping that the `Instance` keeps alive. The host
// makes pages accessible before the module executes `memory.grow`.
unsafe impl LinearMemory for BorrowedMemory {
    fn byte_size(&self) -> usize {
        self.size_bytes
    }

    fn byte_capacity(&self) -> usize {
        self.capacity_bytes
    }

    fn grow_to(&mut self, size_bytes: usize) -> wasmtime::Result<()> {
        self.size_bytes = size_bytes;
        Ok(())
    }

    fn as_ptr(&self) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(self.address)
    }
}
