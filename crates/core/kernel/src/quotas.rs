//! An account's quotas, stored as the values that differ from the defaults.

use std::collections::BTreeMap;

use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{AccountId, Status};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::KernelOptions;
use crate::overlay::StateOverlay;
use crate::storage_allowance::StorageAllowance;
use crate::tables::{QUOTA_OVERRIDES, create_key};
use crate::vats::{Quotas, Refusal};

/// Quotas or usage counters by name.
pub type NamedValues = BTreeMap<String, u64>;

/// A quota that homes and sessions enforce. [`Quotas`] lists those that every turn or call checks.
#[derive(Clone, Copy)]
pub struct AccountQuota {
    name: &'static str,
    default_limit: u64,
    /// The disk space that one unit of the quota is assumed to need.
    item_bytes: u64,
}

/// Applies on each shard.
pub const MAX_SESSIONS: AccountQuota =
    AccountQuota { name: "max_sessions", default_limit: 200_000, item_bytes: 64 << 10 };
pub const MAX_TOKENS: AccountQuota = AccountQuota { name: "max_tokens", default_limit: 1_000_000, item_bytes: 1024 };
/// Named references and directory entries together.
pub const MAX_NAMES: AccountQuota = AccountQuota { name: "max_names", default_limit: 1_000_000, item_bytes: 1024 };
pub const MAX_UPLOADED_BYTES: AccountQuota =
    AccountQuota { name: "max_uploaded_bytes", default_limit: 4 << 30, item_bytes: 1 };
/// The modules that the account's vats have brought to one shard, inline or from an upload.
pub const MAX_SHARD_MODULE_BYTES: AccountQuota =
    AccountQuota { name: "max_shard_module_bytes", default_limit: 8 << 30, item_bytes: 1 };

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaOverrides(pub NamedValues);

impl QuotaOverrides {
    pub fn read(account: AccountId, overlay: &StateOverlay, state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(overlay.read_record(state, create_key(QUOTA_OVERRIDES, account.0))?.unwrap_or_default())
    }

    /// Fails if `usage` exceeds `quota`, as lowered by `allowance`.
    pub fn check_usage(&self, quota: AccountQuota, allowance: StorageAllowance, usage: u64) -> Result<(), Refusal> {
        let limit = self.0.get(quota.name).copied().unwrap_or(quota.default_limit);
        check_lowered_limit(quota.name, limit, allowance.lower_limit(limit, quota.item_bytes), usage)
    }

    /// Returns every quota with its effective limit.
    pub fn to_limits(&self, options: &KernelOptions) -> NamedValues {
        let mut limits: NamedValues = convert_fields(&options.vats.default_quotas);
        let account_quotas = [MAX_SESSIONS, MAX_TOKENS, MAX_NAMES, MAX_UPLOADED_BYTES, MAX_SHARD_MODULE_BYTES];
        limits.extend(account_quotas.map(|quota| (quota.name.to_owned(), quota.default_limit)));
        limits.extend(self.0.clone());
        limits
    }

    pub fn to_vat_quotas(&self, options: &KernelOptions) -> Quotas {
        if self.0.is_empty() { options.vats.default_quotas } else { convert_fields(&self.to_limits(options)) }
    }
}

pub fn check_limit(quota_name: &str, limit: u64, usage: u64) -> Result<(), Refusal> {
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

/// Converts between a struct of `u64` fields and [`NamedValues`] that cover them.
pub fn convert_fields<T: DeserializeOwned>(value: &impl Serialize) -> T {
    let encoded = minicbor_serde::to_vec(value).expect("named integers serialize into a Vec");
    minicbor_serde::from_slice(&encoded).expect("both types are maps from the same names to integers")
}
