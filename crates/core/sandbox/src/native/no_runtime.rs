//! Replaces `runtime.rs` without the feature `compiler`: every compilation fails, so no native code or instance exists.

use super::CompileError;
use crate::TurnFailure;
use crate::memory::TurnMemory;
use crate::turn::Turn;

pub enum CompiledCode {}

pub enum Instance {}

fn create_error() -> CompileError {
    CompileError::Engine("compiling a module needs the Cargo feature `compiler`".to_owned())
}

pub fn compile_artifact(_code: &[u8]) -> Result<Vec<u8>, CompileError> {
    Err(create_error())
}

impl CompiledCode {
    pub fn load(_artifact: &[u8], _code: &[u8]) -> Result<Self, CompileError> {
        Err(create_error())
    }

    pub fn size_bytes(&self) -> usize {
        match *self {}
    }

    pub fn instantiate(&self, _memory: &TurnMemory<'_>) -> Result<Instance, CompileError> {
        match *self {}
    }
}

impl Instance {
    pub fn prefetch_state(&self) {
        match *self {}
    }

    pub fn is_bound_to(&self, _memory: &TurnMemory<'_>) -> bool {
        match *self {}
    }

    pub fn call_entry(&mut self, _turn: &mut Turn<'_>, _input_length: u32) -> Result<(), TurnFailure> {
        match *self {}
    }
}
