//! Runs the turns of one worker thread.

use crate::interpreter::CallStack;
use crate::turn::TurnRequest;
use crate::undo_log::UndoLog;
use crate::workspace::WorkspaceCache;
use crate::{Engine, Heap, HeapChange, Host, TurnLimits, TurnOutcome};

/// Holds engine instances and buffers, but no vat's state. Its thread needs 1.25 MiB of free stack for a turn.
pub struct Executor {
    engine: Engine,
    workspaces: WorkspaceCache,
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
        let request = TurnRequest { input_length, limits, host };
        let outcome = heap.run_turn(request, &mut self.workspaces, &mut self.undo_log, &mut self.call_stack);
        let outcome =
            outcome.unwrap_or_else(|failure| TurnOutcome { fuel_used: 0, written_bytes: 0, result: Err(failure) });
        if !heap.module().is_compiled() {
            self.engine.record_interpreted_fuel(heap.module(), host.account(), outcome.fuel_used);
        }
        outcome
    }

    /// Reports what the successful turns of `heap` changed since the last call: the header first, if it changed, then
    /// at most one patch per page, in ascending order.
    pub fn drain_changes(&mut self, heap: &mut Heap, visit: impl FnMut(HeapChange<'_>)) {
        heap.drain_changes(&mut self.patch_buffer, visit);
    }
}
