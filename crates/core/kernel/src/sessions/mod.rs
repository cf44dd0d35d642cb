//! Client sessions. A session executes each numbered command once, and saves each event until the client confirms it.

mod call_log;
mod commands;
mod early_commands;
mod early_replies;
mod idle_timeouts;
mod maintenance;
mod overflow;
mod ownership;
mod requests;
mod session;
mod slots;
mod token_expiry;
mod token_usage;
mod tokens;
mod usage;

use std::collections::BTreeSet;

use kenvat_protocol::abi::DELEGATED_SESSION_FLAG;
use kenvat_protocol::client::{ClientAddress, Party};
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::prefetch::{Lookahead, prefetch_value};
use kenvat_protocol::session::{Command, SessionCredential, SessionKey, SessionRequest, SessionResponse};
use kenvat_protocol::state::{StateError, StateKey, WriteBatch};
use kenvat_protocol::tables::{REVOKED_TOKENS, SESSION_NUMBERING, SESSION_PROGRESS, SESSIONS, create_key};
use kenvat_protocol::{AccountId, BatchId, HashMap, Role, ShardId, Status, TokenHash, VatId};
use kenvat_shard_state::{
    Failure, Flow, GatedOutput, Refusal, SYSTEM_ACCOUNT, StopReason, check_quota, get_content_bytes, select_stop,
};

use self::commands::ActiveSession;
use self::early_commands::EarlyCommands;
use self::idle_timeouts::{IdleTimeouts, check_idle_timeout, get_request_period};
use self::maintenance::{Maintenance, ROTATION_SWEEP_KEY, get_current_day};
use self::overflow::Overflows;
use self::requests::Sender;
pub use self::session::send_saved_events;
use self::session::{EVENT_OVERHEAD_BYTES, Progress, Session, SessionRecord, create_index_key};
use self::slots::Slots;
use self::token_expiry::TokenExpiries;
pub use self::tokens::find_token;
use crate::Context;
use crate::services::Services;
use crate::work_budget::WorkBudget;

/// With a smaller quota, the first replies to one abandoned session would stop those to all others.
const MIN_STOP_BYTES: u64 = 4 << 20;
const UNKNOWN_SESSION_REASON: &str = "the session is closed, expired, revoked or unknown";

pub struct Sessions {
    /// By session index.
    resident: HashMap<u64, Session>,
    /// The sum of [`Session::get_resident_weight`].
    resident_weight: usize,
    slots: Slots,
    early_commands: EarlyCommands,
    dirty_indexes: Vec<u64>,
    /// The serials in [`REVOKED_TOKENS`].
    revoked_tokens: BTreeSet<u64>,
    /// A restore has ended the sessions through this serial number. The expiry sweep deletes them.
    last_ended_index: u64,
    committed_batch: BatchId,
    maintenance: Maintenance,
    token_expiries: TokenExpiries,
    idle_timeouts: IdleTimeouts,
    overflows: Overflows,
    /// Slot lookups, refused commands and reads of saved events. An account that exceeds it waits, and is not refused.
    work_budget: WorkBudget,
    buffer: Vec<u8>,
}

/// Returns the memory that `request` and the message made from it hold outside their own structs.
pub fn get_request_bytes(request: &SessionRequest) -> usize {
    match request {
        SessionRequest::Submit { command, .. } => command.get_heap_bytes(),
        SessionRequest::ConfirmReplies { indexes, .. } | SessionRequest::QueryReplies { indexes, .. } => {
            size_of_val(&indexes[..])
        }
        _ => 0,
    }
}

impl Sessions {
    #[inline]
    fn is_ended_by_restore(&self, index: u64) -> bool {
        index & !DELEGATED_SESSION_FLAG <= self.last_ended_index
    }

    pub fn open(services: &Services, context: &mut Context<'_>) -> Result<Self, StateError> {
        let range = StateKey::get_prefix_range(REVOKED_TOKENS, &[]);
        let revoked_tokens = services.overlay.scan_bytes(context.state, range, usize::MAX)?;
        let last_ended_index = crate::restore::read_last_ended_session(context.state)?;
        let mut is_sweep_due = services.overlay.read_bytes(context.state, ROTATION_SWEEP_KEY)?.is_some();
        for flag in [0, DELEGATED_SESSION_FLAG].into_iter().filter(|_| last_ended_index > 0) {
            let ended_range =
                create_key(SESSION_PROGRESS, flag)..=create_key(SESSION_PROGRESS, flag | last_ended_index);
            is_sweep_due |= !services.overlay.scan_bytes(context.state, ended_range, 1)?.is_empty();
        }
        Ok(Self {
            last_ended_index,
            resident: HashMap::default(),
            resident_weight: 0,
            slots: Slots::default(),
            early_commands: EarlyCommands::default(),
            dirty_indexes: Vec::new(),
            revoked_tokens: revoked_tokens.iter().map(|(key, _)| key.parts[0]).collect(),
            committed_batch: BatchId(0),
            maintenance: Maintenance::new(context.clock.now, is_sweep_due),
            token_expiries: TokenExpiries::default(),
            idle_timeouts: IdleTimeouts::new(context.clock.now),
            overflows: Overflows::default(),
            work_budget: WorkBudget::default(),
            buffer: Vec::new(),
        })
    }

    pub fn resident_count(&self) -> usize {
        self.resident.len()
    }

    /// Makes session `id` resident if it exists, and revokes its token if a rotation has revoked its root.
    #[cold]
    fn load_session(
        &mut self,
        id: VatId,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        let Some(session) = Session::load(id, &services.overlay, context.state)? else { return Ok(()) };
        if services.is_retired_home(&session.record.token.target, context.state)? {
            self.end_token_sessions(session.record.token.serial, services);
        }
        self.resident_weight += session.get_resident_weight();
        self.resident.insert(id.index(), session);
        Ok(())
    }

    /// Loads session `id`, unless it does not exist on this shard or its token is revoked.
    fn find_session<'a, 'context>(
        &'a mut self,
        id: VatId,
        services: &'a mut Services,
        context: &'a mut Context<'context>,
    ) -> Result<Option<ActiveSession<'a, 'context>>, StateError> {
        if id != VatId::new(services.shard, Role::Session, id.index()) || self.is_ended_by_restore(id.index()) {
            return Ok(None);
        }
        if !self.resident.contains_key(&id.index()) {
            self.load_session(id, services, context)?;
        }
        let Self { resident, slots, dirty_indexes, work_budget, buffer, revoked_tokens, .. } = self;
        let Some(session) = resident.get_mut(&id.index()) else { return Ok(None) };
        let token = &session.record.token;
        let is_valid = !revoked_tokens.contains(&token.serial) && !token.has_expired(services, context.clock);
        Ok(is_valid.then_some(ActiveSession { session, slots, dirty_indexes, work_budget, buffer, services, context }))
    }

    /// Runs `handle_request` on the session of `credential`, or answers `Ended`.
    fn serve_request<R>(
        &mut self,
        from: ClientAddress,
        credential: SessionCredential,
        services: &mut Services,
        context: &mut Context<'_>,
        handle_request: impl FnOnce(&mut ActiveSession<'_, '_>) -> Result<R, StateError>,
    ) -> Result<Option<R>, StateError> {
        let SessionCredential { session, key } = credential;
        let period = get_request_period(services, context.clock);
        if let Some(mut active) = self.find_session(session, services, context)?
            && active.session.verify_key(key)
        {
            if std::mem::replace(&mut active.session.last_request_period, period) != period {
                active.session.progress.last_request_day = get_current_day(active.services, active.context.clock);
                active.mark_dirty();
            }
            return handle_request(&mut active).map(Some);
        }
        let reason = UNKNOWN_SESSION_REASON.to_owned();
        services.gate.push_response(from, SessionResponse::Ended { session, key, reason });
        Ok(None)
    }

    /// Loads the resident sessions among `ids` into the cache, and returns their accounts.
    pub fn prefetch_sessions(&self, ids: &[VatId]) -> Lookahead<AccountId> {
        // The requests of a frame often have one session.
        let ids = ids.chunk_by(PartialEq::eq).map(|equal_ids| equal_ids[0]);
        let sessions = ids.filter_map(|id| self.resident.get(&id.index())).inspect(|&session| prefetch_value(session));
        let sessions = Lookahead::from_iter(sessions);
        sessions.iter().for_each(|session| session.prefetch_event_sizes());
        sessions.iter().map(|session| session.record.token.account).collect()
    }

    /// Loads the slots that `requests` name, and returns the targets of their calls.
    pub fn prefetch_slots(&self, requests: &[&SessionRequest]) -> Lookahead<VatId> {
        self.slots.prefetch_references(requests)
    }

    /// Returns the request that continues a long command. It must be the session's next.
    pub fn handle_request(
        &mut self,
        from: ClientAddress,
        request: SessionRequest,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<Option<SessionRequest>, StateError> {
        services.retained_bytes += size_of::<GatedOutput>() + get_request_bytes(&request);
        if let Some((credential, epoch)) = request.get_sender() {
            let (is_close, mut early_commands) =
                (matches!(request, SessionRequest::Close { .. }), std::mem::take(&mut self.early_commands));
            let is_served = self.serve_request(from, credential, services, context, |active| {
                active.handle_request(Sender { address: from, epoch }, request, &mut early_commands)
            })?;
            self.early_commands = early_commands;
            if is_close && is_served == Some(true) {
                self.end_session(credential.session.index(), "the session was closed", services, context)?;
            }
            if let Some((sequence, slots)) = services.unfinished_drop.take() {
                let command = Command::Drop { slots };
                return Ok(Some(SessionRequest::Submit { credential, epoch, sequence, confirmed_event: 0, command }));
            }
        } else if let SessionRequest::Open { request_id, token_secret, key, idle_timeout_ms } = request {
            let response = match self.open_session(from, &token_secret, (key, idle_timeout_ms), services, context) {
                Ok((session, root_vat, party)) => SessionResponse::Opened { request_id, session, root_vat, party },
                Err(failure) => {
                    let Refusal { status, reason } = failure.into_refusal()?;
                    SessionResponse::OpenRefused { request_id, status: status as u32, reason }
                }
            };
            services.gate.push_response(from, response);
        }
        Ok(None)
    }

    /// Returns the session, the vat of its root reference, and its party. A repeat that arrives after the session has
    /// ended opens a session with a new id, which no command of the old one names.
    fn open_session(
        &mut self,
        from: ClientAddress,
        token_secret: &[u8],
        (key, idle_timeout_ms): (SessionKey, Option<u64>),
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(VatId, VatId, Party), Failure> {
        let token = find_token(TokenHash::from_secret(token_secret), services, context)?
            .filter(|token| !token.has_expired(services, context.clock))
            .ok_or_else(|| {
                Failure::new_refusal(Status::Forbidden, "the token is unknown or revoked, or has expired")
            })?;
        services.check_account_enabled(token.account, context)?;
        idle_timeout_ms.map(check_idle_timeout).transpose()?;
        let (root_vat, party, index_key) =
            (token.target.vat.get_ledger_vat(), token.get_party(), create_index_key(token.serial, key));
        match services.overlay.read_record(context.state, index_key)? {
            Some(index) if self.is_ended_by_restore(index) => {
                self.end_session(index, UNKNOWN_SESSION_REASON, services, context)?;
            }
            Some(index) => return Ok((VatId::new(services.shard, Role::Session, index), root_vat, party)),
            None => {}
        }
        let session_count = services.vats.get_usage(token.account, &mut context.as_vat_context())?.session_count + 1;
        let mut quotas = services.vats.get_account_quotas(token.account, &mut context.as_vat_context())?;
        let token_usage = token.read_usage(services, context)?;
        if token.is_exempt_from_allowance(session_count > quotas.lowered.max_sessions, token_usage, services) {
            quotas.lowered = quotas.configured;
        }
        check_quota!(quotas.max_sessions, token.weigh_session_count(session_count, token_usage))?;
        token.update_usage(services, context, |usage| usage.session_count += 1)?;

        let flag = if token.is_delegated() { DELEGATED_SESSION_FLAG } else { 0 };
        let id = VatId::new(services.shard, Role::Session, flag | services.allocate_serial());
        let record = SessionRecord::new(token, TokenHash::from_secret(token_secret), key);
        services.vats.modify_usage(record.token.account, &mut context.as_vat_context())?.session_count = session_count;
        services.overlay.put_record(index_key, &id.index());
        services.overlay.put_record(create_key(SESSIONS, id.index()), &record);
        if let Some(timeout_ms) = idle_timeout_ms {
            self.schedule_timeout(
                id.index(),
                timeout_ms,
                get_request_period(services, context.clock),
                services,
                context.clock,
            );
        }
        let session = Session::new(id, record, Progress::default());
        self.resident_weight += session.get_resident_weight();
        self.resident.insert(id.index(), session);
        self.serve_request(from, SessionCredential { session: id, key }, services, context, |active| {
            active.session.address = Some(from);
            active.mark_dirty();
            Ok(())
        })?;
        Ok((id, root_vat, party))
    }

    /// `from` is the shard that has created `message`.
    pub fn deliver_message(
        &mut self,
        from: ShardId,
        message: &mut Message,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(), StateError> {
        match self.find_session(message.receiver(), services, context)? {
            Some(mut active) => {
                active.send_early_reply(from, message);
                let accounts = [message.account, active.session.record.token.account];
                let one_way_bytes = matches!(message.kind, MessageKind::Call { reply: None, .. })
                    .then(|| EVENT_OVERHEAD_BYTES as u64 + get_content_bytes(message));
                active.receive_message(message)?;
                if let Some(size_bytes) = one_way_bytes {
                    self.overflows.record_call(accounts, size_bytes, services, context)?;
                }
            }
            None => services
                .router
                .refuse_message(message.take(), &Refusal::new(Status::VatDeleted, UNKNOWN_SESSION_REASON)),
        }
        Ok(())
    }

    /// Returns the account in whose share `request` waits. A request that proves no session counts for no account.
    pub fn identify_sender(
        &mut self,
        request: &SessionRequest,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<(AccountId, Option<VatId>), StateError> {
        let Some((credential, _)) = request.get_sender() else { return Ok((SYSTEM_ACCOUNT, None)) };
        let session = self.find_session(credential.session, services, context)?.map(|active| active.session);
        let account =
            session.and_then(|session| session.verify_key(credential.key).then_some(session.record.token.account));
        Ok(account.map_or((SYSTEM_ACCOUNT, None), |account| (account, Some(credential.session))))
    }

    /// Returns `flow`, or the flow to all of the shard's sessions, if that must stop.
    pub fn find_stop(
        &mut self,
        flow: Flow,
        services: &mut Services,
        context: &mut Context<'_>,
    ) -> Result<Option<(Flow, StopReason)>, StateError> {
        let usage = services.vats.get_usage(flow.account, &mut context.as_vat_context())?;
        let quota_bytes =
            services.vats.get_quotas(flow.account, &mut context.as_vat_context())?.max_session_event_bytes;
        let size_bytes = usage.session_event_bytes.max(usage.session_slot_bytes);
        let [session_reason, shard_reason] = StopReason::classify_results(size_bytes, quota_bytes.max(MIN_STOP_BYTES));
        let is_overflowing = self.overflows.must_stop(flow.account, services, context)?;
        let shard_reason = shard_reason.or(is_overflowing.then_some(StopReason::QueueFull));
        let is_full = match self.find_session(flow.target, services, context)? {
            Some(mut active) => !active.can_receive(0)?,
            None => false,
        };
        let session_reason = is_full.then_some(session_reason.unwrap_or(StopReason::QueueFull));
        Ok(select_stop(flow, session_reason, shard_reason))
    }

    pub fn has_changes(&self) -> bool {
        !self.dirty_indexes.is_empty()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        for index in self.dirty_indexes.drain(..) {
            // A session that has ended is no longer resident.
            if let Some(session) = self.resident.get_mut(&index) {
                session.is_dirty = false;
                self.buffer.clear();
                session.write_progress(&mut self.buffer);
                batch.put(create_key(SESSION_PROGRESS, index), &self.buffer);
                if std::mem::take(&mut session.is_numbering_dirty) {
                    batch.put(
                        create_key(SESSION_NUMBERING, index),
                        &encode_value(&(&session.replyless, session.ownership)),
                    );
                }
            }
        }
    }

    pub fn handle_commit(&mut self, batch: BatchId) {
        self.committed_batch = batch;
    }
}
