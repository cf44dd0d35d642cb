//! Runs one turn: its input, its syscalls, its limits, and the commit or rollback of its effects.

pub mod crash_defense;
pub mod exported_slots;
pub mod guest_call;
pub mod input;
pub mod large_checkpoint;
pub mod long_turn;
pub mod random_draws;
pub mod syscalls;
pub mod trigger;
pub mod turn;
pub mod turn_budget;
