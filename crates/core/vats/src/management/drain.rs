//! Lets a contract's tasks finish before an upgrade replaces their code.
//!
//! The vat keeps running its replies and timers, while new calls wait in its deferred inbox. After each turn, a trial
//! `Export` turn, which is always undone, tells whether a task remains. See `journal/upgrade-drain.md`.

use std::time::Duration;

use kenvat_protocol::abi::is_task_id;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{Status, Timestamp, VatId, tables};
use kenvat_shard_state::{Refusal, is_system_contract};
use serde::{Deserialize, Serialize};

use crate::code::interface::INTERFACE_SECTION;
use crate::execution::trigger::{Trigger, Turn};
use crate::scheduling::dispatch::Dispatcher;
use crate::state::keys::encode_vat;
use crate::state::vat::{InboxKind, Vat};
use crate::{Shared, VatContext, Vats};

/// The most awaited calls that an error names.
const MAX_NAMED_CALL_COUNT: usize = 5;

/// What an upgrade does about the tasks of the old code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u64, u8)", into = "(u64, u8)")]
pub struct DrainPolicy {
    /// How long to wait for them. A new leader starts the wait again.
    pub timeout_ms: u64,
    /// Whether to drop those that remain after the timeout, instead of failing.
    pub drops_tasks: bool,
    /// Whether to keep the old code and its tasks even if the new code has imported the whole state.
    pub is_dry_run: bool,
}

/// Earlier releases stored `drops_tasks` as the whole byte.
impl From<(u64, u8)> for DrainPolicy {
    fn from((timeout_ms, flags): (u64, u8)) -> Self {
        Self { timeout_ms, drops_tasks: flags & 1 != 0, is_dry_run: flags & 2 != 0 }
    }
}

impl From<DrainPolicy> for (u64, u8) {
    fn from(policy: DrainPolicy) -> Self {
        (policy.timeout_ms, u8::from(policy.drops_tasks) | u8::from(policy.is_dry_run) << 1)
    }
}

impl DrainPolicy {
    pub const MAX_TIMEOUT_MS: u64 = 3_600_000;
    pub const DROP_AT_ONCE: Self = Self { timeout_ms: 0, drops_tasks: true, is_dry_run: false };
}

impl Default for DrainPolicy {
    fn default() -> Self {
        Self { timeout_ms: 10_000, drops_tasks: false, is_dry_run: false }
    }
}

/// What a trial `Export` turn has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrialOutcome {
    Idle,
    Busy,
    /// The code neither reported its tasks nor freed anything, so only its awaited calls or a continuation can show a task.
    Unreported,
}

/// The progress of this leader's wait.
pub struct Drain {
    policy: DrainPolicy,
    deadline: Timestamp,
    /// The vat's turn count when a trial last found a task.
    busy_turn_count: Option<u64>,
    /// False while the messages that were deferred before the upgrade still run.
    is_deferring: bool,
    /// Whether the key of [`get_marker_key`] is stored.
    has_marker: bool,
    /// The awaited call that the last trial found. A scan from it passes few deleted keys.
    awaited_call_id: u64,
}

/// Returns the key that tells a new leader that the deferred inbox of `vat` is older than its drain.
fn get_marker_key(vat: VatId) -> StateKey {
    StateKey::new(tables::DRAIN_POLICIES, [encode_vat(vat), 1, 0])
}

fn create_unreported_refusal(vat: VatId) -> Refusal {
    let reason = format!(
        "vat {vat} was not upgraded, because its code cannot report whether tasks are in progress, like all code of SDK 0.1.0. \
         Pass drop_tasks with a drain_timeout_ms that its tasks do not outlast (--drop-tasks --drain-timeout-s 10)"
    );
    Refusal::new(Status::LimitExceeded, reason)
}

impl Vat {
    /// Returns whether the messages in the deferred inbox must keep waiting.
    #[inline]
    pub fn is_deferring(&self) -> bool {
        self.record.is_suspended || self.is_drain_deferring()
    }

    /// Returns whether the vat has a drain, and no deferred message is older than that.
    #[inline]
    pub fn is_drain_deferring(&self) -> bool {
        self.drain.as_ref().is_some_and(|drain| drain.is_deferring)
    }
}

impl Shared {
    /// Continues the drain of an earlier leader, or a wait for the module.
    pub fn resume_drain(
        &mut self,
        vat: &mut Vat,
        policy: DrainPolicy,
        context: &mut VatContext,
    ) -> Result<(), StateError> {
        self.insert_drain(vat, policy, context.clock.now);
        let has_marker = self.overlay.read_bytes(context.state, get_marker_key(vat.id))?.is_some();
        // A drain defers no reply, so an inbox with one is older, and tasks may await it.
        let has_replies =
            vat.find_inbox(InboxKind::Deferred).is_some_and(|inbox| inbox.counters().get_reply_bytes() > 0);
        if let Some(drain) = &mut vat.drain {
            (drain.is_deferring, drain.has_marker) = (!has_marker && !has_replies, has_marker);
        }
        Ok(())
    }

    pub fn begin_drain(&mut self, vat: &mut Vat, policy: DrainPolicy, now: Timestamp) {
        self.insert_drain(vat, policy, now);
        if vat.find_inbox(InboxKind::Deferred).is_some()
            && let Some(drain) = &mut vat.drain
        {
            drain.has_marker = true;
            self.overlay.put_record(get_marker_key(vat.id), &());
        }
    }

    fn insert_drain(&mut self, vat: &mut Vat, policy: DrainPolicy, now: Timestamp) {
        if (policy.timeout_ms > 0 || !policy.drops_tasks) && !is_system_contract(vat.id) {
            let deadline = now + Duration::from_millis(policy.timeout_ms);
            self.scheduling.drain_deadlines.insert((deadline, vat.id));
            let drain = Drain {
                policy,
                deadline,
                busy_turn_count: None,
                is_deferring: false,
                has_marker: false,
                awaited_call_id: 0,
            };
            vat.drain = Some(Box::new(drain));
        }
    }

    pub fn end_drain(&mut self, vat: &mut Vat) {
        if let Some(drain) = vat.drain.take() {
            self.scheduling.drain_deadlines.remove(&(drain.deadline, vat.id));
            if drain.has_marker {
                self.overlay.delete(get_marker_key(vat.id));
            }
        }
    }
}

impl Vats {
    /// Schedules the vats whose drains have timed out.
    pub(crate) fn wake_draining_vats(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        while let Some(&(deadline, id)) = self.shared.scheduling.drain_deadlines.first()
            && deadline <= context.clock.now
        {
            self.shared.scheduling.drain_deadlines.pop_first();
            let (vat, shared) = self.load_vat(id, context)?;
            shared.schedule_vat(vat);
        }
        Ok(())
    }
}

impl Dispatcher<'_, '_> {
    /// Returns the vat's drain, unless that has timed out or the vat is stopped. Must precede each input during one.
    pub fn refresh_drain(&mut self) -> Option<&Drain> {
        let (is_stopped, is_empty) = (self.is_stopped(), self.vat.find_inbox(InboxKind::Deferred).is_none());
        let drain = self.vat.drain.as_mut()?;
        drain.is_deferring |= is_empty;
        if is_empty && std::mem::take(&mut drain.has_marker) {
            self.shared.overlay.delete(get_marker_key(self.vat.id));
        }
        (!is_stopped && self.context.clock.now < drain.deadline).then_some(drain)
    }

    /// Returns whether the vat's upgrade lets it run an ordinary input.
    pub fn is_waiting_for_tasks(&mut self) -> bool {
        let turn_count = self.vat.turn_count;
        let is_cancelled = self.vat.upgrade.as_ref().is_some_and(|upgrade| upgrade.is_cancelled);
        self.refresh_drain().is_some_and(|drain| drain.busy_turn_count == Some(turn_count)) && !is_cancelled
    }

    /// Runs a trial in the resident vat, or ends the drain if the last trial is current and the timeout has passed.
    pub fn run_drain_step(&mut self) -> Result<Result<(), Refusal>, StateError> {
        let drain = self.vat.drain.as_ref().expect("the vat is draining");
        let policy = drain.policy;
        if drain.busy_turn_count != Some(self.vat.turn_count) {
            return self.run_turn(&Turn::new(Trigger::TrialExport)).map(Ok);
        }
        self.shared.end_drain(self.vat);
        if policy.drops_tasks {
            return Ok(Ok(()));
        }
        let waits = self.describe_waits()?;
        let reason = format!(
            "vat {} was not upgraded, because tasks are still in progress after drain_timeout_ms {}{waits}. Retry later or \
             with a longer timeout, or pass drop_tasks (--drop-tasks) to discard them",
            self.vat.id, policy.timeout_ms,
        );
        Ok(Err(Refusal::new(Status::LimitExceeded, reason)))
    }

    /// `result` is that of the turn, which fails even if the code does not.
    pub fn finish_trial(&mut self, result: Result<(), String>) -> Result<(), StateError> {
        let has_tasks = match self.context.runtime.effects.trial_outcome.take() {
            Some(TrialOutcome::Idle) => false,
            Some(TrialOutcome::Busy) => true,
            // SDK 0.1.0 can have a task that shows in no way.
            Some(TrialOutcome::Unreported) if self.has_interface_section() => {
                if !self.vat.drain.as_ref().expect("the vat is draining").policy.drops_tasks {
                    return self.abort_upgrade(create_unreported_refusal(self.vat.id));
                }
                true
            }
            Some(TrialOutcome::Unreported) => {
                self.vat.has_continuation() || self.vat.has_blocked_continuation() || self.has_awaited_call()?
            }
            None => return self.abort_transfer("export", 0, &result.err().unwrap_or_default()),
        };
        if has_tasks {
            self.vat.drain.as_mut().expect("the vat is draining").busy_turn_count = Some(self.vat.turn_count);
        } else {
            self.shared.end_drain(self.vat);
        }
        Ok(())
    }

    fn has_interface_section(&mut self) -> bool {
        self.vat.get_instance().heap.module().get_section_length(INTERFACE_SECTION).is_some()
    }

    fn has_awaited_call(&mut self) -> Result<bool, StateError> {
        let last_found_id = self.vat.drain.as_ref().expect("the vat is draining").awaited_call_id;
        for first_id in [last_found_id, 0] {
            if let Some((call_id, _)) = self.shared.list_awaited_calls(self.vat, first_id, 1, self.context.state)?.pop()
            {
                self.vat.drain.as_mut().expect("the vat is draining").awaited_call_id = call_id;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lists what the tasks wait for, and who waits for them, with a semicolon before each item.
    fn describe_waits(&mut self) -> Result<String, StateError> {
        let calls = self.shared.list_awaited_calls(self.vat, 0, MAX_NAMED_CALL_COUNT + 1, self.context.state)?;
        let mut items = Vec::from_iter(calls.iter().take(MAX_NAMED_CALL_COUNT).map(|(_, call)| {
            format!("a call of {:?} to vat {} is unanswered", String::from_utf8_lossy(&call.method), call.target)
        }));
        items.extend((calls.len() > MAX_NAMED_CALL_COUNT).then(|| "further calls are unanswered".to_owned()));
        let (time_us, instance) = (self.shared.clock.time_us(), self.vat.get_instance());
        let timers = instance.timers.iter().flat_map(|timers| timers.iter_loaded());
        let deadlines_us = timers.filter(|timer| is_task_id(timer.id)).map(|timer| timer.deadline_us);
        let (timer_count, last_us) =
            deadlines_us.fold((0, 0), |(count, last_us), next_us| (count + 1, next_us.max(last_us)));
        if timer_count > 0 {
            let remaining_ms = last_us.saturating_sub(time_us) / 1000;
            items.push(format!("sleeps and timeouts: {timer_count}, of which the last ends in {remaining_ms} ms"));
        }
        if instance.clist.reply_count() > 0 {
            items.push(format!("callers that wait for the vat: {}", instance.clist.reply_count()));
        }
        Ok(items.iter().flat_map(|item| ["; ", item]).collect())
    }
}
