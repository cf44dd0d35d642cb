//! Encodes the instrumented module. It has no data segments, because the host initializes memory.

use kenvat_protocol::patch::PAGE_BYTES;
use wasm_encoder::{
    BranchHint, BranchHints, CodeSection, ConstExpr, ElementSection, Elements, EntityType, ExportKind, ExportSection,
    FunctionSection, GlobalSection, GlobalType, Ieee32, Ieee64, ImportSection, MemorySection, MemoryType, RefType,
    TableSection, TableType, TypeSection, ValType,
};

use super::call_graph::analyze_calls;
use super::decode::NumberType;
use super::helpers::{Helper, map_function_index};
use super::parse::ParsedModule;
use super::rewrite::rewrite_function;
use crate::layout::{CONTROL_BYTES, ENTRY_EXPORT, HostFunction, STACK_POINTER_EXPORT};

pub fn instrument_module(module: &ParsedModule<'_>) -> Vec<u8> {
    let host_type_index = module.types.len() as u32;
    let mut imports = ImportSection::new();
    for function in HostFunction::ALL {
        imports.import("", &format!("{function:?}"), EntityType::Function(host_type_index));
    }
    let mut memories = MemorySection::new();
    for minimum in [module.initial_page_count.into(), (CONTROL_BYTES / PAGE_BYTES) as u64] {
        memories.memory(MemoryType { minimum, maximum: None, memory64: false, shared: false, page_size_log2: None });
    }
    let mut functions = FunctionSection::new();
    Helper::ALL.iter().for_each(|&helper| _ = functions.function(host_type_index + 1 + helper as u32));
    module.functions.iter().for_each(|function| _ = functions.function(function.type_index));
    let mut exports = ExportSection::new();
    exports.export(ENTRY_EXPORT, ExportKind::Func, Helper::Enter.function_index());
    if module.has_stack_pointer() {
        exports.export(STACK_POINTER_EXPORT, ExportKind::Global, 0);
    }
    let (tables, elements) = encode_table(module);
    let (hints, code) = encode_code(module);

    let mut output = wasm_encoder::Module::new();
    output.section(&encode_types(module)).section(&imports).section(&functions).section(&tables).section(&memories);
    output.section(&encode_globals(module)).section(&exports).section(&elements).section(&hints).section(&code);
    output.finish()
}

/// Encodes the guest's types, then the type of the host functions, then those of the helpers.
fn encode_types(module: &ParsedModule<'_>) -> TypeSection {
    let mut types = TypeSection::new();
    let convert = |&value_type: &wasmparser::ValType| ValType::from(NumberType::from_value_type(value_type));
    for function_type in &module.types {
        types.ty().function(function_type.params().iter().map(convert), function_type.results().iter().map(convert));
    }
    types.ty().function([ValType::I32; 2], [ValType::I64]);
    for (parameters, results) in Helper::ALL.map(Helper::get_signature) {
        types.ty().function(parameters.iter().copied(), results.iter().copied());
    }
    types
}

fn encode_globals(module: &ParsedModule<'_>) -> GlobalSection {
    let mut globals = GlobalSection::new();
    for global in &module.globals {
        let value = match global.number_type {
            NumberType::I32 => ConstExpr::i32_const(global.initial_bits as i32),
            NumberType::I64 => ConstExpr::i64_const(global.initial_bits as i64),
            NumberType::F32 => ConstExpr::f32_const(Ieee32::new(global.initial_bits as u32)),
            NumberType::F64 => ConstExpr::f64_const(Ieee64::new(global.initial_bits)),
        };
        let (val_type, mutable) = (global.number_type.into(), global.register.is_some());
        let global_type = GlobalType { val_type, mutable, shared: false };
        globals.global(global_type, &value);
    }
    globals
}

fn encode_table(module: &ParsedModule<'_>) -> (TableSection, ElementSection) {
    let (mut tables, mut elements) = (TableSection::new(), ElementSection::new());
    let (element_type, minimum) = (RefType::FUNCREF, module.table.len() as u64);
    tables.table(TableType { element_type, minimum, maximum: Some(minimum), table64: false, shared: false });
    let mut offset = 0;
    for run in module.table.chunk_by(|left, right| left.is_some() == right.is_some()) {
        let functions: Vec<_> = run.iter().flatten().map(|&index| map_function_index(module, index)).collect();
        if !functions.is_empty() {
            elements.active(None, &ConstExpr::i32_const(offset), Elements::Functions(functions.into()));
        }
        offset += run.len() as i32;
    }
    (tables, elements)
}

fn encode_code(module: &ParsedModule<'_>) -> (BranchHints, CodeSection) {
    let (mut hints, mut code) = (BranchHints::new(), CodeSection::new());
    let costs = analyze_calls(module);
    let helpers = Helper::ALL.iter().map(|helper| helper.build_body(module));
    let bodies = helpers.chain((0..module.functions.len()).map(|index| rewrite_function(module, &costs, index)));
    for (function_index, body) in (HostFunction::ALL.len() as u32..).zip(bodies) {
        code.raw(&body.bytes);
        let create_hint = |branch_func_offset| BranchHint { branch_func_offset, branch_hint_value: 0 };
        hints.function_hints(function_index, body.unlikely_branches.into_iter().map(create_hint));
    }
    (hints, code)
}
