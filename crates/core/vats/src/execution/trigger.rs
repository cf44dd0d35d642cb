//! What causes a turn, and what follows from the turn's result.

use bytes::Bytes;
use kenvat_protocol::abi::{CLEANUP_REPEAT, EXPORT_TRIAL, InputKind, MAX_CLEANUP_REPEAT_COUNT};
use kenvat_protocol::message::Message;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, Role, Status, VatId};
use kenvat_sandbox::TurnFailure;
use kenvat_shard_state::{Refusal, is_system_contract, report_one_way_error};

use super::input::Input;
use crate::management::lifecycle::create_ledger_quota_refusal;
use crate::scheduling::blocked_inputs::InputSource;
use crate::scheduling::dispatch::Dispatcher;
use crate::state::logs::LEVEL_ERROR;
use crate::state::timers::Timer;
use crate::state::vat::InboxKind;

#[derive(Clone)]
pub enum Trigger {
    /// A message, and the inbox that still holds it.
    Message(Message, Option<InboxKind>),
    /// The first message, which [`Vats::spawn`](crate::Vats::spawn) queued, and the inbox that still holds it.
    Start(Message, Option<InboxKind>),
    /// A timer or continuation that has been consumed, because its turn may set it again.
    Timer(Timer, AccountId),
    /// An `Export` turn that only shows whether tasks are in progress.
    TrialExport,
    Export {
        chunk_index: u64,
    },
    Import {
        chunk_index: u64,
        chunk: Bytes,
        is_last: bool,
    },
}

impl Trigger {
    #[inline]
    fn get_source(&self) -> InputSource {
        match self {
            Self::Message(message, _) => InputSource::Sender(message.sender),
            Self::Timer(..) => InputSource::Timers,
            _ => InputSource::All,
        }
    }
}

/// Owns all that a turn and its consequences need, so that it can run on another thread.
#[derive(Clone)]
pub struct Turn {
    pub trigger: Trigger,
    /// The failure of the trigger's own turn, if this is the `Cleanup` turn that follows it.
    cleanup_reason: Option<String>,
    /// The number of `Cleanup` turns that have failed before this one.
    repeat_count: u32,
}

impl Turn {
    pub fn new(trigger: Trigger) -> Self {
        Self { trigger, cleanup_reason: None, repeat_count: 0 }
    }

    /// `charged_account` is that of `vat`.
    #[inline]
    pub fn to_input(&self, vat: VatId, charged_account: AccountId) -> Input<'_> {
        let create_input =
            |kind, id, account| Input { is_guaranteed: is_system_contract(vat), ..Input::new(kind, id, account) };
        let input = match &self.trigger {
            Trigger::Message(message, _) => Input::from_message(message),
            // The partitions of a ledger were admitted together.
            Trigger::Start(message, _) => Input {
                kind: InputKind::Start,
                reply: None,
                is_guaranteed: vat.is_partition(),
                ..Input::from_message(message)
            },
            Trigger::Timer(Timer::CONTINUATION, account) => create_input(InputKind::Continue, 0, *account),
            Trigger::Timer(timer, account) => create_input(InputKind::Timer, timer.id, *account),
            Trigger::TrialExport => {
                Input { status: EXPORT_TRIAL, ..create_input(InputKind::Export, 0, charged_account) }
            }
            Trigger::Export { chunk_index } => create_input(InputKind::Export, *chunk_index, charged_account),
            Trigger::Import { chunk_index, chunk, is_last } => Input {
                status: (*is_last).into(),
                payload: chunk,
                ..create_input(InputKind::Import, *chunk_index, charged_account)
            },
        };
        self.cleanup_reason.as_ref().map_or(input, |reason| Input {
            status: input.kind as u32 + self.repeat_count * CLEANUP_REPEAT,
            payload: reason.as_bytes(),
            ..create_input(InputKind::Cleanup, input.id, input.account)
        })
    }
}

impl Dispatcher<'_, '_> {
    /// Consumes the trigger of a turn that has ended, or keeps it for a retry.
    #[inline]
    pub fn finish_turn(&mut self, turn: &Turn, result: Result<(), TurnFailure>) -> Result<(), StateError> {
        self.record_completion(turn);
        self.shared.scheduling.blocked_inputs.finish_retry(self.vat.id, turn.trigger.get_source());
        match result {
            Ok(()) => self.consume_trigger(&turn.trigger, turn.cleanup_reason.clone().map_or(Ok(()), Err)),
            Err(failure) => self.handle_failure(turn, &failure),
        }
    }

    #[inline]
    fn consume_trigger(&mut self, trigger: &Trigger, result: Result<(), String>) -> Result<(), StateError> {
        let create_refusal = |reason| Refusal::new(Status::TurnFailed, reason);
        match trigger {
            Trigger::Message(message, source) => {
                self.shared.consume_message(self.vat, *source, message.account);
                self.shared.remove_awaited_call(self.vat, message);
                if let Err(reason) = result {
                    self.refuse_message(message.clone(), &create_refusal(reason));
                } else if let Some(error) = self.context.runtime.effects.reported_error.take() {
                    report_one_way_error(message, &error, |report| self.sink.send(report));
                }
            }
            Trigger::Start(message, source) => {
                self.finish_start(message.clone(), *source, result.map_err(create_refusal))?
            }
            Trigger::Timer(..) => {}
            Trigger::TrialExport => self.finish_trial(result)?,
            Trigger::Export { .. } if self.vat.id.role() == Some(Role::Escrow) => self.finish_native_export(result)?,
            Trigger::Export { .. } if self.shared.pause.is_some() => self.finish_frozen_export(result),
            Trigger::Export { chunk_index } => self.finish_export(*chunk_index, result)?,
            Trigger::Import { chunk_index, is_last, .. } => self.finish_import(*chunk_index, *is_last, result)?,
        }
        Ok(())
    }

    #[cold]
    fn handle_failure(&mut self, turn: &Turn, failure: &TurnFailure) -> Result<(), StateError> {
        // The heap limit of a new ledger is what remains of the account's quota.
        if let (Trigger::Start(message, source), TurnFailure::HeapLimitExceeded { .. }) = (&turn.trigger, failure)
            && self.vat.id.role() == Some(Role::Ledger)
        {
            let refusal = create_ledger_quota_refusal(message.account, self.shared.shard);
            return self.finish_start(message.clone(), *source, Err(refusal));
        }
        if !matches!(turn.trigger, Trigger::Message(..) | Trigger::Timer(..)) {
            return self.consume_trigger(&turn.trigger, Err(failure.to_string()));
        }
        if let Some(status) = self.context.runtime.effects.rejection_status.take()
            && let (Trigger::Message(message, source), TurnFailure::Aborted(reason)) = (&turn.trigger, failure)
        {
            if Input::from_message(message).reply.is_none() {
                self.shared.append_log(self.vat, LEVEL_ERROR, format!("a one-way call was rejected: {reason}"));
            }
            self.shared.consume_message(self.vat, *source, message.account);
            self.refuse_message(message.clone(), &Refusal::new(status, reason));
            return Ok(());
        }
        let input = turn.to_input(self.vat.id, self.vat.get_charged_account());
        if input.is_guaranteed && self.discard_orphaned_payout(&turn.trigger, failure)? {
            return Ok(());
        }
        // The input is kept if nobody may lose it, or if the contract is not at fault.
        if (input.is_guaranteed && input.kind != InputKind::Cleanup)
            || matches!(failure, TurnFailure::Internal(_) | TurnFailure::Postponed(_))
        {
            self.block_trigger(&turn.trigger);
            self.schedule_retry(turn.trigger.get_source(), failure);
            return Ok(());
        }
        let text = match input.kind {
            InputKind::Call => format!("call of {} failed: {failure}", String::from_utf8_lossy(input.method)),
            kind => format!("{kind:?} turn for id {} failed: {failure}", input.id),
        };
        self.context.runtime.options.report_failure.inspect(|report_failure| report_failure(self.vat.id, &text));
        self.shared.append_log(self.vat, LEVEL_ERROR, text);
        if matches!(input.kind, InputKind::Reply | InputKind::Timer | InputKind::Continue) {
            // The contract frees the task that waited for the input, in the batch that consumes the input.
            return self.run_turn(&Turn { cleanup_reason: Some(failure.to_string()), ..turn.clone() });
        }
        if self.context.runtime.effects.is_repeat_requested && turn.repeat_count < MAX_CLEANUP_REPEAT_COUNT {
            return self.run_turn(&Turn { repeat_count: turn.repeat_count + 1, ..turn.clone() });
        }
        self.consume_trigger(&turn.trigger, Err(turn.cleanup_reason.clone().unwrap_or_else(|| failure.to_string())))
    }

    fn block_trigger(&mut self, trigger: &Trigger) {
        let id = self.vat.id;
        if let Trigger::Message(message, source) = trigger {
            self.shared.block_message(self.vat, *source, message);
        } else if let &Trigger::Timer(timer, account) = trigger {
            let timers = self.vat.get_instance().get_timers(id);
            timers.update_timer(timer, Some(account));
            timers.block_timer(timer);
        }
    }
}
