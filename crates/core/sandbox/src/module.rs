//! A validated module and its code for each engine.

use std::borrow::Cow;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use kenvat_protocol::CodeHash;
use kenvat_protocol::versions::FormatVersion;

use crate::heap::HeapHeader;
use crate::instrument::{Image, ParsedModule, find_custom_section};
use crate::interpreter::Program;
use crate::native::CompiledCode;
use crate::script::Script;
use crate::{ExecutionMode, ModuleError};

/// The fuel with which the interpreter has lost as much time as compiling one byte of ordinary code takes
/// (journal/engine-tiers.md).
const PROMOTION_FUEL_PER_CODE_BYTE: u64 = 4_000;
/// The fuel that a module must use to justify starting the compiler process.
const MIN_PROMOTION_FUEL: u64 = 4_000_000;
/// Wasmtime's store and instance, without the function table.
const MIN_INSTANCE_BYTES: usize = 12 << 10;
/// The entry itself, and the function reference that it points to.
const TABLE_ENTRY_BYTES: usize = 48;

static NEXT_MODULE_ID: AtomicU64 = AtomicU64::new(0);

/// A valid contract module. Clones share it.
#[derive(Clone)]
pub struct Module {
    /// For a script module, that of its engine.
    data: Arc<ModuleData>,
    script: Option<Arc<Script>>,
}

struct ModuleData {
    /// Unique in the process.
    id: u64,
    hash: CodeHash,
    code: Box<[u8]>,
    image: Image,
    initial_header: HeapHeader,
    max_page_count: u32,
    has_stack_pointer: bool,
    program: Program,
    compiled_code: OnceLock<CompiledCode>,
    /// The fuel that the interpreter may still use before that has cost as much as compiling the module. Zero if
    /// its compilation has been requested.
    fuel_until_promotion: AtomicU64,
    promotion_fuel: u64,
    instance_bytes: usize,
}

impl Module {
    pub(crate) fn new(hash: CodeHash, code: &[u8], mode: ExecutionMode) -> Result<Self, ModuleError> {
        let parsed = ParsedModule::parse(code)?;
        let code_bytes: usize = parsed.functions.iter().map(|function| function.get_body_range().len()).sum();
        let promotion_fuel = MIN_PROMOTION_FUEL + code_bytes as u64 * PROMOTION_FUEL_PER_CODE_BYTE;
        let data = Arc::new(ModuleData {
            id: NEXT_MODULE_ID.fetch_add(1, Ordering::Relaxed),
            hash,
            code: code.into(),
            image: parsed.build_image()?,
            initial_header: HeapHeader::new(parsed.initial_page_count, parsed.get_initial_globals().collect()),
            max_page_count: parsed.max_page_count,
            has_stack_pointer: parsed.has_stack_pointer(),
            program: Program::new(&parsed, mode)?,
            compiled_code: OnceLock::new(),
            fuel_until_promotion: AtomicU64::new(promotion_fuel),
            promotion_fuel,
            instance_bytes: MIN_INSTANCE_BYTES + parsed.table.len() * TABLE_ENTRY_BYTES,
        });
        Ok(Self { data, script: None })
    }

    /// Returns the script module `code`, which this module runs.
    pub(crate) fn attach_script(&self, hash: CodeHash, code: &[u8]) -> Self {
        Self { data: self.data.clone(), script: Some(Arc::new(Script::new(hash, code))) }
    }

    /// Returns the module whose instructions run: the engine of a script module, and otherwise this one.
    pub(crate) fn get_executable(&self) -> Self {
        Self { data: self.data.clone(), script: None }
    }

    pub fn is_script(&self) -> bool {
        self.script.is_some()
    }

    /// Fails if a node of a cluster with the format `version` may lack the engine of this script.
    pub fn check_format_version(&self, version: FormatVersion) -> Result<(), ModuleError> {
        match self.script.as_ref().and_then(|_| kenvat_script_engines::find_format_version(self.data.hash)) {
            Some(required_version) if required_version > version => Err(ModuleError::Abi(format!(
                "its script engine needs format version {required_version}, but the cluster has version {version}; run \
                 `kenvat cluster finalize-upgrade`, or build it with the cluster's previous release"
            ))),
            _ => Ok(()),
        }
    }

    pub fn hash(&self) -> CodeHash {
        self.script.as_ref().map_or(self.data.hash, |script| script.hash)
    }

    /// The module whose instructions run, as it was uploaded.
    pub(crate) fn code(&self) -> &[u8] {
        &self.data.code
    }

    /// Returns the content of the first custom section that is called `name`. That of a script takes time to decompress.
    pub fn find_custom_section(&self, name: &str) -> Option<Cow<'_, [u8]>> {
        match &self.script {
            Some(script) => script.read_section(name),
            None => find_custom_section(self.code(), name).map(Cow::Borrowed),
        }
    }

    /// Returns the length of what [`Self::find_custom_section`] returns.
    pub fn get_section_length(&self, name: &str) -> Option<usize> {
        match &self.script {
            Some(script) => script.get_section_length(name),
            None => find_custom_section(self.code(), name).map(<[u8]>::len),
        }
    }

    /// Returns whether the module's turns run as native code.
    pub fn is_compiled(&self) -> bool {
        self.compiled_code().is_some()
    }

    /// The memory that loading the module has allocated or reserved. Cranelift's code has its own budget, and all scripts
    /// share their engine.
    pub fn resident_bytes(&self) -> usize {
        if let Some(script) = &self.script {
            return script.resident_bytes();
        }
        let ModuleData { code, image, program, initial_header, .. } = &*self.data;
        size_of::<ModuleData>()
            + code.len()
            + image.size_bytes()
            + program.size_bytes()
            + size_of_val(&*initial_header.globals)
    }

    /// Bounds the memory of one instance of the native code.
    pub(crate) fn get_instance_bytes(&self) -> usize {
        self.data.instance_bytes
    }

    #[inline]
    pub(crate) fn prefetch_fields(&self) {
        crate::cpu::prefetch_value(&*self.data);
    }

    pub(crate) fn has_stack_pointer(&self) -> bool {
        self.data.has_stack_pointer
    }

    pub(crate) fn id(&self) -> u64 {
        self.data.id
    }

    pub(crate) fn image(&self) -> &Image {
        &self.data.image
    }

    pub(crate) fn initial_header(&self) -> &HeapHeader {
        &self.data.initial_header
    }

    pub(crate) fn max_page_count(&self) -> u32 {
        self.data.max_page_count
    }

    pub(crate) fn program(&self) -> &Program {
        &self.data.program
    }

    pub(crate) fn compiled_code(&self) -> Option<&CompiledCode> {
        self.data.compiled_code.get()
    }

    pub(crate) fn set_compiled_code(&self, code: CompiledCode) {
        _ = self.data.compiled_code.set(code);
    }

    pub(crate) fn count_holders(&self) -> usize {
        self.script.as_ref().map_or(Arc::strong_count(&self.data), Arc::strong_count)
    }

    /// Counts `fuel` towards promotion. Returns `true` once, when the module has earned its compilation.
    pub(crate) fn record_interpreted_fuel(&self, fuel: u64) -> bool {
        let subtract_fuel = |remaining: u64| (remaining > 0).then(|| remaining.saturating_sub(fuel));
        let previous = self.data.fuel_until_promotion.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract_fuel);
        previous.is_ok_and(|remaining| remaining <= fuel)
    }

    /// Makes the module earn its compilation again, after that was refused.
    pub(crate) fn reset_promotion(&self) {
        self.data.fuel_until_promotion.store(self.data.promotion_fuel, Ordering::Relaxed);
    }
}

impl fmt::Debug for Module {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Module({})", self.hash())
    }
}
