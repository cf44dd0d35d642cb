//! Validates a module against the feature allow-list, the limits and the contract ABI.

use std::collections::HashMap;

use kenvat_protocol::abi::{IMPORT_MODULE, MEMORY_EXPORT, SCRATCH_BYTES, SYSCALL_IMPORT, TURN_EXPORT};
use wasmparser::{
    ConstExpr, DataKind, DataSectionReader, ElementItems, ElementKind, ElementSectionReader, ExportSectionReader,
    ExternalKind, FuncType, FuncValidatorAllocations, GlobalSectionReader, ImportSectionReader, MemorySectionReader,
    Operator, Parser, Payload, TableSectionReader, TypeRef, TypeSectionReader, ValType, ValidPayload, Validator,
    WasmFeatures,
};

use super::decode::{Function, NumberType, decode_function};
use super::image::Image;
use crate::ModuleError;
use crate::layout::FIRST_GLOBAL_REGISTER;
use crate::limits::{self, check_limit};

pub struct Global {
    pub(super) number_type: NumberType,
    /// The register that holds a mutable global between turns.
    pub register: Option<usize>,
    pub initial_bits: u64,
}

/// A function that runs before the turn function, in the first turn of each heap.
#[derive(Clone, Copy)]
pub struct StartFunction {
    pub function_index: u32,
    /// An added global that says whether the function has run.
    pub flag_global: u32,
}

/// A valid contract module. Function indexes are those of the original module.
#[derive(Default)]
pub struct ParsedModule<'a> {
    pub initial_page_count: u32,
    pub max_page_count: u32,
    pub code: &'a [u8],
    pub types: Vec<FuncType>,
    /// For each type, the index of the first one that equals it.
    pub signatures: Vec<u32>,
    /// Every import is the syscall function.
    import_count: u32,
    import_type_index: u32,
    pub functions: Vec<Function>,
    pub globals: Vec<Global>,
    pub table: Vec<Option<u32>>,
    pub turn_function: u32,
    pub start_function: Option<StartFunction>,
    data_segments: Vec<(usize, &'a [u8])>,
    exports: Vec<wasmparser::Export<'a>>,
    custom_section_count: usize,
}

impl<'a> ParsedModule<'a> {
    /// With these features, only stores, `memory.copy`, `memory.fill`, `memory.grow` and `global.set` change an instance.
    /// A new feature needs its writes handled in `decode.rs`, and its operators in the interpreter.
    pub const ALLOWED_FEATURES: WasmFeatures = WasmFeatures::FLOATS
        .union(WasmFeatures::MUTABLE_GLOBAL)
        .union(WasmFeatures::MULTI_VALUE)
        .union(WasmFeatures::SIGN_EXTENSION)
        .union(WasmFeatures::SATURATING_FLOAT_TO_INT)
        .union(WasmFeatures::BULK_MEMORY_OPT)
        .union(WasmFeatures::CALL_INDIRECT_OVERLONG);

    pub fn parse(code: &'a [u8]) -> Result<Self, ModuleError> {
        check_limit("size in bytes", code.len(), limits::MAX_MODULE_BYTES)?;
        if !Parser::is_core_wasm(code) {
            return Err(ModuleError::Invalid(
                "the input does not start with the header of a binary core module".into(),
            ));
        }
        let mut module = Self { code, ..Self::default() };
        let mut validator = Validator::new_with_features(Self::ALLOWED_FEATURES);
        let mut allocations = FuncValidatorAllocations::default();
        let mut parser = Parser::new(0);
        parser.set_features(Self::ALLOWED_FEATURES);
        for payload in parser.parse_all(code) {
            let payload = payload?;
            module.check_section_size(&payload)?;
            if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
                let type_index = function.ty;
                let mut function_validator = function.into_validator(allocations);
                module.functions.push(decode_function(type_index, &body, &mut function_validator)?);
                allocations = function_validator.into_allocations();
            }
            module.read_section(payload)?;
        }
        module.resolve_exports()?;
        Ok(module)
    }

    pub fn build_image(&self) -> Result<Image, ModuleError> {
        Image::from_segments(&self.data_segments, self.initial_page_count)
    }

    /// Returns the initial bits of the mutable globals.
    pub fn get_initial_globals(&self) -> impl Iterator<Item = u64> {
        self.globals.iter().filter(|global| global.register.is_some()).map(|global| global.initial_bits)
    }

    /// Returns whether the first global points to a stack in scratch memory, as linkers arrange it.
    pub fn has_stack_pointer(&self) -> bool {
        self.globals.first().is_some_and(|first| {
            let is_pointer = first.number_type == NumberType::I32 && first.register.is_some();
            is_pointer && (1..=SCRATCH_BYTES.into()).contains(&first.initial_bits)
        })
    }

    /// Returns the element of `signatures` for the type of `function_index`.
    pub fn get_signature(&self, function_index: u32) -> u32 {
        let function = self.get_defined_index(function_index).map(|index| &self.functions[index]);
        self.signatures[function.map_or(self.import_type_index, |function| function.type_index) as usize]
    }

    /// Returns the index into `functions` of `function_index`, or `None` for an import.
    pub fn get_defined_index(&self, function_index: u32) -> Option<usize> {
        function_index.checked_sub(self.import_count).map(|index| index as usize)
    }

    /// Refuses an oversized section before the validator spends time on it.
    fn check_section_size(&mut self, payload: &Payload<'_>) -> Result<(), ModuleError> {
        let (quantity, value, limit) = match payload {
            Payload::TypeSection(section) => ("type count", section.count(), limits::MAX_TYPE_COUNT),
            Payload::ImportSection(section) => ("import count", section.count(), limits::MAX_FUNCTION_COUNT),
            Payload::FunctionSection(section) => ("function count", section.count(), limits::MAX_FUNCTION_COUNT),
            Payload::GlobalSection(section) => ("global count", section.count(), limits::MAX_GLOBAL_COUNT),
            Payload::ExportSection(section) => ("export count", section.count(), limits::MAX_EXPORT_COUNT),
            Payload::ElementSection(section) => ("element segment count", section.count(), limits::MAX_SEGMENT_COUNT),
            Payload::DataSection(section) => ("data segment count", section.count(), limits::MAX_SEGMENT_COUNT),
            Payload::CodeSectionStart { size, .. } => ("code size in bytes", *size, limits::MAX_CODE_SECTION_BYTES),
            Payload::CustomSection(_) => {
                self.custom_section_count += 1;
                ("custom section count", self.custom_section_count as u32, limits::MAX_SEGMENT_COUNT)
            }
            _ => return Ok(()),
        };
        check_limit(quantity, value, limit)
    }

    fn read_section(&mut self, payload: Payload<'a>) -> Result<(), ModuleError> {
        match payload {
            Payload::TypeSection(section) => self.read_types(section),
            Payload::ImportSection(section) => self.read_imports(section),
            Payload::TableSection(section) => self.read_table(section),
            Payload::MemorySection(section) => self.read_memory(section),
            Payload::GlobalSection(section) => self.read_globals(section),
            Payload::ExportSection(section) => self.read_exports(section),
            Payload::ElementSection(section) => self.read_elements(section),
            Payload::DataSection(section) => self.read_data(section),
            Payload::StartSection { func: function_index, .. } => {
                self.start_function = Some(StartFunction { function_index, flag_global: self.globals.len() as u32 });
                self.add_global(NumberType::I32, true, 0);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn read_types(&mut self, section: TypeSectionReader<'_>) -> Result<(), ModuleError> {
        let mut first_indexes = HashMap::new();
        for function_type in section.into_iter_err_on_gc_types() {
            let function_type = function_type?;
            check_limit("a type with parameter count", function_type.params().len(), limits::MAX_PARAMETER_COUNT)?;
            check_limit("a type with result count", function_type.results().len(), limits::MAX_RESULT_COUNT)?;
            self.signatures.push(*first_indexes.entry(function_type.clone()).or_insert(self.types.len() as u32));
            self.types.push(function_type);
        }
        Ok(())
    }

    fn read_imports(&mut self, section: ImportSectionReader<'_>) -> Result<(), ModuleError> {
        let syscall_type = FuncType::new([ValType::I32; 2], [ValType::I64]);
        for import in section.into_imports() {
            let import = import?;
            let has_type = matches!(import.ty, TypeRef::Func(index) if self.types[index as usize] == syscall_type);
            if !has_type || (import.module, import.name) != (IMPORT_MODULE, SYSCALL_IMPORT) {
                let name = format!("{:.64}.{:.64}", import.module, import.name);
                let remedy = if import.module.contains("wbindgen") || import.module == "wbg" {
                    ". A dependency uses wasm-bindgen to call JavaScript: find it with `cargo tree --target \
                     wasm32-unknown-unknown --invert wasm-bindgen`, and disable that feature, as with \
                     `default-features = false` for chrono"
                } else {
                    ""
                };
                return Err(ModuleError::Abi(format!(
                    "import {name:?} is not available; the only import is the function \
                     {IMPORT_MODULE}.{SYSCALL_IMPORT}(i32, i32) -> i64{remedy}"
                )));
            }
            if let TypeRef::Func(type_index) = import.ty {
                self.import_type_index = type_index;
            }
            self.import_count += 1;
        }
        Ok(())
    }

    fn read_table(&mut self, section: TableSectionReader<'_>) -> Result<(), ModuleError> {
        for table in section {
            let length = table?.ty.initial;
            check_limit("table length", length, limits::MAX_TABLE_LENGTH)?;
            self.table = vec![None; length as usize];
        }
        Ok(())
    }

    fn read_memory(&mut self, section: MemorySectionReader<'_>) -> Result<(), ModuleError> {
        for memory in section {
            let memory = memory?;
            check_limit("initial memory page count", memory.initial, limits::MAX_INITIAL_PAGE_COUNT)?;
            if memory.initial == 0 {
                return Err(ModuleError::Abi("the initial memory has 0 pages, but scratch memory needs 1".into()));
            }
            self.initial_page_count = memory.initial as u32;
            self.max_page_count = memory.maximum.map_or(u32::MAX, |maximum| maximum as u32);
        }
        Ok(())
    }

    fn read_globals(&mut self, section: GlobalSectionReader<'_>) -> Result<(), ModuleError> {
        for global in section {
            let global = global?;
            let number_type = NumberType::from_value_type(global.ty.content_type);
            self.add_global(number_type, global.ty.mutable, evaluate_constant(&global.init_expr)?);
        }
        Ok(())
    }

    fn add_global(&mut self, number_type: NumberType, is_mutable: bool, initial_bits: u64) {
        let register = is_mutable.then(|| FIRST_GLOBAL_REGISTER + self.get_initial_globals().count());
        self.globals.push(Global { number_type, register, initial_bits });
    }

    fn read_exports(&mut self, section: ExportSectionReader<'a>) -> Result<(), ModuleError> {
        self.exports = section.into_iter().collect::<Result<_, _>>()?;
        Ok(())
    }

    fn read_elements(&mut self, section: ElementSectionReader<'_>) -> Result<(), ModuleError> {
        for element in section {
            let element = element?;
            let (ElementKind::Active { offset_expr, .. }, ElementItems::Functions(items)) =
                (element.kind, element.items)
            else {
                return Err(ModuleError::Invalid(
                    "only active element segments of function indexes are allowed".into(),
                ));
            };
            let start = evaluate_constant(&offset_expr)? as usize;
            let (end, length) = (start + items.count() as usize, self.table.len());
            let slots = self.table.get_mut(start..end).ok_or_else(|| {
                ModuleError::Invalid(format!("an element segment ends at index {end}, beyond table length {length}"))
            })?;
            for (slot, function_index) in slots.iter_mut().zip(items) {
                *slot = Some(function_index?);
            }
        }
        Ok(())
    }

    fn read_data(&mut self, section: DataSectionReader<'a>) -> Result<(), ModuleError> {
        for segment in section {
            let segment = segment?;
            let DataKind::Active { offset_expr, .. } = segment.kind else {
                return Err(ModuleError::Invalid("passive data segments are not allowed".into()));
            };
            if !segment.data.is_empty() {
                self.data_segments.push((evaluate_constant(&offset_expr)? as usize, segment.data));
            }
        }
        Ok(())
    }

    fn resolve_exports(&mut self) -> Result<(), ModuleError> {
        let find_export = |name, kind| self.exports.iter().find(|export| export.name == name && export.kind == kind);
        if find_export(MEMORY_EXPORT, ExternalKind::Memory).is_none() {
            return Err(ModuleError::Abi(format!("it exports no memory named {MEMORY_EXPORT:?}")));
        }
        let turn_type = FuncType::new([ValType::I32], []);
        let has_turn_type = |index: usize| self.types[self.functions[index].type_index as usize] == turn_type;
        self.turn_function = find_export(TURN_EXPORT, ExternalKind::Func)
            .map(|export| export.index)
            .filter(|&function_index| self.get_defined_index(function_index).is_some_and(has_turn_type))
            .ok_or_else(|| ModuleError::Abi(format!("it exports no function {TURN_EXPORT}(input_length: i32)")))?;
        Ok(())
    }
}

/// Returns the zero-extended bits of a validated constant expression.
fn evaluate_constant(expression: &ConstExpr<'_>) -> Result<u64, ModuleError> {
    match expression.get_operators_reader().read()? {
        Operator::I32Const { value } => Ok(value.cast_unsigned().into()),
        Operator::I64Const { value } => Ok(value.cast_unsigned()),
        Operator::F32Const { value } => Ok(value.bits().into()),
        Operator::F64Const { value } => Ok(value.bits()),
        operator => Err(ModuleError::Invalid(format!("constant expression {operator:?} is not a number"))),
    }
}

/// Returns the content of the first custom section of `code` that is called `name`.
pub fn find_custom_section<'a>(code: &'a [u8], name: &str) -> Option<&'a [u8]> {
    Parser::new(0).parse_all(code).find_map(|payload| match payload {
        Ok(Payload::CustomSection(section)) if section.name() == name => Some(section.data()),
        _ => None,
    })
}
