//! Creates, upgrades, suspends and deletes vats.

pub mod awaited_calls;
pub mod drain;
pub mod lifecycle;
pub mod reclamation;
pub mod upgrade;
