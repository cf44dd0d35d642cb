//! How a request is refused.

use kenvat_protocol::Status;
use kenvat_protocol::message::{Message, MessageKind, Reference};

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

/// Consumes `message` and answers every right to reply in it, so that no caller waits for ever.
pub fn refuse_message(message: Message, refusal: &Refusal, mut send: impl FnMut(Message)) {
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
