//! The order of a ledger's calls, its failures, and its limits for tokens.

mod audit_costs;
mod call_order;
mod destination_checks;
mod keys;
mod lost_turns;
mod outages;
mod payees;
pub mod quotas;
pub mod released_code;
mod reports;

use kenvat_interface::Handle;
use kenvat_protocol::ShardId;

use crate::market::{Ledger, Market};
use crate::partitions::list_partitions;

const NO_MEMO: Option<&str> = None;

#[track_caller]
fn open_purse(market: &mut Market, ledger: Ledger, amount: u64, partition: u32) -> Handle {
    market.call(ledger.treasury, "withdraw", &(amount, partition)).unwrap()
}

/// Returns the index and the shard of the second or third partition of the oldest ledger. The test's sessions do not need
/// that shard.
fn find_stoppable_partition(market: &mut Market) -> (u32, ShardId) {
    let partitions = list_partitions(market);
    let index = crate::partitions::find_stoppable_partition(market, &partitions);
    (index as u32, partitions[index].shard())
}
