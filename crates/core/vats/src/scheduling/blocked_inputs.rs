//! The vats whose inputs cannot run yet, and when to try them again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::{Role, Timestamp, VatId};
use kenvat_shard_state::Flow;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The delay of a retry after space has been freed. It bounds the rate of retries.
const EARLY_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Which of a vat's inputs a failure blocks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum InputSource {
    Sender(VatId),
    Timers,
    All,
}

#[derive(Default)]
struct BlockedVat {
    /// The latest failure.
    cause: String,
    /// These wait for the next retry.
    waiting_sources: BTreeSet<InputSource>,
    /// The retry of these has begun. Pacing, a load or a long turn can delay its result.
    retried_sources: BTreeSet<InputSource>,
}

#[derive(Default)]
pub struct BlockedInputs {
    vats: BTreeMap<VatId, BlockedVat>,
    next_retry: Option<Timestamp>,
    /// The ledgers at which calls wait because their account has overdrawn a flow to an escrow.
    pub postponed_calls: BTreeSet<(VatId, Flow)>,
}

impl BlockedInputs {
    /// Makes a retry of all blocked vats due within [`RETRY_INTERVAL`].
    pub fn schedule_retry(&mut self, vat: VatId, source: InputSource, cause: String, now: Timestamp) {
        let blocked_vat = self.vats.entry(vat).or_default();
        blocked_vat.cause = cause;
        blocked_vat.waiting_sources.insert(source);
        self.next_retry.get_or_insert(now + RETRY_INTERVAL);
    }

    /// Makes a scheduled retry due within [`EARLY_RETRY_DELAY`].
    pub fn advance_retry(&mut self, now: Timestamp) {
        self.next_retry = self.next_retry.map(|time| time.min(now + EARLY_RETRY_DELAY));
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.next_retry.unwrap_or(Timestamp::MAX)
    }

    /// Returns the vats to retry. Each one that fails again schedules its next retry.
    pub fn begin_retries(&mut self) -> Vec<VatId> {
        self.next_retry = None;
        let waiting_vats = self.vats.iter_mut().filter(|(_, blocked_vat)| !blocked_vat.waiting_sources.is_empty());
        Vec::from_iter(waiting_vats.map(|(&vat, blocked_vat)| {
            blocked_vat.retried_sources.append(&mut blocked_vat.waiting_sources);
            vat
        }))
    }

    /// Records that `vat` has handled an input of `source`, or all that it can run if that is [`InputSource::All`].
    #[inline]
    pub fn finish_retry(&mut self, vat: VatId, source: InputSource) {
        let Some(BlockedVat { waiting_sources, retried_sources, .. }) = self.vats.get_mut(&vat) else { return };
        if source == InputSource::All {
            retried_sources.clear();
        }
        retried_sources.remove(&source);
        retried_sources.remove(&InputSource::All);
        if waiting_sources.is_empty() && retried_sources.is_empty() {
            self.vats.remove(&vat);
        }
    }

    pub fn get_vat_count(&self) -> usize {
        self.vats.len()
    }

    pub fn list_alarms(&self, max_count_per_kind: usize) -> impl Iterator<Item = Alarm> {
        [(ProblemKind::BlockedVat, "Vat"), (ProblemKind::BlockedLedger, "Ledger")].into_iter().flat_map(
            move |(kind, name)| {
                let is_ledger = kind == ProblemKind::BlockedLedger;
                let vats = self.vats.iter().filter(move |(vat, _)| (vat.role() == Some(Role::Ledger)) == is_ledger);
                vats.take(max_count_per_kind).map(move |(vat, BlockedVat { cause, .. })| {
                    let cause = format!("it cannot run an input, which is kept and retried every second: {cause}");
                    let remedy = "remove that cause; the vat then continues by itself";
                    Alarm::new(kind, format!("{name} {vat} is blocked"), cause, remedy)
                })
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::ShardId;

    use super::*;

    #[test]
    fn older_blocked_contracts_do_not_hide_a_blocked_ledger() {
        let mut inputs = BlockedInputs::default();
        for (index, role) in [Role::Contract, Role::Contract, Role::Contract, Role::Ledger].into_iter().enumerate() {
            let vat = VatId::new(ShardId::ROOT, role, index as u64);
            inputs.schedule_retry(vat, InputSource::All, String::new(), Timestamp::ZERO);
        }
        let kinds = Vec::from_iter(inputs.list_alarms(2).map(|alarm| alarm.kind));
        assert_eq!(kinds, [ProblemKind::BlockedVat, ProblemKind::BlockedVat, ProblemKind::BlockedLedger]);
    }
}
