//! Requests between the kernels of two shards. They are ordinary messages, so each runs once and in order. A request
//! to the own shard runs directly after the method that made it.

use bytes::Bytes;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::events::AdministrativeEvent;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::tables::{PENDING_CALLS, create_key};
use kenvat_protocol::{AccountId, CodeHash, ShardId, Status, TokenHash, VatId};
use kenvat_shard_state::object_ids::{KERNEL_PEER_OBJECT, get_kernel_vat};
use kenvat_shard_state::{
    AccountStatus, Admission, Failure, Flow, MessageSink, NamedValues, QuotaOverrides, References, Refusal,
    SYSTEM_ACCOUNT, Value, get_content_bytes,
};
use kenvat_vats::{DrainPolicy, VatCode};
use serde::{Deserialize, Serialize};

use super::account_closure::Deletion;
use super::accounts::retry_account;
use super::code::{CodeSource, CodeTransfer, CodeUse, PendingUpload};
use super::control::VatOperation;
use super::control_rotation::PendingRotation;
use super::directory::NamedReference;
use super::holdings::{HoldingPage, HoldingRequest};
use super::paging::Cursor;
use super::partitions::{PartitionRequest, PartitionTask};
use super::quota_copy::QuotaCopyRequest;
use super::registry::RegistryRequest;
use super::restored_tokens::RequestedToken;
use super::session_listing::SessionTask;
use super::spawn::VatParameters;
use super::usage::{QueryScope, UsageQuery};
use super::wallet_changes::WalletTask;
use super::wallet_queue::FacetClosure;
use super::wallets::WalletRequest;
use super::{BuiltInObjects, Call, MethodResult, Outcome, REPLY_NULL};
use crate::work_budget::WRITTEN_BYTE_COST;

/// Outboxes store the encoding, so new variants go at the end. `ReleaseReply` has no effect, and only an outbox of
/// format version 1 holds it.
#[derive(Serialize, Deserialize)]
pub enum PeerRequest {
    CreateHome {
        account: AccountId,
        name: String,
        token: RequestedToken,
    },
    RotateToken {
        account: AccountId,
        token: RequestedToken,
    },
    StoreToken {
        account: AccountId,
        hash: TokenHash,
        target: ObjectReference,
        serial: u64,
    },
    UnlistRefusedToken {
        account: AccountId,
        hash: TokenHash,
        serial: u64,
    },
    RevokeToken {
        account: AccountId,
        hash: TokenHash,
    },
    CollectUsage(AccountId),
    ChangeQuotas {
        account: AccountId,
        changes: NamedValues,
    },
    ExchangeQuotas {
        account: AccountId,
        quotas: QuotaOverrides,
    },
    Publish(NamedReference),
    Unpublish {
        path: String,
    },
    LookUp {
        path: String,
    },
    ListDirectory(Cursor),
    UseCode(CodeTransfer, CodeUse),
    SendUpgrade {
        account: AccountId,
        hash: CodeHash,
        vat: VatId,
    },
    ReleaseUpload(AccountId, CodeHash),
    StartLedger(VatParameters),
    RegisterLedger {
        vat: VatId,
        account: AccountId,
    },
    ReleaseVat(AccountId),
    OperateOnVat(VatId, VatOperation),
    CancelAccount {
        name: String,
        token_hash: TokenHash,
    },
    ListVats {
        account: AccountId,
        start: VatId,
    },
    GrantControl {
        account: AccountId,
        vat: VatId,
    },
    ReleaseReply([u64; 4]),
    UnlistRefusedUpload {
        account: AccountId,
        hash: CodeHash,
        shard: ShardId,
    },
    SendUpgradeWithPolicy {
        account: AccountId,
        hash: CodeHash,
        vat: VatId,
        policy: DrainPolicy,
    },
    Partition(PartitionRequest),
    RenewToken {
        account: AccountId,
        token_hash: TokenHash,
    },
    FindAccount(AccountId),
    ListVatsWithShardCount {
        account: AccountId,
        start: VatId,
        shard_count: u32,
    },
    RetryAccount {
        existing_account: AccountId,
        existing_name: String,
        name: String,
        token_hash: TokenHash,
    },
    Registry(RegistryRequest),
    QuotaCopy(QuotaCopyRequest),
    RetireControls(AccountId),
    Wallet(WalletRequest),
    Holdings(HoldingRequest),
    SetAccountDisabled {
        account: AccountId,
        is_disabled: bool,
    },
    DeleteAccount(Deletion),
    Sessions(SessionTask),
    RecordEvent(AdministrativeEvent),
    /// Has a home send the request back to this shard, behind the rotations that it has begun.
    Echo(ShardId, Box<PeerRequest>),
    /// Like `OperateOnVat`, unless a rotation has ended this control facet.
    OperateThroughControl(ObjectReference, VatOperation),
}

/// Returns whether no shard has changed anything for `request` yet. The homes of all shards can send an account's requests
/// to one, so that one must be able to refuse them.
fn is_refusable(request: &PeerRequest) -> bool {
    matches!(
        request,
        PeerRequest::LookUp { .. }
            | PeerRequest::ListDirectory(_)
            | PeerRequest::Sessions(_)
            | PeerRequest::ListVats { .. }
            | PeerRequest::ListVatsWithShardCount { .. }
            | PeerRequest::GrantControl { .. }
            | PeerRequest::OperateThroughControl(_, VatOperation::DescribeInDetail | VatOperation::GetLogs { .. })
            | PeerRequest::SendUpgrade { .. }
            | PeerRequest::SendUpgradeWithPolicy { .. }
            | PeerRequest::OperateOnVat(
                _,
                VatOperation::Attest(_) | VatOperation::DescribeInDetail | VatOperation::GetLogs { .. }
            )
    )
}

fn creates_vat_or_account(request: &PeerRequest) -> bool {
    matches!(
        request,
        PeerRequest::CreateHome { .. }
            | PeerRequest::UseCode(_, CodeUse::Spawn(_))
            | PeerRequest::StartLedger(_)
            | PeerRequest::Partition(PartitionRequest::StartAll(_))
    )
}

/// Who waits for the result of a built-in method.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Caller {
    /// The account that caused the call. Authority comes from the call's target alone.
    pub account: AccountId,
    pub reply: Option<ReplyTarget>,
}

#[derive(Serialize, Deserialize)]
pub enum Continuation {
    /// Like `SpawnWithGeneration` with generation 0. Only version 0.3.0 or earlier has saved it.
    Spawn(AccountId),
    UsageQuery(UsageQuery),
    Upload(PendingUpload),
    Partitions(PartitionTask),
    /// Waits for an upgrade of this vat whose module comes from another shard.
    Upgrade(VatId),
    /// Waits for the shard of this token.
    Revocation(AccountId, TokenHash),
    /// Waits for the outcome of this encoded call, whose sender has requested no reply.
    OneWayCall(Bytes),
    /// Like `UsageQuery`, which only version 0.2.0 or earlier has saved, but it extends to the shards that the answers reveal.
    UsageQueryWithScope(UsageQuery, QueryScope),
    /// Waits for a mint or a page of purses that was requested through this reference to a home.
    LedgerRecovery(ObjectReference),
    /// Waits for the first turn of a vat of this account, whose control facet gets this generation.
    SpawnWithGeneration(AccountId, u32),
    Rotation(PendingRotation),
    Wallet(WalletTask),
    Holdings(HoldingPage),
    /// Like `UsageQueryWithScope`, but the caller gets null.
    StatusChange(UsageQuery, QueryScope),
    FacetClosure(FacetClosure),
    /// Waits for the outcome of the action whose event is recorded.
    Action(AdministrativeEvent),
    /// Waits for the facet that a wallet's change had requested before it failed.
    UnusedFacet,
}

/// A built-in method that waits for replies.
#[derive(Serialize, Deserialize)]
pub struct PendingCall {
    pub caller: Caller,
    pub continuation: Continuation,
}

impl PendingCall {
    pub(super) fn new(call: &Call<'_>, continuation: Continuation) -> Self {
        Self { caller: call.caller, continuation }
    }
}

pub(super) fn create_request_message(
    sender: ShardId,
    caller: Caller,
    shard: ShardId,
    request: &PeerRequest,
) -> Message {
    let target = ObjectReference::new(get_kernel_vat(shard), KERNEL_PEER_OBJECT);
    Message {
        sender: get_kernel_vat(sender),
        account: caller.account,
        kind: MessageKind::Call {
            target,
            method: Default::default(),
            reply: caller.reply,
            is_pre_admitted: true,
            is_urgent: false,
            growth_bytes: 0,
        },
        references: References::new(),
        payload: encode_value(request).into(),
    }
}

impl BuiltInObjects<'_, '_> {
    pub(super) fn send_request_message(&mut self, message: Message) {
        if message.receiver() == message.sender {
            self.services.own_requests.push_back(message);
        } else {
            self.services.router.send(message);
        }
    }

    pub(super) fn send_request(
        &mut self,
        account: AccountId,
        shard: ShardId,
        request: &PeerRequest,
        reply: Option<ReplyTarget>,
    ) {
        self.send_request_message(create_request_message(
            self.services.shard,
            Caller { account, reply },
            shard,
            request,
        ));
    }

    /// Sends `request` with the references of `call` and its right to reply.
    pub(super) fn forward_call(&mut self, call: &Call<'_>, shard: ShardId, request: &PeerRequest) -> MethodResult {
        if creates_vat_or_account(request) {
            self.offer_quota_copy(shard)?;
        }
        let message = create_request_message(self.services.shard, call.caller, shard, request);
        self.send_request_message(Message { references: call.references.clone(), ..message });
        Ok(Outcome::Deferred)
    }

    /// Sends `request`, and suspends `call` until `continuation` gets the reply. Returns the id of that pending call.
    pub(super) fn await_request(
        &mut self,
        call: &Call<'_>,
        shard: ShardId,
        request: &PeerRequest,
        continuation: Continuation,
    ) -> u64 {
        let target = self.allocate_reply_target();
        self.send_request(call.caller.account, shard, request, Some(target));
        self.save_pending_call(target.call_id, &PendingCall::new(call, continuation));
        target.call_id
    }

    pub(super) fn answer_caller(&mut self, caller: Caller, result: &Value) {
        if let Some(reply) = caller.reply {
            let message = result.to_reply(get_kernel_vat(self.services.shard), caller.account, reply);
            // A reply to a session of this shard is written after the method has returned.
            let cost = WRITTEN_BYTE_COST * get_content_bytes(&message) as u32;
            self.services.work_budget.charge_work(caller.account, cost, self.context.clock.now);
            self.services.router.send(message);
        }
    }

    pub(super) fn refuse_caller(&mut self, caller: Caller, Refusal { status, reason }: Refusal) {
        if let Some(target) = caller.reply {
            let sender = get_kernel_vat(self.services.shard);
            self.services.router.send(Message::new_error_reply(sender, caller.account, target, status, reason));
        }
    }

    /// Passes the `reply` of a pending call, which has no references, on to its `caller`.
    pub(super) fn forward_error(&mut self, caller: Caller, status: Status, reply: &Message) {
        if let Some(target) = caller.reply {
            let sender = get_kernel_vat(self.services.shard);
            self.services.router.send(Message::new_reply(
                sender,
                caller.account,
                target,
                status,
                reply.payload.to_bytes(),
            ));
        }
    }

    /// Bounds the requests that wait for `shard`. No quota counts those of one-way calls.
    pub(super) fn admit_request(&mut self, call: &Call<'_>, shard: ShardId) -> Result<(), Failure> {
        let flow = Flow { target: get_kernel_vat(shard), account: call.caller.account };
        Ok(self.services.router.admit_call(get_kernel_vat(self.services.shard), flow, false)?)
    }

    /// Guards the methods whose results can be large.
    pub(super) fn check_reply_space(&mut self, call: &Call<'_>) -> Result<(), Failure> {
        let Caller { account, reply: Some(target) } = call.caller else { return Ok(()) };
        Ok(self.services.router.flow_control.admit_turn(call.target.vat, account, target, false)?)
    }

    pub(super) fn handle_peer_request(&mut self, call: &Call<'_>) -> MethodResult {
        let request = decode_value(call.payload).map_err(|error| {
            Failure::new_invalid_argument(format!(
                "shard {} cannot decode a kernel request: {error}",
                self.services.shard
            ))
        })?;
        if is_refusable(&request) {
            self.check_budget(call)?;
            self.check_reply_space(call)?;
        }
        match request {
            PeerRequest::CreateHome { account, name, token } => {
                // The sessions of a home can be agents, whose offers count towards their makers' quotas.
                let outcome = self.create_home(call, account, name, token)?;
                Ok(self.hold_reply_during_copy(call, outcome))
            }
            PeerRequest::QuotaCopy(request) => self.handle_quota_copy_request(request),
            PeerRequest::RotateToken { account, token } => self.replace_home_tokens(call, account, token),
            PeerRequest::StoreToken { account, hash, target, serial } => {
                self.store_token(account, hash, target, serial)
            }
            PeerRequest::UnlistRefusedToken { account, hash, serial } => {
                self.unlist_refused_token(account, hash, serial)
            }
            PeerRequest::RevokeToken { account, hash } => {
                self.sessions.revoke_token(hash, account, self.services, self.context)?;
                REPLY_NULL
            }
            PeerRequest::FindAccount(account) => self.find_account_by_id(account),
            PeerRequest::CollectUsage(account) => self.collect_usage(call, account),
            PeerRequest::ChangeQuotas { account, changes } => self.change_quotas(call, account, changes),
            PeerRequest::ExchangeQuotas { account, quotas } => self.exchange_quotas(call, account, &quotas),
            PeerRequest::Publish(entry) => self.insert_directory_entry(entry),
            PeerRequest::Unpublish { path } => self.remove_directory_entry(&path),
            PeerRequest::LookUp { path } => self.read_directory_entry(&path),
            PeerRequest::ListDirectory(cursor) => self.list_directory_entries(cursor),
            PeerRequest::UseCode(transfer, code_use) => self.use_code(call, transfer, code_use),
            PeerRequest::SendUpgrade { account, hash, vat } => {
                self.send_code(call, account, CodeSource::Uploaded(hash), vat.shard(), CodeUse::Upgrade(vat))
            }
            PeerRequest::SendUpgradeWithPolicy { account, hash, vat, policy } => {
                let code_use = CodeUse::UpgradeWithPolicy(vat, policy);
                self.send_code(call, account, CodeSource::Uploaded(hash), vat.shard(), code_use)
            }
            PeerRequest::ReleaseUpload(account, hash) => self.release_upload(account, hash),
            PeerRequest::UnlistRefusedUpload { account, hash, shard } => {
                self.unlist_refused_upload(account, hash, shard)
            }
            PeerRequest::StartLedger(parameters) if self.services.router.is_ledger_native => {
                self.start_ledger(call, parameters.account, &parameters.arguments)
            }
            PeerRequest::StartLedger(parameters) => {
                self.start_vat(call, Ok(VatCode::Ledger), parameters)??;
                Ok(Outcome::Deferred)
            }
            PeerRequest::RenewToken { account, token_hash } => self.renew_account_token(account, token_hash),
            PeerRequest::Partition(request) => self.handle_partition_request(call, request),
            PeerRequest::Registry(request) => self.handle_registry_request(call, request),
            PeerRequest::RegisterLedger { vat, account } => self.register_ledger(vat, account),
            PeerRequest::ListVats { account, start } => self.list_vat_page(call, account, start),
            PeerRequest::ListVatsWithShardCount { account, start, shard_count } => {
                let shard_count = self.record_shard_count(shard_count);
                self.list_vat_page(&Call { shard_count, ..*call }, account, start)
            }
            PeerRequest::GrantControl { account, vat } => self.grant_control(account, vat),
            PeerRequest::RetireControls(account) => self.retire_controls(account),
            PeerRequest::ReleaseVat(account) => self.release_vat(account),
            PeerRequest::OperateOnVat(vat, operation) => self.run_operation(vat, operation),
            PeerRequest::Echo(shard, request) => self.forward_call(call, shard, &request),
            PeerRequest::OperateThroughControl(control, operation) => {
                self.resolve_control(&control).and_then(|vat| self.run_operation(vat, operation))
            }
            PeerRequest::RetryAccount { existing_account, existing_name, name, token_hash } => {
                retry_account(self, call, (existing_account, existing_name), name, token_hash)
            }
            PeerRequest::CancelAccount { name, token_hash } => self.cancel_account(&name, token_hash),
            PeerRequest::Wallet(request) => self.handle_wallet_request(call, request),
            PeerRequest::Holdings(request) => self.handle_holding_request(call, request),
            PeerRequest::SetAccountDisabled { account, is_disabled } => {
                let status = if is_disabled { AccountStatus::Disabled } else { AccountStatus::Enabled };
                self.set_account_status(call, account, status)
            }
            PeerRequest::DeleteAccount(deletion) => self.run_deletion_stage(call, deletion),
            PeerRequest::Sessions(task) => self.run_session_task(call, task),
            PeerRequest::RecordEvent(event) => {
                self.record_event(event).map(|()| Outcome::Reply(Value::Null)).map_err(Into::into)
            }
            PeerRequest::ReleaseReply(_) => REPLY_NULL,
        }
    }

    /// Returns a reply target whose replies reach the pending call that is saved under its `call_id`.
    pub(super) fn allocate_reply_target(&mut self) -> ReplyTarget {
        let call_id = self.services.allocate_serial();
        self.create_reply_target(call_id)
    }

    pub(super) fn create_reply_target(&self, call_id: u64) -> ReplyTarget {
        ReplyTarget { vat: get_kernel_vat(self.services.shard), call_id, account: SYSTEM_ACCOUNT }
    }

    pub(super) fn save_pending_call(&mut self, call_id: u64, pending_call: &PendingCall) {
        self.services.overlay.put_record(create_key(PENDING_CALLS, call_id), pending_call);
    }

    /// Returns the account to charge for `reply`.
    pub(super) fn resume_pending_call(
        &mut self,
        target: ReplyTarget,
        status: Status,
        reply: &Message,
    ) -> Result<AccountId, StateError> {
        let (call_id, key) = (target.call_id, create_key(PENDING_CALLS, target.call_id));
        let Some(mut pending_call) = self.read_record::<PendingCall>(key)? else { return Ok(reply.account) };
        self.services.overlay.delete(key);
        match &mut pending_call.continuation {
            Continuation::Spawn(account) => self.finish_spawn((*account, 0), pending_call.caller, status, reply),
            Continuation::SpawnWithGeneration(account, generation) => {
                self.finish_spawn((*account, *generation), pending_call.caller, status, reply)
            }
            Continuation::Rotation(rotation) => {
                if !self.continue_rotation(rotation, pending_call.caller) {
                    self.save_pending_call(call_id, &pending_call);
                }
            }
            Continuation::Upload(upload) => self
                .finish_upload(*upload, pending_call.caller, status, reply)
                .or_else(|failure| failure.into_refusal().map(drop))?,
            Continuation::Partitions(task) => {
                if self.continue_partition_task(task, pending_call.caller, (target, status, reply))? {
                    self.save_pending_call(call_id, &pending_call);
                }
            }
            Continuation::Upgrade(vat) => {
                self.finish_upgrade_request(*vat, call_id, pending_call.caller, (status, reply))?;
            }
            Continuation::Revocation(account, hash) => {
                self.finish_revocation(*account, *hash, call_id)?;
                self.forward_error(pending_call.caller, status, reply);
            }
            Continuation::LedgerRecovery(home) => {
                self.services.pending_pages.remove_call(call_id);
                self.finish_ledger_recovery(home, pending_call.caller, status, reply)?
            }
            Continuation::Wallet(task) => self.continue_wallet_task(task, pending_call.caller, status, reply)?,
            Continuation::FacetClosure(closure) => self.continue_facet_closure(closure, pending_call.caller)?,
            Continuation::UnusedFacet => self.close_unused_facet(pending_call.caller.account, reply),
            Continuation::Action(event) => self.finish_action(event, pending_call.caller, status, reply)?,
            Continuation::Holdings(page) => {
                if !self.continue_holding_page(page, pending_call.caller, reply) {
                    self.save_pending_call(call_id, &pending_call);
                }
            }
            Continuation::StatusChange(query, scope) => {
                self.extend_usage_query(query, scope, pending_call.caller, (target, &reply.payload))?;
                if self.continue_usage_query(query, Caller { reply: None, ..pending_call.caller }, &reply.payload) {
                    self.answer_caller(pending_call.caller, &Value::Null);
                } else {
                    self.save_pending_call(call_id, &pending_call);
                }
            }
            Continuation::OneWayCall(encoded_call) => self.report_one_way_outcome(encoded_call, status, reply)?,
            Continuation::UsageQueryWithScope(query, scope) => {
                self.extend_usage_query(query, scope, pending_call.caller, (target, &reply.payload))?;
                if !self.continue_usage_query(query, pending_call.caller, &reply.payload) {
                    self.save_pending_call(call_id, &pending_call);
                }
            }
            Continuation::UsageQuery(query) => {
                if !self.continue_usage_query(query, pending_call.caller, &reply.payload) {
                    self.save_pending_call(call_id, &pending_call);
                }
            }
        }
        // A ledger answers in the name of the home's owner, but only the caller's budget limits these calls.
        let is_for_caller =
            matches!(pending_call.continuation, Continuation::LedgerRecovery(_) | Continuation::OneWayCall(_));
        Ok(if is_for_caller { pending_call.caller.account } else { reply.account })
    }
}
