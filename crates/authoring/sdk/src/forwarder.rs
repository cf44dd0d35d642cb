//! Revocable references.

use kenvat_abi::{Handle, SEND_FORWARDED};

use crate::request::Envelope;
use crate::{Call, Decode, Encode, Exported, Object, Reference, Result, Role, Shared, ensure, is_sent_by};

/// Passes every call on to a target, until it is retired. References inside arguments and results are not wrapped.
#[derive(Encode, Decode)]
#[value(crate = crate)]
pub struct Forwarder(Reference);

impl Forwarder {
    /// Returns an object that stands for `target`. [`Exported::retire`] revokes it.
    pub fn export(target: Reference) -> Exported<Self> {
        Exported::new(Self(target))
    }
}

impl Object for Forwarder {
    const METHOD_LISTS: &'static [&'static str] = &[];

    fn dispatch_call(this: &Shared<Self>, call: &mut Call<'_>) -> Result<bool> {
        let Ok(method) = str::from_utf8(call.method) else { return Ok(false) };
        // Only the vat to which an offer was made can decide it, and the target would not get the call from an escrow.
        ensure!(
            !matches!(method, "handle_offer" | "handle_group_offer") || !is_sent_by(Role::Escrow),
            InvalidArgument,
            "a forwarder cannot be an agent"
        );
        let envelope =
            Envelope { target: &this.borrow().0, method, call_id: 0, reply: call.reply, flags: SEND_FORWARDED };
        envelope.send_payload(call.arguments.remaining_bytes(), call.arguments.handles())?;
        call.reply = Handle::NONE;
        Ok(true)
    }
}
