//! Runs an operation once for each idempotency key. `docs/idempotency.md` describes the behavior.
//!
//! A keyed operation is an ordinary one whose right to reply leads back to this vat. Wherever it ends, in a policy's
//! veto, another partition or another ledger, its result therefore arrives here, is stored, and answers every call
//! with the key. No message or record of an unkeyed operation has a field for keys.

mod closed_purses;
mod methods;
mod results;
mod table;

use alloc::collections::LinkedList;
use alloc::vec::Vec;

use kenvat::rights::{Amount, IdempotencyKey, PurseId};
use kenvat::system::{
    REQUIRED_REPLY_FLAG, create_own_reply, estimate_deadline_us, get_sender_account, get_steady_time_us, run_as_account,
};
use kenvat::{Decode, Encode, Reply, Response, Result, ensure, format_error, get_target_object, get_time_us};

pub use self::methods::{KeyedMint, KeyedPurse};
use self::results::{CHUNK_BYTES, KeyedResult};
pub use self::table::KeyTable;
use self::table::{KeyRecord, RECORD_ID_MASK, get_bucket_expiry_us};
use crate::LedgerState;
use crate::budget::{Caller, Pool, check_ledger_bytes};
use crate::offers::OfferEntry;
use crate::policy::set_required_timer;
use crate::protocol::EscrowPeerRef;

/// Marks the ids of this module's calls and timers. Their low bits are a record's id, unless [`EXPIRY_FLAG`] is set.
pub const KEY_FLAG: u64 = REQUIRED_REPLY_FLAG;
/// Marks the call that asks an escrow whether an offer is open.
const ACCEPTANCE_FLAG: u64 = RECORD_ID_MASK + 1;
/// Marks the timer of an expiry bucket.
const EXPIRY_FLAG: u64 = RECORD_ID_MASK + 1;
/// The weight that one turn answers or expires. A timer continues with the rest.
const WEIGHT_PER_TURN: u32 = 512;
/// Covers a [`Progress`], and any result without items.
const BASE_RESERVED_WEIGHT: u32 = 8;
const MAX_ENCODED_ITEM_BYTES: usize = 9;

/// The type of a keyed operation's result.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
enum ResultKind {
    Transfer,
    Withdrawal,
    /// With the offer key.
    Offer(u64),
}

/// The part of a key's record that exists until the operation has ended and every waiting call is answered.
struct Progress {
    kind: ResultKind,
    retention_us: u64,
    /// The weight that is set aside for this value and the result.
    reserved_weight: u32,
    is_delegated: bool,
    /// Whether the escrow has confirmed that the offer is open.
    is_accepted: bool,
    has_result: bool,
    /// The calls that started or repeated the operation. Each of these and of `receipt_waiters` weighs 1.
    waiters: LinkedList<Waiter>,
    /// The calls of `wait_for_receipt`.
    receipt_waiters: LinkedList<Waiter>,
}

/// A call that waits for the result of a keyed operation.
#[derive(Encode, Decode)]
#[value(positional)]
struct Waiter {
    reply: Reply,
    /// The object that was called. It is absent for the call that started the operation, and in state of version 4.
    object_id: Option<u64>,
}

/// A key within its scope.
#[derive(Clone, Copy)]
struct ScopedKey<'a> {
    key: IdempotencyKey<'a>,
    record_id: u64,
    checksum: u64,
}

/// What is left to do after a keyed operation has started.
enum Completion {
    /// Its right to reply will be used.
    Pending,
    /// It has ended in this turn, which saves the commit of a message to this vat.
    Immediate(Result),
}

fn create_conflict_error(key: IdempotencyKey<'_>) -> kenvat::Error {
    format_error!(Conflict, "idempotency key {:?} was first used with a different method or arguments", key.text)
}

/// Returns the weight that an offer reserves besides [`BASE_RESERVED_WEIGHT`], for the items of its receipt.
fn weigh_receipt_items(give: &Amount, want: &Amount) -> u32 {
    ((give.items().len() + want.items().len()) * MAX_ENCODED_ITEM_BYTES).div_ceil(CHUNK_BYTES) as u32
}

impl LedgerState {
    /// Returns `key` as the calling account uses it with `scope`, which is a purse, a spending facet or the mint.
    fn scope_key<'a>(&mut self, scope: PurseId, key: IdempotencyKey<'a>) -> Result<ScopedKey<'a>> {
        self.keys.prepare_secret()?;
        let [record_id, checksum] = self.keys.hash_value(&(get_sender_account(), scope, key.text));
        // Version 0.2.0 stored failures that must not consume a key. Such a record stays in its expiry list, so the operation
        // runs under the neighboring id.
        let (record_id, spare_id) = (record_id & RECORD_ID_MASK, (record_id ^ 1) & RECORD_ID_MASK);
        let find_record = |id| self.keys.records.get(id).filter(|record: &&KeyRecord| record.checksum == checksum);
        let is_void =
            |record: &KeyRecord| record.progress.is_none() && KeyedResult::from_chunks(&record.result).is_transient();
        let uses_spare = find_record(spare_id).is_some() || find_record(record_id).is_some_and(is_void);
        Ok(ScopedKey { key, record_id: if uses_spare { spare_id } else { record_id }, checksum })
    }

    /// Serves a repeat, and returns false if `key` is unused. `fingerprint` is the hash of the method and its arguments.
    fn repeat_operation(&mut self, key: ScopedKey<'_>, fingerprint: u64, reply: &mut Reply) -> Result<bool> {
        let Some(record) = self.keys.records.get(key.record_id) else { return Ok(false) };
        if (record.checksum, record.fingerprint) != (key.checksum, fingerprint) {
            return Err(create_conflict_error(key.key));
        }
        self.wait_for_result(key.record_id, false, reply).map(|()| true)
    }

    /// Answers `reply` as soon as the record permits. A call that `wants_receipt` is not answered by the acceptance.
    fn wait_for_result(&mut self, record_id: u64, wants_receipt: bool, reply: &mut Reply) -> Result {
        let record = self.keys.records.get_mut(record_id).expect("the caller has found the record");
        match record.progress.as_deref_mut().filter(|progress| !progress.has_result) {
            None => KeyedResult::from_chunks(&record.result).send_to(reply.take(), wants_receipt),
            Some(&mut Progress { kind: ResultKind::Offer(offer_key), is_accepted: true, .. }) if !wants_receipt => {
                KeyedResult::OpenOffer(offer_key).send_to(reply.take(), false);
            }
            Some(_) if !reply.is_expected() => {}
            Some(progress) => {
                self.budget.reserve_usage(Caller::from_sender(), Pool::Keys, 1)?;
                let waiters = if wants_receipt { &mut progress.receipt_waiters } else { &mut progress.waiters };
                waiters.push_back(Waiter { reply: reply.take(), object_id: Some(get_target_object()) });
            }
        }
        Ok(())
    }

    /// Starts the operation of an unused key. If `start` refuses the arguments with an error, the key stays unused.
    fn start_operation(
        &mut self,
        (key, fingerprint): (ScopedKey<'_>, u64),
        (kind, item_weight): (ResultKind, u32),
        reply: &mut Reply,
        start: impl FnOnce(&mut Self, Reply) -> Result<Completion>,
    ) -> Result {
        // A freeze says nothing about the operation, whose repeat must run once the freeze is lifted.
        if self.revocations.freeze_bits != 0 {
            return Err(self.revocations.create_freeze_error());
        }
        let (caller, reserved_weight) = (Caller::from_sender(), BASE_RESERVED_WEIGHT + item_weight);
        if self.pending.served_call.is_some() {
            check_ledger_bytes(caller)?;
        }
        // The record and its first waiter weigh 1 each.
        let weight = reserved_weight + 2;
        self.budget.reserve_usage(caller, Pool::Keys, weight)?;
        let completion = start(self, create_own_reply(KEY_FLAG | key.record_id))
            .inspect_err(|_| self.budget.release_usage(caller.account, Pool::Keys, weight))?;
        let progress = Progress {
            kind,
            retention_us: key.key.retention_us,
            reserved_weight,
            is_delegated: caller.is_delegated,
            is_accepted: false,
            has_result: false,
            waiters: LinkedList::from([Waiter { reply: reply.take(), object_id: None }]),
            receipt_waiters: LinkedList::new(),
        };
        self.keys
            .records
            .insert(key.record_id, KeyRecord::new(key.checksum, fingerprint, caller.account, Some(progress)));
        if let Completion::Immediate(result) = completion {
            self.store_result(key.record_id, result.map(|()| KeyedResult::Transfer));
        }
        Ok(())
    }

    /// Asks the escrow whether it has accepted the keyed offer whose hold was just created with `call_id` for its receipt.
    #[cold]
    #[inline(never)]
    pub fn request_acceptance(&self, call_id: u64, purse: PurseId, offer_key: u64) {
        if let Some(OfferEntry::Held(hold)) = self.purses[purse].offers.get(offer_key) {
            let escrow = EscrowPeerRef::from_vat(hold.escrow);
            let result = escrow.is_open(hold.offer_id).skip_admission().send_with_id(call_id | ACCEPTANCE_FLAG);
            assert!(result.is_ok(), "a pre-admitted message was refused");
        }
    }

    /// The kernel keeps these replies until their turn succeeds, so this function must not panic.
    pub fn handle_key_reply(&mut self, call_id: u64, response: Response<'_>) {
        let record_id = call_id & RECORD_ID_MASK;
        let progress = self.keys.records.get_mut(record_id).and_then(|record| record.progress.as_deref_mut());
        let Some(progress) = progress.filter(|progress| !progress.has_result) else { return };
        if call_id & ACCEPTANCE_FLAG == 0 {
            let result = KeyedResult::from_response(progress.kind, response);
            self.store_result(record_id, result);
        } else if response.decode() == Ok(true) {
            // Otherwise the offer has already been decided, and its receipt answers the waiters.
            progress.is_accepted = true;
            self.answer_waiters(record_id);
        }
    }

    pub fn handle_key_timer(&mut self, timer_id: u64) {
        if timer_id & EXPIRY_FLAG == 0 {
            self.answer_waiters(timer_id & RECORD_ID_MASK);
        } else {
            self.expire_keys(timer_id);
        }
    }

    fn store_result(&mut self, record_id: u64, result: Result<KeyedResult>) {
        let Some(KeyRecord { account, result: chunks, progress: Some(progress), .. }) =
            self.keys.records.get_mut(record_id)
        else {
            return;
        };
        let result = result.unwrap_or_else(KeyedResult::from_error);
        *chunks = result.to_chunks();
        // An agent can pay more items than the offer wants, so only that surplus has no reservation.
        let (caller, reserved_weight) =
            (Caller { account: *account, is_delegated: progress.is_delegated }, progress.reserved_weight);
        let surplus_weight = (chunks.len() as u32 + 1).saturating_sub(reserved_weight);
        if surplus_weight > 0 {
            match self.budget.reserve_overdraft(caller, Pool::Keys, surplus_weight) {
                Ok(()) => progress.reserved_weight += surplus_weight,
                Err(_) => *chunks = result.summarize_receipt().to_chunks(),
            }
        }
        progress.has_result = true;
        self.answer_waiters(record_id);
    }

    /// Answers the calls that wait for nothing any more, and starts the retention period after the last one.
    fn answer_waiters(&mut self, record_id: u64) {
        let Some(record) = self.keys.records.get_mut(record_id) else { return };
        let (account, Some(progress)) = (record.account, record.progress.as_deref_mut()) else { return };
        let result = match *progress {
            Progress { has_result: true, .. } => KeyedResult::from_chunks(&record.result),
            Progress { is_accepted: true, kind: ResultKind::Offer(offer_key), .. } => KeyedResult::OpenOffer(offer_key),
            _ => return,
        };
        let answer_weight = 1 + record.result.len() as u32;
        let mut answered_count = 0;
        let mut is_exhausted = false;
        let mut guarded_waiters = Vec::new();
        run_as_account(account, || {
            while let Some((Waiter { reply, object_id }, wants_receipt)) = progress.pop_ready_waiter() {
                match object_id.filter(|_| result.has_purse()) {
                    Some(object_id) => guarded_waiters.push((reply, object_id, wants_receipt)),
                    None => result.send_to(reply, wants_receipt),
                }
                answered_count += 1;
                is_exhausted = answered_count * answer_weight >= WEIGHT_PER_TURN;
                if is_exhausted {
                    break;
                }
            }
        });
        self.budget.release_usage(account, Pool::Keys, answered_count);
        if is_exhausted {
            set_required_timer(KEY_FLAG | record_id, get_time_us());
        } else if progress.has_result {
            let unused_weight = progress.reserved_weight - record.result.len() as u32;
            let retention_us = progress.retention_us;
            record.progress = None;
            self.budget.release_usage(account, Pool::Keys, unused_weight);
            if result.is_transient() {
                self.remove_key(record_id);
            } else {
                self.schedule_key_expiry(record_id, retention_us);
            }
        }
        // The purse in `result` can be newer than the revocation of the reference that a waiter has called.
        run_as_account(account, || {
            for (mut reply, object_id, wants_receipt) in guarded_waiters {
                match self.resolve_spender(object_id) {
                    Ok(_) => result.send_to(reply, wants_receipt),
                    Err(error) => reply.send_error(error),
                }
            }
        });
    }

    fn schedule_key_expiry(&mut self, record_id: u64, retention_us: u64) {
        if let Some(bucket) = self.keys.schedule_expiry(record_id, get_steady_time_us().saturating_add(retention_us)) {
            set_required_timer(KEY_FLAG | EXPIRY_FLAG | bucket, estimate_deadline_us(get_bucket_expiry_us(bucket)));
        }
    }

    fn expire_keys(&mut self, timer_id: u64) {
        let expiry_us = get_bucket_expiry_us(timer_id & RECORD_ID_MASK);
        if get_steady_time_us() < expiry_us {
            return set_required_timer(timer_id, estimate_deadline_us(expiry_us));
        }
        let mut expired_weight = 0;
        while let Some(record_id) = self.keys.pop_expired(timer_id & RECORD_ID_MASK) {
            if self.pending.has_keyed_call(record_id) {
                // That call has arrived in time, and must find the outcome. The next bucket checks again.
                self.schedule_key_expiry(record_id, 1);
                expired_weight += 1;
            } else {
                expired_weight += self.remove_key(record_id);
            }
            if expired_weight >= WEIGHT_PER_TURN {
                return set_required_timer(timer_id, get_time_us());
            }
        }
    }

    /// Returns the weight of the record.
    fn remove_key(&mut self, record_id: u64) -> u32 {
        let Some(record) = self.keys.records.remove(record_id) else { return 0 };
        self.budget.release_usage(record.account, Pool::Keys, record.get_weight());
        record.get_weight()
    }

    /// Answers with the receipt of the offer that was submitted under `key`.
    fn wait_for_keyed_receipt(&mut self, key: ScopedKey<'_>, reply: &mut Reply) -> Result {
        let (record, text) = (self.keys.records.get(key.record_id), key.key.text);
        let Some(record) = record.filter(|record| record.checksum == key.checksum) else {
            return Err(format_error!(InvalidArgument, "idempotency key {text:?} is unused or has expired"));
        };
        ensure!(methods::is_offer_fingerprint(record.fingerprint), Conflict, "idempotency key {text:?} names no offer");
        self.wait_for_result(key.record_id, true, reply)
    }
}

impl Progress {
    /// Returns the next call that can be answered, and whether it wants the receipt.
    fn pop_ready_waiter(&mut self) -> Option<(Waiter, bool)> {
        match self.waiters.pop_front() {
            Some(waiter) => Some((waiter, false)),
            None if self.has_result => Some((self.receipt_waiters.pop_front()?, true)),
            None => None,
        }
    }
}
