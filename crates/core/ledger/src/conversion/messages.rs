//! The staged messages of an import, and the replies to the rights to reply that a Wasm ledger had created for itself.

use kenvat_interface::{Handle, Receipt, decode_payload};

use kenvat_protocol::abi::{REQUIRED_REPLY_FLAG, is_delegated_session_id};
use kenvat_protocol::message::{Message, MessageKind, Reference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, Status, VatId};
use kenvat_shard_state::object_ids::get_kernel_vat;
use kenvat_shard_state::{Refusal, refuse_message};
use serde::{Deserialize, Serialize};

use super::actions::get_deposit_key;
use crate::ids::{Epoch, LedgerObject, Owner, PurseKey};
use crate::messages::{Envelope, PeerMessage};
use crate::operation::{Operation, create_reply};
use crate::settlement::{HoldId, build_refund};
use crate::store::records::{put_record, read_record};
use crate::store::{KeyId, KeyRecord, KeyState, KeyedResult, StoredReceipt, create_revoked_refusal};

/// The [`KeyRecord::epoch`] of a converted key. A Wasm ledger has not recorded in which epoch a key was first used.
pub const UNKNOWN_KEY_EPOCH: u64 = u64::MAX;

/// A call or a reply. A call with an epoch is for the current mint, if the treasury still has that epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct EncodedMessage(Vec<u8>, Option<Epoch>);

/// A deposit or a redemption that the partition of its destination has passed to that of its source, where it has waited.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AwaitedDeposit {
    /// The right to reply with which it was passed on.
    pub request: ReplyTarget,
    pub caller: VatId,
    pub reply: Option<ReplyTarget>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ConversionMessage {
    /// To the shard of its sender.
    Call(EncodedMessage),
    /// To the importing shard, which sends it.
    Output(EncodedMessage),
    /// To the shard of the [`AwaitedDeposit::request`], with the call or its refusal.
    ReturnedDeposit(ReplyTarget, EncodedMessage),
    /// It is only staged, and keeps the deposit's position among the calls of its caller.
    AwaitedDeposit(AwaitedDeposit),
    /// To the importing shard, with the stored result of a key in progress.
    KeyResult(KeyId, Vec<u8>),
    /// From an escrow, behind its decisions, with the holds for which it has no offer.
    UnknownHolds(Vec<HoldId>),
}

impl EncodedMessage {
    pub(super) fn new(message: &Message, treasury_epoch: Option<Epoch>) -> Self {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        Self(bytes, treasury_epoch)
    }

    fn decode(self) -> Result<(Message, Option<Epoch>), StateError> {
        Ok((Message::decode(&self.0.into())?, self.1))
    }
}

pub(super) fn create_lost_refusal() -> Refusal {
    Refusal::new(Status::Abandoned, "the call has waited for a message that a shard has lost")
}

/// Returns the answer of `escrow` to the `check_holds` of a ledger that was imported on `shard`.
pub fn report_unknown_holds(
    holds: Vec<HoldId>,
    (escrow, cut_number): (VatId, u64),
    account: AccountId,
    shard: ShardId,
) -> Message {
    let message = PeerMessage::Conversion(ConversionMessage::UnknownHolds(holds));
    Envelope { cut_number, message }.to_message(escrow, account, shard)
}

/// Returns what a key in progress stores for `reply`. An offer gets one only if it ends without a hold.
fn convert_reply(state: &KeyState, status: Status, reply: &Message) -> KeyedResult {
    let receipt = decode_payload::<Receipt<Handle>>(&reply.payload, &mut []);
    match (state, reply.references.first(), receipt) {
        _ if status != Status::Ok => KeyedResult::Error(status, String::from_utf8_lossy(&reply.payload).into()),
        (
            &KeyState::Pending { offer_key: Some(offer_key), .. },
            _,
            Ok(Receipt { outcome, amount, change, reason, .. }),
        ) => KeyedResult::Receipt(StoredReceipt {
            offer_key,
            outcome,
            amount,
            change,
            reason,
            purse: None,
            settlement: None,
        }),
        (_, Some(Reference::Object(purse)), _) => KeyedResult::Withdrawal((purse.vat.0, purse.object_id)),
        _ => KeyedResult::Transfer,
    }
}

impl Operation<'_> {
    pub fn handle_conversion_message(&mut self, origin: ShardId, message: ConversionMessage) -> Result<(), StateError> {
        match message {
            ConversionMessage::Call(call) => self.enter_converted_call(call.decode()?),
            ConversionMessage::Output(message) => message.decode().map(|(message, _)| self.send_message(message)),
            ConversionMessage::ReturnedDeposit(request, message) => self.store_deposit(request, message),
            ConversionMessage::AwaitedDeposit(deposit) => self.send_awaited_deposit(deposit),
            ConversionMessage::UnknownHolds(holds) => {
                holds.into_iter().try_for_each(|id| self.refund_unknown_hold(origin, id))
            }
            ConversionMessage::KeyResult(id, bytes) => match self.service.store.find_key(id, self.host)? {
                Some(record) => self.finish_converted_key(id, record, KeyedResult::decode_stored(&bytes)?),
                None => Ok(()),
            },
        }
    }

    /// Does nothing if the hold has been released since its import.
    fn refund_unknown_hold(&mut self, escrow: ShardId, id: HoldId) -> Result<(), StateError> {
        let hold = self.service.store.find_hold(id.key, self.host)?;
        let Some(hold) =
            hold.filter(|hold| (hold.escrow, hold.offer_id, hold.is_released) == (escrow, id.offer_id, false))
        else {
            return Ok(());
        };
        let (_, refund) = build_refund(id, hold.owner.account, None, "declined: the escrow has no record of the offer");
        self.apply_decision(escrow, refund)
    }

    fn store_deposit(&mut self, request: ReplyTarget, message: EncodedMessage) -> Result<(), StateError> {
        let key = get_deposit_key(request.vat, request.call_id);
        if self.host.read_value(key)?.is_some() {
            put_record(key, &Some(message), self.host);
            return Ok(());
        }
        // Version 0.2.0 passed on the right to reply of a key, and kept no record.
        self.send_deposit(message, get_kernel_vat(self.shard()), Some(request))
    }

    pub(super) fn send_awaited_deposit(
        &mut self,
        AwaitedDeposit { request, caller, reply }: AwaitedDeposit,
    ) -> Result<(), StateError> {
        let key = get_deposit_key(request.vat, request.call_id);
        let message = read_record::<Option<EncodedMessage>>(key, self.host)?.flatten();
        self.host.delete_value(key);
        let refusal = || {
            EncodedMessage::new(
                &create_reply(request.vat.get_ledger_vat(), request.account, request, Err(create_lost_refusal())),
                None,
            )
        };
        self.send_deposit(message.unwrap_or_else(refusal), caller, reply)
    }

    /// Makes `message` a call of `caller`, or its answer. This shard has the deposit's destination.
    fn send_deposit(
        &mut self,
        message: EncodedMessage,
        caller: VatId,
        reply: Option<ReplyTarget>,
    ) -> Result<(), StateError> {
        let (mut message, treasury_epoch) = message.decode()?;
        match (&mut message.kind, reply) {
            (MessageKind::Call { reply: call_reply, .. }, _) => {
                (*call_reply, message.sender) = (reply, caller);
                if let Some(call) = self.resolve_mint(message, treasury_epoch)? {
                    let message = PeerMessage::Conversion(ConversionMessage::Call(EncodedMessage::new(&call, None)));
                    self.send_peer(caller.shard(), call.account, message);
                }
            }
            (MessageKind::Reply { target, .. }, Some(reply)) => {
                *target = reply;
                self.send_message(message);
            }
            (MessageKind::Reply { .. }, None) => {}
        }
        Ok(())
    }

    /// Returns `call` for the current mint if it has a `treasury_epoch`, or refuses it if that has ended.
    fn resolve_mint(
        &mut self,
        mut call: Message,
        treasury_epoch: Option<Epoch>,
    ) -> Result<Option<Message>, StateError> {
        if let (Some(epoch), MessageKind::Call { target, .. }) = (treasury_epoch, &mut call.kind) {
            let treasury = self.service.store.find_purse(PurseKey::from_treasury(target.vat), self.host)?;
            let Some(settings) =
                self.find_settings(target.vat)?.filter(|_| treasury.is_some_and(|purse| purse.epoch == epoch))
            else {
                refuse_message(call, &create_revoked_refusal(), |reply| self.host.send_message(reply));
                return Ok(None);
            };
            *target = LedgerObject::Mint(settings.mint_epoch).to_reference(settings.ledger);
        }
        Ok(Some(call))
    }

    fn enter_converted_call(&mut self, (call, treasury_epoch): (Message, Option<Epoch>)) -> Result<(), StateError> {
        let Some(mut call) = self.resolve_mint(call, treasury_epoch)? else { return Ok(()) };
        let token = if is_delegated_session_id(call.sender.0) { Owner::UNKNOWN_TOKEN } else { 0 };
        self.handle_call(&mut call, token, true)
    }

    /// Handles a reply to a ledger's own vat. One without [`REQUIRED_REPLY_FLAG`] is the verdict on a Wasm ledger's request, which
    /// the service has made again.
    #[cold]
    pub fn handle_converted_reply(
        &mut self,
        target: ReplyTarget,
        status: Status,
        reply: Message,
    ) -> Result<(), StateError> {
        if target.call_id & REQUIRED_REPLY_FLAG == 0 {
            return Ok(());
        }
        let Some((id, record)) = self.find_replying_key(target)? else { return Ok(()) };
        let result = convert_reply(&record.state, status, &reply);
        self.finish_converted_key(id, record, result)
    }

    fn finish_converted_key(&mut self, id: KeyId, record: KeyRecord, result: KeyedResult) -> Result<(), StateError> {
        let is_transient = result.is_transient();
        let record = KeyRecord { state: KeyState::Finished(result), ..record };
        match is_transient {
            true => self.service.store.remove_key(id, self.host)?,
            false => self.service.store.insert_key(id, record.clone(), self.host)?,
        }
        // The operation has just checked the reference of the waiter that started it, which has no object id.
        self.answer_waiters(id, Some(KeyRecord { epoch: 0, ..record }))
    }
}
