//! Reports a contract's one-way call that fails after its method has returned, as a spawn does on the new vat's shard.
//!
//! The kernel takes the place of the caller: the method gets a right to reply to a pending call.

use bytes::Bytes;
use kenvat_protocol::message::{Message, MessageKind, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{Role, Status};
use kenvat_shard_state::{References, Refusal};

use super::peer::{Continuation, PendingCall};
use super::{BuiltInObjects, Call};

impl BuiltInObjects<'_, '_> {
    /// Returns a target for the outcome of `message`, if that is a contract's one-way call.
    pub(super) fn allocate_report_target(&mut self, message: &Message) -> Option<ReplyTarget> {
        let is_one_way = matches!(message.kind, MessageKind::Call { reply: None, .. });
        (is_one_way && message.sender.role() == Some(Role::Contract))
            .then(|| ReplyTarget { account: message.account, ..self.allocate_reply_target() })
    }

    /// Saves `message` without its arguments, until `target` is answered.
    pub(super) fn await_one_way_outcome(&mut self, call: &Call<'_>, message: &Message, target: ReplyTarget) {
        let mut encoded = Vec::new();
        Message { references: References::new(), payload: Default::default(), ..message.clone() }.encode(&mut encoded);
        self.save_pending_call(target.call_id, &PendingCall::new(call, Continuation::OneWayCall(encoded.into())));
    }

    pub(super) fn report_one_way_outcome(
        &mut self,
        encoded_call: &Bytes,
        status: Status,
        reply: &Message,
    ) -> Result<(), StateError> {
        if status != Status::Ok {
            let refusal = Refusal::new(status, String::from_utf8_lossy(&reply.payload));
            self.services.router.refuse_message(Message::decode(encoded_call)?, &refusal);
        }
        Ok(())
    }
}
