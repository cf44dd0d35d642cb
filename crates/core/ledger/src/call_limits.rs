//! Bounds the calls that wait at an entry, and the steps that wait on a shard.
//!
//! They are all in memory. A new leader reads them at once, which must take much less time than the pause after which a worker
//! loses its shards, because the next leader would repeat it.

use kenvat_protocol::Status;
use kenvat_shard_state::{Failure, Host};

use crate::call::Call;
use crate::ids::Owner;

/// A call weighs 1 for each started multiple of this size.
pub(crate) const BYTES_PER_WEIGHT: usize = 256;
/// The weight of an account's calls is limited to `max_pending_calls` divided by this.
const PENDING_CALLS_PER_WEIGHT: u64 = 32;
/// The least such limit, and what cancels and settings can use beyond it.
const RESERVE_WEIGHT: u64 = 4_096;
/// From this number of waiting calls of all accounts on, each has only [`RESERVE_WEIGHT`], unless its quota permits more calls.
const CONGESTED_CALL_COUNT: u64 = 1 << 17;

/// Each further this many calls halve [`RESERVE_WEIGHT`], down to [`MIN_RESERVE_WEIGHT`], so that more accounts add little.
const HALVING_CALL_COUNT: u64 = 1 << 15;
const MIN_RESERVE_WEIGHT: u64 = 16;

fn get_reserve_weight(call_count: usize) -> u64 {
    let halving_count = (call_count as u64).saturating_sub(CONGESTED_CALL_COUNT) / HALVING_CALL_COUNT;
    (RESERVE_WEIGHT >> halving_count.min(32)).max(MIN_RESERVE_WEIGHT)
}

pub(crate) fn get_weight(call: &Call) -> u64 {
    call.estimate_bytes().div_ceil(BYTES_PER_WEIGHT) as u64
}

/// Returns the limit of an account's weight while `call_count` calls of all accounts wait. Large ones
/// [count as several](crate::store::slots::SlotTable::get_load).
pub fn get_weight_limit(max_pending_calls: u64, call_count: usize) -> u64 {
    let limit = (max_pending_calls / PENDING_CALLS_PER_WEIGHT).max(RESERVE_WEIGHT);
    if (call_count as u64) < limit.max(CONGESTED_CALL_COUNT) { limit } else { get_reserve_weight(call_count) }
}

/// Succeeds if the owner of `call` may add it to `call_count` waiting calls. `get_usage` returns the weight of an account's or a user's.
/// Returns the account's `max_pending_calls`.
pub(crate) fn check_weight(
    call: &Call,
    get_usage: impl Fn(Owner) -> u64,
    call_count: usize,
    host: &mut dyn Host,
) -> Result<u64, Failure> {
    let quota = host.get_quotas(call.owner.account)?.max_pending_calls;
    let limit = get_weight_limit(quota, call_count);
    let raised_limit = limit + u64::from(call.can_overtake()) * get_reserve_weight(call_count);
    let exceeded_limit =
        call.owner.find_exceeded_limit((get_weight(call), raised_limit), |owner| Ok(get_usage(owner)))?;
    if exceeded_limit.is_none() || call.is_converted {
        return Ok(quota);
    }
    let share = if call.owner.is_delegated() { "a token's share of " } else { "" };
    let reason = format!(
        "the account's waiting calls of ledgers would exceed {share}{limit} on one shard, which follows from its quota \
         max_pending_calls of {quota} and the shard's {call_count} waiting calls"
    );
    Err(Failure::new_refusal(Status::QuotaExceeded, reason))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thousands_of_accounts_at_their_limits_add_few_calls() {
        let mut call_count = 0;
        for _ in 0..5_000 {
            let mut weight = 0;
            while weight < get_weight_limit(3_000_000, call_count) {
                (weight, call_count) = (weight + 1, call_count + 1);
            }
        }
        assert!(call_count < 500_000, "{call_count} calls wait");
    }
}
