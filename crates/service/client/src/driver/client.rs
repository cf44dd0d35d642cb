//! The connections to one cluster.

use std::sync::Arc;
use std::time::Duration;

use kenvat_protocol::Token;
use kenvat_protocol::operator::{OperatorRequest, OperatorResponse};
use kenvat_protocol::session::{ClaimAnswer, ClaimMode, SessionCredential, SessionKey};
use scopeguard::defer;

use super::connection::create_connector;
use super::shared::Shared;
use super::{SavedSession, Session};
use crate::sans_io::{RoutingOptions, SessionOptions};
use crate::{ClientError, Profile};

#[derive(Clone, Debug)]
pub struct ClientOptions {
    pub connect_timeout: Duration,
    /// Limits operator requests, and opening, resuming, detaching and closing sessions. Calls have no default timeout, because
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

    /// Returns a lower bound of the cluster's Unix time in milliseconds, if a node has reported that in the last 3 s.
    pub fn get_cluster_time_ms(&self) -> Option<u64> {
        self.shared.get_cluster_time_ms()
    }

    pub fn request_timeout(&self) -> Duration {
        self.shared.options.request_timeout
    }

    /// Opens a session whose root is the token's target.
    pub async fn open_session(&self, token: &Token) -> Result<Session, ClientError> {
        let saved = self.request_session(token, (SessionKey(rand::random()), None), true).await?;
        Session::register(&self.shared, saved, |_, _| {})
    }

    /// As [`Self::open_session`]. The session ends once it has made no request for `idle_timeout`, from a minute to 100 days.
    /// It makes requests while it awaits a reply or an event.
    pub async fn open_session_with_timeout(
        &self,
        token: &Token,
        idle_timeout: Duration,
    ) -> Result<Session, ClientError> {
        let saved = self.request_session(token, (SessionKey(rand::random()), Some(idle_timeout)), true).await?;
        Session::register(&self.shared, saved, |_, _| {})
    }

    /// Creates a session for [`Self::resume_session`]. While it exists, a repeat with the same `token` and `key` returns
    /// it again, in any process. `key` must be unpredictable.
    pub async fn create_session(&self, token: &Token, key: SessionKey) -> Result<SavedSession, ClientError> {
        self.create_session_with_timeout(token, key, None).await
    }

    /// As [`Self::create_session`], with the `idle_timeout` of [`Self::open_session_with_timeout`]. A repeat does not change it.
    pub async fn create_session_with_timeout(
        &self,
        token: &Token,
        key: SessionKey,
        idle_timeout: Option<Duration>,
    ) -> Result<SavedSession, ClientError> {
        self.request_session(token, (key, idle_timeout), false).await
    }

    async fn request_session(
        &self,
        token: &Token,
        (key, idle_timeout): (SessionKey, Option<Duration>),
        is_owner: bool,
    ) -> Result<SavedSession, ClientError> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let request_id = self.shared.update_state(|state, now| {
            let request_id = state.endpoint.sessions_mut().start_open(token, (key, idle_timeout), is_owner, now);
            state.open_waiters.insert(request_id, sender);
            request_id
        });
        let mut receiver = scopeguard::guard(receiver, |mut receiver| {
            self.shared.update_state(|state, _| {
                state.open_waiters.remove(&request_id);
                state.endpoint.sessions_mut().cancel_handshake(token.shard, request_id);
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
        Ok(SavedSession { credential: SessionCredential { session, key }, root_vat })
    }

    /// Takes over a session after a crash or from another client, and waits for its unconfirmed events. From then on, no
    /// ordinary call of an earlier client is admitted. If this client still owns the session, its calls continue.
    ///
    /// The key is checked on every call, so one client can serve mutually untrusting users.
    pub async fn resume_session(&self, saved: &SavedSession) -> Result<Session, ClientError> {
        let id = saved.credential.session;
        let session = Session::register(&self.shared, *saved, |state, now| {
            state.session_users.entry(id).or_default().resume_count += 1;
            state.endpoint.sessions_mut().restore_session(saved.credential, now);
        })?;
        defer!(self.shared.update_state(|state, now| {
            if let Some(users) = state.session_users.get_mut(&id) {
                users.resume_count -= 1;
                if users.resume_count == 0 {
                    state.endpoint.sessions_mut().cancel_restore(id, now);
                }
            }
        }));
        session.wait_for_probe().await?;
        Ok(session)
    }

    /// As [`Self::resume_session`] without the takeover, for numbered commands and for reading events. With the `epoch` of
    /// a [relayed claim](Self::relay_claim), it acts for that owner.
    pub async fn attach_session(&self, saved: &SavedSession, epoch: Option<u64>) -> Result<Session, ClientError> {
        let session = Session::register(&self.shared, *saved, |state, now| {
            state.endpoint.sessions_mut().attach_session(saved.credential, epoch, now);
        })?;
        if epoch.is_some() && session.epoch() != epoch {
            let reason = format!("this client still uses session {} with another epoch; retry", session.id());
            return Err(ClientError::Unavailable { reason });
        }
        session.wait_for_probe().await?;
        Ok(session)
    }

    /// Makes one attempt to claim a session for another client, as the HTTP API does.
    pub async fn relay_claim(
        &self,
        saved: &SavedSession,
        expected_epoch: u64,
        mode: ClaimMode,
    ) -> Result<ClaimAnswer, ClientError> {
        let ((sender, receiver), shard) = (tokio::sync::oneshot::channel(), saved.credential.session.shard());
        let request_id = self.shared.update_state(|state, now| {
            let request_id = state.endpoint.sessions_mut().relay_claim(saved.credential, expected_epoch, mode, now);
            state.claim_waiters.insert(request_id, sender);
            request_id
        });
        defer! {
            let mut state = self.shared.state.lock();
            state.claim_waiters.remove(&request_id);
            state.endpoint.sessions_mut().cancel_handshake(shard, request_id);
        }
        let answer =
            self.shared.wait_for_answer(self.shared.options.request_timeout, || format!("shard {shard}"), receiver);
        answer.await?.expect("a claim waiter is removed only by its own guard")
    }

    /// Sends `request` until it is answered. `secret` is that of the administrator token, or of the join token.
    pub async fn send_operator_request(
        &self,
        secret: [u8; 32],
        request: OperatorRequest,
    ) -> Result<OperatorResponse, ClientError> {
        self.send_operator_request_with_timeout(secret, request, self.shared.options.request_timeout).await
    }

    /// `timeout` starts again while the response may be waiting behind others on a slow link.
    pub(crate) async fn send_operator_request_with_timeout(
        &self,
        secret: [u8; 32],
        request: OperatorRequest,
        timeout: Duration,
    ) -> Result<OperatorResponse, ClientError> {
        let (sender, mut receiver) = tokio::sync::oneshot::channel();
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
        loop {
            let answer = self.shared.wait_for_answer(timeout, describe_receiver, &mut receiver).await;
            if answer.is_ok() || self.shared.update_state(|state, now| state.endpoint.can_time_out(request_id, now)) {
                return Ok(*answer?.expect("an operator waiter is removed only by its own guard")?);
            }
        }
    }
}
