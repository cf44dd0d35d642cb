//! Builds the payload and the reference table of a message.

use kenvat_interface::{Encode, Encoder, Handle};
use kenvat_protocol::abi::PEER_OBJECT;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Payload, Reference, ReplyTarget};
use kenvat_protocol::{AccountId, VatId};
use smallvec::SmallVec;

/// Encodes as the next entry of a message's reference table.
pub const NEXT_REFERENCE: Handle = Handle { kind: Handle::SLOT, value: 0 };

#[inline]
pub fn encode_payload(value: &impl Encode) -> Payload {
    Encoder::run_on_stack(|encoder| {
        value.encode(encoder);
        Payload::copy_from_slice(encoder.bytes())
    })
}

/// A call whose sender is yet to be set.
pub struct Call {
    pub target: ObjectReference,
    pub method: &'static str,
    pub payload: Payload,
    /// One for each [`NEXT_REFERENCE`] in the payload, in order.
    pub references: SmallVec<[Reference; 2]>,
    pub reply: Option<ReplyTarget>,
    pub is_pre_admitted: bool,
}

impl Call {
    /// Returns a one-way call that cannot be refused.
    #[inline]
    pub fn new(target: ObjectReference, method: &'static str, arguments: &impl Encode) -> Self {
        let payload = encode_payload(arguments);
        Self { target, method, payload, references: SmallVec::new(), reply: None, is_pre_admitted: true }
    }

    /// Like [`Self::new`], for the object through which ledgers and escrows call each other.
    #[inline]
    pub fn to_peer(vat: VatId, method: &'static str, arguments: &impl Encode) -> Self {
        Self::new(ObjectReference::new(vat, PEER_OBJECT), method, arguments)
    }

    #[inline]
    pub fn with_reply(self, reply: Option<ReplyTarget>) -> Self {
        Self { reply, ..self }
    }

    #[inline]
    pub fn with_object(mut self, object: ObjectReference) -> Self {
        self.references.push(Reference::Object(object));
        self
    }

    #[inline]
    pub fn into_message(self, sender: VatId, account: AccountId) -> Message {
        let Self { target, method, payload, references, reply, is_pre_admitted } = self;
        let kind = MessageKind::Call {
            target,
            method: method.into(),
            reply,
            is_pre_admitted,
            is_urgent: false,
            growth_bytes: 0,
        };
        Message { sender, account, kind, references, payload }
    }
}
