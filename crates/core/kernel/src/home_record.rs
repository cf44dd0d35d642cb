//! Which references to a home, or to the administration object, are current.
//!
//! A reference can be stored anywhere, so a rotation cannot find the copies. It gives the home a new object id instead.

use kenvat_protocol::abi::ROOT_OBJECT;
use kenvat_protocol::codec::decode_trailer;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::ACCOUNTS;
use kenvat_protocol::{AccountId, Role, Status};
use kenvat_shard_state::Refusal;
use kenvat_shard_state::object_ids::ADMINISTRATION;
use serde::{Deserialize, Serialize};

use crate::services::Services;

/// These low bits of a home's object id are zero. In the id of a control facet they hold a role.
const ROLE_BIT_COUNT: u32 = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct HomeRecord {
    pub object_id: u64,
    /// The serial number of the listed token that the operator has issued for the home.
    pub issued_token_serial: Option<u64>,
    /// A reference to one of the account's wallets has the value at its issue. Each rotation raises it, from format version 5 on.
    #[serde(deserialize_with = "decode_trailer")]
    pub wallet_generation: u64,
}

fn create_home_key(account: AccountId) -> StateKey {
    StateKey::new(ACCOUNTS, [account.0, 1, 0])
}

/// Returns whether `reference` is or was a home or the administration object.
pub fn is_home(reference: &ObjectReference) -> bool {
    reference.object_id.trailing_zeros() >= ROLE_BIT_COUNT
        && (reference.vat.role() == Some(Role::Account) || reference.vat == ADMINISTRATION.vat)
}

pub fn create_retired_home_refusal() -> Refusal {
    Refusal::new(Status::Retired, "the reference was revoked by a rotation of its account's token")
}

impl Services {
    /// Returns `None` for a home from version 0.2.0 or earlier, whose object id is [`ROOT_OBJECT`].
    pub fn read_home_record(
        &self,
        account: AccountId,
        state: &mut dyn StateReader,
    ) -> Result<Option<HomeRecord>, StateError> {
        self.overlay.read_record(state, create_home_key(account))
    }

    pub fn save_home_record(&mut self, account: AccountId, record: HomeRecord) {
        self.overlay.put_record(create_home_key(account), &record);
    }

    /// Returns an object id that no home of this shard has had.
    pub fn allocate_home_object_id(&mut self) -> u64 {
        self.allocate_serial() << ROLE_BIT_COUNT
    }

    /// Returns whether a rotation has revoked `reference`, which points into this shard.
    pub fn is_retired_home(
        &self,
        reference: &ObjectReference,
        state: &mut dyn StateReader,
    ) -> Result<bool, StateError> {
        if !is_home(reference) {
            return Ok(false);
        }
        let record = self.read_home_record(AccountId(reference.vat.0), state)?;
        Ok(reference.object_id != record.map_or(ROOT_OBJECT, |record| record.object_id))
    }
}
