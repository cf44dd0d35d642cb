//! Counts the calls in a shard's inboxes by the account that caused them, however many vats they are spread over.
//!
//! The counts are saved with the inboxes, because the calls to a stalled vat outlast any leader. A message that runs in
//! the batch in which it arrives is never counted. Nor is a reply, whose sender does not choose its receiver.

use std::collections::BTreeSet;

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, HashMap, VatId, tables};
use kenvat_shard_state::Flow;
use kenvat_shard_state::keys::scan_keys;

/// A call counts once more for each multiple of this size.
const BYTES_PER_COUNT: u64 = 4096;

#[derive(Default)]
pub struct WaitingCalls {
    /// By [`Flow::widen_to_shard`].
    counts: HashMap<Flow, u64>,
    dirty_flows: BTreeSet<Flow>,
}

impl WaitingCalls {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut counts = HashMap::default();
        scan_keys(state, StateKey::get_prefix_range(tables::WAITING_CALLS, &[]), usize::MAX, |key, value| {
            counts.insert(Flow { target: VatId(key.parts[0]), account: AccountId(key.parts[1]) }, decode_value(value)?);
            Ok(())
        })?;
        Ok(Self { counts, ..Self::default() })
    }

    /// Returns the count of the account of `flow`, for all vats with the role of its target.
    pub fn get_count(&self, flow: Flow) -> u64 {
        self.counts.get(&flow.widen_to_shard()).copied().unwrap_or(0)
    }

    /// Counts one call that changed the size of its inbox by `size_change_bytes`, which is negative if it was consumed.
    pub fn count_call(&mut self, flow: Flow, size_change_bytes: i64) {
        let count = self.counts.entry(flow.widen_to_shard()).or_default();
        *count = count.strict_add_signed(size_change_bytes.signum() + size_change_bytes / BYTES_PER_COUNT as i64);
        self.dirty_flows.insert(flow.widen_to_shard());
    }

    /// Must follow the writing of the inboxes, in the same batch.
    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        while let Some(flow) = self.dirty_flows.pop_first() {
            let key = StateKey::new(tables::WAITING_CALLS, [flow.target.0, flow.account.0, 0]);
            match self.counts[&flow] {
                0 => {
                    self.counts.remove(&flow);
                    batch.delete(key);
                }
                count => batch.put(key, &encode_value(&count)),
            }
        }
    }
}
