//! Keeps the backlog of a busy agent's shard short during a burst.
//!
//! Load shedding ignores the longest channels, and a flow's window does not bound them: the least windows of thousands of flows
//! hold many seconds of one shard's work. Its offers would be refused for as long after the burst. See `journal/overload.md`.

use std::time::Duration;

use kenvat_channels::Channels;
use kenvat_protocol::ShardId;

use crate::FlowControl;

const MAX_OFFER_WAIT: Duration = Duration::from_millis(750);
/// The limit applies for this long after the cluster has shed calls, or the limit has refused one.
pub(crate) const OFFER_LIMIT_TIMEOUT: Duration = Duration::from_millis(500);

impl FlowControl {
    /// See [`Admission::can_take_offer`](kenvat_shard_state::Admission::can_take_offer).
    #[inline]
    pub fn can_take_offer(&mut self, peer: ShardId, channels: &Channels) -> bool {
        let now = self.now;
        if self.offer_limit_end <= now || channels.estimate_wait(peer, now) <= MAX_OFFER_WAIT {
            return true;
        }
        // The backlog of an outage must not outlast the burst as a reason for refusals.
        if channels.is_live(peer, now) && !channels.is_recovering(peer, now) {
            self.offer_limit_end = now + OFFER_LIMIT_TIMEOUT;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use kenvat_channels::{CreditBudget, MAX_PRESSURE};
    use kenvat_protocol::message::{Message, ReplyTarget};
    use kenvat_protocol::state::{MemoryState, WriteBatch};
    use kenvat_protocol::{AccountId, BatchId, Role, Status, Timestamp, VatId};

    use super::*;
    use crate::load_shedding::Scope;
    use crate::{FlowOptions, LoadShedder};

    const BUSY_SHARD: ShardId = ShardId(2);
    const IDLE_SHARD: ShardId = ShardId(3);

    /// The busy shard has not acknowledged the first eighth of its messages within 200 ms.
    #[test]
    fn long_channel_takes_no_offer_only_while_the_cluster_sheds_calls() {
        let (shard, state, account) = (ShardId(1), &mut MemoryState::default(), AccountId(2));
        let mut channels = Channels::open(shard, state, Timestamp::ZERO).unwrap();
        let mut flow_control = FlowControl::open(state, FlowOptions::default(), Timestamp::ZERO).unwrap();
        let target = ReplyTarget { vat: VatId::new(BUSY_SHARD, Role::Contract, 1), call_id: 1, account };
        let message = Message::new_reply(VatId::new(shard, Role::Ledger, 1), account, target, Status::Ok, Bytes::new());
        (0..1_000).for_each(|_| _ = channels.send_message(&message));
        let mut batch = WriteBatch::default();
        channels.write_changes(&mut batch, BatchId(1), Timestamp::ZERO);
        state.apply_batch(&batch.into_bytes()).unwrap();
        channels.handle_commit(BatchId(1));
        channels.release_output(BatchId(1));
        channels.drain_packets(state, &CreditBudget::new(2 << 20), Timestamp::ZERO, |_, _, _: &[u8]| {}).unwrap();

        let mut shedder = LoadShedder::default();
        for (time_ms, pressure, expected_results) in [(200, 0, [true, true]), (300, MAX_PRESSURE, [false, true])] {
            flow_control.now = Timestamp(time_ms * 1_000);
            shedder.record_pressures(Scope::Shared, &mut [pressure; 8]);
            shedder.update_windows(flow_control.now);
            flow_control.report_pressures(&mut shedder, &channels);
            let results = [BUSY_SHARD, IDLE_SHARD].map(|peer| flow_control.can_take_offer(peer, &channels));
            assert_eq!(results, expected_results, "at {time_ms} ms");
        }
    }
}
