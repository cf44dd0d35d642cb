//! Gives the expiry of a reference into a ledger to the facets that it returns, which are rights to the same purse or mint.
//!
//! The answer can leave from any shard, so it returns through the kernel of the caller's.

use kenvat_protocol::Status;
use kenvat_protocol::message::{Expiry, Message, MessageKind, Reference, ReplyTarget};
use kenvat_shard_state::MessageSink;

use super::BuiltInObjects;
use super::peer::{Caller, Continuation, PendingCall};

/// The other methods return the public facet, or a new purse of the caller's account.
const FACET_METHODS: [&str; 5] =
    ["create_spending_facet", "get_auditor", "get_deposit_facet", "get_read_only_facet", "get_treasury"];

impl BuiltInObjects<'_, '_> {
    /// Takes the right to reply of `message`, if that asks an expiring reference into a ledger for a facet.
    pub fn intercept_facet_reply(&mut self, message: &mut Message) {
        let MessageKind::Call { target, method, reply: Some(reply), .. } = &mut message.kind else { return };
        let Some(restriction) = target.restriction.as_ref().filter(|restriction| restriction.expiry != Expiry::Never)
        else {
            return;
        };
        if FACET_METHODS.iter().any(|&name| *method == name) && self.has_format_version_5() {
            let caller = Caller { account: message.account, reply: Some(*reply) };
            *reply = ReplyTarget { account: reply.account, ..self.allocate_reply_target() };
            let continuation = Continuation::ExpiringFacet(restriction.expiry.clone());
            self.save_pending_call(reply.call_id, &PendingCall { caller, continuation });
        }
    }

    pub(super) fn forward_expiring_facet(&mut self, expiry: &Expiry, caller: Caller, status: Status, reply: &Message) {
        let Some(target) = caller.reply else { return };
        let references = reply.references.iter().cloned().map(|reference| match reference {
            Reference::Object(facet) => Reference::Object(facet.limit_expiry(expiry)),
            reference => reference,
        });
        let kind = MessageKind::Reply { target, status };
        self.services.router.send(Message { kind, references: references.collect(), ..reply.clone() });
    }
}
