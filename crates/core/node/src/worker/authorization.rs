//! Decides which operator requests a token permits.
//!
//! A worker that is cut off cannot tell a rotation of the administrator token from an outage. So that token permits a request
//! only if the control group has confirmed it within [`ADMIN_TOKEN_LEASE`], or decides the request itself. Otherwise it shows
//! no more than the cluster's health.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::operator::{ADMIN_TOKEN_LEASE, ControlRequest, OperatorError, OperatorRequest};
use kenvat_protocol::{Timestamp, TokenHash};

use super::Worker;
use crate::frame::{Authority, Content, ControlMessage, TokenConfirmation};

/// How long requests wait for a confirmation. After it, a status is redacted and other requests fail.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
const CONFIRMATION_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The statuses of a large cluster. Further requests are dropped, and their clients repeat them.
const MAX_HELD_REQUEST_COUNT: usize = 8192;

struct ClientRequest {
    client: ClientAddress,
    request_id: u64,
    token_hash: TokenHash,
    request: OperatorRequest,
}

/// Only requests renew it, so an idle cluster commits nothing for it.
#[derive(Default)]
pub(super) struct TokenLease {
    /// The latest one that the control group has answered.
    confirmation: Option<TokenConfirmation>,
    /// When the first and the last unanswered confirmation were requested.
    renewal_times: Option<(Timestamp, Timestamp)>,
    held_requests: VecDeque<ClientRequest>,
}

impl TokenLease {
    fn is_younger_than(&self, max_age: Duration, generation: u64, now: Timestamp) -> bool {
        self.confirmation
            .is_some_and(|lease| lease.generation == generation && now < Timestamp(lease.time_us) + max_age)
    }

    fn is_renewal_overdue(&self, now: Timestamp) -> bool {
        self.renewal_times.is_some_and(|(first_time, _)| first_time + CONFIRMATION_TIMEOUT <= now)
    }
}

impl Worker {
    pub(super) fn handle_operator_request(
        &mut self,
        client: ClientAddress,
        request_id: u64,
        secret: &[u8],
        request: OperatorRequest,
    ) {
        self.authorize_request(ClientRequest {
            client,
            request_id,
            token_hash: TokenHash::from_secret(secret),
            request,
        });
    }

    pub(super) fn handle_token_confirmation(&mut self, confirmation: TokenConfirmation) {
        let lease = &mut self.token_lease;
        if confirmation.incarnation == self.incarnation
            && lease.confirmation.is_none_or(|known| known.time_us <= confirmation.time_us)
        {
            (lease.confirmation, lease.renewal_times) = (Some(confirmation), None);
            self.retry_held_requests();
        }
    }

    /// Call it at every tick.
    pub(super) fn retry_held_requests(&mut self) {
        std::mem::take(&mut self.token_lease.held_requests).into_iter().for_each(|held| self.authorize_request(held));
    }

    fn authorize_request(&mut self, client_request: ClientRequest) {
        let ClientRequest { client, request_id, token_hash, ref request } = client_request;
        let needs_join_token = matches!(
            request,
            OperatorRequest::Control(
                ControlRequest::Join(_)
                    | ControlRequest::ChangeAddress { .. }
                    | ControlRequest::ChangeAddressAfter { .. }
            ) | OperatorRequest::ConfirmJoin { .. }
                | OperatorRequest::CheckVersions(_)
                | OperatorRequest::DeclareLost { .. }
                | OperatorRequest::VouchForDisk { .. }
        );
        let is_read = matches!(request, OperatorRequest::GetClusterMap | OperatorRequest::GetWorkerStatus { .. });
        let admin_token = self.cluster_map().admin_token;
        let authority = if (needs_join_token || is_read) && self.join_token_hashes.contains(&token_hash) {
            Authority::JoinToken
        } else if !needs_join_token && token_hash == admin_token.hash {
            let is_confirmed = !matches!(request, OperatorRequest::Control(_)) && self.renew_token_lease();
            Authority::AdminToken { generation: admin_token.generation, is_confirmed }
        } else if !needs_join_token && self.may_have_outdated_map() {
            // The token may be newer than this worker's map. The client repeats its request through another worker.
            return;
        } else {
            return self.send_operator_result(client, request_id, Err(OperatorError::Unauthorized));
        };
        self.clients.mark_authenticated(client.connection);
        if matches!(authority, Authority::AdminToken { is_confirmed: false, .. })
            && !matches!(request, OperatorRequest::GetClusterMap | OperatorRequest::Control(_))
        {
            let lease = &mut self.token_lease;
            if !lease.is_renewal_overdue(self.clock.now) {
                let has_room = lease.held_requests.len() < MAX_HELD_REQUEST_COUNT;
                return lease.held_requests.extend(has_room.then_some(client_request));
            } else if !is_read && request.target_worker() == Some(self.id) {
                let reason =
                    format!("the control group has not confirmed the administrator token to worker {}", self.id);
                return self.send_operator_result(client, request_id, Err(OperatorError::Refused(reason)));
            } else if !is_read {
                // The client repeats its request through another worker.
                return;
            }
        }
        self.execute_operator_request(client, request_id, authority, client_request.request);
    }

    /// Asks for a confirmation once half of the lease has passed. Returns whether the lease is valid.
    fn renew_token_lease(&mut self) -> bool {
        let (generation, now, lease) =
            (self.router.map().admin_token.generation, self.clock.now, &mut self.token_lease);
        // An earlier failure says nothing about the control group now.
        lease.renewal_times.take_if(|(_, last_time)| *last_time + CONFIRMATION_TIMEOUT <= now);
        if !lease.is_younger_than(ADMIN_TOKEN_LEASE / 2, generation, now)
            && lease.renewal_times.is_none_or(|(_, last_time)| last_time + CONFIRMATION_RETRY_INTERVAL <= now)
        {
            lease.renewal_times = Some((lease.renewal_times.map_or(now, |(first_time, _)| first_time), now));
            let confirmation = TokenConfirmation { generation, incarnation: self.incarnation, time_us: now.0 };
            self.router.send_to_leader(Content::Control, &ControlMessage::ConfirmToken(confirmation));
        }
        lease.is_younger_than(ADMIN_TOKEN_LEASE, generation, now)
    }
}
