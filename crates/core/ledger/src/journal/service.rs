//! A ledger's history. The native service cannot enable one yet, so it has no entry to record.

use kenvat_interface::{Amount, EntryKind};
use kenvat_protocol::Status;
use kenvat_protocol::state::StateError;
use kenvat_shard_state::Failure;
use serde::{Deserialize, Serialize};

use super::Details;
use crate::ids::PurseKey;
use crate::operation::Operation;
use crate::settings::Settings;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum JournalSettings {}

impl Operation<'_> {
    /// Appends the entry for a change that was just applied.
    #[inline]
    pub fn record_entry(
        &mut self,
        settings: &Settings,
        _: EntryKind,
        _: PurseKey,
        _: &Amount,
        _: Details<'_>,
    ) -> Result<(), StateError> {
        settings.journal.map_or(Ok(()), |journal| match journal {})
    }

    /// On the home, checks the arguments of `enable_journal`, and puts them into the next version of the settings.
    pub fn configure_journal(&mut self, _: &mut Settings, _: u64, _: Option<u64>) -> Result<(), Failure> {
        Err(Failure::new_refusal(Status::UnknownMethod, "the native ledger has no journal yet"))
    }
}
