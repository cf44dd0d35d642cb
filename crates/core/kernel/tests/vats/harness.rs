//! Drives the vats of one shard with a virtual clock. It collects their output instead of routing it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use kenvat_kernel::vats::{SpawnRequest, Standby, StandbyRole, VatCode, VatContext, VatOptions, VatRuntime, Vats};
use kenvat_protocol::abi::InputKind;
use kenvat_protocol::codec::Reader;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::state::{MemoryState, ScanVisitor, StateError, StateKey, StateReader, WriteBatch, read_operation};
use kenvat_protocol::status::ShardStatus;
use kenvat_protocol::tables::{HOURLY_ACCOUNT_USAGE, HOURLY_VAT_USAGE, STORED_SIZES, USAGE_JOURNAL};
use kenvat_protocol::{AccountId, BatchId, Clock, CodeHash, OverloadCause, Role, ShardId, Status, Timestamp, VatId};
use kenvat_sandbox::{Engine, EngineOptions};
use kenvat_shard_state::cost::{CLIENT_CALL_CREDIT, INPUT_COST};
use kenvat_shard_state::{Admission, Flow, MessageSink, Payer, QuotaOverrides, Quotas, WorkKind};

use crate::program::{Literal, Program, build_module};

pub const SHARD: ShardId = ShardId(7);
/// A contract on another shard, which sends the tests' calls.
pub const CALLER: VatId = VatId::new(ShardId(8), Role::Contract, 1);
pub const ALICE: AccountId = AccountId(VatId::new(ShardId(1), Role::Account, 1).0);
pub const BOB: AccountId = AccountId(VatId::new(ShardId(1), Role::Account, 2).0);
pub const START_TIME_US: u64 = 1_800_000_000_000_000;
pub const SECOND_US: u64 = 1_000_000;
const USAGE_TABLES: [u8; 4] = [USAGE_JOURNAL, HOURLY_ACCOUNT_USAGE, HOURLY_VAT_USAGE, STORED_SIZES];

pub type Handlers<'a> = &'a [(InputKind, Program)];

#[derive(Default)]
pub struct Sink {
    pub messages: Vec<Message>,
    pub is_overloaded: bool,
    pub is_reply_space_full: bool,
    pub overdrawn_flow: Option<Flow>,
}

impl Admission for Sink {
    fn admit_call(&mut self, _: VatId, _: Flow, _: bool) -> Result<(), OverloadCause> {
        if self.is_overloaded { Err(OverloadCause::OverRate) } else { Ok(()) }
    }

    fn has_reply_space(&self, _: VatId, _: AccountId, _: ReplyTarget) -> bool {
        !self.is_reply_space_full
    }

    fn exceeds_window(&self, flow: Flow) -> bool {
        self.overdrawn_flow == Some(flow)
    }

    fn find_flow_exceeding_window(&self, account: AccountId, _: Role) -> Option<Flow> {
        self.overdrawn_flow.filter(|flow| flow.account == account)
    }
}

impl MessageSink for Sink {
    fn send(&mut self, message: Message) {
        self.messages.push(message);
    }
}

#[derive(Default)]
pub struct CountingState {
    pub stored: MemoryState,
    pub read_key_count: usize,
    pub do_scans_fail: bool,
}

impl StateReader for CountingState {
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        self.read_key_count += 1;
        self.stored.read_value(key)
    }

    fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor<'_>) -> Result<(), StateError> {
        if self.do_scans_fail {
            return Err(StateError("the block is damaged".into()));
        }
        self.stored.scan_range(range, &mut |key, value| {
            self.read_key_count += 1;
            visit(key, value)
        })
    }
}

pub struct Harness {
    pub vats: Vats,
    pub state: CountingState,
    pub clock: Clock,
    pub sink: Sink,
    /// The messages of committed batches.
    pub output: Vec<Message>,
    pub are_jobs_paused: bool,
    pub runtime: VatRuntime,
    /// Follows the committed batches, and is adopted by the next leader.
    pub standby: Option<Standby>,
    uncommitted_batches: VecDeque<(BatchId, Bytes, Vec<Message>)>,
    batch_count: u64,
    has_busy_neighbor: bool,
}

impl Harness {
    pub fn new() -> Self {
        Self::with_options(VatOptions::default(), &[])
    }

    /// Ledgers run the interpreter with `system_handlers`.
    pub fn with_options(options: VatOptions, system_handlers: Handlers) -> Self {
        Self::with_engine(Engine::new(EngineOptions::default()), options, system_handlers)
    }

    pub fn with_engine(engine: Engine, options: VatOptions, system_handlers: Handlers) -> Self {
        let code = build_module(system_handlers);
        let mut runtime = VatRuntime::new(engine, VatOptions { legacy_ledger_module: Some(code), ..options }, [1; 32]);
        let clock = Clock { now: Timestamp(SECOND_US), unix_time_us: START_TIME_US };
        let mut state = CountingState::default();
        let vats = Vats::open(
            SHARD,
            None,
            &mut VatContext { clock, state: &mut state, runtime: &mut runtime, shard_count: 1 },
        )
        .unwrap();
        let (sink, output, standby, uncommitted_batches) = Default::default();
        Self {
            vats,
            state,
            clock,
            sink,
            output,
            are_jobs_paused: false,
            standby,
            runtime,
            uncommitted_batches,
            batch_count: 0,
            has_busy_neighbor: false,
        }
    }

    pub fn apply<T>(&mut self, operation: impl FnOnce(&mut Vats, &mut VatContext) -> Result<T, StateError>) -> T {
        let mut context =
            VatContext { clock: self.clock, state: &mut self.state, runtime: &mut self.runtime, shard_count: 1 };
        operation(&mut self.vats, &mut context).unwrap()
    }

    pub fn deliver(&mut self, message: Message) {
        self.apply(|vats, context| vats.deliver(&mut { message }, context));
    }

    pub fn run_slice(&mut self) {
        let mut sink = std::mem::take(&mut self.sink);
        self.apply(|vats, context| vats.run_turns(context, &mut sink));
        self.sink = sink;
        while !self.are_jobs_paused && self.runtime.run_next_job() {}
    }

    /// Runs the jobs that have waited, and all that follows from them.
    pub fn resume_jobs(&mut self) -> Vec<Message> {
        self.are_jobs_paused = false;
        self.run_slice();
        self.run_until_idle()
    }

    pub fn store_module(&mut self, code: Bytes) -> CodeHash {
        let hash = CodeHash::from_code(&code);
        self.apply(|vats, context| vats.store_module(hash, code, context));
        hash
    }

    /// Returns the size of the batch without the usage counters, which every turn changes.
    pub fn take_batch(&mut self) -> usize {
        if !self.vats.has_changes() && self.sink.messages.is_empty() {
            return 0;
        }
        self.batch_count += 1;
        let (mut batch, batch_id) = (WriteBatch::default(), BatchId(self.batch_count));
        self.apply(|vats, context| {
            vats.write_changes(&mut batch, batch_id, context);
            Ok(())
        });
        let batch = batch.into_bytes();
        let (mut reader, mut counted_writes) = (Reader::new(&batch), WriteBatch::default());
        while !reader.is_empty() {
            let (key, operation) = read_operation(&mut reader).unwrap();
            if !USAGE_TABLES.contains(&key.table) {
                counted_writes.push(key, operation);
            }
        }
        self.uncommitted_batches.push_back((batch_id, batch, std::mem::take(&mut self.sink.messages)));
        counted_writes.len()
    }

    /// Returns false if there is no batch to commit.
    pub fn commit_batch(&mut self) -> bool {
        let Some((batch_id, batch, messages)) = self.uncommitted_batches.pop_front() else { return false };
        self.state.stored.apply_batch(&batch).unwrap();
        self.standby.iter_mut().for_each(|standby| standby.apply_batch(&batch).unwrap());
        self.vats.handle_commit(batch_id);
        self.output.extend(messages);
        true
    }

    /// Runs one slice and commits everything. Returns the size of the slice's batch.
    pub fn run_iteration(&mut self) -> usize {
        self.run_slice();
        let batch_bytes = self.take_batch();
        while self.commit_batch() {}
        batch_bytes
    }

    /// Runs and commits all that is due, and returns the output since the last call.
    pub fn run_until_idle(&mut self) -> Vec<Message> {
        for _ in 0..1_000_000 {
            self.take_batch();
            while self.commit_batch() {}
            if self.vats.next_deadline() > self.clock.now {
                return std::mem::take(&mut self.output);
            }
            self.run_slice();
        }
        panic!("the vats are still runnable after a million slices");
    }

    /// Discards everything that has not committed, like a change of leader.
    pub fn fail_over(&mut self) {
        self.uncommitted_batches.clear();
        self.sink.messages.clear();
        self.batch_count = 0;
        let standby = self.standby.take();
        self.vats = self.apply(|_, context| Vats::open(SHARD, standby, context));
    }

    pub fn send_working_set(&mut self, role: StandbyRole) {
        let standby = self.standby.get_or_insert_with(|| Standby::new(SHARD, &self.runtime));
        standby.set_working_set(self.vats.describe_working_set(role, &self.runtime), &self.runtime);
    }

    /// Returns whether the standby is prepared.
    pub fn run_standby_step(&mut self) -> bool {
        let standby = self.standby.as_mut().expect("a working set was sent");
        standby
            .run_step(&mut VatContext {
                clock: self.clock,
                state: &mut self.state,
                runtime: &mut self.runtime,
                shard_count: 1,
            })
            .unwrap();
        standby.is_prepared()
    }

    /// Makes the cost limiter protect another account, whose calls continue from now on. It advances the time by 100 ms.
    pub fn add_busy_neighbor(&mut self) {
        let (limiter, payer) = (&mut self.runtime.cost_limiter, Payer(AccountId(99), WorkKind::Turns));
        limiter.advance_time(self.clock.now);
        (0..10_000).for_each(|_| limiter.charge_cost(payer, INPUT_COST, CLIENT_CALL_CREDIT, || 0));
        self.has_busy_neighbor = true;
        self.advance_time(100_000);
        self.runtime.cost_limiter.advance_time(self.clock.now);
    }

    pub fn advance_time(&mut self, duration_us: u64) {
        if self.has_busy_neighbor {
            let (limiter, payer) = (&mut self.runtime.cost_limiter, Payer(AccountId(99), WorkKind::Requests));
            for offset_us in (0..duration_us).step_by(300_000) {
                limiter.advance_time(Timestamp(self.clock.now.0 + offset_us));
                (0..50).for_each(|_| limiter.charge_cost(payer, INPUT_COST, CLIENT_CALL_CREDIT, || 0));
            }
        }
        self.clock.now.0 += duration_us;
        self.clock.unix_time_us += duration_us;
    }

    /// Advances the time, and returns the words that programs report.
    pub fn collect_reports_after(&mut self, duration_us: u64) -> Vec<u64> {
        self.advance_time(duration_us);
        get_reports(&self.run_until_idle())
    }

    /// Returns the vat and the answer to its creator.
    pub fn spawn_with(&mut self, code: Bytes, customize: impl FnOnce(&mut SpawnRequest)) -> (VatId, Message) {
        let hash = self.store_module(code);
        let mut request = SpawnRequest {
            code: VatCode::Contract(hash),
            account: ALICE,
            is_upgradable: true,
            payload: Program::new().encode(),
            references: Default::default(),
            reply: Some(create_reply_target(1)),
        };
        customize(&mut request);
        let vat = self.apply(|vats, context| vats.spawn(request, context)).unwrap();
        self.apply(|vats, context| vats.release_module(hash, context));
        (vat, self.run_until_idle().pop().expect("the creator gets an answer"))
    }

    pub fn spawn_contract(&mut self, handlers: Handlers) -> VatId {
        self.spawn_with(build_module(handlers), |_| {}).0
    }

    pub fn spawn_for_account(&mut self, account: AccountId) -> VatId {
        self.spawn_with(build_module(&[]), |request| request.account = account).0
    }

    pub fn spawn_ledger(&mut self) -> VatId {
        self.spawn_with(build_module(&[]), |request| request.code = VatCode::Ledger).0
    }

    /// Delivers `message` and returns all output.
    pub fn run_message(&mut self, message: Message) -> Vec<Message> {
        self.deliver(message);
        self.run_until_idle()
    }

    /// Runs `program` in a call of `vat`, and returns the result of each instruction.
    pub fn run_program(&mut self, vat: VatId, program: Program) -> Vec<i64> {
        get_results(self.run_message(create_call(vat, &program)).last().expect("the call is answered"))
    }

    pub fn read_counter(&mut self, vat: VatId) -> i64 {
        self.run_program(vat, Program::new().add_to_counter(Literal(0)))[0]
    }

    pub fn set_quotas(&mut self, account: AccountId, quotas: Quotas) {
        self.apply(|vats, context| vats.set_quota_overrides(account, &QuotaOverrides(quotas.list_limits()), context));
    }

    pub fn find_stop(&mut self, target: VatId, account: AccountId) -> Option<OverloadCause> {
        self.apply(|vats, context| vats.find_stop(Flow { target, account }, context.state))
            .map(|(_, reason)| reason.to_cause())
    }

    pub fn get_status(&self) -> ShardStatus {
        let mut status = ShardStatus::default();
        self.vats.collect_status(&mut status);
        status
    }

    pub fn get_metric(&self, name: &str) -> u64 {
        self.get_status().metrics[name]
    }

    /// Omits the usage journal, which outlives the vats by design, after a check of its bound.
    pub fn get_stored_keys(&self) -> Vec<StateKey> {
        kenvat_shard_state::testing::assert_bounded_usage_journal(&self.state.stored);
        self.state.stored.values.keys().filter(|key| key.table != USAGE_JOURNAL).copied().collect()
    }
}

pub fn create_reply_target(call_id: u64) -> ReplyTarget {
    ReplyTarget { vat: CALLER, call_id, account: BOB }
}

/// Returns an object of [`CALLER`].
pub fn create_remote_object(object_id: u64) -> Reference {
    Reference::Object(ObjectReference::new(CALLER, object_id))
}

/// Returns a call of method `run` from [`CALLER`], with call id 1.
pub fn create_object_call(target: ObjectReference, program: &Program) -> Message {
    let reply = Some(create_reply_target(1));
    let kind = MessageKind::Call {
        target,
        method: "run".into(),
        reply,
        is_pre_admitted: false,
        is_urgent: false,
        growth_bytes: 0,
    };
    Message { sender: CALLER, account: ALICE, kind, references: Default::default(), payload: program.encode().into() }
}

pub fn create_call(vat: VatId, program: &Program) -> Message {
    create_object_call(ObjectReference::new(vat, 0), program)
}

/// Changes single fields of a call.
pub trait CallExt {
    fn with_sender(self, sender: VatId) -> Self;
    fn with_reference(self, reference: Reference) -> Self;
    fn with_method(self, name: &'static str) -> Self;
    fn without_reply(self) -> Self;
    fn into_pre_admitted(self) -> Self;
}

impl CallExt for Message {
    fn with_sender(self, sender: VatId) -> Self {
        Self { sender, ..self }
    }

    fn with_reference(mut self, reference: Reference) -> Self {
        self.references.push(reference);
        self
    }

    fn with_method(mut self, name: &'static str) -> Self {
        if let MessageKind::Call { method, .. } = &mut self.kind {
            *method = name.into();
        }
        self
    }

    fn without_reply(mut self) -> Self {
        if let MessageKind::Call { reply, .. } = &mut self.kind {
            *reply = None;
        }
        self
    }

    fn into_pre_admitted(mut self) -> Self {
        if let MessageKind::Call { is_pre_admitted, .. } = &mut self.kind {
            *is_pre_admitted = true;
        }
        self
    }
}

/// Returns a one-way message whose turn reports `value`.
pub fn create_report_message(vat: VatId, value: u64) -> Message {
    create_call(vat, &Program::new().report_word(Literal(value))).without_reply()
}

/// Returns the words of [`Program::report_word`].
pub fn get_reports(messages: &[Message]) -> Vec<u64> {
    let get_report = |message: &Message| match &message.kind {
        MessageKind::Call { target, .. } => Some(target.object_id),
        MessageKind::Reply { .. } => None,
    };
    messages.iter().filter_map(get_report).collect()
}

/// Returns the call id and status of each message, all of which must be replies.
pub fn get_replies(messages: &[Message]) -> Vec<(u64, Status)> {
    let get_reply = |message: &Message| match message.kind {
        MessageKind::Reply { target, status } => (target.call_id, status),
        MessageKind::Call { .. } => panic!("expected a reply, found {message:?}"),
    };
    messages.iter().map(get_reply).collect()
}

#[track_caller]
pub fn get_results(reply: &Message) -> Vec<i64> {
    assert!(matches!(reply.kind, MessageKind::Reply { status: Status::Ok, .. }), "{reply:?}");
    reply.payload.as_chunks().0.iter().map(|word| i64::from_le_bytes(*word)).collect()
}

/// Returns the result of a syscall that fails with `status`.
pub fn negate_status(status: Status) -> i64 {
    -(status as i64)
}

/// Asserts that `messages` is one error reply whose text contains `expected_text`.
#[track_caller]
pub fn assert_error(messages: &[Message], expected_status: Status, expected_text: &str) {
    assert_eq!(get_replies(messages), [(1, expected_status)], "{messages:?}");
    let text = String::from_utf8_lossy(&messages[0].payload);
    assert!(text.contains(expected_text), "{text:?} does not contain {expected_text:?}");
}
