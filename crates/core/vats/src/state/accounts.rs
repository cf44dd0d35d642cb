//! The quotas and usage of the accounts on the shard.

use std::collections::BTreeSet;

use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{AccountId, Timestamp};
use kenvat_shard_state::{
    AccountQuotas, AccountStatus, DiskPool, QuotaOverrides, Quotas, StorageAllowance, Usage, get_overrides_key,
};

use crate::{Shared, VatContext, Vats};

impl Vats {
    /// Replaces the overrides of `account` on this shard, from its next turn on.
    pub fn set_quota_overrides(
        &mut self,
        account: AccountId,
        overrides: &QuotaOverrides,
        context: &mut VatContext,
    ) -> Result<(), StateError> {
        let Shared { accounts, overlay, .. } = &mut self.shared;
        if accounts.get_overrides(account, context.state)? != *overrides {
            accounts.set_overrides(account, overrides, overlay);
            context.runtime.cost_limiter.set_configured_rate(account, accounts.get_reserved_rate(account));
            self.shared.disabled_accounts.extend(overrides.get_status().check_enabled(account).err().map(|_| account));
        }
        Ok(())
    }

    /// Returns all quotas of `account`, for [`check_quota`](kenvat_shard_state::check_quota).
    pub fn get_account_quotas(
        &mut self,
        account: AccountId,
        context: &mut VatContext,
    ) -> Result<AccountQuotas, StateError> {
        self.shared.accounts.get_account_quotas(account, context.state)
    }

    /// Returns the stored overrides of up to `limit` accounts in the order of their ids, from `first_account`.
    pub fn list_quota_overrides(
        &self,
        first_account: AccountId,
        limit: usize,
        context: &mut VatContext,
    ) -> Result<Vec<(AccountId, QuotaOverrides)>, StateError> {
        let range = get_overrides_key(first_account)..=get_overrides_key(AccountId(u64::MAX));
        let records = self.shared.overlay.scan_records(context.state, range, limit)?;
        Ok(Vec::from_iter(records.into_iter().map(|(key, overrides)| (AccountId(key.parts[0]), overrides))))
    }

    #[inline]
    pub fn get_account_status(
        &mut self,
        account: AccountId,
        context: &mut VatContext,
    ) -> Result<AccountStatus, StateError> {
        self.shared.accounts.read_status(account, context.state)
    }

    pub fn get_quota_overrides(
        &mut self,
        account: AccountId,
        context: &mut VatContext,
    ) -> Result<QuotaOverrides, StateError> {
        self.shared.accounts.get_overrides(account, context.state)
    }

    /// Returns the quotas of `account`, as lowered by the storage allowance.
    pub fn get_quotas(&mut self, account: AccountId, context: &mut VatContext) -> Result<Quotas, StateError> {
        self.shared.accounts.read_quotas(account, context.state)
    }

    pub fn default_quotas(&self) -> &Quotas {
        self.shared.accounts.default_quotas()
    }

    /// Returns what the shard's disks permit `account`.
    #[inline]
    pub fn get_allowance(
        &mut self,
        account: AccountId,
        context: &mut VatContext,
    ) -> Result<StorageAllowance, StateError> {
        if self.shared.accounts.disk_pool.is_limiting() {
            self.shared.accounts.load_account(account, context.state)?;
        }
        Ok(self.shared.accounts.get_allowance(account))
    }

    /// Returns whether the ledger data of `account` has reached its allowance.
    pub fn is_ledger_space_full(
        &mut self,
        account: AccountId,
        state: &mut dyn StateReader,
    ) -> Result<bool, StateError> {
        self.shared.accounts.is_ledger_space_full(account, state)
    }

    /// Returns the reservation of the loaded `account`.
    pub fn get_reserved_disk_bytes(&self, account: AccountId) -> u64 {
        self.shared.accounts.get_reserved_disk_bytes(account)
    }

    pub fn set_storage_allowance(&mut self, allowance: StorageAllowance) {
        self.shared.accounts.disk_pool.allowance = allowance;
    }

    pub fn set_exhausted_accounts(&mut self, accounts: &BTreeSet<AccountId>) {
        let own_accounts = &mut self.shared.accounts.disk_pool.exhausted_accounts;
        if own_accounts != accounts {
            own_accounts.clone_from(accounts);
        }
    }

    pub fn disk_pool(&self) -> &DiskPool {
        &self.shared.accounts.disk_pool
    }

    pub fn granted_bytes(&self) -> u64 {
        self.shared.accounts.granted_bytes()
    }

    /// Returns the usage of `account` for a change that goes into the next batch.
    pub fn modify_usage(&mut self, account: AccountId, context: &mut VatContext) -> Result<&mut Usage, StateError> {
        self.shared.accounts.load_account(account, context.state)?;
        Ok(self.shared.accounts.modify_allocation(account))
    }

    /// Returns what `account` uses on this shard.
    pub fn get_usage(&mut self, account: AccountId, context: &mut VatContext) -> Result<Usage, StateError> {
        self.shared.accounts.load_account(account, context.state)?;
        Ok(*self.shared.accounts.get_usage(account))
    }

    /// Makes the next batches save the counters of all accounts.
    pub fn prepare_handover(&mut self, now: Timestamp) {
        self.shared.accounts.prepare_handover(now);
    }
}
