//! Wasmtime with Cranelift, which runs the busy modules.

mod compiler_process;
#[cfg(feature = "compiler")]
mod frames;
#[cfg_attr(not(feature = "compiler"), path = "no_runtime.rs")]
mod runtime;

pub use compiler_process::{
    COMPILER_SUBCOMMAND, CompileError, CompileLimits, compile_in_child_process, serve_compilation,
};
pub use runtime::{CompiledCode, Instance, compile_artifact};
