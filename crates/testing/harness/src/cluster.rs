//! Several shards on one virtual clock, at the level of the session protocol.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use kenvat_kernel::{DiskUse, KernelInput, Runtime, Shard, StorageAllowance};
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::cluster::AdminToken;
use kenvat_protocol::operator::{ShardAnswer, ShardQuery};
use kenvat_protocol::session::{SessionRequest, SessionResponse};
use kenvat_protocol::state::MemoryState;
use kenvat_protocol::status::ShardStatus;
use kenvat_protocol::versions::FormatVersion;
use kenvat_protocol::{Clock, ShardId, Timestamp, Token};
use kenvat_sandbox::{Engine, EngineOptions, ExecutionMode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::failures::{print_failure, reset_failure_count};
use crate::network::{Delivery, Network};
use crate::shard_host::ShardHost;
use crate::{Faults, HarnessOptions, Timing};

/// 2030-01-01 at midnight UTC.
const START_UNIX_TIME_US: u64 = 1_893_456_000_000_000;

/// Shared by all tests of a process, so that each module is translated once. Outcomes do not depend on its cache.
static ENGINE: LazyLock<Engine> = LazyLock::new(|| Engine::new(EngineOptions::default()));
static COMPILING_ENGINE: LazyLock<Engine> =
    LazyLock::new(|| Engine::new(EngineOptions { mode: ExecutionMode::Compiled, ..EngineOptions::default() }));

/// The shards behind a [`crate::Harness`]. Each has its own runtime, as if it were on its own node.
pub struct Cluster {
    hosts: Vec<ShardHost>,
    network: Network,
    responses: VecDeque<SessionResponse>,
    addressed_responses: VecDeque<(ClientAddress, SessionResponse)>,
    now: Timestamp,
    clock_offset_us: i64,
    admin_token: Token,
    restart_count: u64,
}

impl Cluster {
    pub fn new(options: HarnessOptions) -> Self {
        let HarnessOptions { shard_count, seed, faults, is_compiled, mut kernel, format_version } = options;
        // A job would make the timing depend on what other tests have left in the engine's cache.
        kernel.vats.max_inline_module_bytes = usize::MAX;
        kernel.vats.report_failure.get_or_insert(print_failure);
        reset_failure_count();
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let admin_token = Token { shard: ShardId::ROOT, secret: rng.random() };
        let create_host = |id| {
            let mut runtime = Runtime::new(
                if is_compiled { COMPILING_ENGINE.clone() } else { ENGINE.clone() },
                kernel.clone(),
                admin_token.to_hash(),
                rng.random(),
            );
            runtime.set_format_version(format_version);
            let mut host = ShardHost::new(ShardId(id), shard_count, runtime);
            host.open_shard(Clock { now: Timestamp::ZERO, unix_time_us: START_UNIX_TIME_US });
            host
        };
        let hosts = (1..=shard_count).map(create_host).collect();
        let network = Network::new(faults, rng);
        Self {
            hosts,
            network,
            responses: VecDeque::new(),
            addressed_responses: VecDeque::new(),
            now: Timestamp::ZERO,
            clock_offset_us: 0,
            admin_token,
            restart_count: 0,
        }
    }

    pub fn clock(&self) -> Clock {
        Clock { now: self.now, unix_time_us: (START_UNIX_TIME_US + self.now.0).strict_add_signed(self.clock_offset_us) }
    }

    /// Makes all wall clocks wrong by `offset_us`.
    pub fn set_clock_offset(&mut self, offset_us: i64) {
        self.clock_offset_us = offset_us;
    }

    /// Asks every running shard to reset its time, as `kenvat cluster reset-time --yes` does.
    pub fn reset_time(&mut self) {
        self.request_time_reset(1);
    }

    /// Repeats that request, as the command does until every shard has committed it.
    pub fn repeat_time_reset(&mut self) {
        self.request_time_reset(0);
    }

    fn request_time_reset(&mut self, generation_step: u32) {
        let (clock, max_lead) = (self.clock(), Duration::from_secs(2));
        let generation = generation_step + self.get_statuses().map(|status| status.time_generation).max().unwrap_or(0);
        let highest_time_us = self.get_statuses().map(|status| status.time_us).max().unwrap_or(0);
        for host in &mut self.hosts {
            host.call_shard(clock, |shard, context| shard.reset_time(max_lead, (generation, highest_time_us), context));
        }
    }

    /// Answers an operator's `query` from the present state of the running `shard`.
    pub fn query_shard(&mut self, shard: ShardId, query: &ShardQuery) -> Option<ShardAnswer> {
        let clock = self.clock();
        self.get_host(shard).call_shard(clock, |shard, context| shard.answer_query(query, context))
    }

    pub fn admin_token(&self) -> Token {
        self.admin_token
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (1..=self.hosts.len() as u32).map(ShardId)
    }

    /// Returns how often a shard has been started again.
    pub fn restart_count(&self) -> u64 {
        self.restart_count
    }

    pub(crate) fn rng(&mut self) -> &mut ChaCha8Rng {
        &mut self.network.rng
    }

    fn get_host(&mut self, shard: ShardId) -> &mut ShardHost {
        &mut self.hosts[shard.0 as usize - 1]
    }

    pub fn set_faults(&mut self, faults: Faults) {
        self.network.faults = faults;
    }

    pub fn set_timing(&mut self, timing: Timing) {
        self.network.timing = timing;
    }

    /// Replaces the timing of the commits and the work of `shard`, or with `None` restores it.
    pub fn set_shard_timing(&mut self, shard: ShardId, timing: Option<Timing>) {
        self.get_host(shard).timing = timing;
    }

    /// While paused, `shard` runs on but commits nothing, like a leader without a quorum.
    pub fn set_commits_paused(&mut self, shard: ShardId, is_paused: bool) {
        self.get_host(shard).are_commits_paused = is_paused;
    }

    /// Tells every running shard that its disk is nearly full, or with `None` that it no longer is.
    pub fn set_spare_disk_bytes(&mut self, spare_bytes: Option<u64>) {
        self.set_storage_allowance(StorageAllowance { spare_bytes, ..StorageAllowance::default() });
    }

    /// Describes the disk to every running shard.
    pub fn set_storage_allowance(&mut self, allowance: StorageAllowance) {
        self.hosts.iter_mut().flat_map(|host| &mut host.shard).for_each(|shard| shard.set_storage_allowance(allowance));
    }

    /// Divides a disk that holds all running shards and has `pool_bytes` beyond its reserve, as a worker does. Returns its spare space.
    pub fn divide_disk(&mut self, pool_bytes: u64) -> u64 {
        let mut shards = Vec::from_iter(self.hosts.iter_mut().flat_map(|host| &mut host.shard));
        let disk_uses = Vec::from_iter(shards.iter().map(|shard| shard.get_disk_use()));
        let spare_bytes = pool_bytes.saturating_sub(disk_uses.iter().map(|disk_use| disk_use.granted_bytes).sum());
        let accounts = DiskUse::list_exhausted_accounts(disk_uses.iter(), spare_bytes);
        shards.iter_mut().for_each(|shard| shard.set_exhausted_accounts(&accounts.iter().copied().collect()));
        spare_bytes
    }

    /// Gives every worker a cluster map with `token`.
    pub fn set_admin_token(&mut self, token: AdminToken) {
        self.hosts.iter_mut().for_each(|host| host.runtime.set_admin_token(token));
    }

    /// Gives every worker a cluster map whose active format is `version`, as `finalize-upgrade` does.
    pub fn set_format_version(&mut self, version: FormatVersion) {
        self.hosts.iter_mut().for_each(|host| host.runtime.set_format_version(version));
    }

    /// Discards the memory of `shard` and some of its uncommitted batches. Input to it is lost until it starts again.
    pub fn stop_shard(&mut self, shard: ShardId) {
        self.hosts[shard.0 as usize - 1].stop_shard(&mut self.network.rng);
    }

    /// Opens `shard` from its committed state, and announces its new leader.
    pub fn start_shard(&mut self, shard: ShardId) {
        let clock = self.clock();
        self.get_host(shard).open_shard(clock);
        self.restart_count += 1;
        for to in self.shard_ids() {
            self.network.send_delivery(Delivery::LeaderChange { peer: shard, to }, self.now);
        }
    }

    pub fn crash_shard(&mut self, shard: ShardId) {
        self.stop_shard(shard);
        self.start_shard(shard);
    }

    /// Stops all shards, and starts them without `legacy_ledger_module`, so that they convert their Wasm ledgers.
    pub fn restart_with_native_ledger(&mut self) {
        self.shard_ids().for_each(|shard| self.stop_shard(shard));
        self.hosts.iter_mut().for_each(|host| host.runtime.remove_legacy_ledger_module());
        self.shard_ids().for_each(|shard| self.start_shard(shard));
    }

    /// Makes the next start of `shard` adopt its resident vats from a standby, as after a hand-over.
    pub fn prepare_standby(&mut self, shard: ShardId) {
        let clock = self.clock();
        self.get_host(shard).prepare_standby(clock);
    }

    /// Gives the worker of `shard` a cluster map with only the first `shard_count` shards.
    pub fn set_known_shard_count(&mut self, shard: ShardId, shard_count: u32) {
        assert!(shard_count as usize <= self.hosts.len(), "shard_count {shard_count} exceeds the number of shards");
        self.get_host(shard).shard_count = shard_count;
    }

    /// Returns the committed state of `shard`. Change it only while the shard is stopped.
    pub fn get_state(&mut self, shard: ShardId) -> &mut MemoryState {
        &mut self.get_host(shard).state
    }

    /// Returns the status of every running shard.
    pub fn get_statuses(&self) -> impl Iterator<Item = ShardStatus> {
        self.hosts.iter().filter_map(|host| host.shard.as_ref()).map(Shard::get_status)
    }

    /// Sums a metric, such as `turns_total` or `batch_bytes_total`. A crash resets the counters of its shard.
    pub fn sum_metric(&self, name: &str) -> u64 {
        let get_metric = |status: ShardStatus| match status.metrics.get(name) {
            Some(&value) => value,
            None => panic!("unknown metric {name:?}; expected one of {:?}", status.metrics.keys()),
        };
        self.get_statuses().map(get_metric).sum()
    }

    pub fn send_request(&mut self, to: ShardId, request: SessionRequest) {
        self.send_requests(to, vec![request]);
    }

    pub(crate) fn send_requests(&mut self, to: ShardId, requests: Vec<SessionRequest>) {
        if !requests.is_empty() {
            self.network.send_delivery(Delivery::Requests { from: ClientAddress::default(), to, requests }, self.now);
        }
    }

    /// Sends a request of another client than the harness, whose address is the default one.
    pub fn send_request_from(&mut self, from: ClientAddress, to: ShardId, request: SessionRequest) {
        self.network.send_delivery(Delivery::Requests { from, to, requests: vec![request] }, self.now);
    }

    /// Returns the next response to a client of [`Self::send_request_from`].
    pub fn poll_addressed_response(&mut self) -> Option<(ClientAddress, SessionResponse)> {
        self.addressed_responses.pop_front()
    }

    pub fn poll_response(&mut self) -> Option<SessionResponse> {
        self.responses.pop_front()
    }

    /// Returns whether every message has been handled, so that only timers can cause further turns.
    pub fn is_idle(&self) -> bool {
        let is_host_idle =
            |host: &ShardHost| host.next_commit_time() == Timestamp::MAX && host.next_deadline() > self.now;
        self.network.next_deadline() == Timestamp::MAX
            && self.hosts.iter().all(is_host_idle)
            && ["outbox_messages", "runnable_messages", "converting_shards"]
                .iter()
                .all(|name| self.sum_metric(name) == 0)
    }

    /// Advances the clock to the next event, but not beyond `time_limit`, and runs every shard once.
    pub fn run_step(&mut self, time_limit: Timestamp) {
        let deadline = self.hosts.iter().map(ShardHost::next_deadline).fold(self.network.next_deadline(), Ord::min);
        self.now = deadline.max(self.now + self.network.timing.iteration_time).min(time_limit).max(self.now);
        while let Some(delivery) = self.network.poll_delivery(self.now) {
            self.handle_delivery(delivery);
        }
        let clock = self.clock();
        for (index, shard) in self.shard_ids().enumerate() {
            if self.hosts[index].busy_until > self.now {
                continue;
            }
            let mut inputs = std::mem::take(&mut self.hosts[index].pending_inputs);
            self.hosts[index].call_shard(clock, |shard, context| shard.handle_inputs(&mut inputs, context));
            let Network { rng, faults, .. } = &mut self.network;
            if self.hosts[index].next_commit_time() <= self.now && rng.random_bool(faults.crash_probability) {
                self.crash_shard(shard);
            }
            self.hosts[index].run_iteration(clock, &mut self.network);
        }
    }

    fn handle_delivery(&mut self, delivery: Delivery) {
        match delivery {
            Delivery::Packet { from, to, packet } => {
                self.get_host(to).pending_inputs.push(KernelInput::Packet { from, packet })
            }
            Delivery::LeaderChange { peer, to } => {
                self.get_host(to).pending_inputs.push(KernelInput::LeaderChange { peer })
            }
            Delivery::Requests { from, to, requests } => {
                let inputs = requests.into_iter().map(|request| KernelInput::Request { from, request });
                self.get_host(to).pending_inputs.extend(inputs);
            }
            Delivery::Response(to, response) if to == ClientAddress::default() => self.responses.push_back(response),
            Delivery::Response(to, response) => self.addressed_responses.push_back((to, response)),
        }
    }
}
