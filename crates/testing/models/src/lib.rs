//! `stateright` models of kenvat's two most intricate protocols. `docs/internals/models.md` lists what they cover and omit.

pub mod escrow;
pub mod escrow_batches;
pub mod escrow_fills;
pub mod escrow_groups;
pub mod forks;
pub mod rejoin;
pub mod resume;
