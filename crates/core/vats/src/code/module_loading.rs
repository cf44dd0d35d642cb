//! Validates and instruments stored modules, for the vats that run them and for the answers to uploads.

use std::collections::VecDeque;

use bytes::Bytes;
use kenvat_protocol::message::{Message, ReplyTarget};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::usage::NO_VAT;
use kenvat_protocol::{AccountId, CodeHash, HashMap, Status, tables};
use kenvat_sandbox::{Engine, Module, ModuleError};
use kenvat_shard_state::cost::{Credit, get_fuel_cost};
use kenvat_shard_state::{MessageSink, Payer, Refusal, SYSTEM_ACCOUNT, WorkKind, is_system_contract};
use serde::{Deserialize, Serialize};

use crate::execution::crash_defense::{Activity, CRASH_CAUSE};
use crate::execution::turn::TURN_OVERHEAD_FUEL;
use crate::scheduling::dispatch::Dispatcher;
use crate::scheduling::job_queues::JobLane;
use crate::scheduling::jobs::{JobCost, JobOutcome, Waiter};
use crate::state::vat::{VatState, Wait};
use crate::{Shared, VatContext, Vats};

/// What validating and instrumenting a module counts, per byte of code.
pub const LOADED_BYTE_FUEL: u64 = 150;
/// What reading a module from the state counts, per byte.
const READ_BYTE_FUEL: u64 = 4;
/// A third party's larger module takes more than about 5 ms to load.
const MAX_SHORT_JOB_BYTES: usize = 128 << 10;
const READ_VALIDATION_COUNT: usize = 256;

/// A request to learn whether a stored module is valid.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Validation {
    pub hash: CodeHash,
    pub account: AccountId,
    /// Receives an empty payload, or the module's error.
    pub reply: ReplyTarget,
}

impl Validation {
    fn to_key(self) -> StateKey {
        StateKey::new(tables::VALIDATIONS, [self.reply.vat.0, self.reply.call_id, 0])
    }
}

#[derive(Default)]
pub struct ModuleLoads {
    /// The modules that a job is loading.
    waiters: HashMap<CodeHash, Vec<Waiter>>,
    /// The validations that have yet to request their module.
    pub validations: VecDeque<Validation>,
    /// Where the stored validations start that this leader has not read.
    first_unread_key: Option<StateKey>,
}

impl ModuleLoads {
    pub fn has_validations(&self) -> bool {
        !self.validations.is_empty() || self.first_unread_key.is_some()
    }
}

pub fn create_module_refusal(error: &ModuleError) -> Refusal {
    let is_limit = matches!(error, ModuleError::LimitExceeded { .. });
    Refusal::new(if is_limit { Status::LimitExceeded } else { Status::InvalidArgument }, error.to_string())
}

/// Loads `code` for a vat whose charged account is `account`.
pub fn load_account_module(engine: &Engine, account: AccountId, code: &[u8]) -> Result<Module, ModuleError> {
    if account == SYSTEM_ACCOUNT { engine.load_system_module(code) } else { engine.load_module(code) }
}

impl Vats {
    /// Queues `validation`, unless its module is not stored. It is answered exactly once, across leaders too.
    pub fn validate_module(
        &mut self,
        validation: Validation,
        context: &mut VatContext,
    ) -> Result<Result<(), Refusal>, StateError> {
        if let Err(refusal) = self.shared.retain_module(validation.hash, context)? {
            return Ok(Err(refusal));
        }
        self.shared.overlay.put_record(validation.to_key(), &validation);
        if self.shared.module_loads.first_unread_key.is_none_or(|key| validation.to_key() < key) {
            self.shared.module_loads.validations.push_back(validation);
        }
        Ok(Ok(()))
    }

    /// Queues some of the validations that an earlier leader did not answer.
    pub(crate) fn read_validations(&mut self, first_key: StateKey, context: &mut VatContext) -> Result<(), StateError> {
        let range = first_key..=*StateKey::get_prefix_range(tables::VALIDATIONS, &[]).end();
        let mut records =
            self.shared.overlay.scan_records(context.state, range, READ_VALIDATION_COUNT + 1)?.into_iter();
        let loads = &mut self.shared.module_loads;
        records
            .by_ref()
            .take(READ_VALIDATION_COUNT)
            .for_each(|(_, validation)| loads.validations.push_back(validation));
        loads.first_unread_key = records.next().map(|(key, _)| key);
        Ok(())
    }

    /// Requests the modules of queued validations, for at most one slice of fuel.
    pub(crate) fn run_validations(
        &mut self,
        context: &mut VatContext,
        sink: &mut dyn MessageSink,
    ) -> Result<(), StateError> {
        if let Some(key) = self.shared.module_loads.first_unread_key
            && self.shared.module_loads.validations.is_empty()
        {
            self.read_validations(key, context)?;
        }
        let (shared, mut fuel_used) = (&mut self.shared, 0);
        while fuel_used < context.runtime.options.slice_fuel
            && let Some(validation @ Validation { hash, account, .. }) = shared.module_loads.validations.pop_front()
        {
            fuel_used += TURN_OVERHEAD_FUEL;
            let waiter = Waiter::Validation(validation);
            if let Some(result) = shared.request_module(hash, account, waiter, &mut fuel_used, context)? {
                shared.answer_validation(validation, result.as_ref().err(), context, sink)?;
            }
        }
        Ok(())
    }

    /// Resumes the waiters of a module. The vats among them find it in the engine's cache.
    pub(crate) fn finish_module_load(
        &mut self,
        hash: CodeHash,
        result: Result<Module, ModuleError>,
        context: &mut VatContext,
        sink: &mut dyn MessageSink,
    ) -> Result<(), StateError> {
        let result = self.shared.check_format_version(result, context);
        let error = result.as_ref().err();
        for waiter in self.shared.module_loads.waiters.remove(&hash).expect("a job has loaded the module") {
            match waiter {
                Waiter::Validation(validation) => self.shared.answer_validation(validation, error, context, sink)?,
                Waiter::Vat(id) => {
                    let mut dispatcher = self.resume_vat(id, context, sink);
                    error.map_or(Ok(()), |error| dispatcher.handle_module_error(hash, error))?;
                }
            }
        }
        Ok(())
    }
}

impl Shared {
    /// Refuses a module that a node could not run after going back to the previous release.
    fn check_format_version(
        &self,
        result: Result<Module, ModuleError>,
        context: &VatContext,
    ) -> Result<Module, ModuleError> {
        let version = self.format.get_version(context.runtime.format_version);
        result.and_then(|module| module.check_format_version(version).map(|()| module))
    }

    /// Returns a stored module, or `None` if `waiter` is resumed when it may ask again.
    fn request_module(
        &mut self,
        hash: CodeHash,
        account: AccountId,
        waiter: Waiter,
        fuel_used: &mut u64,
        context: &mut VatContext,
    ) -> Result<Option<Result<Module, ModuleError>>, StateError> {
        if let Some(module) = context.runtime.executor.engine().find_module(hash) {
            return Ok(Some(self.check_format_version(Ok(module), context)));
        }
        if context.runtime.options.crash_suspects.contains_module(hash, context.clock) {
            return Ok(Some(Err(ModuleError::Invalid(CRASH_CAUSE.into()))));
        }
        if let Some(waiters) = self.module_loads.waiters.get_mut(&hash) {
            waiters.push(waiter);
            return Ok(None);
        }
        if !self.jobs.check_capacity(account, waiter) {
            return Ok(None);
        }
        let Some(code) = self.read_module(hash, context)? else {
            return Ok(Some(Err(ModuleError::Invalid(format!("module {hash} is not stored on shard {}", self.shard)))));
        };
        let (held_bytes, is_system) = (code.len(), account == SYSTEM_ACCOUNT);
        let load_bytes = context.runtime.executor.engine().get_load_bytes(&code);
        let estimated_fuel = load_bytes as u64 * LOADED_BYTE_FUEL;
        // A vat's load can follow a failover or an eviction, which is not its owner's doing.
        if matches!(waiter, Waiter::Validation(_)) {
            let (payer, cost) = (Payer(account, WorkKind::Requests), get_fuel_cost(estimated_fuel));
            self.charge_cost(payer, NO_VAT, cost, Credit::NONE, context.runtime);
        }
        let recorder = context.runtime.options.record_activity.filter(|_| !is_system);
        let load_module = move |engine: &Engine| {
            Activity::from_module(hash).run_recorded(recorder, || load_account_module(engine, account, &code))
        };
        if load_bytes <= context.runtime.options.max_inline_module_bytes {
            *fuel_used += estimated_fuel;
            return Ok(Some(self.check_format_version(load_module(context.runtime.executor.engine()), context)));
        }
        *fuel_used += held_bytes as u64 * READ_BYTE_FUEL;
        self.module_loads.waiters.insert(hash, vec![waiter]);
        let lane = if is_system || load_bytes <= MAX_SHORT_JOB_BYTES { JobLane::Short } else { JobLane::Long };
        self.jobs.start_job(JobCost { lane, account, estimated_fuel, held_bytes }, move |executor| {
            JobOutcome::Module(hash, load_module(executor.engine()))
        });
        Ok(None)
    }

    fn answer_validation(
        &mut self,
        validation: Validation,
        error: Option<&ModuleError>,
        context: &mut VatContext,
        sink: &mut dyn MessageSink,
    ) -> Result<(), StateError> {
        let Validation { hash, account, reply } = validation;
        let (status, payload) = error
            .map(create_module_refusal)
            .map_or((Status::Ok, Bytes::new()), |error| (error.status, error.reason.into()));
        sink.send(Message::new_reply(reply.vat, account, reply, status, payload));
        self.overlay.delete(validation.to_key());
        self.release_module(hash, context)
    }
}

impl Dispatcher<'_, '_> {
    /// Returns the module of the vat or of its upgrade. After `None`, the vat is scheduled when it can continue.
    pub fn load_module(&mut self, hash: CodeHash) -> Result<Option<Module>, StateError> {
        let (account, waiter) = (self.vat.get_charged_account(), Waiter::Vat(self.vat.id));
        match self.shared.request_module(hash, account, waiter, &mut self.fuel_used, self.context)? {
            Some(Ok(module)) => return Ok(Some(module)),
            Some(Err(error)) => self.handle_module_error(hash, &error)?,
            None => self.vat.wait = Some(Wait::Job),
        }
        Ok(None)
    }

    /// Refuses the spawn or the upgrade that brought the module. One that has run before is this node's fault.
    fn handle_module_error(&mut self, hash: CodeHash, error: &ModuleError) -> Result<(), StateError> {
        self.shared.schedule_vat(self.vat);
        match self.vat.record.state {
            VatState::Deleted => {}
            _ if hash != self.vat.record.code_hash => self.abort_upgrade(create_module_refusal(error))?,
            VatState::Starting if !is_system_contract(self.vat.id) => {
                self.refuse_start(create_module_refusal(error))?
            }
            _ => self.wait_for_retry(error),
        }
        Ok(())
    }
}
