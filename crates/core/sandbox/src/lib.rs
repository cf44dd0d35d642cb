//! Validates, instruments and runs untrusted Wasm modules, and reports what each turn changed.
//!
//! A process has one [`Engine`], which loads [`Module`]s, and each worker thread has one [`Executor`]. Between turns a
//! vat is only a [`Heap`]. Fuel, the call stack limit and the write barrier are planned once for both engines, so a turn
//! has the same outcome on the interpreter and in native code.

// Only the compiler uses the code that rewrites a module.
#![cfg_attr(not(feature = "compiler"), allow(dead_code, unused_imports))]

mod compile_queue;
mod cpu;
mod engine;
mod error;
mod executor;
mod fuel;
mod heap;
mod instrument;
mod interpreter;
mod layout;
pub mod limits;
mod memory;
mod module;
mod native;
mod runner;
mod script;
mod turn;
mod undo_log;
mod workspace;

pub use compile_queue::CompileLane;
pub use cpu::{prefetch_line, prefetch_value};
pub use engine::{CompileJob, Engine, EngineOptions, ExecutionMode};
pub use error::{ModuleError, Trap, TurnFailure};
pub use executor::Executor;
pub use heap::{Heap, HeapChange};
pub use module::Module;
pub use native::{COMPILER_SUBCOMMAND, CompileError, CompileLimits, serve_compilation};
pub use turn::{Guest, Host, TurnLimits, TurnOutcome};
