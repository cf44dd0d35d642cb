//! Which vats are in memory: loading, eviction, and the followers' warm copies.

pub mod eviction;
pub mod instance;
pub mod loading;
pub mod memory_holders;
pub mod reloads;
pub mod standby;
pub mod working_set;
