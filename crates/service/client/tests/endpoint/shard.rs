//! One shard of the real kernel, whose sessions call `echo.wat`.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use kenvat_client::Token;
use kenvat_client::protocol::client::ClientAddress;
use kenvat_client::protocol::session::{ClientHandle, Command, SessionRequest, SessionResponse};
use kenvat_client::protocol::state::MemoryState;
use kenvat_client::protocol::tables::SESSION_EVENTS;
use kenvat_client::protocol::{ConnectionId, ShardId, VatId};
use kenvat_harness::interface::{ByteString, Data};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, Timing};

pub const SHARD: ShardId = ShardId::ROOT;
/// Three replies of this size exceed what a session may save whatever its account's quota is.
pub const LARGE_PAYLOAD_BYTES: usize = 12 << 10;

static ECHO_MODULE: LazyLock<Vec<u8>> = LazyLock::new(|| wat::parse_str(include_str!("echo.wat")).unwrap());

/// `method` is `echo` or `defer`.
pub fn create_padded_call(method: &str, number: u64, size_bytes: usize) -> Command {
    let mut payload = number.to_le_bytes().to_vec();
    payload.resize(size_bytes, 0);
    let (method, payload, handles) = (method.to_owned(), payload.into(), Default::default());
    Command::Call { target_slot: 0, method, payload, handles, is_urgent: false }
}

pub fn create_call(number: u64) -> Command {
    create_padded_call("echo", number, 8)
}

pub fn create_deferred_call(number: u64) -> Command {
    create_padded_call("defer", number, 8)
}

/// Returns a call that makes its session the receiver of [`Shard::send_messages`].
pub fn create_listener_call(number: u64) -> Command {
    let mut command = create_call(number);
    if let Command::Call { handles, .. } = &mut command {
        handles.push(ClientHandle::Own(1));
    }
    command
}

pub fn decode_number(payload: &[u8]) -> u64 {
    u64::from_le_bytes(*payload.first_chunk().unwrap())
}

/// Its clock runs apart from the clients': the methods that call the vat take none of their time.
pub struct Shard {
    /// Keeps the released commands of a full session waiting, as a full disk does.
    pub loses_releases: bool,
    harness: Harness,
    vat: Handle,
    pub token: Token,
}

impl Shard {
    pub fn new() -> Self {
        let mut harness = Harness::new(HarnessOptions { shard_count: 1, ..HarnessOptions::default() });
        let (client_latency, commit_latency, iteration_time) =
            (Duration::ZERO, Duration::ZERO, Duration::from_micros(100));
        harness.cluster().set_timing(Timing { client_latency, commit_latency, iteration_time, ..Timing::LOCAL });
        let home = harness.create_account("alice");
        let vat = harness.spawn(home, &ECHO_MODULE, &NoArguments).unwrap().root;
        let token = harness.export_token(home, vat).unwrap();
        Self { loses_releases: false, harness, vat, token }
    }

    /// `connection` identifies the client. A millisecond of [`Self::run_for`] answers the request.
    pub fn send_request(&mut self, connection: usize, request: SessionRequest) {
        if self.loses_releases && matches!(request, SessionRequest::Release { .. }) {
            return;
        }
        let from = ClientAddress { connection: ConnectionId(connection as u64 + 1), ..ClientAddress::default() };
        self.harness.cluster().send_request_from(from, SHARD, request);
    }

    pub fn poll_response(&mut self) -> Option<(usize, SessionResponse)> {
        let (address, response) = self.harness.cluster().poll_addressed_response()?;
        Some((address.connection.0 as usize - 1, response))
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.harness.advance_time(duration);
    }

    pub fn replace_leader(&mut self) {
        self.harness.crash_all_shards();
    }

    pub fn list_executed_calls(&mut self) -> Vec<u64> {
        let records: ByteString = self.harness.call(self.vat, "history", &NoArguments).unwrap();
        records.0.chunks(8).map(decode_number).collect()
    }

    pub fn answer_deferred_call(&mut self) {
        self.harness.call::<()>(self.vat, "answer", &NoArguments).unwrap();
    }

    pub fn send_messages(&mut self, count: usize, padding_bytes: usize) {
        for _ in 0..count {
            self.harness.call::<()>(self.vat, "notify", &(ByteString(vec![0; padding_bytes]),)).unwrap();
        }
    }

    /// While the quota is low, a session with three unconfirmed replies of [`LARGE_PAYLOAD_BYTES`] admits no call.
    pub fn set_low_event_quota(&mut self, is_low: bool) {
        let quotas = BTreeMap::from([("max_session_event_bytes".to_owned(), if is_low { 1_u64 } else { 1 << 32 })]);
        self.harness.call::<Data>(self.harness.administration(), "set_quotas", &("alice", quotas)).unwrap();
    }

    pub fn count_saved_events(&mut self, session: VatId) -> usize {
        let keys = self.harness.cluster().get_state(SHARD).values.keys();
        keys.filter(|key| key.table == SESSION_EVENTS && key.parts[0] == session.index()).count()
    }

    pub fn copy_state(&mut self) -> MemoryState {
        self.harness.cluster().get_state(SHARD).clone()
    }

    /// Loses all that has committed since `state` was copied.
    pub fn roll_back(&mut self, state: MemoryState) {
        let cluster = self.harness.cluster();
        cluster.stop_shard(SHARD);
        *cluster.get_state(SHARD) = state;
        cluster.start_shard(SHARD);
    }
}
