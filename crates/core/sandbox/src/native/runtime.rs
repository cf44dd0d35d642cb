//! Compiles, loads and calls native code.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use kenvat_protocol::patch::PAGE_BYTES;
use wasmtime::{Caller, Config, InstancePre, LinearMemory, Linker, MemoryCreator, MemoryType, Store, TypedFunc};

use super::CompileError;
use super::frames::{MAX_NATIVE_STACK_BYTES, check_frame_sizes};
use crate::cpu::prefetch_line;
use crate::instrument::{ParsedModule, instrument_module};
use crate::layout::{CONTROL_BYTES, ENTRY_EXPORT, FIRST_GLOBAL_REGISTER, HostFunction, STACK_POINTER_EXPORT};
use crate::memory::{ADDRESS_SPACE_BYTES, GUARD_BYTES, Mapping, TurnMemory};
use crate::turn::Turn;
use crate::{Trap, TurnFailure};

static COMPILER: LazyLock<wasmtime::Result<Compiler>> = LazyLock::new(Compiler::new);

struct Compiler(Linker<TurnAddress>);

/// The data of a store: the exposed address of the running [`Turn`].
#[derive(Clone, Copy, Default)]
struct TurnAddress(usize);

pub struct CompiledCode {
    instance_template: InstancePre<TurnAddress>,
    size_bytes: usize,
}

/// Holds no vat state: its memories belong to a [`TurnMemory`], and the entry function loads the globals from there.
pub struct Instance {
    store: Store<TurnAddress>,
    entry: TypedFunc<u32, ()>,
    /// An address in Wasmtime's store, and one in its instance. They are only prefetched.
    state_addresses: [usize; 2],
    stack_pointer: Option<wasmtime::Global>,
    /// The size of the guest memory according to Wasmtime.
    page_count: u32,
    /// The guest memory and the control memory. Declared last, so that they outlive Wasmtime's pointers into them.
    mappings: [Arc<Mapping>; 2],
}

impl From<wasmtime::Error> for CompileError {
    fn from(error: wasmtime::Error) -> Self {
        Self::Engine(format!("{error:#}"))
    }
}

/// Instruments and compiles `code`. Hostile code can make this take any amount of time and memory.
pub fn compile_artifact(code: &[u8]) -> Result<Vec<u8>, CompileError> {
    let instrumented_code = instrument_module(&ParsedModule::parse(code).map_err(wasmtime::Error::from)?);
    Ok(get_linker()?.engine().precompile_module(&instrumented_code)?)
}

fn get_linker() -> Result<&'static Linker<TurnAddress>, CompileError> {
    COMPILER.as_ref().map(|compiler| &compiler.0).map_err(|error| CompileError::Engine(format!("{error:#}")))
}

impl Compiler {
    fn new() -> wasmtime::Result<Self> {
        let mut config = Config::new();
        config.with_host_memory(Arc::new(PendingMemories)).memory_init_cow(false).memory_may_move(false);
        config.memory_reservation(ADDRESS_SPACE_BYTES as u64).memory_guard_size(GUARD_BYTES as u64);
        // The instrumented stack limit is reached first.
        config.max_wasm_stack(MAX_NATIVE_STACK_BYTES as usize);
        config.cranelift_nan_canonicalization(true).wasm_branch_hinting(true).table_lazy_init(false);
        config.wasm_backtrace_max_frames(None).native_unwind_info(false).generate_address_map(false);
        let mut linker = Linker::new(&wasmtime::Engine::new(&config)?);
        for function in HostFunction::ALL {
            let call_host = move |caller: Caller<'_, TurnAddress>, first: u32, second: u32| {
                // SAFETY: the instrumented module has no start section, so its code runs only within `call_entry`. That
                // holds the mutable borrow of the turn, and does not use it until Wasmtime returns. Host functions do
                // not call back into Wasm, so no other reference exists.
                let turn = unsafe { &mut *std::ptr::with_exposed_provenance_mut::<Turn<'_>>(caller.data().0) };
                let result = turn.call_host(function, first, second);
                result.ok_or_else(|| wasmtime::Error::from(wasmtime::Trap::UnreachableCodeReached))
            };
            linker.func_wrap("", &format!("{function:?}"), call_host)?;
        }
        Ok(Self(linker))
    }
}

impl CompiledCode {
    /// `artifact` must be the result of [`compile_artifact`] for `code`, in this executable.
    pub fn load(artifact: &[u8], code: &[u8]) -> Result<Self, CompileError> {
        let linker = get_linker()?;
        // SAFETY: the callers pass the unchanged output of `precompile_module`, from this process or from its child.
        let module = unsafe { wasmtime::Module::deserialize(linker.engine(), artifact) }?;
        check_frame_sizes(&ParsedModule::parse(code).map_err(wasmtime::Error::from)?, &module)?;
        Ok(Self { instance_template: linker.instantiate_pre(&module)?, size_bytes: artifact.len() })
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Leaves the content of `memory` unchanged.
    #[cold]
    pub fn instantiate(&self, memory: &TurnMemory<'_>) -> wasmtime::Result<Instance> {
        let (mappings, page_count) = (list_mappings(memory).map(Arc::clone), memory.guest.page_count());
        PENDING_MEMORIES.set(vec![
            BorrowedMemory::new(memory.control_pointer(), CONTROL_BYTES, CONTROL_BYTES),
            BorrowedMemory::new(memory.guest.as_ptr(), page_count as usize * PAGE_BYTES, ADDRESS_SPACE_BYTES),
        ]);
        let mut store = Store::new(self.instance_template.module().engine(), TurnAddress::default());
        let instance = self.instance_template.instantiate(&mut store)?;
        let entry = instance.get_typed_func(&mut store, ENTRY_EXPORT)?;
        let stack_pointer = instance.get_global(&mut store, STACK_POINTER_EXPORT);
        let state_addresses = [std::ptr::from_ref(store.data()).addr(), entry.func().to_raw(&mut store).addr()];
        Ok(Instance { store, entry, state_addresses, stack_pointer, page_count, mappings })
    }
}

fn list_mappings<'a>(memory: &'a TurnMemory<'_>) -> [&'a Arc<Mapping>; 2] {
    [memory.guest.mapping(), memory.control_mapping()]
}

impl Instance {
    /// Starts to load the state that a call reads, most of which precedes the two addresses that Wasmtime exposes.
    #[inline]
    pub fn prefetch_state(&self) {
        for address in self.state_addresses {
            (-12..4).for_each(|line| prefetch_line(address.wrapping_add_signed(64 * line) as *const u8));
        }
    }

    /// Returns whether this instance has the addresses and the bounds of `memory`. Only the guest's own growth changes them.
    #[inline]
    pub fn is_bound_to(&self, memory: &TurnMemory<'_>) -> bool {
        let mut mapping_pairs = self.mappings.iter().zip(list_mappings(memory));
        self.page_count == memory.guest.page_count() && mapping_pairs.all(|(own, other)| Arc::ptr_eq(own, other))
    }

    #[inline]
    pub fn call_entry(&mut self, turn: &mut Turn<'_>, input_length: u32) -> Result<(), TurnFailure> {
        assert!(self.is_bound_to(turn.memory()), "the turn borrows another instance's memory");
        *self.store.data_mut() = TurnAddress(std::ptr::from_mut(turn).expose_provenance());
        let result = self.entry.call(&mut self.store, input_length);
        self.page_count = turn.memory().guest.page_count();
        result.map_err(|error| self.handle_trap(error, turn))
    }

    #[cold]
    fn handle_trap(&mut self, error: wasmtime::Error, turn: &mut Turn<'_>) -> TurnFailure {
        use wasmtime::Trap::*;
        if let Some(address) = self.stack_pointer.and_then(|global| global.get(&mut self.store).i32()) {
            turn.view_memory().registers[FIRST_GLOBAL_REGISTER] = u64::from(address.cast_unsigned()).to_le_bytes();
        }
        match error.downcast_ref() {
            Some(UnreachableCodeReached) => Trap::Unreachable.into(),
            Some(MemoryOutOfBounds) => Trap::MemoryOutOfBounds.into(),
            Some(StackOverflow) => Trap::StackOverflow.into(),
            Some(TableOutOfBounds | IndirectCallToNull | BadSignature) => Trap::InvalidIndirectCall.into(),
            Some(IntegerDivisionByZero | IntegerOverflow | BadConversionToInteger) => Trap::Arithmetic.into(),
            _ => TurnFailure::from_internal_error(error),
        }
    }
}

thread_local! {
    /// The memories of the instance that this thread is creating, last index first. Wasmtime creates memories in index
    /// order, and passes its `MemoryCreator` nothing that identifies the store.
    static PENDING_MEMORIES: RefCell<Vec<BorrowedMemory>> = const { RefCell::new(Vec::new()) };
}

struct PendingMemories;

// SAFETY: both memories have the configured reservation and guard region. Wasmtime relies on new memory being zero
// only to initialize data segments, which an instrumented module does not have.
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
    fn new(pointer: *mut u8, size_bytes: usize, capacity_bytes: usize) -> Self {
        Self { address: pointer.expose_provenance(), size_bytes, capacity_bytes }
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
