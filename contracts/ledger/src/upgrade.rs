//! The ledger's state as a stream of records.

use alloc::string::String;

use kenvat::rights::ItemRange;
use kenvat::{Result, StateReader, StateWriter, Upgrade, ensure, get_time_us};

use crate::LedgerState;
use crate::budget::Pool;
use crate::idempotency::KeyTable;
use crate::journal::Journal;
use crate::offers::OfferEntry;
use crate::partitions::{PartitionState, Partitions, Peers};
use crate::policy::set_required_timer;
use crate::queue::{DRAIN_TIMER, PendingOperation};
use crate::revocation::{RecordedTime, Revocations};

/// Version 1 lacks the partitions and the records at the end. Version 2 lacks the journal, version 3 the idempotency
/// keys, and version 4 the scopes of pending operations, the objects that keys' waiters have called, and the records after the keys.
const STATE_VERSION: u64 = 5;
/// Starts what an import cannot do, because it sends messages. No operation has this id.
pub const UPGRADE_TIMER: u64 = DRAIN_TIMER + 1;

impl Upgrade for LedgerState {
    async fn export_state(&self, writer: &mut StateWriter) {
        writer.write_record(&STATE_VERSION).await;
        writer.write_record(&(&self.options, self.last_offer_id, &self.partitions)).await;
        writer.write_record(&(self.pending.last_id, self.items.issued_count, self.audit.completed_run_count)).await;
        self.purses.export_state(writer).await;
        writer
            .write_sequence(self.items.iterate_from(0, 0).map(|(purse, range)| (purse, range.first, range.last)))
            .await;
        writer.write_sequence(self.metadata.text_by_item.iter().map(|(item, text)| (item, &**text))).await;
        writer.write_sequence(self.pending.operations.iter()).await;
        writer.write_sequence(self.spending_limits.iter()).await;
        writer.write_sequence(self.listeners.iter()).await;
        // The other partitions keep running, so an audit in progress must continue.
        writer.write_record(&(&self.audit, &self.partition.cut, &self.partition.audit_run)).await;
        writer.write_sequence(self.partition.in_flight.iter()).await;
        writer.write_sequence(self.partition.settlements.iter()).await;
        writer.write_record(&(self.revocations.mint_epoch, self.revocations.freeze_bits)).await;
        writer.write_sequence(self.revocations.by_purse.iter()).await;
        let Journal { capacity, last_number, max_age_us, last_erased_number, expiry_deadline_us, .. } = self.journal;
        writer.write_record(&(capacity, last_number, max_age_us, last_erased_number, expiry_deadline_us)).await;
        writer.write_sequence(self.journal.last_number_by_purse.iter()).await;
        self.keys.export_state(writer).await;
        let PartitionState { peers, reset_call_id, remote_calls, .. } = &self.partition;
        let Revocations { end_times, first_recorded_time, has_shared_auditor, .. } = &self.revocations;
        writer.write_record(&(&self.settings, peers, reset_call_id, remote_calls.last_id)).await;
        writer.write_record(&(first_recorded_time, has_shared_auditor)).await;
        writer.write_record(&(self.id_epoch, self.purses.skip_seed, &self.journal.numbering)).await;
        writer.write_sequence(end_times.iter()).await;
        writer.write_sequence(remote_calls.calls.iter()).await;
    }

    async fn import_state(reader: &mut StateReader) -> Result<Self> {
        let version: u64 = reader.read_record().await?;
        ensure!((1..=STATE_VERSION).contains(&version), "state format {version} is unknown; expected {STATE_VERSION}");
        let (options, last_offer_id, partitions): (_, _, Option<Partitions>) = reader.read_record().await?;
        // Version 0.2.0 could create a ledger that lists itself as each of its partitions. It has all of the purses.
        let has_duplicate_partitions = partitions.as_ref().is_some_and(Partitions::has_duplicates);
        let partitions = partitions.filter(|_| !has_duplicate_partitions).map_or_else(|| Partitions::new(None), Ok)?;
        let mut ledger = Self::new(options, last_offer_id, partitions);
        (ledger.pending.last_id, ledger.items.issued_count, ledger.audit.completed_run_count) =
            reader.read_record().await?;
        let prepare_entry = |entry: &mut OfferEntry, budget: &mut crate::budget::Budget| {
            if let OfferEntry::Held(hold) = entry {
                // Version 1 also counted what the offer wants.
                let (pool, weight) = Pool::weigh_hold(&hold.amount);
                hold.weight = weight;
                budget.add_usage(hold.account, pool, weight);
            }
        };
        ledger.purses.import_state(reader, &mut ledger.budget, prepare_entry).await?;
        while let Some((purse, first, last)) = reader.read_element().await? {
            ledger.items.append_range(purse, ItemRange { first, last });
        }
        while let Some((item, text)) = reader.read_element::<(u64, String)>().await? {
            ledger.metadata.insert_text(&[item], &text);
        }
        while let Some((operation_id, mut pending)) = reader.read_element::<(u64, PendingOperation)>().await? {
            let pool = ledger.get_pending_pool(&pending.operation);
            ledger.budget.add_usage(pending.account, pool, pending.operation.get_weight());
            pending.scope.get_or_insert_with(|| ledger.create_scope(&pending.operation));
            ledger.pending.insert_operation(operation_id, pending);
            ledger.pending.wake_operation(operation_id);
        }
        ledger.spending_limits = reader.read_id_map().await?;
        ledger.listeners = reader.read_id_map().await?;
        if version >= 2 {
            (ledger.audit, ledger.partition.cut, ledger.partition.audit_run) = reader.read_record().await?;
            ledger.partition.in_flight = reader.read_id_map().await?;
            ledger.partition.settlements = reader.read_id_map().await?;
            (ledger.revocations.mint_epoch, ledger.revocations.freeze_bits) = reader.read_record().await?;
            ledger.revocations.by_purse = reader.read_id_map().await?;
        }
        if version >= 3 {
            let (capacity, last_number, max_age_us, last_erased_number, expiry_deadline_us) =
                reader.read_record().await?;
            let (last_erased_number, last_number_by_purse) =
                (Option::unwrap_or(last_erased_number, 0), reader.read_id_map().await?);
            ledger.journal = Journal {
                capacity,
                last_number,
                max_age_us,
                last_erased_number,
                expiry_deadline_us,
                last_number_by_purse,
                ..Journal::default()
            };
        }
        if version >= 4 {
            ledger.keys = KeyTable::import_state(reader, &mut ledger.budget).await?;
        }
        if version >= 5 {
            let (partition, revocations) = (&mut ledger.partition, &mut ledger.revocations);
            (ledger.settings, partition.peers, partition.reset_call_id, partition.remote_calls.last_id) =
                reader.read_record().await?;
            (revocations.first_recorded_time, revocations.has_shared_auditor) = reader.read_record().await?;
            (ledger.id_epoch, ledger.purses.skip_seed, ledger.journal.numbering) = reader.read_record().await?;
            revocations.end_times = reader.read_id_map().await?;
            while let Some((call_id, call)) = reader.read_element().await? {
                ledger.insert_remote_call(call_id, call);
            }
        } else {
            ledger.settings.confirmed_freeze_bits = ledger.revocations.freeze_bits;
            ledger.partition.peers = Peers::assume_outdated(&ledger.partitions);
            ledger.revocations.first_recorded_time = RecordedTime::read_clocks();
            // The code of 0.2.0 did not record whether it had imported a ledger of 0.1.0, which had no partitions.
            ledger.revocations.has_shared_auditor = !ledger.partitions.is_partitioned();
        }
        if has_duplicate_partitions {
            (ledger.options.partition_count, ledger.partition.audit_run) = Default::default();
        }
        ledger.pending.schedule_drain();
        set_required_timer(UPGRADE_TIMER, get_time_us());
        Ok(ledger)
    }
}
