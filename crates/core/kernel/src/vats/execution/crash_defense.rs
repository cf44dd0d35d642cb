//! Stops a contract or a module that makes the node die, whatever the defect through which it does.
//!
//! Each thread reports the untrusted work that it starts. The server keeps that in memory which outlasts the process, and
//! tells the next process what was in progress at several deaths. See `journal/crash-defense.md`.

use std::collections::BTreeMap;

use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{AccountId, Clock, CodeHash, ShardId, Status, VatId, tables};
use serde::{Deserialize, Serialize};

use super::input::Input;
use crate::overlay::StateOverlay;
use crate::vats::scheduling::dispatch::Dispatcher;
use crate::vats::state::keys::{decode_vat, get_vat_key};
use crate::vats::state::logs::LEVEL_ERROR;
use crate::vats::state::vat::{VatRecord, VatState, is_system_contract};
use crate::vats::{Refusal, Shared};

pub const CRASH_CAUSE: &str = "a node has died repeatedly while it loaded or ran this code";

/// Work on untrusted code. It is equal for every attempt at the same work, so that deaths during a busy vat's different
/// turns do not add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Activity {
    /// Zero for the load of a module.
    pub vat: VatId,
    /// Identifies the turn's input or the module. It is zero for the load of a vat.
    pub fingerprint: u64,
}

impl Activity {
    #[inline]
    pub(in crate::vats) fn from_turn(vat: VatId, input: &Input) -> Self {
        let call_id = input.reply.map_or(0, |reply| reply.call_id);
        let words = [input.kind as u64, input.sender.0, input.id, call_id, input.payload.len() as u64];
        Self { vat, fingerprint: words.into_iter().fold(0, |hash: u64, word| hash.rotate_left(13) ^ word) }
    }

    pub(in crate::vats) fn from_load(vat: VatId) -> Self {
        Self { vat, fingerprint: 0 }
    }

    pub(in crate::vats) fn from_module(hash: CodeHash) -> Self {
        Self { vat: VatId(0), fingerprint: u64::from_be_bytes(hash.0.as_chunks().0[0]) }
    }

    /// Runs `operation`, and reports it to `recorder` unless it is that of a system contract, which cannot be suspended.
    #[inline]
    pub(in crate::vats) fn run_recorded<T>(
        self,
        recorder: Option<ActivityRecorder>,
        operation: impl FnOnce() -> T,
    ) -> T {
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
    pub(in crate::vats) fn contains_module(&self, hash: CodeHash, clock: Clock) -> bool {
        clock.unix_time_us < self.expiry_unix_time_us && self.activities.contains(&Activity::from_module(hash))
    }

    #[inline]
    pub(in crate::vats) fn contains_vat(&self, vat: VatId, record: &VatRecord, clock: Clock) -> bool {
        clock.unix_time_us < self.expiry_unix_time_us
            && (self.activities.iter().any(|activity| activity.vat == vat)
                || self.contains_module(record.code_hash, clock))
    }

    pub(in crate::vats) fn remove_vat(&mut self, vat: VatId, record: &VatRecord) {
        self.activities.retain(|&activity| activity.vat != vat && activity != Activity::from_module(record.code_hash));
    }
}

/// The vats that were suspended as suspects, with their accounts.
pub struct CrashSuspensions(BTreeMap<VatId, AccountId>);

impl CrashSuspensions {
    pub fn open(shard: ShardId, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let range = StateKey::get_prefix_range(tables::CRASH_SUSPENSIONS, &[]);
        let records = StateOverlay::default().scan_records(state, range, usize::MAX)?;
        Ok(Self(records.into_iter().map(|(key, account)| (decode_vat(shard, key.parts[0]), account)).collect()))
    }

    pub fn list_alarms(&self) -> impl Iterator<Item = Alarm> {
        self.0.iter().map(|(vat, account)| {
            let remedy = format!(
                "keep the node's log for a bug report, then run `kenvat vat delete {vat}`, or `kenvat vat resume {vat}` \
                 if the deaths had another cause"
            );
            Alarm::new(ProblemKind::CrashingVat, format!("Vat {vat} of account {account} is suspended"), CRASH_CAUSE, remedy)
        })
    }
}

impl Shared {
    /// Ends the alarm for a vat that is resumed or deleted.
    pub fn remove_crash_suspension(&mut self, vat: VatId) {
        if self.crash_suspensions.0.remove(&vat).is_some() {
            self.overlay.delete(get_vat_key(tables::CRASH_SUSPENSIONS, vat));
        }
    }
}

impl Dispatcher<'_, '_> {
    /// Suspends the vat, or refuses its creation, before any of its code is loaded.
    #[cold]
    pub fn stop_suspect(&mut self) -> Result<(), StateError> {
        let (id, account) = (self.vat.id, self.vat.record.account);
        if self.is_stopped() || is_system_contract(id) || self.vat.wait.is_some() {
            return Ok(());
        }
        if self.vat.record.state == VatState::Starting {
            return self.refuse_start(Refusal::new(Status::TurnFailed, CRASH_CAUSE));
        }
        self.vat.record.is_suspended = true;
        self.shared.save_record(self.vat);
        self.shared.append_log(self.vat, LEVEL_ERROR, format!("the vat was suspended, because {CRASH_CAUSE}"));
        self.shared.crash_suspensions.0.insert(id, account);
        self.shared.overlay.put_record(get_vat_key(tables::CRASH_SUSPENSIONS, id), &account);
        Ok(())
    }
}
