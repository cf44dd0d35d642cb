//! Converts the Wasm ledgers that earlier versions have stored to the ledger service. `journal/ledger-conversion.md` has the reasons.
//!
//! All shards convert together, before any contract or session continues. The root leads them through four [`Command`]s:
//!
//! 1. **Drain.** The stored modules and the escrows handle the messages in flight. A shard without work whose messages are all
//!    acknowledged freezes. Once all are frozen in the same wave, no message of the Wasm ledgers' protocol is left.
//! 2. **Import.** Each shard exports its ledgers without changing them, imports the records, and compares the totals. After a
//!    failure it deletes the imported records, and starts again.
//! 3. **Forward.** Each shard sends the calls that were waiting in its ledgers to their callers' shards, and retires the modules.
//!    That takes two rounds, because a deposit has waited at its source, but has its position among the calls of its destination.
//! 4. **Resume.** No new call can overtake those any more.

mod coordinator;
mod format;
mod import;
mod packets;

use std::time::Duration;

use kenvat_ledger::conversion::IMPORTED_TABLES;
use kenvat_protocol::codec::DecodeError;
use kenvat_protocol::problem::{Alarm, ProblemKind};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::status::{Metric, ShardStatus};
use kenvat_protocol::tables::SHARD_VALUES;
use kenvat_protocol::{BatchId, ShardId, Timestamp};
use kenvat_shard_state::StateOverlay;
use kenvat_shard_state::keys::TIME_LIMIT_KEY;
use serde::{Deserialize, Serialize};

use self::coordinator::{Coordinator, PROGRESS_KEY, Progress};
pub use self::format::LedgerFormat;
use self::import::{Importer, Outcome, Task};
pub use self::packets::is_conversion_packet;
use self::packets::{Command, LAST_ROUND, Packet, Report, Stage};
use crate::Context;
use crate::services::Services;

/// Exists if the shard has the native ledger service, and no conversion is in progress.
const NATIVE_LEDGER_KEY: StateKey = StateKey::new(SHARD_VALUES, [0, 3, 0]);
const CONVERSION_KEY: StateKey = StateKey::new(SHARD_VALUES, [0, 4, 0]);

/// How often a shard checks whether it is idle.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// After this time without an answer, a shard asks the root's replicas for their leader.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
/// After this time without an answer, a shard raises its own alarm.
const SILENCE_ALARM_DELAY: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Record {
    stage: Stage,
    /// The actions that the current attempt has applied.
    record_count: u64,
    /// Why the last attempt has failed, until one succeeds.
    failure: Option<String>,
}

impl Record {
    fn new(stage: Stage) -> Self {
        Self { stage, record_count: 0, failure: None }
    }
}

/// The kind of ledger that a shard has, and its way from one to the other.
pub struct LedgerKind {
    pub conversion: Option<Box<LedgerConversion>>,
    /// Present on the root, from the start of a conversion.
    coordinator: Option<Box<Coordinator>>,
    is_native: bool,
}

/// One shard's part in a conversion.
pub struct LedgerConversion {
    record: Record,
    task: Task,
    command: Option<Command>,
    /// The stage waits for the commit of this batch, and for `start_time`.
    awaited_batch: BatchId,
    start_time: Timestamp,
    /// Whether the last step has left nothing to do until some event.
    is_waiting: bool,
    last_report: Option<(Timestamp, Report)>,
    next_poll: Timestamp,
    last_answer_time: Timestamp,
    is_root_silent: bool,
}

impl LedgerKind {
    /// Starts the conversion of a shard that an earlier release has stored.
    pub fn open(shard: ShardId, overlay: &mut StateOverlay, context: &mut Context<'_>) -> Result<Self, StateError> {
        let mut is_native = context.state.read_value(NATIVE_LEDGER_KEY)?.is_some();
        let mut record: Option<Record> = overlay.read_record(context.state, CONVERSION_KEY)?;
        let mut progress = overlay.read_record(context.state, PROGRESS_KEY)?;
        if !is_native && record.is_none() && !context.runtime.vats().has_legacy_ledger_module() {
            let is_new = context.state.read_value(TIME_LIMIT_KEY)?.is_none();
            is_native = is_new && shard == ShardId::ROOT;
            if is_native {
                overlay.put_record(NATIVE_LEDGER_KEY, &());
            } else {
                let stage = if is_new { Stage::Undecided } else { Stage::Draining };
                overlay.put_record(CONVERSION_KEY, record.insert(Record::new(stage)));
            }
        }
        if shard == ShardId::ROOT && record.is_some() && progress.is_none() {
            overlay.put_record(PROGRESS_KEY, progress.insert(Progress::new(context.clock.unix_time_us)));
        }
        let conversion = record.map(|record| Box::new(LedgerConversion::new(record, context.clock.now)));
        Ok(Self { conversion, coordinator: progress.map(|progress| Box::new(Coordinator::new(progress))), is_native })
    }

    /// Returns whether the shard opens with a ledger service.
    pub fn has_service(&self) -> bool {
        self.is_native || self.conversion.as_ref().is_some_and(|conversion| conversion.has_imported())
    }

    /// Must follow the opening of `services`.
    pub fn prepare_services(&self, services: &mut Services) {
        if let Some(conversion) = &self.conversion {
            services.vats.pause();
            services.router.is_draining_ledgers = !conversion.has_imported();
        }
    }

    /// Returns whether the shard may take packets, and send the messages that wait.
    #[inline]
    pub fn is_connected(&self) -> bool {
        self.conversion.as_ref().is_none_or(|conversion| {
            matches!(
                conversion.record.stage,
                Stage::Draining | Stage::Forwarding(..) | Stage::Retiring(..) | Stage::Forwarded(_)
            )
        })
    }

    /// Handles a packet for which [`is_conversion_packet`] holds.
    #[cold]
    pub fn handle_packet(
        &mut self,
        from: ShardId,
        packet: &[u8],
        services: &mut Services,
        context: &Context<'_>,
    ) -> Result<(), DecodeError> {
        match (Packet::decode(packet)?, &mut self.coordinator, &mut self.conversion) {
            (Packet::Report(report, is_retry), Some(coordinator), _) => {
                coordinator.handle_report(from, report, is_retry, context.clock.unix_time_us, services);
            }
            (Packet::Report(_, is_retry), None, _) if self.is_native => {
                Packet::Command(Command::Resume).send(from, is_retry, &mut services.gate);
            }
            (Packet::Command(command), _, Some(conversion)) => conversion.record_command(command, context.clock.now),
            _ => {}
        }
        Ok(())
    }

    /// Runs a step of the conversion, and returns whether that has ended it. `has_input` means that the shard has a packet or a
    /// message that it has not handled, or that another migration is in progress.
    #[cold]
    pub fn run_step(
        &mut self,
        has_input: bool,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<bool, StateError> {
        let Some(conversion) = &mut self.conversion else { return Ok(false) };
        if conversion.command != Some(Command::Resume)
            || !matches!(conversion.record.stage, Stage::Undecided | Stage::Forwarded(LAST_ROUND))
        {
            return conversion.run_step(has_input, services, context).map(|()| false);
        }
        if services.router.ledger.is_none() {
            services.select_ledger(true, context)?;
        }
        services.overlay.delete(CONVERSION_KEY);
        services.overlay.put_record(NATIVE_LEDGER_KEY, &());
        services.router.is_draining_ledgers = false;
        services.vats.resume();
        (self.conversion, self.is_native) = (None, true);
        Ok(true)
    }

    pub fn collect_status(&self, status: &mut ShardStatus) {
        let create_alarm =
            |summary: &str, cause: String, remedy| Alarm::new(ProblemKind::LedgerConversion, summary, cause, remedy);
        let shard = status.shard;
        status.metrics.add(Metric::ConvertingShards, self.conversion.is_some().into());
        let progress = self.coordinator.as_ref().map(|coordinator| coordinator.progress);
        let result = progress.filter(|progress| progress.command == Command::Resume);
        status.metrics.add(Metric::LedgerConversionMs, result.map_or(0, |result| result.duration_us.div_ceil(1000)));
        status
            .metrics
            .add(Metric::UnbalancedConvertedLedgers, result.map_or(0, |result| result.unbalanced_ledger_count));
        if let Some(coordinator) = self.coordinator.as_ref().filter(|_| result.is_none()) {
            let summary = "The cluster converts its ledgers, and serves no requests";
            status.alarms.push(create_alarm(
                summary,
                coordinator.describe_progress(),
                "wait; each shard needs a leader",
            ));
        }
        let Some(conversion) = &self.conversion else { return };
        if let Some(failure) = &conversion.record.failure {
            let summary = format!("Shard {shard} cannot convert its ledgers");
            let remedy = "report this as a defect; the stored ledgers are unchanged, and the shard repeats the attempt";
            status.alarms.push(create_alarm(&summary, failure.clone(), remedy));
        }
        if conversion.is_root_silent {
            let cause = format!("shard {} does not lead their conversion", ShardId::ROOT);
            let remedy = "start that shard's nodes, with the same version and options as the others";
            status.alarms.push(create_alarm("Shards wait to select their ledgers", cause, remedy));
        }
    }
}

impl LedgerConversion {
    fn new(record: Record, now: Timestamp) -> Self {
        Self {
            record,
            task: Task::None,
            command: None,
            awaited_batch: BatchId::default(),
            start_time: now,
            is_waiting: false,
            last_report: None,
            next_poll: now,
            last_answer_time: now,
            is_root_silent: false,
        }
    }

    fn has_imported(&self) -> bool {
        matches!(
            self.record.stage,
            Stage::Verified(_) | Stage::Forwarding(..) | Stage::Retiring(..) | Stage::Forwarded(_)
        )
    }

    fn record_command(&mut self, command: Command, now: Timestamp) {
        // A root that has never had Wasm ledgers says `Resume` to any shard.
        let is_premature = command == Command::Resume && self.record.stage == Stage::Draining;
        if !is_premature {
            self.last_answer_time = now;
        }
        if !is_premature && Some(command) > self.command {
            (self.command, self.next_poll) = (Some(command), now);
        }
    }

    /// Returns when [`LedgerKind::run_step`] next has work.
    pub fn next_deadline(&self, services: &Services) -> Timestamp {
        let has_work = !self.is_waiting || services.vats.has_exported_chunk();
        if has_work && services.gate.is_released(self.awaited_batch) {
            return self.next_poll.min(self.start_time);
        }
        self.next_poll
    }

    fn run_step(
        &mut self,
        has_input: bool,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        let now = context.clock.now;
        let is_poll_due = now >= self.next_poll;
        let is_idle = is_poll_due && !has_input && is_idle(services);
        if services.gate.is_released(self.awaited_batch) && now >= self.start_time {
            let outcome = self.advance_stage(is_idle, services, context)?;
            self.apply_outcome(outcome, services, context)?;
        }
        if is_poll_due {
            self.next_poll = now + POLL_INTERVAL;
            self.send_report(is_idle, services, context);
        }
        Ok(())
    }

    fn advance_stage(
        &mut self,
        is_idle: bool,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<Outcome, StateError> {
        let Record { stage, record_count, .. } = &mut self.record;
        let mut importer = Importer { task: &mut self.task, record_count, services, context };
        let next_stage = match (&*stage, self.command) {
            (Stage::Undecided, Some(Command::Drain { .. })) => Stage::Draining,
            (Stage::Draining, Some(Command::Drain { wave, is_freezing: true })) if is_idle => Stage::Frozen(wave),
            (&Stage::Frozen(frozen_wave), Some(Command::Drain { wave, .. })) if wave > frozen_wave => Stage::Draining,
            (Stage::Undecided | Stage::Frozen(_), Some(Command::Import | Command::Forward(_))) => {
                return Ok(Outcome::ProgressAfterCommit(Stage::Clearing(*IMPORTED_TABLES.start())));
            }
            (&Stage::Clearing(table), _) => return importer.clear_table(table),
            (&Stage::Resetting(account), _) => return importer.reset_accounts(account),
            (&Stage::Importing(vat, applied_count), _) => return importer.import_ledgers(vat, applied_count),
            (Stage::Verified(_), Some(Command::Forward(_) | Command::Resume)) => Stage::Forwarding(0, [0; 2]),
            (&Stage::Forwarding(round, position), _) => return importer.send_staged_messages(round, position),
            (&Stage::Retiring(round, start), _) => match importer.retire_ledger(start)? {
                Some(vat) => Stage::Retiring(round, vat),
                None if is_idle => Stage::Forwarded(round),
                None => return Ok(Outcome::Unchanged),
            },
            (&Stage::Forwarded(round), Some(command)) if round < LAST_ROUND && command > Command::Forward(round) => {
                Stage::Forwarding(round + 1, [0; 2])
            }
            _ => return Ok(Outcome::Unchanged),
        };
        Ok(Outcome::Progress(next_stage))
    }

    fn apply_outcome(
        &mut self,
        outcome: Outcome,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        self.is_waiting = matches!((&outcome, &self.task), (Outcome::Unchanged, Task::None | Task::Import(_)));
        match outcome {
            Outcome::Unchanged => return Ok(()),
            Outcome::Progress(stage) => self.record.stage = stage,
            Outcome::ProgressAfterCommit(stage) => {
                (self.record.stage, self.awaited_batch) = (stage, services.gate.request_batch())
            }
            Outcome::Failure(failure) => {
                services.vats.end_export();
                services.select_ledger(false, context)?;
                let stage = Stage::Clearing(*IMPORTED_TABLES.start());
                (self.record, self.task) = (Record { stage, record_count: 0, failure: Some(failure) }, Task::None);
                (self.awaited_batch, self.start_time) =
                    (services.gate.request_batch(), context.clock.now + RETRY_DELAY);
            }
        }
        if self.has_imported() {
            (self.record.failure, services.router.is_draining_ledgers) = (None, false);
        }
        services.overlay.put_record(CONVERSION_KEY, &self.record);
        Ok(())
    }

    fn send_report(&mut self, is_idle: bool, services: &mut Services, context: &Context<'_>) {
        let (now, Record { stage, record_count, .. }) = (context.clock.now, &self.record);
        let shard_count = context.shard_count.max(services.known_shard_count);
        let report =
            Report { command: self.command, stage: stage.clone(), is_idle, record_count: *record_count, shard_count };
        self.is_root_silent = now >= self.last_answer_time + SILENCE_ALARM_DELAY;
        if self.last_report.as_ref().is_none_or(|(time, last)| *last != report || now >= *time + REPORT_INTERVAL) {
            let is_retry = now >= self.last_answer_time + ANSWER_TIMEOUT;
            Packet::Report(report.clone(), is_retry).send(ShardId::ROOT, is_retry, &mut services.gate);
            self.last_report = Some((now, report));
        }
    }
}

/// Returns whether the shard would send nothing to a ledger, an escrow or a kernel unless it got another packet.
fn is_idle(Services { vats, router, own_requests, .. }: &Services) -> bool {
    own_requests.is_empty()
        && router.transport.immediate_messages.is_empty()
        && router.transport.channels.is_drained()
        && !router.flow_control.has_waiting_system_message()
        && !vats.has_wasm_escrow()
        && !vats.has_system_work()
}
