//! The module cache of a process, and promotion from the interpreter to native code.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use kenvat_protocol::status::{Metrics, add_metric};
use kenvat_protocol::{AccountId, CodeHash};

use crate::compile_queue::{CompileLane, CompileQueue};
use crate::instance::CompiledCode;
use crate::instrument::Optimization;
use crate::memory::get_mapping_count;
use crate::{Module, ModuleError};

/// Which engines run turns. The outcome of a turn does not depend on it. journal/engine-tiers.md compares the modes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExecutionMode {
    /// Modules start on the interpreter, and busy ones are compiled by a [`CompileJob`].
    #[default]
    Tiered,
    /// Generates no native code, but busy modules run several times slower. For tests and measurements.
    Interpreted,
    /// Every turn runs as native code, but loading a module takes 100 times as long. For tests and measurements.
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
        let module = Module::new(hash, code)?;
        if self.options.mode == ExecutionMode::Compiled {
            self.compile_module(&module, module.compile_cost().safe_optimization.unwrap_or(Optimization::Disabled))?;
        }
        let evicted_modules = self.lock_cache().evict_modules(module.resident_bytes(), self.options.module_cache_bytes);
        // Freeing them takes milliseconds, for which workers must not wait on the lock.
        drop(evicted_modules);
        Ok(self.lock_cache().insert_module(&module))
    }

    /// Loads a trusted module, and puts it at the front of the compile queue.
    pub fn load_system_module(&self, code: &[u8]) -> Result<Module, ModuleError> {
        let module = self.load_module(code)?;
        if self.options.mode == ExecutionMode::Tiered && module.record_interpreted_fuel(u64::MAX) {
            self.lock_cache().compile_queue.push_system_module(module.clone());
        }
        Ok(module)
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
        let (module, optimization) = self.lock_cache().compile_queue.pop_module(lane)?;
        Some(CompileJob { engine: self.clone(), module, optimization })
    }

    /// Adds the metrics of the whole process.
    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        let cache = self.lock_cache();
        add_metric(metrics, "sandbox_modules", cache.modules.len() as u64);
        add_metric(metrics, "sandbox_compiled_modules", cache.compiled_count as u64);
        add_metric(metrics, "sandbox_queued_compilations", cache.compile_queue.get_queued_count() as u64);
        add_metric(metrics, "sandbox_failed_compilations_total", cache.compile_failure_count);
        add_metric(metrics, "sandbox_mappings", get_mapping_count() as u64);
    }

    pub(crate) fn record_interpreted_fuel(&self, module: &Module, account: AccountId, fuel: u64) {
        if self.options.mode == ExecutionMode::Tiered
            && module.record_interpreted_fuel(fuel)
            && let Some(optimization) = module.compile_cost().safe_optimization
            && !self.lock_cache().compile_queue.push_module(module, optimization, account)
        {
            module.reset_promotion();
        }
    }

    fn compile_module(&self, module: &Module, optimization: Optimization) -> Result<(), ModuleError> {
        let code = CompiledCode::new(module.code(), optimization);
        module.set_compiled_code(code.map_err(|error| ModuleError::Invalid(format!("{error:#}")))?);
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
        let unused_modules = self.modules.values().filter(|(module, _)| !module.is_shared());
        let mut candidates = Vec::from_iter(unused_modules.cloned());
        candidates.sort_unstable_by_key(|(_, last_use)| *last_use);
        let mut total_bytes = 0;
        for (module, _) in candidates.into_iter().rev() {
            total_bytes += module.resident_bytes();
            if total_bytes > limit_bytes - limit_bytes / 8 {
                self.modules.remove(&module.hash());
                self.compile_queue.release_module(module.hash());
                self.compiled_count -= usize::from(module.is_compiled());
                evicted_modules.push(module);
            }
        }
        evicted_modules
    }
}

/// Compiles one module to native code. Its vats switch to that code at their next turn.
pub struct CompileJob {
    engine: Engine,
    module: Module,
    optimization: Optimization,
}

impl CompileJob {
    /// Takes about 100 ms, so it belongs on a background thread. If it fails, the module stays on the interpreter.
    pub fn run(self) {
        if self.engine.compile_module(&self.module, self.optimization).is_err() {
            self.engine.lock_cache().compile_failure_count += 1;
        }
    }
}
