//! Runs the turns of one worker thread.

use crate::interpreter::CallStack;
use crate::memory::ControlMemory;
use crate::turn::TurnRequest;
use crate::undo_log::UndoLog;
use crate::workspace::WorkspaceCache;
use crate::{Engine, Heap, HeapChange, Host, TurnLimits, TurnOutcome};

/// Compared with compiled code, path code loses this many times less time than the interpreter.
const PATH_CODE_FUEL_DIVISOR: u64 = 8;

/// Holds engine instances and buffers, but no vat's state. Its thread needs 1.75 MiB of free stack for a turn.
pub struct Executor {
    engine: Engine,
    workspaces: WorkspaceCache,
    /// Mapped by the first turn.
    control: Option<ControlMemory>,
    undo_log: UndoLog,
    call_stack: CallStack,
    patch_buffer: Vec<u8>,
}

impl Executor {
    pub fn new(engine: Engine) -> Self {
        let workspaces = WorkspaceCache::new(engine.options().instance_cache_bytes);
        Self {
            engine,
            workspaces,
            control: None,
            undo_log: UndoLog::default(),
            call_stack: CallStack::default(),
            patch_buffer: Vec::new(),
        }
    }

    pub fn engine(&self) -> &Engine {
        &self.engine
    }

    /// Calls the turn function of the heap's module. A failed turn leaves `heap` as it was.
    pub fn run_turn(
        &mut self,
        heap: &mut Heap,
        input_length: u32,
        limits: TurnLimits,
        host: &mut dyn Host,
    ) -> TurnOutcome {
        self.call_stack.has_interpreted = false;
        let request = TurnRequest { input_length, limits, host };
        let control = match &mut self.control {
            Some(control) => Ok(control),
            control => ControlMemory::new().map(|memory| control.insert(memory)),
        };
        let outcome = control.and_then(|control| {
            heap.run_turn(request, &mut self.workspaces, control, &mut self.undo_log, &mut self.call_stack)
        });
        let outcome =
            outcome.unwrap_or_else(|failure| TurnOutcome { fuel_used: 0, written_bytes: 0, result: Err(failure) });
        if !heap.module().is_compiled() {
            let divisor = if self.was_last_turn_interpreted() { 1 } else { PATH_CODE_FUEL_DIVISOR };
            self.engine.record_interpreted_fuel(heap.module(), host.account(), outcome.fuel_used / divisor);
        }
        outcome
    }

    /// Returns whether any part of the last turn ran on the interpreter, and not as machine code.
    pub fn was_last_turn_interpreted(&self) -> bool {
        self.call_stack.has_interpreted
    }

    /// Reports what the successful turns of `heap` changed since the last call: the header first, if it changed, then
    /// at most one patch per page, in ascending order.
    pub fn drain_changes(&mut self, heap: &mut Heap, visit: impl FnMut(HeapChange<'_>)) {
        heap.drain_changes(&mut self.patch_buffer, visit);
    }
}
