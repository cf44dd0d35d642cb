//! Every quota of an account, with its default.
//!
//! A shard stores only the [`QuotaOverrides`] that the operator has set, and derives the [`Quotas`] from them when it
//! loads the account. The other quotas therefore follow the defaults of the running version. While a disk is nearly full,
//! the [storage allowance](crate::storage_allowance) lowers them further.

use std::collections::BTreeMap;

use kenvat_protocol::Status;
use serde::{Deserialize, Serialize};

use crate::Refusal;

/// The default of `max_turn_fuel`. It suffices to rehash or sort a heap of the default maximum size.
pub const DEFAULT_TURN_FUEL: u64 = 64_000_000_000;

/// Quotas or usage counters by name.
pub type NamedValues = BTreeMap<String, u64>;

macro_rules! define_quotas {
    ($($(#[$note:meta])* $name:ident = $default:expr, $description:literal;)*) => {
        /// The limits of one account.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub struct Quotas {
            $(#[doc = $description] #[doc = ""] $(#[$note])* pub $name: u64,)*
        }

        impl Default for Quotas {
            fn default() -> Self {
                Self { $($name: $default,)* }
            }
        }

        impl Quotas {
            /// Each quota's name, and what it applies to.
            pub const DESCRIPTIONS: &[(&str, &str)] = &[$((stringify!($name), $description),)*];

            pub fn list_limits(&self) -> NamedValues {
                NamedValues::from([$((stringify!($name).to_owned(), self.$name),)*])
            }

            pub fn apply_overrides(&self, overrides: &QuotaOverrides) -> Self {
                Self { $($name: overrides.0.get(stringify!($name)).copied().unwrap_or(self.$name),)* }
            }
        }
    };
}

define_quotas! {
    max_turn_fuel = DEFAULT_TURN_FUEL, "The fuel of one turn. A [small heap](internals/vats.md#long-turns) gets less.";
    // It is 0 because steady use earns a reservation, and what one account has reserved is not there for the others. Raise it for
    // an account whose bursts must not wait for the pool. See `journal/cost-limiter.md`.
    fuel_per_second = 0, "What the account has [reserved](flow-control.md#reservations) of each kernel thread, at least. A whole thread is 3,000,000,000.";
    max_turn_written_bytes = 4 << 30, "Heap bytes that one turn writes";
    max_heap_bytes = 256 << 20, "The heap of one contract";
    max_shard_heap_bytes = 32 << 30, "The heaps of the account's contracts on one shard";
    max_shard_ledger_bytes = 8 << 30, "What the account keeps in the ledgers of one shard";
    // It is 0 because every replica's disk sets it aside, used or not. Raise it for an account that needs more than half of a
    // disk's pool, or that others must not crowd out. See `journal/disk-pool.md`.
    reserved_shard_disk_bytes = 0, "Disk space that is [set aside](internals/vats.md#disk-space) for the account on each shard";
    max_references = 1_000_000, "References that one contract holds";
    max_timers = 100_000, "Timers of one contract";
    max_vats = 1_000_000, "Contracts and ledgers in the cluster";
    /// It bounds, separately, those for the account's contracts, the account's calls to any contracts, and its calls to
    /// any ledgers.
    max_queued_messages = 50_000, "Messages that wait in the inboxes of one shard";
    /// It bounds those of the account's sessions, and of one contract. Its contracts share twice that.
    max_pending_calls = 3_000_000, "Unanswered calls on one shard";
    /// It bounds their references separately.
    max_session_event_bytes = 4 << 30, "Unconfirmed events of the account's sessions on one shard";
    /// Its waiting calls count too.
    max_shard_result_bytes = 8 << 30, "Results of the account's contracts that wait on one shard beyond their callers' space";
    max_purses = 5_000_000, "Purses in one ledger on one shard";
    max_open_offers = 2_500_000, "The weight of open offers in one ledger on one shard, or in one escrow. An ordinary offer weighs 1.";
    max_sessions = 200_000, "Sessions on one shard";
    max_tokens = 1_000_000, "Exported tokens";
    max_names = 1_000_000, "Named references and directory entries";
    max_uploaded_bytes = 4 << 30, "Uploaded modules";
    max_shard_module_bytes = 8 << 30, "Modules that the account's vats use on one shard";
}

/// The quotas that the operator has set for one account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaOverrides(pub NamedValues);

/// An account's quotas as the operator has configured them, and as the storage allowance has lowered them.
pub struct AccountQuotas {
    pub configured: Quotas,
    pub lowered: Quotas,
}

/// Fails with the quota's name if `usage` exceeds it, as in `check_quota!(quotas.max_names, name_count)`.
#[macro_export]
macro_rules! check_quota {
    ($quotas:ident.$name:ident, $usage:expr) => {
        $crate::check_lowered_limit(stringify!($name), $quotas.configured.$name, $quotas.lowered.$name, $usage)
    };
}

fn check_limit(quota_name: &str, limit: u64, usage: u64) -> Result<(), Refusal> {
    if usage <= limit {
        return Ok(());
    }
    Err(Refusal::new(
        Status::QuotaExceeded,
        format!("{usage} would exceed the account's quota {quota_name} of {limit}"),
    ))
}

/// Like [`check_limit`], for a quota that a nearly full disk may have lowered from `limit` to `lowered_limit`.
pub fn check_lowered_limit(quota_name: &str, limit: u64, lowered_limit: u64, usage: u64) -> Result<(), Refusal> {
    check_limit(quota_name, limit, usage)?;
    check_limit(quota_name, lowered_limit, usage).map_err(|Refusal { status, reason, .. }| {
        Refusal::new(
            status,
            format!("{reason}, which is lowered from {limit} because a disk of the shard is nearly full"),
        )
    })
}
