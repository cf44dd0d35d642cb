//! Which accounts have [overrides](crate::QuotaOverrides) on the shard.
//!
//! Every trader passes the escrows of all shards, which need only its quotas and its status. Without this index, each shard would
//! read and keep a record for each account of the cluster.

use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{AccountId, HashSet};

use crate::get_overrides_key;
use crate::keys::scan_keys;

/// The most keys that a new leader reads.
const MAX_SCANNED_KEY_COUNT: usize = 4096;

/// The default knows nothing of any account.
#[derive(Default)]
pub struct OverrideIndex {
    accounts: HashSet<AccountId>,
    /// `accounts` is complete through this id.
    last_indexed_account: AccountId,
}

impl OverrideIndex {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let (mut accounts, mut last_account) = (Vec::new(), AccountId(u64::MAX));
        // The keys that start with 0 are no overrides.
        scan_keys(
            state,
            get_overrides_key(AccountId(1))..=get_overrides_key(last_account),
            MAX_SCANNED_KEY_COUNT,
            |key, _| {
                accounts.push(AccountId(key.parts[0]));
                Ok(())
            },
        )?;
        if let Some(&account) = accounts.get(MAX_SCANNED_KEY_COUNT - 1) {
            last_account = account;
        }
        Ok(Self { accounts: HashSet::from_iter(accounts), last_indexed_account: last_account })
    }

    pub fn insert_account(&mut self, account: AccountId) {
        self.accounts.insert(account);
    }

    #[inline]
    pub fn may_contain(&self, account: AccountId) -> bool {
        account > self.last_indexed_account || self.accounts.contains(&account)
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::state::{MemoryState, WriteBatch};
    use kenvat_protocol::{BatchId, Timestamp};

    use super::*;
    use crate::{Accounts, NamedValues, QuotaOverrides, Quotas, StateOverlay};

    #[test]
    fn only_accounts_with_overrides_or_beyond_the_scan_are_loaded_for_their_quotas() {
        let (mut state, mut overlay) = (MemoryState::default(), StateOverlay::default());
        let mut accounts = Accounts::open(Quotas::default(), &mut state).unwrap();
        let ids = (0..2 * MAX_SCANNED_KEY_COUNT as u64 + 100).map(|index| AccountId((1 << 40) + index));
        let has_overrides = |id: AccountId| id.0.is_multiple_of(2);
        for id in ids.clone().filter(|&id| has_overrides(id)) {
            accounts.load_account(id, &mut state).unwrap();
            accounts.set_overrides(
                id,
                &QuotaOverrides(NamedValues::from([("max_open_offers".into(), id.0)])),
                &mut overlay,
            );
        }
        let mut batch = WriteBatch::default();
        accounts.write_changes(&mut batch, Timestamp::ZERO, 0);
        overlay.write_changes(&mut batch, BatchId(1));
        state.apply_batch(&batch.into_bytes()).unwrap();

        let reopened_accounts = Accounts::open(Quotas::default(), &mut state).unwrap();
        for (mut accounts, indexed_count) in
            [(accounts, usize::MAX), (reopened_accounts, 2 * MAX_SCANNED_KEY_COUNT - 1)]
        {
            for (index, id) in ids.clone().enumerate() {
                let expected_limit = if has_overrides(id) { id.0 } else { Quotas::default().max_open_offers };
                assert_eq!(accounts.read_quotas(id, &mut state).unwrap().max_open_offers, expected_limit);
                assert_eq!(
                    accounts.find_record(id).is_some(),
                    has_overrides(id) || index >= indexed_count,
                    "account {index}"
                );
            }
        }
    }
}
