//! The root shard's copy of the administrator token, which follows the cluster map's.

use kenvat_protocol::cluster::AdminToken;
use kenvat_protocol::state::{StateError, StateKey};

use super::BuiltInObjects;
use crate::object_ids::{ADMINISTRATION, OPERATOR_ACCOUNT};
use crate::sessions::insert_token;
use crate::tables::{ACCOUNTS, ADMIN_TOKEN, create_key};

const ADMIN_TOKEN_KEY: StateKey = create_key(ADMIN_TOKEN, 0);

impl BuiltInObjects<'_, '_> {
    /// Saves the worker's administrator token if it is newer than the shard's, so that a later leader with an old cluster
    /// map does not accept the replaced one. That one is revoked, with every token exported for the administration object.
    pub fn adopt_admin_token(&mut self) -> Result<(), StateError> {
        let token = self.context.runtime.admin_token;
        if let Some(saved) = self.read_record::<AdminToken>(ADMIN_TOKEN_KEY)? {
            if saved.generation >= token.generation {
                return Ok(());
            }
            self.sessions.revoke_token(saved.hash, OPERATOR_ACCOUNT, self.services, self.context)?;
            if let Some(mut record) = self.read_record(create_key(ACCOUNTS, OPERATOR_ACCOUNT.0))? {
                self.revoke_home_tokens(OPERATOR_ACCOUNT, &mut record)?;
            }
        }
        insert_token(token.hash, OPERATOR_ACCOUNT, ADMINISTRATION, self.services);
        self.services.overlay.put_record(ADMIN_TOKEN_KEY, &token);
        Ok(())
    }
}
