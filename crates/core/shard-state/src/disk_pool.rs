//! Divides a disk into a reservation for each account and one pool for the rest. See `journal/disk-pool.md`.
//!
//! A shard lists its large accounts. Each worker adds up those lists for its disk, and an account that has borrowed more than the
//! pool still holds is *exhausted*: it grows only within its reservation. One account therefore leaves about half of the pool.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{DISK_USERS, create_key};
use kenvat_protocol::{AccountId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::keys::scan_keys;
use crate::{MAX_SMALL_REPLY_BYTES, StorageAllowance, Usage};

/// A smaller account has no entry, unless the operator has reserved space for it.
const MIN_LISTED_BYTES: u64 = 16 << 20;
/// The most accounts in each list of one shard's report.
const MAX_LISTED_COUNT: usize = 16;
/// An entry follows its account in steps of this size.
const ENTRY_STEP_BYTES: u64 = 4 << 20;
/// An earned reservation approaches 5/4 of its account's use with this time constant.
const EARNING_TIME: Duration = Duration::from_secs(24 * 3600);
const EARNING_INTERVAL: Duration = Duration::from_secs(600);
/// In each interval, an account's heaps can grow by this part of the shard's part of the pool, or by the minimum.
const GROWTH_STEP_INTERVAL: Duration = Duration::from_millis(300);
const GROWTH_STEP_DIVISOR: u64 = 4;
const MIN_GROWTH_STEP_BYTES: u64 = 64 << 20;
/// A small reply with its key and header.
const SAVED_REPLY_BYTES: u64 = MAX_SMALL_REPLY_BYTES + 64;

/// The differences between an account's [`Usage`] and its disk space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    /// The parts of `heap_bytes` and `ledger_bytes` that cannot be written without passing the allowance again.
    pub unstored_heap_bytes: u64,
    pub unstored_journal_bytes: u64,
    /// The references, timers and logs of the vats that have many.
    pub entry_bytes: u64,
    pub module_bytes: u64,
    /// What deleted accounts have added to `ledger_bytes`. The account pays for it, but its quota does not count it.
    #[serde(deserialize_with = "kenvat_protocol::codec::decode_trailer")]
    pub inherited_ledger_bytes: u64,
}

impl Usage {
    /// Returns what counts towards `max_shard_ledger_bytes`.
    #[inline]
    pub fn get_limited_ledger_bytes(&self) -> u64 {
        self.ledger_bytes.saturating_sub(self.disk.inherited_ledger_bytes)
    }

    pub(crate) fn get_stored_heap_bytes(&self) -> u64 {
        self.heap_bytes.saturating_sub(self.disk.unstored_heap_bytes)
    }

    pub(crate) fn get_stored_ledger_bytes(&self) -> u64 {
        self.ledger_bytes.saturating_sub(self.disk.unstored_journal_bytes)
    }

    /// Returns the space that the account can fill without passing a quota again: its heaps, of which only written words are
    /// stored, and a small reply for each pending call, which can wait at either end.
    pub(crate) fn get_granted_bytes(&self) -> u64 {
        let call_count = self.pending_call_count + self.contract_call_count + self.owed_reply_count;
        self.get_stored_heap_bytes() + call_count * SAVED_REPLY_BYTES
    }

    /// Returns an estimate of the account's disk space on the shard.
    pub fn get_disk_bytes(&self) -> u64 {
        let message_bytes = self.session_event_bytes + self.session_slot_bytes + self.queued_reply_bytes;
        self.get_granted_bytes()
            + self.get_stored_ledger_bytes()
            + message_bytes
            + self.disk.entry_bytes
            + self.disk.module_bytes
    }
}

/// What a shard's leader tells the workers of its replicas' nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    /// What the shard's accounts can fill without taking more from the pool.
    pub granted_bytes: u64,
    /// The part of that which large accounts have borrowed. It can exceed the pool, so it never counts as a use of the reserve.
    pub borrowed_grant_bytes: u64,
    /// The part of `granted_bytes` within reservations. The operator can set more than a disk has, so it is no growth of the node's data.
    pub reserved_grant_bytes: u64,
    /// The accounts that have the largest parts of `reserved_grant_bytes` through `reserved_shard_disk_bytes`.
    pub reservations: Vec<(AccountId, u64)>,
    /// The accounts that have taken the most from the pool.
    pub borrowers: Vec<(AccountId, u64)>,
}

impl DiskUse {
    /// `other_sizes` is what accounts have borrowed besides their [`Usage`].
    pub fn new(granted_bytes: u64, pool: &DiskPool, other_sizes: impl Iterator<Item = (AccountId, u64)>) -> Self {
        let borrowed_grant_bytes =
            pool.users.values().map(|user| user.granted_bytes.min(user.get_borrowed_bytes())).sum();
        let reserved_grant_bytes =
            pool.users.values().map(DiskUser::get_reserved_grant_bytes).fold(0, u64::saturating_add);
        let owners = pool.users.iter().filter(|(_, user)| user.configured_bytes > 0);
        let reservations = list_largest(owners.map(|(&account, user)| (account, user.get_reserved_grant_bytes())));
        let borrowed_sizes = pool.users.iter().map(|(&account, user)| (account, user.get_borrowed_bytes()));
        let borrowers = list_largest(borrowed_sizes.chain(other_sizes));
        Self { granted_bytes, borrowed_grant_bytes, reserved_grant_bytes, reservations, borrowers }
    }

    /// Returns the part of `granted_bytes` that is neither borrowed nor reserved.
    pub fn get_small_grant_bytes(&self) -> u64 {
        self.granted_bytes.saturating_sub(self.borrowed_grant_bytes).saturating_sub(self.reserved_grant_bytes)
    }

    /// Returns the accounts that have borrowed more than `spare_bytes` on all `shards` of a disk together.
    pub fn list_exhausted_accounts<'a>(shards: impl Iterator<Item = &'a Self>, spare_bytes: u64) -> Vec<AccountId> {
        let sums = sum_by_account(shards.flat_map(|shard| &shard.borrowers));
        sums.into_iter().filter(|&(_, bytes)| bytes > spare_bytes).map(|(account, _)| account).collect()
    }

    /// Sets the reservations on all `shards` of a disk aside, the smallest first, while they fit in `available_bytes`. One that
    /// the disk cannot hold would only keep every other account from the space that it has.
    pub fn fit_reservations<'a>(shards: impl Iterator<Item = &'a Self> + Clone, available_bytes: u64) -> ReservedSpace {
        let get_unlisted_bytes = |shard: &Self| {
            shard.reservations.iter().map(|&(_, bytes)| bytes).fold(shard.reserved_grant_bytes, u64::saturating_sub)
        };
        let unlisted_bytes = shards.clone().map(get_unlisted_bytes).fold(0, u64::saturating_add);
        let sums = sum_by_account(shards.flat_map(|shard| &shard.reservations));
        let mut sizes = Vec::from_iter(sums.into_values().chain([unlisted_bytes]));
        sizes.sort_unstable();
        let mut space = ReservedSpace::default();
        for size_bytes in sizes {
            if size_bytes <= available_bytes - space.set_aside_bytes {
                space.set_aside_bytes += size_bytes;
            } else {
                space.excess_bytes = space.excess_bytes.saturating_add(size_bytes);
            }
        }
        space
    }
}

/// The sums of the reservations that a disk can hold, and of the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReservedSpace {
    pub set_aside_bytes: u64,
    pub excess_bytes: u64,
}

fn list_largest(sizes: impl Iterator<Item = (AccountId, u64)>) -> Vec<(AccountId, u64)> {
    let rounded_sizes = sizes.map(|(account, bytes)| (account, bytes / ENTRY_STEP_BYTES * ENTRY_STEP_BYTES));
    let mut sizes = Vec::from_iter(rounded_sizes.filter(|&(_, bytes)| bytes >= MIN_LISTED_BYTES));
    sizes.sort_unstable_by_key(|&(account, bytes)| (Reverse(bytes), account));
    sizes.truncate(MAX_LISTED_COUNT);
    sizes
}

fn sum_by_account<'a>(sizes: impl Iterator<Item = &'a (AccountId, u64)>) -> BTreeMap<AccountId, u64> {
    let mut sums = BTreeMap::<AccountId, u64>::new();
    for &(account, bytes) in sizes {
        let sum = sums.entry(account).or_default();
        *sum = sum.saturating_add(bytes);
    }
    sums
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct DiskUser {
    used_bytes: u64,
    /// The part of that which may not be written yet.
    granted_bytes: u64,
    /// The operator's `reserved_shard_disk_bytes`.
    configured_bytes: u64,
    earned_bytes: u64,
    /// `used_bytes` at the start of the current growth step.
    #[serde(skip)]
    step_start_bytes: u64,
}

impl DiskUser {
    /// Returns what the account has taken beyond the operator's reservation.
    fn get_borrowed_bytes(&self) -> u64 {
        self.used_bytes.max(self.earned_bytes).saturating_sub(self.configured_bytes)
    }

    /// Returns the reserved space that the account does not use yet.
    fn get_unused_bytes(&self) -> u64 {
        self.configured_bytes.max(self.earned_bytes).saturating_sub(self.used_bytes)
    }

    /// Returns what the account can still write within its reservation.
    fn get_reserved_grant_bytes(&self) -> u64 {
        self.get_unused_bytes().saturating_add(self.granted_bytes.saturating_sub(self.get_borrowed_bytes()))
    }

    fn save(&self, account: AccountId, batch: &mut WriteBatch) -> bool {
        let is_listed = self.configured_bytes > 0 || self.used_bytes.max(self.earned_bytes) >= MIN_LISTED_BYTES;
        if is_listed {
            batch.put(create_key(DISK_USERS, account.0), &encode_value(self));
        } else {
            batch.delete(create_key(DISK_USERS, account.0));
        }
        is_listed
    }
}

#[derive(Default)]
pub struct DiskPool {
    /// That of an account without a reservation.
    pub allowance: StorageAllowance,
    pub exhausted_accounts: BTreeSet<AccountId>,
    users: BTreeMap<AccountId, DiskUser>,
    /// `None` before the leader's first batch.
    last_earning_time: Option<Timestamp>,
    next_growth_step: Timestamp,
}

impl DiskPool {
    pub(crate) fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut users = BTreeMap::new();
        scan_keys(state, StateKey::get_prefix_range(DISK_USERS, &[]), usize::MAX, |key, value| {
            users.insert(AccountId(key.parts[0]), decode_value(value)?);
            Ok(())
        })?;
        Ok(Self { users, ..Self::default() })
    }

    /// Returns a copy that knows only `account`.
    pub(crate) fn copy_account(&self, account: AccountId) -> Self {
        Self {
            allowance: self.allowance,
            exhausted_accounts: self.exhausted_accounts.get(&account).copied().into_iter().collect(),
            users: self.users.get(&account).map(|&user| (account, user)).into_iter().collect(),
            ..Self::default()
        }
    }

    /// Returns whether any account's quotas may be lowered.
    #[inline]
    pub fn is_limiting(&self) -> bool {
        self.allowance.spare_bytes.is_some() || !self.exhausted_accounts.is_empty()
    }

    pub(crate) fn get_earned_bytes(&self, account: AccountId) -> u64 {
        self.users.get(&account).map_or(0, |user| user.earned_bytes)
    }

    /// Returns the allowance of `account`, for which the operator has reserved `configured_bytes`.
    #[cold]
    pub(crate) fn get_allowance(&self, account: AccountId, configured_bytes: u64) -> StorageAllowance {
        let pool_bytes = if self.exhausted_accounts.contains(&account) { Some(0) } else { self.allowance.spare_bytes };
        let add_reservation = |bytes| configured_bytes.saturating_add(bytes).max(self.get_earned_bytes(account));
        StorageAllowance { spare_bytes: pool_bytes.map(add_reservation), ..self.allowance }
    }

    /// Returns whether `account` must wait for the next step before its heaps grow further. Growing a heap writes nothing, so it
    /// could otherwise take the whole pool between two reports.
    #[inline]
    pub fn exceeds_growth_step(&self, account: AccountId, usage: &Usage) -> bool {
        usage.get_stored_heap_bytes() > MIN_GROWTH_STEP_BYTES
            && self.allowance.shard_pool_bytes.is_some_and(|pool_bytes| {
                let user = self.users.get(&account).copied().unwrap_or_default();
                let step_bytes = (pool_bytes / GROWTH_STEP_DIVISOR).max(MIN_GROWTH_STEP_BYTES);
                usage.get_disk_bytes() > (user.step_start_bytes + step_bytes).max(user.configured_bytes)
            })
    }

    /// Returns the reserved space that its accounts do not use yet.
    pub(crate) fn sum_unused_bytes(&self) -> u64 {
        self.users.values().map(DiskUser::get_unused_bytes).fold(0, u64::saturating_add)
    }

    /// Starts a new growth step for each account, once the workers have had time to count the last one.
    #[inline]
    pub(crate) fn renew_growth_steps(&mut self, now: Timestamp) {
        if self.next_growth_step <= now {
            self.next_growth_step = now + GROWTH_STEP_INTERVAL;
            self.users.values_mut().for_each(|user| user.step_start_bytes = user.used_bytes);
        }
    }

    /// Must follow each change of an account's usage or reservation.
    pub(crate) fn update_user(
        &mut self,
        account: AccountId,
        usage: &Usage,
        configured_bytes: u64,
        batch: &mut WriteBatch,
    ) {
        let (used_bytes, previous) = (usage.get_disk_bytes(), self.users.get(&account).copied());
        let is_current = previous.map_or(used_bytes < MIN_LISTED_BYTES && configured_bytes == 0, |user| {
            user.used_bytes.abs_diff(used_bytes) < ENTRY_STEP_BYTES && user.configured_bytes == configured_bytes
        });
        if is_current {
            return;
        }
        let user = DiskUser {
            used_bytes,
            granted_bytes: usage.get_granted_bytes(),
            configured_bytes,
            ..previous.unwrap_or_default()
        };
        if user.save(account, batch) {
            self.users.insert(account, user);
        } else {
            self.users.remove(&account);
        }
    }

    /// Moves the earned reservations towards the use since the last call. They grow only while the pool has room for their account.
    pub(crate) fn update_earnings(&mut self, batch: &mut WriteBatch, now: Timestamp) {
        let elapsed_time = now - *self.last_earning_time.get_or_insert(now);
        if elapsed_time < EARNING_INTERVAL {
            return;
        }
        self.last_earning_time = Some(now);
        let weight = elapsed_time.div_duration_f64(EARNING_TIME).min(1.0);
        self.users.retain(|&account, user| {
            let mut target_bytes = user.used_bytes + user.used_bytes / 4;
            if self.allowance.spare_bytes.is_some() || self.exhausted_accounts.contains(&account) {
                target_bytes = target_bytes.min(user.earned_bytes);
            }
            let difference_bytes = ((target_bytes as f64 - user.earned_bytes as f64) * weight) as i64;
            user.earned_bytes = user.earned_bytes.saturating_add_signed(difference_bytes);
            difference_bytes == 0 || user.save(account, batch)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_sets_aside_each_reservation_that_fits_beside_the_smaller_ones() {
        let mut pool = DiskPool::default();
        for (account, configured_bytes) in [(7, u64::MAX), (8, 1 << 30), (9, 3 << 30)] {
            pool.update_user(AccountId(account), &Usage::default(), configured_bytes, &mut WriteBatch::default());
        }
        let shards = [(); 2].map(|()| DiskUse::new(pool.sum_unused_bytes(), &pool, std::iter::empty()));
        let set_aside_sizes = [1, 2, 7, 9, 1000]
            .map(|size_gib| DiskUse::fit_reservations(shards.iter(), size_gib << 30).set_aside_bytes >> 30);
        assert_eq!(set_aside_sizes, [0, 2, 2, 8, 8]);
    }

    #[test]
    fn no_reservation_counts_as_a_small_grant() {
        const SMALL_GRANT_BYTES: u64 = 5 << 20;
        let usage = Usage { heap_bytes: 100 << 20, ..Usage::default() };
        for configured_bytes in [0, 40 << 20, 100 << 20, 1 << 40] {
            let mut pool = DiskPool::default();
            pool.update_user(AccountId(7), &usage, configured_bytes, &mut WriteBatch::default());
            let granted_bytes = SMALL_GRANT_BYTES + usage.get_granted_bytes() + pool.sum_unused_bytes();
            let disk_use = DiskUse::new(granted_bytes, &pool, std::iter::empty());
            assert_eq!(disk_use.get_small_grant_bytes(), SMALL_GRANT_BYTES, "configured_bytes is {configured_bytes}");
        }
    }
}
