//! One running turn: its limits, and what the host can do to the guest.

use std::ops::Range;

use kenvat_protocol::AccountId;
use kenvat_protocol::patch::{BLOCK_BYTES, PAGE_BYTES, WORD_BYTES};

use crate::heap::HeapHeader;
use crate::layout::{Block, FIRST_GLOBAL_REGISTER, FUEL_REGISTER, HostFunction, STACK_REGISTER};
use crate::limits::{MAX_CALL_STACK_BYTES, MAX_HEAP_BYTES};
use crate::memory::{MemoryView, TurnMemory};
use crate::runner::Runner;
use crate::undo_log::UndoLog;
use crate::{Module, Trap, TurnFailure, fuel};

/// A long range is saved in steps of this many blocks, so that the undo log never grows far beyond the turn's limits.
const SAVE_STEP_BLOCKS: usize = 1_024;
/// A leaf function may use this much memory below the stack pointer without moving it.
const RED_ZONE_BYTES: i32 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TurnLimits {
    /// One unit is about one Wasm instruction.
    pub max_fuel: u64,
    /// Makes instructions cost up to 8 times as much in a heap above 2 MiB, so that `max_fuel` also
    /// bounds the time of untrusted code whose loads all miss the cache.
    pub is_fuel_scaled: bool,
    /// Bounds `memory.grow`. It includes the scratch memory.
    pub max_heap_bytes: u64,
    /// Bounds the undo log: the 64-byte blocks outside scratch memory that the turn writes, and their successors.
    pub max_written_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TurnOutcome {
    /// At most `max_fuel`.
    pub fuel_used: u64,
    /// The size of the words that the turn changed. Zero if it failed.
    pub written_bytes: u64,
    pub result: Result<(), TurnFailure>,
}

/// The kernel, as a turn sees it.
pub trait Host {
    /// Returns the result of the guest's call. An error fails the turn.
    fn handle_syscall(&mut self, operation: u32, arguments: u32, guest: &mut Guest<'_>) -> Result<i64, TurnFailure>;

    /// Returns the account in whose share the module is compiled, if this turn earns that.
    fn account(&self) -> AccountId {
        AccountId::default()
    }

    /// Called when the guest has returned, while an error can still undo the turn.
    fn check_completion(&mut self) -> Result<(), TurnFailure> {
        Ok(())
    }
}

/// The memory and the fuel of the running turn. The host must fail the turn with any error that a method returns.
pub struct Guest<'a> {
    memory: TurnMemory<'a>,
    undo_log: &'a mut UndoLog,
    limits: TurnLimits,
    /// The fuel register counts in units of `1 << fuel_shift`, so the host's charges are not scaled.
    fuel_shift: u32,
    module: &'a Module,
}

impl<'a> Guest<'a> {
    pub fn module(&self) -> &'a Module {
        self.module
    }

    /// Returns guest memory. It charges no fuel.
    #[inline]
    pub fn read(&self, address: u64, length: u64) -> Result<&[u8], TurnFailure> {
        Ok(&self.memory.guest.bytes()[self.check_bounds(address, length)?])
    }

    /// Reads little-endian 64-bit words.
    #[inline]
    pub fn read_words<const COUNT: usize>(&self, address: u64) -> Result<[u64; COUNT], TurnFailure> {
        let words = self.read(address, 8 * COUNT as u64)?.as_chunks().0;
        Ok(std::array::from_fn(|index| u64::from_le_bytes(words[index])))
    }

    #[inline]
    pub fn write(&mut self, address: u64, bytes: &[u8]) -> Result<(), TurnFailure> {
        self.prepare_write(address, bytes.len() as u64)?.copy_from_slice(bytes);
        Ok(())
    }

    /// Passes the range through the write barrier, charges for it and returns it.
    pub fn prepare_write(&mut self, address: u64, length: u64) -> Result<&mut [u8], TurnFailure> {
        let range = self.check_bounds(address, length)?;
        self.charge_fuel(length / fuel::BYTES_PER_UNIT)?;
        if !range.is_empty() {
            let end_block = range.end.div_ceil(BLOCK_BYTES);
            for first_block in (range.start / BLOCK_BYTES..end_block).step_by(SAVE_STEP_BLOCKS) {
                self.prepare_blocks(first_block..end_block.min(first_block + SAVE_STEP_BLOCKS))?;
            }
        }
        Ok(&mut self.memory.guest.blocks_mut().as_flattened_mut()[range])
    }

    #[inline]
    pub fn charge_fuel(&mut self, fuel: u64) -> Result<(), TurnFailure> {
        let remaining_fuel = self.memory.get_register(FUEL_REGISTER).saturating_sub_unsigned(fuel >> self.fuel_shift);
        self.memory.set_register(FUEL_REGISTER, remaining_fuel.max(-1));
        if remaining_fuel < 0 { Err(TurnFailure::OutOfFuel { limit: self.limits.max_fuel }) } else { Ok(()) }
    }

    pub fn get_remaining_fuel(&mut self) -> u64 {
        self.memory.get_register(FUEL_REGISTER).max(0).cast_unsigned() << self.fuel_shift
    }

    #[inline]
    fn check_bounds(&self, address: u64, length: u64) -> Result<Range<usize>, Trap> {
        let end = address
            .checked_add(length)
            .filter(|&end| end <= u64::from(self.memory.guest.page_count()) * PAGE_BYTES as u64);
        Ok(address as usize..end.ok_or(Trap::MemoryOutOfBounds)? as usize)
    }

    #[inline(always)]
    fn prepare_blocks(&mut self, blocks: Range<usize>) -> Result<(), TurnFailure> {
        let previous_count = self.undo_log.saved_block_count();
        self.undo_log.prepare_blocks(self.memory.view(), blocks);
        if (self.undo_log.saved_block_count() * BLOCK_BYTES) as u64 > self.limits.max_written_bytes {
            return Err(TurnFailure::WriteLimitExceeded { limit_bytes: self.limits.max_written_bytes });
        }
        self.charge_fuel((self.undo_log.saved_block_count() - previous_count) as u64 * fuel::SAVED_BLOCK)
    }

    fn grow_memory(&mut self, added_page_count: u32) -> Result<i64, TurnFailure> {
        let previous_page_count = self.memory.guest.page_count();
        let page_count = previous_page_count.saturating_add(added_page_count);
        if page_count > self.module.max_page_count() {
            return Ok(u32::MAX.into());
        }
        if added_page_count > 0 {
            let requested_bytes = u64::from(page_count) * PAGE_BYTES as u64;
            let limit_bytes = self.limits.max_heap_bytes.min(MAX_HEAP_BYTES);
            if requested_bytes > limit_bytes {
                return Err(TurnFailure::HeapLimitExceeded { requested_bytes, limit_bytes });
            }
            self.charge_fuel(fuel::GROWTH + u64::from(added_page_count) * fuel::GROWN_PAGE)?;
            self.memory.guest.resize(page_count)?;
        }
        Ok(previous_page_count.into())
    }
}

/// What the host functions of an instance operate on.
pub(crate) struct Turn<'a> {
    guest: Guest<'a>,
    host: &'a mut dyn Host,
    host_failure: Option<TurnFailure>,
}

/// The parameters of a turn that do not depend on where the heap is stored.
pub(crate) struct TurnRequest<'a> {
    pub input_length: u32,
    pub limits: TurnLimits,
    pub host: &'a mut dyn Host,
}

impl Turn<'_> {
    /// Runs a turn in `memory`, which holds the heap that `header` describes. Success updates `header` and calls
    /// `record_change` with the index, the changed words and the content of each changed block. Failure is undone,
    /// except that the caller must shrink `memory`.
    #[inline]
    pub fn run(
        request: TurnRequest<'_>,
        module: &Module,
        header: &mut HeapHeader,
        runner: Runner<'_>,
        mut memory: TurnMemory<'_>,
        undo_log: &mut UndoLog,
        mut record_change: impl FnMut(u32, u16, &Block),
    ) -> TurnOutcome {
        let TurnRequest { input_length, limits, host } = request;
        let fuel_shift = if limits.is_fuel_scaled { fuel::get_cache_miss_shift(header.page_count) } else { 0 };
        let initial_fuel = i64::try_from(limits.max_fuel >> fuel_shift).unwrap_or(i64::MAX);
        undo_log.begin_turn(memory.view());
        memory.set_register(FUEL_REGISTER, initial_fuel);
        memory.set_register(STACK_REGISTER, MAX_CALL_STACK_BYTES.into());
        for (register, bits) in (FIRST_GLOBAL_REGISTER..).zip(&header.globals) {
            memory.set_register(register, bits.cast_signed());
        }

        let guest = Guest { memory, undo_log, limits, fuel_shift, module };
        let mut turn = Turn { guest, host, host_failure: None };
        let result = runner.call_entry(module, &mut turn, input_length);
        let result = turn.resolve_result(result).map_err(|failure| turn.detect_stack_overflow(module, failure));
        let result = result.and_then(|()| turn.host.check_completion());

        let Guest { mut memory, undo_log, .. } = turn.guest;
        let mut fuel_used = (initial_fuel - memory.get_register(FUEL_REGISTER).max(0)).cast_unsigned() << fuel_shift;
        let mut written_bytes = 0;
        if result.is_ok() {
            header.update(memory.guest.page_count(), |index| {
                memory.get_register(FIRST_GLOBAL_REGISTER + index).cast_unsigned()
            });
            undo_log.commit_turn(memory.view(), |index, word_mask, block| {
                written_bytes += u64::from(word_mask.count_ones()) * WORD_BYTES as u64;
                record_change(index, word_mask, block);
            });
        } else {
            undo_log.undo_turn(memory.view());
            fuel_used = fuel_used.saturating_add(fuel::FAILED_TURN).min(limits.max_fuel);
        }
        TurnOutcome { fuel_used, written_bytes, result }
    }

    pub fn memory(&self) -> &TurnMemory<'_> {
        &self.guest.memory
    }

    #[inline]
    pub fn view_memory(&mut self) -> MemoryView<'_> {
        self.guest.memory.view()
    }

    /// Returns the function's result, or `None` if the engine must abort the turn.
    #[inline]
    pub fn call_host(&mut self, function: HostFunction, first: u32, second: u32) -> Option<i64> {
        match function {
            HostFunction::Syscall => self.record_failure(move |guest, host| {
                guest.charge_fuel(fuel::HOST_CALL)?;
                host.handle_syscall(first, second, guest)
            }),
            HostFunction::PrepareStore => self.record_failure(move |guest, _| {
                let block = guest.check_bounds(first.wrapping_add(second).into(), 1)?.start / BLOCK_BYTES;
                guest.prepare_blocks(block..block + 2).map(|()| 0)
            }),
            HostFunction::PrepareRange => self.record_failure(move |guest, _| {
                guest.prepare_write(first.into(), second.into())?;
                guest.charge_fuel(fuel::HOST_CALL).map(|()| 0)
            }),
            // Nothing may fail between the host's growth and the engine's, or their sizes would differ.
            HostFunction::GrowMemory => self.record_failure(move |guest, _| {
                guest.charge_fuel(fuel::HOST_CALL)?;
                guest.grow_memory(first)
            }),
        }
    }

    /// Not inlined, so that each host function gets its own small stack frame.
    #[inline(never)]
    fn record_failure(
        &mut self,
        function: impl FnOnce(&mut Guest<'_>, &mut dyn Host) -> Result<i64, TurnFailure>,
    ) -> Option<i64> {
        function(&mut self.guest, self.host).map_err(|failure| self.host_failure = Some(failure)).ok()
    }

    /// Replaces the engine's result with the real cause: inserted code reports exhaustion as `unreachable`.
    #[inline]
    fn resolve_result(&mut self, engine_result: Result<(), TurnFailure>) -> Result<(), TurnFailure> {
        self.host_failure.take().map_or(Ok(()), Err)?;
        self.guest.charge_fuel(0)?;
        if self.guest.memory.get_register(STACK_REGISTER) < 0 {
            return Err(Trap::StackOverflow.into());
        }
        engine_result
    }

    /// The stack in scratch memory grows towards address 0, so its overflow wraps around and is out of bounds.
    #[cold]
    fn detect_stack_overflow(&mut self, module: &Module, failure: TurnFailure) -> TurnFailure {
        let is_overflow = failure == Trap::MemoryOutOfBounds.into()
            && module.has_stack_pointer()
            && (self.guest.memory.get_register(FIRST_GLOBAL_REGISTER) as i32) < RED_ZONE_BYTES;
        if is_overflow { Trap::ScratchStackOverflow.into() } else { failure }
    }
}
