//! Runs an operation once for each idempotency key. `docs/idempotency.md` describes the behavior.
//!
//! A key is on the shard of the purse, spending facet or mint that was called. It is never taken during a verdict: a transfer in
//! flight reserves it, an open offer has a pending record, and every other operation stores its outcome when it runs.

use kenvat_interface::{Receipt, SubmittedOffer};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{Status, VatId};
use kenvat_shard_state::{Failure, Refusal};
use serde::{Deserialize, Serialize};

use super::Progress;
use crate::call::{Call, Key, Method, Placement, TransferKind, Withdrawal};
use crate::call_times::{Origin, create_outdated_refusal};
use crate::conversion::resolve_key_epoch;
use crate::ids::{Facet, LedgerObject, PurseKey, PurseObject};
use crate::messages::{PeerMessage, StepResult};
use crate::operation::{Answer, Operation, create_first_reference, create_handle};
use crate::receipts::{is_reader_limited, withhold_purse};
use crate::settings::Settings;
use crate::steps::{StepId, Wait};
use crate::store::{
    KeyId, KeyLookup, KeyRecord, KeyState, KeyedCall, KeyedResult, MINT_SCOPE, PurseIdentity, StoredReceipt,
    create_closed_refusal, create_revoked_refusal, is_final_failure,
};

/// A key that an operation is about to use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewKey {
    pub id: KeyId,
    fingerprint: u64,
    /// That of the reference that was called.
    pub epoch: u64,
    retention_us: u64,
}

pub enum KeyStatus {
    /// The call has no key on this shard.
    Absent,
    Unused(NewKey),
    /// The call repeats the operation of this record.
    Stored(KeyId, KeyRecord),
    /// A transfer in flight has the key, and may still leave it unused.
    Reserved(KeyId),
}

fn identify_purse(vat: VatId, object_id: u64) -> PurseIdentity {
    (vat.get_ledger_vat().0, PurseObject::parse(vat, object_id).map(|purse| purse.key.id))
}

/// Returns what the repeat of a call must match.
fn describe_call(call: &Call) -> Option<KeyedCall<'_>> {
    Some(match &call.method {
        Method::Transfer(transfer) => {
            let purse = identify_purse(transfer.argument.0, transfer.argument.1);
            let (amount, memo, metadata) = (&transfer.amount, transfer.memo.as_deref(), transfer.metadata.as_deref());
            match transfer.kind {
                TransferKind::Transfer | TransferKind::Deposit => {
                    KeyedCall::Transfer { destination: purse, amount, memo }
                }
                TransferKind::Issue => KeyedCall::Issue { destination: purse, amount, metadata, memo },
                TransferKind::Redeem => KeyedCall::Redeem { source: purse, amount, memo },
                TransferKind::Seize => KeyedCall::Seize { source: purse, amount, memo },
            }
        }
        Method::Withdraw(Withdrawal { amount, placement, .. }) => {
            let (partition, placement) = match *placement {
                Placement::CallerShard | Placement::Substitute(_) => (None, None),
                Placement::Partition(partition) => (Some(partition), None),
                Placement::Near(shard) => (None, Some((0, shard.0.into()))),
                Placement::Spread(index) => (None, Some((1, index))),
            };
            KeyedCall::Withdraw { amount, partition, placement }
        }
        Method::Offer(offer) => {
            let destination = identify_purse(offer.destination.vat, offer.destination.object_id);
            KeyedCall::Offer { agent: (offer.agent.vat.0, offer.agent.object_id), destination, terms: &offer.terms }
        }
        _ => return None,
    })
}

/// Returns the answer of an operation's method, or that of `wait_for_receipt`.
pub fn create_keyed_answer(result: &KeyedResult, awaits_receipt: bool) -> Result<Answer, Refusal> {
    let create_reference = |(vat, object_id)| ObjectReference::new(VatId(vat), object_id);
    match *result {
        KeyedResult::Transfer => Ok(Answer::from_value(&())),
        KeyedResult::Withdrawal(purse) => Ok(Answer::from_reference(create_reference(purse))),
        KeyedResult::Receipt(StoredReceipt {
            offer_key,
            outcome,
            ref amount,
            ref change,
            ref reason,
            purse,
            settlement,
        }) => {
            let (amount, change, reason) = (amount.clone(), change.clone(), reason.clone());
            let (receipt, purse) = (
                Receipt { outcome, amount, change, reason, purse: create_handle(&purse), settlement },
                purse.map(create_reference),
            );
            Ok(match awaits_receipt {
                true => Answer::from_references(&receipt, purse),
                false => Answer::from_references(&SubmittedOffer { offer_key, receipt: Some(receipt) }, purse),
            })
        }
        KeyedResult::Error(status, ref reason) => Err(Refusal::new(status, reason)),
    }
}

pub fn create_open_answer(offer_key: u64) -> Answer {
    Answer::from_value(&SubmittedOffer::<kenvat_interface::Handle> { offer_key, receipt: None })
}

impl Operation<'_> {
    /// Returns the id that `key` has for the account and the target of `call`.
    pub fn locate_key(&mut self, call: &Call, key: &Key) -> Result<KeyId, StateError> {
        let scope = match call.target {
            LedgerObject::Purse(purse) => purse.key,
            _ => PurseKey { vat: call.ledger, id: MINT_SCOPE },
        };
        let is_reserved = |id| self.service.steps.find_key_reservation(id).is_some();
        self.service.store.locate_reserved_key((scope, call.owner.account), &key.text, is_reserved, self.host)
    }

    /// Returns the epoch of the call's target, unless that cannot use keys any more.
    pub(super) fn resolve_key_scope(&mut self, call: &Call, settings: &Settings) -> Result<u64, Failure> {
        match call.target {
            LedgerObject::Purse(purse) => self.resolve_spender(purse),
            _ => self.check_target(call, settings).map(|()| settings.mint_epoch),
        }
    }

    /// Returns the epoch of a reference that is not revoked. The calls of a closed purse can still be repeated.
    pub(super) fn resolve_spender(&mut self, object: PurseObject) -> Result<u64, Failure> {
        let store = &mut self.service.store;
        let (purse, epoch) = match object.facet {
            Facet::Spending => {
                let facet = store.find_spending_facet(object.key, self.host)?.ok_or_else(create_closed_refusal)?;
                (facet.purse, facet.epoch)
            }
            _ => (object.key, object.epoch),
        };
        let current_epoch = match store.find_purse(purse, self.host)? {
            Some(purse) => Some(purse.epoch),
            None => store.find_final_epoch(purse, self.host)?,
        };
        if current_epoch.is_some_and(|current_epoch| current_epoch != epoch) {
            return Err(create_revoked_refusal().into());
        }
        Ok(epoch.into())
    }

    /// Fails if the call's key was used for another operation.
    #[inline]
    pub(super) fn look_up_key(&mut self, call: &Call, settings: &Settings) -> Result<KeyStatus, Failure> {
        match call.get_key() {
            Some(key) if !call.has_remote_key() => self.read_key_status(call, key, settings),
            _ => Ok(KeyStatus::Absent),
        }
    }

    fn read_key_status(&mut self, call: &Call, key: &Key, settings: &Settings) -> Result<KeyStatus, Failure> {
        let Some(keyed_call) = describe_call(call) else { return Ok(KeyStatus::Absent) };
        let (epoch, id) = (self.resolve_key_scope(call, settings)?, self.locate_key(call, key)?);
        if self.service.steps.find_key_reservation(id).is_some() {
            return Ok(KeyStatus::Reserved(id));
        }
        Ok(match self.service.store.look_up_key(id, &key.text, &keyed_call, self.host)? {
            KeyLookup::Unused(_) if key.origin == Some(Origin::Outdated) => {
                return Err(create_outdated_refusal().into());
            }
            KeyLookup::Unused(fingerprint) => {
                KeyStatus::Unused(NewKey { id, fingerprint, epoch, retention_us: key.retention_us })
            }
            KeyLookup::Used(record) => KeyStatus::Stored(id, record),
        })
    }

    /// Returns whether a keyed call may end without a verdict, because another operation has its key or its source is closed.
    pub fn may_end_without_verdict(&mut self, call: &Call, settings: &Settings) -> Result<bool, StateError> {
        let result = self.look_up_key(call, settings).and_then(|status| match status {
            KeyStatus::Absent => Ok(false),
            KeyStatus::Unused(_) => self.resolve_source(call, settings).map(|_| false),
            KeyStatus::Stored(..) | KeyStatus::Reserved(_) => Ok(true),
        });
        result.or_else(|failure| failure.into_refusal().map(|_| true))
    }

    /// On the mint's shard, returns the unused key of a redemption from another shard, or the result of its first call. Any other
    /// call has no such key.
    pub(super) fn look_up_remote_key(
        &mut self,
        call: &Call,
        settings: &Settings,
    ) -> Result<Result<Option<NewKey>, Result<(), Refusal>>, Failure> {
        let Some(key) = call.get_key().filter(|_| call.has_remote_key()) else { return Ok(Ok(None)) };
        match self.read_key_status(call, key, settings)? {
            KeyStatus::Absent => Ok(Ok(None)),
            KeyStatus::Unused(_) if self.is_outdated(call)? => Err(create_outdated_refusal().into()),
            KeyStatus::Unused(key) => {
                self.service.store.check_key_quota(call.ledger, call.owner, self.host)?;
                Ok(Ok(Some(key)))
            }
            KeyStatus::Stored(_, KeyRecord { state: KeyState::Finished(result), .. }) => {
                Ok(Err(create_keyed_answer(&result, false).map(drop)))
            }
            // Only an issue of another caller can have it, and a credit cannot wait for that.
            KeyStatus::Stored(..) | KeyStatus::Reserved(_) => {
                let reason =
                    format!("idempotency key {:?} was first used with a different method or arguments", key.text);
                Err(Failure::new_refusal(Status::Conflict, reason))
            }
        }
    }

    /// Tells the entry of a call that [needs this](Call::needs_mint_check) whether it already has an answer.
    pub fn check_remote_key(&mut self, id: StepId, call: &Call) -> Result<(), StateError> {
        let result = match self.load_settings(call.ledger).and_then(|settings| self.read_remote_key(call, &settings)) {
            Ok(result) => result,
            Err(failure) => StepResult::KeyChecked(Some(Err(failure.into_refusal()?.into()))),
        };
        self.send_peer(id.entry, call.owner.account, PeerMessage::Result(id.number, result));
        Ok(())
    }

    fn read_remote_key(&mut self, call: &Call, settings: &Settings) -> Result<StepResult, Failure> {
        self.check_target(call, settings)?;
        // Only a redemption that was waiting in a Wasm ledger has a pending key.
        if let Some(key) = call.get_key()
            && let KeyStatus::Stored(id, KeyRecord { state: KeyState::Pending { .. }, .. }) =
                self.read_key_status(call, key, settings)?
        {
            return self.add_waiter(call, id).map(|()| StepResult::KeyAwaited);
        }
        let answer = self.look_up_remote_key(call, settings)?.err();
        Ok(StepResult::KeyChecked(answer.map(|answer| answer.map_err(Into::into))))
    }

    /// Answers a repeat or a `wait_for_receipt` from the record of its key, or adds it to the waiters of an open offer.
    pub(super) fn repeat_operation(&mut self, call: &Call, id: KeyId, record: KeyRecord) -> Result<Progress, Failure> {
        let awaits_receipt = matches!(call.method, Method::WaitForReceipt(_));
        match record.state {
            KeyState::Finished(result) => {
                let result = if is_reader_limited(call) { withhold_purse(result) } else { result };
                if let LedgerObject::Purse(PurseObject { key, epoch, facet: Facet::Full }) = call.target
                    && u64::from(epoch) != resolve_key_epoch(record.epoch, key, self.host)?
                {
                    check_foreign_result(&result)?;
                }
                Ok(Progress::Answered(create_keyed_answer(&result, awaits_receipt)?))
            }
            KeyState::Pending { offer_key: Some(offer_key), is_accepted: true, .. } if !awaits_receipt => {
                Ok(Progress::Answered(create_open_answer(offer_key)))
            }
            KeyState::Pending { .. } => self.add_waiter(call, id).map(|()| Progress::ReplyPassed),
        }
    }

    /// An exact repeat of a transfer in flight gets its result. Any other call with the key waits for that result.
    pub(super) fn join_reservation(&self, call: &Call, id: KeyId) -> Progress {
        let is_exact_repeat = |first: &Call| match (&first.method, &call.method) {
            _ if first.target != call.target || call.argument_error.is_some() => false,
            (Method::Transfer(first), Method::Transfer(repeat)) => {
                (first.kind, first.argument, &first.amount) == (repeat.kind, repeat.argument, &repeat.amount)
                    && (&first.memo, &first.metadata) == (&repeat.memo, &repeat.metadata)
            }
            (Method::Withdraw(first), Method::Withdraw(repeat)) => {
                (&first.amount, first.placement) == (&repeat.amount, repeat.placement)
            }
            _ => false,
        };
        match self.service.steps.find_key_reservation(id) {
            Some((step, first, reservation)) if !reservation.is_early && is_exact_repeat(first) => {
                Progress::Joined(step, first.caller)
            }
            _ => Progress::Wait(Wait::Key(id)),
        }
    }

    pub(super) fn store_key(&mut self, call: &Call, key: NewKey, state: KeyState) -> Result<(), StateError> {
        let NewKey { id, fingerprint, epoch, retention_us } = key;
        self.service.steps.wake_key(id);
        self.service.store.insert_key(
            id,
            KeyRecord { fingerprint, owner: call.owner, epoch, retention_us, state },
            self.host,
        )
    }

    pub(super) fn store_success(
        &mut self,
        call: &Call,
        key: NewKey,
        new_purse: Option<PurseKey>,
    ) -> Result<(), StateError> {
        let purse = new_purse.map(create_first_reference);
        let result =
            purse.map_or(KeyedResult::Transfer, |purse| KeyedResult::Withdrawal((purse.vat.0, purse.object_id)));
        self.store_key(call, key, KeyState::Finished(result))
    }

    /// Stores a failure that is the operation's outcome. After any other, a repeat runs the operation again.
    pub(super) fn store_failure(&mut self, call: &Call, key: NewKey, refusal: &Refusal) -> Result<(), StateError> {
        if !is_final_failure(refusal.status, &refusal.reason) {
            return Ok(());
        }
        let state = KeyState::Finished(KeyedResult::Error(refusal.status, refusal.reason.clone()));
        self.store_key(call, key, state)
    }
}

/// Fails if a result from before a revocation contains a purse, whose reference the holder of the revoked one may have kept.
fn check_foreign_result(result: &KeyedResult) -> Result<(), Refusal> {
    let (KeyedResult::Withdrawal(purse) | KeyedResult::Receipt(StoredReceipt { purse: Some(purse), .. })) = *result
    else {
        return Ok(());
    };
    let id = identify_purse(VatId(purse.0), purse.1).1.unwrap_or_default();
    let reason = format!(
        "the key's operation created purse {id} before the source was revoked; find it with recover_purses, and revoke it too"
    );
    Err(Refusal::new(Status::Conflict, reason))
}
