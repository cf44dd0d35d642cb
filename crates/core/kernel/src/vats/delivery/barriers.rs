//! The durable state of [`crate::partition_order`]: the unfinished calls of contracts, and the barriers of partitions.

use kenvat_protocol::abi::is_task_id;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{Role, VatId, tables};
use serde::{Deserialize, Serialize};

use crate::overlay::StateOverlay;
use crate::partition_order::{BarrierEvent, PurseCalls, create_skipped_reply};
use crate::vats::Shared;
use crate::vats::scheduling::dispatch::Dispatcher;
use crate::vats::state::keys::get_vat_key;
use crate::vats::state::vat::Vat;

/// The capacity bounds the record that a batch writes for each calling contract.
type ContractCalls = PurseCalls<32>;

/// Which of a barrier's two messages its partition has consumed.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
enum BarrierState {
    Started,
    Ended,
}

fn create_barrier_key(partition: VatId, barrier_id: u64) -> StateKey {
    StateKey::new(tables::PARTITION_BARRIERS, [partition.0, barrier_id, 0])
}

/// Returns whether any contract of the shard has a record of [`PurseCalls`].
pub fn has_purse_calls(state: &mut dyn StateReader) -> Result<bool, StateError> {
    let range = StateKey::get_prefix_range(tables::PURSE_CALLS, &[]);
    Ok(!StateOverlay::default().scan_bytes(state, range, 1)?.is_empty())
}

impl Shared {
    fn read_purse_calls(&self, vat: VatId, state: &mut dyn StateReader) -> Result<ContractCalls, StateError> {
        Ok(self.overlay.read_record(state, get_vat_key(tables::PURSE_CALLS, vat))?.unwrap_or_default())
    }

    fn save_purse_calls(&mut self, vat: VatId, calls: &ContractCalls) {
        let key = get_vat_key(tables::PURSE_CALLS, vat);
        if calls.is_empty() {
            self.overlay.delete(key)
        } else {
            self.overlay.put_record(key, calls)
        }
        self.has_purse_calls = true;
    }

    /// Must see each `message` that is delivered to `vat`.
    #[inline]
    pub fn remove_purse_call(
        &mut self,
        vat: &mut Vat,
        message: &Message,
        state: &mut dyn StateReader,
    ) -> Result<(), StateError> {
        if self.has_purse_calls
            && !vat.awaits_no_purse_call
            && vat.id.role() == Some(Role::Contract)
            && let MessageKind::Reply { target, .. } = message.kind
        {
            let mut calls = self.read_purse_calls(vat.id, state)?;
            if calls.remove_call(target.call_id) {
                self.save_purse_calls(vat.id, &calls);
            }
            vat.awaits_no_purse_call = !calls.awaits_replies();
        }
        Ok(())
    }

    /// Must follow the turn that consumes `message`.
    #[inline]
    pub fn remove_ended_barrier(&mut self, message: &Message) {
        if let Some(BarrierEvent::End(barrier_id)) = BarrierEvent::from_message(message) {
            self.overlay.delete(create_barrier_key(message.receiver(), barrier_id));
        }
    }
}

impl Dispatcher<'_, '_> {
    /// Adds the barrier messages to those of a successful turn, before they are sent.
    #[inline]
    pub fn insert_barriers(&mut self) -> Result<(), StateError> {
        let (id, runtime) = (self.vat.id, &mut *self.context.runtime);
        let is_partition_call =
            |message: &Message| matches!(&message.kind, MessageKind::Call { target, .. } if target.vat.is_partition());
        if id.role() != Some(Role::Contract) || !runtime.effects.messages.iter().any(is_partition_call) {
            return Ok(());
        }
        let saved_calls = self.shared.read_purse_calls(id, self.context.state)?;
        let mut calls = saved_calls.clone();
        for message in std::mem::take(&mut runtime.effects.messages) {
            // Other ids than those of tasks need not be unique.
            let call_id = match message.kind {
                MessageKind::Call { reply: Some(reply), .. } if reply.vat == id && is_task_id(reply.call_id) => {
                    Some(reply.call_id)
                }
                _ => None,
            };
            calls.send_message(message, call_id, &mut runtime.rng, |message| runtime.effects.messages.push(message));
        }
        if calls != saved_calls {
            self.shared.save_purse_calls(id, &calls);
        }
        self.vat.awaits_no_purse_call = !calls.awaits_replies();
        Ok(())
    }

    /// Returns whether the vat's next `message` must be consumed without a turn, as both messages of a barrier are if its end
    /// comes first. The kernel matches them, because an upgrade between the two would otherwise leave a barrier without an end.
    #[inline]
    pub fn match_barrier_message(&mut self, message: &Message) -> Result<bool, StateError> {
        let (barrier_id, new_state) = match BarrierEvent::from_message(message) {
            None => return Ok(false),
            Some(BarrierEvent::UnusedReply) => return Ok(true),
            Some(BarrierEvent::Start(barrier_id)) => (barrier_id, BarrierState::Started),
            Some(BarrierEvent::End(barrier_id)) => (barrier_id, BarrierState::Ended),
        };
        let (key, overlay) = (create_barrier_key(self.vat.id, barrier_id), &mut self.shared.overlay);
        Ok(match overlay.read_record(self.context.state, key)? {
            None => {
                overlay.put_record(key, &new_state);
                new_state == BarrierState::Ended
            }
            Some(BarrierState::Started) => false,
            Some(BarrierState::Ended) => {
                overlay.delete(key);
                create_skipped_reply(message).into_iter().for_each(|reply| self.sink.send(reply));
                true
            }
        })
    }
}
