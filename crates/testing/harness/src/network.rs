//! Carries packets, requests and responses, with delay and injected faults.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::session::{SessionRequest, SessionResponse};
use kenvat_protocol::{ShardId, Timestamp};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::{Faults, Timing};

#[derive(Clone)]
pub enum Delivery {
    Packet {
        from: ShardId,
        to: ShardId,
        packet: Bytes,
    },
    LeaderChange {
        peer: ShardId,
        to: ShardId,
    },
    /// One frame of a client. Its requests stay in order, and are lost together.
    Requests {
        from: ClientAddress,
        to: ShardId,
        requests: Vec<SessionRequest>,
    },
    Response(ClientAddress, SessionResponse),
}

pub struct Network {
    pub faults: Faults,
    pub timing: Timing,
    pub rng: ChaCha8Rng,
    /// By arrival time, then by the order of sending.
    in_flight: BTreeMap<(Timestamp, u64), Delivery>,
    sent_count: u64,
}

impl Network {
    pub fn new(faults: Faults, rng: ChaCha8Rng) -> Self {
        Self { faults, timing: Timing::LOCAL, rng, in_flight: BTreeMap::new(), sent_count: 0 }
    }

    pub fn send_delivery(&mut self, delivery: Delivery, now: Timestamp) {
        let copy_count = usize::from(!self.rng.random_bool(self.faults.loss_probability))
            + usize::from(self.rng.random_bool(self.faults.duplication_probability));
        let is_between_shards = matches!(delivery, Delivery::Packet { .. } | Delivery::LeaderChange { .. });
        let latency = if is_between_shards { self.timing.hop_latency } else { self.timing.client_latency };
        for copy in std::iter::repeat_n(delivery, copy_count) {
            let delay = latency + self.rng.random_range(Duration::ZERO..=self.faults.max_extra_delay);
            self.sent_count += 1;
            self.in_flight.insert((now + delay, self.sent_count), copy);
        }
    }

    pub fn poll_delivery(&mut self, now: Timestamp) -> Option<Delivery> {
        self.in_flight.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.in_flight.keys().next().map_or(Timestamp::MAX, |key| key.0)
    }
}
