//! A synchronous client for an in-process cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_interface::{ByteString, Decode, Encode, Error, Handle, NoArguments, Result, Status, encode_payload};
pub use kenvat_protocol::drain::DrainOptions;
use kenvat_protocol::session::{
    ClientHandle, Command, ROOT_SLOT, SessionCredential, SessionKey, SessionRequest, SessionResponse,
};
use kenvat_protocol::throttle::Throttle;
use kenvat_protocol::{HashMap, ShardId, Timestamp, Token, TokenHash, VatId};
use rand::Rng;

use crate::session::{Payload, ReceivedMessage, Session};
use crate::{Cluster, HarnessOptions};

/// The virtual time after which waiting panics.
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);
const RESUME_INTERVAL: Duration = Duration::from_millis(200);

/// A call whose reply has not been taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingCall {
    pub session: VatId,
    /// The number of the call in that session.
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SpawnOptions {
    pub is_upgradable: bool,
    /// `None` places an account's first vat on its home's shard, and later ones on the shards in rotation.
    pub shard: Option<ShardId>,
}

#[derive(Encode)]
#[value(crate = kenvat_interface)]
struct SpawnArguments<'a> {
    code: String,
    arguments: &'a dyn Encode,
    upgradable: bool,
    shard: Option<u32>,
}

#[derive(Encode)]
#[value(crate = kenvat_interface)]
struct UpgradeArguments {
    code: ByteString,
    drain_timeout_ms: Option<u64>,
    drop_tasks: bool,
}

#[derive(Clone, Copy, Debug, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct SpawnedVat {
    pub root: Handle,
    pub control: Handle,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct CreatedLedger {
    root: Handle,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct TokenLocation {
    shard: u32,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct LogEntry {
    text: String,
}

/// Returns a reference to an object of the test, for use as an argument. [`Harness::wait_for_message`] returns the calls
/// that it receives.
pub const fn create_own_handle(object_id: u64) -> Handle {
    Handle { kind: Handle::OWN, value: object_id }
}

/// An in-process cluster and its clients.
///
/// A reference is a [`Handle`] that belongs to one session, and can be an argument only in calls of that session. Virtual
/// time passes only inside the methods that wait. They panic after five minutes of it.
pub struct Harness {
    cluster: Cluster,
    sessions: BTreeMap<VatId, Session>,
    administration: Handle,
    /// The session and its root vat, by request id.
    open_results: HashMap<u64, Result<(VatId, VatId)>>,
    last_resume: Timestamp,
    resumed_restart_count: u64,
    throttle: Throttle,
}

impl Default for Harness {
    fn default() -> Self {
        Self::new(HarnessOptions::default())
    }
}

impl Harness {
    pub fn new(options: HarnessOptions) -> Self {
        let mut harness = Self {
            cluster: Cluster::new(options),
            sessions: BTreeMap::new(),
            administration: Handle::NONE,
            open_results: HashMap::default(),
            last_resume: Timestamp::ZERO,
            resumed_restart_count: 0,
            throttle: Throttle::default(),
        };
        harness.administration = harness.open_session(harness.cluster.admin_token()).expect("the token is valid");
        harness
    }

    /// Returns the shards, for faults and metrics.
    pub fn cluster(&mut self) -> &mut Cluster {
        &mut self.cluster
    }

    /// Returns the operator's administration object.
    pub fn administration(&self) -> Handle {
        self.administration
    }

    /// Returns the time that contracts see, in microseconds since the Unix epoch.
    pub fn get_time_us(&self) -> u64 {
        self.cluster.clock().unix_time_us
    }

    /// Creates an account and returns its home, in a new session. Panics if `name` is invalid or taken.
    pub fn create_account(&mut self, name: &str) -> Handle {
        self.try_create_account(name).unwrap_or_else(|error| panic!("account {name:?}: {error}"))
    }

    pub fn try_create_account(&mut self, name: &str) -> Result<Handle> {
        self.request_token(self.administration, "create_account", &name).and_then(|token| self.open_session(token))
    }

    /// Exports a token for `reference` through `home`.
    pub fn export_token(&mut self, home: Handle, reference: Handle) -> Result<Token> {
        self.request_token(home, "export_token", &reference)
    }

    /// Calls a built-in method that takes `subject` and the hash of a new token.
    pub fn request_token(&mut self, target: Handle, method: &str, subject: &dyn Encode) -> Result<Token> {
        let secret: [u8; 32] = self.cluster.rng().random();
        let hash = ByteString(TokenHash::from_secret(&secret).0.into());
        let TokenLocation { shard } = self.call(target, method, &(subject, hash))?;
        Ok(Token { shard: ShardId(shard), secret })
    }

    /// Opens a session and returns the target of `token`.
    pub fn open_session(&mut self, token: Token) -> Result<Handle> {
        let (request_id, key) = (self.cluster.rng().random(), SessionKey(self.cluster.rng().random()));
        let mut next_attempt = Timestamp::ZERO;
        let (id, root_vat) = self.wait_until("the session opens", |harness| {
            if next_attempt <= harness.cluster.clock().now {
                next_attempt = harness.cluster.clock().now + RESUME_INTERVAL;
                let request =
                    SessionRequest::Open { request_id, token_secret: token.secret, key, idle_timeout_ms: None };
                harness.cluster.send_request(token.shard, request);
            }
            harness.open_results.remove(&request_id)
        })?;
        let session = Session::new(SessionCredential { session: id, key }, root_vat);
        Ok(self.sessions.entry(id).or_insert(session).create_handle(ROOT_SLOT))
    }

    /// Closes the session that holds `reference`.
    pub fn close_session(&mut self, reference: Handle) {
        let credential = self.get_session(reference).credential;
        self.wait_until("the session closes", |harness| {
            harness
                .cluster
                .send_request(credential.session.shard(), SessionRequest::Close { credential, epoch: Some(0) });
            harness.get_session(reference).end_reason.is_some().then_some(())
        });
    }

    /// Uploads `module` and starts a vat with a tuple of `arguments`.
    pub fn spawn(&mut self, home: Handle, module: &[u8], arguments: &dyn Encode) -> Result<SpawnedVat> {
        self.spawn_with_options(home, module, arguments, SpawnOptions::default())
    }

    pub fn spawn_with_options(
        &mut self,
        home: Handle,
        module: &[u8],
        arguments: &dyn Encode,
        options: SpawnOptions,
    ) -> Result<SpawnedVat> {
        let code = self.call(home, "upload", &(ByteString(module.into()),))?;
        let (upgradable, shard) = (options.is_upgradable, options.shard.map(|shard| shard.0));
        self.call(home, "spawn", &(SpawnArguments { code, arguments, upgradable, shard },))
    }

    /// Replaces a vat's code once its tasks have finished, or fails if some remain after 10 s of virtual time.
    pub fn upgrade_vat(&mut self, control: Handle, module: &[u8]) -> Result {
        self.upgrade_vat_with_options(control, module, DrainOptions::default())
    }

    pub fn upgrade_vat_with_options(&mut self, control: Handle, module: &[u8], options: DrainOptions) -> Result {
        let (code, drop_tasks) = (ByteString(module.into()), options.drop_tasks);
        let drain_timeout_ms = options.timeout_ms();
        self.call(control, "upgrade", &(UpgradeArguments { code, drain_timeout_ms, drop_tasks },))
    }

    /// Creates a ledger from [`kenvat_interface::LedgerOptions`] and returns its mint.
    pub fn create_ledger(&mut self, home: Handle, options: &dyn Encode) -> Result<Handle> {
        self.call(home, "create_ledger", &(options,)).map(|ledger: CreatedLedger| ledger.root)
    }

    /// Returns the text of the vat's retained log entries.
    pub fn read_logs(&mut self, control: Handle) -> Result<Vec<String>> {
        let entries: Vec<LogEntry> = self.call(control, "get_logs", &NoArguments)?;
        Ok(entries.into_iter().map(|entry| entry.text).collect())
    }

    /// Passes `reference` from its session, whose root must be a home, to that of `recipient_home`.
    pub fn share_reference(&mut self, reference: Handle, recipient_home: Handle) -> Result<Handle> {
        const NAME: &str = "shared-by-harness";
        let home = self.get_session(reference).create_handle(ROOT_SLOT);
        let path: String = self.call(home, "publish", &(NAME, reference))?;
        let shared_reference = self.call(recipient_home, "lookup", &(path,))?;
        self.call(home, "unpublish", &(NAME,)).map(|()| shared_reference)
    }

    /// Returns `reference`, narrowed to `methods` and to the time before `expiry_us`.
    pub fn attenuate(&mut self, reference: Handle, methods: Option<&[&str]>, expiry_us: Option<u64>) -> Result<Handle> {
        let methods = methods.map(|methods| methods.iter().map(|&method| method.to_owned()).collect());
        let call = self.submit_command(reference, Command::Attenuate { slot: reference.value, methods, expiry_us });
        self.wait_for_reply(call)
    }

    pub fn get_vat_id(&self, reference: Handle) -> VatId {
        self.get_session(reference).vats_by_slot[&reference.value]
    }

    /// Calls `method` with a tuple of `arguments`, or [`NoArguments`], and waits for the result.
    pub fn call<T: for<'a> Decode<'a>>(&mut self, target: Handle, method: &str, arguments: &dyn Encode) -> Result<T> {
        let call = self.start_call(target, method, arguments);
        self.wait_for_reply(call)
    }

    /// Sends a call without waiting. The calls of one session to one vat arrive in order.
    pub fn start_call(&mut self, target: Handle, method: &str, arguments: &dyn Encode) -> PendingCall {
        self.submit_call(target, method, arguments, false)
    }

    /// As [`Self::start_call`], for a call such as a cancel, which is never shed and has twice the limits.
    pub fn start_urgent_call(&mut self, target: Handle, method: &str, arguments: &dyn Encode) -> PendingCall {
        self.submit_call(target, method, arguments, true)
    }

    /// Returns whether a client that follows the cluster's advice would now refuse a call through `reference`.
    pub fn is_throttled(&self, reference: Handle) -> bool {
        !self.throttle.is_open(&self.get_session(reference).advice, self.cluster.clock().now)
    }

    fn submit_call(&mut self, target: Handle, method: &str, arguments: &dyn Encode, is_urgent: bool) -> PendingCall {
        let (payload, handles) = encode_payload(arguments);
        let convert_handle = |handle: Handle| match handle.kind {
            Handle::OWN => ClientHandle::Own(handle.value),
            session if session == target.kind => ClientHandle::Slot(handle.value),
            _ => panic!("an argument of {method} belongs to another session; pass it on with share_reference"),
        };
        let (method, payload, handles) =
            (method.into(), payload.into(), handles.into_iter().map(convert_handle).collect());
        self.submit_command(target, Command::Call { target_slot: target.value, method, payload, handles, is_urgent })
    }

    /// Submits any command to the session that holds `reference`.
    pub fn submit_command(&mut self, reference: Handle, command: Command) -> PendingCall {
        let session = self.get_session(reference).credential.session;
        let sequence = self.sessions.get_mut(&session).expect("it exists").submit_command(command, &mut self.cluster);
        PendingCall { session, sequence }
    }

    /// Takes the reply to `call` if it has arrived. The end of the session gives [`Status::Abandoned`].
    pub fn poll_reply<T: for<'a> Decode<'a>>(&mut self, call: PendingCall) -> Option<Result<T>> {
        Some(self.poll_payload(call)?.and_then(Payload::decode))
    }

    /// As [`Self::poll_reply`], without decoding.
    pub fn poll_payload(&mut self, call: PendingCall) -> Option<Result<Payload>> {
        let session = self.sessions.get_mut(&call.session)?;
        let create_end_error = || session.end_reason.as_ref().map(|reason| Err(Error::new(Status::Abandoned, reason)));
        session.replies.remove(&call.sequence).or_else(create_end_error)
    }

    pub fn wait_for_reply<T: for<'a> Decode<'a>>(&mut self, call: PendingCall) -> Result<T> {
        self.wait_until("the reply arrives", |harness| harness.poll_reply(call))
    }

    /// Takes the oldest call to an own object of the session that holds `reference`, if one has arrived.
    pub fn poll_message(&mut self, reference: Handle) -> Option<ReceivedMessage> {
        self.sessions.get_mut(&VatId(reference.kind))?.messages.pop_front()
    }

    pub fn wait_for_message(&mut self, reference: Handle) -> ReceivedMessage {
        self.wait_until("a message arrives", |harness| harness.poll_message(reference))
    }

    /// Runs until every call and every message that it caused has been handled. Pending timers stay pending.
    pub fn run_until_idle(&mut self) {
        self.wait_until("the cluster is idle", |harness| {
            (harness.cluster.is_idle() && !harness.sessions.values().any(Session::has_unadmitted_commands))
                .then_some(())
        });
    }

    /// Runs for `duration` of virtual time. Idle time costs nothing.
    pub fn advance_time(&mut self, duration: Duration) {
        let start = self.cluster.clock().now;
        while self.cluster.clock().now < start + duration {
            self.run_step(start + duration, RESUME_INTERVAL.max(self.last_resume - start));
        }
    }

    /// Crashes and restarts the shard of the vat that `reference` points into.
    pub fn crash_shard_of(&mut self, reference: Handle) {
        self.cluster.crash_shard(self.get_vat_id(reference).shard());
    }

    pub fn crash_all_shards(&mut self) {
        self.cluster.shard_ids().for_each(|shard| self.cluster.crash_shard(shard));
    }

    /// Runs until `poll` returns a value. `condition` describes it for the panic after a timeout.
    pub fn wait_until<T>(&mut self, condition: &str, mut poll: impl FnMut(&mut Self) -> Option<T>) -> T {
        let deadline = self.cluster.clock().now + WAIT_TIMEOUT;
        loop {
            if let Some(value) = poll(self) {
                return value;
            }
            if self.cluster.clock().now >= deadline {
                let alarms: Vec<_> = self.cluster.get_statuses().flat_map(|status| status.alarms).collect();
                panic!("timeout after {WAIT_TIMEOUT:?} of virtual time, waiting until {condition}; alarms: {alarms:?}");
            }
            self.run_step(deadline, RESUME_INTERVAL);
        }
    }

    fn get_session(&self, reference: Handle) -> &Session {
        let session = self.sessions.get(&VatId(reference.kind));
        session.unwrap_or_else(|| panic!("{reference:?} is not a reference that this harness has returned"))
    }

    fn run_step(&mut self, time_limit: Timestamp, resume_interval: Duration) {
        let (now, restart_count) = (self.cluster.clock().now, self.cluster.restart_count());
        if self.last_resume + resume_interval <= now || self.resumed_restart_count != restart_count {
            (self.last_resume, self.resumed_restart_count) = (now, restart_count);
            let open_sessions = self.sessions.values().filter(|session| session.end_reason.is_none());
            open_sessions.for_each(|session| session.send_resume(&mut self.cluster));
        }
        self.cluster.run_step(time_limit.min(self.last_resume + resume_interval));
        while let Some(response) = self.cluster.poll_response() {
            self.handle_response(response);
        }
    }

    fn handle_response(&mut self, response: SessionResponse) {
        match response {
            SessionResponse::Opened { request_id, session, root_vat, .. } => {
                self.open_results.insert(request_id, Ok((session, root_vat)));
            }
            SessionResponse::OpenRefused { request_id, status, reason } => {
                let status = Status::from_code(status).expect("the kernel sends known status codes");
                self.open_results.insert(request_id, Err(Error::new(status, reason)));
            }
            SessionResponse::Event { session, event } => {
                self.sessions
                    .entry(session)
                    .and_modify(|session| session.handle_event(event, self.cluster.clock().now));
            }
            SessionResponse::Resumed { session, probe_id, admitted_sequence, .. } => {
                self.sessions
                    .entry(session)
                    .and_modify(|session| session.resend_commands(probe_id, admitted_sequence, &mut self.cluster));
            }
            SessionResponse::Throttled { session, account, window } => {
                if let Some(session) = self.sessions.get_mut(&session) {
                    self.throttle.record_advice(&mut session.advice, account, window, self.cluster.clock().now);
                }
            }
            SessionResponse::EarlyReply { .. }
            | SessionResponse::CallReported { .. }
            | SessionResponse::RepliesReported { .. }
            | SessionResponse::RepliesConfirmed { .. }
            | SessionResponse::ClaimAnswered { .. }
            | SessionResponse::Superseded { .. }
            | SessionResponse::EventsSkipped { .. } => {}
            SessionResponse::Ended { session, reason, .. } => {
                self.sessions.entry(session).and_modify(|session| _ = session.end_reason.get_or_insert(reason));
            }
        }
    }
}
