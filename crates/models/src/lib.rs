//! `stateright` models of kenvat's two most intricate protocols. `docs/models.md` lists what they cover and omit.

pub mod escrow;
pub mod partitions;
pub mod rejoin;
