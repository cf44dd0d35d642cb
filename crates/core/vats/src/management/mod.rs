//! Creates, upgrades, suspends and deletes vats.

pub mod awaited_calls;
pub mod drain;
pub mod export;
pub mod lifecycle;
pub mod lost_ids;
mod module_wait;
pub mod reclamation;
pub mod upgrade;
