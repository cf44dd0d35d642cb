//! The staged messages of an import, and the replies to the rights to reply that a Wasm ledger had created for itself.

use kenvat_interface::{Handle, Receipt, decode_payload};

use kenvat_protocol::abi::{REQUIRED_REPLY_FLAG, is_delegated_session_id};
use kenvat_protocol::message::{Message, MessageKind, Reference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, Status, VatId};
use kenvat_shard_state::refuse_message;
use serde::{Deserialize, Serialize};

use super::actions::get_deposit_key;
use crate::ids::{Epoch, LedgerObject, Owner, PurseKey};
use crate::messages::{Envelope, PeerMessage};
use crate::operation::Operation;
use crate::settlement::{HoldId, build_refund};
use crate::store::records::read_record;
use crate::store::{KeyId, KeyRecord, KeyState, KeyedResult, StoredReceipt, create_revoked_refusal};

/// The [`KeyRecord::epoch`] of a converted key. A Wasm ledger has not recorded in which epoch a key was first used.
pub const UNKNOWN_KEY_EPOCH: u64 = u64::MAX;

#[derive(Debug, Serialize, Deserialize)]
pub enum ConversionMessage {
    /// To the shard of its sender. With an epoch, it calls the current mint, if the treasury still has that epoch.
    Call(Vec<u8>, Option<Epoch>),
    /// To the importing shard, which sends it.
    Output(Vec<u8>),
    /// To the importing shard, with the stored result of a key in progress.
    KeyResult(KeyId, Vec<u8>),
    /// From an escrow, behind its decisions, with the holds for which it has no offer.
    UnknownHolds(Vec<HoldId>),
}

fn encode_message(message: &Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    bytes
}

impl ConversionMessage {
    pub(super) fn from_call(call: &Message, treasury_epoch: Option<Epoch>) -> Self {
        Self::Call(encode_message(call), treasury_epoch)
    }

    pub(super) fn from_output(message: &Message) -> Self {
        Self::Output(encode_message(message))
    }
}

/// Returns the answer of `escrow` to the `check_holds` of a ledger that was imported on `shard`.
pub fn report_unknown_holds(
    holds: Vec<HoldId>,
    (escrow, cut_number): (VatId, u32),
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
        ) => KeyedResult::Receipt(StoredReceipt { offer_key, outcome, amount, change, reason, purse: None }),
        (_, Some(Reference::Object(purse)), _) => KeyedResult::Withdrawal((purse.vat.0, purse.object_id)),
        _ => KeyedResult::Transfer,
    }
}

impl Operation<'_> {
    pub fn handle_conversion_message(&mut self, origin: ShardId, message: ConversionMessage) -> Result<(), StateError> {
        match message {
            ConversionMessage::Call(bytes, treasury_epoch) => {
                self.enter_converted_call(Message::decode(&bytes.into())?, treasury_epoch)
            }
            ConversionMessage::Output(bytes) => {
                Message::decode(&bytes.into()).map(|message| self.send_message(message)).map_err(Into::into)
            }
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

    fn enter_converted_call(&mut self, mut call: Message, treasury_epoch: Option<Epoch>) -> Result<(), StateError> {
        if let (Some(epoch), MessageKind::Call { target, .. }) = (treasury_epoch, &mut call.kind) {
            let treasury = self.service.store.find_purse(PurseKey::from_treasury(target.vat), self.host)?;
            let Some(settings) =
                self.find_settings(target.vat)?.filter(|_| treasury.is_some_and(|purse| purse.epoch == epoch))
            else {
                refuse_message(call, &create_revoked_refusal(), |reply| self.host.send_message(reply));
                return Ok(());
            };
            *target = LedgerObject::Mint(settings.mint_epoch).to_reference(settings.ledger);
        }
        let token = if is_delegated_session_id(call.sender.0) { Owner::UNKNOWN_TOKEN } else { 0 };
        self.handle_call(call, token)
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
        let deposit_key = get_deposit_key(target.vat, target.call_id);
        if let Some(target) = read_record(deposit_key, self.host)? {
            self.host.delete_value(deposit_key);
            self.send_message(Message { kind: MessageKind::Reply { target, status }, ..reply });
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
