//! The limits that every module must respect. They bound the time and memory that loading a module takes.

use kenvat_protocol::patch::PAGE_BYTES;

use crate::ModuleError;

pub const MAX_MODULE_BYTES: usize = 4 << 20;
pub const MAX_CODE_SECTION_BYTES: usize = 1 << 20;
pub const MAX_FUNCTION_BYTES: usize = 256 << 10;
pub const MAX_FUNCTION_COUNT: usize = 10_000;
pub const MAX_TYPE_COUNT: usize = 1_000;
pub const MAX_PARAMETER_COUNT: usize = 64;
pub const MAX_RESULT_COUNT: usize = 16;
/// Includes the parameters.
pub const MAX_LOCAL_COUNT: usize = 2_048;
pub const MAX_OPERAND_STACK_HEIGHT: usize = 1_024;
pub const MAX_BLOCK_DEPTH: usize = 1_024;
pub const MAX_GLOBAL_COUNT: usize = 64;
pub const MAX_EXPORT_COUNT: usize = 1_000;
/// Applies to data segments, to element segments and to custom sections.
pub const MAX_SEGMENT_COUNT: usize = 1_000;
pub const MAX_SCRIPT_SECTION_COUNT: usize = 16;
pub const MAX_SCRIPT_SECTION_NAME_BYTES: usize = 64;
pub const MAX_TABLE_LENGTH: usize = 10_000;
pub const MAX_INITIAL_PAGE_COUNT: usize = 256;
/// The distance from the first to the last byte that the data segments initialize.
pub const MAX_DATA_SPAN_BYTES: usize = 4 << 20;
/// One page less than 4 GiB, so that the range that one barrier check covers never wraps around.
pub const MAX_PAGE_COUNT: u32 = 65_535;
pub const MAX_HEAP_BYTES: u64 = MAX_PAGE_COUNT as u64 * PAGE_BYTES as u64;
/// A call frame counts as 64 bytes, plus 8 for each local and operand stack slot.
pub const MAX_CALL_STACK_BYTES: u32 = 256 << 10;

pub(crate) fn check_limit(quantity: &'static str, value: impl TryInto<u64>, limit: usize) -> Result<(), ModuleError> {
    let (value, limit) = (value.try_into().unwrap_or(u64::MAX), limit as u64);
    if value > limit { Err(ModuleError::LimitExceeded { quantity, value, limit }) } else { Ok(()) }
}
