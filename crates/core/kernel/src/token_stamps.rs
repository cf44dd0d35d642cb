//! Lets a ledger call that waits in this shard keep its caller's token, whose session can end meanwhile.
//!
//! The stamp is a reference to a vat that does not exist, so no caller can hold one. Its object id is the id of the token.

use kenvat_ledger::ids::Owner;
use kenvat_protocol::abi::is_delegated_session_id;
use kenvat_protocol::message::{MAX_REFERENCE_COUNT, Message, MessageKind, ObjectReference, Reference};
use kenvat_protocol::state::StateError;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{Role, ShardId, VatId};

use crate::Context;
use crate::services::Services;
use crate::sessions::Sessions;

const STAMP_VAT: VatId = VatId::new(ShardId(0), Role::Ledger, 1);

fn find_stamp(message: &Message) -> Option<(usize, u64)> {
    message.references.iter().enumerate().find_map(|(index, reference)| match reference {
        Reference::Object(stamp) if stamp.vat == STAMP_VAT => Some((index, stamp.object_id)),
        _ => None,
    })
}

impl Sessions {
    /// Adds the token and the time to `message`, which is about to wait, if it is a call of a ledger.
    pub fn stamp_waiting_call(
        &mut self,
        message: &mut Message,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        if is_delegated_session_id(message.sender.0)
            && matches!(&message.kind, MessageKind::Call { target, .. } if target.vat.role() == Some(Role::Ledger))
            && services.router.is_ledger_native
            && services.vats.get_format_version(context.runtime.vats()) >= FORMAT_VERSION_5
            // The stamp of the time needs a reference too, and must be the last.
            && message.references.len() + 1 < MAX_REFERENCE_COUNT
            && find_stamp(message).is_none()
            && let Some(token) = self.find_token_id(message.sender, services, context)?
        {
            message.references.push(Reference::Object(ObjectReference::new(STAMP_VAT, token)));
        }
        services.stamp_ledger_call(message, 0, context);
        Ok(())
    }

    /// Returns the [`Owner::token`] of the ledger call `message`, and removes its stamp.
    #[inline]
    pub fn take_token_id(
        &mut self,
        message: &mut Message,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<u64, StateError> {
        if !is_delegated_session_id(message.sender.0) {
            return Ok(0);
        }
        if let Some((index, token)) = find_stamp(message) {
            message.references.remove(index);
            return Ok(token);
        }
        Ok(self.find_token_id(message.sender, services, context)?.unwrap_or(Owner::UNKNOWN_TOKEN))
    }
}
