//! Orders the processes that use one session. See [`kenvat_protocol::session`] and `journal/session-epochs.md`.

use std::ops::RangeInclusive;

use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::session::{ClaimAnswer, ClaimMode, Grant, MAX_FENCED_SEQUENCE_COUNT, SessionResponse};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::SESSION_SKIPS;
use serde::{Deserialize, Serialize};

use super::commands::ActiveSession;
use crate::work_budget::{LOOKUP_COST, MESSAGE_COST};

/// The most remembered skips that one claim deletes or reports.
const MAX_SCANNED_SKIP_COUNT: usize = 256;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Ownership {
    epoch: u64,
    /// The epochs after `epoch` that its owner has used up with renewals.
    renewal_count: u64,
    /// Whether a request without an epoch has started `epoch`, so that nobody holds it.
    is_vacant: bool,
    /// The last command that was admitted before the newest claim.
    claimed_sequence: u64,
    /// The [`Grant::first_sequence`] of that claim.
    first_sequence: u64,
    /// The last event before `epoch`. No reply to a command of the owner is among those.
    pub last_inherited_event: u64,
}

impl Ownership {
    /// Returns the epoch that a claim must expect.
    fn get_last_epoch(&self) -> u64 {
        self.epoch + self.renewal_count
    }

    #[inline]
    pub fn is_owner(&self, epoch: u64) -> bool {
        epoch == self.epoch && !self.is_vacant
    }

    /// Returns whether a served request with `epoch` comes from another client than an existing owner.
    #[inline]
    pub fn is_contested_by(&self, epoch: Option<u64>) -> bool {
        epoch.is_none() && !self.is_vacant
    }

    /// Returns whether the owner's command `sequence` may skip the numbers before it. Only its first may, because any other could
    /// overtake a command of its own.
    pub fn is_reserved(&self, admitted_sequence: u64, sequence: u64) -> bool {
        (admitted_sequence, sequence) == (self.claimed_sequence, self.first_sequence)
    }
}

impl ActiveSession<'_, '_> {
    /// Starts an epoch without an owner.
    #[cold]
    pub fn end_epoch(&mut self) {
        let (last_inherited_event, ownership) = (self.session.last_event(), &mut self.session.ownership);
        let epoch = ownership.get_last_epoch() + 1;
        *ownership = Ownership { epoch, renewal_count: 0, is_vacant: true, last_inherited_event, ..*ownership };
        self.session.is_numbering_dirty = true;
        self.mark_dirty();
    }

    /// Invalidates the claims that are on their way, as a new epoch would, but keeps the owner's epoch and commands.
    #[cold]
    pub fn renew_epoch(&mut self) {
        self.session.ownership.renewal_count += 1;
        self.session.is_numbering_dirty = true;
        self.mark_dirty();
    }

    pub fn claim_session(
        &mut self,
        from: ClientAddress,
        expected_epoch: u64,
        mode: ClaimMode,
    ) -> Result<ClaimAnswer, StateError> {
        let Ownership { epoch, first_sequence, .. } = self.session.ownership;
        let last_epoch = self.session.ownership.get_last_epoch();
        if last_epoch != expected_epoch {
            return Ok(ClaimAnswer::Refused { epoch: last_epoch });
        }
        self.charge_work(MESSAGE_COST);
        if let Some(previous_address) = self.session.address.replace(from) {
            let response = SessionResponse::Superseded { session: self.session.id, epoch };
            self.services.gate.push_response(previous_address, response);
        }
        self.end_epoch();
        let claimed_sequence = self.session.progress.admitted_sequence;
        let first_sequence = first_sequence.max(claimed_sequence + 1) + MAX_FENCED_SEQUENCE_COUNT + 1;
        self.session.ownership =
            Ownership { is_vacant: false, claimed_sequence, first_sequence, ..self.session.ownership };
        let replyless_runs = match mode {
            ClaimMode::Reserve => Vec::new(),
            ClaimMode::Skip { oldest_sequence } => self.skip_and_remember(first_sequence - 1, oldest_sequence)?,
        };
        let admitted_sequence = self.session.progress.admitted_sequence;
        Ok(ClaimAnswer::Granted(Grant { epoch: last_epoch + 1, admitted_sequence, first_sequence, replyless_runs }))
    }

    /// Forgets the skips before `oldest_sequence`, and returns [`Grant::replyless_runs`]. Each remembered skip counts as a slot.
    fn skip_and_remember(
        &mut self,
        last_sequence: u64,
        oldest_sequence: u64,
    ) -> Result<Vec<RangeInclusive<u64>>, StateError> {
        let mut runs = self.list_skips(0, MAX_SCANNED_SKIP_COUNT)?;
        self.charge_work(LOOKUP_COST * runs.len() as u32);
        for run in runs.iter().take_while(|run| *run.end() < oldest_sequence) {
            self.services.overlay.delete(self.create_skip_key(*run.end()));
            self.session.progress.slot_count -= 1;
        }
        if self.has_free_slot()? {
            let first_sequence = self.session.progress.admitted_sequence + 1;
            self.services.overlay.put_record(self.create_skip_key(last_sequence), &first_sequence);
            self.session.progress.slot_count += 1;
        }
        self.session.skip_through(last_sequence);
        runs.extend_from_slice(self.session.replyless.runs());
        runs.retain(|run| *run.end() >= oldest_sequence);
        self.services.retained_bytes += runs.capacity() * size_of::<RangeInclusive<u64>>();
        self.charge_usage().map(|()| runs)
    }

    pub fn is_remembered_skip(&mut self, sequence: u64) -> Result<bool, StateError> {
        Ok(sequence < self.session.ownership.first_sequence
            && self.list_skips(sequence, 1)?.iter().any(|run| run.contains(&sequence)))
    }

    /// Lists the first `max_count` remembered skips that end at `min_sequence` or later.
    fn list_skips(&mut self, min_sequence: u64, max_count: usize) -> Result<Vec<RangeInclusive<u64>>, StateError> {
        let range = self.create_skip_key(min_sequence)..=self.create_skip_key(u64::MAX);
        let records = self.services.overlay.scan_records(self.context.state, range, max_count)?;
        Ok(records.into_iter().map(|(key, first_sequence)| first_sequence..=key.parts[1]).collect())
    }

    fn create_skip_key(&self, last_sequence: u64) -> StateKey {
        StateKey::new(SESSION_SKIPS, [self.session.id.index(), last_sequence, 0])
    }
}
