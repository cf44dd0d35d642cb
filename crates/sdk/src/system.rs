//! Operations that the kernel permits only to ledgers and escrows.

use kenvat_abi::{Handle, SEND_ADMIT_NOW, SEND_PRE_ADMITTED, Syscall};
pub use kenvat_abi::{PEER_OBJECT, Quota, get_escrow_vat_id, get_ledger_vat_id, is_delegated_session_id};

use crate::input::get_header;
use crate::syscall::invoke_syscall;
use crate::{Reference, Request};

/// Returns a reference to any object of any vat.
#[inline(always)]
pub fn create_direct_reference(vat_id: u64, object_id: u64) -> Reference {
    assert!(vat_id > Handle::OWN);
    Reference(Handle { kind: vat_id, value: object_id })
}

/// Returns the vat id and the object id of an unrestricted reference into another vat.
#[inline(always)]
pub fn get_direct_target(reference: &Reference) -> Option<(u64, u64)> {
    (reference.0.kind > Handle::OWN).then_some((reference.0.kind, reference.0.value))
}

pub fn is_restricted(reference: &Reference) -> bool {
    reference.0.kind == Handle::SLOT
}

/// Returns the account that caused this turn.
#[inline(always)]
pub fn get_sender_account() -> u64 {
    get_header().sender_account
}

/// Calls `function`, whose messages are admitted and charged as those of `account` instead of this turn's account.
pub fn run_as_account(account: u64, function: impl FnOnce()) {
    invoke_syscall(Syscall::SetAccount, &[account]);
    function();
    invoke_syscall(Syscall::SetAccount, &[get_sender_account()]);
}

#[inline]
pub fn get_quota(account: u64, quota: Quota) -> u64 {
    invoke_syscall(Syscall::GetQuota, &[account, quota as u64]).max(0) as u64
}

impl<A, T> Request<'_, A, T> {
    /// Exempts the message from overload and quotas.
    #[inline(always)]
    pub fn skip_admission(mut self) -> Self {
        self.flags = SEND_PRE_ADMITTED;
        self
    }

    /// Lets the send be refused, but exempts the message from overload and quotas once it is sent.
    #[inline(always)]
    pub fn admit_once(mut self) -> Self {
        self.flags = SEND_ADMIT_NOW;
        self
    }
}
