//! Enables journals, and sends each entry from the shard of its purse to that of its partition.

use std::collections::BTreeSet;

use kenvat_interface::{Amount, EntryKind};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::{Failure, Flow};
use serde::{Deserialize, Serialize};

use super::entries::{Details, NewEntry};
use super::rings::JournalSize;
use crate::encoding::EncodedRefusal;
use crate::ids::{PurseKey, get_service_vat};
use crate::messages::PeerMessage;
use crate::operation::Operation;
use crate::settings::Settings;
use crate::steps::Wait;
use crate::store::require;

/// How often the windows of [`CongestedFlows`] are checked.
const POLL_INTERVAL_US: u64 = 1_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JournalSettings {
    pub size: JournalSize,
    /// The version of the settings that the last `enable_journal` has created.
    pub version: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum JournalMessage {
    /// To the shard of a partition, with its vat.
    Append(VatId, NewEntry),
    /// To a ledger's home: a partition has no room for the journal that this version of the settings enables.
    Refused(VatId, u64, EncodedRefusal),
}

/// The flows to the shards of journals for whose windows debits wait.
#[derive(Default)]
pub struct CongestedFlows {
    flows: BTreeSet<Flow>,
    /// A steady time.
    poll_time_us: u64,
}

impl CongestedFlows {
    pub fn next_deadline_us(&self) -> Option<u64> {
        (!self.flows.is_empty()).then_some(self.poll_time_us)
    }
}

impl Settings {
    /// Returns the vat of the partition that has the entries of `purse`, and its row if it is a fixed one.
    pub fn get_partition_vat(&self, purse: PurseKey) -> VatId {
        self.partitions[purse.get_partition(self.partition_count()) as usize]
    }
}

impl Operation<'_> {
    /// Appends the entry for a change that was just applied to the open `purse`. No quota or limit can refuse it.
    #[inline]
    pub fn record_entry(
        &mut self,
        settings: &Settings,
        kind: EntryKind,
        purse: PurseKey,
        amount: &Amount,
        details: Details<'_>,
    ) -> Result<(), StateError> {
        if settings.has_journal() { self.send_entry(settings, kind, purse, amount, details) } else { Ok(()) }
    }

    #[inline(never)]
    fn send_entry(
        &mut self,
        settings: &Settings,
        kind: EntryKind,
        purse: PurseKey,
        amount: &Amount,
        details: Details<'_>,
    ) -> Result<(), StateError> {
        let (vat, row) = (settings.get_partition_vat(purse), self.service.store.mark_journal_entry(purse, self.host)?);
        let entry = NewEntry::new(self.host.get_time_us(), kind, (purse.id, row), amount, details);
        if vat.shard() == self.shard() {
            self.charge_transition();
            return self.service.journals.append_entry(vat.shard(), vat, &entry, self.host);
        }
        let account = details.account.unwrap_or(row.account);
        self.send_peer(vat.shard(), account, PeerMessage::Journal(JournalMessage::Append(vat, entry)));
        Ok(())
    }

    /// Returns the wait of a debit of `account` from `purse`, while the journal's shard is too far behind that account's entries.
    ///
    /// An entry is never refused, so only this keeps the purses of many shards from outrunning one journal.
    #[inline]
    pub fn check_journal_window(&mut self, settings: &Settings, purse: PurseKey, account: AccountId) -> Option<Wait> {
        let shard = settings
            .journal
            .map(|_| settings.get_partition_vat(purse).shard())
            .filter(|&shard| shard != self.shard())?;
        let flow = Flow { target: get_service_vat(shard), account };
        self.host.get_admission().exceeds_window(flow).then(|| {
            self.service.congested_flows.flows.insert(flow);
            Wait::Window(flow)
        })
    }

    /// Fails if the journal of `purse` cannot grow. An entry is never refused, so the debit that would cause it is.
    #[inline]
    pub fn check_journal_space(&mut self, settings: &Settings, purse: PurseKey) -> Result<(), Failure> {
        let get_journal = || Flow { target: settings.get_partition_vat(purse), account: settings.issuer };
        require!(
            !(settings.has_journal() && self.host.get_admission().is_journal_stopped(get_journal())),
            QuotaExceeded,
            "the journal of ledger {} cannot grow, because a disk is nearly full for its issuer, account {}",
            settings.ledger,
            settings.issuer
        );
        Ok(())
    }

    pub fn run_journal_timers(&mut self) -> Result<(), StateError> {
        let (service, time_us) = (&mut *self.service, self.host.get_steady_time_us());
        if service.congested_flows.next_deadline_us().is_some_and(|poll_time_us| poll_time_us <= time_us) {
            service.congested_flows.poll_time_us = time_us + POLL_INTERVAL_US;
            let is_open = |flow: &Flow| !self.host.get_admission().exceeds_window(*flow);
            let open_flows = service.congested_flows.flows.extract_if(.., is_open);
            open_flows.for_each(|flow| service.steps.end_wait(Wait::Window(flow)));
        }
        loop {
            self.service.journals.erase_expired_entries(self.host)?;
            if !self.must_catch_up(self.service.journals.next_expiry_steady_us()) {
                return Ok(());
            }
        }
    }

    /// On the home, enables the journal of the first partition, and puts `size` into the next version of the settings.
    pub fn configure_journal(&mut self, settings: &mut Settings, size: JournalSize) -> Result<(), Failure> {
        self.service.journals.configure_journal((0, settings.ledger), settings.issuer, size, self.host)?;
        settings.partitions.iter().for_each(|vat| self.list_shard(settings.ledger, vat.shard()));
        settings.journal = Some(JournalSettings { size, version: settings.version });
        Ok(())
    }

    /// Enables the journals of the other partitions on this shard, if `enable_journal` has created `settings`.
    pub fn adopt_journal_settings(&mut self, settings: &Settings, account: AccountId) -> Result<(), StateError> {
        let Some(JournalSettings { size, version }) =
            settings.journal.filter(|journal| journal.version == settings.version)
        else {
            return Ok(());
        };
        for (partition, vat) in (0..).zip(settings.partitions.iter().copied()).skip(1) {
            if vat.shard() == self.shard()
                && let Err(failure) =
                    self.service.journals.configure_journal((partition, vat), settings.issuer, size, self.host)
            {
                let message = JournalMessage::Refused(settings.ledger, version, failure.into_refusal()?.into());
                self.send_peer(settings.ledger.shard(), account, PeerMessage::Journal(message));
            }
        }
        Ok(())
    }

    pub fn handle_journal_message(&mut self, origin: ShardId, message: JournalMessage) -> Result<(), StateError> {
        match message {
            JournalMessage::Append(vat, entry) => self.service.journals.append_entry(origin, vat, &entry, self.host),
            JournalMessage::Refused(ledger, version, refusal) => {
                self.fail_setting(ledger, version, refusal.to_refusal())
            }
        }
    }
}
