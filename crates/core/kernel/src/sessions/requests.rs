//! Serves the requests that have proved a session's key.

use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::client::ClientAddress;
use kenvat_protocol::session::{
    CallState, Command, MAX_CONFIRMED_REPLY_COUNT, MAX_DROPPED_SLOT_COUNT, MAX_FENCED_SEQUENCE_COUNT, MAX_RESUME_BYTES,
    ReplyReport, SessionRequest, SessionResponse,
};
use kenvat_protocol::state::StateError;
use kenvat_shard_state::{GatedOutput, Payer, WorkKind};

use super::commands::{ActiveSession, STEP_SLOT_COUNT};
use super::early_commands::EarlyCommands;
use super::session::MAX_CONFIRMED_READ_BYTES;
use crate::work_budget::{LOOKUP_COST, PAYLOAD_BYTE_COST};

const GAP_REPORT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct Sender {
    pub address: ClientAddress,
    pub epoch: Option<u64>,
}

impl ActiveSession<'_, '_> {
    /// Returns false if the sender's epoch has ended. The caller carries out a `Close`.
    pub fn handle_request(
        &mut self,
        sender: Sender,
        request: SessionRequest,
        early_commands: &mut EarlyCommands,
    ) -> Result<bool, StateError> {
        let (from, payer) = (sender.address, Payer(self.session.record.token.account, WorkKind::Requests));
        self.services.vats.work_meter_mut().set_payer(payer);
        if let Some(epoch) = sender.epoch.filter(|&epoch| !self.session.ownership.is_owner(epoch)) {
            return self.refuse_request(from, epoch, request).map(|()| false);
        }
        if !matches!(request, SessionRequest::Claim { .. }) {
            self.session.address = Some(from);
        }
        match request {
            SessionRequest::Submit { sequence, confirmed_event, command, .. } => {
                self.confirm_events(sender, confirmed_event)?;
                self.submit_with_successors(sender, sequence, command, early_commands)?;
            }
            SessionRequest::Resume { probe_id, confirmed_event, received_event, is_renewal, .. } => {
                if is_renewal && sender.epoch.is_some() {
                    self.renew_epoch();
                }
                self.confirm_events(sender, confirmed_event)?;
                self.resend_events(from, probe_id, received_event);
            }
            // The client repeats a confirmation, a query or a claim that finds no budget.
            SessionRequest::ConfirmReplies { indexes, .. } if self.has_budget() => {
                let (session, indexes) = (self.session.id, self.confirm_replies(sender, indexes)?);
                self.services.gate.push_response(from, SessionResponse::RepliesConfirmed { session, indexes });
            }
            SessionRequest::QueryCall { query_id, sequence, .. } if self.has_budget() => {
                self.report_call(from, query_id, sequence)?;
            }
            SessionRequest::Claim { request_id, expected_epoch, mode, .. } if self.has_budget() => {
                let (session, answer) = (self.session.id, self.claim_session(from, expected_epoch, mode)?);
                self.services.gate.push_response(from, SessionResponse::ClaimAnswered { session, request_id, answer });
            }
            SessionRequest::QueryReplies { query_id, indexes, .. } => self.report_replies(from, query_id, &indexes)?,
            SessionRequest::Release { last_sequence, .. } => self.session.released_sequence = last_sequence,
            _ => {}
        }
        Ok(true)
    }

    /// A superseded owner has received only inherited events, and its successor need not handle again those that it confirms.
    #[cold]
    fn refuse_request(&mut self, from: ClientAddress, epoch: u64, request: SessionRequest) -> Result<(), StateError> {
        let last_inherited_event = self.session.ownership.last_inherited_event;
        match request {
            SessionRequest::Submit { confirmed_event, .. } | SessionRequest::Resume { confirmed_event, .. } => {
                self.delete_events(confirmed_event.min(last_inherited_event))?;
            }
            SessionRequest::ConfirmReplies { mut indexes, .. } if self.has_budget() => {
                indexes.retain(|&index| index <= last_inherited_event);
                self.confirm_replies(Sender { address: from, epoch: Some(epoch) }, indexes)?;
            }
            _ => {}
        }
        self.services.gate.push_response(from, SessionResponse::Superseded { session: self.session.id, epoch });
        Ok(())
    }

    fn confirm_events(&mut self, sender: Sender, confirmed_event: u64) -> Result<(), StateError> {
        let ownership = self.session.ownership;
        if !ownership.is_contested_by(sender.epoch) {
            return self.delete_events(confirmed_event);
        }
        if self.session.progress.confirmed_event < ownership.last_inherited_event {
            self.delete_events(confirmed_event.min(ownership.last_inherited_event))?;
        }
        let previous_bytes = self.session.get_usage().event_bytes;
        if self.session.progress.confirmed_event >= ownership.last_inherited_event {
            self.delete_events(confirmed_event)?;
        }
        if self.session.get_usage().event_bytes < previous_bytes {
            self.end_epoch();
        }
        Ok(())
    }

    fn delete_events(&mut self, confirmed_event: u64) -> Result<(), StateError> {
        if self.session.confirm_events(confirmed_event, self.services, self.context.state)? {
            self.mark_dirty();
        }
        self.charge_usage()
    }

    /// Returns the first `indexes`, as many as one request confirms.
    fn confirm_replies(&mut self, sender: Sender, mut indexes: Vec<u64>) -> Result<Vec<u64>, StateError> {
        let (mut count, mut total_bytes) = (0, 0);
        while count < indexes.len().min(MAX_CONFIRMED_REPLY_COUNT) && total_bytes < MAX_CONFIRMED_READ_BYTES {
            let (index, ownership) = (indexes[count], self.session.ownership);
            let size_bytes = self.session.confirm_reply(index, self.services, self.context.state)?;
            if size_bytes > 0 && index > ownership.last_inherited_event && ownership.is_contested_by(sender.epoch) {
                self.end_epoch();
            }
            (count, total_bytes) = (count + 1, total_bytes + size_bytes);
        }
        indexes.truncate(count);
        self.charge_work(LOOKUP_COST * count as u32);
        if total_bytes > 0 {
            self.mark_dirty();
        }
        self.charge_usage().map(|()| indexes)
    }

    fn report_replies(&mut self, to: ClientAddress, query_id: u64, indexes: &[u64]) -> Result<(), StateError> {
        let indexes = &indexes[..indexes.len().min(MAX_CONFIRMED_REPLY_COUNT)];
        // An answer from memory costs no more than the request's decoding. Otherwise the client repeats the query.
        let has_budget = self.has_budget();
        if !has_budget && indexes.iter().any(|&index| self.session.find_confirmation(index).is_none()) {
            return Ok(());
        }
        let (mut report, mut read_bytes) = (ReplyReport::default(), 0);
        for &index in indexes {
            if self.session.is_event_confirmed(index, &self.services.overlay, self.context.state, &mut read_bytes)? {
                report.confirmed_indexes.push(index);
            }
            report.last_index = index;
            if read_bytes >= MAX_RESUME_BYTES {
                break;
            }
        }
        // Further debt would let a delegated token use up its owner's half of the budget.
        if has_budget {
            self.charge_work(LOOKUP_COST * indexes.len() as u32 + PAYLOAD_BYTE_COST * read_bytes as u32);
        }
        let response = SessionResponse::RepliesReported { session: self.session.id, query_id, report };
        self.services.gate.push_response(to, response);
        Ok(())
    }

    fn submit_with_successors(
        &mut self,
        sender: Sender,
        sequence: u64,
        command: Command,
        early_commands: &mut EarlyCommands,
    ) -> Result<(), StateError> {
        let (stream, now) = ((self.session.id, sender.epoch), self.context.clock.now);
        early_commands.offer_command(stream, self.session.progress.admitted_sequence, sequence, &command, now);
        self.submit_command(sender, sequence, command)?;
        while let Some(command) = early_commands.take_command(stream, self.session.progress.admitted_sequence + 1, now)
        {
            self.services.retained_bytes += command.get_heap_bytes();
            self.submit_command(sender, self.session.progress.admitted_sequence + 1, command)?;
        }
        Ok(())
    }

    fn submit_command(&mut self, sender: Sender, sequence: u64, command: Command) -> Result<(), StateError> {
        let (admitted_sequence, now) = (self.session.progress.admitted_sequence, self.context.clock.now);
        let Some(skipped_count) = sequence.checked_sub(admitted_sequence + 1) else { return Ok(()) };
        let is_next = skipped_count == 0
            || (matches!(command, Command::Fence) && skipped_count <= MAX_FENCED_SEQUENCE_COUNT)
            || (sender.epoch.is_some() && self.session.ownership.is_reserved(admitted_sequence, sequence));
        let is_valid_drop = matches!(&command, Command::Drop { slots } if slots.len() <= MAX_DROPPED_SLOT_COUNT);
        let is_admitted =
            is_next && (is_valid_drop || self.can_admit_command()? || self.admit_released_command(sequence)?);
        if (is_admitted || (is_next && self.must_refuse_command())) && self.has_budget_for_command(&command) {
            if self.session.ownership.is_contested_by(sender.epoch) {
                self.end_epoch();
            }
            self.session.next_gap_report = Timestamp::ZERO;
            match command {
                Command::Drop { slots } if is_valid_drop && slots.len() > STEP_SLOT_COUNT => {
                    self.drop_first_slots(sequence, slots)?;
                }
                command => self.execute_command(sequence, command, is_admitted)?,
            }
        } else if self.session.next_gap_report <= now {
            self.session.next_gap_report = now + GAP_REPORT_INTERVAL;
            self.services.gate.push_response(sender.address, self.session.report_position(0));
        }
        Ok(())
    }

    fn report_call(&mut self, to: ClientAddress, query_id: u64, sequence: u64) -> Result<(), StateError> {
        self.charge_work(LOOKUP_COST);
        let session = &*self.session;
        let state = if session.replyless.contains(sequence) {
            CallState::Replyless
        } else if sequence > session.progress.admitted_sequence
            || session.call_log.is_unanswered(session.id, sequence, &self.services.overlay, self.context.state)?
        {
            CallState::Unanswered
        } else if self.is_remembered_skip(sequence)? {
            CallState::Replyless
        } else {
            CallState::Answered { last_event: self.session.last_event() }
        };
        let session = self.session.id;
        self.services.gate.push_response(to, SessionResponse::CallReported { session, query_id, sequence, state });
        Ok(())
    }

    fn resend_events(&mut self, to: ClientAddress, probe_id: u64, received_event: u64) {
        let session = &*self.session;
        let indexes = received_event.max(session.progress.confirmed_event).saturating_add(1)..=session.last_event();
        if !indexes.is_empty() && self.has_budget() {
            let size_bytes = MAX_RESUME_BYTES.min(session.get_usage().event_bytes as usize);
            self.services.retained_bytes += size_bytes;
            self.services.gate.push_output(GatedOutput::SavedEvents { to, session: session.id, indexes });
            self.charge_work(PAYLOAD_BYTE_COST * size_bytes as u32);
        }
        self.services.gate.push_response(to, self.session.report_position(probe_id));
    }
}
