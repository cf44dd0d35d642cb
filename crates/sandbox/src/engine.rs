//! The module cache of a process, and promotion from the interpreter to native code.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use kenvat_protocol::CodeHash;
use kenvat_protocol::status::{Metrics, add_metric};

use crate::instance::CompiledCode;
use crate::instrument::Optimization;
use crate::memory::get_mapping_count;
use crate::{Module, ModuleError};

/// Native code takes up to three memory mappings per module, of the 65,530 that Linux allows a process by default.
const MAX_COMPILED_MODULE_COUNT: usize = 5_000;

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
    compile_queue: VecDeque<(CodeHash, Optimization)>,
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
            self.compile_module(&module, module.safe_optimization().unwrap_or(Optimization::Disabled))?;
        }
        Ok(self.lock_cache().insert_module(module, self.options.module_cache_bytes))
    }

    /// Loads a trusted module, and puts it at the front of the compile queue.
    pub fn load_system_module(&self, code: &[u8]) -> Result<Module, ModuleError> {
        let module = self.load_module(code)?;
        if self.options.mode == ExecutionMode::Tiered && module.record_interpreted_fuel(u64::MAX) {
            self.lock_cache().compile_queue.push_front((module.hash(), Optimization::Enabled));
        }
        Ok(module)
    }

    /// Queues the compilation of a module that has earned it in another process.
    pub fn request_compilation(&self, module: &Module) {
        self.record_interpreted_fuel(module, u64::MAX);
    }

    pub fn find_module(&self, hash: CodeHash) -> Option<Module> {
        self.lock_cache().find_module(hash)
    }

    /// Returns the next module that has earned its compilation.
    pub fn poll_compile_job(&self) -> Option<CompileJob> {
        let mut cache = self.lock_cache();
        if cache.compiled_count >= MAX_COMPILED_MODULE_COUNT {
            return None;
        }
        let (hash, optimization) = cache.compile_queue.pop_front()?;
        Some(CompileJob { engine: self.clone(), module: cache.find_module(hash)?, optimization })
    }

    /// Adds the metrics of the whole process.
    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        let cache = self.lock_cache();
        add_metric(metrics, "sandbox_modules", cache.modules.len() as u64);
        add_metric(metrics, "sandbox_compiled_modules", cache.compiled_count as u64);
        add_metric(metrics, "sandbox_queued_compilations", cache.compile_queue.len() as u64);
        add_metric(metrics, "sandbox_failed_compilations_total", cache.compile_failure_count);
        add_metric(metrics, "sandbox_mappings", get_mapping_count() as u64);
    }

    pub(crate) fn record_interpreted_fuel(&self, module: &Module, fuel: u64) {
        if self.options.mode == ExecutionMode::Tiered
            && module.record_interpreted_fuel(fuel)
            && let Some(optimization) = module.safe_optimization()
        {
            self.lock_cache().compile_queue.push_back((module.hash(), optimization));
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
    fn insert_module(&mut self, module: Module, limit_bytes: usize) -> Module {
        self.bytes_since_eviction += module.resident_bytes();
        if self.bytes_since_eviction > limit_bytes / 8 {
            self.evict_unused_modules(limit_bytes - limit_bytes / 8);
        }
        self.use_count += 1;
        self.modules.entry(module.hash()).or_insert((module, self.use_count)).0.clone()
    }

    fn evict_unused_modules(&mut self, retained_bytes: usize) {
        let unused_modules = self.modules.values().filter(|(module, _)| !module.is_shared());
        let mut candidates: Vec<_> =
            unused_modules.map(|(module, last_use)| (*last_use, module.hash(), module.resident_bytes())).collect();
        candidates.sort_unstable();
        let mut total_bytes = 0;
        for (_, hash, resident_bytes) in candidates.into_iter().rev() {
            total_bytes += resident_bytes;
            if total_bytes > retained_bytes {
                self.modules.remove(&hash);
            }
        }
        self.compile_queue.retain(|(hash, _)| self.modules.contains_key(hash));
        self.compiled_count = self.modules.values().filter(|(module, _)| module.is_compiled()).count();
        self.bytes_since_eviction = 0;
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
