//! The messages that a service gets from other services and from escrows. None waits for flow control, or can be refused.

use kenvat_interface::OfferId;
use kenvat_protocol::abi::PEER_OBJECT;
use kenvat_protocol::message::{Message, MessageKind, MethodName, ObjectReference};
use kenvat_protocol::{AccountId, ShardId, VatId};
use serde::{Deserialize, Serialize};

use crate::encoding::encode_peer_payload;
use crate::ids::{HoldKey, get_service_vat};
use crate::settlement::Apply;

/// The payload of every call of a service's vat.
#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// The sender's latest audit cut.
    pub cut_number: u32,
    pub message: PeerMessage,
}

#[derive(Debug, Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "the large variants are the frequent ones, and a box would allocate for each"
)]
pub enum PeerMessage {
    /// From an escrow.
    Apply(Apply),
    /// From an escrow, which has passed a keyed offer to its agent. The last field is the call id of the offer's right to reply.
    OfferOpened(HoldKey, OfferId, u64),
}

impl Envelope {
    #[inline]
    pub fn to_message(&self, sender: VatId, account: AccountId, receiver: ShardId) -> Message {
        let (target, method) = (ObjectReference::new(get_service_vat(receiver), PEER_OBJECT), MethodName::new());
        let kind = MessageKind::Call { target, method, reply: None, is_pre_admitted: true, is_urgent: false };
        Message { sender, account, kind, references: Default::default(), payload: encode_peer_payload(self) }
    }
}
