//! Decides when a module's [path code](super::paths) is generated, and holds it.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{RwLock, RwLockReadGuard};

use super::paths::PathCode;
use super::program::Program;
use crate::ExecutionMode;

/// Generating path code takes about as long as the interpreter loses in this many turns.
const MIN_INTERPRETED_TURN_COUNT: u32 = 8;
const MIN_LIMIT_BYTES: usize = 4 << 10;
const SMALL_LIMIT_BYTES: usize = 16 << 10;
const MAX_LIMIT_BYTES: usize = 128 << 10;

pub struct PathCache {
    code: RwLock<Option<PathCode>>,
    /// The turns that have needed the interpreter.
    interpreted_turn_count: AtomicU32,
    mode: ExecutionMode,
    /// The memory that is reserved for the code. A module whose paths need more stays on the interpreter.
    pub limit_bytes: usize,
}

impl PathCache {
    pub fn new(bytecode_bytes: usize, mode: ExecutionMode) -> Self {
        let (code, interpreted_turn_count) = Default::default();
        let limit_bytes = match mode {
            ExecutionMode::EagerPaths => 8 * bytecode_bytes + MIN_LIMIT_BYTES,
            // An instruction's code is about twice its size. A small module may run all of them, and a large one rarely does.
            _ => (3 * bytecode_bytes)
                .min(SMALL_LIMIT_BYTES + bytecode_bytes / 2)
                .next_multiple_of(MIN_LIMIT_BYTES)
                .min(MAX_LIMIT_BYTES),
        };
        Self { code, interpreted_turn_count, mode, limit_bytes }
    }

    /// Never waits. The code cannot be replaced while a turn holds the guard.
    #[inline]
    pub fn lock_code(&self) -> Option<RwLockReadGuard<'_, Option<PathCode>>> {
        self.code.try_read().ok()
    }

    /// Generates the code again each time that the count of interpreted turns has doubled, which bounds the cost.
    pub fn record_interpreted_turn(&self, program: &Program) {
        let turn_count = self.interpreted_turn_count.fetch_add(1, Relaxed).wrapping_add(1);
        let is_due = match self.mode {
            ExecutionMode::Tiered => {
                // The first turn is usually a `Start`, whose paths would only dilute the code.
                if turn_count == 1 {
                    program.forget_executed_addresses();
                }
                turn_count >= MIN_INTERPRETED_TURN_COUNT && turn_count.is_power_of_two()
            }
            mode => mode == ExecutionMode::EagerPaths,
        };
        if is_due && let Ok(mut code) = self.code.try_write() {
            *code = PathCode::new(program, self.limit_bytes);
        }
    }
}
