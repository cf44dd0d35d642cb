//! Records administrative actions on shard 1. An action on another shard sends its event there, in the batch of its effects.

use kenvat_interface::encode_payload;
use kenvat_protocol::events::{ADMIN_TOKEN_LABEL, Actor, AdministrativeEvent, create_event_key};
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{Role, ShardId, Status};
use kenvat_shard_state::MessageSink;
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;

use super::peer::Caller;
use super::{BuiltInObjects, PeerRequest};

impl BuiltInObjects<'_, '_> {
    /// Adds what this shard knows to `actor`.
    pub(super) fn complete_actor(
        &mut self,
        Actor { token_label, token_hash, caller }: &mut Actor,
    ) -> Result<(), StateError> {
        if let Some((session, _)) = caller.filter(|(vat, _)| vat.role() == Some(Role::Session) && token_hash.is_none())
        {
            *token_hash = self.sessions.find_token_hash(session, self.services, self.context)?;
        }
        if let (ShardId::ROOT, None, Some(hash), Some((_, account))) =
            (self.services.shard, &token_label, *token_hash, *caller)
        {
            let is_admin_token = self.read_admin_token()?.is_some_and(|token| token.hash == hash);
            *token_label =
                if is_admin_token { Some(ADMIN_TOKEN_LABEL.into()) } else { self.find_token_label(account, hash)? };
        }
        Ok(())
    }

    /// Adds the new id to an event of `create_account`, because the usage of a deleted account has no name.
    pub(super) fn add_created_account(&mut self, event: &mut AdministrativeEvent) -> Result<(), StateError> {
        let name = event.arguments.first().filter(|_| event.action == "create_account");
        if let Some(name) = name.and_then(|(_, name)| minicbor::decode::<&str>(name).ok())
            && let Some(owner) = self.find_named_account(name)?
        {
            event.arguments.push(("account".into(), encode_payload(&owner.account.0).0.into()));
        }
        Ok(())
    }

    pub fn record_event(&mut self, mut event: AdministrativeEvent) -> Result<(), StateError> {
        self.complete_actor(&mut event.actor)?;
        if self.services.shard != ShardId::ROOT {
            self.send_request(OPERATOR_ACCOUNT, ShardId::ROOT, &PeerRequest::RecordEvent(event), None);
            return Ok(());
        }
        let key = (self.services.vats.get_time_us(self.context.clock), self.services.allocate_serial());
        self.services.overlay.put_record(create_event_key(key), &event);
        Ok(())
    }

    /// Passes the `reply` to the action of `event` on to its caller. An error gets an event too, because the first cannot be withdrawn.
    pub(super) fn finish_action(
        &mut self,
        event: &AdministrativeEvent,
        caller: Caller,
        status: Status,
        reply: &Message,
    ) -> Result<(), StateError> {
        if status != Status::Ok {
            let mut event = AdministrativeEvent { action: format!("{}_failed", event.action), ..event.clone() };
            event.arguments.push(("error".into(), encode_payload(&&*String::from_utf8_lossy(&reply.payload)).0.into()));
            self.record_event(event)?;
        }
        if let Some(target) = caller.reply {
            self.services.router.send(Message { kind: MessageKind::Reply { target, status }, ..reply.clone() });
        }
        Ok(())
    }

    /// Records the events of the escrow's operator methods. It must follow each run of the escrow.
    #[inline]
    pub fn record_escrow_events(&mut self) -> Result<(), StateError> {
        std::mem::take(&mut self.services.escrow.events).into_iter().try_for_each(|event| self.record_event(event))
    }

    /// Skips an event that equals the last one, because an operator repeats a request until it has committed.
    pub fn record_request(&mut self, event: AdministrativeEvent) -> Result<(), StateError> {
        let is_repeat =
            self.services.last_request_event.replace(event.clone()).is_some_and(|last_event| last_event == event);
        if is_repeat { Ok(()) } else { self.record_event(event) }
    }
}
