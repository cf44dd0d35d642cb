//! The interpreter, on which every module starts (journal/engine-tiers.md).
//!
//! A module is translated once, in linear time, into one array of register instructions with the barrier checks and the
//! charges among them. The interpreter keeps little else of a module, so its memory
//! is known exactly, and a turn needs no instance. The interpreter has no `unsafe` code, so a faulty translation
//! cannot leave the sandbox. The instructions that it has run are then copied into machine code, by `paths`.
// Without path code, what only its generator needs is unused.
#![cfg_attr(not(all(target_arch = "x86_64", target_os = "linux")), allow(dead_code))]

mod bytecode;
mod execute;
mod function_translator;
mod numeric;
mod operand_stack;
mod path_cache;
#[cfg_attr(not(all(target_arch = "x86_64", target_os = "linux")), path = "no_paths.rs")]
mod paths;
mod program;

pub use execute::CallStack;
pub use program::Program;
