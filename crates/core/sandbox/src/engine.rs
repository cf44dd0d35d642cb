//! The module cache of a process, and promotion from the interpreter to native code.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::{AccountId, CodeHash};
use kenvat_script_engines::is_engine;

use crate::compile_queue::{CompileLane, CompileQueue};
use crate::memory::get_mapping_count;
use crate::native::{CompileError, CompileLimits, CompiledCode, compile_artifact, compile_in_child_process};
use crate::script::find_script_engine;
use crate::{Module, ModuleError};

/// Which engines run turns. The outcome of a turn does not depend on it. journal/engine-tiers.md compares the modes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExecutionMode {
    /// Modules start on the interpreter, soon get path code, and busy ones are compiled by a [`CompileJob`].
    #[default]
    Tiered,
    /// Generates no native code, but busy modules run several times slower. For tests and measurements.
    Interpreted,
    /// Generates path code after every interpreted turn, and compiles nothing. For tests and measurements.
    EagerPaths,
    /// Every turn runs as native code, but loading a module takes 100 times as long, and has no limits. For tests
    /// and measurements.
    Compiled,
}

#[derive(Clone, Debug)]
pub struct EngineOptions {
    pub mode: ExecutionMode,
    /// Bounds the loaded modules that nothing uses.
    pub module_cache_bytes: usize,
    /// Bounds the instances of each [`Executor`](crate::Executor), counting the code that they keep alive.
    pub instance_cache_bytes: usize,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self { mode: ExecutionMode::default(), module_cache_bytes: 256 << 20, instance_cache_bytes: 1 << 30 }
    }
}

/// Loads and compiles modules. Clones share one cache.
#[derive(Clone)]
pub struct Engine {
    options: EngineOptions,
    cache: Arc<Mutex<ModuleCache>>,
}

#[derive(Default)]
struct ModuleCache {
    /// Every live module, with the value of `use_count` at its last lookup.
    modules: BTreeMap<CodeHash, (Module, u64)>,
    use_count: u64,
    bytes_since_eviction: usize,
    compile_queue: CompileQueue,
    compiled_count: usize,
    compile_failure_count: u64,
}

impl Engine {
    pub fn new(options: EngineOptions) -> Self {
        Self { options, cache: Arc::default() }
    }

    pub fn options(&self) -> &EngineOptions {
        &self.options
    }

    /// Validates and instruments `code`, unless it is cached. The time is linear in its size.
    pub fn load_module(&self, code: &[u8]) -> Result<Module, ModuleError> {
        let hash = CodeHash::from_code(code);
        if let Some(module) = self.find_module(hash) {
            return Ok(module);
        }
        let module = match find_script_engine(code)? {
            Some((engine_hash, engine_code)) => self
                .find_module(engine_hash)
                .map_or_else(|| self.load_module(engine_code), Ok)?
                .attach_script(hash, code),
            None => Module::new(hash, code, self.options.mode)?,
        };
        if self.options.mode == ExecutionMode::Compiled && !module.is_compiled() {
            let result = compile_artifact(code).and_then(|artifact| self.install_artifact(&module, &artifact));
            result.map_err(|error| ModuleError::Invalid(error.to_string()))?;
        }
        let evicted_modules = self.lock_cache().evict_modules(module.resident_bytes(), self.options.module_cache_bytes);
        // Freeing them takes milliseconds, for which workers must not wait on the lock.
        drop(evicted_modules);
        let module = self.lock_cache().insert_module(&module);
        // All scripts share their engine, so no account pays for its compilation, or can delay it.
        if is_engine(code) {
            self.queue_system_module(&module);
        }
        Ok(module)
    }

    /// Returns the size of the code that [`Self::load_module`] would have to validate for `code`.
    pub fn get_load_bytes(&self, code: &[u8]) -> usize {
        let engine = find_script_engine(code).ok().flatten().filter(|&(hash, _)| self.find_module(hash).is_none());
        code.len() + engine.map_or(0, |(_, engine_code)| engine_code.len())
    }

    /// Loads a trusted module, and puts it at the front of the compile queue.
    pub fn load_system_module(&self, code: &[u8]) -> Result<Module, ModuleError> {
        self.load_module(code).inspect(|module| self.queue_system_module(module))
    }

    fn queue_system_module(&self, module: &Module) {
        if self.options.mode == ExecutionMode::Tiered && module.record_interpreted_fuel(u64::MAX) {
            self.lock_cache().compile_queue.push_system_module(module.get_executable());
        }
    }

    pub fn find_module(&self, hash: CodeHash) -> Option<Module> {
        self.lock_cache().find_module(hash)
    }

    /// Queues `module` as if it had earned its compilation, within the share of `account`.
    pub fn request_compilation(&self, module: &Module, account: AccountId) {
        self.record_interpreted_fuel(module, account, u64::MAX);
    }

    /// Returns the next module of `lane` that has earned its compilation.
    pub fn poll_compile_job(&self, lane: CompileLane) -> Option<CompileJob> {
        let mut cache = self.lock_cache();
        let module = cache.compile_queue.pop_module(lane)?;
        // The second lane gets only idle cores, on which a system contract must not depend.
        let is_third_party = cache.compile_queue.is_third_party_module(module.hash());
        let limits = if is_third_party { lane } else { CompileLane::Complex }.get_limits();
        Some(CompileJob {
            engine: self.clone(),
            module,
            limits,
            may_retry: is_third_party && lane == CompileLane::Simple,
        })
    }

    /// Adds the metrics of the whole process.
    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        let cache = self.lock_cache();
        metrics.add(Metric::SandboxModules, cache.modules.len() as u64);
        metrics.add(Metric::SandboxCompiledModules, cache.compiled_count as u64);
        metrics.add(Metric::SandboxQueuedCompilations, cache.compile_queue.get_queued_count() as u64);
        metrics.add(Metric::SandboxFailedCompilationsTotal, cache.compile_failure_count);
        metrics.add(Metric::SandboxMappings, get_mapping_count() as u64);
    }

    pub(crate) fn record_interpreted_fuel(&self, module: &Module, account: AccountId, fuel: u64) {
        if self.options.mode != ExecutionMode::Tiered || !module.record_interpreted_fuel(fuel) {
            return;
        }
        if module.is_script() {
            // An earlier compilation of its engine has failed.
            self.lock_cache().compile_queue.push_system_module(module.get_executable());
        } else if !self.lock_cache().compile_queue.push_module(module, account) {
            module.reset_promotion();
        }
    }

    fn install_artifact(&self, module: &Module, artifact: &[u8]) -> Result<(), CompileError> {
        if !self.lock_cache().compile_queue.charge_native_code(module.hash(), artifact.len()) {
            return Err(CompileError::ShareExceeded { size_bytes: artifact.len() });
        }
        module.set_compiled_code(CompiledCode::load(artifact, module.code())?);
        self.lock_cache().compiled_count += 1;
        Ok(())
    }

    fn lock_cache(&self) -> MutexGuard<'_, ModuleCache> {
        self.cache.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ModuleCache {
    fn find_module(&mut self, hash: CodeHash) -> Option<Module> {
        let (module, last_use) = self.modules.get_mut(&hash)?;
        self.use_count += 1;
        *last_use = self.use_count;
        Some(module.clone())
    }

    /// Returns the cached module, which differs from `module` if another thread loaded the same code first.
    fn insert_module(&mut self, module: &Module) -> Module {
        self.use_count += 1;
        self.modules.entry(module.hash()).or_insert((module.clone(), self.use_count)).0.clone()
    }

    /// Removes unused modules, once the modules added since the last time could exceed `limit_bytes`.
    fn evict_modules(&mut self, added_bytes: usize, limit_bytes: usize) -> Vec<Module> {
        self.bytes_since_eviction += added_bytes;
        let mut evicted_modules = Vec::new();
        if self.bytes_since_eviction <= limit_bytes / 8 {
            return evicted_modules;
        }
        self.bytes_since_eviction = 0;
        let unused_modules = self.modules.values().filter(|(module, _)| module.count_holders() == 1);
        let mut candidates = Vec::from_iter(unused_modules.cloned());
        candidates.sort_unstable_by_key(|(_, last_use)| *last_use);
        let mut total_bytes = 0;
        for (module, _) in candidates.into_iter().rev() {
            total_bytes += module.resident_bytes();
            if total_bytes > limit_bytes - limit_bytes / 8 {
                self.modules.remove(&module.hash());
                self.compile_queue.release_module(module.hash());
                self.compiled_count -= usize::from(module.is_compiled() && !module.is_script());
                evicted_modules.push(module);
            }
        }
        evicted_modules
    }
}

/// Compiles one module to native code. Its vats switch to that code at their next turn, and after a failure they stay
/// on the interpreter. It takes about 100 ms, so it belongs on a background thread.
pub struct CompileJob {
    engine: Engine,
    module: Module,
    pub limits: CompileLimits,
    may_retry: bool,
}

impl CompileJob {
    pub fn module(&self) -> &Module {
        &self.module
    }

    /// Compiles within `limits`. `command` must start an executable of this same build, and make it call
    /// [`serve_compilation`](crate::serve_compilation).
    pub fn run_in_child_process(self, command: Command) -> Result<(), CompileError> {
        self.finish(compile_in_child_process(command, self.module.code(), self.limits))
    }

    /// Compiles on the calling thread, with no limit on time or memory. Only for trusted modules, as in tests.
    pub fn run_without_limits(self) -> Result<(), CompileError> {
        self.finish(compile_artifact(self.module.code()))
    }

    fn finish(&self, artifact: Result<Vec<u8>, CompileError>) -> Result<(), CompileError> {
        let result = artifact.and_then(|artifact| self.engine.install_artifact(&self.module, &artifact));
        let mut cache = self.engine.lock_cache();
        match &result {
            Ok(()) => {}
            Err(CompileError::TimeLimitExceeded { .. }) if self.may_retry => {
                cache.compile_queue.push_complex_module(&self.module);
            }
            Err(error) => {
                cache.compile_failure_count += 1;
                cache.compile_queue.release_module(self.module.hash());
                // These failures are not the module's own, and may pass.
                if matches!(error, CompileError::Process(_) | CompileError::ShareExceeded { .. }) {
                    self.module.reset_promotion();
                }
            }
        }
        result
    }
}
