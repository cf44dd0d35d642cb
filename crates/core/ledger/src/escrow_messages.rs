//! The frequent messages from a service to an escrow. Their method name is empty, and their payload is not CBOR.

use kenvat_interface::{OfferId, PurseId, Terms};
use kenvat_protocol::abi::PEER_OBJECT;
use kenvat_protocol::codec::write_value;
use kenvat_protocol::message::{Message, MessageKind, MethodName, ObjectReference, ReplyTarget};
use kenvat_protocol::{AccountId, ShardId, VatId};
use serde::{Deserialize, Serialize};

use crate::call_times::CallTime;
use crate::destination_check::{AwaitedCheck, CheckId};
use crate::encoding::{build_payload, terms_encoding};
use crate::ids::get_escrow_vat;
use crate::offer_extension::User;

#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum EscrowMessage {
    /// From the vat of the offer's source, with the right to send its receipt. The references are its agent and its destination.
    Add(FundedOffer),
    /// With whether the destination had been revoked.
    DestinationChecked(CheckId, bool),
    /// With the time of that revocation.
    DestinationRevoked(CheckId, CallTime),
}

/// An offer that has a hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FundedOffer {
    #[serde(with = "postcard::fixint::le")]
    pub id: OfferId,
    /// The source and the offer key.
    pub hold: (PurseId, u64),
    #[serde(with = "terms_encoding")]
    pub terms: Terms,
    /// Whether a token for less than the whole account has made the offer.
    pub is_delegated: bool,
    pub has_journal: bool,
    /// The sender's latest audit cut.
    pub cut_number: u64,
    pub check: AwaitedCheck,
    pub user: Option<User>,
}

impl EscrowMessage {
    /// Returns the id of the offer, if `payload` is an [`Self::Add`].
    #[inline]
    pub fn peek_added_id(payload: &[u8]) -> Option<OfferId> {
        payload.strip_prefix(&[0])?.first_chunk().copied().map(OfferId::from_le_bytes)
    }

    #[inline]
    pub(crate) fn to_message(
        &self,
        (sender, account): (VatId, AccountId),
        escrow: ShardId,
        reply: Option<ReplyTarget>,
    ) -> Message {
        let (target, method) = (ObjectReference::new(get_escrow_vat(escrow), PEER_OBJECT), MethodName::new());
        let kind =
            MessageKind::Call { target, method, reply, is_pre_admitted: true, is_urgent: false, growth_bytes: 0 };
        Message {
            sender,
            account,
            kind,
            references: Default::default(),
            payload: build_payload(|output| write_value(output, self)),
        }
    }
}
