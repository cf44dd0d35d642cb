//! Each account's quotas and usage on one shard.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kenvat_protocol::codec::{decode_trailer, decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, HashMap, Role, ShardId, Timestamp, VatId, tables};
use serde::{Deserialize, Serialize};

use crate::cost::FUEL_PER_NANOSECOND;
use crate::keys::GRANTED_BYTES_KEY;
use crate::object_ids::OPERATOR_ACCOUNT;
use crate::override_index::OverrideIndex;
use crate::usage_log::StoredSize;
use crate::{
    AccountQuotas, AccountStatus, DiskPool, DiskUsage, NamedValues, QuotaOverrides, Quotas, StateOverlay,
    StorageAllowance,
};

/// Owns the escrows, and is charged for the memory of all system contracts. No real account has this id.
pub const SYSTEM_ACCOUNT: AccountId = AccountId(0);
/// Its overrides are the defaults of all accounts, so that they reach every shard like an account's. No real account has this id.
pub const DEFAULTS_ACCOUNT: AccountId = AccountId(VatId::new(ShardId::ROOT, Role::Account, 0).0);
/// An account that has only run turns is written at most this much later, for its mean use.
const COUNTER_WRITE_DELAY: Duration = Duration::from_secs(10);
/// After the announcement of a change of leader, every batch writes the changed counters for this long. The worker repeats
/// the announcement each second.
const HANDOVER_PERIOD: Duration = Duration::from_secs(5);
const UNREPORTED_GRANT_BYTES: u64 = 8 << 20;
/// A smaller change of a shard's granted space is not reported.
const GRANT_STEP_BYTES: u64 = 1 << 20;
/// The most accounts that one batch writes for their counters.
const MAX_COUNTER_WRITE_COUNT: usize = 1024;
const REWOUND_ACCOUNTS_PER_STEP: usize = 64;

/// What one account uses. Turns of system contracts count for the account that caused them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub vat_count: u64,
    pub heap_bytes: u64,
    /// It includes the whole size of the account's journals.
    pub ledger_bytes: u64,
    pub queued_message_count: u64,
    /// The replies in the inboxes of the account's contracts. Like `queued_message_count`, opening the shard counts it again.
    pub queued_reply_bytes: u64,
    /// The unanswered calls of the account's contracts. It omits small changes of each resident one.
    pub contract_call_count: u64,
    /// The calls that the account's contracts have not answered, rounded down for each.
    pub owed_reply_count: u64,
    pub session_count: u64,
    /// This and the next two omit small changes of each session.
    pub pending_call_count: u64,
    pub session_event_bytes: u64,
    pub session_slot_bytes: u64,
    /// As stored, this and the next two count only the work of version 0.3.0 or earlier. The [`crate::UsageLog`] has the rest.
    pub turn_count: u64,
    pub fuel_used: u64,
    pub written_bytes: u64,
    /// It is stored at the end of the account's record.
    #[serde(skip)]
    pub disk: DiskUsage,
}

impl Usage {
    fn get_billed_bytes(&self, account: AccountId) -> u64 {
        if VatId(account.0).role() == Some(Role::Account) { self.heap_bytes + self.ledger_bytes } else { 0 }
    }

    pub fn list_values(&self) -> NamedValues {
        let encoded = minicbor_serde::to_vec(self).expect("named integers serialize into a Vec");
        minicbor_serde::from_slice(&encoded).expect("the struct is a map from names to integers")
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Account {
    /// Present if the account has overrides, so that loading the others takes one read. Its values are unused: version
    /// 0.1.0 stored the quotas that turns check here, and omitted it if all of those were the defaults.
    override_marker: Option<Box<[u64; 14]>>,
    #[serde(skip)]
    has_read_overrides: bool,
    /// The operator's overrides and their result. `None` follows the default quotas.
    #[serde(skip)]
    quotas: Option<Arc<(QuotaOverrides, Quotas)>>,
    usage: Usage,
    /// The result of [`Usage::get_granted_bytes`] when the account was last written.
    granted_bytes: u64,
    /// A copy of [`Usage::disk`] from that time.
    #[serde(deserialize_with = "decode_trailer")]
    disk_usage: DiskUsage,
    #[serde(skip)]
    stored_size: StoredSize,
    #[serde(skip)]
    is_dirty: bool,
    #[serde(skip)]
    has_unwritten_counters: bool,
}

impl Account {
    #[inline]
    fn get_status(&self) -> AccountStatus {
        self.quotas.as_ref().map_or(AccountStatus::Enabled, |custom| custom.0.get_status())
    }
}

/// A write-back cache that keeps every account it has read. Only the operator creates accounts, which bounds it.
pub struct Accounts {
    /// The defaults of the running version, and those with the operator's changes.
    built_in_quotas: Quotas,
    default_quotas: Quotas,
    accounts: HashMap<AccountId, Account>,
    override_index: OverrideIndex,
    dirty_accounts: Vec<AccountId>,
    size_rewind_cursor: Option<AccountId>,
    /// The accounts of the open batch, with the keys of their undone sizes.
    rewound_sizes: Vec<(AccountId, Vec<StateKey>)>,
    /// The accounts whose counters have changed, each after the time of the last batch before that.
    counted_accounts: VecDeque<(Timestamp, AccountId)>,
    last_batch_time: Timestamp,
    /// The end of the [`HANDOVER_PERIOD`].
    handover_end: Timestamp,
    pub disk_pool: DiskPool,
    /// The sum of [`Account::granted_bytes`] over all accounts, loaded or not.
    granted_bytes: u64,
}

/// Returns whether the operator's changes of the default quotas apply to `account`. The operator's own quotas bound the feed of
/// settlements, and the sessions that can undo such a change.
fn is_tenant(account: AccountId) -> bool {
    account != OPERATOR_ACCOUNT && account != SYSTEM_ACCOUNT
}

pub fn get_account_key(account: AccountId) -> StateKey {
    StateKey::new(tables::ACCOUNT_USAGE, [account.0, 0, 0])
}

/// Returns the keys that loading `account` reads.
pub fn list_account_keys(account: AccountId) -> [StateKey; 3] {
    [get_account_key(account), get_overrides_key(account), StoredSize::get_current_key(account)]
}

pub fn get_overrides_key(account: AccountId) -> StateKey {
    tables::create_key(tables::QUOTA_OVERRIDES, account.0)
}

impl Accounts {
    pub(crate) fn new(default_quotas: Quotas) -> Self {
        let (accounts, dirty_accounts) = Default::default();
        Self {
            built_in_quotas: default_quotas,
            default_quotas,
            accounts,
            override_index: OverrideIndex::default(),
            dirty_accounts,
            counted_accounts: VecDeque::new(),
            last_batch_time: Timestamp::ZERO,
            handover_end: Timestamp::ZERO,
            disk_pool: DiskPool::default(),
            granted_bytes: 0,
            size_rewind_cursor: None,
            rewound_sizes: Vec::new(),
        }
    }

    pub fn open(default_quotas: Quotas, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let granted_bytes = state.read_value(GRANTED_BYTES_KEY)?.map_or(Ok(0), |value| decode_value(&value))?;
        let (disk_pool, override_index) = (DiskPool::open(state)?, OverrideIndex::open(state)?);
        let mut accounts = Self { granted_bytes, disk_pool, override_index, ..Self::new(default_quotas) };
        if let Some(value) = state.read_value(get_overrides_key(DEFAULTS_ACCOUNT))? {
            accounts.set_defaults(&decode_value(&value)?);
        }
        accounts.load_account(SYSTEM_ACCOUNT, state)?;
        if !StoredSize::has_any_record(state)? {
            accounts.record_earlier_sizes(state)?;
        }
        Ok(accounts)
    }

    /// Starts to count what an earlier release has stored, even for accounts that stay idle.
    fn record_earlier_sizes(&mut self, state: &mut dyn StateReader) -> Result<(), StateError> {
        let range = StateKey::get_prefix_range(tables::ACCOUNT_USAGE, &[]);
        for (key, account) in StateOverlay::default().scan_records::<Account>(state, range, usize::MAX)? {
            let id = AccountId(key.parts[0]);
            if account.usage.get_billed_bytes(id) > 0 {
                self.load_account(id, state)?;
                self.modify_account(id);
            }
        }
        Ok(())
    }

    /// Starts a search for stored sizes whose dates a reset of the time has left in the future. That reset must have committed.
    pub fn start_size_rewind(&mut self) {
        self.size_rewind_cursor = Some(AccountId(0));
    }

    pub fn is_size_rewind_due(&self) -> bool {
        self.size_rewind_cursor.is_some()
    }

    /// Continues that search for some accounts.
    #[cold]
    pub fn rewind_sizes(&mut self, time_us: u64, state: &mut dyn StateReader) -> Result<(), StateError> {
        for _ in 0..REWOUND_ACCOUNTS_PER_STEP {
            let Some(first) = self.size_rewind_cursor.take() else { break };
            let Some((id, is_ahead)) = StoredSize::find_next_account(first, time_us, state)? else { break };
            self.size_rewind_cursor = id.0.checked_add(1).map(AccountId);
            if is_ahead {
                self.load_account(id, state)?;
                let undone_keys = self.modify_account(id).stored_size.rewind_size(id, time_us, state)?;
                self.rewound_sizes.push((id, undone_keys));
            }
        }
        Ok(())
    }

    /// Returns the space that the accounts can fill without taking more from the pool. The disk's reserve covers a small amount.
    pub fn granted_bytes(&self) -> u64 {
        let total_bytes = self.granted_bytes.saturating_add(self.disk_pool.sum_unused_bytes());
        total_bytes.saturating_sub(UNREPORTED_GRANT_BYTES) / GRANT_STEP_BYTES * GRANT_STEP_BYTES
    }

    /// Must precede every other use of `account`.
    pub fn load_account(&mut self, account: AccountId, state: &mut dyn StateReader) -> Result<(), StateError> {
        if self.accounts.contains_key(&account) { Ok(()) } else { self.read_account(account, state) }
    }

    #[cold]
    fn read_account(&mut self, id: AccountId, state: &mut dyn StateReader) -> Result<(), StateError> {
        let stored = state.read_value(get_account_key(id))?.map(|value| decode_value(&value)).transpose()?;
        let mut account: Account = stored.unwrap_or_default();
        (account.usage.queued_message_count, account.usage.queued_reply_bytes) = (0, 0);
        account.stored_size = StoredSize::read_current(id, state)?;
        account.usage.disk = account.disk_usage;
        if account.override_marker.is_some() || !is_tenant(id) {
            self.read_overrides(id, &mut account, state)?;
        }
        self.accounts.insert(id, account);
        Ok(())
    }

    /// Loads `id` with all of its overrides, including those that version 0.1.0 stored without a marker.
    fn load_overrides(&mut self, id: AccountId, state: &mut dyn StateReader) -> Result<(), StateError> {
        self.load_account(id, state)?;
        if !self.accounts[&id].has_read_overrides {
            let mut account = self.accounts[&id].clone();
            self.read_overrides(id, &mut account, state)?;
            self.accounts.insert(id, account);
        }
        Ok(())
    }

    /// Returns the memory that holds `account`, to be prefetched.
    #[inline]
    pub fn find_record(&self, account: AccountId) -> Option<&impl Sized> {
        self.accounts.get(&account)
    }

    /// Returns all quotas of `account`, for [`check_quota`](crate::check_quota).
    pub fn get_account_quotas(
        &mut self,
        account: AccountId,
        state: &mut dyn StateReader,
    ) -> Result<AccountQuotas, StateError> {
        self.load_overrides(account, state)?;
        Ok(AccountQuotas { configured: *self.get_configured_quotas(account), lowered: self.get_quotas(account) })
    }

    pub fn get_overrides(
        &mut self,
        account: AccountId,
        state: &mut dyn StateReader,
    ) -> Result<QuotaOverrides, StateError> {
        self.load_overrides(account, state)?;
        Ok(self.accounts[&account].quotas.as_ref().map(|custom| custom.0.clone()).unwrap_or_default())
    }

    /// Returns whether `account` is known to be enabled and to have the default quotas. It need not be loaded.
    #[inline]
    fn follows_defaults(&self, account: AccountId) -> bool {
        is_tenant(account) && !self.override_index.may_contain(account)
    }

    #[inline]
    pub fn read_status(
        &mut self,
        account: AccountId,
        state: &mut dyn StateReader,
    ) -> Result<AccountStatus, StateError> {
        if self.follows_defaults(account) {
            return Ok(AccountStatus::Enabled);
        }
        self.load_account(account, state)?;
        Ok(self.accounts[&account].get_status())
    }

    /// Like [`Self::get_quotas`], for an `account` that need not be loaded, and may stay so.
    #[inline]
    pub fn read_quotas(&mut self, account: AccountId, state: &mut dyn StateReader) -> Result<Quotas, StateError> {
        if self.follows_defaults(account) && !self.disk_pool.is_limiting() {
            return Ok(self.default_quotas);
        }
        self.load_account(account, state)?;
        Ok(self.get_quotas(account))
    }

    /// Replaces the overrides of the loaded `account`.
    pub fn set_overrides(&mut self, account: AccountId, overrides: &QuotaOverrides, overlay: &mut StateOverlay) {
        overlay.put_record(get_overrides_key(account), overrides);
        self.override_index.insert_account(account);
        if account == DEFAULTS_ACCOUNT {
            self.set_defaults(overrides);
        }
        let quotas = self.derive_quotas(account, overrides.clone());
        let record = self.modify_account(account);
        (record.quotas, record.override_marker) = (Some(quotas), Some(Box::default()));
    }

    fn set_defaults(&mut self, overrides: &QuotaOverrides) {
        self.default_quotas = self.built_in_quotas.apply_overrides(overrides);
        let tenants = self.accounts.iter_mut().filter(|&(&id, _)| is_tenant(id));
        for custom in tenants.filter_map(|(_, account)| account.quotas.as_mut()) {
            *custom = Arc::new((custom.0.clone(), self.default_quotas.apply_overrides(&custom.0)));
        }
    }

    /// Returns the quotas of an account without overrides.
    pub fn default_quotas(&self) -> &Quotas {
        &self.default_quotas
    }

    fn read_overrides(
        &mut self,
        id: AccountId,
        account: &mut Account,
        state: &mut dyn StateReader,
    ) -> Result<(), StateError> {
        let overrides = state.read_value(get_overrides_key(id))?.map(|value| decode_value(&value)).transpose()?;
        let overrides = overrides.or_else(|| (!is_tenant(id)).then(QuotaOverrides::default));
        account.quotas = overrides.map(|overrides| self.derive_quotas(id, overrides));
        account.has_read_overrides = true;
        Ok(())
    }

    fn derive_quotas(&self, id: AccountId, overrides: QuotaOverrides) -> Arc<(QuotaOverrides, Quotas)> {
        let quotas =
            if is_tenant(id) { &self.default_quotas } else { &self.built_in_quotas }.apply_overrides(&overrides);
        Arc::new((overrides, quotas))
    }

    /// Returns a copy that holds only `account`, for a job.
    pub fn copy_account(&self, account: AccountId) -> Self {
        let accounts = HashMap::from_iter([(account, self.accounts[&account].clone())]);
        Self { accounts, disk_pool: self.disk_pool.copy_account(account), ..Self::new(self.default_quotas) }
    }

    /// Returns the quotas as lowered by the storage allowance.
    #[inline]
    pub fn get_quotas(&self, account: AccountId) -> Quotas {
        self.select_quotas(account, |quotas| *quotas)
    }

    /// Applies `select` to the result of [`Self::get_quotas`], without copying all of that.
    #[inline]
    pub fn select_quotas<T>(&self, account: AccountId, select: impl FnOnce(&Quotas) -> T) -> T {
        let quotas = self.get_configured_quotas(account);
        if self.disk_pool.is_limiting() {
            return select(&self.get_allowance(account).lower_quotas(quotas, self.get_usage(account)));
        }
        select(quotas)
    }

    /// Returns what the shard's disks permit the loaded `account`.
    #[inline]
    pub fn get_allowance(&self, account: AccountId) -> StorageAllowance {
        if !self.disk_pool.is_limiting() {
            return self.disk_pool.allowance;
        }
        self.disk_pool.get_allowance(account, self.get_configured_quotas(account).reserved_shard_disk_bytes)
    }

    /// Returns whether the ledger data of `account` has reached its allowance.
    #[inline]
    pub fn is_ledger_space_full(
        &mut self,
        account: AccountId,
        state: &mut dyn StateReader,
    ) -> Result<bool, StateError> {
        if !self.disk_pool.is_limiting() {
            return Ok(false);
        }
        self.load_account(account, state)?;
        Ok(self.get_allowance(account).is_ledger_space_full(self.get_usage(account)))
    }

    /// Returns the larger of the reservations that the operator has set for `account` and that it has earned.
    pub fn get_reserved_disk_bytes(&self, account: AccountId) -> u64 {
        self.get_configured_quotas(account).reserved_shard_disk_bytes.max(self.disk_pool.get_earned_bytes(account))
    }

    /// Returns the quotas that the operator has set. Only exceeding one of these is a contract's own fault.
    #[inline]
    pub fn get_configured_quotas(&self, account: AccountId) -> &Quotas {
        self.accounts[&account].quotas.as_ref().map_or(&self.default_quotas, |custom| &custom.1)
    }

    /// Returns the loaded accounts that have reached their allowance.
    pub fn list_exhausted_accounts(&self) -> BTreeSet<AccountId> {
        if !self.disk_pool.is_limiting() {
            return BTreeSet::new();
        }
        let is_exhausted = |&id: &AccountId| {
            let used_bytes = self.get_usage(id).get_disk_bytes();
            id != SYSTEM_ACCOUNT && self.get_allowance(id).get_bytes().is_some_and(|bytes| used_bytes >= bytes.max(1))
        };
        self.accounts.keys().copied().filter(is_exhausted).collect()
    }

    /// Returns the nanoseconds per second that the operator has reserved for `account`, which need not be loaded.
    pub fn get_reserved_rate(&self, account: AccountId) -> u64 {
        let record = if self.follows_defaults(account) { None } else { self.accounts.get(&account) };
        let custom_quotas = record.and_then(|account| account.quotas.as_ref());
        custom_quotas.map_or(&self.default_quotas, |custom| &custom.1).fuel_per_second / FUEL_PER_NANOSECOND
    }

    pub fn get_usage(&self, account: AccountId) -> &Usage {
        &self.accounts[&account].usage
    }

    /// An `account` that is not loaded has no vat with an inbox.
    pub fn get_queued_reply_bytes(&self, account: AccountId) -> u64 {
        self.accounts.get(&account).map_or(0, |account| account.usage.queued_reply_bytes)
    }

    pub fn get_unused_ledger_bytes(&self, account: AccountId) -> u64 {
        self.get_quotas(account)
            .max_shard_ledger_bytes
            .saturating_sub(self.get_usage(account).get_limited_ledger_bytes())
    }

    /// A token for less than its whole account leaves half of the quota to its owner.
    pub fn get_unused_delegated_ledger_bytes(&self, account: AccountId) -> u64 {
        self.get_unused_ledger_bytes(account).saturating_sub(self.get_quotas(account).max_shard_ledger_bytes / 2)
    }

    /// Returns the usage for a change that goes into the next batch.
    pub fn modify_allocation(&mut self, account: AccountId) -> &mut Usage {
        &mut self.modify_account(account).usage
    }

    /// Makes a batch write the account within [`COUNTER_WRITE_DELAY`].
    #[inline]
    pub fn record_activity(&mut self, id: AccountId) {
        let account = self.accounts.get_mut(&id).expect("the account is loaded");
        if !std::mem::replace(&mut account.has_unwritten_counters, true) {
            self.counted_accounts.push_back((self.last_batch_time, id));
        }
    }

    /// Changes `queued_message_count`, which need not be written because opening the shard counts it again.
    pub fn update_queued_count(&mut self, account: AccountId, difference: i64) {
        let count = &mut self.accounts.get_mut(&account).expect("the account is loaded").usage.queued_message_count;
        *count = count.strict_add_signed(difference);
    }

    pub fn update_queued_reply_bytes(&mut self, account: AccountId, difference: i64) {
        let bytes = &mut self.accounts.get_mut(&account).expect("the account is loaded").usage.queued_reply_bytes;
        *bytes = bytes.strict_add_signed(difference);
    }

    fn modify_account(&mut self, id: AccountId) -> &mut Account {
        let account = self.accounts.get_mut(&id).expect("the account is loaded");
        if !std::mem::replace(&mut account.is_dirty, true) {
            self.dirty_accounts.push(id);
        }
        account
    }

    pub fn has_changes(&self) -> bool {
        !self.dirty_accounts.is_empty()
    }

    /// Makes all counters due, because another replica is about to lead.
    pub fn prepare_handover(&mut self, now: Timestamp) {
        self.handover_end = now + HANDOVER_PERIOD;
    }

    /// Returns when the first of `counted_accounts` must be written.
    fn get_counter_deadline(&self) -> Timestamp {
        match self.counted_accounts.front() {
            Some(&(time, _)) if time < self.handover_end => time,
            Some(&(time, _)) => time + COUNTER_WRITE_DELAY,
            None => Timestamp::MAX,
        }
    }

    /// Returns when [`Self::save_due_counters`] next has work.
    pub fn next_deadline(&self) -> Timestamp {
        if self.has_changes() { Timestamp::MAX } else { self.get_counter_deadline() }
    }

    /// Requests a batch if counters are due, because an idle shard has none.
    pub fn save_due_counters(&mut self, now: Timestamp) {
        self.disk_pool.renew_growth_steps(now);
        if self.next_deadline() <= now {
            self.modify_account(self.counted_accounts[0].1);
        }
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch, now: Timestamp, time_us: u64) {
        self.last_batch_time = now;
        for _ in 0..MAX_COUNTER_WRITE_COUNT {
            let is_due = self.get_counter_deadline() <= now;
            let Some((_, id)) = self.counted_accounts.pop_front_if(|_| is_due) else { break };
            self.modify_account(id).has_unwritten_counters = false;
        }
        self.disk_pool.update_earnings(batch, now);
        for (id, undone_keys) in self.rewound_sizes.drain(..) {
            undone_keys.into_iter().for_each(|key| batch.delete(key));
            batch.put(StoredSize::get_current_key(id), &encode_value(&self.accounts[&id].stored_size));
        }
        let previous_granted_bytes = self.granted_bytes;
        for id in self.dirty_accounts.drain(..) {
            let account = self.accounts.get_mut(&id).expect("a dirty account is loaded");
            account.is_dirty = false;
            // Nobody could free the registrations that a deleted account leaves behind.
            let is_deleted = matches!(account.get_status(), AccountStatus::Deleted { .. });
            let billed_bytes = if is_deleted { 0 } else { account.usage.get_billed_bytes(id) };
            account.stored_size.record_size(id, billed_bytes, time_us, batch);
            account.disk_usage = account.usage.disk;
            // The ledgers' heaps are counted for the accounts that grew them.
            let mut granted_bytes = 0;
            if ![SYSTEM_ACCOUNT, DEFAULTS_ACCOUNT].contains(&id) {
                let quotas = account.quotas.as_ref().map_or(&self.default_quotas, |custom| &custom.1);
                self.disk_pool.update_user(id, &account.usage, quotas.reserved_shard_disk_bytes, batch);
                granted_bytes = account.usage.get_granted_bytes();
            }
            self.granted_bytes += granted_bytes;
            self.granted_bytes -= std::mem::replace(&mut account.granted_bytes, granted_bytes);
            if account.override_marker.is_none() && account.usage == Usage::default() {
                batch.delete(get_account_key(id));
            } else {
                batch.put(get_account_key(id), &encode_value(account));
            }
        }
        match self.granted_bytes {
            granted_bytes if granted_bytes == previous_granted_bytes => {}
            0 => batch.delete(GRANTED_BYTES_KEY),
            granted_bytes => batch.put(GRANTED_BYTES_KEY, &encode_value(&granted_bytes)),
        }
    }
}
