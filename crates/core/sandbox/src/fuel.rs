//! The fuel schedule. One unit is one simple instruction, or about a nanosecond on the interpreter.

pub const SIMPLE_INSTRUCTION: u8 = 1;
pub const DIVISION: u8 = 8;
pub const CALL: u8 = 8;
/// An indirect jump, which may be mispredicted.
pub const BRANCH_TABLE: u8 = 16;
/// `memory.copy` or `memory.fill` of up to [`MAX_UNMETERED_BULK_BYTES`].
pub const BULK_INSTRUCTION: u8 = 32;
pub const MAX_UNMETERED_BULK_BYTES: u32 = 512;
/// The locals that a call zeroes, or the values that a call or branch moves, for one unit.
pub const VALUES_PER_UNIT: u32 = 4;
/// The bytes that a bulk instruction or the host writes for one unit.
pub const BYTES_PER_UNIT: u64 = 8;
/// A path costs at least this for each load, which may miss the cache. Ordinary code already costs about that much.
pub const MIN_PER_LOAD: u64 = 12;
/// Covers the charge itself.
pub const MIN_PER_ITERATION: u64 = 8;
/// The signal and the unwinding of a trap.
pub const FAILED_TURN: u64 = 10_000;
pub const HOST_CALL: u64 = 40;
/// Copying one block to the undo log, comparing it and encoding its changes.
pub const SAVED_BLOCK: u64 = 64;
/// Changing a mapping's protection and replacing the instance.
pub const GROWTH: u64 = 32_768;
/// The page faults of one new 64 KiB page.
pub const GROWN_PAGE: u64 = 16_384;

/// Returns the base-2 logarithm of the factor by which instructions cost more in a heap that exceeds the caches.
pub fn get_cache_miss_shift(page_count: u32) -> u32 {
    match page_count {
        ..=32 => 0,
        33..=128 => 1,
        129..=512 => 2,
        _ => 3,
    }
}
