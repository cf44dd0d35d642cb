//! The changes of this shard's records that make up an import.

use std::sync::Arc;

use kenvat_interface::{ItemRange, PurseId};
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{
    CONVERTED_DEPOSITS, CONVERTED_REVOCATIONS, LEDGER_ORPHANED_PAYOUTS, STAGED_MESSAGES, WASM_LEDGER_TOTALS, create_key,
};
use kenvat_protocol::{AccountId, ShardId, VatId};

use super::ExportedTotals;
use super::cursors::{insert_offer_position, mark_converted_ledger};
use super::messages::{ConversionMessage, EncodedMessage, UNKNOWN_KEY_EPOCH};
use crate::ids::{Epoch, HoldKey, PurseKey};
use crate::journal::{JournalPosition, JournalSize};
use crate::messages::PeerMessage;
use crate::operation::Operation;
use crate::settings::Settings;
use crate::store::records::{put_record, read_record};
use crate::store::{FixedPurse, Hold, KeyId, KeyRecord, KeyWaiter, SpendingFacet};
use kenvat_shard_state::Host;

/// Each purse is in the exporting vat. The export has a spending facet as a purse first.
pub enum Action {
    Purse(FixedPurse),
    Hold(Hold),
    OverflowPurse(PurseId, AccountId),
    Items(PurseId, Vec<ItemRange>),
    IssuedCount(u32),
    Metadata(u64, String),
    SpendingFacet(PurseId, SpendingFacet),
    Listener(PurseId, ObjectReference),
    Epoch(PurseId, Epoch),
    /// When each earlier epoch of the purse ended.
    RevocationTimes(PurseId, Vec<u64>),
    /// With the issuer.
    Journal(AccountId, JournalSize, JournalPosition),
    JournalHead(PurseId, u64),
    KeySecret((u64, u64)),
    /// With the steady time at which a finished key expires, if that is known.
    Key(KeyId, KeyRecord, Option<u64>),
    KeyWaiter(KeyId, KeyWaiter),
    /// The call id of a deposit that another partition has yet to answer.
    Deposit(u64),
    /// A record with units that wait for a lost message.
    Orphan(u64, Vec<u8>),
    Settings(Box<Settings>),
    StagedMessage(ShardId, AccountId, Box<PeerMessage>),
    Totals(ExportedTotals),
    /// An offer without a hold.
    WaitingOffer(HoldKey),
}

pub fn get_deposit_key(vat: VatId, call_id: u64) -> StateKey {
    StateKey::new(CONVERTED_DEPOSITS, [vat.0, call_id, 0])
}

fn get_revocation_key(purse: PurseKey) -> StateKey {
    StateKey::new(CONVERTED_REVOCATIONS, [purse.vat.0, purse.id, 0])
}

/// Returns when a Wasm ledger ended `epoch` of `purse`. Up to 0.2.0, it did not record that.
pub fn read_revocation_time(purse: PurseKey, epoch: Epoch, host: &mut dyn Host) -> Result<Option<u64>, StateError> {
    let times_us: Option<Vec<u64>> = read_record(get_revocation_key(purse), host)?;
    Ok(times_us.and_then(|times_us| times_us.get(epoch as usize).copied()))
}

fn get_epoch_key(purse: PurseKey) -> StateKey {
    StateKey::new(CONVERTED_REVOCATIONS, [purse.vat.0, purse.id, 1])
}

/// Returns the epoch of a key of `purse` that has `stored_epoch`. That of a converted key is the purse's at the conversion.
pub fn resolve_key_epoch(stored_epoch: u64, purse: PurseKey, host: &mut dyn Host) -> Result<u64, StateError> {
    if stored_epoch != UNKNOWN_KEY_EPOCH {
        return Ok(stored_epoch);
    }
    Ok(match read_record::<Epoch>(get_epoch_key(purse), host)? {
        Some(epoch) => epoch.into(),
        // The conversion of 0.4.0 has stored only the times.
        None => read_record::<Vec<u64>>(get_revocation_key(purse), host)?.map_or(0, |times_us| times_us.len() as u64),
    })
}

impl Operation<'_> {
    /// Applies the action with `number` in the import of `vat`.
    pub(super) fn apply_action(&mut self, (vat, number): (VatId, u64), action: Action) -> Result<(), StateError> {
        let (store, host, get_key) = (&mut self.service.store, &mut *self.host, |id| PurseKey::new(vat, id));
        match action {
            Action::Purse(purse) => store.import_purse(purse, host)?,
            Action::Hold(_) if is_injected(Defect::DroppedImportedHold) => {}
            Action::Hold(hold) => {
                insert_offer_position(hold.key, host);
                store.insert_hold(hold, host)?
            }
            Action::WaitingOffer(key) => insert_offer_position(key, host),
            Action::OverflowPurse(id, account) => store.import_overflow_purse(get_key(id), account, host),
            Action::Items(id, ranges) => store.import_items(get_key(id), &ranges, host)?,
            Action::IssuedCount(count) => store.import_issued_count(vat, count, host)?,
            Action::Metadata(item, text) => store.insert_metadata(vat, &[item], &text, host)?,
            Action::SpendingFacet(id, facet) => store.import_spending_facet(get_key(id), facet, host)?,
            Action::Listener(id, listener) => {
                if let Some(purse) = store.find_purse(get_key(id), host)? {
                    store.replace_listener(get_key(id), Some(&listener), purse.account.into(), host)?;
                }
            }
            Action::Epoch(id, epoch) => {
                put_record(get_epoch_key(get_key(id)), &epoch, host);
                store.import_epoch(get_key(id), epoch, host)?
            }
            Action::RevocationTimes(id, times_us) => put_record(get_revocation_key(get_key(id)), &times_us, host),
            Action::Journal(issuer, size, position) => {
                self.service.journals.import_journal(vat, issuer, size, position, host)?
            }
            Action::JournalHead(id, entry_number) => {
                if store.find_purse(get_key(id), host)?.is_some() {
                    store.mark_journal_entry(get_key(id), host)?;
                    self.service.journals.import_head(vat, id, entry_number, host);
                }
            }
            Action::KeySecret(secret) => store.import_key_secret(vat, secret, host),
            Action::Key(id, record, expiry_us) => {
                let expiry_us = expiry_us.unwrap_or(host.get_steady_time_us().saturating_add(record.retention_us));
                store.import_key(id, &record, expiry_us, host)?;
            }
            Action::KeyWaiter(id, waiter) => store.insert_key_waiter(id, waiter, host)?,
            Action::Deposit(call_id) => put_record(get_deposit_key(vat, call_id), &None::<EncodedMessage>, host),
            Action::Orphan(id, record) => {
                host.put_value(StateKey::new(LEDGER_ORPHANED_PAYOUTS, [0, vat.0, id]), record.into());
                self.service.counters.orphaned_payout_count += 1;
            }
            Action::Settings(settings) => self.import_settings(vat, *settings)?,
            Action::StagedMessage(shard, account, message) => {
                let round = !matches!(*message, PeerMessage::Conversion(ConversionMessage::ReturnedDeposit(..)));
                put_record(
                    StateKey::new(STAGED_MESSAGES, [round.into(), vat.0, number]),
                    &(shard, account, message),
                    host,
                );
            }
            Action::Totals(totals) => put_record(create_key(WASM_LEDGER_TOTALS, vat.0), &totals, host),
        }
        Ok(())
    }

    /// Each shard keeps the settings of its own partition until the next change. On the home, those of the first one count.
    fn import_settings(&mut self, vat: VatId, settings: Settings) -> Result<(), StateError> {
        mark_converted_ledger(settings.ledger, self.host);
        if vat == settings.ledger {
            settings.partitions.iter().for_each(|partition| self.list_shard(vat, partition.shard()));
        }
        if vat == settings.ledger || self.find_settings(settings.ledger)?.is_none() {
            self.store_settings(Arc::new(settings));
        }
        Ok(())
    }
}
