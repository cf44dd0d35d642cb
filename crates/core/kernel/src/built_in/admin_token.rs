//! The root shard's copy of the administrator token, which follows the cluster map's.

use kenvat_protocol::cluster::AdminToken;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{ACCOUNTS, ADMIN_TOKEN, create_key};
use kenvat_shard_state::object_ids::{ADMINISTRATION, OPERATOR_ACCOUNT};

use super::BuiltInObjects;
use crate::home_record::HomeRecord;

const ADMIN_TOKEN_KEY: StateKey = create_key(ADMIN_TOKEN, 0);

impl BuiltInObjects<'_, '_> {
    /// Returns the generation that the shard has adopted, which can be newer than that of the worker's cluster map.
    pub(super) fn read_admin_token_generation(&mut self) -> Result<u64, StateError> {
        Ok(self.read_admin_token()?.map_or(0, |token| token.generation))
    }

    pub(super) fn read_admin_token(&mut self) -> Result<Option<AdminToken>, StateError> {
        self.read_record(ADMIN_TOKEN_KEY)
    }

    /// Saves the worker's administrator token if it is newer than the shard's, so that a later leader with an old cluster
    /// map does not accept the replaced one. That one is revoked, with every reference to the administration object.
    pub fn adopt_admin_token(&mut self) -> Result<(), StateError> {
        let token = self.context.runtime.admin_token;
        let saved = self.read_record::<AdminToken>(ADMIN_TOKEN_KEY)?;
        if saved.is_some_and(|saved| saved.generation >= token.generation) {
            return Ok(());
        }
        if let Some(saved) = saved {
            self.sessions.revoke_token(saved.hash, OPERATOR_ACCOUNT, self.services, self.context)?;
            if let Some(mut record) = self.read_record(create_key(ACCOUNTS, OPERATOR_ACCOUNT.0))? {
                self.revoke_home_tokens(OPERATOR_ACCOUNT, &mut record)?;
            }
        }
        let is_first =
            saved.is_none() && self.services.read_home_record(OPERATOR_ACCOUNT, self.context.state)?.is_none();
        let mut administration = ADMINISTRATION;
        if !is_first {
            let object_id = self.services.allocate_home_object_id();
            self.services.save_home_record(
                OPERATOR_ACCOUNT,
                HomeRecord { object_id, issued_token_serial: None, wallet_generation: 0 },
            );
            administration = ObjectReference { object_id, ..administration };
            self.sessions.end_retired_home_sessions(&administration, self.services);
        }
        self.sessions.insert_token((token.hash, 0), OPERATOR_ACCOUNT, administration, self.services);
        self.services.overlay.put_record(ADMIN_TOKEN_KEY, &token);
        Ok(())
    }
}
