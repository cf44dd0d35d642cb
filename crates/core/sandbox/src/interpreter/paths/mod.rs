//! Machine code for the paths that a module's turns have taken on the interpreter (journal/path-code.md).
//!
//! The interpreter's dispatch is mispredicted on most instructions of a short turn, and Cranelift takes 100 ms. Path
//! code takes microseconds to generate, from one template per instruction. It works on the interpreter's frames, and
//! hands the rest of the turn to the interpreter at any instruction that it lacks or that may trap. It holds only code
//! that has run, so a cold module's turn can prefetch all of it.

mod arena;
mod assembler;
mod entry;
mod generator;

pub use entry::PathCode;
