//! Revokes all tokens of a backup, which cannot know which of them were revoked after it.

use kenvat_protocol::AccountId;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{ACCOUNTS, EXPORTED_TOKENS, HOME_TOKENS, REVOKED_SERIALS, TOKENS, create_key};
use kenvat_shard_state::keys::scan_keys;

use super::BuiltInObjects;
use super::accounts::AccountRecord;

const REVOKED_SERIALS_KEY: StateKey = create_key(REVOKED_SERIALS, 0);

/// Appends the writes that delete every token and every list of tokens, or none if `revoked_serials` is `None`.
pub fn write_token_revocations(
    revoked_serials: Option<&[u64]>,
    state: &mut dyn StateReader,
    batch: &mut WriteBatch,
) -> Result<(), StateError> {
    let Some(revoked_serials) = revoked_serials else {
        // A salvaged shard may number its tokens from below the serials of an earlier restore.
        batch.delete(REVOKED_SERIALS_KEY);
        return Ok(());
    };
    batch.put(REVOKED_SERIALS_KEY, &encode_value(&revoked_serials));
    for table in [TOKENS, EXPORTED_TOKENS, HOME_TOKENS] {
        scan_keys(state, StateKey::get_prefix_range(table, &[]), usize::MAX, |key, _| {
            batch.delete(key);
            Ok(())
        })?;
    }
    scan_keys(state, StateKey::get_prefix_range(ACCOUNTS, &[]), usize::MAX, |key, value| {
        if key == create_key(ACCOUNTS, key.parts[0]) {
            batch.put(key, &encode_value(&AccountRecord { token_count: 0, ..decode_value(value)? }));
        }
        Ok(())
    })
}

impl BuiltInObjects<'_, '_> {
    /// Returns whether a restore has revoked the export with `serial`, which was on its way to this shard in the backup.
    pub(super) fn is_revoked_by_restore(&mut self, account: AccountId, serial: u64) -> Result<bool, StateError> {
        let revoked_serials: Vec<u64> = self.read_record(REVOKED_SERIALS_KEY)?.unwrap_or_default();
        let index = (account.home_vat().shard().0 as usize).wrapping_sub(1);
        Ok(revoked_serials.get(index).is_some_and(|&last_serial| serial <= last_serial))
    }
}
