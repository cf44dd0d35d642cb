//! References and the messages between vats. Only kernels see these; contracts and clients see c-list slots.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::{AccountId, Status, VatId};

/// A limit on the use of a reference. It only ever narrows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Restriction {
    /// The permitted methods, sorted. `None` permits all.
    pub methods: Option<Vec<String>>,
    pub expiry_us: Option<u64>,
}

/// The single-use right to answer call `call_id` of `vat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyTarget {
    pub vat: VatId,
    pub call_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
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
    Call { target: ObjectReference, method: Bytes, reply: Option<ReplyTarget>, is_pre_admitted: bool },
    Reply { target: ReplyTarget, status: Status },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub sender: VatId,
    /// The account that caused the message and is charged for the system work that follows from it.
    pub account: AccountId,
    pub kind: MessageKind,
    pub references: SmallVec<[Reference; 2]>,
    /// A CBOR array of arguments, a CBOR result, or the UTF-8 text of an error.
    pub payload: Bytes,
}

impl Message {
    pub fn receiver(&self) -> VatId {
        match &self.kind {
            MessageKind::Call { target, .. } => target.vat,
            MessageKind::Reply { target, .. } => target.vat,
        }
    }
}
