//! The gateway's client of the cluster, and the sessions that recent requests used.
//!
//! All of it is a cache. It is created by a request and dropped when idle, together with its timers and connections.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kenvat_client::sans_io::{RoutingOptions, SessionOptions};
use kenvat_client::{Client, ClientError, ClientOptions, Profile, SavedSession, Session};
use kenvat_protocol::VatId;
use kenvat_protocol::client::{Holding, Party, select_evictions};
use kenvat_server::NodeHandle;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell};
use tokio_util::sync::CancellationToken;

use crate::error::{ApiError, ApiResult};

/// How long a request waits for a shard or a worker that does not answer.
pub const CLUSTER_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const PROBE_DELAY: Duration = Duration::from_millis(100);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// Workers read once per round, so a frame for each request would mostly cost system calls.
const BUSY_FRAME_INTERVAL: Duration = Duration::from_millis(1);
const MAX_CACHED_BYTES: usize = 256 << 20;
const SESSION_OVERHEAD_BYTES: usize = 4 << 10;

pub struct ClusterAccess {
    profile: Profile,
    cache: Mutex<Cache>,
}

struct Cache {
    /// For requests without and with an epoch. A client has one state for each session, which must send no command or confirmation
    /// of one kind of request as the other. The sweep task runs while a client is present.
    clients: [Option<Client>; 2],
    last_use_time: Instant,
    sessions: HashMap<CacheKey, CacheEntry>,
}

/// A session, and whether its requests have an epoch.
type CacheKey = (VatId, bool);

struct CacheEntry {
    attachment: Arc<Attachment>,
    request_count: usize,
    last_use_time: Instant,
}

#[derive(Default)]
struct Attachment {
    /// Requests try their keys one at a time, in order of arrival, so wrong keys cannot lock out the right one.
    session: OnceCell<(Session, Option<u64>)>,
    batch_arrived: Notify,
    /// When this node last answered a batch, with that batch's last sequence number and last event.
    last_answer: Mutex<Option<(Instant, [u64; 2])>>,
    /// When the session was loaded, if its saved events filled the inbox at once.
    full_load_time: Mutex<Option<Instant>>,
    eviction: CancellationToken,
    /// Is cancelled once the client has forgotten `session`.
    release: CancellationToken,
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.session.take();
        self.release.cancel();
    }
}

/// `future` is a reference, because each level of `async fn` would copy it and have room for that copy.
async fn run_until_evicted<T>(
    eviction: &CancellationToken,
    future: Pin<&mut impl Future<Output = ApiResult<T>>>,
) -> ApiResult<T> {
    eviction.run_until_cancelled(future).await.unwrap_or_else(|| {
        Err(ApiError::new_unavailable(format!(
            "this node has dropped the session from its cache: a request has a newer epoch, or unconfirmed events and unadmitted \
             commands exceed {MAX_CACHED_BYTES} bytes and this caller has the most"
        )))
    })
}

/// One request's use of a session whose key it has proved.
pub struct SessionLease {
    pub session: Session,
    /// Whether no other request was using the session here, so that its events may be going to another node.
    pub was_idle: bool,
    attachment: Arc<Attachment>,
}

impl SessionLease {
    /// Evicts the session and fails if its inbox is full and has no event after `after_index`. The inbox may hold replies
    /// that were confirmed through other nodes, which the next load omits.
    pub fn evict_if_blocked(&self, after_index: u64) -> ApiResult<()> {
        let was_loaded_full = self.attachment.full_load_time.lock().is_some_and(|time| time.elapsed() < IDLE_TIMEOUT);
        if was_loaded_full || !self.session.is_blocked_after(after_index) {
            return Ok(());
        }
        self.attachment.eviction.cancel();
        Err(ApiError::new_unavailable(format!("this node must reload the events of session {}", self.session.id())))
    }

    /// Records that a batch through `last_sequence` is being answered with all events that have arrived.
    pub fn record_answer(&self, last_sequence: u64) {
        let position = [last_sequence, self.session.position().last_event];
        *self.attachment.last_answer.lock() = Some((Instant::now(), position));
    }

    /// Returns whether a batch continues at once, exactly where this node's last answer ended. Then no other node has admitted a
    /// command or delivered an event since, so the events very probably still come here. If not, a probe fetches them.
    pub fn continues_answer(&self, last_sequence: u64, after_index: u64) -> bool {
        let last_answer = *self.attachment.last_answer.lock();
        last_answer
            .is_some_and(|(time, position)| position == [last_sequence, after_index] && time.elapsed() < PROBE_DELAY)
    }

    pub fn get_last_answer_time(&self) -> Option<Instant> {
        self.attachment.last_answer.lock().map(|(time, _)| time)
    }

    /// Ends the waits of the session's earlier batches, and returns a future that the next batch completes.
    pub fn supersede_batches(&self) -> impl Future<Output = ()> {
        self.attachment.batch_arrived.notify_waiters();
        self.attachment.batch_arrived.notified()
    }
}

impl ClusterAccess {
    pub fn new(node: &NodeHandle) -> Self {
        let mut address = node.listen_address();
        match address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        let ca_certificate = node.tls_material().ca_certificate_pem.clone();
        Self {
            profile: Profile { addresses: vec![address.to_string()], token: None, ca_certificate },
            cache: Mutex::new(Cache { clients: [None, None], last_use_time: Instant::now(), sessions: HashMap::new() }),
        }
    }

    pub fn session_count(&self) -> usize {
        self.cache.lock().sessions.len()
    }

    pub fn is_connected(&self) -> bool {
        self.cache.lock().is_connected()
    }

    pub fn get_cluster_time_ms(&self) -> Option<u64> {
        let clients = self.cache.lock().clients.clone();
        clients.iter().flatten().filter_map(Client::get_cluster_time_ms).min()
    }

    /// Returns the client for requests without an epoch.
    pub fn get_client(self: &Arc<Self>) -> Result<Client, ClientError> {
        self.select_client(false)
    }

    fn select_client(self: &Arc<Self>, has_epoch: bool) -> Result<Client, ClientError> {
        let mut cache = self.cache.lock();
        cache.last_use_time = Instant::now();
        if let Some(client) = &cache.clients[usize::from(has_epoch)] {
            return Ok(client.clone());
        }
        let client = Client::connect_lazily(&self.profile, create_client_options())?;
        if !cache.is_connected() {
            tokio::spawn(self.clone().sweep_until_idle());
        }
        Ok(cache.clients[usize::from(has_epoch)].insert(client).clone())
    }

    /// Verifies the key of `saved`, and runs `serve_request` with its session as the holder of `epoch` sees it.
    pub async fn run_in_session<T, Served: Future<Output = ApiResult<T>>>(
        self: &Arc<Self>,
        saved: SavedSession,
        epoch: Option<u64>,
        serve_request: impl FnOnce(SessionLease) -> Served,
    ) -> ApiResult<T> {
        let (key, mut obsolete_attachment) = ((saved.credential.session, epoch.is_some()), None);
        loop {
            if let Some(release) = obsolete_attachment.take() {
                CancellationToken::cancelled_owned(release).await;
            }
            let (attachment, was_idle) = self.begin_request(key);
            scopeguard::defer!(self.end_request(key));
            let eviction = &attachment.eviction;
            if !eviction.is_cancelled() {
                let (session, attached_epoch) =
                    run_until_evicted(eviction, pin!(self.attach_session(&attachment, saved, epoch))).await?;
                if attached_epoch > epoch {
                    return Err(ClientError::SessionTakenOver.into());
                } else if attached_epoch == epoch {
                    session.set_listening(true);
                    let lease = SessionLease { session, was_idle, attachment: attachment.clone() };
                    return run_until_evicted(eviction, pin!(serve_request(lease))).await;
                }
                // The earlier owner's pending commands and confirmations must not be sent with this epoch.
                eviction.cancel();
            }
            obsolete_attachment = Some(attachment.release.clone());
        }
    }

    async fn attach_session(
        self: &Arc<Self>,
        attachment: &Attachment,
        saved: SavedSession,
        epoch: Option<u64>,
    ) -> ApiResult<(Session, Option<u64>)> {
        let load_session = async || {
            let session = self.select_client(epoch.is_some())?.attach_session(&saved, epoch).await?;
            *attachment.full_load_time.lock() = session.is_blocked_after(u64::MAX).then(Instant::now);
            Ok::<_, ClientError>((session, epoch))
        };
        let (session, attached_epoch) = attachment.session.get_or_try_init(|| Box::pin(load_session())).await?;
        // An integer comparison takes the same time wherever the keys differ.
        if u128::from_ne_bytes(session.save().credential.key.0) != u128::from_ne_bytes(saved.credential.key.0) {
            return Err(
                ClientError::SessionEnded { reason: format!("no session {} has this key", session.id()) }.into()
            );
        }
        Ok((session.clone(), *attached_epoch))
    }

    fn begin_request(&self, key: CacheKey) -> (Arc<Attachment>, bool) {
        let create_entry =
            || CacheEntry { attachment: Arc::default(), request_count: 0, last_use_time: Instant::now() };
        let mut cache = self.cache.lock();
        let entry = cache.sessions.entry(key).or_insert_with(create_entry);
        entry.request_count += 1;
        (entry.attachment.clone(), entry.request_count == 1)
    }

    fn end_request(&self, key: CacheKey) {
        let mut cache = self.cache.lock();
        let entry = cache.sessions.get_mut(&key).expect("an entry stays while it has requests");
        entry.request_count -= 1;
        entry.last_use_time = Instant::now();
        match entry.attachment.session.get().filter(|_| !entry.attachment.eviction.is_cancelled()) {
            _ if entry.request_count > 0 => {}
            // The next request may go to another node, from which a listening session would take the events away.
            Some((session, _)) => session.set_listening(false),
            None => drop(cache.sessions.remove(&key)),
        }
    }

    async fn sweep_until_idle(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let mut cache = self.cache.lock();
            cache.evict_sessions();
            if cache.sessions.is_empty() && cache.last_use_time.elapsed() >= IDLE_TIMEOUT {
                (cache.clients, cache.sessions) = ([None, None], HashMap::new());
                return;
            }
        }
    }
}

impl Cache {
    fn is_connected(&self) -> bool {
        self.clients.iter().any(Option::is_some)
    }

    /// Drops expired sessions and, beyond [`MAX_CACHED_BYTES`], first unused sessions and then those of the party that
    /// holds the most.
    fn evict_sessions(&mut self) {
        let (mut used_sessions, mut unused_sessions) = (Vec::new(), Vec::new());
        for CacheEntry { attachment, request_count, last_use_time } in self.sessions.values() {
            let session = attachment.session.get().map(|(session, _)| session);
            let holding = Holding {
                key: &attachment.eviction,
                party: session.map_or(Party::ANONYMOUS, Session::party),
                size: SESSION_OVERHEAD_BYTES + session.map_or(0, Session::measure_buffered_bytes),
                rank: u64::MAX - last_use_time.elapsed().as_millis() as u64,
            };
            match request_count {
                0 if last_use_time.elapsed() >= IDLE_TIMEOUT => attachment.eviction.cancel(),
                0 => unused_sessions.push(holding),
                _ => used_sessions.push(holding),
            }
        }
        let free_bytes = MAX_CACHED_BYTES.saturating_sub(used_sessions.iter().map(|holding| holding.size).sum());
        for (holdings, capacity) in [(used_sessions, MAX_CACHED_BYTES), (unused_sessions, free_bytes)] {
            select_evictions(&holdings, capacity).into_iter().for_each(CancellationToken::cancel);
        }
        self.sessions.retain(|_, entry| entry.request_count > 0 || !entry.attachment.eviction.is_cancelled());
    }
}

/// A load balancer may send each request of a session to another node. Events then often go to the wrong node, so this
/// client asks for missing ones sooner than one that has its sessions to itself.
fn create_client_options() -> ClientOptions {
    let session = SessionOptions {
        probe_delay: PROBE_DELAY,
        max_resume_delay: Duration::from_secs(5),
        reorder_delay: Duration::from_millis(1),
        max_inbox_bytes: MAX_CACHED_BYTES / 2,
        confirms_after_release: false,
        ..SessionOptions::default()
    };
    let routing =
        RoutingOptions { gateway_count: 1, busy_frame_interval: BUSY_FRAME_INTERVAL, ..RoutingOptions::default() };
    ClientOptions { request_timeout: CLUSTER_TIMEOUT, session, routing, ..ClientOptions::default() }
}
