//! Events that share their records, under confirmations in any order and failovers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_harness::{Harness, NoArguments};
use kenvat_protocol::session::{
    Command, Event, ROOT_SLOT, SessionCredential, SessionKey, SessionRequest, SessionResponse,
};
use kenvat_protocol::tables::SESSION_EVENTS;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::queue_quotas::call_without_confirming;
use crate::work_limits::collect_responses;

const EPOCH: Option<u64> = Some(0);

struct Client {
    harness: Harness,
    credential: SessionCredential,
    /// Each command has one reply, so it is also the index of the last event.
    last_sequence: u64,
    /// The unconfirmed events that have arrived.
    events: BTreeMap<u64, Event>,
    received_event: u64,
}

impl Client {
    fn new() -> Self {
        let mut harness = Harness::default();
        let home = harness.create_account("alice");
        let token = harness.export_token(home, home).unwrap();
        let credential = call_without_confirming(&mut harness, token, SessionKey([0; 16]), ("", &NoArguments), 0, 1);
        Self { harness, credential, last_sequence: 0, events: BTreeMap::new(), received_event: 0 }
    }

    fn send_request(&mut self, request: SessionRequest) {
        self.harness.cluster().send_request(self.credential.session.shard(), request);
    }

    /// The call's error names `method`, so a long one makes a large event.
    fn submit_call(&mut self, method: String) {
        self.last_sequence += 1;
        let (payload, handles) = Default::default();
        let command = Command::Call {
            target_slot: ROOT_SLOT + u64::from(method.is_empty()),
            method,
            payload,
            handles,
            is_urgent: false,
        };
        let (credential, sequence) = (self.credential, self.last_sequence);
        self.send_request(SessionRequest::Submit { credential, epoch: EPOCH, sequence, confirmed_event: 0, command });
    }

    fn send_resume(&mut self, confirmed_event: u64, received_event: u64) {
        self.events.retain(|&index, _| index > confirmed_event);
        let credential = self.credential;
        self.send_request(SessionRequest::Resume {
            credential,
            epoch: EPOCH,
            probe_id: 1,
            confirmed_event,
            received_event,
            is_renewal: false,
        });
    }

    fn collect_responses(&mut self) -> Vec<SessionResponse> {
        collect_responses(&mut self.harness, Duration::from_millis(50))
    }

    fn collect_events(&mut self) -> BTreeMap<u64, Event> {
        let select_event = |response| match response {
            SessionResponse::Event { event, .. } => Some((event.index, event)),
            _ => None,
        };
        self.collect_responses().into_iter().filter_map(select_event).collect()
    }

    fn count_records(&mut self) -> usize {
        let session = self.credential.session;
        let keys = self.harness.cluster().get_state(session.shard()).values.keys();
        keys.filter(|key| key.table == SESSION_EVENTS && key.parts[0] == session.index()).count()
    }

    fn send_random_request(&mut self, random: &mut impl Rng) {
        match random.random_range(0..6) {
            0 => {
                let first_index = self.events.keys().next().map_or(self.received_event, |index| index - 1);
                self.send_resume(random.random_range(first_index..=self.received_event), u64::MAX);
            }
            1 | 2 => {
                let indexes =
                    Vec::from_iter((0..3).map(|_| self.received_event.saturating_sub(random.random_range(0..40))));
                indexes.iter().for_each(|index| _ = self.events.remove(index));
                self.send_request(SessionRequest::ConfirmReplies {
                    credential: self.credential,
                    epoch: EPOCH,
                    indexes,
                });
            }
            _ => (0..random.random_range(1..50))
                .for_each(|_| self.submit_call("x".repeat(if random.random_ratio(1, 20) { 200 } else { 0 }))),
        }
    }

    fn assert_shard_has_exactly_the_unconfirmed_events(&mut self) {
        self.send_resume(0, 0);
        assert_eq!(self.collect_events(), self.events);
        let indexes = Vec::from_iter(self.last_sequence.saturating_sub(100) + 1..=self.last_sequence);
        let expected_indexes = Vec::from_iter(indexes.iter().copied().filter(|index| !self.events.contains_key(index)));
        self.send_request(SessionRequest::QueryReplies {
            credential: self.credential,
            epoch: EPOCH,
            query_id: 1,
            indexes,
        });
        let responses = self.collect_responses();
        let [SessionResponse::RepliesReported { report, .. }] = &responses[..] else { panic!("{responses:?}") };
        assert_eq!(report.confirmed_indexes, expected_indexes);
    }
}

#[test]
fn shard_keeps_exactly_the_unconfirmed_events() {
    let mut shared_round_count = 0;
    for seed in 0..20 {
        let (mut client, random) = (Client::new(), &mut ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..15 {
            (0..random.random_range(1..5)).for_each(|_| client.send_random_request(random));
            let new_events = client.collect_events();
            let expected_indexes = BTreeSet::from_iter(client.received_event + 1..=client.last_sequence);
            assert_eq!(BTreeSet::from_iter(new_events.keys().copied()), expected_indexes, "seed {seed}");
            client.events.extend(new_events);
            client.received_event = client.last_sequence;
            shared_round_count += usize::from(client.count_records() < client.events.len());
            if random.random() {
                client.harness.cluster().crash_shard(client.credential.session.shard());
            }
            client.assert_shard_has_exactly_the_unconfirmed_events();
        }
        client.send_resume(client.last_sequence, u64::MAX);
        client.collect_responses();
        assert_eq!(client.count_records(), 0, "seed {seed}");
    }
    assert!(shared_round_count > 100, "events shared records in only {shared_round_count} rounds");
}

#[test]
fn confirmation_of_events_that_have_not_committed_leaves_no_record() {
    for confirmed_event in [1, 3, 5] {
        let mut client = Client::new();
        (0..5).for_each(|_| client.submit_call(String::new()));
        client.send_request(SessionRequest::ConfirmReplies {
            credential: client.credential,
            epoch: EPOCH,
            indexes: vec![2],
        });
        client.send_resume(confirmed_event, u64::MAX);
        client.collect_responses();
        client.send_resume(5, u64::MAX);
        client.collect_responses();
        assert_eq!(client.count_records(), 0);
    }
}
