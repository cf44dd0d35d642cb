//! The connections to one cluster.

use std::sync::Arc;
use std::time::Duration;

use kenvat_protocol::Token;
use kenvat_protocol::operator::{OperatorRequest, OperatorResponse};
use kenvat_protocol::session::{SessionCredential, SessionKey};
use scopeguard::defer;

use super::connection::create_connector;
use super::shared::Shared;
use super::{SavedSession, Session};
use crate::sans_io::{RoutingOptions, SessionOptions};
use crate::{ClientError, Profile};

#[derive(Clone, Debug)]
pub struct ClientOptions {
    pub connect_timeout: Duration,
    /// Limits operator requests, and opening, resuming and closing sessions. Calls have no default timeout, because
    /// an offer may stay open for weeks.
    pub request_timeout: Duration,
    pub session: SessionOptions,
    pub routing: RoutingOptions,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(5),
            request_timeout: Duration::from_secs(30),
            session: SessionOptions::default(),
            routing: RoutingOptions::default(),
        }
    }
}

/// A cheap handle to a cluster's connections, which carry any number of sessions.
///
/// Its tasks run on the runtime that created it. For the highest throughput give each thread its own client on a
/// single-threaded runtime.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
}

impl Client {
    /// Waits until one of the profile's nodes is connected. Later failures are handled in the background.
    pub async fn connect(profile: &Profile) -> Result<Self, ClientError> {
        Self::connect_with_options(profile, ClientOptions::default()).await
    }

    pub async fn connect_with_options(profile: &Profile, options: ClientOptions) -> Result<Self, ClientError> {
        let client = Self::connect_lazily(profile, options)?;
        let shared = &client.shared;
        let describe_nodes = || profile.addresses.join(", ");
        shared.wait_for_answer(shared.options.connect_timeout, describe_nodes, shared.connected.notified()).await?;
        Ok(client)
    }

    /// Returns at once and connects in the background. It must be called within a tokio runtime.
    pub fn connect_lazily(profile: &Profile, options: ClientOptions) -> Result<Self, ClientError> {
        if profile.addresses.is_empty() {
            return Err(ClientError::InvalidProfile { reason: "addresses is empty".to_owned() });
        }
        let connector = create_connector(&profile.ca_certificate)?;
        Ok(Self { shared: Shared::start(profile.addresses.clone(), connector, options) })
    }

    /// Opens a session whose root is the token's target.
    pub async fn open_session(&self, token: &Token) -> Result<Session, ClientError> {
        self.open_session_with_key(token, SessionKey(rand::random())).await
    }

    /// Creates a session for [`Self::resume_session`]. While it exists, a repeat with the same `token` and `key` returns
    /// it again, in any process. `key` must be unpredictable.
    pub async fn create_session(&self, token: &Token, key: SessionKey) -> Result<SavedSession, ClientError> {
        Ok(self.open_session_with_key(token, key).await?.save())
    }

    async fn open_session_with_key(&self, token: &Token, key: SessionKey) -> Result<Session, ClientError> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let request_id = self.shared.update_state(|state, now| {
            let request_id = state.endpoint.sessions_mut().open_session(token, key, now);
            state.open_waiters.insert(request_id, sender);
            request_id
        });
        let mut receiver = scopeguard::guard(receiver, |mut receiver| {
            self.shared.update_state(|state, _| {
                state.open_waiters.remove(&request_id);
                state.endpoint.sessions_mut().cancel_open(token.shard, request_id);
                if let Ok(Ok((unclaimed_session, _))) = receiver.try_recv()
                    && !state.session_users.contains_key(&unclaimed_session)
                {
                    state.endpoint.sessions_mut().remove_session(unclaimed_session);
                }
            });
        });
        let describe_shard = || format!("the token's shard {}", token.shard);
        let answer = self.shared.wait_for_answer(self.shared.options.request_timeout, describe_shard, &mut *receiver);
        let (session, root_vat) = answer.await?.expect("an open waiter is removed only by its own guard")?;
        Session::register(&self.shared, SavedSession { credential: SessionCredential { session, key }, root_vat })
    }

    /// Takes over a session after a crash or from another process, and waits for its unconfirmed events.
    ///
    /// The key is checked on every call, so one client can serve mutually untrusting users.
    pub async fn resume_session(&self, saved: &SavedSession) -> Result<Session, ClientError> {
        let session = Session::register(&self.shared, *saved)?;
        session.synchronize().await?;
        // This client may have had the session before another process used it.
        self.shared.update_state(|state, now| state.endpoint.sessions_mut().require_fence(session.id(), now));
        Ok(session)
    }

    /// Sends `request` until it is answered. `secret` is that of the administrator token, or of the join token.
    pub async fn send_operator_request(
        &self,
        secret: [u8; 32],
        request: OperatorRequest,
    ) -> Result<OperatorResponse, ClientError> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let request_id = self.shared.update_state(|state, now| {
            let request_id = state.endpoint.send_operator_request(secret, request, now);
            state.operator_waiters.insert(request_id, sender);
            request_id
        });
        defer! {
            let mut state = self.shared.state.lock();
            state.operator_waiters.remove(&request_id);
            state.endpoint.cancel_operator_request(request_id);
        }
        let describe_receiver = || "the receiver of an operator request".to_owned();
        let answer = self.shared.wait_for_answer(self.shared.options.request_timeout, describe_receiver, receiver);
        Ok(*answer.await?.expect("an operator waiter is removed only by its own guard")?)
    }
}
