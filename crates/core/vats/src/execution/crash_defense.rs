//! Stops a contract or a module that makes the node die, whatever the defect through which it does.
//!
//! Each thread reports the untrusted work that it starts. The server keeps that in memory which outlasts the process, and
//! tells the next process what was in progress at several deaths. See `journal/crash-defense.md`.

use std::collections::BTreeMap;

use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{AccountId, Clock, CodeHash, ShardId, Status, VatId, tables};
use kenvat_shard_state::{Refusal, StateOverlay, is_system_contract};
use serde::{Deserialize, Serialize};

use super::input::Input;
use super::trigger::Turn;
use crate::Shared;
use crate::scheduling::dispatch::Dispatcher;
use crate::state::batches::BatchNumber;
use crate::state::keys::{decode_vat, encode_vat, get_vat_key};
use crate::state::logs::LEVEL_ERROR;
use crate::state::vat::{VatRecord, VatState};

pub const CRASH_CAUSE: &str = "a node has died repeatedly while it loaded or ran this code";

const SUSPICION_DURATION_US: u64 = 600_000_000;

/// Work on untrusted code. It is equal for every attempt at the same work, but also for the turns of a periodic timer or of a
/// stream of one-way messages, which [`Dispatcher::find_recorder`] tells apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Activity {
    /// Zero for the load of a module.
    pub vat: VatId,
    /// Identifies the turn's input or the module. It is zero for the load of a vat.
    pub fingerprint: u64,
}

impl Activity {
    #[inline]
    pub(crate) fn from_turn(vat: VatId, input: &Input) -> Self {
        let call_id = input.reply.map_or(0, |reply| reply.call_id);
        let words = [input.kind as u64, input.sender.0, input.id, call_id, input.payload.len() as u64];
        Self { vat, fingerprint: words.into_iter().fold(0, |hash: u64, word| hash.rotate_left(13) ^ word) }
    }

    pub(crate) fn from_load(vat: VatId) -> Self {
        Self { vat, fingerprint: 0 }
    }

    pub(crate) fn from_module(hash: CodeHash) -> Self {
        Self { vat: VatId(0), fingerprint: u64::from_be_bytes(hash.0.as_chunks().0[0]) }
    }

    /// Runs `operation`, and reports it to `recorder` unless it is that of a system contract, which cannot be suspended.
    #[inline]
    pub(crate) fn run_recorded<T>(self, recorder: Option<ActivityRecorder>, operation: impl FnOnce() -> T) -> T {
        let recorder = recorder.filter(|_| !is_system_contract(self.vat));
        recorder.inspect(|record_activity| record_activity(self));
        let result = operation();
        recorder.inspect(|record_activity| record_activity(Self::default()));
        result
    }
}

/// Replaces the activity of the calling thread. The default activity means none.
pub type ActivityRecorder = fn(Activity);

/// The work during which this node has died repeatedly.
#[derive(Clone, Debug, Default)]
pub struct CrashSuspects {
    pub activities: Vec<Activity>,
    /// After this time, another leader has dealt with them, and an operator may have resumed their vats.
    pub expiry_unix_time_us: u64,
}

impl CrashSuspects {
    /// `unix_time_us` is when the node found them.
    pub fn new(activities: Vec<Activity>, unix_time_us: u64) -> Self {
        let expiry_unix_time_us = if activities.is_empty() { 0 } else { unix_time_us + SUSPICION_DURATION_US };
        Self { activities, expiry_unix_time_us }
    }

    pub(crate) fn contains_module(&self, hash: CodeHash, clock: Clock) -> bool {
        clock.unix_time_us < self.expiry_unix_time_us && self.activities.contains(&Activity::from_module(hash))
    }

    #[inline]
    pub(crate) fn contains_vat(&self, vat: VatId, record: &VatRecord, clock: Clock) -> bool {
        clock.unix_time_us < self.expiry_unix_time_us
            && (self.activities.iter().any(|activity| activity.vat == vat)
                || self.contains_module(record.code_hash, clock))
    }

    pub(crate) fn remove_vat(&mut self, vat: VatId, record: &VatRecord) {
        self.activities.retain(|&activity| activity.vat != vat && activity != Activity::from_module(record.code_hash));
    }
}

pub struct CrashSuspensions {
    /// The vats that were suspended as suspects, with their accounts.
    accounts: BTreeMap<VatId, AccountId>,
    /// The activities that earlier deaths have interrupted and that this leader has completed, each with the first batch
    /// in which it did.
    completion_batches: BTreeMap<Activity, BatchNumber>,
}

/// Returns the key of the time at which an operator last resumed `vat` from such a suspension.
fn get_resumption_key(vat: VatId) -> StateKey {
    StateKey::new(tables::CRASH_SUSPENSIONS, [encode_vat(vat), 1, 0])
}

impl CrashSuspensions {
    pub fn open(shard: ShardId, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let range = StateKey::get_prefix_range(tables::CRASH_SUSPENSIONS, &[]);
        let records = StateOverlay::default().scan_records(state, range, usize::MAX)?;
        let suspensions = records.into_iter().filter(|(key, _)| key.parts[1] == 0);
        let accounts =
            suspensions.map(|(key, account)| (decode_vat(shard, key.parts[0]), AccountId(account))).collect();
        Ok(Self { accounts, completion_batches: BTreeMap::new() })
    }

    pub fn list_alarms(&self) -> impl Iterator<Item = Alarm> {
        self.accounts.iter().map(|(vat, account)| {
            let remedy = format!(
                "keep the node's log for a bug report, then run `kenvat vat delete {vat}`, or `kenvat vat resume {vat}` \
                 if the deaths had another cause"
            );
            Alarm::new(ProblemKind::CrashingVat, format!("Vat {vat} of account {account} is suspended"), CRASH_CAUSE, remedy)
        })
    }
}

impl Shared {
    /// Ends the alarm for a vat that is resumed. The evidence that other nodes hold by now then no longer counts.
    pub fn end_crash_suspension(&mut self, vat: VatId, clock: Clock) {
        if self.crash_suspensions.accounts.remove(&vat).is_some() {
            self.overlay.delete(get_vat_key(tables::CRASH_SUSPENSIONS, vat));
            self.overlay.put_record(get_resumption_key(vat), &clock.unix_time_us);
        }
    }

    pub fn delete_crash_records(&mut self, vat: VatId, state: &mut dyn StateReader) -> Result<(), StateError> {
        if self.crash_suspensions.accounts.remove(&vat).is_some() {
            self.overlay.delete(get_vat_key(tables::CRASH_SUSPENSIONS, vat));
        }
        if self.overlay.read_bytes(state, get_resumption_key(vat))?.is_some() {
            self.overlay.delete(get_resumption_key(vat));
        }
        Ok(())
    }
}

impl Dispatcher<'_, '_> {
    /// Returns the recorder for `activity`, unless this leader has committed an equal one. A deadly input is never consumed, so
    /// a death in this one would not continue an earlier series.
    #[inline]
    pub fn find_recorder(&self, activity: impl FnOnce() -> Activity) -> Option<ActivityRecorder> {
        let batches = &self.shared.crash_suspensions.completion_batches;
        let is_cleared = !batches.is_empty()
            && batches.get(&activity()).is_some_and(|&batch| self.shared.batches.is_committed(batch));
        self.context.runtime.options.record_activity.filter(|_| !is_cleared)
    }

    /// Must follow each turn that has ended. It also shows that the vat can be loaded.
    #[inline]
    pub fn record_completion(&mut self, turn: &Turn) {
        let (id, interrupted_activities) = (self.vat.id, &self.context.runtime.options.interrupted_activities);
        for &activity in interrupted_activities.iter().filter(|activity| activity.vat == id) {
            let input = turn.to_input(id, self.vat.get_charged_account());
            if activity == Activity::from_load(id) || activity == Activity::from_turn(id, &input) {
                self.shared
                    .crash_suspensions
                    .completion_batches
                    .entry(activity)
                    .or_insert(self.shared.batches.get_current());
            }
        }
    }

    /// Suspends the vat, or refuses its creation, before any of its code is loaded.
    #[cold]
    pub fn stop_suspect(&mut self) -> Result<(), StateError> {
        let (id, account) = (self.vat.id, self.vat.record.account);
        if self.is_stopped() || is_system_contract(id) || self.vat.wait.is_some() {
            return Ok(());
        }
        let resumption_us = self.shared.overlay.read_record::<u64>(self.context.state, get_resumption_key(id))?;
        let expiry_us = self.context.runtime.options.crash_suspects.expiry_unix_time_us;
        if resumption_us.is_some_and(|time_us| time_us.saturating_add(SUSPICION_DURATION_US) > expiry_us) {
            self.context.runtime.options.crash_suspects.remove_vat(id, &self.vat.record);
            return Ok(());
        }
        if self.vat.record.state == VatState::Starting {
            return self.refuse_start(Refusal::new(Status::TurnFailed, CRASH_CAUSE));
        }
        self.vat.record.is_suspended = true;
        self.shared.save_record(self.vat);
        self.shared.append_log(self.vat, LEVEL_ERROR, format!("the vat was suspended, because {CRASH_CAUSE}"));
        self.shared.crash_suspensions.accounts.insert(id, account);
        self.shared.overlay.put_record(get_vat_key(tables::CRASH_SUSPENSIONS, id), &account);
        Ok(())
    }
}
