//! Loads and compiles a standby's modules on other threads, and keeps them in the engine's cache.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kenvat_protocol::state::StateError;
use kenvat_protocol::{CodeHash, HashSet, Timestamp, tables};
use kenvat_sandbox::Module;
use kenvat_shard_state::SYSTEM_ACCOUNT;

use crate::code::module_loading::{LOADED_BYTE_FUEL, load_account_module};
use crate::residency::eviction::ResidentSet;
use crate::residency::working_set::ModuleUse;
use crate::state::keys::get_module_key;
use crate::{Activity, JobLane, VatContext};

/// No further job starts while the unfinished ones hold this much code.
const MAX_LOADING_BYTES: usize = 512 << 10;
/// A compilation may fail or be refused, which only the absence of its result shows.
const COMPILATION_TIMEOUT: Duration = Duration::from_secs(5);

struct HeldModule {
    module: Module,
    charged_bytes: usize,
    compilation_deadline: Option<Timestamp>,
}

struct ModuleJob {
    module_use: ModuleUse,
    code_bytes: usize,
    /// Holds `None` if the module is invalid.
    result: Arc<OnceLock<Option<Module>>>,
}

#[derive(Default)]
pub struct StandbyModules {
    held_modules: BTreeMap<CodeHash, HeldModule>,
    pending_uses: VecDeque<ModuleUse>,
    jobs: VecDeque<ModuleJob>,
    awaited_compilations: Vec<(Module, Timestamp)>,
}

impl StandbyModules {
    pub fn set_uses(&mut self, uses: Vec<ModuleUse>, memory: &mut ResidentSet) {
        let hashes = HashSet::from_iter(uses.iter().map(|module_use| module_use.hash));
        for (_, mut held) in self.held_modules.extract_if(.., |hash, _| !hashes.contains(hash)) {
            memory.update_charge(&mut held.charged_bytes, 0);
        }
        self.pending_uses = uses.into();
        self.pending_uses.retain(|module_use| self.jobs.iter().all(|job| job.module_use.hash != module_use.hash));
    }

    pub fn get_module(&self, hash: CodeHash) -> Option<&Module> {
        self.held_modules.get(&hash).map(|held| &held.module)
    }

    pub fn is_complete(&self) -> bool {
        self.pending_uses.is_empty() && self.jobs.is_empty() && self.awaited_compilations.is_empty()
    }

    pub fn run_step(&mut self, memory: &mut ResidentSet, context: &mut VatContext) -> Result<(), StateError> {
        while let Some(job) = self.jobs.pop_front_if(|job| job.result.get().is_some()) {
            if let Some(Some(module)) = job.result.get() {
                self.hold_module(module.clone(), job.module_use, memory, context);
            }
        }
        while self.jobs.iter().map(|job| job.code_bytes).sum::<usize>() < MAX_LOADING_BYTES
            && let Some(module_use) = self.pending_uses.pop_front()
        {
            match context.runtime.executor.engine().find_module(module_use.hash) {
                _ if memory.is_over_budget() => self.pending_uses.clear(),
                Some(module) => self.hold_module(module, module_use, memory, context),
                None => self.start_job(module_use, context)?,
            }
        }
        self.awaited_compilations.retain(|(module, deadline)| !module.is_compiled() && context.clock.now < *deadline);
        Ok(())
    }

    /// Does nothing if this replica has not applied the module's upload yet, or has applied its deletion.
    fn start_job(&mut self, module_use: ModuleUse, context: &mut VatContext) -> Result<(), StateError> {
        if context.runtime.options.crash_suspects.contains_module(module_use.hash, context.clock) {
            return Ok(());
        }
        let Some(code) = context.state.read_value(get_module_key(tables::MODULE_CODE, module_use.hash))? else {
            return Ok(());
        };
        let (result, fuel) = (Arc::new(OnceLock::new()), code.len() as u64 * LOADED_BYTE_FUEL);
        self.jobs.push_back(ModuleJob { module_use, code_bytes: code.len(), result: result.clone() });
        let recorder = context.runtime.options.record_activity.filter(|_| module_use.account != SYSTEM_ACCOUNT);
        context.runtime.job_queues.push_job(JobLane::Long, module_use.account, fuel, move |executor| {
            let load_module = || load_account_module(executor.engine(), module_use.account, &code).ok();
            result.get_or_init(|| Activity::from_module(module_use.hash).run_recorded(recorder, load_module));
        });
        Ok(())
    }

    fn hold_module(&mut self, module: Module, module_use: ModuleUse, memory: &mut ResidentSet, context: &VatContext) {
        let unheld = HeldModule { module, charged_bytes: 0, compilation_deadline: None };
        let held = self.held_modules.entry(module_use.hash).or_insert(unheld);
        memory.update_charge(&mut held.charged_bytes, held.module.resident_bytes());
        if module_use.needs_compilation {
            context.runtime.executor.engine().request_compilation(&held.module, module_use.account);
            let deadline = *held.compilation_deadline.get_or_insert(context.clock.now + COMPILATION_TIMEOUT);
            self.awaited_compilations.push((held.module.clone(), deadline));
        }
    }
}
