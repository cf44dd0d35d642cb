//! The agents whose new offers are [postponed](crate::postponed), so that their upgrades find a moment without a task.
//!
//! A pause is not stored. A new leader opens the offers, and restarts the upgrade's wait, which pauses the later ones.

use std::collections::BTreeMap;

use kenvat_ledger::lanes::Slot;
use kenvat_protocol::VatId;
use kenvat_protocol::message::{Message, Reference};
use kenvat_shard_state::Host;

use crate::operation::get_reply_target;

/// A task can depend on another vat's offer, so the offers open after this time, and the next one starts a new pause.
const MAX_PAUSE_US: u64 = 3_000_000;
const POLL_INTERVAL_US: u64 = 5_000;

struct Pause {
    /// A steady time.
    start_time_us: u64,
    /// In the order of arrival. A slot may have been reused.
    slots: Vec<Slot>,
}

#[derive(Default)]
pub struct PausedAgents {
    pauses: BTreeMap<VatId, Pause>,
    /// The steady time at which [`Self::end_pauses`] is due.
    poll_time_us: u64,
}

impl PausedAgents {
    pub fn next_deadline_us(&self) -> Option<u64> {
        (!self.pauses.is_empty()).then_some(self.poll_time_us)
    }

    /// Returns the agent of `add` if that offer must wait. An offer whose receipt the agent itself awaits is part of a task.
    #[inline]
    pub fn find_paused_agent(&self, add: &Message, host: &dyn Host) -> Option<VatId> {
        let Some(Reference::Object(agent)) = add.references.first() else { return None };
        let is_paused = host.is_vat_draining(agent.vat) || self.pauses.contains_key(&agent.vat);
        (is_paused && get_reply_target(add).is_none_or(|reply| reply.vat != agent.vat)).then_some(agent.vat)
    }

    pub fn insert_offer(&mut self, agent: VatId, slot: Slot, host: &dyn Host) {
        let create_pause = || Pause { start_time_us: host.get_steady_time_us(), slots: Vec::new() };
        self.pauses.entry(agent).or_insert_with(create_pause).slots.push(slot);
    }

    /// Returns the offers that no longer wait.
    pub fn end_pauses(&mut self, host: &dyn Host) -> Vec<Slot> {
        if self.next_deadline_us().is_none_or(|deadline_us| host.get_steady_time_us() < deadline_us) {
            return Vec::new();
        }
        self.poll_time_us = host.get_steady_time_us() + POLL_INTERVAL_US;
        let has_ended = |&agent: &VatId, pause: &mut Pause| {
            !host.is_vat_draining(agent) || pause.start_time_us + MAX_PAUSE_US <= host.get_steady_time_us()
        };
        self.pauses.extract_if(.., has_ended).flat_map(|(_, pause)| pause.slots).collect()
    }
}
