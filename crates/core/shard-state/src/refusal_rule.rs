//! The rules that refuse a call with `Overloaded`. A caller learns a rule's cause, and the operator its name.

use kenvat_protocol::OverloadCause;

macro_rules! define_refusal_rules {
    ($($variant:ident = $name:literal, $cause:ident, $description:literal;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum RefusalRule {
            $(#[doc = $description] $variant,)*
        }

        impl RefusalRule {
            /// Is part of the name of the rule's metric.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            pub fn to_cause(self) -> OverloadCause {
                match self {
                    $(Self::$variant => OverloadCause::$cause,)*
                }
            }
        }
    };
}

define_refusal_rules! {
    // Clients' requests
    RequestWait = "request_wait", OverRate, "The request has waited too long behind its own account's work.";
    SharedRequestWait = "shared_request_wait", LoadShedding, "The request has waited too long for other accounts' work.";
    SheddingWindow = "shedding_window", LoadShedding, "The request has arrived outside the window of load shedding.";
    SessionSpace = "session_space", QueueFull, "The session has too many unconfirmed events.";

    // Flows
    StoppedRate = "stopped_rate", OverRate, "The receiver has stopped the flow, which it consumes too slowly.";
    StoppedSpace = "stopped_space", QueueFull, "The receiver has stopped the flow, whose messages exceed a quota.";
    WindowWait = "window_wait", OverRate, "The call would wait too long for its flow's window.";
    ChannelBacklog = "channel_backlog", LoadShedding, "The call would wait too long in its channel.";
    CallSpace = "call_space", QueueFull, "The account's waiting calls fill their space.";
    ReplySpace = "reply_space", QueueFull, "The caller's waiting replies fill their space.";

    // The ledger service
    LedgerCallCount = "ledger_call_count", QueueFull, "The account has too many unfinished calls at the entry.";
    LedgerCallWait = "ledger_call_wait", OverRate, "A call of the account has waited too long at the entry for its flow.";
    CancelFlood = "cancel_flood", OverRate, "The owner's calls wait for their flow, and most of them are cancels.";
    OfferCount = "offer_count", QueueFull, "The account has too many offers in the outbox.";
    OfferWait = "offer_wait", OverRate, "The offer would wait too long in the outbox.";

    // Vats and built-in objects
    InboxQuota = "inbox_quota", QueueFull, "The account's queued messages exceed four times `max_queued_messages`.";
    Upgrade = "upgrade", VatBusy, "An upgrade waits for a later reply of the calling session.";
    BuiltInWork = "built_in_work", OverRate, "The account has used up its time or its pages of built-in methods.";
    UnvalidatedUploads = "unvalidated_uploads", QueueFull, "Too many of the account's uploads wait for validation.";
}
