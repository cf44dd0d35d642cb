//! Deletes the state of deleted vats and replaced heaps, in bounded steps.

use std::collections::VecDeque;
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{Role, ShardId, Timestamp, VatId, tables};
use kenvat_shard_state::cost::Credit;
use kenvat_shard_state::keys::scan_keys;
use kenvat_shard_state::{CostLimiter, MessageSink, Payer, SYSTEM_ACCOUNT, StateOverlay};

use super::lifecycle::create_deleted_refusal;
use crate::state::batches::{BatchNumber, BatchTracker};
use crate::state::clist::find_reply_targets;
use crate::state::keys::{SECTION_CLIST, decode_vat, encode_vat};

/// In place of a section, selects all keys of the vat.
pub const ALL_SECTIONS: u64 = 0;
const STEP_KEY_COUNT: usize = 512;
const STEP_VALUE_BYTES: usize = 512 << 10;
const KEY_COST: Duration = Duration::from_nanos(500);
const SCAN_COST: Duration = Duration::from_micros(10);
/// A step starts no further scan once it has cost this much.
const STEP_COST: Duration = Duration::from_micros(100);
/// A vat may have collected unanswered calls for hours, and their replies can all go to one shard.
const REPLY_COST: Duration = Duration::from_micros(10);

struct Job {
    key: StateKey,
    remaining_range: RangeInclusive<StateKey>,
    /// The last batch that can have written to the range. The scan sees all keys only once it has committed.
    batch: BatchNumber,
}

#[derive(Default)]
pub struct Reclamation {
    jobs: VecDeque<Job>,
    paused_until: Timestamp,
}

fn get_job_key(table: u8, vat: VatId, section: u64) -> StateKey {
    StateKey::new(tables::RECLAMATIONS, [table.into(), encode_vat(vat), section])
}

impl Reclamation {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut reclamation = Self::default();
        scan_keys(state, StateKey::get_prefix_range(tables::RECLAMATIONS, &[]), usize::MAX, |key, _| {
            reclamation.push_job(key, BatchNumber::default());
            Ok(())
        })?;
        Ok(reclamation)
    }

    fn push_job(&mut self, key: StateKey, batch: BatchNumber) {
        let prefix = if key.parts[2] == ALL_SECTIONS { &key.parts[1..2] } else { &key.parts[1..] };
        self.jobs.push_back(Job {
            key,
            remaining_range: StateKey::get_prefix_range(key.parts[0] as u8, prefix),
            batch,
        });
    }

    /// Schedules the deletion of the keys of `vat` in `table` and `section`. No later batch may write to them.
    pub fn add_range(
        &mut self,
        table: u8,
        vat: VatId,
        section: u64,
        batches: &BatchTracker,
        overlay: &mut StateOverlay,
    ) {
        let key = get_job_key(table, vat, section);
        overlay.put_record(key, &());
        self.push_job(key, batches.get_current());
    }

    /// Makes the next leader delete a heap section that this one is still writing.
    pub fn mark_range(&self, vat: VatId, section: u64, overlay: &mut StateOverlay) {
        overlay.put_record(get_job_key(tables::VAT_DATA, vat, section), &());
    }

    pub fn unmark_range(&self, vat: VatId, section: u64, overlay: &mut StateOverlay) {
        overlay.delete(get_job_key(tables::VAT_DATA, vat, section));
    }

    pub fn get_job_count(&self) -> usize {
        self.jobs.len()
    }

    pub fn next_deadline(&self, batches: &BatchTracker) -> Timestamp {
        let is_runnable = self.jobs.front().is_some_and(|job| batches.is_committed(job.batch));
        if is_runnable { self.paused_until } else { Timestamp::MAX }
    }

    /// Deletes some keys, once [`Self::next_deadline`] has passed. The callers that wait on a c-list page are answered
    /// in the batch that deletes it, and so exactly once.
    pub fn run_step(
        &mut self,
        shard: ShardId,
        batches: &BatchTracker,
        limiter: &mut CostLimiter,
        state: &mut dyn StateReader,
        overlay: &mut StateOverlay,
        sink: &mut dyn MessageSink,
    ) -> Result<(), StateError> {
        if limiter.find_debt(Payer::SYSTEM).is_none() {
            // Most vats are small, and a slice for each would make as many batches.
            let mut cost = Duration::ZERO;
            while cost < STEP_COST && self.jobs.front().is_some_and(|job| batches.is_committed(job.batch)) {
                cost += self.delete_keys(shard, state, overlay, sink)?;
            }
            limiter.charge_cost(Payer::SYSTEM, cost, Credit::NONE, || 0);
        }
        self.paused_until = limiter.get_system_deadline();
        Ok(())
    }

    /// Advances the first job, and returns the price of that.
    fn delete_keys(
        &mut self,
        shard: ShardId,
        state: &mut dyn StateReader,
        overlay: &mut StateOverlay,
        sink: &mut dyn MessageSink,
    ) -> Result<Duration, StateError> {
        let mut job = self.jobs.pop_front().expect("a job is runnable");
        let vat = decode_vat(shard, job.key.parts[1]);
        let (mut key_count, mut value_bytes, mut next_key, mut reply_targets) = (0, 0, None, None);
        state.scan_range(job.remaining_range.clone(), &mut |key, value| {
            if key_count >= STEP_KEY_COUNT || value_bytes >= STEP_VALUE_BYTES || reply_targets.is_some() {
                next_key = Some(key);
                return ControlFlow::Break(());
            }
            // The ledger service has taken over the rights to reply of a Wasm ledger.
            if key.table == tables::VAT_DATA && key.parts[1] == SECTION_CLIST && vat.role() != Some(Role::Ledger) {
                reply_targets = Some(find_reply_targets(value));
            }
            overlay.delete(key);
            key_count += 1;
            value_bytes += value.len();
            ControlFlow::Continue(())
        })?;

        let reply_targets = reply_targets.transpose()?.unwrap_or_default();
        let cost = SCAN_COST + KEY_COST * key_count as u32 + REPLY_COST * reply_targets.len() as u32;
        for target in reply_targets {
            let refusal = create_deleted_refusal(vat);
            sink.send(Message::new_error_reply(vat, SYSTEM_ACCOUNT, target, refusal.status, refusal.reason));
        }
        match next_key {
            Some(next_key) => {
                job.remaining_range = next_key..=*job.remaining_range.end();
                self.jobs.push_front(job);
            }
            None => overlay.delete(job.key),
        }
        Ok(cost)
    }
}
