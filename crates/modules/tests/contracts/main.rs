//! Tests of the SDK, the system contracts and the examples, on the real kernel and sandbox.
//!
//! `kenvat-native-ledger-tests` builds them again with `cfg(native_ledger)`, without those that need a Wasm ledger's module.
#![cfg_attr(native_ledger, allow(dead_code, unused_imports))]

mod approval_charges;
mod clock_steps;
mod disk_space;
mod escrow;
#[cfg(not(native_ledger))]
mod escrow_conversion;
mod escrow_runtime;
mod examples;
mod exchange_flaws;
mod exhaustion;
mod history;
mod hostile;
mod idempotency;
#[cfg(not(native_ledger))]
mod large_upgrade;
mod ledger;
#[cfg(not(native_ledger))]
mod ledger_conversion;
#[cfg(not(native_ledger))]
mod ledger_routing;
mod ledgers;
mod lost_state;
mod market;
mod marketplace_examples;
mod model;
mod one_way_built_in_calls;
mod one_way_calls;
mod partitions;
mod policy;
mod properties;
mod random_calls;
mod relay;
mod revocation;
mod scale;
mod sdk;
#[cfg(not(native_ledger))]
mod sdk_edge_cases;
mod seeds;
mod settlement;
mod upgrade;
