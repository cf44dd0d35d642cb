//! Tests of the SDK, the system contracts and the examples, on the real kernel and sandbox.

mod clock_steps;
mod disk_space;
mod escrow;
mod escrow_conversion;
mod escrow_runtime;
mod examples;
mod exchange_flaws;
mod exhaustion;
mod history;
mod hostile;
mod idempotency;
mod large_upgrade;
mod ledger;
mod ledgers;
mod market;
mod marketplace_examples;
mod one_way_calls;
mod partitions;
mod policy;
mod properties;
mod random_calls;
mod revocation;
mod scale;
mod sdk;
mod settlement;
mod upgrade;
