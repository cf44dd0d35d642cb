//! Engine instances. An instance holds no vat state: its memories belong to a [`GuestMemory`], and the entry function
//! loads the globals from there.
#![allow(unsafe_code)]

mod compiler;
mod interpreter;

use std::sync::Arc;

pub use compiler::CompiledCode;
pub use interpreter::InterpretedCode;

use crate::layout::HostFunction;
use crate::memory::{GuestMemory, Mapping};
use crate::turn::Turn;
use crate::{Module, TurnFailure};

/// The data of an engine's store: the exposed address of the running [`Turn`].
#[derive(Clone, Copy, Default)]
struct TurnAddress(usize);

impl TurnAddress {
    /// # Safety
    ///
    /// The caller must be a host function that runs within the [`Instance::call_entry`] that stored `self`.
    #[inline]
    unsafe fn call_host(self, function: HostFunction, first: u32, second: u32) -> Option<i64> {
        // SAFETY: `call_entry` holds the mutable borrow of the turn and does not use it until the engine returns. Host
        // functions do not call back into Wasm, so no other reference exists.
        unsafe { &mut *std::ptr::with_exposed_provenance_mut::<Turn<'_>>(self.0) }.call_host(function, first, second)
    }
}

enum EngineInstance {
    Interpreted(Box<interpreter::InterpretedInstance>),
    Compiled(compiler::CompiledInstance),
}

pub struct Instance {
    engine_instance: EngineInstance,
    /// The size of the guest memory according to the engine.
    page_count: u32,
    /// Declared last, so that it outlives the engine's pointers into it.
    mapping: Arc<Mapping>,
}

impl Instance {
    /// Instantiates the best available code of `module`. The interpreter fills `memory` with zeros, whereas compiled
    /// code leaves it unchanged.
    pub fn new(module: &Module, memory: &mut GuestMemory) -> Result<Self, TurnFailure> {
        let engine_instance = match module.compiled_code() {
            Some(code) => EngineInstance::Compiled(code.instantiate(memory).map_err(TurnFailure::from_internal_error)?),
            None => {
                let instance = module.interpreted_code().instantiate(memory);
                EngineInstance::Interpreted(Box::new(instance.map_err(TurnFailure::from_internal_error)?))
            }
        };
        Ok(Self { engine_instance, page_count: memory.page_count(), mapping: memory.mapping().clone() })
    }

    pub fn page_count(&self) -> u32 {
        self.page_count
    }

    /// Returns whether `module` was compiled after this instance of it was created.
    pub fn is_superseded(&self, module: &Module) -> bool {
        matches!(self.engine_instance, EngineInstance::Interpreted(_)) && module.is_compiled()
    }

    #[inline]
    pub fn call_entry(&mut self, turn: &mut Turn<'_>, input_length: u32) -> Result<(), TurnFailure> {
        assert!(Arc::ptr_eq(&self.mapping, turn.memory().mapping()), "the turn borrows another instance's memory");
        assert_eq!(self.page_count, turn.memory().page_count(), "the engine's bounds differ from the accessible pages");
        let address = TurnAddress(std::ptr::from_mut(turn).expose_provenance());
        let result = match &mut self.engine_instance {
            EngineInstance::Interpreted(instance) => instance.call_entry(address, input_length),
            EngineInstance::Compiled(instance) => instance.call_entry(address, input_length),
        };
        self.page_count = turn.memory().page_count();
        result
    }
}
