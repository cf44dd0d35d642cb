//! Recovery from a leaked reference: revoking all references to a purse or to the mint, and freezing debits.
//!
//! An object id contains the epoch in which its reference was made, and revocation starts a new epoch. The authority to
//! revoke is the account's, through its home, because whoever holds a leaked reference must not be able to use it.

use kenvat::rights::{MintRef, PurseId, PurseRef};
use kenvat::system::get_sender_account;
use kenvat::{Decode, Encode, Error, IdMap, Page, Reference, Reply, Result, ensure, format_error};

use crate::facets::{
    AUDITOR_FLAGS, Epoch, Facet, MAX_EPOCH, MAX_REVOCABLE_PURSE, MINT_FLAG, create_closed_error, get_full_object,
    get_record_id,
};
use crate::protocol::send_required;
use crate::{LedgerState, TREASURY};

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

    pub fn check_operation(&self, purse: PurseId, operation_id: u64) -> Result {
        let is_revoked =
            self.by_purse.get(purse).is_some_and(|revocation| operation_id <= revocation.last_operation_id);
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

    /// The mint hands out the treasury and an auditor facet, so those are revoked with it.
    fn revoke_mint(&mut self) -> Result<MintRef> {
        self.check_owner(TREASURY, "ledger")?;
        self.start_epoch(TREASURY)?;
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
        self.start_epoch(purse)?;
        Ok(self.create_facet(Facet::Full, purse))
    }
}

impl LedgerState {
    fn check_owner(&self, purse: PurseId, subject: &str) -> Result {
        let account = get_sender_account();
        ensure!(self.purses.is_owned_by(purse, account), Forbidden, "account {account} did not create this {subject}");
        Ok(())
    }

    fn start_epoch(&mut self, purse: PurseId) -> Result {
        let epoch = self.revocations.get_epoch(purse);
        let has_epoch = epoch < MAX_EPOCH && purse <= MAX_REVOCABLE_PURSE;
        ensure!(has_epoch, LimitExceeded, "purse {purse} cannot be revoked any more; move its funds to a new purse");
        self.revocations
            .by_purse
            .insert(purse, Revocation { epoch: epoch + 1, last_operation_id: self.pending.last_id });
        // The holder of a revoked reference may have set it.
        self.listeners.remove(purse);
        Ok(())
    }

    /// Changes this partition and all later ones. The last one answers.
    pub fn change_freeze(&mut self, authority: Authority, is_frozen: bool, reply: &mut Reply) {
        let other_bits = self.revocations.freeze_bits & !(1 << authority as u8);
        self.revocations.freeze_bits = other_bits | u8::from(is_frozen) << authority as u8;
        match self.partitions.get_next_peer() {
            Some(peer) => send_required(peer.set_frozen(authority, is_frozen), reply),
            None => reply.send_value(()),
        }
    }
}
