//! Finds out whether the `destination` of an offer is a revoked reference, between the call and the opening of the offer.
//!
//! The caller's and the source's shard check their own purses. Any other shard gets a request from the entry, while the source
//! funds the offer, and reports to the escrow. That early request only saves time: a congested flow omits it or its report, and a new
//! leader of the escrow has forgotten the report. The escrow then sends a request itself, which is always answered.
//!
//! A check can be late, so a report has the time of the revocation. An offer that was funded before that keeps its destination.
//!
//! The entry *defers* a check, on any shard, while an earlier call of the offer's caller must not see the payout.

use kenvat_protocol::message::{Message, ObjectReference};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::Flow;
use serde::{Deserialize, Serialize};

use crate::call::{Call, Method, Offer};
use crate::call_times::CallTime;
use crate::escrow_messages::EscrowMessage;
use crate::ids::{Facet, PurseObject, get_escrow_vat, get_service_vat, locate_object};
use crate::messages::{Envelope, PeerMessage};
use crate::operation::Operation;

/// Names the check of one offer: a shard, and a number that its service has allocated.
pub type CheckId = (ShardId, u64);

/// Set in the number of a deferred check's id, so that the escrow's request goes through the entry.
const DEFERRED_FLAG: u64 = 1 << 63;

pub(crate) fn get_deferred_check_id(entry: ShardId, number: u64) -> CheckId {
    (entry, number | DEFERRED_FLAG)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DestinationCheck {
    /// The source's shard makes or requests it.
    Unsent,
    /// The entry requests it when it submits the call with this number.
    Requested(u64),
    Done {
        is_revoked: bool,
    },
    /// The entry requests it when its record with this number ends.
    Deferred(u64),
}

/// The check whose report the escrow must await before it opens an offer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum AwaitedCheck {
    None,
    Undated(CheckId),
    /// With the time at which the offer was funded.
    Dated(CheckId, CallTime),
}

impl AwaitedCheck {
    #[inline]
    pub fn get_id(self) -> Option<CheckId> {
        if let Self::Undated(id) | Self::Dated(id, _) = self { Some(id) } else { None }
    }

    /// Returns whether the offer must not pay its destination, which was revoked at `revocation_time` if that is present.
    #[inline]
    pub fn is_diverted(self, revocation_time: Option<CallTime>) -> bool {
        revocation_time
            .is_some_and(|end| !matches!(self, Self::Dated(_, funding_time) if funding_time.precedes_revocation(end)))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CheckRequest {
    id: CheckId,
    /// The vat and the object id.
    pub(crate) destination: (VatId, u64),
    escrow: ShardId,
}

impl CheckRequest {
    pub(crate) fn new(id: CheckId, destination: &ObjectReference, escrow: ShardId) -> Self {
        Self { id, destination: (destination.vat, destination.object_id), escrow }
    }
}

/// Returns the message in which `escrow` requests check `id` of `destination`.
pub fn create_check_request(
    id: CheckId,
    destination: &ObjectReference,
    (escrow, account): (VatId, AccountId),
    cut_number: u64,
) -> Message {
    let (request, shard) = (CheckRequest::new(id, destination, escrow.shard()), locate_object(destination));
    let (message, receiver) = match id.1 & DEFERRED_FLAG {
        0 => (PeerMessage::CheckDestination(request), shard),
        _ => (PeerMessage::RequestDeferredCheck(id.1 & !DEFERRED_FLAG, shard, request), id.0),
    };
    Envelope { cut_number, message }.to_message(escrow, account, receiver)
}

/// Replaces a revoked `destination` by its read-only facet, which can receive no payout. That keeps the size of its encoding.
///
/// A payout ignores epochs, so that a revocation leaves open offers intact.
pub fn disable_destination(destination: &mut ObjectReference) {
    if let Some(purse) = PurseObject::parse(destination.vat, destination.object_id) {
        destination.object_id = PurseObject { facet: Facet::ReadOnly, ..purse }.to_reference().object_id;
    }
}

impl Operation<'_> {
    /// Returns whether `destination` is a revoked reference to an open purse of this shard.
    #[inline]
    pub fn is_revoked(&mut self, destination: PurseObject) -> Result<bool, StateError> {
        let purse = self.service.store.find_purse(destination.key, self.host)?;
        Ok(purse.is_some_and(|purse| purse.epoch != destination.epoch))
    }

    /// Returns whether `destination` is revoked, if it is on this shard.
    #[inline]
    fn check_local_destination(&mut self, destination: &ObjectReference) -> Result<Option<bool>, StateError> {
        let purse = PurseObject::parse(destination.vat, destination.object_id)
            .filter(|purse| purse.key.shard() == self.shard());
        purse.map(|purse| self.is_revoked(purse)).transpose()
    }

    /// At the entry, decides who checks the destination of call `number`, if that is an offer whose source is on another shard.
    pub fn plan_destination_check(&mut self, call: &mut Call, source: ShardId, number: u64) -> Result<(), StateError> {
        if let (Method::Offer(offer), None) = (&mut call.method, &call.argument_error)
            && offer.destination_check == DestinationCheck::Unsent
            && source != self.shard()
            && source != locate_object(&offer.destination)
        {
            let is_revoked = self.check_local_destination(&offer.destination)?;
            offer.destination_check = is_revoked
                .map_or(DestinationCheck::Requested(number), |is_revoked| DestinationCheck::Done { is_revoked });
        }
        Ok(())
    }

    /// At the entry, sends the request that [`Self::plan_destination_check`] has planned.
    pub fn send_planned_check(&mut self, call: &Call) {
        if let Method::Offer(offer @ Offer { destination_check: DestinationCheck::Requested(number), .. }) =
            &call.method
        {
            self.send_early_request((self.shard(), *number), offer, call.owner.account);
        }
    }

    /// At the source of a funded offer, returns the destination for the escrow, and the check that it must await.
    #[inline]
    pub fn resolve_destination(
        &mut self,
        call: &Call,
        offer: &Offer,
    ) -> Result<(ObjectReference, AwaitedCheck), StateError> {
        let (destination, id) = self.start_destination_check(call, offer)?;
        let check = id.map_or(AwaitedCheck::None, |id| {
            let time = CallTime::date_payment(self.host, locate_object(&destination));
            time.map_or(AwaitedCheck::Undated(id), |time| AwaitedCheck::Dated(id, time))
        });
        Ok((destination, check))
    }

    #[inline]
    fn start_destination_check(
        &mut self,
        call: &Call,
        offer: &Offer,
    ) -> Result<(ObjectReference, Option<CheckId>), StateError> {
        let mut destination = offer.destination.clone();
        let is_revoked = match offer.destination_check {
            DestinationCheck::Requested(number) => return Ok((destination, Some((call.caller.shard(), number)))),
            DestinationCheck::Deferred(number) => {
                return Ok((destination, Some(get_deferred_check_id(call.caller.shard(), number))));
            }
            DestinationCheck::Done { is_revoked } => Some(is_revoked),
            DestinationCheck::Unsent => self.check_local_destination(&destination)?,
        };
        let Some(is_revoked) = is_revoked else {
            let id = (self.shard(), self.service.allocate_number());
            self.send_early_request(id, offer, call.owner.account);
            return Ok((destination, Some(id)));
        };
        if is_revoked {
            disable_destination(&mut destination);
        }
        Ok((destination, None))
    }

    pub(crate) fn send_early_request(
        &mut self,
        id: CheckId,
        Offer { agent, destination, .. }: &Offer,
        account: AccountId,
    ) {
        let shard = locate_object(destination);
        if self.has_flow_space(get_service_vat(shard), account) {
            let request = CheckRequest::new(id, destination, agent.vat.shard());
            self.send_peer(shard, account, PeerMessage::CheckDestinationEarly(request));
        }
    }

    pub fn handle_check_request(
        &mut self,
        CheckRequest { id, destination: (vat, object_id), escrow }: CheckRequest,
        account: AccountId,
        is_early: bool,
    ) -> Result<(), StateError> {
        if !is_early || self.has_flow_space(get_escrow_vat(escrow), account) {
            let report = match PurseObject::parse(vat, object_id) {
                Some(purse) if self.is_revoked(purse)? => {
                    let time = self.service.store.find_revocation_time(purse.key, purse.epoch, self.host)?;
                    time.map_or(EscrowMessage::DestinationChecked(id, true), |time| {
                        EscrowMessage::DestinationRevoked(id, time)
                    })
                }
                _ => EscrowMessage::DestinationChecked(id, false),
            };
            self.send_message(report.to_message((get_service_vat(self.shard()), account), escrow, None));
        }
        Ok(())
    }

    fn has_flow_space(&mut self, target: VatId, account: AccountId) -> bool {
        let sender = get_service_vat(self.shard());
        self.host.get_admission().admit_call(sender, Flow { target, account }, false).is_ok()
    }
}
