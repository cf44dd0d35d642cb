//! Which partitions understand the messages that the code of 0.2.0 lacks. An upgrade replaces one partition at a time.

use alloc::collections::BTreeSet;

use kenvat::{Decode, Encode, get_sender_vat};

use super::{Partitions, send_notice};
use crate::LedgerState;

/// The partitions that may still run the code of 0.2.0.
#[derive(Default, Encode, Decode)]
#[value(positional)]
pub struct Peers {
    outdated_partitions: BTreeSet<u32>,
}

impl Peers {
    pub fn assume_outdated(partitions: &Partitions) -> Self {
        Self { outdated_partitions: (0..partitions.count()).filter(|&index| index != partitions.own_index()).collect() }
    }

    #[inline(always)]
    pub fn is_current(&self, partition: u32) -> bool {
        self.outdated_partitions.is_empty() || !self.outdated_partitions.contains(&partition)
    }

    pub fn is_complete(&self) -> bool {
        self.outdated_partitions.is_empty()
    }
}

impl LedgerState {
    /// After a loss of data, any partition may run its old code again.
    pub(super) fn rediscover_peers(&mut self) {
        self.partition.peers = Peers::assume_outdated(&self.partitions);
        self.partition.transfer_check = None;
        self.announce_to_peers();
    }

    /// Old code ignores the announcement, and sends its own once it has been replaced.
    pub fn announce_to_peers(&mut self) {
        for &partition in &self.partition.peers.outdated_partitions {
            send_notice(self.partitions.get_peer(partition).announce_upgrade(false));
        }
        self.start_transfer_check();
    }

    /// A partition that has lost its state announces itself again, so it is answered although it is known.
    pub(super) fn record_announcement(&mut self, is_answer: bool) {
        let partition = self.partitions.find_index(get_sender_vat());
        if self.partition.peers.outdated_partitions.remove(&partition) {
            self.start_transfer_check();
        }
        if !is_answer {
            send_notice(self.partitions.get_peer(partition).announce_upgrade(true));
        }
    }
}
