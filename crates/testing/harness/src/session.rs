//! The client's side of one session.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kenvat_interface::{Decode, Error, Handle, Result, Status, decode_payload};
use kenvat_protocol::session::{Command, Event, EventKind, ROOT_SLOT, SessionCredential, SessionRequest};
use kenvat_protocol::throttle::SessionAdvice;
use kenvat_protocol::{HashMap, Timestamp, VatId};

use crate::Cluster;

/// A CBOR value with its references.
#[derive(Clone, Debug)]
pub struct Payload {
    pub bytes: Bytes,
    pub handles: Vec<Handle>,
}

impl Payload {
    pub fn decode<T: for<'a> Decode<'a>>(mut self) -> Result<T> {
        decode_payload(&self.bytes, &mut self.handles)
    }
}

/// A contract's call to an object of the test. See [`crate::create_own_handle`].
#[derive(Clone, Debug)]
pub struct ReceivedMessage {
    pub object_id: u64,
    pub method: String,
    pub arguments: Payload,
}

pub struct Session {
    pub credential: SessionCredential,
    pub vats_by_slot: HashMap<u64, VatId>,
    pub replies: HashMap<u64, Result<Payload>>,
    pub messages: VecDeque<ReceivedMessage>,
    pub end_reason: Option<String>,
    pub advice: SessionAdvice,
    /// The commands through `last_sequence` that the shard is not known to have admitted.
    unadmitted_commands: VecDeque<Command>,
    last_sequence: u64,
    received_event: u64,
    /// The events that arrived after a gap.
    early_events: BTreeMap<u64, Event>,
}

impl Session {
    pub fn new(credential: SessionCredential, root_vat: VatId) -> Self {
        Self {
            credential,
            vats_by_slot: HashMap::from_iter([(ROOT_SLOT, root_vat)]),
            replies: HashMap::default(),
            messages: VecDeque::new(),
            end_reason: None,
            advice: SessionAdvice::default(),
            unadmitted_commands: VecDeque::new(),
            last_sequence: 0,
            received_event: 0,
            early_events: BTreeMap::new(),
        }
    }

    pub fn create_handle(&self, slot: u64) -> Handle {
        Handle { kind: self.credential.session.0, value: slot }
    }

    pub fn has_unadmitted_commands(&self) -> bool {
        self.end_reason.is_none() && !self.unadmitted_commands.is_empty()
    }

    /// Returns the sequence number of `command`.
    pub fn submit_command(&mut self, command: Command, cluster: &mut Cluster) -> u64 {
        self.last_sequence += 1;
        cluster.send_request(self.credential.session.shard(), self.create_request(self.last_sequence, &command));
        self.unadmitted_commands.push_back(command);
        self.advice.record_progress(false, true, cluster.clock().now);
        self.last_sequence
    }

    fn create_request(&self, sequence: u64, command: &Command) -> SessionRequest {
        let (credential, confirmed_event) = (self.credential, self.received_event);
        SessionRequest::Submit { credential, epoch: Some(0), sequence, confirmed_event, command: command.clone() }
    }

    pub fn send_resume(&self, cluster: &mut Cluster) {
        let (credential, received_event) = (self.credential, self.received_event);
        let request = SessionRequest::Resume {
            credential,
            epoch: Some(0),
            probe_id: self.last_sequence + 1,
            confirmed_event: received_event,
            received_event,
            is_renewal: false,
        };
        cluster.send_request(credential.session.shard(), request);
    }

    fn discard_admitted_commands(&mut self, admitted_sequence: u64, now: Timestamp) {
        let remaining_count = (self.last_sequence - admitted_sequence) as usize;
        let admitted_count = self.unadmitted_commands.len().saturating_sub(remaining_count);
        self.unadmitted_commands.drain(..admitted_count);
        self.advice.record_progress(admitted_count > 0, !self.unadmitted_commands.is_empty(), now);
    }

    /// Sends the unadmitted commands in one frame, as a real client does. A shard admits only the next number, so if each were delayed
    /// separately, about two would be admitted per round trip.
    /// `probe_id` is 0 in the report of a gap, and otherwise the first command that was sent after the probe.
    pub fn resend_commands(&mut self, probe_id: u64, admitted_sequence: u64, cluster: &mut Cluster) {
        self.discard_admitted_commands(admitted_sequence, cluster.clock().now);
        if (1..=admitted_sequence + 1).contains(&probe_id) {
            return;
        }
        let first_sequence = self.last_sequence + 1 - self.unadmitted_commands.len() as u64;
        let commands = (first_sequence..).zip(&self.unadmitted_commands);
        let requests = commands.map(|(sequence, command)| self.create_request(sequence, command));
        cluster.send_requests(self.credential.session.shard(), requests.collect());
    }

    pub fn handle_event(&mut self, event: Event, now: Timestamp) {
        if event.index > self.received_event {
            self.early_events.insert(event.index, event);
        }
        while let Some(Event { kind, payload, references, .. }) = self.early_events.remove(&(self.received_event + 1)) {
            self.received_event += 1;
            self.vats_by_slot.extend(references.iter().map(|reference| (reference.slot, reference.vat)));
            let handles = references.iter().map(|reference| self.create_handle(reference.slot)).collect();
            let payload = Payload { bytes: payload, handles };
            match kind {
                EventKind::Reply { sequence, status } => {
                    let result = match Status::from_code(status).expect("the kernel sends known status codes") {
                        Status::Ok => Ok(payload),
                        status => Err(Error::new(status, String::from_utf8_lossy(&payload.bytes))),
                    };
                    self.replies.insert(sequence, result);
                    self.discard_admitted_commands(sequence, now);
                }
                EventKind::Message { object_id, method } => {
                    self.messages.push_back(ReceivedMessage { object_id, method, arguments: payload });
                }
            }
        }
    }
}
