//! A validated module and its code for each engine.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use kenvat_protocol::CodeHash;

use crate::ModuleError;
use crate::heap::HeapHeader;
use crate::instance::{CompiledCode, InterpretedCode};
use crate::instrument::{CompileCost, Image, ParsedModule, estimate_compile_cost, find_custom_section};

/// Native code saves about a nanosecond for this much fuel (journal/engine-tiers.md).
const FUEL_PER_SAVED_NS: u64 = 2;
/// The uploaded code, the instrumented code and its translations, as a multiple of the first.
const RESIDENT_BYTES_PER_CODE_BYTE: usize = 8;

static NEXT_MODULE_ID: AtomicU64 = AtomicU64::new(0);

/// A valid contract module. Clones share it.
#[derive(Clone)]
pub struct Module(Arc<ModuleData>);

struct ModuleData {
    /// Unique in the process.
    id: u64,
    hash: CodeHash,
    code: Box<[u8]>,
    image: Image,
    initial_header: HeapHeader,
    max_page_count: u32,
    interpreted_code: InterpretedCode,
    compiled_code: OnceLock<CompiledCode>,
    /// The fuel that the interpreter may still use before that has cost as much as compiling the module. Zero if
    /// its compilation has been requested.
    fuel_until_promotion: AtomicU64,
    compile_cost: CompileCost,
}

impl Module {
    pub(crate) fn new(hash: CodeHash, code: &[u8]) -> Result<Self, ModuleError> {
        let parsed = ParsedModule::parse(code)?;
        let compile_cost = estimate_compile_cost(&parsed);
        Ok(Self(Arc::new(ModuleData {
            id: NEXT_MODULE_ID.fetch_add(1, Ordering::Relaxed),
            hash,
            code: code.into(),
            image: parsed.build_image()?,
            initial_header: HeapHeader::new(parsed.initial_page_count, parsed.get_initial_globals().collect()),
            max_page_count: parsed.max_page_count,
            interpreted_code: InterpretedCode::new(&parsed, code.len())?,
            compiled_code: OnceLock::new(),
            fuel_until_promotion: AtomicU64::new(compile_cost.duration_ns * FUEL_PER_SAVED_NS),
            compile_cost,
        })))
    }

    pub fn hash(&self) -> CodeHash {
        self.0.hash
    }

    /// The module as it was uploaded.
    pub fn code(&self) -> &[u8] {
        &self.0.code
    }

    /// Returns the content of the first custom section that is called `name`.
    pub fn find_custom_section(&self, name: &str) -> Option<&[u8]> {
        find_custom_section(&self.0.code, name)
    }

    /// Returns whether the module's turns run as native code.
    pub fn is_compiled(&self) -> bool {
        self.compiled_code().is_some()
    }

    /// An estimate of the memory that the loaded module occupies.
    pub fn resident_bytes(&self) -> usize {
        16_384 + self.0.code.len() * RESIDENT_BYTES_PER_CODE_BYTE + self.0.image.size_bytes()
    }

    pub(crate) fn id(&self) -> u64 {
        self.0.id
    }

    pub(crate) fn image(&self) -> &Image {
        &self.0.image
    }

    pub(crate) fn initial_header(&self) -> &HeapHeader {
        &self.0.initial_header
    }

    pub(crate) fn max_page_count(&self) -> u32 {
        self.0.max_page_count
    }

    pub(crate) fn interpreted_code(&self) -> &InterpretedCode {
        &self.0.interpreted_code
    }

    pub(crate) fn compiled_code(&self) -> Option<&CompiledCode> {
        self.0.compiled_code.get()
    }

    pub(crate) fn compile_cost(&self) -> CompileCost {
        self.0.compile_cost
    }

    pub(crate) fn set_compiled_code(&self, code: CompiledCode) {
        _ = self.0.compiled_code.set(code);
    }

    pub(crate) fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Counts `fuel` towards promotion. Returns `true` once, when the module has earned its compilation.
    pub(crate) fn record_interpreted_fuel(&self, fuel: u64) -> bool {
        let subtract_fuel = |remaining: u64| (remaining > 0).then(|| remaining.saturating_sub(fuel));
        let previous = self.0.fuel_until_promotion.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract_fuel);
        previous.is_ok_and(|remaining| remaining <= fuel)
    }

    /// Makes the module earn its compilation again, after that was refused.
    pub(crate) fn reset_promotion(&self) {
        self.0.fuel_until_promotion.store(self.0.compile_cost.duration_ns * FUEL_PER_SAVED_NS, Ordering::Relaxed);
    }
}

impl fmt::Debug for Module {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Module({})", self.0.hash)
    }
}
