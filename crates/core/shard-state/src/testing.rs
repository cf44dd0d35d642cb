//! A [`Host`] in memory, for the tests of native services.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kenvat_protocol::message::{ExpiryOrigin, Message, ReplyTarget, ShardTime};
use kenvat_protocol::state::{MemoryState, StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::versions::{FormatVersion, RELEASE_VERSIONS};
use kenvat_protocol::{AccountId, BatchId, HashMap, OverloadCause, ShardId, Timestamp, VatId};

pub use crate::usage_log::invariants::assert_bounded_usage_journal;
use crate::{AccountQuotas, Accounts, Admission, Flow, Host, Quotas, StateOverlay, Usage, VatStatus};

/// One shard with a manual clock. It admits every call, and collects the messages that it is given.
pub struct MemoryHost {
    pub time: ShardTime,
    /// How far `time` is ahead of the cluster's time.
    pub time_lead_us: u64,
    pub steady_time_us: u64,
    pub format_version: FormatVersion,
    pub shard_count: u32,
    pub id_epoch: u32,
    pub admin_token_generation: u64,
    /// The committed state.
    pub state: MemoryState,
    pub messages: Vec<Message>,
    /// The vats that are not running.
    pub vat_statuses: HashMap<VatId, VatStatus>,
    /// The flows that exceed their windows.
    pub congested_flows: Vec<Flow>,
    /// Whether large replies can be saved, for all receivers.
    pub has_reply_space: bool,
    /// How many more times [`Host::start_measurement`] finds time.
    pub remaining_step_count: u64,
    quotas: Quotas,
    accounts: Accounts,
    overlay: StateOverlay,
    last_batch: BatchId,
    random_state: u64,
}

impl MemoryHost {
    /// All accounts have `quotas`.
    pub fn new(shard: ShardId, shard_count: u32, quotas: Quotas) -> Self {
        Self {
            time: ShardTime { time_us: 1, origin: ExpiryOrigin { shard, generation: 0 }, resets: None },
            time_lead_us: 0,
            steady_time_us: 1,
            format_version: RELEASE_VERSIONS.newest,
            shard_count,
            id_epoch: 0,
            admin_token_generation: 0,
            state: MemoryState::default(),
            messages: Vec::new(),
            vat_statuses: HashMap::default(),
            congested_flows: Vec::new(),
            has_reply_space: true,
            remaining_step_count: u64::MAX,
            quotas,
            accounts: Accounts::new(quotas),
            overlay: StateOverlay::default(),
            last_batch: BatchId::default(),
            random_state: shard.0.into(),
        }
    }

    /// Commits the host's writes together with those that `write_changes` adds, and returns the id of that batch.
    pub fn commit_batch(&mut self, write_changes: impl FnOnce(&mut WriteBatch, BatchId)) -> BatchId {
        self.last_batch.0 += 1;
        let mut batch = WriteBatch::default();
        write_changes(&mut batch, self.last_batch);
        self.accounts.write_changes(&mut batch, Timestamp::ZERO, 0);
        self.overlay.write_changes(&mut batch, self.last_batch);
        self.state.apply_batch(&batch.into_bytes()).expect("the batch is well-formed");
        self.overlay.handle_commit(self.last_batch);
        self.last_batch
    }

    /// Drops the uncommitted writes and the collected messages, as a failover does.
    pub fn discard_changes(&mut self) {
        self.accounts = Accounts::open(self.quotas, &mut self.state).expect("the stored accounts are well-formed");
        self.overlay = StateOverlay::default();
        self.messages.clear();
    }
}

impl Admission for MemoryHost {
    fn admit_call(&mut self, _: VatId, _: Flow, _: bool) -> Result<(), OverloadCause> {
        Ok(())
    }

    fn has_reply_space(&self, _: VatId, _: AccountId, _: ReplyTarget) -> bool {
        self.has_reply_space
    }

    fn exceeds_window(&self, flow: Flow) -> bool {
        self.congested_flows.contains(&flow)
    }

    fn find_flow_exceeding_window(&self, account: AccountId, role: kenvat_protocol::Role) -> Option<Flow> {
        self.congested_flows.iter().copied().find(|flow| flow.account == account && flow.target.role() == Some(role))
    }
}

impl Host for MemoryHost {
    fn get_time(&self) -> &ShardTime {
        &self.time
    }

    fn get_format_version(&self) -> FormatVersion {
        self.format_version
    }

    fn get_cluster_time_us(&self) -> u64 {
        self.time.time_us - self.time_lead_us
    }

    fn get_max_clock_lag_us(&self) -> u64 {
        0
    }

    fn get_steady_time_us(&self) -> u64 {
        self.steady_time_us
    }

    fn get_shard_count(&self) -> u32 {
        self.shard_count
    }

    fn get_id_epoch(&self) -> u32 {
        self.id_epoch
    }

    fn get_admin_token_generation(&self) -> u64 {
        self.admin_token_generation
    }

    fn generate_random_u64(&mut self) -> u64 {
        self.random_state = self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        self.random_state.rotate_left(32)
    }

    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        self.overlay.read_bytes(&mut self.state, key)
    }

    fn scan_values(
        &mut self,
        range: RangeInclusive<StateKey>,
        limit: usize,
    ) -> Result<Vec<(StateKey, Bytes)>, StateError> {
        self.overlay.scan_bytes(&mut self.state, range, limit)
    }

    fn scan_page(&mut self, range: RangeInclusive<StateKey>, limit: usize) -> Result<crate::ScanPage, StateError> {
        self.overlay.scan_page(&mut self.state, range, limit)
    }

    fn put_value(&mut self, key: StateKey, value: Bytes) {
        self.overlay.put_bytes(key, value);
    }

    fn delete_value(&mut self, key: StateKey) {
        self.overlay.delete(key);
    }

    fn get_committed_state(&mut self) -> &mut dyn StateReader {
        &mut self.state
    }

    fn get_quotas(&mut self, _: AccountId) -> Result<Quotas, StateError> {
        Ok(self.quotas)
    }

    fn get_account_quotas(&mut self, _: AccountId) -> Result<AccountQuotas, StateError> {
        Ok(AccountQuotas { configured: self.quotas, lowered: self.quotas })
    }

    fn get_usage(&mut self, account: AccountId) -> Result<&Usage, StateError> {
        self.accounts.load_account(account, &mut self.state)?;
        Ok(self.accounts.get_usage(account))
    }

    fn modify_usage(&mut self, account: AccountId) -> Result<&mut Usage, StateError> {
        self.accounts.load_account(account, &mut self.state)?;
        Ok(self.accounts.modify_allocation(account))
    }

    fn get_vat_status(&mut self, vat: VatId) -> Result<VatStatus, StateError> {
        Ok(self.vat_statuses.get(&vat).copied().unwrap_or(VatStatus::Running))
    }

    fn start_measurement(&mut self, _: Option<AccountId>, _: usize) -> bool {
        self.remaining_step_count.checked_sub(1).inspect(|&count| self.remaining_step_count = count).is_some()
    }

    fn has_slow_deliveries(&self, _: AccountId) -> bool {
        self.remaining_step_count == 0
    }

    fn get_admission(&mut self) -> &mut dyn Admission {
        self
    }

    fn send_message(&mut self, message: Message) {
        self.messages.push(message);
    }
}
