//! A standby's copies of the records of its vats' accounts, so that their adoption needs no read.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

use bytes::Bytes;
use kenvat_protocol::state::{Operation, ScanVisitor, StateError, StateKey, StateReader};
use kenvat_protocol::{AccountId, HashMap, HashSet};
use kenvat_shard_state::list_account_keys;

/// The followed keys, with `None` for those that the state lacks.
#[derive(Default)]
pub struct StandbyAccounts(HashMap<StateKey, Option<Bytes>>);

impl StandbyAccounts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Follows the keys of `account` from now on.
    pub fn insert_account(&mut self, account: AccountId, state: &mut dyn StateReader) -> Result<(), StateError> {
        for key in list_account_keys(account) {
            if let Entry::Vacant(entry) = self.0.entry(key) {
                entry.insert(state.read_value(key)?);
            }
        }
        Ok(())
    }

    pub fn retain_accounts(&mut self, accounts: &HashSet<AccountId>) {
        self.0.retain(|key, _| accounts.contains(&AccountId(key.parts[0])));
    }

    pub fn apply_operation(&mut self, key: StateKey, operation: Operation<'_>) {
        if let Some(value) = self.0.get_mut(&key) {
            *value = (!matches!(operation, Operation::Delete)).then(|| Bytes::copy_from_slice(operation.value()));
        }
    }
}

/// A key that is not followed gives an error, never an absent value. The leader then opens the shard without a standby.
impl StateReader for StandbyAccounts {
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        self.0.get(&key).cloned().ok_or_else(|| StateError(format!("the standby does not follow {key:?}")))
    }

    fn scan_range(&mut self, range: RangeInclusive<StateKey>, _: &mut ScanVisitor<'_>) -> Result<(), StateError> {
        Err(StateError(format!("the standby does not follow {range:?}")))
    }
}
