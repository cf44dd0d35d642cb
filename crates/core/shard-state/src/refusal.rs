//! How a request is refused.

use kenvat_interface::Decoder;
use kenvat_interface::limits::MAX_REASON_BYTES;
use kenvat_protocol::message::{Message, MessageKind, Reference, ReplyTarget};
use kenvat_protocol::{AccountId, OverloadCause, Role, Status, VatId};

use crate::MAX_SMALL_REPLY_BYTES;
use crate::outgoing::{Call, NEXT_REFERENCE};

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

/// Returns the error of a call that `cause` has refused.
#[cold]
pub fn create_overload_refusal(cause: OverloadCause) -> Refusal {
    let explanation = match cause {
        OverloadCause::OverRate => {
            "the account calls faster than its share of the target permits; keep fewer calls in flight"
        }
        OverloadCause::QueueFull => {
            "too many messages or results of the account or of the target are unconsumed; confirm sessions' events, and resume suspended vats"
        }
        OverloadCause::LoadShedding => "the cluster or the target's shard gets more calls than it can run",
        OverloadCause::MemoryBudget => "the worker's memory budget is exceeded",
        OverloadCause::VatBusy => "the vat has not run its Start turn",
    };
    Refusal::new(Status::Overloaded, format!("{cause}: {explanation}; retry later"))
}

/// The method by which an escrow announces an offer to its agent.
pub const OFFER_METHOD: &str = "handle_offer";
/// Replaces [`OFFER_METHOD`] for an offer of a group, which would make the settlements of an agent that ignores groups fail.
pub const GROUP_OFFER_METHOD: &str = "handle_group_offer";

/// Shortens a third party's text to the length that a receipt may carry.
pub fn truncate_reason(reason: &str) -> &str {
    &reason[..reason.floor_char_boundary(MAX_REASON_BYTES)]
}

/// If `message` is an escrow's `handle_offer`, returns the call that makes the escrow refund the offer. The kernel sends it
/// when the agent's turn has failed or the agent does not exist. No third party has a reference to the call's target.
fn create_failure_report(message: &Message, cause: &str) -> Option<Message> {
    let MessageKind::Call { target, method, .. } = &message.kind else { return None };
    if message.sender.role() != Some(Role::Escrow) || (method != OFFER_METHOD && method != GROUP_OFFER_METHOD) {
        return None;
    }
    let mut handles = [NEXT_REFERENCE];
    let mut decoder = Decoder::new(&message.payload, &mut handles);
    decoder.begin_array().and_then(|_| decoder.take_handle()).and_then(|_| decoder.begin_array()).ok()?;
    let arguments = (decoder.read_u64().ok()?, truncate_reason(cause));
    Some(Call::to_peer(message.sender, "decline", &arguments).into_message(target.vat, message.account))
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
    if let Some(report) = create_failure_report(message, &error.reason) {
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
