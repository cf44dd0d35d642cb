//! Enables journals, and sends each entry from the shard of its purse to that of its partition.

use std::collections::BTreeSet;

use kenvat_interface::{Amount, EntryKind};
use kenvat_protocol::state::StateError;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::{Failure, Flow};
use serde::{Deserialize, Serialize};

use super::entries::{Details, NewEntry};
use super::rings::JournalSize;
use crate::call::Call;
use crate::encoding::EncodedRefusal;
use crate::ids::{PurseKey, get_service_vat};
use crate::messages::PeerMessage;
use crate::methods::Clearance;
use crate::operation::Operation;
use crate::policy::Verdict;
use crate::settings::Settings;
use crate::steps::{StepId, Wait};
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
    /// To a ledger's home: a partition cannot have the journal that this version of the settings enables.
    Refused(VatId, u64, EncodedRefusal),
    /// To the shard of the first of its vats, which passes the others on.
    CheckSpace(SpaceCheck),
    /// To the ledger's home, from the last shard or the first without room.
    SpaceChecked(StepId, Option<EncodedRefusal>),
}

/// Asks the shards of the partitions whether they have room for their journals, before `enable_journal` has any effect.
#[derive(Debug, Serialize, Deserialize)]
pub struct SpaceCheck {
    step: StepId,
    ledger: VatId,
    issuer: AccountId,
    size: JournalSize,
    /// The unchecked partitions.
    vats: Vec<VatId>,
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

    /// On the home, returns the wait of `enable_journal` until all shards of its partitions have reported room. They then create their
    /// journals without a further check, so only what the issuer stores meanwhile can exceed its quota.
    pub fn check_journal_quotas(
        &mut self,
        call: &Call,
        settings: &Settings,
        size: JournalSize,
        clearance: &Clearance<'_>,
    ) -> Result<Option<Wait>, Failure> {
        size.check_values()?;
        let (&Settings { ledger, issuer, .. }, shard) = (settings, self.shard());
        let (own_vats, vats): (Vec<_>, Vec<_>) = settings.partitions.iter().partition(|vat| vat.shard() == shard);
        self.service.journals.check_space(&own_vats, issuer, size, self.host)?;
        let is_checked = vats.is_empty()
            || matches!(clearance.verdict, Verdict::Approved { .. })
            || self.host.get_format_version() < FORMAT_VERSION_5;
        let Some(step) = clearance.step.filter(|_| !is_checked) else { return Ok(None) };
        self.pass_space_check(SpaceCheck { step, ledger, issuer, size, vats }, call.owner.account, None);
        Ok(Some(Wait::Clearance))
    }

    fn pass_space_check(&mut self, check: SpaceCheck, account: AccountId, refusal: Option<EncodedRefusal>) {
        let (shard, message) = match check.vats.first() {
            Some(vat) if refusal.is_none() => (vat.shard(), JournalMessage::CheckSpace(check)),
            _ => (check.ledger.shard(), JournalMessage::SpaceChecked(check.step, refusal)),
        };
        self.send_peer(shard, account, PeerMessage::Journal(message));
    }

    /// On the home, enables the journal of the first partition, and puts `size` into the next version of the settings.
    pub fn configure_journal(&mut self, settings: &mut Settings, size: JournalSize) -> Result<(), Failure> {
        self.service.journals.configure_journal(settings.ledger, settings.issuer, size, self.host)?;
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
        for &vat in &settings.partitions[1..] {
            if vat.shard() == self.shard()
                && let Err(failure) = self.service.journals.configure_journal(vat, settings.issuer, size, self.host)
            {
                let message = JournalMessage::Refused(settings.ledger, version, failure.into_refusal()?.into());
                self.send_peer(settings.ledger.shard(), account, PeerMessage::Journal(message));
            }
        }
        Ok(())
    }

    pub fn handle_journal_message(
        &mut self,
        origin: ShardId,
        account: AccountId,
        message: JournalMessage,
    ) -> Result<(), StateError> {
        match message {
            JournalMessage::Append(vat, entry) => self.service.journals.append_entry(origin, vat, &entry, self.host),
            JournalMessage::Refused(ledger, version, refusal) => {
                self.fail_setting(ledger, version, refusal.to_refusal())
            }
            JournalMessage::CheckSpace(mut check) => {
                let own_vats = Vec::from_iter(check.vats.extract_if(.., |vat| vat.shard() == self.shard()));
                let result = self.service.journals.check_space(&own_vats, check.issuer, check.size, self.host);
                let refusal = result.err().map(Failure::into_refusal).transpose()?;
                self.pass_space_check(check, account, refusal.map(Into::into));
                Ok(())
            }
            // A new leader repeats the check, so the step may already have taken effect.
            JournalMessage::SpaceChecked(step, _) if !self.service.steps.is_waiting(step) => Ok(()),
            JournalMessage::SpaceChecked(step, Some(refusal)) => self.finish_step(step, Err(refusal.to_refusal())),
            JournalMessage::SpaceChecked(step, None) => {
                self.service.steps.approve_step(step);
                self.service.steps.wake_step(step);
                Ok(())
            }
        }
    }
}
