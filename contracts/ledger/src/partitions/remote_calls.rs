//! Calls that other partitions finish, and whose end this partition must learn. Their right to reply leads back here.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use kenvat::rights::{PurseId, Receipt};
use kenvat::system::{REQUIRED_REPLY_FLAG, create_own_reply, get_own_call_id, get_sender_account, run_as_account};
use kenvat::{Decode, Encode, IdMap, Reply, Response, get_sender_vat, get_time_us};

use crate::LedgerState;
use crate::budget::Pool;
use crate::facets::Epoch;
use crate::policy::set_required_timer;
use crate::queue::{LEDGER_CHANGES, Lock, MAX_URGENT_DELAY_US, Stage};
use crate::revocation::{Authority, create_revoked_error};

/// Marks the timer that releases the locks of a remote call. Its low bits are that call's id.
pub const UNLOCK_FLAG: u64 = 1 << 59;
/// Marks the timer that fails the deposits into a revoked purse. Its low bits are that purse's id.
pub const REVOCATION_FLAG: u64 = 1 << 58;
/// The deposits that one turn of that timer fails.
const MAX_FAILED_DEPOSIT_COUNT: u32 = 32;
/// The low bits of a reply's call id are 0, or the number of a [`HeldReceipt`] from 1.
const RECEIPT_BITS: u32 = 7;

#[derive(Clone, Copy)]
pub struct RemoteCallId(pub u64);

impl RemoteCallId {
    pub fn create_reply<T>(self) -> Reply<T> {
        create_own_reply(REQUIRED_REPLY_FLAG | self.0 << RECEIPT_BITS)
    }
}

/// A receipt that must not be sent before the fees of its settlement are credited.
#[derive(Encode, Decode)]
#[value(positional)]
pub struct HeldReceipt {
    account: u64,
    reply: Reply<Receipt>,
    receipt: Option<Receipt>,
}

#[derive(Encode, Decode)]
pub enum Purpose {
    /// With its destination, until that is credited. It weighs 1 in [`Pool::DeferredCalls`].
    Deposit(Option<(PurseId, Epoch)>),
    /// With the authority whose freeze it starts, if it does.
    Setting(Option<Authority>),
    /// The partitions reset one after another.
    Reset,
    /// Each partition's answer follows the audit results that it sent before its reset.
    ResetFlush,
    Fees(Vec<HeldReceipt>),
}

#[derive(Encode, Decode)]
#[value(positional)]
pub struct RemoteCall {
    account: u64,
    purpose: Purpose,
    awaited_count: u32,
    locks: Vec<Lock>,
    reply: Reply,
}

/// The hash of an idempotency key is as unlikely to equal one of these calls' ids as that of another key.
#[derive(Default)]
pub struct RemoteCalls {
    pub calls: IdMap<RemoteCall>,
    pub last_id: u64,
    /// The destination and the id of each [`Purpose::Deposit`] that is not credited.
    open_deposits: BTreeSet<((PurseId, Epoch), u64)>,
}

/// Returns the id of the remote call that a reply with `reply_id` belongs to, if it belongs to one.
fn get_call_id(reply_id: u64) -> u64 {
    (reply_id & !REQUIRED_REPLY_FLAG) >> RECEIPT_BITS
}

impl RemoteCalls {
    pub fn get_next_id(&self) -> RemoteCallId {
        RemoteCallId(self.last_id + 1)
    }

    /// Keeps a revocation from failing the deposit that `reply` answers, if it answers one.
    #[inline]
    pub fn record_credit<T>(&mut self, reply: &Reply<T>) {
        if let Some(call_id) = get_own_call_id(reply).map(get_call_id)
            && let Some(RemoteCall { purpose: Purpose::Deposit(destination), .. }) = self.calls.get_mut(call_id)
            && let Some(destination) = destination.take()
        {
            self.open_deposits.remove(&(destination, call_id));
        }
    }
}

impl LedgerState {
    /// Records the call with the next id. It ends, and answers `reply`, when `awaited_count` of its replies have arrived.
    pub fn start_remote_call(
        &mut self,
        (account, purpose): (u64, Purpose),
        awaited_count: u32,
        locks: Vec<Lock>,
        reply: Reply,
    ) -> RemoteCallId {
        let call_id = self.partition.remote_calls.get_next_id();
        self.partition.remote_calls.last_id = call_id.0;
        self.insert_remote_call(call_id.0, RemoteCall { account, purpose, awaited_count, locks, reply });
        call_id
    }

    pub fn insert_remote_call(&mut self, call_id: u64, call: RemoteCall) {
        call.locks.iter().for_each(|&lock| self.pending.locks.acquire_lock(lock));
        if let Purpose::Deposit(destination) = call.purpose {
            self.partition.remote_calls.open_deposits.extend(destination.map(|destination| (destination, call_id)));
            self.budget.add_usage(call.account, Pool::DeferredCalls, 1);
        }
        self.partition.remote_calls.calls.insert(call_id, call);
    }

    /// Starts a remote call for which the sender's later calls wait, unless a partition is slow to confirm it.
    pub fn start_ledger_change(&mut self, purpose: Purpose, awaited_count: u32, reply: &mut Reply) -> RemoteCallId {
        let lock = Lock { lane: (Stage::Partitions, LEDGER_CHANGES, get_sender_vat()), is_exclusive: true };
        let call_id =
            self.start_remote_call((get_sender_account(), purpose), awaited_count, [lock].into(), reply.take());
        set_required_timer(UNLOCK_FLAG | call_id.0, get_time_us() + MAX_URGENT_DELAY_US);
        call_id
    }

    /// Lets the calls that wait for remote call `call_id` run.
    pub fn release_locks(&mut self, call_id: u64) {
        self.release_selected_locks(call_id, |_| true);
    }

    pub(super) fn release_selected_locks(&mut self, call_id: u64, is_selected: fn(&mut Lock) -> bool) {
        let Some(call) = self.partition.remote_calls.calls.get_mut(call_id) else { return };
        for lock in call.locks.extract_if(.., is_selected) {
            self.pending.locks.release_lock(lock);
            self.pending.wake_lane(lock.lane);
        }
        self.pending.schedule_drain();
    }

    fn find_revoked_deposit(&self, purse: PurseId) -> Option<u64> {
        let (epoch, deposits) = (self.revocations.get_epoch(purse), &self.partition.remote_calls.open_deposits);
        // The treasury's epoch can wrap around. No call has the id `u64::MAX`.
        let other_epochs =
            [((purse, 0), 0)..((purse, epoch), 0), ((purse, epoch), u64::MAX)..((purse, Epoch::MAX), u64::MAX)];
        other_epochs.into_iter().find_map(|keys| deposits.range(keys).next()).map(|&(_, call_id)| call_id)
    }

    pub fn schedule_deposit_failures(&self, purse: PurseId) {
        if self.find_revoked_deposit(purse).is_some() {
            set_required_timer(REVOCATION_FLAG | purse, get_time_us());
        }
    }

    /// Fails deposits that were requested through a revoked reference to `purse`, without waiting for their sources. If their
    /// units still arrive, they are returned like those of any transfer to that reference.
    pub fn fail_revoked_deposits(&mut self, purse: PurseId) {
        for _ in 0..MAX_FAILED_DEPOSIT_COUNT {
            let Some(call_id) = self.find_revoked_deposit(purse) else { return };
            let call = self.partition.remote_calls.calls.get_mut(call_id).expect("an open deposit has a call");
            run_as_account(call.account, || call.reply.send_error(create_revoked_error()));
            self.finish_remote_call(call_id);
        }
        self.schedule_deposit_failures(purse);
    }

    /// Stops waiting for messages that a shard has lost. A reply that still arrives is passed on.
    pub(super) fn abandon_remote_calls(&mut self) {
        for call_id in Vec::from_iter(self.partition.remote_calls.calls.iter().map(|(call_id, _)| call_id)) {
            self.release_locks(call_id);
            if let Some(call @ RemoteCall { purpose: Purpose::Fees(_), .. }) =
                self.partition.remote_calls.calls.get_mut(call_id)
            {
                call.awaited_count = 0;
                self.finish_remote_call(call_id);
            }
        }
    }

    /// Replaces `reply` by one whose receipt is passed on once the fees of `call_id` are credited.
    pub fn hold_receipt(&mut self, call_id: RemoteCallId, account: u64, reply: &mut Reply<Receipt>) {
        if let Some(RemoteCall { purpose: Purpose::Fees(receipts), .. }) =
            self.partition.remote_calls.calls.get_mut(call_id.0)
        {
            receipts.push(HeldReceipt { account, reply: reply.take(), receipt: None });
            *reply = create_own_reply(REQUIRED_REPLY_FLAG | call_id.0 << RECEIPT_BITS | receipts.len() as u64);
        }
    }

    /// Returns `response` if it does not belong to a remote call.
    pub fn handle_remote_reply<'a>(&mut self, reply_id: u64, response: Response<'a>) -> Option<Response<'a>> {
        let (call_id, number) = (get_call_id(reply_id), reply_id % (1 << RECEIPT_BITS));
        let Some(call) = self.partition.remote_calls.calls.get_mut(call_id) else { return Some(response) };
        match (&mut call.purpose, number.checked_sub(1)) {
            (Purpose::Fees(receipts), Some(index)) => {
                let held = receipts.get_mut(index as usize)?;
                match response.decode() {
                    Ok(receipt) => held.receipt = Some(receipt),
                    Err(error) => run_as_account(held.account, || held.reply.send_error(error)),
                }
            }
            _ => {
                call.awaited_count = call.awaited_count.saturating_sub(1);
                if call.reply.is_expected() {
                    run_as_account(call.account, || call.reply.send_if_error(response.check_status()));
                }
            }
        }
        if call.awaited_count == 0 {
            self.finish_remote_call(call_id);
        }
        None
    }

    fn finish_remote_call(&mut self, call_id: u64) {
        self.release_locks(call_id);
        let Some(mut call) = self.partition.remote_calls.calls.remove(call_id) else { return };
        match &mut call.purpose {
            Purpose::Deposit(destination) => {
                if let Some(destination) = *destination {
                    self.partition.remote_calls.open_deposits.remove(&(destination, call_id));
                }
                self.budget.release_usage(call.account, Pool::DeferredCalls, 1);
            }
            Purpose::Setting(None) => {}
            Purpose::Setting(Some(authority)) => self.settings.confirm_freeze(*authority, call_id),
            Purpose::Reset => return self.flush_after_reset(call_id, call.reply),
            Purpose::ResetFlush => self.finish_reset(call_id),
            Purpose::Fees(receipts) => {
                for held in receipts.iter_mut() {
                    if let Some(receipt) = held.receipt.take() {
                        run_as_account(held.account, || held.reply.send_value(receipt));
                    }
                }
                if receipts.iter().any(|held| held.reply.is_expected()) {
                    return self.insert_remote_call(call_id, call);
                }
            }
        }
        run_as_account(call.account, || call.reply.send_value(()));
    }
}
