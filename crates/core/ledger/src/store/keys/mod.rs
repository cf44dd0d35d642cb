//! The records of idempotency keys, on the shard of the purse, spending facet or mint that is their scope. `docs/idempotency.md`
//! describes the behavior.
//!
//! A key is pending while its operation runs. Once it is finished, only its [expiry] changes it.

mod expiry;
mod hashing;
mod results;
mod waiters;

use kenvat_interface::limits::MAX_KEY_RETENTION_US;
use kenvat_interface::{PurseId, Terms};
use kenvat_protocol::abi::REQUIRED_REPLY_FLAG;
use kenvat_protocol::codec::{DecodeError, Reader, write_varint};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::KEY_RECORDS;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, HashMap, VatId};
use kenvat_shard_state::{Failure, Host};
use serde::{Deserialize, Serialize};

use self::expiry::ExpiryQueue;
use self::hashing::Secret;
pub use self::hashing::{KeyedCall, PurseIdentity};
pub use self::results::{KeyedResult, StoredReceipt};
pub use self::waiters::KeyWaiter;
use super::Store;
use super::facet_terms::KeyScope;
use super::failures::require;
use super::usage::BYTES_PER_WEIGHT;
use crate::ids::Owner;
use crate::ids::{Epoch, PurseKey};

/// The [`PurseKey::id`] of the scope of a mint's keys, which no purse has.
pub const MINT_SCOPE: PurseId = u64::MAX;
/// A record id leaves room for flags in the id of a call. Its lowest bit is 0, because a Wasm ledger could store a key with either.
const RECORD_ID_MASK: u64 = (1 << 60) - 2;
/// Covers the record, and any result without items.
const PENDING_WEIGHT: u64 = 9;
/// The bytes of a result for each unit of weight.
const RESULT_BYTES_PER_WEIGHT: usize = 56;
/// The longest encoding of an item's id in a result.
pub const STORED_ITEM_BYTES: usize = 9;
/// The receipt of a closed purse's last offer, with which that key's retention starts, may still be on its way.
const FINAL_EPOCH_RETENTION_US: u64 = 2 * MAX_KEY_RETENTION_US;

/// Two hashes of a key's account, scope and text. The text is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId {
    /// The [`PurseKey::vat`] of the scope.
    pub vat: VatId,
    pub record_id: u64,
    pub checksum: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRecord {
    /// The hash of the method and its arguments.
    pub fingerprint: u64,
    pub owner: Owner,
    /// The epoch of the scope at the first call.
    pub epoch: u64,
    /// How long the record stays once it is finished.
    pub retention_us: u64,
    pub state: KeyState,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyState {
    /// `is_accepted` says that the escrow has confirmed that the offer is open. `item_weight` is reserved for its receipt.
    Pending {
        offer_key: Option<u64>,
        is_withdrawal: bool,
        is_accepted: bool,
        item_weight: u64,
    },
    Finished(KeyedResult),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyLookup {
    /// With the fingerprint of the call.
    Unused(u64),
    Used(KeyRecord),
}

pub struct Keys {
    /// The secrets that have been read, by [`KeyId::vat`].
    secrets: HashMap<VatId, Secret>,
    expiries: ExpiryQueue,
    /// The last key that a read has not found, unless it has been written since. It saves the insertion a second read.
    last_unused_id: Option<KeyId>,
    /// See [`waiters`].
    waiter_positions: HashMap<StateKey, u64>,
}

/// Returns the call id of a ledger's right to reply with `number`, as a Wasm ledger has encoded it. Escrows may still hold those.
pub fn encode_own_call_id(number: u64) -> u64 {
    REQUIRED_REPLY_FLAG | number << 2 | 2
}

/// Returns the [`KeyId::record_id`] whose [`encode_own_call_id`] is `call_id`.
pub fn decode_record_id(call_id: u64) -> u64 {
    call_id >> 2 & RECORD_ID_MASK
}

impl KeyId {
    /// `record_id` may be any hash, or the id of a Wasm ledger's record.
    pub fn new(vat: VatId, record_id: u64, checksum: u64) -> Self {
        Self { vat, record_id: record_id & RECORD_ID_MASK, checksum }
    }

    fn get_record_key(self) -> StateKey {
        StateKey::new(KEY_RECORDS, [self.vat.0, self.record_id, self.checksum])
    }
}

impl KeyRecord {
    /// The lowest bit of a fingerprint tells offers from other operations, even after an offer has failed.
    pub fn is_offer(&self) -> bool {
        self.fingerprint & 1 == 1
    }

    /// Returns the encoding and its weight.
    fn encode(&self) -> (Vec<u8>, u64) {
        let mut output = Vec::with_capacity(48);
        output.extend_from_slice(&self.fingerprint.to_le_bytes());
        for value in [self.owner.account.0, self.owner.token, self.epoch, self.retention_us] {
            write_varint(&mut output, value);
        }
        let weight = match &self.state {
            &KeyState::Pending { offer_key, is_withdrawal, is_accepted, item_weight } => {
                kenvat_protocol::codec::write_value(&mut output, &(false, offer_key, is_withdrawal, is_accepted));
                if item_weight > 0 {
                    write_varint(&mut output, item_weight);
                }
                PENDING_WEIGHT + item_weight
            }
            KeyState::Finished(result) => {
                let encoded_result = result.encode_stored();
                output.push(true.into());
                output.extend_from_slice(&encoded_result);
                1 + encoded_result.len().div_ceil(RESULT_BYTES_PER_WEIGHT) as u64
            }
        };
        (output, weight)
    }

    fn decode(value: &[u8]) -> Result<Self, StateError> {
        let mut reader = Reader::new(value);
        let fingerprint = u64::from_le_bytes(reader.read_value()?);
        let owner = Owner { account: AccountId(reader.read_varint()?), token: reader.read_varint()? };
        let (epoch, retention_us) = (reader.read_varint()?, reader.read_varint()?);
        let state = match reader.read_u8()? {
            0 => {
                let (offer_key, is_withdrawal, is_accepted) = reader.read_value()?;
                let item_weight = if reader.remaining().is_empty() { 0 } else { reader.read_varint()? };
                KeyState::Pending { offer_key, is_withdrawal, is_accepted, item_weight }
            }
            1 => KeyState::Finished(KeyedResult::decode_stored(reader.remaining())?),
            tag => return Err(DecodeError::InvalidValue { field: "key state", value: tag.into() }.into()),
        };
        Ok(Self { fingerprint, owner, epoch, retention_us, state })
    }
}

impl Keys {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let (secrets, waiter_positions) = Default::default();
        Ok(Self { secrets, expiries: ExpiryQueue::open(state)?, last_unused_id: None, waiter_positions })
    }

    /// Must be called for each batch.
    pub fn close_expiry_groups(&mut self) {
        self.expiries.close_groups();
    }
}

fn charge_key_weight(owner: Owner, vat: VatId, difference: i64, host: &mut dyn Host) -> Result<(), StateError> {
    owner.charge_usage(vat.get_ledger_vat(), |usage| &mut usage.key_weight, (difference, BYTES_PER_WEIGHT), host)
}

impl Store {
    /// Returns the id of the key `text` as `account` uses it with `scope`.
    pub fn locate_key(
        &mut self,
        scope: PurseKey,
        account: AccountId,
        text: &str,
        host: &mut dyn Host,
    ) -> Result<KeyId, StateError> {
        self.locate_reserved_key((scope, account), text, |_| false, host)
    }

    /// As [`Self::locate_key`]. A key keeps the id of an earlier scope while it has a record there, or `is_reserved`.
    /// A stored failure counts only if no other scope has the key.
    pub fn locate_reserved_key(
        &mut self,
        (scope, account): (PurseKey, AccountId),
        text: &str,
        is_reserved: impl Fn(KeyId) -> bool,
        host: &mut dyn Host,
    ) -> Result<KeyId, StateError> {
        let KeyScope { id, earlier_ids } = self.find_key_scope(scope, host)?;
        let secret = self.keys.open_secret(scope.vat, host)?;
        let create_id = |scope_id: PurseId| {
            let [record_id, checksum] = secret.hash_value(&(account.0, scope_id, text));
            KeyId::new(scope.vat, record_id, checksum)
        };
        let current_id = create_id(id);
        if earlier_ids.is_empty() {
            return Ok(current_id);
        }
        let mut failed_id = None;
        for key_id in earlier_ids.into_iter().map(create_id).chain([current_id]) {
            if is_reserved(key_id) {
                return Ok(key_id);
            }
            let Some(value) = host.read_value(key_id.get_record_key())? else { continue };
            match KeyRecord::decode(&value)?.state {
                KeyState::Finished(KeyedResult::Error(..)) => failed_id = failed_id.or(Some(key_id)),
                _ => return Ok(key_id),
            }
        }
        Ok(failed_id.unwrap_or(current_id))
    }

    pub fn find_key(&mut self, id: KeyId, host: &mut dyn Host) -> Result<Option<KeyRecord>, StateError> {
        if self.keys.last_unused_id == Some(id) {
            return Ok(None);
        }
        let value = host.read_value(id.get_record_key())?;
        if value.is_none() {
            self.keys.last_unused_id = Some(id);
        }
        value.map(|value| KeyRecord::decode(&value)).transpose()
    }

    /// Returns the record of the key `text` if `call` repeats its operation, and fails if the key was used for another one.
    pub fn look_up_key(
        &mut self,
        id: KeyId,
        text: &str,
        call: &KeyedCall<'_>,
        host: &mut dyn Host,
    ) -> Result<KeyLookup, Failure> {
        let secret = self.keys.open_secret(id.vat, host)?;
        let Some(record) = self.find_key(id, host)? else {
            return Ok(KeyLookup::Unused(call.compute_fingerprint(secret)));
        };
        require!(
            call.has_fingerprint(record.fingerprint, secret),
            Conflict,
            "idempotency key {text:?} was first used with a different method or arguments"
        );
        Ok(KeyLookup::Used(record))
    }

    /// Returns the pending key that `call_id` stands for.
    pub fn find_pending_key(&self, vat: VatId, call_id: u64, host: &mut dyn Host) -> Result<Option<KeyId>, StateError> {
        let record_id = decode_record_id(call_id);
        let range = StateKey::get_prefix_range(KEY_RECORDS, &[vat.0, record_id]);
        for (key, value) in host.scan_values(range, usize::MAX)? {
            if matches!(KeyRecord::decode(&value)?.state, KeyState::Pending { .. }) {
                return Ok(Some(KeyId::new(vat, record_id, key.parts[2])));
            }
        }
        Ok(None)
    }

    /// Succeeds if `owner` has room for one more key.
    pub fn check_key_quota(&self, _ledger: VatId, owner: Owner, host: &mut dyn Host) -> Result<(), Failure> {
        owner.check_bytes(PENDING_WEIGHT * BYTES_PER_WEIGHT, host)
    }

    /// Returns the `item_weight` of a keyed offer with `terms`, if `owner` has room for it.
    pub fn check_receipt_quota(&self, terms: &Terms, owner: Owner, host: &mut dyn Host) -> Result<u64, Failure> {
        let item_count = terms.give.items().len() + terms.want.items().len();
        let item_weight = (item_count * STORED_ITEM_BYTES / RESULT_BYTES_PER_WEIGHT) as u64;
        if item_weight == 0 || host.get_format_version() < FORMAT_VERSION_5 {
            return Ok(0);
        }
        owner.check_bytes((PENDING_WEIGHT + item_weight) * BYTES_PER_WEIGHT, host).map(|()| item_weight)
    }

    /// Stores `record` under a key that is unused or pending. The retention of a finished record starts now.
    pub fn insert_key(&mut self, id: KeyId, record: KeyRecord, host: &mut dyn Host) -> Result<(), StateError> {
        let expiry_us = host.get_steady_time_us().saturating_add(record.retention_us);
        self.import_key(id, &record, expiry_us, host)
    }

    /// Like [`Self::insert_key`]. A finished record is stored as it is, and expires at the steady time `expiry_us`.
    pub fn import_key(
        &mut self,
        id: KeyId,
        record: &KeyRecord,
        expiry_us: u64,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let (reserved_weight, (value, mut weight)) = (self.release_pending_key(id, host)?, record.encode());
        // Only items that the offer has not asked for exceed the reservation, and the escrow has charged those to the agent.
        if let (Some(reserved_weight), KeyState::Finished(_)) = (reserved_weight, &record.state)
            && weight > reserved_weight
            && host.get_format_version() >= FORMAT_VERSION_5
        {
            weight = reserved_weight;
        }
        host.put_value(id.get_record_key(), value.into());
        self.keys.last_unused_id = None;
        if matches!(record.state, KeyState::Finished(_)) {
            self.keys.expiries.insert_key(id, (record.owner, weight), expiry_us, host);
        }
        charge_key_weight(record.owner, id.vat, weight as i64, host)
    }

    /// Removes a pending key, so that a repeat runs its operation again.
    pub fn remove_key(&mut self, id: KeyId, host: &mut dyn Host) -> Result<(), StateError> {
        if self.release_pending_key(id, host)?.is_some() {
            host.delete_value(id.get_record_key());
        }
        Ok(())
    }

    /// Ends the charge for the key `id`, which must be unused or pending. Returns the weight of a pending one.
    fn release_pending_key(&mut self, id: KeyId, host: &mut dyn Host) -> Result<Option<u64>, StateError> {
        match self.find_key(id, host)? {
            None => Ok(None),
            Some(KeyRecord { state: KeyState::Pending { item_weight, .. }, owner, .. }) => {
                let weight = PENDING_WEIGHT + item_weight;
                charge_key_weight(owner, id.vat, -weight.cast_signed(), host).map(|()| Some(weight))
            }
            Some(_) => Err(StateError(format!("the finished key {} of vat {} would change", id.record_id, id.vat))),
        }
    }

    /// Returns the id of the record with the last epoch of `purse`, unless its vat has never had a key on this shard.
    fn locate_final_epoch(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<Option<KeyId>, StateError> {
        let hashes =
            self.keys.find_secret(purse.vat, host)?.map(|secret| secret.hash_value(&("closed purse", purse.id)));
        Ok(hashes.map(|[record_id, checksum]| KeyId::new(purse.vat, record_id, checksum)))
    }

    /// Keeps the revoked references of a purse that is being closed from using its keys, whose results can contain other purses.
    /// A record whose fingerprint is the last `epoch` outlasts those keys.
    pub(super) fn keep_final_epoch(
        &mut self,
        purse: PurseKey,
        epoch: Epoch,
        account: AccountId,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        if epoch == 0 {
            return Ok(());
        }
        // The spending facets of a fixed purse have their keys under the ledger's vat, so its own may have no secret yet.
        if self.keys.find_secret(purse.ledger(), host)?.is_some() {
            self.keys.open_secret(purse.vat, host)?;
        }
        let Some(id) = self.locate_final_epoch(purse, host)? else { return Ok(()) };
        let (owner, state) = (account.into(), KeyState::Finished(KeyedResult::Transfer));
        let record =
            KeyRecord { fingerprint: epoch.into(), owner, epoch: 0, retention_us: FINAL_EPOCH_RETENTION_US, state };
        self.insert_key(id, record, host)
    }

    /// Returns the epoch in which `purse` was closed, if it had been revoked and can still have keys.
    pub fn find_final_epoch(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<Option<Epoch>, StateError> {
        let Some(id) = self.locate_final_epoch(purse, host)? else { return Ok(None) };
        Ok(self.find_key(id, host)?.map(|record| record.fingerprint as Epoch))
    }
}
