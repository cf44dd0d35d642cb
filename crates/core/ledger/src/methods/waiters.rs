//! The calls that wait for a keyed offer: its `submit_offer` and the repeats for the acceptance, and `wait_for_receipt` for the end.
//!
//! The right to reply that such an offer carries through the escrow names its key, and so returns to the shard of its hold.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use kenvat_protocol::Status;

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::message::ReplyTarget;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::LEDGER_SERVICE_VALUES;
use kenvat_shard_state::Failure;

use super::keys::{create_keyed_answer, create_open_answer};
use super::{Clearance, Progress};
use crate::call::{Call, Key, Method};
use crate::ids::{LedgerObject, PurseKey, PurseObject};
use crate::operation::{Operation, create_reply};
use crate::receipts::{is_reader_limited, withhold_purse};
use crate::steps::{Viewer, Wait};
use crate::store::records::{put_record, scan_committed};
use crate::store::{
    KeyId, KeyRecord, KeyState, KeyWaiter, KeyedResult, StoredReceipt, create_revoked_refusal, encode_own_call_id,
};

/// The waiters that one operation answers.
const MAX_ANSWER_COUNT: usize = 64;

/// Stands for the target of a waiter that must not get a new purse. No call of that facet waits for a key.
const LIMITED_READER: LedgerObject = LedgerObject::Public;

/// The keys with more waiters than one operation has answered.
pub struct AnsweredKeys(BTreeSet<KeyId>);

fn get_answered_key(id: KeyId) -> StateKey {
    StateKey::new(LEDGER_SERVICE_VALUES, [1, id.record_id, id.checksum])
}

/// Returns the right to reply that stands for the key `id`.
pub fn create_key_reply(call: &Call, id: KeyId) -> ReplyTarget {
    ReplyTarget { vat: id.vat, call_id: encode_own_call_id(id.record_id), account: call.owner.account }
}

impl AnsweredKeys {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut ids = BTreeSet::new();
        scan_committed(state, StateKey::get_prefix_range(LEDGER_SERVICE_VALUES, &[1]), |_, value| {
            ids.insert(decode_value(value)?);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(Self(ids))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Operation<'_> {
    pub(super) fn add_waiter(&mut self, call: &Call, id: KeyId) -> Result<(), Failure> {
        let Some(reply) = call.reply else { return Ok(()) };
        let target = if is_reader_limited(call) { LIMITED_READER } else { call.target };
        let (object_id, awaits_receipt) =
            (target.to_reference(call.ledger).object_id, matches!(call.method, Method::WaitForReceipt(_)));
        self.service.store.add_key_waiter(
            id,
            KeyWaiter { reply, object_id, awaits_receipt, owner: call.owner },
            self.host,
        )
    }

    pub(super) fn wait_for_receipt(
        &mut self,
        call: &Call,
        (target, key): (PurseObject, &Key),
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        self.resolve_spender(target)?;
        let (id, text) = (self.locate_key(call, key)?, &key.text);
        let record = self.service.store.find_key(id, self.host)?;
        let is_reserved = self.service.steps.find_key_reservation(id).is_some();
        if is_reserved || record.as_ref().is_some_and(|record| !record.is_offer()) {
            return Err(Failure::new_refusal(Status::Conflict, format!("idempotency key {text:?} names no offer")));
        }
        if let Some(record) = record {
            return self.repeat_operation(call, id, record);
        }
        if self.service.steps.has_keyed_step(id, Viewer::new(call, clearance.step)) {
            return Ok(Progress::Wait(Wait::Offer(id)));
        }
        Err(Failure::new_invalid_argument(format!("idempotency key {text:?} is unused or has expired")))
    }

    pub fn find_replying_key(&mut self, reply: ReplyTarget) -> Result<Option<(KeyId, KeyRecord)>, StateError> {
        let Some(id) = self.service.store.find_pending_key(reply.vat, reply.call_id, self.host)? else {
            return Ok(None);
        };
        Ok(self.service.store.find_key(id, self.host)?.map(|record| (id, record)))
    }

    /// Answers the `submit_offer` of an offer that its escrow has passed to the agent.
    pub fn record_acceptance(&mut self, reply: ReplyTarget) -> Result<(), StateError> {
        let Some((id, mut record)) = self.find_replying_key(reply)? else { return Ok(()) };
        if let KeyState::Pending { is_accepted, .. } = &mut record.state {
            *is_accepted = true;
        }
        self.service.store.insert_key(id, record.clone(), self.host)?;
        self.answer_waiters(id, Some(record))
    }

    /// Stores the receipt of a keyed offer of `purse`, and answers the calls that wait for it.
    pub fn store_receipt(
        &mut self,
        reply: ReplyTarget,
        purse: PurseKey,
        receipt: StoredReceipt,
    ) -> Result<(), StateError> {
        let Some((id, mut record)) = self.find_replying_key(reply)? else { return Ok(()) };
        // A new purse in the receipt was never known to the references that have been revoked so far.
        if let Some(purse) = self.service.store.find_purse(purse, self.host)? {
            record.epoch = purse.epoch.into();
        }
        record.state = KeyState::Finished(KeyedResult::Receipt(receipt));
        self.service.store.insert_key(id, record.clone(), self.host)?;
        self.answer_waiters(id, Some(record))
    }

    pub fn continue_answering_waiters(&mut self) -> Result<(), StateError> {
        let Some(id) = self.service.answered_keys.0.pop_first() else { return Ok(()) };
        self.host.delete_value(get_answered_key(id));
        let record = self.service.store.find_key(id, self.host)?;
        self.answer_waiters(id, record)
    }

    /// Answers some of the waiters that `record` lets end. It is absent if the key has expired before they were all answered.
    pub fn answer_waiters(&mut self, id: KeyId, record: Option<KeyRecord>) -> Result<(), StateError> {
        let expiry_error = || KeyedResult::Error(Status::InvalidArgument, "the idempotency key has expired".into());
        let (epoch, state) =
            record.map_or_else(|| (0, KeyState::Finished(expiry_error())), |record| (record.epoch, record.state));
        let is_finished = matches!(state, KeyState::Finished(_));
        let waiters = self.service.store.take_key_waiters(id, is_finished, MAX_ANSWER_COUNT, self.host)?;
        if waiters.len() == MAX_ANSWER_COUNT && self.service.answered_keys.0.insert(id) {
            put_record(get_answered_key(id), &id, self.host);
        }
        for KeyWaiter { reply, object_id, awaits_receipt, owner } in waiters {
            let result = match &state {
                KeyState::Pending { offer_key, .. } => Ok(create_open_answer(offer_key.unwrap_or_default())),
                KeyState::Finished(result) if LedgerObject::parse(id.vat, object_id) == Some(LIMITED_READER) => {
                    create_keyed_answer(&withhold_purse(result.clone()), awaits_receipt)
                }
                KeyState::Finished(result) if result.has_purse() => match self.check_waiter(id, object_id, epoch) {
                    Ok(()) => create_keyed_answer(result, awaits_receipt),
                    Err(failure) => Err(failure.into_refusal()?),
                },
                KeyState::Finished(result) => create_keyed_answer(result, awaits_receipt),
            };
            let reply = create_reply(id.vat.get_ledger_vat(), owner.account, reply, result);
            if awaits_receipt { self.send_repeatable_reply(reply) } else { self.send_message(reply) }
        }
        Ok(())
    }

    /// Succeeds if the reference that a waiter has called may get a purse. Version 0.2.0 did not store that reference, so such a
    /// waiter fails if the purse, whose `epoch` it is, has ever been revoked.
    fn check_waiter(&mut self, id: KeyId, object_id: u64, epoch: u64) -> Result<(), Failure> {
        match LedgerObject::parse(id.vat, object_id) {
            Some(LedgerObject::Purse(object)) => self.resolve_spender(object).map(drop),
            _ if epoch == 0 => Ok(()),
            _ => Err(create_revoked_refusal().into()),
        }
    }
}
