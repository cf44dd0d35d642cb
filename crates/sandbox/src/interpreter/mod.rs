//! The interpreter, on which every module starts (journal/engine-tiers.md).
//!
//! A module is translated once, in linear time, into one array of register instructions with the barrier checks and the
//! charges among them. That array and the function table are all that the interpreter keeps of a module, so its memory
//! is known exactly, and a turn needs no instance. The code has no `unsafe`: a faulty translation cannot leave the
//! sandbox.

mod bytecode;
mod execute;
mod function_translator;
mod numeric;
mod operand_stack;
mod program;

pub use execute::CallStack;
pub use program::Program;
