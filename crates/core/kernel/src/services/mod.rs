//! The parts of a shard on which both sessions and built-in objects operate.

pub mod call_events;
mod escrow;
pub mod event_records;
mod ledger;
pub mod pending_pages;
mod queries;
pub mod quota_progress;
pub mod session_usage;

use std::collections::{BTreeSet, VecDeque};

use kenvat_channels::Channels;
use kenvat_flow_control::{FlowControl, Transport};
use kenvat_ledger::LedgerService;
use kenvat_protocol::events::AdministrativeEvent;
use kenvat_protocol::message::{Message, ObjectReference};
use kenvat_protocol::state::{StateError, StateKey, WriteBatch};
use kenvat_protocol::tables::{KNOWN_SHARD_COUNT, LAST_SERIAL, create_key};
use kenvat_protocol::{AccountId, Clock, HashMap, Role, ShardId, Status, Timestamp};
use kenvat_shard_state::batch_limits::{DELIVERY_LIMIT_FACTOR, MAX_INPUT_BYTES, TURN_LIMIT_FACTOR};
use kenvat_shard_state::work_meter::WorkMeter;
use kenvat_shard_state::{Failure, OutputGate, Payer, Refusal, StateOverlay, WorkKind};
use kenvat_vats::{Standby, Vats};
use rand::Rng;

use self::escrow::EscrowRunner;
use self::event_records::OpenEvents;
use self::ledger::LedgerSchedule;
use self::pending_pages::PendingPages;
use self::quota_progress::{QuotaCopy, QuotaDistribution};
use self::session_usage::TokenUsages;
use crate::Context;
use crate::router::Router;
use crate::work_budget::WorkBudget;

pub const KNOWN_SHARD_COUNT_KEY: StateKey = create_key(KNOWN_SHARD_COUNT, 0);

pub struct Services {
    pub shard: ShardId,
    pub vats: Vats,
    pub escrow: EscrowRunner,
    pub ledger_schedule: LedgerSchedule,
    pub router: Router,
    pub gate: OutputGate,
    /// For writes that may be read again before they commit.
    pub overlay: StateOverlay,
    /// The open batch, for all other writes.
    pub batch: WriteBatch,
    pub open_events: OpenEvents,
    /// Memory that the open batch holds besides its writes: the input that it consumes and the reads that it fences.
    pub retained_bytes: usize,
    /// The work of built-in objects.
    pub work_budget: WorkBudget,
    /// The requests of the running built-in method to this shard's kernel. Its delivery ends only once they have run.
    pub own_requests: VecDeque<Message>,
    /// The sequence number and the remaining slots of a `Drop` command that the running request has begun.
    pub unfinished_drop: Option<(u64, Vec<u64>)>,
    /// That of the operator's last request to this leader.
    pub last_request_event: Option<AdministrativeEvent>,
    /// It can exceed the count in the worker's cluster map.
    pub known_shard_count: u32,
    pub quota_distribution: QuotaDistribution,
    pub quota_copy: QuotaCopy,
    pub pending_pages: PendingPages,
    /// The deadline, the queue and the id of each change of a wallet behind which a deletion has waited.
    pub wallet_timeouts: BTreeSet<(Timestamp, StateKey, u64)>,
    pub token_usages: TokenUsages,
    /// For each account, when its rate has covered the commands that its sessions have admitted beyond its event quota.
    pub released_command_times: HashMap<AccountId, Timestamp>,
    /// The shard of the last vat that a home on this shard has placed. It starts at random.
    pub placement_cursor: u32,
    last_serial: u64,
}

impl Services {
    pub fn open(
        shard: ShardId,
        standby: &mut Option<Standby>,
        overlay: StateOverlay,
        is_ledger_native: bool,
        context: &mut Context<'_>,
    ) -> Result<Self, StateError> {
        let ledger = is_ledger_native
            .then(|| LedgerService::open(shard, context.runtime.store_options.clone(), context.state).map(Box::new))
            .transpose()?;
        let channels = Channels::open(shard, context.state, context.clock.now)?;
        let mut flow_control =
            FlowControl::open(context.state, context.runtime.options.get_flow_options(), context.clock.now)?;
        flow_control.set_shard_count(context.shard_count, context.runtime.options.get_flow_options());
        let quota_copy = QuotaCopy::open(shard, &overlay, context.state)?;
        let mut vats = Vats::open(shard, standby.take(), &mut context.as_vat_context())?;
        *vats.work_meter_mut() = WorkMeter::new(context.runtime.options.work_clocks);
        vats.set_starts_held(quota_copy.is_in_progress());
        Ok(Self {
            shard,
            escrow: EscrowRunner::open(shard, &vats, ledger.as_deref(), context)?,
            ledger_schedule: LedgerSchedule::open(shard, &vats, context.runtime.options.vats.slice_fuel),
            vats,
            quota_copy,
            router: Router::new(flow_control, Transport::new(shard, channels), ledger),
            gate: OutputGate::default(),
            batch: WriteBatch::default(),
            open_events: OpenEvents::default(),
            retained_bytes: 0,
            work_budget: WorkBudget::default(),
            unfinished_drop: None,
            last_request_event: None,
            own_requests: VecDeque::new(),
            known_shard_count: overlay.read_record(context.state, KNOWN_SHARD_COUNT_KEY)?.unwrap_or(0),
            quota_distribution: QuotaDistribution::open(&overlay, context.state)?,
            pending_pages: PendingPages::default(),
            wallet_timeouts: BTreeSet::new(),
            token_usages: TokenUsages::default(),
            released_command_times: HashMap::default(),
            placement_cursor: context.runtime.rng.random(),
            last_serial: overlay.read_record(context.state, create_key(LAST_SERIAL, 0))?.unwrap_or(0),
            overlay,
        })
    }

    /// Returns a positive number that this shard has never committed before.
    pub fn allocate_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.overlay.put_record(create_key(LAST_SERIAL, 0), &self.last_serial);
        self.last_serial
    }

    pub fn last_serial(&self) -> u64 {
        self.last_serial
    }

    /// Fails unless `target` permits a call of `method` now.
    pub fn check_restriction(&mut self, target: &ObjectReference, method: &[u8], clock: Clock) -> Result<(), Refusal> {
        if target.permits(method, self.vats.get_time(clock)) {
            return Ok(());
        }
        let method = String::from_utf8_lossy(method);
        Err(Refusal::new(Status::Forbidden, format!("the reference has expired or does not permit method {method:?}")))
    }

    /// Fails if the operator has disabled or deleted `account`.
    #[inline]
    pub fn check_account_enabled(&mut self, account: AccountId, context: &mut Context<'_>) -> Result<(), Failure> {
        Ok(self.vats.get_account_status(account, &mut context.as_vat_context())?.check_enabled(account)?)
    }

    /// Returns whether the current phase of the slice may start another step.
    #[inline]
    pub fn has_time(&self) -> bool {
        self.vats.work_meter().has_time()
    }

    /// Returns whether a native service may take another message from its inbox.
    pub fn can_drain_inbox(&self) -> bool {
        self.has_time() && self.estimate_batch_bytes() < (DELIVERY_LIMIT_FACTOR + TURN_LIMIT_FACTOR) * MAX_INPUT_BYTES
    }

    /// Starts the measurement of the step that handles `message` from shard `from`.
    #[inline]
    pub fn start_delivery(&mut self, from: ShardId, message: &Message) {
        let kind = match message.sender.role().filter(|_| from == self.shard) {
            _ if matches!(message.receiver().role(), Some(Role::Kernel | Role::Account)) => WorkKind::Requests,
            Some(Role::Session) => WorkKind::Requests,
            Some(Role::Contract) => WorkKind::Turns,
            _ => WorkKind::Deliveries,
        };
        self.vats.work_meter_mut().start_step(Some(Payer(message.account, kind)));
    }

    /// Ends the measured step within a loop of the kernel's own work. Returns whether the phase has time for another.
    pub fn start_next_step(&mut self, context: &mut Context<'_>) -> bool {
        self.vats.finish_step(&mut context.runtime.vats);
        self.vats.work_meter_mut().start_step(None);
        self.has_time()
    }

    /// Gives the background work of a native service its own time.
    pub fn start_background_phase(&mut self) {
        self.vats.work_meter_mut().start_phase();
        self.vats.work_meter_mut().start_step(None);
    }

    /// Estimates all writes of the open batch.
    pub fn estimate_batch_bytes(&self) -> usize {
        self.get_written_bytes() + self.estimate_unwritten_bytes()
    }

    /// Estimates the changes that the vats and the native services have yet to add to the open batch.
    #[inline]
    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.vats.estimate_unwritten_bytes() + self.estimate_service_bytes()
    }

    /// Returns the native services' part of [`Self::estimate_unwritten_bytes`]. It is zero only if they have nothing to add.
    #[inline]
    pub fn estimate_service_bytes(&self) -> usize {
        let ledger_bytes = self.router.ledger.as_ref().map_or(0, |ledger| ledger.estimate_unwritten_bytes());
        self.escrow.escrow.estimate_unwritten_bytes() + ledger_bytes
    }

    /// Returns the size of the open batch, apart from the changes that the vats have yet to write.
    pub fn get_open_bytes(&self) -> usize {
        self.get_written_bytes() + self.retained_bytes
    }

    /// Returns the open batch's size, without the memory that it only retains.
    #[inline]
    pub fn get_written_bytes(&self) -> usize {
        let router_bytes = self.router.transport.channels.open_bytes() + self.router.flow_control.open_bytes();
        self.batch.len() + self.open_events.estimate_bytes() + self.overlay.dirty_bytes() + router_bytes
    }
}
