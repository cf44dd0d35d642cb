//! The vats whose inputs cannot run yet, and when to try them again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::{Role, Timestamp, VatId};

use crate::flow_control::Flow;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The delay of a retry after space has been freed. It bounds the rate of retries.
const EARLY_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct BlockedInputs {
    /// The vats with blocked inputs, and the latest failure of each.
    retry_causes: BTreeMap<VatId, String>,
    next_retry: Option<Timestamp>,
    /// The ledgers at which calls wait because their account has overdrawn a flow to an escrow.
    pub postponed_calls: BTreeSet<(VatId, Flow)>,
}

impl BlockedInputs {
    /// Makes a retry of all blocked vats due within [`RETRY_INTERVAL`].
    pub fn schedule_retry(&mut self, vat: VatId, cause: String, now: Timestamp) {
        self.retry_causes.insert(vat, cause);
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
    pub fn take_blocked_vats(&mut self) -> impl Iterator<Item = VatId> + use<> {
        self.next_retry = None;
        std::mem::take(&mut self.retry_causes).into_keys()
    }

    pub fn get_vat_count(&self) -> usize {
        self.retry_causes.len()
    }

    pub fn list_alarms(&self) -> impl Iterator<Item = Alarm> {
        self.retry_causes.iter().map(|(vat, cause)| {
            let (kind, name) = match vat.role() {
                Some(Role::Ledger) => (ProblemKind::BlockedLedger, "Ledger"),
                _ => (ProblemKind::BlockedVat, "Vat"),
            };
            let cause = format!("it cannot run an input, which is kept and retried every second: {cause}");
            let remedy = "remove that cause; the vat then continues by itself";
            Alarm::new(kind, format!("{name} {vat} is blocked"), cause, remedy)
        })
    }
}
