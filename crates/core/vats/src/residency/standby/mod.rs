//! A follower's copies of the modules and vats that its leader uses, with which it starts warm if it comes to lead.
//!
//! A copy is loaded from the committed state and then follows the committed batches. It runs no contract code. A vat
//! whose change cannot be followed is discarded, and the next leader loads it like any other.

mod accounts;
mod modules;

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::time::Duration;

use kenvat_protocol::codec::{Reader, decode_value};
use kenvat_protocol::state::{Operation, StateError, StateKey, StateReader, read_operation};
use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::{HashMap, HashSet, ShardId, Timestamp, VatId, tables};
use kenvat_sandbox::Heap;
use rand::RngCore;

use self::accounts::StandbyAccounts;
use self::modules::StandbyModules;
use super::eviction::ResidentSet;
use super::instance::Instance;
use super::loading::LoadCursor;
use super::working_set::{StandbyRole, WorkingSet};
use crate::state::clist::CList;
use crate::state::keys::{SECTION_CLIST, SECTION_RESTRICTION, decode_vat, get_data_key, get_vat_key};
use crate::state::vat::{Vat, VatRecord, VatState};
use crate::{VatContext, VatRuntime, Vats};

/// One step reads about this much, which takes a millisecond or two.
const STEP_BYTES: usize = 512 << 10;
/// What starting a scan, and what each key, count towards [`STEP_BYTES`].
const SCAN_BYTES: usize = 12 << 10;
const KEY_BYTES: usize = 1 << 10;
/// How often a standby checks for the results of other threads.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Standby {
    /// The role that the last working set named.
    pub role: StandbyRole,
    shard: ShardId,
    modules: StandbyModules,
    /// Each has an instance with a load cursor. The instance equals the state in the keys before that cursor.
    vats: HashMap<VatId, Box<Vat>>,
    pending_vats: VecDeque<VatId>,
    accounts: StandbyAccounts,
    memory: ResidentSet,
}

impl Standby {
    pub fn new(shard: ShardId, runtime: &VatRuntime) -> Self {
        let (modules, vats, pending_vats, accounts) = Default::default();
        Self {
            role: StandbyRole::Follower,
            shard,
            modules,
            vats,
            pending_vats,
            accounts,
            memory: ResidentSet::new(runtime.standby_budget.clone()),
        }
    }

    /// Frees what `working_set` does not name. [`Self::run_step`] loads the rest.
    pub fn set_working_set(&mut self, working_set: WorkingSet, runtime: &VatRuntime) {
        let ids = HashSet::from_iter(working_set.vats.iter().copied());
        let mut unused_vats = Vec::from_iter(self.vats.extract_if(|id, _| !ids.contains(id)).map(|(_, vat)| vat));
        unused_vats.iter_mut().for_each(|vat| self.memory.update_charge(&mut vat.get_instance().charged_bytes, 0));
        if !unused_vats.is_empty() {
            runtime.drop_in_job(unused_vats);
        }
        self.accounts.retain_accounts(&HashSet::from_iter(self.vats.values().map(|vat| vat.record.account)));
        self.modules.set_uses(working_set.modules, &mut self.memory);
        self.pending_vats = working_set.vats.into();
        self.pending_vats
            .retain(|id| self.vats.get_mut(id).is_none_or(|vat| get_cursor(vat).table == tables::VAT_DATA));
    }

    /// Returns whether the working set is loaded, as far as the memory budget permits.
    pub fn is_prepared(&self) -> bool {
        self.modules.is_complete() && self.pending_vats.is_empty()
    }

    /// Returns when [`Self::run_step`] is due, if it last ran at `now`.
    pub fn next_deadline(&self, now: Timestamp) -> Timestamp {
        match (self.modules.is_complete(), self.pending_vats.is_empty()) {
            (false, _) => now + POLL_INTERVAL,
            (true, false) => now,
            (true, true) => Timestamp::MAX,
        }
    }

    /// Returns false if [`Self::apply_batch`] would have no effect.
    pub fn needs_batches(&self) -> bool {
        !self.accounts.is_empty()
    }

    /// Follows the next committed batch. After an error, or if a batch is missed, the standby must be dropped.
    pub fn apply_batch(&mut self, batch: &[u8]) -> Result<(), StateError> {
        let mut reader = Reader::new(batch);
        while !reader.is_empty() {
            let (key, operation) = read_operation(&mut reader)?;
            match key.table {
                tables::VAT_DATA | tables::VAT_RECORDS => self
                    .update_vat(decode_vat(self.shard, key.parts[0]), |vat| {
                        apply_operation(vat, key, operation).is_some()
                    }),
                tables::ACCOUNT_USAGE | tables::QUOTA_OVERRIDES | tables::STORED_SIZES => {
                    self.accounts.apply_operation(key, operation)
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Loads a bounded part of the working set. `context.state` must include exactly the batches applied so far.
    pub fn run_step(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        self.modules.run_step(&mut self.memory, context)?;
        let mut read_bytes = 0;
        while self.modules.is_complete()
            && read_bytes < STEP_BYTES
            && let Some(&id) = self.pending_vats.front()
        {
            if self.memory.is_over_budget() {
                self.pending_vats.clear();
                break;
            }
            if !self.vats.contains_key(&id) {
                self.create_vat(id, context)?;
            }
            let mut result = Ok(LoadProgress::Complete);
            self.update_vat(id, |vat| {
                result = read_keys(vat, &mut read_bytes, context.state);
                result != Ok(LoadProgress::Failed)
            });
            read_bytes += SCAN_BYTES;
            if result? != LoadProgress::Partial {
                self.pending_vats.pop_front();
            }
        }
        Ok(())
    }

    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        metrics.add(Metric::StandbyVats, self.vats.len() as u64);
        metrics.add(Metric::StandbyBytes, self.memory.resident_bytes() as u64);
    }

    /// Adds an empty copy of vat `id`, if it has started and its module is loaded.
    fn create_vat(&mut self, id: VatId, context: &mut VatContext) -> Result<(), StateError> {
        let Some(record) = context.state.read_value(get_vat_key(tables::VAT_RECORDS, id))? else { return Ok(()) };
        let record: VatRecord = decode_value(&record)?;
        let is_eligible = record.state == VatState::Started && id.shard() == self.shard;
        let Some(module) = self.modules.get_module(record.code_hash).filter(|_| is_eligible) else { return Ok(()) };
        self.accounts.insert_account(record.account, context.state)?;
        let mut instance = Instance::new(Heap::new(module), CList::new(context.runtime.rng.next_u32()));
        instance.load_cursor = Some(LoadCursor::new(id).into());
        self.vats.insert(id, Box::new(Vat { id, record, instance: Some(instance), ..Vat::default() }));
        Ok(())
    }

    /// Runs `update` on the copy of vat `id`, if there is one. It is discarded if that returns false, or if it has
    /// outgrown the memory budget.
    #[inline]
    fn update_vat(&mut self, id: VatId, update: impl FnOnce(&mut Vat) -> bool) {
        let Some(vat) = self.vats.get_mut(&id) else { return };
        let (is_valid, instance) = (update(vat), vat.get_instance());
        let (previous_bytes, resident_bytes) = (instance.charged_bytes, instance.get_resident_bytes());
        self.memory.update_charge(&mut instance.charged_bytes, resident_bytes);
        if !is_valid || resident_bytes > previous_bytes && self.memory.is_over_budget() {
            self.memory.update_charge(&mut instance.charged_bytes, 0);
            self.vats.remove(&id);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LoadProgress {
    Partial,
    Complete,
    Failed,
}

fn get_cursor(vat: &mut Vat) -> &mut StateKey {
    &mut vat.get_instance().load_cursor.as_mut().expect("a standby's vat has a load cursor").next_key
}

/// Loads the c-list and the heap until `read_bytes` reaches [`STEP_BYTES`]. A leader's load adds the timers.
fn read_keys(vat: &mut Vat, read_bytes: &mut usize, state: &mut dyn StateReader) -> Result<LoadProgress, StateError> {
    let (mut progress, mut next_key) = (LoadProgress::Complete, get_vat_key(tables::TIMERS, vat.id));
    state.scan_range(
        *get_cursor(vat)..=get_data_key(vat.id, vat.record.heap_section, u64::MAX),
        &mut |key, value| {
            if *read_bytes >= STEP_BYTES {
                (progress, next_key) = (LoadProgress::Partial, key);
            } else if apply_data(vat, key, value).is_none() {
                progress = LoadProgress::Failed;
            }
            *read_bytes += KEY_BYTES + value.len();
            if progress == LoadProgress::Complete { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        },
    )?;
    *get_cursor(vat) = next_key;
    Ok(progress)
}

/// Returns `None` if the copy cannot follow `operation`, as after a deletion or an upgrade.
fn apply_operation(vat: &mut Vat, key: StateKey, operation: Operation<'_>) -> Option<()> {
    if key.table == tables::VAT_DATA {
        return if key < *get_cursor(vat) { apply_data(vat, key, operation.value()) } else { Some(()) };
    }
    let get_identity = |record: &VatRecord| (record.state, record.account, record.code_hash, record.heap_section);
    vat.record =
        decode_value(operation.value()).ok().filter(|record| get_identity(record) == get_identity(&vat.record))?;
    Some(())
}

fn apply_data(vat: &mut Vat, key: StateKey, value: &[u8]) -> Option<()> {
    if [SECTION_CLIST, SECTION_RESTRICTION, vat.record.heap_section].contains(&key.parts[1]) {
        vat.get_instance().apply_entry(key, value).ok()?;
    }
    Some(())
}

impl Vats {
    /// Makes the vats of `standby` resident. The table must be empty.
    pub(crate) fn adopt_standby(&mut self, mut standby: Standby, now: Timestamp) -> Result<(), StateError> {
        for vat in standby.vats.values_mut() {
            self.shared.accounts.load_account(vat.record.account, &mut standby.accounts)?;
            self.shared.resident_set.insert_vat(vat.id, now);
            self.shared.resident_set.update_owner_charge(
                vat.get_memory_owner(),
                &mut 0,
                vat.get_instance().charged_bytes,
            );
            self.shared.counters.adopted_vat_count += 1;
            self.shared.counters.adopted_bytes += vat.get_instance().charged_bytes as u64;
        }
        self.table = standby.vats;
        Ok(())
    }
}
