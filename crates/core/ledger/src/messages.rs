//! The messages that a service gets from other services and from escrows. None waits for flow control, or can be refused.

use std::sync::Arc;

use kenvat_interface::PurseId;
use kenvat_protocol::abi::PEER_OBJECT;
use kenvat_protocol::codec::{DecodeError, Reader, write_value, write_varint};
use kenvat_protocol::message::{Message, MessageKind, MethodName, ObjectReference, ReplyTarget};
use kenvat_protocol::{AccountId, ShardId, VatId};
use serde::{Deserialize, Serialize};

use crate::audit::AuditMessage;
use crate::call::Call;
use crate::call_times::CallTime;
use crate::conversion::ConversionMessage;
use crate::destination_check::CheckRequest;
use crate::encoding::{EncodedRefusal, build_payload};
use crate::fences::FenceMessage;
use crate::ids::{Epoch, LedgerObject, PurseKey, get_service_vat};
use crate::journal::JournalMessage;
use crate::queries::QueryMessage;
use crate::receipts::Notice;
use crate::registration::RegistrationMessage;
use crate::repair::RepairMessage;
use crate::settings::Settings;
use crate::settlement::{Apply, HoldId};
use crate::steps::StepId;

/// The payload of every call of a service's vat.
#[derive(Debug)]
pub struct Envelope {
    /// The sender's latest audit cut.
    pub cut_number: u64,
    pub message: PeerMessage,
}

/// An entry numbers its calls, so a number names a call together with the sender or the receiver of its message.
#[derive(Debug, Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "the large variants are the frequent ones, and a box would allocate for each"
)]
pub enum PeerMessage {
    /// From an escrow, which has passed a keyed offer to its agent. It has the offer's right to reply.
    OfferOpened(ReplyTarget),
    /// To the shard of a hold, from one that has credited a part of its settlement.
    Notice(HoldId, Notice),

    /// From a call's entry to the shard of its step.
    Step(u64, StepRequest),
    /// From a call's entry to the shard of its destination. It never waits.
    Credit(u64, Arc<Call>, Debit),
    /// From the entry of a keyed redemption to the mint's shard.
    CheckKey(u64, Arc<Call>),
    /// To a call's entry.
    Result(u64, StepResult),

    /// From an entry to the shard of a spending facet.
    ResolveFacet(PurseKey),
    /// With the facet and its purse. A closed facet stands for itself.
    FacetResolved(PurseKey, PurseKey),
    /// From an escrow to the shard of an offer's destination.
    CheckDestination(CheckRequest),
    /// The same from the offer's entry, which may get no report.
    CheckDestinationEarly(CheckRequest),

    Audit(AuditMessage),
    /// To the entries that are likely to have the owner's own calls. No answer depends on it, only how long a call waits.
    Revoked(Revocation),

    Registration(RegistrationMessage),
    Repair(RepairMessage),
    /// From a ledger's home to a registered shard.
    Settings(Arc<Settings>),
    /// To a ledger's home, with the version of the settings that is in effect.
    SettingsConfirmed(VatId, u64),

    Journal(JournalMessage),
    Query(QueryMessage),
    Conversion(ConversionMessage),
    /// From an escrow to an offer's entry, with the number of the check's record and the shard of the destination.
    RequestDeferredCheck(u64, ShardId, CheckRequest),
    /// From the shard of a key to an entry whose call had a very different time.
    ShardTime(CallTime),
    /// From the step of a `set_purse_frozen` whose turn has come, to the home of this ledger.
    CheckMint(StepId, VatId),
    /// The answer, with the mint's epoch.
    MintChecked(StepId, VatId, u64),
    /// From a call's entry, behind the [`StepRequest::Finish`] of a failed credit. The answer is [`StepResult::Ended`].
    ConfirmReturn(u64),
    /// With a caller, and the number before which its calls are meant.
    Fence((VatId, u64), FenceMessage),

    /// From an escrow. It has [its own encoding](crate::settlement::Apply::encode). `serde` can skip only the last variant.
    #[serde(skip)]
    Apply(Apply),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum StepRequest {
    /// The first message of each call. `follows_approval` says that an earlier call of its caller may wait for a verdict.
    Submit {
        call: Arc<Call>,
        mode: Mode,
        follows_approval: bool,
    },
    Start(Mode),
    /// Undoes an early debit, and parks the step again.
    Release,
    /// Fails the step if it still waits, because its destination is revoked.
    FailDestination,
    /// Ends the step with the result of its credit.
    Finish(CreditResult),
    /// Keeps the step from seeing a payout, because a later offer of its caller is about to open.
    Guard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// The step waits for [`StepRequest::Start`]. It can ask the policy, be cancelled and fail meanwhile.
    Park,
    /// The step runs after the earlier steps of its caller that name one of its purses on that shard.
    Execute,
    /// The step reserves its debit if that is possible at once, and otherwise stays parked.
    TryDebit,
    /// The step runs at once.
    Overtake,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum StepResult {
    /// The step's shard has answered the call, or has passed its right to reply to an escrow.
    Ended,
    /// The step waits for something that no later call of its caller depends on.
    Detached,
    /// `is_blocked` says that the step could not be executed at once.
    Waiting {
        is_blocked: bool,
        awaits_verdict: bool,
    },
    /// The step repeats another caller's transfer in flight, and will end with it.
    Joined,
    /// The answer to a [`Mode::TryDebit`] that has reserved nothing.
    Refused,
    Reserved(Debit),
    Credited(CreditResult),
    /// With the answer to the call, if its key has an outcome or its mint is revoked.
    KeyChecked(Option<Result<(), EncodedRefusal>>),
    /// The call repeats a converted one that has not ended, and the key's shard will answer it.
    KeyAwaited,
    /// No payout will change the answer: the step has got [`StepRequest::Guard`], or is a covered debit.
    Guarded,
}

/// The epochs of a purse after a revocation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Revocation {
    pub purse: PurseKey,
    pub epoch: Epoch,
    /// It counts only if `purse` is the treasury.
    pub mint_epoch: u64,
}

impl Revocation {
    /// Returns whether `call`, which credits the purse, does so through a revoked reference.
    pub(crate) fn is_destination_of(self, call: &Call) -> bool {
        match call.get_destination() {
            Some(LedgerObject::Purse(destination)) => destination.epoch < self.epoch,
            Some(LedgerObject::Mint(epoch)) => epoch < self.mint_epoch,
            _ => false,
        }
    }
}

/// What a credit needs to know of its step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Debit {
    /// The purse with the reservation. `create_purse` has none.
    pub source: Option<PurseId>,
    /// The shard of the destination.
    pub shard: ShardId,
    /// The partition of a new purse.
    pub partition: u32,
    /// Why a keyed redemption has reserved nothing. The mint's shard decides whether that is the call's answer.
    pub failure: Option<EncodedRefusal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreditResult {
    /// The ledger and the number of units or items, if the destination has got them. The source must then drop its reservation.
    pub credited: Option<(VatId, u64)>,
    /// The answer to the call, with its new purse.
    pub answer: Result<Option<PurseKey>, EncodedRefusal>,
}

impl PeerMessage {
    /// Calls `visit` with each ledger and each amount by which the message changes the sum of its purses, holds and reservations.
    ///
    /// A credit adds units that its source still has reserved, so the messages that end that reservation count as negative.
    pub fn visit_unit_effects(&self, mut visit: impl FnMut(VatId, i128)) {
        match self {
            Self::Apply(apply) => apply.visit_unit_effects(visit),
            Self::Result(_, StepResult::Credited(result)) | Self::Step(_, StepRequest::Finish(result)) => {
                if let Some((ledger, count)) = result.credited {
                    visit(ledger, -i128::from(count));
                }
            }
            _ => {}
        }
    }
}

impl Envelope {
    #[inline]
    pub fn to_message(&self, sender: VatId, account: AccountId, receiver: ShardId) -> Message {
        let (target, method) = (ObjectReference::new(get_service_vat(receiver), PEER_OBJECT), MethodName::new());
        let kind =
            MessageKind::Call { target, method, reply: None, is_pre_admitted: true, is_urgent: false, growth_bytes: 0 };
        // The lowest bit of the first number selects the encoding.
        let payload = build_payload(|output| match &self.message {
            PeerMessage::Apply(apply) => {
                write_varint(output, self.cut_number << 1 | 1);
                apply.encode(receiver, account, output);
            }
            message => write_value(output, &(self.cut_number << 1, message)),
        });
        Message { sender, account, kind, references: Default::default(), payload }
    }

    /// Decodes the payload of `message`, which was sent to the service of shard `receiver`.
    #[inline]
    pub(crate) fn decode(message: &Message, receiver: ShardId) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(&message.payload);
        let header = reader.read_varint()?;
        let message = match header & 1 {
            0 => reader.read_value()?,
            _ => PeerMessage::Apply(Apply::decode(receiver, message.account, reader)?),
        };
        Ok(Self { cut_number: header >> 1, message })
    }
}
