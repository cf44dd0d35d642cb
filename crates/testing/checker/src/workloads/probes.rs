//! Requests that must be refused. Each is repeated at random later times, so that failovers fall in between.

use futures_util::future::join_all;
use kenvat_client::protocol::operator::{ControlRequest, OperatorRequest};
use kenvat_client::{Reference, SavedSession, Token};
use rand::seq::IndexedRandom;
use serde_json::Value;

use super::Context;
use crate::history::{DenialReason, Operation};

const PROBES_PER_ROUND: usize = 3;

pub enum Probe {
    Call { target: Reference, method: &'static str, arguments: Value },
    OpenSession(Token),
    ResumeSession(SavedSession),
    ControlRequest(Token),
}

pub type Probes = Vec<(DenialReason, Probe)>;

/// Sends each of `new_probes` once, and keeps it for [`send_random_probes`].
pub async fn add_probes(context: &Context, probes: &mut Probes, new_probes: Probes) {
    join_all(new_probes.iter().map(|probe| send_probe(context, probe))).await;
    probes.extend(new_probes);
}

pub async fn send_random_probes(context: &Context, probes: &Probes) {
    let chosen_probes = probes.choose_multiple(&mut rand::rng(), PROBES_PER_ROUND);
    join_all(chosen_probes.map(|probe| send_probe(context, probe))).await;
}

pub async fn send_probe(context: &Context, (reason, probe): &(DenialReason, Probe)) {
    let (Context { recorder, client, .. }, operation) = (context, Operation::Unauthorized(*reason));
    match probe {
        Probe::Call { target, method, arguments } => _ = recorder.send_call(operation, target, method, arguments).await,
        Probe::OpenSession(token) => _ = recorder.send_request(operation, client.open_session(token)).await,
        Probe::ResumeSession(saved) => _ = recorder.send_request(operation, client.resume_session(saved)).await,
        Probe::ControlRequest(token) => {
            // With a valid token, a formed cluster accepts this request and changes nothing.
            let request = OperatorRequest::Control(ControlRequest::Form);
            _ = recorder.send_request(operation, client.send_operator_request(token.secret, request)).await;
        }
    }
}
