//! References and the messages between vats. Only kernels see these; contracts and clients see c-list slots.

mod expiry;
mod inline_bytes;

use std::sync::Arc;

use bytes::Bytes;
pub use kenvat_abi::{
    MAX_MESSAGE_REFERENCES as MAX_REFERENCE_COUNT, MAX_METHOD_BYTES, MAX_PAYLOAD_BYTES,
    MAX_RESTRICTION_METHODS as MAX_RESTRICTION_METHOD_COUNT,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::expiry::{Expiry, ExpiryLimit, ExpiryOrigin, ShardTime, TimeReset};
pub use self::inline_bytes::InlineBytes;
use crate::codec::{DecodeError, Reader, write_bytes, write_value, write_varint};
use crate::{AccountId, Status, VatId};

const REFERENCE_IS_REPLY: u8 = 0;
const REFERENCE_IS_UNRESTRICTED: u8 = 1;
const REFERENCE_IS_RESTRICTED: u8 = 2;

const FLAG_IS_REPLY: u8 = 1;
const FLAG_IS_PRE_ADMITTED: u8 = 1 << 1;
const FLAG_HAS_REPLY_TARGET: u8 = 1 << 2;
/// The reply goes to a vat other than the sender.
const FLAG_HAS_REPLY_VAT: u8 = 1 << 3;
const FLAG_HAS_REFERENCES: u8 = 1 << 4;
/// The account of the reply target is not that of the message.
const FLAG_HAS_REPLY_ACCOUNT: u8 = 1 << 5;
const FLAG_IS_URGENT: u8 = 1 << 6;
const FLAG_HAS_GROWTH: u8 = 1 << 7;

/// The capacity leaves it as small as [`Bytes`].
pub type MethodName = InlineBytes<23>;
/// The capacity covers the messages of a swap of fungible units.
pub type Payload = InlineBytes<70>;

/// A limit on the use of a reference. It only ever narrows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restriction {
    /// The permitted methods, sorted. `None` permits all.
    pub methods: Option<Vec<String>>,
    pub expiry: Expiry,
}

/// The single-use right to answer call `call_id` of `vat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyTarget {
    pub vat: VatId,
    pub call_id: u64,
    /// The account that made the call, and is charged for a large reply.
    pub account: AccountId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectReference {
    pub vat: VatId,
    pub object_id: u64,
    pub restriction: Option<Arc<Restriction>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reference {
    Object(ObjectReference),
    Reply(ReplyTarget),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MessageKind {
    Call {
        target: ObjectReference,
        method: MethodName,
        reply: Option<ReplyTarget>,
        is_pre_admitted: bool,
        is_urgent: bool,
        /// What forwarders have added to the call since it was admitted.
        growth_bytes: u16,
    },
    Reply {
        target: ReplyTarget,
        status: Status,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub sender: VatId,
    /// The account that caused the message and is charged for the system work that follows from it.
    pub account: AccountId,
    pub kind: MessageKind,
    pub references: SmallVec<[Reference; 2]>,
    /// A CBOR array of arguments, a CBOR result, or the UTF-8 text of an error.
    pub payload: Payload,
}

impl ObjectReference {
    pub const fn new(vat: VatId, object_id: u64) -> Self {
        Self { vat, object_id, restriction: None }
    }

    /// Returns whether the restriction allows a call of `method` at `time`.
    #[inline]
    pub fn permits(&self, method: &[u8], time: &ShardTime) -> bool {
        self.restriction.as_deref().is_none_or(|Restriction { methods, expiry }| {
            !expiry.has_passed(time)
                && methods.as_ref().is_none_or(|methods| methods.iter().any(|name| name.as_bytes() == method))
        })
    }

    /// Returns a reference that permits only what both `self` and the arguments permit.
    ///
    /// Fails with [`Status::LimitExceeded`] past [`MAX_RESTRICTION_METHOD_COUNT`] or [`MAX_METHOD_BYTES`].
    pub fn attenuate(&self, methods: Option<Vec<String>>, expiry: Option<ExpiryLimit>) -> Result<Self, Status> {
        let mut restriction = self.restriction.as_deref().cloned().unwrap_or_default();
        if let Some(mut methods) = methods {
            if methods.len() > MAX_RESTRICTION_METHOD_COUNT || methods.iter().any(|name| name.len() > MAX_METHOD_BYTES)
            {
                return Err(Status::LimitExceeded);
            }
            methods.retain(|name| restriction.methods.as_ref().is_none_or(|permitted| permitted.contains(name)));
            methods.sort_unstable();
            methods.dedup();
            restriction.methods = Some(methods);
        }
        expiry.into_iter().for_each(|limit| restriction.expiry.add_limit(limit));
        let restriction = (restriction != Restriction::default()).then(|| Arc::new(restriction));
        Ok(Self { vat: self.vat, object_id: self.object_id, restriction })
    }

    /// Returns a reference that also ends at `expiry`, which is that of the reference that returns it.
    pub fn limit_expiry(mut self, expiry: &Expiry) -> Self {
        if *expiry != Expiry::Never {
            Arc::make_mut(self.restriction.get_or_insert_default()).expiry.inherit_limits(expiry);
        }
        self
    }

    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(if self.restriction.is_some() { REFERENCE_IS_RESTRICTED } else { REFERENCE_IS_UNRESTRICTED });
        write_varint(output, self.vat.0);
        write_varint(output, self.object_id);
        if let Some(restriction) = &self.restriction {
            write_value(output, restriction);
        }
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match Reference::decode(reader)? {
            Reference::Object(object) => Ok(object),
            Reference::Reply(_) => {
                Err(DecodeError::InvalidValue { field: "object reference kind", value: REFERENCE_IS_REPLY.into() })
            }
        }
    }
}

impl Reference {
    /// Returns the vat that the reference points into.
    pub fn vat(&self) -> VatId {
        match self {
            Self::Object(object) => object.vat,
            Self::Reply(target) => target.vat,
        }
    }

    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Object(object) => object.encode(output),
            Self::Reply(target) => {
                output.push(REFERENCE_IS_REPLY);
                write_varint(output, target.vat.0);
                write_varint(output, target.call_id);
                write_varint(output, target.account.0);
            }
        }
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (kind, vat, id) = (reader.read_u8()?, VatId(reader.read_varint()?), reader.read_varint()?);
        let restriction = match kind {
            REFERENCE_IS_REPLY => {
                let account = AccountId(reader.read_varint()?);
                return Ok(Self::Reply(ReplyTarget { vat, call_id: id, account }));
            }
            REFERENCE_IS_UNRESTRICTED => None,
            REFERENCE_IS_RESTRICTED => Some(reader.read_value()?),
            _ => return Err(DecodeError::InvalidValue { field: "reference kind", value: kind.into() }),
        };
        Ok(Self::Object(ObjectReference { vat, object_id: id, restriction }))
    }
}

impl Message {
    /// Returns a reply without references.
    pub fn new_reply(sender: VatId, account: AccountId, target: ReplyTarget, status: Status, payload: Bytes) -> Self {
        let kind = MessageKind::Reply { target, status };
        Self { sender, account, kind, references: SmallVec::new(), payload: payload.into() }
    }

    pub fn new_error_reply(
        sender: VatId,
        account: AccountId,
        target: ReplyTarget,
        status: Status,
        text: impl Into<String>,
    ) -> Self {
        Self::new_reply(sender, account, target, status, text.into().into())
    }

    /// Moves the message out, and leaves an empty reply.
    ///
    /// A function that borrows a message and then passes it on by value copies all of it. The frequent paths therefore pass
    /// references, and call this where they store a message.
    #[inline(always)]
    pub fn take(&mut self) -> Self {
        let Self { sender, account, .. } = *self;
        let target = ReplyTarget { vat: sender, call_id: 0, account };
        let kind = std::mem::replace(&mut self.kind, MessageKind::Reply { target, status: Status::Ok });
        let (references, payload) = (std::mem::take(&mut self.references), std::mem::take(&mut self.payload));
        Self { sender, account, kind, references, payload }
    }

    #[inline]
    pub fn receiver(&self) -> VatId {
        match &self.kind {
            MessageKind::Call { target, .. } => target.vat,
            MessageKind::Reply { target, .. } => target.vat,
        }
    }

    /// Returns whether the message is a call with [`kenvat_abi::SEND_URGENT`].
    #[inline]
    pub fn is_urgent(&self) -> bool {
        matches!(self.kind, MessageKind::Call { is_urgent: true, .. })
    }

    /// Appends the encoding. It ends with the payload, so the container must record its length.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let flags_offset = output.len();
        let mut flags = 0;
        output.push(flags);
        write_varint(output, self.sender.0);
        write_varint(output, self.account.0);
        if let MessageKind::Call { reply: Some(target), .. } | MessageKind::Reply { target, .. } = &self.kind
            && target.account != self.account
        {
            flags |= FLAG_HAS_REPLY_ACCOUNT;
            write_varint(output, target.account.0);
        }
        match &self.kind {
            MessageKind::Call { target, method, reply, is_pre_admitted, is_urgent, growth_bytes } => {
                target.encode(output);
                write_bytes(output, method);
                if *is_pre_admitted {
                    flags |= FLAG_IS_PRE_ADMITTED;
                }
                if *is_urgent {
                    flags |= FLAG_IS_URGENT;
                }
                if let Some(reply) = reply {
                    flags |= FLAG_HAS_REPLY_TARGET;
                    write_varint(output, reply.call_id);
                    if reply.vat != self.sender {
                        flags |= FLAG_HAS_REPLY_VAT;
                        write_varint(output, reply.vat.0);
                    }
                }
                if *growth_bytes > 0 {
                    flags |= FLAG_HAS_GROWTH;
                    output.extend_from_slice(&growth_bytes.to_le_bytes());
                }
            }
            MessageKind::Reply { target, status } => {
                flags |= FLAG_IS_REPLY;
                write_varint(output, target.vat.0);
                write_varint(output, target.call_id);
                output.push(*status as u8);
            }
        }
        if !self.references.is_empty() {
            flags |= FLAG_HAS_REFERENCES;
            write_varint(output, self.references.len() as u64);
            self.references.iter().for_each(|reference| reference.encode(output));
        }
        output[flags_offset] = flags;
        output.extend_from_slice(&self.payload);
    }

    /// Returns whether `encoded`, which [`Self::encode`] wrote, is a call.
    pub fn is_encoded_call(encoded: &[u8]) -> bool {
        encoded.first().is_some_and(|flags| flags & FLAG_IS_REPLY == 0)
    }

    /// Decodes all of `encoded`. A long method or payload shares its buffer.
    pub fn decode(encoded: &Bytes) -> Result<Self, DecodeError> {
        Self::decode_slice(encoded, encoded)
    }

    /// Like [`Self::decode`], for `encoded` within `buffer`.
    pub fn decode_slice(buffer: &Bytes, encoded: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(encoded);
        let flags = reader.read_u8()?;
        let (sender, account) = (VatId(reader.read_varint()?), AccountId(reader.read_varint()?));
        let reply_account =
            if flags & FLAG_HAS_REPLY_ACCOUNT == 0 { account } else { AccountId(reader.read_varint()?) };
        let kind = if flags & FLAG_IS_REPLY == 0 {
            let target = ObjectReference::decode(&mut reader)?;
            let method = MethodName::from_subslice(buffer, reader.read_bytes()?);
            let mut reply = None;
            if flags & FLAG_HAS_REPLY_TARGET != 0 {
                let call_id = reader.read_varint()?;
                let vat = if flags & FLAG_HAS_REPLY_VAT == 0 { sender } else { VatId(reader.read_varint()?) };
                reply = Some(ReplyTarget { vat, call_id, account: reply_account });
            }
            let growth_bytes = if flags & FLAG_HAS_GROWTH == 0 {
                0
            } else {
                u16::from_le_bytes([reader.read_u8()?, reader.read_u8()?])
            };
            let (is_pre_admitted, is_urgent) = (flags & FLAG_IS_PRE_ADMITTED != 0, flags & FLAG_IS_URGENT != 0);
            MessageKind::Call { target, method, reply, is_pre_admitted, is_urgent, growth_bytes }
        } else {
            let (vat, call_id) = (VatId(reader.read_varint()?), reader.read_varint()?);
            let target = ReplyTarget { vat, call_id, account: reply_account };
            let code = reader.read_u8()?;
            let status = Status::from_code(code.into());
            let status = status.ok_or(DecodeError::InvalidValue { field: "status", value: code.into() })?;
            MessageKind::Reply { target, status }
        };
        let mut references = SmallVec::new();
        if flags & FLAG_HAS_REFERENCES != 0 {
            for _ in 0..reader.read_varint()? {
                references.push(Reference::decode(&mut reader)?);
            }
        }
        Ok(Self { sender, account, kind, references, payload: Payload::from_subslice(buffer, reader.remaining()) })
    }
}
