//! Revokes all tokens of a backup, which cannot know which of them were revoked after it.

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{
    ACCEPTED_LOSSES, ACCOUNTS, EXPORTED_TOKENS, HOME_TOKENS, REVOKED_SERIALS, TOKEN_EXPIRIES, TOKENS, WALLET_TOKENS,
    create_key,
};
use kenvat_protocol::{AccountId, ShardId, Status, TokenHash};
use kenvat_shard_state::Failure;
use kenvat_shard_state::keys::scan_keys;
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;
use serde::{Deserialize, Deserializer, Serialize};

use super::BuiltInObjects;
use super::accounts::AccountRecord;

const REVOKED_SERIALS_KEY: StateKey = create_key(REVOKED_SERIALS, 0);

/// The token that the root shard asks a home to issue. It must be the last field of its request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RequestedToken {
    pub hash: TokenHash,
    /// The root shard's last serial at the request. Up to version 0.3.0, the request ends before it.
    #[serde(deserialize_with = "decode_trailing_serial")]
    root_serial: u64,
}

fn decode_trailing_serial<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Ok(u64::deserialize(deserializer).unwrap_or(0))
}

/// Appends the writes that delete every token and every list of tokens, or none if `revoked_serials` is `None`.
pub fn write_token_revocations(
    shard: ShardId,
    revoked_serials: Option<&[u64]>,
    state: &mut dyn StateReader,
    batch: &mut WriteBatch,
) -> Result<(), StateError> {
    let Some(revoked_serials) = revoked_serials else { return forget_salvaged_serials(shard, state, batch) };
    batch.put(REVOKED_SERIALS_KEY, &encode_value(&revoked_serials));
    for table in [TOKENS, TOKEN_EXPIRIES, EXPORTED_TOKENS, HOME_TOKENS, WALLET_TOKENS] {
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

/// Keeps what an earlier restore has revoked, except for the peers of a forced salvage, which may number their tokens from below
/// those serials. The serials of `shard` itself are in the same state as the record, and so are above it.
fn forget_salvaged_serials(
    shard: ShardId,
    state: &mut dyn StateReader,
    batch: &mut WriteBatch,
) -> Result<(), StateError> {
    let Some(encoded) = state.read_value(REVOKED_SERIALS_KEY)? else { return Ok(()) };
    let mut revoked_serials: Vec<u64> = decode_value(&encoded)?;
    for (peer, serial) in (1..).zip(&mut revoked_serials).filter(|&(peer, _)| peer != shard.0) {
        if state.read_value(create_key(ACCEPTED_LOSSES, peer.into()))?.is_some() {
            *serial = 0;
        }
    }
    batch.put(REVOKED_SERIALS_KEY, &encode_value(&revoked_serials));
    Ok(())
}

impl BuiltInObjects<'_, '_> {
    /// A restore skips serials, so that of any later request exceeds those of the backup.
    pub(super) fn request_token(&self, hash: TokenHash) -> RequestedToken {
        RequestedToken { hash, root_serial: self.services.last_serial() }
    }

    /// Returns whether a restore has revoked `token`, whose request was on its way to this shard in the backup.
    pub(super) fn is_revoked_request(&mut self, token: RequestedToken) -> Result<bool, StateError> {
        self.is_revoked_by_restore(OPERATOR_ACCOUNT, token.root_serial)
    }

    /// Fails between a restore that has revoked the tokens and the account's next rotation. Until then, every reference to the
    /// home is from the backup, and so may be the call. A restore always replaces the administration object.
    pub(super) fn check_rotated_since_restore(&mut self, account: AccountId) -> Result<(), Failure> {
        let record = self.services.read_home_record(account, self.context.state)?;
        let serial = record.and_then(|record| record.issued_token_serial).unwrap_or(0);
        if account != OPERATOR_ACCOUNT && self.is_revoked_by_restore(account, serial)? {
            let reason = "a restore has revoked the account's tokens; it exports none until `kenvat account rotate`";
            return Err(Failure::new_refusal(Status::Forbidden, reason));
        }
        Ok(())
    }

    /// Returns whether a restore has revoked the export with `serial`, which was on its way to this shard in the backup.
    pub(super) fn is_revoked_by_restore(&mut self, account: AccountId, serial: u64) -> Result<bool, StateError> {
        let revoked_serials: Vec<u64> = self.read_record(REVOKED_SERIALS_KEY)?.unwrap_or_default();
        let index = (account.home_vat().shard().0 as usize).wrapping_sub(1);
        Ok(revoked_serials.get(index).is_some_and(|&last_serial| serial <= last_serial))
    }
}
