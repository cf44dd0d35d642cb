//! The methods of a ledger, as functions of this shard's records. None has a queue or a timer: it can only name what it waits for.

mod keys;
mod mint;
mod offers;
mod purse;
mod seizure;
mod transfers;
mod waiters;

use std::collections::BTreeSet;

use kenvat_protocol::message::Expiry;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{ShardId, VatId};
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;
use kenvat_shard_state::{Failure, Refusal};

use self::keys::KeyStatus;
pub use self::keys::NewKey;
pub use self::offers::{MAX_CANCELLED_OFFER_COUNT, create_cancel_receipt};
pub use self::waiters::AnsweredKeys;
use crate::call::{Call, Method};
use crate::ids::{Facet, LedgerObject, PurseKey, PurseObject};
use crate::messages::Debit;
use crate::operation::{Answer, Operation};
use crate::policy::Verdict;
use crate::settings::Settings;
use crate::steps::{Reservation, StepId, Wait};
use crate::store::{Access, create_revoked_refusal};

/// What the waits of a call have established.
pub struct Clearance<'a> {
    /// Without a step, a method ends at once or has no effect.
    pub step: Option<StepId>,
    pub verdict: &'a Verdict,
    /// Whether no earlier step waits for the reservations of the call's source.
    pub is_first_at_balance: bool,
}

pub enum Progress {
    Answered(Answer),
    /// An escrow or a key has got the right to reply.
    ReplyPassed,
    Wait(Wait),
    Reserved(Reservation, Debit),
    /// The call repeats the transfer of a step, and of its caller.
    Joined(StepId, VatId),
    /// The call is a query, which has not started yet.
    Delegated,
    /// The response of this shard to the request is the answer.
    Reading(ShardId, crate::queries::Request),
    /// The call has changed the settings to this version, and has sent them to these shards.
    Unconfirmed(u64, BTreeSet<ShardId>),
}

impl Progress {
    #[inline]
    pub fn from_value(value: &impl kenvat_interface::Encode) -> Self {
        Self::Answered(Answer::from_value(value))
    }
}

/// Prefixes the reason of a refusal with the name of the argument that has caused it.
fn add_context(failure: Failure, parameter: &str) -> Failure {
    match failure {
        Failure::Refused(Refusal { status, reason }) => {
            Failure::new_refusal(status, format!("`{parameter}`: {reason}"))
        }
        failure => failure,
    }
}

impl Operation<'_> {
    /// Runs a call whose turn has come.
    #[inline]
    pub fn run_call(
        &mut self,
        call: &Call,
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        let key = match self.look_up_key(call, settings)? {
            KeyStatus::Absent => None,
            KeyStatus::Unused(key) => Some(key),
            KeyStatus::Stored(id, record) => return self.repeat_operation(call, id, record),
            KeyStatus::Reserved(id) => return Ok(self.join_reservation(call, id)),
        };
        if key.is_some() {
            // A freeze says nothing about the operation, whose repeat must run once the freeze is lifted.
            settings.check_unfrozen()?;
            self.service.store.check_key_quota(call.ledger, call.owner, self.host)?;
        }
        self.check_arguments(call, settings)?;
        let result = match (&call.method, call.target) {
            (Method::Offer(offer), _) => self.run_offer(call, offer, key, settings, clearance),
            (Method::Transfer(transfer), _) => self.run_transfer(call, transfer, key, settings, clearance),
            (Method::Withdraw(withdrawal), _) => {
                self.run_purse_creation(call, withdrawal.placement, key, settings, clearance)
            }
            (&Method::CreatePurse(placement), _) => self.run_purse_creation(call, placement, None, settings, clearance),
            (&Method::SetPurseFrozen { is_frozen, .. }, _) => {
                self.set_purse_frozen(call, is_frozen, settings, clearance)
            }
            (Method::WithExpiry(method, expiry), _) => {
                self.run_expiring_method(call, (method, expiry), settings, clearance)
            }
            (_, LedgerObject::Purse(target)) => {
                self.run_purse_method(call, (target, &Expiry::Never), settings, clearance)
            }
            _ => self.run_ledger_method(call, settings, clearance),
        };
        if let (Some(key), Err(Failure::Refused(refusal))) = (key, &result) {
            self.store_failure(call, key, refusal)?;
        }
        result
    }

    /// Makes the checks whose result no earlier call of the caller can change. `veto` is one that ends the call.
    pub fn check_out_of_turn(
        &mut self,
        call: &Call,
        settings: &Settings,
        veto: Option<Refusal>,
    ) -> Result<Progress, Failure> {
        match self.look_up_key(call, settings)? {
            KeyStatus::Stored(id, record) => return self.repeat_operation(call, id, record),
            // An earlier call can still use the key, whose outcome precedes every other error.
            _ if call.get_key().is_some() => return Ok(Progress::Wait(Wait::Clearance)),
            _ => {}
        }
        // These work on a closed purse, or on a revoked spending facet.
        if !matches!(call.method, Method::Invalid(_) | Method::WaitForReceipt(_) | Method::Close) {
            self.resolve_source(call, settings)?;
        }
        veto.map_or(Ok(Progress::Wait(Wait::Clearance)), |refusal| Err(refusal.into()))
    }

    #[inline]
    fn check_arguments(&mut self, call: &Call, settings: &Settings) -> Result<(), Failure> {
        let Some(error) = &call.argument_error else { return Ok(()) };
        if !matches!((&call.method, call.target), (Method::Invalid(_), LedgerObject::Purse(_))) {
            self.check_target(call, settings)?;
        }
        Err(error.to_refusal().into())
    }

    /// Succeeds unless the reference that was called, which must be on this shard, is closed or revoked.
    pub fn check_target(&mut self, call: &Call, settings: &Settings) -> Result<(), Failure> {
        let is_valid = match call.target {
            LedgerObject::Purse(purse) => return self.resolve_purse(purse).map(drop),
            LedgerObject::Mint(epoch) | LedgerObject::Auditor(epoch) => epoch == settings.mint_epoch,
            LedgerObject::SharedAuditor => {
                !settings.has_shared_auditor || settings.mint_epoch == 0 || call.owner.account == OPERATOR_ACCOUNT
            }
            LedgerObject::ListedAuditor(generation) => generation >= self.host.get_admin_token_generation(),
            LedgerObject::Public | LedgerObject::Recovery | LedgerObject::Administration => true,
        };
        if is_valid { Ok(()) } else { Err(create_revoked_refusal().into()) }
    }

    /// Returns the open purse behind a reference that is not revoked.
    #[inline]
    fn resolve_purse(&mut self, PurseObject { key, epoch, facet }: PurseObject) -> Result<Access, Failure> {
        match facet {
            Facet::Spending => Ok(self.service.store.resolve_spending_facet(key, self.host)?.0),
            _ => self.service.store.resolve_purse(key, epoch, self.host).map(|_| key.into()),
        }
    }

    /// Returns the purse that the call's step runs on. That of a mint is the treasury.
    #[inline]
    fn resolve_source(&mut self, call: &Call, settings: &Settings) -> Result<Access, Failure> {
        match call.get_source() {
            source @ LedgerObject::Purse(purse) if source == call.target => self.resolve_purse(purse),
            LedgerObject::Purse(purse) if call.is_enforcement() => {
                self.resolve_seizable_purse(call, purse.key, settings).map(Access::from)
            }
            LedgerObject::Purse(purse) => self.resolve_purse(purse).map_err(|failure| add_context(failure, "source")),
            _ => self.check_target(call, settings).map(|()| PurseKey::from_treasury(call.ledger).into()),
        }
    }

    /// Returns the purse of a spending facet of this shard, or the facet itself if it is closed.
    pub fn find_facet_purse(&mut self, facet: PurseKey) -> Result<PurseKey, StateError> {
        Ok(self.service.store.find_spending_facet(facet, self.host)?.map_or(facet, |facet| facet.purse))
    }

    /// Returns the wait of a call that has no verdict yet, and fails after a veto.
    #[inline]
    fn check_verdict(&self, call: &Call, settings: &Settings, verdict: &Verdict) -> Result<Option<Wait>, Failure> {
        match verdict {
            Verdict::Approved { .. } => Ok(None),
            Verdict::Refused(refusal) => Err(refusal.to_refusal().into()),
            Verdict::Awaited { .. } => Ok(Some(Wait::Clearance)),
            Verdict::Unrequested => Ok(settings.needs_verdict(call).then_some(Wait::Clearance)),
        }
    }

    /// Returns the wait of a call whose result depends on the exact balance of `purse`.
    fn check_settled_balance(&self, purse: PurseKey, clearance: &Clearance<'_>) -> Option<Wait> {
        (!clearance.is_first_at_balance || self.service.steps.has_reservation(purse)).then_some(Wait::Balance(purse))
    }
}

/// Returns from a method with `$wait`, if that is present.
macro_rules! return_if_waiting {
    ($wait:expr) => {
        if let Some(wait) = $wait {
            return Ok($crate::methods::Progress::Wait(wait));
        }
    };
}
use return_if_waiting;
