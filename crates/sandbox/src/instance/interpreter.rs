//! The `wasmi` interpreter, on which every module starts.

use wasmi::{Caller, CompilationMode, Config, Error, Extern, Func, Memory, MemoryType, Store, TrapCode, TypedFunc};

use super::TurnAddress;
use crate::instrument::{MemoryLinkage, ParsedModule, instrument_module};
use crate::layout::{ENTRY_EXPORT, HostFunction, get_control_page_count};
use crate::limits::MAX_CALL_STACK_BYTES;
use crate::memory::{ADDRESS_SPACE_BYTES, CONTROL_BYTES, GuestMemory};
use crate::{ModuleError, Trap, TurnFailure};

/// A smaller module's functions are translated in the turn that first calls them, which saves memory. For a larger one
/// that could take many milliseconds, and no fuel.
const MAX_LAZY_MODULE_BYTES: usize = 64 << 10;

pub struct InterpretedCode(wasmi::Module);

pub(super) struct InterpretedInstance {
    store: Store<TurnAddress>,
    entry: TypedFunc<u32, ()>,
}

impl InterpretedCode {
    pub fn new(module: &ParsedModule<'_>, size_bytes: usize) -> Result<Self, ModuleError> {
        let mut config = Config::default();
        let mode = if size_bytes <= MAX_LAZY_MODULE_BYTES { CompilationMode::Lazy } else { CompilationMode::Eager };
        config.compilation_mode(mode).ignore_custom_sections(true);
        // The instrumented stack limit is reached first.
        config.set_max_recursion_depth(MAX_CALL_STACK_BYTES as usize);
        config.set_max_stack_height(4 * MAX_CALL_STACK_BYTES as usize);
        // A stack cached per module would be cold and would keep its largest size. The allocator's is warm.
        config.set_max_cached_stacks(0).set_min_stack_height(4_096);
        // An engine never frees code, so each module has its own.
        let engine = wasmi::Engine::new(&config);
        let code = wasmi::Module::new(&engine, instrument_module(module, MemoryLinkage::Imported));
        code.map(Self).map_err(|error| ModuleError::Invalid(error.to_string()))
    }

    pub(super) fn instantiate(&self, memory: &mut GuestMemory) -> Result<InterpretedInstance, Error> {
        let mut store = Store::new(self.0.engine(), TurnAddress::default());
        let mut imports = Vec::from(HostFunction::ALL.map(|function| {
            Extern::Func(Func::wrap(&mut store, move |caller: Caller<'_, TurnAddress>, first: u32, second: u32| {
                // SAFETY: the module has no start function, so its code runs only within `call_entry`.
                let result = unsafe { caller.data().call_host(function, first, second) };
                result.ok_or_else(|| Error::from(TrapCode::UnreachableCodeReached))
            }))
        }));
        for (pointer, capacity, page_count) in [
            (memory.mapping().guest_pointer(), ADDRESS_SPACE_BYTES, memory.page_count()),
            (memory.mapping().control_pointer(), CONTROL_BYTES, get_control_page_count(memory.page_count())),
        ] {
            // SAFETY: the range lies in a mapping that the `Instance` keeps alive. `wasmi` reduces the slice to a raw
            // pointer at once, and accesses only the current pages: here, and within `call_entry`. Both borrow the
            // `GuestMemory` mutably. The host makes pages accessible before the module executes `memory.grow`.
            let buffer = unsafe { std::slice::from_raw_parts_mut(pointer, capacity) };
            imports.push(Memory::new_static(&mut store, MemoryType::new(page_count, None), buffer)?.into());
        }
        let entry = wasmi::Instance::new(&mut store, &self.0, &imports)?.get_typed_func(&store, ENTRY_EXPORT)?;
        Ok(InterpretedInstance { store, entry })
    }
}

impl InterpretedInstance {
    pub fn call_entry(&mut self, turn: TurnAddress, input_length: u32) -> Result<(), TurnFailure> {
        *self.store.data_mut() = turn;
        self.entry.call(&mut self.store, input_length).map_err(|error| match error.as_trap_code() {
            Some(TrapCode::UnreachableCodeReached) => Trap::Unreachable.into(),
            Some(TrapCode::MemoryOutOfBounds) => Trap::MemoryOutOfBounds.into(),
            Some(TrapCode::StackOverflow) => Trap::StackOverflow.into(),
            Some(TrapCode::TableOutOfBounds | TrapCode::IndirectCallToNull | TrapCode::BadSignature) => {
                Trap::InvalidIndirectCall.into()
            }
            Some(TrapCode::IntegerDivisionByZero | TrapCode::IntegerOverflow | TrapCode::BadConversionToInteger) => {
                Trap::Arithmetic.into()
            }
            _ => TurnFailure::from_internal_error(error),
        })
    }
}
