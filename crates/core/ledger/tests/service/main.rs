//! Runs several shards' services with channels whose delays the test chooses, without kernels, escrows or contracts.

mod cluster;
mod key_expiry;
mod limits;
mod order;
mod payouts;
mod progress;
mod repair;
mod revocations;
mod stuck_calls;
mod waits;
