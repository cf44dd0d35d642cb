//! After an upgrade, finds the outgoing transfers that no partition will answer, and stops waiting for them.
//!
//! The kernel of 0.2.0 could discard a transfer to a partition that had not started, which blocked its source purse.
//! A partition answers a transfer in the turn that receives it, and messages keep their sender's order. Its answer to
//! `check_transfers` therefore follows those to all earlier transfers, and precedes those to all later ones.

use alloc::collections::BTreeSet;

use kenvat::rights::PurseId;
use kenvat::{IdMap, get_sender_vat};

use super::{InFlightCounts, send_notice};
use crate::LedgerState;

/// Is not exported, because each upgrade starts a new check.
pub struct TransferCheck {
    id: u64,
    /// The partitions that have not answered `check_transfers`.
    awaited_vats: BTreeSet<u64>,
    /// By purse id: the unanswered transfers that were sent before the check started.
    unanswered_counts: IdMap<u32>,
}

impl LedgerState {
    /// Does nothing while a partition may run the code of 0.2.0, which lacks `check_transfers`.
    pub(super) fn start_transfer_check(&mut self) {
        let (state, partitions) = (&mut self.partition, &self.partitions);
        if state.in_flight.is_empty() || !partitions.is_partitioned() || !state.peers.is_complete() {
            return;
        }
        state.remote_calls.last_id += 1;
        let id = state.remote_calls.last_id;
        let mut check = TransferCheck { id, awaited_vats: BTreeSet::new(), unanswered_counts: IdMap::default() };
        for (purse, counts) in state.in_flight.iter() {
            check.unanswered_counts.insert(purse, counts.outgoing_count);
        }
        for partition in (0..partitions.count()).filter(|&partition| partition != partitions.own_index()) {
            check.awaited_vats.insert(partitions.get_vat(partition));
            send_notice(partitions.get_peer(partition).check_transfers(id));
        }
        state.transfer_check = Some(check);
    }

    /// Records that the sender has credited or returned a transfer from `source`.
    #[inline(always)]
    pub(super) fn record_transfer_answer(&mut self, source: PurseId) {
        if let Some(check) = &mut self.partition.transfer_check
            && check.awaited_vats.contains(&get_sender_vat())
            && let Some(count) = check.unanswered_counts.get_mut(source)
        {
            *count = count.saturating_sub(1);
        }
    }

    /// Ignores the answer to a check that a later upgrade or a reset has discarded.
    pub(super) fn record_check_answer(&mut self, check_id: u64) {
        let is_finished = |check: &mut TransferCheck| {
            check.id == check_id && check.awaited_vats.remove(&get_sender_vat()) && check.awaited_vats.is_empty()
        };
        let Some(check) = self.partition.transfer_check.take_if(is_finished) else { return };
        for (purse, &count) in check.unanswered_counts.iter() {
            let Some(counts) = self.partition.in_flight.get_mut(purse).filter(|_| count > 0) else { continue };
            counts.outgoing_count = counts.outgoing_count.saturating_sub(count);
            if *counts == InFlightCounts::default() {
                self.partition.in_flight.remove(purse);
            }
            self.pending.wake_purse(purse);
        }
        self.drain_queue();
    }
}
