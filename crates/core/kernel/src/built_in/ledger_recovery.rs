//! Calls the two facets of a ledger that only the kernel can name: one that trusts the calling account, and the operator's.

use kenvat_ledger::ids::locate_recovery_page;
use kenvat_protocol::message::{MAX_PAYLOAD_BYTES, Message, MessageKind, ObjectReference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{Role, Status, VatId};
use kenvat_shard_state::object_ids::{LEDGER_RECOVERY_OBJECT, LEDGER_REPAIR_OBJECT, get_kernel_vat};
use kenvat_shard_state::{
    Admission, Failure, Flow, MessageSink, Refusal, RefusalRule, Value, check_size, is_service_vat,
};
use minicbor::data::Type;
use minicbor::decode::Error;

use super::arguments::{Argument, ArgumentReader, EncodedItem};
use super::peer::{Caller, Continuation, PendingCall};
use super::{BuiltInObjects, Call, MethodResult, Outcome};
use crate::home_record::create_retired_home_refusal;
use crate::services::pending_pages::PageRequester;

/// A ledger's vat id, or any reference into it.
struct LedgerSelector(VatId);

impl Argument for LedgerSelector {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let vat = match reader.decoder.datatype()? {
            Type::Tag => reader.read_argument::<ObjectReference>()?.vat,
            _ => reader.read_argument()?,
        };
        let ledger = vat.get_ledger_vat();
        // The id of a partition contains a second shard.
        let has_shard = ledger.shard().0 <= reader.shard_count;
        if has_shard { Ok(Self(ledger)) } else { Err(Error::message(format!("vat {vat} does not exist"))) }
    }
}

impl BuiltInObjects<'_, '_> {
    /// Passes `call` on to the method of the same name of `target`, as a call of the account that the callee acts for.
    fn call_ledger(&mut self, call: &Call<'_>, target: ObjectReference, arguments: Vec<Value>) -> MethodResult {
        if target.vat.role() != Some(Role::Ledger) {
            return Err(Failure::new_invalid_argument(format!("vat {} is not a ledger", target.vat)));
        }
        if is_service_vat(target.vat) {
            return Err(Failure::new_refusal(
                Status::VatDeleted,
                format!("vat {} is deleted or was never created", target.vat),
            ));
        }
        check_size("payload size", call.payload.len(), MAX_PAYLOAD_BYTES)?;
        let (account, method) = (call.owner_account(), call.signature.0.into());
        self.services.router.admit_call(account.home_vat(), Flow { target: target.vat, account }, false)?;
        let (payload, references) = Value::Array(arguments).encode();
        let kind = MessageKind::Call {
            target,
            method,
            reply: call.caller.reply,
            is_pre_admitted: false,
            is_urgent: false,
            growth_bytes: 0,
        };
        self.services.router.send(Message {
            sender: account.home_vat(),
            account,
            kind,
            references,
            payload: payload.into(),
        });
        Ok(Outcome::Deferred)
    }

    /// Passes `call` on to the recovery facet of `ledger`. The result returns through the home, because calls from elsewhere
    /// can overtake this one and create the purse, the mint or the reference that it returns.
    /// With a `requester`, it counts as a pending page.
    fn request_references(
        &mut self,
        call: &Call<'_>,
        ledger: VatId,
        arguments: Vec<Value>,
        requester: Option<PageRequester>,
    ) -> MethodResult {
        let facet = ObjectReference::new(ledger, LEDGER_RECOVERY_OBJECT);
        let Some(caller_reply) = call.caller.reply else { return self.call_ledger(call, facet, arguments) };
        let reply = ReplyTarget { account: caller_reply.account, ..self.allocate_reply_target() };
        self.call_ledger(&Call { caller: Caller { reply: Some(reply), ..call.caller }, ..*call }, facet, arguments)?;
        let continuation = Continuation::LedgerRecovery(call.target.clone());
        self.save_pending_call(reply.call_id, &PendingCall::new(call, continuation));
        if let Some(requester) = requester {
            self.services.pending_pages.insert_call(reply.call_id, requester);
        }
        Ok(Outcome::Deferred)
    }

    /// Passes the `reply` of a recovery facet on, unless a rotation has revoked `home`. It may then contain references that
    /// were created since.
    pub(super) fn finish_ledger_recovery(
        &mut self,
        home: &ObjectReference,
        caller: Caller,
        status: Status,
        reply: &Message,
    ) -> Result<(), StateError> {
        let Some(target) = caller.reply else { return Ok(()) };
        let sender = get_kernel_vat(self.services.shard);
        let message = if self.services.is_retired_home(home, self.context.state)? {
            let Refusal { status, reason } = create_retired_home_refusal();
            Message::new_error_reply(sender, caller.account, target, status, reason)
        } else {
            let message = Message::new_reply(sender, caller.account, target, status, reply.payload.to_bytes());
            Message { references: reply.references.clone(), ..message }
        };
        self.services.router.send(message);
        Ok(())
    }
}

pub fn recover_purses(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (LedgerSelector(vat), cursor): (_, Option<EncodedItem>) = call.decode_arguments()?;
    let first_id = cursor.as_ref().and_then(|item| minicbor::decode(&item.0).ok());
    let ledger_shard =
        if objects.services.router.is_ledger_native { locate_recovery_page(vat, first_id) } else { vat.shard() };
    let cursor = cursor.map_or(Value::Null, |item| Value::Data(item.0.into()));
    let requester = PageRequester { account: call.caller.account, is_delegated: call.is_delegated(), ledger_shard };
    if objects.services.pending_pages.is_full(requester) {
        return Err(objects
            .services
            .router
            .flow_control
            .count_refusal(call.caller.account, RefusalRule::BuiltInWork)
            .into());
    }
    objects.request_references(call, vat, vec![cursor], Some(requester))
}

/// Serves `recover_mint` and `revoke_mint`.
pub fn request_mint(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (LedgerSelector(vat),) = call.decode_arguments()?;
    objects.request_references(call, vat, Vec::new(), None)
}

/// The result names only the purse in the argument, whose later revocations follow this call in its flow.
pub fn revoke_purse(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (purse,): (ObjectReference,) = call.decode_arguments()?;
    objects.call_ledger(call, ObjectReference::new(purse.vat, LEDGER_RECOVERY_OBJECT), vec![Value::Reference(purse)])
}

pub fn set_ledger_frozen(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (LedgerSelector(vat), is_frozen): (_, bool) = call.decode_arguments()?;
    objects.call_ledger(call, ObjectReference::new(vat, LEDGER_REPAIR_OBJECT), vec![Value::from_data(is_frozen)])
}

/// Makes a ledger's partitions stop waiting for messages that a shard has lost.
pub fn reset_partitions(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (LedgerSelector(vat),) = call.decode_arguments()?;
    objects.call_ledger(call, ObjectReference::new(vat, LEDGER_REPAIR_OBJECT), Vec::new())
}
