//! Links between workers. They keep their order unless a fault probability is set.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::{Timestamp, WorkerId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub enum Input {
    Message(Bytes),
    LinkOpened,
    LinkClosed,
}

pub struct Network {
    pub round_trip: Duration,
    /// Added to the delay of every message to each of these workers.
    pub input_delays: BTreeMap<WorkerId, Duration>,
    /// The probability of each of loss, duplication and reordering.
    pub fault_probability: f64,
    /// Links, as (sender, recipient), that lose everything.
    pub blocked_links: BTreeSet<(WorkerId, WorkerId)>,
    pub message_count: u64,
    pub sent_bytes: u64,
    /// Receives a copy of each message, with its sender and recipient, while it is set.
    pub recorded_messages: Option<Vec<(WorkerId, WorkerId, Bytes)>>,
    /// Keyed by recipient, arrival time and sequence number.
    inputs: BTreeMap<(WorkerId, Timestamp, u64), (WorkerId, Input)>,
    input_count: u64,
    random: ChaCha8Rng,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        Self {
            round_trip: Duration::from_millis(2),
            input_delays: BTreeMap::new(),
            fault_probability: 0.0,
            blocked_links: BTreeSet::new(),
            message_count: 0,
            sent_bytes: 0,
            recorded_messages: None,
            inputs: BTreeMap::new(),
            input_count: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn send_message(&mut self, from: WorkerId, to: WorkerId, message: Bytes, now: Timestamp) {
        self.message_count += 1;
        self.sent_bytes += message.len() as u64;
        if let Some(messages) = &mut self.recorded_messages {
            messages.push((from, to, message.clone()));
        }
        let [is_lost, is_duplicated, is_delayed] = [(); 3].map(|()| self.random.random_bool(self.fault_probability));
        if is_duplicated || is_delayed {
            // Some delays outlast a restart of either end.
            let max_delay_ms = if self.random.random_bool(0.3) { 3000 } else { 20 };
            let delay = Duration::from_millis(self.random.random_range(0..max_delay_ms));
            self.send_input(from, to, Input::Message(message.clone()), now + delay);
        }
        if !is_lost && !is_delayed {
            self.send_input(from, to, Input::Message(message), now);
        }
    }

    pub fn send_input(&mut self, from: WorkerId, to: WorkerId, input: Input, now: Timestamp) {
        if !self.blocked_links.contains(&(from, to)) {
            self.input_count += 1;
            let delay = self.round_trip / 2 + self.input_delays.get(&to).copied().unwrap_or_default();
            self.inputs.insert((to, now + delay, self.input_count), (from, input));
        }
    }

    pub fn get_next_arrival(&self, to: WorkerId) -> Timestamp {
        self.find_first_key(to).map_or(Timestamp::MAX, |(_, arrival, _)| arrival)
    }

    pub fn poll_input(&mut self, to: WorkerId, now: Timestamp) -> Option<(WorkerId, Input)> {
        let key = self.find_first_key(to).filter(|(_, arrival, _)| *arrival <= now)?;
        self.inputs.remove(&key)
    }

    fn find_first_key(&self, to: WorkerId) -> Option<(WorkerId, Timestamp, u64)> {
        self.inputs.range((to, Timestamp::ZERO, 0)..(to, Timestamp::MAX, 0)).next().map(|(key, _)| *key)
    }
}
