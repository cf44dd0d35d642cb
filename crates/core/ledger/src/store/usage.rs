//! What each account and each of its tokens keeps in the ledgers of this shard, and the quotas on that.
//!
//! `max_purses` and `max_open_offers` apply to each ledger, and `max_shard_ledger_bytes` to all together. A resident hold is
//! counted only in memory, so that a swap writes no usage.

use kenvat_interface::AccountUsage;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{LEDGER_USAGE, TOKEN_LEDGER_BYTES};
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::{Failure, Host, get_user_share};
use serde::{Deserialize, Serialize};

use super::Store;
use super::failures::require;
use super::records::{modify_record, read_record};
use crate::ids::Owner;

/// The bytes for which a unit of the weight of a key or of an archived hold is charged.
pub const BYTES_PER_WEIGHT: u64 = 64;

/// What an account, or one of its tokens, has stored in one ledger.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredUsage {
    /// Includes spending facets.
    pub purse_count: u64,
    pub archived_hold_weight: u64,
    pub key_weight: u64,
}

impl From<AccountId> for Owner {
    fn from(account: AccountId) -> Self {
        Self { account, token: 0 }
    }
}

impl Owner {
    /// Returns the owners whose usage includes this one's: the whole account, and the token if there is one.
    #[inline]
    pub fn iterate_scopes(self) -> impl Iterator<Item = Self> {
        std::iter::once(self.account.into()).chain((self.token != 0).then_some(self))
    }

    /// Returns the limit of `quota` that `added_usage` would exceed, if any. `get_usage` returns the usage of a scope.
    #[inline]
    pub(crate) fn find_exceeded_limit(
        self,
        (added_usage, quota): (u64, u64),
        mut get_usage: impl FnMut(Self) -> Result<u64, StateError>,
    ) -> Result<Option<u64>, StateError> {
        let account_usage = get_usage(self.account.into())?;
        let (usage, limit) = if self.token == 0 {
            (account_usage, quota)
        } else {
            let token_usage = get_usage(self)?;
            (token_usage, get_user_share(quota, token_usage, account_usage))
        };
        Ok((usage.saturating_add(added_usage) > limit).then_some(limit))
    }

    /// Succeeds if `added_usage` of `resource` in `ledger` stays within `quota`.
    #[inline]
    pub(super) fn check_ledger_quota(
        self,
        (ledger, resource): (VatId, &str),
        (added_usage, quota): (u64, u64),
        get_usage: impl FnMut(Self) -> Result<u64, StateError>,
    ) -> Result<(), Failure> {
        let Some(limit) = self.find_exceeded_limit((added_usage, quota), get_usage)? else { return Ok(()) };
        let (account, share) = (self.account, if self.token == 0 { "its" } else { "a token's" });
        let reason = format!("account {account} would exceed {share} limit of {limit} {resource} in vat {ledger}");
        Err(Failure::new_refusal(kenvat_protocol::Status::QuotaExceeded, reason))
    }

    /// Succeeds if `added_bytes` stay within `max_shard_ledger_bytes`.
    #[inline]
    pub fn check_bytes(self, added_bytes: u64, host: &mut dyn Host) -> Result<(), Failure> {
        let quota = host.get_quotas(self.account)?.max_shard_ledger_bytes;
        self.check_bytes_against(added_bytes, quota, host)
    }

    #[inline]
    pub(super) fn check_bytes_against(self, added_bytes: u64, quota: u64, host: &mut dyn Host) -> Result<(), Failure> {
        let exceeded_limit = self.find_exceeded_limit((added_bytes, quota), |scope| match scope.token {
            0 => Ok(host.get_usage(scope.account)?.get_limited_ledger_bytes()),
            _ => Ok(read_record(scope.get_bytes_key(), host)?.unwrap_or(0)),
        })?;
        require!(
            exceeded_limit.is_none(),
            QuotaExceeded,
            "account {} would exceed {}max_shard_ledger_bytes, which a nearly full disk also lowers",
            self.account,
            if self.token == 0 { "" } else { "a token's half of " }
        );
        Ok(())
    }

    /// Adds `difference` to the owner's ledger bytes, without a check.
    pub fn charge_bytes(self, difference: i64, host: &mut dyn Host) -> Result<(), StateError> {
        let add_difference = |bytes: &mut u64| *bytes = bytes.saturating_add_signed(difference);
        if difference != 0 {
            add_difference(&mut host.modify_usage(self.account)?.ledger_bytes);
            if self.token != 0 {
                modify_record(self.get_bytes_key(), add_difference, host)?;
            }
        }
        Ok(())
    }

    /// Adds `difference` to the counter in `ledger` that `select_counter` returns, and charges `unit_bytes` for each unit of it.
    pub(super) fn charge_usage(
        self,
        ledger: VatId,
        select_counter: fn(&mut StoredUsage) -> &mut u64,
        (difference, unit_bytes): (i64, u64),
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        for scope in self.iterate_scopes() {
            let add_difference = |usage: &mut StoredUsage| {
                let counter = select_counter(usage);
                *counter = counter.saturating_add_signed(difference);
            };
            modify_record(scope.get_usage_key(ledger), add_difference, host)?;
        }
        self.charge_bytes(difference * unit_bytes as i64, host)
    }

    pub(super) fn read_usage(self, ledger: VatId, host: &mut dyn Host) -> Result<StoredUsage, StateError> {
        Ok(read_record(self.get_usage_key(ledger), host)?.unwrap_or_default())
    }

    fn get_usage_key(self, ledger: VatId) -> StateKey {
        StateKey::new(LEDGER_USAGE, [ledger.0, self.account.0, self.token])
    }

    fn get_bytes_key(self) -> StateKey {
        StateKey::new(TOKEN_LEDGER_BYTES, [self.account.0, self.token, 0])
    }
}

impl Store {
    /// Succeeds if `owner` has room in its `quota` of `max_open_offers` for `weight`, besides its holds and its `get_waiting_weight`.
    #[inline]
    pub fn check_offer_weight(
        &mut self,
        ledger: VatId,
        owner: Owner,
        (weight, quota): (u64, u64),
        get_waiting_weight: impl Fn(Owner) -> u64,
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        // Only an account that may be near its quota needs a lookup of its resident weight, and then a read of its archived one.
        let (holds, added_weight) = (&mut self.holds, get_waiting_weight(owner.account.into()) + weight);
        if holds.get_total_weight() + added_weight <= quota / 2
            || holds.get_resident_weight(ledger, owner.account.into()) + holds.archived_weight + added_weight
                <= quota / 2
        {
            return Ok(());
        }
        owner.check_ledger_quota((ledger, "open offers"), (weight, quota), |scope| {
            let weight = holds.get_resident_weight(ledger, scope) + get_waiting_weight(scope);
            Ok(weight + scope.read_usage(ledger, host)?.archived_hold_weight)
        })
    }

    /// Returns what `account` uses of `ledger` on this shard.
    pub fn get_usage(
        &mut self,
        ledger: VatId,
        account: AccountId,
        host: &mut dyn Host,
    ) -> Result<AccountUsage, StateError> {
        let (owner, clamp) = (Owner::from(account), |count: u64| u32::try_from(count).unwrap_or(u32::MAX));
        let usage = owner.read_usage(ledger, host)?;
        Ok(AccountUsage {
            offer_weight: clamp(usage.archived_hold_weight + self.holds.get_resident_weight(ledger, owner)),
            purse_count: clamp(usage.purse_count),
            key_weight: (usage.key_weight > 0).then(|| clamp(usage.key_weight)),
        })
    }
}
