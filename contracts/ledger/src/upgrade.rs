//! The ledger's state as a stream of records. An audit in progress starts again.

use alloc::string::String;

use kenvat::rights::ItemRange;
use kenvat::{Result, StateReader, StateWriter, Upgrade};
use system_common::check_state_version;

use crate::LedgerState;
use crate::offers::OfferEntry;
use crate::policy::PendingOperation;
use crate::purse_table::PurseTable;

const STATE_VERSION: u64 = 1;

impl Upgrade for LedgerState {
    async fn export_state(&self, writer: &mut StateWriter) {
        writer.write_record(&STATE_VERSION).await;
        writer.write_record(&(&self.options, self.last_offer_id)).await;
        writer.write_record(&(self.pending.last_id, self.items.issued_count, self.audit.completed_run_count)).await;
        self.purses.export_state(writer).await;
        writer
            .write_sequence(self.items.iterate_from(0, 0).map(|(purse, range)| (purse, range.first, range.last)))
            .await;
        writer.write_sequence(self.metadata.text_by_item.iter()).await;
        writer.write_sequence(self.pending.operations.iter()).await;
        writer.write_sequence(self.spending_limits.iter()).await;
        writer.write_sequence(self.listeners.iter()).await;
    }

    async fn import_state(reader: &mut StateReader) -> Result<Self> {
        check_state_version(reader, STATE_VERSION).await?;
        let (options, last_offer_id) = reader.read_record().await?;
        let mut ledger = Self::new(options, last_offer_id);
        (ledger.pending.last_id, ledger.items.issued_count, ledger.audit.completed_run_count) =
            reader.read_record().await?;
        let count_hold = |entry: &OfferEntry| {
            if let OfferEntry::Held(hold) = entry {
                ledger.offer_budget.add_usage(hold.account, hold.weight);
            }
        };
        ledger.purses = PurseTable::import_state(reader, count_hold).await?;
        while let Some((purse, first, last)) = reader.read_element().await? {
            ledger.items.append_range(purse, ItemRange { first, last });
        }
        while let Some((item, text)) = reader.read_element::<(u64, String)>().await? {
            ledger.metadata.insert_text(item, &text);
        }
        while let Some((operation_id, pending)) = reader.read_element::<(u64, PendingOperation)>().await? {
            ledger.offer_budget.add_usage(pending.account, pending.operation.get_weight());
            ledger.pending.insert_operation(operation_id, pending);
        }
        ledger.spending_limits = reader.read_id_map().await?;
        ledger.listeners = reader.read_id_map().await?;
        Ok(ledger)
    }
}
