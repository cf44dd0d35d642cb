//! Chooses the engine of a turn. Neither engine holds a vat's state, which is all in its [`TurnMemory`].

use crate::interpreter::CallStack;
use crate::memory::TurnMemory;
use crate::native::Instance;
use crate::turn::Turn;
use crate::{Module, TurnFailure};

pub enum Runner<'a> {
    Interpreter(&'a mut CallStack),
    Native(&'a mut Instance),
}

impl<'a> Runner<'a> {
    /// Prefers native code. `get_instance` returns where the instance of `module` in `memory` is kept, if there is one.
    #[inline]
    pub fn new(
        module: &Module,
        memory: &TurnMemory<'_>,
        call_stack: &'a mut CallStack,
        get_instance: impl FnOnce() -> &'a mut Option<Instance>,
    ) -> Result<Self, TurnFailure> {
        let Some(code) = module.compiled_code() else { return Ok(Self::Interpreter(call_stack)) };
        let instance = get_instance();
        if instance.as_ref().is_none_or(|instance| !instance.is_bound_to(memory)) {
            *instance = Some(code.instantiate(memory).map_err(TurnFailure::from_internal_error)?);
        }
        Ok(Self::Native(instance.as_mut().expect("the instance was just created")))
    }

    #[inline]
    pub fn call_entry(self, module: &Module, turn: &mut Turn<'_>, input_length: u32) -> Result<(), TurnFailure> {
        match self {
            Self::Interpreter(call_stack) => Ok(module.program().call_entry(call_stack, turn, input_length)?),
            Self::Native(instance) => instance.call_entry(turn, input_length),
        }
    }
}
