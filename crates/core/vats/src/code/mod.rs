//! The shard's Wasm modules: their storage, validation and interfaces.

pub mod interface;
pub mod module_loading;
pub mod modules;
