//! Objects that the kernel implements itself. `docs/built-in-objects.md` lists their methods.
//!
//! A method runs when its call is delivered. If it needs another shard, it passes the call on, with the right to reply,
//! as a [`PeerRequest`]. A method that fails must do so before its first write, because nothing is undone.

mod account_closure;
mod accounts;
mod admin_token;
mod administration;
mod arguments;
mod code;
mod control;
mod control_rotation;
mod directory;
mod event_log;
mod exported_tokens;
mod holdings;
mod home;
mod ledger_creation;
mod ledger_interface;
mod ledger_recovery;
mod one_way_calls;
mod paging;
mod partitions;
mod peer;
mod quota_copy;
mod quota_distribution;
mod registry;
mod restored_tokens;
mod session_listing;
mod shard_count;
mod spawn;
mod system_contracts;
mod upgrade_requests;
mod usage;
mod vat_listing;
mod wallet_changes;
mod wallet_queue;
mod wallets;

use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::abi::is_delegated_session_id;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, Role, Status};
use kenvat_shard_state::cost::Credit;
use kenvat_shard_state::object_ids::{ADMINISTRATION, KERNEL_PEER_OBJECT};
use kenvat_shard_state::{AccountStatus, Failure, Payer, References, RefusalRule, Value, WorkKind, get_content_bytes};
use serde::de::DeserializeOwned;

use self::arguments::{Argument, ArgumentReader};
pub use self::control_rotation::{LOSS_COUNT_KEY, write_control_revocation};
pub use self::exported_tokens::{EXPIRY_SERIAL_FLAG, create_unlist_message};
use self::peer::{Caller, Continuation, PeerRequest, PendingCall};
pub use self::registry::{create_stale_shard_key, register_converted_ledger};
pub use self::restored_tokens::write_token_revocations;
pub use self::wallet_queue::restore_wallet_timeouts;
pub use self::wallets::is_wallet;
use crate::Context;
use crate::home_record::{create_retired_home_refusal, is_home};
use crate::metered_state::MeteredState;
use crate::services::Services;
use crate::services::call_events::describe_call;
use crate::sessions::Sessions;
use crate::work_budget::{CALL_COST, PAYLOAD_BYTE_COST, WRITTEN_BYTE_COST};

/// Builds a [`Value::Map`] whose fields are serializable data.
macro_rules! data_map {
    ($($name:ident: $value:expr),* $(; $($reference_name:ident: $reference:expr),*)?) => {
        kenvat_shard_state::Value::Map(vec![
            $((stringify!($name), kenvat_shard_state::Value::from_data($value)),)*
            $($((stringify!($reference_name), kenvat_shard_state::Value::Reference($reference)),)*)?
        ])
    };
}
use data_map;

/// Bounds an error that quotes an argument.
const MAX_REFUSAL_BYTES: usize = 4096;

enum Outcome {
    Reply(Value),
    /// The right to reply has been passed on or saved.
    Deferred,
}

type MethodResult = Result<Outcome, Failure>;

const REPLY_NULL: MethodResult = Ok(Outcome::Reply(Value::Null));

/// A method's name, its parameter list as error messages show it, and its implementation.
type Method = (&'static str, &'static str, fn(&mut BuiltInObjects<'_, '_>, &Call<'_>) -> MethodResult);

#[derive(Clone, Copy)]
struct Call<'a> {
    target: &'a ObjectReference,
    caller: Caller,
    payload: &'a Bytes,
    references: &'a References,
    signature: (&'static str, &'static str),
    /// The shards that are known to exist. New vats and accounts are placed only on those in the worker's map.
    shard_count: u32,
}

impl Call<'_> {
    /// Returns the account for which the target acts, if that is a home or the administration object.
    fn owner_account(&self) -> AccountId {
        AccountId(self.target.vat.0)
    }

    /// A forwarded request keeps its right to reply, which shows whether it comes from a delegated token.
    fn is_delegated(&self) -> bool {
        self.caller.reply.is_some_and(|reply| is_delegated_session_id(reply.vat.0))
    }

    /// Decodes the arguments as the tuple `T`.
    fn decode_arguments<T: Argument>(&self) -> Result<T, Failure> {
        ArgumentReader::new(self.payload, self.references, self.shard_count).read_argument().map_err(|error| {
            let (name, parameters) = self.signature;
            let error = error.to_string();
            let cause = error.trim_start_matches("decode error: ");
            Failure::new_invalid_argument(format!("invalid arguments for {name}({parameters}): {cause}"))
        })
    }
}

pub struct BuiltInObjects<'a, 'context> {
    pub services: &'a mut Services,
    pub sessions: &'a mut Sessions,
    pub context: &'a mut Context<'context>,
}

impl BuiltInObjects<'_, '_> {
    /// Handles a message for a vat whose role is [`Role::Kernel`] or [`Role::Account`].
    ///
    /// The resulting requests to this shard's kernel run at once, so that no message that is already queued overtakes them.
    pub fn deliver_message(&mut self, message: Message) -> Result<(), StateError> {
        self.handle_and_charge_message(message)?;
        self.run_own_requests()
    }

    fn run_own_requests(&mut self) -> Result<(), StateError> {
        while let Some(request) = self.services.own_requests.pop_front() {
            self.handle_and_charge_message(request)?;
        }
        Ok(())
    }

    /// Whatever the method is, an account is charged for the payload and for all that is read and written.
    fn handle_and_charge_message(&mut self, message: Message) -> Result<(), StateError> {
        let Context { clock, state, runtime, shard_count } = self.context;
        let mut state = MeteredState::new(*state);
        let mut cost = CALL_COST + PAYLOAD_BYTE_COST * get_content_bytes(&message) as u32;
        let initial_bytes = self.services.estimate_batch_bytes();
        let context = &mut Context { clock: *clock, state: &mut state, runtime, shard_count: *shard_count };
        let account =
            BuiltInObjects { services: self.services, sessions: self.sessions, context }.handle_message(message)?;
        cost += state.get_cost()
            + WRITTEN_BYTE_COST * self.services.estimate_batch_bytes().saturating_sub(initial_bytes) as u32;
        self.services.work_budget.charge_work(account, cost, clock.now);
        self.services.vats.charge_cost(
            Payer(account, WorkKind::Requests),
            cost,
            Credit::NONE,
            &mut self.context.as_vat_context(),
        );
        Ok(())
    }

    /// Returns the account to charge.
    fn handle_message(&mut self, message: Message) -> Result<AccountId, StateError> {
        let account = message.account;
        let shard_count = self.record_named_shards(&message);
        let (target, method, reply) = match &message.kind {
            MessageKind::Reply { target, status } => {
                return self.resume_pending_call(*target, *status, &message);
            }
            MessageKind::Call { target, method, reply, .. } => (target, method, *reply),
        };
        let report_target = self.allocate_report_target(&message);
        let call = Call {
            target,
            caller: Caller { account, reply: reply.or(report_target) },
            payload: &message.payload.to_bytes(),
            references: &message.references,
            signature: ("", ""),
            shard_count,
        };
        let is_peer_request = target.object_id == KERNEL_PEER_OBJECT && message.sender.role() == Some(Role::Kernel);
        let result =
            if is_peer_request { self.handle_peer_request(&call) } else { self.call_method(&message, method, call) };
        match result {
            Ok(Outcome::Reply(value)) => self.answer_caller(Caller { reply, ..call.caller }, &value),
            Ok(Outcome::Deferred) => {
                if let Some(target) = report_target {
                    self.await_one_way_outcome(&call, &message, target);
                }
            }
            Err(failure) => {
                let mut refusal = failure.into_refusal()?;
                refusal.reason.truncate(refusal.reason.floor_char_boundary(MAX_REFUSAL_BYTES));
                self.services.router.refuse_message(message, &refusal);
            }
        }
        Ok(account)
    }

    fn call_method(&mut self, message: &Message, method: &[u8], call: Call<'_>) -> MethodResult {
        self.services.check_restriction(call.target, method, self.context.clock)?;
        let methods = match (call.target.vat.role(), call.target.object_id) {
            _ if is_home(call.target) => self.get_home_methods(call.target)?,
            (Some(Role::Kernel), vat_id) if Role::from_vat_id(vat_id) == Some(Role::Contract) => control::METHODS,
            _ if is_wallet(call.target) => wallets::METHODS,
            _ => return Err(Failure::new_refusal(Status::InvalidReference, "the target is not a built-in object")),
        };
        let Some(&(name, parameters, handler)) = methods.iter().find(|(name, ..)| name.as_bytes() == method) else {
            let signatures: Vec<_> =
                methods.iter().map(|(name, parameters, _)| format!("{name}({parameters})")).collect();
            let (method, signatures) = (String::from_utf8_lossy(method), signatures.join(", "));
            let reason = format!("unknown method {method:?}; expected one of {signatures}");
            return Err(Failure::new_refusal(Status::UnknownMethod, reason));
        };
        if call.references.iter().any(|reference| matches!(reference, Reference::Reply(_))) {
            return Err(Failure::new_invalid_argument(format!("{name} takes no right to reply as an argument")));
        }
        self.check_budget(&call)?;
        self.check_reply_space(&call)?;
        let is_administration = is_home(call.target) && call.target.vat == ADMINISTRATION.vat;
        let mut event = if is_administration { describe_call(message, name, parameters) } else { None };
        // The method can revoke its caller's token.
        event.iter_mut().try_for_each(|event| self.complete_actor(&mut event.actor))?;
        // Another shard can still refuse the action, so its answer passes through this one.
        let own_reply = call.caller.reply.filter(|_| event.is_some() && self.has_format_version_5());
        let own_reply = own_reply.map(|reply| ReplyTarget { account: reply.account, ..self.allocate_reply_target() });
        let caller = Caller { reply: own_reply.or(call.caller.reply), ..call.caller };
        let outcome = handler(self, &Call { signature: (name, parameters), caller, ..call })?;
        if let Some(mut event) = event {
            self.add_created_account(&mut event)?;
            if let (Some(reply), Outcome::Deferred) = (own_reply, &outcome) {
                self.save_pending_call(reply.call_id, &PendingCall::new(&call, Continuation::Action(event.clone())));
            }
            self.record_event(event)?;
        }
        Ok(outcome)
    }

    /// Returns the methods of a home or of the administration object, unless a rotation has revoked `home`.
    fn get_home_methods(&mut self, home: &ObjectReference) -> Result<&'static [Method], Failure> {
        let is_administration = home.vat == ADMINISTRATION.vat;
        if is_administration {
            self.adopt_admin_token()?;
        }
        let account = AccountId(home.vat.0);
        if self.services.is_retired_home(home, self.context.state)? {
            let status = self.get_overrides(account)?.get_status();
            let deletion = status.check_enabled(account).err().filter(|_| status != AccountStatus::Disabled);
            let refusal = deletion.unwrap_or_else(create_retired_home_refusal);
            return Err(Failure::new_refusal(Status::Retired, refusal.reason));
        }
        self.services.check_account_enabled(account, self.context)?;
        Ok(if is_administration { administration::METHODS } else { home::METHODS })
    }

    fn check_budget(&mut self, call: &Call<'_>) -> Result<(), Failure> {
        let is_delegated = call.is_delegated();
        if self.services.work_budget.has_budget_for_token(call.caller.account, is_delegated, self.context.clock.now) {
            return Ok(());
        }
        Err(self.services.router.flow_control.count_refusal(call.caller.account, RefusalRule::BuiltInWork).into())
    }

    /// Charges for work that the reads and writes of `call` do not show.
    fn charge_work(&mut self, call: &Call<'_>, cost: Duration) {
        self.services.work_budget.charge_work(call.caller.account, cost, self.context.clock.now);
        let payer = Payer(call.caller.account, WorkKind::Requests);
        self.services.vats.charge_cost(payer, cost, Credit::NONE, &mut self.context.as_vat_context());
    }

    fn has_format_version_5(&self) -> bool {
        self.services.vats.get_format_version(&self.context.runtime.vats) >= FORMAT_VERSION_5
    }

    fn read_record<T: DeserializeOwned>(&mut self, key: StateKey) -> Result<Option<T>, StateError> {
        self.services.overlay.read_record(self.context.state, key)
    }

    fn has_record(&mut self, key: StateKey) -> Result<bool, StateError> {
        Ok(self.services.overlay.read_bytes(self.context.state, key)?.is_some())
    }
}
