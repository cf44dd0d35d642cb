//! What the kernel does with a call before its target runs, whether that is a vat or a native service.

use kenvat_protocol::abi::ATTEST_METHOD;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget, ShardTime};
use kenvat_protocol::{CodeHash, Role, Status};
use serde::Serialize;

use crate::{MessageSink, Refusal};

/// The result of [`ATTEST_METHOD`].
#[derive(Serialize)]
struct Attestation {
    role: &'static str,
    code_hash: String,
    is_upgradable: bool,
}

/// Answers a call of [`ATTEST_METHOD`].
pub fn send_attestation(mut message: Message, code_hash: CodeHash, is_upgradable: bool, sink: &mut dyn MessageSink) {
    let vat = message.receiver();
    if let Some(target) = take_reply_target(&mut message) {
        let role = match vat.role() {
            Some(Role::Ledger) => "ledger",
            Some(Role::Escrow) => "escrow",
            _ => "contract",
        };
        let payload = minicbor_serde::to_vec(Attestation { role, code_hash: code_hash.to_string(), is_upgradable })
            .expect("an attestation serializes into a Vec without errors");
        sink.send(Message::new_reply(vat, message.account, target, Status::Ok, payload.into()));
    }
    for reference in &message.references {
        if let Reference::Reply(target) = reference {
            let text = format!("{ATTEST_METHOD} takes no references");
            sink.send(Message::new_error_reply(vat, message.account, *target, Status::Abandoned, text));
        }
    }
}

#[inline]
pub fn check_restriction(target: &ObjectReference, method: &[u8], time: &ShardTime) -> Result<(), Refusal> {
    if target.permits(method, time) || method == ATTEST_METHOD.as_bytes() {
        return Ok(());
    }
    Err(Refusal::new(Status::Forbidden, describe_restriction(target, method, time)))
}

fn take_reply_target(message: &mut Message) -> Option<ReplyTarget> {
    match &mut message.kind {
        MessageKind::Call { reply, .. } => reply.take(),
        MessageKind::Reply { .. } => None,
    }
}

/// Explains why `target` does not permit `method`.
fn describe_restriction(target: &ObjectReference, method: &[u8], time: &ShardTime) -> String {
    let restriction = target.restriction.clone().unwrap_or_default();
    match restriction.expiry.get_time_us().filter(|_| restriction.expiry.has_passed(time)) {
        Some(expiry_us) if expiry_us > time.time_us => {
            format!("the reference expired at expiry_us {expiry_us}, before the shard's time was reset")
        }
        Some(expiry_us) => format!("the reference expired at expiry_us {expiry_us}; the time is {}", time.time_us),
        None => format!(
            "the reference does not permit method {:?}; it permits {:?}",
            String::from_utf8_lossy(method),
            restriction.methods.as_deref().unwrap_or_default()
        ),
    }
}
