//! The calls that the tasks of an upgradable contract await, so that an upgrade can wait for them and name them.

use bytes::Bytes;
use kenvat_protocol::abi::is_task_id;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{VatId, tables};
use serde::{Deserialize, Serialize};

use crate::Shared;
use crate::state::keys::encode_vat;
use crate::state::vat::Vat;

#[derive(Serialize, Deserialize)]
pub struct AwaitedCall {
    pub target: VatId,
    pub method: Bytes,
}

fn create_key(vat: &Vat, call_id: u64) -> StateKey {
    StateKey::new(tables::AWAITED_CALLS, [encode_vat(vat.id), call_id, 0])
}

impl Shared {
    /// Records the awaited calls among the `messages` that a turn of the upgradable `vat` has sent.
    pub fn insert_awaited_calls(&mut self, vat: &Vat, messages: &[Message]) {
        for message in messages {
            if let MessageKind::Call { target, method, reply: Some(reply), .. } = &message.kind
                && reply.vat == vat.id
                && is_task_id(reply.call_id)
            {
                let call = AwaitedCall { target: target.vat, method: method.to_bytes() };
                self.overlay.put_record(create_key(vat, reply.call_id), &call);
            }
        }
    }

    /// Must follow the turn that consumes `message`.
    #[inline]
    pub fn remove_awaited_call(&mut self, vat: &Vat, message: &Message) {
        if vat.record.is_upgradable
            && let MessageKind::Reply { target, .. } = &message.kind
            && is_task_id(target.call_id)
        {
            self.overlay.delete(create_key(vat, target.call_id));
        }
    }

    /// Returns up to `limit` awaited calls with their ids, from `first_call_id`.
    pub fn list_awaited_calls(
        &self,
        vat: &Vat,
        first_call_id: u64,
        limit: usize,
        state: &mut dyn StateReader,
    ) -> Result<Vec<(u64, AwaitedCall)>, StateError> {
        let calls =
            self.overlay.scan_records(state, create_key(vat, first_call_id)..=create_key(vat, u64::MAX), limit)?;
        Ok(calls.into_iter().map(|(key, call)| (key.parts[1], call)).collect())
    }
}
