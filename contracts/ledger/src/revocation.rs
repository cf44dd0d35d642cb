//! Recovery from a leaked reference: revoking all references to a purse or to the mint, and freezing debits.
//!
//! An object id contains the epoch in which its reference was made, and revocation starts a new epoch. The authority to
//! revoke is the account's, through its home, because whoever holds a leaked reference must not be able to use it.

use kenvat::rights::{MintRef, PurseId, PurseRef};
use kenvat::system::{get_sender_account, get_steady_time_us};
use kenvat::{Decode, Encode, Error, IdMap, Page, Reference, Reply, Result, Role, ensure, format_error, get_time_us};

use crate::facets::{
    AUDITOR_FLAGS, Epoch, Facet, MAX_EPOCH, MAX_REVOCABLE_PURSE, MINT_FLAG, create_closed_error, get_full_object,
    get_record_id,
};
use crate::protocol::OfferOrigin;
use crate::{LedgerState, TREASURY};

/// The steady time of a shard whose time is right runs ahead of it by at most this plus one part in [`DRIFT_DIVISOR`].
const MAX_CLOCK_JITTER_US: u64 = 1_000_000;
const DRIFT_DIVISOR: u64 = 1000;

/// A past instant of this shard.
#[derive(Clone, Copy, Default, Encode, Decode)]
#[value(positional)]
pub struct RecordedTime {
    time_us: u64,
    steady_time_us: u64,
}

impl RecordedTime {
    pub fn read_clocks() -> Self {
        Self { time_us: get_time_us(), steady_time_us: get_steady_time_us() }
    }

    /// Returns `time_us`, or an earlier time if its age shows that the shard was ahead then.
    fn estimate_time_us(&self) -> u64 {
        let age_us = get_steady_time_us().saturating_sub(self.steady_time_us);
        let time_us = get_time_us().saturating_sub(age_us - age_us / DRIFT_DIVISOR);
        if time_us + MAX_CLOCK_JITTER_US < self.time_us { time_us } else { self.time_us }
    }
}

#[derive(Clone, Copy, Encode, Decode)]
#[value(positional)]
pub struct Revocation {
    epoch: Epoch,
    /// The operations up to this id were requested through references that are now revoked.
    last_operation_id: u64,
}

/// Each can lift only its own freeze.
#[derive(Clone, Copy, Encode, Decode)]
pub enum Authority {
    Issuer,
    Operator,
}

#[derive(Default)]
pub struct Revocations {
    /// Only the purses that have been revoked.
    pub by_purse: IdMap<Revocation>,
    pub mint_epoch: u64,
    /// A bit for each [`Authority`] that has frozen the ledger.
    pub freeze_bits: u8,
    /// When each epoch ended, by [`get_epoch_key`].
    pub end_times: IdMap<RecordedTime>,
    /// The epochs that are not in `end_times` ended before this time.
    pub first_recorded_time: RecordedTime,
    /// Whether the code of 0.1.0 may have given out the operator's auditor facet.
    pub has_shared_auditor: bool,
}

fn get_epoch_key(purse: PurseId, epoch: Epoch) -> u64 {
    purse * (u64::from(MAX_EPOCH) + 1) + u64::from(epoch)
}

impl Revocations {
    #[inline(always)]
    pub fn get_epoch(&self, purse: PurseId) -> Epoch {
        if self.by_purse.is_empty() { 0 } else { self.by_purse.get(purse).map_or(0, |revocation| revocation.epoch) }
    }

    #[inline(always)]
    pub fn check_epoch(&self, purse: PurseId, epoch: Epoch) -> Result {
        if self.get_epoch(purse) == epoch { Ok(()) } else { Err(create_revoked_error()) }
    }

    /// Returns whether a reference to `purse` from `epoch` was still valid at the `origin` of an offer.
    #[inline(always)]
    pub fn was_valid(&self, purse: PurseId, epoch: Epoch, origin: &OfferOrigin) -> bool {
        self.get_epoch(purse) == epoch || self.precedes_revocation(purse, epoch, origin)
    }

    #[cold]
    #[inline(never)]
    fn precedes_revocation(&self, purse: PurseId, epoch: Epoch, origin: &OfferOrigin) -> bool {
        let end_time = self.end_times.get(get_epoch_key(purse, epoch)).unwrap_or(&self.first_recorded_time);
        origin.estimate_time_us() <= end_time.estimate_time_us()
    }

    pub fn remove_purse(&mut self, purse: PurseId) {
        let epoch_count = self.by_purse.remove(purse).map_or(0, |revocation| revocation.epoch);
        (0..epoch_count).for_each(|epoch| _ = self.end_times.remove(get_epoch_key(purse, epoch)));
    }

    /// Returns the id of the last operation that was requested before `purse` was revoked.
    pub fn get_last_operation_id(&self, purse: PurseId) -> Option<u64> {
        self.by_purse.get(purse).map(|revocation| revocation.last_operation_id)
    }

    /// Returns whether the caller has the operator's auditor facet from a mint that has since been revoked.
    pub fn is_shared_auditor_revoked(&self) -> bool {
        let is_operator = Role::from_vat_id(get_sender_account()) == Some(Role::Kernel);
        self.has_shared_auditor && self.mint_epoch > 0 && !is_operator
    }

    pub fn check_operation(&self, purse: PurseId, operation_id: u64) -> Result {
        let is_revoked = self.get_last_operation_id(purse).is_some_and(|last_id| operation_id <= last_id);
        if is_revoked { Err(create_revoked_error()) } else { Ok(()) }
    }

    /// The first mint is the root object.
    pub fn get_mint_object(&self) -> u64 {
        if self.mint_epoch == 0 { 0 } else { MINT_FLAG | self.mint_epoch }
    }

    /// The operator has another auditor facet, which is never revoked.
    pub fn get_auditor_object(&self) -> u64 {
        AUDITOR_FLAGS | self.mint_epoch
    }

    #[cold]
    pub fn create_freeze_error(&self) -> Error {
        let authority = if self.freeze_bits & 1 << Authority::Operator as u8 != 0 { "operator" } else { "issuer" };
        format_error!(Forbidden, "the {authority} has frozen the ledger's debits")
    }
}

#[cold]
#[inline(never)]
pub fn create_revoked_error() -> Error {
    format_error!(Retired, "the reference was revoked by its owner")
}

/// What an account's home asks of a ledger. The kernel attests that account.
#[kenvat::interface]
pub trait Recovery {
    fn recover_purses(&self, cursor: Option<u64>, reply: &mut Reply<Page<PurseRef>>) -> Result;
    fn recover_mint(&self) -> Result<MintRef>;
    fn revoke_mint(&mut self) -> Result<MintRef>;
    fn revoke_purse(&mut self, purse: PurseRef) -> Result<PurseRef>;
}

impl Recovery for LedgerState {
    fn recover_purses(&self, cursor: Option<u64>, reply: &mut Reply<Page<PurseRef>>) -> Result {
        self.send_purse_page(cursor, reply)
    }

    fn recover_mint(&self) -> Result<MintRef> {
        self.check_owner(TREASURY, "ledger")?;
        Ok(MintRef(Reference::from_own_object(self.revocations.get_mint_object())))
    }

    /// The mint hands out the treasury and an auditor facet, so those are revoked with it. It must not fail for lack of epochs,
    /// so the treasury can cycle through those after [`MAX_EPOCH`], which no reference has.
    fn revoke_mint(&mut self) -> Result<MintRef> {
        self.check_owner(TREASURY, "ledger")?;
        self.start_epoch(TREASURY);
        self.revocations.mint_epoch += 1;
        self.recover_mint()
    }

    /// A revoked reference names the purse too, so that an owner who has lost the result can repeat the call.
    fn revoke_purse(&mut self, purse: PurseRef) -> Result<PurseRef> {
        let purse = get_record_id(get_full_object(&purse)?);
        if !self.purses.contains_purse(purse) {
            return Err(create_closed_error());
        }
        self.check_owner(purse, "purse")?;
        let has_epoch = self.revocations.get_epoch(purse) < MAX_EPOCH && purse <= MAX_REVOCABLE_PURSE;
        ensure!(has_epoch, LimitExceeded, "purse {purse} cannot be revoked any more; move its funds to a new purse");
        self.start_epoch(purse);
        Ok(self.create_facet(Facet::Full, purse))
    }
}

impl LedgerState {
    fn check_owner(&self, purse: PurseId, subject: &str) -> Result {
        let account = get_sender_account();
        ensure!(self.purses.is_owned_by(purse, account), Forbidden, "account {account} did not create this {subject}");
        Ok(())
    }

    fn start_epoch(&mut self, purse: PurseId) {
        let epoch = self.revocations.get_epoch(purse);
        let next_epoch = epoch.checked_add(1).unwrap_or(MAX_EPOCH + 1);
        self.revocations
            .by_purse
            .insert(purse, Revocation { epoch: next_epoch, last_operation_id: self.pending.last_id });
        self.revocations
            .end_times
            .get_or_insert_with(get_epoch_key(purse, epoch.min(MAX_EPOCH)), RecordedTime::read_clocks);
        self.pending.wake_revoked_operation(purse, self.pending.last_id);
        self.pending.schedule_drain();
        self.schedule_deposit_failures(purse);
        // The holder of a revoked reference may have set it.
        self.listeners.remove(purse);
    }
}
