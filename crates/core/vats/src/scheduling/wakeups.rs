//! When each vat must next check its timers.
//!
//! There is one entry per vat, so opening a shard costs the same however many timers are pending. An entry is a lower
//! bound: a cancelled timer leaves it unchanged, and it is raised only when it has passed.

use std::collections::BTreeSet;

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{HashMap, ShardId, VatId, tables};
use kenvat_shard_state::keys::scan_keys;
use kenvat_shard_state::{ShardClock, StateOverlay, is_system_contract};

use crate::state::keys::{decode_vat, get_vat_key};
use crate::state::timers::Timers;

#[derive(Default)]
pub struct Wakeups {
    deadlines_us: HashMap<VatId, u64>,
    /// The entries that have not been reported as due: those of contracts, and those of system contracts.
    queues: [BTreeSet<(u64, VatId)>; 2],
}

fn find_first_deadline_us(vat: VatId, timers: &Timers, clock: &ShardClock) -> Option<u64> {
    timers.get_next_deadline_us().map(|deadline_us| deadline_us.saturating_sub(clock.get_timer_offset_us(vat)))
}

impl Wakeups {
    pub fn open(shard: ShardId, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut wakeups = Self::default();
        scan_keys(state, StateKey::get_prefix_range(tables::WAKEUPS, &[]), usize::MAX, |key, value| {
            wakeups.insert_deadline(decode_vat(shard, key.parts[0]), decode_value(value)?);
            Ok(())
        })?;
        Ok(wakeups)
    }

    fn get_queue(&mut self, vat: VatId) -> &mut BTreeSet<(u64, VatId)> {
        &mut self.queues[usize::from(is_system_contract(vat))]
    }

    fn insert_deadline(&mut self, vat: VatId, deadline_us: u64) {
        if let Some(previous_us) = self.deadlines_us.insert(vat, deadline_us) {
            self.get_queue(vat).remove(&(previous_us, vat));
        }
        self.get_queue(vat).insert((deadline_us, vat));
    }

    /// Returns false if `vat` certainly has no stored timers.
    pub fn contains_vat(&self, vat: VatId) -> bool {
        self.deadlines_us.contains_key(&vat)
    }

    pub fn get_next_deadline_us(&self) -> Option<u64> {
        self.find_first_entry().map(|entry| entry.0)
    }

    pub fn get_next_ledger_deadline_us(&self) -> Option<u64> {
        self.queues[1].first().map(|entry| entry.0)
    }

    fn find_first_entry(&self) -> Option<(u64, VatId)> {
        self.queues.iter().filter_map(BTreeSet::first).min().copied()
    }

    /// Returns a vat that must run its due timers and then call [`Self::reset_deadline`].
    pub fn pop_due_vat(&mut self, time_us: u64) -> Option<VatId> {
        let (_, vat) = self.find_first_entry().filter(|&(deadline_us, _)| deadline_us <= time_us)?;
        self.get_queue(vat).pop_first().map(|entry| entry.1)
    }

    /// Must be called in every batch that sets a timer of `vat`.
    pub fn lower_deadline(&mut self, vat: VatId, timers: &Timers, clock: &ShardClock, overlay: &mut StateOverlay) {
        let current_us = self.deadlines_us.get(&vat);
        let is_earlier = |deadline_us| current_us.is_none_or(|&current_us| deadline_us < current_us);
        // A continuation can be blocked in the batch that requests it, before any entry has covered it.
        if find_first_deadline_us(vat, timers, clock).is_some_and(is_earlier) || timers.has_blocked_continuation() {
            self.reset_deadline(vat, timers, clock, overlay);
        }
    }

    /// Must follow each decrease of the shard's time. A ledger that is due already computes its entry again.
    pub fn advance_ledger_deadlines(&mut self, decrease_us: u64, overlay: &mut StateOverlay) {
        for (&vat, deadline_us) in self.deadlines_us.iter_mut().filter(|(vat, _)| is_system_contract(**vat)) {
            let previous_us = std::mem::replace(deadline_us, deadline_us.saturating_sub(decrease_us));
            if self.queues[1].remove(&(previous_us, vat)) {
                self.queues[1].insert((*deadline_us, vat));
            }
            // The ledger may have blocked timers.
            overlay.put_record(get_vat_key(tables::WAKEUPS, vat), &0_u64);
        }
    }

    pub fn reset_deadline(&mut self, vat: VatId, timers: &Timers, clock: &ShardClock, overlay: &mut StateOverlay) {
        let deadline_us = find_first_deadline_us(vat, timers, clock);
        // The next leader knows nothing of blocked timers, so it must find them due.
        let Some(stored_us) = timers.has_blocked_timers().then_some(0).or(deadline_us) else {
            return self.remove_vat(vat, overlay);
        };
        self.insert_deadline(vat, deadline_us.unwrap_or(u64::MAX));
        overlay.put_record(get_vat_key(tables::WAKEUPS, vat), &stored_us);
    }

    pub fn remove_vat(&mut self, vat: VatId, overlay: &mut StateOverlay) {
        if let Some(deadline_us) = self.deadlines_us.remove(&vat) {
            self.get_queue(vat).remove(&(deadline_us, vat));
            overlay.delete(get_vat_key(tables::WAKEUPS, vat));
        }
    }
}
