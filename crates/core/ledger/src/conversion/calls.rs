//! Turns the operations that wait in a Wasm ledger, for a policy or for each other, back into calls.
//!
//! None has had an effect. Each enters the service at its caller's shard, before any later call of that caller, and asks the policy
//! again. It keeps its right to reply, also if that leads to a key or to the deposit of another partition.

use std::collections::BTreeMap;

use kenvat_interface::{
    Amount, ByteString, Decode, Encode, Handle, NoArguments, Outcome, PurseId, Receipt, Result, Terms, decode_payload,
};
use kenvat_protocol::abi::is_required_reply;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::{AccountId, Role, VatId};
use kenvat_shard_state::Refusal;
use kenvat_shard_state::object_ids::get_kernel_vat;
use kenvat_shard_state::outgoing::{NEXT_REFERENCE, encode_payload};

use super::export::{ExportDecoder, Skipped};
use super::messages::{ConversionMessage, EncodedMessage};
use crate::ids::{Epoch, Facet, LedgerObject, PurseKey, PurseObject, TREASURY};
use crate::messages::PeerMessage;
use crate::operation::{Answer, create_reply};
use crate::store::{create_revoked_refusal, decode_record_id};

/// A purse, and the spending facet through which it was reached.
type Source = (PurseId, Option<PurseId>);
type Reply = Option<Handle>;

#[derive(Decode)]
#[value(crate = kenvat_interface, positional)]
struct Transfer {
    source: Source,
    destination: PurseId,
    amount: Amount,
    memo: Option<String>,
    destination_epoch: Option<Epoch>,
}

/// A deposit or a redemption whose source is in another partition.
#[derive(Decode)]
#[value(crate = kenvat_interface, positional)]
struct DepositRequest {
    source_object: u64,
    destination: PurseId,
    destination_epoch: Epoch,
    amount: Amount,
    needs_approval: bool,
    memo: Option<String>,
    _is_delegated: Option<bool>,
    _call_id: Option<u64>,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, positional)]
struct StoredCall {
    object_id: u64,
    sender_vat: u64,
    _account: u64,
    method: ByteString,
    payload: ByteString,
    handles: Vec<Handle>,
    reply: Reply,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, positional, extensible)]
struct DeferredCall {
    call: StoredCall,
    _requirement: Skipped,
    _overdue_us: u64,
    is_cancelled: bool,
}

#[derive(Decode)]
#[value(crate = kenvat_interface)]
enum ExportedOperation {
    ReadBalance(PurseId, Reply),
    CreatePurse(Reply),
    Withdraw(Source, Amount, Reply, Option<u32>),
    Transfer(Transfer, Reply),
    Redeem(Transfer, Reply),
    /// The source, the offer key, the agent, the destination and the terms.
    Offer((Source, u64, Handle, Handle, Terms), Reply),
    CreateRemotePurse(u32, Reply),
    Close(PurseId, Reply),
    Deposit(DepositRequest, Reply, #[expect(dead_code, reason = "the call id of its partition")] Option<u64>),
    /// The transfer of another partition's deposit or redemption, in a ledger without a policy.
    Pull(Transfer, Skipped, Reply),
    ReplacePolicy((u64, Handle), Reply),
    /// It has waited before it was decoded.
    Call(DeferredCall),
    Issue(Transfer, Reply, Option<String>),
}

#[derive(Decode)]
#[value(crate = kenvat_interface, positional, extensible)]
struct Scope {
    _stage: Skipped,
    _kind: Skipped,
    sender: u64,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, positional)]
pub struct PendingOperation {
    account: u64,
    operation: ExportedOperation,
    _deadline_us: Option<u64>,
    _is_delegated: Option<bool>,
    /// Absent up to version 4.
    scope: Option<Scope>,
}

/// An operation whose handles are resolved.
pub struct WaitingCall {
    id: u64,
    pending: PendingOperation,
    reply: Option<ReplyTarget>,
    /// The references among its arguments.
    references: Vec<Reference>,
}

impl PendingOperation {
    pub fn get_account(&self) -> AccountId {
        AccountId(self.account)
    }
}

pub fn is_caller(vat: VatId) -> bool {
    matches!(vat.role(), Some(Role::Contract | Role::Session)) && vat.shard().0 > 0
}

impl WaitingCall {
    pub fn new(
        id: u64,
        pending: PendingOperation,
        mut resolve_handle: impl FnMut(Handle) -> Option<Reference>,
    ) -> Self {
        use ExportedOperation::*;
        let (reply, handles) = match &pending.operation {
            ReadBalance(_, reply) | CreatePurse(reply) | Withdraw(_, _, reply, _) | Transfer(_, reply) => {
                (reply, Vec::new())
            }
            Redeem(_, reply) | CreateRemotePurse(_, reply) | Close(_, reply) | Deposit(_, reply, _) => {
                (reply, Vec::new())
            }
            Pull(_, _, reply) | Issue(_, reply, _) => (reply, Vec::new()),
            Offer((_, _, agent, destination, _), reply) => (reply, vec![*agent, *destination]),
            ReplacePolicy((_, policy), reply) => (reply, vec![*policy]),
            Call(DeferredCall { call, .. }) => (&call.reply, call.handles.clone()),
        };
        let reply =
            if let Some(Reference::Reply(reply)) = reply.and_then(&mut resolve_handle) { Some(reply) } else { None };
        // The call then lacks a reference, and is refused for that.
        Self { id, pending, reply, references: handles.into_iter().map_while(resolve_handle).collect() }
    }

    /// Returns the vat that has made the call. Up to version 4, only a right to reply can tell.
    fn find_caller(&self, decoder: &ExportDecoder) -> Option<VatId> {
        let sender = match &self.pending.operation {
            ExportedOperation::Call(deferred) => Some(deferred.call.sender_vat),
            _ => self.pending.scope.as_ref().map(|scope| scope.sender),
        };
        let key_caller = self
            .reply
            .filter(|reply| reply.vat == decoder.vat)
            .and_then(|reply| decoder.key_callers.get(&decode_record_id(reply.call_id)).copied());
        [sender.map(VatId), self.reply.map(|reply| reply.vat), key_caller]
            .into_iter()
            .flatten()
            .find(|&vat| is_caller(vat))
    }
}

/// A call without its sender and its right to reply.
struct Request {
    target: ObjectReference,
    method: Vec<u8>,
    payload: kenvat_protocol::message::Payload,
    /// The purse that is the first argument.
    purse: Option<ObjectReference>,
    /// Present if `target` stands for the mint, which only the home can name.
    treasury_epoch: Option<Epoch>,
}

impl Request {
    fn new(target: ObjectReference, method: &str, purse: Option<ObjectReference>, arguments: &impl Encode) -> Self {
        Self { target, method: method.into(), payload: encode_payload(arguments), purse, treasury_epoch: None }
    }
}

/// Returns the receipt of a `make_offer` that was cancelled before it was decoded.
fn create_cancelled_receipt(DeferredCall { call, is_cancelled, .. }: &DeferredCall) -> Option<Answer> {
    let arguments = decode_payload::<(u64, Handle, Handle, Terms)>(&call.payload.0, &mut call.handles.clone());
    let (.., terms) = arguments.ok().filter(|_| *is_cancelled && call.method.0 == b"make_offer")?;
    let (outcome, reason) = (Outcome::Refunded, Some("cancelled".into()));
    Some(Answer::from_value(&Receipt::<Handle> {
        outcome,
        amount: terms.give,
        change: None,
        reason,
        purse: None,
        settlement: None,
    }))
}

impl ExportDecoder {
    pub(super) fn stage_reply(&mut self, reply: ReplyTarget, result: Result<Answer, Refusal>) {
        let message = EncodedMessage::new(&create_reply(self.settings.ledger, reply.account, reply, result), None);
        let (shard, message) = match self.is_from_partition(reply) {
            true => (reply.vat.shard(), ConversionMessage::ReturnedDeposit(reply, message)),
            false => (self.vat.shard(), ConversionMessage::Output(message)),
        };
        self.stage_message(shard, reply.account, PeerMessage::Conversion(message));
    }

    /// Returns whether another partition waits for `reply`.
    fn is_from_partition(&self, reply: ReplyTarget) -> bool {
        reply.vat != self.vat && is_required_reply(reply.vat.0, reply.call_id)
    }

    pub(super) fn stage_waiting_calls(&mut self) {
        let mut calls = std::mem::take(&mut self.waiting_calls);
        // An operation gets a new id when it is decoded, which exceeds those of the calls that have waited behind it.
        calls.sort_unstable_by_key(|call| (matches!(call.pending.operation, ExportedOperation::Call(_)), call.id));
        // A call of an unknown vat keeps its order with the calls of its account's first known one.
        let known_callers = calls.iter().rev().filter(|call| call.pending.scope.is_none());
        let account_callers =
            BTreeMap::from_iter(known_callers.filter_map(|call| Some((call.pending.account, call.find_caller(self)?))));
        for call in calls {
            let caller = call.find_caller(self).or(account_callers.get(&call.pending.account).copied());
            self.stage_call(call, caller);
        }
    }

    fn stage_call(&mut self, WaitingCall { id, pending, reply, references }: WaitingCall, caller: Option<VatId>) {
        if let ExportedOperation::Call(deferred) = &pending.operation
            && let Some(receipt) = create_cancelled_receipt(deferred)
        {
            return reply.map_or((), |reply| self.stage_reply(reply, Ok(receipt)));
        }
        let request = match self.create_request(id, &pending.operation) {
            Ok(request) => request,
            Err(refusal) => return reply.map_or((), |reply| self.stage_reply(reply, Err(refusal))),
        };
        let Request { target, method, payload, purse, treasury_epoch } = request;
        let sender = match treasury_epoch {
            Some(_) => get_kernel_vat(self.settings.ledger.shard()),
            None => caller.unwrap_or(get_kernel_vat(self.vat.shard())),
        };
        let kind = MessageKind::Call {
            target,
            method: method.into(),
            reply,
            is_pre_admitted: true,
            is_urgent: false,
            growth_bytes: 0,
        };
        let (account, references) =
            (pending.get_account(), purse.map(Reference::Object).into_iter().chain(references).collect());
        let call = EncodedMessage::new(&Message { sender, account, kind, references, payload }, treasury_epoch);
        let (shard, message) = match reply.filter(|&reply| self.is_from_partition(reply)) {
            Some(request) => (request.vat.shard(), ConversionMessage::ReturnedDeposit(request, call)),
            None => (sender.shard(), ConversionMessage::Call(call)),
        };
        self.stage_message(shard, account, PeerMessage::Conversion(message));
    }

    fn create_reference(&self, id: PurseId, epoch: Epoch, facet: Facet) -> ObjectReference {
        let vat = self.settings.get_partition_vat(PurseKey::new(self.vat, id));
        PurseObject { key: PurseKey::new(vat, id), epoch, facet }.to_reference()
    }

    /// Returns the call of operation `id`, unless its source has been revoked.
    fn create_request(&self, id: u64, operation: &ExportedOperation) -> Result<Request, Refusal> {
        let resolve_source = |(purse, facet): Source| match (self.revocations.get(&purse).copied(), facet) {
            (Some((_, last_id)), _) if id <= last_id => Err(create_revoked_refusal()),
            (_, Some(facet)) => Ok(self.create_reference(facet, 0, Facet::Spending)),
            (revocation, None) => {
                Ok(self.create_reference(purse, revocation.map_or(0, |(epoch, _)| epoch), Facet::Full))
            }
        };
        let get_destination = |transfer: &Transfer| {
            Some(self.create_reference(transfer.destination, transfer.destination_epoch.unwrap_or(0), Facet::Deposit))
        };
        let ledger = self.settings.ledger;
        let resolve_mint = || {
            resolve_source((TREASURY, None)).map(|_| LedgerObject::Mint(self.settings.mint_epoch).to_reference(ledger))
        };
        let public_facet = LedgerObject::Public.to_reference(ledger);
        Ok(match operation {
            &ExportedOperation::ReadBalance(purse, _) => {
                Request::new(resolve_source((purse, None))?, "get_balance", None, &NoArguments)
            }
            &ExportedOperation::Close(purse, _) => {
                Request::new(resolve_source((purse, None))?, "close", None, &NoArguments)
            }
            ExportedOperation::CreatePurse(_) => {
                Request::new(public_facet, "create_purse", None, &(self.get_partition(None),))
            }
            &ExportedOperation::CreateRemotePurse(partition, _) => {
                Request::new(public_facet, "create_purse", None, &(partition,))
            }
            ExportedOperation::Withdraw(source, amount, _, partition) => {
                Request::new(resolve_source(*source)?, "withdraw", None, &(amount, self.get_partition(*partition)))
            }
            ExportedOperation::Transfer(transfer, _) | ExportedOperation::Pull(transfer, ..) => {
                let arguments = (NEXT_REFERENCE, &transfer.amount, &transfer.memo);
                Request::new(resolve_source(transfer.source)?, "transfer", get_destination(transfer), &arguments)
            }
            ExportedOperation::Issue(transfer, _, metadata) => Request::new(
                resolve_mint()?,
                "issue",
                get_destination(transfer),
                &(NEXT_REFERENCE, &transfer.amount, metadata),
            ),
            ExportedOperation::Redeem(transfer, _) => {
                let (source, arguments) = (Some(resolve_source(transfer.source)?), (NEXT_REFERENCE, &transfer.amount));
                let treasury_epoch = (self.vat != ledger).then(|| transfer.destination_epoch.unwrap_or(0));
                Request { treasury_epoch, ..Request::new(resolve_mint()?, "redeem", source, &arguments) }
            }
            ExportedOperation::Deposit(request, ..) => {
                let source = PurseObject::parse(ledger, request.source_object);
                let source =
                    source.map(|PurseObject { key, epoch, facet }| self.create_reference(key.id, epoch, facet));
                let destination = self.create_reference(request.destination, request.destination_epoch, Facet::Deposit);
                match request.needs_approval {
                    true => {
                        Request::new(destination, "deposit", source, &(NEXT_REFERENCE, &request.amount, &request.memo))
                    }
                    false => Request::new(resolve_mint()?, "redeem", source, &(NEXT_REFERENCE, &request.amount)),
                }
            }
            ExportedOperation::Offer((source, offer_key, .., terms), _) => Request::new(
                resolve_source(*source)?,
                "make_offer",
                None,
                &(offer_key, NEXT_REFERENCE, NEXT_REFERENCE, terms),
            ),
            ExportedOperation::ReplacePolicy(..) => {
                Request::new(resolve_mint()?, "replace_policy", None, &(NEXT_REFERENCE,))
            }
            ExportedOperation::Call(deferred) => {
                let StoredCall { object_id, method, payload, .. } = &deferred.call;
                let target = ObjectReference::new(self.vat, *object_id);
                Request {
                    target,
                    method: method.0.clone(),
                    payload: payload.0.clone().into(),
                    purse: None,
                    treasury_epoch: None,
                }
            }
        })
    }

    /// Returns the `partition` argument for a new purse, which an operation omits if that is its own partition.
    fn get_partition(&self, partition: Option<u32>) -> Option<u32> {
        let own_index = self.settings.partitions.iter().position(|&vat| vat == self.vat).map(|index| index as u32);
        partition.or(own_index).filter(|_| self.settings.partition_count() > 1)
    }
}
