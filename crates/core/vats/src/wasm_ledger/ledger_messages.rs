//! The calls that a ledger must not get, and what keeps its units from being lost with a refused message.

use kenvat_interface::{Amount, Data, decode_payload, encode_payload};
use kenvat_protocol::abi::PEER_OBJECT;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference};
use kenvat_protocol::{Role, Status};
use kenvat_shard_state::object_ids::{LEDGER_AUDIT_OBJECT, OPERATOR_ACCOUNT, find_auditor_generation};
use kenvat_shard_state::{Refusal, is_system_contract};

/// Refuses a call of a ledger that has a right to reply among its arguments, unless a system contract has sent it. The
/// ledger could not tell that handle from an object, and would pass it on as an offer's agent or destination.
#[inline]
pub fn check_ledger_arguments(message: &Message) -> Result<(), Refusal> {
    if message.references.iter().any(|reference| matches!(reference, Reference::Reply(_)))
        && message.receiver().role() == Some(Role::Ledger)
        && !is_system_contract(message.sender)
    {
        return Err(Refusal::new(Status::InvalidArgument, "a ledger takes no right to reply as an argument"));
    }
    Ok(())
}

/// Refuses a call of `target` if that is an auditor facet that a token before `token_generation` has listed.
#[inline]
pub fn check_auditor_facet(target: &ObjectReference, message: &Message, token_generation: u64) -> Result<(), Refusal> {
    // 0.2.0 listed this object itself. Partitions call it too, as do the accounts that have it from an issuer of 0.1.0.
    let is_listed_by_0_2_0 = target.object_id == LEDGER_AUDIT_OBJECT
        && target.vat.role() == Some(Role::Ledger)
        && !is_system_contract(message.sender)
        && message.account == OPERATOR_ACCOUNT;
    let generation = find_auditor_generation(target).or(is_listed_by_0_2_0.then_some(0));
    if generation.is_some_and(|generation| generation < token_generation) {
        return Err(Refusal::new(Status::Retired, "the administrator token was rotated; call list_ledgers again"));
    }
    Ok(())
}

/// If `message` carries the units of a transfer to another partition, returns the call that gives them back to their
/// purse and answers the transfer with `refusal`.
#[cold]
pub fn create_transfer_reversal(message: &Message, refusal: &Refusal) -> Option<Message> {
    let MessageKind::Call { target, method, reply, .. } = &message.kind else { return None };
    if message.sender.role() != Some(Role::Ledger) || target.object_id != PEER_OBJECT || method != "receive" {
        return None;
    }
    let (cut_number, source, _destination, amount, _memo): (u64, Data, Data, Amount, Option<&str>) =
        decode_payload(&message.payload, &mut []).ok()?;
    let payload = encode_payload(&(cut_number, source, amount, (refusal.status as u32, &refusal.reason))).0;
    let (sender, target) = (target.vat, ObjectReference::new(message.sender, PEER_OBJECT));
    let kind = MessageKind::Call {
        target,
        method: "reverse".into(),
        reply: *reply,
        is_pre_admitted: true,
        is_urgent: false,
        growth_bytes: 0,
    };
    Some(Message { sender, account: message.account, kind, references: Default::default(), payload: payload.into() })
}
