//! Reads the sections of the vat's script module, and evaluates scripts.

use alloc::vec;
use alloc::vec::Vec;
use core::cell::Cell;
use core::ffi::CStr;

use kenvat_abi::{SCHEMA_SECTION, SCRIPT_SECTION, Syscall};

use crate::kernel::{abort_turn, get_slice_words, invoke_syscall};
use crate::quickjs::*;
use crate::value::{Exception, JsResult, RUNTIME, Value, call_quickjs};

/// Returns the section, followed by at least one zero.
pub fn read_section<T: Clone + Default>(name: &[u8]) -> Option<Vec<T>> {
    let [name_address, name_length] = get_slice_words(name);
    let length = usize::try_from(invoke_syscall(Syscall::ReadSection, &[name_address, name_length, 0, 0])).ok()?;
    let mut items = vec![T::default(); length.div_ceil(size_of::<T>()) + 1];
    let address = items.as_mut_ptr().expose_provenance() as u64;
    invoke_syscall(Syscall::ReadSection, &[name_address, name_length, address, length as u64]);
    Some(items)
}

fn require_section<T: Clone + Default>(name: &str) -> Vec<T> {
    read_section(name.as_bytes())
        .unwrap_or_else(|| abort_turn("the script engine runs only the modules of `kenvat build`"))
}

/// Runs before any JavaScript of a new heap.
pub fn initialize_vat() {
    let mut random_words = [0_u64; 8];
    let address = (&raw mut random_words).expose_provenance() as u64;
    invoke_syscall(Syscall::GetRandom, &[address, size_of_val(&random_words) as u64]);
    // SAFETY: the runtime exists, and its maps are empty in the image.
    unsafe { JS_SetHashSeeds(RUNTIME.get(), &random_words) };
    crate::schema::WORDS.set(Cell::from_mut(require_section::<u32>(SCHEMA_SECTION).leak()).as_slice_of_cells());
}

pub fn evaluate_contract() -> JsResult {
    evaluate_source(require_section(SCRIPT_SECTION), c"contract.js")
}

/// `source` ends with a zero.
pub fn evaluate_source(source: Vec<u8>, file_name: &CStr) -> JsResult {
    let (length, name) = (source.len() - 1, file_name.as_ptr().cast());
    let function = Value::from_result(call_quickjs!(JS_Eval, source.as_ptr(), length, name, COMPILE_STRICT_SCRIPT))?;
    // The parser leaves the bytecode scattered among its freed memory, with a copy of each function's source. Reading it
    // back packs it.
    let mut length = 0;
    let bytecode = call_quickjs!(JS_WriteObject, &raw mut length, function.raw(), WRITE_BYTECODE_WITHOUT_SOURCE);
    drop((function, source));
    if bytecode.is_null() {
        return Err(Exception);
    }
    let function = Value::from_result(call_quickjs!(JS_ReadObject, bytecode, length, READ_BYTECODE));
    call_quickjs!(js_free, bytecode);
    Value::from_result(call_quickjs!(JS_EvalFunction, function?.into_raw()))
}
