//! How a request is refused.

use kenvat_protocol::message::{Message, MessageKind, Reference, ReplyTarget};
use kenvat_protocol::{AccountId, Role, Status, VatId};

use crate::flow_control::MAX_SMALL_REPLY_BYTES;

/// Why a request had no effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub status: Status,
    pub reason: String,
}

impl Refusal {
    pub fn new(status: Status, reason: impl Into<String>) -> Self {
        Self { status, reason: reason.into() }
    }
}

/// The call id of a reply that reports a one-way message without effect. No call of a contract has it.
const REPORT_CALL_ID: u64 = 0;

/// Returns whether `message` reports a refused one-way message to the contract that sent it.
#[inline]
pub fn is_refusal_report(message: &Message) -> bool {
    matches!(message.kind, MessageKind::Reply { target, .. } if target.call_id == REPORT_CALL_ID)
}

/// Tells the sender of `message` about `error`, if it is a one-way call: an escrow refunds the offer that it has announced,
/// and a contract gets an entry in its log.
pub fn report_one_way_error(message: &Message, error: &Refusal, mut send: impl FnMut(Message)) {
    if let Some(report) = kenvat_escrow::create_failure_report(message, &error.reason) {
        send(report);
    }
    if let MessageKind::Call { method, reply: None, .. } = &message.kind
        && message.sender.role() == Some(Role::Contract)
        && message.sender != message.receiver()
    {
        let (receiver, target) = (message.receiver(), create_report_target(message.sender, message.account));
        let text = format_report(receiver, Some(method), error);
        send(Message::new_error_reply(receiver, message.account, target, error.status, text));
    }
}

/// Returns the right to report the failure of a one-way call to `sender`.
pub fn create_report_target(sender: VatId, account: AccountId) -> ReplyTarget {
    ReplyTarget { vat: sender, call_id: REPORT_CALL_ID, account }
}

/// Returns the log entry for a one-way call of `receiver` that has ended with `error`.
pub fn format_report(receiver: VatId, method: Option<&[u8]>, error: &Refusal) -> String {
    let method = method.map_or(String::new(), |method| format!(" of {}", String::from_utf8_lossy(method)));
    let outcome = if error.status == Status::Application { "failed" } else { "had no effect" };
    let mut text = format!("one-way call{method} to vat {receiver} {outcome}: {}", error.reason);
    text.truncate(text.floor_char_boundary(MAX_SMALL_REPLY_BYTES as usize));
    text
}

/// Consumes `message` and answers every right to reply in it, so that no caller waits for ever. A contract that has
/// requested no reply finds the refusal in its log.
pub fn refuse_message(message: Message, refusal: &Refusal, mut send: impl FnMut(Message)) {
    report_one_way_error(&message, refusal, &mut send);
    let mut send_error = |target, status| {
        send(Message::new_error_reply(message.receiver(), message.account, target, status, refusal.reason.as_str()));
    };
    if let MessageKind::Call { reply: Some(target), .. } = message.kind {
        send_error(target, refusal.status);
    }
    for reference in &message.references {
        if let Reference::Reply(target) = reference {
            send_error(*target, Status::Abandoned);
        }
    }
}
