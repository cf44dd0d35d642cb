//! Validates, instruments and runs untrusted Wasm modules, and reports what each turn changed.
#![allow(unused_variables, clippy::todo)]

mod error;

pub use error::{ModuleError, Trap, TurnFailure};
use kenvat_protocol::{CodeHash, codec::DecodeError, status::Metrics};

pub mod limits {
    pub const MAX_MODULE_BYTES: usize = 4 << 20;
    pub const MAX_HEAP_BYTES: u64 = 65_535 * 65_536;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExecutionMode {
    /// Modules start on the interpreter, and busy ones are compiled by a [`CompileJob`].
    #[default]
    Tiered,
    Interpreted,
    /// `load_module` compiles.
    Compiled,
}

#[derive(Clone, Debug, Default)]
pub struct EngineOptions {
    pub mode: ExecutionMode,
    pub module_cache_bytes: usize,
}

#[derive(Clone)]
pub struct Engine;

impl Engine {
    pub fn new(options: EngineOptions) -> Self {
        Self
    }
    pub fn load_module(&self, code: &[u8]) -> Result<Module, ModuleError> {
        todo!()
    }
    /// Also queues the module's `CompileJob` at once.
    pub fn load_system_module(&self, code: &[u8]) -> Result<Module, ModuleError> {
        todo!()
    }
    pub fn find_module(&self, hash: CodeHash) -> Option<Module> {
        todo!()
    }
    pub fn poll_compile_job(&self) -> Option<CompileJob> {
        None
    }
    pub fn collect_metrics(&self, metrics: &mut Metrics) {}
}

pub struct CompileJob;

impl CompileJob {
    pub fn run(self) {}
}

#[derive(Clone, Debug)]
pub struct Module;

impl Module {
    pub fn hash(&self) -> CodeHash {
        todo!()
    }
    /// The module as it was uploaded.
    pub fn code(&self) -> &[u8] {
        todo!()
    }
    pub fn find_custom_section(&self, name: &str) -> Option<&[u8]> {
        todo!()
    }
}

pub enum HeapChange<'a> {
    Header(&'a [u8]),
    Page { page_index: u32, patch: &'a [u8] },
}

pub struct Heap;

impl Heap {
    pub fn new(module: &Module) -> Self {
        todo!()
    }
    /// `header` is empty if none was ever reported.
    pub fn restore(module: &Module, header: &[u8]) -> Result<Self, DecodeError> {
        todo!()
    }
    pub fn apply_page_patch(&mut self, page_index: u32, patch: &[u8]) -> Result<(), DecodeError> {
        todo!()
    }
    pub fn module(&self) -> &Module {
        todo!()
    }
    pub fn size_bytes(&self) -> u64 {
        todo!()
    }
    pub fn resident_bytes(&self) -> usize {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TurnLimits {
    pub max_fuel: u64,
    pub max_heap_bytes: u64,
    pub max_written_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TurnOutcome {
    pub fuel_used: u64,
    pub written_bytes: u64,
    pub result: Result<(), TurnFailure>,
}

pub struct Executor;

impl Executor {
    pub fn new(engine: Engine) -> Self {
        Self
    }
    pub fn engine(&self) -> &Engine {
        todo!()
    }
    pub fn run_turn(
        &mut self,
        heap: &mut Heap,
        input_length: u32,
        limits: TurnLimits,
        host: &mut dyn Host,
    ) -> TurnOutcome {
        todo!()
    }
    /// Reports what the successful turns since the last call changed, merged.
    pub fn drain_changes(&mut self, heap: &mut Heap, visit: impl FnMut(HeapChange<'_>)) {
        todo!()
    }
}

pub trait Host {
    fn handle_syscall(&mut self, operation: u32, arguments: u32, guest: &mut Guest<'_>) -> Result<i64, TurnFailure>;
}

pub struct Guest<'a>(std::marker::PhantomData<&'a ()>);

impl Guest<'_> {
    pub fn read(&self, address: u64, length: u64) -> Result<&[u8], TurnFailure> {
        todo!()
    }
    pub fn read_words<const COUNT: usize>(&self, address: u64) -> Result<[u64; COUNT], TurnFailure> {
        todo!()
    }
    pub fn write(&mut self, address: u64, bytes: &[u8]) -> Result<(), TurnFailure> {
        todo!()
    }
    /// Passes the range through the write barrier and returns it.
    pub fn prepare_write(&mut self, address: u64, length: u64) -> Result<&mut [u8], TurnFailure> {
        todo!()
    }
    pub fn charge_fuel(&mut self, fuel: u64) -> Result<(), TurnFailure> {
        todo!()
    }
}
